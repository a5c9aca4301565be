//! The rows of a row group that a scan still wants.

use std::mem::take;
use std::ops::Range;

pub(crate) use berth_columns::bits::{count_ones, list};
use berth_columns::{Ahead, simd};

/// A mask of fewer rows is not worth its allocation.
const MASKED_ROWS_MIN: usize = 256;
/// Rows are listed once fewer than one in so many are left, since to go through the others then costs more.
const MASKED_ONE_IN_MAX: usize = 24;
/// They are also listed if so many words of the mask have none, so that pages without any are not read.
const GAP_WORDS_MIN: usize = 16;

/// Some rows of a row group.
#[derive(Clone)]
pub(crate) enum Rows<'a> {
    Run(Range<usize>),
    Picked(&'a [u32]),
}

/// A run of rows, or some of them. While those are many they are a [mask](berth_columns::lanes) over the run. Otherwise they are
/// listed in `picks`, which the row groups of a window share.
#[derive(Clone)]
pub(crate) struct Selection {
    run: Range<usize>,
    picked: Option<Range<usize>>,
    /// With how many rows it has.
    masked: Option<(Box<[u64]>, usize)>,
    /// For the next check to fetch, if that goes through all of its run.
    pub ahead: Ahead,
}

impl<'a> Rows<'a> {
    pub fn len(&self) -> usize {
        match self {
            Rows::Run(run) => run.len(),
            Rows::Picked(picked) => picked.len(),
        }
    }

    pub fn nth(&self, index: usize) -> usize {
        match self {
            Rows::Run(run) => run.start + index,
            Rows::Picked(picked) => picked[index] as usize,
        }
    }

    /// From the first to the last.
    pub fn span(&self) -> Range<usize> {
        match self {
            Rows::Run(run) => run.clone(),
            Rows::Picked([]) => 0..0,
            Rows::Picked(picked) => picked[0] as usize..picked[picked.len() - 1] as usize + 1,
        }
    }

    pub fn has_any_of(&self, rows: &Range<usize>) -> bool {
        match self {
            Rows::Run(run) => run.start.max(rows.start) < run.end.min(rows.end),
            Rows::Picked(picked) => {
                let next = picked.partition_point(|row| (*row as usize) < rows.start);
                picked.get(next).is_some_and(|row| (*row as usize) < rows.end)
            }
        }
    }

    /// The same rows, numbered from `first`. Picked ones are listed in `scratch`.
    pub fn counted_from<'b>(&self, first: usize, scratch: &'b mut Vec<u32>) -> Rows<'b> {
        match self {
            Rows::Run(run) => Rows::Run(run.start - first..run.end - first),
            Rows::Picked(picked) => {
                scratch.clear();
                scratch.extend(picked.iter().map(|row| row - first as u32));
                Rows::Picked(scratch)
            }
        }
    }

    pub fn split_at(self, count: usize) -> (Rows<'a>, Rows<'a>) {
        match self {
            Rows::Run(Range { start, end }) => {
                (Rows::Run(start..start + count), Rows::Run(start + count..end))
            }
            Rows::Picked(picked) => (Rows::Picked(&picked[..count]), Rows::Picked(&picked[count..])),
        }
    }
}

impl Selection {
    pub fn of(run: Range<usize>) -> Selection {
        Selection { run, picked: None, masked: None, ahead: Ahead::NONE }
    }

    /// Of the rows that `pick` appends to `picks`, in order, out of `run`.
    pub fn picked(run: Range<usize>, picks: &mut Vec<u32>, pick: impl FnOnce(&mut Vec<u32>)) -> Selection {
        let start = picks.len();
        pick(picks);
        if picks.len() - start == run.len() {
            picks.truncate(start);
            return Selection::of(run);
        }
        Selection { run, picked: Some(start..picks.len()), masked: None, ahead: Ahead::NONE }
    }

    /// All its rows lie in this.
    pub fn run(&self) -> Range<usize> {
        self.run.clone()
    }

    pub fn len(&self) -> usize {
        self.masked.as_ref().map_or(self.picked.as_ref().unwrap_or(&self.run).len(), |(_, count)| *count)
    }

    pub fn mask(&self) -> Option<&[u64]> {
        self.masked.as_ref().map(|(mask, _)| &**mask)
    }

    /// Whether a check should go through all of its run, and give a mask.
    pub fn is_dense(&self) -> bool {
        self.picked.is_none() && self.run.len() >= MASKED_ROWS_MIN
    }

    /// Replaces its mask, if it has one.
    #[inline]
    pub fn list(&mut self, picks: &mut Vec<u32>) {
        if let Some((mask, _)) = take(&mut self.masked) {
            *self = Selection::picked(self.run(), picks, |picks| list(self.run.start, &mask, picks));
        }
    }

