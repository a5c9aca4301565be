//! Builds a plan from one of DataFusion's logical plans, as it stands: no rows move, and a join builds on its left side.
//!
//! This is for what the planner does not distribute: VALUES, series, and queries of the catalog.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::{Schema, SchemaRef};
use berth_sql::functions::only_row;
use berth_sql::search::{nulled_in_each_set, round_read_by};
use berth_sql::session::SESSION;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, JoinType, NullEquality, ScalarValue, internal_err, not_impl_err};
use datafusion::datasource::source_as_provider;
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::functions_aggregate::expr_fn::{count, first_value};
use datafusion::logical_expr::utils::{conjunction, grouping_set_to_exprlist};
use datafusion::logical_expr::{
    self as logical, Expr, FetchType, LogicalPlan, LogicalPlanBuilder, SkipType, TableScan, col, lit,
};
use datafusion_proto::bytes::physical_plan_to_bytes;
use futures::FutureExt;

use super::{Aggregation, JoinOn, Plan, physical};
use crate::encoding::{EncodedSchema, FUNCTIONS, Functions};
use crate::steps::{JoinColumn, Phase, Step};

/// Gives the plan of a leaf that is an input.
type InputOf<'a> = &'a mut dyn FnMut(&LogicalPlan) -> Option<Result<Plan>>;

struct Builder<'a> {
    input_of: InputOf<'a>,
    functions: Functions,
    subqueries: usize,
}

/// An operator's input, and after its columns the values of the operator's scalar subqueries.
struct Scope {
    plan: Plan,
    names: DFSchema,
}

impl Plan {
    /// `plan` must have been optimised.
    pub fn of_logical(plan: &LogicalPlan, input_of: InputOf) -> Result<Plan> {
        Builder { input_of, functions: FUNCTIONS.clone(), subqueries: 0 }.build(plan)
    }

    pub fn recursive(query: &logical::RecursiveQuery, first: Plan, again: Plan) -> Result<Plan> {
        Plan::new(
            Step::Recursive { name: query.name.clone(), is_distinct: query.is_distinct },
            vec![first, again],
        )
    }

    /// Only for the second term of the recursive query with this name.
    pub fn last_round(name: String, scan: &TableScan) -> Result<Plan> {
        projected(
            Plan::leaf(Step::WorkTable { name, schema: EncodedSchema::new(&scan.source.schema())? })?,
            scan,
        )
    }

    /// With the functions and the time zone of `session`, which no worker has.
    pub(crate) fn of_logical_in(
        session: &SessionState,
        plan: &LogicalPlan,
        input_of: InputOf,
    ) -> Result<Plan> {
        Builder { input_of, functions: session.task_ctx(), subqueries: 0 }.build(plan)
    }
}

