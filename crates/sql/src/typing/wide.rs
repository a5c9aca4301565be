//! Operations on plain numerics, once their operands have their final types.

use arrow::datatypes::DataType;
use berth_types::NUMERIC;
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast};

use crate::functions::number::arithmetic::Arithmetic;
use crate::functions::number::arithmetic::wide;
use crate::functions::text::reading::{STORED, is_huge};

/// Runs before coercion. Returns whether `expr` has changed.
pub(super) fn in_expression(expr: &mut Expr, schema: &DFSchema) -> Result<bool> {
    match expr {
        // Arrow would give these other types, and the binder did not know that of a CASE or a UNION.
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Operator::Multiply | Operator::Divide | Operator::Modulo),
            right,
        }) if wide::meet(&[left.get_type(schema)?, right.get_type(schema)?]) => {
            let operation = Arithmetic::of(*op).expect("it is arithmetic");
            *expr = operation.call(vec![std::mem::take(left), std::mem::take(right)]);
            Ok(true)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::NotEq, right }) => {
            Ok(as_stored(vec![left, right], schema))
        }
        Expr::InList(test) => {
            Ok(as_stored(test.list.iter_mut().chain([test.expr.as_mut()]).collect(), schema))
        }
        _ => Ok(false),
    }
}

/// Equal numerics are stored as the same text, by which a scan can skip and a join finds its buckets.
fn as_stored(peers: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let has_type =
        |peer: &Expr, test: fn(&DataType) -> bool| peer.get_type(schema).is_ok_and(|kind| test(&kind));
    let is_stored = |peer: &Expr| {
        matches!(peer, Expr::ScalarFunction(call) if call.name() == STORED.name)
            && has_type(peer, wide::is_wide)
    };
    let is_constant = |peer: &Expr| {
        !peer.any_column_refs()
            && !is_huge(peer)
            && has_type(peer, |kind| kind.is_integer() || kind.is_decimal() || kind.is_null())
    };
    if !peers.iter().any(|peer| is_stored(peer))
        || !peers.iter().all(|peer| is_stored(peer) || is_constant(peer))
    {
        return false;
    }
    for peer in peers {
        *peer = match (is_stored(peer), std::mem::take(peer)) {
            (true, Expr::ScalarFunction(mut call)) => call.args.swap_remove(0),
            (_, constant) => cast(cast(constant, NUMERIC), DataType::Utf8View),
        };
    }
    true
}
