//! Both ends of an exchange between workers.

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
const PAGE_BYTES: usize = 512 << 10;
const SOURCES_AT_ONCE: usize = 24;
/// Of a holder's silence. Then the coordinator is asked for the page as well, and the first to bring it wins.
const PROXY_FETCH_AFTER: Duration = Duration::from_millis(600);
/// After so many sources needed a proxy fetch, the trouble is at this end: it is cut off, or too starved to dial.
const PROXY_FETCHES_BEFORE_SUSPECTING_SELF: usize = 8;

/// What one reader wants of one exchange.
pub struct Wanted<'a> {
    pub query: QueryId,
    pub coordinator: SocketAddr,
    pub part: Option<(Assignment, SplitBy)>,
    pub materialized: &'a [Source],
    /// Readers start at different sources, or all would queue at the first.
    pub turn: usize,
    pub timeout: Duration,
}

struct Reader<'a> {
    worker: &'a Resources,
    wanted: Wanted<'a>,
    detoured_sources: AtomicUsize,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Direct,
    /// For a first page. A source that has more is worth a try at a connection.
    ProxyFetchOnce,
    ProxyFetch,
}

/// Succeeds only when every source has sent its last page.
pub async fn collect(worker: &Resources, wanted: Wanted<'_>, into: &mut Builder) -> Result<(), Failure> {
    let (later, sooner) = wanted.materialized.split_at(wanted.turn % wanted.materialized.len());
    let sources: Vec<Source> = [sooner, later].concat();
    let reader = Reader { worker, wanted, detoured_sources: AtomicUsize::new(0) };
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
        let Wanted { query, ref part, .. } = self.wanted;
        let first = Fetch { query, attempt: source.attempt, part: part.clone(), cursor: 0 };
        let suspects_itself = self.detoured_sources.load(Relaxed) >= PROXY_FETCHES_BEFORE_SUSPECTING_SELF;
        let way = if suspects_itself { Way::ProxyFetchOnce } else { Way::Direct };
        stream::try_unfold(Some((first, way)), move |next| async move {
            let Some((fetch, way)) = next else { return Ok(None) };
            let (page, way) = self.page(source, &fetch, way).await.ok_or(Failure::Source(source.attempt))?;
            Ok(Some((page.rows, page.next.map(|cursor| (Fetch { cursor, ..fetch }, way)))))
        })
    }

    /// Also says which way to try first for the next page. It gives up only when both have failed.
    async fn page(&self, source: Source, fetch: &Fetch, way: Way) -> Option<(Page, Way)> {
        let producer = self.worker.network.peer(source.address);
        let direct =
            async || producer.call(fetch, self.wanted.timeout).await.ok()?.map(|page| (page, Way::Direct));
        if way != Way::Direct {
            return match self.proxy_fetch(source, fetch).await {
                Some(page) => Some((page, if way == Way::ProxyFetch { way } else { Way::Direct })),
                None => direct().await,
            };
        }
        if let Ok(page) = producer.call(fetch, PROXY_FETCH_AFTER).await {
            return Some((page?, Way::Direct));
        }
        let proxy_fetch = async {
            let page = self.proxy_fetch(source, fetch).await?;
            self.detoured_sources.fetch_add(1, Relaxed);
            Some((page, Way::ProxyFetch))
        };
        match select(pin!(direct()), pin!(proxy_fetch)).await {
            Either::Left((None, proxy_fetch)) => proxy_fetch.await,
            Either::Right((None, direct)) => direct.await,
            Either::Left((page, _)) | Either::Right((page, _)) => page,
        }
    }

    async fn proxy_fetch(&self, source: Source, fetch: &Fetch) -> Option<Page> {
        let Wanted { coordinator, timeout, .. } = self.wanted;
        let proxy_fetch = ProxyFetch { producer: source.worker, fetch: fetch.clone(), timeout };
        let page = self.worker.network.peer(coordinator).call(&proxy_fetch, timeout).await.ok()??;
        self.worker.metrics.detoured_pages.inc();
        Some(page)
    }
}

pub fn serve(buffer: &Buffer, fetch: &Fetch) -> berth_types::Result<Page> {
    let selection = fetch.part.as_ref().map(|(assignment, cut)| Selection::new(assignment, cut));
    let page = buffer.page(selection.as_ref(), fetch.cursor, PAGE_BYTES)?;
    Ok(Page { rows: page.rows.as_ref().map(berth_exchange::encode).transpose()?, next: page.next })
}
