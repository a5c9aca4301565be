//! Aggregates whose groups or sets have no row twice, and those to which that makes no difference.

use arrow::datatypes::DataType;
use datafusion::common::JoinType;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, lit, when};

use super::digests::Id;
use super::{Rewriter, computed, without_unread_values, written_out};
use crate::options::Pass;
use crate::tree::{Aggregate, Col, ColSet, Columns, Node, Op, Tree};

/// To find a row's group or value among many.
pub const GROUPED_ROW_NS: f64 = 30.0;

impl Rewriter<'_> {
    /// Groups of one row each are only computed.
    pub(super) fn without_grouping(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        if aggregate.groups.is_empty() || aggregate.sets.is_some() || !self.options.runs(Pass::SingleRows) {
            return None;
        }
        let value = |(column, call): &(Col, Expr)| {
            Some((*column, self.of_one_row(call, self.columns.kind(*column))?))
        };
        let values = aggregate.calls.iter().map(value).collect::<Option<Vec<_>>>()?;
        self.is_proved_unique(input, &aggregate.groups.iter().copied().collect())
            .then(|| Node::compute(input.clone(), values))
    }

    /// Such queries are how people check a table for duplicates. So even a declared key is proved, and not taken on trust.
    fn is_proved_unique(&mut self, rows: &Node, known: &ColSet) -> bool {
        let of_declared = |column: &Col| {
            let (scan, at) = rows.source_of(*column, self.columns)?;
            Some(vec![self.assumptions.of_uniqueness(scan, &[scan.columns[at].1])?])
        };
        let claims = rows.unique_if(known, self.columns, Some(self.assumptions));
        let claims =
            claims.and_then(|it| if it.is_empty() { known.iter().find_map(of_declared) } else { Some(it) });
        claims.is_some_and(|claims| self.assumptions.accept(claims, GROUPED_ROW_NS * rows.rows()))
    }

    fn of_one_row(&self, call: &Expr, kind: &DataType) -> Option<Expr> {
        let Expr::AggregateFunction(AggregateFunction { func, params }) = call else { return None };
        let ([argument], filter) = (&params.args[..], params.filter.as_deref().cloned()) else { return None };
        let value = match func.name() {
            "count" => {
                let is_there = argument
                    .as_literal()
                    .is_none_or(|it| it.is_null())
                    .then(|| argument.clone().is_not_null());
                let counted = is_there.map_or(Some(lit(1i64)), one_if)?;
                return filter
                    .map_or(Some(counted.clone()), |filter| when(filter, counted).otherwise(lit(0i64)).ok());
            }
            "sum" if kind.is_numeric() => self.columns.cast(argument.clone(), kind),
            "sum" | "min" | "max" | "bool_and" | "bool_or" if self.columns.kind_of(argument)? == *kind => {
                argument.clone()
            }
            _ => return None,
        };
        filter.map_or(Some(value.clone()), |filter| when(filter, value).end().ok())
    }

    /// The aggregate without DISTINCT in the calls on ids that no group has twice. `None` if there is none.
    pub(super) fn without_sets(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Aggregate> {
        let (mut plain, (values, below)) = (aggregate.clone(), computed(input));
        for (_, call) in plain.calls.iter_mut().filter(|_| aggregate.sets.is_none()) {
            if let Expr::AggregateFunction(AggregateFunction { func, params }) = call
                && let ("count", [argument], true) = (func.name(), &params.args[..], params.distinct)
                && let Some(id) = Id::of(&written_out(argument, values), self.columns)
                && self.options.runs(Pass::SingleRows)
            {
                let known = aggregate.groups.iter().copied().chain([id.column]).collect();
                params.distinct = !self.is_proved_unique(below, &known);
            }
        }
        (plain.calls != aggregate.calls).then_some(plain)
    }
}

pub fn ignores_repeats(aggregate: &Aggregate) -> bool {
    aggregate.calls.iter().all(|(_, call)| {
        matches!(call, Expr::AggregateFunction(own) if !call.is_volatile()
            && (own.params.distinct || ["min", "max", "bool_and", "bool_or"].contains(&own.func.name())))
    })
}

/// The same values of the `needed` columns, without the outer joins that could only repeat them.
pub fn without_repeats(tree: &Tree, needed: &ColSet, columns: &Columns) -> Tree {
    let needed = &tree.output.iter().copied().filter(|column| needed.contains(column)).collect();
    let kept = match &tree.op {
        op if !op.is_repeatable(columns) => return tree.clone(),
        Op::Join(join) if join.kind == JoinType::Left => Some(&tree.inputs[0]),
        Op::Join(join) if join.kind == JoinType::Right => Some(&tree.inputs[1]),
        Op::Join(_) | Op::Filter(_) | Op::Compute(_) => None,
        _ => return tree.clone(),
    };
    if let Some(kept) = kept.filter(|kept| kept.has(needed)) {
        return without_repeats(kept, needed, columns).keep(needed);
    }
    let mut op = tree.op.clone();
    let used = needed | &without_unread_values(&mut op, needed);
    Node::new(op, tree.inputs.iter().map(|input| without_repeats(input, &used, columns)).collect())
        .keep(needed)
}

fn one_if(condition: Expr) -> Option<Expr> {
    when(condition, lit(1i64)).otherwise(lit(0i64)).ok()
}