impl Builder<'_> {
    fn build(&mut self, plan: &LogicalPlan) -> Result<Plan> {
        let width = plan.schema().fields().len();
        match plan {
            LogicalPlan::SubqueryAlias(alias) => self.build(&alias.input),
            LogicalPlan::Projection(projection) => {
                let mut scope = self.scope(&projection.input)?;
                let values = self.resolve_all(&projection.expr, &mut scope)?;
                scope.plan.project(&values, &scope.names)
            }
            LogicalPlan::Filter(filter) => {
                let mut scope = self.scope(&filter.input)?;
                let condition = self.resolve(&filter.predicate, &mut scope)?;
                scope.plan.filter(&condition, &scope.names, (0..width).collect())
            }
            LogicalPlan::Sort(sort) => {
                let mut scope = self.scope(&sort.input)?;
                let order =
                    sort.expr.iter().map(|key| Ok(key.with_expr(self.resolve(&key.expr, &mut scope)?)));
                let order = order.collect::<Result<Vec<_>>>()?;
                let (plan, order) = scope.plan.with_sort_keys(&order, &scope.names)?;
                plan.sort(order, sort.fetch)?.select(0..width)
            }
            LogicalPlan::Limit(limit) => match (limit.get_skip_type()?, limit.get_fetch_type()?) {
                (SkipType::Literal(skip), FetchType::Literal(fetch)) => {
                    self.build(&limit.input)?.limit(skip, fetch)
                }
                _ => not_impl_err!("a LIMIT or OFFSET that is not a constant"),
            },
            LogicalPlan::Union(union) => {
                Plan::union(union.inputs.iter().map(|arm| self.build(arm)).collect::<Result<_>>()?)
            }
            LogicalPlan::Join(join) => self.join(join),
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate),
            LogicalPlan::Window(window) => self.window(window),
            LogicalPlan::Unnest(unnest) => self.build(&unnest.input)?.unnest(unnest),
            LogicalPlan::RecursiveQuery(query) => {
                Plan::recursive(query, self.build(&query.static_term)?, self.build(&query.recursive_term)?)
            }
            leaf => Ok(Plan { functions: self.functions.clone(), ..self.leaf(leaf)? }),
        }
    }

    fn leaf(&mut self, leaf: &LogicalPlan) -> Result<Plan> {
        let schema = leaf.schema().inner();
        if let Some(input) = (self.input_of)(leaf) {
            return input;
        }
        match leaf {
            LogicalPlan::Values(values) => Plan::values(&evaluated(&values.values, schema)?),
            LogicalPlan::EmptyRelation(empty) => {
                let rows = usize::from(empty.produce_one_row);
                let columns = schema.fields().iter().map(|field| new_null_array(field.data_type(), rows));
                Plan::values(&batch_of(columns.collect(), rows)?)
            }
            LogicalPlan::TableScan(scan) if scan.filters.is_empty() => match round_read_by(leaf) {
                Some(name) => Plan::last_round(name, scan),
                None => projected(series(scan)?, scan),
            },
            other => not_impl_err!("{} in a query of the catalog", other.display()),
        }
    }

    fn scope(&mut self, input: &LogicalPlan) -> Result<Scope> {
        Ok(Scope { plan: self.build(input)?, names: input.schema().as_ref().clone() })
    }

    fn resolve_all<'a>(
        &mut self,
        exprs: impl IntoIterator<Item = &'a Expr>,
        scope: &mut Scope,
    ) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.resolve(expr, scope)).collect()
    }

    /// Joins the value of each scalar subquery in `expr` to `scope`, and reads it from there.
    fn resolve(&mut self, expr: &Expr, scope: &mut Scope) -> Result<Expr> {
        let resolve = |part: Expr| {
            let Expr::ScalarSubquery(subquery) = &part else { return Ok(Transformed::no(part)) };
            if !subquery.outer_ref_columns.is_empty() {
                return not_impl_err!("this correlated subquery; write it as a join");
            }
            self.subqueries += 1;
            let name = format!("subquery {}", self.subqueries);
            let value = Expr::from(subquery.subquery.schema().qualified_field(0));
            let one_row = LogicalPlanBuilder::from(subquery.subquery.clone())
                .aggregate(
                    Vec::<Expr>::new(),
                    [count(lit(1)).alias("n"), first_value(value, vec![]).alias("v")],
                )?
                .project([only_row().call(vec![col("n"), col("v")]).alias(&name)])?
                .build()?;
            let output =
                (0..scope.plan.width()).map(JoinColumn::Probe).chain([JoinColumn::Build(0)]).collect();
            let on = JoinOn {
                kind: JoinType::Inner,
                keys: vec![],
                nulls_match: false,
                may_reread: [false; 2],
                condition: None,
                output,
            };
            let rows = std::mem::replace(&mut scope.plan, Plan::input(0, &Schema::empty())?);
            *scope = Scope {
                plan: Plan::join(self.build(&one_row)?, rows, on)?,
                names: scope.names.join(one_row.schema())?,
            };
            Ok(Transformed::yes(logical::ident(name)))
        };
        expr.clone().transform_up(resolve).data()
    }

    fn join(&mut self, join: &logical::Join) -> Result<Plan> {
        let (mut left, mut right) = (self.scope(&join.left)?, self.scope(&join.right)?);
        let (mut on, mut conditions) = (&join.on[..], self.resolve_all(&join.filter, &mut left)?);
        // NOT IN, where a NULL on either side rules the row out.
        if join.null_aware {
            conditions
                .extend(std::mem::take(&mut on).iter().map(|(a, b)| a.clone().eq(b.clone()).is_not_false()));
        }
        let left_keys = self.resolve_all(on.iter().map(|(key, _)| key), &mut left)?;
        let right_keys = self.resolve_all(on.iter().map(|(_, key)| key), &mut right)?;
        let (build, build_keys) = left.plan.with_values(&left_keys, &left.names)?;
        let (probe, probe_keys) = right.plan.with_values(&right_keys, &right.names)?;
        let of_left = (0..join.left.schema().fields().len()).map(JoinColumn::Build);
        let of_right = (0..join.right.schema().fields().len()).map(JoinColumn::Probe);
        let output = match join.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti => of_left.collect(),
            JoinType::RightSemi | JoinType::RightAnti => of_right.collect(),
            JoinType::LeftMark => of_left.chain([JoinColumn::Mark]).collect(),
            JoinType::RightMark => of_right.chain([JoinColumn::Mark]).collect(),
            _ => of_left.chain(of_right).collect(),
        };
        let on = JoinOn {
            may_reread: [false; 2],
            kind: join.join_type,
            keys: build_keys.into_iter().zip(probe_keys).map(Into::into).collect(),
            nulls_match: join.null_equality == NullEquality::NullEqualsNull,
            condition: conjunction(conditions).map(|condition| (condition, [&left.names, &right.names])),
            output,
        };
        Plan::join(build, probe, on)
    }

    fn aggregate(&mut self, aggregate: &logical::Aggregate) -> Result<Plan> {
        let mut scope = self.scope(&aggregate.input)?;
        let keys = grouping_set_to_exprlist(&aggregate.group_expr)?;
        let sets = match &aggregate.group_expr[..] {
            [Expr::GroupingSet(sets)] => Some(nulled_in_each_set(sets, &keys)),
            _ => None,
        };
        let (keys, calls) =
            (self.resolve_all(keys, &mut scope)?, self.resolve_all(&aggregate.aggr_expr, &mut scope)?);
        let (plan, keys) = scope.plan.with_values(&keys, &scope.names)?;
        plan.aggregate(Aggregation {
            phase: Phase::Whole,
            keys,
            sets,
            calls: &calls,
            names: &scope.names,
            decomposition: None,
        })
    }

    /// Calls that have the same keys and stand together are one step.
    fn window(&mut self, window: &logical::Window) -> Result<Plan> {
        let mut scope = self.scope(&window.input)?;
        let calls = self.resolve_all(&window.window_expr, &mut scope)?;
        let calls: Vec<_> = calls.into_iter().map(|call| call.unalias_nested().data).collect();
        let keys_of = |call: &Expr| match call {
            Expr::WindowFunction(call) => (call.params.partition_by.clone(), call.params.order_by.clone()),
            _ => Default::default(),
        };
        let (mut plan, mut kept) = (scope.plan, Vec::from_iter(0..window.input.schema().fields().len()));
        for calls in calls.chunk_by(|a, b| keys_of(a) == keys_of(b)) {
            let (partition, order) = keys_of(&calls[0]);
            let (keyed, partition) = plan.with_values(&partition, &scope.names)?;
            let (keyed, order) = keyed.with_sort_keys(&order, &scope.names)?;
            kept.extend(keyed.width()..keyed.width() + calls.len());
            plan = keyed.window(partition, order, calls, &scope.names)?;
        }
        plan.select(kept)
    }
}

