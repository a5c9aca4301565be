//! Some rows of a lender in a hash table, from which the columns of row groups are made.

use arrow::buffer::NullBuffer;
use berth_columns::{Chunk, bits, simd};
use berth_exec::{Chunks, Reservation};
use berth_storage::PackedColumn;
use berth_types::Result;
use futures::TryStreamExt;

use super::cells::{Cells, Dictionary, with_keys};
use crate::rows::hold;

const SLOTS_FOR_EACH_ROW: usize = 4;
/// For each row: up to twice those, its hash and its marks.
const ROW_BYTES: usize = 44;
/// Of a value and its mark, in a vector that may have just doubled.
const CELL_BYTES: usize = 18;
/// Codes into no more take four bits, so nothing is gained by leaving out those that a row group lacks.
const SHARED_TEXTS_MAX: usize = 16;

/// Row zero stands for no partner: no slot names it, and it is all NULL.
pub struct Table {
    /// The keys, and then the values.
    columns: Vec<Vec<i64>>,
    are_valid: Vec<Vec<bool>>,
    dictionaries: Vec<Dictionary>,
    keys: usize,
    slots: Vec<u32>,
    /// Whether another row has its key.
    is_repeated: Vec<bool>,
    _memory: Reservation,
}

impl Table {
    /// The first of the `width` columns are `keys`. `None` if the rows are too many, or there is no memory to spare.
    pub async fn of(
        mut chunks: Chunks,
        (keys, width): (usize, usize),
        rows_max: usize,
        mut memory: Reservation,
    ) -> Result<Option<Table>> {
        let (mut columns, mut are_valid) = (vec![vec![0]; width], vec![vec![false]; width]);
        let (mut dictionaries, mut has_keys) = (Vec::new(), vec![false]);
        dictionaries.resize_with(width, Dictionary::default);
        let extend = |all: &mut Vec<bool>, nulls: Option<&NullBuffer>, rows| match nulls {
            Some(nulls) => all.extend(nulls.iter()),
            None => all.resize(all.len() + rows, true),
        };
        while let Some(chunk) = chunks.try_next().await? {
            let all = Cells::all(&chunk, &mut dictionaries);
            extend(&mut has_keys, with_keys(&all[..keys]).as_ref(), chunk.rows);
            for ((cells, values), are_valid) in all.iter().zip(&mut columns).zip(&mut are_valid) {
                values.extend_from_slice(&cells.values);
                extend(are_valid, cells.nulls.as_ref(), chunk.rows);
            }
            let text_bytes: usize = dictionaries.iter().map(|own| own.bytes).sum();
            let more = text_bytes + has_keys.len() * (ROW_BYTES + width * CELL_BYTES) - memory.bytes();
            if has_keys.len() > rows_max || !hold(&mut memory, more) {
                return Ok(None);
            }
        }
        // So that no NULL widens a column's range.
        for (values, are_valid) in columns.iter_mut().zip(&are_valid).skip(keys) {
            let filler = are_valid.iter().position(|is_valid| *is_valid).map_or(0, |row| values[row]);
            values
                .iter_mut()
                .zip(are_valid)
                .for_each(|(it, is_valid)| *it = if *is_valid { *it } else { filler });
        }
        let (slots, is_repeated) =
            (vec![0; (SLOTS_FOR_EACH_ROW * has_keys.len()).next_power_of_two()], vec![false; has_keys.len()]);
        let mut table = Table { columns, are_valid, dictionaries, keys, slots, is_repeated, _memory: memory };
        for (row, first) in table.first_slots(&table.columns[..keys]).into_iter().enumerate() {
            if has_keys[row] {
                let slot = table.slot(first, &table.columns[..keys], row);
                match table.slots[slot] {
                    0 => table.slots[slot] = row as u32,
                    other => table.is_repeated[other as usize] = true,
                }
            }
        }
        Ok(Some(table))
    }

