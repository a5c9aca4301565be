//! A hash join of two batches, on keys that are whole numbers.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{DataType, Date32Type, Int16Type, Int32Type, Int64Type};
use datafusion::common::{JoinSide, JoinType};
use datafusion::physical_plan::joins::utils::{ColumnIndex, build_join_schema};
use datafusion_proto::protobuf::{self, HashJoinExecNode, PhysicalExprNode};

use super::{Expr, MOST_ROWS, Step, batch, evaluate};

/// The end of a chain, or the side of a pair that has no row.
const NONE: u32 = u32::MAX;
/// 2^64 over the golden ratio. Being odd, it takes no two numbers to the same one.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

/// The rows of the left side and of the right, pair by pair.
type Pairs = [Vec<u32>; 2];

struct Keys {
    columns: Vec<ScalarBuffer<i64>>,
    hashes: Vec<u64>,
    nulls: Option<NullBuffer>,
}

pub(super) fn compile(node: &HashJoinExecNode, left: Step, right: Step) -> Option<Step> {
    let kind = JoinType::from(protobuf::JoinType::try_from(node.join_type).ok()?);
    let is_plain = node.filter.is_none() && node.fetch.is_none() && !node.null_aware;
    let nulls_match = node.null_equality != protobuf::NullEquality::NullEqualsNothing as i32;
    if !is_plain || nulls_match || matches!(kind, JoinType::LeftMark | JoinType::RightMark) {
        return None;
    }
    let left_keys = node.on.iter().map(|on| key(&left, on.left.as_ref()?)).collect::<Option<Vec<_>>>()?;
    let right_keys = node.on.iter().map(|on| key(&right, on.right.as_ref()?)).collect::<Option<Vec<_>>>()?;
    let (mut schema, mut sources) = build_join_schema(&left.schema, &right.schema, &kind);
    if !node.projection.is_empty() {
        // No column at all is written as the one that cannot exist.
        let kept =
            node.projection.iter().filter(|column| **column != u32::MAX).map(|column| *column as usize);
        let kept: Vec<usize> = kept.collect();
        schema = schema.project(&kept).ok()?;
        sources = kept.iter().map(|column| sources[*column].clone()).collect();
    }
    Some(Step::new(Arc::new(schema), move |feed, schema| {
        let built = left.run(feed)?;
        // This spares the scan of the other side.
        if built.num_rows() == 0 && kind.empty_build_side_produces_empty_result() {
            return Some(RecordBatch::new_empty(schema.clone()));
        }
        let sides = [built, right.run(feed)?];
        let pairs = matches(&Keys::of(&left_keys, &sides[0])?, &Keys::of(&right_keys, &sides[1])?)?;
        let picks = arrange(pairs, kind, sides.each_ref().map(RecordBatch::num_rows));
        let rows = picks[0].len().max(picks[1].len());
        feed.charge(rows, schema)?;
        let picks = picks.map(indices);
        batch(
            schema,
            sources.iter().map(|source| gather(source, &sides, &picks)).collect::<Option<_>>()?,
            rows,
        )
    }))
}

fn key(side: &Step, node: &PhysicalExprNode) -> Option<Expr> {
    let key = side.expr(node)?;
    let kind = key.data_type(&side.schema).ok()?;
    matches!(kind, DataType::Int16 | DataType::Int32 | DataType::Int64 | DataType::Date32).then_some(key)
}

impl Keys {
    fn of(keys: &[Expr], rows: &RecordBatch) -> Option<Keys> {
        let mut all = Keys { columns: Vec::new(), hashes: vec![0; rows.num_rows()], nulls: None };
        for key in keys {
            let key = evaluate(key, rows)?;
            let values = match key.data_type() {
                DataType::Int16 => {
                    key.as_primitive::<Int16Type>().values().iter().map(|n| i64::from(*n)).collect()
                }
                DataType::Int32 => {
                    key.as_primitive::<Int32Type>().values().iter().map(|n| i64::from(*n)).collect()
                }
                DataType::Date32 => {
                    key.as_primitive::<Date32Type>().values().iter().map(|n| i64::from(*n)).collect()
                }
                _ => key.as_primitive_opt::<Int64Type>()?.values().clone(),
            };
            for (hash, value) in all.hashes.iter_mut().zip(values.iter()) {
                *hash = (hash.rotate_left(32) ^ *value as u64).wrapping_mul(SPREAD);
            }
            all.nulls = NullBuffer::union(all.nulls.as_ref(), key.nulls());
            all.columns.push(values);
        }
        Some(all)
    }

    fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }
}

/// `None` if there are too many, or the chains are too long.
fn matches(left: &Keys, right: &Keys) -> Option<Pairs> {
    // Mostly empty, so that a row without a match is seldom compared with anything.
    let slots = (left.hashes.len() * 4).next_power_of_two().max(2);
    let shift = u64::BITS - slots.trailing_zeros();
    let (mut first, mut next) = (vec![NONE; slots], vec![NONE; left.hashes.len()]);
    for (row, hash) in left.hashes.iter().enumerate().rev().filter(|(row, _)| !left.is_null(*row)) {
        next[row] = std::mem::replace(&mut first[(hash >> shift) as usize], row as u32);
    }
    // With the hashes and all other keys equal, the last one is too.
    let others: Vec<_> = left.columns.iter().zip(&right.columns).rev().skip(1).collect();
    let mut pairs = [(); 2].map(|()| Vec::with_capacity(right.hashes.len()));
    let mut steps_left = 2 * MOST_ROWS;
    for (row, hash) in right.hashes.iter().enumerate().filter(|(row, _)| !right.is_null(*row)) {
        let mut candidate = first[(hash >> shift) as usize];
        while candidate != NONE {
            let at = candidate as usize;
            if left.hashes[at] == *hash && others.iter().all(|(left, right)| left[at] == right[row]) {
                pairs[0].push(candidate);
                pairs[1].push(row as u32);
            }
            steps_left = steps_left.checked_sub(1)?;
            candidate = next[at];
        }
    }
    Some(pairs)
}

/// The rows that this kind of join puts out. A side whose columns it does not give has none.
fn arrange(mut pairs: Pairs, kind: JoinType, rows: [usize; 2]) -> Pairs {
    let those = |side: usize, matched: bool| -> Vec<u32> {
        let mut has_match = vec![false; rows[side]];
        pairs[side].iter().for_each(|row| has_match[*row as usize] = true);
        (0..rows[side] as u32).filter(|row| has_match[*row as usize] == matched).collect()
    };
    let unmatched = match kind {
        JoinType::LeftSemi | JoinType::LeftAnti => return [those(0, kind == JoinType::LeftSemi), Vec::new()],
        JoinType::RightSemi | JoinType::RightAnti => {
            return [Vec::new(), those(1, kind == JoinType::RightSemi)];
        }
        JoinType::Left => [those(0, false), Vec::new()],
        JoinType::Right => [Vec::new(), those(1, false)],
        JoinType::Full => [those(0, false), those(1, false)],
        _ => return pairs,
    };
    for (side, unmatched) in unmatched.into_iter().enumerate() {
        pairs[1 - side].extend(std::iter::repeat_n(NONE, unmatched.len()));
        pairs[side].extend(unmatched);
    }
    pairs
}

fn indices(rows: Vec<u32>) -> UInt32Array {
    match rows.contains(&NONE) {
        true => rows.into_iter().map(|row| (row != NONE).then_some(row)).collect(),
        false => rows.into(),
    }
}

fn gather(source: &ColumnIndex, sides: &[RecordBatch; 2], picks: &[UInt32Array; 2]) -> Option<ArrayRef> {
    let side = usize::from(source.side == JoinSide::Right);
    match sides[side].column(source.index) {
        none if none.is_empty() => Some(new_null_array(none.data_type(), picks[side].len())),
        values => take(values, &picks[side], None).ok(),
    }
}
