//! Each node's settings, derived from the layout and from what the host has.

use anyhow::{Result, anyhow};
use toml::{Table, Value};

use super::layout::{Layout, Node};
use super::role::Role;
use crate::{Command, etcd, files, host, settings};

const ZONES: u16 = 3;
/// Workers are seldom all busy at once, so together they get more threads than there are cores.
const THREADS_PER_CORE: usize = 2;
const WORKERS_MEMORY_PERCENT: usize = 40;
const WORKERS_CACHE_PERCENT: usize = 20;
const COORDINATORS_MEMORY_PERCENT: usize = 20;
/// A limit, not an allocation: among hundreds of workers, the few with large shares need more than their part.
const WORKER_MEMORY_BYTES_MIN: usize = 256 << 20;

/// Writes the file of every node, and checks that one of each role would accept its own.
pub fn write_all(layout: &Layout) -> Result<()> {
    for node in layout.nodes() {
        let text = settings_of(layout, &node)?.to_string();
        if !files::read(&node.config).is_ok_and(|saved| saved == text) {
            files::write_private(&node.config, &text)?;
        }
        if node.index == 0 {
            let argv = ["berth".into()].into_iter().chain(node.arguments().map(Into::into)).collect();
            settings::parse::<Command>(argv)?.map_err(|usage| {
                let usage = usage.to_string();
                let problem = usage.lines().next().unwrap_or_default().trim_start_matches("error: ");
                anyhow!("a {} would not start: {problem}", node.role.name())
            })?;
        }
    }
    Ok(())
}

fn settings_of(layout: &Layout, node: &Node) -> Result<Table> {
    let mut settings = Settings::default();
    settings.set("name", &node.name);
    settings.set("data-dir", node.data_dir.display());
    settings.set("log-file", node.log.display());
    settings.set("credentials", layout.credentials().0.display());
    settings.set("no-node-tls", !layout.node_tls);
    settings.set("listen", node.host);
    settings.set("http-port", layout.addresses.http_port);
    settings.set("node-port", layout.addresses.node_port);
    match node.role {
        Role::Catalog => catalog(layout, &mut settings)?,
        Role::Coordinator => coordinator(layout, &mut settings)?,
        Role::Worker => worker(layout, node, &mut settings)?,
    }
    Ok(settings.0)
}

fn catalog(layout: &Layout, settings: &mut Settings) -> Result<()> {
    settings.list(
        "members",
        layout.nodes_of(Role::Catalog).map(|member| format!("{}={}", member.name, member.host)),
    );
    settings.set("port", layout.addresses.client_port);
    settings.set("metrics-port", layout.addresses.metrics_port);
    settings.set("relay", layout.node_tls);
    settings.set("catch-up-port", layout.addresses.catch_up_port());
    settings.set("etcd-binary", etcd::find_binary()?.display());
    Ok(())
}

fn coordinator(layout: &Layout, settings: &mut Settings) -> Result<()> {
    let (count, etcd_port) = (usize::from(layout.coordinators), layout.addresses.client_port);
    settings.set("port", layout.addresses.sql_port);
    settings.set("established", !layout.is_new);
    settings
        .list("etcd", layout.nodes_of(Role::Catalog).map(|member| format!("{}:{etcd_port}", member.host)));
    settings.set("threads", (host::cores() / count).max(2));
    settings.size("memory", host::memory_bytes()? / 100 * COORDINATORS_MEMORY_PERCENT / count);
    layout.coordinator_settings.iter().for_each(|(key, value)| settings.set(key, value));
    Ok(())
}

fn worker(layout: &Layout, node: &Node, settings: &mut Settings) -> Result<()> {
    let (count, port) = (usize::from(layout.workers), layout.addresses.node_port);
    let percent_bytes = host::memory_bytes()? / 100 / count;
    settings.list(
        "coordinators",
        layout.nodes_of(Role::Coordinator).map(|other| format!("{}:{port}", other.host)),
    );
    settings.set("zone", format!("zone-{}", node.index % ZONES));
    settings.set("threads", (THREADS_PER_CORE * host::cores()).div_ceil(count).min(host::cores()));
    settings.size("memory", (percent_bytes * WORKERS_MEMORY_PERCENT).max(WORKER_MEMORY_BYTES_MIN));
    settings.size("cache", percent_bytes * WORKERS_CACHE_PERCENT);
    if layout.pin_workers {
        // From the last core down, which leaves the first ones to coordinators and clients.
        let cores = host::allowed_cores()?;
        settings.set("pin-core", cores[cores.len() - 1 - usize::from(node.index) % cores.len()]);
        settings.set("threads", 1);
    }
    layout.worker_settings.iter().for_each(|(key, value)| settings.set(key, value));
    Ok(())
}

#[derive(Default)]
struct Settings(Table);

impl Settings {
    fn set(&mut self, key: &str, value: impl ToString) {
        self.0.insert(key.into(), value.to_string().into());
    }

    fn size(&mut self, key: &str, bytes: usize) {
        self.set(key, format!("{}MiB", bytes.div_ceil(1 << 20)));
    }

    fn list(&mut self, key: &str, values: impl Iterator<Item = String>) {
        self.0.insert(key.into(), Value::Array(values.map(Value::from).collect()));
    }
}
