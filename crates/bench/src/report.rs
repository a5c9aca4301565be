//! Scores a record. A failed query is infinitely slow, which JSON shows as null.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::Serialize;

use crate::cluster::Role;
use crate::meter::{CPU_S, PEAK_BYTES, RESIDENT_BYTES, Usage};
use crate::record::{Errors, Kind, Listed, Record, Sample, Setup};

/// Queries that are due this long after a fault are still scored with it.
const FAULT_WINDOW_S: f64 = 10.0;

#[derive(Serialize)]
pub struct Latency {
    pub name: String,
    pub queries: usize,
    pub failed: usize,
    pub p50_ms: f64,
    pub p95_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

#[derive(Serialize)]
pub struct FaultScore {
    pub what: String,
    pub at_s: f64,
    pub classes: Vec<Latency>,
}

/// Everything that the nodes spent, the trickle's work included, over the dashboards answered.
#[derive(Serialize)]
pub struct Cost {
    pub coordinator_cpu_ms: f64,
    pub worker_cpu_ms: f64,
    pub catalog_cpu_ms: f64,
    pub client_cpu_ms: f64,
    pub messages: f64,
    pub bytes: f64,
    pub streams: f64,
    pub instances: f64,
}

#[derive(Serialize)]
pub struct Memory {
    pub nodes: usize,
    pub resident_bytes: f64,
    /// Peaks are over each process's life, so they include the load.
    pub sum_of_peaks_bytes: f64,
    pub highest_peak_bytes: f64,
}

#[derive(Serialize)]
pub struct WorkerLoad {
    pub name: String,
    pub cpu_s: f64,
    pub instance_cpu_s: f64,
    pub instances: f64,
}

/// The dashboards that were due in one second, and how many were answered in it.
#[derive(Serialize)]
pub struct Second {
    pub answered: usize,
    pub classes: Vec<Latency>,
}

#[derive(Serialize)]
pub struct Report {
    pub setup: Setup,
    pub queries_per_s: f64,
    pub wrong: usize,
    pub violations: Vec<String>,
    pub errors: BTreeMap<String, Errors>,
    pub classes: Vec<Latency>,
    pub queries: Vec<Latency>,
    /// Heavy clients, commits and the reads that check them.
    pub background: Vec<Latency>,
    /// All fault windows together.
    pub in_faults: Vec<Latency>,
    pub faults: Vec<FaultScore>,
    pub per_query: Cost,
    pub busiest_worker_over_mean: f64,
    pub memory: BTreeMap<Role, Memory>,
    pub workers: Vec<WorkerLoad>,
    pub timeline: Vec<Second>,
}

impl Report {
    pub fn new(record: &Record) -> Self {
        let (events, queries) = (&record.events, &record.setup.queries);
        assert!(events.unchecked.is_empty(), "answers are checked before they are scored");
        let span_s = 0.0..record.setup.duration_s;
        let measured = || events.samples.iter().filter(|sample| span_s.contains(&sample.due_s));
        let of_kind = |name: &str, kind| Latency::of(name, measured().filter(|sample| sample.kind == kind));
        let during = |times_s: &[f64]| {
            let hit = |sample: &&Sample| times_s.iter().any(|&at_s| sample.is_in_window(at_s));
            by_class(queries, events.samples.iter().filter(hit))
        };
        let background = [("heavy", Kind::Heavy), ("commit", Kind::Commit), ("census", Kind::Census)];
        let faults = events.faults.iter().map(|fault| FaultScore {
            what: fault.what.clone(),
            at_s: fault.at_s,
            classes: during(&[fault.at_s]),
        });
        let timeline = timeline(record, queries);
        let answered = timeline.iter().map(|second| second.answered).sum::<usize>() as f64;
        let workers: Vec<WorkerLoad> = with_role(record, Role::Worker).map(WorkerLoad::of).collect();
        let loads_s = || workers.iter().map(|worker| worker.cpu_s);
        Self {
            setup: record.setup.clone(),
            queries_per_s: answered / span_s.end,
            wrong: events.wrong,
            violations: events.violations.clone(),
            errors: events.errors.clone(),
            classes: by_class(queries, measured()),
            queries: queries
                .iter()
                .zip(0..)
                .flat_map(|(query, n)| of_kind(&query.name, Kind::Dashboard(n)))
                .collect(),
            background: background.into_iter().flat_map(|(name, kind)| of_kind(name, kind)).collect(),
            in_faults: during(&events.faults.iter().map(|fault| fault.at_s).collect::<Vec<_>>()),
            faults: faults.collect(),
            per_query: Cost::of(record, answered),
            busiest_worker_over_mean: loads_s().fold(0.0, f64::max) * workers.len() as f64
                / loads_s().sum::<f64>(),
            memory: record.usage.iter().map(|usage| (usage.role, Memory::of(record, usage.role))).collect(),
            workers,
            timeline,
        }
    }
}

impl Sample {
    fn is_in_window(&self, fault_s: f64) -> bool {
        self.done_s >= fault_s && self.due_s <= fault_s + FAULT_WINDOW_S
    }
}

impl Latency {
    /// Percentiles by nearest rank. None without samples.
    fn of<'a>(name: &str, samples: impl Iterator<Item = &'a Sample>) -> Option<Self> {
        let time_ms = |s: &Sample| if s.answered { (s.done_s - s.due_s) * 1e3 } else { f64::INFINITY };
        let mut times_ms: Vec<f64> = samples.map(|sample| (time_ms(sample) * 10.0).round() / 10.0).collect();
        times_ms.sort_by(f64::total_cmp);
        let max_ms = *times_ms.last()?;
        let at = |percent: usize| times_ms[(times_ms.len() * percent).div_ceil(100) - 1];
        let failed = times_ms.iter().filter(|time| time.is_infinite()).count();
        Some(Self {
            name: name.to_owned(),
            queries: times_ms.len(),
            failed,
            p50_ms: at(50),
            p95_ms: at(95),
            p99_ms: at(99),
            max_ms,
        })
    }
}

