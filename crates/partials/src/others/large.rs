//! Large inputs, such as orders under their lines. A unit *meets* only the rows in its own range of the linked keys.
//!
//! Those in *firm* files, which seals leave alone, are named by the files. The others are *loose*: a feed's late rows,
//! which keep moving from one part to the next. They are named by their values, as one piece.

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_columns::{Chunk, Column, Grain};
use berth_exec::{Open, Request, Reservation};
use berth_storage::{Part, Span};
use berth_types::{Bucket, ColumnRange, Input, JoinLink, KeySet, Result, RuntimeFilter, Scan, Test};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::{Changed, small};
use crate::deletions::{Basis, Since};
use crate::driver::Slice;
use crate::key::Key;
use crate::rows::{self, Digest};
use crate::spans::{read_spans, scattered};
use crate::summary::{Summary, decode, encode};
use crate::units::Unit;

/// Of all units together.
const LOOSE_ROWS_MAX: u64 = 1 << 20;
/// With more, a unit cannot be corrected once any of them has changed, since each change would write them all again.
const KEPT_ROWS_MAX: usize = 2048;
const ALL_OVER_NARROW: u128 = 8;
/// With more, an input is narrowed only to their range.
const FILTER_KEYS_MAX: usize = 1 << 18;

/// One for each link.
type Spans = Vec<Span>;

pub struct Large {
    pub input: usize,
    pub links: Vec<JoinLink>,
    parts: OnceCell<Parts>,
}

pub struct Parts {
    pub firm: Vec<((Bucket, Part), Spans)>,
    pub loose: Vec<(Bucket, Part)>,
}

/// What one unit meets of it.
pub struct Met {
    pub name: Name,
    pub firm: Vec<(Bucket, Part)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Name {
    /// Of the unit's keys.
    pub hull: Spans,
    firm: Basis,
    loose: Digest,
    /// Where the loose rows are kept.
    pub piece: Key,
}

impl Large {
    pub fn new(input: usize, links: Vec<JoinLink>) -> Large {
        Large { input, links, parts: OnceCell::new() }
    }

    /// One for each of a team's `units`. `None` if the loose rows are too many.
    pub async fn met_by(&self, summary: &Arc<Summary>, units: &[Unit]) -> Result<Option<Vec<Met>>> {
        let (Parts { firm, loose }, mut hulls) = (self.parts(summary).await?, Vec::new());
        for unit in units {
            hulls.push(self.hull_of(summary, unit).await?);
        }
        let (described, is_partitioned) =
            (summary.described(self.input), summary.input(self.input).is_partitioned());
        let is_own =
            |(bucket, _): &(Bucket, Part)| !is_partitioned || units[0].team.binary_search(bucket).is_ok();
        let loose = loose.iter().filter(|part| is_own(part)).cloned().collect();
        let Some(digests) = self.loose_digests(summary, loose, &hulls).await? else { return Ok(None) };
        let met = |(hull, loose): (Spans, Digest)| {
            let meets = |(part, spans): &&((Bucket, Part), Spans)| {
                spans.iter().zip(&hull).all(|(a, b)| a.overlaps(b)) && is_own(part)
            };
            let firm = Vec::from_iter(firm.iter().filter(meets).map(|(part, _)| part.clone()));
            Met {
                name: Name { hull, firm: Basis::of(&firm), loose, piece: small::name(described, loose) },
                firm,
            }
        };
        Ok(Some(hulls.into_iter().zip(digests).map(met).collect()))
    }

