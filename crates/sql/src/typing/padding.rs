//! Spaces at the end of a `char` mean nothing, and its values are kept without them. So what is compared with one
//! loses its own, unless that is `text`, and it gets them back where PostgreSQL sees them, as in `LIKE`.
//!
//! Upstream gap: there is no such type, so a value is followed back to its column or its cast.

use std::mem::take;

use arrow::datatypes::DataType;
use berth_types::Modifier::{self, Char, Places, Varchar};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, Projection, cast, lit};
use datafusion::scalar::ScalarValue;

use crate::functions::arrays::dimensions;
use crate::functions::datetime::time::ROUND;
use crate::functions::modifiers::{CUT_CHAR, CUT_VARCHAR, padded};
use crate::functions::text::regex;
use crate::rules::compares;
use crate::search::{any_expression, any_operator, rewrite_node};
use crate::source::Source;

/// The length of a `char` whose values may have any, as those of a `coalesce` do.
const ANY_LENGTH: u32 = u32::MAX;

/// Call this on a plan that was bound from SQL, when its parameters have been filled in.
pub fn follow_chars(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_cast = |part: &Expr| matches!(part, Expr::ScalarFunction(call) if call.name() == CUT_CHAR.name);
    let has_char = any_operator(&plan, |node| match node {
        LogicalPlan::TableScan(_) => {
            Ok((0..node.schema().fields().len()).any(|at| matches!(of_output(node, at), Some(Char(_)))))
        }
        _ => any_expression(node, is_cast),
    })?;
    if has_char { in_plan(plan, &[]) } else { Ok(plan) }
}

/// Those that the columns of a table get if it is made from this query.
pub fn modifiers(query: &LogicalPlan) -> Vec<Option<Modifier>> {
    let each = |at| {
        of_output(query, at).filter(|modifier| match modifier {
            Places(_) => {
                matches!(dimensions(query.schema().field(at).data_type()).1, DataType::Timestamp(..))
            }
            Char(length) | Varchar(length) => *length != ANY_LENGTH,
        })
    };
    (0..query.schema().fields().len()).map(each).collect()
}

/// `outer` are the plans whose columns it can refer to as a subquery, the nearest first.
fn in_plan(plan: LogicalPlan, outer: &[&LogicalPlan]) -> Result<LogicalPlan> {
    let inputs: Vec<LogicalPlan> = plan.inputs().into_iter().cloned().collect();
    let scope = Scope { inputs: &Vec::from_iter(&inputs), outer };
    let (around, mut done) = ([scope.inputs, outer].concat(), 0);
    let is_join = matches!(plan, LogicalPlan::Join(_));
    let plan = plan.map_children(|input| {
        // The right side of a join may be LATERAL.
        let left = &scope.inputs[..if is_join { done } else { 0 }];
        done += 1;
        in_plan(input, &[left, outer].concat()).map(Transformed::yes)
    })?;
    let mut plan = plan.data.map_subqueries(|rows| in_plan(rows, &around).map(Transformed::yes))?.data;
    if let LogicalPlan::Join(join) = &mut plan {
        for (left, right) in &mut join.on {
            let kinds = [of_value(left, scope.only(0)), of_value(right, scope.only(1))];
            trim(vec![left, right], &kinds);
        }
    }
    Ok(rewrite_node(plan, |expr, schema| in_expression(expr, scope, schema).map(Transformed::yes))?.data)
}

#[derive(Clone, Copy)]
struct Scope<'a> {
    inputs: &'a [&'a LogicalPlan],
    outer: &'a [&'a LogicalPlan],
}

impl Scope<'_> {
    fn only(self, input: usize) -> Self {
        Scope { inputs: &self.inputs[input..=input], ..self }
    }
}

fn in_expression(mut expr: Expr, scope: Scope, schema: &DFSchema) -> Result<Expr> {
    let compare = |peers: Vec<&mut Expr>| {
        let kinds = Vec::from_iter(peers.iter().map(|peer| of_value(peer, scope)));
        trim(peers, &kinds)
    };
    let pad = |value: &mut Expr| {
        if let Some(Char(length)) = of_value(value, scope)
            && length != ANY_LENGTH
            && value.get_type(schema).is_ok_and(|kind| kind.is_string())
        {
            *value = padded(take(value), length);
        }
    };
    match &mut expr {
        Expr::BinaryExpr(test) if compares(test.op) => compare(vec![&mut test.left, &mut test.right]),
        Expr::BinaryExpr(test) if regex::is_operator(test.op) => pad(&mut test.left),
        Expr::Like(test) if !ignores_padding(&test.pattern) => pad(&mut test.expr),
        Expr::Between(test) => compare(vec![&mut test.expr, &mut test.low, &mut test.high]),
        Expr::InList(test) => compare(test.list.iter_mut().chain([test.expr.as_mut()]).collect()),
        Expr::Case(case) if case.expr.is_some() => {
            let tested = case.when_then_expr.iter_mut().map(|(when, _)| when).chain(&mut case.expr);
            compare(tested.map(Box::as_mut).collect())
        }
        Expr::InSubquery(InSubquery { expr: value, subquery, .. })
        | Expr::SetComparison(SetComparison { expr: value, subquery, .. }) => {
            let rows = &mut subquery.subquery;
            let column = Column::from(rows.schema().qualified_field(0));
            let (kinds, mut item) = ([of_value(value, scope), of_output(rows, 0)], column.clone().into());
            trim(vec![value, &mut item], &kinds);
            if !matches!(item, Expr::Column(_)) {
                let item = item.alias_qualified(column.relation, column.name);
                let list = Projection::try_new(vec![item], rows.clone())?;
                *rows = LogicalPlan::Projection(list).into();
            }
        }
        Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
            ("nullif", peers) => compare(peers.iter_mut().collect()),
            ("concat" | "concat_ws" | "octet_length", values) => values.iter_mut().for_each(pad),
            ("array_has", [items, value])
                if !items.any_column_refs() && matches!(of_value(value, scope), Some(Char(_))) =>
            {
                *items = trimmed(cast(take(items), DataType::new_list(DataType::Utf8View, true)));
            }
            _ => {}
        },
        _ => {}
    }
    Ok(expr)
}

