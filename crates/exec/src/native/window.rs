//! Native window functions, over rows that fit in memory. Here a *partition* is that of PARTITION BY.
//!
//! Partitions are found by hashing, and only each one's own rows are sorted. Ranks, whole-partition aggregates, `lag`
//! and `lead` are then computed for all partitions at once, where DataFusion spends microseconds on each. Any other
//! function is DataFusion's, called once for each partition.
//!
//! ```text
//!  rank() OVER (PARTITION BY k ORDER BY v)
//!
//!  input (k, v)   a 5   b 2   a 3   a 5
//!  arranged       a 3   a 5   a 5 │ b 2
//!  rank           1     2     2   │ 1
//! ```
//!
//! Invariant: a partition's rows come out together and in order. The partitions themselves are in no order.
//!
//! If there are too many rows or bytes, or one partition is too large, all rows go to DataFusion's sort and window
//! instead. [`compile`] refuses calls that differ in their PARTITION BY or ORDER BY, and a function of DataFusion's
//! whose result is not of a fixed width.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::{LexicographicalComparator, concat, concat_batches, take, take_arrays};
use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_sql::bounds::windows::charged;
use berth_types::{RuntimeFilter, batch_bytes};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, WindowExpr};
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use datafusion::scalar::ScalarValue;
use datafusion_proto::protobuf::physical_window_expr_node::WindowFunction;
use datafusion_proto::protobuf::{PhysicalWindowExprNode, WindowAggExecNode};
use futures::{StreamExt, TryStreamExt, stream};

use super::groups::{Groups, rows_by_group};
use super::{
    BATCH_ROWS, BatchStream, Expr, Operator, Run, batch, compacted, decode_all, evaluate, evaluate_all,
    fall_back, morsels, renamed,
};
use crate::bounds::expansion::portions;
use crate::bounds::repetition::sort_in_portions;
use crate::codec;
use crate::quantum::pause;
use crate::window_memory::metered;

const ROWS_MAX: usize = 256 << 10;
/// A partition is sorted, and given to a function of DataFusion's, without a pause.
const PARTITION_ROWS_MAX: usize = 8 << 10;
const BYTES_MAX: usize = 32 << 20;

struct Window {
    input: Arc<dyn Operator>,
    /// They all have the same partitions and order.
    functions: Vec<Arc<dyn WindowExpr>>,
    methods: Vec<Method>,
    schema: SchemaRef,
}

enum Method {
    RowNumber,
    Rank,
    DenseRank,
    /// The value this many rows later in the partition, or NULL.
    Shift(Expr, i64),
    /// An aggregate whose frame is the whole partition.
    Total(Arc<AggregateFunctionExpr>),
    EachPartition,
}

/// The positions of some rows, partition after partition and each in its order.
struct Arranged {
    rows: UInt32Array,
    partitions: Vec<Range<usize>>,
    order: LexicographicalComparator,
}

/// `input` need not be sorted, and partitions come out in no order.
pub(super) fn compile(node: &WindowAggExecNode, input: Arc<dyn Operator>) -> Option<Arc<dyn Operator>> {
    let first = node.window_expr.first()?;
    let (mut functions, mut methods, mut fields) = (Vec::new(), Vec::new(), input.schema().fields().to_vec());
    for call in &node.window_expr {
        let function = codec::decode_window(call, input.schema()).ok()?;
        let (field, method) = (
            function.field().ok()?,
            Method::total(function.as_ref()).or_else(|| Method::of(call, input.schema()))?,
        );
        // A running list or string can be far larger than its rows.
        let may_grow = matches!(method, Method::EachPartition) && !field.data_type().is_primitive();
        if may_grow || (&call.partition_by, &call.order_by) != (&first.partition_by, &first.order_by) {
            return None;
        }
        functions.push(function);
        methods.push(method);
        fields.push(field);
    }
    Some(Arc::new(Window { input, functions, methods, schema: Arc::new(Schema::new(fields)) }))
}

impl Method {
    fn total(function: &dyn WindowExpr) -> Option<Method> {
        let aggregate = function.as_any().downcast_ref::<PlainAggregateWindowExpr>()?.get_aggregate_expr();
        let frame = function.get_window_frame();
        let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        (is_whole && aggregate.field().data_type().is_primitive() && aggregate.groups_accumulator_supported())
            .then(|| Method::Total(Arc::new(aggregate.clone())))
    }