    pub fn rows<'a>(&self, picks: &'a [u32]) -> Rows<'a> {
        assert!(self.masked.is_none(), "a mask is listed first");
        self.hull(picks)
    }

    /// Its rows, or all that its mask is over.
    pub fn hull<'a>(&self, picks: &'a [u32]) -> Rows<'a> {
        self.picked.clone().map_or(Rows::Run(self.run.clone()), |picked| Rows::Picked(&picks[picked]))
    }

    /// Renumbers its rows: row `from` becomes row `to`.
    pub fn renumber(&mut self, picks: &mut [u32], from: usize, to: usize) {
        let span = Some(self.hull(picks).span()).filter(|span| !span.is_empty()).unwrap_or(from..from);
        self.run = span.start - from + to..span.end - from + to;
        let picked = &mut picks[self.picked.clone().unwrap_or(0..0)];
        picked.iter_mut().for_each(|row| *row = *row - from as u32 + to as u32);
    }

    /// For one that [is dense](Self::is_dense). `clear` is given its run, and clears the bits of the rows that fail.
    pub fn keep_masked(&mut self, picks: &mut Vec<u32>, clear: impl FnOnce(Range<usize>, &mut [u64])) {
        assert!(self.is_dense());
        let rows = self.run.len();
        let mut mask =
            take(&mut self.masked).map_or_else(|| vec![u64::MAX; rows.div_ceil(64)].into(), |(mask, _)| mask);
        mask[(rows - 1) / 64] &= u64::MAX >> (rows.wrapping_neg() % 64);
        clear(self.run(), &mut mask);
        self.take_mask(mask, picks);
    }

    fn take_mask(&mut self, mask: Box<[u64]>, picks: &mut Vec<u32>) {
        let count = count_ones(&mask);
        let is_gap = |words: &[u64]| words.iter().all(|word| *word == 0);
        let is_sparse =
            count * MASKED_ONE_IN_MAX < self.run.len() || mask.chunks_exact(GAP_WORDS_MIN).any(is_gap);
        self.masked = (count < self.run.len()).then_some((mask, count));
        if is_sparse {
            self.list(picks);
        }
    }

    /// As [`Self::keep`], for a comparison that a processor can make of several `items` at once.
    #[inline(always)]
    pub fn keep_compared<T>(
        &mut self,
        picks: &mut Vec<u32>,
        items: &[T],
        passes: impl Fn(&T) -> bool + Copy,
    ) {
        if self.picked.is_some() {
            return self.keep(picks, |row| passes(&items[row]));
        }
        if self.is_dense() {
            let ahead = self.ahead;
            return self.keep_masked(picks, |run, mask| and_compared(mask, &items[run], ahead, passes));
        }
        let run = self.run.clone();
        *self = Selection::picked(run.clone(), picks, |picks| pick(run.start, &items[run], passes, picks));
    }

    /// Keeps the rows that pass. It asks about each once, in their order.
    #[inline(always)]
    pub fn keep(&mut self, picks: &mut Vec<u32>, mut passes: impl FnMut(usize) -> bool) {
        self.list(picks);
        // Each row is written, and counted only if it passes: a branch would be mispredicted.
        let mut kept = 0usize;
        if let Some(own) = &mut self.picked {
            let picked = &mut picks[own.clone()];
            for index in 0..picked.len() {
                let row = picked[index];
                picked[kept] = row;
                kept = kept.wrapping_add(usize::from(passes(row as usize)));
            }
            own.end = own.start + kept;
            return;
        }
        let (run, start) = (self.run.clone(), picks.len());
        picks.resize(start + run.len(), 0);
        let picked = &mut picks[start..];
        for row in run.clone() {
            picked[kept] = row as u32;
            kept = kept.wrapping_add(usize::from(passes(row)));
        }
        self.picked = (kept < run.len()).then_some(start..start + kept);
        picks.truncate(self.picked.as_ref().map_or(start, |own| own.end));
    }
}

/// Appends the rows of the `items` that pass, of which the first is row `first`. They are tested 64 at a
/// time, which for narrow ones takes a few instructions.
#[inline(always)]
pub(crate) fn pick<T>(first: usize, items: &[T], passes: impl Fn(&T) -> bool, picks: &mut Vec<u32>) {
    for (row, items) in (first as u32..).step_by(64).zip(items.chunks(64)) {
        let mut truths = [0u8; 64];
        truths.iter_mut().zip(items).for_each(|(truth, item)| *truth = u8::from(passes(item)));
        list_word(row, word_of(&truths), picks);
    }
}

/// Clears the bits of the `items` that do not pass.
#[inline(always)]
pub(crate) fn and_compared<T>(
    mask: &mut [u64],
    items: &[T],
    ahead: Ahead,
    passes: impl Fn(&T) -> bool + Copy,
) {
    and_tested(
        mask,
        items,
        ahead,
        #[inline(always)]
        move |items, truths| {
            for (truth, item) in truths.iter_mut().zip(items) {
                *truth = u8::from(passes(item));
            }
        },
    )
}

/// The same. `test` is given up to 64 items, and sets a byte to 1 for each that passes.
#[inline(always)]
pub(crate) fn and_tested<T>(
    mask: &mut [u64],
    items: &[T],
    ahead: Ahead,
    test: impl Fn(&[T], &mut [u8; 64]) + Copy,
) {
    simd!({
        let (test, mut ahead, (whole, rest)) = (test, ahead, items.as_chunks::<64>());
        for (word, items) in mask.iter_mut().zip(whole) {
            ahead.fetch_64::<T>();
            let mut truths = [0; 64];
            test(items, &mut truths);
            *word &= word_of(&truths);
        }
        if let Some(last) = mask.get_mut(whole.len()) {
            let mut truths = [0; 64];
            test(rest, &mut truths);
            *last &= word_of(&truths);
        }
    })
}

#[inline(always)]
fn word_of(truths: &[u8; 64]) -> u64 {
    let mut word = [0; 8];
    for (bits, eight) in word.iter_mut().zip(truths.as_chunks().0) {
        // The product has the low bits of eight bytes side by side in its top one.
        *bits = (u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    }
    u64::from_le_bytes(word)
}

#[inline(always)]
fn list_word(first: u32, mut word: u64, picks: &mut Vec<u32>) {
    picks.extend((0..word.count_ones()).map(move |_| {
        let lowest = word.trailing_zeros();
        word &= word.wrapping_sub(1);
        first.wrapping_add(lowest)
    }));
}

/// The rows that are in both.
pub(crate) fn overlap(a: Range<usize>, b: Range<usize>) -> Range<usize> {
    let start = a.start.max(b.start);
    start..a.end.min(b.end).max(start)
}
