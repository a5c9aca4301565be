//! What summaries need of the run of a fragment plan that uses them.

use std::ops::Range;
use std::sync::Arc;

use berth_columns::Grain;
use berth_exec::{Chunks, Request, Reservation};
use berth_storage::{Contents, Part};
use berth_types::{Bucket, ColumnRange, PartialCounts, Program, Purges, RuntimeFilter, Scan, SkewSplit};

pub trait Driver: Send + Sync + 'static {
    fn program(&self) -> &Program;

    fn replicas(&self) -> &Arc<berth_storage::Store>;

    /// Of all the tables that the query reads, at its version.
    fn purges(&self) -> &[Purges];

    /// What a scan reads of a bucket, or all that it reads if its table is replicated. `None` if that is nothing.
    fn contents(&self, input: usize, bucket: Bucket) -> Option<&Contents>;

    /// How many buckets the worker reads with all its drivers.
    fn buckets_of_attempt(&self) -> usize;

    /// If it reads just those rows of one bucket whose keys hash to this. Its contents still have them all.
    fn skew_split(&self) -> Option<SkewSplit>;

    /// The rows and the bytes of an exchange, or zeros for a scan.
    fn received(&self, input: usize) -> [u64; 2];

    /// An input's rows in these buckets, which ascend.
    fn open(&self, request: Request, buckets: &[Bucket]) -> Chunks;

    /// A scan's rows in `slice`.
    fn open_slice(&self, request: Request, slice: &Slice) -> Chunks;

    /// For a scan that is not the program's. It pays no heed to the slice's period, or to a skew split.
    fn scan(
        &self,
        scan: &Scan,
        slice: &Slice,
        runtime_filters: Vec<RuntimeFilter>,
        grains: Option<Vec<Grain>>,
    ) -> Chunks;

    /// Of the query's memory.
    fn reserve(&self) -> Reservation;

    fn memory_bytes_max(&self) -> u64;

    fn count(&self, counts: PartialCounts);
}

/// Some parts of some buckets.
#[derive(Clone, Default)]
pub struct Slice {
    /// Ascending.
    pub buckets: Vec<Bucket>,
    /// One for each.
    pub contents: Arc<[Contents]>,
    /// If only their rows in this part of the window are meant.
    pub period: Option<ColumnRange>,
}

impl Slice {
    pub(crate) fn of(parts: impl IntoIterator<Item = (Bucket, Part)>) -> Slice {
        let mut parts = Vec::from_iter(parts);
        parts.sort_by_key(|(bucket, _)| *bucket);
        let each = parts.chunk_by(|a, b| a.0 == b.0);
        let contents = each.clone().map(|own| Contents::of(own.iter().map(|(_, part)| part.clone())));
        Slice { buckets: each.map(|own| own[0].0).collect(), contents: contents.collect(), period: None }
    }

    /// What it has from the first of `buckets` to the last.
    pub(crate) fn within(&self, buckets: &[Bucket]) -> Slice {
        let start = self.buckets.partition_point(|own| Some(own) < buckets.first());
        let own: Range<usize> = start..self.buckets.partition_point(|own| Some(own) <= buckets.last());
        Slice {
            buckets: self.buckets[own.clone()].into(),
            contents: self.contents[own].into(),
            period: self.period.clone(),
        }
    }
}
