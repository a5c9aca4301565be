//! One submitted fragment, from the text of its body to its program.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::datatypes::Schema;
use berth_binder::bind::{self, Environment, Given};
use berth_binder::plan::Bound;
use berth_binder::plan::{Reader, plan_bound};
use berth_binder::types::Type;
use berth_sql::error;
use berth_sql::source::Received;
use berth_sql::suffix::NAME_SUFFIX;
use berth_sql::times::Times;
use berth_types::{Code, Error, Fragment, FragmentId, Input, Layout, Name, Output, Result, Table};
use datafusion::logical_expr::TableScan;

use super::check::{Body, Sent};
use super::document::{Spec, find, refusal};
use super::layout::{self, Leaf};
use super::received::{exchange, with_stand_ins};
use super::{keys, split, substrait};
use crate::fragment::{self, Blueprint};
use crate::import::{Relation, import, import_to_run, may_share_rows};
use crate::long_runs::may_run_long;
use crate::reruns::Reruns;
use crate::tree::Columns;
use crate::{Options, Tables, distribute};

pub struct Context<'a> {
    pub specs: &'a [Spec],
    pub tables: &'a Tables,
    pub options: &'a Options,
    /// Those built so far, each after its inputs.
    pub fragments: Vec<Fragment>,
    /// One for each of `fragments`.
    pub built: Vec<Built>,
}

pub struct Built {
    /// Its position in the document.
    pub spec: usize,
    /// The fragments that its body names.
    pub names: Vec<usize>,
    pub tables: Vec<Arc<Table>>,
    pub reusable: bool,
    pub reads_actor: bool,
    pub sent: Sent,
    /// How many of them a reader sees. The rest are [keys](keys::send_by_keys).
    pub shown: usize,
    /// Whether it gives the same rows each time, and so does all that it reads.
    pub is_repeatable: bool,
    pub reruns: Reruns,
    pub may_run_long: bool,
}

pub enum Stop {
    /// The body reads the fragment at this position in the document, which is not built yet.
    Needs(usize),
    Refused(Error),
}

