//! The rows of an aggregate whose groups are divided among runs. Each true row then comes as *pieces*, one from each run
//! that has a part of its group.

use std::collections::BTreeMap;

use berth_sql::functions::number::casts::CAST;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Case, Expr};

use super::division::Division;
use super::values::{bare, is_zero};
use crate::tree::{Col, ColSet, Columns};

/// Taking a value twice changes none of these.
const IDEMPOTENT: [&str; 8] =
    ["min", "max", "bool_and", "bool_or", "bit_and", "bit_or", "first_value", "any_value"];

#[derive(Debug, Clone, Default)]
pub struct Pieces {
    /// Set while no run has two pieces of a row. A run has all the rows that agree on this key, or none.
    pub once_by: Option<Division>,
    /// Set while, moreover, these columns tell the rows apart.
    pub groups: Option<Vec<Col>>,
}

/// How a column's true value comes from those of the pieces.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Merge {
    /// Every piece has it.
    Same,
    Sum {
        is_never_null: bool,
    },
    /// By the aggregate of this name.
    By(&'static str),
    /// The least of texts that are equal without their last spaces. That is the same if they are `CHAR`s.
    LeastPadded,
    /// In no way.
    Lost,
}

/// It leaves out the columns that are the [`Merge::Same`].
#[derive(Debug, Clone, Default)]
pub struct Merges(BTreeMap<Col, Merge>);

impl Merge {
    /// Of an aggregate call over a part of its group. If `parts_values`, no value of its argument is in two parts.
    pub fn of_call(call: &AggregateFunction, parts_values: bool) -> Merge {
        let is_additive = !call.params.distinct || parts_values;
        match call.func.name() {
            "count" if is_additive => Merge::Sum { is_never_null: true },
            "sum" if is_additive => Merge::Sum { is_never_null: false },
            "bit_xor" if is_additive => Merge::By("bit_xor"),
            // A piece with no row has NULL, which `first_value` would take.
            "first_value" | "any_value" => Merge::Lost,
            name => IDEMPOTENT.into_iter().find(|it| *it == name).map_or(Merge::Lost, Merge::By),
        }
    }

    /// Where each piece is paired with several of another row.
    pub fn repeated(self) -> Merge {
        if matches!(self, Merge::Sum { .. } | Merge::By("bit_xor")) { Merge::Lost } else { self }
    }

    /// Of a column that has pieces of both kinds.
    pub fn united(self, other: Merge) -> Merge {
        match (self, other) {
            (Merge::Sum { is_never_null: a }, Merge::Sum { is_never_null: b }) => {
                Merge::Sum { is_never_null: a && b }
            }
            _ if self == other => self,
            _ => Merge::Lost,
        }
    }
}

impl Merges {
    pub fn get(&self, column: Col) -> Merge {
        self.0.get(&column).copied().unwrap_or(Merge::Same)
    }

    pub fn set(&mut self, column: Col, merge: Merge) {
        match merge {
            Merge::Same => self.0.remove(&column),
            _ => self.0.insert(column, merge),
        };
    }

    pub fn iter(&self) -> impl Iterator<Item = (Col, Merge)> {
        self.0.iter().map(|(column, merge)| (*column, *merge))
    }

    pub fn are_same(&self, columns: impl IntoIterator<Item = Col>) -> bool {
        columns.into_iter().all(|column| !self.0.contains_key(&column))
    }

    fn is_same(&self, value: &Expr) -> bool {
        !value.is_volatile() && self.are_same(Col::used_by([value]))
    }

    /// Of a value that is computed for each piece.
    pub fn of_value(&self, value: &Expr, chars: &ColSet, columns: &Columns) -> Merge {
        let of = |value: &Expr| berth_sql::with_room(|| self.of_value(value, chars, columns));
        let (never_null, nullable) =
            (Merge::Sum { is_never_null: true }, Merge::Sum { is_never_null: false });
        let is_sum = |value: &Expr| matches!(of(value), Merge::Sum { .. });
        // A sum of floats is rounded in any case.
        let is_float = |value: &Expr| columns.kind_of(value).is_some_and(|kind| kind.is_floating());
        match bare(value, columns) {
            value if self.is_same(value) => Merge::Same,
            value if let Some(column) = Col::of(value) => self.get(column),
            value if or_zero(value, columns).is_some_and(is_sum) => never_null,
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                // A NULL in one piece would take the other term with it.
                ("+" | "-", [a, b]) if of(a) == never_null && of(b) == never_null => never_null,
                ("*", [a, b]) if self.is_same(a) && is_sum(b) || self.is_same(b) && is_sum(a) => nullable,
                ("negate", [a]) if is_sum(a) => of(a),
                (name, [a, to]) if name == CAST.name && is_float(to) && is_sum(a) => of(a),
                ("pad_chars", [a, _]) if matches!(of(a), Merge::By(_) | Merge::LeastPadded) => of(a),
                ("rtrim", [a]) if Col::of(a).is_some_and(|column| chars.contains(&column)) => of(a),
                _ => Merge::Lost,
            },
            value @ Expr::Cast(cast) if is_float(value) && is_sum(&cast.expr) => of(&cast.expr),
            Expr::Case(Case { expr, when_then_expr: arms, else_expr }) => {
                let mut tests = expr.iter().chain(arms.iter().map(|(when, _)| when));
                let mut results = arms.iter().map(|(_, then)| then).chain(else_expr);
                let is_nothing = |it: &Expr| is_zero(it) || it.as_literal().is_some_and(|it| it.is_null());
                match tests.all(|test| self.is_same(test)) && results.all(|it| is_nothing(it) || is_sum(it)) {
                    true => nullable,
                    false => Merge::Lost,
                }
            }
            _ => Merge::Lost,
        }
    }

    /// Whether the call gives the same over all the pieces of some rows as over those rows.
    pub fn are_merged_by(&self, call: &AggregateFunction, chars: &ColSet, columns: &Columns) -> bool {
        let (name, params) = (call.func.name(), &call.params);
        let mut others =
            params.filter.as_deref().into_iter().chain(params.order_by.iter().map(|key| &key.expr));
        others.all(|value| self.is_same(value))
            && match &params.args[..] {
                all if all.iter().all(|value| self.is_same(value)) => {
                    params.distinct || IDEMPOTENT.contains(&name)
                }
                [value] => match self.of_value(value, chars, columns) {
                    Merge::Sum { .. } => name == "sum" && !params.distinct,
                    Merge::By(own) => name == own && (!params.distinct || IDEMPOTENT.contains(&name)),
                    Merge::LeastPadded => name == "min",
                    Merge::Same | Merge::Lost => false,
                },
                _ => false,
            }
    }
}

/// The `x` of `coalesce(x, 0)`.
fn or_zero<'e>(value: &'e Expr, columns: &Columns) -> Option<&'e Expr> {
    match value {
        Expr::ScalarFunction(call) if let ("coalesce", [value, zero]) = (call.name(), &call.args[..]) => {
            is_zero(zero).then_some(value)
        }
        Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(zero) })
            if let [(test, value)] = &when_then_expr[..]
                && let Expr::IsNotNull(tested) = &**test =>
        {
            (bare(tested, columns) == bare(value, columns) && is_zero(zero)).then_some(value)
        }
        _ => None,
    }
}
