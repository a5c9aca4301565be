//! Gives each distinct key a group number, from zero, in the order in which they come. As in GROUP BY, NULLs equal each
//! other (journal/group-numbers.md).
//!
//! | Keys | Numbered by |
//! |---|---|
//! | one column of text or bytes | its own [table](texts) |
//! | one of numbers, or several columns | a few bits of each, [packed] into words |
//! | any with a float, or one of another type | DataFusion |
//!
//! Keys that come as codes are looked up [once for each combination of those](slots::ByCode).

mod key_table;
mod packed;
mod slots;
mod texts;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::datatypes::{DataType, Decimal128Type, FieldRef, Schema};
use berth_columns::{Column, Numbers, Width, simd};
use berth_types::hash::seed;
use datafusion::error::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;

use self::packed::Packed;
use self::slots::ByCode;
use self::texts::Texts;
use super::negative_zeros::NegativeZeros;

pub(super) struct Groups {
    table: Table,
    /// `None` once it has had to shrink.
    by_code: Option<ByCode>,
}

enum Table {
    Texts(Texts),
    Packed(Packed),
    Any(Box<dyn GroupValues>, NegativeZeros),
}

impl Groups {
    pub fn new(keys: &[FieldRef]) -> Result<Groups> {
        let table = match keys {
            [key] if Texts::holds(key.data_type()) => Table::Texts(Texts::new(key.data_type())),
            [key] if !Numbers::holds(key.data_type()) => return Groups::of_any(keys),
            _ if keys.iter().any(|key| key.data_type().is_floating()) => return Groups::of_any(keys),
            _ => Table::Packed(Packed::new(keys)),
        };
        Ok(Groups { table, by_code: Some(ByCode::default()) })
    }

    fn of_any(keys: &[FieldRef]) -> Result<Groups> {
        let values = new_group_values(Arc::new(Schema::new(keys.to_vec())), &GroupOrdering::None)?;
        Ok(Groups { table: Table::Any(values, NegativeZeros::new(keys)), by_code: Some(ByCode::default()) })
    }

    /// Puts each row's group in `numbers`.
    pub fn number(&mut self, keys: &[ArrayRef], numbers: &mut Vec<usize>) -> Result<()> {
        *numbers = self.table.number_plain(keys.to_vec())?.into_iter().map(|group| group as usize).collect();
        Ok(())
    }

    /// Each row's group.
    pub fn number_columns(&mut self, keys: &[&Column]) -> Result<Vec<u32>> {
        let by_code =
            self.by_code.as_mut().and_then(|it| it.number(keys, |rows| self.table.number_rows(keys, rows)));
        by_code.unwrap_or_else(|| self.table.number(keys))
    }

    /// The same of one key, which has rows, as a column that can stand for it.
    pub fn intern(&mut self, key: &Column) -> Result<Numbers> {
        let (offsets, greatest) = (self.number_columns(&[key])?.into(), self.count() as i64 - 1);
        Ok(Numbers { kind: DataType::Int64, base: 0, offsets, least: 0, greatest, nulls: None })
    }

    /// The groups of only some `rows`.
    pub fn number_rows(&mut self, keys: &[&Column], rows: &UInt32Array) -> Result<Vec<u32>> {
        self.table.number_rows(keys, rows)
    }

    pub fn count(&self) -> usize {
        match &self.table {
            Table::Texts(texts) => texts.count(),
            Table::Packed(packed) => packed.count(),
            Table::Any(any, _) => any.len(),
        }
    }

    pub fn bytes(&self) -> usize {
        let table_bytes = match &self.table {
            Table::Texts(texts) => texts.bytes(),
            Table::Packed(packed) => packed.bytes(),
            Table::Any(any, zeros) => any.size() + zeros.bytes(),
        };
        table_bytes + self.by_code.as_ref().map_or(0, ByCode::bytes)
    }

    /// Gives up, for good, the tables that it keeps only for speed.
    pub fn shrink(&mut self) {
        self.by_code = None;
        if let Table::Packed(packed) = &mut self.table {
            packed.shrink();
        }
    }

    /// Each group's key, in the order of their numbers. There must be at least one group.
    pub fn into_columns(self) -> Result<Vec<Column>> {
        let keys = match self.table {
            Table::Packed(packed) => return packed.into_columns(),
            Table::Texts(texts) => vec![texts.into_array()],
            Table::Any(mut any, zeros) => zeros.restore(any.emit(EmitTo::All)?.iter().map(masked).collect()),
        };
        Ok(keys.into_iter().map(Column::Plain).collect())
    }

    /// The same in Arrow.
    pub fn into_keys(self) -> Result<Vec<ArrayRef>> {
        Ok(self.into_columns()?.iter().map(Column::to_arrow).collect())
    }
}

impl Table {
    fn number(&mut self, keys: &[&Column]) -> Result<Vec<u32>> {
        match self {
            _ if keys[0].rows() == 0 => Ok(Vec::new()),
            Table::Texts(texts) => Ok(texts.number(&keys[0].to_arrow())),
            Table::Packed(packed) => packed.number(keys),
            Table::Any(any, zeros) => {
                let (keys, mut numbers) = (Vec::from_iter(keys.iter().map(|key| key.to_arrow())), Vec::new());
                any.intern(&Vec::from_iter(keys.iter().map(masked)), &mut numbers)?;
                zeros.note(&keys, &numbers, any.len());
                u32::try_from(any.len()).expect("no query has the memory for 2^32 groups");
                Ok(numbers.into_iter().map(|group| group as u32).collect())
            }
        }
    }