fn projected(whole: Plan, scan: &TableScan) -> Result<Plan> {
    match &scan.projection {
        Some(kept) => whole.select(kept.iter().copied()),
        None => Ok(whole),
    }
}

fn series(scan: &TableScan) -> Result<Plan> {
    let table = source_as_provider(&scan.source)?;
    let Some(generator) = table.scan(&*SESSION, None, &[], None).now_or_never().transpose()? else {
        return internal_err!("the table function {} has something to wait for", scan.table_name);
    };
    Plan::leaf(Step::Series(physical_plan_to_bytes(generator)?))
}

fn evaluated(rows: &[Vec<Expr>], schema: &SchemaRef) -> Result<RecordBatch> {
    let (names, one_row) = (DFSchema::empty(), batch_of(Vec::new(), 1)?);
    let value = |value: &Expr| {
        ScalarValue::try_from_array(&physical(value, &names)?.evaluate(&one_row)?.into_array(1)?, 0)
    };
    let column = |at: usize| {
        ScalarValue::iter_to_array(rows.iter().map(|row| value(&row[at])).collect::<Result<Vec<_>>>()?)
    };
    batch_of((0..schema.fields().len()).map(column).collect::<Result<_>>()?, rows.len())
}

fn batch_of(columns: Vec<arrow::array::ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let fields = columns.iter().map(|column| crate::encoding::column_of_type(column.data_type().clone()));
    let (schema, options) =
        (Schema::new(fields.collect::<Vec<_>>()), RecordBatchOptions::new().with_row_count(Some(rows)));
    Ok(RecordBatch::try_new_with_options(Arc::new(schema), columns, &options)?)
}
