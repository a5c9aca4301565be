//! One query from its text to its rows: plan, admit, pin a version, run.

use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Edit, Pinned, Snapshot};
use berth_exec::MEMORY_WAIT_MAX;
use berth_planner::{Description, Tables};
use berth_protocol::coordinators::{QueryState, Wait};
use berth_scheduler::admission::Estimate;
use berth_scheduler::tuning::FIXED_COST_US;
use berth_sql::change::Kind;
use berth_sql::times::Times;
use berth_types::{Code, Error, Name, QUERY_HISTORY, Result, SYSTEM, TableId, batch_bytes};
use berth_writer::Transaction;
use bytes::Bytes;
use datafusion::common::ScalarValue;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::admission::{has_run_out_of_time, was_not_trivial};
use crate::admitted::{Admitted, Bounds, Pin, pass_on};
use crate::client_memory::is_crowded_out;
use crate::coalescing::{Flight, Role};
use crate::execution::QueryExecution;
use crate::kept_plan::TablesSeen;
use crate::planners::Job;
use crate::plans::Planned;
use crate::records::{Live, Sender, WriteRecord};
use crate::results::Shared;
use crate::workers::Workers;
use crate::writing::WriteRun;
use crate::{Answer, Coordinator, Mode, Request, Settings, Site, Source, Writing, explain, siting};

/// A query that is expected to take this much CPU is profiled unasked, for the console. A dashboard takes less.
const PROFILED_COST_US_MIN: u64 = 500_000;

/// A query that others have crowded out of this coordinator's memory pauses for up to half as long as it has waited, or this.
const CROWDED_PAUSE_MIN: Duration = Duration::from_millis(100);

impl Coordinator {
    /// Returns once the first rows are ready. A small result is complete by then, and a large one is
    /// made as it is read.
    ///
    /// The query sees the `writes` of its transaction. A statement that changes rows must be given them.
    pub async fn query(
        self: &Arc<Self>,
        mut request: Request,
        mut writes: Option<&mut Transaction>,
    ) -> Result<Answer> {
        // If it is planned again, it must be of the period that its followers are.
        request.settings.planner.times.get_or_insert_with(Times::now);
        let (began, mut crowded_since, mut pause) = (Instant::now(), None, Duration::ZERO);
        let mut runs_long = false;
        loop {
            match self
                .attempt(&request, writes.as_deref_mut(), began, std::mem::take(&mut pause), runs_long)
                .await
            {
                Err(error) if was_not_trivial(&error) => runs_long = true,
                // It holds nothing while it waits, so those that wait never keep each other out.
                Err(error) if is_crowded_out(&error) => {
                    let waited = crowded_since.get_or_insert_with(Instant::now).elapsed();
                    let left = MEMORY_WAIT_MAX.checked_sub(waited).ok_or(error)?;
                    // By lot, or those that failed together would meet again.
                    pause =
                        (waited / 2).max(CROWDED_PAUSE_MIN).mul_f64(rand::random_range(0.5..1.0)).min(left);
                }
                outcome => return outcome,
            }
        }
    }

