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
//! The output is in no particular order.

mod keys;
mod sorted;
mod spilled;
mod table;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use berth_types::{KeySet, RuntimeFilter, Test};
use datafusion::common::cast::as_boolean_array;
use datafusion::error::Result;
use datafusion::logical_expr::Operator as Comparison;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::split_conjunction;
use futures::{StreamExt, TryStreamExt};

use self::keys::{Keys, whole_numbers};
use self::sorted::{Bound, Limits, Sorted};
use self::table::{JoinTable, Pairs, ProbeCursor, retain};
use super::streams::{BATCH_ROWS, Output, Reader, generate};
use super::{
    BatchStream, Expr, Operator, Run, batch, buffered_bytes, column_of, compacted, decode, morsels, push_down,
};
use crate::bounds::expansion::{batch_rows, portions};
use crate::bounds::repetition::{take, test_pairs};
use crate::encoding::{Functions, column_of_type};
use crate::memory::Share;
use crate::quantum::pause;
use crate::steps::{self, JoinColumn, Preserved};

const BUILD: usize = 0;
const PROBE: usize = 1;
/// In place of a side, for the column that says whether a row has a match.
const MARK: usize = 2;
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

/// Columns of both sides.
struct Columns {
    schema: SchemaRef,
    /// A side, and a position in it.
    sources: Vec<(usize, usize)>,
}

/// Rows of the build side, ready to be probed.
struct Indexed<'a> {
    join: &'a Join,
    build: MarkedRows,
    table: JoinTable,
    sorted: Option<Sorted<'a>>,
}

struct MarkedRows {
    rows: RecordBatch,
    /// Empty if the join has no use for it. Where a semi, anti or mark join preserves its build side, a probe row's
    /// entry says instead that its search can stop.
    has_match: Vec<bool>,
}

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
        morsels::start(&self, run, &runtime_filters).unwrap_or_else(|| {
            let own = run.clone();
            let rows = generate(async move |output| self.join(&own, &runtime_filters, &output).await);
            portions(run.waiting.count_picked(rows)).boxed()
        })
    }
}

impl Join {
    async fn join(&self, run: &Run, from_above: &[RuntimeFilter], output: &Output) -> Result<()> {
        let [build, probe] = &self.sides;
        let (mut input, mut share) = (
            Reader::new(build.input.clone().start(run, self.runtime_filters_for(BUILD, from_above))),
            run.share(),
        );
        let (rows, mut runtime_filters) =
            (self.buffer(&mut input, &mut share).await?, self.runtime_filters_for(PROBE, from_above));
        if input.has_more().await? {
            return Box::pin(self.spill((rows, input), (run, runtime_filters), share, output)).await;
        }
        let Some(mut indexed) = self.index(rows).await? else { return Ok(()) };
        let mut filters_share = run.share();
        if self.needs_match() {
            runtime_filters.extend(self.key_filters(&indexed.table.keys, &mut filters_share));
            runtime_filters.extend(self.range_filters(&indexed.build.rows));
        }
        indexed.probe_all(probe.input.clone().start(run, runtime_filters), None, output).await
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
    async fn index(&self, mut batches: Vec<RecordBatch>) -> Result<Option<Indexed<'_>>> {
        let rows = match batches.len() {
            0 if self.needs_match() => return Ok(None),
            1 => batches.swap_remove(0),
            _ => concat_batches(self.sides[BUILD].input.schema(), &std::mem::take(&mut batches))?,
        };
        let table = JoinTable::build(self.keys_of(BUILD, &rows)?).await;
        let sorted = match &self.condition {
            Some((_, columns)) => Sorted::new(&self.bounds, columns, &rows, &table).await?,
            None => None,
        };
        Ok(Some(Indexed {
            sorted,
            join: self,
            build: MarkedRows::new(rows, self.sides[BUILD].preserves.is_some()),
            table,
        }))
    }

