//! The metrics that every node has: its process's CPU time and memory, and what it has sent.

use std::fmt;
use std::fs::{read_dir, read_to_string};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use berth_rpc::Traffic;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// When this node's certificate expires, in seconds since 1970. Zero if it has none.
pub static CERTIFICATE_EXPIRY_S: AtomicU64 = AtomicU64::new(0);

/// Names in it are whole: each starts with `berth_`.
pub fn registry() -> Registry {
    let mut registry = Registry::default();
    let mut add = |name, help, read: fn() -> f64| gauge(&mut registry, name, help, read);
    add("berth_process_cpu_seconds", "CPU time since the process began, its planners' included", || {
        cpu_time(ClockId::ProcessCPUTime).as_secs_f64() + children_cpu_seconds()
    });
    add("berth_process_resident_bytes", "Resident memory", || status_bytes("VmRSS:"));
    add("berth_process_peak_resident_bytes", "The most resident memory so far", || status_bytes("VmHWM:"));
    add("berth_messages_sent", "Messages sent to other nodes", || Traffic::sent().messages as f64);
    add("berth_bytes_sent", "Bytes sent to other nodes", || Traffic::sent().bytes as f64);
    add("berth_certificate_expiry_seconds", "When this node's certificate expires, since 1970", || {
        CERTIFICATE_EXPIRY_S.load(Relaxed) as f64
    });
    registry.register_collector(Box::new(CallBytes));
    registry
}

/// A gauge that is read when it is scraped, and so costs nothing in between.
pub fn gauge(
    registry: &mut Registry,
    name: &'static str,
    help: &'static str,
    read: impl Fn() -> f64 + Send + Sync + 'static,
) {
    registry.register_collector(Box::new(Reading { name, help, read }));
}

pub fn render(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry).expect("a string takes any text");
    text
}

pub fn thread_cpu_time() -> Duration {
    cpu_time(ClockId::ThreadCPUTime)
}

fn cpu_time(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Of those that have ended, and those that still run.
fn children_cpu_seconds() -> f64 {
    // In `/proc/PID/stat`, after the name: user and system time, and then those of the children waited for.
    const OWN: usize = 11;
    const WAITED_FOR: usize = 13;
    let ticks = |pid: &str, first: usize| -> u64 {
        let stat = read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        let fields = stat.rsplit_once(") ").unwrap_or_default().1.split(' ');
        fields.skip(first).take(2).filter_map(|ticks| ticks.parse::<u64>().ok()).sum()
    };
    let threads = read_dir("/proc/self/task").into_iter().flatten().flatten();
    let children: String =
        threads.filter_map(|thread| read_to_string(thread.path().join("children")).ok()).collect();
    let running: u64 = children.split_whitespace().map(|pid| ticks(pid, OWN)).sum();
    (running + ticks("self", WAITED_FOR)) as f64 / rustix::param::clock_ticks_per_second() as f64
}

fn status_bytes(field: &str) -> f64 {
    let status = read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes =
        status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next()?.parse().ok());
    kibibytes.unwrap_or(0.0) * 1024.0
}

#[derive(Debug)]
struct CallBytes;

impl Collector for CallBytes {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "Bytes sent to other nodes, by the call that they make or answer";
        let mut family = encoder.encode_descriptor("berth_call_bytes", help, None, MetricType::Counter)?;
        berth_rpc::bytes_by_call().into_iter().try_for_each(|(call, bytes)| {
            ConstCounter::new(bytes).encode(family.encode_family(&[("call", call)])?)
        })
    }
}

struct Reading<F> {
    name: &'static str,
    help: &'static str,
    read: F,
}

impl<F: Fn() -> f64 + Send + Sync + 'static> Collector for Reading<F> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        ConstGauge::new((self.read)()).encode(encoder.encode_descriptor(
            self.name,
            self.help,
            None,
            MetricType::Gauge,
        )?)
    }
}

impl<F> fmt::Debug for Reading<F> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}
