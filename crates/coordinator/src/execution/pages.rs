//! Fetches the rows of one delivery, in order and several pages at a time.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::RecordBatch;
use berth_exec::{Profile, Request, RunContext};
use berth_protocol::query::Fetch;
use berth_rpc::Peer;
use berth_scheduler::supervisor::{InputSources, ResultOutput};
use berth_sql::bounds::meter::ChargedPolls;
use berth_types::{AttemptId, Error, Result, batch_bytes};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::delivered::{Digest, digests};
use super::{QueryExecution, TIMEOUT_MAX, forward};
use crate::client_memory::blame;
use crate::{Charge, Quota};

/// A result's own charge covers this much of each page on its way. Long values make larger ones.
pub const USUAL_PAGE_BYTES: usize = 1 << 20;
/// Of the usual size. So many keep a few cores busy at both ends.
const PAGES_AT_ONCE: usize = 8;
/// A page may be this much larger than was charged before it came. One of ordinary rows is then never made twice.
const LEEWAY_BYTES: usize = 3 << 20;

pub type Pages = BoxStream<'static, Result<Page, Unread>>;

pub struct Page {
    pub rows: RecordBatch,
    pub digests: Option<Vec<Digest>>,
    /// For its [`excess`].
    pub charge: Option<Charge>,
}

/// The pages of a materialized output.
pub struct Paging {
    pub cursors: Vec<u32>,
    pub mean_bytes: usize,
}

/// One page of a materialized output.
struct Wanted {
    holder: Peer,
    fetch: Fetch,
    likely_bytes: usize,
    timeout: Duration,
    inexact: Option<Arc<[usize]>>,
    quota: Quota,
    may_wait: Arc<AtomicBool>,
    compute: Handle,
}

enum Fetched {
    Page(Page),
    /// Its holder has told only its size.
    TooLarge(Box<Wanted>),
}

/// What a page of this size must be charged by itself.
pub fn excess(bytes: usize) -> usize {
    bytes.saturating_sub(USUAL_PAGE_BYTES)
}

pub enum Unread {
    Lost(AttemptId),
    Failed(Error),
}

impl From<Error> for Unread {
    fn from(error: Error) -> Unread {
        Unread::Failed(error)
    }
}

impl QueryExecution {
    /// Runs the result fragment here.
    pub(super) fn merge(&self, input_sources: &InputSources) -> Pages {
        let coordinator = &self.workers.coordinator;
        let plan = self.planned.merge.clone().expect("a fragment that only merges has its plan decoded");
        let outputs: Vec<_> =
            input_sources.iter().flatten().map(|sources| self.forwarder.unmerged(sources)).collect();
        let context =
            RunContext { memory: self.quota.query(&coordinator.memory), cancel: CancellationToken::new() };
        let memory = context.memory.clone();
        let cancel = context.cancel.clone().drop_guard();
        let (profile, live) = (self.is_profiled.then(Profile::default), self.live.clone());
        let (limits, workers_us, merge_us) =
            (self.permit.limits(), live.record().totals.cpu_us, self.merge_us.clone());
        let charge =
            move |used_us| limits.check_cpu_time(workers_us + merge_us.fetch_add(used_us, Relaxed) + used_us);
        let merging = async move {
            let inputs = outputs.into_iter().map(|outputs| forward::decode_all(outputs).map(Arc::new));
            let inputs = inputs.collect::<Result<Vec<_>>>()?;
            let open = move |request: Request| stream::iter(inputs[request.index].clone().read(None)).boxed();
            let mut merged = plan.run_with(open, None, &context, profile.as_ref(), None)?;
            let (mut batches, mut reservation) = (Vec::new(), context.memory.reserve());
            while let Some(batch) = merged.try_next().await? {
                reservation.try_grow(batch_bytes(&batch))?;
                batches.push(batch);
            }
            if let Some(profile) = profile {
                live.record()
                    .fragments
                    .last_mut()
                    .expect("it is the last")
                    .add_operators(&profile.operators());
            }
            Ok(batches)
        };
        let merging = AbortOnDropHandle::new(coordinator.compute.spawn(metered(merging, charge)));
        let merged = async move {
            let (merged, _cancel): (Result<_>, _) = (merging.await.map_err(Error::internal)?, cancel);
            let batches = merged.map_err(|error| blame(&memory, error))?;
            Ok::<_, Unread>(stream::iter(batches).map(|rows| Ok(Page { rows, digests: None, charge: None })))
        };
        stream::once(merged).try_flatten().boxed()
    }

