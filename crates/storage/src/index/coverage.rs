//! Which parts of a layer each run covers. With it a scan goes from an index's answer to its few parts, and does not
//! visit the thousands of others.

use super::run::STRIPE_ROWS;
use crate::Part;

/// Parts are named by their positions in the layer.
pub(crate) struct Coverage {
    pub uncovered: Vec<u32>,
    /// For each run, its parts by the ordinal of their first stripe. The sections of one segment have the same.
    pub by_run: Vec<Vec<(u32, u32)>>,
}

impl Coverage {
    /// `places` has each part's run and first ordinal.
    pub(super) fn new(runs: usize, places: impl Iterator<Item = Option<(usize, u32)>>) -> Coverage {
        let mut coverage = Coverage { uncovered: Vec::new(), by_run: vec![Vec::new(); runs] };
        for (position, place) in (0..).zip(places) {
            match place {
                Some((run, first_ordinal)) => coverage.by_run[run].push((first_ordinal, position)),
                None => coverage.uncovered.push(position),
            }
        }
        coverage.by_run.iter_mut().for_each(|own| own.sort_unstable());
        coverage
    }

    /// Those of the layer's `parts` whose segment has this stripe.
    pub fn with_stripe(&self, parts: &[Part], run: usize, ordinal: u32) -> impl Iterator<Item = u32> {
        let own = &self.by_run[run];
        let earlier = own[..own.partition_point(|(first, _)| *first <= ordinal)].iter().rev();
        earlier.map_while(move |&(first, position)| {
            (ordinal - first < parts[position as usize].rows.div_ceil(STRIPE_ROWS)).then_some(position)
        })
    }
}
