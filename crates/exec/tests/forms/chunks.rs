//! Random rows, and the same rows as chunks in every form that an input may give.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, Decimal128Array, Float64Array, Int64Array, RecordBatch, StringViewArray,
};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use berth_columns::{Chunk, Coded, Column, Grain, Numbers, Offsets};
use berth_types::ColumnType;
use berth_types::hash::mix;

const HOUR_US: i64 = 3_600_000_000;
/// New York's clocks went forward at 2024-03-10 07:00 UTC.
const CHANGE_US: i64 = 1_710_054_000_000_000;

pub struct Draws(pub u64);

impl Draws {
    pub fn below(&mut self, count: usize) -> usize {
        self.0 = self.0.wrapping_add(1);
        (mix(self.0) % count as u64) as usize
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }
}

pub fn schema() -> SchemaRef {
    use DataType::*;
    let (local, instant) = (ColumnType::Timestamp.arrow(), ColumnType::TimestampTz.arrow());
    let numbers =
        [("h", Int16), ("k", Int32), ("v", Int64), ("p", Decimal128(12, 2)), ("q", Decimal128(30, 4))];
    let others = [("f", Float64), ("b", Boolean), ("s", Utf8View), ("u", Utf8View)];
    let columns = numbers.into_iter().chain(others).chain([("d", Date32), ("ts", local), ("tz", instant)]);
    Arc::new(Schema::new(Vec::from_iter(columns.map(|(name, kind)| Field::new(name, kind, true)))))
}

/// Every column is coded. Neighbours often share their entries.
pub fn table(draws: &mut Draws) -> Vec<Chunk> {
    let (mut dictionaries, is_wild) = (vec![None; schema().fields().len()], draws.below(3) == 0);
    let chunk = |_| {
        let rows = draws.pick(&[3, 100, 257, 640, 1500]);
        let columns = dictionaries.iter_mut().zip(schema().fields().to_vec()).map(|(last, field)| {
            let kept = last.take().filter(|_| draws.below(3) > 0);
            let entries: ArrayRef =
                last.insert(kept.unwrap_or_else(|| entries(field.data_type(), is_wild, draws))).clone();
            let (used, is_sorted) =
                (draws.pick(&[entries.len(), entries.len().div_ceil(2)]), draws.below(3) == 0);
            let code = |row| if is_sorted { row * used / rows } else { draws.below(used) } as u64;
            let codes = Vec::from_iter((0..rows).map(code));
            let in_ten = draws.pick(&[0, 0, 0, 0, 1, 1, 9, 10]);
            let nulls =
                (in_ten > 0).then(|| NullBuffer::from_iter((0..rows).map(|_| draws.below(10) >= in_ten)));
            Column::Coded(Coded { codes: narrowed(codes.into(), used as u64, draws), entries, nulls })
        });
        Chunk { columns: columns.collect(), rows }
    };
    (0..6).map(chunk).collect()
}

fn entries(kind: &DataType, is_wild: bool, draws: &mut Draws) -> ArrayRef {
    let (count, is_extreme) = (draws.pick(&[1, 2, 5, 5, 40, 300]), is_wild && draws.below(4) == 0);
    let (start, step) = match kind {
        DataType::Timestamp(..) => (
            draws.pick(&[CHANGE_US, CHANGE_US, CHANGE_US - 223 * HOUR_US, 0]),
            draws.pick(&[1, HOUR_US / 60, HOUR_US, 24 * HOUR_US - 1, 500 * HOUR_US]),
        ),
        _ => (draws.pick(&[0, 0, 0, 3, -700]), draws.pick(&[1, 1, 50])),
    };
    let greatest = match kind {
        DataType::Int16 => i16::MAX.into(),
        DataType::Int32 => i32::MAX.into(),
        DataType::Date32 => 700_000,
        DataType::Timestamp(..) => 700_000 * 24 * HOUR_US,
        DataType::Decimal128(12, _) => 999_999_999_998,
        _ => draws.pick(&[i64::MAX, i64::MAX / 2000]),
    };
    let number = |at: i64| match at {
        0 if is_extreme => greatest,
        3 if is_extreme => -greatest - 1,
        _ => start + (at - 2) * step,
    };
    let numbers = (0..count).map(number);
    match kind {
        DataType::Decimal128(digits, _) => {
            let factor = if *digits > 18 && is_extreme { draws.pick(&[1, 1000]) } else { 1 };
            let units = numbers.map(|number| i128::from(number) * factor);
            Arc::new(Decimal128Array::from_iter_values(units).with_data_type(kind.clone()))
        }
        // Their sums are exact, in any order.
        DataType::Float64 => Arc::new(Float64Array::from_iter_values(numbers.map(|number| match number {
            -1 => -0.0,
            _ if number == greatest => draws.pick(&[f64::NAN, f64::INFINITY]),
            _ => (number % 100_000) as f64 / 4.0,
        }))),
        DataType::Utf8View => Arc::new(StringViewArray::from_iter(numbers.map(|number| {
            (number != 2).then(|| format!("{}{number}", "0".repeat(number.clamp(0, 50) as usize)))
        }))),
        _ => cast(&Int64Array::from_iter_values(numbers), kind).unwrap(),
    }
}

/// In any width that holds `greatest`.
fn narrowed(wide: Offsets, greatest: u64, draws: &mut Draws) -> Offsets {
    match greatest | draws.pick(&[0, 0, 0, 1 << 8, 1 << 16, 1 << 32]) {
        ..0x100 => wide.map(|offset| offset as u8).into(),
        0x100..0x1_0000 => wide.map(|offset| offset as u16).into(),
        0x1_0000..0x1_0000_0000 => wide.map(|offset| offset as u32).into(),
        _ => wide,
    }
}

/// The same values in any form, or others that `grain` cannot tell from them.
pub fn disguised(column: &Column, grain: Grain, draws: &mut Draws) -> Column {
    let plain = column.to_arrow();
    let numbers = match (draws.below(6), Numbers::of(&plain)) {
        (0, _) => return Column::Plain(plain),
        (1, _) | (_, None) => return column.clone(),
        (_, Some(numbers)) => numbers,
    };
    let values = numbers.values();
    let present = || (0..values.len()).filter(|row| plain.is_valid(*row)).map(|row| values[row]);
    let (least, greatest) = (present().min().unwrap_or(0), present().max().unwrap_or(0));
    if grain.are_alike(&numbers.kind, least, greatest) {
        let constant = Numbers::constant(numbers.kind, draws.pick(&[least, greatest]), values.len());
        return Column::Numbers(Numbers { nulls: numbers.nulls, ..constant });
    }
    let base = least.saturating_sub(draws.pick(&[0, 0, 7]));
    let offset = |row: usize| if plain.is_valid(row) { values[row].abs_diff(base) } else { mix(row as u64) };
    let offsets =
        narrowed(Vec::from_iter((0..values.len()).map(offset)).into(), greatest.abs_diff(base), draws);
    Column::Numbers(Numbers { base, offsets, least, greatest, ..numbers })
}

/// So few rows at a time that operators take the general way.
pub fn in_small_batches(chunk: &Chunk, schema: &SchemaRef) -> Vec<RecordBatch> {
    let batch = chunk.to_batch(schema).unwrap();
    (0..chunk.rows).step_by(60).map(|start| batch.slice(start, 60.min(chunk.rows - start))).collect()
}