    async fn attempt(
        self: &Arc<Self>,
        request: &Request,
        writes: Option<&mut Transaction>,
        began: Instant,
        pause: Duration,
        runs_long: bool,
    ) -> Result<Answer> {
        let timeout = self.timeout(request);
        // A child token, so that cancelling the query by its id leaves its session alone.
        let bounds = Bounds { cancel: request.cancel.child_token(), timeout, deadline: began + timeout };
        let live = Arc::new(self.records.begin(
            request.sender(self.resource_group_of(&request.user).as_deref()),
            request.text(),
            bounds.cancel.clone(),
            request.write.is_some(),
        ));
        let mut pass = None;
        let answering = async {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            if matches!(request.mode, Mode::Explain | Mode::Export) {
                return Ok((self.explain(request).await?, None));
            }
            // A write's transaction may have done much already.
            let only_reads = writes.is_none() && request.write.is_none() && !request.serves_a_write;
            if only_reads && self.seems_a_tile(request) {
                pass = self.approach(&live, request, bounds.refused_at()).await?;
            }
            let planned = self.plan(request, &live).await?;
            let is_a_tile = self.lookups.note(&planned.0);
            // The plan has the last word: a wide range has the text of a lookup.
            if only_reads && pass.is_none() && is_a_tile {
                pass = self.approach(&live, request, bounds.refused_at()).await?;
            }
            let held_for = pass.as_ref().map_or(Duration::ZERO, |pass| pass.held_for);
            if planned.0.tables().any(|table| table.is_system()) {
                self.catch_up_query_history().await;
            }
            let role = match writes {
                Some(_) => Role::Alone,
                None => {
                    let follows = || _ = live.record().waited_for.get_or_insert(Wait::IdenticalQuery);
                    self.flights
                        .join(request, &planned.0, &self.catalog, bounds.refused_at(), follows)
                        .await?
                }
            };
            let flight = match role {
                Role::Leader(flight) => Some(flight),
                // The cached version is no older than the one that the rows are of.
                Role::Served(shared) if self.may_run(request, &planned.0, &self.catalog.cached()).await? => {
                    let (tables, named) = (planned.0.read_tables(), planned.0.named_in_from());
                    live.note_reads(tables_seen(&planned.0, request, &self.catalog.cached()));
                    let _run = self.dashboards.run(request, planned.0.clone(), &live);
                    return Ok((Answer { tables, named, ..self.served(shared, request, &live)? }, None));
                }
                Role::Served(_) | Role::Alone => None,
            };
            let mut admitted = self
                .admit(
                    request,
                    writes,
                    &live,
                    planned,
                    flight.as_ref(),
                    (runs_long, held_for, bounds.refused_at()),
                )
                .await?;
            let _run = self.dashboards.run(request, admitted.execution.planned.clone(), &live);
            let (first, charge) = admitted.execution.run().await?;
            let view = match &admitted.pinned {
                Some(Pin::View(view)) if admitted.execution.planned.change.is_some() => Some(view.clone()),
                _ => None,
            };
            live.record().totals.rows = first.iter().map(|batch| batch.num_rows() as u64).sum();
            while request.mode == Mode::Analyze && !admitted.execution.outbox.is_drained() {
                match admitted.execution.outbox.pop()? {
                    Some((batch, _)) => live.record().totals.rows += batch.num_rows() as u64,
                    None => admitted.execution.step().await?,
                }
            }
            let (planned, snapshot) = (&admitted.execution.planned, &admitted.execution.workers.snapshot);
            if request.mode == Mode::Analyze {
                let (graph, caller) = (admitted.execution.graph(), request.caller.as_ref());
                let lines = explain::analysis(planned, graph, &live, snapshot, caller);
                return Ok((explain::answer(lines, snapshot.version, &self.quota(&request.user))?, None));
            }
            if let Some(flight) = flight.filter(|_| admitted.execution.outbox.is_drained()) {
                flight.share(first.clone(), planned, snapshot);
            }
            let batches = stream::iter(first).map(Ok).boxed();
            let (schema, change) = (planned.schema.clone(), planned.change.clone());
            let (reading, charge, version) = (Arc::default(), Some(charge), snapshot.version);
            let tables = planned.read_tables();
            let writing = match (&admitted.execution.write, &request.site) {
                (Some(write), _) => Writing::OnWorkers(write.delegation.clone()),
                (None, Site::BySize) if siting::may_move(planned) => Writing::HereIfSmall,
                (None, _) => Writing::Here,
            };
            let answer = Answer {
                schema,
                batches,
                reading,
                charge,
                change,
                view,
                writing,
                tables,
                named: planned.named_in_from(),
                version,
                record: None,
            };
            Ok((answer, (!admitted.execution.outbox.is_drained()).then_some(admitted)))
        };
        let record = request.write.is_some().then(|| WriteRecord(live.clone()));
        let outcome = bounds.enforce(answering).await;
        if let Some(pass) = pass {
            pass.end(&outcome);
        }
        match outcome {
            Ok((mut answer, Some(admitted))) => {
                let first_charge = answer.charge.take();
                let first = answer.batches.inspect(move |_| _ = &first_charge);
                let batches = first.chain(pass_on(admitted, bounds, answer.reading.clone())).boxed();
                Ok(Answer { batches, record, ..answer })
            }
            whole => {
                live.end(&whole);
                whole.map(|(answer, _)| Answer { record, ..answer })
            }
        }
    }

