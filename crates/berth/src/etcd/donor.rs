//! Gives a member that is starting what this one has on its disk, whether or not etcd is running here. Any member may ask for its
//! [vitals](super::vitals).

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use berth_rpc::{Pending, Unauthenticated};
use bytes::Bytes;
use etcd_client::Client;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::RETRY;
use super::disk::Disk;
use super::members::{ABSENT_KEY, Members, in_time, with_quorum};
use super::metrics::Metrics;
use super::raft::Entry;
use super::vitals::{Syncs, lost_dials};
use super::wal::Wal;
use super::wire::{Report, Request, Wire};

const CHUNK_BYTES: usize = 1 << 20;

/// Why the wrapper has not become etcd yet.
#[derive(Clone, Serialize, Deserialize)]
pub struct Waiting {
    pub reason: String,
    pub trial_port: Option<u16>,
}

pub struct Donor {
    pub members: Arc<Members>,
    pub disk: Disk,
    /// Where this member's etcd listens for the others, and serves its metrics.
    pub etcd_peers: SocketAddr,
    pub etcd_metrics: SocketAddr,
    pub waiting: watch::Receiver<Option<Waiting>>,
}

impl Donor {
    pub async fn serve(self, listener: TcpListener) {
        let (donor, unauthenticated) = (Arc::new(self), Unauthenticated::default());
        loop {
            let Ok((tcp, caller)) = listener.accept().await else {
                tokio::time::sleep(RETRY).await;
                continue;
            };
            let (donor, pending) = (donor.clone(), unauthenticated.admit(caller.ip()).await);
            tokio::spawn(async move {
                if let Err(error) = donor.answer(tcp, pending).await {
                    tracing::debug!(%caller, error = format!("{error:#}"), "could not answer");
                }
            });
        }
    }

    async fn answer(&self, tcp: TcpStream, pending: Pending) -> Result<()> {
        let mut wire = pending.unless_evicted(self.members.accept(tcp)).await.context("evicted")??;
        pending.authenticated();
        match wire.receive().await? {
            request @ (Request::Report | Request::ReportDespiteStall) => {
                let report = self.report(matches!(request, Request::ReportDespiteStall)).await;
                wire.send(&report.map_err(|error| format!("{error:#}"))).await
            }
            Request::EntriesAfter(index) => self.send_entries(&mut wire, index).await,
            Request::Everything => self.send_everything(&mut wire).await.inspect_err(|error| {
                tracing::warn!(error = format!("{error:#}"), "could not give a copy to another member");
            }),
            Request::TrialPort => wire.send(&self.trial_port()).await,
            Request::Syncs => wire.send(&Syncs::read(self.etcd_metrics).await?).await,
            Request::LostDials(name) => {
                wire.send(&lost_dials(&self.members, self.members.other_named(&name)?).await?).await
            }
        }
    }

    fn trial_port(&self) -> Option<u16> {
        self.waiting.borrow().as_ref()?.trial_port
    }

    async fn etcd(&self) -> Result<Client> {
        self.members.connect_to_port(self.members.own(), self.trial_port()).await
    }

    /// A leader sends entries before it writes them, so it may hold the asker's acknowledgement of one that is
    /// not on its disk yet. Once it has written a later entry, or has stopped leading, they are all there.
    async fn report(&self, despite_stall: bool) -> Result<Report> {
        if self.is_etcd_running().await && self.is_leader().await? {
            match despite_stall {
                true => self.write_an_entry().await.context("it leads, but cannot write")?,
                false => drop(with_quorum(self.etcd().await?).await.context("it leads, but cannot commit")?),
            }
        }
        let log = self.read_log(u64::MAX).await?.map(|wal| wal.summary());
        Ok(Report { log })
    }

