//! `berth coordinator`.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use berth_catalog::Catalog;
use berth_coordinator::Coordinator;
use berth_frontend::Frontend;
use berth_types::Code;

use super::signals::StopSignals;
use super::{Node, discovery, limits, listen};
use crate::credentials::Holder;
use crate::{host, settings};

const LOAD_MEMORY_DEFAULT_MAX: usize = 3 << 30;
/// A coordinator may start during an election, or before etcd does.
const ETCD_WAIT_MAX: Duration = Duration::from_secs(45);

/// Parsing recurses over a statement, whose depth is bounded.
const STACK_BYTES: usize = 16 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: Node,
    #[command(flatten)]
    advertise: discovery::Advertise,
    /// For PostgreSQL clients
    #[arg(long, default_value_t = 5433)]
    port: u16,
    /// For other nodes
    #[arg(long, default_value_t = discovery::COORDINATOR_PORT)]
    node_port: u16,
    /// For /healthz, /metrics, the console, the HTTP API and Flight SQL
    #[arg(long, default_value_t = 7400)]
    http_port: u16,
    // Without it the catalog is a file in the data folder, and this must be the only coordinator.
    #[command(flatten)]
    etcd: discovery::Etcd,
    /// Threads that plan, merge and load [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Memory for planning, merges, and clients' requests and unread results, such as 16GiB [default: 45% of the
    /// machine's]
    #[arg(long, value_parser = settings::bytes)]
    memory: Option<usize>,
    /// Memory for the rows of all loads together. More makes larger segments [default: an eighth of the
    /// machine's, up to 3GiB]
    #[arg(long, value_parser = settings::bytes)]
    load_memory: Option<usize>,
    /// How long to go on with running queries after SIGTERM
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    drain_timeout: Duration,
    #[command(flatten)]
    limits: limits::Args,
}

pub fn run(args: Args) -> Result<()> {
    args.node.begin("coordinator")?;
    let threads = args.threads.map_or_else(host::cores, usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_stack_size(STACK_BYTES)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(serve(args, threads));
    runtime.shutdown_background();
    outcome
}

async fn serve(args: Args, threads: usize) -> Result<()> {
    let node = &args.node;
    let (server, network) = node.open_transport(args.node_port, Holder::Coordinator)?;
    let postgres = node.reserve(args.port, "--port")?;
    let http = node.reserve(args.http_port, "--http-port")?;
    let frontend_config = frontend_config(&args)?;
    let advertise = args.advertise.address(server.address()).await?;
    let config = berth_coordinator::Config {
        name: node.name.clone(),
        data_dir: node.data_dir.clone(),
        advertise,
        http: format!("http://{}", SocketAddr::new(advertise.ip(), http.local_addr()?.port())),
        // Still this build, even if the file has been replaced.
        program: "/proc/self/exe".into(),
        threads,
        memory_bytes: args.memory.unwrap_or(host::memory_bytes()? / 100 * 45),
        limits: args.limits.queries(),
        controller: args.limits.controller(),
        writer: berth_writer::Config {
            memory_bytes: args
                .load_memory
                .unwrap_or((host::memory_bytes()? / 8).min(LOAD_MEMORY_DEFAULT_MAX)),
            threads,
        },
    };
    crate::allocator::keep_within(config.memory_bytes + config.writer.memory_bytes);
    crate::allocator::pool_large_blocks();
    let catalog = open_catalog(&args).await?;
    // Not sooner: the wait for etcd can be long, and a client that is refused tries another coordinator.
    let (postgres, http) = (listen(postgres, "--port")?, listen(http, "--http-port")?);
    let coordinator = Coordinator::start(config, catalog, server, network).await?;
    let frontend = Frontend::new(coordinator, frontend_config)?;
    let signals = StopSignals::catch()?;
    tracing::info!(postgres = %postgres.local_addr()?, http = %http.local_addr()?, "serving");
    tokio::spawn(frontend.clone().serve_postgres(postgres));
    tokio::select! {
        () = frontend.clone().serve_http(http) => Ok(()),
        () = signals.until_stopped(frontend.drain(), args.drain_timeout) => Ok(()),
    }
}

async fn open_catalog(args: &Args) -> Result<Catalog> {
    let Some(etcd) = args.etcd.config(&args.node)? else {
        return Ok(Catalog::embedded(&args.node.data_dir.join("catalog")).await?);
    };
    let endpoints = etcd.endpoints.join(", ");
    let began = Instant::now();
    loop {
        match Catalog::etcd_with_spare(etcd.clone(), &args.node.data_dir.join("spare-catalog")).await {
            Err(error)
                if error.code == Code::DiskFull
                    || error.code == Code::Unavailable && began.elapsed() < ETCD_WAIT_MAX =>
            {
                tracing::warn!(%error, "waiting for etcd");
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            opened => {
                return opened.with_context(|| {
                    format!("cannot use etcd at {endpoints}: check that it runs, and --etcd")
                });
            }
        }
    }
}

fn frontend_config(args: &Args) -> Result<berth_frontend::Config> {
    let mut config =
        berth_frontend::Config { connections_max: args.limits.connections_max, ..Default::default() };
    if let Some(credentials) = args.node.credentials() {
        config.tls = Some(credentials.identity(Holder::Coordinator)?);
        config.users = credentials.users()?;
    }
    Ok(config)
}
