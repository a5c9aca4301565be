//! All of a worker's replicas: reading them and adding to them.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use berth_types::hash::mix;
use berth_types::{
    Bucket, Code, CommitId, Depth, Error, Head, Link, Operation, ReplicaKey, Result, SealedFile, SegmentId,
    TableId, Version,
};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::bitmap_files::BitmapCache;
use crate::budget::Budget;
use crate::gate::Gate;
use crate::index::{IndexKey, IndexProgress, Indexes};
use crate::key_cache::KeyCache;
use crate::log::files::own_files;
use crate::log::frame::{Label, Listing};
use crate::log::{Log, Place, Tail, disk_error};
use crate::prefetch::prefetch;
use crate::proof::Entry;
use crate::replica::Replica;
use crate::reserve::{Purpose, SealRoom};
use crate::segment::{Outline, Shape, Summary};
use crate::stored::cache::Cache;
use crate::stored::{Segment, calls_for_repair};
use crate::written::{RECORD, is_record};
use crate::{Contents, DiskLoad, Owner};

const READ_TOGETHER: usize = 32;

/// How many changes are made before readers, who are on the I/O thread, get the lock back.
pub(crate) const CHANGES_PER_LOCK: usize = 256;
/// A read replica, which never compacts, takes a peer's compacted chain once its own is this much longer.
const CHAIN_SLACK: usize = 32;
/// Lookups of keys may cache one part in so many of what scans may.
const LOOKUPS_SHARE: usize = 8;
/// And so much may derived contents take.
const DERIVED_SHARE: usize = 8;

/// For recent commits, a version that each comes after.
pub(crate) type Follows = FxHashMap<CommitId, Version>;

/// An index in memory of every replica, over the log on disk that holds them.
pub struct Store {
    pub(crate) log: Log,
    /// Links and segments are added and removed only under [`Log::tail`].
    pub(crate) replicas: RwLock<FxHashMap<ReplicaKey, Replica>>,
    pub(crate) cache: Arc<Cache>,
    pub(crate) bitmap_cache: BitmapCache,
    pub(crate) key_cache: KeyCache,
    /// For the keys of the changes that are being looked up, and then for those of the row groups that they are looked for in.
    pub(crate) probe_gate: Gate,
    pub(crate) search_gate: Gate,
    pub(crate) derived: Budget,
    pub(crate) follows: Mutex<Follows>,
    pub(crate) indexes: Indexes,
    pub(crate) seal_room: SealRoom,
    pub(crate) merges: AtomicU64,
    pub(crate) bisections: AtomicU64,
    pub(crate) seals_installed: AtomicU64,
    /// When a pack was last set aside, or else when the store was opened.
    pub(crate) set_aside_at: Mutex<Instant>,
    /// The segments of such packs that were too damaged for the index, each with its length. Peers may need their blocks.
    pub(crate) remnants: Mutex<FxHashMap<(ReplicaKey, SegmentId), (Place, u32)>>,
    /// What [`Store::probe`] writes to.
    pub(crate) probe_file: Mutex<Option<File>>,
    shapes: Mutex<FxHashMap<TableId, Vec<Arc<Shape>>>>,
    pub(crate) damaged_segments: AtomicU64,
    pub(crate) stray_tombstones: AtomicU64,
}

/// A segment on its way in.
#[derive(Debug, Clone)]
pub struct Arrival {
    pub key: ReplicaKey,
    pub id: SegmentId,
    /// While this commit may still win, the segment is kept even if no link lists it.
    pub commit: CommitId,
    pub bytes: Bytes,
}

/// What a replica lacks of a peer's links. Each segment and file is named with the commit of its link.
#[derive(Debug, Clone, Default)]
pub struct Shortfall {
    /// Oldest first.
    pub links: Vec<Link>,
    pub segments: Vec<(CommitId, SegmentId)>,
    /// Files of their own, which are fetched by range.
    pub files: Vec<(CommitId, SealedFile)>,
    /// As when it brings a seal, after which the replica gives up about as much as it has fetched, or more.
    pub may_take_reserve: bool,
}

