//! Plans that are ready to send, kept for as long as their tables stay much the same.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use berth_catalog::{Snapshot, Subject};
use berth_exec::FragmentPlan;
use berth_planner::views::Note;
use berth_planner::{Assumed, Change, Options, Plan, Reads};
use berth_scheduler::supervisor::Sizes;
use berth_sql::times::Times;
use berth_types::{
    Code, Error, FragmentId, Graph, Partitioning, Program, Result, RowRules, Table, TableId, TableState,
};
use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::Source;
use crate::authors::Authors;
use crate::compilations::{Compilation, Compilations, Offered};
use crate::costs::{Costs, QueryShapes};
use crate::planners::{self, Job, Planners, Reply};
use crate::repeats::Fingerprint;
use crate::shape::shape;
use crate::writing::WritePlan;

/// A decoded plan is about this many times the size of its encoding.
const DECODED_OVER_ENCODED: u64 = 8;
/// What a column takes in a schema, with its name and its SQL type.
const COLUMN_BYTES: usize = 512;

/// A query's graph, with all that can be prepared once for its many runs.
pub struct Planned {
    pub graph: Arc<Graph>,
    /// The result's schema. Any column may be NULL, since an outer join or a union can belie a planner's promise.
    pub schema: SchemaRef,
    pub change: Option<Change>,
    /// If the workers are to stage its rows.
    pub write: Option<WritePlan>,
    /// If they are to write them to files.
    pub export: Option<berth_protocol::writes::ExportOrders>,
    /// Each fragment's program, encoded once for all of its attempts.
    programs: Vec<Bytes>,
    /// The result fragment's plan, if a coordinator may run it.
    pub merge: Option<Arc<FragmentPlan>>,
    pub costs: Costs,
    /// For each fragment, if it has partial aggregates to cache.
    pub fingerprints: Vec<Option<Fingerprint>>,
    pub has_run: AtomicBool,
    /// The tables that it reads, with the rows that each had when it was planned.
    tables: Vec<(Arc<Table>, u64)>,
    /// Their [`planners::modest_floats`] then.
    modest_floats: Vec<Vec<bool>>,
    /// The keys of those that its statement names itself.
    pub named: Vec<String>,
    pub reads: Reads,
    /// The policies that are in it.
    pub rules: RowRules,
    /// Keys that must stay free.
    passed_over: Vec<String>,
    /// The views that each of those had.
    views: Vec<Vec<TableId>>,
    /// Those that had yet to be compiled.
    awaited: Vec<Compilation>,
    /// Its [`shape`].
    pub shape: u64,
    /// For EXPLAIN.
    pub notes: Vec<Note>,
    /// See [`Plan::as_written`].
    pub as_written: berth_types::Operators,
    /// It may run only where these have been [proved](crate::proving).
    pub assumed: Vec<Assumed>,
    /// See [`Plan::may_run_long`].
    pub may_run_long: bool,
    is_reusable: bool,
    /// The only one in which it is, if it has read the clock's day or hour.
    pub period: Option<i64>,
}

pub struct Plans {
    cache: Cache<Key, Arc<Planned>, ByBytes>,
    shapes: Arc<QueryShapes>,
    planners: Arc<Planners>,
    authors: Arc<Authors>,
    compilations: Arc<Compilations>,
    compute: Handle,
    made: Counter,
    from_shapes: Counter,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Key {
    source: Source,
    /// Values are equal whatever their time zones, and plans are not.
    parameter_types: Vec<DataType>,
    options: Options,
}

#[derive(Clone)]
struct ByBytes;

impl Key {
    pub fn new(source: &Source, options: Options) -> Key {
        let parameter_types = match source {
            Source::Sql { parameters, .. } => parameters.iter().map(|value| value.data_type()).collect(),
            Source::Plan(_) => Vec::new(),
        };
        Key { source: source.clone(), parameter_types, options: Options { times: None, ..options } }
    }

    pub fn bytes(&self) -> usize {
        encoded_bytes(&self.options)
            + match &self.source {
                Source::Sql { text, parameters } => {
                    text.len() + parameters.iter().map(|it| it.size()).sum::<usize>()
                }
                Source::Plan(json) => json.len(),
            }
    }
}

impl Plans {
    pub fn new(
        (planners, authors): (Arc<Planners>, Arc<Authors>),
        compilations: Arc<Compilations>,
        compute: Handle,
        cache_bytes: usize,
        registry: &mut Registry,
    ) -> Plans {
        let (made, from_shapes) = (Counter::default(), Counter::default());
        registry.register("berth_plans", "Statements that a planner has planned", made.clone());
        registry.register("berth_plans_from_shapes", "Those whose shape had a plan", from_shapes.clone());
        Plans {
            made,
            from_shapes,
            cache: Cache::with_weighter(8192, cache_bytes as u64, ByBytes),
            shapes: Arc::new(QueryShapes::new()),
            planners,
            authors,
            compilations,
            compute,
        }
    }

