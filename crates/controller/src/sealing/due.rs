//! Which buckets to seal: those whose tail is large, old or steadily fed, and those that a purge waits for.
//!
//! A table's fed buckets are sealed together, at its *beats*, so that they cost the catalog two changes. Tables beat at
//! different moments, so that the workers' load is even.
//!
//! Every coordinator follows the tails, and has the same beats. So one that takes the lead begins no wait anew.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use berth_catalog::{Change, SealState, Snapshot};
use berth_types::{Bucket, BucketState, Head, ReplicaKey, TableId, TableState};

use crate::Config;

/// Seals that are making progress in the whole cluster.
pub(super) const SEALS_MAX: usize = 2048;
/// A tail as large as its bucket's files is sealed at this fraction of the usual size, so that a first load is.
const SMALL_BUCKET_DIVISOR: u64 = 16;
/// A tail that has grown in so many rounds is fed.
const FED_ROUNDS: u32 = 8;
/// A table has so many beats in the time after which any tail is sealed.
const BEATS: u32 = 60;
/// Each seal lists all of its bucket's files, so a fed bucket lets one beat pass for each time that it has this much.
const BYTES_PER_BEAT: u64 = 32 << 30;
/// Each takes a change of the catalog, which the next round waits for.
const OLD_TABLES_PER_ROUND: usize = 256;
/// Its multiples lie evenly between the whole numbers.
const GOLDEN_RATIO: f64 = 1.618_033_988_75;

/// The tails, as far as this coordinator has seen. It looks at a table's buckets only when that has changed.
#[derive(Default)]
pub(super) struct Tails {
    seen: Snapshot,
    /// Those with tails, or with seals under way.
    tables: BTreeMap<TableId, TableTails>,
    /// Beats count from here.
    origin: Option<Instant>,
    /// Of its first look. The tails that it found then may be of any age.
    began: Option<Instant>,
}

#[derive(Default)]
struct TableTails {
    /// Ascending. Not those that are being sealed.
    tails: Vec<Tail>,
    under_way: Vec<Bucket>,
    /// The earliest of its tails'.
    old_at: Option<Instant>,
    urgent_at: Option<Instant>,
}

struct Tail {
    bucket: Bucket,
    head: Head,
    /// Of the seal that it follows. One that does not lead may never see the next under way.
    generation: u32,
    grown_rounds: u32,
    since: Instant,
    /// When it is due for another reason than its age.
    urgent_at: Option<Instant>,
}

/// Those whose buckets or seals may differ from what was `seen`, which becomes `snapshot`.
pub(super) fn changed_tables(seen: &mut Snapshot, snapshot: &Snapshot) -> Vec<TableId> {
    snapshot.tables_changed_since(&std::mem::replace(seen, snapshot.clone()))
}

impl Tails {
    /// With beats that count from 1970. Both times are now.
    pub fn by_the_clock(config: &Config, now: Instant, clock: SystemTime) -> Tails {
        let since_1970 = clock.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        let since_beat = since_1970 % (config.seal_after / BEATS).as_nanos().max(1);
        Tails { origin: now.checked_sub(Duration::from_nanos(since_beat as u64)), ..Tails::default() }
    }

    pub fn follow(&mut self, snapshot: &Snapshot, config: &Config, now: Instant) {
        self.began.get_or_insert(now);
        for table in changed_tables(&mut self.seen, snapshot) {
            self.review(snapshot, table, config, now);
        }
    }

    /// The buckets that are due, by table. A seal that `is_stalled` is not begun, and takes no other's place.
    pub fn due(
        &mut self,
        snapshot: &Snapshot,
        config: &Config,
        is_stalled: impl Fn(ReplicaKey) -> bool,
        now: Instant,
    ) -> Vec<(TableId, Vec<Bucket>)> {
        self.follow(snapshot, config, now);
        let under_way = self
            .tables
            .iter()
            .flat_map(|(&table, own)| own.under_way.iter().map(move |&bucket| ReplicaKey { table, bucket }));
        let mut room = SEALS_MAX.saturating_sub(under_way.filter(|key| !is_stalled(*key)).count());
        // Those that have waited longest go first, so that no table starves another.
        let waiting = |due_at: fn(&TableTails) -> Option<Instant>| {
            let due = self
                .tables
                .iter()
                .filter_map(|(table, own)| Some((due_at(own).filter(|at| *at <= now)?, *table)));
            let mut due = Vec::from_iter(due);
            due.sort_unstable();
            due
        };
        let (mut old, urgent) = (waiting(|own| own.old_at), waiting(|own| own.urgent_at));
        old.retain(|(_, table)| self.tables[table].urgent_at.is_none_or(|at| at > now));
        old.truncate(OLD_TABLES_PER_ROUND);
        // Thousands of idle tables must not hold up a feed, nor a feed them.
        let (spared, mut due) = (if urgent.is_empty() { 0 } else { room / 2 }, Vec::new());
        for (tables, spared) in [(old, spared), (urgent, 0)] {
            for (_, table) in tables {
                if room == spared {
                    break;
                }
                let mut buckets = self.tables[&table].due(config, now);
                buckets.retain(|&bucket| !is_stalled(ReplicaKey { table, bucket }));
                buckets.truncate(room - spared);
                room -= buckets.len();
                due.extend((!buckets.is_empty()).then_some((table, buckets)));
            }
        }
        due
    }

