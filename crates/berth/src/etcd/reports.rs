//! Asks another member how far its log goes.

use anyhow::{Context, Result, anyhow, ensure};

use super::members::{ABSENT_KEY, Member, Members, in_time};
use super::raft::Summary;
use super::wire::{Report, Request};

/// For when the third member cannot be heard, as a leader that has [stalled](super::stall) cannot. A linearizable read shows that
/// the two are a quorum in the latest term, and that this one has every committed entry. Of three members, that is every entry
/// that the asker may have acknowledged.
pub async fn ask_for_whole_log(members: &Members, member: &Member) -> Result<Summary> {
    let mut etcd = members.connect(member).await?;
    ensure!(in_time(etcd.status()).await?.leader() != 0, "it has no leader");
    in_time(etcd.get(ABSENT_KEY, None)).await?;
    let commit = in_time(etcd.status()).await?.raft_index();
    let log = ask_for_report(members, member).await?.log;
    log.filter(|log| log.last.index >= commit).context("it has not written all that it has committed")
}

pub async fn ask_for_report(members: &Members, member: &Member) -> Result<Report> {
    ask(members, member, &Request::Report).await
}

/// The last resort: a leader that was elected in its stall answers no read, so it must be heard itself, over its bad link.
pub async fn ask_despite_stall(members: &Members, member: &Member) -> Result<Report> {
    members.set_narrow(Some(member));
    ask(members, member, &Request::ReportDespiteStall).await.inspect_err(|_| members.set_narrow(None))
}

async fn ask(members: &Members, member: &Member, request: &Request) -> Result<Report> {
    let report: Result<Report, String> = members.ask(member, request).await?.receive().await?;
    report.map_err(|why| anyhow!(why))
}
