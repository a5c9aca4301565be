//! Has buckets sealed: begins the seals that are due, has the voters prepare them, and publishes them.
//!
//! A round costs one call to each worker that has something to do, and two changes to the catalog for each table,
//! however many buckets it is about.

mod due;
mod progress;
#[cfg(test)]
mod simulation;

use std::time::{Duration, Instant, SystemTime};

use berth_catalog::Snapshot;
use berth_protocol::data::Addressee;
use berth_protocol::seals::{PrepareSeals, SealOrder, SealProgress};
use berth_types::{Code, Result, Table, TableState, WorkerId};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

pub use self::due::SealBacklog;
use self::due::Tails;
use self::progress::Progress;
use crate::Controller;

const ROUND_EVERY: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(2);
/// For a worker that answers probes while its disk hangs. It goes on with what it was asked.
const DEADLINE: Duration = Duration::from_secs(10);

impl Controller {
    pub fn seal_backlog(&self, snapshot: &Snapshot, table: &TableState) -> SealBacklog {
        due::backlog(snapshot, table, &self.config)
    }

    pub(crate) async fn seal_buckets(&self) {
        let mut tails = Tails::by_the_clock(&self.config, Instant::now(), SystemTime::now());
        let mut progress = Progress::default();
        // At once, or a tail that begins before the first round would be taken for an old one, and get no rest.
        tails.follow(&self.catalog.cached(), &self.config, Instant::now());
        loop {
            sleep(ROUND_EVERY).await;
            if !self.is_leader() {
                tails.follow(&self.catalog.cached(), &self.config, Instant::now());
            } else if let Err(error) = self.seal_once(&mut tails, &mut progress).await {
                tracing::debug!(%error, "sealing must wait");
            }
        }
    }

    async fn seal_once(&self, tails: &mut Tails, progress: &mut Progress) -> Result<()> {
        unless_refused(self.begin_due_purges().await)?;
        let snapshot = self.catalog.cached();
        progress.follow_workers(&snapshot, self.away.lock().clone());
        let is_stalled = |key| progress.is_stalled(&snapshot, key);
        let due = tails.due(&snapshot, &self.config, is_stalled, Instant::now());
        let begin = async |(table, buckets): (_, Vec<_>)| {
            self.change_if_due(|snapshot| due::beginning(snapshot, table, &buckets)).await
        };
        join_all(due.into_iter().map(begin)).await.into_iter().try_for_each(unless_refused)?;
        let snapshot = self.catalog.cached();
        let calls = progress.orders(&snapshot, Instant::now()).into_iter().map(async |(worker, orders)| {
            (worker, self.prepare_seals(&snapshot, worker, orders.clone()).await, orders)
        });
        for (worker, replies, orders) in join_all(calls).await {
            progress.hear(&snapshot, worker, &orders, replies, Instant::now());
        }
        let publish = |table| {
            let progress = &*progress;
            self.change_if_due(move |snapshot| progress.publication(snapshot, table))
        };
        join_all(progress.tables_to_publish().into_iter().map(publish))
            .await
            .into_iter()
            .try_for_each(unless_refused)
    }

    async fn prepare_seals(
        &self,
        snapshot: &Snapshot,
        worker: WorkerId,
        orders: Vec<SealOrder>,
    ) -> Option<Vec<SealProgress>> {
        let tables = orders
            .chunk_by(|a, b| a.key.table == b.key.table)
            .filter_map(|orders| snapshot.table(orders[0].key.table));
        let tables = tables.map(|state| Table::clone(&state.table)).collect();
        let to = Addressee { cluster: snapshot.cluster, worker };
        let call = PrepareSeals { to, tables, orders, feature_version: snapshot.feature_version };
        let peer = self.network.peer(snapshot.workers[worker.index()].address);
        timeout(DEADLINE, peer.call(&call, TIMEOUT)).await.ok()?.ok()?.ok()
    }
}

/// A change that the catalog refuses for one table holds up no other. Only its absence ends the round.
fn unless_refused(outcome: Result<()>) -> Result<()> {
    outcome.or_else(|error| match error.code {
        Code::Unavailable | Code::OutcomeUnknown => Err(error),
        _ => {
            tracing::debug!(%error, "a table's seals must wait");
            Ok(())
        }
    })
}
