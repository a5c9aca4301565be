//! Both ends of an exchange between workers. A *reader* pulls pages from each *producer* of a materialized output.
//!
//! If a producer is slow to answer, the reader also asks the query's coordinator to get the page for it: a *proxy
//! fetch*. A page is named by its cursor, so asking twice is harmless.
//!
//! Invariant: an input is complete only when every producer has sent its last page. Silence is never the end.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use berth_exchange::{Buffer, Builder, Selection};
use berth_protocol::query::{Failure, Fetch, Page, ProxyFetch, Source};
use berth_types::{Assignment, QueryId, SplitBy};
use bytes::Bytes;
use futures::future::{Either, select};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::resources::Resources;

/// Together these bound the rows that are on their way to one reader.
pub const PAGE_BYTES: usize = 512 << 10;
const SOURCES_AT_ONCE: usize = 24;
/// When a producer has not answered for this long, the coordinator is asked as well. The first to bring the page wins.
const PROXY_FETCH_AFTER: Duration = Duration::from_millis(600);
/// After so many sources needed a proxy fetch, the trouble is at this end: it is cut off, or too starved to dial.
const PROXY_FETCHES_BEFORE_SUSPECTING_SELF: usize = 8;

/// What one reader wants of one exchange.
pub struct ReadRequest<'a> {
    pub query: QueryId,
    pub coordinator: SocketAddr,
    pub part: Option<(Assignment, SplitBy)>,
    pub materialized: &'a [Source],
    /// Readers start at different sources, or all would queue at the first.
    pub first_source: usize,
    pub timeout: Duration,
}

struct Reader<'a> {
    worker: &'a Resources,
    wanted: ReadRequest<'a>,
    proxied_sources: AtomicUsize,
}

#[derive(Clone, Copy, PartialEq)]
enum Path {
    Direct,
    /// For a first page. A source that has more is worth a try at a connection.
    ProxyFetchOnce,
    ProxyFetch,
}

/// Succeeds only when every source has sent its last page.
pub async fn collect(worker: &Resources, wanted: ReadRequest<'_>, into: &mut Builder) -> Result<(), Failure> {
    let (later, sooner) = wanted.materialized.split_at(wanted.first_source % wanted.materialized.len());
    let sources: Vec<Source> = [sooner, later].concat();
    let reader = Reader { worker, wanted, proxied_sources: AtomicUsize::new(0) };
    let mut pages =
        stream::iter(sources).flat_map_unordered(SOURCES_AT_ONCE, |source| reader.pages(source).boxed());
    while let Some(page) = pages.try_next().await? {
        if let Some(rows) = page {
            into.push(berth_exchange::decode(rows)?)?;
        }
    }
    Ok(())
}

impl Reader<'_> {
    fn pages(&self, source: Source) -> impl Stream<Item = Result<Option<Bytes>, Failure>> {
        let ReadRequest { query, ref part, .. } = self.wanted;
        let first = Fetch { query, attempt: source.attempt, part: part.clone(), cursor: 0 };
        let suspects_itself = self.proxied_sources.load(Relaxed) >= PROXY_FETCHES_BEFORE_SUSPECTING_SELF;
        let path = if suspects_itself { Path::ProxyFetchOnce } else { Path::Direct };
        stream::try_unfold(Some((first, path)), move |next| async move {
            let Some((fetch, path)) = next else { return Ok(None) };
            let (page, path) =
                self.page(source, &fetch, path).await.ok_or(Failure::Source(source.attempt))?;
            Ok(Some((page.rows, page.next.map(|cursor| (Fetch { cursor, ..fetch }, path)))))
        })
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

pub fn serve(buffer: &Buffer, fetch: &Fetch) -> berth_types::Result<Page> {
    let selection = fetch.part.as_ref().map(|(assignment, split_by)| Selection::new(assignment, split_by));
    let page = buffer.page(selection.as_ref(), fetch.cursor, PAGE_BYTES)?;
    Ok(Page { rows: page.rows.as_ref().map(berth_exchange::encode).transpose()?, next: page.next })
}