impl Shortfall {
    pub(crate) fn of(replica: &Replica, links: Vec<Link>) -> Shortfall {
        let (mut seen, mut segments, mut files) = (FxHashSet::default(), Vec::new(), Vec::new());
        let mut is_missing = |id| id != RECORD && replica.segment(id).is_none() && seen.insert(id);
        for link in &links {
            files.extend(
                own_files(link).filter(|file| is_missing(file.id)).map(|file| (link.commit, file.clone())),
            );
            segments.extend(link.segments.iter().filter(|id| is_missing(**id)).map(|&id| (link.commit, id)));
        }
        Shortfall { links, segments, files, may_take_reserve: false }
    }
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Usage {
    pub replicas: u64,
    pub links: u64,
    pub segments: u64,
    /// Sealed files that are not in a pack.
    pub files: u64,
    pub disk_bytes: u64,
    pub pack_bytes: u64,
    /// The size of the packs that are kept until every replica is complete.
    pub set_aside_bytes: u64,
    pub cache_bytes: u64,
    /// The part of that which delete bitmaps have.
    pub bitmap_cache_bytes: u64,
    pub key_cache_bytes: u64,
    /// These count from start-up.
    pub cache_misses: u64,
    pub damaged_segments: u64,
    /// Committed tombstones of tables without a key that found no row.
    pub stray_tombstones: u64,
    pub merges: u64,
    /// Of row groups, in which keys were looked up so.
    pub bisections: u64,
    pub seals: u64,
    pub written_bytes: u64,
}

impl Store {
    /// An index of nothing, until the log is replayed.
    pub(crate) fn over(log: Log, cache_bytes: usize) -> Store {
        let cache = Arc::new(Cache::new(cache_bytes));
        Store {
            indexes: Indexes::new(log.directory.join("indexes"), cache.clone()),
            log,
            replicas: RwLock::default(),
            bitmap_cache: BitmapCache::within(cache.clone()),
            cache,
            key_cache: KeyCache::new(cache_bytes / LOOKUPS_SHARE),
            probe_gate: Gate::new(cache_bytes / LOOKUPS_SHARE),
            search_gate: Gate::new(cache_bytes / LOOKUPS_SHARE),
            derived: Budget::new(cache_bytes / DERIVED_SHARE),
            follows: Mutex::default(),
            seal_room: SealRoom::default(),
            merges: AtomicU64::new(0),
            bisections: AtomicU64::new(0),
            seals_installed: AtomicU64::new(0),
            set_aside_at: Mutex::new(Instant::now()),
            remnants: Mutex::default(),
            probe_file: Mutex::default(),
            shapes: Mutex::default(),
            damaged_segments: AtomicU64::new(0),
            stray_tombstones: AtomicU64::new(0),
        }
    }

    pub(crate) fn segment(&self, label: Label, place: &Place, summary: Summary) -> Arc<Segment> {
        let shape = self.shared_shape(label.key.table, &summary.shape);
        Arc::new(Segment::new(label, place.clone(), summary, shape, self.cache.clone()))
    }

    /// What a merge has made of `source` and others, as a segment that is not stored.
    pub(crate) fn segment_in_memory(
        &self,
        source: &Segment,
        id: SegmentId,
        bytes: Bytes,
    ) -> Result<Arc<Segment>> {
        let summary =
            Summary::verify(&bytes).ok_or_else(|| Error::internal("a merged segment cannot be read"))?;
        let label = Label { id, length: bytes.len() as u32, ..source.label };
        let segment = self.segment(label, &Place::Memory(bytes), summary);
        segment.charge(label.length as usize);
        Ok(segment)
    }

    /// It reads nothing.
    pub(crate) fn sealed_segment(&self, label: Label, place: &Place, outline: Outline) -> Arc<Segment> {
        let shape = self.shared_shape(label.key.table, &outline.shape);
        Arc::new(Segment::outlined(label, place.clone(), outline, shape, self.cache.clone()))
    }

    fn shared_shape(&self, table: TableId, shape: &Shape) -> Arc<Shape> {
        let mut shapes = self.shapes.lock();
        let shapes = shapes.entry(table).or_default();
        shapes.iter().rfind(|known| ***known == *shape).cloned().unwrap_or_else(|| {
            shapes.retain(|known| Arc::strong_count(known) > 1);
            shapes.push_mut(Arc::new(shape.clone())).clone()
        })
    }

