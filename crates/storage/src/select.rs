//! The rows of a row group that a scan still wants.

use std::ops::Range;

/// Some rows of a row group.
#[derive(Clone)]
pub(crate) enum Rows<'a> {
    Run(Range<usize>),
    Picked(&'a [u32]),
}

/// A run of rows, or some of them. Those are listed in `picks`, which the row groups of a window share.
#[derive(Clone)]
pub(crate) struct Selection {
    run: Range<usize>,
    picked: Option<Range<usize>>,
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
    pub fn counted_from(&self, first: usize, scratch: &'a mut Vec<u32>) -> Rows<'a> {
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
        Selection { run, picked: None }
    }

    /// Of the rows that `pick` appends to `picks`, in order, out of `run`.
    pub fn picked(run: Range<usize>, picks: &mut Vec<u32>, pick: impl FnOnce(&mut Vec<u32>)) -> Selection {
        let start = picks.len();
        pick(picks);
        if picks.len() - start == run.len() {
            picks.truncate(start);
            return Selection::of(run);
        }
        Selection { run, picked: Some(start..picks.len()) }
    }

    /// All its rows lie in this.
    pub fn run(&self) -> Range<usize> {
        self.run.clone()
    }

    pub fn len(&self) -> usize {
        self.picked.as_ref().unwrap_or(&self.run).len()
    }

    pub fn rows<'a>(&self, picks: &'a [u32]) -> Rows<'a> {
        self.picked.clone().map_or(Rows::Run(self.run.clone()), |picked| Rows::Picked(&picks[picked]))
    }

    /// Renumbers its rows: row `from` becomes row `to`.
    pub fn renumber(&mut self, picks: &mut [u32], from: usize, to: usize) {
        let span = Some(self.rows(picks).span()).filter(|span| !span.is_empty()).unwrap_or(from..from);
        self.run = span.start - from + to..span.end - from + to;
        let picked = &mut picks[self.picked.clone().unwrap_or(0..0)];
        picked.iter_mut().for_each(|row| *row = *row - from as u32 + to as u32);
    }

    /// As [`Self::keep`], for a comparison that a processor can make of several `items` at once.
    #[inline(always)]
    pub fn keep_compared<T>(&mut self, picks: &mut Vec<u32>, items: &[T], passes: impl Fn(&T) -> bool) {
        if self.picked.is_some() {
            return self.keep(picks, |row| passes(&items[row]));
        }
        let run = self.run.clone();
        *self = Selection::picked(run.clone(), picks, |picks| pick(run.start, &items[run], passes, picks));
    }

    /// Keeps the rows that pass.
    #[inline(always)]
    pub fn keep(&mut self, picks: &mut Vec<u32>, passes: impl Fn(usize) -> bool) {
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
        let mut bytes = [0u8; 64];
        bytes.iter_mut().zip(items).for_each(|(byte, item)| *byte = u8::from(passes(item)));
        // The product has the low bits of eight bytes side by side in its top one.
        let pack = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
        let mut mask = bytes.as_chunks().0.iter().rev().fold(0, |mask, eight| mask << 8 | pack(eight));
        picks.extend((0..mask.count_ones()).map(|_| {
            let lowest = mask.trailing_zeros();
            mask &= mask.wrapping_sub(1);
            row.wrapping_add(lowest)
        }));
    }
}

/// The rows that are in both.
pub(crate) fn overlap(a: Range<usize>, b: Range<usize>) -> Range<usize> {
    let start = a.start.max(b.start);
    start..a.end.min(b.end).max(start)
}