    fn of(call: &PhysicalWindowExprNode, schema: &Schema) -> Option<Method> {
        let WindowFunction::UserDefinedWindowFunction(name) = call.window_function.as_ref()? else {
            return Some(Method::EachPartition);
        };
        let arguments = decode_all(&call.args, schema)?;
        let distance = match arguments.get(1).map(|rows| rows.downcast_ref::<Literal>().map(Literal::value)) {
            None => Some(1),
            Some(Some(ScalarValue::Int32(rows))) => rows.map(i64::from),
            Some(Some(ScalarValue::Int64(rows))) => rows.filter(|rows| i32::try_from(*rows).is_ok()),
            _ => None,
        };
        Some(match (name.as_str(), &arguments[..], distance) {
            ("row_number", ..) => Method::RowNumber,
            ("rank", ..) => Method::Rank,
            ("dense_rank", ..) => Method::DenseRank,
            ("lead", [value] | [value, _], Some(rows)) => Method::Shift(value.clone(), rows),
            ("lag", [value] | [value, _], Some(rows)) => Method::Shift(value.clone(), -rows),
            _ => Method::EachPartition,
        })
    }
}

impl Operator for Window {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let has_partitions = !self.functions[0].partition_by().is_empty();
        let morsels = has_partitions.then(|| morsels::start(&self, run, &[])).flatten();
        morsels.unwrap_or_else(|| stream::once(self.compute(run.clone())).try_flatten().boxed())
    }
}

impl Window {
    async fn compute(self: Arc<Self>, run: Run) -> Result<BatchStream> {
        let (mut input, schema) = (self.input.clone().start(&run, Vec::new()), self.input.schema());
        let reservation = MemoryConsumer::new("window").register(&run.runtime.memory_pool);
        let (mut buffered, mut count) = (Vec::new(), 0);
        while let Some(rows) = input.try_next().await? {
            let rows = compacted(schema, &rows)?;
            count += rows.num_rows();
            // Room for copies that are concatenated and sorted, and for keys, positions and results.
            let bytes = 3 * batch_bytes(&rows) + rows.num_rows() * 16 * (1 + self.methods.len());
            buffered.push(rows);
            if reservation.try_grow(bytes).is_err() || reservation.size() > 3 * BYTES_MAX || count > ROWS_MAX
            {
                return self.spilling(stream::iter(buffered).map(Ok).chain(input).boxed(), &run);
            }
        }
        if count == 0 {
            return Ok(stream::empty().boxed());
        }
        let rows = concat_batches(schema, &std::mem::take(&mut buffered))?;
        let Some(arranged) = self.arrange(&rows).await? else {
            return self.spilling(slices(rows).boxed(), &run);
        };
        let mut columns = take_arrays(rows.columns(), &arranged.rows, None)?;
        let rows = batch(schema, columns.clone(), count)?;
        for (function, method) in self.functions.iter().zip(&self.methods) {
            columns.push(match method {
                Method::Shift(value, distance) => arranged.shift(&evaluate(value, &rows)?, *distance)?,
                Method::EachPartition => {
                    arranged.each_partition(charged(function, schema.clone())?.as_ref(), &rows).await?
                }
                Method::Total(aggregate) => arranged.totals(aggregate, &rows)?,
                rank => arranged.ranks(rank),
            });
            pause().await;
        }
        let given = slices(batch(&self.schema, columns, count)?);
        Ok(portions(given.boxed()).inspect(move |_| _ = &reservation).boxed())
    }

