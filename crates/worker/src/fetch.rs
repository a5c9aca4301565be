//! Both ends of an exchange between workers. A *reader* pulls pages from each *producer* of a materialized output.
//!
//! If a producer is slow to answer, the reader also asks the query's coordinator to get the page for it: a *proxy
//! fetch*. A page is named by its cursor, so asking twice is harmless.
//!
//! A reader reserves *room* for a page before it asks. If the page is larger it is told so, and asks again with more.
//!
//! Invariant: an input is complete only when every producer has sent its last page. Silence is never the end.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use berth_exchange::{Buffer, Builder, Selection};
use berth_exec::{QueryMemory, Transit, Turn};
use berth_protocol::query::{Failure, Fetch, Page, ProxyFetch, Source};
use berth_rpc::{Backlog, Unsent};
use berth_types::{QueryId, Result};
use bytes::Bytes;
use futures::future::{Either, select};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::cpu::Cpu;
use crate::queries::Materialized;
use crate::resources::Resources;

/// Together these bound the rows that are on their way to one reader.
pub const PAGE_BYTES: usize = 512 << 10;
const SOURCES_AT_ONCE: usize = 24;
/// Until it has seen larger pages, a reader divides this much room among its sources.
const FIRST_ROOMS_BYTES: usize = 8 << 20;
/// A page ends with the block that takes it past its size. Only a very long row makes it larger than this.
const LIKELY_ROOM_BYTES_MAX: usize = 3 << 20;
const ROOM_STEP_BYTES: usize = 256 << 10;
/// With many sources, or on a node with nothing to spare. It does for a small query.
const UNRESERVED_ROOM_BYTES: usize = 32 << 10;
/// A page that is served is held in two forms at once: as its rows, and encoded.
const PAGE_COPIES: usize = 2;
/// The I/O thread makes a page of this size in about the time that it takes to wake another thread and be woken by it.
const SERVED_AT_ONCE_BYTES_MAX: usize = 256 << 10;
/// When a producer has not answered for this long, the coordinator is asked as well. The first to bring the page wins.
const PROXY_FETCH_AFTER: Duration = Duration::from_millis(600);
/// After so many sources needed a proxy fetch, the trouble is at this end: it is cut off, or too starved to dial.
const PROXY_FETCHES_BEFORE_SUSPECTING_SELF: usize = 8;

/// What one reader wants of one exchange.
pub struct ReadRequest<'a> {
    pub query: QueryId,
    pub memory: &'a QueryMemory,
    pub coordinator: SocketAddr,
    /// An encoded [`Selection`].
    pub part: Option<Bytes>,
    pub materialized: &'a [Source],
    /// Readers start at different sources, or all would queue at the first.
    pub first_source: usize,
    pub timeout: Duration,
}

/// Fills the buffer of one input. It cannot start again as a driver can, so it waits for memory.
pub struct Intake {
    builder: Builder,
    held: Transit,
}

/// What a page holds from before it is asked for until it has been taken in.
struct Room<'a> {
    bytes: usize,
    _held: Transit,
    _turn: Option<Turn<'a>>,
}

struct Reader<'a> {
    worker: &'a Resources,
    wanted: ReadRequest<'a>,
    proxied_sources: AtomicUsize,
    /// The room that a page is likely to need.
    likely_bytes: AtomicUsize,
}

#[derive(Clone, Copy, PartialEq)]
enum Path {
    Direct,
    /// For a first page. A source that has more is worth a try at a connection.
    ProxyFetchOnce,
    ProxyFetch,
}

