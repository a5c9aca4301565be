//! Protects the catalog against rollback. An embedded one is one file, which an old copy can replace.
//!
//! So workers act as its *witnesses*: before a change is confirmed to a client, a majority of them sync its version. A
//! coordinator that starts asks half of them, and refuses to serve if one has seen a later version than its file has.
//! A worker follows one copy's history only, so of two copies that run at once, only one can have a majority.
//!
//! etcd goes back only if two of its disks go bad. There the three keepers are the witnesses, so that the cost does not grow
//! with the cluster, and a commit goes on without them if they do not answer.

use std::future::ready;
use std::time::Duration;

use berth_catalog::Trust;
use berth_protocol::data::Addressee;
use berth_protocol::members::Remember;
use berth_types::{Code, Epochs, Result, Version};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustc_hash::FxHashSet;
use tokio::time::{sleep, timeout};

use crate::Context;
use crate::commit::{ASK_AGAIN_AFTER, STUCK_MAX, TIMEOUT};

const REPLIES_AT_ONCE: usize = 256;
const KEEPERS_WAIT_MAX: Duration = Duration::from_secs(1);

/// Returns `version` once it may be confirmed to a client.
pub(crate) async fn tell(context: &Context, version: Version) -> Result<Version> {
    if !context.catalog.is_embedded() {
        tell_keepers(context, version).await;
        return Ok(version);
    }
    let snapshot = context.catalog.cached();
    let cluster = snapshot.cluster;
    let replies: FuturesUnordered<_> = snapshot
        .active_members()
        .map(|(worker, member)| async move {
            let remember = Remember { to: Addressee { cluster, worker }, version, epochs: context.catalog.epochs().recent() };
            loop {
                match context.network.peer(member.address).call(&remember, TIMEOUT).await {
                    Ok(Ok(())) => return &member.name,
                    Ok(Err(error)) if error.code == Code::Forbidden => {
                        context.catalog.set_trust(Trust::Refused(Code::Unavailable.error(format!(
                            "the catalog is behind its workers: \"{}\" says that {}. Run only one coordinator on an \
                             embedded catalog",
                            member.name, error.message
                        ))))
                    }
                    _ => {}
                }
                sleep(ASK_AGAIN_AFTER).await;
            }
        })
        .collect();
    let telling = async {
        let mut told = FxHashSet::<&String>::default();
        // Counting takes a pass over all members, so replies that have come together share one.
        let mut replies = replies.ready_chunks(REPLIES_AT_ONCE);
        while !snapshot.most_workers(|member| told.contains(&member.name))
            && let Some(names) = replies.next().await
        {
            told.extend(names);
        }
    };
    timeout(STUCK_MAX, telling).await.map_err(|_| {
        Code::OutcomeUnknown.error(
            "too few workers are running to confirm this; see system.workers, and check what took effect",
        )
    })?;
    Ok(version)
}

/// Returns once most have synced `version`, or cannot.
async fn tell_keepers(context: &Context, version: Version) {
    let snapshot = context.catalog.cached();
    let cluster = snapshot.cluster;
    let replies: FuturesUnordered<_> = snapshot
        .keepers(&[])
        .into_iter()
        .map(|(worker, member)| async move {
            let remember = Remember { to: Addressee { cluster, worker }, version, epochs: Epochs::default() };
            matches!(context.network.peer(member.address).call(&remember, TIMEOUT).await, Ok(Ok(())))
        })
        .collect();
    let most = replies.len() / 2 + 1;
    let _ = timeout(KEEPERS_WAIT_MAX, replies.filter(|&is_told| ready(is_told)).take(most).count()).await;
}
