//! Integer keys as bits: 64 neighbours share a *word*. A shift takes only the low six bits of its count.

use berth_sql::functions::number::bits::SHIFT_RIGHT;
use datafusion::logical_expr::{Expr, bitwise_and, lit};

use super::Col;

pub fn word(key: Col) -> Expr {
    SHIFT_RIGHT.call(vec![key.expr(), lit(i64::BITS.ilog2() as i32)])
}

/// `bitmap` is that of the key's word.
pub fn has_key(bitmap: Col, key: Col) -> Expr {
    bitwise_and(SHIFT_RIGHT.call(vec![bitmap.expr(), key.expr()]), lit(1i64)).eq(lit(1i64))
}