/// Such a pattern stays one by which a scan can skip rows.
fn ignores_padding(pattern: &Expr) -> bool {
    let pattern = pattern.as_literal().and_then(ScalarValue::try_as_str).flatten();
    pattern.is_some_and(|text| text.ends_with('%') && !text.contains([' ', '_', '\\']))
}

fn trimmed(value: Expr) -> Expr {
    CUT_CHAR.call(vec![value, lit(i64::from(ANY_LENGTH))])
}

/// Among values that are compared, and have these modifiers.
fn trim(peers: Vec<&mut Expr>, kinds: &[Option<Modifier>]) {
    if !kinds.iter().any(|kind| matches!(kind, Some(Char(_)))) {
        return;
    }
    for (peer, kind) in peers.into_iter().zip(kinds) {
        if let Some(Varchar(_)) = kind {
            *peer = trimmed(take(peer));
        } else if let Some(text) = constant(peer, true) {
            text.truncate(text.trim_end_matches(' ').len());
        }
    }
}

/// One cast is taken for one to `varchar`, which drivers write. [`desugar`](crate::desugar) doubles one to `text`.
fn constant(value: &mut Expr, may_be_cast: bool) -> Option<&mut String> {
    match value {
        Expr::Literal(ScalarValue::Utf8(text) | ScalarValue::Utf8View(text), _) => text.as_mut(),
        Expr::Alias(alias) => constant(&mut alias.expr, may_be_cast),
        Expr::Cast(to) if may_be_cast => constant(&mut to.expr, false),
        Expr::ScalarFunction(call) if call.name() == "labelled" => constant(&mut call.args[0], may_be_cast),
        _ => None,
    }
}

fn of_value(value: &Expr, scope: Scope) -> Option<Modifier> {
    let char_in = |value| of_value(value, scope).filter(|modifier| matches!(modifier, Char(_)));
    match value {
        Expr::Alias(alias) => of_value(&alias.expr, scope),
        Expr::Column(column) => of_column(scope.inputs, column),
        Expr::OuterReferenceColumn(_, column) => of_column(scope.outer, column),
        Expr::ScalarSubquery(rows) => of_output(&rows.subquery, 0),
        Expr::ScalarFunction(call) => {
            let number = || match call.args.get(1)?.as_literal()? {
                ScalarValue::Int64(number) => u32::try_from((*number)?).ok(),
                _ => None,
            };
            match call.name() {
                "labelled" | "nullif" => of_value(&call.args[0], scope),
                "coalesce" => char_in(&call.args[0]).map(|_| Char(ANY_LENGTH)),
                name if name == CUT_CHAR.name => number().map(Char),
                name if name == CUT_VARCHAR.name => number().map(Varchar),
                name if name == ROUND.name => number().filter(|places| *places < 6).map(Places),
                _ => None,
            }
        }
        Expr::AggregateFunction(call) if ["min", "max"].contains(&call.func.name()) => {
            char_in(&call.params.args[0])
        }
        _ => None,
    }
}

fn of_column(plans: &[&LogicalPlan], column: &Column) -> Option<Modifier> {
    let place = |plan: &LogicalPlan| plan.schema().maybe_index_of_column(column);
    plans.iter().find_map(|plan| Some(of_output(plan, place(plan)?)))?
}

fn of_output(plan: &LogicalPlan, position: usize) -> Option<Modifier> {
    let inputs = plan.inputs();
    let scope = Scope { inputs: &inputs, outer: &[] };
    match plan {
        LogicalPlan::TableScan(scan) => {
            let Source(state) = scan.source.downcast_ref()?;
            let at = scan.projection.as_ref().map_or(position, |positions| positions[position]);
            state.table.columns.get(at)?.modifier
        }
        LogicalPlan::Projection(list) => of_value(&list.expr[position], scope),
        LogicalPlan::Distinct(Distinct::On(list)) => of_value(&list.select_expr[position], scope),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            inputs.iter().map(|input| of_output(input, position)).reduce(|one, other| match (one, other) {
                _ if one == other => one,
                (Some(Char(_)), Some(Char(_))) => Some(Char(ANY_LENGTH)),
                _ => None,
            })?
        }
        LogicalPlan::RecursiveQuery(_) => None,
        LogicalPlan::Aggregate(node)
            if let Some(after) =
                position.checked_sub(plan.schema().fields().len() - node.aggr_expr.len()) =>
        {
            of_value(&node.aggr_expr[after], scope)
        }
        _ => of_column(&inputs, &Column::from(plan.schema().qualified_field(position))),
    }
}
