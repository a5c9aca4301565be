//! Keeps etcd's history short, and gets a full etcd going again.
//!
//! A compaction erases the history of every key, whoever wrote it. So coordinators, which may share an etcd with other
//! programs, never ask for one: only Berth's own members do.
//!
//! A member whose database reaches the quota raises an alarm, and all then refuse writes until it is cleared.
//! The file counts, and that shrinks only by defragmenting, which holds up the member for as long as it takes.
//! So that is done only after an alarm, and by the leader's probe alone, to one member at a time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use etcd_client::{AlarmAction, AlarmOptions, AlarmType, CompactionOptions, StatusResponse};
use tokio::time::{sleep, timeout};

use super::members::{Members, in_time};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const COMPACT_EVERY: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
const STEP_TIME_MAX: Duration = Duration::from_secs(120);
/// With less room than this, the alarm would soon be back.
const USED_PERCENT_MAX: u64 = 90;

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

pub async fn keep_room(members: &Members, quota_bytes: u64) {
    loop {
        sleep(LOOK_EVERY).await;
        let Some((revision, status)) = own_status_as_leader(members).await else { continue };
        if !is_full(&status) {
            continue;
        }
        tracing::warn!(quota_bytes, "etcd is full: compacting and defragmenting it");
        match make_room(members, revision, quota_bytes).await {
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

async fn make_room(members: &Members, revision: i64, quota_bytes: u64) -> Result<()> {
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
            used_bytes <= quota_bytes / 100 * USED_PERCENT_MAX,
            "{} still holds {used_bytes} bytes: raise `quota`, and restart the members one at a time",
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