    /// `None` if a partition is too large.
    async fn arrange(&self, rows: &RecordBatch) -> Result<Option<Arranged>> {
        let keys = evaluate_all(self.functions[0].partition_by(), rows)?;
        let (mut numbers, mut count) = (vec![0; rows.num_rows()], 1);
        if !keys.is_empty() {
            let fields = keys.iter().map(|key| Arc::new(Field::new("", key.data_type().clone(), true)));
            let mut groups = Groups::new(&fields.collect::<Vec<_>>())?;
            groups.number(&keys, &mut numbers)?;
            count = groups.count();
        }
        let (mut positions, sizes) = rows_by_group(&numbers, count);
        if sizes.iter().any(|size| *size > PARTITION_ROWS_MAX) {
            return Ok(None);
        }
        let order = LexicographicalComparator::try_new(&self.functions[0].order_by_columns(rows)?)?;
        let mut partitions: Vec<Range<usize>> = Vec::with_capacity(count);
        for size in sizes {
            let start = partitions.last().map_or(0, |last| last.end);
            positions[start..start + size].sort_by(|a, b| order.compare(*a as usize, *b as usize));
            partitions.push(start..start + size);
            if start / BATCH_ROWS != (start + size) / BATCH_ROWS {
                pause().await;
            }
        }
        Ok(Some(Arranged { rows: positions.into(), partitions, order }))
    }

    fn spilling(&self, rows: BatchStream, run: &Run) -> Result<BatchStream> {
        let (calls, first, schema) = (self.functions.clone(), &self.functions[0], self.schema.clone());
        let keys = first.partition_by().iter().cloned().map(PhysicalSortExpr::new_default);
        let order = LexOrdering::new(keys.chain(first.order_by().iter().cloned()));
        let window = |mut input: Arc<dyn ExecutionPlan>| {
            if let Some(order) = order {
                input = sort_in_portions(&SortExec::new(order, input))?;
            }
            metered(match calls.iter().all(|call| call.uses_bounded_memory()) {
                true => Arc::new(BoundedWindowAggExec::try_new(calls, input, InputOrderMode::Sorted, false)?),
                false => Arc::new(WindowAggExec::try_new(calls, input, false)?),
            })
        };
        Ok(fall_back(&self.input, rows, run, window)?.map(move |rows| renamed(&schema, rows?)).boxed())
    }
}

impl Arranged {
    fn ranks(&self, method: &Method) -> ArrayRef {
        let rows = self.rows.values();
        let is_peer = |at: usize| self.order.compare(rows[at - 1] as usize, rows[at] as usize).is_eq();
        let mut ranks = vec![1; rows.len()];
        for Range { start, end } in &self.partitions {
            for at in start + 1..*end {
                ranks[at] = match method {
                    Method::Rank | Method::DenseRank if is_peer(at) => ranks[at - 1],
                    Method::DenseRank => ranks[at - 1] + 1,
                    _ => (at - start + 1) as u64,
                };
            }
        }
        Arc::new(UInt64Array::from(ranks))
    }

    fn shift(&self, values: &ArrayRef, distance: i64) -> Result<ArrayRef> {
        let sources = self.partitions.iter().flat_map(|partition| {
            let source = move |at: usize| at.checked_add_signed(distance as isize);
            partition
                .clone()
                .map(move |at| source(at).filter(|at| partition.contains(at)).map(|at| at as u32))
        });
        Ok(take(values, &sources.collect::<UInt32Array>(), None)?)
    }

    fn totals(&self, aggregate: &AggregateFunctionExpr, rows: &RecordBatch) -> Result<ArrayRef> {
        let sizes = self.partitions.iter().map(Range::len).enumerate();
        let groups: Vec<usize> = sizes.flat_map(|(group, size)| std::iter::repeat_n(group, size)).collect();
        let mut totals = aggregate.create_groups_accumulator()?;
        totals.update_batch(
            &evaluate_all(&aggregate.expressions(), rows)?,
            &groups,
            None,
            self.partitions.len(),
        )?;
        let groups = UInt32Array::from_iter_values(groups.into_iter().map(|group| group as u32));
        Ok(take(&totals.evaluate(EmitTo::All)?, &groups, None)?)
    }

    async fn each_partition(&self, function: &dyn WindowExpr, rows: &RecordBatch) -> Result<ArrayRef> {
        let mut results = Vec::with_capacity(self.partitions.len());
        for partition in &self.partitions {
            results.push(function.evaluate(&rows.slice(partition.start, partition.len()))?);
            pause().await;
        }
        Ok(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }
}

fn slices(rows: RecordBatch) -> impl futures::Stream<Item = Result<RecordBatch>> {
    let count = rows.num_rows();
    stream::iter((0..count).step_by(BATCH_ROWS)).then(move |start| {
        let slice = rows.slice(start, BATCH_ROWS.min(count - start));
        async move {
            pause().await;
            Ok(slice)
        }
    })
}