    /// Lists a write that runs no query.
    pub fn begin_write(&self, sender: Sender, text: &str) -> WriteRecord {
        self.records.begin_write(sender, text)
    }

    pub async fn describe(
        &self,
        user: &str,
        sql: &str,
        settings: &Settings,
        edits: &[Edit],
        version: Option<&Pinned>,
    ) -> Result<Description> {
        let describe = |snapshot: Arc<Snapshot>| async move {
            self.descriptions.get(&self.planners, user, (sql, &settings.planner), &snapshot.tables).await
        };
        match version {
            Some(version) => describe(version.snapshot().as_edited(edits)?).await,
            None => self.with_fresh_names(edits, describe).await,
        }
    }

    pub async fn describe_plan(&self, user: &str, json: &str, edits: &[Edit]) -> Result<Description> {
        let (source, options) = (Source::Plan(json.into()), Settings::default().planner);
        let planned = self
            .with_fresh_names(edits, |snapshot| {
                self.plans.get(
                    user,
                    &source,
                    (&options, None),
                    snapshot.clone(),
                    (Default::default(), snapshot),
                )
            })
            .await?;
        Ok(Description {
            parameters: Vec::new(),
            schema: planned.schema.clone(),
            named: planned.named.clone(),
            batching: None,
        })
    }

    /// Runs a query on the system tables in a planner, by its [`Introspector`](crate::Introspector).
    pub async fn introspect(
        &self,
        user: &str,
        sql: &str,
        parameters: &[ScalarValue],
        input: Bytes,
    ) -> Result<Bytes> {
        self.planners.run(user, &Job::introspect(sql, parameters, input)?, &Tables::new()).await?.decode()
    }

    pub async fn describe_introspection(&self, user: &str, sql: &str, input: Bytes) -> Result<Bytes> {
        let job = Job::DescribeIntrospection { sql: sql.to_owned(), input };
        self.planners.run(user, &job, &Tables::new()).await?.decode()
    }