    /// Of the rows of `parts` in each of `hulls`, which it keeps if they are few. The tiles of a page mostly ask for the same.
    async fn loose_digests(
        &self,
        summary: &Summary,
        parts: Vec<(Bucket, Part)>,
        hulls: &[Spans],
    ) -> Result<Option<Vec<Digest>>> {
        let (described, names) =
            (summary.described(self.input), parts.iter().map(|(bucket, part)| (bucket, part.name())));
        let key = Key::of(&("loose", described, self.columns(), Vec::from_iter(names), hulls));
        if let Some(digests) = decode(summary.store.in_memory(key)) {
            return Ok(Some(digests));
        }
        let chunks = summary.scan(self.input, &Slice::of(parts), self.filters(&self.hull(hulls)));
        let mut memory = summary.driver.reserve();
        let Some(loose) = rows::collect(chunks, LOOSE_ROWS_MAX, &mut memory, Ok).await? else {
            return Ok(None);
        };
        let loose = rows::concat(&loose)?;
        let (each, keys, mut digests) =
            (rows::digests(&loose, summary.store.seed())?, self.keys(&loose), Vec::new());
        for own in hulls.iter().map(|hull| keys.within(hull)) {
            let digest: Digest = own.iter().map(|row| each[*row as usize]).sum();
            if own.len() <= KEPT_ROWS_MAX {
                small::keep(summary, self.input, small::name(described, digest), || rows::take(&loose, own))?;
            }
            digests.push(digest);
        }
        summary.store.remember(key, summary.support(&digests));
        Ok(Some(digests))
    }

    /// How what a unit meets differs from `old`. The outer `None` if that cannot be told, and the inner if it does not.
    pub async fn changed(
        &self,
        summary: &Arc<Summary>,
        old: &Name,
        Met { name, firm }: &Met,
        memory: &mut Reservation,
    ) -> Result<Option<Option<Changed>>> {
        let as_same = Key::of(&("same", self.columns(), old, name));
        if old == name || summary.store.in_memory(as_same).is_some() {
            return Ok(Some(None));
        }
        let Some(gone_rows) = name.firm.rows_since(&old.firm).filter(|_| old.hull == name.hull) else {
            return Ok(None);
        };
        let Some(since) = Since::of(summary, self.input, firm, &old.firm).await? else { return Ok(None) };
        let gone = summary.scan(self.input, &Slice::of(since.gone(firm)), Vec::new());
        let within = |batch: RecordBatch| rows::take(&batch, self.keys(&batch).within(&name.hull));
        let Some(gone) = rows::collect(gone, gone_rows, memory, within).await? else { return Ok(None) };
        // A row that has been updated in other columns has only moved, from a firm file to the loose rows.
        if old.loose + rows::digest(&gone, summary.store.seed())? == name.loose {
            summary.store.remember(as_same, summary.support(&()));
            return Ok(Some(None));
        }
        let Some(mut old_pieces) = small::load(summary, &[old.piece, name.piece], memory).await? else {
            return Ok(None);
        };
        let loose = old_pieces.pop().expect("two were asked for");
        let former = rows::concat(&[gone, old_pieces.clone()].concat())?;
        let rows = rows::differing([&former, &loose])?;
        let changed = Changed::new(self.input, &self.links, rows, old_pieces, Slice::of(since.before(firm)));
        Ok(changed.map(|changed| Some(Changed { former: Some(former), ..changed })))
    }

    pub async fn parts(&self, summary: &Arc<Summary>) -> Result<&Parts> {
        self.parts.get_or_try_init(|| self.sort_parts(summary)).await
    }

    async fn sort_parts(&self, summary: &Arc<Summary>) -> Result<Parts> {
        let Input::Scan(scan) = summary.input(self.input) else { unreachable!("a large input is a scan") };
        let mut parts = Vec::new();
        for &bucket in if scan.replicated { &[0] } else { &summary.buckets[..] } {
            let own =
                summary.driver.contents(self.input, bucket).into_iter().flat_map(|it| it.for_scans().parts());
            parts.extend(own.filter(|part| part.may_match(scan)).map(|part| (bucket, part.clone())));
        }
        let (sizeable, mut loose): (Vec<_>, Vec<_>) =
            parts.into_iter().partition(|(_, part)| self.links.is_empty() || !summary.rules.is_tail(part));
        let spans = spans(
            summary,
            self.input,
            &sizeable,
            self.links.iter().map(|it| scan.columns[it.column]).collect(),
        )
        .await?;
        let (sizeable, mut firm) = (Vec::from_iter(sizeable.into_iter().zip(spans)), Vec::new());
        for bucket in sizeable.chunk_by(|a, b| a.0.0 == b.0.0) {
            let (is_lasting, all) =
                (summary.rules.is_lasting, self.hull(bucket.iter().map(|(_, spans)| spans)));
            let by_link = |link: usize| {
                scattered(&Vec::from_iter(
                    bucket.iter().map(|((_, part), spans)| (spans[link], is_lasting(part))),
                ))
            };
            let by_link = Vec::from_iter((0..self.links.len()).map(by_link));
            for (at, own @ (part, spans)) in bucket.iter().enumerate() {
                // When such a part is replaced, few units notice.
                let is_narrow =
                    spans.iter().zip(&all).any(|(own, all)| own.width() < all.width() / ALL_OVER_NARROW);
                match (is_lasting(&part.1) || is_narrow || spans.is_empty())
                    && by_link.iter().all(|is_scattered| !is_scattered[at])
                {
                    true => firm.push(own.clone()),
                    false => loose.push(part.clone()),
                }
            }
        }
        firm.sort_by_cached_key(|((bucket, part), _)| (*bucket, part.stored_name()));
        Ok(Parts { firm, loose })
    }