    fn number_rows(&mut self, keys: &[&Column], rows: &UInt32Array) -> Result<Vec<u32>> {
        let keys = keys.iter().map(|key| key.take(rows)).collect::<Result<Vec<_>, _>>()?;
        self.number(&Vec::from_iter(&keys))
    }

    fn number_plain(&mut self, keys: Vec<ArrayRef>) -> Result<Vec<u32>> {
        self.number(&Vec::from_iter(&Vec::from_iter(keys.into_iter().map(Column::Plain))))
    }
}

/// DataFusion's hash is fixed, and is zero for all decimals with one certain upper half. So it is given them with bits
/// flipped that nobody knows. Masking twice gives the key back.
fn masked(key: &ArrayRef) -> ArrayRef {
    let Some(decimals) = key.as_primitive_opt::<Decimal128Type>() else { return key.clone() };
    let mask = i128::from(seed()) << 64 | i128::from(seed().rotate_left(32));
    Arc::new(
        decimals.unary::<_, Decimal128Type>(|value| value ^ mask).with_data_type(key.data_type().clone()),
    )
}

/// Sets the flag of each row whose item is not that of the row before. There must be a row.
pub(super) fn note_changes<W: Width>(items: &[W], flags: &mut [u8]) {
    simd!(for ((flag, item), before) in flags[1..].iter_mut().zip(&items[1..]).zip(items) {
        *flag |= u8::from(item != before);
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use arrow::array::{Decimal128Array, Int64Array, StringViewArray};
    use arrow::util::display::array_value_to_string;
    use berth_columns::Coded;
    use berth_types::hash::mix;

    use super::*;
    use crate::encoding::column_of_type;

    /// Its range, its NULLs and its form differ from one call to the next.
    fn any_column(kind: u64, rows: usize, draw: &mut impl FnMut(u64) -> u64) -> Column {
        let (span, has_nulls, run) = (1 << [0, 1, 3, 3, 9, 63][draw(6) as usize], draw(4) == 0, 1 + draw(3));
        let first = [0, 0, 0, -5, 70, i64::MIN, i64::MAX][(draw(7) * draw(2)) as usize];
        let mut value = || (!has_nulls || draw(4) > 0).then(|| first.wrapping_add_unsigned(draw(span)));
        let values = Vec::from_iter((0..).flat_map(|_| vec![value(); run as usize]).take(rows)).into_iter();
        let entries: ArrayRef = match kind {
            0 | 1 => Arc::new(Int64Array::from_iter(values)),
            2 => Arc::new(Decimal128Array::from_iter(values.map(|it| Some(3 * i128::from(it?))))),
            _ => Arc::new(StringViewArray::from_iter(
                values.map(|it| Some(it?.to_string().repeat(it? as usize % 23))),
            )),
        };
        match draw(3) {
            0 => Column::Coded(Coded {
                codes: Vec::from_iter((0..rows).map(|_| draw(rows as u64))).into(),
                entries,
                nulls: None,
            }),
            _ => Column::Plain(entries),
        }
    }

    fn printed(columns: &[Column]) -> Vec<Vec<Option<String>>> {
        let arrays = Vec::from_iter(columns.iter().map(Column::to_arrow));
        let cell =
            |array: &ArrayRef, row| array.is_valid(row).then(|| array_value_to_string(array, row).unwrap());
        (0..arrays[0].len()).map(|row| arrays.iter().map(|array| cell(array, row)).collect()).collect()
    }

    #[test]
    fn keys_keep_their_numbers_however_their_ranges_grow() {
        for case in 0..400 {
            let mut drawn = case << 32;
            let mut draw = |below: u64| {
                drawn += 1;
                mix(drawn) % below
            };
            let kinds = Vec::from_iter((0..[1, 2, 2, 3, 7][draw(5) as usize]).map(|_| draw(4)));
            let field =
                |kind: &u64| column_of_type(any_column(*kind, 1, &mut draw).to_arrow().data_type().clone());
            let mut groups = Groups::new(&Vec::from_iter(kinds.iter().map(field))).unwrap();
            let mut expected = HashMap::new();
            for _ in 0..=draw(16) {
                let rows = 1 + draw(200) as usize;
                let keys = Vec::from_iter(kinds.iter().map(|kind| any_column(*kind, rows, &mut draw)));
                for (key, number) in
                    printed(&keys).into_iter().zip(groups.number_columns(&Vec::from_iter(&keys)).unwrap())
                {
                    let next = expected.len() as u32;
                    assert_eq!(number, *expected.entry(key).or_insert(next), "case {case}");
                }
                if draw(20) == 0 {
                    groups.shrink();
                }
            }
            let keys = printed(&groups.into_columns().unwrap());
            assert_eq!(HashMap::from_iter(keys.into_iter().zip(0..)), expected, "case {case}");
        }
    }
}
