//! What the nodes spent: readings of their counters, and the difference between two of them.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use futures::future::join_all;
use hyper::Request;
use serde::{Deserialize, Serialize};

use crate::cluster::{Node, Role};
use crate::http::Http;

pub const CPU_S: &str = "berth_process_cpu_seconds";
pub const RESIDENT_BYTES: &str = "berth_process_resident_bytes";
pub const PEAK_BYTES: &str = "berth_process_peak_resident_bytes";

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(5);

/// By a metric's name without `_total`, summed over its labels.
pub type Reading = BTreeMap<String, f64>;

#[derive(Serialize, Deserialize)]
pub struct Usage {
    pub name: String,
    pub role: Role,
    before: Reading,
    after: Reading,
}

impl Usage {
    /// Leaves out the nodes that missed either reading.
    pub fn between(nodes: &[Node], before: Vec<Option<Reading>>, after: Vec<Option<Reading>>) -> Vec<Self> {
        let usages = nodes.iter().zip(before).zip(after).filter_map(|((node, before), after)| {
            Some(Self { name: node.name.clone(), role: node.role, before: before?, after: after? })
        });
        usages.collect()
    }

    pub fn last(&self, metric: &str) -> f64 {
        self.after.get(metric).copied().unwrap_or(0.0)
    }

    /// A counter that fell was restarted, and what it counted before that is unknown.
    pub fn spent(&self, counter: &str) -> f64 {
        let (before, after) = (self.before.get(counter).copied().unwrap_or(0.0), self.last(counter));
        if after < before { after } else { after - before }
    }
}

pub async fn read_all(http: &Http, nodes: &[Node]) -> Vec<Option<Reading>> {
    join_all(nodes.iter().map(|node| read(http, node))).await
}

async fn read(http: &Http, node: &Node) -> Option<Reading> {
    let Some(address) = node.http.as_ref().filter(|_| node.role != Role::Catalog) else {
        return read_process(node.pid?);
    };
    let scrape = http.send(Request::get(format!("{address}/metrics")), "");
    let text = tokio::time::timeout(SCRAPE_TIMEOUT, scrape).await.ok()?.ok()?;
    Some(parse(&String::from_utf8_lossy(&text)))
}

fn parse(text: &str) -> Reading {
    let mut reading = Reading::new();
    for (series, value) in
        text.lines().filter(|line| line.starts_with("berth_")).flat_map(|l| l.rsplit_once(' '))
    {
        let name = series.split('{').next().unwrap_or(series).trim_end_matches("_total");
        if let Some(value) = value.parse::<f64>().ok().filter(|v| v.is_finite() && !name.ends_with("_bucket"))
        {
            *reading.entry(name.to_owned()).or_default() += value;
        }
    }
    reading
}

/// The process metrics of a program that does not serve them: etcd, a peer, or this client.
pub fn read_process(pid: i32) -> Option<Reading> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // After the program's name, the user and system times are the twelfth and thirteenth fields.
    let ticks: f64 = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2).flat_map(str::parse::<f64>).sum();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let bytes = |key| {
        let kilobytes = status.lines().find_map(|line| line.strip_prefix(key))?.trim_end_matches("kB");
        Some(kilobytes.trim().parse::<f64>().ok()? * 1024.0)
    };
    Some(Reading::from([
        (CPU_S.into(), ticks / rustix::param::clock_ticks_per_second() as f64),
        (RESIDENT_BYTES.into(), bytes("VmRSS:")?),
        (PEAK_BYTES.into(), bytes("VmHWM:")?),
    ]))
}