    /// Drops the declared indexes that are not `wanted`, and brings each of the others one step nearer to covering its table.
    pub fn update_indexes(&self, wanted: &[IndexKey]) -> Result<IndexProgress> {
        self.log.check_directory().map_err(disk_error)?;
        let stamp = |tables: &mut FxHashMap<TableId, u64>| {
            for (key, replica) in self.replicas.read().iter() {
                let own = [key.bucket.into(), replica.clock, replica.segments.len() as u64];
                tables
                    .entry(key.table)
                    .and_modify(|all| *all ^= own.into_iter().fold(0, |hash, it| mix(hash ^ it)));
            }
        };
        let list = |tables: &mut FxHashMap<TableId, Vec<_>>| {
            for (key, replica) in self.replicas.read().iter() {
                tables.entry(key.table).and_modify(|own| own.extend(replica.row_segments().cloned()));
            }
        };
        let check_room = |bytes| self.check_room(Purpose::Growth, bytes);
        self.indexes.update(wanted, stamp, list, check_room, |segment, error| self.quarantine(segment, error))
    }

    /// The packs that it begins from now on say so. Only the first call counts.
    pub fn set_owner(&self, owner: Owner) {
        self.log.owner.get_or_init(|| owner);
    }

    pub fn disk_load(&self) -> DiskLoad {
        self.cache.disk.load()
    }

    /// Exactly these heads, in order, or the buckets whose heads it cannot prove.
    pub fn read(&self, table: TableId, heads: &[(Bucket, Head)]) -> Result<Vec<Contents>, Vec<Bucket>> {
        let (mut found, mut missing) = (Vec::with_capacity(heads.len()), Vec::new());
        for &(bucket, head) in heads {
            let key = ReplicaKey { table, bucket };
            match self.contents(key, head).or_else(|| self.held_contents(key, head)) {
                Some(contents) => found.push(contents),
                None => missing.push(bucket),
            }
        }
        if missing.is_empty() { Ok(found) } else { Err(missing) }
    }

    /// The same, but it refuses the heads whose contents were evicted or are only held. Never waits for the disk.
    pub fn try_read(&self, table: TableId, heads: &[(Bucket, Head)]) -> Result<Vec<Contents>, Vec<Bucket>> {
        let replicas = self.replicas.read();
        let (mut found, mut missing) = (Vec::with_capacity(heads.len()), Vec::new());
        // In passes, so that the cache misses of many buckets overlap. Counting a reference waits for all before it.
        for heads in heads.chunks(READ_TOGETHER) {
            let held: SmallVec<[_; READ_TOGETHER]> =
                heads.iter().map(|&(bucket, _)| replicas.get(&ReplicaKey { table, bucket })).collect();
            for replica in held.iter().flatten() {
                replica.touch();
                replica.pace.count_scan();
                replica.entries.last().map(prefetch);
            }
            let proved = held
                .iter()
                .zip(heads)
                .map(|(replica, (_, head))| (*replica)?.entry_to_read(*head)?.contents.as_ref());
            let proved: SmallVec<[_; READ_TOGETHER]> =
                proved.inspect(|contents| _ = contents.map(Contents::prefetch)).collect();
            for (contents, &(bucket, head)) in proved.into_iter().zip(heads) {
                match contents {
                    _ if head == Head::EMPTY => found.push(Contents::default()),
                    Some(contents) => found.push(contents.clone()),
                    None => missing.push(bucket),
                }
            }
        }
        if missing.is_empty() { Ok(found) } else { Err(missing) }
    }

    /// Those of `heads` that it cannot prove. Asking counts as use. Never waits for the disk.
    pub fn lacking(&self, heads: impl IntoIterator<Item = (ReplicaKey, Head)>) -> Vec<(ReplicaKey, Head)> {
        let replicas = self.replicas.read();
        let holds = |key, head| {
            replicas.get(&key).inspect(|replica| replica.touch()).is_some_and(|replica| replica.holds(head))
        };
        heads.into_iter().filter(|&(key, head)| head != Head::EMPTY && !holds(key, head)).collect()
    }

    /// Keeps segments where no reader sees them.
    pub fn stage(&self, segments: Vec<Arrival>) -> Result<()> {
        self.add(Purpose::Growth, segments, Vec::new())
    }

