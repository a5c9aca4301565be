//! The units of a *keyed* sub-plan: one that first groups by an id, such as an order's, and so needs all the rows of a key
//! together (journal/local-keys.md).
//!
//! A unit is a range of keys, with its rows in every part, the tail too. The scan is named as a large joined table is: by
//! its firm files, and by the values of its loose rows. Ids mostly grow with time, so a window cuts few ranges.

use std::ops::Bound;
use std::sync::Arc;

use berth_storage::{Part, Span};
use berth_types::{Bucket, ColumnRange, Result, Value};

use crate::key::Key;
use crate::others::{Others, stored_hull};
use crate::summary::{Summary, decode};
use crate::teams::Team;
use crate::units::{Division, SLAB_OVER_UNIT, Unit};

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
    let (firm, loose) = others.parts_of_keyed_scan(team).await?;
    let Some(all) = firm.iter().map(|(_, span)| *span).reduce(Span::join) else {
        division.leave(loose, window);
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
        let own = firm.iter().filter(|(_, span)| span.overlaps(&keys));
        let rows: u64 = own.clone().map(|((_, part), span)| rows_among(part, span, &keys)).sum();
        let mut parts = Vec::from_iter(own.map(|(part, _)| part.clone()));
        let mut ends = None;
        if let Some(window) = window {
            let (times, wanted) =
                (stored_hull(summary, &parts, &range, vec![window.column]).await?[0], Span::around(window));
            parts.retain(|_| times.overlaps(&wanted));
            let (low_cuts, high_cuts) = (times.least < wanted.least, wanted.greatest < times.greatest);
            ends = Some((low_cuts.then_some(&window.low), high_cuts.then_some(&window.high)));
        }
        let rows = if parts.is_empty() { 0 } else { rows };
        parts.extend(loose.iter().cloned());
        if rows < rows_min {
            division.rest_rows += rows;
            division.rest.add_within(parts, range);
            continue;
        }
        let slot = Key::of(&("keys", summary.key, team, &range, ends));
        division.units.push(Unit {
            team: team.clone(),
            parts,
            rows,
            period: Some(range),
            whole_period: None,
            slot,
        });
    }
    Ok(())
}

/// A range is about as wide as a file. The first run decides, since other windows have other files.
async fn range_shift(
    summary: &Summary,
    team: &Team,
    firm: &[((Bucket, Part), Span)],
    all: Span,
    rows_min: u64,
) -> Result<u32> {
    let (key, shift_for) =
        (Key::of(&("ranges", summary.key, team, rows_min)), |width: u128| width.max(1).ilog2() + 1);
    let shift = decode(summary.store.load(&[key]).await?.pop().flatten()).unwrap_or_else(|| {
        let rows: u64 = firm.iter().map(|((_, part), _)| part.stored_rows()).sum();
        let mut widths = Vec::from_iter(firm.iter().map(|(_, span)| span.width()));
        let usual = *widths.select_nth_unstable(firm.len() / 2).1;
        let ranges = u128::from(rows / (SLAB_OVER_UNIT * rows_min)).max(1);
        let shift = shift_for((usual / 2).max(all.width() / ranges));
        summary.store.put(key, summary.support(&shift));
        shift
    });
    Ok(shift.max(shift_for(all.width() / RANGES_MAX)))
}

/// If they are spread evenly over its `span`.
fn rows_among(part: &Part, span: &Span, keys: &Span) -> u64 {
    let common = Span { least: span.least.max(keys.least), greatest: span.greatest.min(keys.greatest) };
    (u128::from(part.stored_rows()) * (common.width() + 1) / (span.width() + 1)) as u64
}
