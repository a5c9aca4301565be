//! Starting the nodes of a layout that are not running, and waiting until queries can run.

use std::collections::HashMap;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use rustix::process::Signal;

use super::layout::{Layout, Node};
use super::processes::{self, Process};
use super::role::Role;
use super::{down, manifest};
use crate::node::once_free;
use crate::{client, files, http};

const POLL: Duration = Duration::from_millis(50);
const CHECKS_AT_ONCE: usize = 64;
const LOG_LINES_SHOWN: usize = 3;

pub struct Launch {
    already_running: Vec<Process>,
    started: Vec<(Node, Child)>,
    attached: bool,
    timeout: Duration,
    /// When it began to start nodes. Syncing their files before that may take long on a busy disk.
    began: Instant,
}

impl Launch {
    pub fn new(layout: &Layout, attached: bool, timeout: Duration) -> Result<Launch> {
        let already_running = processes::find(&layout.nodes())?;
        Ok(Launch { already_running, started: Vec::new(), attached, timeout, began: Instant::now() })
    }

    pub fn found_running(&self, node: &Node) -> bool {
        self.already_running.iter().any(|process| process.name == node.name)
    }

    pub fn check_ports(&self, layout: &Layout) -> Result<()> {
        for node in layout.nodes().iter().filter(|node| !self.found_running(node)) {
            for port in layout.addresses.ports(node.role) {
                let remedy =
                    if port == layout.addresses.sql_port { ", or choose another with --port" } else { "" };
                if let Err(error) = once_free(|| TcpListener::bind((node.host, port))) {
                    bail!(
                        "{} cannot listen on {}:{port}: {error}. Stop what uses that port{remedy}",
                        node.name,
                        node.host
                    );
                }
            }
        }
        Ok(())
    }

    /// After a failure, what was running before still runs, and nothing else does.
    pub async fn run(&mut self, layout: &Layout) -> Result<()> {
        self.began = Instant::now();
        let outcome = self.start_in_order(layout).await;
        if outcome.is_err() {
            let started: Vec<Node> = self.started.drain(..).map(|(node, _)| node).collect();
            down::stop(&started).await?;
        }
        outcome
    }

    async fn start_in_order(&mut self, layout: &Layout) -> Result<()> {
        self.already_running.iter().try_for_each(|process| process.signal(Signal::CONT))?;
        self.spawn(layout, Role::Catalog)?;
        self.wait(layout, Role::Catalog, async |node| http::check_health(node.http).await).await?;
        self.spawn(layout, Role::Coordinator)?;
        // Answering is enough: it need not be healthy before it has workers.
        self.wait(layout, Role::Coordinator, async |node| http::get(node.http, "/healthz").await.map(drop))
            .await?;
        self.spawn(layout, Role::Worker)?;
        manifest::write(layout, &self.pids())?;
        self.wait(layout, Role::Worker, async |node| http::check_health(node.http).await).await?;
        self.wait(layout, Role::Coordinator, async |node| check_coordinator(layout, node).await).await
    }

    fn pids(&self) -> HashMap<String, u32> {
        let found = self.already_running.iter().map(|process| (process.name.clone(), process.pid));
        found.chain(self.started.iter().map(|(node, child)| (node.name.clone(), child.id()))).collect()
    }

    fn spawn(&mut self, layout: &Layout, role: Role) -> Result<()> {
        for node in layout.nodes_of(role) {
            if self.found_running(&node) {
                continue;
            }
            let log = files::open_log(&node.log)?;
            let mut command = Command::new(std::env::current_exe()?);
            // A group of its own keeps the terminal's signals from it.
            command.args(node.arguments()).current_dir("/").process_group(0);
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            if self.attached {
                command.env("BERTH_EXIT_WITH", std::process::id().to_string());
            }
            let child = command.spawn().with_context(|| format!("cannot start {}", node.name))?;
            self.started.push((node, child));
        }
        Ok(())
    }

    /// Until `check` has passed for each node of `role`.
    async fn wait(
        &mut self,
        layout: &Layout,
        role: Role,
        check: impl AsyncFn(&Node) -> Result<()>,
    ) -> Result<()> {
        let mut waiting: Vec<Node> = layout.nodes_of(role).collect();
        loop {
            let checks = futures::stream::iter(waiting)
                .map(async |node| check(&node).await.err().map(|why| (node, why)));
            let failed: Vec<_> =
                checks.buffered(CHECKS_AT_ONCE).filter_map(std::future::ready).collect().await;
            let Some((first, why)) = failed.first() else { return Ok(()) };
            for (node, child) in &mut self.started {
                if let Some(status) = child.try_wait()? {
                    bail!("{} ended with {status}. {}", node.name, end_of_log(node));
                }
            }
            ensure!(
                self.began.elapsed() < self.timeout,
                "{} of the {}s did not get ready within --timeout. {}: {why:#}. {}",
                failed.len(),
                role.name(),
                first.name,
                end_of_log(first)
            );
            waiting = failed.into_iter().map(|(node, _)| node).collect();
            tokio::time::sleep(POLL).await;
        }
    }
}

/// Whether it runs queries, and counts on every worker.
async fn check_coordinator(layout: &Layout, node: &Node) -> Result<()> {
    const TIMEOUT: Duration = Duration::from_secs(15);
    http::check_health(node.http).await?;
    let ask = async {
        let session = client::Session::open(&layout.admin_url(node)?).await?;
        session.query("SELECT name FROM system.workers WHERE state NOT IN ('suspect', 'down')").await
    };
    let heard = tokio::time::timeout(TIMEOUT, ask).await.context("no answer to a query")??.rows.len();
    ensure!(heard >= usize::from(layout.workers), "it has heard from {heard} of {} workers", layout.workers);
    Ok(())
}

fn end_of_log(node: &Node) -> String {
    let log = files::read(&node.log).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    format!(
        "{} ends:\n{}",
        node.log.display(),
        lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n")
    )
}
