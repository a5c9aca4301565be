//! One call of a window function, and which way it is computed.

use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use berth_sql::bounds::windows::charged;
use datafusion::error::Result;
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, WindowExpr};
use datafusion::physical_plan::windows::create_window_expr;
use datafusion::scalar::ScalarValue;

use crate::encoding::Functions;
use crate::operators::{Expr, decode_all, sort_expr};
use crate::steps::{SortKey, WindowCall};

/// A `lag` begins with so many NULLs, all at once.
const SHIFT_ROWS_MAX: i64 = 1 << 16;

pub(super) struct Call {
    /// DataFusion's, which can compute any call, row by row.
    pub function: Arc<dyn WindowExpr>,
    pub method: Method,
    pub kind: DataType,
    /// Its frame ends at `n PRECEDING` in a RANGE. DataFusion takes that to lie before the row, but for a key of NULL, NaN
    /// or infinity it is the row's last peer.
    pub may_end_with_peers: bool,
}

pub(super) enum Method {
    /// It depends only on where a row and its peers are in their partition.
    Position(Position),
    /// The value this many rows later in the partition, or NULL.
    Shift(Expr, i64),
    /// An aggregate whose frame is the whole partition.
    Total(Arc<AggregateFunctionExpr>),
    Running(Running),
    RowByRow,
}

/// A sum or a count from the start of the partition to the row.
pub(super) struct Running {
    pub value: Expr,
    pub counts: bool,
    /// Whether the frame goes on to the row's last peer.
    pub has_peers: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Position {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile(u64),
}

impl Call {
    pub fn new(
        step: &WindowCall,
        order: &[SortKey],
        input: &SchemaRef,
        functions: &Functions,
    ) -> Result<Call> {
        let WindowCall { call, is_aggregate, frame } = step;
        let definition = match is_aggregate {
            true => WindowFunctionDefinition::AggregateUDF(functions.udaf(&call.function)?),
            false => WindowFunctionDefinition::WindowUDF(functions.udwf(&call.function)?),
        };
        let (arguments, frame) = (decode_all(&call.arguments, input, functions)?, Arc::new(frame.decode()?));
        let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        let may_end_with_peers = frame.units == WindowFrameUnits::Range
            && matches!(frame.end_bound, WindowFrameBound::Preceding(_));
        let is_running = frame.start_bound.is_unbounded() && frame.end_bound == WindowFrameBound::CurrentRow;
        let (has_peers, counts) = (frame.units != WindowFrameUnits::Rows, call.function == "count");
        let function = create_window_expr(
            &definition,
            call.function.clone(),
            &arguments,
            &[],
            &order.iter().map(sort_expr).collect::<Vec<_>>(),
            frame,
            input.clone(),
            call.ignores_nulls,
            call.is_distinct,
            None,
        )?;
        let kind = function.field()?.data_type().clone();
        let adds_exactly = |value: &Expr| match (value.data_type(input), &kind) {
            (Ok(DataType::Decimal128(_, own)), DataType::Decimal128(_, scale)) => own == *scale,
            (own, _) => matches!((own, &kind), (Ok(DataType::Int64), DataType::Int64)),
        };
        let method = match function.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
            Some(plain) if is_whole => Method::Total(Arc::new(plain.get_aggregate_expr().clone())),
            _ if let [value] = &arguments[..]
                && is_running
                && !call.is_distinct
                && (counts || call.function == "sum" && adds_exactly(value)) =>
            {
                Method::Running(Running { value: value.clone(), counts, has_peers })
            }
            _ if *is_aggregate => Method::RowByRow,
            _ => Method::of(&call.function, &arguments),
        };
        Ok(Call { kind, function: charged(&function, input.clone())?, method, may_end_with_peers })
    }
}

impl Method {
    fn of(name: &str, arguments: &[Expr]) -> Method {
        let shift = |value: &Expr, rows: Option<i64>| match rows
            .filter(|rows| rows.unsigned_abs() <= SHIFT_ROWS_MAX as u64)
        {
            Some(rows) => Method::Shift(value.clone(), if name == "lag" { -rows } else { rows }),
            None => Method::RowByRow,
        };
        match (name, arguments) {
            ("row_number", _) => Method::Position(Position::RowNumber),
            ("rank", _) => Method::Position(Position::Rank),
            ("dense_rank", _) => Method::Position(Position::DenseRank),
            ("percent_rank", _) => Method::Position(Position::PercentRank),
            ("cume_dist", _) => Method::Position(Position::CumeDist),
            ("ntile", [tiles]) if let Some(tiles @ 1..) = integer(tiles) => {
                Method::Position(Position::Ntile(tiles as u64))
            }
            ("lag" | "lead", [value]) => shift(value, Some(1)),
            ("lag" | "lead", [value, rows]) => shift(value, integer(rows)),
            _ => Method::RowByRow,
        }
    }
}

fn integer(constant: &Expr) -> Option<i64> {
    match constant.downcast_ref::<Literal>()?.value() {
        ScalarValue::Int32(number) => number.map(i64::from),
        ScalarValue::Int64(number) => *number,
        _ => None,
    }
}
