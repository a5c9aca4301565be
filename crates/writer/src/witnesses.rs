//! An embedded catalog is one file, which an old copy can replace. So before a change is confirmed, most
//! workers put its version on their disks, and a coordinator that starts asks them for it.

use berth_plan::{Code, Result, Version};
use berth_protocol::members::Remember;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::Context;
use crate::commit::{ASK_AGAIN_AFTER, STUCK_MAX};
use crate::driver::PATIENCE;

/// Returns `version` once it may be confirmed to a client.
pub(crate) async fn tell(context: &Context, version: Version) -> Result<Version> {
    if !context.catalog.is_embedded() {
        return Ok(version);
    }
    let snapshot = context.catalog.cached();
    let remember = &Remember { cluster: snapshot.cluster, version };
    let tell_one = |address| async move {
        while !matches!(context.network.peer(address).call(remember, PATIENCE).await, Ok(Ok(()))) {
            sleep(ASK_AGAIN_AFTER).await;
        }
    };
    let told: FuturesUnordered<_> =
        snapshot.active_members().map(|(_, member)| tell_one(member.address)).collect();
    let majority = told.len() / 2 + 1;
    timeout(STUCK_MAX, told.take(majority).count()).await.map_err(|_| {
        Code::OutcomeUnknown.error(
            "this took effect, but too few workers are running to record that it did; see system.workers",
        )
    })?;
    Ok(version)
}
