//! One fragment's operators as DataFusion's physical ones.
//!
//! They are put together here rather than by DataFusion's physical planner: it cannot stop at an
//! aggregate's state, and it would choose build sides again from worse estimates.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_exec::{InputExec, InputNode, unordered};
use berth_sql::session::SESSION;
use berth_types::{Fragment, Input};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, DFSchema, Result, internal_datafusion_err};
use datafusion::error::DataFusionError;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, Unnest, lit};
use datafusion::physical_expr::{
    LexOrdering, PhysicalExpr, PhysicalSortExpr, create_physical_expr, expressions,
};
use datafusion::physical_plan::filter::FilterExecBuilder;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::unnest::{ListUnnest, UnnestExec};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use datafusion::physical_planner::create_window_expr_with_name;

use super::positions;
use crate::tree::{Col, Columns, Node, Op, SortKey, Window, substitute};

pub type Exec = Arc<dyn ExecutionPlan>;

/// An operator, and its leading columns. Any others are aggregates' states.
pub struct Lowered {
    pub exec: Exec,
    pub columns: Vec<Col>,
}

pub struct Lowering<'a> {
    pub columns: &'a Columns,
    inputs: &'a [Input],
    fragments: &'a [Fragment],
    next_input: usize,
    /// A column is named by its position here, so that like fragments are the same bytes.
    named: Vec<Col>,
    pub context: PhysicalPlanningContext,
    pub is_volatile: bool,
}

impl<'a> Lowering<'a> {
    pub fn new(columns: &'a Columns, inputs: &'a [Input], fragments: &'a [Fragment]) -> Lowering<'a> {
        let context = PhysicalPlanningContext::default();
        Lowering { columns, inputs, fragments, next_input: 0, named: Vec::new(), context, is_volatile: false }
    }

    /// Gives exactly the node's output.
    pub fn output(&mut self, node: &Node) -> Result<Exec> {
        Ok(self.exactly(node, &node.output)?.exec)
    }

    pub fn answer(&mut self, root: &Node, result: &[(Col, String)]) -> Result<Exec> {
        let (input, values) = self.before_compute(root)?;
        self.project(&input, values, result.iter().cloned())
    }

    pub fn exactly(&mut self, node: &Node, columns: &[Col]) -> Result<Lowered> {
        let (input, values) = self.before_compute(node)?;
        self.select(input, values, columns)
    }

    /// Gives the node's output, in any order and perhaps with more: every operator is set up for each run,
    /// so a projection that only drops columns is left to the next one that copies rows.
    pub fn lower(&mut self, node: &Node) -> Result<Lowered> {
        match &node.op {
            Op::Scan(_) | Op::Exchange { .. } => self.leaf(node),
            Op::Compute(_) => self.exactly(node, &node.output),
            Op::Filter(conditions) => {
                let input = self.lower(&node.inputs[0])?;
                let condition = self.expr(&conjunction(conditions.clone()).unwrap_or(lit(true)), &input)?;
                let kept = (node.output != input.columns).then(|| positions(&node.output, &input.columns));
                let filter = FilterExecBuilder::new(condition, input.exec).apply_projection(kept)?.build()?;
                Ok(Lowered { exec: Arc::new(filter), columns: node.output.clone() })
            }
            Op::Join(join) => self.join(node, join),
            Op::Aggregate(aggregate) => self.aggregate(node, aggregate),
            Op::Window(window) => self.window(&node.inputs[0], window),
            Op::Sort { order, fetch, .. } => {
                let input = self.exactly(&node.inputs[0], &node.inputs[0].output)?;
                Ok(self.sort(input, order, *fetch))
            }
            Op::Limit { skip, fetch, .. } => {
                let input = self.lower(&node.inputs[0])?;
                Ok(Lowered { exec: Arc::new(GlobalLimitExec::new(input.exec, *skip, *fetch)), ..input })
            }
            Op::Union => {
                let arms = node.inputs.iter().map(|arm| Ok(self.exactly(arm, &node.output)?.exec));
                let union = UnionExec::try_new(arms.collect::<Result<_>>()?)?;
                Ok(Lowered { exec: berth_exec::concat(union), columns: node.output.clone() })
            }
            Op::Unnest { plan, from, to } => self.unnest(&node.inputs[0], plan, from, to),
            Op::Opaque { plan, columns } => self.opaque(plan, node.inputs.len(), columns),
            Op::Shared(_) => unreachable!("a shared tree has become an exchange"),
        }
    }

    pub fn name(&mut self, column: Col) -> String {
        let known = self.named.iter().position(|other| *other == column);
        let position = known.unwrap_or_else(|| {
            self.named.push(column);
            self.named.len() - 1
        });
        format!("c{position}")
    }

    /// `expr` in this fragment's names.
    pub fn renamed(&mut self, expr: &Expr) -> Expr {
        self.is_volatile |= expr.is_volatile();
        substitute(expr, |column| Expr::Column(Column::new_unqualified(self.name(column))))
    }

    pub fn expr(&mut self, expr: &Expr, input: &Lowered) -> Result<Arc<dyn PhysicalExpr>> {
        match Col::of(expr) {
            Some(column) => Ok(self.column(column, input)),
            None => self.expr_over(expr, input.exec.schema()),
        }
    }

    pub fn expr_over(&mut self, expr: &Expr, schema: SchemaRef) -> Result<Arc<dyn PhysicalExpr>> {
        create_physical_expr(
            &self.renamed(expr),
            &DFSchema::try_from(schema)?,
            SESSION.execution_props(),
            &self.context,
        )
    }

    pub fn column(&mut self, column: Col, input: &Lowered) -> Arc<dyn PhysicalExpr> {
        Arc::new(expressions::Column::new(&self.name(column), positions(&[column], &input.columns)[0]))
    }

    pub fn fields(&mut self, columns: &[Col]) -> Vec<Field> {
        columns
            .iter()
            .map(|column| Field::new(self.name(*column), self.columns.kind(*column).clone(), true))
            .collect()
    }

    fn before_compute<'n>(&mut self, node: &'n Node) -> Result<(Lowered, &'n [(Col, Expr)])> {
        match &node.op {
            Op::Compute(values) => Ok((self.lower(&node.inputs[0])?, values)),
            _ => Ok((self.lower(node)?, &[])),
        }
    }

