//! Integer keys as [bitmaps](berth_sql::functions::aggregate::key_bitmaps), one for each block of neighbours.

use berth_sql::functions::aggregate::key_bitmaps::{BLOCK_BITS, HAS_KEY};
use berth_sql::functions::number::bits::SHIFT_RIGHT;
use datafusion::logical_expr::{Expr, lit};

use super::Col;

pub fn block(key: Col) -> Expr {
    SHIFT_RIGHT.call(vec![key.expr(), lit(BLOCK_BITS as i32)])
}

/// `bitmap` is that of the key's block.
pub fn has_key(bitmap: Col, key: Col) -> Expr {
    HAS_KEY.call(vec![bitmap.expr(), key.expr()])
}
