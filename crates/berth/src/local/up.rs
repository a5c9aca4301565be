//! `berth up`: from flags to a layout, and from the layout to a cluster that can run queries.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::addresses::{AddressReservation, Addresses, COORDINATORS_MAX, WORKERS_MAX};
use super::config;
use super::launch::Launch;
use super::layout::{self, CATALOG_MEMBERS, CatalogKind, Layout, Node};
use super::role::Role;
use crate::client::output;
use crate::credentials::VALID_FOR;
use crate::etcd::RELAYED_HOST;
use crate::etcd::disk::{Disk, Vouch};

/// What is not given stays as it was. Changed settings reach a node when it next starts.
#[derive(clap::Args)]
#[group(id = "up")]
pub struct Args {
    /// Where the cluster keeps its settings, data and logs
    #[arg(long)]
    dir: PathBuf,
    /// More than an existing cluster has adds workers to it [default: 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(WORKERS_MAX)))]
    workers: Option<u16>,
    /// [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(COORDINATORS_MAX)))]
    coordinators: Option<u16>,
    /// The coordinators' port for PostgreSQL clients [default: a free one]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// [default: embedded for one coordinator, etcd for several]
    #[arg(long)]
    catalog: Option<CatalogKind>,
    /// A setting of `berth worker` for every worker, such as threads=4, memory=2GiB or cache=1GiB. An empty
    /// value takes it back
    #[arg(long, value_name = "KEY=VALUE", value_parser = setting)]
    worker_set: Vec<(String, String)>,
    /// The same for `berth coordinator`, such as replace-after=30s
    #[arg(long, value_name = "KEY=VALUE", value_parser = setting)]
    coordinator_set: Vec<(String, String)>,
    // Makes workers stand for one-core machines; no gain was measured. Off, since a worker then cannot use
    // idle cores. Turn it on to measure placement, with a core for each worker. See journal/width.md.
    /// Give each worker of a new cluster one core and one thread
    #[arg(long)]
    pin_workers: bool,
    // Saves about 5% of the workers' CPU and 9% of the coordinator's. Off, so that tests run what real
    // machines run. Turn it on only to measure that. See journal/node-tls.md.
    /// Let the nodes of a new cluster talk without TLS, to measure what it costs. Its etcd members then send
    /// from 127.0.0.1, so a firewall cannot part them
    #[arg(long)]
    no_node_tls: bool,
    /// How long the nodes may take to be ready
    #[arg(long, default_value = "120s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// The nodes end when this process does.
    #[arg(skip)]
    attached: bool,
}

fn setting(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("write it as KEY=VALUE")?;
    Ok((key.replace('_', "-"), value.into()))
}

impl Args {
    /// A cluster that cannot outlive this process.
    pub fn attached(dir: PathBuf, workers: u16, port: Option<u16>) -> Args {
        Args {
            dir,
            workers: Some(workers),
            coordinators: None,
            port,
            catalog: None,
            worker_set: Vec::new(),
            coordinator_set: Vec::new(),
            pin_workers: false,
            no_node_tls: false,
            timeout: Duration::from_secs(120),
            attached: true,
        }
    }
}

pub async fn run(args: Args) -> Result<()> {
    let began = Instant::now();
    let layout = start(args).await?;
    let (nodes, dir, port) = (layout.nodes().len(), layout.dir.display(), layout.addresses.sql_port);
    let describe = |node: Node| {
        format!("  {}  SQL on {}:{port}, console at http://{}\n", node.name, node.host, node.http)
    };
    output::print(&format!(
        "{nodes} nodes are up after {:.1?}.
{}Connect with:  psql \"$(jq -r '.nodes[0].url' {dir}/cluster.json)\"
Stop with:     berth down --dir {dir}
",
        began.elapsed(),
        layout.nodes_of(Role::Coordinator).map(describe).collect::<String>()
    ))
}