    /// The row that each of `keys` joins, or zero. `None` if any has several.
    pub fn partners(&self, keys: &[Chunk]) -> Option<Vec<u32>> {
        let mut all = Vec::with_capacity(keys.iter().map(|chunk| chunk.rows).sum());
        for chunk in keys {
            let each = chunk.columns.iter().zip(&self.dictionaries);
            let cells =
                Vec::from_iter(each.map(|(it, texts)| Cells::of(it, |text| texts.find(text).unwrap_or(-1))));
            let (start, nulls) = (all.len(), with_keys(&cells));
            let keys = Vec::from_iter(cells.into_iter().map(|own| own.values));
            all.extend(self.look_up(&keys));
            for (partner, has_keys) in all[start..].iter_mut().zip(nulls.iter().flatten()) {
                *partner *= u32::from(has_keys);
            }
        }
        let is_any_repeated = || all.iter().any(|row| self.is_repeated[*row as usize]);
        (!self.is_repeated.contains(&true) || !is_any_repeated()).then_some(all)
    }

    /// Of the value with this number.
    pub fn column(&self, value: usize, is_text: bool, partners: &[u32]) -> PackedColumn {
        let at = self.keys + value;
        let (values, are_valid, all) = (&self.columns[at], &self.are_valid[at], &self.dictionaries[at].texts);
        let mut cells = Vec::from_iter(partners.iter().map(|row| values[*row as usize]));
        let valid = match are_valid[1..].contains(&false) {
            true => bits::test(partners, |row| are_valid[row as usize]),
            false => bits::test(partners, |row| row != 0),
        };
        let mut texts = Vec::new();
        if all.len() > SHARED_TEXTS_MAX {
            let mut codes = vec![-1; all.len()];
            for cell in &mut cells {
                let code = &mut codes[*cell as usize];
                if *code < 0 {
                    *code = texts.len() as i64;
                    texts.push(all[*cell as usize].clone());
                }
                *cell = *code;
            }
        } else if is_text {
            texts.extend(all.iter().cloned().chain(all.is_empty().then(Default::default)));
        }
        PackedColumn::new(&cells, Some(valid.into()), texts)
    }

    fn first_slots(&self, keys: &[Vec<i64>]) -> Vec<u64> {
        let (seed, shift) = (berth_types::hash::seed(), self.slots.len().leading_zeros() + 1);
        let mut hashes = vec![seed; keys[0].len()];
        simd!({
            for key in keys {
                for (hash, value) in hashes.iter_mut().zip(key) {
                    *hash = (*hash ^ *hash >> 32 ^ *value as u64).wrapping_mul(seed | 1);
                }
            }
            for hash in &mut hashes {
                *hash = (*hash ^ *hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift;
            }
        });
        hashes
    }

    /// Nine rows in ten find theirs in the first slot. Those are tested a column at a time, with no branch to mispredict.
    fn look_up(&self, keys: &[Vec<i64>]) -> Vec<u32> {
        let firsts = self.first_slots(keys);
        let mut rows = Vec::from_iter(firsts.iter().map(|first| self.slots[*first as usize]));
        let mut differ = vec![false; rows.len()];
        for (key, own) in keys.iter().zip(&self.columns) {
            for ((differs, value), row) in differ.iter_mut().zip(key).zip(&rows) {
                *differs |= *value != own[*row as usize];
            }
        }
        for at in bits::positions(&bits::test(&differ, |differs| differs)) {
            rows[at as usize] = self.slots[self.slot(firsts[at as usize], keys, at as usize)];
        }
        rows
    }

    /// The one that has the key of that `row`, or else an empty one.
    #[inline(always)]
    fn slot(&self, first: u64, keys: &[Vec<i64>], row: usize) -> usize {
        let mut slot = first as usize;
        loop {
            let other = self.slots[slot] as usize;
            if other == 0 || keys.iter().zip(&self.columns).all(|(key, own)| key[row] == own[other]) {
                return slot;
            }
            slot = (slot + 1) & (self.slots.len() - 1);
        }
    }
}
