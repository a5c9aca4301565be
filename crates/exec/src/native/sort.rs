//! The native sort and top N. It sorts a small input in one call, and gives a larger one to DataFusion's sort,
//! which can spill.
//!
//! A top N sorts whenever it has 2N rows, and keeps the best N. The first sort key of the last of those is the
//! *cutoff*, and later rows that sort after it are dropped on arrival. If that key is an integer, date or timestamp
//! column, the cutoff is also pushed down as a runtime filter, which tightens while the scan runs.
//!
//! ```text
//!  ORDER BY x LIMIT 2     batch 7 3 9 5   keeps 3 5, and the cutoff is 5
//!                         batch 8 5 1     drops 8
//! ```
//!
//! Invariant: a row is dropped only if N others sort no later. One that ties with the cutoff stays, because its
//! further keys may win.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, Scalar};
use arrow::compute::kernels::cmp::{gt_eq, lt_eq};
use arrow::compute::{
    SortOptions, concat_batches, filter_record_batch, is_null, lexsort_to_indices, or_kleene,
    take_record_batch,
};
use arrow::datatypes::SchemaRef;
use berth_types::{Cutoff, RuntimeFilter, Test, batch_bytes};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::scalar::ScalarValue;
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::{PhysicalExprNode, SortExecNode};
use futures::{StreamExt, TryStreamExt, stream};

use super::{BatchStream, Operator, Run, column_of, compacted, decode, evaluate, fall_back, whole_number};
use crate::bounds::repetition::sort_in_portions;

/// A few milliseconds' work, so it need not yield.
const ROWS_MAX: usize = 32 << 10;
/// Even a few rows go to DataFusion's sort if their values are large.
const BYTES_MAX: usize = 4 << 20;

struct Sort {
    input: Arc<dyn Operator>,
    keys: LexOrdering,
    fetch: Option<usize>,
}

pub(super) fn compile(node: &SortExecNode, input: Arc<dyn Operator>) -> Option<Arc<dyn Operator>> {
    let key = |key: &PhysicalExprNode| {
        let ExprType::Sort(key) = key.expr_type.as_ref()? else { return None };
        let options = SortOptions { descending: !key.asc, nulls_first: key.nulls_first };
        Some(PhysicalSortExpr::new(decode(key.expr.as_ref()?, input.schema())?, options))
    };
    let keys = LexOrdering::new(node.expr.iter().map(key).collect::<Option<Vec<_>>>()?)?;
    Some(Arc::new(Sort { input, keys, fetch: usize::try_from(node.fetch).ok() }))
}

impl Operator for Sort {
    fn schema(&self) -> &SchemaRef {
        self.input.schema()
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        stream::once(self.sort(run.clone())).try_flatten().boxed()
    }
}

impl Sort {
    async fn sort(self: Arc<Self>, run: Run) -> Result<BatchStream> {
        let (cutoff, first) = (Arc::new(Cutoff::default()), self.keys.first());
        let column = column_of(&first.expr, self.schema()).filter(|_| self.fetch.is_some());
        let runtime_filter =
            column.map(|column| RuntimeFilter { column, test: Test::Cutoff(cutoff.clone()) });
        let mut input = self.input.clone().start(&run, Vec::from_iter(runtime_filter));
        let reservation = MemoryConsumer::new("sort").register(&run.runtime.memory_pool);
        let (mut buffered, mut count, mut to_beat) = (Vec::new(), 0, None);
        while let Some(mut rows) = input.try_next().await? {
            if let Some(last) = &to_beat {
                rows = self.no_later_than(last, &rows)?;
            }
            count += rows.num_rows();
            if let Some(fetch @ 1..) = self.fetch.filter(|fetch| count / 2 >= *fetch) {
                buffered.push(rows);
                (rows, count) = (self.sort_few(&std::mem::take(&mut buffered))?, fetch);
                reservation.free();
                to_beat = self.last_key(&rows, &cutoff)?;
            }
            if rows.num_rows() == 0 {
                continue;
            }
            let rows = compacted(self.schema(), &rows)?;
            // Three copies: as they came, concatenated, and sorted.
            let fits =
                reservation.try_grow(3 * batch_bytes(&rows)).is_ok() && reservation.size() <= 3 * BYTES_MAX;
            buffered.push(rows);
            if !fits || count > ROWS_MAX {
                let rows = stream::iter(buffered).map(Ok).chain(input).boxed();
                let sort =
                    |input| sort_in_portions(&SortExec::new(self.keys.clone(), input).with_fetch(self.fetch));
                return fall_back(&self.input, rows, &run, sort);
            }
        }
        let sorted = (count > 0 && self.fetch != Some(0)).then(|| self.sort_few(&buffered));
        Ok(stream::iter(sorted).boxed())
    }

    /// The first key of the last of the `best` rows, if others can be compared with it. It also goes into `cutoff`.
    fn last_key(&self, best: &RecordBatch, cutoff: &Cutoff) -> Result<Option<Scalar<ArrayRef>>> {
        let PhysicalSortExpr { expr, options } = self.keys.first();
        let key = evaluate(expr, &best.slice(best.num_rows() - 1, 1))?;
        if key.is_null(0) || !(key.data_type().is_primitive() || key.data_type().is_string()) {
            return Ok(None);
        }
        match whole_number(&ScalarValue::try_from_array(&key, 0)?) {
            Some(last) if options.descending => cutoff.narrow(last..=i64::MAX),
            Some(last) => cutoff.narrow(i64::MIN..=last),
            None => {}
        }
        Ok(Some(Scalar::new(key)))
    }

    fn no_later_than(&self, last: &Scalar<ArrayRef>, rows: &RecordBatch) -> Result<RecordBatch> {
        let PhysicalSortExpr { expr, options } = self.keys.first();
        let keys = evaluate(expr, rows)?;
        let mut wanted = if options.descending { gt_eq(&keys, last)? } else { lt_eq(&keys, last)? };
        if options.nulls_first && keys.null_count() > 0 {
            wanted = or_kleene(&wanted, &is_null(&keys)?)?;
        }
        Ok(filter_record_batch(rows, &wanted)?)
    }

    fn sort_few(&self, buffered: &[RecordBatch]) -> Result<RecordBatch> {
        let rows = concat_batches(self.schema(), buffered)?;
        let keys =
            self.keys.iter().map(|key| key.evaluate_to_sort_column(&rows)).collect::<Result<Vec<_>>>()?;
        Ok(take_record_batch(&rows, &lexsort_to_indices(&keys, self.fetch)?)?)
    }
}
