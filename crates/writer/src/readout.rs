//! Reads the markers of a table's buckets from their replicas. See [`berth_protocol::readout`].

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use berth_protocol::data::Addressee;
use berth_protocol::readout::{BeginReadout, LEASE, NextPage, Page, ReadoutId, RenewReadout};
use berth_rpc::{Call, Peer};
use berth_types::{Bucket, Code, Column, Error, Head, ReplicaKey, Result, TableState, WorkerId};
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::Context;
use crate::commit::TIMEOUT;

const BUCKETS_AT_ONCE: usize = 4;
/// For a worker that answers probes and nothing else.
const PAGE_TIME_MAX: Duration = Duration::from_secs(60);
/// Time for a worker to restart and catch up.
const STUCK_MAX: Duration = Duration::from_secs(30);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct Readout<'a> {
    pub context: &'a Context,
    /// At a version that the caller keeps pinned.
    pub state: &'a Arc<TableState>,
    pub columns: Vec<Column>,
    /// The workers that have failed a call. They are asked last.
    pub suspects: &'a Mutex<FxHashSet<WorkerId>>,
}

pub(crate) enum Failure {
    /// A worker was lost in the middle of a bucket. No other can tell which rows are missing.
    Midway(Error),
    Final(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Final(error)
    }
}

impl Readout<'_> {
    /// Sends every row once, in no order.
    pub async fn send_to(self, batches: mpsc::Sender<RecordBatch>) -> Result<(), Failure> {
        let heads = (0..).zip(&self.state.buckets).map(|(bucket, state)| (bucket, state.head));
        let written = Vec::from_iter(heads.filter(|(_, head)| *head != Head::EMPTY).map(Ok));
        let read = |(bucket, head)| self.read_bucket(bucket, head, &batches);
        stream::iter(written).try_for_each_concurrent(BUCKETS_AT_ONCE, read).await
    }

    async fn read_bucket(
        &self,
        bucket: Bucket,
        head: Head,
        batches: &mpsc::Sender<RecordBatch>,
    ) -> Result<(), Failure> {
        let (worker, peer, id, mut page) = self.begin(bucket, head).await?;
        loop {
            tokio::select! {
                sent = self.unpack(&page, batches) => sent?,
                () = keep_renewing(&peer, id) => {}
            }
            if page.rows_left == 0 {
                return Ok(());
            }
            page =
                self.ask(worker, &peer, NextPage(id)).await.map_err(|error| match is_transient(&error) {
                    true => Failure::Midway(error),
                    false => Failure::Final(error),
                })?;
        }
    }

    /// With the first voter that gives a page. The newest voters hold every pinned version.
    async fn begin(&self, bucket: Bucket, head: Head) -> Result<(WorkerId, Peer, ReadoutId, Page)> {
        let (table, give_up_at) = (&self.state.table, Instant::now() + STUCK_MAX);
        let key = ReplicaKey { table: table.id, bucket };
        loop {
            let snapshot = self.context.catalog.cached();
            let group = snapshot.groups.get(&table.group).ok_or_else(crate::commit::fenced)?;
            let mut voters = group.map.voters(bucket).to_vec();
            voters.sort_by_cached_key(|worker| self.suspects.lock().contains(worker));
            let mut reasons = Vec::new();
            for worker in voters {
                let (member, id) = (&snapshot.workers[worker.index()], ReadoutId(rand::random()));
                let (to, peer) = (
                    Addressee { cluster: snapshot.cluster, worker },
                    self.context.network.peer(member.address),
                );
                let call = BeginReadout { to, id, key, head, columns: self.columns.clone() };
                match self.ask(worker, &peer, call).await {
                    Ok(page) => return Ok((worker, peer, id, page)),
                    Err(error) if is_transient(&error) => reasons.push(format!("{}: {error}", member.name)),
                    Err(error) => return Err(error),
                }
            }
            if Instant::now() > give_up_at {
                return Err(Code::Unavailable.error(format!(
                    "no replica gives bucket {bucket} of table \"{}\" ({}); nothing was committed",
                    table.name,
                    reasons.join("; ")
                )));
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn ask(
        &self,
        worker: WorkerId,
        peer: &Peer,
        call: impl Call<Reply = Result<Page>>,
    ) -> Result<Page> {
        let page = match timeout(PAGE_TIME_MAX, peer.call(&call, TIMEOUT)).await {
            Ok(reply) => reply.map_err(Error::from).flatten(),
            Err(_) => Err(Code::Unavailable.error(format!("it gave no rows in {PAGE_TIME_MAX:?}"))),
        };
        page.inspect_err(|_| _ = self.suspects.lock().insert(worker))
    }

    async fn unpack(&self, page: &Page, batches: &mpsc::Sender<RecordBatch>) -> Result<()> {
        for (rows, bytes) in &page.batches {
            let mut rest = &bytes[..];
            let read = |column: &Column| {
                Ok(("", berth_packing::read(&mut rest, column.kind.arrow(), *rows as usize)?))
            };
            let columns: Vec<(_, ArrayRef)> = self.columns.iter().map(read).collect::<Result<_>>()?;
            let batch = RecordBatch::try_from_iter(columns).map_err(Error::internal)?;
            batches.send(batch).await.map_err(Error::internal)?;
        }
        Ok(())
    }
}

/// Never returns. The rows' writer may keep a page waiting for longer than the lease.
async fn keep_renewing(peer: &Peer, id: ReadoutId) {
    loop {
        sleep(LEASE / 4).await;
        _ = peer.call(&RenewReadout(id), TIMEOUT).await;
    }
}

fn is_transient(error: &Error) -> bool {
    matches!(error.code, Code::Unavailable | Code::Busy)
}
