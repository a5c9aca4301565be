//! Looks after the keepers now and then, and begins the repairs that no read asks for.

use std::time::Duration;

use berth_keepers::{Ballot, Failure, Look, Term, Worker};
use berth_types::WorkerId;
use tokio::time::{Instant, sleep};

use super::{Aim, Publisher, READ_WAIT_MAX, RETRY_AFTER};

/// Long enough to make and send a large checkpoint.
const TENDING_PATIENCE: Duration = Duration::from_secs(20);
/// Workers that join wait for it. One that does not answer in time is healthy before it is a keeper.
const SEATING_PATIENCE: Duration = Duration::from_secs(2);
const KEPT_ENTRIES_MIN: u64 = 1000;
const ERASING_SINCE_FEATURE_VERSION: u32 = 8;

impl Publisher {
    /// Each of `missed_by_others` is ascending.
    pub async fn tend(&self, is_leader: bool, missed_by_others: &[Vec<WorkerId>]) {
        self.look(is_leader, missed_by_others, TENDING_PATIENCE).await;
        let oldest = self.tending.lock().oldest_tip(&self.site).filter(|_| is_leader);
        self.state.lock().oldest_kept = oldest.map(|oldest| oldest.max(self.site.log.cached().watermark));
    }

    pub async fn seat(&self) {
        let deadline = Instant::now() + READ_WAIT_MAX;
        while !self.look(false, &[], SEATING_PATIENCE).await && Instant::now() < deadline {
            sleep(RETRY_AFTER).await;
            if self.sync().await.is_err() {
                return;
            }
        }
    }

    /// False if a repair is due, and may work at another try.
    async fn look(&self, is_leader: bool, missed_by_others: &[Vec<WorkerId>], patience: Duration) -> bool {
        let Some(term) = self.state.lock().term.clone().filter(|_| self.site.config.is_some()) else {
            return true;
        };
        let published = self.site.log.published();
        let worker = |(id, it): (WorkerId, &crate::Member)| Worker {
            name: it.name.clone(),
            address: it.address,
            zone: it.zone,
            is_reached_by_another: missed_by_others.iter().any(|away| away.binary_search(&id).is_err()),
        };
        let workers = Vec::from_iter(published.snapshot.active_members().map(worker));
        // The leader trims first, and the others only if it cannot.
        let entries_max =
            KEPT_ENTRIES_MIN.max(published.changes_per_checkpoint()) * if is_leader { 1 } else { 4 };
        let now = self.opened_at.elapsed();
        let erased_up_to = self.site.log.erased_up_to();
        let look = Look {
            term: &term,
            workers: &workers,
            now,
            may_replace: is_leader,
            patience,
            entries_max,
            erased_up_to,
            may_erase: published.snapshot.feature_version >= ERASING_SINCE_FEATURE_VERSION,
        };
        let tending = self.tending.lock().clone();
        let probes = tending.probe(&self.site, &look, &published).await;
        let due = self.tending.lock().note(&look, probes);
        let (aim, promised) = match due {
            Some((Some(wanted), promised)) => (Aim::Keepers(term.ballot, wanted), promised),
            Some((None, promised)) => (Aim::Reading, promised),
            None if self.has_another_key(&term) => (Aim::Key, Ballot::default()),
            None => return true,
        };
        // A repair that cannot write its term to the store would stop every read.
        if self.refusal().is_some() || self.site.log.store.wait_for_room().await.is_err() {
            return true;
        }
        if self.state.lock().term.as_ref() != Some(&term) {
            return false;
        }
        match self.repair(promised, aim).await {
            Err(Failure::Failed(_)) => return false,
            Err(Failure::Deposed) => _ = self.explain(Failure::Deposed),
            _ => {}
        }
        true
    }

    /// Whether the keepers' log is due to be put under this coordinator's outer key. It insists only on a later key than
    /// theirs, so coordinators with different keys do not take turns for ever.
    fn has_another_key(&self, term: &Term) -> bool {
        let (own, kept) = (self.site.own_outer_key(), self.site.outer_key_of(term));
        let mut state = self.state.lock();
        if kept.is_some_and(|kept| kept.key == own.key) {
            if state.last_key_kept.replace(own.key) != Some(own.key) {
                tracing::info!("the keepers' log opens with this coordinator's node.key");
            }
            return false;
        }
        state.last_key_kept != Some(own.key)
            || kept.is_some_and(|kept| kept.issued_unix_s < own.issued_unix_s)
    }
}
