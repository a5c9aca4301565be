//! `cluster.json`: all that a script needs to reach, disturb and restart each node.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;

use super::layout::{Layout, Node};
use super::role::Role;
use crate::files;

#[derive(Serialize)]
struct Manifest {
    nodes: Vec<Entry>,
    /// The certificate by which clients can check the coordinators.
    authority: PathBuf,
}

#[derive(Serialize)]
struct Entry {
    name: String,
    role: &'static str,
    pid: u32,
    host: Ipv4Addr,
    http: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    url: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reader_url: Option<String>,
    data_dir: PathBuf,
    log: PathBuf,
    argv: Vec<String>,
}

/// `pids` has every node, by name.
pub fn write(layout: &Layout, pids: &HashMap<String, u32>) -> Result<()> {
    let program = std::env::current_exe()?.display().to_string();
    let entry = |node: Node| -> Result<Entry> {
        let url = |role| if node.role == Role::Coordinator { layout.url(&node, role) } else { Ok(None) };
        Ok(Entry {
            role: node.role.name(),
            pid: pids[&node.name],
            host: node.host,
            http: format!("http://{}", node.http),
            url: url(berth_frontend::Role::Admin)?,
            reader_url: url(berth_frontend::Role::ReadOnly)?,
            argv: [program.clone()].into_iter().chain(node.arguments()).collect(),
            name: node.name,
            data_dir: node.data_dir,
            log: node.log,
        })
    };
    let nodes = layout.nodes().into_iter().map(entry).collect::<Result<_>>()?;
    let manifest = Manifest { nodes, authority: layout.credentials().authority_path() };
    files::write_private(&layout.dir.join("cluster.json"), &(serde_json::to_string_pretty(&manifest)? + "\n"))
}
