//! Finds the members whose logs are of a history that was given up.
//!
//! etcd has a new history whenever it is founded anew, or goes on without entries that it had committed. The cluster's id
//! stays, and Raft cannot join two histories: it takes a committed entry for settled, and the higher term for the newer log.
//! Any one history will do, since the keepers make up for what it lacks.

use anyhow::{Context, Result};
use etcd_client::StatusResponse;
use futures::future::{try_join, try_join_all};
use itertools::Itertools;

use super::disk::Disk;
use super::members::{Member, Members, in_time};
use super::raft::{Entry, Summary};
use super::reports::ask_for_whole_log;
use super::wal::Wal;
use super::wire::Request;

/// With its member, unless that is this one.
pub type Log<'a> = (Option<&'a Member>, Summary);

/// The logs of the history that most share, or else of the newest.
pub async fn prevailing<'a>(members: &Members, disk: &Disk, logs: &[Log<'a>]) -> Result<Vec<Log<'a>>> {
    if is_own_beyond_a_quorum(members, logs).await? {
        return Ok(logs.iter().copied().filter(|log| log.0.is_some()).collect());
    }
    let pairs = (0..logs.len()).tuple_combinations::<(_, _)>().collect_vec();
    let verdicts = try_join_all(pairs.iter().map(|&(a, b)| differ(members, disk, logs[a], logs[b]))).await?;
    let forks =
        pairs.into_iter().zip(verdicts).filter_map(|(pair, differ)| differ.then_some(pair)).collect_vec();
    let agreeing =
        |a: usize| (0..logs.len()).filter(|&b| !forks.contains(&(a.min(b), a.max(b)))).collect_vec();
    let best =
        (0..logs.len()).max_by_key(|&a| (agreeing(a).len(), logs[a].1.last, logs[a].1.identity.member));
    // A short log may agree with two that differ. The newest of them then decides.
    let newest =
        best.into_iter().flat_map(agreeing).max_by_key(|&a| (logs[a].1.last, logs[a].1.identity.member));
    Ok(newest.into_iter().flat_map(agreeing).map(|a| logs[a]).collect())
}

/// Whether all other members have a quorum in one history, and this member's log is of another.
pub async fn is_own_given_up(members: &Members, disk: &Disk) -> Result<bool> {
    // Its own first, so that the others' logs have all that it had committed in their history.
    let own = Wal::read_end(&disk.files().wal())?.context("it has no log")?.summary();
    let whole = async |member| anyhow::Ok((Some(member), ask_for_whole_log(members, member).await?));
    let mut logs = try_join_all(members.others().iter().map(whole)).await?;
    logs.push((None, own));
    let prevailing = prevailing(members, disk, &logs).await?;
    Ok(prevailing.len() == members.others().len() && prevailing.iter().all(|(member, _)| member.is_some()))
}

/// A member that ran in another history has acknowledged its commit index to the leader, which would go on from there for as
/// long as it leads. So the others change their leader, if they have one.
pub async fn clear_acknowledgements(members: &Members) -> Result<()> {
    let Ok(statuses) = try_join_all(members.others().iter().map(|member| members.status(member))).await
    else {
        return Ok(());
    };
    let id = |status: &StatusResponse| status.header().map(|header| header.member_id());
    let (leaders, followers): (Vec<_>, Vec<_>) =
        members.others().iter().zip(statuses).partition(|(_, status)| id(status) == Some(status.leader()));
    if let Some(((leader, _), heir)) =
        leaders.first().zip(followers.iter().find_map(|(_, status)| id(status)))
    {
        in_time(members.connect(leader).await?.move_leader(heir)).await.context(
            "this disk is of an earlier history, so the member waits for the others to change their leader",
        )?;
    }
    Ok(())
}

/// This needs no overlap of the logs: a running quorum has all that its own history has committed.
async fn is_own_beyond_a_quorum(members: &Members, logs: &[Log<'_>]) -> Result<bool> {
    let (Some((_, own)), [other, _, ..]) = (logs.iter().find(|log| log.0.is_none()), members.others()) else {
        return Ok(false);
    };
    if logs.iter().any(|(member, log)| member.is_some() && log.last.index >= own.commit)
        || try_join_all(members.others().iter().map(|member| members.status(member))).await.is_err()
    {
        return Ok(false);
    }
    let whole = ask_for_whole_log(members, other).await;
    let whole = whole.context(
        "this disk may be of an earlier history, so the member waits for the others to elect a leader",
    )?;
    Ok(whole.last.index < own.commit)
}

async fn differ(members: &Members, disk: &Disk, a: Log<'_>, b: Log<'_>) -> Result<bool> {
    let (older, newer) = if a.1.last < b.1.last { (a, b) } else { (b, a) };
    // In one history, the newer log has every entry that the older knows to be committed.
    let index = older.1.commit;
    if newer.1.last.index < index {
        return Ok(true);
    }
    let entries =
        try_join(entry(members, disk, older.0, index), entry(members, disk, newer.0, index)).await?;
    Ok(matches!(entries, (Some(one), Some(other)) if one != other))
}

/// None if the log does not reach back so far.
async fn entry(members: &Members, disk: &Disk, member: Option<&Member>, index: u64) -> Result<Option<Entry>> {
    let Some(before) = index.checked_sub(1) else { return Ok(None) };
    let Some(member) = member else {
        let wal = Wal::read_from(&disk.files().wal(), before)?;
        return Ok(wal.and_then(|wal| wal.entries_after(before)?.first().cloned()));
    };
    let mut wire = members.ask(member, &Request::EntriesAfter(before)).await?;
    match wire.receive::<Option<Summary>>().await? {
        Some(log) if log.last.index >= index => Ok(Some(wire.receive().await?)),
        _ => Ok(None),
    }
}
