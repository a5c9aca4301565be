//! Large inputs, such as orders under their lines. A unit *meets* only the rows in its own range of one linked key.
//!
//! Those in *firm* files, which seals leave alone, are named by the files. The others are *loose*: a feed's late rows,
//! which keep moving from one part to the next. They are named by their values, as one piece.

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_columns::{Chunk, Grain};
use berth_exec::Reservation;
use berth_storage::Span;
use berth_types::{ColumnRange, Input, JoinLink, Result, RuntimeFilter, Scan, Test};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::by_hull::ByHull;
use super::changed::Changed;
use super::narrowing::{main_link, present_integers, span};
use super::small;
use crate::deletions::{Basis, Since};
use crate::driver::Slice;
use crate::file::{By, File};
use crate::key::Key;
use crate::rows::{self, Digest};
use crate::spans::read_spans;
use crate::summary::{Summary, decode, encode};
use crate::units::Unit;

/// Of all units together.
const LOOSE_ROWS_MAX: u64 = 1 << 20;
/// More do not go to disk, since each change would write them all again.
const WRITTEN_ROWS_MAX: usize = 2048;
/// And they are kept only if a unit has so many times as many. Otherwise it cannot be corrected once any has changed.
const UNIT_OVER_LOOSE_MIN: u64 = 12;

pub struct Large {
    pub input: usize,
    pub links: Vec<JoinLink>,
    /// The one that hulls are of. Without one, a unit meets all rows, and all files count as firm.
    link: Option<JoinLink>,
    files: OnceCell<Files>,
}

pub struct Files {
    pub firm: Vec<File>,
    pub loose: Vec<File>,
}

/// What one unit meets of it.
pub struct Met {
    pub name: Name,
    pub firm: Vec<File>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Name {
    /// Of the unit's keys.
    pub hull: Span,
    firm: Basis,
    loose: Digest,
    /// Where the loose rows are kept.
    pub piece: Key,
}

impl Large {
    pub fn new(summary: &Summary, input: usize, links: Vec<JoinLink>) -> Large {
        Large { input, link: main_link(summary, &links), links, files: OnceCell::new() }
    }

    /// One for each of a team's `units`. `None` if the loose rows are too many.
    pub async fn met_by(&self, summary: &Arc<Summary>, units: &[Unit]) -> Result<Option<Vec<Met>>> {
        let (Files { firm, loose }, mut hulls) = (self.files(summary).await?, Vec::new());
        for unit in units {
            hulls.push(self.hull_of(summary, unit).await?);
        }
        let (described, is_partitioned) =
            (summary.described(self.input), summary.input(self.input).is_partitioned());
        let is_own = |file: &&File| !is_partitioned || units[0].team.binary_search(&file.bucket).is_ok();
        let loose = Vec::from_iter(loose.iter().filter(is_own).copied());
        let Some(digests) = self.loose_digests(summary, &loose, &hulls, units).await? else {
            return Ok(None);
        };
        let all = joined(&hulls);
        let near = Vec::from_iter(firm.iter().filter(|file| self.meets(file, &all)).filter(is_own));
        let met = |(hull, loose): (Span, Digest)| {
            let firm = Vec::from_iter(near.iter().filter(|file| self.meets(file, &hull)).map(|file| **file));
            Met {
                name: Name { hull, firm: Basis::of(&firm), loose, piece: small::name(described, loose) },
                firm,
            }
        };
        Ok(Some(hulls.into_iter().zip(digests).map(met).collect()))
    }

    fn meets(&self, file: &File, hull: &Span) -> bool {
        self.link.is_none() || file.span.overlaps(hull)
    }

