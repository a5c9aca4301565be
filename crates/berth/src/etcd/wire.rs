//! What a member asks of another's [donor](super::donor), one request to a connection.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use berth_rpc::Stream;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufStream};
use tokio::time::timeout;

use super::raft::Summary;

/// Sent in the handshake instead of the build's version, so that members can be upgraded one at a time. Change it with
/// any message, except for a new request that only builds that know it are sent.
pub const PROTOCOL: &str = "etcd catch-up 2";
const SILENCE_MAX: Duration = Duration::from_secs(10);
const MESSAGE_BYTES_MAX: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// For a `Result<Report, String>`.
    Report,
    /// For an `Option<Summary>`, which is None if the log does not reach back so far, and then each `Entry`.
    EntriesAfter(u64),
    /// For an `Option<SnapshotFile>`, the database in `Bytes` of which the last is empty, and then the entries
    /// after the snapshot, as above.
    Everything,
    /// For an `Option<u16>`: where its etcd listens for clients, if that is on [trial](super::trial).
    TrialPort,
    /// As `Report`, which a leader that has [stalled](super::stall) refuses.
    ReportDespiteStall,
    /// For its [`Syncs`](super::vitals::Syncs). A build that does not know this request, or the next, hangs up.
    Syncs,
    /// For how many of its [dials](super::vitals::lost_dials) to the member of this name are lost.
    LostDials(String),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Report {
    /// None if the member has no log that can be read.
    pub log: Option<Summary>,
}

pub struct Wire(BufStream<Box<dyn Stream>>);

impl Wire {
    pub fn new(stream: Box<dyn Stream>) -> Wire {
        Wire(BufStream::new(stream))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let bytes = postcard::to_stdvec(message)?;
        let write = async {
            self.0.write_u32(bytes.len() as u32).await?;
            self.0.write_all(&bytes).await?;
            self.0.flush().await
        };
        Ok(timeout(SILENCE_MAX, write).await.context("the other member has stopped reading")??)
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let read = async {
            let length = self.0.read_u32().await? as usize;
            ensure!(length <= MESSAGE_BYTES_MAX, "a message of {length} bytes is too long");
            let mut bytes = vec![0; length];
            self.0.read_exact(&mut bytes).await?;
            Ok(postcard::from_bytes(&bytes)?)
        };
        timeout(SILENCE_MAX, read).await.context("no answer in time")?
    }
}
