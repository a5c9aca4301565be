//! One bucket of one table: its links and segments, and which heads they prove.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use berth_types::{CommitId, Head, Link, Seals, SegmentId, Version};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use crate::Contents;
use crate::budget::Budget;
use crate::contents::Digest;
use crate::held::{DIVIDER, Held, HeldHead, is_held};
use crate::memtable::{Memtable, substitute};
use crate::pace::Pace;
use crate::proof::{Below, Entry, Proof};
use crate::stored::Segment;
use crate::written::{Record, Written, is_record};

/// Queries read the newest few heads. Older ones would keep old memtables in memory.
const HEADS_WITH_MEMTABLES: usize = 8;
/// So many of the heads that were used last keep their contents, whatever other replicas have taken.
const HEADS_IN_MEMORY_MIN: usize = 6;

#[derive(Default)]
pub(crate) struct Replica {
    /// By height, one for each head.
    pub entries: Vec<Entry>,
    pub segments: BTreeMap<SegmentId, Arc<Segment>>,
    /// Seals that may be published, each with the pack that records it.
    pub candidates: Vec<(Link, u64)>,
    pub memtables: Vec<Memtable>,
    pub pace: Pace,
    /// How many of its segments no link lists. None unless it has only grown by one link on another since it was collected.
    pub unlisted: Option<usize>,
    pub written: Written,
    pub held: Held,
    /// The highest serial number of the segments that were on the disk at the start.
    pub replayed_up_to: Option<u64>,
    /// The last intent whose head it held: its version, and that head's height.
    pub last_voted: Option<(Version, u64)>,
    /// Of the highest head that it has [dropped as unread](crate::thin).
    pub thinned_height: u64,
    /// To become a voter.
    pub invitation: Option<Invitation>,
    /// Counts the links and segments that it has been given, and the derivations.
    pub clock: u64,
    /// Read or written since the collector last looked.
    pub used: AtomicBool,
    pub idle_since: Option<Instant>,
    /// Since when a seal has been about to free its tail.
    pub sealing_since: Option<Instant>,
    /// When a peer's segment last arrived, whose link may be yet to come.
    pub pulled_at: Option<Instant>,
    /// The catalog's head after a loss. If a peer gives it, a higher watermark that was lost must not supersede it.
    pub gone_back_to: Option<Head>,
    /// While this is the catalog's head, it may adopt the replica's [survivor](crate::survivors).
    pub offered_in_place_of: Option<Head>,
}

#[derive(Clone, Copy)]
pub(crate) struct Invitation {
    /// When it was last asked to catch up.
    pub at: Instant,
    /// See [`crate::learner`].
    pub awaits_history: bool,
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

    pub fn entry_to_read(&self, head: Head) -> Option<&Entry> {
        self.entry(head).inspect(|entry| entry.touch(self.clock))
    }

    /// None if they have been evicted, too.
    pub fn contents(&self, head: Head) -> Option<Contents> {
        if head == Head::EMPTY {
            return Some(Contents::default());
        }
        self.entry_to_read(head)?.contents.clone()
    }

    pub fn holds(&self, head: Head) -> bool {
        head == Head::EMPTY || self.entry(head).is_some_and(Entry::is_readable)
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

    /// The links from `head` down that one shortcut may replace, oldest first, and the *floor* that they stand on:
    /// a seal's base, or the empty head. There are none if `head` is a base itself.
    pub fn tail(&self, head: Head, seals: &Seals) -> (Head, Vec<&Entry>) {
        let is_base = |link: &Link| {
            link.manifest.is_some() || link.head == seals.base || Some(link.head) == seals.next_base
        };
        let mut tail: Vec<_> = self.chain(head).take_while(|entry| !is_base(&entry.link)).collect();
        tail.reverse();
        (tail.first().map_or(head, |entry| entry.link.parent), tail)
    }

    /// Of the newest seal that is installed.
    pub fn generation(&self) -> u32 {
        self.entries.iter().map(|entry| entry.link.generation()).max().unwrap_or(0)
    }

    /// Whether it has this seal or a later one. After a catalog has lost changes, a generation alone does not tell.
    pub fn has_installed(&self, generation: u32, height: u64) -> bool {
        self.entries.iter().any(|entry| entry.link.generation() >= generation && entry.link.height >= height)
    }

    /// Installed or not.
    pub fn whole_seals(&self) -> impl Iterator<Item = &Link> {
        self.links().filter(|link| link.manifest.is_some() && self.lists_only_sound(link))
    }

    /// Candidates too.
    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.entries.iter().map(|entry| &entry.link).chain(self.candidates.iter().map(|(link, _)| link))
    }

