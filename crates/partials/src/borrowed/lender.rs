//! Finds one lender's columns for row groups, checks them against its rows, and makes those that are lacking or stale.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{SystemTime, UNIX_EPOCH};

use berth_columns::{Chunk, Grain, bits};
use berth_exec::{Blocks, Chunks, Loan};
use berth_storage::{Beside, PackedColumn, PackedMask, Part, RowGroup, Span};
use berth_types::{Bucket, ColumnType, Result, RuntimeFilter, Scan, Test};
use bytes::Bytes;
use futures::TryStreamExt;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::lookup::Table;
use super::tally::{Sums, Tallied, Tally};
use crate::driver::{Driver, Slice};
use crate::key::Key;
use crate::rows::Digest;
use crate::spans::read_spans;
use crate::store::{Origin, Record, Store};
use crate::summary::{decode, encode};

/// About the most rows that a hull may have: for each row of the row group's file, and in all.
const HULL_ROWS_FOR_EACH_MAX: u64 = 8;
const HULL_ROWS_MAX: u64 = 1 << 18;
/// So few are put in a table in microseconds.
const HULL_ROWS_ALWAYS: u64 = 2048;
/// What changes with every commit is written to disk no more often. An older record is only found to be stale.
const REWRITTEN_AFTER_S: u64 = 30;
/// A smaller part is soon merged, and its tally soon made again.
const WRITTEN_TALLY_ROWS_MIN: u64 = 2048;
const HELD_BYTES_MAX: usize = 2 << 20;
const ROWS_MADE_IN_A_US: usize = 50;
/// A table reaches this part of a row group's keys beyond them. If keys are in no order, it then serves the next ones too.
const MARGIN: u128 = 32;

type Hull = RangeInclusive<i64>;

pub struct Lender {
    store: Arc<Store>,
    driver: Arc<dyn Driver>,
    loan: Loan,
    /// The keys of the facts. And the lender's, followed by all that it lends.
    fact_keys: Scan,
    rows: Scan,
    /// If it lends nothing, there is one that only says which rows have a partner.
    columns: Vec<Lent>,
    origin: Arc<Origin>,
    buckets: FxHashMap<Bucket, Vec<LenderPart>>,
    /// Of those.
    held_bytes: usize,
    last_table: Option<(Bucket, Span, Table)>,
}

struct Lent {
    kind: Option<ColumnType>,
    tallied: Tallied,
    /// What the keys of its tallies, and of its records, have in common.
    of_tallies: Key,
    of_records: Key,
}

struct LenderPart {
    part: Part,
    /// Of the key that makes the blocks.
    span: Span,
    /// One for each column.
    tallies: Vec<Option<Tally>>,
}

/// One column of one row group.
#[derive(Serialize, Deserialize)]
struct Borrowed {
    hull: Hull,
    /// None if the hull had too many rows to be looked at.
    digest: Option<Digest>,
    written_s: u64,
    /// Which rows have a partner, and their values. None if any has several, or the values are too long.
    joined: Option<(PackedMask, Option<PackedColumn>)>,
}

/// Of these columns of the same table, and of all its rows.
fn plain(scan: &Scan, columns: Vec<usize>) -> Scan {
    let definitions = columns.iter().map(|at| (*at, scan.definitions[at].clone())).collect();
    let (table, buckets) = (scan.table, berth_types::BucketSet::All);
    Scan {
        table,
        replicated: false,
        columns,
        bucket_key: None,
        buckets,
        ranges: Vec::new(),
        definitions,
        view: None,
    }
}

