//! A worker's side of a [readout](berth_protocol::readout). Each has a thread, which keeps the bucket's contents as they
//! were at the first page, whatever is merged or sealed meanwhile.

use std::sync::{Arc, mpsc};

use berth_protocol::readout::{BeginReadout, LEASE, NextPage, Page, ReadoutId, RenewReadout};
use berth_rpc::Router;
use berth_storage::{Part, Store};
use berth_types::{Code, Error, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::Replicas;

/// A page passes it by less than one row group.
const PAGE_BYTES: usize = 4 << 20;
const READOUTS_MAX: usize = 64;

enum Request {
    Page(oneshot::Sender<Result<Page>>),
    Renew,
}

#[derive(Default)]
struct Readouts(Mutex<FxHashMap<ReadoutId, mpsc::Sender<Request>>>);

impl Replicas {
    pub(crate) fn route_readouts(self: &Arc<Self>, router: &mut Router) {
        let all = Arc::new(Readouts::default());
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
        let (mut open, (requests, received)) = (self.0.lock(), mpsc::channel());
        if open.len() >= READOUTS_MAX {
            return Err(Code::Busy.error("too many buckets are being read out"));
        }
        open.insert(call.id, requests);
        let this = self.clone();
        tokio::task::spawn_blocking(move || {
            serve(&store, &call, received);
            this.0.lock().remove(&call.id);
        });
        Ok(())
    }

    fn send(&self, id: ReadoutId, request: Request) {
        if let Some(requests) = self.0.lock().get(&id) {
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
fn serve(store: &Store, call: &BeginReadout, requests: mpsc::Receiver<Request>) {
    let mut replies = std::iter::from_fn(|| requests.recv_timeout(LEASE).ok()).filter_map(|it| match it {
        Request::Page(reply) => Some(reply),
        Request::Renew => None,
    });
    let parts = match parts_of(store, call) {
        Ok(parts) => parts,
        Err(error) => return drop(replies.next().map(|reply| reply.send(Err(error)))),
    };
    let mut rows_left = parts.iter().map(Part::live_rows).sum();
    let mut batches = parts.iter().flat_map(|part| store.read_live_rows(part, &call.columns)).map(|batch| {
        let batch = batch?;
        let mut bytes = Vec::new();
        for (at, column) in call.columns.iter().enumerate() {
            berth_packing::write(&*column.conform(batch.columns().get(at), batch.num_rows())?, &mut bytes);
        }
        Ok((batch.num_rows() as u32, bytes))
    });
    for reply in replies {
        let page = fill_page(&mut batches, &mut rows_left);
        let is_last = page.is_err() || rows_left == 0;
        if reply.send(page).is_err() || is_last {
            return;
        }
    }
}

fn parts_of(store: &Store, BeginReadout { key, head, .. }: &BeginReadout) -> Result<Vec<Part>> {
    let lacking = |_| Code::Unavailable.error("it lacks the bucket at this version");
    let contents = store.read(key.table, &[(key.bucket, *head)]).map_err(lacking)?.remove(0);
    Ok(contents.markers())
}

fn fill_page(
    batches: &mut impl Iterator<Item = Result<(u32, Vec<u8>)>>,
    rows_left: &mut u64,
) -> Result<Page> {
    let miscounted = || Error::internal("a readout would not keep its bucket's rows");
    let (mut filled, mut page_bytes) = (Vec::new(), 0);
    while *rows_left > 0 && page_bytes < PAGE_BYTES {
        let (rows, bytes) = batches.next().ok_or_else(miscounted)??;
        *rows_left = rows_left.checked_sub(rows.into()).ok_or_else(miscounted)?;
        page_bytes += bytes.len();
        filled.push((rows, bytes.into()));
    }
    Ok(Page { batches: filled, rows_left: *rows_left })
}
