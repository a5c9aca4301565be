//! Proves what a plan [claims](berth_planner::Claim) of its tables at the pinned version, or else plans without that.
//!
//! A proof is a few queries, in a task of its own. All the queries of a version share it, and none waits long for it.
//! journal/proven-keys.md has the reasons.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::RecordBatch;
use berth_catalog::{Pinned, Privileges, Snapshot};
use berth_planner::{Assumed, Claim, KeyUse};
use berth_protocol::coordinators::QueryState;
use berth_scheduler::admission::Estimate;
use berth_scheduler::placement::Width;
use berth_types::{DEFAULT_GROUP, Error, Result, Share, Table, TableId, TableState};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_128;

use crate::execution::QueryExecution;
use crate::plans::Planned;
use crate::proofs::{Decision, Ledger, Query};
use crate::records::Sender;
use crate::{Coordinator, Request, Settings, Source, explain};

/// Of each of a proof's queries, which hold their version back.
const QUERY_TIME_MAX: Duration = Duration::from_secs(300);
/// What one of them costs a coordinator.
const QUERY_US: u64 = 1000;
/// A query that has been planned so often makes no claims.
const PLANS_MAX: usize = 3;

/// One claim's proof at one version. Its work counts against the share whose query has begun it.
struct Proof {
    coordinator: Arc<Coordinator>,
    version: Arc<Pinned>,
    state: Arc<TableState>,
    user: String,
    group: String,
    share: Share,
    /// It may have rows that a purge has since erased from all summaries.
    is_of_snapshot: bool,
    cpu_us: AtomicU64,
}

impl Coordinator {
    /// `planned` once it is [authorised](Coordinator::authorised), or another plan if a claim of that is not known to hold.
    /// `read` is `version` with the DDL of the request's transaction, which has also `written` some tables.
    pub(crate) async fn proven(
        self: &Arc<Self>,
        request: &Request,
        mut planned: Arc<Planned>,
        (version, read): (&Arc<Pinned>, &Arc<Snapshot>),
        written: &[TableId],
    ) -> Result<Arc<Planned>> {
        let mut doubting: Option<Request> = None;
        for plans in 1.. {
            planned = self.authorised(doubting.as_ref().unwrap_or(request), planned, read).await?;
            let holds = async |assumed: &Assumed| {
                let [committed, own] = [version.snapshot(), read].map(|it| it.table(assumed.claim.table));
                match committed.zip(own).filter(|(committed, own)| Arc::ptr_eq(committed, own)) {
                    Some((state, _))
                        if !written.contains(&state.table.id)
                            && may_know(request, &assumed.claim, &state.table, read) =>
                    {
                        self.holds(request, assumed, version, state).await
                    }
                    _ => false,
                }
            };
            let verdicts = join_all(Vec::from_iter(planned.assumed.iter().map(holds))).await;
            if verdicts.iter().all(|holds| *holds) {
                break;
            }
            let request = doubting.get_or_insert_with(|| request.clone());
            let options = &mut request.settings.planner;
            let failed = planned.assumed.iter().zip(verdicts).filter(|(_, holds)| !holds);
            options.doubted.extend(failed.map(|(assumed, _)| assumed.claim.clone()));
            if plans >= PLANS_MAX {
                options.keys = KeyUse::Never;
            }
            planned = self.planned(request, read.clone()).await?;
        }
        Ok(planned)
    }

    async fn holds(
        self: &Arc<Self>,
        request: &Request,
        Assumed { claim, saved_us }: &Assumed,
        version: &Arc<Pinned>,
        state: &Arc<TableState>,
    ) -> bool {
        let shared = self.proofs.ledger(claim, state.rows);
        let access = self.catalog.cached().access.clone();
        let (group, share) = self
            .group_for(&access, request)
            .unwrap_or_else(|| (DEFAULT_GROUP, Share::of_role(&request.user)));
        // A seal makes another state of the same rows.
        let heads =
            xxh3_128(&Vec::from_iter(state.buckets.iter().map(|it| it.head.0.to_le_bytes())).concat());
        let is_forced = request.settings.planner.keys == KeyUse::Always;
        let mut first_proof = None;
        let (decision, patience) = {
            let mut ledger = shared.lock();
            let is_quick = ledger.has_held() && self.proofs.has_ranges(claim);
            let has_room = || {
                // The query keeps its own place while it waits, so the proof needs another.
                let (running, waiting) = self.admission.running_and_waiting(share.id);
                first_proof =
                    (!is_quick).then(|| self.proofs.first_proofs.clone().try_acquire_owned().ok()).flatten();
                share.limits.concurrency.is_none_or(|places| running + waiting < places as usize)
                    && (is_quick || is_forced || first_proof.is_some())
            };
            (
                ledger.decide(heads, *saved_us, is_forced, has_room),
                ledger.patience(*saved_us, version.snapshot().workers.len()),
            )
        };
        let mut verdict = match decision {
            Decision::Doubt => return false,
            Decision::Await(verdict) => verdict,
            Decision::Prove(sender) => {
                let (verdict, claim) = (sender.subscribe(), claim.clone());
                let proof = Proof {
                    coordinator: self.clone(),
                    version: version.clone(),
                    state: state.clone(),
                    user: request.user.clone(),
                    group: group.to_owned(),
                    share,
                    is_of_snapshot: request.settings.as_of.is_some(),
                    cpu_us: AtomicU64::new(0),
                };
                tokio::spawn(async move {
                    let _first_proof = first_proof;
                    if let Some(holds) = proof.run(&claim, &shared).await {
                        sender.send_replace(Some(holds));
                    }
                });
                verdict
            }
        };
        let patience = if is_forced { QUERY_TIME_MAX } else { patience };
        matches!(timeout(patience, verdict.wait_for(Option::is_some)).await, Ok(Ok(holds)) if *holds == Some(true))
    }
}