impl Lender {
    /// `lent` are positions in the lender's table.
    pub fn new(
        store: &Arc<Store>,
        driver: &Arc<dyn Driver>,
        loan: &Loan,
        scans @ [facts, own]: [&Scan; 2],
        lent: &[usize],
    ) -> Lender {
        let [fact_keys, keys] =
            [0, 1].map(|side| Vec::from_iter(loan.keys.iter().map(|key| scans[side].columns[key[side]])));
        let purges = |scan: &Scan| driver.purges().iter().find(|own| own.table == scan.table).copied();
        let tables = scans.map(|scan| purges(scan).expect("a run names the purges of all its tables"));
        let fact_keys = plain(facts, fact_keys);
        let column = |column: Option<usize>| {
            let scan = plain(own, keys.iter().copied().chain(column).collect());
            let tallied = Tallied { scan, keys: keys.len(), blocks: loan.blocks, seed: store.seed() };
            let of_tallies = Key::of(&("tally", &tallied, tables[1]));
            let of_records = Key::of(&("borrowed", of_tallies, &fact_keys, &tables));
            Lent { kind: column.map(|at| own.definitions[&at].kind), tallied, of_tallies, of_records }
        };
        Lender {
            store: store.clone(),
            driver: driver.clone(),
            loan: loan.clone(),
            rows: plain(own, [&keys[..], lent].concat()),
            columns: lent
                .iter()
                .copied()
                .map(Some)
                .chain(lent.is_empty().then_some(None))
                .map(column)
                .collect(),
            fact_keys,
            origin: Arc::new(Origin { summary: 0, tables: tables.into() }),
            buckets: FxHashMap::default(),
            held_bytes: 0,
            last_table: None,
        }
    }

    /// Puts its columns beside `groups`. Those that cannot have them go to the `rest`.
    pub async fn lend(
        &mut self,
        groups: Vec<(RowGroup, Beside)>,
        rest: &mut Vec<RowGroup>,
    ) -> Result<Vec<(RowGroup, Beside)>> {
        let names = groups.iter().map(|(group, _)| group.name());
        let keys = Vec::from_iter(
            names.flat_map(|name| self.columns.iter().map(move |it| Key::of(&(it.of_records, name)))),
        );
        let (mut found, mut wide) = (self.store.load(&keys).await?.into_iter().map(decode), Vec::new());
        for ((group, mut beside), keys) in groups.into_iter().zip(keys.chunks(self.columns.len())) {
            let found = found.by_ref().take(keys.len()).collect();
            let all = self.up_to_date(&group, keys, found).await?;
            let Some(all) = all.into_iter().map(|own| own?.joined).collect::<Option<Vec<_>>>() else {
                rest.push(group);
                continue;
            };
            if self.loan.needs_partner {
                beside.require(&all[0].0, group.rows());
            }
            for (kind, column) in
                self.columns.iter().zip(&all).filter_map(|(it, own)| it.kind.zip(own.1.as_ref()))
            {
                beside.push(kind, column, group.rows());
            }
            wide.push((group, beside));
        }
        Ok(wide)
    }

    /// One for each column, as is `found` under `keys`. Any that it gives is right at the query's version.
    async fn up_to_date(
        &mut self,
        group: &RowGroup,
        keys: &[Key],
        mut found: Vec<Option<Borrowed>>,
    ) -> Result<Vec<Option<Borrowed>>> {
        let (bucket, none) = (group.part().replica().bucket, || vec![None]);
        let has_lender = self.driver.contents(self.loan.lender, bucket).is_some();
        let Some(alone) = group.alone().filter(|_| has_lender) else { return Ok(none()) };
        let (mut fact_keys, known) = (None, found.iter().flatten().next().map(|own| own.hull.clone()));
        let hull = match &known {
            Some(hull) => hull.clone(),
            None => self.hull_of(fact_keys.insert(self.read_keys(bucket, &alone).await?)),
        };
        let rows_max = (HULL_ROWS_FOR_EACH_MAX * alone.segment_rows()).clamp(HULL_ROWS_ALWAYS, HULL_ROWS_MAX);
        if self.rows_in(bucket, &hull).await? > rows_max {
            if known.is_none() {
                self.keep(keys[0], Borrowed { hull, digest: None, written_s: 0, joined: None }, group);
            }
            return Ok(none());
        }
        let mut stale = Vec::new();
        for (column, own) in found.iter().enumerate() {
            let digest = Some(self.digest(bucket, column, &hull).await?);
            stale.extend(own.as_ref().is_none_or(|own| own.digest != digest).then_some((column, digest)));
        }
        if stale.is_empty() {
            return Ok(found);
        }
        let fact_keys = match fact_keys {
            Some(keys) => keys,
            None => self.read_keys(bucket, &alone).await?,
        };
        self.load_table(bucket, self.span_of(&fact_keys)).await?;
        let Some((.., table)) = &self.last_table else { return Ok(none()) };
        let partners = table.partners(&fact_keys);
        for (column, digest) in stale {
            let joined = partners.as_deref().and_then(|partners| {
                assert_eq!(partners.len(), group.rows(), "each stored row has been looked up");
                let values = match self.columns[column].kind {
                    Some(kind) => Some(table.column(column, kind == ColumnType::Text, partners)?),
                    None => None,
                };
                Some((PackedMask::new(Some(bits::test(partners, |row| row != 0).into())), values))
            });
            let written_s = found[column].as_ref().map_or(0, |old| old.written_s);
            let new = Borrowed { hull: hull.clone(), digest, written_s, joined };
            found[column] = Some(self.keep(keys[column], new, group));
        }
        self.store.borrowed.made_rows.fetch_add(group.rows() as u64, Relaxed);
        Ok(found)
    }