    /// Tries the tables as last seen, and before it reports an error, as they are: another coordinator
    /// may have just made the one that the statement names.
    async fn with_fresh_names<T, F>(&self, edits: &[Edit], plan: impl Fn(Arc<Snapshot>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let cached = self.catalog.cached();
        let error = match plan(cached.as_edited(edits)?).await {
            Err(error) if error.code != Code::Busy => error,
            outcome => return outcome,
        };
        if error.code == Code::UndefinedTable && error.message.contains(&Name::key(SYSTEM, QUERY_HISTORY)) {
            Box::pin(self.query_history_table()).await?;
        }
        // These are seldom the catalog's doing, and may have cost a whole budget.
        let is_of_the_text = matches!(error.code, Code::Syntax | Code::TooComplex);
        let newest = match self.catalog.latest().await {
            Err(_) if is_of_the_text => return Err(error),
            newest => newest?,
        };
        if newest.version == cached.version || is_of_the_text && have_same_definitions(&cached, &newest) {
            Err(error)
        } else {
            plan(newest.as_edited(edits)?).await
        }
    }

    async fn explain(self: &Arc<Self>, request: &Request) -> Result<Answer> {
        let Request { source, settings, mode, user, .. } = request;
        let snapshot = self.snapshot_for(request).await?;
        let planned = self.planned(request, snapshot.clone()).await?;
        let planned = self.authorised(request, planned, &snapshot).await?;
        if *mode == Mode::Export {
            let json = self.plans.export(user, source, &settings.planner, snapshot.clone()).await?;
            return explain::answer(vec![json], snapshot.version, &self.quota(user));
        }
        let version = snapshot.version;
        let lines =
            explain::preview(&planned, &mut self.workers(snapshot, settings), request.caller.as_ref());
        explain::answer(lines, version, &self.quota(user))
    }

    pub(crate) async fn planned_query(
        &self,
        request: &Request,
        snapshot: Arc<Snapshot>,
    ) -> Result<Arc<Planned>> {
        let Request { source, settings, user, caller, edits, version, .. } = request;
        let granting = match version.as_ref().and(caller.as_ref()) {
            Some(_) => self.catalog.cached().as_edited(edits)?.with_grants_for(&snapshot),
            None => snapshot.clone(),
        };
        let planned = self
            .plans
            .get(
                user,
                source,
                (&settings.planner, settings.files.clone()),
                snapshot,
                (request.reader(), granting),
            )
            .await;
        self.concealing(planned, caller.as_ref(), (source, settings), (edits, version.as_deref())).await
    }

    /// The query counts as queued from then on.
    async fn plan(&self, request: &Request, live: &Live) -> Result<(Arc<Planned>, Arc<Snapshot>)> {
        let Request { edits, version, .. } = request;
        let plan = |snapshot: Arc<Snapshot>| async move {
            let planned = self.planned(request, snapshot.clone()).await?;
            Ok((planned, snapshot))
        };
        let planned = match version {
            Some(version) => plan(version.snapshot().as_edited(edits)?).await?,
            None => self.with_fresh_names(edits, plan).await?,
        };
        let mut record = live.record();
        record.shape = planned.0.shape;
        (record.state, record.planned_us) = (QueryState::Queued, live.elapsed_us() - record.queued_us);
        Ok(planned)
    }

    /// The answer of a query that takes the rows of an identical one.
    fn served(
        &self,
        Shared { schema, version, batches }: Shared,
        request: &Request,
        live: &Live,
    ) -> Result<Answer> {
        let charge = Some(self.quota(&request.user).charge(batches.iter().map(batch_bytes).sum())?);
        let mut record = live.record();
        (record.version, record.totals.is_coalesced) = (Some(version), true);
        record.totals.rows = batches.iter().map(|batch| batch.num_rows() as u64).sum();
        let batches = stream::iter(batches).map(Ok).boxed();
        Ok(Answer {
            schema,
            batches,
            reading: Arc::default(),
            charge,
            change: None,
            view: None,
            writing: Writing::Here,
            tables: Vec::new(),
            named: Vec::new(),
            version,
            record: None,
        })
    }

    /// Waits for admission, and pins the version that the query will read.
    async fn admit(
        self: &Arc<Self>,
        request: &Request,
        mut writes: Option<&mut Transaction>,
        live: &Arc<Live>,
        (mut planned, mut snapshot): (Arc<Planned>, Arc<Snapshot>),
        flight: Option<&Flight<'_>>,
        (runs_long, held_for, refused_at): (bool, Duration, Instant),
    ) -> Result<Admitted> {
        let Request { settings, user, edits, version, .. } = request;
        let _plan_charge = self.quota(user).charge(planned.bytes())?;
        let estimate_us = |ns_per_row| {
            let (sizes, workers) = (planned.sizes(&snapshot, ns_per_row), snapshot.workers.len());
            berth_scheduler::supervisor::estimate_us(&planned.graph, &sizes, FIXED_COST_US.into(), workers)
        };
        let estimate = Estimate {
            least_us: estimate_us(planned.costs.least_ns_per_row()),
            likely_us: estimate_us(planned.costs.ns_per_row()),
            scans: runs_long
                || planned.may_run_long
                || planned.graph.fragments.iter().any(|fragment| fragment.program.scans().next().is_some()),
            writes: live.is_write,
        };
        let is_profiled = request.mode == Mode::Analyze || estimate.likely_us >= PROFILED_COST_US_MIN;
        let planned_us = live.record().planned_us;
        let permit = self.enter(live, request, estimate, (held_for, refused_at)).await;
        live.record().queued_us = live.elapsed_us() - planned_us;
        // Those who wait for its rows may have more time.
        let is_own_refusal = permit.as_ref().is_err_and(has_run_out_of_time);
        flight.filter(|_| !is_own_refusal).inspect(|flight| flight.leaves_queue(permit.as_ref().err()));
        let permit = permit?;
        live.record().state = QueryState::Running;

        // Pinned only now, so that the version is no older than the admission.
        let mut pinned = None;
        if planned.names_tables() {
            let base = match version {
                Some(version) => version.clone(),
                None => Arc::new(self.catalog.pin().await?),
            };
            writes.iter().filter(|_| version.is_none()).try_for_each(|writes| writes.check_rights(&base))?;
            snapshot = base.snapshot().as_edited(edits)?;
            if !planned.is_valid(&snapshot) || !planned.suits_floats(&snapshot) {
                planned = self.planned(request, snapshot.clone()).await?;
            }
            let written = Vec::from_iter(writes.iter().flat_map(|it| it.written()).map(|table| table.id));
            planned = self.proven(request, planned, (&base, &snapshot), &written).await?;
            if let Some(writes) = &writes {
                self.check_own_changes_open_nothing(request, (&planned, &snapshot), writes)?;
            }
            if planned.rules.hides_rows() {
                live.conceal_plan();
            }
            live.note_reads(tables_seen(&planned, request, &snapshot));
            let committed = base.snapshot().clone();
            pinned = Some(
                match writes.as_deref_mut().filter(|writes| needs_view(&planned, writes, request, &base)) {
                    Some(writes) => {
                        // Drivers send upserts by the thousand, one for each row.
                        let is_upsert =
                            planned.change.as_ref().is_some_and(|change| change.kind == Kind::Upsert);
                        let view = match is_upsert && planned.scanned().next().is_none() {
                            true => writes.view_without_own_rows(base)?,
                            false => writes.view_for(base, &planned.graph).await?,
                        };
                        snapshot = view.snapshot().clone();
                        Pin::View(view)
                    }
                    None => Pin::Committed { _version: base },
                },
            );
            // A change that returns nothing goes on, so that a load can be repeated until it succeeds.
            let returns = planned.change.as_ref().is_none_or(|it| {
                it.only_locks
                    || planned.write.is_none() && it.first_returned() < planned.schema.fields().len()
            });
            if let Some(writes) = writes.as_ref().filter(|_| returns) {
                writes.check_readable(|table| reads(&planned, &committed, table))?;
            }
        }
        flight.inspect(|flight| flight.runs_at(&planned, &snapshot));
        {
            let mut record = live.record();
            record.version = Some(snapshot.version);
            record.fragments = explain::fragments(&planned.graph);
            record.why_no_summary = planned.graph.fragments.iter().find_map(|it| it.unsummarised.clone());
        }
        let write = match (&planned.write, writes) {
            (Some(_), Some(writes)) => {
                let is_checked = planned.change.is_some() && matches!(pinned, Some(Pin::View(_)));
                Some(WriteRun { delegation: writes.delegate().await?, is_checked })
            }
            (Some(_), None) => return Err(Error::internal("a write has no transaction")),
            (None, _) => None,
        };
        let mut execution = QueryExecution::new(
            self.workers(snapshot, settings),
            live.clone(),
            planned,
            permit,
            self.quota(user),
            is_profiled,
            self.timeout(request),
        );
        execution.write = write;
        Ok(Admitted { execution, pinned, _plan_charge })
    }

    pub(crate) fn workers(self: &Arc<Self>, snapshot: Arc<Snapshot>, settings: &Settings) -> Workers {
        self.fleet.follow(&snapshot);
        Workers { coordinator: self.clone(), snapshot, settings: settings.clone(), just_split: Vec::new() }
    }
}

fn tables_seen(planned: &Planned, request: &Request, snapshot: &Snapshot) -> TablesSeen {
    TablesSeen::of(planned.read_tables(), request.caller.as_ref().map(|it| &it.principal), snapshot)
}

fn have_same_definitions(one: &Snapshot, other: &Snapshot) -> bool {
    one.access == other.access
        && one.tables.values().map(|it| &it.table).eq(other.tables.values().map(|it| &it.table))
}

/// A view costs the workers a write, so a transaction that only adds rows never takes one.
fn needs_view(planned: &Planned, writes: &Transaction, request: &Request, base: &Snapshot) -> bool {
    let is_checked = match planned.change.as_ref().map(|change| change.kind) {
        None => false,
        Some(Kind::Insert) => planned.change.iter().any(|change| !change.overwritten.is_empty()),
        // It may be blind only if it is as good at its commit as when it ran: nothing comes between the two, and its
        // rows were computed from no table.
        Some(Kind::Upsert) => {
            !request.is_alone || request.version.is_some() || planned.scanned().next().is_some()
        }
        Some(Kind::Delete | Kind::Replace) => true,
    };
    is_checked || writes.written().any(|table| reads(planned, base, table.id))
}

/// A table that another has put in its place counts too. It lacks this transaction's rows, so its view fails.
fn reads(planned: &Planned, base: &Snapshot, table: TableId) -> bool {
    planned.scans(table) || base.successor_of(table).is_some_and(|table| planned.scans(table.id))
}
