//! A hash join on keys that are whole numbers or text. It holds its left side, and streams its right.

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
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::joins::utils::build_join_schema;
use datafusion_proto::protobuf::{self, HashJoinExecNode};
use futures::{StreamExt, TryStreamExt, stream};

use super::join_table::{JoinTable, Keys, Pairs, Probe, retain, widen};
use super::{
    BATCH_ROWS, Expr, Flow, Run, Running, Step, batch, column_of, compacted, decode, evaluate_all, parts,
    pass_down,
};
use crate::bounds::repetition::{portions, take, test_pairs};
use crate::yielding::pause;

const LEFT: usize = 0;
const RIGHT: usize = 1;
/// In place of a side, for the column that says whether a row has a match.
const MARK: usize = 2;

struct Join {
    sides: [Side; 2],
    /// What a pair with equal keys must also satisfy, and the columns that it reads.
    condition: Option<(Expr, Columns)>,
    output: Columns,
    gives_pairs: bool,
}

struct Side {
    input: Arc<dyn Step>,
    keys: Vec<Expr>,
    gives_alone: Option<Alone>,
}

/// Which of a side's rows are given by themselves.
#[derive(Clone, Copy, PartialEq)]
enum Alone {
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

struct Joining {
    join: Arc<Join>,
    left: Matched,
    table: JoinTable,
    /// `None` once it has ended.
    right: Option<Flow>,
    probing: Option<(Matched, Probe)>,
    /// How many of the left side's rows have been considered for giving alone.
    left_done: usize,
    _reservation: MemoryReservation,
}

struct Matched {
    rows: RecordBatch,
    /// Empty if nothing asks. For a probing row of a left semi or anti join, whether it can stop.
    has_match: Vec<bool>,
}

pub(super) fn compile(
    node: &HashJoinExecNode,
    left: Arc<dyn Step>,
    right: Arc<dyn Step>,
) -> Option<Arc<dyn Step>> {
    let nulls_match = node.null_equality != protobuf::NullEquality::NullEqualsNothing as i32;
    if nulls_match || node.null_aware || node.fetch.is_some() {
        return None;
    }
    let kind = JoinType::from(protobuf::JoinType::try_from(node.join_type).ok()?);
    let (gives_pairs, alone) = match kind {
        JoinType::Inner => (true, [None, None]),
        JoinType::Left => (true, [Some(Alone::Unmatched), None]),
        JoinType::Right => (true, [None, Some(Alone::Unmatched)]),
        JoinType::Full => (true, [Some(Alone::Unmatched), Some(Alone::Unmatched)]),
        JoinType::LeftSemi => (false, [Some(Alone::Matched), None]),
        JoinType::LeftAnti => (false, [Some(Alone::Unmatched), None]),
        JoinType::RightSemi => (false, [None, Some(Alone::Matched)]),
        JoinType::RightAnti => (false, [None, Some(Alone::Unmatched)]),
        JoinType::LeftMark => (false, [Some(Alone::AllMarked), None]),
        JoinType::RightMark => (false, [None, Some(Alone::AllMarked)]),
    };
    let output = output(node, kind, [&left, &right].map(|side| side.schema()))?;
    let condition = node.filter.as_ref().map_or(Some(None), |filter| condition(filter).map(Some))?;
    let side = |side: usize, input: Arc<dyn Step>| {
        let keys = node.on.iter().map(|on| {
            let key = decode([&on.left, &on.right][side].as_ref()?, input.schema())?;
            Keys::supports(&key.data_type(input.schema()).ok()?).then_some(key)
        });
        Some(Side { keys: keys.collect::<Option<_>>()?, input, gives_alone: alone[side] })
    };
    Some(Arc::new(Join { sides: [side(LEFT, left)?, side(RIGHT, right)?], condition, output, gives_pairs }))
}

fn output(node: &HashJoinExecNode, kind: JoinType, sides: [&SchemaRef; 2]) -> Option<Columns> {
    let (schema, sources) = build_join_schema(sides[LEFT], sides[RIGHT], &kind);
    let kept: Vec<usize> = match node.projection[..] {
        [] => (0..sources.len()).collect(),
        // No column at all is written as the one that cannot exist.
        [u32::MAX] => Vec::new(),
        _ => node.projection.iter().map(|column| *column as usize).collect(),
    };
    let source = |kept: &usize| match sources[*kept].side {
        JoinSide::Left => (LEFT, sources[*kept].index),
        JoinSide::Right => (RIGHT, sources[*kept].index),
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

impl Step for Join {
    fn schema(&self) -> &SchemaRef {
        &self.output.schema
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.sides.iter().all(|side| side.input.reads_only(inputs))
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> Flow {
        parts::start(&self, run, &runtime_filters).unwrap_or_else(|| {
            portions(stream::once(self.build(run.clone(), runtime_filters)).try_flatten().boxed()).boxed()
        })
    }
}

impl Join {
    async fn build(self: Arc<Self>, run: Run, runtime_filters: Vec<RuntimeFilter>) -> Result<Flow> {
        let [left, right] = &self.sides;
        let reservation = MemoryConsumer::new("join").register(&run.runtime.memory_pool);
        let rows =
            hold(&left.input, &run, self.runtime_filters_for(LEFT, &runtime_filters), &reservation).await?;
        let count = rows.num_rows();
        let needs_match = right.gives_alone.is_none_or(|alone| alone == Alone::Matched);
        if count == 0 && needs_match {
            return Ok(stream::empty().boxed());
        }
        reservation.try_grow(JoinTable::bytes(count, left.keys.len()) + count)?;
        let table = JoinTable::build(left.keys_of(&rows)?).await;

        let mut runtime_filters = self.runtime_filters_for(RIGHT, &runtime_filters);
        if needs_match {
            runtime_filters.extend(right.among(&table.keys, &reservation));
            runtime_filters.extend(self.bounds(&rows));
        }
        let (left, right) = (
            Matched::new(rows, left.gives_alone.is_some()),
            Some(right.input.clone().start(&run, runtime_filters)),
        );
        Ok(Joining { join: self, left, table, right, probing: None, left_done: 0, _reservation: reservation }
            .flow())
    }

    /// What the condition's comparisons between the sides allow on the right, given the rows of the left.
    fn bounds(&self, held: &RecordBatch) -> Vec<RuntimeFilter> {
        let Some((condition, Columns { schema, sources })) = &self.condition else { return Vec::new() };
        let bound = |part: &Expr| {
            let comparison = part.downcast_ref::<BinaryExpr>()?;
            let [a, b] =
                [comparison.left(), comparison.right()].map(|side| Some(sources[column_of(side, schema)?]));
            let (column, operator, values) = match (a?, b?) {
                ((RIGHT, column), (LEFT, values)) => (column, *comparison.op(), held.column(values)),
                ((LEFT, values), (RIGHT, column)) => (column, comparison.op().swap()?, held.column(values)),
                _ => return None,
            };
            let is_whole = Keys::supports(values.data_type()) && !values.data_type().is_string();
            // What lies under a NULL only widens the range.
            let values = is_whole.then(|| widen(values))?;
            let range = match operator {
                Operator::Gt | Operator::GtEq => *values.iter().min()?..=i64::MAX,
                Operator::Lt | Operator::LtEq => i64::MIN..=*values.iter().max()?,
                _ => return None,
            };
            Some(RuntimeFilter { column, test: Test::Between(range) })
        };
        split_conjunction(condition).into_iter().filter_map(bound).collect()
    }

    /// None for a side whose missing rows would make the other side's appear alone.
    fn runtime_filters_for(&self, side: usize, runtime_filters: &[RuntimeFilter]) -> Vec<RuntimeFilter> {
        pass_down(runtime_filters, |column| {
            let (source, column) = self.output.sources[column];
            (source == side && self.sides[1 - side].gives_alone.is_none()).then_some(column)
        })
    }

    /// Those of `side`'s rows in `range` that it gives alone.
    fn alone(
        &self,
        side: usize,
        matched: &Matched,
        range: std::ops::Range<usize>,
    ) -> Result<Option<RecordBatch>> {
        let Some(wanted) = self.sides[side].gives_alone else { return Ok(None) };
        let (mut rows, mut count) = (vec![0; range.len()], 0);
        let marks = &matched.has_match[range.clone()];
        let (is_all, wanted) = (wanted == Alone::AllMarked, wanted == Alone::Matched);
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
async fn hold(
    input: &Arc<dyn Step>,
    run: &Run,
    runtime_filters: Vec<RuntimeFilter>,
    reservation: &MemoryReservation,
) -> Result<RecordBatch> {
    let (mut flow, mut held, mut count) = (input.clone().start(run, runtime_filters), Vec::new(), 0);
    while let Some(rows) = flow.try_next().await? {
        let rows = compacted(input.schema(), &rows)?;
        reservation.try_grow(batch_bytes(&rows))?;
        count += rows.num_rows();
        held.push(rows);
    }
    if count >= u32::MAX as usize {
        return resources_err!("a join cannot hold {count} rows on one node: filter earlier");
    }
    if held.len() == 1 {
        return Ok(held.swap_remove(0));
    }
    // Values and views are copied, and the text of views is not.
    let copy = reservation.new_empty();
    copy.try_grow(reservation.size().min(count * input.schema().fields().len() * size_of::<u128>()))?;
    Ok(concat_batches(input.schema(), &held)?)
}

impl Side {
    /// For those of its keys that are plain columns, as far as there is memory: they must be among the `held`.
    fn among(&self, held: &Keys, reservation: &MemoryReservation) -> Vec<RuntimeFilter> {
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
        self.keys.iter().zip(&held.columns).filter_map(runtime_filter).collect()
    }

    fn keys_of(&self, rows: &RecordBatch) -> Result<Keys> {
        let keys = if rows.num_rows() == 0 { Vec::new() } else { evaluate_all(&self.keys, rows)? };
        Ok(Keys::of(&keys))
    }
}

impl Matched {
    fn new(rows: RecordBatch, is_marked: bool) -> Matched {
        Matched { has_match: vec![false; if is_marked { rows.num_rows() } else { 0 }], rows }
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

    fn of_pairs(&self, sides: [&Matched; 2], [left, right]: Pairs) -> Result<RecordBatch> {
        let count = left.len();
        self.gather([Some((&sides[LEFT].rows, left)), Some((&sides[RIGHT].rows, right))], &[], count)
    }
}

impl Running for Joining {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            let rows = if self.probing.is_some() {
                self.advance()?
            } else if let Some(right) = &mut self.right {
                let side = &self.join.sides[RIGHT];
                match right.try_next().await? {
                    Some(rows) => {
                        let probe = self.table.probe(side.keys_of(&rows)?);
                        let is_marked = side.gives_alone.is_some() || !self.join.gives_pairs;
                        self.probing = Some((Matched::new(rows, is_marked), probe));
                    }
                    None => self.right = None,
                }
                continue;
            } else if self.left_done < self.left.has_match.len() {
                let start = self.left_done;
                self.left_done = self.left.has_match.len().min(start + BATCH_ROWS);
                self.join.alone(LEFT, &self.left, start..self.left_done)?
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

impl Joining {
    /// A bounded amount of work on the batch that is being probed.
    fn advance(&mut self) -> Result<Option<RecordBatch>> {
        if let Some((right, _)) = self.probing.take_if(|(_, probe)| probe.is_over()) {
            return self.join.alone(RIGHT, &right, 0..right.has_match.len());
        }
        let (right, probe) = self.probing.as_mut().expect("a batch is being probed");
        let only_marks_left = !self.join.gives_pairs && self.join.sides[LEFT].gives_alone.is_some();
        let mut pairs = match only_marks_left && self.join.condition.is_some() {
            true => self.table.advance_past(&self.left.has_match, probe, BATCH_ROWS),
            false => self.table.advance(probe, BATCH_ROWS),
        };
        if let Some((condition, columns)) = self.join.condition.as_ref().filter(|_| !pairs[LEFT].is_empty()) {
            let passes =
                test_pairs(condition.as_ref(), &columns.of_pairs([&self.left, right], pairs.clone())?)?;
            let passes = as_boolean_array(&passes)?;
            retain(&mut pairs, |pair, _, _| passes.is_valid(pair) && passes.value(pair));
        }
        if self.join.gives_pairs {
            self.left.mark(&pairs[LEFT]);
            right.mark(&pairs[RIGHT]);
            return (!pairs[LEFT].is_empty())
                .then(|| self.join.output.of_pairs([&self.left, right], pairs))
                .transpose();
        }
        // A semi or anti join need not find every pair, of which a repeated key has very many.
        if !only_marks_left {
            right.mark(&pairs[RIGHT]);
        } else if self.join.condition.is_some() {
            self.left.mark(&pairs[LEFT]);
            return Ok(None);
        } else {
            // Whichever row marked this one first has the same key, and goes on to mark the rest.
            let (has_match, is_done) = (&mut self.left.has_match[..], &mut right.has_match[..]);
            for (held, probing) in pairs[LEFT].iter().zip(&pairs[RIGHT]) {
                is_done[*probing as usize] |= std::mem::replace(&mut has_match[*held as usize], true);
            }
        }
        probe.give_up(&right.has_match);
        Ok(None)
    }
}
