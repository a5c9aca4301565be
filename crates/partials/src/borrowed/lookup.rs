//! Some rows of a lender in a hash table, from which the columns of row groups are made.

use arrow::array::Int64Array;
use arrow::buffer::NullBuffer;
use berth_columns::{Chunk, Column, Numbers, bits, simd};
use berth_exec::{Chunks, Reservation};
use berth_storage::PackedColumn;
use berth_types::Result;
use futures::TryStreamExt;

use super::cells::{Cells, Dictionary};
use super::words::Packing;
use crate::rows::hold;

const SLOTS_FOR_EACH_ROW: usize = 4;
/// For each row: up to twice those, the first of them to try, and its marks.
const ROW_BYTES: usize = 38;
/// For each of its columns, beside the chunk that it came in.
const CELL_BYTES: usize = 9;
/// Codes into no more take four bits, so nothing is gained by leaving out those that a row group lacks.
const SHARED_TEXTS_MAX: usize = 16;
/// Of a column's texts: in any case, and more for each row. A scan holds those of many row groups at once.
const TEXT_BYTES_ALWAYS: usize = 4096;
const TEXT_BYTES_A_ROW_MAX: usize = 64;

/// Row zero stands for no partner: no slot names it, and its values are NULL.
pub struct Table {
    packing: Packing,
    words: Vec<Vec<i64>>,
    /// Of each key.
    dictionaries: Vec<Dictionary>,
    values: Vec<Values>,
    slots: Vec<u32>,
    /// The rows in the slots whose key another row has too, ascending.
    repeated: Vec<u32>,
    _memory: Reservation,
}

#[derive(Default)]
struct Values {
    cells: Vec<i64>,
    /// Empty if only row zero is NULL.
    are_valid: Vec<bool>,
    dictionary: Dictionary,
}

/// `position` gives the number that stands for a text.
fn numbers(key: &Column, position: impl FnMut(&str) -> i64) -> Numbers {
    key.to_numbers().unwrap_or_else(|| {
        let Cells { values, nulls } = Cells::of(key, position);
        Numbers::of(&Int64Array::new(values.into(), nulls)).expect("they are integers")
    })
}

/// The rows that have a NULL among these.
fn without_keys(keys: &[Numbers]) -> Vec<u32> {
    let nulls = keys.iter().fold(None, |all, key| NullBuffer::union(all.as_ref(), key.nulls.as_ref()));
    nulls.map_or(Vec::new(), |nulls| bits::positions(&!nulls.inner()))
}

impl Values {
    fn of<'a>(columns: impl Iterator<Item = &'a Column>, rows: usize) -> Values {
        let mut all = Values { cells: Vec::with_capacity(rows), ..Values::default() };
        all.cells.push(0);
        for column in columns {
            let Cells { values, nulls } = Cells::of(column, |text| all.dictionary.add(text));
            if let Some(nulls) = nulls {
                all.are_valid.resize(rows, true);
                (!nulls.inner()).set_indices().for_each(|row| all.are_valid[all.cells.len() + row] = false);
            }
            all.cells.extend_from_slice(&values);
        }
        // So that no NULL widens a column's range.
        let Values { cells, are_valid, .. } = &mut all;
        let filler = (1..rows).find(|row| are_valid.get(*row) != Some(&false)).map_or(0, |row| cells[row]);
        cells
            .iter_mut()
            .zip(&*are_valid)
            .for_each(|(cell, is_valid)| *cell = if *is_valid { *cell } else { filler });
        cells[0] = filler;
        are_valid.iter_mut().take(1).for_each(|is_valid| *is_valid = false);
        all
    }
}

impl Table {
    /// The first of the `width` columns are `keys`. `None` if the rows are too many, or there is no memory to spare.
    pub async fn of(
        mut input: Chunks,
        (keys, width): (usize, usize),
        rows_max: usize,
        mut memory: Reservation,
    ) -> Result<Option<Table>> {
        let (mut chunks, mut rows) = (Vec::new(), 1);
        while let Some(chunk) = input.try_next().await? {
            rows += chunk.rows;
            let own_bytes: usize = chunk.columns.iter().map(Column::bytes).sum();
            if rows > rows_max
                || !hold(&mut memory, own_bytes + chunk.rows * (ROW_BYTES + width * CELL_BYTES))
            {
                return Ok(None);
            }
            chunks.push(chunk);
        }
        let values = (keys..width).map(|at| Values::of(chunks.iter().map(|chunk| &chunk.columns[at]), rows));
        let (values, mut dictionaries) =
            (Vec::from_iter(values), Vec::from_iter((0..keys).map(|_| Dictionary::default())));
        let of_chunk = |chunk: Chunk| {
            let each = chunk.columns.iter().zip(&mut dictionaries);
            Vec::from_iter(each.map(|(key, dictionary)| numbers(key, |text| dictionary.add(text))))
        };
        let chunks = Vec::from_iter(chunks.into_iter().map(of_chunk));
        let texts = dictionaries.iter().chain(values.iter().map(|own| &own.dictionary));
        if !hold(&mut memory, texts.map(|own| own.bytes).sum()) {
            return Ok(None);
        }
        let range = |at: usize| {
            let each = chunks.iter().map(|keys| (keys[at].least, keys[at].greatest));
            each.reduce(|all, own| (all.0.min(own.0), all.1.max(own.1))).unwrap_or_default()
        };
        let (packing, mut has_keys) = (Packing::new((0..keys).map(range)), vec![true; rows]);
        let mut words = Vec::from_iter((0..packing.words).map(|_| Vec::with_capacity(rows)));
        words.iter_mut().for_each(|own| own.push(0));
        has_keys[0] = false;
        for keys in &chunks {
            without_keys(keys).into_iter().for_each(|row| has_keys[words[0].len() + row as usize] = false);
            packing.append(keys, &mut words);
        }
        let slots = vec![0; (SLOTS_FOR_EACH_ROW * rows).next_power_of_two()];
        let mut table =
            Table { packing, words, dictionaries, values, slots, repeated: Vec::new(), _memory: memory };
        table.fill_slots(&has_keys);
        Ok(Some(table))
    }

