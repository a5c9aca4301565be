//! A worker's side of backups and restores. All of it runs on threads of its own, which yield the cores to queries.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::backups::{BackUp, BackedUp, Job, Location, Progress, Restore, Restored};
use berth_replication::Replicas;
use berth_rpc::Router;
use berth_types::{Code, Error, Result};
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, OnceCell};
use tokio_util::task::AbortOnDropHandle;

use crate::allowance::Allowance;
use crate::download::Download;
use crate::repository::Repository;
use crate::upload::{Findings, Pace, Upload};

/// No file is begun after this much of a call.
const CALL_FOR: Duration = Duration::from_secs(2);
/// Against a query's thread, one of these gets a tenth of a core: little, but enough for a backup to end.
const NICENESS: i32 = 10;
/// Enough to hide S3's latency from small buckets.
const UPLOADS_AT_ONCE: usize = 4;
/// For each of the worker's threads. See journal/backups.md.
const UPLOAD_BYTES_PER_SECOND: usize = 32 << 20;
/// They fetch their files together, and read them as the [`Allowance`] lets them.
const DOWNLOADS_AT_ONCE_MAX: usize = 16;

pub struct Agent {
    replicas: Arc<Replicas>,
    /// Where a file lies while it is checked and read.
    scratch: PathBuf,
    threads: usize,
    /// Started by the first call, and kept.
    runtime: OnceCell<Handle>,
    /// The last location and backup, with the connections. A call holds the lock, so the worker answers one at a time.
    opened: Mutex<Option<(Location, String, Repository)>>,
    findings: Arc<Findings>,
}

impl Agent {
    pub fn route(replicas: Arc<Replicas>, scratch: PathBuf, threads: usize, router: &mut Router) {
        let agent = Arc::new(Agent {
            replicas,
            scratch,
            threads,
            runtime: OnceCell::new(),
            opened: Mutex::default(),
            findings: Arc::default(),
        });
        let this = agent.clone();
        router.on(move |call: BackUp| this.clone().back_up(call));
        router.on(move |call: Restore| agent.clone().restore(call));
    }

    async fn back_up(
        self: Arc<Self>,
        BackUp { job, heads, verifies, purges, generations }: BackUp,
    ) -> Result<Vec<Progress<BackedUp>>> {
        let work = move |agent: Arc<Agent>, job: Job, repository, until| async move {
            // Only this machine may know that the folder is its own, and `..` leads somewhere only once that is made.
            Repository::check_may_write(&job.location).await?;
            let (store, findings) = (agent.replicas.store().clone(), agent.findings.clone());
            let pace = Pace::new(UPLOAD_BYTES_PER_SECOND * agent.threads);
            let upload = Upload {
                allowance: Allowance::of(&store),
                findings,
                store,
                repository,
                job,
                until,
                pace,
                verifies,
                purges,
                generations,
            };
            let buckets = stream::iter(heads).map(|(bucket, head)| upload.bucket(bucket, head));
            buckets.buffered(UPLOADS_AT_ONCE).try_collect().await
        };
        self.answer(job, work).await
    }

    async fn restore(self: Arc<Self>, call: Restore) -> Result<Vec<Progress<Restored>>> {
        let Restore { job, commit, listings } = call;
        let work = move |agent: Arc<Agent>, job, repository, until| async move {
            let (replicas, scratch) = (agent.replicas.clone(), agent.scratch.clone());
            let download = Download {
                allowance: Allowance::of(replicas.store()),
                replicas,
                scratch,
                repository,
                job: Arc::new(job),
                commit,
                until,
            };
            let buckets = stream::iter(listings).map(|(bucket, name)| download.bucket(bucket, name));
            let progress = buckets.buffered(agent.threads.min(DOWNLOADS_AT_ONCE_MAX)).try_collect().await?;
            agent.replicas.sync().await.map(|()| progress)
        };
        self.answer(job, work).await
    }

    /// The work stops if the caller goes away.
    async fn answer<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        self: Arc<Self>,
        job: Job,
        work: impl FnOnce(Arc<Agent>, Job, Repository, Instant) -> F + Send + 'static,
    ) -> Result<T> {
        self.replicas.check_addressee(job.to)?;
        let runtime = self.runtime.get_or_try_init(async || start_runtime()).await?.clone();
        let task = runtime.spawn(async move {
            let mut opened = self.opened.lock().await;
            let repository = match &*opened {
                // A folder's path may be a link, and lead elsewhere by now.
                Some((location, backup, repository))
                    if (location, backup) == (&job.location, &job.backup) && !repository.is_folder() =>
                {
                    repository.clone()
                }
                _ => Repository::open(&job.location).await?.holding(&job.backup).await?.clone(),
            };
            if !repository.has(&format!("backups/{}/begun", job.backup)).await? {
                return Err(Code::InvalidSetting.error(format!(
                    "it cannot see backup {} in {}: a folder must be shared by all nodes, under one path",
                    job.backup, job.location.address
                )));
            }
            *opened = Some((job.location.clone(), job.backup.clone(), repository.clone()));
            work(self.clone(), job, repository, Instant::now() + CALL_FOR).await
        });
        AbortOnDropHandle::new(task).await.map_err(Error::internal)?
    }
}

fn start_runtime() -> Result<Handle> {
    // On Linux this sets the calling thread's priority, and not the process's.
    let yield_cores = || {
        let base = rustix::process::getpriority_process(Some(rustix::process::getpid())).unwrap_or(0);
        _ = rustix::process::setpriority_process(None, base + NICENESS);
    };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime =
        builder.worker_threads(1).thread_name("backup").on_thread_start(yield_cores).enable_all().build();
    // The worker is short of files or threads, so another replica is to be asked.
    let runtime =
        runtime.map_err(|error| Code::Unavailable.error(format!("it cannot begin to copy: {error}")))?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}
