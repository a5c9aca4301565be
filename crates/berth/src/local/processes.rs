//! Finding a cluster's processes by their command lines, which name its folder.
//!
//! Recorded pids would not do: anyone may restart a node, and a pid may since belong to a stranger.

use std::collections::HashMap;
use std::fs;
use std::os::fd::OwnedFd;

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{self, Pid, PidfdFlags, Signal};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::layout::Node;
use super::role::Role;
use crate::etcd;

pub struct Process {
    pub name: String,
    pub role: Role,
    pub pid: u32,
    /// Stays with this process even if its pid is given to another.
    handle: AsyncFd<OwnedFd>,
}

impl Process {
    pub fn signal(&self, signal: Signal) -> Result<()> {
        match process::pidfd_send_signal(self.handle.get_ref(), signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => {
                Err(error).with_context(|| format!("cannot signal {}, process {}", self.name, self.pid))
            }
        }
    }

    pub async fn ended(&self) {
        // An error means that the runtime is shutting down, and nobody waits any more.
        let _ = self.handle.readable().await;
    }
}

#[expect(unsafe_code)]
fn watch(handle: OwnedFd) -> Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` keeps its one descriptor open for as long as it lives.
    Ok(unsafe { AsyncFd::register_with_interest(handle, Interest::READABLE) }
        .map_err(std::io::Error::from)?)
}

pub fn find(nodes: &[Node]) -> Result<Vec<Process>> {
    let by_arguments: HashMap<_, _> = nodes.iter().map(|node| (node.arguments().to_vec(), node)).collect();
    let members = nodes.iter().filter(|node| node.role == Role::Catalog);
    let by_etcd_argument: HashMap<_, _> =
        members.map(|node| (etcd::data_dir_argument(&node.data_dir), node)).collect();
    let identify = |pid: u32| {
        let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        let arguments: Vec<String> = line.split_terminator('\0').skip(1).map(Into::into).collect();
        by_arguments.get(&arguments).or_else(|| by_etcd_argument.get(arguments.get(1)?)).copied()
    };
    let mut found = Vec::new();
    for entry in fs::read_dir("/proc")? {
        let Some(pid) = entry?.file_name().to_str().and_then(|name| name.parse().ok()) else { continue };
        if identify(pid).is_none() {
            continue;
        }
        let handle =
            match process::pidfd_open(Pid::from_raw(pid as i32).context("pid 0")?, PidfdFlags::empty()) {
                Err(Errno::SRCH) => continue,
                opened => watch(opened?)?,
            };
        // Again, now that the handle pins which process is meant.
        if let Some(node) = identify(pid) {
            found.push(Process { name: node.name.clone(), role: node.role, pid, handle });
        }
    }
    Ok(found)
}