/// Succeeds only when every source has sent its last page.
pub async fn collect(worker: &Resources, wanted: ReadRequest<'_>, into: &mut Intake) -> Result<(), Failure> {
    let (later, sooner) = wanted.materialized.split_at(wanted.first_source % wanted.materialized.len());
    let sources: Vec<Source> = [sooner, later].concat();
    let likely_bytes = match FIRST_ROOMS_BYTES / sources.len() / ROOM_STEP_BYTES {
        0 => UNRESERVED_ROOM_BYTES,
        steps => LIKELY_ROOM_BYTES_MAX.min(steps * ROOM_STEP_BYTES),
    };
    let reader = Reader { worker, wanted, proxied_sources: 0.into(), likely_bytes: likely_bytes.into() };
    let mut pages =
        stream::iter(sources).flat_map_unordered(SOURCES_AT_ONCE, |source| reader.pages(source).boxed());
    while let Some((rows, _room)) = pages.try_next().await? {
        if let Some(rows) = rows {
            into.push(rows).await?;
        }
    }
    Ok(())
}

impl Intake {
    pub fn new(builder: Builder, memory: &QueryMemory) -> Intake {
        Intake { builder, held: memory.transit() }
    }

    pub async fn push(&mut self, encoded: Bytes) -> Result<()> {
        self.held.wait_for(self.builder.unbudgeted_bytes_with(encoded.len())).await?;
        self.builder.push_page(berth_exchange::decode_rows(encoded)?)?;
        // The next page may be long in coming, and its producer may need this memory to serve it.
        if !self.held.resize_if_spare(self.builder.unbudgeted_bytes()) {
            self.builder.end_run()?;
            self.held.shrink_to(0);
        }
        Ok(())
    }

    pub fn finish(self) -> Result<Buffer> {
        self.builder.finish()
    }
}

impl<'a> Reader<'a> {
    fn pages(&self, source: Source) -> impl Stream<Item = Result<(Option<Bytes>, Room<'a>), Failure>> {
        let ReadRequest { query, ref part, .. } = self.wanted;
        let first = Fetch { query, attempt: source.attempt, part: part.clone(), cursor: 0, room_bytes: 0 };
        let suspects_itself = self.proxied_sources.load(Relaxed) >= PROXY_FETCHES_BEFORE_SUSPECTING_SELF;
        let path = if suspects_itself { Path::ProxyFetchOnce } else { Path::Direct };
        stream::try_unfold(Some((first, path)), move |next| async move {
            let Some((mut fetch, mut path)) = next else { return Ok(None) };
            let mut room = self.likely_room();
            loop {
                fetch.room_bytes = room.bytes as u32;
                let page;
                (page, path) =
                    self.page(source, &fetch, path).await.ok_or(Failure::Source(source.attempt))?;
                if page.bytes <= fetch.room_bytes {
                    let next = page.next.map(|cursor| (Fetch { cursor, ..fetch }, path));
                    return Ok(Some(((page.rows, room), next)));
                }
                drop(room);
                room = self.room_for(page.bytes as usize).await?;
            }
        })
    }

    fn likely_room(&self) -> Room<'a> {
        let (mut held, bytes) = (self.wanted.memory.transit(), self.likely_bytes.load(Relaxed));
        let bytes = if held.resize_if_spare(bytes) { bytes } else { UNRESERVED_ROOM_BYTES };
        Room { bytes, _held: held, _turn: None }
    }

    async fn room_for(&self, page_bytes: usize) -> Result<Room<'a>> {
        let (mut held, bytes) = (self.wanted.memory.transit(), page_bytes.next_multiple_of(ROOM_STEP_BYTES));
        self.likely_bytes.fetch_max(bytes.min(LIKELY_ROOM_BYTES_MAX), Relaxed);
        let _turn = held.spare_or_in_turn(bytes, &self.worker.page_queue).await?;
        Ok(Room { bytes, _held: held, _turn })
    }

    /// Also says which path to try first for the next page. It gives up only when both have failed.
    async fn page(&self, source: Source, fetch: &Fetch, path: Path) -> Option<(Page, Path)> {
        let producer = self.worker.network.peer(source.address);
        let direct =
            async || producer.call(fetch, self.wanted.timeout).await.ok()?.map(|page| (page, Path::Direct));
        if path != Path::Direct {
            return match self.proxy_fetch(source, fetch).await {
                Some(page) => Some((page, if path == Path::ProxyFetch { path } else { Path::Direct })),
                None => direct().await,
            };
        }
        if let Ok(page) = producer.call(fetch, PROXY_FETCH_AFTER).await {
            return Some((page?, Path::Direct));
        }
        let proxy_fetch = async {
            let page = self.proxy_fetch(source, fetch).await?;
            self.proxied_sources.fetch_add(1, Relaxed);
            Some((page, Path::ProxyFetch))
        };
        match select(pin!(direct()), pin!(proxy_fetch)).await {
            Either::Left((None, proxy_fetch)) => proxy_fetch.await,
            Either::Right((None, direct)) => direct.await,
            Either::Left((page, _)) | Either::Right((page, _)) => page,
        }
    }

    async fn proxy_fetch(&self, source: Source, fetch: &Fetch) -> Option<Page> {
        let ReadRequest { coordinator, timeout, .. } = self.wanted;
        let proxy_fetch = ProxyFetch { producer: source.worker, fetch: fetch.clone(), timeout };
        let page = self.worker.network.peer(coordinator).call(&proxy_fetch, timeout).await.ok()??;
        self.worker.metrics.proxied_pages.inc();
        Some(page)
    }
}

