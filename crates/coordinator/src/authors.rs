//! Each [`family`] of queries is planned by one coordinator, its *author*, whichever one a client has sent it to.
//!
//! A balancer deals a dashboard's queries to all coordinators. Each would otherwise plan every text, and optimise every
//! shape, for itself. journal/shared-plans.md has the figures.
//!
//! Invariant: an author answers only with what the caller's own planner would have. It is given the whole job, with the
//! caller's rules, views and clock, and declines unless it has the same tables. Whatever else happens, the caller plans.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::Catalog;
use berth_planner::{Plan, Tables};
use berth_protocol::planning::AskForPlan;
use berth_rpc::{Network, Router};
use berth_sql::times::Times;
use berth_types::Result;
use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use crate::planners::{BUSY_FAMILY_GAP, Job, Planners, Reply, modest_floats};
use crate::shape::family;

/// For an author's answer. One that has taken longer, or is out of reach, is then left alone for a while.
const PATIENCE: Duration = Duration::from_millis(100);
const LEFT_ALONE: Duration = Duration::from_secs(1);
/// Of a job, of its tables' definitions, and of its plan. They are handled on the threads that do I/O.
const BYTES_MAX: usize = 256 << 10;
const FAMILIES_MAX: usize = 1024;
const USUAL_ENTRY_BYTES: usize = 8 << 10;

pub struct Authors {
    planners: Arc<Planners>,
    catalog: Catalog,
    network: Network,
    address: SocketAddr,
    kept: Cache<Key, Kept, ByBytes>,
    /// When each family was last to be planned.
    planned_at: Cache<u64, Instant>,
    failed_at: Cache<SocketAddr, Instant>,
    from_others: Counter,
    from_kept: Counter,
}

/// A job without its clock, and its [`basis`].
type Key = (Vec<u8>, u128);

#[derive(Clone)]
struct Kept {
    reply: Reply,
    /// See [`Plan::period`].
    period: Option<i64>,
}

#[derive(Clone)]
struct ByBytes;

impl Authors {
    pub fn new(
        planners: Arc<Planners>,
        catalog: Catalog,
        (network, address): (Network, SocketAddr),
        bytes: usize,
        registry: &mut Registry,
    ) -> Arc<Authors> {
        let (from_others, from_kept) = (Counter::default(), Counter::default());
        registry.register(
            "berth_plans_from_others",
            "Plans that another coordinator gave",
            from_others.clone(),
        );
        registry.register("berth_plans_shared", "Plans that served a second coordinator", from_kept.clone());
        Arc::new(Authors {
            planners,
            catalog,
            network,
            address,
            kept: Cache::with_weighter(bytes / USUAL_ENTRY_BYTES, bytes as u64, ByBytes),
            planned_at: Cache::new(FAMILIES_MAX),
            failed_at: Cache::new(FAMILIES_MAX),
            from_others,
            from_kept,
        })
    }

