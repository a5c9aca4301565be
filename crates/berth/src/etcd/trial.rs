//! Runs etcd once on a database that was kept, to see whether it is damaged, while the wrapper can still replace it.
//! The member's log has caught up by then. It listens for clients on a port that no coordinator knows.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::time::{sleep, timeout};

use super::members::{Members, in_time};
use super::space::is_full;

const POLL: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// It holds the same data as another member, or etcd is too full to compare them.
    Sound,
    /// Its data differs from the others', or etcd stopped.
    Damaged,
    /// It could not be compared in time.
    Unproven,
}

/// etcd has ended when this returns.
pub async fn run(mut etcd: Command, client_port: u16, members: &Members) -> Result<Verdict> {
    end_with_this_process(&mut etcd);
    let mut etcd = tokio::process::Command::from(etcd).spawn().context("cannot run etcd")?;
    let judging = async {
        loop {
            match judge(client_port, members).await {
                Ok(verdict) => return verdict,
                Err(_) => sleep(POLL).await,
            }
        }
    };
    let verdict = tokio::select! {
        _ = etcd.wait() => return Ok(Verdict::Damaged),
        verdict = timeout(TIMEOUT, judging) => verdict.unwrap_or(Verdict::Unproven),
    };
    etcd.kill().await?;
    Ok(verdict)
}

async fn judge(client_port: u16, members: &Members) -> Result<Verdict> {
    let mut client = members.connect_to_port(members.own(), client_port).await?;
    if is_full(&in_time(client.status()).await?) {
        return Ok(Verdict::Sound);
    }
    // A new revision, because etcd will not hash one that has been compacted.
    let revision =
        in_time(client.put("berth-trial", "", None)).await?.header().context("no header")?.revision();
    let own = client.hash_kv(revision).await?;
    let mut is_compared = false;
    for member in members.others() {
        // One that is cut off would never answer, while a hash may rightly take long.
        let theirs = async { anyhow::Ok(members.in_quorum(member).await?.hash_kv(revision).await?) };
        // A hash covers the revisions since the last compaction.
        match theirs.await.ok().filter(|theirs| theirs.compact_version() == own.compact_version()) {
            Some(theirs) if theirs.hash() == own.hash() => return Ok(Verdict::Sound),
            theirs => is_compared |= theirs.is_some(),
        }
    }
    ensure!(is_compared, "no other member has answered");
    Ok(Verdict::Damaged)
}

#[expect(unsafe_code)]
fn end_with_this_process(child: &mut Command) {
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { child.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
}
