//! Finding other nodes: by host name, or in etcd.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use berth_catalog::EtcdConfig;
use tokio::sync::watch;

use super::Node;
use crate::credentials::{Credentials, Holder};

/// Where coordinators listen for other nodes, unless told otherwise.
pub const COORDINATOR_PORT: u16 = 7401;
const LOOK_AGAIN: Duration = Duration::from_secs(15);
const LOOK_AGAIN_IF_NONE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Advertise {
    /// HOST or HOST:PORT, by which other nodes reach this one [default: where it listens]
    #[arg(long)]
    advertise: Option<String>,
}

impl Advertise {
    /// Where others reach a node that listens on `bound`.
    pub async fn address(&self, bound: SocketAddr) -> Result<SocketAddr> {
        if let Some(host) = &self.advertise {
            return Ok(resolve(host, bound.port(), bound.ip()).await?[0]);
        }
        ensure!(
            !bound.ip().is_unspecified(),
            "with --listen {}, give --advertise: the host by which others reach this node",
            bound.ip()
        );
        Ok(bound)
    }
}

#[derive(clap::Args)]
pub struct Etcd {
    /// etcd's client addresses, such as https://etcd1:2379
    #[arg(long, value_delimiter = ',')]
    etcd: Vec<String>,
    /// A folder with authority.pem, node.pem and node.key for etcd, if they differ from --credentials
    #[arg(long)]
    etcd_credentials: Option<PathBuf>,
}

impl Etcd {
    pub fn config(&self, node: &Node) -> Result<Option<EtcdConfig>> {
        if self.etcd.is_empty() {
            return Ok(None);
        }
        let credentials = self.etcd_credentials.clone().map(Credentials).or(node.node_credentials());
        let scheme = if credentials.is_some() { "https" } else { "http" };
        let with_scheme = |given: &String| {
            if given.contains("://") { given.clone() } else { format!("{scheme}://{given}") }
        };
        let endpoints: Vec<String> = self.etcd.iter().map(with_scheme).collect();
        let tls = if endpoints.iter().any(|endpoint| endpoint.starts_with("https://")) {
            let own = credentials
                .context("an https address for etcd needs --credentials or --etcd-credentials")?
                .identity(Holder::Etcd)?;
            Some(own)
        } else {
            None
        };
        Ok(Some(EtcdConfig { endpoints, tls, from: node.source() }))
    }
}

/// The addresses of `HOST` or `HOST:PORT` that a socket bound to `from` can reach. Never none.
async fn resolve(given: &str, default_port: u16, from: IpAddr) -> Result<Vec<SocketAddr>> {
    let with_port = match given.parse::<IpAddr>() {
        Ok(address) => SocketAddr::new(address, default_port).to_string(),
        Err(_) if given.contains(':') => given.into(),
        Err(_) => format!("{given}:{default_port}"),
    };
    // An address is parsed in place: only a name starts a resolver's thread.
    let found =
        tokio::net::lookup_host(with_port).await.with_context(|| format!("cannot resolve {given}"))?;
    let found: Vec<_> = found.filter(|address| address.is_ipv4() == from.is_ipv4()).collect();
    ensure!(!found.is_empty(), "{given} has no address of the same family as {from}");
    Ok(found)
}

/// Keeps a list of the coordinators: those that `named` resolves to, and those announced in `etcd`.
pub async fn follow_coordinators(
    named: Vec<String>,
    etcd: Option<EtcdConfig>,
    from: IpAddr,
) -> watch::Receiver<Vec<SocketAddr>> {
    let (list, coordinators) = watch::channel(look(&named, etcd.as_ref(), from).await);
    tokio::spawn(async move {
        while !list.is_closed() {
            let pause = if list.borrow().is_empty() { LOOK_AGAIN_IF_NONE } else { LOOK_AGAIN };
            tokio::time::sleep(pause).await;
            let found = look(&named, etcd.as_ref(), from).await;
            // Finding none says more about DNS or etcd than about the coordinators.
            if !found.is_empty() && *list.borrow() != found {
                list.send_replace(found);
            }
        }
    });
    coordinators
}

async fn look(named: &[String], etcd: Option<&EtcdConfig>, from: IpAddr) -> Vec<SocketAddr> {
    let mut outcomes =
        futures::future::join_all(named.iter().map(|name| resolve(name, COORDINATOR_PORT, from))).await;
    if let Some(etcd) = etcd {
        outcomes.push(berth_catalog::coordinators_in(etcd.clone()).await.map_err(Into::into));
    }
    let mut found = Vec::new();
    for outcome in outcomes {
        match outcome {
            Ok(addresses) => found.extend(addresses),
            Err(error) => tracing::warn!(error = format!("{error:#}"), "cannot find coordinators"),
        }
    }
    found.sort();
    found.dedup();
    found
}
