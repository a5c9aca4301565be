//! A result shows each `char` with its [padding](super::padding).
//!
//! Where lengths are mixed, as by `coalesce(code, 'none')`, only the place of the choice knows a value's own. From
//! there it goes up, padded, in a column of its own, so that the values which are grouped and joined stay without.

use std::cell::RefCell;
use std::mem::take;
use std::sync::Arc;

use berth_types::Modifier::Char;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, RecursionUnnestOption};
use datafusion::error::Result;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, Limit, LogicalPlan, Projection, Sort, SubqueryAlias, Union,
    Unnest, Window, ident, when,
};

use super::lengths::{Scope, is_mixed, of_output, of_value};
use super::padding::{arms_mut, constant, has_char, pad_replaced, seen_padded, shown};
use crate::functions::aggregate::MAX;
use crate::functions::modifiers::{CUT_CHAR, from_sort_key, sort_key};
use crate::once::{may_differ, value_may_differ};
use crate::search::{any_operator, rewrite_node};
use crate::suffix::{NAME_SUFFIX, Named};

/// The query with its `char`s as a client is shown them, from the output at `first` on.
pub(crate) fn pad_outputs(query: LogicalPlan, first: usize) -> Result<LogicalPlan> {
    if !has_char(&query)? {
        return Ok(query);
    }
    let mut padder = Padder { query: &query, added: 0, outer: Vec::new() };
    let (mut rows, mut values) = (padder.operands(query.clone())?, Vec::new());
    for (position, column) in query.schema().columns().into_iter().enumerate() {
        values.push(match of_output(&query, position) {
            Some(Char(_)) if position >= first => {
                padder.value(column.clone().into(), &mut rows)?.alias_qualified(column.relation, column.name)
            }
            _ => column.into(),
        });
    }
    if values.iter().all(|value| value.try_as_col().is_some()) {
        return Ok(rows);
    }
    Projection::try_new(values, rows.into()).map(LogicalPlan::Projection)
}

pub(crate) fn is_padded_copy(column: &Column) -> bool {
    column.name.strip_prefix(NAME_SUFFIX).is_some_and(|rest| rest.starts_with(PADDED))
}

/// No name of a client's starts with the suffix.
const PADDED: &str = "padded";

struct Padder<'a> {
    query: &'a LogicalPlan,
    /// How many columns have been added.
    added: usize,
    /// The plans whose columns the present subquery can refer to, the nearest last.
    outer: Vec<LogicalPlan>,
}

