//! Gives codes to text that has few different values, so that what follows can work on small numbers.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, MAX_INLINE_VIEW_LEN, StringViewBuilder};
use arrow::compute::{cast, rank};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use berth_columns::{Coded, Column, Numbers};
use berth_types::{same_bytes, text_hashes};
use hashbrown::HashTable;

/// So text that has many values is given up after some microseconds.
const ENTRIES_MAX: usize = 1024;
const ROWS_FOR_EACH_ENTRY_MIN: usize = 4;

struct Dictionary {
    /// The hash, the view and the code of each entry.
    table: HashTable<(u64, u128, u16)>,
    entries: StringViewBuilder,
    entries_max: usize,
}

/// The codes of all of `parts`, and their entries, no two of which are equal. A NULL has any code.
pub(super) fn few_texts(parts: &[Column]) -> Option<(Vec<u16>, ArrayRef)> {
    let rows: usize = parts.iter().map(Column::rows).sum();
    let mut dictionary = Dictionary {
        table: HashTable::new(),
        entries: StringViewBuilder::with_capacity(0),
        entries_max: ENTRIES_MAX.min(rows / ROWS_FOR_EACH_ENTRY_MIN),
    };
    let mut all = Vec::with_capacity(rows);
    for part in parts {
        match part {
            Column::Coded(Coded { codes, entries, .. }) if entries.len() <= codes.rows() => {
                let mut new = Vec::with_capacity(entries.len());
                dictionary.add(entries, &mut new)?;
                let new = &new[..];
                all.extend(codes.map(move |code| new.get(code as usize).copied().unwrap_or(0)));
            }
            other => dictionary.add(&other.to_arrow(), &mut all)?,
        }
    }
    Some((all, Arc::new(dictionary.entries.finish())))
}

/// Numbers that compare as its values do, if those are numbers or few texts. Floats go by their total order.
pub(super) fn in_order(column: &Column) -> Option<Numbers> {
    let in_total_order = |value: f64| value.to_bits() as i64 ^ (value.to_bits() as i64 >> 63 & i64::MAX);
    match column {
        Column::Plain(values) if let Some(floats) = values.as_primitive_opt::<Float64Type>() => {
            Numbers::of(&floats.unary::<_, Int64Type>(in_total_order))
        }
        Column::Plain(texts) | Column::Coded(Coded { entries: texts, .. })
            if *texts.data_type() == DataType::Utf8View =>
        {
            let (mut codes, entries) = few_texts(std::slice::from_ref(column))?;
            let ranks = rank(&cast(&entries, &DataType::Utf8).ok()?, None).ok()?;
            codes.iter_mut().for_each(|code| *code = ranks[usize::from(*code)] as u16);
            let (offsets, greatest, nulls) = (codes.into(), ranks.len() as i64, column.nulls());
            Some(Numbers { kind: DataType::Int64, base: 0, offsets, least: 1, greatest, nulls })
        }
        other => other.to_numbers(),
    }
}

impl Dictionary {
    fn add(&mut self, texts: &ArrayRef, codes: &mut Vec<u16>) -> Option<()> {
        let texts = texts.as_string_view_opt()?;
        for (row, (hash, view)) in text_hashes(texts).zip(texts.views()).enumerate() {
            let is_same = |(_, known, code): &(u64, u128, u16)| match *view as u32 <= MAX_INLINE_VIEW_LEN {
                true => known == view,
                false => same_bytes(self.entries.get_value(usize::from(*code)), texts.value(row).as_bytes()),
            };
            codes.push(match self.table.find(hash, is_same) {
                Some((.., code)) => *code,
                None if self.table.len() >= self.entries_max => return None,
                None => {
                    let code = self.table.len() as u16;
                    self.entries.append_value(texts.value(row));
                    self.table.insert_unique(hash, (hash, *view, code), |(hash, ..)| *hash);
                    code
                }
            });
        }
        Some(())
    }
}
