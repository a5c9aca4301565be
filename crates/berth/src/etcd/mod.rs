//! `berth catalog`: one etcd member that never votes with a disk that has forgotten something.
//!
//! Raft is safe only while members remember their votes and acknowledgements, and etcd cannot tell an old
//! disk from a slow one. So this runs first, and then becomes etcd:
//!
//! - If the other members have a quorum, they have just committed an entry without this one, and so hold all
//!   that it could have forgotten. It keeps a disk that the [`witness`] accepts and that passes a [`trial`].
//!   Otherwise it leaves, joins again as a learner under a new identity, and is promoted once it has caught up.
//! - If they have none, as after a restart of the whole cluster, it starts from its disk only if the
//!   witness shows that disk to be the one that it last ran on. Otherwise it waits for them, unless
//!   they cannot have a quorum without it and one of them provably has every commit.

mod members;
mod probe;
mod relay;
mod trial;
pub mod witness;

use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

pub use self::members::RELAYED_HOST;
use self::members::{Member, Members};
use self::trial::Verdict;
use self::witness::{Disk, Trust, Witness};
use crate::files;
use crate::node::Node;

const RETRY: Duration = Duration::from_millis(200);
/// Members that answer but have no leader elect one within this, if they can.
const ELECTION_PATIENCE: Duration = Duration::from_secs(3);
/// While a member replays its log it lists only some of the members, and etcd would refuse to join those.
const REPLAY_PATIENCE: Duration = Duration::from_secs(3);
const REMINDER: Duration = Duration::from_secs(10);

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
    /// For /healthz and /metrics
    #[arg(long, default_value_t = 7420)]
    http_port: u16,
    /// Where etcd itself serves the metrics that are passed on
    #[arg(long, default_value_t = 7421)]
    metrics_port: u16,
    /// A file outside the data folder, best on another disk, that records which disk the member last ran on
    #[arg(long)]
    witness: PathBuf,
    /// Let the member start once without its checks, and exit
    #[arg(long)]
    vouch: Option<Trust>,
    /// How long members wait for a silent leader
    #[arg(long, default_value = "600ms", value_parser = humantime::parse_duration)]
    election_timeout: Duration,
    /// [default: etcd on the PATH]
    #[arg(long)]
    etcd_binary: Option<PathBuf>,
    /// Reach the other members, which are on this host's loopback and use TLS, from --listen
    #[arg(long, hide = true)]
    relay: bool,
    /// Be the member's probe instead
    #[arg(long, hide = true)]
    probe: bool,
}

enum Start {
    FromDisk,
    /// With an empty disk, under the identity that these members have on record for it.
    Joining(Vec<Member>),
}