    /// Each row first takes its first slot, whoever has it. Only the few that have lost theirs then search.
    fn fill_slots(&mut self, has_keys: &[bool]) {
        let (firsts, mut has_lost) = (self.first_slots(&self.words), has_keys.to_vec());
        for (row, first) in firsts.iter().enumerate().filter(|(row, _)| has_keys[*row]) {
            self.slots[*first as usize] = row as u32;
        }
        for ((row, first), has_lost) in firsts.iter().enumerate().zip(&mut has_lost) {
            *has_lost &= self.slots[*first as usize] != row as u32;
        }
        for row in bits::positions(&bits::test(&has_lost, |has_lost| has_lost)) {
            let slot = self.slot(firsts[row as usize], &self.words, row as usize);
            match self.slots[slot] {
                0 => self.slots[slot] = row,
                other => self.repeated.push(other),
            }
        }
        self.repeated.sort_unstable();
    }

    /// The row that each of `keys` joins, or zero. `None` if any has several.
    pub fn partners(&self, keys: &[Chunk]) -> Option<Vec<u32>> {
        let (mut words, mut nulls) = (vec![Vec::new(); self.words.len()], Vec::new());
        for chunk in keys {
            let each = chunk.columns.iter().zip(&self.dictionaries);
            let keys =
                Vec::from_iter(each.map(|(key, texts)| numbers(key, |text| texts.find(text).unwrap_or(-1))));
            nulls.extend(without_keys(&keys).into_iter().map(|row| words[0].len() + row as usize));
            self.packing.append(&keys, &mut words);
        }
        let mut rows = self.look_up(&words);
        nulls.into_iter().for_each(|at| rows[at] = 0);
        let is_repeated = |row: &u32| self.repeated.binary_search(row).is_ok();
        (self.repeated.is_empty() || !rows.iter().any(is_repeated)).then_some(rows)
    }

    /// Of the value with this number. `None` if its texts are too long.
    pub fn column(&self, value: usize, is_text: bool, partners: &[u32]) -> Option<PackedColumn> {
        let Values { cells: values, are_valid, dictionary: Dictionary { texts: all, bytes, .. } } =
            &self.values[value];
        let mut cells = Vec::from_iter(partners.iter().map(|row| values[*row as usize]));
        let valid = match are_valid.is_empty() {
            true => bits::test(partners, |row| row != 0),
            false => bits::test(partners, |row| are_valid[row as usize]),
        };
        let mut texts = Vec::new();
        if all.len() > SHARED_TEXTS_MAX || *bytes > TEXT_BYTES_ALWAYS {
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
        let fits = texts.iter().map(|text| text.len()).sum::<usize>()
            <= TEXT_BYTES_ALWAYS + TEXT_BYTES_A_ROW_MAX * partners.len();
        fits.then(|| PackedColumn::new(&cells, Some(valid.into()), texts))
    }

    fn first_slots(&self, words: &[Vec<i64>]) -> Vec<u32> {
        let (seed, mask) = (berth_types::hash::seed(), self.slots.len() as u32 - 1);
        let mut slots = vec![0u32; words[0].len()];
        simd!(for word in words {
            for (slot, word) in slots.iter_mut().zip(word) {
                let hash = (*word as u64 ^ seed).wrapping_add((*slot).into()).wrapping_mul(seed | 1);
                *slot = ((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as u32 & mask;
            }
        });
        slots
    }

    /// Nine rows in ten find theirs in the first slot. Those are tested a word at a time, with no branch to mispredict.
    fn look_up(&self, keys: &[Vec<i64>]) -> Vec<u32> {
        let firsts = self.first_slots(keys);
        let mut rows = Vec::from_iter(firsts.iter().map(|first| self.slots[*first as usize]));
        let mut differ = vec![false; rows.len()];
        for (key, own) in keys.iter().zip(&self.words) {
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
    fn slot(&self, first: u32, keys: &[Vec<i64>], row: usize) -> usize {
        let mut slot = first as usize;
        loop {
            let other = self.slots[slot] as usize;
            if other == 0 || keys.iter().zip(&self.words).all(|(key, own)| key[row] == own[other]) {
                return slot;
            }
            slot = (slot + 1) & (self.slots.len() - 1);
        }
    }
}