    /// Stages `segments`, and makes `parent.then(commit)` readable for each `(key, parent, segment count)`
    /// whose parent and segments are here. Returns the other keys.
    pub fn link(
        &self,
        commit: CommitId,
        segments: Vec<Arrival>,
        links: &[(ReplicaKey, Head, u32)],
    ) -> Result<Vec<ReplicaKey>> {
        let arriving: FxHashSet<_> = segments.iter().map(|new| (new.key, new.id)).collect();
        let segments = verify(segments)?;
        let mut tail = self.log.tail();
        let (mut made, mut refused) = (Vec::new(), Vec::new());
        let (replicas, absent) = (self.replicas.read(), Replica::default());
        for &(key, parent, count) in links {
            let (replica, head) = (replicas.get(&key).unwrap_or(&absent), parent.then(commit));
            if replica.holds(head) {
                continue;
            }
            let list = |ordinal| {
                let id = SegmentId::staged(commit, u64::from(ordinal));
                (arriving.contains(&(key, id)) || replica.segment(id).is_some()).then_some(id)
            };
            match (0..count).map(list).collect() {
                Some(segments) if replica.holds(parent) => {
                    let height = replica.entry(parent).map_or(0, |entry| entry.link.height) + 1;
                    made.push((
                        key,
                        Link { head, parent, height, commit, compacted: false, segments, manifest: None },
                    ));
                }
                _ => refused.push(key),
            }
        }
        drop(replicas);
        self.append(&mut tail, Purpose::Growth, segments, made)?;
        Ok(refused)
    }

    /// Those of a commit's segments, given by their ordinals, that are not here. Never waits for the disk.
    pub fn unstaged(
        &self,
        commit: CommitId,
        ordinals: impl Iterator<Item = (ReplicaKey, u64)>,
    ) -> Vec<(ReplicaKey, SegmentId)> {
        let replicas = self.replicas.read();
        let listed = ordinals.map(|(key, ordinal)| (key, SegmentId::staged(commit, ordinal)));
        listed.filter(|(key, id)| replicas.get(key).is_none_or(|it| it.segment(*id).is_none())).collect()
    }

    /// Adds what was fetched from a peer. A link's segments come with it or before it, and so does its parent.
    pub fn adopt(&self, segments: Vec<Arrival>, links: Vec<(ReplicaKey, Link)>) -> Result<()> {
        self.adopt_for(Purpose::Growth, segments, links)
    }

    pub fn adopt_for(
        &self,
        purpose: Purpose,
        segments: Vec<Arrival>,
        links: Vec<(ReplicaKey, Link)>,
    ) -> Result<()> {
        let (mut replicas, now) = (self.replicas.write(), Instant::now());
        segments.iter().for_each(|new| replicas.entry(new.key).or_default().pulled_at = Some(now));
        links.iter().for_each(|(key, _)| replicas.entry(*key).or_default().pulled_at = None);
        drop(replicas);
        self.add(purpose, segments, links)
    }

    pub(crate) fn add(
        &self,
        purpose: Purpose,
        segments: Vec<Arrival>,
        links: Vec<(ReplicaKey, Link)>,
    ) -> Result<()> {
        let segments = verify(segments)?;
        self.append(&mut self.log.tail(), purpose, segments, links)
    }

    pub(crate) fn append(
        &self,
        tail: &mut Tail,
        purpose: Purpose,
        mut segments: Vec<Verified>,
        links: Vec<(ReplicaKey, Link)>,
    ) -> Result<()> {
        let replicas = self.replicas.read();
        segments.retain(|(new, _)| {
            replicas.get(&new.key).is_none_or(|replica| replica.segment(new.id).is_none())
        });
        let own_purpose = |(new, summary): &Verified| match summary.effect.as_ref().map(|it| it.operation) {
            _ if replicas.get(&new.key).is_some_and(|it| it.segments.contains_key(&new.id)) => {
                Purpose::Replace
            }
            Some(Operation::Delete | Operation::Expire | Operation::DropPartitions) => Purpose::Delete,
            _ => Purpose::Growth,
        };
        let least = segments.iter().map(own_purpose).min();
        drop(replicas);
        match least {
            Some(least) => {
                let lengths =
                    Vec::from_iter(segments.iter().map(|(new, _)| (new.key, new.bytes.len() as u64)));
                self.check_room_in_packs(purpose.max(least), &lengths)?
            }
            None if links.is_empty() => return Ok(()),
            // Links alone are small, and only they let anything go.
            None => {}
        }
        let label = |new: &Arrival| Label {
            key: new.key,
            id: new.id,
            commit: new.commit,
            length: u32::try_from(new.bytes.len()).expect("no segment of 4 GiB is made or received"),
        };
        let mut listing = Listing {
            segments: segments.iter().map(|(new, _)| label(new)).collect(),
            links,
            ..Listing::default()
        };
        let payload: Vec<_> = segments.iter().map(|(new, _)| new.bytes.clone()).collect();
        let (pack, offset) = self.log.append(tail, &mut listing, &payload).map_err(disk_error)?;

        let placed = listing.segments.iter().zip(Place::each(&pack, offset, &listing.segments));
        let segments =
            placed.zip(segments).map(|((&label, place), (_, parsed))| self.segment(label, &place, parsed));
        self.add_segments(segments.collect());
        let superseding = listing.links.iter().filter(|(_, link)| link.compacted || link.manifest.is_some());
        let superseding = superseding.map(|(key, _)| (*key, ())).collect();
        self.change(listing.links, |replica, link| replica.add_link(link, pack.number));
        self.change(superseding, |replica, ()| replica.drop_superseded());
        Ok(())
    }

