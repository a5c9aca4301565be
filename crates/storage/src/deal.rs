//! Deals a bucket's rows to its skew splits, before anything is copied out of the cache.
//!
//! Sealed files are the same on all replicas that stand on one seal, so their rows are dealt *by position*, and a split
//! reads only its own. The splits take the row groups in turn, or each a slice of every row group if those are few.
//!
//! Replicas merge their tails at different times, so between workers only a row's *values* can say which split any
//! other row is in. Splits on one worker, *siblings*, read the very same segments, and need only cover those rows
//! together. They too take the row groups in turn, so that each is read and decoded once:
//!
//! ```text
//! splits 0 and 2 of 4 are here    sealed files                tail
//!                   row group:    a  b  c  d  e  f  g  h      i  j  k  l
//!                   read by:      0  -  2  -  0  -  2  -      0  2  0  2    for the rows that hash to 0 or 2
//! ```
//!
//! A worker that has all the splits hashes nothing.
//!
//! Invariant: which split a row is in depends on the seal, the head and the scan, and on nothing else. Each split
//! reports a digest of those, its *division*, so that a breach is an error and not a wrong answer.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::ops::Range;

use arrow::util::bit_util::get_bit;
use berth_columns::simd;
use berth_types::{ColumnType, SkewSplit, hash};

use crate::decoded::{Decoded, Values, each_width, entry, number, real_as_double, string};
use crate::select::{Selection, pick};
use crate::stored::slots::Columns;
use crate::{Contents, Part};

/// 2^32 over the golden ratio.
const SPREAD: u32 = 0x9e37_79b9;
/// So few that their hashes stay in the processor's first cache.
const CHUNK_ROWS: usize = 1024;
/// With fewer row groups for each reader, turns would be uneven, and each takes a slice of them all.
const GROUPS_FOR_EACH_READER_MIN: usize = 3;

/// How one skew split finds its rows.
pub(crate) struct Deal {
    own: SkewSplit,
    pub division: u64,
    /// The serials of the files that are dealt by position, ascending.
    files: Vec<u64>,
    /// None if it takes a slice of each of their row groups.
    in_files: Option<Stride>,
    /// Its place among its siblings, and whether they take slices of the other row groups, and not turns.
    in_others: Stride,
    slices_others: bool,
    /// None if all the rows of those others' row groups that it takes are wanted.
    dealer: Option<Dealer>,
}

/// Which of a bucket's row groups one reader takes, by their ordinals.
#[derive(Clone, Copy)]
struct Stride {
    first: usize,
    step: usize,
}

/// Picks rows by their hash, which is one that a processor works out for several at once.
struct Dealer {
    /// Positions in the table.
    by: Vec<(usize, ColumnType)>,
    /// For each of the bucket's splits, whether its rows are wanted.
    is_wanted: Vec<bool>,
    hashes: Vec<u32>,
    words: Vec<u32>,
}

impl Deal {
    /// `siblings` includes `own`. `groups_searched` must say the same on every replica.
    pub fn new(
        own: SkewSplit,
        siblings: &[SkewSplit],
        bucket: &Contents,
        by: Vec<(usize, ColumnType)>,
        groups_searched: impl Fn(&Part) -> usize,
    ) -> Deal {
        assert!(siblings.iter().all(|other| (other.partition, other.of) == (own.partition, own.of)));
        let files = bucket.positional_files();
        let turns = |groups: usize, first, step| {
            (groups >= GROUPS_FOR_EACH_READER_MIN * step).then_some(Stride { first, step })
        };
        let in_files = turns(files.iter().map(&groups_searched).sum(), own.index.into(), own.of.into());
        let columns = Vec::from_iter(by.iter().map(|(column, _)| *column));
        let division = division(files, own.of, ("row groups", in_files.is_some(), columns));
        let first = siblings.iter().position(|it| *it == own).expect("a split is among its siblings");
        let others = bucket.parts().skip(files.len());
        let in_others = Stride { first, step: siblings.len() };
        let slices_others = turns(others.map(&groups_searched).sum(), first, siblings.len()).is_none();
        let is_wanted = Vec::from_iter((0..own.of).map(|index| siblings.iter().any(|it| it.index == index)));
        let dealer = is_wanted.contains(&false);
        let dealer = dealer.then_some(Dealer { by, is_wanted, hashes: Vec::new(), words: Vec::new() });
        let mut files = Vec::from_iter(files.iter().map(|file| file.segment.serial));
        files.sort_unstable();
        Deal { own, division, files, in_files, in_others, slices_others, dealer }
    }

    /// `ordinal` counts the bucket's row groups before this one of `part`.
    pub fn takes(&self, part: &Part, ordinal: usize) -> bool {
        let stride = if self.is_positional(part) {
            self.in_files
        } else {
            Some(self.in_others).filter(|_| !self.slices_others)
        };
        stride.is_none_or(|Stride { first, step }| ordinal % step == first)
    }

    /// Those that [`Deal::select`] reads.
    pub fn columns(&self, part: &Part) -> impl Iterator<Item = usize> + use<'_> {
        self.all_columns().take(if self.is_positional(part) { 0 } else { usize::MAX })
    }

    /// In any part.
    pub fn all_columns(&self) -> impl Iterator<Item = usize> {
        self.dealer.iter().flat_map(|dealer| &dealer.by).map(|(column, _)| *column)
    }

    /// The split's rows among `run`, in a row group of `rows` that it takes.
    pub fn select(
        &mut self,
        (part, rows): (&Part, usize),
        columns: &Columns,
        run: Range<usize>,
        picks: &mut Vec<u32>,
    ) -> Selection {
        let in_files = Stride { first: self.own.index.into(), step: self.own.of.into() };
        let slice = match self.is_positional(part) {
            true => self.in_files.is_none().then_some(in_files),
            false => self.slices_others.then_some(self.in_others),
        };
        let run = slice.map_or(run.clone(), |Stride { first, step }| {
            let bound = |index: usize| (rows * index / step).clamp(run.start, run.end);
            bound(first)..bound(first + 1)
        });
        match (self.is_positional(part), &mut self.dealer) {
            (false, Some(dealer)) => {
                Selection::picked(run.clone(), picks, |picks| dealer.pick(columns, run, picks))
            }
            _ => Selection::of(run),
        }
    }

    fn is_positional(&self, part: &Part) -> bool {
        self.files.binary_search(&part.segment.serial).is_ok()
    }
}