/// `None` if the output is gone. The page keeps its memory until it has been sent.
pub async fn serve(
    cpu: &Arc<Cpu>,
    output: Arc<Materialized>,
    fetch: Fetch,
    memory: QueryMemory,
    backlog: Backlog,
) -> Result<Option<(Page, Unsent)>> {
    let selection = fetch.part.as_deref().map(Selection::decode).transpose()?;
    let is_small = output.buffer.likely_fits(selection.as_ref(), SERVED_AT_ONCE_BYTES_MAX);
    let serving = serve_in_turn(Arc::downgrade(&output), selection, fetch, memory, backlog);
    let account = output.account.clone();
    // A page that waits must not keep the output of a query that has ended.
    drop(output);
    if is_small { serving.await } else { cpu.spawn(account, serving).await.flatten() }
}

async fn serve_in_turn(
    output: Weak<Materialized>,
    selection: Option<Selection>,
    fetch: Fetch,
    memory: QueryMemory,
    backlog: Backlog,
) -> Result<Option<(Page, Unsent)>> {
    // It gives its memory back sooner than anything that it could wait behind.
    let (_first, mut held, mut wanted_bytes) = (memory.first_in_line(), memory.transit(), 0);
    loop {
        backlog.short().await;
        if output.strong_count() > 0 {
            held.wait_for(wanted_bytes).await?;
        }
        let Some(output) = output.upgrade() else { return Ok(None) };
        let mut is_refused = false;
        let hold = |bytes: usize| {
            wanted_bytes = wanted_bytes.max(bytes);
            is_refused = !held.try_resize(wanted_bytes);
            if is_refused { Err(held.refusal(wanted_bytes)) } else { Ok(()) }
        };
        match page(&output.buffer, selection.as_ref(), &fetch, hold) {
            Err(_) if is_refused => held.shrink_to(0),
            page => {
                let page = page?;
                let bytes = page.rows.as_ref().map_or(0, Bytes::len);
                held.shrink_to(PAGE_COPIES * bytes);
                return Ok(Some((page, backlog.add(bytes, held))));
            }
        }
    }
}

fn page(
    buffer: &Buffer,
    selection: Option<&Selection>,
    fetch: &Fetch,
    mut hold: impl FnMut(usize) -> Result<()>,
) -> Result<Page> {
    let page =
        buffer.page_within(selection, fetch.cursor, (PAGE_BYTES, fetch.room_bytes as usize), &mut hold)?;
    let encode = |rows| hold(PAGE_COPIES * page.bytes).and_then(|()| berth_exchange::encode_rows(rows));
    Ok(Page { next: page.next, bytes: page.bytes as u32, rows: page.rows.as_ref().map(encode).transpose()? })
}