    /// The query's fragments, as the JSON of a plan that can be submitted.
    pub async fn export(
        &self,
        user: &str,
        source: &Source,
        options: &Options,
        snapshot: Arc<Snapshot>,
    ) -> Result<String> {
        let sql = match source {
            Source::Sql { text, parameters } if parameters.is_empty() => text.clone(),
            _ => {
                return Err(Code::Unsupported.error("only SQL without parameters can be exported as a plan"));
            }
        };
        let options = Options { workers: snapshot.workers.len().max(1), ..options.clone() };
        self.planners.run(user, &Job::Export { sql, options }, &snapshot.tables).await?.decode()
    }

    /// With the policies that bind `reader` in the `granting` version.
    pub async fn get(
        &self,
        user: &str,
        source: &Source,
        (options, files): (&Options, Option<Arc<crate::StatementFiles>>),
        snapshot: Arc<Snapshot>,
        (reader, granting): (Subject<'_>, Arc<Snapshot>),
    ) -> Result<Arc<Planned>> {
        options.search_path.check_temporary(|schema| snapshot.has_schema(schema))?;
        let mut key = Key::new(source, Options { workers: snapshot.workers.len().max(1), ..options.clone() });
        // Most plans serve everybody. Only one that has rules, or asks for the user, is kept under its actor.
        if let Some(planned) = [Default::default(), options.actor.clone()].into_iter().find_map(|actor| {
            key.options.actor = actor;
            self.cache.get(&key).filter(|it| it.is_valid(&snapshot) && it.obeys(reader, &granting))
        }) && planned.is_still_good(&snapshot)
            && (planned.period.is_none()
                || planned.period == options.times.unwrap_or_else(Times::now).period())
        {
            return Ok(planned);
        }
        let mut job = Job::plan(source, &Options { times: options.times, ..key.options.clone() })?;
        let tables = job.restrict(&snapshot.tables, reader, &granting);
        let (plan, awaited) = self.plan(user, &mut job, &tables, &snapshot).await?;
        let (shapes, made, from_shapes) = (self.shapes.clone(), self.made.clone(), self.from_shapes.clone());
        let decoding = self.compute.spawn(async move {
            let mut plan: Plan = plan.decode()?;
            let export = files.map_or(Ok(None), |files| files.add_to(&mut plan))?;
            made.inc();
            from_shapes.inc_by(plan.is_from_shape.into());
            Planned::new(plan, job.text(), &snapshot, &shapes).map(|it| Planned { awaited, export, ..it })
        });
        let planned = AbortOnDropHandle::new(decoding).await.map_err(Error::internal)??;
        let planned = Arc::new(Planned { rules: granting.row_rules(reader, planned.tables()), ..planned });
        if !planned.rules.hides_rows() && !planned.reads.has_actor {
            key.options.actor = Default::default();
        }
        if planned.is_reusable && planned.change.is_none() {
            self.cache.insert(key, planned.clone());
        }
        Ok(planned)
    }

    /// For a graph that no planner has made.
    pub fn of_graph(
        &self,
        graph: Graph,
        tables: Vec<Arc<Table>>,
        text: &str,
        snapshot: &Snapshot,
    ) -> Result<Planned> {
        let (outputs, named, passed_over, notes) = Default::default();
        let plan = Plan {
            graph,
            outputs,
            tables,
            named,
            reads: Reads::default(),
            passed_over,
            change: None,
            reusable: false,
            period: None,
            is_from_shape: false,
            may_run_long: false,
            assumed: Vec::new(),
            notes,
            as_written: Default::default(),
        };
        Planned::new(plan, text, snapshot, &self.shapes)
    }

    /// `graph` is that of `query`, with the fragments that write its rows.
    pub fn of_write(
        &self,
        query: &Planned,
        graph: Graph,
        write: WritePlan,
        text: &str,
        snapshot: &Snapshot,
    ) -> Result<Planned> {
        Ok(Planned {
            change: query.change.clone(),
            write: Some(write),
            named: query.named.clone(),
            reads: query.reads.clone(),
            rules: query.rules.clone(),
            as_written: query.as_written.clone(),
            assumed: query.assumed.clone(),
            passed_over: query.passed_over.clone(),
            ..self.of_graph(graph, query.tables().cloned().collect(), text, snapshot)?
        })
    }

    /// Also gives the views that were not ready for it.
    async fn plan(
        &self,
        user: &str,
        job: &mut Job,
        tables: &berth_planner::Tables,
        snapshot: &Snapshot,
    ) -> Result<(Reply, Vec<Compilation>)> {
        let mut awaited = Vec::new();
        if let Job::Plan { views, .. } = job {
            Offered { views: *views, awaited } = self.compilations.offer(snapshot, tables).await;
        }
        let reply = self.authors.run(user, job, tables).await;
        let is_too_complex = |error: &Error| matches!(error.code, Code::TooComplex | Code::Internal);
        let has_failed = reply
            .as_ref()
            .map_or_else(is_too_complex, |reply| reply.error().is_some_and(|it| is_too_complex(&it)));
        match job {
            // A plan with a rollup is larger than one without, and may be alone in passing a limit.
            Job::Plan { views, .. } if has_failed && !views.is_empty() => views.clear(),
            _ => return Ok((reply?, awaited)),
        }
        Ok((self.planners.run(user, job, tables).await?, awaited))
    }
}

impl Planned {
    fn new(plan: Plan, text: &str, snapshot: &Snapshot, shapes: &QueryShapes) -> Result<Planned> {
        let graph = plan.graph;
        graph.check()?;
        let encode =
            |fragment: &berth_types::Fragment| postcard::to_stdvec(&fragment.program).map(Bytes::from);
        let rows = |table: &Table| snapshot.table(table.id).map_or(0, |state| state.rows);
        // The planner's process has sent a copy of each definition, which may have megabytes.
        let shared = |copy: &Arc<Table>| {
            snapshot
                .table(copy.id)
                .map(|state| &state.table)
                .filter(|own| *own == copy)
                .unwrap_or(copy)
                .clone()
        };
        let fingerprints = Vec::from_iter(graph.fragments.iter().map(Fingerprint::of));
        let result = graph.result();
        let shown = &result.schema.fields()[..result.schema.fields().len() - graph.hidden];
        let fields = shown.iter().enumerate().map(|(at, field)| match plan.outputs.get(at) {
            Some(of) => of.field(field.name(), field.data_type().clone()),
            None => field.as_ref().clone().with_nullable(true),
        });
        Ok(Planned {
            schema: Arc::new(Schema::new(fields.collect::<Vec<_>>())),
            programs: graph
                .fragments
                .iter()
                .map(encode)
                .collect::<Result<_, _>>()
                .map_err(Error::internal)?,
            merge: (result.merges_only && result.partitioning == Partitioning::Single)
                .then(|| FragmentPlan::decode(&result.program.plan).map(Arc::new))
                .transpose()?,
            tables: plan.tables.iter().map(|table| (shared(table), rows(table))).collect(),
            modest_floats: plan.tables.iter().map(|table| modest_floats(table, snapshot)).collect(),
            views: plan.tables.iter().map(|table| snapshot.views_of(&table.name).to_vec()).collect(),
            awaited: Vec::new(),
            notes: plan.notes,
            as_written: plan.as_written,
            assumed: plan.assumed,
            may_run_long: plan.may_run_long,
            named: plan.named,
            reads: plan.reads,
            rules: RowRules::default(),
            passed_over: plan.passed_over,
            shape: shape(text),
            is_reusable: plan.reusable || plan.period.is_some(),
            period: plan.period,
            costs: shapes.costs(text, &graph, &fingerprints),
            fingerprints,
            has_run: AtomicBool::new(false),
            change: plan.change,
            write: None,
            export: None,
            graph: Arc::new(graph),
        })
    }

