//! The units of a *keyed* sub-plan: one that first groups by an id, such as an order's, and so needs all the rows of a key
//! together (journal/local-keys.md).
//!
//! A unit is a range of keys, with its rows in every part, the tail too. The scan is named as a large joined table is: by
//! its firm files, and by the values of its loose rows. Ids mostly grow with time, so a window cuts few ranges.

use std::ops::Bound;
use std::sync::Arc;

use berth_storage::Span;
use berth_types::{ColumnRange, Result, Value};

use crate::file::File;
use crate::key::Key;
use crate::others::{Others, stored_hull};
use crate::summary::{Summary, decode};
use crate::teams::Team;
use crate::units::{Division, SLAB_OVER_UNIT, Unit, cutting_ends};

const RANGES_MAX: u128 = 128;

/// Adds the rows of a team. `key` is a position in the scan's batches.
pub async fn divide(
    division: &mut Division,
    (summary, others): (&Arc<Summary>, &Others),
    team: &Team,
    key: usize,
    rows_min: u64,
) -> Result<()> {
    let program = summary.driver.program();
    let (column, window) =
        (summary.decomposable.scan_in(program).columns[key], summary.decomposable.window_in(program));
    let (firm, loose) = others.files_of_keyed_scan(team).await?;
    let Some(all) = firm.iter().map(|file| file.span).reduce(Span::join) else {
        let rows = loose.iter().map(|file| u64::from(file.rows)).sum();
        division.leave(loose, rows);
        return Ok(());
    };
    let shift = range_shift(summary, team, &firm, all, rows_min).await?;
    let (first, last, start) =
        (all.least >> shift, all.greatest >> shift, |at: i128| Value::Number(at << shift));
    for (low, high) in [
        (Bound::Unbounded, Bound::Excluded(start(first))),
        (Bound::Included(start(last + 1)), Bound::Unbounded),
    ] {
        division.rest.add_within(loose.clone(), ColumnRange { column, low, high });
    }
    for at in first..=last {
        let range =
            ColumnRange { column, low: Bound::Included(start(at)), high: Bound::Excluded(start(at + 1)) };
        let keys = Span::around(&range);
        let (mut files, mut ends) =
            (Vec::from_iter(firm.iter().filter(|it| it.span.overlaps(&keys)).copied()), None);
        if let Some(window) = window {
            let times = times(summary, &files, &range, window).await?;
            files.retain(|_| times.overlaps(&Span::around(window)));
            ends = Some(cutting_ends(window, times));
        }
        let rows = files.iter().map(|file| file.rows_within(&keys)).sum();
        files.extend(&loose);
        if rows < rows_min {
            division.rest_rows += rows;
            division.rest.add_within(files, range);
            continue;
        }
        let slot = Key::of(&("keys", summary.key, team, &range, ends));
        division.units.push(Unit {
            team: team.clone(),
            files,
            rows,
            period: Some(range),
            whole_period: None,
            slot,
        });
    }
    Ok(())
}

/// Those of the rows of `files` in a `range` of keys, or more if the window's ends cut none of them.
async fn times(summary: &Summary, files: &[File], range: &ColumnRange, window: &ColumnRange) -> Result<Span> {
    let known = |file| summary.whole_part(summary.decomposable.scan, file).known_span(Some(window.column));
    let (all, wanted) = (files.iter().map(known).fold(Span::NONE, Span::join), Span::around(window));
    if wanted.join(all) == wanted { Ok(all) } else { stored_hull(summary, files, range, window.column).await }
}

/// A range is a little wider than a file, since the row groups on its borders are read twice. The first run decides, since other windows have other files.
async fn range_shift(summary: &Summary, team: &Team, firm: &[File], all: Span, rows_min: u64) -> Result<u32> {
    let (key, shift_for) =
        (Key::of(&("ranges", summary.key, team, rows_min)), |width: u128| width.max(1).ilog2() + 1);
    let shift = decode(summary.store.load(&[key]).await?.pop().flatten()).unwrap_or_else(|| {
        let rows: u64 = firm.iter().map(|file| u64::from(file.rows)).sum();
        let mut widths = Vec::from_iter(firm.iter().map(|file| file.span.width()));
        let usual = *widths.select_nth_unstable(firm.len() / 2).1;
        let ranges = u128::from(rows / (SLAB_OVER_UNIT * rows_min)).max(1);
        let shift = shift_for(usual.max(all.width() / ranges));
        summary.store.put(key, summary.support(&shift));
        shift
    });
    Ok(shift.max(shift_for(all.width() / RANGES_MAX)))
}
