//! The rows of a row group that a scan still wants.

use std::ops::Range;

/// Some rows of a row group.
#[derive(Clone)]
pub(crate) enum Rows<'a> {
    Run(Range<usize>),
    Picked(&'a [u32]),
}

/// A run of rows, or some of them. Those are listed in `picks`, which the row groups of a window share.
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
