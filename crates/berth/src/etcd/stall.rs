//! Replaces a leader whose heartbeats arrive and whose entries do not, as on a link that drops large packets.
//!
//! etcd sends the two on separate connections, so such a leader is never deposed, and commits nothing. It cannot hand
//! over either, since that takes a follower with its whole log. So a follower's probe has its own etcd [stand for election](super::election).
//!
//! A leader that is only slow is [another matter](super::ailing), so time is no proof. A linearizable read is: it takes a round of heartbeats, and waits
//! for the disks and the CPU as a write does, but needs no entry. A leader has *stalled* if read after read overtakes a write,
//! and nothing is committed. The read also shows that this member has every committed entry, and so can win.
//! A leader that was elected in its stall answers no read either, and only a much longer time can tell that.
//!
//! Nothing may be committed on the other followers either. A member whose [history](super::histories) was given up sees all of
//! the above under a sound leader, and would depose it again and again.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use etcd_client::{Client, StatusResponse};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::election::{Candidacy, Fault};
use super::members::{ABSENT_KEY, Members, in_time};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const WRITE_PATIENCE: Duration = Duration::from_millis(500);
const OVERTAKEN_WRITES_MIN: usize = 4;
/// An election costs little after this long without a commit, and coordinators still wait.
const SILENCE_MAX: Duration = Duration::from_secs(8);
/// Followers that stood together would split the vote, so each leaves this long to every one with a lower id.
const TURN: Duration = Duration::from_secs(2);

/// What one member knows.
#[derive(Clone, Copy, PartialEq, Eq)]
struct View {
    member: u64,
    /// 0 if there is none.
    leader: u64,
    commit: u64,
}

impl View {
    fn of(status: &StatusResponse) -> View {
        let member = status.header().map_or(0, |header| header.member_id());
        View { member, leader: status.leader(), commit: status.raft_index() }
    }

    async fn ask(member: &mut Client) -> Result<View> {
        Ok(View::of(&in_time(member.status()).await?))
    }

    fn follows(self) -> bool {
        self.leader != 0 && self.leader != self.member
    }
}

pub async fn replace_stalled_leaders(members: Arc<Members>, candidacy: Arc<Candidacy>) {
    loop {
        sleep(LOOK_EVERY).await;
        if let Err(error) = watch(&members, &candidacy).await {
            tracing::debug!(error = format!("{error:#}"), "cannot watch etcd's leader");
        }
    }
}

async fn watch(members: &Members, candidacy: &Candidacy) -> Result<()> {
    let mut own = members.connect(members.own()).await?;
    loop {
        let view = View::ask(&mut own).await?;
        sleep(LOOK_EVERY).await;
        let mut earlier = Vec::new();
        let has_stalled = view.follows()
            && tokio::select! {
                has_stalled = has_stalled(&mut own, view) => has_stalled?,
                never = note_others(members, &mut earlier) => match never {},
            };
        if !has_stalled {
            continue;
        }
        // It has the longest log, so it may be elected again. It then answers no read, and the proof stands.
        while View::ask(&mut own).await?.commit == view.commit {
            if let Some(turn) = turn(members, view, &earlier).await? {
                sleep(TURN * turn).await;
                let status = in_time(own.status()).await?;
                if View::of(&status) == view {
                    candidacy.stand(members, &status, Fault::Stall).await?;
                }
            }
            sleep(TURN).await;
        }
    }
}

async fn has_stalled(own: &mut Client, view: View) -> Result<bool> {
    let (began, mut overtaken) = (Instant::now(), 0);
    while overtaken < OVERTAKEN_WRITES_MIN && began.elapsed() < SILENCE_MAX {
        if View::ask(own).await? != view
            || timeout(WRITE_PATIENCE, own.delete(ABSENT_KEY, None)).await.is_ok()
        {
            return Ok(false);
        }
        overtaken = if in_time(own.get(ABSENT_KEY, None)).await.is_ok() { overtaken + 1 } else { 0 };
    }
    Ok(View::ask(own).await? == view)
}

/// Once the first write is overdue, and so before the later ones.
async fn note_others(members: &Members, views: &mut Vec<View>) -> Infallible {
    sleep(WRITE_PATIENCE).await;
    let mut answers = FuturesUnordered::from_iter(members.others().iter().map(|it| members.status(it)));
    while let Some(answer) = answers.next().await {
        views.extend(answer.as_ref().map(View::of));
    }
    std::future::pending().await
}

/// How many followers stand before this one. None unless they are a majority without the leader, whose vote none would get.
/// It fails if the stall must be proved anew.
async fn turn(members: &Members, own: View, earlier: &[View]) -> Result<Option<u32>> {
    // None for a member on trial, which has caught up and votes, but does not stand.
    let ask = async |member| match members.trial_port(member).await? {
        Some(_) => anyhow::Ok(None),
        None => Ok(Some(View::of(&members.status(member).await?))),
    };
    let mut answers = FuturesUnordered::from_iter(members.others().iter().map(ask));
    let (mut voters, mut turn) = (1, 0);
    while 2 * voters <= 1 + members.others().len() {
        let Some(answer) = answers.next().await else { return Ok(None) };
        match answer {
            Ok(None) => voters += 1,
            Ok(Some(other)) => {
                let has_moved =
                    earlier.iter().any(|it| it.member == other.member && it.commit < other.commit);
                ensure!(!has_moved, "another member has committed meanwhile");
                if other.follows() && other.leader == own.leader && other.commit <= own.commit {
                    voters += 1;
                    turn += u32::from(other.commit == own.commit && other.member < own.member);
                }
            }
            Err(_) => {}
        }
    }
    Ok(Some(turn))
}
