//! A worker's side of a [readout](berth_protocol::readout). Each has a thread, which keeps the bucket's contents as they
//! were at the first page, whatever is merged or sealed meanwhile.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use berth_protocol::readout::{BeginReadout, Kind, LEASE, NextPage, Page, ReadoutId, RenewReadout};
use berth_rpc::Router;
use berth_storage::{Difference, Excerpt, Store};
use berth_types::{Code, Error, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, oneshot};

use crate::Replicas;

/// A page passes it by less than one row group.
const PAGE_BYTES: usize = 4 << 20;
const READOUTS_MAX: usize = 64;
/// While it compares the heads, it answers with an empty page this often.
const SIGN_OF_LIFE_EVERY: Duration = Duration::from_secs(2);
/// A comparison that takes longer has a core and tens of megabytes, so only a few such go on at once.
const BRIEF_COMPARISON_MAX: Duration = Duration::from_millis(100);
const LONG_COMPARISONS_MAX: usize = 2;
const TURN_POLL_INTERVAL: Duration = Duration::from_millis(5);

enum Request {
    Page(oneshot::Sender<Result<Page>>),
    Renew,
}

struct Readouts {
    open: Mutex<FxHashMap<ReadoutId, mpsc::Sender<Request>>>,
    long_comparisons: Semaphore,
}

impl Replicas {
    pub(crate) fn route_readouts(self: &Arc<Self>, router: &mut Router) {
        let all = Arc::new(Readouts {
            open: Mutex::default(),
            long_comparisons: Semaphore::new(LONG_COMPARISONS_MAX),
        });
        let (this, readouts) = (self.clone(), all.clone());
        router.on(move |call: BeginReadout| {
            let id = call.id;
            let begun = this.check_addressee(call.to).and_then(|()| readouts.begin(this.store.clone(), call));
            let page = begun.map(|()| readouts.next_page(id));
            async move { page?.await }
        });
        let readouts = all.clone();
        router.on(move |NextPage(id)| readouts.next_page(id));
        router.on(move |RenewReadout(id)| {
            all.send(id, Request::Renew);
            std::future::ready(())
        });
    }
}

impl Readouts {
    fn begin(self: &Arc<Self>, store: Arc<Store>, call: BeginReadout) -> Result<()> {
        let (mut open, (requests, received)) = (self.open.lock(), mpsc::channel());
        if open.len() >= READOUTS_MAX {
            return Err(Code::Busy.error("too many buckets are being read out"));
        }
        open.insert(call.id, requests);
        let this = self.clone();
        tokio::task::spawn_blocking(move || {
            serve(&store, &call, received, &this.long_comparisons);
            this.open.lock().remove(&call.id);
        });
        Ok(())
    }

    fn send(&self, id: ReadoutId, request: Request) {
        if let Some(requests) = self.open.lock().get(&id) {
            _ = requests.send(request);
        }
    }

    fn next_page(&self, id: ReadoutId) -> impl Future<Output = Result<Page>> + use<> {
        let (reply, page) = oneshot::channel();
        self.send(id, Request::Page(reply));
        async move { page.await.map_err(|_| Code::Unavailable.error("it has given up the readout"))? }
    }
}

/// Blocks until the last page, an error, or the end of the lease.
fn serve(store: &Store, call: &BeginReadout, requests: mpsc::Receiver<Request>, turns: &Semaphore) {
    let mut replies = std::iter::from_fn(|| requests.recv_timeout(LEASE).ok()).filter_map(|it| match it {
        Request::Page(reply) => Some(reply),
        Request::Renew => None,
    });
    let Difference { removed, markers, added } = match compare(store, call, &mut replies, turns) {
        Ok(difference) => difference,
        Err(error) => return drop(replies.next().map(|reply| reply.send(Err(error)))),
    };
    let kinds = [(Kind::Removed, removed), (Kind::Marker, markers), (Kind::Added, added)];
    let mut rows_left = kinds.iter().flat_map(|(_, excerpts)| excerpts).map(Excerpt::rows).sum();
    let mut batches = kinds.iter().flat_map(|(kind, excerpts)| {
        let columns = if *kind == Kind::Marker { &call.marker_columns } else { &call.row_columns };
        excerpts.iter().flat_map(|excerpt| store.read_excerpt(excerpt, columns)).map(|columns| {
            let (columns, mut bytes) = (columns?, Vec::new());
            columns.iter().for_each(|values| berth_packing::write(&**values, &mut bytes));
            Ok((*kind, columns[0].len() as u32, bytes))
        })
    });
    for reply in replies {
        let page = fill_page(&mut batches, &mut rows_left);
        let is_last = page.is_err() || rows_left == 0;
        if reply.send(page).is_err() || is_last {
            return;
        }
    }
}

fn compare(
    store: &Store,
    BeginReadout { key, since, head, row_columns, marker_columns, .. }: &BeginReadout,
    replies: &mut impl Iterator<Item = oneshot::Sender<Result<Page>>>,
    turns: &Semaphore,
) -> Result<Difference> {
    let lacking = |_| Code::Unavailable.error("it lacks the bucket at this version");
    let both = store.read(key.table, &[(key.bucket, *since), (key.bucket, *head)]).map_err(lacking)?;
    let (began, mut answered_at, mut turn) = (Instant::now(), Instant::now(), None);
    store.difference([&both[0], &both[1]], row_columns, marker_columns, &mut || loop {
        if answered_at.elapsed() > SIGN_OF_LIFE_EVERY {
            let sent = replies.next().and_then(|reply| reply.send(Ok(Page::default())).ok());
            sent.ok_or_else(|| Code::Unavailable.error("nobody has asked for the readout lately"))?;
            answered_at = Instant::now();
        }
        if turn.is_some() || began.elapsed() < BRIEF_COMPARISON_MAX {
            return Ok(());
        }
        turn = turns.try_acquire().inspect_err(|_| std::thread::sleep(TURN_POLL_INTERVAL)).ok();
    })
}

fn fill_page(
    batches: &mut impl Iterator<Item = Result<(Kind, u32, Vec<u8>)>>,
    rows_left: &mut u64,
) -> Result<Page> {
    let miscounted = || Error::internal("a readout would not keep its bucket's rows");
    let (mut filled, mut page_bytes) = (Vec::new(), 0);
    while *rows_left > 0 && page_bytes < PAGE_BYTES {
        let (kind, rows, bytes) = batches.next().ok_or_else(miscounted)??;
        *rows_left = rows_left.checked_sub(rows.into()).ok_or_else(miscounted)?;
        page_bytes += bytes.len();
        filled.push((kind, rows, bytes.into()));
    }
    Ok(Page { batches: filled, rows_left: Some(*rows_left) })
}
