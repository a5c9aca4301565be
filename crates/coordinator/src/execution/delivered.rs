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

use arrow::array::{BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use berth_sql::bounds::sizes;
use berth_types::{Error, Result};
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_128;

use crate::Charge;

/// 128 MiB of digests.
const ROWS_MAX: usize = 8 << 20;
/// To sort more would hold up the thread's other sessions.
const SORTED_INLINE_MAX: usize = 1 << 16;
/// For the rows that are in Arrow's row format at once. There a boolean of an array takes ten bytes, and in a page a bit.
const ENCODED_BYTES_MAX: usize = 8 << 20;

pub type Digest = u128;

pub struct Delivered {
    /// Those of earlier runs come first, and are sorted.
    digests: Vec<Digest>,
    /// For each of those, whether the present run has given it.
    repeated: BooleanBufferBuilder,
    /// How many it has yet to give.
    expected: usize,
    /// False if some later rows have no digest here.
    is_known: bool,
    charge: Charge,
}

impl Delivered {
    pub fn new(charge: Charge) -> Delivered {
        let repeated = BooleanBufferBuilder::new(0);
        Delivered { digests: Vec::new(), repeated, expected: 0, is_known: true, charge }
    }

    pub fn is_known(&self) -> bool {
        self.is_known
    }

    pub fn len(&self) -> usize {
        self.digests.len()
    }

    pub fn is_empty(&self) -> bool {
        self.is_known && self.digests.is_empty()
    }

    /// Whether the present run has given every row that the earlier ones did.
    pub fn has_caught_up(&self) -> bool {
        self.expected == 0
    }

    /// Ends the present run. Only the first `rows` that were added have gone out, and all of those were known.
    pub fn truncate(&mut self, rows: usize) {
        self.digests.truncate(rows);
        self.digests.shrink_to_fit();
        (self.repeated, self.expected, self.is_known) = (BooleanBufferBuilder::new(0), 0, true);
        self.charge.shrink_to(size_of_val(&self.digests[..]));
    }

    /// Begins another run.
    pub fn rewind(&mut self) {
        assert!(self.is_known, "only what is known is made again");
        match self.digests.len() > SORTED_INLINE_MAX {
            true => block_in_place(|| self.digests.sort_unstable()),
            false => self.digests.sort_unstable(),
        }
        self.expected = self.digests.len();
        self.repeated = BooleanBufferBuilder::new(self.expected);
        self.repeated.append_n(self.expected, false);
    }

    /// Ticks off one row of an earlier run, if any with this digest is left.
    fn is_repeat(&mut self, digest: Digest) -> bool {
        // Equal digests are ticked off from the left, so one search finds the next of them.
        let (mut low, mut high) = (0, self.repeated.len());
        while low < high {
            let middle = low.midpoint(high);
            let found = self.digests[middle];
            match found < digest || found == digest && self.repeated.get_bit(middle) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        let is_repeat = low < self.repeated.len() && self.digests[low] == digest;
        if is_repeat {
            self.repeated.set_bit(low, true);
            self.expected -= 1;
        }
        is_repeat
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
            let is_behind = !self.has_caught_up();
            let is_repeat = is_behind && self.is_repeat(*digest);
            is_new.push(!is_repeat);
            early += usize::from(is_behind && !is_repeat);
            !is_repeat
        });
        Ok((filter_record_batch(&rows, &BooleanArray::from(is_new)).map_err(Error::internal)?, early))
    }

    /// Whether so many more rows can be remembered.
    pub fn make_room(&mut self, rows: usize) -> bool {
        let rows = self.digests.len() + rows;
        self.is_known && rows <= ROWS_MAX && self.charge.grow_to(rows * size_of::<Digest>()).is_ok()
    }

    /// Notes rows that may go out. If they do without room for their digests, the delivery cannot be made again.
    pub fn add(&mut self, more: Vec<Digest>) {
        self.is_known = self.make_room(more.len());
        if self.is_known {
            self.digests.extend(more);
        }
    }

    /// Saves the memory for rows that are not expected to go out before the delivery ends.
    pub fn stop_adding(&mut self) {
        self.is_known = false;
    }

    /// All that was added has gone out. Digests of only a part of it are of no use, once this run is past them.
    pub fn confirm(&mut self) {
        if !self.is_known && self.has_caught_up() {
            self.truncate(0);
            self.is_known = false;
        }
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
        delivered.rewind();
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
