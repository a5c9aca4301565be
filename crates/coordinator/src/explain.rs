//! EXPLAIN and EXPLAIN ANALYZE, as lines of text.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema};
use berth_catalog::Snapshot;
use berth_planner::Assumed;
use berth_protocol::coordinators::{AttemptCause, AttemptRecord, AttemptState, FragmentRecord};
use berth_scheduler::placement::{Reason, Solution};
use berth_scheduler::supervisor::{Preview, Supervisor};
use berth_types::{
    Fragment, FragmentId, Graph, Operator, OperatorStats, Output, PartialCounts, Purpose, Result, Version,
    WorkerId,
};
use futures::{StreamExt, stream};

use crate::measurements::{actual, time};
use crate::plans::Planned;
use crate::records::Live;
use crate::workers::Workers;
use crate::{Answer, Caller, Quota};

const ON_DEMAND: &str = "no instances, unless a join turns out to have a hot key or a large broadcast";
const LEFT_OUT: &str = "How it runs is left out, since that goes by the rows that a view hides too: an admin can see it, after SET ROLE";
const WORKERS_NAMED_MAX: usize = 12;
const MERGED: &str = "1 instance, on the coordinator: it only merges, and its input is small";

pub fn preview(planned: &Planned, workers: &mut Workers, caller: Option<&Caller>) -> Vec<String> {
    let snapshot = workers.snapshot.clone();
    if let Some(lines) = as_written(planned, caller) {
        return lines;
    }
    let mut sizes = planned.sizes(&snapshot, planned.costs.ns_per_row());
    for (id, fingerprint) in (0..).map(FragmentId).zip(&planned.fingerprints) {
        sizes.affinities.extend(fingerprint.map(|it| (id, it.first_affinity(sizes.ns_per_row[id.index()]))));
    }
    let previews = berth_scheduler::supervisor::preview(&planned.graph, &sizes, workers);
    let mut lines = Vec::new();
    for (fragment, preview) in planned.graph.fragments.iter().zip(previews) {
        lines.push(heading(fragment));
        match preview {
            Preview::OnDemand => lines.push(format!("  {ON_DEMAND}")),
            Preview::Merged => lines.push(format!("  {MERGED}")),
            Preview::Placed(Err(unplaceable)) => lines.push(format!("  cannot run now: {unplaceable}")),
            Preview::Placed(Ok(Solution { instances, reason })) => {
                lines.push(format!("  {}", placement(instances.len(), reason)));
                let assignments = instances.iter().map(|instance| {
                    (instance.worker, instance.assignment.whole.len(), instance.assignment.skew_splits.len())
                });
                lines.push(format!("  {}", assignments_on_workers(assignments.collect(), &snapshot)));
            }
        }
        let has_summary = !fragment.program.decomposable.is_empty();
        lines.extend(has_summary.then(|| "  it uses a summary, or leaves one".to_owned()));
        lines.extend(unsummarised(fragment).into_iter().chain(operators(fragment)));
    }
    lines.extend(notes(planned, &snapshot, caller));
    lines
}

/// All that `caller` is shown, if a view hides rows from it. The statistics count those, and have chosen the rest of the plan.
fn as_written(planned: &Planned, caller: Option<&Caller>) -> Option<Vec<String>> {
    caller.filter(|caller| !caller.is_admins_session && planned.rules.hides_rows())?;
    let line = |(depth, operator): &(usize, Operator)| match operator {
        Operator::Scan { table, .. } => format!("{:1$}scan {table}", "", 2 * depth),
        Operator::Other(words) => format!("{:1$}{words}", "", 2 * depth),
        Operator::Read(_) => unreachable!("it has not been cut into fragments"),
    };
    Some(planned.as_written.iter().map(line).chain([LEFT_OUT.to_owned()]).collect())
}

/// Without those on unused views that `caller` has no privilege on.
fn notes(planned: &Planned, snapshot: &Snapshot, caller: Option<&Caller>) -> Vec<String> {
    let rights = caller.map(|caller| snapshot.access.rights(&caller.principal));
    let is_seen = |view: &str| match (&rights, snapshot.tables.get(view)) {
        (None, _) => true,
        (Some(Ok(rights)), Some(state)) => rights.sees(&state.table),
        _ => false,
    };
    let shown = planned.notes.iter().filter(|note| note.is_used || is_seen(&note.view));
    let claims = planned.assumed.iter().filter_map(|Assumed { claim, .. }| {
        Some(format!("Relies on a proof that {}", claim.in_words(&snapshot.table(claim.table)?.table)))
    });
    shown.map(|note| note.text.clone()).chain(claims).collect()
}

