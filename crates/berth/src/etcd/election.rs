//! Has this member stand for election. Raft allows any member that at any time, and the votes are given and saved as in any other.

use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use etcd_client::StatusResponse;
use prost::Message;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;

use super::members::{ANSWER_TIMEOUT, Members};

const COUNTER: &str = "berth_catalog_leaders_challenged_total";

/// What is wrong with the leader.
#[derive(Clone, Copy)]
pub enum Fault {
    Stall,
    Disk,
    Loss,
}

impl Fault {
    const ALL: [Fault; 3] = [Fault::Stall, Fault::Disk, Fault::Loss];

    fn label_and_advice(self) -> (&'static str, &'static str) {
        match self {
            Fault::Stall => {
                ("stall", "is heard, but its entries do not arrive: standing for election. Check its network")
            }
            Fault::Disk => {
                ("disk", "syncs much slower than its followers: standing for election. Check its disk")
            }
            Fault::Loss => ("loss", "loses packets: standing for election. Check its network"),
        }
    }
}

pub struct Candidacy {
    etcd_peers: SocketAddr,
    /// By fault.
    stood: [AtomicU64; Fault::ALL.len()],
}

impl Candidacy {
    pub fn new(etcd_peers: SocketAddr) -> Candidacy {
        Candidacy { etcd_peers, stood: Default::default() }
    }

    pub async fn stand(&self, members: &Members, own: &StatusResponse, fault: Fault) -> Result<()> {
        let leader = members.with_id(own.leader()).await.map_or("unknown", |leader| &leader.name);
        tracing::warn!(leader, "etcd's leader {}", fault.label_and_advice().1);
        self.stood[fault as usize].fetch_add(1, Relaxed);
        timeout(ANSWER_TIMEOUT, time_out_now(members, self.etcd_peers, own))
            .await
            .context("no answer in time")?
    }

    /// To follow etcd's own.
    pub fn metrics(&self) -> String {
        let mut text = format!(
            "# HELP {COUNTER} Elections that this member began, by the leader's fault.\n# TYPE {COUNTER} counter\n"
        );
        for fault in Fault::ALL {
            let (label, count) = (fault.label_and_advice().0, self.stood[fault as usize].load(Relaxed));
            let _ = writeln!(text, "{COUNTER}{{fault=\"{label}\"}} {count}");
        }
        text
    }
}

/// The message with which a leader hands over, by the tags of etcd's protocol buffers. It names no term, so it changes none.
#[derive(Message)]
struct TimeoutNow {
    #[prost(int32, tag = 1)]
    kind: i32,
    #[prost(uint64, tag = 2)]
    to: u64,
    #[prost(uint64, tag = 3)]
    from: u64,
}

async fn time_out_now(members: &Members, etcd_peers: SocketAddr, own: &StatusResponse) -> Result<()> {
    const TIMEOUT_NOW: i32 = 14;
    let header = own.header().context("no header")?;
    let body = TimeoutNow { kind: TIMEOUT_NOW, to: header.member_id(), from: own.leader() }.encode_to_vec();
    let head = format!(
        "POST /raft HTTP/1.0\r\nX-Etcd-Cluster-ID: {:x}\r\nX-Server-Version: {}\r\nContent-Length: {}\r\n\r\n",
        header.cluster_id(),
        own.version(),
        body.len()
    );
    let mut etcd = BufReader::new(members.dial_as_peer(etcd_peers).await?);
    etcd.write_all(&[head.as_bytes(), &body].concat()).await?;
    etcd.flush().await?;
    let mut answer = String::new();
    etcd.read_line(&mut answer).await?;
    ensure!(answer.contains(" 204 "), "etcd answers {}", answer.trim());
    Ok(())
}
