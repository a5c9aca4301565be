//! Answers workers' check-ins, and admits all who are waiting to join with one change.

use std::time::{Duration, Instant};

use berth_catalog::{Catalog, Change, Joiner, Snapshot};
use berth_plan::{Code, Error, ReplicaKey, Result, WorkerId};
use berth_protocol::members::{CheckIn, CheckedIn};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};

use crate::assignment::Assigner;
use crate::witnesses::Witnesses;

const JOINERS_MAX: usize = 2048;
const NAME_BYTES_MAX: usize = 255;
const REPORT_LIFE: Duration = Duration::from_secs(10);

type Application = (Joiner, oneshot::Sender<Result<()>>);

pub(crate) struct Desk {
    catalog: Catalog,
    witnesses: Witnesses,
    assigner: Assigner,
    applications: mpsc::Sender<Application>,
    queue: tokio::sync::Mutex<mpsc::Receiver<Application>>,
    /// When each worker last checked in here, and what it could not serve.
    reports: Mutex<FxHashMap<WorkerId, (Instant, Vec<ReplicaKey>)>>,
}

impl Desk {
    pub fn new(catalog: Catalog) -> Desk {
        let (applications, queue) = mpsc::channel(JOINERS_MAX);
        Desk {
            witnesses: Witnesses::new(catalog.clone()),
            catalog,
            assigner: Assigner::default(),
            applications,
            queue: queue.into(),
            reports: Mutex::default(),
        }
    }

    pub async fn check_in(&self, call: CheckIn) -> Result<CheckedIn> {
        self.witnesses.hear(&call).await?;
        let CheckIn { name, zone, address, cores, seen, settled, lagging } = call;
        let joiner = Joiner { name, zone, address, cores, is_new: seen.is_none() };
        // Workers delete on the word of this answer, so a coordinator that has lost the catalog gives none.
        if !is_on_record(&*self.catalog.recent().await?, &joiner) {
            self.join(joiner.clone()).await?;
        }
        let snapshot = self.catalog.cached();
        let (worker, _) =
            snapshot.member_named(&joiner.name).ok_or_else(|| Error::internal("a join was lost"))?;
        self.reports.lock().insert(worker, (Instant::now(), lagging));
        let assignment =
            (settled != Some(snapshot.version.0)).then(|| self.assigner.assign(&snapshot, worker));
        Ok(CheckedIn { cluster: snapshot.cluster, worker, assignment })
    }

    async fn join(&self, joiner: Joiner) -> Result<()> {
        if joiner.name.is_empty() || joiner.name.len().max(joiner.zone.len()) > NAME_BYTES_MAX {
            return Err(Code::InvalidDefinition
                .error(format!("a worker needs a name and a zone of at most {NAME_BYTES_MAX} bytes")));
        }
        let (admitted, outcome) = oneshot::channel();
        let busy = |_| Code::Busy.error("too many workers are joining at once");
        self.applications.try_send((joiner, admitted)).map_err(busy)?;
        outcome.await.map_err(Error::internal)?
    }

    pub async fn admit_joiners(&self) {
        let mut queue = self.queue.lock().await;
        let mut waiting = Vec::new();
        while queue.recv_many(&mut waiting, JOINERS_MAX).await > 0 {
            let join = self.catalog.change(|snapshot| {
                let joiners = waiting.iter().map(|(joiner, _)| joiner);
                let news: Vec<Joiner> =
                    joiners.filter(|joiner| !is_on_record(snapshot, joiner)).cloned().collect();
                Ok((!news.is_empty()).then_some(Change::Join(news)))
            });
            let outcome = join.await.map(drop);
            for (_, admitted) in waiting.drain(..) {
                let _ = admitted.send(outcome.clone());
            }
        }
    }

    pub fn lagging(&self) -> Vec<(WorkerId, ReplicaKey)> {
        let reports = self.reports.lock();
        let fresh = reports.iter().filter(|(_, (at, _))| at.elapsed() < REPORT_LIFE);
        fresh.flat_map(|(&worker, (_, keys))| keys.iter().map(move |&key| (worker, key))).collect()
    }
}

fn is_on_record(snapshot: &Snapshot, joiner: &Joiner) -> bool {
    snapshot.member_named(&joiner.name).is_some_and(|(_, member)| member.describes(joiner))
}
