//! The rows that a scan copies out of one row group, and the copying of their values.

use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::NullBuffer;
use berth_columns::{Ahead, Width, lanes};

use crate::decoded::Nulls;
use crate::select::{Rows, Selection, count_ones, list};

/// A [`Selection`], or a part of one.
#[derive(Clone)]
pub(crate) enum Taken<'a> {
    Rows(Rows<'a>),
    Masked { run: Range<usize>, mask: &'a [u64], count: usize },
}

/// Only as far as the last row group that had a NULL.
pub(crate) struct Validity(BooleanBufferBuilder);

impl<'a> Taken<'a> {
    pub fn of(rows: &'a Selection, picks: &'a [u32]) -> Taken<'a> {
        match rows.mask() {
            Some(mask) => Taken::Masked { run: rows.run(), mask, count: rows.len() },
            None => Taken::Rows(rows.rows(picks)),
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Taken::Rows(rows) => rows.len(),
            Taken::Masked { count, .. } => *count,
        }
    }

    /// The same rows, numbered from `first`. Picked ones are listed in `scratch`.
    pub fn counted_from<'b>(&'b self, first: usize, scratch: &'b mut Vec<u32>) -> Taken<'b> {
        match self {
            _ if first == 0 => self.clone(),
            Taken::Rows(rows) => Taken::Rows(rows.counted_from(first, scratch)),
            &Taken::Masked { ref run, mask, count } => {
                Taken::Masked { run: run.start - first..run.end - first, mask, count }
            }
        }
    }

    /// Takes off its first rows: `rows_max` of them, or up to 63 fewer, since a mask is cut between words.
    pub fn split_off(&mut self, rows_max: usize) -> Taken<'a> {
        let first;
        (first, *self) = match self.clone() {
            all if all.len() <= rows_max => (all, Taken::Rows(Rows::Run(0..0))),
            Taken::Rows(rows) => {
                let (first, rest) = rows.split_at(rows_max);
                (Taken::Rows(first), Taken::Rows(rest))
            }
            Taken::Masked { run, mask, count } => {
                let (mut words, mut own) = (0, 0);
                while let more @ 1.. = (rows_max - own) / 64 {
                    (words, own) = (words + more, own + count_ones(&mask[words..][..more]));
                }
                let (middle, (before, after)) = (run.start + 64 * words, mask.split_at(words));
                (
                    Taken::Masked { run: run.start..middle, mask: before, count: own },
                    Taken::Masked { run: middle..run.end, mask: after, count: count - own },
                )
            }
        };
        first
    }

    /// Says how many of its rows come before a row. Those that it is asked about must not descend.
    pub fn counter(&self) -> impl FnMut(usize) -> usize {
        let (mut words, mut counted) = (0, 0);
        move |row| match self {
            Taken::Rows(Rows::Run(run)) => row.clamp(run.start, run.end) - run.start,
            Taken::Rows(Rows::Picked(picked)) => {
                counted += picked[counted..].iter().take_while(|own| (**own as usize) < row).count();
                counted
            }
            Taken::Masked { run, mask, .. } => {
                let bits = row.clamp(run.start, run.end) - run.start;
                counted += count_ones(&mask[std::mem::replace(&mut words, bits / 64)..bits / 64]);
                counted
                    + mask
                        .get(words)
                        .map_or(0, |word| (word & !(u64::MAX << (bits % 64))).count_ones() as usize)
            }
        }
    }

    /// A mask is listed in `scratch`.
    pub fn listed<'b>(&'b self, scratch: &'b mut Vec<u32>) -> Rows<'b> {
        match self {
            Taken::Rows(rows) => rows.clone(),
            Taken::Masked { run, mask, .. } => {
                scratch.clear();
                list(run.start, mask, scratch);
                Rows::Picked(scratch)
            }
        }
    }

    /// Appends its rows of `all` to `out`, and returns them there.
    pub fn append<'b, T: Width>(&self, all: &[T], out: &'b mut Vec<T>, mut ahead: Ahead) -> &'b mut [T] {
        let start = out.len();
        match self {
            Taken::Rows(Rows::Run(run)) => {
                let (whole, rest) = all[run.clone()].as_chunks::<64>();
                out.reserve(run.len());
                for values in whole {
                    ahead.fetch_64::<T>();
                    out.extend_from_slice(values);
                }
                out.extend_from_slice(rest)
            }
            Taken::Rows(Rows::Picked(picked)) => out.extend(picked.iter().map(move |row| all[*row as usize])),
            Taken::Masked { run, mask, count } => {
                out.resize(start + count, T::default());
                lanes::compress(&all[run.clone()], mask, &mut out[start..], ahead);
            }
        }
        &mut out[start..]
    }

    pub fn values<T: Width>(&self, all: &[T]) -> Vec<T> {
        let mut own = Vec::with_capacity(self.len());
        self.append(all, &mut own, Ahead::NONE);
        own
    }

    pub fn nulls(&self, all: Option<&Nulls>) -> Option<NullBuffer> {
        let mut valid = Validity::new();
        valid.push(all, self, 0);
        valid.finish(self.len())
    }
}

impl Validity {
    pub fn new() -> Validity {
        Validity(BooleanBufferBuilder::new(0))
    }

    #[inline]
    pub fn push(&mut self, nulls: Option<&Nulls>, rows: &Taken, rows_before: usize) {
        let (Validity(valid), Some(nulls)) = (self, nulls) else { return };
        valid.reserve(rows_before + rows.len() - valid.len());
        valid.append_n(rows_before - valid.len(), true);
        match rows {
            Taken::Rows(Rows::Run(run)) => valid.append_packed_range(run.clone(), &nulls.valid),
            Taken::Rows(Rows::Picked(picked)) => picked.chunks(64).for_each(|rows| {
                let bit = |row: &u32| u64::from(nulls.is_valid(*row as usize));
                valid.append_word(rows.iter().rev().fold(0, |word, row| word << 1 | bit(row)), rows.len())
            }),
            Taken::Masked { run, mask, .. } => lanes::compress_bits(nulls.mask(run.clone()), mask, valid),
        }
    }

    /// It is then empty.
    pub fn finish(&mut self, rows: usize) -> Option<NullBuffer> {
        let nulls = (!self.0.is_empty()).then(|| {
            self.0.append_n(rows - self.0.len(), true);
            NullBuffer::new(self.0.finish())
        });
        nulls.filter(|nulls| nulls.null_count() > 0)
    }
}
