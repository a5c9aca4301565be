//! Brings partials up to date by the rows that have changed.
//!
//! The scan's rows that have been deleted are *gone*. Those whose keys are among the changed rows of another input are
//! *touched*. The sub-plan is linear in the scan, so:
//!
//! ```text
//! new states = old states - states(gone + touched, the other inputs as they were) + states(touched, as they are)
//! ```
//!
//! Any rows may count as touched that are not, so long as both runs are given the same.

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_exec::{Open, Reservation};
use berth_types::{KeySet, Result, RuntimeFilter, Test, batch_bytes};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::deletions::Since;
use crate::others::{Others, Past};
use crate::partial::{Partial, Wanted};
use crate::rows;
use crate::summary::Summary;

pub struct Corrected {
    pub pages: Vec<Bytes>,
    /// Those that were gone or touched.
    pub rows: u64,
}

/// The units whose other inputs have changed in the same way, and which so share their runs.
struct Batch {
    past: Past,
    units: Vec<Affected>,
}

struct Affected {
    position: usize,
    gone: Vec<RecordBatch>,
    touched: Vec<RecordBatch>,
}

/// One for each of `stale`, or `None` where it must be computed again.
pub async fn correct(
    summary: &Arc<Summary>,
    others: &Arc<Others>,
    stale: &[(Wanted, Partial)],
) -> Result<Vec<Option<Corrected>>> {
    let (mut memory, mut corrected) = (summary.driver.reserve(), Vec::from_iter(stale.iter().map(|_| None)));
    for Batch { past, units } in batches(summary, others, stale, &mut memory).await? {
        let before = units.iter().map(|unit| [&unit.gone[..], &unit.touched].concat()).collect();
        let removed = states(summary, others, before, &past, &mut memory).await?;
        let after = units.iter().map(|unit| unit.touched.clone()).collect();
        let added = states(summary, others, after, &Past::new(), &mut memory).await?;
        for ((unit, removed), added) in units.into_iter().zip(removed).zip(added) {
            let pages = apply(summary, &stale[unit.position].1, removed, added).await?;
            let rows = rows::count(&unit.gone) + rows::count(&unit.touched);
            corrected[unit.position] = pages.map(|pages| Corrected { pages, rows });
        }
    }
    Ok(corrected)
}

async fn batches(
    summary: &Arc<Summary>,
    others: &Others,
    stale: &[(Wanted, Partial)],
    memory: &mut Reservation,
) -> Result<Vec<Batch>> {
    let (mut batches, mut known) = (Vec::<Batch>::new(), Vec::new());
    for (position, (wanted, old)) in stale.iter().enumerate() {
        let Some(past) = others.past(&old.others, &wanted.others, &mut known, memory).await? else {
            continue;
        };
        let Some((gone, touched)) = affected(summary, wanted, old, &past, memory).await? else { continue };
        let unit = Affected { position, gone, touched };
        match batches
            .iter_mut()
            .find(|batch| batch.past.iter().map(Arc::as_ptr).eq(past.iter().map(Arc::as_ptr)))
        {
            Some(batch) => batch.units.push(unit),
            None => batches.push(Batch { past, units: vec![unit] }),
        }
    }
    Ok(batches)
}

/// A unit's rows that are gone, and those that are touched. `None` if they are unknown or too many.
async fn affected(
    summary: &Arc<Summary>,
    Wanted { unit, .. }: &Wanted,
    old: &Partial,
    changes: &Past,
    memory: &mut Reservation,
) -> Result<Option<(Vec<RecordBatch>, Vec<RecordBatch>)>> {
    let (scan, rows_max) = (summary.decomposable.scan, unit.rows / summary.rules.correction_gain_min);
    let Some(since) = Since::of(summary, scan, &unit.parts, &old.basis).await? else { return Ok(None) };
    let gone = summary.scan(scan, &unit.slice_of(since.gone(&unit.parts)), Vec::new());
    let Some(gone) = rows::collect(gone, rows_max, memory, Ok).await? else { return Ok(None) };
    let mut touched = Vec::new();
    for (at, changed) in changes.iter().enumerate() {
        let keys = &changed.keys;
        let filters = keys
            .iter()
            .map(|(column, keys)| RuntimeFilter { column: *column, test: Test::Among(keys.clone()) });
        let found = summary.scan(scan, &unit.slice(), filters.collect());
        // A scan may let more rows through, and no row must be taken twice.
        let first_found_here = |batch: RecordBatch| {
            let mut flags = have(&batch, keys);
            for earlier in &changes[..at] {
                flags
                    .iter_mut()
                    .zip(have(&batch, &earlier.keys))
                    .for_each(|(flag, was_found)| *flag &= !was_found);
            }
            rows::filter(&batch, flags)
        };
        let rows_left = rows_max - rows::count(&gone) - rows::count(&touched);
        let Some(found) = rows::collect(found, rows_left, memory, first_found_here).await? else {
            return Ok(None);
        };
        touched.extend(found);
    }
    Ok(Some((gone, touched)))
}

fn have(batch: &RecordBatch, keys: &[(usize, Arc<KeySet>)]) -> Vec<bool> {
    let mut flags = vec![true; batch.num_rows()];
    keys.iter()
        .for_each(|(column, keys)| rows::require(&mut flags, batch.column(*column), |key| keys.holds(key)));
    flags
}

/// The states of each of `slices`.
async fn states(
    summary: &Summary,
    others: &Arc<Others>,
    slices: Vec<Vec<RecordBatch>>,
    past: &Past,
    memory: &mut Reservation,
) -> Result<Vec<Vec<RecordBatch>>> {
    let mut all = vec![Vec::new(); slices.len()];
    if slices.iter().all(Vec::is_empty) {
        return Ok(all);
    }
    let open = |rows: Vec<RecordBatch>| Arc::new(move |_| rows::chunks(rows.clone())) as Arc<Open>;
    let slices = Vec::from_iter(slices.into_iter().map(open));
    let mut states = summary.steps.states_apart(others.opener(Some(&slices), Some(past.clone())), slices);
    while let Some((slice, batch)) = states.try_next().await? {
        memory.try_grow(batch_bytes(&batch))?;
        all[slice].push(batch);
    }
    Ok(all)
}

async fn apply(
    summary: &Summary,
    old: &Partial,
    removed: Vec<RecordBatch>,
    added: Vec<RecordBatch>,
) -> Result<Option<Vec<Bytes>>> {
    if removed.is_empty() && added.is_empty() {
        return Ok(Some(old.pages.clone()));
    }
    let mut states = old.states()?;
    if !removed.is_empty() {
        let Some(left) = summary.steps.without(&states, &removed)? else { return Ok(None) };
        states = vec![left];
    }
    if !added.is_empty() {
        let all = stream::iter([states, added].concat().into_iter().map(Ok));
        states = summary.steps.merge(all.boxed()).try_collect().await?;
    }
    states.retain(|batch| batch.num_rows() > 0);
    states.iter().map(berth_exchange::encode).collect::<Result<_>>().map(Some)
}