/// Of `files` that are dealt by position to so many splits, in this `way`.
fn division(files: &[Part], splits: u16, way: impl Hash) -> u64 {
    let files = Vec::from_iter(files.iter().map(|file| (file.stored_name(), file.groups, file.live_rows())));
    BuildHasherDefault::<DefaultHasher>::new().hash_one((files, splits, way))
}

impl Contents {
    /// A digest of all that decides which of so many splits [`Contents::files_of`] gives a row to.
    pub fn division_by_files(&self, splits: u16) -> u64 {
        division(self.positional_files(), splits, "files")
    }

    /// For splits that take whole sealed files in turn, from the oldest. All other rows are the first split's.
    pub fn files_of(&self, siblings: &[SkewSplit]) -> impl Iterator<Item = Part> {
        let mut files = Vec::from_iter(self.positional_files());
        // Seals replace the newest files, which then moves no other to another split.
        files.sort_by_key(|file| (file.sort_zone.greatest, file.segment.label.id));
        let others = self.parts().skip(files.len()).map(|part| (0, part));
        let is_own =
            move |turn: usize| siblings.iter().any(|it| turn % usize::from(it.of) == usize::from(it.index));
        files
            .into_iter()
            .enumerate()
            .chain(others)
            .filter(move |(turn, _)| is_own(*turn))
            .map(|(_, part)| part.clone())
    }
}

impl Dealer {
    /// Appends to `picked` those of `rows` that are wanted.
    fn pick(&mut self, columns: &Columns, rows: Range<usize>, picked: &mut Vec<u32>) {
        let of = self.is_wanted.len() as u64;
        let [first, last] =
            [self.is_wanted.iter().position(|is| *is), self.is_wanted.iter().rposition(|is| *is)]
                .map(|index| index.expect("some split is wanted"));
        let is_one_range = !self.is_wanted[first..last].contains(&false);
        // Split `i` has the hashes from `i / of` of their range up.
        let [start, end] = [first, last + 1].map(|index| ((index as u64) << 32).div_ceil(of));
        let (start, span) = (start as u32, (end - start - 1) as u32);
        for row in rows.clone().step_by(CHUNK_ROWS) {
            self.hash(columns, row..rows.end.min(row + CHUNK_ROWS));
            let is_wanted = &self.is_wanted[..];
            match is_one_range {
                true => simd!(pick(row, &self.hashes, move |hash| hash.wrapping_sub(start) <= span, picked)),
                false => pick(
                    row,
                    &self.hashes,
                    |hash| is_wanted[((u64::from(*hash) * of) >> 32) as usize],
                    picked,
                ),
            }
        }
    }

    fn hash(&mut self, columns: &Columns, rows: Range<usize>) {
        self.hashes.clear();
        self.hashes.resize(rows.len(), 0);
        for &(column, kind) in &self.by {
            self.words.clear();
            words(columns.get(column), kind, rows.clone(), &mut self.words);
            simd!(for (hash, word) in self.hashes.iter_mut().zip(&self.words) {
                let sum = hash.wrapping_add(*word);
                *hash = (sum ^ sum >> 16).wrapping_mul(SPREAD);
            })
        }
    }
}

/// 32 bits of each value, which are the same however the cache holds it.
fn words(column: &Decoded, kind: ColumnType, rows: Range<usize>, out: &mut Vec<u32>) {
    let rows = rows.start - column.rows.start..rows.end - column.rows.start;
    let text = |view: &u128, data: &[u8]| hash::bytes(string(view, data)) as u32;
    match &column.values {
        Values::Numbers { base, offsets } => each_width!(offsets, offsets => {
            let values = offsets[rows.clone()].iter().map(|offset| number(*base, *offset));
            match kind {
                // Round ones differ only in their upper half.
                ColumnType::Double => {
                    let bits = values.map(|bits| if column.is_real { real_as_double(bits) } else { bits });
                    out.extend(bits.map(|bits| (bits ^ bits >> 32) as u32))
                }
                _ => out.extend(values.map(|value| value as u32)),
            }
        }),
        Values::Wide(values) => out.extend(values[rows.clone()].iter().map(|value| *value as u32)),
        Values::Text { codes: None, views, data, .. } => {
            out.extend(views[rows.clone()].iter().map(|view| text(view, data)))
        }
        Values::Text { codes: Some(codes), views, data, .. } if views.len() > rows.len() => {
            each_width!(codes, codes => {
                out.extend(codes[rows.clone()].iter().map(|code| text(&views[entry(*code)], data)))
            })
        }
        Values::Text { codes: Some(codes), views, data, .. } => {
            let each: Vec<u32> = views.iter().map(|view| text(view, data)).collect();
            each_width!(codes, codes => out.extend(codes[rows.clone()].iter().map(|code| each[entry(*code)])))
        }
    }
    if let Some(nulls) = &column.nulls {
        out.iter_mut().zip(rows).for_each(|(word, row)| *word *= u32::from(get_bit(&nulls.valid, row)));
    }
}
