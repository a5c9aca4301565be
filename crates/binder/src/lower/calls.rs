//! Calls of aggregates, window functions and set-returning functions. Each becomes a column of an operator below the
//! expression that it stands in.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use berth_sql::functions::keys::has_spellings;
use berth_sql::session::SESSION;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result, UnnestOptions, internal_err, not_impl_err};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::{self as logical, LogicalPlan, LogicalPlanBuilder, Projection, SortExpr};

use super::{Lowerer, Made, Stage};
use crate::functions::{self, Function, Lowering, Value};
use crate::tree::{Aggregate, Expr, SortKey, Window};
use crate::types::Type;

impl<'a> Lowerer<'a> {
    pub(super) fn aggregate(&mut self, call: &'a Aggregate, of: Type) -> Result<Value> {
        let was_grouped = std::mem::take(&mut self.innermost().is_grouped);
        let value = self.over_many_rows(call.function, call, of, false)?;
        self.innermost().is_grouped = was_grouped;
        self.with_aggregates_made(value)
    }

    pub(super) fn with_aggregates_made(&mut self, value: Value) -> Result<Value> {
        let expr = value.expr.transform_up(|part| match part {
            logical::Expr::AggregateFunction(_) => {
                Ok(Transformed::yes(self.made(Stage::Aggregate, part, None)))
            }
            other => Ok(Transformed::no(other)),
        });
        Ok(Value { expr: expr.data()?, ..value })
    }

    pub(super) fn window(&mut self, window: &'a Window, of: Type) -> Result<Value> {
        let ignoring = functions::ignoring_nulls(window.call.function).filter(|_| window.ignores_nulls);
        let value = self.over_many_rows(ignoring.unwrap_or(window.call.function), &window.call, of, true)?;
        let partition = window.partition.iter().map(|key| Ok(self.window_key(key)?.expr));
        let partition_by = partition.collect::<Result<Vec<_>>>()?;
        let mut keys =
            window.order.iter().map(|key| self.window_key(&key.value)).collect::<Result<Vec<_>>>()?;
        // As after `ORDER BY (SELECT NULL)`, the rows are then numbered in the order that they come in.
        if window.call.function.name == "row_number" && keys.iter().all(|key| key.expr.as_literal().is_some())
        {
            keys.clear();
        }
        let window_frame = self.frame(&window.frame, keys.first_mut())?;
        let order_by =
            Vec::from_iter(keys.into_iter().zip(&window.order).map(|(value, key)| sorted(value, key)));
        let expr = value.expr.transform_up(|part| {
            let mut call = match part {
                logical::Expr::WindowFunction(call) => *call,
                logical::Expr::AggregateFunction(call) if !call.params.order_by.is_empty() => {
                    return not_impl_err!("{} with OVER; use first_value", window.call.function.name);
                }
                logical::Expr::AggregateFunction(call) => {
                    let mut over = WindowFunction::new(call.func, call.params.args);
                    (over.params.filter, over.params.distinct) = (call.params.filter, call.params.distinct);
                    over
                }
                other => return Ok(Transformed::no(other)),
            };
            call.params = WindowFunctionParams {
                partition_by: partition_by.clone(),
                order_by: order_by.clone(),
                window_frame: window_frame.clone(),
                null_treatment: (window.ignores_nulls && ignoring.is_none())
                    .then_some(NullTreatment::IgnoreNulls),
                ..call.params
            };
            self.window_value(call).map(Transformed::yes)
        });
        Ok(Value { expr: expr.data()?, ..value })
    }

    fn window_key(&mut self, key: &'a Expr) -> Result<Value> {
        if let Some((_, value)) = self.innermost().window_keys.iter().find(|(other, _)| *other == key) {
            return Ok(value.clone());
        }
        let value = functions::key(self.expr(key)?)?;
        self.innermost().window_keys.push((key, value.clone()));
        Ok(value)
    }

