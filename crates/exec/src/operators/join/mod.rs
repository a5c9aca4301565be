//! The hash join: inner, outer, semi, anti and mark joins. Without keys, all rows have the same one.
//!
//! # Terms
//!
//! - The **build side** is the left input. All its rows are materialized, and indexed in a [`JoinTable`].
//!   If they do not fit in memory, the join [spills](spilled).
//! - The **probe side** is the right input. It streams, and each batch is looked up in that table.
//! - A **pair** is a build row and a probe row that have equal keys and pass the join's further condition, if any.
//! - A side is **preserved** if some of its rows are emitted without a partner, depending on whether they are in
//!   any pair. [`Preserved`] says which rows. The other side's columns are then NULL, or not in the output.
//!
//! | Join | Emits pairs | Preserved rows |
//! |---|---|---|
//! | inner | yes | none |
//! | left, right, full | yes | the unmatched rows of that side, or of both |
//! | semi | no | the matched rows |
//! | anti | no | the unmatched rows |
//! | mark | no | all rows, each with a boolean that says whether it matched |
//!
//! # Phases
//!
//! ```text
//!                       build: k = 1, 2      probe: k = 2, 3      FULL JOIN
//!  1. build             hash all build rows
//!  2. each probe batch  its pairs                                 (2, 2)
//!                       then its own preserved rows               (NULL, 3)
//!  3. after the last    the preserved build rows                  (1, NULL)
//! ```
//!
//! Invariant: a preserved row is emitted only when no further pair can change its mark.
//!
//! The probe side starts only after the build. Unless its unmatched rows are wanted, it is given runtime filters:
//! the build side's values of each key of a plain type, and a range for each inequality between integer,
//! date or timestamp columns of the two sides.
//! Such a join with an empty build side ends at once.
//!
//! Where a key has many build rows, inequalities between the sides narrow them by a [sorted lookup](sorted).
//!
//! A build side that is the same for all the runs of an attempt is built by one of them, and [shared](crate::shared).
//!
//! The output is in no particular order.

mod columns;
mod keys;
mod probe;
mod sorted;
mod spilled;
mod table;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, SchemaRef};
use berth_columns::{Chunk, Grain};
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use berth_types::{KeySet, RuntimeFilter, Test};
use datafusion::error::Result;
use datafusion::logical_expr::Operator as Comparison;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::split_conjunction;
use futures::{StreamExt, TryStreamExt};

use self::columns::{BUILD, BuildRows, Columns, PROBE};
use self::keys::{Keys, whole_numbers};
use self::probe::Prober;
use self::sorted::Bound;
use self::table::JoinTable;
use super::streams::{BATCH_ROWS, Output, Reader, generate};
use super::{
    BatchStream, ChunkStream, Expr, Operator, Run, buffered_bytes, column_of, compacted, decode, morsels,
    push_down,
};
use crate::bounds::expansion::{batch_rows, portions};
use crate::encoding::Functions;
use crate::memory::Share;
use crate::steps::{self, Preserved};
use crate::waiting::picked_bytes;

/// Arrow's offsets and the table's links have 32 bits.
const BUILD_BYTES_MAX: usize = i32::MAX as usize;

struct Join {
    sides: [Side; 2],
    nulls_match: bool,
    /// What a pair with equal keys must also satisfy, and the columns that it reads.
    condition: Option<(Expr, Columns)>,
    bounds: Vec<Bound>,
    output: Columns,
    emits_pairs: bool,
    /// In one batch.
    pairs_max: usize,
}

#[derive(Clone)]
struct Side {
    input: Arc<dyn Operator>,
    keys: Vec<usize>,
    preserves: Option<Preserved>,
}

/// Rows of the build side, ready to be probed.
struct Built {
    rows: BuildRows,
    table: JoinTable,
    /// For the probe side.
    runtime_filters: Vec<RuntimeFilter>,
    _held: Vec<Share>,
}

/// The first build side that any run has held whole, with the runtime filters that it was read through. The lock is
/// held while one is built.
type Shared = tokio::sync::Mutex<Option<(Vec<RuntimeFilter>, Option<Arc<Built>>)>>;

