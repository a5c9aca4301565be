//! Bodies in Substrait.
//!
//! DataFusion's consumer passes over the fields that it does not know. [`relations`] and [`expressions`] stand
//! around it, to honour or refuse each of those that says which rows are meant. Hints say nothing of that.

mod aggregates;
mod expressions;
mod relations;
mod timestamps;
mod widening;

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use berth_binder::bind::{Environment, Given};
use berth_binder::plan::Bound;
use berth_binder::types::Type;
use berth_sql::error::{error, wrap};
use berth_sql::optimise::{Optimised, Optimiser};
use berth_sql::reference::missing_table;
use berth_sql::session::SESSION;
use berth_sql::source::Source;
use berth_sql::suffix::{NAME_SUFFIX, column_name};
use berth_types::{Code, Name, Result, Table};
use datafusion::catalog::TableProvider;
use datafusion::common::{Column, DFSchema, TableReference, internal_err, not_impl_err, plan_err};
use datafusion::error::Result as Consumed;
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion_substrait::extensions::Extensions;
use datafusion_substrait::logical_plan::consumer::{
    SubstraitConsumer, from_field_reference, from_substrait_plan_with_consumer,
};
use datafusion_substrait::substrait::proto::expression::field_reference::{ReferenceType, RootType};
use datafusion_substrait::substrait::proto::expression::{
    Cast, FieldReference, Literal, ScalarFunction, WindowFunction, reference_segment,
};
use datafusion_substrait::substrait::proto::{
    AggregateRel, FetchRel, JoinRel, Plan, ProjectRel, ReadRel, Rel,
};
use prost::Message;

/// Protobuf nests at most 100 deep, but a long list, of a union's arms say, can become as deep a tree.
const BYTES_MAX: usize = 256 << 10;
const STACK_BYTES: usize = 256 << 20;

type Sources = HashMap<TableReference, Given>;

/// Binds a plan, given in base64, and calls `work` with it.
pub fn with_plan<T>(
    encoded: &str,
    environment: &Environment,
    work: impl FnOnce(Bound) -> Result<T>,
) -> Result<T> {
    let malformed =
        |cause: &dyn std::fmt::Display| Code::Syntax.error(format!("its Substrait is malformed: {cause}"));
    let bytes =
        BASE64_STANDARD.decode(encoded).map_err(|cause| malformed(&format!("it is not base64: {cause}")))?;
    if bytes.len() > BYTES_MAX {
        return Err(
            Code::TooComplex.error(format!("its Substrait is over {} KiB: split it up", BYTES_MAX >> 10))
        );
    }
    stacker::grow(STACK_BYTES, || {
        let plan = Plan::decode(&bytes[..]).map_err(|cause| malformed(&cause))?;
        // The consumer unwraps fields that a plan may lack.
        let mut tables = Vec::new();
        let plan = catch_unwind(AssertUnwindSafe(|| consume(&plan, environment, &mut tables)));
        let plan = plan.map_err(|_| malformed(&"a field is missing or out of range"))?.map_err(error)?;
        let optimiser = Optimiser::new(&environment.zone, environment.times);
        let Optimised { plan, shared, reusable } = optimiser.optimise_foreign(plan).map_err(error)?;
        work(Bound {
            plan,
            shared,
            reusable,
            period: None,
            is_from_shape: false,
            tables,
            change: None,
            bindings: Vec::new(),
            passed_over: Vec::new(),
            reads: Default::default(),
        })
    })
}

/// The consumer must be `Sync`, and an environment is not. So it is given the tables that it was found to
/// lack, one by one, until it has them all.
fn consume(plan: &Plan, environment: &Environment, tables: &mut Vec<Arc<Table>>) -> Consumed<LogicalPlan> {
    relations::check_extension(&plan.advanced_extensions)?;
    let mut consumer = Consumer {
        extensions: Extensions::try_from(&plan.extensions)?,
        is_from_datafusion: plan.version.as_ref().is_some_and(|version| version.producer == "datafusion"),
        has_plain_counts: plan
            .version
            .as_ref()
            .is_some_and(|it| it.major_number == 0 && (1..63).contains(&it.minor_number)),
        sources: Sources::new(),
        lacking: Mutex::default(),
        named: AtomicUsize::new(0),
        outer: Mutex::default(),
    };
    if !consumer.extensions.type_variations.is_empty() || !plan.parameter_bindings.is_empty() {
        return not_impl_err!("a plan's own variations of types, or its parameters");
    }
    loop {
        // With no catalog to ask, it never waits.
        let consumed = futures::executor::block_on(from_substrait_plan_with_consumer(&consumer, plan));
        let Some(name) = consumer.lacking.get_mut().expect("no thread shares it").take() else {
            return consumed;
        };
        let given = find(&name, environment).map_err(wrap)?;
        tables.extend(given.source.downcast_ref().map(|Source { state, .. }| state.table.clone()));
        consumer.sources.insert(name, given);
        consumer.outer = Mutex::default();
    }
}

fn find(name: &TableReference, environment: &Environment) -> Result<Given> {
    let written = Name::of_parts(name.to_vec())?;
    if let Some(given) = environment.given.map(|find| find(&written)).transpose()?.flatten() {
        return Ok(given);
    }
    let state =
        environment.search_path.find(&written, environment.tables).ok_or_else(|| missing_table(name))?;
    if environment.rules.policies(None, state.table.id).is_some() {
        return Err(Code::Unsupported.error(format!(
            "Substrait is not supported with row-level security: read \"{name}\" in a body of SQL"
        )));
    }
    let columns = state.table.columns.iter().map(|column| (column.name.clone(), Type::of_column(column)));
    Ok(Given { source: Arc::new(Source::whole(state.clone())), columns: columns.collect() })
}