fn by_class<'a>(queries: &[Listed], samples: impl Iterator<Item = &'a Sample> + Clone) -> Vec<Latency> {
    let of_class = |class: &String| {
        let belongs = |s: &&Sample| matches!(s.kind, Kind::Dashboard(n) if queries[n].class == *class);
        Latency::of(class, samples.clone().filter(belongs))
    };
    queries.iter().map(|query| &query.class).unique().flat_map(of_class).collect()
}

fn timeline(record: &Record, queries: &[Listed]) -> Vec<Second> {
    let seconds = record.setup.duration_s as usize;
    let second = |time_s: f64| (time_s >= 0.0).then_some(time_s as usize).filter(|&second| second < seconds);
    let (mut due, mut answered) = (vec![Vec::new(); seconds], vec![0; seconds]);
    for sample in record.events.samples.iter().filter(|sample| matches!(sample.kind, Kind::Dashboard(_))) {
        if let Some(second) = second(sample.due_s) {
            due[second].push(*sample);
        }
        if let Some(second) = second(sample.done_s) {
            answered[second] += usize::from(sample.answered);
        }
    }
    let seconds = due.iter().zip(answered);
    seconds.map(|(due, answered)| Second { answered, classes: by_class(queries, due.iter()) }).collect()
}

fn with_role(record: &Record, role: Role) -> impl Iterator<Item = &Usage> {
    record.usage.iter().filter(move |usage| usage.role == role)
}

/// Unlike `sum`, gives 0 rather than -0 for no values.
fn total(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, |total, value| total + value)
}

impl Cost {
    fn of(record: &Record, answered: f64) -> Self {
        let cpu_ms = |role| total(with_role(record, role).map(|usage| usage.spent(CPU_S))) * 1e3 / answered;
        let each = |counter| total(record.usage.iter().map(|usage| usage.spent(counter))) / answered;
        Self {
            coordinator_cpu_ms: cpu_ms(Role::Coordinator),
            worker_cpu_ms: cpu_ms(Role::Worker),
            catalog_cpu_ms: cpu_ms(Role::Catalog),
            client_cpu_ms: record.client_cpu_s * 1e3 / answered,
            messages: each("berth_messages_sent"),
            bytes: each("berth_bytes_sent"),
            streams: each("berth_streams"),
            instances: each("berth_instances"),
        }
    }
}

impl Memory {
    fn of(record: &Record, role: Role) -> Self {
        let values = |metric| with_role(record, role).map(move |usage| usage.last(metric));
        Self {
            nodes: with_role(record, role).count(),
            resident_bytes: total(values(RESIDENT_BYTES)),
            sum_of_peaks_bytes: total(values(PEAK_BYTES)),
            highest_peak_bytes: values(PEAK_BYTES).fold(0.0, f64::max),
        }
    }
}

impl WorkerLoad {
    fn of(usage: &Usage) -> Self {
        Self {
            name: usage.name.clone(),
            cpu_s: usage.spent(CPU_S),
            instance_cpu_s: usage.spent("berth_instance_cpu_seconds"),
            instances: usage.spent("berth_instances"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::FaultMark;

    fn record(samples: impl IntoIterator<Item = (f64, f64, bool)>) -> Record {
        let mut record = Record::default();
        record.setup.duration_s = 100.0;
        record.setup.queries = vec![Listed::new("query", "class", 100)];
        let sample = |(due_s, done_s, answered)| Sample { kind: Kind::Dashboard(0), due_s, done_s, answered };
        record.events.samples = samples.into_iter().map(sample).collect();
        record
    }

    #[test]
    fn failures_are_infinitely_slow_and_the_warm_up_does_not_count() {
        let p95_ms = |failures| {
            let samples = (-50..100).map(|n| (n.into(), f64::from(n) + 0.5, n >= failures));
            Report::new(&record(samples)).classes[0].p95_ms
        };
        assert_eq!((p95_ms(5), p95_ms(6)), (500.0, f64::INFINITY));
    }

    #[test]
    fn a_fault_window_has_queries_in_flight_and_the_next_ten_seconds() {
        let mut record =
            record([(1.0, 19.0, true), (5.0, 21.0, true), (29.0, 31.0, true), (31.0, 99.0, true)]);
        record.events.faults.push(FaultMark { at_s: 20.0, what: String::new() });
        let window = &Report::new(&record).in_faults[0];
        assert_eq!((window.queries, window.p50_ms, window.max_ms), (2, 2_000.0, 16_000.0));
    }
}