pub(super) fn compile(
    step: &steps::Join,
    inputs: [Arc<dyn Operator>; 2],
    functions: &Functions,
) -> Result<Arc<dyn Operator>> {
    let output = Columns::new(&step.output, &inputs);
    let condition = step.condition.as_ref().map(|(condition, columns)| {
        let columns = Columns::new(columns, &inputs);
        decode(condition, &columns.schema, functions).map(|condition| (condition, columns))
    });
    let condition = condition.transpose()?;
    let tested = condition.iter().map(|(_, columns)| batch_rows(&columns.schema));
    let pairs_max = tested.fold(batch_rows(&output.schema), usize::min).max(2);
    let sides = [BUILD, PROBE].map(|side| Side {
        input: inputs[side].clone(),
        keys: step.keys.iter().map(|keys| keys[side]).collect(),
        preserves: step.preserves[side],
    });
    Ok(Arc::new(Join {
        sides,
        nulls_match: step.nulls_match,
        bounds: Bound::all(&condition),
        condition,
        output,
        emits_pairs: step.emits_pairs,
        pairs_max,
    }))
}

impl Operator for Join {
    fn schema(&self) -> &SchemaRef {
        &self.output.schema
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.sides.iter().all(|side| side.input.reads_only(inputs))
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let schema = self.output.schema.clone();
        portions(self.chunks(run, runtime_filters, None).map(move |rows| Ok(rows?.to_batch(&schema)?)))
            .boxed()
    }

    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        filters: Vec<RuntimeFilter>,
        grains: Vec<Grain>,
    ) -> ChunkStream {
        portions(self.chunks(run, filters, Some(grains))).boxed()
    }
}

impl Join {
    /// Without `grains`, the reader wants Arrow's form.
    fn chunks(
        self: Arc<Self>,
        run: &Run,
        filters: Vec<RuntimeFilter>,
        grains: Option<Vec<Grain>>,
    ) -> ChunkStream {
        let join = self.clone();
        let start = move |run: &Run| {
            let (join, own, filters, grains) = (join.clone(), run.clone(), filters.clone(), grains.clone());
            let rows =
                generate(async move |output| join.join(&own, &filters, grains.as_deref(), &output).await);
            let with_bytes = |rows: Chunk| {
                let bytes = rows.columns.iter().map(picked_bytes).sum();
                (rows, bytes)
            };
            run.waiting.count(rows.map_ok(with_bytes)).boxed()
        };
        morsels::start_each(&*self, run, start.clone()).unwrap_or_else(|| start(run))
    }

    async fn join(
        &self,
        run: &Run,
        from_above: &[RuntimeFilter],
        grains: Option<&[Grain]>,
        output: &Output<Chunk>,
    ) -> Result<()> {
        let [build, probe] = &self.sides;
        let [for_build, mut for_probe] =
            [BUILD, PROBE].map(|side| self.runtime_filters_for(side, from_above));
        let is_same = |all: &&Arc<crate::shared::Shared>| build.input.reads_only(&all.same_inputs);
        let shared = run.shared.as_ref().filter(|_| build.preserves.is_none()).filter(is_same);
        let mut shared = match shared {
            Some(all) => Some(all.of::<Shared>(self).lock_owned().await),
            None => None,
        };
        let found = shared.take_if(|shared| shared.is_some()).and_then(|shared| shared.clone());
        let built = match found.filter(|(read_through, _)| are_same(read_through, &for_build)) {
            Some((_, built)) => built,
            None => {
                let (mut input, mut share) =
                    (Reader::new(build.input.clone().start(run, for_build.clone())), run.share());
                let rows = self.buffer(&mut input, &mut share).await?;
                if input.has_more().await? {
                    drop(shared);
                    return Box::pin(self.spill((rows, input), (run, for_probe), share, output)).await;
                }
                let built = self.index(rows, grains.is_some()).await?;
                let built = built.map(|built| Arc::new(self.with_runtime_filters(built, share, run)));
                shared.into_iter().for_each(|mut shared| *shared = Some((for_build.clone(), built.clone())));
                built
            }
        };
        let Some(built) = built else { return Ok(()) };
        for_probe.extend(built.runtime_filters.iter().cloned());
        let mut prober = Prober::new(self, built).await?;
        prober
            .probe_all(
                probe.input.clone().start_chunks(run, for_probe, self.probe_grains(grains)),
                None,
                output,
            )
            .await
    }