struct Consumer {
    extensions: Extensions,
    /// Its producer writes grouping sets, mark joins, `greatest`, decimals and the like as it means them itself.
    is_from_datafusion: bool,
    /// Before Substrait 0.63, a fetch's count of 0 was written as no count.
    has_plain_counts: bool,
    sources: Sources,
    lacking: Mutex<Option<TableReference>>,
    /// How many reads and columns have been given a name.
    named: AtomicUsize,
    /// The scopes around the subquery that is being read, innermost last.
    outer: Mutex<Vec<Arc<DFSchema>>>,
}

impl Consumer {
    /// A copy of `part`, in which `mark` has told DataFusion what its [`timestamps`] count.
    fn with_units<T: Clone>(&self, part: &T, mark: fn(&mut T)) -> T {
        let mut part = part.clone();
        if !self.is_from_datafusion {
            mark(&mut part);
        }
        part
    }

    /// For a name that nothing else in the plan has.
    fn number(&self) -> usize {
        self.named.fetch_add(1, Relaxed)
    }

    /// For a column that is computed.
    fn new_name(&self, kind: &str) -> String {
        let number = self.number();
        format!("{kind}{number}{NAME_SUFFIX}{number}")
    }

    /// A client is shown the name that it had.
    fn renamed(&self, column: Column) -> Expr {
        let name = format!("{}{NAME_SUFFIX}{}", column_name(&column.name), self.number());
        Expr::Column(column).alias(name)
    }

    fn source(&self, name: &TableReference) -> Consumed<&Given> {
        let Some(source) = self.sources.get(name) else {
            *self.lacking.lock().expect("no thread shares it") = Some(name.clone());
            return plan_err!("{name} is not looked up yet");
        };
        Ok(source)
    }
}

#[async_trait]
impl SubstraitConsumer for Consumer {
    async fn resolve_table_ref(&self, name: &TableReference) -> Consumed<Option<Arc<dyn TableProvider>>> {
        internal_err!("DataFusion was left to read {name}")
    }

    async fn consume_rel(&self, relation: &Rel) -> Consumed<LogicalPlan> {
        relations::relation(self, relation).await
    }

    async fn consume_read(&self, read: &ReadRel) -> Consumed<LogicalPlan> {
        relations::read(self, &self.with_units(read, timestamps::in_read)).await
    }

    async fn consume_fetch(&self, fetch: &FetchRel) -> Consumed<LogicalPlan> {
        relations::fetch(self, fetch).await
    }

    async fn consume_join(&self, join: &JoinRel) -> Consumed<LogicalPlan> {
        relations::join(self, join).await
    }

    async fn consume_aggregate(&self, aggregate: &AggregateRel) -> Consumed<LogicalPlan> {
        aggregates::aggregate(self, aggregate).await
    }

    async fn consume_project(&self, project: &ProjectRel) -> Consumed<LogicalPlan> {
        relations::project(self, project).await
    }

    async fn consume_scalar_function(&self, call: &ScalarFunction, input: &DFSchema) -> Consumed<Expr> {
        expressions::scalar(self, call, input).await
    }

    async fn consume_window_function(&self, call: &WindowFunction, input: &DFSchema) -> Consumed<Expr> {
        expressions::window(self, call, input).await
    }

    async fn consume_cast(&self, cast: &Cast, input: &DFSchema) -> Consumed<Expr> {
        let cast = self.with_units(cast, |cast| cast.r#type.iter_mut().for_each(timestamps::in_type));
        expressions::converted(self, &cast, input).await
    }

    async fn consume_literal(&self, literal: &Literal) -> Consumed<Expr> {
        expressions::literal(self, &self.with_units(literal, timestamps::in_literal)).await
    }

    /// DataFusion indexes by the field's number unchecked.
    async fn consume_field_reference(&self, reference: &FieldReference, input: &DFSchema) -> Consumed<Expr> {
        let width = match &reference.root_type {
            None | Some(RootType::RootReference(_)) => Some(input.fields().len()),
            Some(RootType::OuterReference(outer)) => {
                self.get_outer_schema(outer.steps_out as usize).map(|scope| scope.fields().len())
            }
            _ => None,
        };
        if let Some(ReferenceType::DirectReference(direct)) = &reference.reference_type
            && let Some(reference_segment::ReferenceType::StructField(field)) = &direct.reference_type
            && let Some(width) = width.filter(|width| field.field as usize >= *width)
        {
            return plan_err!("its Substrait reads field {} of {width}", field.field);
        }
        from_field_reference(self, reference, input).await
    }

    fn get_extensions(&self) -> &Extensions {
        &self.extensions
    }

    fn get_function_registry(&self) -> &impl FunctionRegistry {
        &*SESSION
    }

    fn push_outer_schema(&self, schema: Arc<DFSchema>) {
        self.outer.lock().expect("no thread shares it").push(schema);
    }

    fn pop_outer_schema(&self) {
        self.outer.lock().expect("no thread shares it").pop();
    }

    fn get_outer_schema(&self, steps_out: usize) -> Option<Arc<DFSchema>> {
        let outer = self.outer.lock().expect("no thread shares it");
        outer.get(outer.len().checked_sub(steps_out)?).cloned()
    }
}