    /// All its segments but the bitmap files, and those that only snapshots have.
    pub fn row_segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        let bitmaps = FxHashSet::from_iter(self.links().flat_map(Link::bitmap_files));
        let in_use = FxHashSet::from_iter(self.listed_segments().filter(|id| self.held.lists(id)));
        let has_rows = move |id| !bitmaps.contains(id) && (!self.held.lists(id) || in_use.contains(id));
        self.segments.iter().filter(move |(id, _)| has_rows(*id)).map(|(_, segment)| segment)
    }

    /// What its links, candidates and records list.
    pub fn listed_segments(&self) -> impl Iterator<Item = &SegmentId> {
        self.links().flat_map(|link| &link.segments).chain(self.written.segments())
    }

    /// Of the files that only a candidate lists, whether they are here yet or not.
    pub fn candidate_bytes(&self) -> u64 {
        if self.candidates.is_empty() {
            return 0;
        }
        let installed = FxHashSet::from_iter(self.entries.iter().flat_map(|entry| &entry.link.segments));
        let files = self.candidates.iter().flat_map(|(link, _)| &link.manifest).flat_map(|it| &it.files);
        files.filter(|file| !installed.contains(&file.id)).map(|file| u64::from(file.length)).sum()
    }

    /// Whether a peer's links bring a later seal, whose new files are smaller than all here that they do not list.
    pub fn shrinks_with(&self, chain: &[Link]) -> bool {
        let later =
            chain.iter().flat_map(|link| &link.manifest).filter(|it| it.generation > self.generation());
        let mut later = later.peekable();
        if later.peek().is_none() {
            return false;
        }
        let new = later.flat_map(|manifest| &manifest.files).filter(|file| self.segment(file.id).is_none());
        let listed = FxHashSet::from_iter(chain.iter().flat_map(|link| &link.segments));
        let unlisted = self.segments.values().filter(|segment| !listed.contains(&segment.label.id));
        new.map(|file| u64::from(file.length)).sum::<u64>() < unlisted.map(|segment| segment.length()).sum()
    }

    pub fn has_candidate(&self, link: &Link) -> bool {
        self.candidates.iter().any(|(own, _)| own.manifest == link.manifest)
    }

    pub fn add_candidate(&mut self, link: Link, pack: u64) {
        self.candidates.retain(|(own, _)| own.manifest != link.manifest);
        self.candidates.push((link, pack));
    }

    pub fn segment(&self, id: SegmentId) -> Option<&Arc<Segment>> {
        self.segments.get(&id).filter(|segment| segment.is_sound())
    }

    /// Call [`Replica::prove`] afterwards if it replaced one, or if a link was waiting for it.
    pub fn add_segment(&mut self, segment: Arc<Segment>) -> bool {
        self.clock += 1;
        self.unlisted = self.unlisted.map(|count| count + 1);
        let replaced = self.segments.insert(segment.label.id, segment).is_some();
        replaced || self.entries.iter().any(|entry| entry.proof == Proof::Incomplete)
    }

    /// Of two links to one head it keeps the better.
    pub fn add_link(&mut self, link: Link, pack: u64) {
        if is_held(&link) {
            self.unlisted = None;
            return self.add_held(link, pack);
        }
        if is_record(&link) {
            return self.written.insert(Record::stored(&link, pack));
        }
        let is_on_top = self.entries.last().is_some_and(|top| top.link.head == link.parent);
        self.unlisted =
            self.unlisted.filter(|_| is_on_top).and_then(|it| it.checked_sub(link.segments.len()));
        let segments = self.listed(&link);
        let own = segments.as_deref().filter(|_| !self.written.has(link.head));
        if let Some(record) = own.and_then(|segments| Record::of_commit(&link, pack, segments)) {
            self.written.insert(record);
        }
        let mut entry = Entry::new(link, pack);
        self.clock += 1;
        entry.touch(self.clock);
        entry.prove(self.proved(entry.link.parent), segments.as_deref());
        let position = match self.entries.iter().rposition(|old| old.link.head == entry.link.head) {
            None => self.entries.partition_point(|old| old.link.height <= entry.link.height),
            Some(position) => {
                let old = &self.entries[position];
                let is_better = match [&entry, old].map(|entry| entry.proof != Proof::Incomplete) {
                    [true, true] => self.improves(&entry.link, &old.link),
                    [false, false] => entry.link.generation() >= old.link.generation(),
                    [is_complete, _] => is_complete,
                };
                entry.link.compacted |= old.link.compacted;
                if !is_better {
                    self.entries[position].link.compacted = entry.link.compacted;
                    return;
                }
                entry.inherit(&mut self.entries.remove(position));
                position
            }
        };
        // Most have one link, and a vector would begin with room for four.
        self.entries.reserve_exact(usize::from(self.entries.len() < 2));
        self.entries.insert(position, entry);
        self.prove_from(position + 1)
    }

    /// A later link to the head is better, unless it lacks something or stands on an earlier seal.
    fn add_held(&mut self, link: Link, pack: u64) {
        let rank = |link: &Link| (link.generation(), self.has_all_of(link));
        if self.held.get(link.head).is_none_or(|old| rank(old) <= rank(&link)) {
            self.held.insert(HeldHead::new(link, pack));
        }
    }

    pub fn has_all_of(&self, held: &Link) -> bool {
        held.segments.iter().all(|&id| id == DIVIDER || self.segment(id).is_some())
    }

    /// The link that it holds for a snapshot, if all is here. `damaged` is the store's count of damaged segments.
    pub fn whole_held(&self, head: Head, damaged: u64) -> Option<&Link> {
        let held = self.held.heads.iter().find(|held| held.link.head == head)?;
        (held.whole_at.load(Relaxed) == damaged || self.has_all_of(&held.link)).then(|| {
            held.whole_at.store(damaged, Relaxed);
            &held.link
        })
    }

    /// A later seal is better, and otherwise a link that is compacted or passes over more commits.
    pub fn improves(&self, new: &Link, old: &Link) -> bool {
        let start = |link: &Link| self.entry(link.parent).map_or(0, |parent| parent.link.height);
        new.generation() > old.generation()
            || new.generation() == old.generation() && (new.compacted || start(new) < start(old))
    }

    /// Drops the links that only heads below the watermark need.
    pub fn drop_superseded(&mut self) {
        if let Some(watermark) =
            self.entries.iter().rposition(|entry| entry.link.compacted && entry.proof != Proof::Incomplete)
        {
            let Link { height, commit, .. } = self.entries[watermark].link;
            let is_later = |other: CommitId| other.writer.era() > commit.writer.era();
            self.written.retain(|record| record.height > height || is_later(record.commit));
            self.keep_from(watermark);
        }
    }

    /// Keeps the entries from this position on, and those that they stand on.
    pub fn keep_from(&mut self, position: usize) {
        let Link { height, commit, .. } = self.entries[position].link;
        // One that is lower is still the later one, if the catalog has lost the commits up to this height.
        let is_later = |link: &Link| link.height >= height || link.commit.writer.era() > commit.writer.era();
        if self.entries[0].link.height == height || !self.held.owed.is_empty() {
            return;
        }
        let mut needed = FxHashSet::from_iter(self.gone_back_to);
        for Entry { link, .. } in self.entries.iter().rev() {
            if is_later(link) || needed.contains(&link.head) {
                needed.insert(link.parent);
            }
        }
        self.entries.retain(|entry| is_later(&entry.link) || needed.contains(&entry.link.head));
    }

    /// Works out afresh which heads are readable.
    pub fn prove(&mut self) {
        self.prove_from(0);
    }

    /// A head depends only on those below it.
    fn prove_from(&mut self, position: usize) {
        for mut entry in self.entries.split_off(position) {
            entry.prove(self.proved(entry.link.parent), self.listed(&entry.link).as_deref());
            self.entries.push(entry);
        }
        self.offer_memtables();
    }

    pub fn set_memtables(&mut self, memtables: Vec<Memtable>) {
        self.memtables = memtables;
        self.entries.iter_mut().flat_map(|entry| &mut entry.contents).for_each(|it| it.for_scans = None);
        self.offer_memtables();
    }

    fn offer_memtables(&mut self) {
        if self.memtables.is_empty() {
            return;
        }
        for (age, contents) in self.entries.iter_mut().rev().flat_map(|entry| &mut entry.contents).enumerate()
        {
            if age >= HEADS_WITH_MEMTABLES {
                contents.for_scans = None;
            } else if contents.for_scans.is_none() {
                contents.for_scans = Some(Arc::new(substitute(contents, &self.memtables)));
            }
        }
    }

    fn lists_only_sound(&self, link: &Link) -> bool {
        link.segments.iter().all(|&id| self.segment(id).is_some())
    }

    /// The link's segments, if all are here and sound.
    pub fn listed(&self, link: &Link) -> Option<SmallVec<[Arc<Segment>; 2]>> {
        link.segments.iter().map(|&id| self.segment(id).cloned()).collect()
    }

    fn proved(&self, head: Head) -> Below {
        let (proof, contents, digest) = match self.entry(head) {
            _ if head == Head::EMPTY => (Proof::Current, Some(Contents::default()), Some(Digest::default())),
            Some(entry) => (entry.proof, entry.contents.clone(), entry.digest()),
            None => (Proof::Incomplete, None, None),
        };
        Below { proof, contents, digest }
    }

    /// The lowest link that waits for its contents. Its parent's are current.
    pub fn next_to_derive(&self) -> Option<&Link> {
        self.entries.iter().find(|entry| entry.proof == Proof::Waiting).map(|entry| &entry.link)
    }

    /// `contents` are the rows at `head`, and were derived from `basis`.
    pub fn settle(&mut self, head: Head, basis: u64, contents: Contents) {
        let waits = |entry: &Entry| entry.link.head == head && entry.proof == Proof::Waiting;
        if let Some(position) = self.entries.iter().rposition(waits) {
            let entry = &mut self.entries[position];
            (entry.contents, entry.evicted, entry.basis) = (Some(contents), None, Some(basis));
            self.clock += 1;
            entry.touch(self.clock);
            self.prove_from(position);
        }
    }

    /// `contents` were derived again from a chain that was current.
    pub fn restore(&mut self, head: Head, contents: Contents) {
        let awaits = |entry: &&mut Entry| entry.link.head == head && entry.evicted == Some(contents.digest());
        if let Some(entry) = self.entries.iter_mut().rfind(awaits) {
            (entry.contents, entry.evicted) = (Some(contents), None);
            self.clock += 1;
            entry.touch(self.clock);
        }
    }

    /// Those that were used longest ago go first. A seal's stay, since all others are derived from them.
    pub fn evict_over(&mut self, budget: &Budget) {
        if !budget.is_exceeded() {
            return;
        }
        let may_go = |entry: &&mut Entry| {
            entry.link.manifest.is_none() && entry.contents.as_ref().is_some_and(Contents::is_derived)
        };
        let mut in_memory = Vec::from_iter(self.entries.iter_mut().filter(may_go));
        in_memory.sort_by_key(|entry| entry.used_at.load(Relaxed));
        in_memory.truncate(in_memory.len().saturating_sub(HEADS_IN_MEMORY_MIN));
        in_memory.into_iter().take_while(|_| budget.is_exceeded()).for_each(Entry::evict);
    }
}
