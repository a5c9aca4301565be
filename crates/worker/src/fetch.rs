//! Both ends of an exchange between workers.

use std::time::Duration;

use berth_exchange::{Buffer, Builder, Selection};
use berth_plan::{Cut, QueryId, Share};
use berth_protocol::query::{Failure, Fetch, Page, Source};
use berth_transport::Network;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};

/// Together these bound the rows that are on their way to one reader.
const PAGE_BYTES: usize = 512 << 10;
const SOURCES_AT_ONCE: usize = 24;

/// What one reader wants of one exchange.
pub struct Wanted<'a> {
    pub query: QueryId,
    pub part: Option<(Share, Cut)>,
    pub held: &'a [Source],
    /// Readers start at different sources, or all would queue at the first.
    pub turn: usize,
    pub patience: Duration,
}

/// Succeeds only when every source has sent its last page.
pub async fn collect(network: &Network, wanted: Wanted<'_>, into: &mut Builder) -> Result<(), Failure> {
    let (later, sooner) = wanted.held.split_at(wanted.turn % wanted.held.len());
    let sources: Vec<Source> = [sooner, later].concat();
    let mut pages = stream::iter(sources).flat_map_unordered(SOURCES_AT_ONCE, |source| {
        let first =
            Fetch { query: wanted.query, attempt: source.attempt, part: wanted.part.clone(), cursor: 0 };
        pages(network, source, first, wanted.patience).boxed()
    });
    while let Some(page) = pages.try_next().await? {
        if let Some(rows) = page {
            into.push(berth_exchange::decode(rows)?)?;
        }
    }
    Ok(())
}

fn pages(
    network: &Network,
    source: Source,
    first: Fetch,
    patience: Duration,
) -> impl Stream<Item = Result<Option<Bytes>, Failure>> {
    stream::try_unfold(Some(first), move |fetch| async move {
        let Some(fetch) = fetch else { return Ok(None) };
        let reply = network.peer(source.address).call(&fetch, patience).await;
        let page = reply.ok().flatten().ok_or(Failure::Source(source.attempt))?;
        Ok(Some((page.rows, page.next.map(|cursor| Fetch { cursor, ..fetch }))))
    })
}

pub fn serve(buffer: &Buffer, fetch: &Fetch) -> berth_plan::Result<Page> {
    let selection = fetch.part.as_ref().map(|(share, cut)| Selection::new(share, cut));
    let page = buffer.page(selection.as_ref(), fetch.cursor, PAGE_BYTES)?;
    Ok(Page { rows: page.rows.as_ref().map(berth_exchange::encode).transpose()?, next: page.next })
}
