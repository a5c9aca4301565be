//! *Ids*: a bucketed table's columns of integers, never NULL, of which each value has only a few rows.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::DataType;
use berth_types::Layout;
use datafusion::common::internal_err;
use datafusion::logical_expr::{AggregateUDF, Expr, Volatility, create_udaf};

use super::{Aggregate, Col, Columns, Node, Op, Scan, Side};

const ROWS_FOR_EACH_ID_MAX: u64 = 32;

/// Only a name. The test must know where each partition ends, and so has an operator of its own.
static LOCALITY: LazyLock<AggregateUDF> = LazyLock::new(|| {
    let accumulator = Arc::new(|_: datafusion::logical_expr::function::AccumulatorArgs| {
        internal_err!("the test of locality has no accumulator")
    });
    create_udaf(
        "locality",
        vec![],
        DataType::Boolean.into(),
        Volatility::Immutable,
        accumulator,
        Arc::default(),
    )
});

impl Node {
    /// If `column` has the values of an id: the scan that they come from, and their position in its batches.
    pub fn source_of_id(&self, column: Col, columns: &Columns) -> Option<(&Scan, usize)> {
        let side = self.inputs.iter().position(|input| input.output.contains(&column));
        match &self.op {
            Op::Scan(scan) if scan.view.is_none() && scan.state.table.layout != Layout::Replicated => {
                let at = scan.columns.iter().position(|(own, _)| *own == column)?;
                let (position, state) = (scan.columns[at].1, &scan.state);
                let distinct = state.columns.get(position)?.distinct;
                (columns.kind(column).is_integer()
                    && !state.table.columns[position].nullable
                    && distinct.saturating_mul(ROWS_FOR_EACH_ID_MAX) > state.rows)
                    .then_some((scan, at))
            }
            Op::Compute(values) if let Some((_, value)) = values.iter().find(|(own, _)| *own == column) => {
                self.inputs[0].source_of_id(columns.unchanged(value)?, columns)
            }
            Op::Filter(_) | Op::Compute(_) => self.inputs[side?].source_of_id(column, columns),
            Op::Join(join) if join.gives_side(side?) && !Side::of(join.kind)[side?].null_extended => {
                self.inputs[side?].source_of_id(column, columns)
            }
            _ => None,
        }
    }
}

impl Aggregate {
    /// Either stage of [`berth_exec::Plan::test_locality`].
    pub fn test_of_locality(tested: Col, result: Col) -> Aggregate {
        Aggregate::new(vec![], vec![(result, LOCALITY.call(vec![tested.expr()]))])
    }

    pub fn tests_locality(&self) -> bool {
        matches!(&self.calls[..], [(_, Expr::AggregateFunction(call))] if call.func.name() == LOCALITY.name())
    }
}
