//! The hidden calls that let deleted rows be taken out of a summary again.
//!
//! | After subtracting | It takes |
//! |---|---|
//! | is the group still there? | `count(*)` |
//! | is `sum(x)` NULL? | `count(x)` |
//! | has a sum of floats lost its digits? | `max(abs(x))` and `count(*)`, as they were at first |

use arrow::datatypes::DataType;
use berth_exec::{Correction, Subtraction};
use berth_sql::functions::number::casts::under_to_numeric;
use berth_sql::session::SESSION;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, lit};

use super::Path;
use crate::rollups::matching::is_same;
use crate::rollups::rollup::Function;
use crate::tree::{Col, Columns};

type Calls = Vec<(Expr, Subtraction)>;

impl Path<'_> {
    /// Adds the hidden ones to `calls`. `None` if one of those can never be corrected.
    pub fn correction(&self, calls: &mut Vec<Expr>, columns: &Columns) -> Option<Correction> {
        let mut all = Vec::from_iter(calls.iter().map(|call| (call.clone(), Subtraction::Count)));
        let rows = count(&mut all, lit(1i64), None);
        for (at, call) in calls.iter().enumerate() {
            all[at].1 = match call {
                Expr::AggregateFunction(call) if !call.params.distinct => {
                    self.subtraction(call, &mut all, columns)?
                }
                _ => return None,
            };
        }
        let (all, subtractions) = all.into_iter().unzip();
        *calls = all;
        Some(Correction { rows, calls: subtractions })
    }

    fn subtraction(
        &self,
        call: &AggregateFunction,
        all: &mut Calls,
        columns: &Columns,
    ) -> Option<Subtraction> {
        let term = match (call.func.name(), &call.params.args[..]) {
            ("count", _) => return Some(Subtraction::Count),
            ("counts_by_value", _) => return Some(Subtraction::CountsByValue),
            ("key_bitmap", [key]) if self.has_each_once(Col::of(key)?, columns) => {
                return Some(Subtraction::UniqueKeys);
            }
            ("min" | "max" | "bool_and" | "bool_or", _) => return Some(Subtraction::Extreme),
            ("sum" | "avg", [term]) => term,
            _ => return None,
        };
        // A sum of other numerics has the greatest scale of its terms, which may be that of a deleted one.
        let term = under_to_numeric(term).unwrap_or(term);
        let (kind, filter) = (columns.kind_of(term).filter(|kind| kind.is_numeric())?, &call.params.filter);
        let counted = if self.is_never_null(term) { lit(1i64) } else { columns.unwidened(term).clone() };
        let terms = count(all, counted, filter.clone());
        if !kind.is_floating() {
            return Some(Subtraction::Sum { terms, bounds: None });
        }
        // These two are never corrected, and so cannot be among the query's own calls.
        let size =
            SESSION.scalar_functions()["abs"].call(vec![columns.cast(term.clone(), &DataType::Float64)]);
        let bounds = [(Function::Max, size), (Function::Count, lit(1i64))].map(|(function, argument)| {
            all.push((filtered(function, argument, filter.clone()), Subtraction::Bound));
            all.len() - 1
        });
        Some(Subtraction::Sum { terms, bounds: Some(bounds) })
    }

    fn has_each_once(&self, key: Col, columns: &Columns) -> bool {
        self.above.last().map_or(self.leaf, |(node, _)| node).is_unique_by(&[key].into(), columns)
    }

    /// It may say no where it could say yes. No join on the path extends the scan's rows with NULLs.
    fn is_never_null(&self, value: &Expr) -> bool {
        match value {
            Expr::Literal(constant, _) => !constant.is_null(),
            Expr::Column(_) => self.scan.columns.iter().any(|(column, position)| {
                Col::of(value) == Some(*column) && !self.scan.state.table.columns[*position].nullable
            }),
            Expr::Cast(cast) => self.is_never_null(&cast.expr),
            Expr::BinaryExpr(pair) if pair.op.is_numerical_operators() => {
                self.is_never_null(&pair.left) && self.is_never_null(&pair.right)
            }
            Expr::ScalarFunction(call) if ["+", "-", "*", "/"].contains(&call.name()) => {
                call.args.iter().all(|operand| self.is_never_null(operand))
            }
            Expr::Case(case) if let Some(otherwise) = &case.else_expr => case
                .when_then_expr
                .iter()
                .map(|(_, then)| then)
                .chain([otherwise])
                .all(|it| self.is_never_null(it)),
            _ => false,
        }
    }
}

/// The position of such a count among `all`, to which it is added if it is new.
fn count(all: &mut Calls, argument: Expr, filter: Option<Box<Expr>>) -> usize {
    let call = filtered(Function::Count, argument, filter);
    let known =
        all.iter().position(|(known, how)| matches!(how, Subtraction::Count) && is_same(known, &call));
    known.unwrap_or_else(|| {
        all.push((call, Subtraction::Count));
        all.len() - 1
    })
}

fn filtered(function: Function, argument: Expr, filter: Option<Box<Expr>>) -> Expr {
    let mut call = function.call(argument);
    if let Expr::AggregateFunction(call) = &mut call {
        call.params.filter = filter;
    }
    call
}
