//! An ASOF JOIN as a range join. Each right row holds until the next one of its key:
//!
//! ```text
//!  s ASOF JOIN r ON s.k = r.k AND s.t >= r.t
//!
//!  s JOIN (SELECT *, lead(t) OVER (PARTITION BY k ORDER BY t) AS next FROM r) r
//!      ON s.k = r.k AND s.t >= r.t AND (s.t < next OR next IS NULL)
//! ```
//!
//! Of right rows that tie, all but one hold for no time. No later step need know of the join's origin, and the
//! executor finds each row's interval by a sorted lookup.

use std::sync::Arc;

use berth_sql::error::wrap;
use berth_sql::rewrite::has_call;
use berth_sql::session::SESSION;
use berth_types::Code;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprFunctionExt, LogicalPlan, Operator, Window, WindowFrame, binary_expr, ident,
};

use super::{Lowerer, filtered};

impl Lowerer<'_> {
    /// The right side and the condition of the plain join.
    pub(super) fn as_range_join(
        &mut self,
        left: &DFSchema,
        right: LogicalPlan,
        condition: Option<Expr>,
    ) -> Result<(LogicalPlan, Option<Expr>)> {
        use Operator::*;
        let reads = |value: &Expr, side: &DFSchema| value.column_refs().iter().any(|it| side.has_column(it));
        let sides = |value: &Expr| [reads(value, left), reads(value, right.schema())];
        let (mut kept, mut of_right, mut keys, mut orders) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for term in condition.into_iter().flat_map(split_conjunction_owned) {
            if term.is_volatile() || has_subquery(&term)? {
                let message =
                    "not supported: a subquery or a volatile function in the condition of an ASOF JOIN";
                return Err(wrap(Code::Unsupported.error(message)));
            }
            let term = match term {
                Expr::Not(ref test)
                    if let Expr::BinaryExpr(test @ BinaryExpr { op: IsDistinctFrom, .. }) = &**test =>
                {
                    Expr::BinaryExpr(BinaryExpr { op: IsNotDistinctFrom, ..test.clone() })
                }
                other => other,
            };
            match (sides(&term), &term) {
                ([false, true], _) => {
                    of_right.push(term);
                    continue;
                }
                ([true, true], Expr::BinaryExpr(BinaryExpr { left: a, op, right: b })) => {
                    let (own, operator, other) = match (sides(a), sides(b)) {
                        ([true, false], [false, true]) => (a, Some(*op), b),
                        ([false, true], [true, false]) => (b, op.swap(), a),
                        _ => (a, None, b),
                    };
                    match operator {
                        Some(Eq | IsNotDistinctFrom) => keys.push(*other.clone()),
                        Some(operator @ (Lt | LtEq | Gt | GtEq)) => {
                            orders.push((*own.clone(), operator, *other.clone()))
                        }
                        _ => return misshapen(),
                    }
                }
                ([true, true], _) => return misshapen(),
                _ => {}
            }
            kept.push(term);
        }
        let Ok([(own, operator, other)]) = <[_; 1]>::try_from(orders) else { return misshapen() };
        let order = vec![other.clone().sort(matches!(operator, Gt | GtEq), false)];
        let next = SESSION.window_functions()["lead"].call(vec![other]).partition_by(keys).order_by(order);
        let name = self.new_name("next");
        let next = next.window_frame(WindowFrame::new(None)).build()?.alias(&name);
        let right = Window::try_new(vec![next], Arc::new(filtered(right, conjunction(of_right))?))?;
        let misses_next = binary_expr(own, operator.negate().expect("it is a comparison"), ident(&name));
        kept.push(misses_next.or(ident(name).is_null()));
        Ok((LogicalPlan::Window(right), conjunction(kept)))
    }
}

fn has_subquery(term: &Expr) -> Result<bool> {
    let is_one =
        |part: &Expr| Ok(matches!(part, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_)));
    Ok(has_call(term) || term.exists(is_one)?)
}

fn misshapen<T>() -> Result<T> {
    let message = "an ASOF JOIN must compare its two sides by exactly one of <, <=, > and >=, and otherwise only for equality";
    Err(wrap(Code::Syntax.error(message)))
}