    /// An expression over calls that have the clauses of `call`.
    fn over_many_rows(
        &mut self,
        function: &'static Function,
        call: &'a Aggregate,
        of: Type,
        is_window: bool,
    ) -> Result<Value> {
        let mut arguments = self.exprs(&call.arguments)?;
        // A window function checks its distance only if that is a literal.
        if let (Lowering::Window(_), Some(distance)) = (&function.lowering, arguments.get_mut(1))
            && let Some(constant) = self.constant(&distance.expr)?
        {
            distance.expr = logical::lit(constant);
        }
        if call.is_distinct && call.function.name == "count" {
            arguments = arguments.into_iter().map(functions::key).collect::<Result<_>>()?;
        }
        // Otherwise these would compare the values as they are written.
        let has_spellings =
            arguments.iter().any(|value| has_spellings(&value.form) || functions::has_key(value));
        let makes_set = match call.function.name {
            "array_agg" | "string_agg" | "json_agg" | "jsonb_agg" => !is_window || has_spellings,
            "json_object_agg" | "jsonb_object_agg" => call.order.is_empty() && has_spellings,
            _ => false,
        };
        // It is given its order and takes no ORDER BY. Each run can then send its own set, and not all its rows.
        let sorts_itself =
            matches!(call.function.lowering, Lowering::OrderedSet(_)) || call.is_distinct && makes_set;
        let (descending, nulls_first) =
            call.order.first().map_or((false, false), |key| (key.is_descending, key.nulls_first));
        // Its kernel would take the order for that of WITHIN GROUP, and count from the other end.
        let ignores_order = call.function.name.starts_with("approx_percentile_cont");
        let mut order = Vec::new();
        for key in call.order.iter().filter(|_| !sorts_itself && !ignores_order) {
            let argument = call.arguments.iter().position(|argument| *argument == key.value);
            let value = argument.map_or_else(|| self.expr(&key.value), |at| Ok(arguments[at].clone()))?;
            order.push(sorted(functions::key(value)?, key));
        }
        let options = sorts_itself.then_some(SortOptions { descending, nulls_first });
        let value = functions::lower_call(function, arguments, of, options, self.optimiser.zone())?;
        let filter = self.optional_condition(&call.filter)?;
        let expr = value.expr.transform_up(|mut part| {
            if let logical::Expr::AggregateFunction(own) = &mut part {
                let own = &mut own.params;
                own.distinct |= call.is_distinct;
                let filters = filter.clone().into_iter().chain(own.filter.take().map(|filter| *filter));
                own.filter = filters.reduce(logical::Expr::and).map(Box::new);
                if own.order_by.is_empty() {
                    own.order_by = order.clone();
                }
            }
            Ok(Transformed::yes(part))
        });
        Ok(Value { expr: expr.data()?, ..value })
    }

    /// In a select list.
    pub(super) fn set_call(
        &mut self,
        function: &'static Function,
        arguments: &'a [Expr],
        of: Type,
    ) -> Result<Value> {
        let lists = functions::lower_set(function, self.exprs(arguments)?, of, self.optimiser.zone())?;
        let mut fields = Vec::new();
        for (at, list) in lists.into_iter().enumerate() {
            let (read, made) = (list.expr.column_refs(), &self.innermost().made);
            let after =
                made.iter().filter(|made| read.contains(&made.column)).filter_map(|made| match made.stage {
                    Stage::Set(depth) => Some(depth + 1),
                    _ => None,
                });
            let stage = Stage::Set(after.max().unwrap_or(0));
            let DataType::List(item) = list.form else {
                return internal_err!("{} gives no list", function.name);
            };
            let item = Value {
                expr: self.made(stage, list.expr, Some(function.name)),
                of,
                form: item.data_type().clone(),
            };
            match function.columns {
                [] | [_] => return Ok(item),
                columns => fields.extend([Value::constant(columns[at].0, Type::TEXT), item]),
            }
        }
        Value::kernel("named_struct", fields, of)
    }

    /// The column that an operator of the innermost query is to compute as `expr`.
    ///
    /// Without a `name` it has the one that DataFusion gives it, if that is free: the optimiser knows no call under an alias.
    pub(super) fn made(&mut self, stage: Stage, expr: logical::Expr, name: Option<&str>) -> logical::Expr {
        let (open, expr) = (self.innermost(), berth_sql::rules::instants::marked(expr));
        if let Some(known) = open.known.get(&(stage, expr.clone())).map(|at| &open.made[*at])
            && known.stage == stage
        {
            return known.column.clone().into();
        }
        open.known.insert((stage, expr.clone()), open.made.len());
        let own = name.is_none().then(|| expr.schema_name().to_string());
        let (name, expr) = match own.filter(|own| open.made.iter().all(|made| made.column.name != *own)) {
            Some(own) => (own, expr),
            None => {
                let name = self.new_name(name.unwrap_or("value"));
                (name.clone(), expr.alias(name))
            }
        };
        let column = Column::new_unqualified(name);
        self.innermost().made.push(Made { column: column.clone(), expr, stage });
        column.into()
    }