    pub fn route(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |call: AskForPlan| this.clone().answer(call));
    }

    /// As [`Planners::run_on`] does. It leaves `job` as it was.
    pub async fn run(&self, user: &str, job: &mut Job, tables: &Tables) -> Result<Reply> {
        if let Some((author, basis)) = self.author_of(job).and_then(|author| Some((author, basis(tables)?))) {
            if author == self.address {
                return self
                    .as_author(job, basis, async |job| self.planners.run_on(user, job, tables).await)
                    .await;
            }
            if let Some(reply) = self.ask(author, user, job, basis).await {
                return Ok(reply);
            }
        }
        self.planners.run_on(user, job, tables).await
    }

    fn author_of(&self, job: &Job) -> Option<SocketAddr> {
        let Job::Plan { sql, options, .. } = job else { return None };
        let all = self.catalog.coordinators();
        let may_ask = self.catalog.cached().check_feature_version(AskForPlan::SINCE_FEATURE_VERSION).is_ok();
        if all.len() < 2 || !may_ask || !options.shares_plans || !is_small(job) {
            return None;
        }
        let family = family(sql);
        let is_busy = self.planned_at.get(&family).is_some_and(|at| at.elapsed() < BUSY_FAMILY_GAP);
        self.planned_at.insert(family, Instant::now());
        let author = all.iter().max_by_key(|it| xxh3_64_with_seed(it.name.as_bytes(), family))?.address;
        (!is_busy && self.failed_at.get(&author).is_none_or(|at| at.elapsed() > LEFT_ALONE)).then_some(author)
    }

    async fn ask(&self, author: SocketAddr, user: &str, job: &Job, basis: u128) -> Option<Reply> {
        let call = AskForPlan { user: user.to_owned(), job: postcard::to_stdvec(job).ok()?.into(), basis };
        let peer = Some(self.network.peer(author)).filter(|peer| peer.silence() < PATIENCE)?;
        // The connection is not to be given up so soon: others use it too.
        let Ok(Ok(reply)) = timeout(PATIENCE, peer.call(&call, LEFT_ALONE)).await else {
            self.failed_at.insert(author, Instant::now());
            return None;
        };
        self.from_others.inc_by(reply.is_some().into());
        reply.map(Reply)
    }

    async fn answer(self: Arc<Self>, call: AskForPlan) -> Option<Bytes> {
        let mut job: Job = postcard::from_bytes(&call.job).ok()?;
        let tables = job.may_name(&self.catalog.cached().tables);
        let basis = basis(&tables).filter(|own| *own == call.basis)?;
        let plan =
            async |job: &Job| self.planners.run_for_another(&call.user, job, &tables, PATIENCE / 2).await;
        Some(self.as_author(&mut job, basis, plan).await.ok()?.0).filter(|reply| reply.len() <= BYTES_MAX)
    }

    async fn as_author(
        &self,
        job: &mut Job,
        basis: u128,
        plan: impl AsyncFnOnce(&Job) -> Result<Reply>,
    ) -> Result<Reply> {
        let Some(([anybodys, own], times)) = keys(job, basis) else { return plan(job).await };
        let is_current = |kept: &Kept| kept.period.is_none() || kept.period == times.period();
        if let Some(kept) =
            [&anybodys, &own].into_iter().find_map(|key| self.kept.get(key).filter(is_current))
        {
            self.from_kept.inc();
            return Ok(kept.reply);
        }
        let reply = plan(job).await?;
        if reply.0.len() <= BYTES_MAX
            && let Ok(Plan { reusable, period, change: None, reads, .. }) = reply.clone().decode()
            && (reusable || period.is_some())
        {
            let has_rules = matches!(job, Job::Plan { options, .. } if !options.rules.is_empty());
            let key = if has_rules || reads.has_actor { own } else { anybodys };
            self.kept.insert(key, Kept { reply: reply.clone(), period });
        }
        Ok(reply)
    }
}

/// Without its actor and with it, and its clock.
fn keys(job: &mut Job, basis: u128) -> Option<([Key; 2], Times)> {
    let Job::Plan { options, .. } = job else { return None };
    let (times, actor) = (options.times.take()?, std::mem::take(&mut options.actor));
    let anybodys = postcard::to_stdvec(job).ok();
    let own = anybodys.clone().and_then(|job| postcard::to_extend(&actor, job).ok());
    if let Job::Plan { options, .. } = job {
        (options.times, options.actor) = (Some(times), actor);
    }
    Some(([(anybodys?, basis), (own?, basis)], times))
}

/// A digest of all that a plan's rows depend on in `tables`, and of about how large they are.
fn basis(tables: &Tables) -> Option<u128> {
    let each = tables.iter().map(|(key, state)| {
        (key, &state.table, Vec::from_iter(modest_floats(state)), state.rows.checked_ilog2())
    });
    let all = Some(Vec::from_iter(each)).filter(is_small)?;
    Some(xxh3_128(&postcard::to_stdvec(&all).ok()?))
}

fn is_small(value: &impl serde::Serialize) -> bool {
    postcard::experimental::serialized_size(value).is_ok_and(|bytes| bytes <= BYTES_MAX)
}

impl Weighter<Key, Kept> for ByBytes {
    fn weight(&self, (job, _): &Key, kept: &Kept) -> u64 {
        (size_of::<(Key, Kept)>() + job.capacity() + kept.reply.0.len()) as u64
    }
}
