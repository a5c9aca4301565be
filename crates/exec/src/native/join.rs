//! The native hash join: inner, outer, semi, anti and mark joins on equal keys.
//!
//! # Terms
//!
//! - The **build side** is the left input. All its rows are materialized, and indexed in a [`JoinTable`].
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
//! the build side's values of each key that is a plain column, and a range for each inequality between integer,
//! date or timestamp columns of the two sides.
//! Such a join with an empty build side ends at once.
//!
//! # What it refuses
//!
//! [`compile`] leaves to DataFusion a join in which NULL keys match, a null-aware anti join, a join with a row limit,
//! and keys other than integers, dates, timestamps and text. The build side must fit in the query's memory, and have
//! fewer than `u32::MAX` rows. The output is in no particular order.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use berth_types::{KeySet, RuntimeFilter, Test, batch_bytes};
use datafusion::common::cast::as_boolean_array;
use datafusion::common::{JoinSide, JoinType, resources_err};
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::Operator as Comparison;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::joins::utils::build_join_schema;
use datafusion_proto::protobuf::{self, HashJoinExecNode};
use futures::{StreamExt, TryStreamExt, stream};

use super::join_table::{JoinTable, Keys, Pairs, ProbeCursor, retain, widen};
use super::{
    BATCH_ROWS, BatchStream, Expr, Operator, OperatorState, Run, batch, column_of, compacted, decode,
    evaluate_all, morsels, push_down,
};
use crate::bounds::expansion::{batch_rows, portions};
use crate::bounds::repetition::{take, test_pairs};
use crate::quantum::pause;

const BUILD: usize = 0;
const PROBE: usize = 1;
/// In place of a side, for the column that says whether a row has a match.
const MARK: usize = 2;

struct Join {
    sides: [Side; 2],
    /// What a pair with equal keys must also satisfy, and the columns that it reads.
    condition: Option<(Expr, Columns)>,
    output: Columns,
    emits_pairs: bool,
    /// In one batch.
    pairs_max: usize,
}

struct Side {
    input: Arc<dyn Operator>,
    keys: Vec<Expr>,
    preserves: Option<Preserved>,
}

/// Which of a side's rows are emitted without a partner.
#[derive(Clone, Copy, PartialEq)]
enum Preserved {
    Matched,
    Unmatched,
    AllMarked,
}

/// Columns of both sides.
struct Columns {
    schema: SchemaRef,
    /// A side, and a position in it.
    sources: Vec<(usize, usize)>,
}

struct JoinState {
    join: Arc<Join>,
    build: MarkedRows,
    table: JoinTable,
    /// `None` once it has ended.
    probe: Option<BatchStream>,
    probing: Option<(MarkedRows, ProbeCursor)>,
    /// How many build rows the last phase has been through.
    build_rows_done: usize,
    _reservation: MemoryReservation,
}

struct MarkedRows {
    rows: RecordBatch,
    /// Empty if the join has no use for it. Where a semi, anti or mark join preserves its build side, a probe row's
    /// entry says instead that its search can stop.
    has_match: Vec<bool>,
}

pub(super) fn compile(
    node: &HashJoinExecNode,
    build: Arc<dyn Operator>,
    probe: Arc<dyn Operator>,
) -> Option<Arc<dyn Operator>> {
    let nulls_match = node.null_equality != protobuf::NullEquality::NullEqualsNothing as i32;
    if nulls_match || node.null_aware || node.fetch.is_some() {
        return None;
    }
    let kind = JoinType::from(protobuf::JoinType::try_from(node.join_type).ok()?);
    let (emits_pairs, preserved) = match kind {
        JoinType::Inner => (true, [None, None]),
        JoinType::Left => (true, [Some(Preserved::Unmatched), None]),
        JoinType::Right => (true, [None, Some(Preserved::Unmatched)]),
        JoinType::Full => (true, [Some(Preserved::Unmatched), Some(Preserved::Unmatched)]),
        JoinType::LeftSemi => (false, [Some(Preserved::Matched), None]),
        JoinType::LeftAnti => (false, [Some(Preserved::Unmatched), None]),
        JoinType::RightSemi => (false, [None, Some(Preserved::Matched)]),
        JoinType::RightAnti => (false, [None, Some(Preserved::Unmatched)]),
        JoinType::LeftMark => (false, [Some(Preserved::AllMarked), None]),
        JoinType::RightMark => (false, [None, Some(Preserved::AllMarked)]),
    };
    let output = output(node, kind, [&build, &probe].map(|side| side.schema()))?;
    let condition = node.filter.as_ref().map_or(Some(None), |filter| condition(filter).map(Some))?;
    let side = |side: usize, input: Arc<dyn Operator>| {
        let keys = node.on.iter().map(|on| {
            let key = decode([&on.left, &on.right][side].as_ref()?, input.schema())?;
            Keys::supports(&key.data_type(input.schema()).ok()?).then_some(key)
        });
        Some(Side { keys: keys.collect::<Option<_>>()?, input, preserves: preserved[side] })
    };
    let tested = condition.iter().map(|(_, columns)| batch_rows(&columns.schema));
    let pairs_max = tested.fold(batch_rows(&output.schema), usize::min);
    let sides = [side(BUILD, build)?, side(PROBE, probe)?];
    Some(Arc::new(Join { sides, condition, output, emits_pairs, pairs_max }))
}

