//! Where a column's values come from, and what else they determine. Each test may say no where it could say yes.

use berth_sql::failure::is_among;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;

use super::{Assumptions, Col, ColSet, Columns, Node, Op, Side, Tree};
use crate::claims::Claim;

/// They give NULL only for NULL.
const STRICT: &str =
    "+ - * / negate floor ceil round numeric_floor numeric_ceil numeric_round numeric_trunc to_numeric";

impl Node {
    /// The operators from here down to the one that makes the values of `column`, each with its own name for those.
    pub fn lineage(&self, column: Col, columns: &Columns) -> Vec<(&Node, Col)> {
        Vec::from_iter(std::iter::successors(Some((self, column)), |(node, column)| {
            let column = columns.unchanged(&node.value_of(*column))?;
            Some((&*node.inputs[node.side_passing(column)?], column))
        }))
    }

    /// The claims by which the rows that have one value of `id`, other than NULL, agree in `wanted` too.
    pub fn determined_if(
        &self,
        id: Col,
        wanted: &ColSet,
        columns: &Columns,
        guesses: &Assumptions,
    ) -> Option<Vec<Claim>> {
        if wanted.iter().all(|column| *column == id) {
            return Some(Vec::new());
        }
        let below = || {
            let id = columns.unchanged(&self.value_of(id)).filter(|_| self.op.is_repeatable(columns))?;
            let (side, values) =
                (self.side_passing(id)?, Vec::from_iter(wanted.iter().map(|it| self.value_of(*it))));
            let (own, mut wanted, mut claims) = (&self.inputs[side], Col::used_by(&values), Vec::new());
            if let Op::Join(join) = &self.op
                && !own.has(&wanted)
            {
                claims = self.inputs[1 - side].unique_if(
                    &join.keys_of(1 - side, columns),
                    columns,
                    Some(guesses),
                )?;
                wanted.extend(join.uses());
                wanted.retain(|column| own.output.contains(column));
            }
            claims.extend(own.determined_if(id, &wanted, columns, guesses)?);
            Some(claims)
        };
        below().or_else(|| self.unique_if(&[id].into(), columns, Some(guesses))).or_else(|| {
            let Op::Scan(scan) = &self.op else { return None };
            let (_, position) = scan.columns.iter().find(|(own, _)| *own == id)?;
            Some(vec![guesses.of_key(scan, *position)?])
        })
    }

    /// Whether `value` is NULL only where `id` is.
    pub fn is_there_with(&self, value: &Expr, id: Option<Col>, columns: &Columns) -> bool {
        let is_there = |part: &Expr| self.is_there_with(part, id, columns);
        match value {
            Expr::Literal(constant, _) => !constant.is_null(),
            Expr::Cast(cast) => is_there(&cast.expr),
            Expr::BinaryExpr(pair) => {
                pair.op.is_numerical_operators() && is_there(&pair.left) && is_there(&pair.right)
            }
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("coalesce", values) => values.iter().any(is_there),
                ("cast_number", [value, _]) => is_there(value),
                ("numeric_fit", [value, .., Expr::Literal(ScalarValue::Boolean(Some(false)), _)]) => {
                    is_there(value)
                }
                (name, operands) => is_among(STRICT, name) && operands.iter().all(is_there),
            },
            Expr::Case(case) => {
                let is_tested = |test: &Expr, then: &Expr| matches!(test, Expr::IsNotNull(tested) if case.expr.is_none() && columns.uncast(tested) == columns.uncast(then));
                case.else_expr.as_deref().is_some_and(is_there)
                    && case.when_then_expr.iter().all(|(test, then)| is_tested(test, then) || is_there(then))
            }
            _ => {
                Col::of(value).is_some_and(|column| Some(column) == id || self.has_with(column, id, columns))
            }
        }
    }

    fn has_with(&self, column: Col, id: Option<Col>, columns: &Columns) -> bool {
        let id = id.and_then(|id| columns.unchanged(&self.value_of(id)));
        match (&self.op, self.side_passing(column)) {
            (Op::Scan(_), _) => self.is_never_null(column),
            (Op::Compute(_), _) => self.inputs[0].is_there_with(&self.value_of(column), id, columns),
            (op, Some(side)) => {
                let id = id.filter(|id| self.side_passing(*id) == Some(side));
                (id.is_some() || !matches!(op, Op::Join(join) if Side::of(join.kind)[side].null_extended))
                    && self.inputs[side].is_there_with(&column.expr(), id, columns)
            }
            _ => false,
        }
    }

    /// The same rows with one more column, which some scan below it reads.
    pub fn with_column(self: &Tree, column: Col) -> Option<Tree> {
        if self.output.contains(&column) {
            return Some(self.clone());
        }
        let mut node = Node::clone(self);
        if !self.op.columns(&self.inputs).contains(&column) {
            let mut sides = (0..self.inputs.len()).filter(|side| self.passes_side(*side));
            let (side, input) =
                sides.find_map(|side| Some((side, self.inputs[side].with_column(column)?)))?;
            node.inputs[side] = input;
        }
        node.output.push(column);
        Some(node.into())
    }

    /// One of its columns, in those of its inputs.
    fn value_of(&self, column: Col) -> Expr {
        match &self.op {
            Op::Compute(values) if let Some((_, value)) = values.iter().find(|(own, _)| *own == column) => {
                value.clone()
            }
            _ => column.expr(),
        }
    }

    pub(super) fn side_passing(&self, column: Col) -> Option<usize> {
        (0..self.inputs.len())
            .find(|side| self.passes_side(*side) && self.inputs[*side].output.contains(&column))
    }

    /// Whether each of its rows has the values of one row of that input, or else only NULLs.
    fn passes_side(&self, side: usize) -> bool {
        match &self.op {
            Op::Filter(_) | Op::Compute(_) => true,
            Op::Join(join) => join.gives_side(side),
            _ => false,
        }
    }
}
