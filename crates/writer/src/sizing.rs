//! How many buckets suit a table whose definition does not say, and when its rows are spread badly.

use berth_catalog::{Snapshot, TableDelta};
use berth_types::{ColumnStats, ColumnType, Layout, TableState};

pub(crate) const BUCKETS_MAX: u32 = 65_536;
/// Enough to distribute a table evenly, also once the cluster has grown severalfold.
const BUCKETS_PER_WORKER: usize = 12;
/// A small cluster gives any large table so many.
const BUCKETS_USUAL: u32 = 64;
/// Their replicas reach hundreds of workers, and thousands of such tables still cost little.
const BUCKETS_UNSIZED_MAX: u32 = 256;
const BUCKETS_MIN: u32 = 4;
/// Up to [`BUCKETS_USUAL`], and beyond.
const ROWS_PER_BUCKET: (u64, u64) = (1 << 14, 1 << 18);
/// A table is copied, or its owner told, only if it has this many times too few buckets or too many.
const MISFIT_MIN: u32 = 8;
/// A bucket with fewer holds up no query.
const SKEWED_ROWS_MIN: u64 = 50_000;
const SKEW_MIN: u64 = 4;
const KEY_COLUMNS_MAX: usize = 4;

/// For a table that may become as large as the cluster can hold.
pub(crate) fn most_buckets(snapshot: &Snapshot) -> u32 {
    let wanted = (snapshot.active_members().count() * BUCKETS_PER_WORKER).next_power_of_two();
    (wanted as u32).clamp(BUCKETS_USUAL, BUCKETS_MAX)
}

/// A table without rows is yet to be filled, with any number.
pub(crate) fn buckets_for(rows: u64, snapshot: &Snapshot) -> u32 {
    let wanted = match rows {
        0 => BUCKETS_UNSIZED_MAX.into(),
        _ => (rows / ROWS_PER_BUCKET.0).min(BUCKETS_USUAL.into()).max(rows / ROWS_PER_BUCKET.1),
    };
    wanted.next_power_of_two().clamp(BUCKETS_MIN.into(), most_buckets(snapshot).into()) as u32
}

/// What so many rows should have, if that is far from `buckets`.
pub fn better_buckets(buckets: u32, rows: u64, snapshot: &Snapshot) -> Option<u32> {
    Some(buckets_for(rows, snapshot))
        .filter(|&wanted| wanted.max(buckets) >= MISFIT_MIN * wanted.min(buckets))
}

/// The rows of the largest bucket, if it is far larger than it need be.
fn skew(rows: impl Iterator<Item = u64> + Clone, buckets: u32) -> Option<u64> {
    let (largest, all) = (rows.clone().max()?, rows.sum::<u64>());
    (largest >= SKEWED_ROWS_MIN && largest >= SKEW_MIN * (all / u64::from(buckets))).then_some(largest)
}

/// If a table's rows are spread badly, the fewest columns that promise to spread them well over so many buckets.
pub fn better_key(state: &TableState, buckets: u32) -> Option<Vec<String>> {
    let largest = skew(state.buckets.iter().map(|bucket| bucket.rows), state.table.buckets())?;
    let commonest = |ColumnStats { distinct, nulls, spread, .. }: &ColumnStats| {
        let known = spread.common.iter().map(|(_, share)| f64::from(*share));
        known.fold(1.0 / (*distinct).max(1) as f64, f64::max).max(*nulls as f64 / state.rows as f64)
    };
    let columns = state.table.columns.iter().zip(state.columns.iter().map(commonest));
    let mut columns = Vec::from_iter(columns.filter(|(column, _)| {
        column.has_one_spelling() && !matches!(column.kind, ColumnType::Real | ColumnType::Double)
    }));
    // Of those that would each do, the first is likeliest to be looked up, and never to be dropped.
    let even = 1.0 / f64::from(64 * buckets);
    columns.sort_by(|a, b| a.1.max(even).total_cmp(&b.1.max(even)));
    let (mut key, mut share) = (Vec::new(), 1.0);
    for (column, own) in columns.into_iter().take(KEY_COLUMNS_MAX).filter(|(_, own)| *own < 1.0) {
        if share > even {
            key.push(column.name.clone());
            share *= own;
        }
    }
    (2.0 * share * (state.rows as f64) < largest as f64).then_some(key)
}

/// For the client, if a large load does not suit its table's layout.
pub(crate) fn notice_of_load(load: &TableDelta, snapshot: &Snapshot) -> Option<String> {
    let loaded = load.buckets.iter().map(|added| added.rows);
    let state = snapshot.table(load.table).filter(|_| loaded.clone().sum::<u64>() >= SKEWED_ROWS_MIN)?;
    let (table, rows) = (&state.table, state.rows + loaded.clone().sum::<u64>());
    let Layout::Bucketed { ref key, buckets } = table.layout else { return None };
    let mut sizes = Vec::from_iter(state.buckets.iter().map(|bucket| bucket.rows));
    load.buckets.iter().for_each(|added| sizes[added.bucket as usize] += added.rows);
    if let Some(largest) = skew(loaded, buckets).and(skew(sizes.into_iter(), buckets)) {
        let key = Vec::from_iter(key.iter().map(|&at| table.columns[at].name.as_str())).join(", ");
        return Some(format!(
            "table \"{}\" is skewed: one of its {buckets} buckets has {largest} of its {rows} rows. Unless joins need it \
             bucketed by ({key}), give it a more varied bucket_by with ALTER TABLE ... SET",
            table.name
        ));
    }
    let wanted = buckets_for(rows, snapshot);
    (wanted >= MISFIT_MIN * buckets && rows / u64::from(buckets) >= u64::from(MISFIT_MIN) * ROWS_PER_BUCKET.1).then(|| {
        format!(
            "table \"{}\" has outgrown its {buckets} buckets: ALTER TABLE ... SET (buckets = {wanted}) spreads it over more workers",
            table.name
        )
    })
}
