//! `berth worker`.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use berth_worker::Worker;

use super::signals::StopSignals;
use super::{Node, discovery};
use crate::credentials::Holder;
use crate::{allocator, host, huge_code, settings};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: Node,
    #[command(flatten)]
    advertise: discovery::Advertise,
    /// For other nodes
    #[arg(long, default_value_t = 7411)]
    node_port: u16,
    /// For /healthz, /metrics and /v1/instances
    #[arg(long, default_value_t = 7410)]
    http_port: u16,
    /// Each as HOST or HOST:PORT. A name may stand for several. Or give --etcd, where they announce themselves
    #[arg(long, value_delimiter = ',')]
    coordinators: Vec<String>,
    #[command(flatten)]
    etcd: discovery::Etcd,
    /// Workers of one zone may fail together, so a bucket's replicas go to different zones
    #[arg(long, default_value = "default")]
    zone: String,
    /// Threads that run queries [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Memory for queries, such as 16GiB [default: 45% of the machine's]
    #[arg(long, value_parser = settings::bytes)]
    memory: Option<usize>,
    /// Memory for decoded table data [default: 30% of the machine's]
    #[arg(long, value_parser = settings::bytes)]
    cache: Option<usize>,
    // Makes a worker stand for a one-core machine; no gain was measured. Off, since it then cannot use idle
    // cores. Set it where workers share a host and placement is measured. See journal/width.md.
    /// Run on this core alone
    #[arg(long)]
    pin_core: Option<usize>,
    // With 150 workers on 8 cores, 6 took a commit's p95 from 413 to 213 ms, but a dashboard's from 160 to
    // 201, so it is off. Set it where workers starve etcd or a coordinator on their host. See
    // journal/priorities.md.
    /// Yield the cores to other processes on the machine, as nice(1) does
    #[arg(long, value_parser = clap::value_parser!(i32).range(0..20))]
    nice: Option<i32>,
    /// How long to go on with running work after SIGTERM
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    drain_timeout: Duration,
}

pub async fn run(args: Args) -> Result<()> {
    let node = &args.node;
    node.begin("worker", &None)?;
    args.pin_core.map(host::pin_to).transpose()?;
    args.nice
        .map(|nice| rustix::process::setpriority_process(None, nice))
        .transpose()
        .context("cannot set --nice")?;
    let etcd = args.etcd.config(node)?;
    ensure!(
        !args.coordinators.is_empty() || etcd.is_some(),
        "give --coordinators or --etcd, to find the cluster by"
    );
    let (server, network) = node.open_transport(args.node_port, Holder::Worker)?;
    let http = node.bind(args.http_port, "--http-port")?;
    let machine_bytes = host::memory_bytes()?;
    let config = berth_worker::Config {
        name: node.name.clone(),
        zone: args.zone,
        data_dir: node.data_dir.clone(),
        advertise: args.advertise.address(server.address()).await?,
        threads: args.threads.map_or_else(host::cores, usize::from),
        memory_bytes: args.memory.unwrap_or(machine_bytes / 100 * 45),
        cache_bytes: args.cache.unwrap_or(machine_bytes / 100 * 30),
        is_overgrown: allocator::is_overgrown,
        coordinators: discovery::follow_coordinators(args.coordinators, etcd, node.listen).await,
    };
    let limit_bytes = config.memory_bytes + config.cache_bytes;
    allocator::keep_within(limit_bytes);
    let has_huge_pages = allocator::allow_huge_pages(limit_bytes / config.threads);
    let worker = Worker::start(config, server, network).await?;
    tokio::spawn(allow_for_replicas(worker.clone(), limit_bytes));
    tokio::spawn(shrink_cache_under_pressure(worker.clone()));
    if has_huge_pages {
        let worker = worker.clone();
        tokio::spawn(huge_code::map_once_busy(move || worker.instances_started()));
    }
    let signals = StopSignals::catch()?;
    tokio::select! {
        () = crate::http::serve(http, worker.http()) => Ok(()),
        () = signals.until_stopped(worker.drain(), args.drain_timeout) => Ok(()),
    }
}

/// Otherwise a worker of very many replicas would count as overgrown for good, and large queries would wait for ever.
async fn allow_for_replicas(worker: Arc<Worker>, limit_bytes: usize) {
    const EVERY: Duration = Duration::from_secs(5);
    loop {
        let worker = worker.clone();
        if let Ok(bytes) = tokio::task::spawn_blocking(move || worker.replicas_bytes()).await {
            allocator::keep_within(limit_bytes + bytes);
        }
        tokio::time::sleep(EVERY).await;
    }
}

/// The worker's own state grows with its files and with the versions that queries pin, and no limit counts it. The cache
/// pays for that. If queries did, those that pin the versions could not finish.
async fn shrink_cache_under_pressure(worker: Arc<Worker>) {
    const EVERY: Duration = Duration::from_millis(500);
    const GROWS_BACK_ONE_IN: usize = 16;
    let mut given_bytes = 0;
    loop {
        tokio::time::sleep(EVERY).await;
        let wanted_bytes = match allocator::take_excess_bytes() {
            Some(excess_bytes) => given_bytes + excess_bytes,
            None => given_bytes - given_bytes.div_ceil(GROWS_BACK_ONE_IN),
        };
        if wanted_bytes != given_bytes {
            let worker = worker.clone();
            given_bytes =
                tokio::task::spawn_blocking(move || worker.shrink_cache(wanted_bytes)).await.unwrap_or(0);
        }
    }
}
