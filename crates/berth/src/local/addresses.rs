//! Addresses for a cluster that shares its host with others.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::role::Role;

pub const COORDINATORS_MAX: u16 = 32;
pub const WORKERS_MAX: u16 = 10_000;
const HOSTS_PER_SUBNET: u16 = 250;
const CATALOG_FIRST_HOST: u8 = 201;
/// Below the range from which Linux draws ports for outgoing connections, even where that is set to begin at
/// 16,384, so a node that restarts finds its own still free.
/// Browsers refuse 10080.
const PORTS: Range<u16> = 10_081..16_000;

/// Each cluster has its own 127.B.0.0/16 and each node one address in that. All nodes use the same ports.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Addresses {
    block: u8,
    /// PostgreSQL's protocol on coordinators.
    pub sql_port: u16,
    pub http_port: u16,
    pub node_port: u16,
    /// etcd's two ports.
    pub client_port: u16,
    pub metrics_port: u16,
}

/// Keeps a simultaneous `up` from choosing the same block before anything listens in it.
pub struct AddressReservation(#[expect(dead_code, reason = "held for its name")] UnixListener);

impl Addresses {
    pub fn choose() -> Result<(Addresses, AddressReservation)> {
        let taken = blocks_in_use();
        let mut blocks: Vec<u8> = (1..=254).filter(|block| !taken.contains(block)).collect();
        blocks.shuffle(&mut rand::rng());
        let (block, claim) = (blocks.into_iter())
            .find_map(|block| Some((block, claim(block)?)))
            .context("no block of loopback addresses is free: stop some clusters with `berth down`")?;
        let is_free = |port| TcpListener::bind((Ipv4Addr::new(127, block, 0, 1), port)).is_ok();
        let first = std::iter::repeat_with(|| rand::random_range(PORTS))
            .take(PORTS.len())
            .find(|&first| (first..first + 6).all(is_free))
            .context("cannot listen on loopback addresses beyond 127.0.0.1, which Berth's nodes need")?;
        let [sql_port, http_port, node_port, client_port, metrics_port] =
            std::array::from_fn(|n| first + n as u16);
        Ok((Addresses { block, sql_port, http_port, node_port, client_port, metrics_port }, claim))
    }

    pub fn host(&self, role: Role, index: u16) -> Ipv4Addr {
        let (subnet, host) = match role {
            Role::Coordinator => (0, 1 + index as u8),
            Role::Catalog => (0, CATALOG_FIRST_HOST + index as u8),
            Role::Worker => (1 + (index / HOSTS_PER_SUBNET) as u8, 1 + (index % HOSTS_PER_SUBNET) as u8),
        };
        Ipv4Addr::new(127, self.block, subnet, host)
    }

    pub fn catch_up_port(&self) -> u16 {
        self.metrics_port + 1
    }

    pub fn ports(&self, role: Role) -> Vec<u16> {
        match role {
            Role::Coordinator => vec![self.sql_port, self.http_port, self.node_port],
            Role::Catalog => vec![
                self.http_port,
                self.node_port,
                self.client_port,
                self.metrics_port,
                self.catch_up_port(),
            ],
            Role::Worker => vec![self.http_port, self.node_port],
        }
    }
}

fn claim(block: u8) -> Option<AddressReservation> {
    let name = net::SocketAddr::from_abstract_name(format!("berth/127.{block}")).ok()?;
    UnixListener::bind_addr(&name).ok().map(AddressReservation)
}

/// The second bytes of the loopback addresses that something listens on.
fn blocks_in_use() -> Vec<u8> {
    const LISTEN: &str = "0A";
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap_or_default();
    let block = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().take(4).collect();
        let [_, local, _, LISTEN] = fields[..] else { return None };
        let [first, second, ..] = u32::from_str_radix(local.split_once(':')?.0, 16).ok()?.to_ne_bytes();
        (first == 127).then_some(second)
    };
    sockets.lines().filter_map(block).collect()
}
