//! When a worker frees what it keeps for a query.
//!
//! Each coordinator has one *lease* on the worker, which covers all its queries. Any message extends it by
//! [`TERM`]. A *renewal* also lists the coordinator's live queries, so a lost release is made up for within a second.
//!
//! ```text
//! renewal { next_sequence: 8, live: [5, 7] }
//!   queries 5 and 7    are running
//!   6, and 0 to 4      have ended: they are freed, and a late message for one starts nothing
//!   8 and later        began after the renewal was written, and are kept
//! ```
//!
//! Invariant: nothing outlives its coordinator's last message by more than a term. Leases only free resources and
//! never decide an answer, because a reader that finds an output gone says so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use berth_protocol::query::Renew;
use berth_types::{Incarnation, QueryId};

use crate::tuning::lease::TERM;

/// `T` is one query's holdings. Methods return those that have ended, for the caller to drop.
pub struct Leases<T> {
    by_coordinator: BTreeMap<Incarnation, Lease<T>>,
}

struct Lease<T> {
    expires: Duration,
    queries: BTreeMap<u64, T>,
    /// Queries before this one have ended unless they are in `live`.
    next_sequence: u64,
    live: Vec<u64>,
    /// Released queries that no renewal has declared over yet.
    tombstones: BTreeSet<u64>,
}

impl<T> Default for Leases<T> {
    fn default() -> Self {
        Leases { by_coordinator: BTreeMap::new() }
    }
}

impl<T> Leases<T> {
    /// None if the query has ended, so that a late message starts nothing.
    pub fn enter(&mut self, now: Duration, query: QueryId, begin: impl FnOnce() -> T) -> Option<&mut T> {
        let lease = self.extend(now, query.coordinator);
        lease.is_live(query.sequence).then(|| lease.queries.entry(query.sequence).or_insert_with(begin))
    }

    pub fn get(&mut self, query: QueryId) -> Option<&mut T> {
        self.by_coordinator.get_mut(&query.coordinator)?.queries.get_mut(&query.sequence)
    }

    pub fn release(&mut self, now: Duration, query: QueryId) -> Option<T> {
        let lease = self.extend(now, query.coordinator);
        lease.tombstones.insert(query.sequence);
        lease.queries.remove(&query.sequence)
    }

    /// Forgets a query that holds nothing now, though it may run more later.
    pub fn vacate(&mut self, query: QueryId) -> Option<T> {
        self.by_coordinator.get_mut(&query.coordinator)?.queries.remove(&query.sequence)
    }

    pub fn renew(&mut self, now: Duration, renew: Renew) -> Vec<T> {
        let lease = self.extend(now, renew.coordinator);
        if renew.next_sequence < lease.next_sequence {
            return Vec::new();
        }
        (lease.next_sequence, lease.live) = (renew.next_sequence, renew.live);
        let is_listed =
            |sequence: &u64| *sequence >= lease.next_sequence || lease.live.binary_search(sequence).is_ok();
        lease.tombstones.retain(is_listed);
        lease.queries.extract_if(.., |sequence, _| !is_listed(sequence)).map(|(_, ended)| ended).collect()
    }

    pub fn expire(&mut self, now: Duration) -> Vec<T> {
        let expired = self.by_coordinator.extract_if(.., |_, lease| lease.expires <= now);
        expired.flat_map(|(_, lease)| lease.queries.into_values()).collect()
    }

    /// How long it is at least until a lease runs out, even one that has yet to begin.
    pub fn next_expiry(&self, now: Duration) -> Duration {
        self.by_coordinator.values().map(|lease| lease.expires.saturating_sub(now)).fold(TERM, Duration::min)
    }

    pub fn iter(&self) -> impl Iterator<Item = (QueryId, &T)> {
        self.by_coordinator.iter().flat_map(|(&coordinator, lease)| {
            lease
                .queries
                .iter()
                .map(move |(&sequence, holdings)| (QueryId { coordinator, sequence }, holdings))
        })
    }

    /// Any message is a sign of life.
    fn extend(&mut self, now: Duration, coordinator: Incarnation) -> &mut Lease<T> {
        let lease = self.by_coordinator.entry(coordinator).or_insert_with(|| Lease {
            expires: now,
            queries: BTreeMap::new(),
            next_sequence: 0,
            live: Vec::new(),
            tombstones: BTreeSet::new(),
        });
        lease.expires = now + TERM;
        lease
    }
}

impl<T> Lease<T> {
    fn is_live(&self, sequence: u64) -> bool {
        !self.tombstones.contains(&sequence)
            && (sequence >= self.next_sequence || self.live.binary_search(&sequence).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::lease::RENEW_EVERY;

    const NOW: Duration = Duration::ZERO;

    fn query(sequence: u64) -> QueryId {
        QueryId { coordinator: Incarnation(1), sequence }
    }

    #[test]
    fn no_lease_runs_out_before_the_next_expiry() {
        let mut leases = Leases::default();
        assert_eq!(leases.next_expiry(NOW), TERM);
        leases.enter(NOW, query(0), || ());
        assert_eq!(leases.next_expiry(RENEW_EVERY), TERM - RENEW_EVERY);
        assert_eq!(leases.next_expiry(2 * TERM), Duration::ZERO);
    }

    fn renewal(next_sequence: u64, live: &[u64]) -> Renew {
        Renew { coordinator: Incarnation(1), next_sequence, live: live.to_vec() }
    }

    #[test]
    fn a_renewal_ends_only_the_queries_that_it_knows_to_be_over() {
        let mut leases = Leases::default();
        for sequence in 0..3 {
            leases.enter(NOW, query(sequence), || sequence);
        }
        assert_eq!(leases.renew(NOW, renewal(2, &[1])), [0]);
        assert!(leases.renew(NOW, renewal(1, &[0])).is_empty(), "it was overtaken");
        assert!(leases.enter(NOW, query(0), || 0).is_none());
    }

    #[test]
    fn a_release_that_overtakes_its_query_still_stops_it() {
        let mut leases = Leases::default();
        leases.release(NOW, query(5));
        leases.renew(NOW, renewal(6, &[5]));
        assert!(leases.enter(NOW, query(5), || ()).is_none());
    }

    #[test]
    fn a_silent_coordinator_loses_everything_and_others_nothing() {
        let mut leases = Leases::default();
        leases.enter(NOW, query(0), || "silent");
        leases.enter(RENEW_EVERY, QueryId { coordinator: Incarnation(2), sequence: 0 }, || "heard");
        assert!(leases.expire(TERM - RENEW_EVERY).is_empty());
        assert_eq!(leases.expire(TERM), ["silent"]);
    }
}
