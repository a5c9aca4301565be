//! Reads many buckets into few batches.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use berth_plan::{Error, Result, Scan};

use crate::cache::Wanted;
use crate::decoded::Decoded;
use crate::gather::Gather;
use crate::segment::Shape;
use crate::stored::Segment;
use crate::zone::Zone;
use crate::{Contents, Store};

const BATCH_ROWS: usize = 8192;
/// A batch of long strings ends early.
const BATCH_TEXT_BYTES: usize = 8 << 20;

/// The rows of some buckets, in no order. After an error it yields nothing more.
pub struct Scanner {
    store: Arc<Store>,
    contents: Vec<Contents>,
    /// The next part of the top layer of the last of `contents`, and its next row group.
    part: usize,
    group: usize,
    /// None if there are no rows.
    reader: Option<Reader>,
}

/// What to read of each row group, and the rows gathered so far.
struct Reader {
    shape: Arc<Shape>,
    schema: SchemaRef,
    columns: Vec<usize>,
    wanted: Wanted,
    /// The first column that segments are sorted by, if the scan restricts it.
    search: Option<(usize, Zone)>,
    zones: Vec<(usize, Zone)>,
    batch_rows: usize,
    gathers: Vec<Gather>,
    gathered_rows: usize,
    ready: VecDeque<Result<RecordBatch>>,
}

impl Store {
    pub fn scan(self: &Arc<Self>, mut contents: Vec<Contents>, scan: &Scan) -> Scanner {
        let shape = contents.iter().flat_map(Contents::segments).next().map(|segment| segment.shape.clone());
        let rows = contents.iter().take(64).map(Contents::rows).sum::<u64>() as usize;
        contents.reverse();
        let reader = shape.map(|shape| Reader::new(shape, scan, rows));
        Scanner { store: self.clone(), contents, part: 0, group: 0, reader }
    }
}

impl Iterator for Scanner {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        let reader = self.reader.as_mut()?;
        while reader.ready.is_empty() {
            let Some(contents) = self.contents.last_mut() else {
                reader.flush();
                break;
            };
            let Some(layer) = contents.top() else {
                self.contents.pop();
                continue;
            };
            let Some(part) = layer.parts.get(self.part) else {
                (*contents, self.part) = (layer.below.clone(), 0);
                continue;
            };
            let skipped = reader.search.is_some_and(|(_, zone)| !zone.overlaps(&part.sort_zone));
            if skipped || self.group == part.segment.groups.len() {
                (self.part, self.group) = (self.part + 1, 0);
                continue;
            }
            if let Err(error) = reader.read(&self.store, &part.segment, self.group) {
                self.store.quarantine(&part.segment, &error);
                self.reader = None;
                return Some(Err(error));
            }
            self.group += 1;
        }
        reader.ready.pop_front()
    }
}

impl Reader {
    fn new(shape: Arc<Shape>, scan: &Scan, rows_hint: usize) -> Reader {
        let (mut search, mut zones) = (None::<(usize, Zone)>, Vec::new());
        for range in scan.ranges.iter().filter(|range| Zone::ranks(shape.kinds[range.column])) {
            let zone = Zone::around(range);
            if shape.sort_by.first() == Some(&range.column) {
                search = Some((range.column, search.map_or(zone, |(_, other)| zone.meet(other))));
            }
            zones.push((range.column, zone));
        }
        Reader {
            schema: shape.schema_of(scan.columns.iter().copied()),
            columns: scan.columns.clone(),
            wanted: Wanted::new(scan.columns.iter().copied().chain(search.map(|(column, _)| column))),
            shape,
            search,
            zones,
            batch_rows: rows_hint.min(BATCH_ROWS),
            gathers: Vec::new(),
            gathered_rows: 0,
            ready: VecDeque::new(),
        }
    }

    fn read(&mut self, store: &Store, segment: &Arc<Segment>, index: usize) -> Result<()> {
        let group = &segment.groups[index];
        if !self.zones.iter().all(|(column, zone)| zone.overlaps(&group.columns[*column].0)) {
            return Ok(());
        }
        let wanted = std::mem::take(&mut self.wanted);
        let outcome = store.cache.with(segment, index, &wanted, |columns| {
            let rows = match &self.search {
                Some((column, zone)) => decoded(columns, *column).search(group.rows, zone),
                None => 0..group.rows,
            };
            self.gather(columns, rows);
        });
        self.wanted = wanted;
        outcome
    }

    fn gather(&mut self, columns: &[Option<Decoded>], mut rows: Range<usize>) {
        while !rows.is_empty() {
            if self.gathered_rows == 0 {
                let gather = |&column: &usize| Gather::new(self.shape.kinds[column], self.batch_rows);
                self.gathers.extend(self.columns.iter().map(gather));
            }
            let count = rows.len().min(BATCH_ROWS - self.gathered_rows);
            let mut text_bytes = 0;
            for (gather, &column) in self.gathers.iter_mut().zip(&self.columns) {
                gather.push(decoded(columns, column), rows.start..rows.start + count);
                text_bytes += gather.text_bytes();
            }
            rows.start += count;
            self.gathered_rows += count;
            if self.gathered_rows == BATCH_ROWS || text_bytes >= BATCH_TEXT_BYTES {
                self.flush();
            }
        }
    }

    fn flush(&mut self) {
        if self.gathered_rows > 0 {
            self.batch_rows = self.gathered_rows;
            let options =
                RecordBatchOptions::new().with_row_count(Some(std::mem::take(&mut self.gathered_rows)));
            let columns = self.gathers.drain(..).map(Gather::finish).collect();
            let batch = RecordBatch::try_new_with_options(self.schema.clone(), columns, &options);
            self.ready.push_back(batch.map_err(Error::internal));
        }
    }
}

fn decoded(columns: &[Option<Decoded>], column: usize) -> &Decoded {
    columns[column].as_ref().expect("the cache decodes every wanted column")
}