pub fn analysis(
    planned: &Planned,
    graph: &Graph,
    live: &Live,
    snapshot: &Snapshot,
    caller: Option<&Caller>,
) -> Vec<String> {
    if let Some(lines) = as_written(planned, caller) {
        return lines;
    }
    let record = live.record();
    let mut lines = Vec::new();
    for (index, (fragment, noted)) in graph.fragments.iter().zip(&record.fragments).enumerate() {
        let attempts: Vec<&AttemptRecord> =
            record.attempts.iter().filter(|attempt| attempt.fragment.index() == index).collect();
        lines.push(heading(fragment));
        if attempts.is_empty() {
            lines.push(format!("  {}", if fragment.is_on_demand { ON_DEMAND } else { MERGED }));
        } else {
            lines.push(format!("  {}", noted.placement));
            lines.extend(measures(&attempts, noted.streams, snapshot).map(|line| format!("  {line}")));
            lines.extend(cached_partials(&attempts));
        }
        lines.extend(unsummarised(fragment));
        let stats = noted.operators.iter().copied().chain(std::iter::repeat(OperatorStats::default()));
        lines.extend(
            operators(fragment).zip(stats).map(|(line, stats)| format!("{line} ({})", actual(&stats))),
        );
    }
    lines.extend(notes(planned, snapshot, caller));
    lines.push(format!(
        "Total: {} rows at version {} in {} (planning {}, queued {}), {} of CPU on workers",
        record.totals.rows,
        snapshot.version,
        time(live.elapsed_us()),
        time(record.planned_us),
        time(record.queued_us),
        time(record.totals.cpu_us),
    ));
    lines
}

pub fn fragments(graph: &Graph) -> Vec<FragmentRecord> {
    let record = |fragment: &Fragment| FragmentRecord {
        name: fragment.name.clone(),
        outline: fragment.outline.clone(),
        bare_outline: fragment.operators.clone(),
        reads: fragment.sources().collect(),
        placement: String::new(),
        streams: 0,
        operators: Vec::new(),
    };
    graph.fragments.iter().map(record).collect()
}

pub fn note_placement(live: &Live, fragment: FragmentId, supervisor: &Supervisor) {
    let summary = supervisor.summary(fragment);
    let Some(reason) = summary.reason else { return };
    let noted = &mut live.record().fragments[fragment.index()];
    let as_run = supervisor.graph().fragment(fragment);
    if noted.outline != as_run.outline {
        (noted.outline, noted.reads) = (as_run.outline.clone(), as_run.sources().collect());
        noted.bare_outline = as_run.operators.clone();
    }
    noted.streams = summary.streams as u64;
    noted.placement = placement(summary.instances, reason);
    noted.placement += match supervisor.variant_taken(fragment) {
        None => "",
        Some(Purpose::Swap) => "; the join's sides are swapped, by the rows that they turned out to have",
        Some(Purpose::Shuffle { .. }) => "; the join is a shuffle, since its broadcast turned out large",
        Some(Purpose::Spread { .. }) => "; the join's hot key is spread, and unmatched rows are found apart",
    };
    for grid in summary.grids.iter().flatten() {
        noted.placement += &format!("; an input comes over {} x {} relays", grid.rows, grid.columns);
    }
}

fn heading(fragment: &Fragment) -> String {
    let output = match fragment.program.output {
        Output::Gather => "gather",
        Output::Broadcast => "broadcast",
        Output::Hash { .. } => "hash shuffle",
        Output::BucketsOf { .. } => "bucket shuffle",
        Output::Ranges { .. } => "range shuffle",
        Output::Result => "result",
    };
    format!("Fragment {} (output: {output})", fragment.name)
}

fn unsummarised(fragment: &Fragment) -> Option<String> {
    fragment.unsummarised.as_ref().map(|reason| format!("  no summary, since {reason}"))
}

fn operators(fragment: &Fragment) -> impl Iterator<Item = String> {
    fragment.outline.lines().map(|line| format!("    {line}"))
}

