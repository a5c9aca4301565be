//! Narrows an input to the keys that a few rows of the scan have. Otherwise a join would build a table of all its rows,
//! however few are to be looked up.

use std::sync::Arc;

use arrow::array::Array;
use berth_columns::{Column, Grain, simd};
use berth_exec::{Open, Request};
use berth_storage::Span;
use berth_types::{Bucket, JoinLink, KeySet, Result, RuntimeFilter, Test, hash};
use futures::TryStreamExt;

use crate::file::File;
use crate::rows;
use crate::summary::Summary;

/// With more, an input is narrowed only to their range.
const FILTER_KEYS_MAX: usize = 1 << 18;
/// More are not worth sorting. Late rows are mostly recent, so even these many leave out most files of history.
const PLACED_KEYS_MAX: usize = 1 << 17;

/// The keys of some rows, ascending, each after its row's bucket.
pub struct Placed(Vec<(Bucket, i64)>);

impl Placed {
    /// `file` is of a co-located table.
    pub fn may_meet(&self, file: &File) -> bool {
        let (least, greatest) = file.span.integers().into_inner();
        let first = self.0.get(self.0.partition_point(|key| *key < (file.bucket, least)));
        first.is_some_and(|key| *key <= (file.bucket, greatest))
    }
}

/// The key that the tables are bucketed by tells the fewest rows apart.
pub fn main_link(summary: &Summary, links: &[JoinLink]) -> Option<JoinLink> {
    let (scan, key) = (summary.decomposable.scan_in(summary.driver.program()), summary.decomposable.key);
    let is_bucket_key = |link: &JoinLink| scan.bucket_key.is_some_and(|it| it.0 == link.scan_column);
    links.iter().min_by_key(|link| (key != Some(link.scan_column), is_bucket_key(link))).copied()
}

/// Adds a filter to a request for an input, by the keys that `slices` of the scan have for its `link`. Returns those too
/// if they are few and it `places` them.
pub async fn narrow(
    summary: &Summary,
    link: JoinLink,
    request: &mut Request,
    slices: &[Arc<Open>],
    places: bool,
) -> Result<Option<Placed>> {
    let is_by_keys =
        |filter: &RuntimeFilter| matches!(filter.test, Test::Among(_)) && filter.column == link.column;
    if request.runtime_filters.iter().any(is_by_keys) {
        return Ok(None);
    }
    let (index, scan) = (summary.decomposable.scan, summary.decomposable.scan_in(summary.driver.program()));
    let bucket_key = scan.bucket_key.filter(|_| places);
    let is_read = |column| column == link.scan_column || bucket_key.is_some_and(|it| it.0 == column);
    let grains =
        (0..scan.columns.len()).map(|column| if is_read(column) { Grain::Exact } else { Grain::Presence });
    let (morsel, grains) = (request.morsel.clone(), Some(grains.collect()));
    let for_keys = Request { index, morsel, runtime_filters: Vec::new(), grains };
    let (mut keys, mut all, mut placed) = (Vec::new(), Span::NONE, bucket_key.map(|_| Vec::new()));
    for open in slices {
        let mut chunks = open(for_keys.clone());
        while let Some(chunk) = chunks.try_next().await? {
            let column = &chunk.columns[link.scan_column];
            placed.take_if(|placed| placed.len() + chunk.rows > PLACED_KEYS_MAX);
            if let Some((placed, (at, buckets))) = placed.as_mut().zip(bucket_key) {
                let hashes = hash::rows(&[chunk.columns[at].to_arrow()], chunk.rows)?;
                let own = hashes.into_iter().map(|each| hash::bucket(each, buckets));
                placed.extend(own.zip(rows::integers(&column.to_arrow())));
            }
            let own = present_integers(column);
            all = all.join(span(&own));
            keys.extend(own.into_iter().take(FILTER_KEYS_MAX - keys.len()));
        }
    }
    let among = KeySet::of(if keys.len() < FILTER_KEYS_MAX { &keys } else { &[] });
    let test = among.map_or(Test::Between(all.integers()), |keys| Test::Among(keys.into()));
    request.runtime_filters.insert(0, RuntimeFilter { column: link.column, test });
    placed.iter_mut().for_each(|placed| placed.sort_unstable());
    Ok(placed.map(Placed))
}

/// Those that are not NULL.
pub fn present_integers(column: &Column) -> Vec<i64> {
    match column {
        Column::Numbers(numbers) if numbers.nulls.is_none() => numbers.values(),
        other => {
            let array = other.to_arrow();
            (0..)
                .zip(rows::integers(&array))
                .filter(|(row, _)| array.is_valid(*row))
                .map(|(_, key)| key)
                .collect()
        }
    }
}

pub fn span(keys: &[i64]) -> Span {
    let (least, greatest) = simd!({
        let (mut least, mut greatest) = (i64::MAX, i64::MIN);
        for key in keys {
            (least, greatest) = (least.min(*key), greatest.max(*key));
        }
        (least, greatest)
    });
    if keys.is_empty() { Span::NONE } else { Span { least: least.into(), greatest: greatest.into() } }
}