pub async fn run(args: Args) -> Result<()> {
    let witness = Witness::new(&args.witness, &args.node.data_dir);
    if let Some(trust) = args.vouch {
        return witness.vouch(trust);
    }
    args.node.begin(if args.probe { "catalog probe" } else { "catalog" })?;
    let members = Members::new(&args)?;
    if args.probe {
        return probe::run(&args, members).await;
    }
    let binary = args.etcd_binary.clone().map_or_else(find_binary, Ok)?;
    ensure!(binary.is_file(), "{} is missing: install etcd, or correct --etcd-binary", binary.display());
    // A second copy must fail here, before it can remove the first from the cluster.
    let _only_copy = args.node.bind(args.metrics_port, "--metrics-port")?;
    drop((args.node.bind(args.port, "--port")?, args.node.bind(args.node_port, "--node-port")?));
    let relay = probe::spawn(args.relay)?;
    let proxy = relay.map(|address| ("HTTPS_PROXY", format!("http://{address}")));
    let etcd = |start, client_port| -> Result<Command> {
        let mut etcd = command(&binary, &args, &members, start, client_port)?;
        etcd.envs(proxy.clone());
        Ok(etcd)
    };
    let start = choose_start(&args, &members, &witness, &etcd).await?;
    if matches!(start, Start::Joining(_)) {
        witness.set_disk_aside()?;
    }
    witness.record_run()?;
    let metrics = SocketAddr::new(args.node.listen, args.metrics_port);
    let error = etcd(start, args.port)?.arg(format!("--listen-metrics-urls=http://{metrics}")).exec();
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

async fn choose_start(
    args: &Args,
    members: &Members,
    witness: &Witness,
    etcd: impl Fn(Start, u16) -> Result<Command>,
) -> Result<Start> {
    let mut is_tried = false;
    let began = Instant::now();
    let mut reminder = began;
    loop {
        let disk = witness.examine()?;
        match disk {
            Disk::Vouched(Trust::Disk) => return Ok(Start::FromDisk),
            Disk::Vouched(Trust::Empty) => {
                members.wait_for_another().await;
                tokio::time::sleep(REPLAY_PATIENCE).await;
                return Ok(Start::Joining(args.members.clone()));
            }
            Disk::LastRunOn | Disk::InDoubt => {}
        }
        if let Some(mut quorum) = members.quorum_of_others().await {
            // A learner leaves only two voters, of which neither may then lose its disk.
            if disk == Disk::LastRunOn && !std::mem::replace(&mut is_tried, true) {
                witness.record_run()?;
                let port = TcpListener::bind((args.node.listen, 0))?.local_addr()?.port();
                let verdict = trial::run(etcd(Start::FromDisk, port)?, port, members).await?;
                tracing::info!(?verdict, "tried the disk last run on");
                match verdict {
                    Verdict::Sound => return Ok(Start::FromDisk),
                    Verdict::Damaged => witness.forget()?,
                    Verdict::Unproven => {}
                }
                continue;
            }
            tracing::info!("the other members have a quorum: joining them again as a learner");
            // From here on the old identity may be gone, so its disk must never start again.
            witness.forget()?;
            match members.replace_self_with_learner(&mut quorum).await {
                Ok(joined) => return Ok(Start::Joining(joined)),
                Err(error) => tracing::warn!(error = format!("{error:#}"), "cannot join yet"),
            }
        } else if disk == Disk::LastRunOn {
            if began.elapsed() > ELECTION_PATIENCE || !members.others_could_elect().await {
                tracing::info!("the other members have no quorum: starting from the disk last run on");
                return Ok(Start::FromDisk);
            }
        } else if members.only_other_voter_has_everything().await {
            tracing::info!("the only other voter has every commit: starting with an empty disk, to copy it");
            return Ok(Start::Joining(args.members.clone()));
        } else if Instant::now() >= reminder {
            reminder += REMINDER;
            tracing::warn!(
                "this disk may be old or empty, so the member waits for a quorum of the others; for a new \
                 cluster, or if they are lost for good, see `berth catalog --help` on --vouch"
            );
        }
        tokio::time::sleep(RETRY).await;
    }
}

fn command(binary: &Path, args: &Args, members: &Members, start: Start, client_port: u16) -> Result<Command> {
    let (node, own) = (&args.node, members.own());
    let listen = |port| format!("{}://{}", members.scheme(), SocketAddr::new(node.listen, port));
    let (state, cluster) = match &start {
        Start::FromDisk => ("new", &args.members),
        Start::Joining(joined) => ("existing", joined),
    };
    let cluster: Vec<_> =
        cluster.iter().map(|member| format!("{}={}", member.name, members.peer_url(member))).collect();
    let mut etcd = Command::new(binary);
    etcd.env_clear().stdin(Stdio::null()).args([
        format!("--name={}", node.name),
        data_dir_argument(&node.data_dir),
        format!("--listen-client-urls={}", listen(client_port)),
        format!("--listen-peer-urls={}", listen(args.node_port)),
        format!("--advertise-client-urls={}", members.client_url(own)),
        format!("--initial-advertise-peer-urls={}", members.peer_url(own)),
        format!("--initial-cluster={}", cluster.join(",")),
        format!("--initial-cluster-state={state}"),
        format!("--election-timeout={}", args.election_timeout.as_millis()),
        format!("--heartbeat-interval={}", args.election_timeout.as_millis() / 10),
    ]);
    etcd.args([
        // A member that was cut off does not depose the leader when it returns.
        "--pre-vote=true",
        // The check would hold up a learner for five seconds, and a learner counts toward no quorum.
        "--strict-reconfig-check=false",
        "--auto-compaction-mode=periodic",
        "--auto-compaction-retention=10m",
        "--quota-backend-bytes=8589934592",
        // etcd keeps this many entries in memory, and ours can be large.
        "--snapshot-count=10000",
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
        etcd.arg("--experimental-peer-skip-client-san-verification=true");
    }
    if let Some(path) = &node.logging.log_file {
        etcd.stderr(files::open_log(path)?);
    }
    Ok(etcd)
}
