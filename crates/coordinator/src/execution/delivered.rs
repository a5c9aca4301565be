//! The rows that a client has had of a delivery that is not finished, so that they can be left out if it is made again.
//!
//! A second run may give its rows in another order: replicas merge their segments at different times, and shuffled
//! rows arrive as they please. So rows are remembered by digest, and counted:
//!
//! ```text
//!  first run    a b b │ lost
//!  second run   b c b a b     the client gets c, and the last b
//! ```
//!
//! If both runs sort the same rows, those that are left out are a prefix but for ties, and the rest stay in order. If
//! they might not, a new row that comes *early*, before the last repeat, must be seen to tie with the last that went out.

use std::collections::hash_map::Entry;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use berth_sql::bounds::sizes;
use berth_types::{Error, Result};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_128;

use crate::Charge;

/// 128 MiB of digests.
const ROWS_MAX: usize = 8 << 20;
/// For the rows that are in Arrow's row format at once. There a boolean of an array takes ten bytes, and in a page a bit.
const ENCODED_BYTES_MAX: usize = 8 << 20;

pub type Digest = u128;

pub struct Delivered {
    /// None if some rows have gone out that are not in it.
    digests: Option<Vec<Digest>>,
    /// Those that the present run has yet to give, each with how many times.
    expected: FxHashMap<Digest, u32>,
    charge: Charge,
}

impl Delivered {
    pub fn new(charge: Charge) -> Delivered {
        Delivered { digests: Some(Vec::new()), expected: FxHashMap::default(), charge }
    }

    pub fn is_known(&self) -> bool {
        self.digests.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.digests.as_ref().is_some_and(Vec::is_empty)
    }

    /// Whether the present run has given every row that the earlier ones did.
    pub fn has_caught_up(&self) -> bool {
        self.expected.is_empty()
    }

    pub fn clear(&mut self) {
        self.digests = Some(Vec::new());
        self.expected = FxHashMap::default();
        self.charge.shrink_to(0);
    }

    /// Begins another run.
    pub fn rewind(&mut self) -> Result<()> {
        let digests = self.digests.as_ref().expect("only what is known is made again");
        // The list, and a table that is at least half full.
        self.charge.grow_to(digests.len() * 5 * size_of::<Digest>())?;
        self.expected = FxHashMap::default();
        digests.iter().for_each(|digest| *self.expected.entry(*digest).or_default() += 1);
        Ok(())
    }

    /// Takes out of `rows`, and out of their `digests`, those that have gone out before. Also says how many of
    /// the rest came early.
    pub fn without_repeats(
        &mut self,
        rows: RecordBatch,
        digests: &mut Vec<Digest>,
    ) -> Result<(RecordBatch, usize)> {
        if self.has_caught_up() {
            return Ok((rows, 0));
        }
        let (mut is_new, mut early) = (Vec::with_capacity(digests.len()), 0);
        digests.retain(|digest| {
            let is_behind = !self.expected.is_empty();
            let entry = self.expected.entry(*digest);
            is_new.push(matches!(entry, Entry::Vacant(_)));
            early += usize::from(is_behind && matches!(entry, Entry::Vacant(_)));
            match entry {
                Entry::Vacant(_) => return true,
                Entry::Occupied(times) if *times.get() == 1 => _ = times.remove(),
                Entry::Occupied(mut times) => *times.get_mut() -= 1,
            }
            false
        });
        Ok((filter_record_batch(&rows, &BooleanArray::from(is_new)).map_err(Error::internal)?, early))
    }

    /// Notes rows that are going out. Without room for their digests, the delivery cannot be made again.
    pub fn add(&mut self, more: Vec<Digest>) {
        self.digests = self.digests.take().and_then(|mut digests| {
            digests.extend(more);
            let fits = digests.len() <= ROWS_MAX && self.charge.grow_to(size_of_val(&digests[..])).is_ok();
            fits.then_some(digests)
        });
    }
}

/// Some rows in any order, however many: their count, and the sum of their digests.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Tally {
    pub rows: u64,
    sum: Digest,
}

impl Tally {
    pub fn add(&mut self, digests: &[Digest]) {
        self.rows += digests.len() as u64;
        self.sum = digests.iter().fold(self.sum, |sum, digest| sum.wrapping_add(*digest));
    }
}

/// Rows have the same digest only if they are the same to the bit, but for the `inexact` columns.
pub fn digests(rows: &RecordBatch, inexact: &[usize]) -> Result<Vec<Digest>> {
    let exact = (0..rows.num_columns()).filter(|column| !inexact.contains(column));
    let columns: Vec<_> = exact.map(|column| rows.column(column).clone()).collect();
    if columns.is_empty() {
        return Ok(vec![0; rows.num_rows()]);
    }
    let count = rows.num_rows();
    if count > 1 && columns.iter().map(|column| sizes::all_bytes(column)).sum::<usize>() > ENCODED_BYTES_MAX {
        let [first, rest] = [rows.slice(0, count / 2), rows.slice(count / 2, count - count / 2)];
        return Ok([digests(&first, inexact)?, digests(&rest, inexact)?].concat());
    }
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    let encoded =
        RowConverter::new(fields.collect()).and_then(|converter| converter.convert_columns(&columns));
    Ok(encoded.map_err(Error::internal)?.iter().map(|row| xxh3_128(row.data())).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, AsArray, StringArray};
    use berth_exec::Memory;

    use super::*;
    use crate::client_memory::Quotas;

    /// What the client gets of a run that gives one row for each of `letters`.
    fn run(delivered: &mut Delivered, letters: &str) -> String {
        delivered.rewind().unwrap();
        let column: ArrayRef = Arc::new(StringArray::from_iter_values(letters.chars().map(String::from)));
        let rows = RecordBatch::try_from_iter([("letter", column)]).unwrap();
        let mut digests = digests(&rows, &[]).unwrap();
        let (rows, _) = delivered.without_repeats(rows, &mut digests).unwrap();
        delivered.add(digests);
        rows.column(0).as_string::<i32>().iter().flatten().collect()
    }

    #[test]
    fn later_runs_give_exactly_the_rows_that_earlier_ones_did_not() {
        let quotas = Quotas::new(Memory::new(1 << 20, std::env::temp_dir()).unwrap(), 1 << 19);
        let mut delivered = Delivered::new(quotas.of("reader").empty_charge());
        assert_eq!(run(&mut delivered, "abb"), "abb");
        assert_eq!(run(&mut delivered, "cb"), "c");
        assert!(!delivered.has_caught_up());
        assert_eq!(run(&mut delivered, "bcbabd"), "bd");
        assert!(delivered.has_caught_up());
    }
}