    /// What `is_irreplaceable` is waited for as long as anything is.
    pub(super) fn fetch(
        &self,
        outputs: &[ResultOutput],
        with_digests: bool,
        is_irreplaceable: bool,
    ) -> Pages {
        let coordinator = &self.workers.coordinator;
        let timeout = if is_irreplaceable { TIMEOUT_MAX } else { self.fetch_timeout() };
        let inexact: Option<Arc<[usize]>> = with_digests.then(|| self.planned.graph.inexact[..].into());
        let mut pages: Vec<BoxFuture<Result<Fetched, Unread>>> = Vec::new();
        let mut page_bytes = USUAL_PAGE_BYTES;
        for &ResultOutput { attempt, holder, .. } in outputs {
            let Some(holder) = holder else {
                let (encoded, inexact) = (self.forwarder.output(attempt), inexact.clone());
                pages.push(async move { Ok(Fetched::Page(decode(encoded, inexact.as_deref())?)) }.boxed());
                continue;
            };
            let &Paging { ref cursors, mean_bytes } = &self.pagings[&attempt];
            page_bytes = page_bytes.max(mean_bytes);
            for &cursor in cursors {
                let wanted = Wanted {
                    holder: coordinator.fleet.peer(holder),
                    fetch: Fetch { query: self.live.id, attempt, part: None, cursor, room_bytes: 0 },
                    likely_bytes: mean_bytes,
                    timeout,
                    inexact: inexact.clone(),
                    quota: self.quota.clone(),
                    may_wait: self.outbox.has_begun.clone(),
                    compute: coordinator.compute.clone(),
                };
                pages.push(wanted.fetch_on_compute().boxed());
            }
        }
        let in_order = stream::iter(pages).buffered((PAGES_AT_ONCE * USUAL_PAGE_BYTES).div_ceil(page_bytes));
        // Those that are far larger than their output's mean are fetched one at a time, when they are next.
        let whole = async |mut fetched| loop {
            match fetched {
                Fetched::Page(page) => return Ok(page),
                Fetched::TooLarge(wanted) => fetched = wanted.fetch_on_compute().await?,
            }
        };
        in_order.and_then(whole).boxed()
    }
}

impl Wanted {
    async fn fetch_on_compute(self) -> Result<Fetched, Unread> {
        AbortOnDropHandle::new(self.compute.clone().spawn(self.fetch())).await.map_err(Error::internal)?
    }

    async fn charge_for(&self, bytes: usize, charge: &mut Charge) -> Result<()> {
        charge.cover(excess(bytes), self.may_wait.load(Relaxed))?;
        charge.settle().await
    }

    async fn fetch(mut self) -> Result<Fetched, Unread> {
        let mut charge = self.quota.empty_charge();
        self.charge_for(self.likely_bytes, &mut charge).await?;
        self.fetch.room_bytes = u32::try_from(self.likely_bytes + LEEWAY_BYTES).unwrap_or(u32::MAX);
        let page = self.holder.call(&self.fetch, self.timeout).await;
        let page = page.ok().flatten().ok_or(Unread::Lost(self.fetch.attempt))?;
        if page.bytes > self.fetch.room_bytes {
            return Ok(Fetched::TooLarge(Box::new(Wanted { likely_bytes: page.bytes as usize, ..self })));
        }
        let encoded = page.rows.ok_or_else(|| Error::internal("a page of a result is empty"))?;
        self.charge_for(encoded.len(), &mut charge).await?;
        let page = decode(encoded, self.inexact.as_deref())?;
        let bytes = batch_bytes(&page.rows);
        charge.shrink_to(excess(bytes));
        self.charge_for(bytes, &mut charge).await?;
        Ok(Fetched::Page(Page { charge: Some(charge), ..page }))
    }
}

/// Tells `charge` of the CPU time that `work` takes, in microseconds, also during a long poll. An error of that ends it.
async fn metered<T>(
    work: impl Future<Output = Result<T>>,
    charge: impl Fn(u64) -> Result<()> + Send + Sync + 'static,
) -> Result<T> {
    let (mut work, polls) = (pin!(work), ChargedPolls::new(move |used| charge(used.as_micros() as u64)));
    std::future::poll_fn(|context| polls.run(|| work.as_mut().poll(context))?).await
}

/// Takes digests if it is told which columns to leave out of them.
fn decode(encoded: Bytes, inexact: Option<&[usize]>) -> Result<Page> {
    let rows = berth_exchange::decode(encoded)?;
    Ok(Page { digests: inexact.map(|inexact| digests(&rows, inexact)).transpose()?, rows, charge: None })
}
