//! Keeps etcd's history short, and gets a full etcd going again.
//!
//! A compaction erases the history of every key, whoever wrote it. So coordinators, which may share an etcd with other
//! programs, never ask for one: only Berth's own members do.
//!
//! A member whose database reaches the quota raises an alarm, and all then refuse writes until it is cleared.
//! The file counts, and that shrinks only by defragmenting, which holds up the member for as long as it takes.
//! So that is done only after an alarm, and by the leader's probe alone, to one member at a time.
//!
//! That gets rid of history only. Live data never gets so far, since coordinators stop at a reserve, of which each member tells them.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use berth_catalog::{Quota, announce_quota};
use etcd_client::{AlarmAction, AlarmOptions, AlarmType, CompactionOptions, StatusResponse};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use super::disk::Disk;
use super::members::{Members, in_time};
use super::metrics::Metrics;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const COMPACT_EVERY: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
const STEP_TIME_MAX: Duration = Duration::from_secs(120);
/// With less room than this, the alarm would soon be back.
const USED_PERCENT_MAX: u64 = 90;
/// Several copies of the largest catalog.
const RESERVE_BYTES: u64 = 2 << 30;
/// Longer than history is kept.
const WARN_AFTER: Duration = Duration::from_secs(12);
const REMEDY: &str = "raise `quota`, and restart the members one at a time";

fn growth_max(quota_bytes: u64) -> u64 {
    quota_bytes - RESERVE_BYTES.min(quota_bytes / 2)
}

/// Where etcd is to refuse writes. A member that starts without its reserve, as after its quota was lowered, gets a new one.
pub fn limit_bytes(quota_bytes: u64, disk: &Disk) -> u64 {
    // The file's end is a hole.
    let used_bytes = disk.files().database().metadata().map_or(0, |file| file.blocks() * 512);
    if used_bytes > growth_max(quota_bytes) { used_bytes + RESERVE_BYTES } else { quota_bytes }
}

/// This member's, once its etcd runs.
pub struct OwnQuota {
    members: Arc<Members>,
    etcd_metrics: SocketAddr,
    quota_bytes: u64,
    known: OnceCell<Quota>,
}

impl OwnQuota {
    pub fn new(members: Arc<Members>, etcd_metrics: SocketAddr, quota_bytes: u64) -> OwnQuota {
        OwnQuota { members, etcd_metrics, quota_bytes, known: OnceCell::new() }
    }

    async fn get(&self) -> Result<Quota> {
        let ask = async || {
            // An etcd on trial has the same metrics' port, and may have another limit.
            self.members.own_status().await?;
            let limit = Metrics::read(self.etcd_metrics).await?.value("etcd_server_quota_backend_bytes")?;
            Ok(Quota { growth_max: growth_max(self.quota_bytes), limit: limit as u64 })
        };
        self.known.get_or_try_init(ask).await.copied()
    }

    /// It writes only what etcd lacks, which may have gone back or been full.
    pub async fn announce(&self) -> Result<()> {
        let (quota, name) = (self.get().await?, &self.members.own().name);
        self.members.ask_own(|mut own| async move { announce_quota(&mut own, name, quota).await }).await
    }
}

/// Up to the revision of the round before, so that a paged read at one revision has a round in which to end.
pub async fn keep_compacting(members: Arc<Members>) {
    let (mut compacted, mut seen) = (0, 0);
    loop {
        sleep(COMPACT_EVERY).await;
        let Some((revision, _)) = own_status_as_leader(&members).await else { continue };
        let due = std::mem::replace(&mut seen, revision);
        if due > compacted {
            let compaction =
                async { in_time(members.connect(members.own()).await?.compact(due, None)).await };
            match compaction.await {
                Ok(_) => compacted = due,
                Err(error) => tracing::debug!(error = format!("{error:#}"), "cannot compact etcd"),
            }
        }
    }
}

/// With its revision. None if this member does not lead.
async fn own_status_as_leader(members: &Members) -> Option<(i64, StatusResponse)> {
    let status = members.own_status().await.ok()?;
    let revision = status.header().filter(|header| header.member_id() == status.leader())?.revision();
    Some((revision, status))
}

/// Announces the quota, and says so while the catalog stays at it.
pub async fn keep_reserve(own: Arc<OwnQuota>) {
    let mut fine_at = Instant::now();
    loop {
        sleep(COMPACT_EVERY).await;
        let (Ok(quota), Ok(status)) = (own.get().await, own.members.own_status().await) else { continue };
        let used_bytes = status.raft_used_db_size() as u64;
        if own.announce().await.is_err() || used_bytes <= quota.growth_max {
            fine_at = Instant::now();
        } else if fine_at.elapsed() > WARN_AFTER {
            tracing::error!(used_bytes, "etcd is full but for its reserve: {REMEDY}");
            fine_at = Instant::now();
        }
    }
}

pub async fn keep_room(own: Arc<OwnQuota>) {
    loop {
        sleep(LOOK_EVERY).await;
        let Some((revision, status)) = own_status_as_leader(&own.members).await else { continue };
        if !is_full(&status) {
            continue;
        }
        let Ok(Quota { limit, .. }) = own.get().await else { continue };
        tracing::warn!(limit, "etcd is full: compacting and defragmenting it");
        match make_room(&own.members, revision, limit).await {
            Ok(()) => tracing::info!("etcd has room again"),
            Err(error) => {
                tracing::error!(error = format!("{error:#}"), "etcd is still full");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }
}

pub fn is_full(status: &StatusResponse) -> bool {
    status.errors().iter().any(|error| error.contains("NOSPACE"))
}

async fn make_room(members: &Members, revision: i64, limit_bytes: u64) -> Result<()> {
    let mut leader = members.connect(members.own()).await?;
    // Berth reads no old revision. This fails if the revision has been compacted already.
    let compaction = leader.compact(revision, Some(CompactionOptions::new().with_physical()));
    let _ = timeout(STEP_TIME_MAX, compaction).await.context("the compaction does not end")?;
    for member in members.others().iter().chain([members.own()]) {
        // One that is away raises the alarm again when it returns.
        let Ok(mut client) = members.in_quorum(member).await else { continue };
        timeout(STEP_TIME_MAX, client.defragment()).await.context("defragmenting does not end")??;
        let used_bytes = in_time(client.status()).await?.db_size() as u64;
        ensure!(
            used_bytes <= limit_bytes / 100 * USED_PERCENT_MAX,
            "{} still holds {used_bytes} bytes: {REMEDY}",
            member.name
        );
    }
    for raised in in_time(leader.alarm(AlarmAction::Get, AlarmType::Nospace, None)).await?.alarms() {
        let mut options = AlarmOptions::new();
        options.with_member(raised.member_id());
        in_time(leader.alarm(AlarmAction::Deactivate, AlarmType::Nospace, Some(options))).await?;
    }
    Ok(())
}
