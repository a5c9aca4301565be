//! A small child of an etcd member, which lives exactly as long. It does what the wrapper cannot once that
//! has become etcd: it is the [`Donor`], keeps [room](space), replaces a leader that has [stalled](stall) or is [ailing],
//! ends a member whose history was given up, and serves `/healthz` and `/metrics` as other nodes do.

use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::http::StatusCode;
use axum::routing::get;
use rustix::process::{Signal, getppid, kill_process};
use tokio::sync::watch;

use super::disk::Disk;
use super::donor::{Donor, Waiting};
use super::election::Candidacy;
use super::members::Members;
use super::{Args, ailing, histories, relay, space, stall};
use crate::http;

const COMPARE_HISTORIES_EVERY: Duration = Duration::from_secs(2);

/// The wrapper's end.
pub struct Probe {
    pub relay: Option<SocketAddr>,
    /// Closes when the wrapper becomes etcd.
    reasons: PipeWriter,
}

impl Probe {
    /// The relay's listener is handed over as standard input, and the pipe for reasons as standard output.
    pub fn spawn(with_relay: bool) -> Result<Probe> {
        let listener = with_relay.then(|| TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).transpose()?;
        let relay = listener.as_ref().map(TcpListener::local_addr).transpose()?;
        let (reader, reasons) = std::io::pipe()?;
        let mut argv = std::env::args_os();
        Command::new("/proc/self/exe")
            .arg0(argv.next().unwrap_or_default())
            .args(argv)
            .args(["--probe", "--exit-with", &std::process::id().to_string()])
            .stdin(listener.map_or(Stdio::null(), |listener| OwnedFd::from(listener).into()))
            .stdout(reader)
            .spawn()
            .context("cannot start the member's probe")?;
        Ok(Probe { relay, reasons })
    }

    /// Has `/healthz` say why etcd is not running yet.
    pub fn explain(&self, reason: &str, trial_port: Option<u16>) -> Result<()> {
        let line = serde_json::to_string(&Waiting { reason: reason.into(), trial_port })?;
        writeln!(&self.reasons, "{line}").context("the member's probe has ended")
    }
}

pub async fn run(args: &Args, members: Members) -> Result<()> {
    let outcome = serve(args, Arc::new(members)).await;
    outcome
        .inspect_err(|error| tracing::error!(error = format!("{error:#}"), "the member's probe has failed"))
}

async fn serve(args: &Args, members: Arc<Members>) -> Result<()> {
    if args.relay {
        let listener = TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
        listener.set_nonblocking(true)?;
        tokio::spawn(relay::serve(listener.try_into()?, args.node.listen, members.clone()));
    }
    let etcd_metrics = SocketAddr::new(args.node.listen, args.metrics_port);
    let etcd_peers = SocketAddr::new(args.node.listen, args.node_port);
    let waiting = follow_reasons()?;
    let donor = Donor {
        members: members.clone(),
        disk: Disk(args.node.data_dir.clone()),
        etcd_peers,
        etcd_metrics,
        waiting: waiting.clone(),
    };
    tokio::spawn(donor.serve(args.node.bind(args.catch_up_port, "--catch-up-port")?));
    let quota = Arc::new(space::OwnQuota::new(members.clone(), etcd_metrics, args.quota.as_u64()));
    tokio::spawn(space::keep_reserve(quota.clone()));
    tokio::spawn(space::keep_room(quota.clone()));
    tokio::spawn(space::keep_compacting(members.clone()));
    let candidacy = Arc::new(Candidacy::new(etcd_peers));
    tokio::spawn(stall::replace_stalled_leaders(members.clone(), candidacy.clone()));
    tokio::spawn(ailing::replace_ailing_leaders(members.clone(), candidacy.clone()));
    tokio::spawn(end_if_given_up(members.clone(), Disk(args.node.data_dir.clone()), waiting.clone()));

    let unavailable = |error: anyhow::Error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}\n"));
    let check = async move || {
        let reason = waiting.borrow().clone().map(|waiting| waiting.reason);
        reason.map_or(Ok(()), |reason| Err(anyhow!(reason)))?;
        members.in_quorum(members.own()).await.context("not a member of a quorum")?;
        // So a raised quota counts by the time that its member is healthy. A full etcd refuses, and is asked again.
        let _ = quota.announce().await;
        Ok("ok\n")
    };
    let health = async move || check().await.map_err(unavailable);
    let metrics = async move || {
        let of_etcd = http::get(etcd_metrics, "/metrics").await;
        of_etcd.map(|(status, text)| (status, text + &candidacy.metrics())).map_err(unavailable)
    };
    let routes = axum::Router::new().route("/healthz", get(health)).route("/metrics", get(metrics));
    Ok(axum::serve(args.node.bind(args.http_port, "--http-port")?, routes).await?)
}

/// The others may have gone on at an operator's word while this member was only cut off. Raft cannot bring it back, and its files
/// cannot be replaced under a running etcd. Its next start copies theirs.
async fn end_if_given_up(members: Arc<Members>, disk: Disk, waiting: watch::Receiver<Option<Waiting>>) {
    let (etcd, mut last_commit) = (getppid(), None);
    loop {
        tokio::time::sleep(COMPARE_HISTORIES_EVERY).await;
        if waiting.borrow().is_some() {
            continue;
        }
        let commit = members.own_status().await.ok().map(|status| status.raft_index());
        if std::mem::replace(&mut last_commit, commit) == commit
            && members.in_quorum(members.own()).await.is_err()
            && histories::is_own_given_up(&members, &disk).await.unwrap_or(false)
        {
            break;
        }
    }
    tracing::error!(
        "the other members have given up this one's history, so it ends. At its next start it copies theirs"
    );
    if let Some(etcd) = etcd.filter(|_| getppid() == etcd) {
        let _ = kill_process(etcd, Signal::KILL);
    }
}

/// The wrapper's last reason for waiting, until it becomes etcd.
fn follow_reasons() -> Result<watch::Receiver<Option<Waiting>>> {
    let reasons = BufReader::new(PipeReader::from(std::io::stdout().as_fd().try_clone_to_owned()?));
    let first = Waiting { reason: "the member is catching up".into(), trial_port: None };
    let (last, waiting) = watch::channel(Some(first));
    std::thread::spawn(move || {
        let reasons = reasons.lines().map_while(|line| serde_json::from_str(&line.ok()?).ok());
        for reason in reasons.map(Some).chain([None]) {
            last.send_replace(reason);
        }
    });
    Ok(waiting)
}
