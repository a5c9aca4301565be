//! Which materialized views this worker keeps rollups for, and of which rows.
//!
//! A desired state also has drafts, dropped views and recycled tables, so it is a coordinator that says which.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use berth_protocol::rollups::{FetchRecipe, ListRollups, WantedRollup};
use berth_storage::{Contents, Intent};
use berth_types::{Code, Purges, Recipe, ReplicaKey, Result, RollupId, TableId};
use rustc_hash::FxHashMap;

use crate::Replicas;

const ASK_EVERY: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(2);
const DEADLINE: Duration = Duration::from_secs(5);

/// A view, and the rows of its fact table that are on this worker.
pub struct HeldView {
    pub id: TableId,
    pub fact_table: TableId,
    /// None until it has been compiled.
    pub rollup: Option<RollupId>,
    /// Of each bucket that it votes on or has a read replica of.
    pub buckets: Vec<Contents>,
}

/// The last answer to [`ListRollups`].
pub(crate) struct WantedRollups {
    coordinator: SocketAddr,
    by_view: FxHashMap<TableId, WantedRollup>,
}

impl Replicas {
    /// Whether purged rows are being taken off this disk. Blocks.
    pub fn is_sweeping(&self) -> bool {
        self.sweeper.lock().is_busy()
    }

    /// Says whether a table has been dropped or purged again since. None until it has heard of the tables.
    pub fn purged(&self) -> Option<impl Fn(&Purges) -> bool + use<>> {
        let current = self.current.borrow().clone()?;
        Some(move |&Purges { table, count }: &Purges| {
            current.is_dropped(table) || current.table(table).is_some_and(|desired| desired.purges > count)
        })
    }

    /// None until it has heard which there are.
    pub fn views(&self) -> Option<Vec<HeldView>> {
        let (current, wanted) = (self.current.borrow().clone()?, self.wanted_rollups.lock().clone());
        let held = |&WantedRollup { view, fact_table, rollup }: &WantedRollup| {
            // One that it has not heard of yet would seem to have no rows, and so to be built.
            (fact_table < current.desired_state.next_table).then_some(())?;
            let buckets = self.store.newest(fact_table).into_iter().map(|(bucket, newest)| {
                // The newest link may be one that never wins.
                let vote = current.vote(ReplicaKey { table: fact_table, bucket });
                vote.and_then(|vote| self.store.try_read(fact_table, &[(bucket, vote.head)]).ok()?.pop())
                    .unwrap_or(newest)
            });
            Some(HeldView { id: view, fact_table, rollup, buckets: buckets.collect() })
        };
        let mut views = Vec::new();
        for desired in current.desired_state.tables.iter().filter(|desired| desired.table.view.is_some()) {
            views.extend(wanted.as_ref()?.by_view.get(&desired.table.id).and_then(held));
        }
        Some(views)
    }

    pub async fn recipe(&self, view: TableId, rollup: RollupId) -> Result<Recipe> {
        let coordinator = self.wanted_rollups.lock().as_ref().map(|wanted| wanted.coordinator);
        let coordinator =
            coordinator.ok_or_else(|| Code::Unavailable.error("no coordinator is known yet"))?;
        self.call_within(coordinator, &FetchRecipe { view, rollup }, TIMEOUT, DEADLINE).await
    }

    /// Whether it has all that its last heartbeat said it should.
    pub fn is_complete(&self) -> bool {
        self.has_caught_up.load(std::sync::atomic::Ordering::Relaxed) && self.lagging.lock().is_empty()
    }

    /// Never returns. It stays with one coordinator until that fails, or declines because it is of another build.
    pub(crate) async fn keep_listing_rollups(&self) {
        let (mut index, mut desired_states) = (usize::from(rand::random::<u16>()), self.current.subscribe());
        loop {
            let has_views = desired_states.borrow_and_update().as_ref().is_some_and(|current| {
                current.desired_state.tables.iter().any(|desired| desired.table.view.is_some())
            });
            let coordinators = self.config.coordinators.borrow().clone();
            for _ in coordinators.iter().filter(|_| has_views) {
                match self.list_rollups(coordinators[index % coordinators.len()]).await {
                    Ok(()) => break,
                    Err(error) => tracing::debug!(%error, "cannot learn which rollups to build"),
                }
                index += 1;
            }
            _ = tokio::time::timeout(ASK_EVERY, desired_states.changed()).await;
        }
    }

    async fn list_rollups(&self, coordinator: SocketAddr) -> Result<()> {
        let cluster =
            self.identity.cluster().ok_or_else(|| Code::Unavailable.error("it has not joined yet"))?;
        let mut all = self.call_within(coordinator, &ListRollups { cluster }, TIMEOUT, DEADLINE).await?;
        let mut known = self.wanted_rollups.lock();
        // A coordinator that has just started costs no rollups. A rollup's name says all, so an outdated one does no harm.
        for wanted in &mut all {
            wanted.rollup = wanted.rollup.or_else(|| known.as_ref()?.by_view.get(&wanted.view)?.rollup);
        }
        let by_view = all.into_iter().map(|wanted| (wanted.view, wanted)).collect();
        *known = Some(Arc::new(WantedRollups { coordinator, by_view }));
        Ok(())
    }
}
