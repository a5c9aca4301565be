//! The entries of a new run: from the rows of segments, or from other runs.

use std::ops::Range;
use std::sync::Arc;

use berth_types::{Code, Error, Result};

use super::run::{HASH_BITS, KeyHash, Run, RunWriter, STRIPE_ROWS};
use crate::decoded::{Decoded, Values, each_width, entry, number};
use crate::log::disk_error;
use crate::stored::Segment;

/// At 8 bytes each. The columns of a larger segment are read once for each so many.
pub(super) const KEYS_IN_MEMORY_MAX: u64 = 4 << 20;
/// So many are sorted within the processor's cache.
const PILE_KEYS: u64 = 4096;
/// Of each run that is merged.
const READ_PAGES: usize = 32;
const GONE: u32 = u32::MAX;

/// A run that is being merged.
struct Source<'a> {
    run: &'a Run,
    /// By their old ones.
    new_ordinals: Vec<u32>,
    next_page: usize,
    /// As the new run will have them.
    entries: Vec<u64>,
    taken: usize,
}

/// `failed` is told of a segment that cannot be read.
pub(super) fn write_rows(
    out: &mut RunWriter,
    segments: &[&Arc<Segment>],
    columns: &[usize],
    failed: impl Fn(&Segment, &Error),
) -> Result<()> {
    let rows: u64 = segments.iter().map(|segment| segment.rows).sum();
    let (pile_count, piles_at_once) = (rows.div_ceil(PILE_KEYS), KEYS_IN_MEMORY_MAX / PILE_KEYS);
    for first_pile in (0..pile_count).step_by(piles_at_once as usize) {
        let piles = first_pile..pile_count.min(first_pile + piles_at_once);
        let mut piles = Vec::from_iter(piles.map(|_| Vec::with_capacity(PILE_KEYS as usize * 9 / 8)));
        let mut row = 0u64;
        for segment in segments {
            for group in 0..segment.group_count as usize {
                let keys =
                    segment.decode_columns(group, columns).inspect_err(|error| failed(segment, error))?;
                for hash in hashes(keys).into_iter().map(KeyHash::finish) {
                    let entry = hash * out.stripes + row / u64::from(STRIPE_ROWS);
                    let pile = ((hash * pile_count) >> HASH_BITS).wrapping_sub(first_pile);
                    // A key that many rows have would otherwise be here once for each.
                    if let Some(pile) =
                        piles.get_mut(pile as usize).filter(|pile| pile.last() != Some(&entry))
                    {
                        pile.push(entry);
                    }
                    row += 1;
                }
            }
            row = row.next_multiple_of(STRIPE_ROWS.into());
        }
        for mut pile in piles {
            pile.sort_unstable();
            pile.dedup();
            out.write(&pile).map_err(disk_error)?;
        }
    }
    Ok(())
}

fn hashes(columns: Vec<Decoded>) -> Vec<KeyHash> {
    fn add(hashes: &mut [KeyHash], values: impl ExactSizeIterator<Item = impl Into<i64>>) {
        assert_eq!(hashes.len(), values.len(), "every row has a key");
        hashes.iter_mut().zip(values).for_each(|(hash, value)| *hash = hash.with(value.into()));
    }
    let mut hashes = vec![KeyHash::default(); columns[0].rows.len()];
    for mut column in columns {
        column.add_fingerprints();
        match &column.values {
            Values::Numbers { base, offsets } => {
                each_width!(offsets, offsets => add(&mut hashes, offsets.iter().map(|it| number(*base, *it))))
            }
            Values::Wide(values) => add(&mut hashes, values.iter().map(|value| *value as i64)),
            Values::Text { .. } => match column.fingerprints().expect("it is text") {
                (None, fingerprints) => add(&mut hashes, fingerprints.iter().copied()),
                (Some(codes), fingerprints) => {
                    each_width!(codes, codes => add(&mut hashes, codes.iter().map(|it| fingerprints[entry(*it)])))
                }
            },
        }
    }
    hashes
}

/// Each run comes with the ordinals to keep, ascending. They are numbered afresh, in that order.
pub(super) fn write_merged<'a>(
    out: &mut RunWriter,
    runs: impl Iterator<Item = (&'a Run, impl Iterator<Item = Range<u32>>)>,
) -> Result<()> {
    let (mut sources, mut next_ordinals, mut merged) = (Vec::new(), 0.., Vec::new());
    for (run, kept) in runs {
        let mut new_ordinals = vec![GONE; run.stripes as usize];
        kept.flatten().zip(&mut next_ordinals).for_each(|(old, new)| new_ordinals[old as usize] = new);
        sources.push(Source { run, new_ordinals, next_page: 0, entries: Vec::new(), taken: 0 });
    }
    assert_eq!(u64::from(next_ordinals.start), out.stripes, "a run has its sources' stripes");
    loop {
        sources.iter_mut().try_for_each(|source| source.fill(out.stripes))?;
        // No source has yet to read an entry below this.
        let Some(bound) = sources.iter().filter_map(|source| source.entries.last().copied()).min() else {
            return Ok(());
        };
        for Source { entries, taken, .. } in &mut sources {
            let end = entries.partition_point(|entry| *entry <= bound);
            merged.extend_from_slice(&entries[std::mem::replace(taken, end)..end]);
        }
        // This sort finds what is in order already, and only merges.
        merged.sort();
        out.write(&merged).map_err(disk_error)?;
        merged.clear();
    }
}

impl Source<'_> {
    /// It is left with no entries only at its end.
    fn fill(&mut self, stripes: u64) -> Result<()> {
        if self.taken == self.entries.len() {
            self.entries.clear();
            self.taken = 0;
        }
        while self.entries.is_empty() && self.next_page < self.run.pages() {
            let pages = self.next_page..self.run.pages().min(self.next_page + READ_PAGES);
            self.next_page = pages.end;
            let read = self.run.read_entries(pages, |hash, old| match self.new_ordinals[old as usize] {
                GONE => {}
                new => self.entries.push(hash * stripes + u64::from(new)),
            });
            read.ok_or_else(|| Code::Unavailable.error("a file of an index is damaged"))?;
        }
        Ok(())
    }
}