    fn keep(&self, key: Key, mut new: Borrowed, group: &RowGroup) -> Borrowed {
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs());
        let is_due = now_s.abs_diff(new.written_s) >= REWRITTEN_AFTER_S;
        new.written_s = if is_due { now_s } else { new.written_s };
        self.store_record(key, encode(&new), group.rows(), is_due);
        new
    }

    fn store_record(&self, key: Key, bytes: Bytes, rows: usize, is_written: bool) {
        let record =
            Record { bytes, cost_us: (rows / ROWS_MADE_IN_A_US) as u32, origin: self.origin.clone() };
        if is_written { self.store.put(key, record) } else { _ = self.store.remember(key, record) }
    }

    fn read(&self, scan: &Scan, bucket: Bucket, parts: Vec<Part>, filters: Vec<RuntimeFilter>) -> Chunks {
        let (slice, grains) =
            (Slice::of(parts.into_iter().map(|part| (bucket, part))), vec![Grain::Exact; scan.columns.len()]);
        self.driver.scan(scan, &slice, filters, Some(grains))
    }

    async fn read_keys(&self, bucket: Bucket, group: &Part) -> Result<Vec<Chunk>> {
        self.read(&self.fact_keys, bucket, vec![group.clone()], Vec::new()).try_collect().await
    }

    /// Of the key that makes the blocks. It may be wider than it need be.
    fn span_of(&self, keys: &[Chunk]) -> Span {
        let Some(Blocks { key, .. }) = self.loan.blocks else { return Span::ALL };
        let each = keys.iter().map(|chunk| chunk.columns[key].to_numbers().expect("blocks are of integers"));
        each.map(|own| Span { least: own.least.into(), greatest: own.greatest.into() })
            .fold(Span::NONE, Span::join)
    }

    fn hull_of(&self, keys: &[Chunk]) -> Hull {
        let (least, greatest) = self.span_of(keys).integers().into_inner();
        self.loan.blocks.map_or(0..=0, |Blocks { shift, .. }| least >> shift..=greatest >> shift)
    }

    /// Of the keys in `hull`.
    fn span(&self, hull: &Hull) -> Span {
        let Some(Blocks { shift, .. }) = self.loan.blocks else { return Span::ALL };
        Span {
            least: i128::from(*hull.start()) << shift,
            greatest: ((i128::from(*hull.end()) + 1) << shift) - 1,
        }
    }

    /// About how many the lender has there. It lists the bucket's parts, which the other steps then rely on.
    async fn rows_in(&mut self, bucket: Bucket, hull: &Hull) -> Result<u64> {
        if self.held_bytes > HELD_BYTES_MAX {
            (self.buckets, self.held_bytes) = Default::default();
        }
        if !self.buckets.contains_key(&bucket) {
            let contents = self.driver.contents(self.loan.lender, bucket).expect("it has been checked");
            let parts = Vec::from_iter(contents.for_scans().parts().filter(|it| it.live_rows() > 0).cloned());
            let spans = match self.loan.blocks {
                Some(Blocks { key, .. }) => {
                    read_spans(&self.store, &self.origin, &parts, self.rows.columns[key]).await?
                }
                None => vec![Span::ALL; parts.len()],
            };
            self.held_bytes += parts.len() * size_of::<LenderPart>();
            let listed = |(part, span)| LenderPart { part, span, tallies: vec![None; self.columns.len()] };
            self.buckets.insert(bucket, parts.into_iter().zip(spans).map(listed).collect());
        }
        let wanted = self.span(hull);
        let rows = |LenderPart { part, span, .. }: &LenderPart| {
            let both =
                Span { least: span.least.max(wanted.least), greatest: span.greatest.min(wanted.greatest) };
            let share = if *span == Span::ALL {
                1.0
            } else {
                (both.width() as f64 + 1.0) / (span.width() as f64 + 1.0)
            };
            (part.live_rows() as f64 * share) as u64
        };
        Ok(self.buckets[&bucket].iter().filter(|own| own.span.overlaps(&wanted)).map(rows).sum())
    }

    async fn digest(&mut self, bucket: Bucket, column: usize, hull: &Hull) -> Result<Digest> {
        let (wanted, mut sum) = (self.span(hull), Digest::default());
        let mut parts = self.buckets.remove(&bucket).expect("they have been listed");
        for LenderPart { part, tallies, .. } in parts.iter_mut().filter(|own| own.span.overlaps(&wanted)) {
            if tallies[column].is_none() {
                self.held_bytes += tallies[column].insert(self.tally(bucket, part, column).await?).0.len();
            }
            sum += tallies[column].as_ref().expect("it has been found").digest(hull);
        }
        self.buckets.insert(bucket, parts);
        Ok(sum)
    }

    /// It reads only the rows that have been deleted since the kept one was made, or that are not deleted at this version.
    async fn tally(&self, bucket: Bucket, part: &Part, column: usize) -> Result<Tally> {
        let (Lent { tallied, of_tallies, .. }, name) = (&self.columns[column], part.name());
        let (key, is_written) =
            (Key::of(&(of_tallies, bucket, name.stored)), part.stored_rows() >= WRITTEN_TALLY_ROWS_MIN);
        let old = match is_written {
            true => self.store.load(&[key]).await?.pop().flatten().map(Tally),
            false => self.store.in_memory(key).map(Tally),
        };
        if let Some(same) = old.as_ref().filter(|old| old.deleted_digest() == name.deleted) {
            return Ok(same.clone());
        }
        let (replicas, own) = (self.driver.replicas().clone(), part.clone());
        let deleted = move || replicas.deleted_rows(&own, own.row_range());
        let deleted = if part.has_stored_deletes() {
            self.store.blocking(move |_| deleted()).await??
        } else {
            deleted()?
        };
        let (mut sums, changes) = match old.as_ref().and_then(Tally::opened) {
            Some((sums, before)) => {
                let changes = [(&before - &deleted, true), (&deleted - before, false)].into_iter();
                let changes =
                    changes.filter(|(rows, _)| !rows.is_empty()).map(|(rows, adds)| (part.only(rows), adds));
                (sums, changes.collect())
            }
            None => (Sums::default(), vec![(vec![part.clone()], true)]),
        };
        for (parts, adds) in changes {
            let rows = self.read(&tallied.scan, bucket, parts, Vec::new());
            sums.change(rows, tallied, adds).await?;
        }
        let new = Tally::new(sums, &deleted, name.deleted);
        self.store_record(key, new.0.clone(), part.stored_rows() as usize, is_written && old.is_none());
        Ok(new)
    }

    /// Makes the last table one that has all the rows in `span`, or none if they do not fit.
    async fn load_table(&mut self, bucket: Bucket, span: Span) -> Result<()> {
        self.last_table.take_if(|(own, known, _)| *own != bucket || known.join(span) != *known);
        if self.last_table.is_some() {
            return Ok(());
        }
        let margin = (span.width() / MARGIN) as i128;
        let span =
            Span { least: span.least.saturating_sub(margin), greatest: span.greatest.saturating_add(margin) };
        let parts =
            self.buckets[&bucket].iter().filter(|own| own.span.overlaps(&span)).map(|own| own.part.clone());
        let within = |Blocks { key, .. }| RuntimeFilter { column: key, test: Test::Between(span.integers()) };
        let chunks =
            self.read(&self.rows, bucket, parts.collect(), Vec::from_iter(self.loan.blocks.map(within)));
        let shape = (self.loan.keys.len(), self.rows.columns.len());
        let table = Table::of(chunks, shape, 2 * HULL_ROWS_MAX as usize, self.driver.reserve()).await?;
        self.last_table = table.map(|table| (bucket, span, table));
        Ok(())
    }
}
