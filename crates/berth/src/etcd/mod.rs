//! `berth catalog`: one etcd member that never votes with a disk that has forgotten something.
//!
//! Raft is safe only while members remember their votes and acknowledgements, and nothing on a machine can tell
//! that its disk was put back to a snapshot. So every start is taken for one with an old disk. Before it becomes
//! etcd, this process hears from *all* other members, running or starting, and [catches up](catch_up):
//!
//! ```text
//!              log                term
//! e1  waits    1 2 3       ─┐     4       e1 lost entry 4 with its disk's last minute, and e3 never had it.
//! e2  down     1 2 3 4      │     5       They are a majority, but wait. When e2 starts, both copy
//! e3  waits    1 2 3       ─┘     4       entry 4 from it, and take term 5 with their vote used.
//! ```
//!
//! **Invariant:** when etcd starts, its log has every committed entry, and it can vote in no term in which it may
//! have voted before. With one bad disk, a committed entry is still on another, and so in the newest of all logs.
//! A vote that could count went to a candidate, which had saved its term before it asked.
//!
//! Members keep their ids for good, so there is no change of membership for a second fault to interrupt. A crash
//! while catching up leaves the disk no worse than before. The database, kept or copied, also has to pass a [`trial`].

mod ailing;
mod catch_up;
pub mod disk;
mod donor;
mod election;
mod histories;
mod members;
mod metrics;
mod probe;
mod raft;
mod relay;
mod release;
mod reports;
mod space;
mod stall;
mod trial;
mod vitals;
mod wal;
mod wire;

use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;

use self::catch_up::{Databases, Survey};
use self::disk::{Disk, Vouch};
pub use self::members::RELAYED_HOST;
use self::members::{Member, Members};
use self::probe::Probe;
use self::release::Release;
use self::trial::Verdict;
use crate::files;
use crate::node::Node;

const RETRY: Duration = Duration::from_millis(200);
/// A member that waits asks again after a tenth of the time that it has waited, within these bounds.
const ASK_AGAIN_AFTER_MIN: Duration = Duration::from_millis(30);
const ASK_AGAIN_AFTER_MAX: Duration = Duration::from_secs(1);
/// Members that start together wait for each other this long before they log a warning.
const FIRST_REMINDER: Duration = Duration::from_secs(2);
const REMINDER: Duration = Duration::from_secs(10);
/// Heartbeats are most of an idle member's work. etcd wants five at least.
const HEARTBEATS_IN_A_TIMEOUT: u128 = 6;
/// With one for each core, Go wakes several for every message. Coordinators batch their changes, so two are plenty.
const THREADS: usize = 2;
/// While any of them works, Go's monitor wakes every 20 µs and this much. More would slow commits: see journal/cold-code.md.
const TIMER_SLACK_NS: u64 = 500_000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: Node,
    /// All members, this one too, each as NAME=HOST
    #[arg(long, value_delimiter = ',', required = true)]
    members: Vec<Member>,
    /// For coordinators, the same on every member
    #[arg(long, default_value_t = 2379)]
    port: u16,
    /// For other members, the same on every member
    #[arg(long, default_value_t = 2380)]
    node_port: u16,
    /// For other members while they start, the same on every member
    #[arg(long, default_value_t = 2381)]
    catch_up_port: u16,
    /// For /healthz and /metrics
    #[arg(long, default_value_t = 7420)]
    http_port: u16,
    /// Where etcd itself serves the metrics that are passed on
    #[arg(long, default_value_t = 7421)]
    metrics_port: u16,
    /// Override the member's check of its disk, whether it is waiting or yet to start, and exit
    #[arg(long)]
    vouch: Option<Vouch>,
    /// How large etcd's database may grow. Commits leave its last 2GiB, or half, to upkeep
    #[arg(long, default_value = "8GiB")]
    quota: ByteSize,
    /// etcd keeps this many entries in memory, and ours can be large
    #[arg(long, default_value_t = 10_000, hide = true)]
    entries_between_snapshots: u64,
    /// How long members wait for a silent leader
    #[arg(long, default_value = "600ms", value_parser = humantime::parse_duration)]
    election_timeout: Duration,
    /// [default: etcd on the PATH]
    #[arg(long)]
    etcd_binary: Option<PathBuf>,
    // Lets a firewall cut off a member that shares its host; its cost was not measured. Off, since a member
    // on its own machine needs no such proxy. `berth up` turns it on by itself. See journal/etcd-members.md.
    /// Reach the other members, which are on this host's loopback and use TLS, from --listen
    #[arg(long, hide = true)]
    relay: bool,
    /// Run as the member's helper process instead: see `probe`
    #[arg(long, hide = true)]
    probe: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let disk = Disk(args.node.data_dir.clone());
    if let Some(vouch) = args.vouch {
        return disk.vouch(vouch);
    }
    args.node.begin(if args.probe { "catalog probe" } else { "catalog" }, &None)?;
    let members = Members::new(&args)?;
    if args.probe {
        return probe::run(&args, members).await;
    }
    let binary = args.etcd_binary.clone().map_or_else(find_binary, Ok)?;
    ensure!(binary.is_file(), "{} is missing: install etcd, or correct --etcd-binary", binary.display());
    let release = Release::of(&binary)?;
    for (port, flag) in [
        (args.port, "--port"),
        (args.node_port, "--node-port"),
        (args.metrics_port, "--metrics-port"),
        (args.catch_up_port, "--catch-up-port"),
    ] {
        args.node.bind(port, flag)?;
    }
    let lock = disk.lock()?;
    let probe = Probe::spawn(args.relay)?;
    let etcd = |client_port| -> Result<Command> {
        let mut etcd = command(&binary, release, &args, &members, client_port)?;
        etcd.envs(probe.relay.map(|address| ("HTTPS_PROXY", format!("http://{address}"))));
        // So etcd holds the lock, and no second copy of this process can write to its log.
        etcd.stdin(lock.try_clone()?);
        Ok(etcd)
    };
    prepare(&args, &members, &disk, &probe, &etcd).await?;
    _ = rustix::thread::set_current_timer_slack(TIMER_SLACK_NS.try_into().ok());
    let error = etcd(args.port)?.exec();
    bail!("cannot run {}: {error}", binary.display())
}