    /// Of a unit's keys.
    async fn hull_of(&self, summary: &Arc<Summary>, unit: &Unit) -> Result<Spans> {
        let (index, scan) =
            (summary.decomposable.scan, summary.decomposable.scan_in(summary.driver.program()));
        if let Some((key, range)) = summary.decomposable.key.zip(unit.period.as_ref()) {
            let span =
                |link: &JoinLink| if link.scan_column == key { Span::around(range) } else { Span::ALL };
            return Ok(self.links.iter().map(span).collect());
        }
        let columns = Vec::from_iter(self.links.iter().map(|link| scan.columns[link.scan_column]));
        let Some(period) = unit.whole_period.as_ref().filter(|_| !columns.is_empty()) else {
            return Ok(self.hull(&spans(summary, index, &unit.parts, columns).await?));
        };
        stored_hull(summary, &unit.parts, period, columns).await
    }

    fn hull<'a>(&self, all: impl IntoIterator<Item = &'a Spans>) -> Spans {
        let mut hull = vec![Span::NONE; self.links.len()];
        for spans in all {
            hull.iter_mut().zip(spans).for_each(|(hull, own)| *hull = hull.join(*own));
        }
        hull
    }

    pub fn filters(&self, spans: &Spans) -> Vec<RuntimeFilter> {
        let each = self.links.iter().zip(spans);
        each.map(|(link, span)| RuntimeFilter { column: link.column, test: Test::Between(span.integers()) })
            .collect()
    }

    fn columns(&self) -> Vec<usize> {
        self.links.iter().map(|link| link.column).collect()
    }

    fn keys(&self, batch: &RecordBatch) -> Keys {
        let columns = || self.links.iter().filter_map(|link| batch.columns().get(link.column));
        let has_keys = |row: &u32| columns().all(|column| column.is_valid(*row as usize));
        Keys {
            rows: (0..batch.num_rows() as u32).filter(has_keys).collect(),
            by_link: columns().map(|it| rows::integers(it)).collect(),
        }
    }
}

/// The spans of `columns` in the rows of the scan's `parts` that are within `period`, deleted or not. Finding them reads
/// those rows, so they are kept, in a form that serves every summary.
pub async fn stored_hull(
    summary: &Summary,
    parts: &[(Bucket, Part)],
    period: &ColumnRange,
    columns: Vec<usize>,
) -> Result<Spans> {
    let (index, scan) = (summary.decomposable.scan, summary.decomposable.scan_in(summary.driver.program()));
    let mut definitions = scan.definitions.clone();
    definitions.retain(|column, _| *column == period.column || columns.contains(column));
    let key = Key::of(&("hull", scan.table, &columns, period, &definitions, Basis::files(parts)));
    if let Some(hull) = decode(summary.store.load(&[key]).await?.pop().flatten()) {
        return Ok(hull);
    }
    let stored = parts.iter().map(|(bucket, part)| (*bucket, part.with_deleted(Default::default())));
    let (stored, mut hull) = (Slice::of(stored), Vec::new());
    for column in columns {
        let scan =
            Scan { columns: vec![column], ranges: vec![period.clone()], bucket_key: None, ..scan.clone() };
        let chunks = summary.driver.scan(&scan, &stored, Vec::new(), Some(vec![Grain::Exact]));
        let with = async |all: Span, chunk: Chunk| Ok(all.join(span(&integers(&chunk.columns[0]))));
        hull.push(chunks.try_fold(Span::NONE, with).await?);
    }
    summary.store.put(key, summary.shared(index, encode(&hull)));
    Ok(hull)
}