pub fn build(position: usize, context: &Context) -> Result<(Fragment, Built), Stop> {
    let named = RefCell::new(Vec::new());
    let fragment = |name: &Name| {
        if name.schema.as_deref() != Some("fragment") {
            return Ok(None);
        }
        let spec = input(&name.table, context.specs)?;
        named.borrow_mut().push(spec);
        let from = context.id_of(spec).ok_or_else(|| refusal(format!("{name} is not built yet")))?;
        let shown = &context.fragments[from.index()].schema.fields()[..context.built[from.index()].shown];
        let schema = Arc::new(Schema::new(shown));
        let names = schema.fields().iter().map(|field| field.name().clone());
        let columns = names.zip(context.built[from.index()].sent.types.iter().copied()).collect();
        Ok(Some(Given { source: Arc::new(Received { from, schema }), columns }))
    };
    let environment = Environment {
        given: Some(&fragment),
        calls_kernels: true,
        actor: context.options.actor.clone(),
        rules: context.options.rules.clone(),
        zone: context.options.time_zone.clone(),
        times: context.options.times.unwrap_or_else(Times::now),
        ..Environment::new(context.tables)
    };
    let spec = &context.specs[position];
    let names = || {
        let id = |spec: &usize| context.id_of(*spec).map(FragmentId::index).ok_or(Stop::Needs(*spec));
        named.borrow().iter().map(id).collect::<Result<Vec<_>, _>>()
    };
    let finish = |bound: Bound, types| assemble(position, bound, types, names().unwrap_or_default(), context);
    let outcome = match (&spec.sql, &spec.substrait) {
        (Some(text), None) => berth_binder::parse::with_statement(text, |statement| {
            let statement = bind::statement(&statement, &environment)?;
            let types = statement.query.columns.iter().map(|column| column.of).collect();
            let reader = if spec.is_result() { Reader::Client } else { Reader::Plan };
            finish(plan_bound(statement, &[], &environment, reader)?, types)
        }),
        (None, Some(encoded)) => substrait::with_plan(encoded, &environment, |bound| {
            let types =
                bound.plan.schema().fields().iter().map(|field| Type::of_form(field.data_type())).collect();
            finish(bound, types)
        }),
        _ => Err(refusal(r#"it needs one body: either "sql" or "substrait""#)),
    };
    names()?;
    outcome.map_err(Stop::Refused)
}

impl Context<'_> {
    /// The names of those of `tables`, and of the fragments with these `ids`, that are partitioned.
    fn partitioned(&self, tables: &[Arc<Table>], ids: &[usize]) -> Vec<String> {
        let tables =
            tables.iter().filter(|table| table.plain_view.is_none() && table.layout != Layout::Replicated);
        let senders = ids.iter().map(|id| Leaf::Received(FragmentId(*id as u16), &self.fragments[*id]));
        let senders = senders.filter(Leaf::is_partitioned).map(|sender| sender.name());
        tables.map(|table| table.name.clone()).chain(senders).collect()
    }

    fn id_of(&self, spec: usize) -> Option<FragmentId> {
        self.built.iter().position(|built| built.spec == spec).map(|id| FragmentId(id as u16))
    }
}

fn input(id: &str, specs: &[Spec]) -> Result<usize> {
    match find(id, specs.iter().map(|spec| spec.id.as_str())) {
        None => {
            Err(Code::UndefinedTable.error(format!("unknown input fragment.{id}: no fragment has that id")))
        }
        Some(spec) if specs[spec].is_result() => Err(refusal(format!(
            "it reads fragment.{id}, the result, which makes a cycle: the result comes last"
        ))),
        Some(spec) => Ok(spec),
    }
}

/// `types` are those of the body's columns, and `names` the fragments that it names.
fn assemble(
    position: usize,
    bound: Bound,
    mut types: Vec<Type>,
    names: Vec<usize>,
    context: &Context,
) -> Result<(Fragment, Built)> {
    let spec = &context.specs[position];
    if bound.change.is_some() {
        return Err(
            Code::Unsupported.error("a body is a query, and cannot be an INSERT, UPDATE, DELETE or MERGE")
        );
    }
    // Each instance would compute it from the rows that the client has chosen, and so give others than it does.
    if let Some(view) =
        bound.tables.iter().find(|table| context.options.rules.opaque_views.contains(&table.id))
    {
        let name = bound.bindings.iter().any(|it| it.key == view.name).then_some(&view.name);
        return Err(Code::Forbidden.error(format!(
            "permission denied for {}: a plan needs the right to read all rows of the tables under its views",
            name.map_or("a view".to_owned(), |name| format!("view {name}"))
        )));
    }
    // Each instance would see only the part of the policy's other tables that the client has chosen.
    if bound.tables.iter().any(|table| context.options.rules.hides_by_other_rows(table.id)) {
        return Err(
            Code::Unsupported.error("a table whose policy has a subquery cannot be read in a submitted plan")
        );
    }
    if !bound.shared.is_empty() {
        let message =
            "a WITH query or a view that is read twice could differ between the two: make it a fragment";
        return Err(Code::Unsupported.error(message));
    }
    let mut columns = Columns::default();
    let leaf = |scan: &TableScan, columns: &mut Columns| exchange(scan, columns, &context.fragments);
    let mut relation = import_to_run(&bound, &mut columns, &leaf, None).map_err(error)?;
    if may_share_rows(&relation.tree) {
        relation = import(&bound, &mut columns, &leaf, None).map_err(error)?;
    }
    let Relation { tree, columns: mut result } = relation;
    let is_repeatable = |from: FragmentId| context.built[from.index()].is_repeatable;
    let reruns = match spec.is_result() {
        true => Reruns::of(&with_stand_ins(&tree, &is_repeatable), &result, &columns),
        false => Reruns::default(),
    };
    let mut root = distribute::in_place(&tree, &result, &mut columns);
    let zone = &context.options.time_zone;
    let sent = |from: FragmentId, column: usize| context.built[from.index()].sent.types[column];
    let by_input = match &spec.split {
        Some(split) => {
            let partitioned = context.partitioned(&bound.tables, &names);
            split::apply(split, &mut root, &mut columns, (&context.fragments, &sent), &partitioned, zone)?
        }
        None => None,
    };

    let leaves = root.leaves().into_iter().map(|node| Leaf::of(node, &context.fragments));
    let leaves = leaves.collect::<Result<Vec<_>>>()?;
    let partitioning = layout::partitioning(&leaves, zone)?;
    layout::check_padding(&root, &leaves, &sent)?;
    let body = Body {
        spec,
        partitioning: &partitioning,
        split: by_input.as_ref().and(spec.split.as_ref()),
        fragments: &context.fragments,
        sent: context.built.iter().map(|built| &built.sent).collect(),
    };
    let partial = body.check(&tree, &result, &types, &columns)?;
    let fields = bound.plan.schema().fields().iter();
    let fields =
        fields.map(|field| field.as_ref().clone().with_name(berth_sql::suffix::column_name(field.name())));
    let schema = &Schema::new(fields.collect::<Vec<_>>());
    let (mut output, target) = layout::output(&spec.output, schema, context.tables, zone)?;
    let inputs = leaves.iter().map(|leaf| match leaf {
        Leaf::Scan(scan) => fragment::scan_input(scan, &partitioning),
        Leaf::Received(from, sender) => {
            Input::Exchange { from: *from, partitioned: sender.program.output.partitions().is_some() }
        }
    });
    let shown = result.len();
    let key = match &output {
        Output::Hash { by } | Output::BucketsOf { by, buckets: 2.., .. } => by.clone(),
        _ => Vec::new(),
    };
    let root = keys::send_by_keys(root.clone(), &mut result, &mut types, &mut output, &mut columns)?;
    let given = schema.fields().iter().map(|field| field.name().clone());
    let named =
        Vec::from_iter(result.into_iter().zip(given.chain((0..).map(|at| format!("key{NAME_SUFFIX}{at}")))));
    let blueprint = Blueprint {
        name: spec.id.clone(),
        root: &root,
        named: Some(&named),
        inputs: inputs.collect(),
        output,
        split: by_input,
        partitioning,
        is_submitted: true,
        summaries: context.options.summaries(),
        joins_in_parts: context.options.optional_rules,
    };
    let (fragment, _) = blueprint.build(&context.fragments, &columns)?;
    let built = Built {
        spec: position,
        is_repeatable: fragment.is_repeatable && fragment.sources().all(is_repeatable),
        names,
        tables: bound.tables.into_iter().chain(target).collect(),
        reusable: bound.reusable,
        reads_actor: bound.reads.has_actor,
        sent: Sent { types, key, partial },
        shown,
        may_run_long: may_run_long(&root),
        reruns,
    };
    Ok((fragment, built))
}
