//! Measures of a member's disk, and of a link between members.

use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::members::{Member, Members};
use super::metrics::Metrics;

pub const DIALS: usize = 64;
/// Longer than a round trip, and shorter than TCP waits before it sends a dial's packet again.
const DIAL_PATIENCE: Duration = Duration::from_millis(300);

/// Of etcd's log, since it started.
#[derive(Serialize, Deserialize)]
pub struct Syncs {
    count: f64,
    seconds: f64,
}

impl Syncs {
    pub async fn read(etcd_metrics: SocketAddr) -> Result<Syncs> {
        let metrics = Metrics::read(etcd_metrics).await?;
        let value = |part| metrics.value(&format!("etcd_disk_wal_fsync_duration_seconds_{part}"));
        Ok(Syncs { count: value("count")?, seconds: value("sum")? })
    }

    /// None if there were none.
    pub fn mean_since(&self, earlier: &Syncs) -> Option<Duration> {
        let count = Some(self.count - earlier.count).filter(|count| *count > 0.0)?;
        Duration::try_from_secs_f64((self.seconds - earlier.seconds) / count).ok()
    }
}

/// Kernels answer dials, so it does not matter how busy the processes at either end are.
pub async fn lost_dials(members: &Members, member: &Member) -> Result<usize> {
    let to = *members.donor_addresses(member).await?.first().context("it has no address")?;
    let is_lost = async |_| {
        let socket = members.socket_for(to)?;
        socket.set_zero_linger()?;
        // This process may get to its timer first, so the kernel has the last word.
        let same = TcpStream::from(socket.as_fd().try_clone_to_owned()?);
        anyhow::Ok(timeout(DIAL_PATIENCE, socket.connect(to)).await.is_err() && same.peer_addr().is_err())
    };
    Ok(try_join_all((0..DIALS).map(is_lost)).await?.into_iter().filter(|is_lost| *is_lost).count())
}