pub fn find_binary() -> Result<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or("/usr/local/bin:/usr/bin".into());
    let found =
        std::env::split_paths(&path).map(|folder| folder.join("etcd")).find(|binary| binary.is_file());
    let found = found.context(
        "etcd is not on the PATH: install it (on Debian, `apt-get install etcd-server`), or use one coordinator \
         and its embedded catalog",
    )?;
    Ok(std::path::absolute(found)?)
}

/// The argument that tells a member's etcd from all other processes.
pub fn data_dir_argument(data_dir: &Path) -> String {
    format!("--data-dir={}", data_dir.display())
}

/// Returns once the disk is fit to vote and to answer with, however long that takes.
async fn prepare(
    args: &Args,
    members: &Members,
    disk: &Disk,
    probe: &Probe,
    etcd: impl Fn(u16) -> Result<Command>,
) -> Result<()> {
    let began = Instant::now();
    let (mut databases, mut reminder) = (Databases::default(), began + FIRST_REMINDER);
    loop {
        let needs_trial = async {
            let survey = Survey::take(members, disk).await?;
            if !survey.is_founding {
                survey.catch_up(&mut databases).await?;
            }
            // Before the trial, in which the member votes: an override must not outlive the start that used it.
            disk.forget_vouch()?;
            anyhow::Ok(!survey.is_founding)
        };
        match needs_trial.await {
            Ok(false) => return Ok(()),
            Ok(true) => {
                let port = TcpListener::bind((args.node.listen, 0))?.local_addr()?.port();
                probe.explain(
                    "the member waits for a quorum, to compare its database with the others'",
                    Some(port),
                )?;
                let verdict = trial::run(etcd(port)?, port, members).await?;
                tracing::info!(?verdict, "tried the database");
                if verdict == Verdict::Sound {
                    return Ok(());
                }
                databases.reject(verdict == Verdict::Damaged);
                ensure!(
                    databases.bad_donors.len() < members.others().len(),
                    "no member's database is sound, or etcd cannot run here: see its lines in the log"
                );
            }
            Err(reason) => {
                let reason = format!("{reason:#}");
                probe.explain(&reason, None)?;
                if Instant::now() >= reminder {
                    reminder = Instant::now() + REMINDER;
                    tracing::warn!(reason, "the member cannot start yet");
                }
                tokio::time::sleep((began.elapsed() / 10).clamp(ASK_AGAIN_AFTER_MIN, ASK_AGAIN_AFTER_MAX))
                    .await;
            }
        }
    }
}

fn command(
    binary: &Path,
    release: Release,
    args: &Args,
    members: &Members,
    client_port: u16,
) -> Result<Command> {
    let (node, own) = (&args.node, members.own());
    let listen = |port| format!("{}://{}", members.scheme(), SocketAddr::new(node.listen, port));
    let cluster: Vec<_> =
        args.members.iter().map(|member| format!("{}={}", member.name, members.peer_url(member))).collect();
    let limit_bytes = space::limit_bytes(args.quota.as_u64(), &Disk(node.data_dir.clone()));
    let mut etcd = Command::new(binary);
    etcd.env_clear().env("GOMAXPROCS", THREADS.to_string()).args([
        format!("--name={}", node.name),
        data_dir_argument(&node.data_dir),
        format!("--listen-client-urls={}", listen(client_port)),
        format!("--listen-peer-urls={}", listen(args.node_port)),
        format!("--advertise-client-urls={}", members.client_url(own)),
        format!("--initial-advertise-peer-urls={}", members.peer_url(own)),
        format!("--initial-cluster={}", cluster.join(",")),
        format!("--listen-metrics-urls=http://{}", SocketAddr::new(node.listen, args.metrics_port)),
        format!("--quota-backend-bytes={limit_bytes}"),
        format!("--snapshot-count={}", args.entries_between_snapshots),
        format!("--election-timeout={}", args.election_timeout.as_millis()),
        format!("--heartbeat-interval={}", args.election_timeout.as_millis() / HEARTBEATS_IN_A_TIMEOUT),
    ]);
    etcd.args([
        // A member that was cut off does not depose the leader when it returns.
        "--pre-vote=true",
        // The leader's probe compacts more often. This is for when that fails.
        "--auto-compaction-mode=periodic",
        "--auto-compaction-retention=10m",
        "--logger=zap",
        "--log-outputs=stderr",
        "--log-level=warn",
    ]);
    if let Some(credentials) = node.node_credentials() {
        for side in ["", "peer-"] {
            etcd.arg(format!("--{side}client-cert-auth=true"));
            etcd.arg(format!("--{side}trusted-ca-file")).arg(credentials.authority_path());
            etcd.arg(format!("--{side}cert-file")).arg(credentials.certificate_path());
            etcd.arg(format!("--{side}key-file")).arg(credentials.key_path());
        }
        // etcd cannot choose the address that it sends from, so that may not be in its certificate.
        etcd.arg(release.any_peer_address());
    }
    if let Some(path) = &node.logging.log_file {
        etcd.stderr(files::open_log(path)?);
    }
    Ok(etcd)
}
