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

/// One for each of `stale`, or `None` where it must be computed again. With them come the states of `rest`, since a run
/// takes long to find scattered keys in a large input, and hardly longer for more of them.
pub async fn correct(
    summary: &Arc<Summary>,
    others: &Arc<Others>,
    stale: &[(Wanted, Partial)],
    rest: Option<Arc<Open>>,
) -> Result<(Vec<Option<Corrected>>, Vec<RecordBatch>)> {
    let (mut memory, mut corrected) = (summary.driver.reserve(), Vec::from_iter(stale.iter().map(|_| None)));
    let batches = batches(summary, others, stale, &mut memory).await?;
    // Where no other input has changed, the gone rows meet them as they are.
    let with_present = batches.iter().flat_map(|Batch { past, units }| {
        units
            .iter()
            .map(|unit| opener(if past.is_empty() { unit.gone.clone() } else { unit.touched.clone() }))
    });
    let with_present = Vec::from_iter(with_present.chain([rest]));
    let mut of_present = states(summary, others, with_present, &Past::new(), &mut memory).await?.into_iter();
    for Batch { past, units } in batches {
        let before =
            |unit: &Affected| opener([&unit.gone[..], &unit.touched].concat()).filter(|_| !past.is_empty());
        let of_past = states(summary, others, units.iter().map(before).collect(), &past, &mut memory).await?;
        for ((unit, of_past), of_present) in units.into_iter().zip(of_past).zip(&mut of_present) {
            let (removed, added) =
                if past.is_empty() { (of_present, Vec::new()) } else { (of_past, of_present) };
            let pages = apply(summary, &stale[unit.position].1, removed, added).await?;
            let rows = rows::count(&unit.gone) + rows::count(&unit.touched);
            corrected[unit.position] = pages.map(|pages| Corrected { pages, rows });
        }
    }
    Ok((corrected, of_present.next().expect("the rest is the last slice")))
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

fn opener(rows: Vec<RecordBatch>) -> Option<Arc<Open>> {
    (!rows.is_empty()).then(|| Arc::new(move |_| rows::chunks(rows.clone())) as _)
}

/// The states of each of `slices`.
async fn states(
    summary: &Summary,
    others: &Arc<Others>,
    slices: Vec<Option<Arc<Open>>>,
    past: &Past,
    memory: &mut Reservation,
) -> Result<Vec<Vec<RecordBatch>>> {
    let mut all = vec![Vec::new(); slices.len()];
    let (positions, slices): (Vec<usize>, Vec<_>) =
        (0..).zip(slices).filter_map(|(at, slice)| Some((at, slice?))).unzip();
    if slices.is_empty() {
        return Ok(all);
    }
    let mut states = summary.steps.states_apart(others.opener(Some(&slices), Some(past.clone())), slices);
    while let Some((slice, batch)) = states.try_next().await? {
        memory.try_grow(batch_bytes(&batch))?;
        all[positions[slice]].push(batch);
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
