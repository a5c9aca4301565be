//! How each statement has fared lately, by user and application. A query only adds to a few counters.
//!
//! Statements that differ only in their constants are one. The counts are kept for two spans of time, the present one
//! and the one before, so they cover the last 15 to 30 minutes.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use berth_protocol::coordinators::{
    ListStatements, QueryRecord, QueryState, ServedBy, StatementCounts, Wait,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::history::Tally;

const SPAN: Duration = Duration::from_secs(15 * 60);
/// In a span. Further ones count together, for each user and application, up to as many again.
const STATEMENTS_MAX: usize = 2048;
const TEXT_BYTES_MAX: usize = 1 << 10;
/// Stands for the statements that did not fit.
const OTHERS: u64 = 0;
const GROUPS_LISTED: usize = 100;

pub struct Statistics {
    hasher: RandomState,
    spans: Mutex<Spans>,
}

struct Spans {
    began: Instant,
    /// The present one first. By a digest of the user, the application and the shape.
    counts: [FxHashMap<u64, Counted>; 2],
}

/// With the part of its CPU time that only admins may know of, since it would tell of hidden rows. None if
/// no run hid any.
type Counted = (StatementCounts, Tally, Option<u64>);

/// Statements of all coordinators that have something in common.
#[derive(Serialize)]
pub struct Group {
    applications: Vec<String>,
    users: Vec<String>,
    runs: u32,
    failed: u32,
    total_us: u64,
    cpu_us: u64,
    p50_us: Option<u64>,
    p95_us: Option<u64>,
    slowest_id: String,
    slowest_us: u64,
    slowest_text: String,
    waits_us: BTreeMap<Wait, u64>,
    served_by: BTreeMap<ServedBy, u32>,
    why_no_summary: Option<String>,
}

impl Statistics {
    pub fn new() -> Statistics {
        let spans = Spans { began: Instant::now(), counts: Default::default() };
        Statistics { hasher: RandomState::new(), spans: Mutex::new(spans) }
    }

    /// A query that has ended.
    pub fn count(&self, query: &QueryRecord) {
        let QueryRecord { user, role, application, shape, elapsed_us, .. } = query;
        let mut spans = self.spans.lock();
        let present = &mut spans.current()[0];
        let key = |shape: u64| (self.hasher.hash_one((user, role, application, shape)), shape);
        let fits = |(key, _): &(u64, u64), most| present.len() < most || present.contains_key(key);
        let own = Some(key(*shape)).filter(|key| fits(key, STATEMENTS_MAX));
        let Some((key, shape)) =
            own.or_else(|| Some(key(OTHERS)).filter(|key| fits(key, 2 * STATEMENTS_MAX)))
        else {
            return;
        };
        let (counts, tally, concealed_us) = present.entry(key).or_insert_with(|| {
            let (user, application) = (user.clone(), application.clone());
            (
                StatementCounts { user, role: *role, application, shape, ..StatementCounts::default() },
                Tally::default(),
                None,
            )
        });
        let has_failed = matches!(query.state, QueryState::Failed(_));
        tally.count(*elapsed_us, has_failed);
        counts.failed += u32::from(has_failed);
        counts.total_us += elapsed_us;
        counts.cpu_us += query.totals.cpu_us;
        if query.totals.is_concealed {
            *concealed_us.get_or_insert(0) += query.totals.cpu_us;
        }
        query.waited_for.inspect(|wait| *counts.waits_us.entry(*wait).or_default() += query.queued_us);
        query.served_by.inspect(|source| *counts.served_by.entry(*source).or_default() += 1);
        if query.why_no_summary.is_some() {
            counts.why_no_summary.clone_from(&query.why_no_summary);
        }
        if *elapsed_us >= counts.slowest_us {
            (counts.slowest_us, counts.slowest_id) = (*elapsed_us, query.id.to_string());
            counts.slowest_text = query.text[..query.text.floor_char_boundary(TEXT_BYTES_MAX)].into();
        }
    }

