//! A coordinator's *spare*: a recent snapshot on its own disk, for when etcd has lost the end of the log.
//!
//! Workers merge away every version below the watermark, which trails the newest by three seconds or more. So a version
//! that etcd is left with may be unreadable, while the spare's is not. It also shows a log that has gone back. It may be lost:
//! some workers keep one too, [encrypted](crate::spare_key).

use std::fs::{self, File};
use std::io::{self, Write};
use std::mem;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use berth_types::WorkerId;
use itertools::Itertools;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::format::{decode, encode};
use crate::store::{seal, unseal};
use crate::{Member, Snapshot};

pub const KEEPERS: usize = 3;
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// It rests this many times as long as a spare takes to make, if that is longer.
const REST: u32 = 5;

impl Snapshot {
    /// The workers that keep spares and are told of each commit, in as many zones as there are. `away` is ascending.
    pub fn keepers(&self, away: &[WorkerId]) -> Vec<(WorkerId, &Member)> {
        let present = || self.active_members().filter(|(worker, _)| away.binary_search(worker).is_err());
        let by_zone = present().unique_by(|(_, member)| &member.zone);
        by_zone.chain(present()).unique_by(|(worker, _)| *worker).take(KEEPERS).collect()
    }
}

/// How often spares are made.
#[derive(Default)]
pub struct SparePace {
    last_took: Duration,
}

impl SparePace {
    /// By the quicker of the last two, since a stall says nothing about the cost.
    pub fn rest_after(&mut self, took: Duration) -> Duration {
        SAVE_EVERY.max(took.min(mem::replace(&mut self.last_took, took)) * REST)
    }
}

#[derive(Clone)]
pub(crate) struct Spare(pub PathBuf);

impl Spare {
    /// None if it is missing or damaged.
    pub async fn load(&self) -> Option<Arc<Snapshot>> {
        let path = self.0.clone();
        let load = move || decode(&unseal(vec![vec![fs::read(path).ok()?]])?[0][0]).ok();
        spawn_blocking(load).await.ok()?.map(Arc::new)
    }

    /// It never goes back, as a coordinator does that starts on what etcd has left.
    pub async fn keep_saving(&self, newest: impl Fn() -> Arc<Snapshot>) {
        let mut saved = self.load().await.map(|it| (it.cluster, it.reached()));
        let (mut has_failed, mut pace) = (false, SparePace::default());
        loop {
            let (began, snapshot, mut rest) = (Instant::now(), newest(), SAVE_EVERY);
            let (this, next) = (self.clone(), (snapshot.cluster, snapshot.reached()));
            if saved.is_none_or(|(cluster, version)| cluster != next.0 || version < next.1) {
                let outcome = spawn_blocking(move || this.save(&snapshot)).await;
                match outcome.unwrap_or_else(|cause| Err(cause.into())) {
                    Ok(()) => (saved, has_failed) = (Some(next), false),
                    Err(_) if has_failed => {}
                    Err(error) => {
                        tracing::warn!(%error, "cannot save a spare copy of the catalog, and will keep trying");
                        has_failed = true;
                    }
                }
                rest = pace.rest_after(began.elapsed());
            }
            sleep(rest).await;
        }
    }

    fn save(&self, snapshot: &Snapshot) -> io::Result<()> {
        let (next, folder) = (self.0.with_extension("next"), self.0.parent().expect("it is a file"));
        // It has the roles' verifiers.
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&next)?;
        file.write_all(&seal(&encode(snapshot)))?;
        file.sync_all()?;
        fs::rename(next, &self.0)?;
        File::open(folder)?.sync_all()
    }
}
