//! `berth down`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use rustix::process::Signal;
use tokio::time::timeout;

use super::layout::{self, Layout, Node};
use super::processes::{self, Process};
use super::role::Role;

const GRACE: Duration = Duration::from_secs(3);
/// A killed process may still have to finish a write to a busy disk.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[group(id = "down")]
pub struct Args {
    /// The folder that was given to `up`
    #[arg(long)]
    dir: PathBuf,
}

pub async fn run(args: Args) -> Result<()> {
    let (dir, _lock) = layout::lock(&args.dir)?;
    match Layout::load(&dir)? {
        Some(layout) => {
            println!("Stopped {} nodes. Their data stays in {}.", stop(&layout.nodes()).await?, dir.display())
        }
        None => println!("There is no cluster in {}.", dir.display()),
    }
    Ok(())
}

/// Returns how many were running.
pub async fn stop(nodes: &[Node]) -> Result<usize> {
    let running = processes::find(nodes)?;
    // Coordinators drain while the rest still serve them. After that there is no work left to finish, and
    // an etcd leader that was asked politely would wait to hand over to members that are stopping too.
    let order =
        [(Role::Coordinator, Signal::TERM), (Role::Worker, Signal::INT), (Role::Catalog, Signal::KILL)];
    for (role, signal) in order {
        end(running.iter().filter(|process| process.role == role).collect(), signal).await?;
    }
    // A process has no command line for a moment while it replaces its program, so the first look can miss one.
    end(processes::find(nodes)?.iter().collect(), Signal::KILL).await?;
    Ok(running.len())
}

async fn end(processes: Vec<&Process>, signal: Signal) -> Result<()> {
    let signal_all = |signal| processes.iter().try_for_each(|process| process.signal(signal));
    let all_ended = || join_all(processes.iter().map(|process| process.ended()));
    signal_all(signal)?;
    signal_all(Signal::CONT)?;
    if timeout(GRACE, all_ended()).await.is_err() {
        signal_all(Signal::KILL)?;
        timeout(KILL_TIMEOUT, all_ended()).await.context("some nodes were killed but have not ended")?;
    }
    Ok(())
}