    /// Hold [`Log::tail`].
    pub(crate) fn add_segments(&self, segments: Vec<Arc<Segment>>) {
        let segments = segments.into_iter().map(|segment| (segment.label.key, segment));
        self.change(segments.collect(), |replica, segment| {
            if replica.add_segment(segment) {
                replica.prove();
            }
        });
    }

    pub(crate) fn change<T>(&self, changes: Vec<(ReplicaKey, T)>, apply: impl Fn(&mut Replica, T)) {
        let mut changes = changes.into_iter().peekable();
        while changes.peek().is_some() {
            let mut replicas = self.replicas.write();
            for (key, change) in changes.by_ref().take(CHANGES_PER_LOCK) {
                let replica = replicas.entry(key).or_default();
                replica.touch();
                apply(replica, change);
            }
        }
    }

    /// Makes all that was readable or staged before the call durable.
    pub fn sync(&self) -> Result<()> {
        self.log.sync().map_err(disk_error)?;
        self.check_syncs()
    }

    /// Fails from a failed sync until [`Store::reclaim`] has written again what that sync was for.
    pub fn check_syncs(&self) -> Result<()> {
        if self.log.packs().iter().any(|pack| pack.awaits_draining()) {
            return Err(Code::Unavailable.error("a worker's disk failed a sync, and is being rewritten"));
        }
        Ok(())
    }

    /// The links up to `head`, newest first, for a peer. A voter gets the [records](is_record) after them.
    pub fn chain(&self, key: ReplicaKey, head: Head, depth: Depth) -> Option<Vec<Link>> {
        let replicas = self.replicas.read();
        let replica = replicas.get(&key).filter(|replica| replica.holds(head))?;
        let link = |entry: &Entry| entry.link.clone();
        Some(match depth {
            Depth::Head => replica.chain(head).map(link).collect(),
            Depth::Watermark => {
                let older = replica.entries.iter().rev().skip_while(|entry| entry.link.head != head);
                let is_sound = |id: &SegmentId| replica.segment(*id).is_some();
                let records = replica.written.iter().filter(|record| record.segments.iter().all(is_sound));
                let links = older.filter(|entry| entry.is_readable()).map(link);
                links.chain(records.map(|record| record.to_link())).collect()
            }
        })
    }

