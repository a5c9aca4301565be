//! A link as a replica holds it, and how far it proves its head.
//!
//! A link that only adds rows gives its contents at once. One that deletes rows has to wait for
//! [`Store::derive`](crate::Store::derive), which reads the disk.
//!
//! Derived contents take memory for every part of the bucket, so those of heads that are out of use are *evicted*. Such a
//! head is proved as before, and [`Store::contents`](crate::Store::contents) derives it again for whoever asks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use berth_types::{Link, Version};

use crate::Contents;
use crate::contents::Digest;
use crate::stored::Segment;

pub(crate) struct Entry {
    /// The rows at its head. They stay right whichever links and segments later take the place of those that gave them.
    pub contents: Option<Contents>,
    /// In place of `contents`, never beside them.
    pub evicted: Option<Digest>,
    /// By its replica's clock.
    pub used_at: AtomicU64,
    pub link: Link,
    /// The pack that records it.
    pub pack: u64,
    pub proof: Proof,
    /// What `contents` were derived from: see [`Digest::basis`].
    pub basis: Option<u64>,
    pub reign: Reign,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Proof {
    /// Its parent or one of its segments is missing or damaged.
    Incomplete,
    /// All is here, but its contents are yet to be derived, or are made of other segments than its chain lists now.
    Waiting,
    Current,
}

/// Bounds on the versions at which a head was its bucket's newest.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reign {
    pub from: Option<Version>,
    /// With the time of the intent that told.
    pub before: Option<(Version, Instant)>,
}

/// What a link needs of its parent's entry.
pub(crate) struct Below {
    pub proof: Proof,
    pub contents: Option<Contents>,
    pub digest: Option<Digest>,
}

impl Entry {
    pub fn new(link: Link, pack: u64) -> Entry {
        let (used_at, proof, reign) = (AtomicU64::new(0), Proof::Incomplete, Reign::default());
        Entry { contents: None, evicted: None, used_at, link, pack, proof, basis: None, reign }
    }

    pub fn is_readable(&self) -> bool {
        self.contents.is_some() || self.evicted.is_some()
    }

    pub fn digest(&self) -> Option<Digest> {
        self.contents.as_ref().map(Contents::digest).or(self.evicted)
    }

    /// Many queries read one head at once, so it writes seldom.
    pub fn touch(&self, now: u64) {
        if self.used_at.load(Relaxed) != now {
            self.used_at.store(now, Relaxed);
        }
    }

    pub fn evict(&mut self) {
        (self.evicted, self.contents) = (self.digest(), None);
    }

    /// Takes over what is known of the head from another link to it.
    pub fn inherit(&mut self, other: &mut Entry) {
        self.reign = other.reign;
        if !self.is_readable() && self.proof == Proof::Waiting {
            (self.contents, self.evicted, self.basis) = (other.contents.take(), other.evicted, other.basis);
        }
    }

    pub fn prove(&mut self, below: Below, segments: Option<&[Arc<Segment>]>) {
        let link = &self.link;
        let Some(segments) = segments.filter(|_| below.proof != Proof::Incomplete) else {
            (self.contents, self.evicted, self.basis, self.proof) = (None, None, None, Proof::Incomplete);
            return;
        };
        let mut files = link.manifest.iter().flat_map(|manifest| &manifest.files);
        let only_adds =
            !segments.iter().any(|it| it.deletes_rows()) && files.all(|file| file.deleted.is_empty());
        self.proof = match (below.contents, below.digest) {
            (Some(contents), _) if only_adds => {
                let contents = contents.with(segments.iter().cloned());
                (self.contents, self.evicted, self.basis) = (Some(contents), None, None);
                below.proof
            }
            (None, Some(digest)) if only_adds => {
                let digest = Some(digest.with(segments));
                if self.digest() != digest {
                    (self.contents, self.evicted) = (None, digest);
                }
                self.basis = None;
                below.proof
            }
            (_, Some(digest)) if self.basis == Some(digest.basis(segments)) => below.proof,
            _ => Proof::Waiting,
        };
        if self.proof == Proof::Waiting && self.contents.as_ref().is_some_and(|contents| !contents.is_sound())
        {
            (self.contents, self.basis) = (None, None);
        }
    }
}