    /// Whether or not that is committed. It is an empty change, which a key of its own tells from all others.
    async fn write_an_entry(&self) -> Result<()> {
        let key = format!("{ABSENT_KEY}-{:016x}", rand::random::<u64>());
        let after = self.read_log(u64::MAX).await?.context("there is no log here")?.summary().commit;
        if in_time(self.etcd().await?.delete(key.as_str(), None)).await.is_err() {
            let wal = self.read_log(after).await?.context("there is no log here")?;
            let has_key = |entry: &Entry| entry.data.windows(key.len()).any(|bytes| bytes == key.as_bytes());
            ensure!(
                wal.entries_after(after).unwrap_or_default().iter().any(has_key),
                "its log lacks the entry"
            );
        }
        Ok(())
    }

    async fn is_etcd_running(&self) -> bool {
        let dialled = tokio::time::timeout(RETRY, TcpStream::connect(self.etcd_peers)).await;
        !matches!(dialled, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
    }

    /// By the metrics, since etcd serves no client until it has had a quorum.
    async fn is_leader(&self) -> Result<bool> {
        Ok(Metrics::read(self.etcd_metrics).await?.value("etcd_server_is_leader")? != 0.0)
    }

    async fn read_log(&self, from_index: u64) -> Result<Option<Wal>> {
        let folder = self.disk.files().wal();
        spawn_blocking(move || Wal::read_from(&folder, from_index)).await?
    }

    async fn send_entries(&self, wire: &mut Wire, after: u64) -> Result<()> {
        let wal = self.read_log(after).await?;
        let found = wal.as_ref().and_then(|wal| Some((wal.summary(), wal.entries_after(after)?)));
        wire.send(&found.map(|(summary, _)| summary)).await?;
        for entry in found.map(|(_, entries)| entries).unwrap_or_default() {
            wire.send(entry).await?;
        }
        Ok(())
    }

    /// In this order, the database is no older than the snapshot and no newer than the entries.
    async fn send_everything(&self, wire: &mut Wire) -> Result<()> {
        let commit = self.read_log(u64::MAX).await?.context("there is no log here")?.summary().commit;
        let snapshot = self.disk.files().snapshot(commit)?;
        wire.send(&snapshot).await?;
        let position = snapshot.map(|file| file.position).unwrap_or_default();
        let mut etcd = self.etcd().await?;
        match in_time(etcd.status()).await {
            Ok(_) => send_live_database(wire, etcd).await?,
            Err(_) => send_idle_database(wire, &self.disk.files().database_since(position)).await?,
        }
        wire.send(&Bytes::new()).await?;
        self.send_entries(wire, position.index).await
    }
}

async fn send_live_database(wire: &mut Wire, mut etcd: Client) -> Result<()> {
    const SECTOR_BYTES: usize = 512;
    let mut chunks = in_time(etcd.snapshot()).await?;
    while let Some(chunk) = in_time(chunks.message()).await? {
        // After the database's pages comes their hash.
        if !chunk.blob().is_empty() && chunk.blob().len().is_multiple_of(SECTOR_BYTES) {
            wire.send(&Bytes::copy_from_slice(chunk.blob())).await?;
        }
    }
    Ok(())
}

/// The database overwrites no page that is in use, so a copy is whole if no transaction ended while it was
/// made. Each one ends by writing one of the first two pages.
async fn send_idle_database(wire: &mut Wire, path: &Path) -> Result<()> {
    const TWO_PAGES_BYTES_MAX: usize = 128 << 10;
    let file = std::fs::File::open(path)?;
    let head = || {
        let mut head = vec![0; TWO_PAGES_BYTES_MAX];
        file.read_at(&mut head, 0).map(|_| head)
    };
    let before = head()?;
    let (mut reader, mut chunk) = (tokio::fs::File::from(file.try_clone()?), vec![0; CHUNK_BYTES]);
    while let length @ 1.. = reader.read(&mut chunk).await? {
        wire.send(&Bytes::copy_from_slice(&chunk[..length])).await?;
    }
    ensure!(head()? == before, "the database changed while it was copied");
    Ok(())
}
