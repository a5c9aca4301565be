//! A report for people, and its key figures on one line for scripts.

use crate::cluster::Role;
use crate::report::{Latency, Report};

const MB: f64 = 1e6;

pub fn tables(report: &Report) {
    let (setup, cost) = (&report.setup, &report.per_query);
    let traffic = match setup.arrivals_per_s {
        Some(rate) => format!("{rate} arrivals a second and bursts of {}", setup.burst),
        None => format!("{} waiting clients", setup.waiting_clients),
    };
    println!("\nScale {}, seed {}, {traffic}, for {} s", setup.data.scale, setup.data.seed, setup.duration_s);
    println!("The query cache is {}", if setup.query_cache { "on" } else { "off" });
    latencies("query", &report.queries);
    latencies("class", &report.classes);
    latencies("meanwhile", &report.background);
    for fault in &report.faults {
        latencies(&format!("{} at {:.0} s", fault.what, fault.at_s), &fault.classes);
    }
    if report.faults.len() > 1 {
        latencies("all faults", &report.in_faults);
    }
    println!(
        "\nCPU a query: workers {:.1} ms, coordinators {:.1} ms, etcd {:.2} ms, this client {:.2} ms",
        cost.worker_cpu_ms, cost.coordinator_cpu_ms, cost.catalog_cpu_ms, cost.client_cpu_ms
    );
    println!(
        "Between nodes, a query: {:.0} messages, {:.0} bytes, {:.1} streams, {:.1} instances",
        cost.messages, cost.bytes, cost.streams, cost.instances
    );
    for (role, name) in [(Role::Worker, "workers"), (Role::Coordinator, "coordinators")] {
        if let Some(memory) = report.memory.get(&role) {
            println!(
                "Memory of {} {name}: {:.0} MB resident, peaks of {:.0} MB in all and {:.0} MB at most",
                memory.nodes,
                memory.resident_bytes / MB,
                memory.sum_of_peaks_bytes / MB,
                memory.highest_peak_bytes / MB
            );
        }
    }
    for (code, errors) in &report.errors {
        println!("Error {code}, {} times: {}", errors.count, errors.example);
    }
    for violation in &report.violations {
        println!("WRONG {violation}");
    }
    println!();
}

fn latencies(title: &str, rows: &[Latency]) {
    if !rows.is_empty() {
        println!("\n{title:<24} queries  failed    p50 ms    p95 ms    p99 ms    max ms");
    }
    for Latency { name, queries, failed, p50_ms, p95_ms, p99_ms, max_ms } in rows {
        println!("{name:<24}{queries:>8}{failed:>8}{p50_ms:>10.1}{p95_ms:>10.1}{p99_ms:>10.1}{max_ms:>10.1}");
    }
}

pub fn key_figures(report: &Report) {
    let p95s = |prefix: &str, rows: &[Latency]| -> String {
        rows.iter().map(|row| format!(" {prefix}{}_p95_ms={:.0}", row.name, row.p95_ms)).collect()
    };
    println!(
        "{}qps={:.1}{}{} failed={} wrong={} worker_cpu_ms={:.1} coordinator_cpu_ms={:.1} messages={:.0} busiest={:.2} query_cache={}",
        report.setup.arrivals_per_s.map(|rate| format!("rate={rate} ")).unwrap_or_default(),
        report.queries_per_s,
        p95s("", &report.classes),
        p95s("fault_", &report.in_faults),
        report.classes.iter().map(|class| class.failed).sum::<usize>(),
        report.wrong,
        report.per_query.worker_cpu_ms,
        report.per_query.coordinator_cpu_ms,
        report.per_query.messages,
        report.busiest_worker_over_mean,
        u8::from(report.setup.query_cache),
    );
}
