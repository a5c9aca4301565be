//! Whether clients are better off with another coordinator.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use berth_protocol::coordinators::{HasServedFor, ReachesMostWorkers};
use berth_scheduler::placement::Health;
use berth_scheduler::tuning::lease::RENEW_EVERY;
use berth_types::{Code, Result};

use crate::Coordinator;

/// They span the time by which another coordinator may be later to miss the same workers.
const LOOKS_IN_A_ROW: u32 = 4;

impl Coordinator {
    /// Whether new clients should come here.
    pub fn ready(&self) -> Result<()> {
        match self.is_draining.load(Relaxed) {
            true => Err(Code::Unavailable.error("this coordinator is stopping: connect to another")),
            false => self
                .controller
                .check()
                .and(self.catalog.contact().check())
                .and(self.catalog.check_readable())
                .and(self.check_reach())
                .and(self.check_build())
                .and_then(|()| self.health_check.check()),
        }
    }

    /// Fails if a client that logs in should try another coordinator. An operator may have come to see what is wrong, and is
    /// sent on only if another has had the catalog for as long as this one has not.
    pub async fn check_welcome(&self, is_operator: bool) -> Result<()> {
        let contact = self.catalog.contact();
        if !contact.is_lost {
            return if is_operator { Ok(()) } else { self.check_reach() };
        }
        if is_operator && !self.ask_others(&HasServedFor(contact.since.elapsed())).await.any(|has| has) {
            return Ok(());
        }
        contact.check()
    }

    pub(crate) fn has_served_for(&self, time: Duration) -> bool {
        self.ready().is_ok() && self.catalog.contact().since.elapsed() > time
    }

    pub(crate) fn reaches_most_workers(&self) -> bool {
        2 * self.fleet.count(Health::Up) >= self.catalog.cached().active_members().count()
    }

    /// Renewals are the first to find that the workers are gone, or back. The controller's probes also span builds.
    fn check_reach(&self) -> Result<()> {
        match self.reaches_most_workers() {
            true => Ok(()),
            false if self.is_cut_off.load(Relaxed) => Err(berth_controller::cut_off_from_workers()),
            false => self.controller.check_reach(),
        }
    }

    pub(crate) async fn watch_reach(self: Arc<Self>) {
        let mut looks = 0;
        loop {
            tokio::time::sleep(RENEW_EVERY / (LOOKS_IN_A_ROW - 1)).await;
            let is_cut_off = 2 * self.fleet.count(Health::Down) > self.fleet.workers()
                && !self.reaches_most_workers()
                && self.ask_others(&ReachesMostWorkers).await.any(|reaches| reaches);
            looks = if is_cut_off { LOOKS_IN_A_ROW.min(looks + 1) } else { 0 };
            self.is_cut_off.store(looks == LOOKS_IN_A_ROW, Relaxed);
        }
    }
}