impl Padder<'_> {
    fn name(&mut self) -> String {
        self.added += 1;
        format!("{NAME_SUFFIX}{PADDED}{}", self.added)
    }

    /// Gives `LIKE`, `concat` and their kin the padding of values whose lengths were mixed in an operator below.
    fn operands(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        match &plan {
            LogicalPlan::Subquery(_) | LogicalPlan::RecursiveQuery(_) => return Ok(plan),
            LogicalPlan::SubqueryAlias(alias) if self.is_shared(alias)? => return Ok(plan),
            _ => {}
        }
        let plan = plan.map_children(|input| self.operands(input).map(Transformed::yes))?.data;
        if !matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Aggregate(_)) {
            return Ok(plan);
        }
        let columns = plan.schema().clone();
        let state = RefCell::new((self, plan.inputs()[0].clone()));
        let plan = rewrite_node(plan, |mut expr, _| {
            let (padder, rows) = &mut *state.borrow_mut();
            for value in seen_padded(&mut expr) {
                if is_mixed(of_value(value, Scope { inputs: &[rows], outer: &[] })) && !may_be_drawn(value) {
                    *value = padder.value(take(value), rows)?;
                }
            }
            Ok(Transformed::yes(expr))
        })?;
        let (_, mut rows) = state.into_inner();
        let plan = plan.data.map_children(|_| Ok(Transformed::yes(take(&mut rows))))?.data;
        // A filter passes on the columns that its input has gained.
        if plan.schema().fields().len() == columns.fields().len() {
            return Ok(plan);
        }
        Ok(LogicalPlan::Projection(Projection::new_from_schema(plan.into(), columns)))
    }

    /// A value over `rows`, with its padding. They may gain columns for it, at any position.
    fn value(&mut self, value: Expr, rows: &mut LogicalPlan) -> Result<Expr> {
        let scope = Scope { inputs: &[rows], outer: &Vec::from_iter(self.outer.iter().rev()) };
        if !is_mixed(of_value(&value, scope)) {
            return shown(value, scope, rows.schema());
        }
        let mut value = value.unalias();
        pad_replaced(&mut value, scope, rows.schema())?;
        match value {
            Expr::Column(column) => Ok(self.column(&column, rows)?.unwrap_or(column.into())),
            Expr::ScalarFunction(mut call) if call.name() == CUT_CHAR.name => {
                self.value(call.args.swap_remove(0), rows)
            }
            Expr::ScalarSubquery(subquery) => {
                self.outer.push(rows.clone());
                let (mut rows, name) = (subquery.subquery.as_ref().clone(), self.name());
                let column = Column::from(rows.schema().qualified_field(0));
                let padded = self.value(column.into(), &mut rows)?.alias(name);
                self.outer.pop();
                let rows = LogicalPlan::Projection(Projection::try_new(vec![padded], rows.into())?);
                Ok(Expr::ScalarSubquery(subquery.with_plan(rows.into())))
            }
            Expr::ScalarFunction(mut call)
                if ["array_element", "array_elements", "array_slice"].contains(&call.name()) =>
            {
                call.args[0] = self.value(take(&mut call.args[0]), rows)?;
                Ok(Expr::ScalarFunction(call))
            }
            Expr::ScalarFunction(call) if ["greatest", "least"].contains(&call.name()) => {
                let chosen = Expr::ScalarFunction(call.clone());
                call.args.into_iter().try_rfold(chosen.clone(), |other, arm| {
                    when(chosen.clone().eq(arm.clone()), self.value(arm, rows)?).otherwise(other)
                })
            }
            Expr::ScalarFunction(call) if call.name() == "nullif" && !call.args.iter().any(may_be_drawn) => {
                let padded = self.value(call.args[0].clone(), rows)?;
                when(Expr::ScalarFunction(call).is_not_null(), padded).end()
            }
            mut choice => {
                let is_coalesce = matches!(&choice, Expr::ScalarFunction(call) if call.name() == "coalesce");
                for arm in arms_mut(&mut choice) {
                    // The rest is never reached. Padding it would make a twin that turns out equal to its call.
                    if is_coalesce && constant(arm, false).is_some() {
                        break;
                    }
                    *arm = self.value(take(arm), rows)?;
                }
                Ok(choice)
            }
        }
    }

    /// An output of mixed lengths, with its padding. None if that cannot be had.
    fn column(&mut self, column: &Column, plan: &mut LogicalPlan) -> Result<Option<Expr>> {
        let Some(position) = plan.schema().maybe_index_of_column(column) else { return Ok(None) };
        let mut below = |rows: &mut Arc<LogicalPlan>| self.column(column, Arc::make_mut(rows));
        Ok(Some(match plan {
            LogicalPlan::Sort(Sort { input, .. }) | LogicalPlan::Limit(Limit { input, .. }) => {
                return below(input);
            }
            LogicalPlan::Filter(filter) => return below(&mut filter.input),
            LogicalPlan::Window(node)
                if let Some(at) = position.checked_sub(node.input.schema().fields().len()) =>
            {
                let picked = self.picked(&mut node.window_expr, at, Arc::make_mut(&mut node.input))?;
                let Some(padded) = picked else { return Ok(None) };
                *node = Window::try_new(take(&mut node.window_expr), node.input.clone())?;
                padded
            }
            LogicalPlan::Window(node) => {
                let Some(padded) = below(&mut node.input)? else { return Ok(None) };
                *node = Window::try_new(take(&mut node.window_expr), node.input.clone())?;
                padded
            }
            LogicalPlan::Join(join) => {
                let padded = if join.left.schema().has_column(column) {
                    below(&mut join.left)?
                } else {
                    // The right side may be LATERAL.
                    self.outer.push(join.left.as_ref().clone());
                    let padded = self.column(column, Arc::make_mut(&mut join.right))?;
                    self.outer.pop();
                    padded
                };
                let Some(padded) = padded else { return Ok(None) };
                *plan = take(plan).recompute_schema()?;
                padded
            }
            LogicalPlan::Projection(list) if !value_may_differ(&list.expr[position])? => {
                let padded =
                    self.value(list.expr[position].clone().unalias(), Arc::make_mut(&mut list.input))?;
                let name = self.name();
                list.expr.push(padded.alias(&name));
                *list = Projection::try_new(take(&mut list.expr), list.input.clone())?;
                ident(name)
            }
            LogicalPlan::Distinct(Distinct::On(list)) if !may_be_drawn(&list.select_expr[position]) => {
                let padded =
                    self.value(list.select_expr[position].clone(), Arc::make_mut(&mut list.input))?;
                let name = self.name();
                list.select_expr.push(padded.alias(&name));
                *plan = take(plan).recompute_schema()?;
                ident(name)
            }
            LogicalPlan::SubqueryAlias(alias) if !self.is_shared(alias)? => {
                let name = self.name();
                let rows = match alias.input.as_ref() {
                    // A LATERAL one must stay directly under its alias.
                    LogicalPlan::Subquery(lateral) => {
                        let rows = self.beside_all(&lateral.subquery, position, &name)?;
                        LogicalPlan::Subquery(lateral.with_plan(rows)).into()
                    }
                    rows => self.beside_all(rows, position, &name)?,
                };
                *alias = SubqueryAlias::try_new(rows, alias.alias.clone())?;
                Column::new(Some(alias.alias.clone()), name).into()
            }
            LogicalPlan::Union(union) => {
                let name = self.name();
                let arms = union.inputs.iter().map(|arm| self.beside_all(arm, position, &name));
                *union = Union::try_new_with_loose_types(arms.collect::<Result<_>>()?)?;
                ident(name)
            }
            LogicalPlan::Unnest(node) => {
                let source = node.dependency_indices[position];
                let is_array = node.list_type_columns.iter().any(|(at, _)| *at == source);
                if node.options.recursions.iter().any(|recursion| recursion.depth > 1) {
                    return Ok(None);
                }
                let name = self.name();
                let rows = self.beside_all(&node.input, source, &name)?;
                let (mut arrays, mut options) = (node.exec_columns.clone(), node.options.clone());
                if is_array {
                    let padded = Column::from_name(&name);
                    arrays.push(padded.clone());
                    if !options.recursions.is_empty() {
                        let (input_column, output_column) = (padded.clone(), padded);
                        options.recursions.push(RecursionUnnestOption {
                            input_column,
                            output_column,
                            depth: 1,
                        });
                    }
                }
                *node = Unnest::try_new(rows, arrays, options)?;
                ident(name)
            }
            LogicalPlan::Distinct(Distinct::All(rows)) => {
                let keys = rows.schema().columns().into_iter().map(Expr::Column).collect();
                *plan = LogicalPlan::Aggregate(Aggregate::try_new(rows.clone(), keys, Vec::new())?);
                return self.column(column, plan);
            }
            LogicalPlan::Aggregate(node)
                if let Some(at) = position.checked_sub(node.schema.fields().len() - node.aggr_expr.len()) =>
            {
                let picked = self.picked(&mut node.aggr_expr, at, Arc::make_mut(&mut node.input))?;
                let Some(padded) = picked else { return Ok(None) };
                *node = Aggregate::try_new(
                    node.input.clone(),
                    take(&mut node.group_expr),
                    take(&mut node.aggr_expr),
                )?;
                padded
            }
            LogicalPlan::Aggregate(node) => {
                let keys = grouping_set_to_exprlist(&node.group_expr)?;
                let Some(&key) = keys.get(position).filter(|key| !may_be_drawn(key)) else { return Ok(None) };
                let padded = self.value(key.clone().unalias(), Arc::make_mut(&mut node.input))?;
                // Any of the group's would do, and this one is the same on any number of workers.
                let name = self.name();
                node.aggr_expr.push(MAX.call(vec![padded]).alias(&name));
                *node = Aggregate::try_new(
                    node.input.clone(),
                    take(&mut node.group_expr),
                    take(&mut node.aggr_expr),
                )?;
                // A grouping set may leave the key out.
                when(Expr::Column(column.clone()).is_not_null(), ident(name)).end()?
            }
            _ => return Ok(None),
        }))
    }

    /// The call `at` picks among the values of `rows`. Has one of `calls` pick among padded ones, and reads its output.
    fn picked(&mut self, calls: &mut Vec<Expr>, at: usize, rows: &mut LogicalPlan) -> Result<Option<Expr>> {
        let mut call = calls[at].clone().unalias();
        if may_be_drawn(&call) {
            return Ok(None);
        }
        let (function, arguments, is_distinct) = match &mut call {
            Expr::AggregateFunction(call) => (call.func.name(), &mut call.params.args, call.params.distinct),
            Expr::WindowFunction(call) => (call.fun.name(), &mut call.params.args, call.params.distinct),
            _ => return Ok(None),
        };
        // Padding would tell equal values apart, and may change their order.
        let compares = ["min", "max"].contains(&function);
        if if compares { !arguments[0].get_type(rows.schema())?.is_string() } else { is_distinct } {
            return Ok(None);
        }
        for argument in arguments.iter_mut().step_by(2) {
            let padded = self.value(take(argument), rows)?;
            *argument = if compares { sort_key(padded) } else { padded };
        }
        // DataFusion would take two equal window calls for a common expression, and compute it below the window.
        let twin = calls.iter().position(|other| other.clone().unalias() == call).unwrap_or_else(|| {
            calls.push(call.alias(self.name()));
            calls.len() - 1
        });
        let (relation, name) = calls[twin].qualified_name();
        let output = Column::new(relation, name).into();
        Ok(Some(if compares { from_sort_key(output) } else { output }))
    }

    /// All the columns of `rows`, and then that at `position` again, padded, under this `name`.
    fn beside_all(&mut self, rows: &LogicalPlan, position: usize, name: &str) -> Result<Arc<LogicalPlan>> {
        // One list serves all the columns of a wide query.
        let (mut values, mut rows) = match rows {
            LogicalPlan::Projection(list) if !may_be_drawn(&list.expr[position]) => {
                (list.expr.clone(), list.input.as_ref().clone())
            }
            _ => (rows.schema().columns().into_iter().map(Expr::Column).collect(), rows.clone()),
        };
        values.push(self.value(values[position].clone().unalias(), &mut rows)?.alias(name));
        Ok(LogicalPlan::Projection(Projection::try_new(values, rows.into())?).into())
    }

    /// Whether one evaluation of a WITH query or a view serves several uses, which must then stay alike.
    fn is_shared(&self, used: &SubqueryAlias) -> Result<bool> {
        let mut uses = 0;
        let is_second_use = |part: &LogicalPlan| {
            uses +=
                usize::from(matches!(part, LogicalPlan::SubqueryAlias(other) if other.alias == used.alias));
            Ok(uses > 1)
        };
        Ok(Named::of(used.alias.table()).is_some()
            && may_differ(&used.input)?
            && any_operator(self.query, is_second_use)?)
    }
}

/// A second copy of it may be another draw, or a subquery where none can stand.
fn may_be_drawn(value: &Expr) -> bool {
    let is_subquery = |part: &Expr| {
        matches!(
            part,
            Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_)
        )
    };
    value.is_volatile() || value.exists(|part| Ok(is_subquery(part))).unwrap_or(true)
}