    fn probe_grains(&self, of_output: Option<&[Grain]>) -> Vec<Grain> {
        let Side { input, keys, .. } = &self.sides[PROBE];
        let mut grains = vec![Grain::Presence; input.schema().fields().len()];
        for (at, (_, column)) in
            self.output.sources.iter().enumerate().filter(|(_, source)| source.0 == PROBE)
        {
            grains[*column] = grains[*column].min(of_output.map_or(Grain::Exact, |wanted| wanted[at]));
        }
        let tested = self.condition.iter().flat_map(|(_, columns)| &columns.sources);
        let tested = tested.filter(|(side, _)| *side == PROBE).map(|(_, column)| column);
        keys.iter().chain(tested).for_each(|column| grains[*column] = Grain::Exact);
        grains
    }

    /// `share` has its rows and its table.
    fn with_runtime_filters(&self, built: Built, share: Share, run: &Run) -> Built {
        let (mut runtime_filters, mut filters_share) = (Vec::new(), run.share());
        if self.needs_match() {
            runtime_filters.extend(self.key_filters(&built.table.keys, &mut filters_share));
            runtime_filters.extend(self.range_filters(&built.rows.rows));
        }
        Built { runtime_filters, _held: vec![share, filters_share], ..built }
    }

    /// Whether a probe row without a match leaves no trace.
    fn needs_match(&self) -> bool {
        self.sides[PROBE].preserves.is_none_or(|preserved| preserved == Preserved::Matched)
    }

    /// The same join, with the other side as its build side.
    fn swapped(&self) -> Join {
        let condition =
            self.condition.as_ref().map(|(condition, columns)| (condition.clone(), columns.swapped()));
        Join {
            sides: [self.sides[PROBE].clone(), self.sides[BUILD].clone()],
            bounds: Bound::all(&condition),
            condition,
            output: self.output.swapped(),
            ..*self
        }
    }

    /// As many batches of the build side as fit in `share` with their table, and at least one.
    async fn buffer(&self, input: &mut Reader, share: &mut Share) -> Result<Vec<RecordBatch>> {
        let (mut batches, mut count, mut bytes) = (Vec::new(), 0, 0);
        let Side { input: side, keys, .. } = &self.sides[BUILD];
        let copies_whole =
            side.schema().fields().iter().any(|field| sizes::is_copied_whole(field.data_type()));
        while let Some(whole) = input.next().await? {
            // A hot key's rows may be read back from a spill as one batch.
            let rows = whole.slice(0, whole.num_rows().min(BATCH_ROWS));
            let own = buffered_bytes(&rows);
            // Batches are concatenated, which copies all but the text of views.
            let copy =
                if copies_whole { own } else { own.min(rows.num_rows() * rows.num_columns() * SLOT_BYTES) };
            let more =
                own + copy + Keys::bytes(&rows, keys, self.nulls_match) + Bound::bytes(&self.bounds, &rows);
            let total = bytes + more + JoinTable::bytes(count + rows.num_rows());
            if batches.is_empty() {
                share.require(total)?;
            } else if total > BUILD_BYTES_MAX || !share.fits(total)? {
                input.put_back(whole);
                break;
            }
            (count, bytes) = (count + rows.num_rows(), bytes + more);
            batches.push(compacted(&rows)?);
            input.put_back(whole.slice(rows.num_rows(), whole.num_rows() - rows.num_rows()));
        }
        Ok(batches)
    }

