//! A running count, or a running sum of integers or decimals, where DataFusion would make a scalar for each row.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, NullBufferBuilder};
use arrow::datatypes::{ArrowNativeTypeOp, DataType, Decimal128Type, Int64Type};
use arrow::error::ArrowError;
use datafusion::error::Result;

use super::call::Running;

/// Follows one call through rows, which may come in many batches.
pub(super) struct Totals<'a> {
    call: &'a Running,
    kind: &'a DataType,
    /// `None` for the sum of no values.
    total: Option<i128>,
    /// The rows whose frames have not ended.
    open_rows: usize,
    values: Vec<i128>,
    nulls: NullBufferBuilder,
}

impl<'a> Totals<'a> {
    pub fn new(call: &'a Running, kind: &'a DataType) -> Totals<'a> {
        let total = call.counts.then_some(0);
        Totals { call, kind, total, open_rows: 0, values: Vec::new(), nulls: NullBufferBuilder::new(0) }
    }

    /// What each row adds.
    pub fn terms(&self, values: &ArrayRef) -> Decimal128Array {
        match values.as_primitive_opt::<Int64Type>() {
            _ if self.call.counts => {
                Decimal128Array::new(vec![1; values.len()].into(), values.logical_nulls())
            }
            Some(integers) => integers.unary(i128::from),
            None => values.as_primitive::<Decimal128Type>().clone(),
        }
    }

    pub fn start_partition(&mut self) {
        self.total = self.call.counts.then_some(0);
    }

    /// Takes more `rows` of the present set of peers.
    #[inline]
    pub fn push(&mut self, terms: &Decimal128Array, rows: Range<usize>) -> Result<()> {
        for row in rows {
            if terms.is_valid(row) {
                self.total = Some(self.total.unwrap_or(0).add_checked(terms.value(row))?);
            }
            self.open_rows += 1;
            if !self.call.has_peers {
                self.end_peers();
            }
        }
        Ok(())
    }

    #[inline]
    pub fn end_peers(&mut self) {
        let rows = std::mem::take(&mut self.open_rows);
        self.values.resize(self.values.len() + rows, self.total.unwrap_or(0));
        if self.total.is_some() {
            self.nulls.append_n_non_nulls(rows)
        } else {
            self.nulls.append_n_nulls(rows)
        }
    }

    /// What the values of the open rows will take.
    pub fn bytes(&self) -> usize {
        self.open_rows * 2 * size_of::<i128>()
    }

    /// The values that have become known since the last call.
    pub fn take(&mut self) -> Result<ArrayRef> {
        let totals = Decimal128Array::new(std::mem::take(&mut self.values).into(), self.nulls.finish());
        if let DataType::Decimal128(precision, _) = self.kind {
            totals.validate_decimal_precision(*precision)?;
            return Ok(Arc::new(totals.with_data_type(self.kind.clone())));
        }
        let overflow = |_| ArrowError::ArithmeticOverflow(format!("a sum does not fit in {}", self.kind));
        Ok(Arc::new(totals.try_unary::<_, Int64Type, _>(|total| i64::try_from(total).map_err(overflow))?))
    }
}
