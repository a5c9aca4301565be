//! Reads a table's markers, or all that has changed in it, from its replicas. See [`berth_protocol::readout`].

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{RecordBatch, new_null_array};
use berth_protocol::data::Addressee;
use berth_protocol::readout::{BeginReadout, Kind, LEASE, NextPage, Page, ReadoutId, RenewReadout};
use berth_rpc::{Call, Peer};
use berth_types::{Bucket, Code, Column, Error, Head, Key, ReplicaKey, Result, TableState, WorkerId};
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::Context;
use crate::commit::TIMEOUT;

const BUCKETS_AT_ONCE: usize = 12;
/// For a worker that answers probes and nothing else.
const PAGE_TIME_MAX: Duration = Duration::from_secs(60);
/// Time for a worker to restart and catch up.
const STUCK_MAX: Duration = Duration::from_secs(30);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// The workers whose last call failed, each with the time that this took. Those that cost most are asked last.
pub(crate) type Suspects = Mutex<FxHashMap<WorkerId, Duration>>;

/// The caller keeps the versions of both states pinned.
pub(crate) struct Readout<'a> {
    pub context: &'a Context,
    /// Without one, it reads all the markers and no rows.
    pub since: Option<&'a Arc<TableState>>,
    pub state: &'a Arc<TableState>,
    pub suspects: &'a Suspects,
}

/// Each has all of the table's columns, with NULLs in those that were not read.
type Batches = mpsc::Sender<(Kind, RecordBatch)>;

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

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        match failure {
            Failure::Final(error) => error,
            Failure::Midway(error) => Code::Unavailable.error(format!(
                "a worker was lost while a table was copied ({error}); nothing was committed"
            )),
        }
    }
}

impl Readout<'_> {
    /// Sends every row once, and those of one bucket in the order of their kinds.
    pub async fn send_to(self, batches: Batches) -> Result<(), Failure> {
        let has_changed = |bucket: &Bucket| self.heads(*bucket).0 != self.heads(*bucket).1;
        let changed = Vec::from_iter((0..self.state.table.buckets()).filter(has_changed).map(Ok));
        let read = |bucket| self.read_bucket(bucket, &batches);
        stream::iter(changed).try_for_each_concurrent(BUCKETS_AT_ONCE, read).await
    }

    fn heads(&self, bucket: Bucket) -> (Head, Head) {
        let head = |state: &Arc<TableState>| state.buckets[bucket as usize].head;
        (self.since.map_or(Head::EMPTY, head), head(self.state))
    }

    /// Those that it reads of such a row, with their positions in the table.
    fn columns(&self, kind: Kind) -> Vec<(usize, Column)> {
        let table = &self.state.table;
        let positions = match kind {
            Kind::Marker if table.version_by.is_some() => Key::versioned(table).positions().collect(),
            Kind::Removed | Kind::Added if self.since.is_some() => {
                table.visible_columns().map(|(at, _)| at).collect()
            }
            _ => Vec::new(),
        };
        positions.into_iter().flat_map(|at| table.definitions([at])).collect()
    }

    async fn read_bucket(&self, bucket: Bucket, batches: &Batches) -> Result<(), Failure> {
        let (worker, peer, id, mut page) = self.begin(bucket).await?;
        loop {
            tokio::select! {
                sent = self.unpack(&page, batches) => sent?,
                () = keep_renewing(&peer, id) => {}
            }
            if page.rows_left == Some(0) {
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
    async fn begin(&self, bucket: Bucket) -> Result<(WorkerId, Peer, ReadoutId, Page)> {
        let (table, give_up_at) = (&self.state.table, Instant::now() + STUCK_MAX);
        let (key, (since, head)) = (ReplicaKey { table: table.id, bucket }, self.heads(bucket));
        loop {
            let snapshot = self.context.catalog.cached();
            let group = snapshot.groups.get(&table.group).ok_or_else(crate::commit::fenced)?;
            let mut voters = group.map.voters(bucket).to_vec();
            voters.sort_by_cached_key(|worker| self.suspects.lock().get(worker).copied());
            let mut reasons = Vec::new();
            for worker in voters {
                let (member, id) = (&snapshot.workers[worker.index()], ReadoutId(rand::random()));
                let (to, peer) = (
                    Addressee { cluster: snapshot.cluster, worker },
                    self.context.network.peer(member.address),
                );
                let marker_columns =
                    self.columns(Kind::Marker).into_iter().map(|it| it.1).enumerate().collect();
                let row_columns = self.columns(Kind::Added);
                let call = BeginReadout { to, id, key, since, head, row_columns, marker_columns };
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
        let began = Instant::now();
        let page = match timeout(PAGE_TIME_MAX, peer.call(&call, TIMEOUT)).await {
            Ok(reply) => reply.map_err(Error::from).flatten(),
            Err(_) => Err(Code::Unavailable.error(format!("it gave no rows in {PAGE_TIME_MAX:?}"))),
        };
        match page {
            Ok(_) => self.suspects.lock().remove(&worker),
            Err(_) => self.suspects.lock().insert(worker, began.elapsed()),
        };
        page
    }

    async fn unpack(&self, page: &Page, batches: &Batches) -> Result<()> {
        let all = &self.state.table.columns;
        for &(kind, rows, ref bytes) in &page.batches {
            let (mut rest, mut read) = (&bytes[..], vec![None; all.len()]);
            for (at, column) in self.columns(kind) {
                read[at] = Some(berth_packing::read(&mut rest, column.kind.arrow(), rows as usize)?);
            }
            let columns = all.iter().zip(read).map(|(column, values)| {
                ("", values.unwrap_or_else(|| new_null_array(&column.kind.arrow(), rows as usize)))
            });
            let batch = RecordBatch::try_from_iter(columns).map_err(Error::internal)?;
            batches.send((kind, batch)).await.map_err(Error::internal)?;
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