    /// Of the rows of `files` in each of `hulls`, which it keeps if they are few. The tiles of a page mostly ask for the same.
    async fn loose_digests(
        &self,
        summary: &Summary,
        files: &[File],
        hulls: &[Span],
        units: &[Unit],
    ) -> Result<Option<Vec<Digest>>> {
        let Some(link) = self.link.filter(|_| !files.is_empty()) else {
            return self.keep_no_rows(summary).map(|()| Some(vec![Digest::default(); hulls.len()]));
        };
        let (described, Basis { files: stored, deleted, .. }) =
            (summary.described(self.input), Basis::of(files));
        let key = Key::of(&("loose", described, link.column, stored, deleted, hulls));
        if let Some(digests) = decode(summary.store.in_memory(key)) {
            return Ok(Some(digests));
        }
        let chunks =
            summary.scan(self.input, &summary.slice(self.input, files), self.filters(&joined(hulls)));
        let mut memory = summary.driver.reserve();
        let Some(loose) = rows::collect(chunks, LOOSE_ROWS_MAX, &mut memory, Ok).await? else {
            return Ok(None);
        };
        let loose = rows::concat(&loose)?;
        let (each, mut digests) = (rows::digests(&loose, summary.store.seed())?, Vec::new());
        let by_hull = ByHull::new(loose.columns().get(link.column), hulls);
        for (own, unit) in hulls.iter().map(|hull| by_hull.rows(hull)).zip(units) {
            let digest: Digest = own.iter().map(|row| each[*row as usize]).sum();
            let (name, piece) = (small::name(described, digest), || rows::take(&loose, own.to_vec()));
            if own.len() <= WRITTEN_ROWS_MAX {
                small::keep(summary, self.input, name, piece)?;
            } else if own.len() as u64 * UNIT_OVER_LOOSE_MIN <= unit.rows
                && summary.store.in_memory(name).is_none()
            {
                summary.store.remember(name, summary.shared(self.input, small::encode(&piece()?)?));
            }
            digests.push(digest);
        }
        summary.store.remember(key, summary.support(&digests));
        Ok(Some(digests))
    }

    fn keep_no_rows(&self, summary: &Summary) -> Result<()> {
        let name = small::name(summary.described(self.input), Digest::default());
        small::keep(summary, self.input, name, || rows::concat(&[])).map(drop)
    }

    /// How what a unit meets differs from `old`. The outer `None` if that cannot be told, and the inner if it does not.
    pub async fn changed(
        &self,
        summary: &Arc<Summary>,
        old: &Name,
        Met { name, firm }: &Met,
        memory: &mut Reservation,
    ) -> Result<Option<Option<Changed>>> {
        if old == name {
            return Ok(Some(None));
        }
        let brief = |name: &Name| (name.hull, name.firm.files, name.firm.deleted, name.piece);
        let as_same = Key::of(&("same", self.link.map(|link| link.column), brief(old), brief(name)));
        if summary.store.in_memory(as_same).is_some() {
            return Ok(Some(None));
        }
        let Some(gone_rows) = name.firm.rows_since(&old.firm).filter(|_| old.hull == name.hull) else {
            return Ok(None);
        };
        let Some(since) = Since::of(summary, self.input, firm, &old.firm).await? else { return Ok(None) };
        let gone = summary.scan(self.input, &since.gone(summary, firm), Vec::new());
        let in_hull = |batch: RecordBatch| match self.link {
            Some(link) => {
                let by_hull = ByHull::new(Some(batch.column(link.column)), &[name.hull]);
                rows::take(&batch, by_hull.rows(&name.hull).to_vec())
            }
            None => Ok(batch),
        };
        let Some(gone) = rows::collect(gone, gone_rows, memory, in_hull).await? else { return Ok(None) };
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
        let changed = Changed::new(self.input, &self.links, rows, old_pieces, since.before(summary, firm));
        Ok(changed.map(|changed| Some(Changed { former: Some(former), ..changed })))
    }

    pub async fn files(&self, summary: &Summary) -> Result<&Files> {
        self.files.get_or_try_init(|| self.sort_files(summary)).await
    }