    fn keys_of(&self, side: usize, rows: &RecordBatch) -> Result<Keys> {
        Keys::of(rows, &self.sides[side].keys, self.nulls_match)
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

    /// The output for the preserved rows of `side` in `range`, if there are any.
    fn preserved(
        &self,
        side: usize,
        matched: &MarkedRows,
        range: std::ops::Range<usize>,
    ) -> Result<Option<RecordBatch>> {
        let Some(wanted) = self.sides[side].preserves else { return Ok(None) };
        let (mut rows, mut count) = (vec![0; range.len()], 0);
        let marks = &matched.has_match[range.clone()];
        let (is_all, wanted) = (wanted == Preserved::AllMarked, wanted == Preserved::Matched);
        for row in range {
            rows[count] = row as u32;
            count += usize::from(is_all | (matched.has_match[row] == wanted));
        }
        rows.truncate(count);
        let mut picks = [None, None];
        picks[side] = Some((&matched.rows, rows));
        (count > 0).then(|| self.output.gather(picks, marks, count)).transpose()
    }
}

impl MarkedRows {
    fn new(rows: RecordBatch, is_marked: bool) -> MarkedRows {
        MarkedRows { has_match: vec![false; if is_marked { rows.num_rows() } else { 0 }], rows }
    }

    fn mark(&mut self, rows: &[u32]) {
        if !self.has_match.is_empty() {
            let has_match = &mut self.has_match[..];
            rows.iter().for_each(|row| has_match[*row as usize] = true);
        }
    }
}

impl Columns {
    fn new(columns: &[JoinColumn], inputs: &[Arc<dyn Operator>; 2]) -> Columns {
        let source = |column: &JoinColumn| match *column {
            JoinColumn::Build(at) => (BUILD, at),
            JoinColumn::Probe(at) => (PROBE, at),
            JoinColumn::Mark => (MARK, 0),
        };
        let sources: Vec<_> = columns.iter().map(source).collect();
        let field = |(side, at): &(usize, usize)| match inputs.get(*side) {
            Some(input) => input.schema().fields()[*at].clone(),
            None => column_of_type(DataType::Boolean),
        };
        Columns { schema: Arc::new(Schema::new(sources.iter().map(field).collect::<Vec<_>>())), sources }
    }

    fn swapped(&self) -> Columns {
        let sources = self.sources.iter().map(|(side, at)| ([PROBE, BUILD, MARK][*side], *at));
        Columns { schema: self.schema.clone(), sources: sources.collect() }
    }

    /// `count` picked rows of each side. A side without any is all NULL.
    fn gather(
        &self,
        picks: [Option<(&RecordBatch, Vec<u32>)>; 2],
        marks: &[bool],
        count: usize,
    ) -> Result<RecordBatch> {
        let picks = picks.map(|side| {
            let (rows, picked) = side?;
            let is_whole =
                picked.len() == rows.num_rows() && picked.iter().zip(0..).all(|(row, place)| *row == place);
            Some((rows, (!is_whole).then(|| UInt32Array::from(picked))))
        });
        let columns =
            self.sources.iter().zip(self.schema.fields()).map(|((side, column), field)| {
                match picks.get(*side) {
                    Some(Some((rows, None))) => Ok(rows.column(*column).clone()),
                    Some(Some((rows, Some(picked)))) => take(rows.column(*column), picked),
                    Some(None) => Ok(new_null_array(field.data_type(), count)),
                    None => Ok(Arc::new(BooleanArray::from(marks.to_vec())) as _),
                }
            });
        batch(&self.schema, columns.collect::<Result<Vec<ArrayRef>>>()?, count)
    }