    /// Its programs are held as they are and encoded, and one that merges is decoded too.
    pub fn bytes(&self) -> usize {
        let merge = self.programs.last().filter(|_| self.merge.is_some());
        2 * self.programs.iter().map(Bytes::len).sum::<usize>()
            + merge.map_or(0, |merge| merge.len() * (DECODED_OVER_ENCODED as usize - 2))
    }

    /// Whether any two runs at one version may as well give the same rows.
    pub fn may_be_shared(&self) -> bool {
        let is_volatile = self.graph.fragments.iter().any(|fragment| fragment.is_volatile);
        self.is_reusable && !is_volatile && self.change.is_none() && self.names_tables()
    }

    pub fn scans(&self, table: TableId) -> bool {
        self.scanned().any(|scanned| scanned == table)
    }

    pub fn scanned(&self) -> impl Iterator<Item = TableId> {
        self.graph.fragments.iter().flat_map(|fragment| fragment.program.scans()).map(|scan| scan.table)
    }

    /// `program` is that of the fragment, or of one of its variants.
    pub fn encoded(&self, fragment: FragmentId, program: &Arc<Program>) -> Result<Bytes> {
        match Arc::ptr_eq(program, &self.graph.fragment(fragment).program) {
            true => Ok(self.programs[fragment.index()].clone()),
            false => postcard::to_stdvec(program).map(Bytes::from).map_err(Error::internal),
        }
    }

    /// Views too.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.tables.iter().map(|(table, _)| table)
    }