fn output(node: &HashJoinExecNode, kind: JoinType, sides: [&SchemaRef; 2]) -> Option<Columns> {
    let (schema, sources) = build_join_schema(sides[BUILD], sides[PROBE], &kind);
    let kept: Vec<usize> = match node.projection[..] {
        [] => (0..sources.len()).collect(),
        // No column at all is written as the one that cannot exist.
        [u32::MAX] => Vec::new(),
        _ => node.projection.iter().map(|column| *column as usize).collect(),
    };
    let source = |kept: &usize| match sources[*kept].side {
        JoinSide::Left => (BUILD, sources[*kept].index),
        JoinSide::Right => (PROBE, sources[*kept].index),
        JoinSide::None => (MARK, 0),
    };
    Some(Columns {
        schema: Arc::new(schema.project(&kept).ok()?),
        sources: kept.iter().map(source).collect(),
    })
}

fn condition(filter: &protobuf::JoinFilter) -> Option<(Expr, Columns)> {
    let schema: SchemaRef = Arc::new(filter.schema.as_ref()?.try_into().ok()?);
    let source = |column: &protobuf::ColumnIndex| {
        (usize::from(column.side == protobuf::JoinSide::RightSide as i32), column.index as usize)
    };
    let sources = filter.column_indices.iter().map(source).collect();
    Some((decode(filter.expression.as_ref()?, &schema)?, Columns { schema, sources }))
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
            portions(stream::once(self.build(run.clone(), runtime_filters)).try_flatten().boxed()).boxed()
        })
    }
}

