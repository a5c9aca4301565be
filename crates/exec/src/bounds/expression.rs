//! Expressions that are no calls of functions, and can still take much memory:
//!
//! - a constant that is copied to every row, such as `repeat('x', 1000000)` in a select list,
//! - a CASE or a cast that copies text or arrays, of which a statement may have thousands,
//! - thousands of arguments or columns, which are all computed before any is used.

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_empty_array};
use arrow::datatypes::{DataType, FieldRef, Schema};
use berth_sql::bounds::RESULT_BYTES_MAX;
use berth_sql::bounds::{meter, sizes};
use berth_sql::error::wrap;
use berth_types::Code;
use datafusion::error::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::scalar::ScalarValue;
use datafusion_proto::protobuf::physical_expr_node::ExprType;

/// A batch of these is as small as one of ordinary text. DataFusion needs some arguments to be plain literals, such
/// as the separator of `string_agg`, whose memory it does not count. So this limits those as well.
pub(crate) const SHORT_BYTES_MAX: usize = 128;
/// So many columns of a batch need no reservation.
const FEW_VALUES_MAX: usize = 32;

#[derive(Debug, PartialEq, Eq, Hash)]
struct Charged {
    expr: [Arc<dyn PhysicalExpr>; 1],
    is_broadcast: bool,
    copies: bool,
    arguments: usize,
}

/// Whether an expression of this kind uses a constant operand as it is, or has a bound that counts the copies.
pub(crate) fn takes_constants(kind: &ExprType) -> bool {
    match kind {
        ExprType::BinaryExpr(binary) => {
            ["Eq", "NotEq", "Lt", "LtEq", "Gt", "GtEq"].contains(&binary.op.as_str())
        }
        ExprType::ScalarUdf(_) | ExprType::LikeExpr(_) | ExprType::Cast(_) | ExprType::TryCast(_) => true,
        _ => false,
    }
}

/// An `is_operand` is one of an expression that [`takes_constants`].
pub(crate) fn charged(
    expr: Arc<dyn PhysicalExpr>,
    kind: &ExprType,
    is_operand: bool,
    schema: &Schema,
) -> Arc<dyn PhysicalExpr> {
    let has_type = |test: fn(&DataType) -> bool| expr.data_type(schema).is_ok_and(|kind| test(&kind));
    let is_broadcast = !is_operand
        && match kind {
            ExprType::Column(_) | ExprType::BinaryExpr(_) => false,
            _ if let Some(literal) = expr.downcast_ref::<Literal>() => {
                sizes::scalar_bytes(literal.value()) > SHORT_BYTES_MAX
            }
            _ => collect_columns(&expr).is_empty() && has_type(|kind| !sizes::is_fixed(kind)),
        };
    let copies = matches!(kind, ExprType::Case(_) | ExprType::Cast(_) | ExprType::TryCast(_))
        && has_type(|kind| !sizes::is_fixed(kind));
    let arguments = if let ExprType::ScalarUdf(call) = kind { call.args.len() } else { 0 };
    match is_broadcast || copies || arguments > FEW_VALUES_MAX {
        true => Arc::new(Charged { expr: [expr], is_broadcast, copies, arguments }),
        false => expr,
    }
}

/// What `expr` charges for, or `expr` itself.
pub(crate) fn uncharged(expr: &Arc<dyn PhysicalExpr>) -> &Arc<dyn PhysicalExpr> {
    expr.downcast_ref::<Charged>().map_or(expr, |charged| &charged.expr[0])
}

/// Asks for room for so many computed columns. It is theirs as long as what this gives is kept.
pub(crate) fn room_for(values: usize, rows: usize) -> Result<Option<ArrayRef>> {
    if values <= FEW_VALUES_MAX {
        return Ok(None);
    }
    let room = new_empty_array(&DataType::Null);
    meter::hold(Some(&room), values * rows.saturating_sub(1) * sizes::SLOT_BYTES, 0)?;
    Ok(Some(room))
}

fn broadcast(value: &ScalarValue, rows: usize) -> Result<ArrayRef> {
    let bytes = sizes::scalar_bytes(value) * rows;
    if bytes > RESULT_BYTES_MAX {
        return Err(wrap(Code::OutOfMemory.error("a constant is too large to repeat for every row")));
    }
    // Its reader may copy it in turn.
    meter::admit(3 * bytes, bytes as f64)?;
    let copies = value.to_array_of_size(rows)?;
    meter::hold(Some(&copies), bytes, 0).map(|()| copies)
}

impl PhysicalExpr for Charged {
    fn evaluate(&self, rows: &RecordBatch) -> Result<ColumnarValue> {
        let _room = room_for(self.arguments, rows.num_rows())?;
        match self.expr[0].evaluate(rows)? {
            ColumnarValue::Scalar(value)
                if self.is_broadcast
                    && rows.num_rows() > 1
                    && sizes::scalar_bytes(&value) > SHORT_BYTES_MAX =>
            {
                Ok(broadcast(&value, rows.num_rows())?.into())
            }
            ColumnarValue::Array(values) if self.copies => {
                let bytes = sizes::all_bytes(&values);
                meter::admit(0, bytes as f64)?;
                meter::hold(Some(&values), bytes, bytes).map(|()| values.into())
            }
            other => Ok(other),
        }
    }

    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.expr[0].return_field(schema)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        vec![&self.expr[0]]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(Charged { expr: [children.swap_remove(0)], ..*self }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.expr[0].fmt_sql(f)
    }
}

impl fmt::Display for Charged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.expr[0].fmt(f)
    }
}
