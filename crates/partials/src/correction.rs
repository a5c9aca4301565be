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
//!
//! A [keyed](crate::keyed) sub-plan takes out all the rows that the changed keys had, and adds all that they have.

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_exec::{Open, Request, Reservation};
use berth_types::{Error, KeySet, Result, RuntimeFilter, Test, batch_bytes};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::deletions::Since;
use crate::driver::Slice;
use crate::file::File;
use crate::others::{Changed, Others, Past};
use crate::partial::{Partial, Wanted};
use crate::rows;
use crate::summary::Summary;
use crate::units::Unit;

/// A larger rest gains more from its stored forms and the scan's filters than it loses by being read again.
const HELD_REST_ROWS_MAX: u64 = 16 << 10;
/// To find that a unit has too many touched rows takes most of a scan of it, and a change to a dimension mostly bears on all
/// units alike. So once so many more have had too many than have not, the others are not looked at.
const FAILURES_MAX: usize = 2;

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
    /// The rows to take out, and those to add.
    before: Vec<RecordBatch>,
    after: Vec<RecordBatch>,
}

/// One for each of `stale`, or `None` where it must be computed again. With them come the states of `rest`, which has about so many rows, since a run
/// takes long to find scattered keys in a large input, and hardly longer for more of them.
pub async fn correct(
    summary: &Arc<Summary>,
    others: &Arc<Others>,
    stale: &[(Wanted, Partial)],
    rest: (Vec<Slice>, u64),
) -> Result<(Vec<Option<Corrected>>, Vec<RecordBatch>)> {
    let (mut memory, mut corrected) = (summary.driver.reserve(), Vec::from_iter(stale.iter().map(|_| None)));
    let batches = batches(summary, others, stale, &mut memory).await?;
    let with_present = batches.iter().flat_map(|Batch { past, units }| {
        // Where no other input has changed, the rows of before meet them as they are.
        units.iter().flat_map(|unit| {
            [opener(unit.before.clone()).filter(|_| past.is_empty()), opener(unit.after.clone())]
        })
    });
    let mut with_present = Vec::from_iter(with_present);
    with_present.push(rest_opener(summary, others, rest, &mut memory).await?);
    let mut of_present = states(summary, others, with_present, &Past::new(), &mut memory).await?.into_iter();
    for Batch { past, units } in batches {
        let before = |unit: &Affected| opener(unit.before.clone()).filter(|_| !past.is_empty());
        let of_past = states(summary, others, units.iter().map(before).collect(), &past, &mut memory).await?;
        for (unit, of_past) in units.into_iter().zip(of_past) {
            let [removed, added] = [(); 2].map(|()| of_present.next().expect("a unit has two slices"));
            let pages = apply(summary, &stale[unit.position].1, [removed, of_past].concat(), added).await?;
            corrected[unit.position] =
                pages.map(|pages| Corrected { pages, rows: rows::count(&unit.before) });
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
    let (mut known, mut all, mut keyed) = (Vec::new(), Vec::new(), Vec::new());
    let mut chances = FAILURES_MAX;
    for (position, (wanted, old)) in stale.iter().enumerate() {
        if chances == 0 && old.others != wanted.others.name {
            continue;
        }
        let Some(past) = others.past(&old.others, &wanted.others, &mut known, memory).await? else {
            continue;
        };
        let (is_joined, count) = (!past.is_empty(), keyed.len() + all.len());
        if let Some(key) = summary.decomposable.key {
            keyed.extend(ChangedKeys::of(summary, (position, &wanted.unit), key, past, memory).await?);
        } else if let Some([before, after]) = affected(summary, wanted, old, &past, memory).await? {
            all.push((past, Affected { position, before, after }));
        }
        if is_joined {
            chances = if keyed.len() + all.len() > count { chances + 1 } else { chances - 1 };
        }
    }
    for team in Vec::from_iter(keyed.chunk_by(|a, b| Arc::ptr_eq(&a.unit.team, &b.unit.team))) {
        all.extend(rows_of_keys(summary, others, team, memory).await?);
    }
    let mut batches = Vec::<Batch>::new();
    for (past, unit) in all {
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

/// A unit's rows that are gone or touched, and those that are touched. `None` if they are unknown or too many.
async fn affected(
    summary: &Arc<Summary>,
    Wanted { unit, basis, .. }: &Wanted,
    old: &Partial,
    changes: &Past,
    memory: &mut Reservation,
) -> Result<Option<[Vec<RecordBatch>; 2]>> {
    let (scan, rows_max) = (summary.decomposable.scan, unit.rows / summary.rules.correction_gain_min);
    // The scan's filters may drop most of them, but only once it has read them.
    let stored_rows: u64 = unit.files.iter().map(|file| u64::from(file.rows)).sum();
    if basis.rows_since(&old.basis).is_none_or(|rows| rows * summary.rules.correction_gain_min > stored_rows)
    {
        return Ok(None);
    }
    let Some(since) = Since::of(summary, scan, &unit.files, &old.basis).await? else { return Ok(None) };
    let touched = touched(summary, unit, changes, unit.rows / summary.rules.touched_gain_min, memory).await?;
    let Some(touched) = touched else { return Ok(None) };
    let gone = summary.scan(scan, &unit.narrowed(since.gone(summary, &unit.files)), Vec::new());
    let gone = rows::collect(gone, rows_max, memory, Ok).await?;
    Ok(gone.map(|gone| [[gone, touched.clone()].concat(), touched]))
}

/// Those of a keyed unit that have gained or lost a row, or that have a touched one.
struct ChangedKeys<'a> {
    position: usize,
    unit: &'a Unit,
    /// Its position in the scan's batches.
    key: usize,
    /// Ascending.
    keys: Vec<i64>,
    of_scan: Option<Arc<Changed>>,
    /// Of the other inputs.
    past: Past,
}

impl<'a> ChangedKeys<'a> {
    /// `None` if they are too many.
    async fn of(
        summary: &Summary,
        (position, unit): (usize, &'a Unit),
        key: usize,
        mut past: Past,
        memory: &mut Reservation,
    ) -> Result<Option<ChangedKeys<'a>>> {
        let of_scan = past.pop_if(|changed| changed.input == summary.decomposable.scan);
        let touched =
            touched(summary, unit, &past, unit.rows / summary.rules.correction_gain_min, memory).await?;
        Ok(touched.map(|touched| {
            let changed = touched.iter().chain(of_scan.iter().flat_map(|changed| &changed.rows));
            let mut keys = Vec::from_iter(changed.flat_map(|batch| rows::integers(batch.column(key))));
            keys.sort_unstable();
            keys.dedup();
            ChangedKeys { position, unit, key, keys, of_scan, past }
        }))
    }
}

/// For some units of one team, with one pass over its loose files. Those with too many are left out.
async fn rows_of_keys(
    summary: &Summary,
    others: &Others,
    units: &[ChangedKeys<'_>],
    memory: &mut Reservation,
) -> Result<Vec<(Past, Affected)>> {
    let among = |keys: Vec<i64>| KeySet::exactly(keys).map(|keys| [(units[0].key, Arc::new(keys))]);
    let (firm, loose) = others.files_of_keyed_scan(&units[0].unit.team).await?;
    let rows_max = |own: &ChangedKeys| own.unit.rows / summary.rules.correction_gain_min;
    let all = among(units.iter().flat_map(|own| own.keys.clone()).collect());
    let loose = with_keys(summary, &loose, &all, units.iter().map(rows_max).sum(), memory).await?;
    let (Some(loose), mut affected) = (loose, Vec::new()) else {
        return Ok(Vec::new());
    };
    for own @ ChangedKeys { position, keys, of_scan, past, .. } in units {
        let near =
            Vec::from_iter(firm.iter().filter(|file| rows::has_any(keys, file.span.integers())).copied());
        let keys = among(keys.clone());
        let Some(firm) = with_keys(summary, &near, &keys, rows_max(own), memory).await? else {
            continue;
        };
        let with_firm = |others: &RecordBatch| {
            let keys = keys.as_ref().filter(|_| others.num_rows() > 0);
            let own = keys.map(|keys| rows::filter(others, have(others, keys))).transpose()?;
            Ok::<_, Error>(Vec::from_iter(own.into_iter().chain([firm.clone()])))
        };
        let former = of_scan.as_ref().and_then(|changed| changed.former.as_ref());
        let (before, after) = (with_firm(former.unwrap_or(&loose))?, with_firm(&loose)?);
        affected.push((past.clone(), Affected { position: *position, before, after }));
    }
    Ok(affected)
}

/// The rows of the scan's `files` that have those. `None` if they are more than `rows_max`.
async fn with_keys(
    summary: &Summary,
    files: &[File],
    keys: &Option<[(usize, Arc<KeySet>); 1]>,
    rows_max: u64,
    memory: &mut Reservation,
) -> Result<Option<RecordBatch>> {
    let Some(keys) = keys else { return rows::concat(&[]).map(Some) };
    let scan = summary.decomposable.scan;
    let chunks = summary.scan(scan, &summary.slice(scan, files), filters(keys));
    let found =
        rows::collect(chunks, rows_max, memory, |batch| rows::filter(&batch, have(&batch, keys))).await?;
    found.map(|batches| rows::concat(&batches)).transpose()
}

/// `None` if they are more than `rows_max`.
async fn touched(
    summary: &Summary,
    unit: &Unit,
    changes: &Past,
    rows_max: u64,
    memory: &mut Reservation,
) -> Result<Option<Vec<RecordBatch>>> {
    let mut touched = Vec::new();
    for (at, changed) in changes.iter().enumerate() {
        let keys = &changed.keys;
        let found = summary.scan(summary.decomposable.scan, &unit.slice(summary), filters(keys));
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
        let rows_left = rows_max - rows::count(&touched);
        let Some(found) = rows::collect(found, rows_left, memory, first_found_here).await? else {
            return Ok(None);
        };
        touched.extend(found);
    }
    Ok(Some(touched))
}

fn filters(keys: &[(usize, Arc<KeySet>)]) -> Vec<RuntimeFilter> {
    keys.iter()
        .map(|(column, keys)| RuntimeFilter { column: *column, test: Test::Among(keys.clone()) })
        .collect()
}

fn have(batch: &RecordBatch, keys: &[(usize, Arc<KeySet>)]) -> Vec<bool> {
    let mut flags = vec![true; batch.num_rows()];
    keys.iter()
        .for_each(|(column, keys)| rows::require(&mut flags, batch.column(*column), |key| keys.holds(key)));
    flags
}

/// Each input that is narrowed opens it once more, and its time goes in visits to many small parts. So its rows are held.
async fn rest_opener(
    summary: &Arc<Summary>,
    others: &Others,
    (slices, rows): (Vec<Slice>, u64),
    memory: &mut Reservation,
) -> Result<Option<Arc<Open>>> {
    if rows <= HELD_REST_ROWS_MAX && others.may_narrow() {
        let each =
            Vec::from_iter(slices.iter().map(|it| summary.scan(summary.decomposable.scan, it, Vec::new())));
        let chunks = stream::iter(each).flatten().boxed();
        if let Some(held) = rows::collect(chunks, 2 * HELD_REST_ROWS_MAX, memory, Ok).await? {
            return Ok(opener(held));
        }
    }
    let each = Vec::from_iter(slices.into_iter().map(|slice| summary.opener(slice)));
    let open = |each: Vec<Arc<Open>>| {
        move |request: Request| stream::iter(each.clone()).flat_map(move |open| open(request.clone())).boxed()
    };
    Ok((!each.is_empty()).then(|| Arc::new(open(each)) as _))
}

fn opener(rows: Vec<RecordBatch>) -> Option<Arc<Open>> {
    (rows::count(&rows) > 0).then(|| Arc::new(move |_| rows::chunks(rows.clone())) as _)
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
