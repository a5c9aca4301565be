//! Runs etcd once on a database, kept or copied, to see whether it is damaged, while the wrapper can still replace it.
//!
//! The member's log has caught up by then, so it may vote. It listens for clients on a port that no coordinator knows,
//! but other members can ask for it. So members that start together form a quorum, and judge each other.
//!
//! Hashes show that databases differ, but not which is right, since a copy shares its donor's damage. So votes do not
//! settle that. A member is believed only if its catalog is [whole](whole_version), and as new as any other's. Among
//! such members the majority decides, and whichever wins, nothing that a coordinator reads is lost.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use berth_catalog::whole_version;
use berth_types::Version;
use etcd_client::{Client, HashKvResponse};
use futures::future::join_all;
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::time::sleep;

use super::members::{Member, Members, in_time, with_quorum};
use super::space::is_full;

const POLL: Duration = Duration::from_millis(50);
const ROUND: Duration = Duration::from_secs(5);
const ROUNDS_WITH_QUORUM_MAX: usize = 6;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// No member has a better one.
    Sound,
    /// etcd stopped, or another member has a better one.
    Damaged,
    /// It could not be compared in time, although the others have a quorum.
    Unproven,
}

/// Another member, whose database could be compared.
struct Witness {
    client: Client,
    agrees: bool,
    /// Its id, unless it is on trial too.
    serving_as: Option<u64>,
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
        verdict = judging => verdict,
        () = patience(members) => Verdict::Unproven,
    };
    etcd.kill().await?;
    Ok(verdict)
}

/// Only time with a quorum counts: without one, another database would do no better.
async fn patience(members: &Members) {
    let mut rounds_with_quorum = 0;
    while rounds_with_quorum < ROUNDS_WITH_QUORUM_MAX {
        sleep(ROUND).await;
        let others = join_all(members.others().iter().map(|member| reach(members, member))).await;
        rounds_with_quorum += usize::from(others.iter().any(Result::is_ok));
    }
}

/// Fails if it is too early to say.
async fn judge(client_port: u16, members: &Members) -> Result<Verdict> {
    let mut client = members.connect_to_port(members.own(), Some(client_port)).await?;
    if is_full(&in_time(client.status()).await?) {
        return Ok(if whole_version(&client).await?.is_some() { Verdict::Sound } else { Verdict::Damaged });
    }
    // A new revision, because etcd will not hash one that has been compacted.
    let revision =
        in_time(client.put("berth-trial", "", None)).await?.header().context("no header")?.revision();
    let own = client.hash_kv(revision).await?;
    let asked = members.others().iter().map(|member| compare(members, member, revision, &own));
    let witnesses: Vec<Witness> = join_all(asked).await.into_iter().flatten().collect();
    let verdict = weigh(&client, &witnesses, witnesses.len() == members.others().len()).await?;
    // This etcd is about to end, and the others would wait out an election if it led. It refuses if it does not.
    if let Some(heir) = witnesses.iter().find_map(|witness| witness.serving_as) {
        let _ = in_time(client.move_leader(heir)).await;
    }
    Ok(verdict)
}

async fn weigh(own: &Client, witnesses: &[Witness], all_answered: bool) -> Result<Verdict> {
    let dissenters: Vec<_> = witnesses.iter().filter(|witness| !witness.agrees).collect();
    if all_answered && dissenters.is_empty() {
        return Ok(Verdict::Sound);
    }
    ensure!(!witnesses.is_empty(), "no other member has answered");
    // In this order, since a copy that is read later must not be the older one.
    let best_before = best_version(&dissenters).await?;
    let own = whole_version(&with_quorum(own.clone()).await?).await?;
    if own.is_none() || own < best_before {
        ensure!(!dissenters.is_empty(), "only a member that has not answered can have a better database");
        return Ok(Verdict::Damaged);
    }
    if dissenters.len() < witnesses.len() || best_version(&dissenters).await? < own {
        return Ok(Verdict::Sound);
    }
    ensure!(all_answered, "it is one member's word against another's");
    Ok(Verdict::Damaged)
}

/// The newest version of which one of them has a whole copy.
async fn best_version(witnesses: &[&Witness]) -> Result<Option<Version>> {
    let mut best = None;
    for witness in witnesses {
        best = best.max(whole_version(&with_quorum(witness.client.clone()).await?).await?);
    }
    Ok(best)
}

async fn compare(members: &Members, member: &Member, revision: i64, own: &HashKvResponse) -> Result<Witness> {
    let (mut client, is_on_trial) = reach(members, member).await?;
    // It has applied the same log by now, so it has made other changes of it.
    if in_time(client.status()).await?.header().is_some_and(|header| header.revision() < revision) {
        return Ok(Witness { client, agrees: false, serving_as: None });
    }
    let theirs = client.hash_kv(revision).await?;
    // A hash covers the revisions since the last compaction.
    ensure!(theirs.compact_version() == own.compact_version(), "a compaction came between");
    let serving_as = theirs.header().map(|header| header.member_id()).filter(|_| !is_on_trial);
    Ok(Witness { client, agrees: theirs.hash() == own.hash(), serving_as })
}

/// With whether it is on trial. This ends in time if the member is cut off, which a hash, that may rightly take long,
/// would not.
async fn reach(members: &Members, member: &Member) -> Result<(Client, bool)> {
    let trial_port = members.trial_port(member).await?;
    Ok((with_quorum(members.connect_to_port(member, trial_port).await?).await?, trial_port.is_some()))
}

#[expect(unsafe_code)]
fn end_with_this_process(child: &mut Command) {
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { child.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
}