    /// Exactly `columns`, each from `values` or else from the input.
    pub fn select(&mut self, input: Lowered, values: &[(Col, Expr)], columns: &[Col]) -> Result<Lowered> {
        if input.columns == columns {
            return Ok(input);
        }
        let names: Vec<_> = columns.iter().map(|column| (*column, self.name(*column))).collect();
        Ok(Lowered { exec: self.project(&input, values, names)?, columns: columns.to_vec() })
    }

    fn project(
        &mut self,
        input: &Lowered,
        values: &[(Col, Expr)],
        names: impl IntoIterator<Item = (Col, String)>,
    ) -> Result<Exec> {
        let item = |(column, name)| match values.iter().find(|(computed, _)| *computed == column) {
            Some((_, value)) => Ok((self.expr(value, input)?, name)),
            None => Ok((self.column(column, input), name)),
        };
        let items = names.into_iter().map(item).collect::<Result<Vec<_>>>()?;
        Ok(Arc::new(ProjectionExec::try_new(items, input.exec.clone())?))
    }

    fn leaf(&mut self, node: &Node) -> Result<Lowered> {
        let columns = node.op.columns(&node.inputs);
        let mut fields = self.fields(&columns);
        if let Input::Exchange { from, .. } = &self.inputs[self.next_input] {
            let sent = self.fragments[from.index()].schema.fields().iter().enumerate();
            let name = |position: usize| {
                fields.get(position).map_or(format!("s{position}"), |field| field.name().clone())
            };
            fields = sent.map(|(position, field)| field.as_ref().clone().with_name(name(position))).collect();
        }
        self.next_input += 1;
        Ok(Lowered {
            exec: Arc::new(InputExec::new(self.next_input - 1, Arc::new(Schema::new(fields)), None)),
            columns,
        })
    }

