//! Sorts a few thousand rows in one call, and hands more over to DataFusion's sort, which can spill.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{SortOptions, concat_batches, lexsort_to_indices, take_record_batch};
use arrow::datatypes::SchemaRef;
use berth_plan::Sieve;
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::{PhysicalExprNode, SortExecNode};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Flow, Run, Step, batch, decode, hand_over, without_slack};
use crate::meter::own_bytes;

/// A few milliseconds' work, so it need not yield.
const ROWS_MAX: usize = 32 << 10;
/// Few rows are not small if their values are large.
const BYTES_MAX: usize = 4 << 20;

struct Sort {
    input: Arc<dyn Step>,
    keys: LexOrdering,
    fetch: Option<usize>,
}

pub(super) fn compile(node: &SortExecNode, input: Arc<dyn Step>) -> Option<Arc<dyn Step>> {
    let key = |key: &PhysicalExprNode| {
        let ExprType::Sort(key) = key.expr_type.as_ref()? else { return None };
        let options = SortOptions { descending: !key.asc, nulls_first: key.nulls_first };
        Some(PhysicalSortExpr::new(decode(key.expr.as_ref()?, input.schema())?, options))
    };
    let keys = LexOrdering::new(node.expr.iter().map(key).collect::<Option<Vec<_>>>()?)?;
    Some(Arc::new(Sort { input, keys, fetch: usize::try_from(node.fetch).ok() }))
}

impl Step for Sort {
    fn schema(&self) -> &SchemaRef {
        self.input.schema()
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<Sieve>) -> Flow {
        stream::once(self.sort(run.clone())).try_flatten().boxed()
    }
}

impl Sort {
    async fn sort(self: Arc<Self>, run: Run) -> Result<Flow> {
        let mut input = self.input.clone().start(&run, Vec::new());
        let reservation = MemoryConsumer::new("sort").register(&run.runtime.memory_pool);
        let (mut held, mut count) = (Vec::new(), 0);
        while let Some(rows) = input.try_next().await? {
            let rows =
                batch(self.schema(), rows.columns().iter().map(without_slack).collect(), rows.num_rows())?;
            count += rows.num_rows();
            // They are held as they came, then in one piece, and then in order.
            let fits =
                reservation.try_grow(3 * own_bytes(&rows)?).is_ok() && reservation.size() <= 3 * BYTES_MAX;
            held.push(rows);
            if !fits || count > ROWS_MAX {
                let rows = stream::iter(held).map(Ok).chain(input).boxed();
                let sort =
                    |input| Ok(Arc::new(SortExec::new(self.keys.clone(), input).with_fetch(self.fetch)) as _);
                return hand_over(&self.input, rows, &run, sort);
            }
        }
        let sorted = (count > 0 && self.fetch != Some(0)).then(|| self.sort_few(&held));
        Ok(stream::iter(sorted).boxed())
    }

    fn sort_few(&self, held: &[RecordBatch]) -> Result<RecordBatch> {
        let rows = concat_batches(self.schema(), held)?;
        let keys =
            self.keys.iter().map(|key| key.evaluate_to_sort_column(&rows)).collect::<Result<Vec<_>>>()?;
        Ok(take_record_batch(&rows, &lexsort_to_indices(&keys, self.fetch)?)?)
    }
}
