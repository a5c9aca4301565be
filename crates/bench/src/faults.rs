//! Faults on a schedule, in a cluster that `berth up` started on this host.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rustix::process::{Pid, Signal, kill_process};

use crate::cluster::{Node, Role};
use crate::http::Http;
use crate::meter::{self, CPU_S, Usage};
use crate::record::{FaultMark, Recorder};

const USAGE: &str =
    "write a fault as SECOND:kill|pause|cut:worker|busiest|coordinator|catalog|NAME[:SECONDS]";
const DEFAULT_LASTS_S: f64 = 10.0;
/// The busiest worker is the one that used most CPU in this long before the fault.
const BUSIEST_OVER_S: f64 = 4.0;

#[derive(Clone, Copy, Debug)]
enum Action {
    Kill,
    Pause,
    Cut,
}

#[derive(Clone)]
pub struct Fault {
    at_s: f64,
    action: Action,
    victim: String,
    lasts_s: f64,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let fields: Vec<&str> = text.split(':').collect();
        let [at_s, action, victim, rest @ ..] = &fields[..] else { bail!(USAGE) };
        let action = match *action {
            "kill" => Action::Kill,
            "pause" => Action::Pause,
            "cut" => Action::Cut,
            _ => bail!(USAGE),
        };
        let lasts_s = rest.first().map_or(Ok(DEFAULT_LASTS_S), |seconds| seconds.parse()).context(USAGE)?;
        Ok(Self { at_s: at_s.parse().context(USAGE)?, action, victim: (*victim).to_owned(), lasts_s })
    }
}

impl Fault {
    /// Waits for its time, strikes, and undoes it at the end of its span or of the run.
    pub async fn run(&self, nodes: &Mutex<Vec<Node>>, http: &Http, recorder: &Recorder) -> Result<()> {
        recorder.until(self.at_s - BUSIEST_OVER_S).await;
        let candidates = nodes.lock().clone();
        let victim = self.choose(&candidates, http, recorder).await?;
        recorder.until(self.at_s).await;
        let what = format!("{:?} {}", self.action, candidates[victim].name).to_lowercase();
        recorder.events.lock().faults.push(FaultMark { at_s: recorder.now_s(), what });
        let _injury = Injury::inflict(self.action, nodes, victim)?;
        recorder.until((self.at_s + self.lasts_s).min(recorder.duration_s)).await;
        Ok(())
    }

    async fn choose(&self, nodes: &[Node], http: &Http, recorder: &Recorder) -> Result<usize> {
        let any = |role| {
            let names: Vec<_> =
                nodes.iter().filter(|node| node.role == role).map(|node| &node.name).collect();
            names.choose(&mut rand::rng()).map(|name| name.to_string())
        };
        let name = match self.victim.as_str() {
            "worker" => any(Role::Worker),
            "coordinator" => any(Role::Coordinator),
            "catalog" => any(Role::Catalog),
            "busiest" => {
                let before = meter::read_all(http, nodes).await;
                recorder.until(self.at_s - 1.0).await;
                let usage = Usage::between(nodes, before, meter::read_all(http, nodes).await);
                let workers = usage.into_iter().filter(|usage| usage.role == Role::Worker);
                workers.max_by(|a, b| a.spent(CPU_S).total_cmp(&b.spent(CPU_S))).map(|usage| usage.name)
            }
            name => Some(name.to_owned()),
        };
        let victim = nodes.iter().position(|node| Some(&node.name) == name.as_ref() && !node.argv.is_empty());
        victim.with_context(|| format!("--cluster has no node \"{}\"", self.victim))
    }
}

/// A fault in force. Dropping it heals the node, however the run ends.
struct Injury<'a> {
    action: Action,
    nodes: &'a Mutex<Vec<Node>>,
    victim: usize,
}

impl<'a> Injury<'a> {
    fn inflict(action: Action, nodes: &'a Mutex<Vec<Node>>, victim: usize) -> Result<Self> {
        let node = nodes.lock()[victim].clone();
        match action {
            Action::Kill => signal(&node, Signal::KILL)?,
            Action::Pause => signal(&node, Signal::STOP)?,
            Action::Cut => {
                let host = node.host.as_ref().context("the node has no address of its own")?;
                nft(&format!(
                    "table ip {} {{ chain input {{ type filter hook input priority 0; \
                     ip saddr {host} drop; ip daddr {host} drop; }}; }}",
                    nft_table(&node)
                ))?;
            }
        }
        Ok(Self { action, nodes, victim })
    }

    fn heal(&self) -> Result<()> {
        let node = &mut self.nodes.lock()[self.victim];
        match self.action {
            Action::Kill => {
                let mut command = Command::new(&node.argv[0]);
                command
                    .args(&node.argv[1..])
                    .stdin(Stdio::null())
                    .stdout(Stdio::null())
                    .stderr(Stdio::null());
                node.pid = Some(command.process_group(0).spawn()?.id().try_into()?);
                Ok(())
            }
            Action::Pause => signal(node, Signal::CONT),
            Action::Cut => nft(&format!("delete table ip {}", nft_table(node))),
        }
    }
}

impl Drop for Injury<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.heal() {
            eprintln!("cannot undo a fault: {error:#}");
        }
    }
}

/// Checks that the id is still the node's, since cluster.json may be older than a restart.
fn signal(node: &Node, signal: Signal) -> Result<()> {
    let pid = node.pid.and_then(Pid::from_raw).context("the node has no process id")?;
    let command = std::fs::read_to_string(format!("/proc/{}/cmdline", pid.as_raw_pid())).unwrap_or_default();
    let arguments = || command.split_terminator('\0');
    // A member of the catalog has become etcd, under other arguments.
    let is_its_etcd =
        arguments().any(|argument| argument.strip_prefix("--data-dir=") == Some(&node.data_dir));
    ensure!(
        arguments().eq(&node.argv) || is_its_etcd,
        "{} is not the process that cluster.json names: run `berth up` again",
        node.name
    );
    Ok(kill_process(pid, signal)?)
}

fn nft_table(node: &Node) -> String {
    format!("berth_bench_{}_{}", std::process::id(), node.name)
}

fn nft(rules: &str) -> Result<()> {
    let status = Command::new("nft").arg(rules).status().context("cutting a node off needs nftables")?;
    ensure!(status.success(), "nft failed: cutting a node off needs root");
    Ok(())
}