    /// `None` if the join can give nothing with these build rows.
    async fn index(&self, mut batches: Vec<RecordBatch>, keeps_forms: bool) -> Result<Option<Built>> {
        let rows = match batches.len() {
            0 if self.needs_match() => return Ok(None),
            1 => batches.swap_remove(0),
            _ => concat_batches(self.sides[BUILD].input.schema(), &std::mem::take(&mut batches))?,
        };
        let keys =
            self.sides[BUILD].keys.iter().map(|key| berth_columns::Column::Plain(rows.column(*key).clone()));
        let table = JoinTable::build(Keys::of(keys, rows.num_rows(), self.nulls_match)?).await;
        let rows = BuildRows::new(rows, keeps_forms);
        Ok(Some(Built { rows, table, runtime_filters: Vec::new(), _held: Vec::new() }))
    }

    /// For each key of a plain type, a filter that passes the `build` side's values, if memory allows.
    fn key_filters(&self, build: &Keys, share: &mut Share) -> Vec<RuntimeFilter> {
        let (Side { input, keys, .. }, mut bytes) = (&self.sides[PROBE], 0);
        let runtime_filter = |(column, values): (&usize, &arrow::buffer::ScalarBuffer<i64>)| {
            let keys = match input.schema().field(*column).data_type() {
                DataType::Utf8View => KeySet::of_texts(values.iter().map(|hash| *hash as u64))?,
                kind if keys::is_whole(kind) => KeySet::of(values)?,
                _ => return None,
            };
            share.require(bytes + keys.bytes()).ok()?;
            bytes += keys.bytes();
            Some(RuntimeFilter { column: *column, test: Test::Among(Arc::new(keys)) })
        };
        keys.iter().zip(&build.columns).filter(|_| !self.nulls_match).filter_map(runtime_filter).collect()
    }

    /// Ranges for the probe side, from inequalities: `probe.x > build.y` needs `probe.x >= min(build.y)`.
    fn range_filters(&self, build: &RecordBatch) -> Vec<RuntimeFilter> {
        let Some((condition, Columns { schema, sources })) = &self.condition else { return Vec::new() };
        let bound = |part: &Expr| {
            let comparison = part.downcast_ref::<BinaryExpr>()?;
            let [a, b] =
                [comparison.left(), comparison.right()].map(|side| Some(sources[column_of(side, schema)?]));
            let (column, operator, values) = match (a?, b?) {
                ((PROBE, column), (BUILD, values)) => (column, *comparison.op(), build.column(values)),
                ((BUILD, values), (PROBE, column)) => (column, comparison.op().swap()?, build.column(values)),
                _ => return None,
            };
            // The arbitrary value in a NULL's slot can only widen the range.
            let values = whole_numbers(values)?;
            let range = match operator {
                Comparison::Gt | Comparison::GtEq => *values.iter().min()?..=i64::MAX,
                Comparison::Lt | Comparison::LtEq => i64::MIN..=*values.iter().max()?,
                _ => return None,
            };
            Some(RuntimeFilter { column, test: Test::Between(range) })
        };
        split_conjunction(condition).into_iter().filter_map(bound).collect()
    }

    /// The runtime filters from above that `side` may apply. None if the other side is preserved, since dropping
    /// a row here could leave a row there unmatched.
    fn runtime_filters_for(&self, side: usize, runtime_filters: &[RuntimeFilter]) -> Vec<RuntimeFilter> {
        push_down(runtime_filters, |column| {
            let (source, column) = self.output.sources[column];
            (source == side && self.sides[1 - side].preserves.is_none()).then_some(column)
        })
    }
}

/// Whether they surely pass the same rows. Those of a shared build side do.
fn are_same(a: &[RuntimeFilter], b: &[RuntimeFilter]) -> bool {
    let is_same = |(a, b): (&RuntimeFilter, &RuntimeFilter)| match (&a.test, &b.test) {
        _ if a.column != b.column => false,
        (Test::Among(a), Test::Among(b)) => Arc::ptr_eq(a, b),
        (Test::Between(a), Test::Between(b)) => a == b,
        _ => false,
    };
    a.len() == b.len() && a.iter().zip(b).all(is_same)
}