    fn of_pairs(&self, sides: [&MarkedRows; 2], [build, probe]: Pairs) -> Result<RecordBatch> {
        let count = build.len();
        self.gather([Some((&sides[BUILD].rows, build)), Some((&sides[PROBE].rows, probe))], &[], count)
    }
}

impl Indexed<'_> {
    /// Where the build side comes in chunks, `chunked` has the marks that earlier ones left on each probe batch, and
    /// whether this is the last.
    async fn probe_all(
        &mut self,
        mut input: BatchStream,
        mut chunked: Option<(&mut Vec<BooleanBuffer>, bool)>,
        output: &Output,
    ) -> Result<()> {
        let (join, mut position) = (self.join, 0);
        let is_preserved = join.sides[PROBE].preserves.is_some();
        while let Some(rows) = input.try_next().await? {
            let mut cursor = self.table.probe(join.keys_of(PROBE, &rows)?);
            let limits = match &self.sorted {
                Some(sorted) => sorted.search(&self.table, &rows, &mut cursor)?,
                None => None,
            };
            let mut probe = MarkedRows::new(rows, is_preserved || !join.emits_pairs);
            let earlier = chunked.as_ref().and_then(|(marks, _)| marks.get(position));
            earlier
                .into_iter()
                .flat_map(BooleanBuffer::set_indices)
                .for_each(|row| probe.has_match[row] = true);
            while !cursor.is_over() {
                match self.advance(&mut probe, &mut cursor, limits.as_ref())? {
                    Some(pairs) => output.give(pairs).await,
                    None => pause().await,
                }
            }
            match &mut chunked {
                Some((marks, false)) if is_preserved && position == marks.len() => {
                    marks.push(probe.has_match.into())
                }
                Some((marks, false)) if is_preserved => marks[position] = probe.has_match.into(),
                _ if let Some(rows) = join.preserved(PROBE, &probe, 0..probe.has_match.len())? => {
                    output.give(rows).await
                }
                _ => {}
            }
            position += 1;
        }
        drop(input);
        for start in (0..self.build.has_match.len()).step_by(BATCH_ROWS) {
            match join.preserved(
                BUILD,
                &self.build,
                start..self.build.has_match.len().min(start + BATCH_ROWS),
            )? {
                Some(rows) => output.give(rows).await,
                None => pause().await,
            }
        }
        Ok(())
    }

    /// A bounded amount of work on the batch that is being probed.
    fn advance(
        &mut self,
        probe: &mut MarkedRows,
        cursor: &mut ProbeCursor,
        limits: Option<&Limits>,
    ) -> Result<Option<RecordBatch>> {
        let only_marks_build = !self.join.emits_pairs && self.join.sides[BUILD].preserves.is_some();
        let mut pairs = match only_marks_build && self.join.condition.is_some() {
            _ if let Some((sorted, limits)) = self.sorted.as_mut().zip(limits) => {
                let done = if only_marks_build { &self.build.has_match[..] } else { &[] };
                sorted.advance((&self.table, done), (cursor, limits), self.join.pairs_max)
            }
            true => self.table.advance_past(&self.build.has_match, cursor, self.join.pairs_max),
            false => self.table.advance(cursor, self.join.pairs_max),
        };
        if let Some((condition, columns)) = self.join.condition.as_ref().filter(|_| !pairs[BUILD].is_empty())
        {
            let passes =
                test_pairs(condition.as_ref(), &columns.of_pairs([&self.build, probe], pairs.clone())?)?;
            let passes =
                if passes.data_type().is_null() { return Ok(None) } else { as_boolean_array(&passes)? };
            retain(&mut pairs, |pair, _, _| passes.is_valid(pair) && passes.value(pair));
        }
        if self.join.emits_pairs {
            self.build.mark(&pairs[BUILD]);
            probe.mark(&pairs[PROBE]);
            return (!pairs[BUILD].is_empty())
                .then(|| self.join.output.of_pairs([&self.build, probe], pairs))
                .transpose();
        }
        // A semi or anti join need not find every pair, of which a repeated key has very many.
        if !only_marks_build {
            probe.mark(&pairs[PROBE]);
        } else if self.join.condition.is_some() {
            self.build.mark(&pairs[BUILD]);
            return Ok(None);
        } else {
            // A probe row that finds a marked build row can stop: an earlier one with its key marks them all.
            let (has_match, is_done) = (&mut self.build.has_match[..], &mut probe.has_match[..]);
            for (build_row, probe_row) in pairs[BUILD].iter().zip(&pairs[PROBE]) {
                is_done[*probe_row as usize] |= std::mem::replace(&mut has_match[*build_row as usize], true);
            }
        }
        cursor.retire(&probe.has_match);
        Ok(None)
    }
}