    fn review(&mut self, snapshot: &Snapshot, table: TableId, config: &Config, now: Instant) {
        let mut known = self.tables.remove(&table).unwrap_or_default().tails.into_iter().peekable();
        let Some(state) = snapshot.visible_table(table).filter(|_| !snapshot.was_found(table)) else {
            return;
        };
        let (mut own, beat) = (TableTails::default(), config.seal_after / BEATS);
        let first_beat =
            *self.origin.get_or_insert(now) + beat.mul_f64((table.0 as f64 * GOLDEN_RATIO).fract());
        let beat_from = |at: Instant| {
            let beats = at.duration_since(first_beat).as_nanos().div_ceil(beat.as_nanos().max(1));
            first_beat + Duration::from_nanos((beats * beat.as_nanos()) as u64)
        };
        for (bucket, (contents, seal)) in (0..).zip(state.buckets.iter().zip(snapshot.seal_states(table))) {
            let (known, head) = (known.next_if(|tail| tail.bucket == bucket), contents.head);
            if seal.seals().next_base.is_some() {
                own.under_way.push(bucket);
            } else if head != seal.seals().base || seal.owes_purge {
                let generation = seal.seals().generation;
                let new = Tail { bucket, head, generation, grown_rounds: 1, since: now, urgent_at: None };
                let mut tail = known.filter(|tail| tail.generation == generation).unwrap_or(new);
                tail.grown_rounds += u32::from(std::mem::replace(&mut tail.head, head) != head);
                if seal.owes_purge || is_large(contents, &seal, config) {
                    tail.urgent_at = Some(tail.urgent_at.map_or(now, |at| at.min(now)));
                } else if tail.grown_rounds >= FED_ROUNDS {
                    let rest = beat / 2 + beat * (seal.bytes / BYTES_PER_BEAT) as u32;
                    let rested_at = if Some(tail.since) == self.began { now } else { tail.since + rest };
                    tail.urgent_at.get_or_insert_with(|| beat_from(rested_at.max(now)));
                }
                own.tails.push(tail);
            }
        }
        own.old_at = own.tails.iter().map(|tail| tail.since + config.seal_after).min();
        own.urgent_at = own.tails.iter().filter_map(|tail| tail.urgent_at).min();
        if !own.tails.is_empty() || !own.under_way.is_empty() {
            self.tables.insert(table, own);
        }
    }
}

impl TableTails {
    /// The oldest first.
    fn due(&self, config: &Config, now: Instant) -> Vec<Bucket> {
        let is_due = |tail: &&Tail| {
            tail.since + config.seal_after <= now || tail.urgent_at.is_some_and(|at| at <= now)
        };
        let mut due = Vec::from_iter(self.tails.iter().filter(is_due));
        due.sort_by_key(|tail| tail.since);
        due.into_iter().map(|tail| tail.bucket).collect()
    }
}

/// How far one table is sealed.
#[derive(Debug, Default, Clone, Copy)]
pub struct SealBacklog {
    /// As Arrow in memory.
    pub tail_bytes: u64,
    /// Those that are being sealed, and those whose tail is large enough to be.
    pub buckets: u64,
}

pub(super) fn backlog(snapshot: &Snapshot, state: &TableState, config: &Config) -> SealBacklog {
    let mut backlog = SealBacklog::default();
    for (bucket, seal) in state.buckets.iter().zip(snapshot.seal_states(state.table.id)) {
        backlog.tail_bytes += tail_bytes(bucket, &seal);
        backlog.buckets += u64::from(seal.seals().next_base.is_some() || is_large(bucket, &seal, config));
    }
    backlog
}

fn tail_bytes(bucket: &BucketState, seal: &SealState) -> u64 {
    bucket.bytes.saturating_sub(seal.bytes)
}

fn is_large(bucket: &BucketState, seal: &SealState, config: &Config) -> bool {
    let large_bytes = seal.bytes.clamp(config.seal_bytes / SMALL_BUCKET_DIVISOR, config.seal_bytes);
    tail_bytes(bucket, seal) >= large_bytes.max(1)
}

/// Leaves out what another coordinator has begun meanwhile.
pub(super) fn beginning(snapshot: &Snapshot, table: TableId, buckets: &[Bucket]) -> Option<Change> {
    let state = snapshot.visible_table(table)?;
    let is_due = |bucket: &Bucket| {
        let seal = snapshot.seal_state(table, *bucket);
        let seals = seal.seals();
        seals.next_base.is_none() && (seal.owes_purge || seals.base != state.buckets[*bucket as usize].head)
    };
    let buckets: Vec<Bucket> = buckets.iter().copied().filter(is_due).collect();
    (!buckets.is_empty()).then_some(Change::BeginSeals { table, buckets })
}
