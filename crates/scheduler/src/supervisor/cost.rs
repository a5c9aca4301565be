//! What each unit of a fragment will cost, from the catalog's sizes and the inputs' real ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_plan::{BucketSet, Fragment, HASH_PARTITIONS, Partitioning, Share, TableId, TableState, Unit};

/// What is known of a query's size before it runs.
#[derive(Debug, Clone, Default)]
pub struct Sizes {
    /// Every table that it scans, as of its version.
    pub tables: BTreeMap<TableId, Arc<TableState>>,
    /// For each fragment, the CPU time for a row of its units.
    pub ns_per_row: Vec<f64>,
}

/// The rows that partitioned exchanges bring to a fragment.
#[derive(Debug, Default)]
pub(crate) struct Shuffled {
    pub rows: u64,
    pub heavy: BTreeMap<Unit, u64>,
}

/// The units that can give output. Those with no rows in any input cannot, and are left out.
pub(crate) fn work(fragment: &Fragment, ns_per_row: f64, sizes: &Sizes, shuffled: &Shuffled) -> Vec<Work> {
    let scans: Vec<_> = fragment.program.scans().filter(|scan| !scan.replicated).collect();
    let tables: Vec<_> =
        scans.iter().map(|scan| (&scan.buckets, &sizes.tables[&scan.table].buckets)).collect();
    let all_units = match fragment.partitioning {
        Partitioning::Single => return Vec::new(),
        Partitioning::Hash => HASH_PARTITIONS,
        Partitioning::Buckets { group, .. } => {
            let member = sizes.tables.values().find(|state| state.table.group == group);
            member.expect("the sizes include a table of every group").table.buckets()
        }
    };
    let spread = shuffled.rows.saturating_sub(shuffled.heavy.values().sum()) as f32 / all_units as f32;
    let us_per_row = ns_per_row as f32 / 1000.0;
    let work_of = |unit: Unit| {
        let scanned =
            tables.iter().filter(|(read, _)| read.contains(unit)).map(|(_, all)| all[unit as usize].rows);
        let rows = scanned.sum::<u64>() + shuffled.heavy.get(&unit).unwrap_or(&0);
        (rows > 0 || shuffled.rows > 0).then_some(Work {
            unit,
            piece: None,
            cost_us: (rows as f32 + spread) * us_per_row,
        })
    };
    let mut work = Vec::new();
    match &fragment.partitioning {
        Partitioning::Buckets { buckets: BucketSet::Only(buckets), .. } => {
            work.extend(buckets.iter().copied().filter_map(work_of))
        }
        _ => {
            work.reserve(all_units as usize);
            work.extend((0..all_units).filter_map(work_of))
        }
    }
    work
}

/// The part of `all` that is in `share`, to be placed again.
pub(crate) fn work_in(all: &[Work], share: &Share) -> Vec<Work> {
    let cost_us =
        |unit| all[all.binary_search_by_key(&unit, |work| work.unit).expect("a placed unit")].cost_us;
    let whole = share.whole.iter().map(|&unit| Work { unit, piece: None, cost_us: cost_us(unit) });
    let pieces = share.pieces.iter().map(|&piece| Work {
        unit: piece.unit,
        piece: Some(piece),
        cost_us: cost_us(piece.unit) / f32::from(piece.of),
    });
    let mut work: Vec<Work> = whole.chain(pieces).collect();
    work.sort_by_key(|work| (work.unit, work.piece));
    work
}
use crate::placement::Work;
