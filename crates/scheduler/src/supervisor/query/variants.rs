//! Chooses among a fragment's plans for its join, once both sides are complete and their sizes are known.
//!
//! A side is *hot* if one of its partitions has so much of the join's rows that the others would wait for it.
//!
//! | What turned out | The plan |
//! |---|---|
//! | a side is hot | spreads that side if it has to, and otherwise probes with it |
//! | the build side is much the larger | swapped |
//! | a broadcast is large | shuffled |
//! | none of those | as planned |
//!
//! Invariant: a fragment's plan changes at most once, and before any of it has run.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_types::{FragmentId, Partition, Purpose};

use crate::supervisor::{Cluster, Supervisor};
use crate::tuning::variants::{HOT_OVER_FAIR, HOT_ROWS_MIN, SWAP_BYTES_MIN, SWAP_RATIO};

#[derive(Default)]
struct Side {
    rows: u64,
    bytes: u64,
    hottest_rows: u64,
}

impl Supervisor {
    pub fn variant_taken(&self, id: FragmentId) -> Option<Purpose> {
        self.decided.get(&id).copied().flatten()
    }

    /// Returns whether it has put a variant in the fragment's place, whose inputs may not be complete.
    pub(super) fn take_variant(&mut self, id: FragmentId, cluster: &dyn Cluster) -> bool {
        let variants = &self.graph.fragment(id).variants;
        if variants.is_empty() || self.decided.contains_key(&id) {
            return false;
        }
        let sides @ [build, probe] = &variants[0].sides.map(|side| self.measure(side));
        let fair_rows = (build.rows + probe.rows) as f64 / cluster.workers().max(1) as f64;
        let hotter = usize::from(probe.hottest_rows >= build.hottest_rows);
        let is_hot = sides[hotter].hottest_rows as f64 > HOT_ROWS_MIN.max(HOT_OVER_FAIR * fair_rows);
        let is_backwards =
            if is_hot { hotter == 0 } else { build.bytes > SWAP_BYTES_MIN.max(SWAP_RATIO * probe.bytes) };
        let with = |purpose| variants.iter().find(|variant| variant.purpose == purpose);
        let chosen = match self.options.always_vary {
            true => variants.get((build.rows + probe.rows) as usize % variants.len()),
            false if let Purpose::Shuffle { rows_min } = variants[0].purpose => {
                variants.first().filter(|_| build.rows >= rows_min)
            }
            false => with(Purpose::Spread { side: hotter })
                .filter(|_| is_hot)
                .or(with(Purpose::Swap).filter(|_| is_backwards)),
        };
        self.decided.insert(id, chosen.map(|variant| variant.purpose));
        let Some(chosen) = chosen.map(|variant| variant.fragment.clone()) else { return false };
        if chosen.partitioning != self.graph.fragment(id).partitioning {
            // What is known of the planned fragment is of other partitions.
            self.sizes.ns_per_row[id.index()] = chosen.cost_ns_per_row;
        }
        self.sizes.affinities.remove(&id);
        let fragments = &mut Arc::make_mut(&mut self.graph).fragments;
        chosen.sources().for_each(|source| fragments[source.index()].is_on_demand = false);
        fragments[id.index()] = chosen;
        true
    }

    fn measure(&self, id: FragmentId) -> Side {
        let (mut side, mut heavy) = (Side::default(), BTreeMap::<Partition, u64>::new());
        for (_, output_stats) in self.attempts.accepted(&self.stages[id.index()].roots) {
            side.rows += output_stats.rows;
            side.bytes += output_stats.bytes;
            output_stats
                .heavy
                .iter()
                .for_each(|(partition, rows)| *heavy.entry(*partition).or_default() += rows);
        }
        Side { hottest_rows: heavy.into_values().max().unwrap_or(0), ..side }
    }
}
