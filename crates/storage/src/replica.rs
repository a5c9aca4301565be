//! One bucket of one table: its links and segments, and which heads they prove.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use berth_types::{Head, Link, SegmentId};

use crate::Contents;
use crate::stored::Segment;

pub(crate) struct Entry {
    /// None while its parent or one of its segments is missing or damaged.
    pub contents: Option<Contents>,
    pub link: Link,
    /// The pack that records it.
    pub pack: u64,
}

#[derive(Default)]
pub(crate) struct Replica {
    /// By height, one for each head.
    pub entries: Vec<Entry>,
    pub segments: BTreeMap<SegmentId, Arc<Segment>>,
    /// Read or written since the collector last looked.
    pub used: AtomicBool,
    pub idle_since: Option<Instant>,
    /// When a peer's segment last arrived, whose link may be yet to come.
    pub pulled_at: Option<Instant>,
}

impl Replica {
    pub fn touch(&self) {
        if !self.used.load(Relaxed) {
            self.used.store(true, Relaxed);
        }
    }

    pub fn entry(&self, head: Head) -> Option<&Entry> {
        self.entries.iter().rfind(|entry| entry.link.head == head)
    }

    pub fn contents(&self, head: Head) -> Option<Contents> {
        if head == Head::EMPTY { Some(Contents::default()) } else { self.entry(head)?.contents.clone() }
    }

    pub fn holds(&self, head: Head) -> bool {
        head == Head::EMPTY || self.entry(head).is_some_and(|entry| entry.contents.is_some())
    }

    /// From `head` down, as far as the links go.
    pub fn chain(&self, mut head: Head) -> impl Iterator<Item = &Entry> {
        self.entries.iter().rev().filter(move |entry| {
            let on_chain = entry.link.head == head;
            if on_chain {
                head = entry.link.parent;
            }
            on_chain
        })
    }

    pub fn segment(&self, id: SegmentId) -> Option<&Arc<Segment>> {
        self.segments.get(&id).filter(|segment| segment.is_sound())
    }

    /// Call [`Replica::prove`] afterwards if it replaced one, or if a link was waiting for it.
    pub fn add_segment(&mut self, segment: Arc<Segment>) -> bool {
        let replaced = self.segments.insert(segment.label.id, segment).is_some();
        replaced || self.entries.iter().any(|entry| entry.contents.is_none())
    }

    pub fn add_link(&mut self, link: Link, pack: u64) {
        let entry = Entry { contents: self.contents_of(&link), link, pack };
        let complete = entry.contents.is_some();
        let position = match self.entries.iter().rposition(|old| old.link.head == entry.link.head) {
            None => self.entries.partition_point(|old| old.link.height <= entry.link.height),
            Some(position) => {
                let old = &self.entries[position];
                let is_shortcut = entry.link.parent == Head::EMPTY && old.link.parent != Head::EMPTY;
                if old.contents.is_some() && !(complete && (entry.link.compacted || is_shortcut)) {
                    return;
                }
                self.entries.remove(position);
                position
            }
        };
        let is_compacted = entry.link.compacted;
        self.entries.insert(position, entry);
        if is_compacted { self.prove() } else { self.prove_from(position + 1) }
    }

    /// Works out afresh which heads are readable, and drops the links that compaction has replaced.
    pub fn prove(&mut self) {
        let base =
            self.entries.iter().rfind(|entry| entry.link.compacted && self.lists_only_sound(&entry.link));
        if let Some((head, height)) = base.map(|entry| (entry.link.head, entry.link.height)) {
            self.entries.retain(|entry| entry.link.height > height || entry.link.head == head);
        }
        self.prove_from(0);
    }

    /// A head depends only on those below it.
    fn prove_from(&mut self, position: usize) {
        for mut entry in self.entries.split_off(position) {
            entry.contents = self.contents_of(&entry.link);
            self.entries.push(entry);
        }
    }

    fn lists_only_sound(&self, link: &Link) -> bool {
        link.segments.iter().all(|&id| self.segment(id).is_some())
    }

    fn contents_of(&self, link: &Link) -> Option<Contents> {
        let below = self.contents(link.parent)?;
        let segments = link.segments.iter().map(|id| self.segments[id].clone());
        self.lists_only_sound(link).then(|| below.with(segments))
    }
}