    /// Of a peer's [`Store::chain`], the links to adopt, and what to fetch for them.
    pub fn shortfall(&self, key: ReplicaKey, mut chain: Vec<Link>, depth: Depth) -> Shortfall {
        let (replicas, absent) = (self.replicas.read(), Replica::default());
        let replica = replicas.get(&key).unwrap_or(&absent);
        let may_take_reserve = replica.shrinks_with(&chain);
        if depth == Depth::Watermark {
            let top = chain.first().map(|link| link.head);
            let held_top = top.filter(|top| replica.holds(*top));
            // A learner that asks for history wants none from before its own watermark.
            if held_top.is_some()
                && let Some(own) = replica.entries.iter().rfind(|it| it.link.compacted)
            {
                chain.retain(|link| link.height > own.link.height);
            }
            let records = Vec::from_iter(chain.extract_if(.., |link| is_record(link)));
            // Not those that it has dropped as unread, a moment before the peer does.
            let mut wanted = FxHashSet::from_iter(top);
            chain.retain(|link| {
                let is_new = link.height > replica.thinned_height || replica.entry(link.head).is_some();
                let is_lacking = !replica.holds(link.head) && (is_new || wanted.contains(&link.head));
                wanted.extend(is_lacking.then_some(link.parent));
                is_lacking
            });
            chain.extend(match held_top {
                Some(top) => replica.written.lacking_below(&records, top),
                None => replica.written.lacking(&records, chain.iter().map(|link| link.head)),
            });
        } else if let Some(shared) = chain.iter().position(|link| replica.holds(link.head))
            && replica.chain(chain[shared].head).count() <= chain.len() + CHAIN_SLACK
        {
            chain.truncate(shared);
        }
        chain.reverse();
        Shortfall { may_take_reserve, ..Shortfall::of(replica, chain) }
    }

    /// A segment's bytes for a peer, if they are here and sound.
    pub fn export(&self, key: ReplicaKey, id: SegmentId) -> Option<Bytes> {
        let segment = self.replicas.read().get(&key)?.segment(id)?.clone();
        self.sound_bytes(&segment)
    }

    pub(crate) fn sound_bytes(&self, segment: &Segment) -> Option<Bytes> {
        segment.checked_bytes().inspect_err(|error| self.quarantine(segment, error)).ok()
    }

    /// Makes every head that needs `segment` unreadable until a good copy arrives, if `cause` tells against it.
    pub(crate) fn quarantine(&self, segment: &Segment, cause: &Error) {
        if !calls_for_repair(cause) {
            return;
        }
        let mut replicas = self.replicas.write();
        if !segment.damaged.swap(true, Relaxed) {
            replicas.get_mut(&segment.label.key).map(Replica::prove);
            drop(replicas);
            self.damaged_segments.fetch_add(1, Relaxed);
            let file = self.log.path_of(&segment.place.lock());
            tracing::warn!(%cause, file = %file.display(), "refusing to read a segment until it is repaired");
        }
    }

    pub fn damaged_segments(&self) -> u64 {
        self.damaged_segments.load(Relaxed)
    }

    pub fn written_bytes(&self) -> u64 {
        self.log.written_bytes.load(Relaxed)
    }

    pub fn usage(&self) -> Usage {
        self.usage_without(&[])
    }

    /// The replicas, links and segments of those tables are not counted, but their bytes are.
    pub fn usage_without(&self, tables: &[berth_types::TableId]) -> Usage {
        let ((files, file_bytes), pack_bytes) = (self.log.files.usage(), self.log.bytes());
        let mut usage = Usage {
            files,
            disk_bytes: pack_bytes + file_bytes + self.indexes.bytes(),
            pack_bytes,
            seals: self.seals_installed.load(Relaxed),
            written_bytes: self.written_bytes(),
            set_aside_bytes: self.set_aside_bytes(),
            cache_bytes: self.cache.used_bytes.load(Relaxed) as u64,
            bitmap_cache_bytes: self.bitmap_cache.bytes(),
            key_cache_bytes: self.key_cache.bytes(),
            cache_misses: self.cache.misses.load(Relaxed),
            damaged_segments: self.damaged_segments(),
            stray_tombstones: self.stray_tombstones.load(Relaxed),
            merges: self.merges.load(Relaxed),
            bisections: self.bisections.load(Relaxed),
            ..Usage::default()
        };
        for (_, replica) in self.replicas.read().iter().filter(|(key, _)| !tables.contains(&key.table)) {
            usage.replicas += 1;
            usage.links += replica.entries.len() as u64;
            usage.segments += replica.segments.len() as u64;
        }
        usage
    }

    pub(crate) fn forget_shapes(&self, dropped: impl Fn(TableId) -> bool) {
        self.shapes.lock().retain(|&table, _| !dropped(table));
    }
}

type Verified = (Arrival, Summary);

fn verify(segments: Vec<Arrival>) -> Result<Vec<Verified>> {
    let verify = |new: Arrival| match Summary::verify(&new.bytes) {
        Some(parsed) => Ok((new, parsed)),
        None => Err(Code::Unavailable.error(format!("a segment of {} arrived damaged", new.key))),
    };
    segments.into_iter().map(verify).collect()
}
