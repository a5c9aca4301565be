//! What the commits since the watermark wrote, which a transaction's keys are checked against.
//!
//! A commit's own link tells, until a shortcut or a seal takes its place. So a replica keeps a *record* of each commit
//! apart from its links. Records are stored, and copied to a peer that catches up, so they outlast restarts and repairs.
//! Where nobody reads the head between two commits, one record stands for both, with only their keys.
//!
//! ```text
//! heads     pinned                               a       newest
//! records      └─ the keys of a thousand commits ┘└ rows ┘
//! ```
//!
//! Invariant: a record has every key that was written after its parent, up to its head. A replica that cannot follow
//! records from the newest head to the very one that was read abstains, so a record that is lost lets nothing through.

use std::ops::RangeInclusive;
use std::sync::Arc;

use berth_types::{CommitId, Head, Link, SegmentId, Version};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::log::Place;
use crate::stored::Segment;

/// A record is stored and sent as a link that lists this first, to the inverse of its head. No segment has that id and
/// no catalog names that head, so builds without records take it for garbage.
pub(crate) const RECORD: SegmentId = SegmentId(u128::MAX);

#[derive(Clone)]
pub(crate) struct Record {
    pub head: Head,
    pub parent: Head,
    /// Both of its last commit.
    pub height: u64,
    pub commit: CommitId,
    /// Only those with effects.
    pub segments: Vec<SegmentId>,
    /// It must be stored before any of these goes. Until it first is, a start makes it of its commit's link and segments.
    pub packs: RangeInclusive<u64>,
    /// Its commits were made by then.
    pub committed_by: Option<Version>,
    /// Nobody reads its head any more, so it may be joined with the next.
    pub is_unread: bool,
}

/// By head. They are boxed, since most replicas have one, and a table has room for four at least.
#[derive(Default)]
pub(crate) struct Written(FxHashMap<Head, Box<Record>>);

/// Whether it is a record, and no link to any head.
pub fn is_record(link: &Link) -> bool {
    link.segments.first() == Some(&RECORD)
}

impl Record {
    pub fn stored(link: &Link, pack: u64) -> Record {
        assert!(is_record(link), "only a record is read as one");
        let Link { head, parent, height, commit, .. } = *link;
        let (head, segments) = (Head(!head.0), link.segments[1..].to_vec());
        Record {
            head,
            parent,
            height,
            commit,
            segments,
            packs: pack..=pack,
            committed_by: None,
            is_unread: false,
        }
    }

    /// None unless its segments' names show it to be a commit's own link. A merge leaves keys out, even of one commit.
    pub fn of_commit(link: &Link, pack: u64, segments: &[Arc<Segment>]) -> Option<Record> {
        (is_of_a_commit(link) && has_dense_ordinals(link)).then(|| Record::of_own_link(link, pack, segments))
    }

    /// What must be stored beside a link that is being made, if [`Record::of_commit`] would not know it for a commit's own.
    /// That is so when workers have numbered its segments.
    pub fn to_store_beside(link: &Link, segments: &[Arc<Segment>]) -> Option<Link> {
        (is_of_a_commit(link) && !has_dense_ordinals(link))
            .then(|| Record::of_own_link(link, 0, segments).to_link())
    }

    fn of_own_link(link: &Link, pack: u64, segments: &[Arc<Segment>]) -> Record {
        let Link { head, parent, height, commit, .. } = *link;
        let packs = segments.iter().filter_map(|segment| match &*segment.place.lock() {
            Place::Pack { pack, .. } => Some(pack.number),
            Place::File(_) | Place::Memory(_) => None,
        });
        let (first, last) = packs.fold((pack, pack), |(first, last), it| (first.min(it), last.max(it)));
        let segments = segments.iter().filter(|it| it.effect.is_some()).map(|it| it.label.id).collect();
        Record {
            head,
            parent,
            height,
            commit,
            segments,
            packs: first..=last,
            committed_by: None,
            is_unread: false,
        }
    }

    pub fn to_link(&self) -> Link {
        let Record { head, parent, height, commit, .. } = *self;
        let segments = [RECORD].into_iter().chain(self.segments.iter().copied()).collect();
        Link { head: Head(!head.0), parent, height, commit, compacted: false, segments, manifest: None }
    }

    pub fn is_of_one_commit(&self) -> bool {
        self.parent.then(self.commit) == self.head
    }
}

fn is_of_a_commit(link: &Link) -> bool {
    link.parent.then(link.commit) == link.head && link.manifest.is_none()
}

fn has_dense_ordinals(link: &Link) -> bool {
    let mut listed = link.segments.clone();
    let mut staged = Vec::from_iter((0..listed.len() as u64).map(|at| SegmentId::staged(link.commit, at)));
    listed.sort_unstable();
    staged.sort_unstable();
    listed == staged
}

impl Written {
    /// In the place of any other of its head.
    pub fn insert(&mut self, mut record: Record) {
        if let Some(old) = self.0.get(&record.head) {
            (record.committed_by, record.is_unread) = (old.committed_by, old.is_unread);
        }
        self.0.insert(record.head, Box::new(record));
    }

    pub fn has(&self, head: Head) -> bool {
        self.0.contains_key(&head)
    }

    pub fn mark_unread(&mut self, head: Head) {
        self.0.entry(head).and_modify(|record| record.is_unread = true);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Record> {
        self.0.values().map(Box::as_ref)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Record> {
        self.0.values_mut().map(Box::as_mut)
    }

    pub fn segments(&self) -> impl Iterator<Item = &SegmentId> {
        self.iter().flat_map(|record| &record.segments)
    }

    /// From `head` down, as far as the records go.
    pub fn path(&self, head: Head) -> impl Iterator<Item = &Record> {
        std::iter::successors(self.0.get(&head), |record| self.0.get(&record.parent)).map(Box::as_ref)
    }

    pub fn leads(&self, from: Head, down_to: Head) -> bool {
        self.path(from).any(|record| record.parent == down_to)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut Record) -> bool) {
        self.0.retain(|_, record| keep(record));
        self.0.shrink_to(2 * self.0.len());
    }

    /// Of a peer's records, those that lead from `heads` down to its own.
    pub fn lacking(&self, offered: &[Link], heads: impl Iterator<Item = Head>) -> Vec<Link> {
        let mut offered = Vec::from_iter(offered);
        offered.sort_by_key(|link| std::cmp::Reverse(link.height));
        let mut wanted = FxHashSet::from_iter(heads);
        offered.retain(|link| {
            let head = Head(!link.head.0);
            let is_lacking = wanted.contains(&head) && !self.has(head);
            wanted.extend(is_lacking.then_some(link.parent));
            is_lacking
        });
        offered.into_iter().cloned().collect()
    }

    /// The same for a head that it holds, unless its own lead as far down. They may be joined at other heads.
    pub fn lacking_below(&self, offered: &[Link], head: Head) -> Vec<Link> {
        let offered = FxHashMap::from_iter(offered.iter().map(|link| (Head(!link.head.0), link)));
        let mut path =
            Vec::from_iter(std::iter::successors(offered.get(&head), |it| offered.get(&it.parent)));
        if path.last().is_some_and(|lowest| self.leads(head, lowest.parent)) {
            path.clear();
        }
        path.retain(|link| self.0.get(&Head(!link.head.0)).is_none_or(|own| own.parent != link.parent));
        path.into_iter().map(|link| Link::clone(link)).collect()
    }
}
