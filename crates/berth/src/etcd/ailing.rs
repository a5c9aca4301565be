//! Replaces a leader whose disk is slow, or whose link loses packets. Every request waits for the leader, but for only the quicker
//! half of the followers. So such a member does no harm once it follows.
//!
//! On a busy host every leader is slow, and an election drops the requests in flight. So a slow read only starts an examination.
//! A follower then stands if a majority without the leader are *much better* than it, by [measures](super::vitals) that are no
//! worse for a process that waits for a core.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use etcd_client::StatusResponse;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::election::{Candidacy, Fault};
use super::members::{ABSENT_KEY, ANSWER_TIMEOUT, Member, Members};
use super::vitals::{DIALS, Syncs, lost_dials};
use super::wire::Request;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Commits queue up behind a leader whose syncs take much longer.
const SLOW: Duration = Duration::from_millis(100);
/// A follower's syncs must be so many times quicker, in each of these windows. Members on one disk suffer together.
const QUICKER_MIN: u32 = 4;
const WINDOWS: usize = 3;
const WINDOW: Duration = Duration::from_millis(800);
/// Of the dials. The gap is wide, so that a network which loses packets everywhere has no elections by chance.
const LOST_TO_LEADER_MIN: usize = DIALS / 6;
const LOST_TO_FOLLOWER_MAX: usize = 1;
const REST_AFTER_EXAMINATION: Duration = Duration::from_secs(1);
/// Followers that stood together would split the vote, so each leaves this long to every one with an earlier name.
const TURN: Duration = Duration::from_millis(700);
/// One that has been a slow leader lets the others go first. Otherwise a bad disk and a bad link could take turns.
const LAST_TURN: Duration = Duration::from_secs(5);
const SLOW_LEAD_REMEMBERED: Duration = Duration::from_secs(600);

pub async fn replace_ailing_leaders(members: Arc<Members>, candidacy: Arc<Candidacy>) {
    let mut led_slowly_at = None;
    loop {
        sleep(LOOK_EVERY).await;
        let read = members.ask_own(|mut own| async move { own.get(ABSENT_KEY, None).await });
        if timeout(SLOW, read).await.is_ok() {
            continue;
        }
        if let Err(error) = look(&members, &candidacy, &mut led_slowly_at).await {
            tracing::debug!(error = format!("{error:#}"), "cannot examine etcd's leader");
        }
    }
}

async fn look(members: &Members, candidacy: &Candidacy, led_slowly_at: &mut Option<Instant>) -> Result<()> {
    let before = members.own_status().await?;
    if before.header().is_some_and(|header| header.member_id() == before.leader()) {
        *led_slowly_at = Some(Instant::now());
        return Ok(());
    }
    let leader = members.with_id(before.leader()).await?;
    let followers = Vec::from_iter(members.others().iter().filter(|it| it.name != leader.name));
    let (fault, better) = match better_by_link(members, leader, &followers).await? {
        Some(better) => (Fault::Loss, better),
        None => (Fault::Disk, better_by_disk(members, leader, &followers).await?),
    };
    if is_most(members, better.len()) {
        let earlier = better.iter().filter(|it| it.name < members.own().name).count() as u32;
        let has_led = led_slowly_at.is_some_and(|at| at.elapsed() < SLOW_LEAD_REMEMBERED);
        sleep(TURN * earlier + LAST_TURN * u32::from(has_led)).await;
        let is_unchanged = |now: &StatusResponse| now.raft_term() == before.raft_term();
        let others = join_all(better.iter().map(|it| members.status(it))).await;
        let own = members.own_status().await?;
        if is_unchanged(&own)
            && is_most(members, others.iter().flatten().filter(|it| is_unchanged(it)).count())
        {
            candidacy.stand(members, &own, fault).await?;
        }
    }
    sleep(REST_AFTER_EXAMINATION).await;
    Ok(())
}

/// Together with this member.
fn is_most(members: &Members, others: usize) -> bool {
    2 * (1 + others) > 1 + members.others().len()
}

/// The followers that this member reaches well, and that lose packets to the leader as it does. None if it does not.
async fn better_by_link<'a>(
    members: &Members,
    leader: &Member,
    followers: &[&'a Member],
) -> Result<Option<Vec<&'a Member>>> {
    // etcd replaces one that is not heard at all.
    let is_lossy = |lost: usize| (LOST_TO_LEADER_MIN..DIALS).contains(&lost);
    if !is_lossy(lost_dials(members, leader).await?) {
        return Ok(None);
    }
    let request = Request::LostDials(leader.name.clone());
    let is_better = async |follower: &'a Member| {
        let (ours, theirs) = tokio::join!(lost_dials(members, follower), ask(members, follower, &request));
        (ours.ok()? <= LOST_TO_FOLLOWER_MAX && is_lossy(theirs.ok()?)).then_some(follower)
    };
    Ok(Some(join_all(followers.iter().copied().map(is_better)).await.into_iter().flatten().collect()))
}

/// The followers that sync much quicker than a slow leader, if this member does.
async fn better_by_disk<'a>(
    members: &Members,
    leader: &Member,
    followers: &[&'a Member],
) -> Result<Vec<&'a Member>> {
    let all = [&[leader, members.own()], followers].concat();
    let sample = async || join_all(all.iter().map(|it| ask::<Syncs>(members, it, &Request::Syncs))).await;
    let (mut before, mut are_better) = (sample().await, vec![true; all.len()]);
    for _ in 0..WINDOWS {
        sleep(WINDOW).await;
        let after = sample().await;
        let mean = |place: usize| after[place].as_ref().ok()?.mean_since(before[place].as_ref().ok()?);
        let leaders = mean(0).filter(|mean| *mean >= SLOW);
        for (place, is_better) in are_better.iter_mut().enumerate() {
            *is_better &= mean(place).zip(leaders).is_some_and(|(own, leaders)| own * QUICKER_MIN <= leaders);
        }
        if !are_better[1] {
            return Ok(Vec::new());
        }
        before = after;
    }
    Ok(followers
        .iter()
        .zip(&are_better[2..])
        .filter(|(_, is_better)| **is_better)
        .map(|(it, _)| *it)
        .collect())
}

async fn ask<T: serde::de::DeserializeOwned>(
    members: &Members,
    member: &Member,
    request: &Request,
) -> Result<T> {
    let asking = async { members.ask(member, request).await?.receive().await };
    timeout(ANSWER_TIMEOUT, asking).await.context("no answer in time")?
}