pub async fn start(args: Args) -> Result<Layout> {
    std::fs::create_dir_all(&args.dir).with_context(|| format!("cannot make {}", args.dir.display()))?;
    let (dir, _lock) = layout::lock(&args.dir)?;
    let (mut layout, _claim) = match Layout::load(&dir)? {
        Some(layout) => (layout, None),
        None => new_layout(&dir, &args).map(|(layout, claim)| (layout, Some(claim)))?,
    };
    let mut launch = Launch::new(&layout, args.attached, args.timeout)?;
    amend(&mut layout, &args, &launch)?;
    launch.check_ports(&layout)?;
    config::write_all(&layout)?;
    if !layout.credentials().is_made() || layout.credentials().expires_within(VALID_FOR / 2)? {
        layout.credentials().make(certified_hosts(&layout.addresses), VALID_FOR)?;
    }
    if layout.is_new {
        layout.nodes_of(Role::Catalog).try_for_each(|member| Disk(member.data_dir).vouch(Vouch::New))?;
    }
    layout.save()?;
    launch.run(&layout).await?;
    if std::mem::take(&mut layout.is_new) {
        layout.save()?;
        config::write_all(&layout)?;
    }
    Ok(layout)
}

fn new_layout(dir: &Path, args: &Args) -> Result<(Layout, AddressReservation)> {
    let (addresses, claim) = Addresses::choose()?;
    let coordinators = args.coordinators.unwrap_or(1);
    let layout = Layout {
        dir: dir.into(),
        workers: args.workers.unwrap_or(4),
        coordinators,
        catalog: args.catalog.unwrap_or(if coordinators == 1 {
            CatalogKind::Embedded
        } else {
            CatalogKind::Etcd
        }),
        node_tls: !args.no_node_tls,
        pin_workers: args.pin_workers,
        is_new: true,
        addresses,
        worker_settings: BTreeMap::new(),
        coordinator_settings: BTreeMap::new(),
    };
    Ok((layout, claim))
}

fn amend(layout: &mut Layout, args: &Args, launch: &Launch) -> Result<()> {
    let workers = args.workers.unwrap_or(layout.workers);
    let coordinators = args.coordinators.unwrap_or(layout.coordinators);
    ensure!(
        workers >= layout.workers && coordinators >= layout.coordinators,
        "this cluster has {} workers and {} coordinators, and `up` only adds nodes: leave out the numbers, or \
         empty a worker with DRAIN WORKER",
        layout.workers,
        layout.coordinators
    );
    ensure!(
        args.catalog.is_none_or(|catalog| catalog == layout.catalog)
            && (layout.pin_workers || !args.pin_workers)
            && !(layout.node_tls && args.no_node_tls),
        "--catalog, --pin-workers and --no-node-tls cannot change in an existing cluster: use another --dir"
    );
    ensure!(
        coordinators == 1 || layout.catalog == CatalogKind::Etcd,
        "an embedded catalog serves one coordinator: for several, start a new cluster with --catalog etcd"
    );
    let port = args.port.unwrap_or(layout.addresses.sql_port);
    ensure!(
        port == layout.addresses.sql_port
            || !layout.nodes_of(Role::Coordinator).any(|node| launch.found_running(&node)),
        "the cluster is running on port {}: stop it with `berth down` to change that",
        layout.addresses.sql_port
    );
    (layout.workers, layout.coordinators, layout.addresses.sql_port) = (workers, coordinators, port);
    for (settings, changes) in [
        (&mut layout.worker_settings, &args.worker_set),
        (&mut layout.coordinator_settings, &args.coordinator_set),
    ] {
        settings.extend(changes.iter().cloned());
        settings.retain(|_, value| !value.is_empty());
    }
    Ok(())
}

/// Every address that a coordinator or a member could have, so that adding one needs no new certificate.
fn certified_hosts(addresses: &Addresses) -> Vec<String> {
    let coordinators = (0..COORDINATORS_MAX).map(|index| addresses.host(Role::Coordinator, index));
    let members = (0..CATALOG_MEMBERS).map(|index| addresses.host(Role::Catalog, index));
    coordinators.chain(members).map(|host| host.to_string()).chain([RELAYED_HOST.into()]).collect()
}