    fn sort(&mut self, input: Lowered, order: &[SortKey], fetch: Option<usize>) -> Lowered {
        let keys =
            order.iter().map(|key| PhysicalSortExpr::new(self.column(key.column, &input), key.options));
        let exec: Exec = match (LexOrdering::new(keys), fetch) {
            (_, Some(0)) | (None, Some(_)) => Arc::new(GlobalLimitExec::new(input.exec, 0, fetch)),
            (Some(ordering), _) => Arc::new(SortExec::new(ordering, unordered(input.exec)).with_fetch(fetch)),
            (None, None) => input.exec,
        };
        Lowered { exec, columns: input.columns }
    }

    fn window(&mut self, input: &Node, window: &Window) -> Result<Lowered> {
        let input = self.exactly(input, &input.output)?;
        let partition =
            window.partition.iter().map(|column| SortKey { column: *column, options: Default::default() });
        let order: Vec<SortKey> = partition.chain(window.order.iter().copied()).collect();
        let Lowered { exec, mut columns } = self.sort(input, &order, None);
        let schema = DFSchema::try_from(exec.schema())?;
        let call = |(column, call): &(Col, Expr)| {
            let (name, call) = (self.name(*column), self.renamed(call));
            create_window_expr_with_name(&call, name, &schema, SESSION.execution_props(), &self.context)
        };
        let calls = window.whole_calls().iter().map(call).collect::<Result<Vec<_>>>()?;
        let exec: Exec = match calls.iter().all(|call| call.uses_bounded_memory()) {
            true => Arc::new(BoundedWindowAggExec::try_new(calls, exec, InputOrderMode::Sorted, false)?),
            false => Arc::new(WindowAggExec::try_new(calls, exec, false)?),
        };
        columns.extend(window.calls.iter().map(|(column, _)| *column));
        Ok(Lowered { exec: unordered(exec), columns })
    }

    fn unnest(&mut self, input: &Node, plan: &Unnest, from: &[Col], to: &[Col]) -> Result<Lowered> {
        let input = self.exactly(input, from)?;
        let lists = plan.list_type_columns.iter();
        let lists =
            lists.map(|(position, list)| ListUnnest { index_in_input_schema: *position, depth: list.depth });
        let schema = Arc::new(Schema::new(self.fields(to)));
        let exec = UnnestExec::new(
            input.exec,
            lists.collect(),
            plan.struct_type_columns.clone(),
            schema,
            plan.options.clone(),
        )?;
        Ok(Lowered { exec: Arc::new(exec), columns: to.to_vec() })
    }

    fn opaque(&mut self, plan: &LogicalPlan, inputs: usize, columns: &[Col]) -> Result<Lowered> {
        let first = self.next_input;
        self.next_input += inputs;
        self.is_volatile |= matches!(plan, LogicalPlan::RecursiveQuery(_));
        let numbered = plan.clone().transform_up_with_subqueries(|part| match &part {
            LogicalPlan::Extension(extension) => {
                let leaf = extension.node.as_any().downcast_ref::<InputNode>();
                let leaf =
                    leaf.ok_or_else(|| internal_datafusion_err!("an unknown leaf in a recursive query"))?;
                Ok(Transformed::yes(InputNode::plan(first + leaf.index, leaf.schema.clone(), leaf.rows)))
            }
            _ => Ok(Transformed::no(part)),
        });
        // With no files to look at, planning never waits, unless the calling task's budget makes it yield.
        let exec = futures::executor::block_on(tokio::task::coop::unconstrained(berth_exec::physical(
            &numbered.data()?,
        )));
        let exec = exec.map_err(|cause| DataFusionError::External(Box::new(cause)))?;
        self.named(exec, columns, columns)
    }

    /// Exactly `kept`, from an operator that gives `columns` under names of its own.
    pub fn named(&mut self, exec: Exec, columns: &[Col], kept: &[Col]) -> Result<Lowered> {
        let schema = exec.schema();
        let item = |(position, column): (usize, &Col)| {
            let value = expressions::Column::new(schema.field(position).name(), position);
            (Arc::new(value) as Arc<dyn PhysicalExpr>, self.name(*column))
        };
        let items: Vec<_> = positions(kept, columns).into_iter().zip(kept).map(item).collect();
        Ok(Lowered { exec: Arc::new(ProjectionExec::try_new(items, exec)?), columns: kept.to_vec() })
    }
}