    /// Those that the next operator computes. They are in its output from here on.
    pub(super) fn take_made(&mut self, stage: Stage) -> Vec<logical::Expr> {
        let own = self.innermost().made.iter_mut().filter(|made| made.stage == stage);
        own.map(|made| {
            made.stage = Stage::Done;
            std::mem::take(&mut made.expr)
        })
        .collect()
    }

    pub(super) fn with_windows(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut calls = self.take_made(Stage::Window);
        if calls.is_empty() {
            return Ok(plan);
        }
        // Those that have one partition need one exchange, and a longer order serves a shorter one.
        let mut partitions = Vec::new();
        calls.sort_by_cached_key(|call| {
            let logical::Expr::WindowFunction(call) = call.clone().unalias() else {
                unreachable!("it was made of one")
            };
            let WindowFunctionParams { partition_by, order_by, .. } = call.params;
            let place =
                partitions.iter().position(|other| *other == partition_by).unwrap_or(partitions.len());
            partitions.push(partition_by);
            (place, std::cmp::Reverse(order_by.len()))
        });
        logical::Window::try_new(calls, Arc::new(plan)).map(LogicalPlan::Window)
    }

    /// As in PostgreSQL, the sets of one depth stand side by side, and the shorter ones end in NULLs.
    /// If they `are_numbered`, it also gives a column for each depth, with an item's place.
    pub(super) fn with_sets(
        &mut self,
        mut plan: LogicalPlan,
        are_numbered: bool,
    ) -> Result<(LogicalPlan, Vec<logical::Expr>)> {
        let mut columns = Vec::new();
        for depth in 0.. {
            let lists = self.take_made(Stage::Set(depth));
            if lists.is_empty() {
                break;
            }
            let place = are_numbered.then(|| self.new_name("place"));
            columns.extend(place.as_ref().map(logical::ident));
            plan = beside_items(plan, lists, place)?;
        }
        Ok((plan, columns))
    }

    /// `plan`, with a row for each item of the lists. If they `are_numbered`, the last column has its place.
    pub(super) fn unnested(
        &mut self,
        plan: LogicalPlan,
        lists: Vec<(&str, logical::Expr)>,
        are_numbered: bool,
    ) -> Result<LogicalPlan> {
        let lists = lists.into_iter().map(|(name, list)| list.alias(self.new_name(name))).collect();
        beside_items(plan, lists, are_numbered.then(|| self.new_name("place")))
    }
}

fn beside_items(plan: LogicalPlan, lists: Vec<logical::Expr>, place: Option<String>) -> Result<LogicalPlan> {
    let first = plan.schema().fields().len();
    let with = |plan: LogicalPlan, more: Vec<logical::Expr>| {
        let all = plan.schema().columns().into_iter().map(logical::Expr::Column).chain(more).collect();
        Projection::try_new(all, Arc::new(plan)).map(LogicalPlan::Projection)
    };
    let mut plan = with(plan, lists)?;
    // From the lists' columns, since a volatile list may have another length each time.
    if let Some(place) = place {
        let length = |list: Column| logical::cast(kernel("array_length", vec![list.into()]), DataType::Int64);
        let longest = kernel("greatest", plan.schema().columns().drain(first..).map(length).collect());
        plan = with(plan, vec![kernel("generate_series", vec![logical::lit(1i64), longest]).alias(place)])?;
    }
    let lists = plan.schema().columns().split_off(first);
    LogicalPlanBuilder::from(plan)
        .unnest_columns_with_options(lists, UnnestOptions::new().with_preserve_nulls(false))?
        .build()
}

pub(super) fn kernel(name: &str, arguments: Vec<logical::Expr>) -> logical::Expr {
    SESSION.scalar_functions()[name].call(arguments)
}

pub(super) fn sorted(value: Value, key: &SortKey) -> SortExpr {
    value.expr.sort(!key.is_descending, key.nulls_first)
}
