//! When a claim is worth proving: once the queries of a version would save what its last proofs have cost.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::watch;

/// The first proof costs about fifty times this. But it is made only once, and dashboards come again.
const FIRST_NS_PER_ROW: u64 = 1;
/// A query that saves this much for each row waits even for the first proof.
const AWAITED_NS_PER_ROW: u64 = 8;
/// How long a query waits for a proof that should be quick: for as long as the CPU time that it saves, within these bounds.
/// On a busy cluster the proof is late, but so would the plan without it be, which also adds to the load.
const PATIENCE: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(3)];
/// A claim that is false saves nothing, so it is tried this much less often.
const FAILURE_OVER_SUCCESS: u64 = 8;
/// What the queries of other versions have missed counts for a little, or one costly proof would be the last.
const MISSED_OVER_COUNTED: u64 = 16;
/// Queries that run together have pinned only the last few versions.
const VERSIONS_MAX: usize = 8;
const PENDING_MAX: usize = 4;

/// `None` until it is known. The sender is dropped if the proof fails to run.
pub type Verdict = watch::Receiver<Option<bool>>;

pub struct Ledger {
    price_us: u64,
    /// What the last proof took, if it held and was not the first.
    last_us: u64,
    /// Since the last proof began.
    missed_us: u64,
    is_new: bool,
    /// Whether the last proof showed that the claim holds, so that the next should be quick.
    has_held: bool,
    /// The last to be asked for first.
    versions: VecDeque<Wanted>,
}

struct Wanted {
    heads: u128,
    saved_us: u64,
    verdict: Option<Verdict>,
}

pub enum Decision {
    Doubt,
    Await(Verdict),
    Prove(watch::Sender<Option<bool>>),
}

impl Ledger {
    pub fn new(rows: u64) -> Ledger {
        let price_us = rows.saturating_mul(FIRST_NS_PER_ROW) / 1000;
        Ledger {
            price_us,
            last_us: 0,
            missed_us: 0,
            is_new: true,
            has_held: false,
            versions: VecDeque::new(),
        }
    }

    /// For a query that would save so much, if the claim holds of the rows whose `heads` have this digest.
    /// `has_room` is asked only about a proof that is worth making.
    pub fn decide(
        &mut self,
        heads: u128,
        saved_us: u64,
        is_forced: bool,
        has_room: impl FnOnce() -> bool,
    ) -> Decision {
        let is_pending = |verdict: &Verdict| verdict.borrow().is_none();
        self.versions
            .retain(|it| !it.verdict.as_ref().is_some_and(|it| it.has_changed().is_err() && is_pending(it)));
        let pending = self.versions.iter().filter(|it| it.verdict.as_ref().is_some_and(is_pending)).count();
        let known = self.versions.iter().position(|it| it.heads == heads);
        let known = known.and_then(|at| self.versions.remove(at));
        let is_idle = |it: &Wanted| !it.verdict.as_ref().is_some_and(is_pending);
        if self.versions.len() >= VERSIONS_MAX {
            self.versions.iter().rposition(is_idle).and_then(|oldest| self.versions.remove(oldest));
        }
        self.versions.push_front(known.unwrap_or(Wanted { heads, saved_us: 0, verdict: None }));
        let wanted = &mut self.versions[0];
        if let Some(verdict) = &wanted.verdict {
            return Decision::Await(verdict.clone());
        }
        let counted_us = if self.is_new {
            self.missed_us
        } else {
            wanted.saved_us.max(self.missed_us / MISSED_OVER_COUNTED)
        };
        let pays = counted_us.saturating_add(saved_us) >= self.price_us && (pending == 0 || self.has_held);
        if pending >= PENDING_MAX || !pays && !is_forced || !has_room() {
            wanted.saved_us = wanted.saved_us.saturating_add(saved_us);
            self.missed_us = self.missed_us.saturating_add(saved_us);
            return Decision::Doubt;
        }
        let (sender, verdict) = watch::channel(None);
        (wanted.verdict, self.missed_us) = (Some(verdict), 0);
        Decision::Prove(sender)
    }

    pub fn has_held(&self) -> bool {
        self.has_held
    }

    /// How long a query waits for a verdict, if it would save so much on so many workers.
    pub fn patience(&self, saved_us: u64, workers: usize) -> Duration {
        let saved = Duration::from_micros(saved_us);
        let is_quick = self.has_held || self.is_new && saved_us / AWAITED_NS_PER_ROW >= self.price_us;
        saved / workers.max(1) as u32 + saved.clamp(PATIENCE[0], PATIENCE[1]) * u32::from(is_quick)
    }

    pub fn end(&mut self, holds: bool, cpu_us: u64) {
        self.price_us = match (holds, std::mem::take(&mut self.is_new)) {
            // It says nothing of the next, which tests only what has changed.
            (true, true) => 0,
            // Nor does one costly proof, which may have made its summary again or caught up with a load.
            (true, false) => cpu_us.min(std::mem::replace(&mut self.last_us, cpu_us)),
            (false, _) => cpu_us.saturating_mul(FAILURE_OVER_SUCCESS),
        };
        self.has_held = holds;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Over a thousand versions, each with some queries that would save a millisecond.
    fn proofs(rows: u64, queries: usize, holds: bool, cpu_us: u64) -> usize {
        let (mut ledger, mut proofs) = (Ledger::new(rows), 0);
        for heads in (0..1000).flat_map(|heads| vec![heads; queries]) {
            if let Decision::Prove(verdict) = ledger.decide(heads, 1000, false, || true) {
                ledger.end(holds, cpu_us);
                verdict.send_replace(Some(holds));
                proofs += 1;
            }
        }
        proofs
    }

    #[test]
    fn a_version_is_proved_if_its_queries_save_more_than_that_costs_and_otherwise_seldom() {
        assert_eq!(proofs(0, 1, true, 900), 1000);
        assert_eq!(proofs(0, 20, true, 10_000), 1000);
        assert!((3..10).contains(&proofs(0, 1, true, 10_000)));
        assert!((2..10).contains(&proofs(0, 1, false, 1500)));
        assert_eq!(proofs(30_000_000_000, 1, true, 900), 0);
    }

    #[test]
    fn one_costly_proof_does_not_put_off_the_next() {
        let mut ledger = Ledger::new(0);
        for (heads, cpu_us) in (0..).zip([900_000, 500, 900_000, 500, 900_000, 900_000]) {
            assert!(matches!(ledger.decide(heads, 1000, false, || true), Decision::Prove(_)), "{heads}");
            ledger.end(true, cpu_us);
        }
        assert!(matches!(ledger.decide(9, 1000, false, || true), Decision::Doubt));
    }

    #[test]
    fn a_proof_that_failed_to_run_is_tried_again() {
        let mut ledger = Ledger::new(0);
        let first = ledger.decide(7, 0, false, || true);
        assert!(matches!(ledger.decide(7, 0, false, || true), Decision::Await(_)));
        drop(first);
        let Decision::Prove(second) = ledger.decide(7, 0, false, || true) else {
            panic!("it is not tried again")
        };
        second.send_replace(Some(false));
        drop(second);
        assert!(
            matches!(ledger.decide(7, 0, false, || true), Decision::Await(it) if *it.borrow() == Some(false))
        );
    }
}
