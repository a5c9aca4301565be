//! The snapshots that are being restored from, anywhere in the cluster. Those neither give way nor expire.
//!
//! A restore's own rows take the room that its snapshot may have. If it then failed, both copies would be gone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::snapshots::NoteRestores;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::Controller;

const TELL_EVERY: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the disks take to free the rows of a restore that has failed, even with its coordinator.
const SPARED_FOR: Duration = Duration::from_secs(120);
const TOLD_SINCE_FEATURE_VERSION: u32 = 9;

/// By the snapshots' numbers.
#[derive(Default)]
pub(crate) struct Restores {
    own: Mutex<Vec<Arc<u64>>>,
    heard_at: Mutex<BTreeMap<u64, Instant>>,
}

impl Restores {
    pub fn note(&self, snapshots: &[u64]) {
        self.heard_at.lock().extend(snapshots.iter().map(|number| (*number, Instant::now())));
    }

    pub fn spared(&self) -> Vec<u64> {
        let mut heard_at = self.heard_at.lock();
        heard_at.retain(|_, at| at.elapsed() < SPARED_FOR);
        heard_at.keys().copied().collect()
    }
}

impl Controller {
    /// The restore counts as open until the result is dropped.
    pub fn begin_restore(&self, snapshot: u64) -> Arc<u64> {
        let open = Arc::new(snapshot);
        self.restores.own.lock().push(open.clone());
        self.restores.note(&[snapshot]);
        open
    }

    /// Tells every coordinator, since any may come to lead.
    pub(crate) async fn tell_of_restores(&self) {
        loop {
            sleep(TELL_EVERY).await;
            let mut call = NoteRestores { snapshots: Vec::new() };
            self.restores.own.lock().retain(|open| {
                call.snapshots.push(**open);
                Arc::strong_count(open) > 1
            });
            self.restores.note(&call.snapshots);
            if !call.snapshots.is_empty()
                && self.catalog.cached().feature_version >= TOLD_SINCE_FEATURE_VERSION
            {
                let others =
                    self.catalog.coordinators().into_iter().filter(|it| it.incarnation != self.incarnation);
                join_all(
                    others.map(|it| timeout(TIMEOUT, self.network.peer(it.address).call(&call, TIMEOUT))),
                )
                .await;
            }
        }
    }
}
