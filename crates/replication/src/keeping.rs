//! Keeps the catalog's log, if the coordinators make this worker one of its [keepers](berth_keepers).

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use berth_keepers::{Chain, Keeper, Reply, Request};
use berth_protocol::keepers::{AskKeeper, AskKeeperInBulk, MakeRoom};
use berth_rpc::Router;
use berth_types::{ClusterId, Code, Error, Incarnation, Result};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use crate::Replicas;
use crate::kept_log::KeptLog;

const WAITING_MAX: usize = 256;

pub(crate) struct Keeping {
    /// Changed only after a sync, so that it can be told at any time. With the cluster whose log it has, if any.
    synced: Mutex<(Option<ClusterId>, Keeper)>,
    log: Arc<tokio::sync::Mutex<KeptLog>>,
    waiting: Semaphore,
    /// What the log could still take after the last write, if the disk was full.
    room_bytes: Mutex<Option<u64>>,
    /// Set after one try at [noting the start](Keeper::note_start). A disk that cannot take it must still be heard.
    start_noted: OnceCell<()>,
}

impl Keeping {
    /// Blocks.
    pub fn open(folder: &Path) -> Keeping {
        let (log, found) = KeptLog::open(folder);
        let mut keeper = Keeper::new(Incarnation(rand::random()));
        found.iter().for_each(|(_, whole)| keeper.apply(whole));
        Keeping {
            synced: (found.map(|(cluster, _)| cluster), keeper).into(),
            log: Arc::new(log.into()),
            waiting: Semaphore::new(WAITING_MAX),
            room_bytes: None.into(),
            start_noted: OnceCell::new(),
        }
    }

    /// None if it takes the disk, or a turn after the requests that wait for it.
    fn answer_at_once(&self, cluster: ClusterId, request: &Request) -> Option<Reply> {
        let (own, keeper) = &*self.synced.lock();
        let reply = keeper.reply(request);
        let is_done = matches!(request, Request::Tell)
            || matches!(request, Request::Erase { .. }) && keeper.decide(request).is_none()
            || reply.holds && keeper.decide(request).is_none() && self.room_bytes.lock().is_none();
        (is_done && own.is_none_or(|own| own == cluster)).then_some(reply)
    }

    /// Blocks.
    fn answer(&self, log: &mut KeptLog, cluster: ClusterId, request: &Request) -> io::Result<Reply> {
        if self.synced.lock().0.is_some_and(|own| own != cluster) {
            self.start_empty(log);
        }
        let record = self.synced.lock().1.decide(request);
        if let Some(record) = record {
            log.write(cluster, &record)?;
            let (own, keeper) = &mut *self.synced.lock();
            *own = Some(cluster);
            keeper.apply(&record);
        }
        if matches!(request, Request::Keep { .. }) {
            *self.room_bytes.lock() = log.make_room(0)?;
        }
        let chain = if matches!(request, Request::Fetch) { log.read()?.chain } else { Chain::default() };
        Ok(Reply { chain, ..self.synced.lock().1.reply(request) })
    }

    /// Blocks.
    fn note_start(&self, log: &mut KeptLog) -> io::Result<()> {
        let due = {
            let (cluster, keeper) = &mut *self.synced.lock();
            cluster.zip(keeper.note_start())
        };
        if let Some((cluster, record)) = due {
            log.write(cluster, &record)?;
            self.synced.lock().1.apply(&record);
        }
        Ok(())
    }

    /// As after a restart with an empty disk.
    fn start_empty(&self, log: &mut KeptLog) {
        log.forget();
        *self.synced.lock() = (None, Keeper::new(Incarnation(rand::random())));
    }
}

impl Replicas {
    pub(crate) fn route_keeping(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |call: AskKeeper| this.clone().keep(call));
        let this = self.clone();
        router.on(move |AskKeeperInBulk(call)| this.clone().keep(call));
        let this = self.clone();
        router.on(move |call: MakeRoom| this.clone().make_room_for_entry(call));
    }

    async fn make_room_for_entry(self: Arc<Self>, MakeRoom { bytes }: MakeRoom) -> Result<Option<u64>> {
        self.check_disk()?;
        self.with_kept_log(move |_, log| log.make_room(bytes.into())).await
    }

    async fn keep(self: Arc<Self>, AskKeeper { cluster, name, request, .. }: AskKeeper) -> Result<Reply> {
        self.check_disk()?;
        let kept_cluster = self.keeping.synced.lock().0;
        if name != self.config.name
            || self.identity.cluster().or(kept_cluster).is_some_and(|own| own != cluster)
        {
            return Err(Code::Unavailable.error(format!("{} has its address now", self.config.name)));
        }
        let note = || self.clone().with_kept_log(Keeping::note_start);
        // It answers all the same, and the next call tries again.
        _ = self.keeping.start_noted.get_or_try_init(note).await;
        let mut reply = match self.keeping.answer_at_once(cluster, &request) {
            Some(reply) => reply,
            None => {
                self.clone().with_kept_log(move |keeping, log| keeping.answer(log, cluster, &request)).await?
            }
        };
        reply.status.seen = reply.status.seen.max(self.identity.seen());
        reply.status.room_bytes = *self.keeping.room_bytes.lock();
        Ok(reply)
    }

    async fn with_kept_log<T: Send + 'static>(
        self: Arc<Self>,
        work: impl FnOnce(&Keeping, &mut KeptLog) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let _place =
            self.keeping.waiting.try_acquire().map_err(|_| Code::Busy.error("its disk is far behind"))?;
        let (this, mut log) = (self.clone(), self.keeping.log.clone().lock_owned().await);
        let answer = move || {
            let outcome = work(&this.keeping, &mut log);
            if let Some(scrub) = log.take_scrub() {
                this.runtime.spawn(scrub.pursue(this.keeping.log.clone()));
            }
            outcome.map_err(|error| {
                if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) {
                    tracing::warn!(%error, "this worker's copy of the catalog's log is damaged, and will be replaced");
                    this.keeping.start_empty(&mut log);
                }
                Code::Unavailable.error(format!("cannot keep the catalog's log: {error}"))
            })
        };
        self.runtime.spawn_blocking(answer).await.map_err(Error::internal)?
    }
}
