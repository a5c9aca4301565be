//! Makes, reads and measures the heads that are [held](crate::held) for snapshots.
//!
//! Invariant: a head is held before any intent is acted on that has a later one. Every such intent tells of the snapshot.

use std::sync::Arc;

use berth_types::{Error, Head, Link, Manifest, ReplicaKey, Result, SealedFile, SegmentId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::changes::MergedTail;
use crate::held::{DIVIDER, SavedHead, halves};
use crate::replica::Replica;
use crate::stored::Segment;
use crate::{Arrival, Contents, Purpose, Shortfall, Store};

/// A feed leaves dozens of small segments in a tail, each of which takes memory. So many are merged.
const MERGED_SEGMENTS_MIN: usize = 6;
/// As Arrow.
const SMALL_BYTES_MAX: u64 = 256 << 10;
/// About what is in memory for a segment.
const SEGMENT_BYTES: u64 = 1024;
/// Held heads may take as much memory as one part in so many of the cache.
const CACHE_SHARE: u64 = 4;

/// What a replica would free if it held none of the heads from `oldest` to `newest`.
pub struct HeldRoom {
    pub oldest: Head,
    pub newest: Head,
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

impl Store {
    /// Holds those of `heads` that it can prove. They are not yet synced.
    pub fn hold(&self, heads: impl IntoIterator<Item = SavedHead>) -> Result<()> {
        let unheld = self.unheld(heads);
        if unheld.is_empty() {
            return Ok(());
        }
        // Under the log's lock, so that nothing is collected between the making of a link and its adding.
        let (mut tail, replicas) = (self.log.tail(), self.replicas.read());
        let link = |SavedHead { key, head, generation }| {
            Some((key, replicas.get(&key)?.flatten(head).filter(|link| link.generation() >= generation)?))
        };
        let links = Vec::from_iter(unheld.into_iter().filter_map(link));
        drop(replicas);
        self.append(&mut tail, Purpose::Growth, Vec::new(), links.clone()).inspect_err(|_| {
            self.change(links.clone(), |replica, link| _ = replica.held.owed.insert(link.head))
        })?;
        drop(tail);
        for (key, link) in links {
            if let Err(error) = self.merge_held(key, link) {
                tracing::debug!(%error, "cannot merge what a snapshot has of {key}");
            }
        }
        Ok(())
    }

    /// Those of `heads` that it does not hold, or not whole. Never waits for the disk.
    pub fn unheld(&self, heads: impl IntoIterator<Item = SavedHead>) -> Vec<SavedHead> {
        let is_held = |saved: &SavedHead| {
            let replicas = self.replicas.read();
            let link =
                replicas.get(&saved.key).and_then(|it| it.whole_held(saved.head, self.damaged_segments()));
            link.is_some_and(|link| link.generation() >= saved.generation)
        };
        heads.into_iter().filter(|saved| !is_held(saved)).collect()
    }

    /// For a peer, even if it has yet to hold the head itself. Never waits for the disk.
    pub fn held_link(&self, key: ReplicaKey, head: Head) -> Option<Link> {
        let replicas = self.replicas.read();
        let replica = replicas.get(&key)?;
        replica.whole_held(head, self.damaged_segments()).cloned().or_else(|| replica.flatten(head))
    }

    /// Takes a peer's [`Store::held_link`]s, and says what must be fetched for each.
    pub fn expect_held(&self, links: Vec<(ReplicaKey, Link)>) -> Result<Vec<(ReplicaKey, Shortfall)>> {
        self.add(Purpose::Growth, Vec::new(), links.clone())?;
        let (replicas, absent) = (self.replicas.read(), Replica::default());
        let shortfall = |(key, link)| (key, Shortfall::of(replicas.get(&key).unwrap_or(&absent), vec![link]));
        Ok(links.into_iter().map(shortfall).collect())
    }

    /// They are derived for each read, so that a snapshot which nobody reads has no delete bitmaps in memory.
    pub(crate) fn held_contents(&self, key: ReplicaKey, head: Head) -> Option<Contents> {
        let link = self.own_held(key, head)?;
        let warn = |error: &Error| tracing::warn!(%error, "cannot work out what a snapshot has of {key}");
        let [_, contents] =
            self.derive_held(&link, &self.held_segments(key, &link)?).inspect_err(warn).ok()?;
        Some(contents)
    }

    fn held_segments(&self, key: ReplicaKey, link: &Link) -> Option<[Vec<Arc<Segment>>; 2]> {
        let replicas = self.replicas.read();
        let replica = replicas.get(&key)?;
        let [sealed, tail] =
            halves(link).map(|ids| ids.iter().map(|id| replica.segment(*id).cloned()).collect::<Option<_>>());
        Some([sealed?, tail?])
    }

    /// The rows of its seal, and those of its head.
    fn derive_held(&self, link: &Link, [sealed, tail]: &[Vec<Arc<Segment>>; 2]) -> Result<[Contents; 2]> {
        let floor = self.apply_all(link, &Contents::default(), sealed)?;
        let contents =
            self.apply_all(&Link { segments: Vec::new(), manifest: None, ..*link }, &floor, tail)?;
        Ok([floor, contents])
    }

    fn merge_held(&self, key: ReplicaKey, mut link: Link) -> Result<()> {
        let Some(segments) = self.held_segments(key, &link) else { return Ok(()) };
        let tail = &segments[1];
        let small = tail.iter().rposition(|it| it.arrow_bytes > SMALL_BYTES_MAX).map_or(0, |large| large + 1);
        let start = small + MergedTail::run_start(&tail[small..], 1);
        if tail.len() - start < MERGED_SEGMENTS_MIN {
            return Ok(());
        }
        let [floor, contents] = self.derive_held(&link, &segments)?;
        let merged = self.merge_tail(floor, tail, start, &contents)?;
        link.segments.truncate(link.segments.len() - tail.len());
        link.segments.extend(merged.segments());
        let arrivals =
            merged.merged.into_iter().map(|(id, bytes)| Arrival { key, id, commit: link.commit, bytes });
        self.add(Purpose::Growth, arrivals.collect(), vec![(key, link)])
    }

    /// Never waits for the disk.
    pub fn held_room(&self, key: ReplicaKey) -> Vec<HeldRoom> {
        let replicas = self.replicas.read();
        let Some(replica) = replicas.get(&key).filter(|it| !it.held.heads.is_empty()) else {
            return Vec::new();
        };
        let (in_use, mut holders) = (FxHashSet::from_iter(replica.listed_segments()), FxHashMap::default());
        let mut rooms = Vec::new();
        for link @ &Link { head, .. } in replica.held.heads.iter().map(|held| &held.link) {
            for id in link.segments.iter().filter(|id| !in_use.contains(id)) {
                holders.entry(id).or_insert((head, head)).1 = head;
            }
            let memory_bytes = (link.segments.len() * size_of::<(SegmentId, SealedFile)>()) as u64;
            rooms.push(HeldRoom { oldest: head, newest: head, disk_bytes: 0, memory_bytes });
        }
        rooms.extend(holders.into_iter().filter_map(|(id, (oldest, newest))| {
            let disk_bytes = replica.segments.get(id)?.length();
            Some(HeldRoom { oldest, newest, disk_bytes, memory_bytes: SEGMENT_BYTES })
        }));
        rooms
    }

    /// What a replica has on disk, apart from its [`Store::held_room`]. Never waits for the disk.
    pub fn bytes_in_use(&self, key: ReplicaKey) -> u64 {
        let replicas = self.replicas.read();
        let Some(replica) = replicas.get(&key) else { return 0 };
        let in_use = FxHashSet::from_iter(replica.listed_segments());
        in_use.into_iter().filter_map(|id| replica.segments.get(id)).map(|segment| segment.length()).sum()
    }

    pub fn held_memory_bytes_max(&self) -> u64 {
        self.cache.capacity_bytes as u64 / CACHE_SHARE
    }
}

impl Replica {
    /// The chain to `head` as a held link, on the latest seal whose files are here, installed or not.
    fn flatten(&self, head: Head) -> Option<Link> {
        let (mut tail, mut seal, mut floor) = (Vec::new(), None, head);
        for link in self.chain(head).map(|entry| &entry.link) {
            let seals = self.links().filter(|it| it.head == link.head && it.manifest.is_some());
            seal = seals.filter(|it| self.listed(it).is_some()).max_by_key(|it| it.generation());
            if seal.is_some() {
                break;
            }
            floor = link.parent;
            tail.push(link);
        }
        let sealed = seal.iter().flat_map(|seal| &seal.segments).chain([&DIVIDER]);
        let link = Link {
            parent: head,
            compacted: false,
            segments: sealed.chain(tail.iter().rev().flat_map(|link| &link.segments)).copied().collect(),
            manifest: seal.and_then(|seal| seal.manifest.as_ref()).map(|it| self.sharing_memory(it)),
            ..self.entry(head)?.link
        };
        ((seal.is_some() || floor == Head::EMPTY) && self.has_all_of(&link)).then_some(link)
    }

    /// Most of its files are in the last held manifest too.
    fn sharing_memory(&self, manifest: &Manifest) -> Arc<Manifest> {
        let last = self.held.heads.last().and_then(|held| held.link.manifest.as_ref());
        let known = FxHashMap::from_iter(last.iter().flat_map(|it| &it.files).map(|file| (file.id, file)));
        let files = manifest.files.iter();
        let files = files.map(|file| known.get(&file.id).copied().filter(|it| *it == file).unwrap_or(file));
        Arc::new(Manifest { files: files.cloned().collect(), ..*manifest })
    }
}