    async fn sort_files(&self, summary: &Summary) -> Result<Files> {
        let Input::Scan(scan) = summary.input(self.input) else { unreachable!("a large input is a scan") };
        let by = self.link.map_or(By::Known(None), |link| By::Key(scan.columns[link.column]));
        let buckets = if scan.replicated { &[0] } else { &summary.buckets[..] };
        let shelves = summary.shelves(self.input, buckets, by).await?;
        let is_read =
            |file: &&File| scan.ranges.is_empty() || summary.whole_part(self.input, file).may_match(scan);
        // When a narrow file is replaced, few units notice.
        let is_firm = |file: &File| {
            self.link.is_none() || !file.is_tail && !file.is_scattered && (file.is_lasting || file.is_narrow)
        };
        let (firm, loose) =
            shelves.iter().flat_map(|shelf| &shelf.files).filter(is_read).partition(|it| is_firm(it));
        Ok(Files { firm, loose })
    }

    /// Of a unit's keys.
    async fn hull_of(&self, summary: &Arc<Summary>, unit: &Unit) -> Result<Span> {
        let scan = summary.decomposable.scan_in(summary.driver.program());
        let Some(JoinLink { scan_column, .. }) = self.link else { return Ok(Span::ALL) };
        if let Some((key, range)) = summary.decomposable.key.zip(unit.period.as_ref()) {
            return Ok(if scan_column == key { Span::around(range) } else { Span::ALL });
        }
        let column = scan.columns[scan_column];
        match &unit.whole_period {
            Some(period) => stored_hull(summary, &unit.files, period, column).await,
            None => whole_hull(summary, &unit.files, column).await,
        }
    }

    pub fn filters(&self, hull: &Span) -> Vec<RuntimeFilter> {
        let filter =
            |link: JoinLink| RuntimeFilter { column: link.column, test: Test::Between(hull.integers()) };
        Vec::from_iter(self.link.map(filter))
    }
}

fn joined(spans: &[Span]) -> Span {
    spans.iter().copied().fold(Span::NONE, Span::join)
}

/// The span of a `column` of integers in the scan's `files`.
async fn whole_hull(summary: &Summary, files: &[File], column: usize) -> Result<Span> {
    let index = summary.decomposable.scan;
    let parts = Vec::from_iter(files.iter().map(|file| summary.whole_part(index, file)));
    Ok(joined(&read_spans(&summary.store, &summary.origin_of(index), parts, column).await?))
}

/// The span of `column` in the rows of the scan's `files` that are within `period`, deleted or not. Their spans are of its column.
/// Finding it reads the files that the period cuts, so it is kept, in a form that serves every summary.
pub async fn stored_hull(
    summary: &Summary,
    files: &[File],
    period: &ColumnRange,
    column: usize,
) -> Result<Span> {
    let (index, scan) = (summary.decomposable.scan, summary.decomposable.scan_in(summary.driver.program()));
    let definitions = [column, period.column].map(|column| &scan.definitions[&column]);
    let key = Key::of(&("hull", column, period, definitions, Basis::files(files)));
    if let Some(hull) = decode(summary.store.load(&[key]).await?.pop().flatten()) {
        return Ok(hull);
    }
    let (wanted, has_zones) = (Span::around(period), definitions[0].kind.arrow().is_integer());
    let is_whole = |file: &File| has_zones && file.section.is_none() && wanted.join(file.span) == wanted;
    let (whole, cut): (Vec<File>, Vec<File>) = files.iter().copied().partition(is_whole);
    let stored =
        cut.iter().map(|file| (file.bucket, summary.part(index, file).with_deleted(Default::default())));
    let scan = Scan { columns: vec![column], ranges: vec![period.clone()], bucket_key: None, ..scan.clone() };
    let chunks = summary.driver.scan(&scan, &Slice::of(stored), Vec::new(), Some(vec![Grain::Exact]));
    let with = async |all: Span, chunk: Chunk| Ok(all.join(span(&present_integers(&chunk.columns[0]))));
    let hull = chunks.try_fold(whole_hull(summary, &whole, column).await?, with).await?;
    summary.store.put(key, summary.shared(index, encode(&hull)));
    Ok(hull)
}
