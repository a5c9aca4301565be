//! Bodies in Substrait.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use berth_sql::bind::{self, Bound, Provider, Source};
use berth_sql::error;
use berth_sql::session::SESSION;
use berth_types::{Code, Result};
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, TableReference, not_impl_err, plan_err};
use datafusion::datasource::empty::EmptyTable;
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableSource};
use datafusion_substrait::extensions::Extensions;
use datafusion_substrait::logical_plan::consumer::{
    SubstraitConsumer, from_field_reference, from_substrait_plan_with_consumer,
};
use datafusion_substrait::substrait::proto::Plan;
use datafusion_substrait::substrait::proto::expression::field_reference::{ReferenceType, RootType};
use datafusion_substrait::substrait::proto::expression::{FieldReference, reference_segment};
use prost::Message;

/// Protobuf nests at most 100 deep, but a long list, of a union's arms say, can become as deep a tree.
const BYTES_MAX: usize = 256 << 10;
const STACK_BYTES: usize = 256 << 20;

type Sources = HashMap<TableReference, Arc<dyn TableSource>>;

/// Binds a plan, given in base64, and calls `work` with it.
pub fn with_plan<T>(encoded: &str, provider: Provider, work: impl FnOnce(Bound) -> Result<T>) -> Result<T> {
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
        let plan = catch_unwind(AssertUnwindSafe(|| consume(&plan, &provider)));
        let plan = plan.map_err(|_| malformed(&"a field is missing or out of range"))?.map_err(error)?;
        berth_sql::parse::check_size(&plan).map_err(error)?;
        work(bind::optimise(plan, None, provider).map_err(error)?)
    })
}

/// The consumer must be `Sync`, and a provider is not. So it is given the tables that it was found to
/// lack, one by one, until it has them all.
fn consume(plan: &Plan, provider: &Provider) -> datafusion::error::Result<LogicalPlan> {
    let mut consumer = Consumer {
        extensions: Extensions::try_from(&plan.extensions)?,
        sources: Sources::new(),
        lacking: Mutex::default(),
        outer: Mutex::default(),
    };
    loop {
        // With no catalog to ask, it never waits.
        let consumed = futures::executor::block_on(from_substrait_plan_with_consumer(&consumer, plan));
        let Some(name) = consumer.lacking.get_mut().expect("no thread shares it").take() else {
            return consumed?
                .transform_up_with_subqueries(|part| with_our_source(part, &consumer.sources))
                .data();
        };
        consumer.sources.insert(name.clone(), provider.get_table_source(name)?);
        consumer.outer = Mutex::default();
    }
}

/// A read may carry a filter, which our scans leave to an operator above them.
fn with_our_source(
    plan: LogicalPlan,
    sources: &Sources,
) -> datafusion::error::Result<Transformed<LogicalPlan>> {
    let LogicalPlan::TableScan(scan) = plan else { return Ok(Transformed::no(plan)) };
    let Some(source) = sources.get(&scan.table_name) else {
        return plan_err!("{} is no table", scan.table_name);
    };
    let mut read = LogicalPlanBuilder::scan(scan.table_name, source.clone(), None)?;
    if let Some(condition) = conjunction(scan.filters) {
        read = read.filter(condition)?;
    }
    Ok(Transformed::yes(
        read.project(scan.projected_schema.columns().into_iter().map(Expr::Column))?.build()?,
    ))
}

/// The columns that a read may name. SQL has the resolver for this, which also puts a view's query in its place.
fn readable(source: &dyn TableSource) -> datafusion::error::Result<SchemaRef> {
    let Some(Source(state)) = source.downcast_ref() else { return Ok(source.schema()) };
    if state.table.plain_view.is_some() {
        return not_impl_err!("the view \"{}\" in Substrait: read it in a fragment in SQL", state.table.name);
    }
    let visible = Vec::from_iter(state.table.visible_columns().map(|(position, _)| position));
    Ok(Arc::new(source.schema().project(&visible)?))
}

struct Consumer {
    extensions: Extensions,
    sources: Sources,
    lacking: Mutex<Option<TableReference>>,
    /// The scopes around the subquery that is being read, innermost last.
    outer: Mutex<Vec<Arc<DFSchema>>>,
}

#[async_trait]
impl SubstraitConsumer for Consumer {
    async fn resolve_table_ref(
        &self,
        name: &TableReference,
    ) -> datafusion::error::Result<Option<Arc<dyn TableProvider>>> {
        let source = self.sources.get(name);
        if source.is_none() {
            *self.lacking.lock().expect("no thread shares it") = Some(name.clone());
        }
        source.map(|source| Ok(Arc::new(EmptyTable::new(readable(source.as_ref())?)) as _)).transpose()
    }

    /// DataFusion indexes by the field's number unchecked.
    async fn consume_field_reference(
        &self,
        reference: &FieldReference,
        input: &DFSchema,
    ) -> datafusion::error::Result<Expr> {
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