/// The linked columns of a batch.
struct Keys {
    /// Those that have no NULL there.
    rows: Vec<u32>,
    by_link: Vec<Vec<i64>>,
}

impl Keys {
    fn within(&self, spans: &Spans) -> Vec<u32> {
        let mut rows = self.rows.clone();
        // The later columns of a key tell more rows apart.
        for (keys, wanted) in self.by_link.iter().zip(spans.iter().map(Span::integers)).rev() {
            rows.retain(|row| wanted.contains(&keys[*row as usize]));
        }
        rows
    }
}

/// Adds filters to a request for an input with these `links`, so that it gives little more than `slices` of the scan have keys for.
/// Otherwise a join would build a table of all its rows, however few are to be looked up.
pub async fn narrow(
    summary: &Summary,
    links: &[JoinLink],
    request: &mut Request,
    slices: &[Arc<Open>],
) -> Result<()> {
    let scan = summary.decomposable.scan_in(summary.driver.program());
    // The key that the tables are bucketed by tells the fewest rows apart.
    let link = links.iter().min_by_key(|link| scan.bucket_key.is_some_and(|it| it.0 == link.scan_column));
    let is_narrowed = request.runtime_filters.iter().any(|filter| {
        matches!(filter.test, Test::Among(_)) && link.is_some_and(|link| link.column == filter.column)
    });
    let Some(link) = link.filter(|_| !is_narrowed) else { return Ok(()) };
    let (mut keys, mut all) = (Vec::new(), Span::NONE);
    for open in slices {
        let (index, morsel, grains) =
            (summary.decomposable.scan, request.morsel.clone(), Some(only(summary, link.scan_column)));
        let mut chunks =
            open(Request { index, morsel, runtime_filters: Vec::new(), grains, borrowing: None });
        while let Some(chunk) = chunks.try_next().await? {
            let own = integers(&chunk.columns[link.scan_column]);
            all = all.join(span(&own));
            keys.extend(own.into_iter().take(FILTER_KEYS_MAX - keys.len()));
        }
    }
    let among = KeySet::of(if keys.len() < FILTER_KEYS_MAX { &keys } else { &[] });
    let test = among.map_or(Test::Between(all.integers()), |keys| Test::Among(keys.into()));
    request.runtime_filters.insert(0, RuntimeFilter { column: link.column, test });
    Ok(())
}

/// For reading just one column of the scan.
fn only(summary: &Summary, wanted: usize) -> Vec<Grain> {
    let all = 0..summary.decomposable.scan_in(summary.driver.program()).columns.len();
    all.map(|column| if column == wanted { Grain::Exact } else { Grain::Presence }).collect()
}

/// Those that are not NULL.
fn integers(column: &Column) -> Vec<i64> {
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

fn span(keys: &[i64]) -> Span {
    let ends = keys.iter().copied().min().zip(keys.iter().copied().max());
    ends.map_or(Span::NONE, |(least, greatest)| Span { least: least.into(), greatest: greatest.into() })
}

/// Those of each part in `columns` of its table.
async fn spans(
    summary: &Summary,
    input: usize,
    parts: &[(Bucket, Part)],
    columns: Vec<usize>,
) -> Result<Vec<Spans>> {
    let (mut all, origin) = (vec![Vec::new(); parts.len()], summary.origin_of(input));
    for column in columns {
        let spans = read_spans(&summary.store, &origin, parts.iter().map(|(_, part)| part), column).await?;
        all.iter_mut().zip(spans).for_each(|(own, span)| own.push(span));
    }
    Ok(all)
}