impl Join {
    async fn build(self: Arc<Self>, run: Run, runtime_filters: Vec<RuntimeFilter>) -> Result<BatchStream> {
        let [build, probe] = &self.sides;
        let reservation = MemoryConsumer::new("join").register(&run.runtime.memory_pool);
        let rows =
            materialize(&build.input, &run, self.runtime_filters_for(BUILD, &runtime_filters), &reservation)
                .await?;
        let count = rows.num_rows();
        let needs_match = probe.preserves.is_none_or(|preserved| preserved == Preserved::Matched);
        if count == 0 && needs_match {
            return Ok(stream::empty().boxed());
        }
        reservation.try_grow(JoinTable::bytes(count, build.keys.len()) + count)?;
        let table = JoinTable::build(build.keys_of(&rows)?).await;

        let mut runtime_filters = self.runtime_filters_for(PROBE, &runtime_filters);
        if needs_match {
            runtime_filters.extend(probe.key_filters(&table.keys, &reservation));
            runtime_filters.extend(self.range_filters(&rows));
        }
        let (build, probe) = (
            MarkedRows::new(rows, build.preserves.is_some()),
            Some(probe.input.clone().start(&run, runtime_filters)),
        );
        Ok(JoinState {
            join: self,
            build,
            table,
            probe,
            probing: None,
            build_rows_done: 0,
            _reservation: reservation,
        }
        .into_stream())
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
            let is_whole = Keys::supports(values.data_type()) && !values.data_type().is_string();
            // The arbitrary value in a NULL's slot can only widen the range.
            let values = is_whole.then(|| widen(values))?;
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

/// All of an input, in one batch.
async fn materialize(
    input: &Arc<dyn Operator>,
    run: &Run,
    runtime_filters: Vec<RuntimeFilter>,
    reservation: &MemoryReservation,
) -> Result<RecordBatch> {
    let (mut output, mut batches, mut count) = (input.clone().start(run, runtime_filters), Vec::new(), 0);
    while let Some(rows) = output.try_next().await? {
        let rows = compacted(input.schema(), &rows)?;
        reservation.try_grow(batch_bytes(&rows))?;
        count += rows.num_rows();
        batches.push(rows);
    }
    if count >= u32::MAX as usize {
        return resources_err!("a join cannot materialize {count} rows on one node: filter earlier");
    }
    if batches.len() == 1 {
        return Ok(batches.swap_remove(0));
    }
    // Values and views are copied, and the text of views is not.
    let copy = reservation.new_empty();
    copy.try_grow(reservation.size().min(count * input.schema().fields().len() * size_of::<u128>()))?;
    Ok(concat_batches(input.schema(), &batches)?)
}

impl Side {
    /// For each key that is a plain column, a filter that passes the `build` side's values, if memory allows.
    fn key_filters(&self, build: &Keys, reservation: &MemoryReservation) -> Vec<RuntimeFilter> {
        let schema = self.input.schema();
        let runtime_filter = |(key, values): (&Expr, &ScalarBuffer<i64>)| {
            let column = column_of(key, schema)?;
            let keys = match schema.field(column).data_type().is_string() {
                true => KeySet::of_texts(values.iter().map(|hash| *hash as u64))?,
                false => KeySet::of(values)?,
            };
            reservation.try_grow(keys.bytes()).ok()?;
            Some(RuntimeFilter { column, test: Test::Among(Arc::new(keys)) })
        };
        self.keys.iter().zip(&build.columns).filter_map(runtime_filter).collect()
    }

    fn keys_of(&self, rows: &RecordBatch) -> Result<Keys> {
        let keys = if rows.num_rows() == 0 { Vec::new() } else { evaluate_all(&self.keys, rows)? };
        Ok(Keys::of(&keys))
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

impl OperatorState for JoinState {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            let rows = if self.probing.is_some() {
                self.advance()?
            } else if let Some(probe) = &mut self.probe {
                let side = &self.join.sides[PROBE];
                match probe.try_next().await? {
                    Some(rows) => {
                        let cursor = self.table.probe(side.keys_of(&rows)?);
                        let is_marked = side.preserves.is_some() || !self.join.emits_pairs;
                        self.probing = Some((MarkedRows::new(rows, is_marked), cursor));
                    }
                    None => self.probe = None,
                }
                continue;
            } else if self.build_rows_done < self.build.has_match.len() {
                let start = self.build_rows_done;
                self.build_rows_done = self.build.has_match.len().min(start + BATCH_ROWS);
                self.join.preserved(BUILD, &self.build, start..self.build_rows_done)?
            } else {
                return Ok(None);
            };
            pause().await;
            if rows.is_some() {
                return Ok(rows);
            }
        }
    }
}

impl JoinState {
    /// A bounded amount of work on the batch that is being probed.
    fn advance(&mut self) -> Result<Option<RecordBatch>> {
        if let Some((probe, _)) = self.probing.take_if(|(_, cursor)| cursor.is_over()) {
            return self.join.preserved(PROBE, &probe, 0..probe.has_match.len());
        }
        let (probe, cursor) = self.probing.as_mut().expect("a batch is being probed");
        let only_marks_build = !self.join.emits_pairs && self.join.sides[BUILD].preserves.is_some();
        let mut pairs = match only_marks_build && self.join.condition.is_some() {
            true => self.table.advance_past(&self.build.has_match, cursor, self.join.pairs_max),
            false => self.table.advance(cursor, self.join.pairs_max),
        };
        if let Some((condition, columns)) = self.join.condition.as_ref().filter(|_| !pairs[BUILD].is_empty())
        {
            let passes =
                test_pairs(condition.as_ref(), &columns.of_pairs([&self.build, probe], pairs.clone())?)?;
            let passes = as_boolean_array(&passes)?;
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