    /// All but one that it only adds rows to.
    pub fn read_tables(&self) -> Vec<Arc<Table>> {
        let is_target =
            |table: &Table| self.change.as_ref().is_some_and(|change| change.table.id == table.id);
        self.tables().filter(|table| !is_target(table) || self.scans(table.id)).cloned().collect()
    }

    /// Those in the statement's own FROM clauses, and not in its views or policies.
    pub fn named_in_from(&self) -> Vec<Arc<Table>> {
        let is_read = |id| self.reads.columns.iter().any(|read| (read.through, read.table) == (None, id));
        self.tables().filter(|table| self.named.contains(&table.name) && is_read(table.id)).cloned().collect()
    }

    pub fn names_tables(&self) -> bool {
        !self.tables.is_empty()
    }

    /// Whether its names still mean the same tables, with the same definitions, without which it is wrong.
    pub fn is_valid(&self, snapshot: &Snapshot) -> bool {
        self.tables
            .iter()
            .all(|(table, _)| snapshot.tables.get(&table.name).is_some_and(|now| now.table == *table))
            && !self.passed_over.iter().any(|key| snapshot.tables.contains_key(key))
    }

    /// Whether it has just the policies that `reader`, and the owners of its views, are bound by in that version.
    pub fn obeys(&self, reader: Subject, granting: &Snapshot) -> bool {
        self.rules == granting.row_rules(reader, self.tables())
    }

    /// Whether the floats that it may add up before a join are still too small to overflow.
    pub fn suits_floats(&self, snapshot: &Snapshot) -> bool {
        self.tables().zip(&self.modest_floats).all(|(table, then)| modest_floats(table, snapshot) == *then)
    }

    /// It must be valid in `snapshot`.
    fn is_still_good(&self, snapshot: &Snapshot) -> bool {
        let has_doubled =
            |(table, rows): &(Arc<Table>, u64)| snapshot.tables[&table.name].rows > 2 * rows + 1000;
        let mut views = self.tables.iter().zip(&self.views);
        !self.tables.iter().any(has_doubled)
            && self.suits_floats(snapshot)
            && views.all(|((table, _), views)| snapshot.views_of(&table.name) == views)
            && self.awaited.iter().all(|compilation| compilation.outcome().is_none())
    }

    /// Its tables in `snapshot`, where it must be valid.
    pub fn states<'a>(&self, snapshot: &'a Snapshot) -> impl Iterator<Item = &'a Arc<TableState>> {
        self.tables.iter().map(|(table, _)| &snapshot.tables[&table.name])
    }

    /// Its [`states`](Planned::states), with one of the estimates of [`Costs`].
    pub fn sizes(&self, snapshot: &Snapshot, ns_per_row: Vec<f64>) -> Sizes {
        // A submitted plan can send rows to the buckets of a table that it never scans.
        let of_groups = self.graph.fragments.iter().filter_map(|fragment| match fragment.partitioning {
            Partitioning::Buckets { group, .. } => snapshot.tables_in(group).next(),
            _ => None,
        });
        Sizes {
            tables: self
                .write
                .iter()
                .map(|write| &write.state)
                .chain(self.states(snapshot))
                .chain(of_groups)
                .map(|state| (state.table.id, state.clone()))
                .collect(),
            ns_per_row,
            affinities: Default::default(),
        }
    }
}

fn encoded_bytes(value: &impl serde::Serialize) -> usize {
    postcard::experimental::serialized_size(value).unwrap_or(0)
}

impl crate::Settings {
    /// The tables that the statement's transaction has written, whose floats are then not known to be modest.
    pub fn note_written<'a>(&mut self, tables: impl Iterator<Item = &'a Arc<Table>>) {
        self.planner.note_written(tables)
    }
}

fn modest_floats(table: &Table, snapshot: &Snapshot) -> Vec<bool> {
    snapshot.table(table.id).into_iter().flat_map(|state| planners::modest_floats(state)).collect()
}

impl Weighter<Key, Arc<Planned>> for ByBytes {
    fn weight(&self, key: &Key, planned: &Arc<Planned>) -> u64 {
        let encoded: usize = planned.programs.iter().map(Bytes::len).sum();
        let fragments = planned.graph.fragments.iter();
        let fragments =
            fragments.flat_map(|it| it.variants.iter().map(|variant| &variant.fragment).chain([it]));
        let fields = fragments.map(|fragment| fragment.schema.fields().len()).sum::<usize>()
            + planned.schema.fields().len();
        let outlines: usize = planned
            .graph
            .fragments
            .iter()
            .map(|fragment| encoded_bytes(&(&fragment.outline, &fragment.operators)))
            .sum();
        (key.bytes() + fields * COLUMN_BYTES + outlines) as u64 + encoded as u64 * DECODED_OVER_ENCODED
    }
}