    /// One that was counted as a success, and whose transaction has failed since.
    pub fn count_as_failed(&self, QueryRecord { user, role, application, shape, .. }: &QueryRecord) {
        let mut spans = self.spans.lock();
        for key in [*shape, OTHERS].map(|shape| self.hasher.hash_one((user, role, application, shape))) {
            let mut found = spans.current().iter_mut().filter_map(|span| span.get_mut(&key));
            if let Some((counts, ..)) = found.find(|(counts, tally, _)| counts.failed < tally.total()) {
                counts.failed += 1;
                return;
            }
        }
    }

    pub fn list(&self, ListStatements { user }: &ListStatements) -> Vec<StatementCounts> {
        let mut spans = self.spans.lock();
        let all = spans.current().iter().flat_map(FxHashMap::values);
        let seen = all.filter(|(counts, ..)| user.as_ref().is_none_or(|user| *user == counts.user));
        seen.map(|(counts, tally, concealed_us)| {
            let mut shown = StatementCounts { times: tally.bins().collect(), ..counts.clone() };
            if let Some(concealed_us) = concealed_us.filter(|_| user.is_some()) {
                shown.cpu_us -= concealed_us;
                (shown.served_by, shown.why_no_summary) = Default::default();
            }
            shown
        })
        .collect()
    }
}

impl Spans {
    fn current(&mut self) -> &mut [FxHashMap<u64, Counted>; 2] {
        let age = self.began.elapsed();
        if age >= SPAN {
            let last = std::mem::take(&mut self.counts[0]);
            self.counts[1] = if age < 2 * SPAN { last } else { FxHashMap::default() };
            self.began = Instant::now();
        }
        &mut self.counts
    }
}

/// Those that took most time in all, first.
pub fn grouped<'a, K: Ord>(
    all: impl Iterator<Item = &'a StatementCounts>,
    key: impl Fn(&'a StatementCounts) -> K,
) -> Vec<Group> {
    let mut members = BTreeMap::<K, Vec<&StatementCounts>>::new();
    all.for_each(|counts| members.entry(key(counts)).or_default().push(counts));
    let mut groups = Vec::from_iter(members.values().filter_map(|members| Group::of(members)));
    groups.sort_by_key(|group| std::cmp::Reverse(group.total_us));
    groups.truncate(GROUPS_LISTED);
    groups
}

impl Group {
    fn of(members: &[&StatementCounts]) -> Option<Group> {
        let (slowest, mut tally) = (members.iter().max_by_key(|counts| counts.slowest_us)?, Tally::default());
        members.iter().for_each(|counts| tally.add(&counts.times));
        let distinct = |of: fn(&StatementCounts) -> &String| {
            Vec::from_iter(std::collections::BTreeSet::from_iter(
                members.iter().map(|counts| of(counts).clone()),
            ))
        };
        Some(Group {
            applications: distinct(|counts| &counts.application),
            users: distinct(|counts| &counts.user),
            runs: tally.total(),
            failed: members.iter().map(|counts| counts.failed).sum(),
            total_us: members.iter().map(|counts| counts.total_us).sum(),
            cpu_us: members.iter().map(|counts| counts.cpu_us).sum(),
            p50_us: tally.percentile_us(0.5),
            p95_us: tally.percentile_us(0.95),
            slowest_id: slowest.slowest_id.clone(),
            slowest_us: slowest.slowest_us,
            slowest_text: slowest.slowest_text.clone(),
            waits_us: added_up(members.iter().flat_map(|counts| &counts.waits_us)),
            served_by: added_up(members.iter().flat_map(|counts| &counts.served_by)),
            why_no_summary: members.iter().find_map(|counts| counts.why_no_summary.clone()),
        })
    }
}

fn added_up<'a, K: Ord + Copy + 'a, N: Copy + Default + std::ops::AddAssign + 'a>(
    all: impl Iterator<Item = (&'a K, &'a N)>,
) -> BTreeMap<K, N> {
    let mut sums = BTreeMap::new();
    all.for_each(|(key, number)| *sums.entry(*key).or_default() += *number);
    sums
}