fn placement(instances: usize, reason: Reason) -> String {
    format!("{instances} instance{}: {reason}", if instances == 1 { "" } else { "s" })
}

/// Each assignment is a worker, its whole partitions and its skew splits.
fn assignments_on_workers(mut assignments: Vec<(WorkerId, usize, usize)>, snapshot: &Snapshot) -> String {
    assignments
        .sort_by_key(|&(worker, whole, skew_splits)| (std::cmp::Reverse((skew_splits, whole)), worker));
    let describe = |&(worker, whole, skew_splits): &(WorkerId, usize, usize)| match (whole, skew_splits) {
        (0, 0) => name(worker, snapshot),
        (_, 0) => format!("{} ({whole})", name(worker, snapshot)),
        _ => format!("{} ({whole} + {skew_splits} skew splits)", name(worker, snapshot)),
    };
    let named: Vec<String> = assignments.iter().take(WORKERS_NAMED_MAX).map(describe).collect();
    match assignments.len() - named.len() {
        0 => format!("workers (partitions): {}", named.join(", ")),
        more => format!("workers (partitions): {} and {more} more", named.join(", ")),
    }
}

fn measures(attempts: &[&AttemptRecord], streams: u64, snapshot: &Snapshot) -> [String; 3] {
    let done = || attempts.iter().filter(|attempt| attempt.state == AttemptState::Done && !attempt.is_relay);
    let sum = |of: fn(&AttemptRecord) -> u64| done().map(|attempt| of(attempt)).sum::<u64>();
    let count = |cause| attempts.iter().filter(|attempt| attempt.cause == cause).count();
    let took_us = |attempt: &AttemptRecord| attempt.ended_us.unwrap_or(0).saturating_sub(attempt.started_us);
    let began_us = attempts.iter().map(|attempt| attempt.started_us).min().unwrap_or(0);
    let ended_us = done().filter_map(|attempt| attempt.ended_us).max().unwrap_or(began_us);
    let assignments =
        done().map(|attempt| (attempt.worker, attempt.partitions as usize, attempt.skew_splits as usize));
    let totals = format!(
        "time {}, cpu {}, rows scanned {}, rows {}, bytes sent {}, streams {streams}, retries {}, hedges {}",
        time(ended_us - began_us),
        time(sum(|attempt| attempt.usage.cpu_us)),
        sum(|attempt| attempt.usage.scanned_rows),
        sum(|attempt| attempt.rows),
        sum(|attempt| attempt.bytes),
        count(AttemptCause::Retry),
        count(AttemptCause::Hedge),
    );
    let slowest = done().max_by_key(|attempt| took_us(attempt)).map_or(String::new(), |slowest| {
        let (worker, cpu, drivers) =
            (name(slowest.worker, snapshot), time(slowest.usage.cpu_us), slowest.usage.drivers);
        let mean = time(sum(took_us) / done().count() as u64);
        format!(
            "slowest instance: {worker}, {} (cpu {cpu}, drivers {drivers}); mean {mean}",
            time(took_us(slowest))
        )
    });
    [assignments_on_workers(assignments.collect(), snapshot), totals, slowest]
}

fn cached_partials(attempts: &[&AttemptRecord]) -> Option<String> {
    let mut counts = PartialCounts::default();
    attempts
        .iter()
        .filter(|attempt| attempt.state == AttemptState::Done)
        .for_each(|done| counts += done.usage.partials);
    crate::summaries::in_words(counts).map(|words| format!("  {words}"))
}

pub fn name(worker: WorkerId, snapshot: &Snapshot) -> String {
    snapshot.workers.get(worker.index()).map_or_else(|| worker.to_string(), |member| member.name.clone())
}

pub fn answer(lines: Vec<String>, version: Version, quota: &Quota) -> Result<Answer> {
    let charge = quota.charge(lines.iter().map(String::len).sum())?;
    let schema = Arc::new(Schema::new(vec![Field::new("QUERY PLAN", DataType::Utf8, false)]));
    let batch = RecordBatch::try_new(schema.clone(), vec![Arc::new(StringArray::from(lines))])
        .expect("one text column");
    Ok(Answer {
        charge: Some(charge),
        schema,
        batches: stream::iter([Ok(batch)]).boxed(),
        reading: Default::default(),
        change: None,
        view: None,
        writing: Default::default(),
        tables: Vec::new(),
        named: Vec::new(),
        version,
        record: None,
    })
}
