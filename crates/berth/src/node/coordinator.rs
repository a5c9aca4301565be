//! `berth coordinator`.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use berth_catalog::{Catalog, KeepersConfig, OuterKey};
use berth_coordinator::Coordinator;
use berth_frontend::Frontend;
use berth_rpc::Network;
use berth_types::{Code, Version};

use super::signals::StopSignals;
use super::{Node, discovery, founding, limits, listen, loss, providers};
use crate::credentials::{Holder, issued_at};
use crate::{host, settings};

const LOAD_MEMORY_DEFAULT_MAX: usize = 3 << 30;
const MEMORY_OVER_LOADS_DEFAULT: usize = 8;
const MEMORY_OVER_LOADS_MIN: usize = 6;
/// A coordinator may start during an election, or before etcd does.
const CLOSE_WAIT_MAX: Duration = Duration::from_secs(2);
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
    /// Memory for planning, merges, loads, and clients' requests and unread results, such as 16GiB [default: 45% of
    /// the machine's]
    #[arg(long, value_parser = settings::bytes)]
    memory: Option<usize>,
    /// The part of --memory for the rows of all loads together, a sixth at most. As much again is set aside to encode
    /// them. More makes larger segments [default: an eighth, up to 3GiB]
    #[arg(long, value_parser = settings::bytes)]
    load_memory: Option<usize>,
    /// How long to go on with running queries after SIGTERM
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    drain_timeout: Duration,
    /// Have the coordinator that runs on this --data-dir give up all later versions of the catalog, and exit. Use it only
    /// as that coordinator's error says
    #[arg(long, value_name = "VERSION")]
    accept_loss_after: Option<u64>,
    /// Let the coordinator on this --data-dir begin a new cluster, if it is waiting or starts within ten minutes, and exit
    #[arg(long)]
    vouch: Option<founding::Vouch>,
    #[command(flatten)]
    limits: limits::Args,
    #[command(flatten)]
    providers: providers::Args,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(kept) = args.accept_loss_after {
        println!("{}", loss::accept(&args.node.data_dir, Version(kept))?);
        return Ok(());
    }
    match args.vouch {
        Some(founding::Vouch::New) => {
            args.node.make_data_dir()?;
            return founding::Word::in_folder(&args.node.data_dir).give();
        }
        Some(founding::Vouch::Hold) => return founding::hold(),
        None => {}
    }
    args.node.begin("coordinator", &args.providers.ldap_bind_password_file)?;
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
    let memory_bytes = args.memory.unwrap_or(host::memory_bytes()? / 100 * 45);
    let config = berth_coordinator::Config {
        name: node.name.clone(),
        data_dir: node.data_dir.clone(),
        advertise,
        http: format!("http://{}", SocketAddr::new(advertise.ip(), http.local_addr()?.port())),
        // Still this build, even if the file has been replaced.
        program: "/proc/self/exe".into(),
        threads,
        memory_bytes,
        limits: args.limits.queries(),
        controller: args.limits.controller(),
        writer: berth_writer::Config { memory_bytes: load_bytes(args.load_memory, memory_bytes), threads },
    };
    crate::allocator::keep_within(memory_bytes);
    crate::allocator::pool_large_blocks();
    crate::huge_code::map_if_roomy(memory_bytes);
    let home = format!("{} {} {advertise}", host::name(), server.address());
    let word = founding::Word::in_folder(&node.data_dir);
    let catalog = open_catalog(&args, network.clone(), home, word.clone()).await?;
    let started = Arc::new(OnceLock::new());
    tokio::spawn(loss::keep_listening(catalog.clone(), started.clone(), node.data_dir.clone()));
    // Not sooner: the wait for etcd can be long, and a client that is refused tries another coordinator.
    let (postgres, http) = (listen(postgres, "--port")?, listen(http, "--http-port")?);
    word.keep_taking();
    let coordinator = Coordinator::start(config, catalog.clone(), server, network).await?;
    started.get_or_init(|| coordinator.clone());
    let frontend = Frontend::new(coordinator, frontend_config)?;
    let signals = StopSignals::catch()?;
    tracing::info!(postgres = %postgres.local_addr()?, http = %http.local_addr()?, "serving");
    tokio::spawn(frontend.clone().serve_postgres(postgres));
    tokio::select! {
        () = frontend.clone().serve_http(http) => {}
        () = signals.until_stopped(frontend.drain(), args.drain_timeout) => {}
    }
    if tokio::time::timeout(CLOSE_WAIT_MAX, catalog.close()).await != Ok(Ok(())) {
        tracing::warn!("could not record in the catalog that this coordinator has stopped");
    }
    Ok(())
}

/// Too large a setting is lowered and not refused, since earlier builds took it besides `memory`.
fn load_bytes(asked_bytes: Option<usize>, memory_bytes: usize) -> usize {
    let bytes_max = memory_bytes / MEMORY_OVER_LOADS_MIN;
    match asked_bytes {
        None => (memory_bytes / MEMORY_OVER_LOADS_DEFAULT).min(LOAD_MEMORY_DEFAULT_MAX),
        Some(bytes) if bytes <= bytes_max => bytes,
        Some(_) => {
            tracing::warn!(
                used_mib = bytes_max >> 20,
                "load-memory may be a sixth of memory, and is lowered to that"
            );
            bytes_max
        }
    }
}

async fn open_catalog(args: &Args, network: Network, home: String, word: founding::Word) -> Result<Catalog> {
    let identity = args.node.credentials().map(|it| it.identity(Holder::Coordinator)).transpose()?;
    let outer_key = Arc::new(move || match identity.as_ref().map(|it| it.get()) {
        Some(own) => OuterKey::new(&own.key, issued_at(&own).unwrap_or_default().as_secs()),
        None => OuterKey::new(&[], 0),
    });
    let is_established = args.limits.established;
    let keepers = Some(KeepersConfig {
        network,
        outer_key,
        home,
        data_dir: args.node.data_dir.clone(),
        is_new_cluster: Arc::new(move || !is_established || word.is_given()),
    });
    let Some(etcd) = args.etcd.config(&args.node)? else {
        return Ok(Catalog::embedded(&args.node.data_dir.join("catalog"), keepers).await?);
    };
    let endpoints = etcd.endpoints.join(", ");
    let began = Instant::now();
    loop {
        match Catalog::etcd(etcd.clone(), keepers.clone()).await {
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
    let mut config = berth_frontend::Config {
        connections_max: args.limits.connections_max,
        providers: args.providers.config()?,
        ..Default::default()
    };
    if let Some(credentials) = args.node.credentials() {
        config.tls = Some(credentials.identity(Holder::Coordinator)?);
        config.users = credentials.users()?;
    }
    Ok(config)
}
