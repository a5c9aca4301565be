//! A link as a replica holds it, and how far it proves its head.
//!
//! A link that only adds rows gives its contents at once. One that deletes rows has to wait for
//! [`Store::derive`](crate::Store::derive), which reads the disk.

use std::sync::Arc;

use berth_types::{Head, Link};

use crate::Contents;
use crate::stored::Segment;

pub(crate) struct Entry {
    /// The rows at its head. They stay right whichever links and segments later take the place of those that gave them.
    pub contents: Option<Contents>,
    pub link: Link,
    /// The pack that records it.
    pub pack: u64,
    pub proof: Proof,
    /// What `contents` were derived from: see [`Contents::basis`].
    pub basis: Option<u64>,
    /// From when the commit's own link was seen until the watermark passes it.
    pub written: Option<Box<Written>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Proof {
    /// Its parent or one of its segments is missing or damaged.
    Incomplete,
    /// All is here, but its contents are yet to be derived, or are made of other segments than its chain lists now.
    Waiting,
    Current,
}

/// What one commit wrote, which a later one's keys are checked against.
pub(crate) struct Written {
    pub parent: Head,
    /// None of them, if they only add rows without keys.
    pub segments: Vec<Arc<Segment>>,
}

impl Entry {
    /// `segments` are those that the link lists, if all are here and sound.
    pub fn new(link: Link, pack: u64, segments: Option<&[Arc<Segment>]>) -> Entry {
        let is_one_commit = link.parent.then(link.commit) == link.head;
        let written = segments.filter(|_| is_one_commit).map(|segments| {
            let has_effects = segments.iter().any(|segment| segment.effect.is_some());
            let segments = if has_effects { segments.to_vec() } else { Vec::new() };
            Box::new(Written { parent: link.parent, segments })
        });
        Entry { contents: None, link, pack, proof: Proof::Incomplete, basis: None, written }
    }

    /// Takes over what is known of the head from another link to it.
    pub fn inherit(&mut self, other: &mut Entry) {
        self.written = other.written.take().or(self.written.take());
        if self.contents.is_none() && self.proof == Proof::Waiting {
            (self.contents, self.basis) = (other.contents.take(), other.basis);
        }
    }

    /// `parent` is how far the link's parent is proved, with its contents.
    pub fn prove(&mut self, parent: (Proof, Option<Contents>), segments: Option<&[Arc<Segment>]>) {
        let ((below_proof, below), link) = (parent, &self.link);
        let Some(segments) = segments.filter(|_| below_proof != Proof::Incomplete) else {
            (self.contents, self.basis, self.proof) = (None, None, Proof::Incomplete);
            return;
        };
        let mut files = link.manifest.iter().flat_map(|manifest| &manifest.files);
        let only_adds =
            !segments.iter().any(|it| it.deletes_rows()) && files.all(|file| file.deleted.is_empty());
        self.proof = match below {
            Some(below) if only_adds => {
                (self.contents, self.basis) = (Some(below.with(segments.iter().cloned())), None);
                below_proof
            }
            Some(below) if self.basis == Some(below.basis(segments)) => below_proof,
            _ => Proof::Waiting,
        };
        if self.proof == Proof::Waiting && self.contents.as_ref().is_some_and(|contents| !contents.is_sound())
        {
            (self.contents, self.basis) = (None, None);
        }
    }
}
