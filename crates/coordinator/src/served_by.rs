//! Whether a summary or a kept result served a query, and if not, why.

use berth_protocol::coordinators::{AttemptState, QueryRecord, QueryState, ServedBy};
use berth_types::PartialCounts;

/// Of a query that has ended. Until then, its `why_no_summary` is its planner's.
pub fn note(query: &mut QueryRecord) {
    let (mut counts, mut scanned_rows) = (PartialCounts::default(), 0);
    for done in query.attempts.iter().filter(|attempt| attempt.state == AttemptState::Done) {
        counts += done.usage.partials;
        scanned_rows += done.usage.scanned_rows;
    }
    let is_all_summarised = counts.misses == 0 && query.why_no_summary.is_none();
    query.served_by = match () {
        () if query.state != QueryState::Finished => None,
        () if query.totals.is_coalesced => Some(ServedBy::Result),
        () if counts.hits > 0 && is_all_summarised => Some(ServedBy::Summary),
        () if counts.hits > 0 => Some(ServedBy::SummaryAndRows),
        () => (scanned_rows + counts.misses > 0).then_some(ServedBy::Rows),
    };
    if query.why_no_summary.is_none() {
        query.why_no_summary = why_missed(counts).map(str::to_owned);
    }
}

fn why_missed(counts: PartialCounts) -> Option<&'static str> {
    let spoiled = [
        (counts.spoiled_by_files, "its table's files had been rewritten"),
        (counts.spoiled_by_deletes, "deleted rows had spoiled it"),
        (counts.spoiled_by_joins, "a joined table had changed"),
        (counts.oversized, "it is too large to keep"),
    ];
    let unexplained = counts.misses.saturating_sub(spoiled.iter().map(|(count, _)| count).sum());
    let unseen = (unexplained, "none was kept yet for this query with these constants");
    match spoiled.into_iter().chain([unseen]).max_by_key(|(count, _)| *count) {
        Some((1.., reason)) => Some(reason),
        _ => (counts.hits == 0 && counts.unkept_rows > 0).then_some(FEW_ROWS),
    }
}

pub const FEW_ROWS: &str = "its rows are few or changing, or it joins a large broadcast";