/// The plan that runs shows whether a claim holds, which may depend on a bucket key that the role has no grant on.
fn may_know(request: &Request, claim: &Claim, table: &Table, read: &Snapshot) -> bool {
    request.caller.iter().all(|caller| {
        let (rights, columns) =
            (read.access.rights(&caller.principal), claim.read(table).into_iter().collect());
        rights.is_ok_and(|it| it.check_columns(table, Privileges::SELECT, &columns).is_ok())
    })
}

impl Proof {
    /// Whether the claim holds. `None` if a query has failed.
    async fn run(self, claim: &Claim, ledger: &Mutex<Ledger>) -> Option<bool> {
        let outcome =
            self.coordinator.proofs.prove(claim, &self.state, |sql, query| self.ask(sql, query)).await;
        ledger.lock().end(outcome == Ok(true), self.cpu_us.load(Relaxed));
        outcome.inspect_err(|error| tracing::debug!(%error, "a key could not be tested")).ok()
    }

    /// It reads all rows, whoever the user is. So it is listed only for admins, and only while it runs.
    async fn ask(&self, sql: String, query: Query) -> Result<Vec<RecordBatch>> {
        self.share.limits.check_cpu_time(self.cpu_us.load(Relaxed))?;
        let mut settings = Settings::default();
        let options = &mut settings.planner;
        (options.keys, options.view_rewrite, options.query_cache) =
            (KeyUse::Never, false, query == Query::Fingerprints && !self.is_of_snapshot);
        if query == Query::LargeTest {
            settings.placement.width = Width::Widest;
        }
        let (coordinator, cancel) = (&self.coordinator, CancellationToken::new());
        let sender =
            Sender { user: "", role: None, application: "key proof", resource_group: None, deadline: None };
        let live = Arc::new(coordinator.records.begin(sender, ["", &sql], cancel.clone(), false));
        live.withdraw();
        let rows = async {
            let (snapshot, source) = (self.version.snapshot().clone(), Source::sql(&sql));
            let reader = (Default::default(), snapshot.clone());
            let planned = coordinator
                .plans
                .get(&self.user, &source, (&settings.planner, None), snapshot.clone(), reader)
                .await?;
            if !planned.tables().map(|table| table.id).eq([self.state.table.id]) || planned.rules.hides_rows()
            {
                return Err(Error::internal("a proof would not read the rows of its table"));
            }
            // The queries that wait for it have been admitted, so it must not wait for them.
            let estimate = Estimate { least_us: 0, likely_us: 0, scans: false, writes: false };
            let (share, wait) = ((self.group.as_str(), self.share), coordinator.limits.admission.wait_max);
            let permit = coordinator
                .admission
                .enter(
                    live.id.sequence,
                    share,
                    estimate,
                    (wait, Duration::ZERO),
                    Instant::now() + wait,
                    |_, _| (),
                )
                .await?;
            {
                let mut record = live.record();
                (record.state, record.version) = (QueryState::Running, Some(snapshot.version));
                record.fragments = explain::fragments(&planned.graph);
            }
            let (workers, quota) = (coordinator.workers(snapshot, &settings), coordinator.quota(&self.user));
            let mut execution =
                QueryExecution::new(workers, live.clone(), planned, permit, quota, false, QUERY_TIME_MAX);
            let (mut batches, _charge) = execution.run().await?;
            while !execution.outbox.is_drained() {
                match execution.outbox.pop()? {
                    Some((batch, _)) => batches.push(batch),
                    None => execution.step().await?,
                }
            }
            Ok(batches)
        };
        let rows = cancel.run_until_cancelled(timeout(QUERY_TIME_MAX, rows)).await;
        let cpu_us = live.record().totals.cpu_us;
        self.cpu_us.fetch_add(QUERY_US + cpu_us, Relaxed);
        coordinator.proofs.cpu_us.inc_by(cpu_us);
        rows.and_then(Result::ok)
            .unwrap_or_else(|| Err(berth_types::Code::Cancelled.error("it was given up")))
    }
}
