//! The tables that are being restored from snapshots, anywhere in the cluster. Those do not give way, and their
//! snapshots do not expire. The snapshots' other tables do give way, since a restore may need their room.
//!
//! A restore's own rows take the room that its snapshot may have. If it then failed, both copies would be gone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::snapshots::{NoteRestores, Restore};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::Controller;

const TELL_EVERY: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the disks take to free the rows of a restore that has failed, even with its coordinator.
const SPARED_FOR: Duration = Duration::from_secs(120);
const TOLD_SINCE_FEATURE_VERSION: u32 = 9;

#[derive(Default)]
pub(crate) struct Restores {
    own: Mutex<Vec<Arc<Restore>>>,
    heard_at: Mutex<BTreeMap<Restore, Instant>>,
}

impl Restores {
    pub fn note(&self, restores: &[Restore]) {
        self.heard_at.lock().extend(restores.iter().map(|restore| (*restore, Instant::now())));
    }

    pub fn spared(&self) -> Vec<Restore> {
        let mut heard_at = self.heard_at.lock();
        heard_at.retain(|_, at| at.elapsed() < SPARED_FOR);
        heard_at.keys().copied().collect()
    }
}

impl Controller {
    /// The restore counts as open until the result is dropped.
    pub async fn begin_restore(&self, restore: Restore) -> Arc<Restore> {
        let open = Arc::new(restore);
        self.restores.own.lock().push(open.clone());
        // Before its first row, since it may fill a disk sooner than the next round comes.
        self.tell_once().await;
        open
    }

    pub(crate) async fn tell_of_restores(&self) {
        loop {
            sleep(TELL_EVERY).await;
            self.tell_once().await;
        }
    }

    /// Tells every coordinator, since any may come to lead.
    async fn tell_once(&self) {
        let mut call = NoteRestores { restores: Vec::new() };
        self.restores.own.lock().retain(|open| {
            call.restores.push(**open);
            Arc::strong_count(open) > 1
        });
        self.restores.note(&call.restores);
        if !call.restores.is_empty() && self.catalog.cached().feature_version >= TOLD_SINCE_FEATURE_VERSION {
            let others =
                self.catalog.coordinators().into_iter().filter(|it| it.incarnation != self.incarnation);
            join_all(others.map(|it| timeout(TIMEOUT, self.network.peer(it.address).call(&call, TIMEOUT))))
                .await;
        }
    }
}
