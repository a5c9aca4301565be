//! Spills rows into partitions by the hash of their keys, so that a join or an aggregate can take one at a time.
//!
//! A partition that is still too large is partitioned again, at the next *level*, which has another hash.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_arrays};
use arrow::datatypes::SchemaRef;
use berth_sql::error::wrap;
use berth_types::hash;
use datafusion::error::Result;

use super::groups::rows_by_group;
use super::{batch, buffered_bytes, compacted};
use crate::memory::Share;
use crate::quantum::pause;
use crate::run::Run;
use crate::spill::Spilled;

/// So one level does for 64 times what an operator can hold.
const PARTITIONS: usize = 64;
/// Rows are written once there are enough for blocks of 64 KiB.
const BUFFER_BYTES_MAX: usize = PARTITIONS << 16;

pub(super) struct Partitioner {
    keys: Vec<usize>,
    level: u64,
    spreads_nulls: bool,
    schema: SchemaRef,
    partitions: Vec<Spilled>,
    buffer: Vec<RecordBatch>,
    buffer_bytes: usize,
    share: Share,
}

impl Partitioner {
    pub fn new(run: &Run, schema: &SchemaRef, keys: Vec<usize>, level: usize) -> Result<Partitioner> {
        let file = run.spill_file(schema)?;
        Ok(Partitioner {
            keys,
            level: level as u64,
            spreads_nulls: false,
            schema: Arc::clone(schema),
            partitions: (0..PARTITIONS).map(|_| Spilled::new(&file)).collect(),
            buffer: Vec::new(),
            buffer_bytes: 0,
            share: run.share(),
        })
    }

    /// For rows that meet no others if a key is NULL, so that those make no partition large.
    pub fn spreading_nulls(self, spreads_nulls: bool) -> Partitioner {
        Partitioner { spreads_nulls, ..self }
    }

    pub async fn push(&mut self, rows: &RecordBatch) -> Result<()> {
        self.buffer.push(compacted(rows)?);
        self.buffer_bytes += buffered_bytes(rows);
        // They are copied once before they are written.
        if self.buffer_bytes >= BUFFER_BYTES_MAX || !self.share.fits(2 * self.buffer_bytes).unwrap_or(false) {
            self.flush()?;
        }
        pause().await;
        Ok(())
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Writes what it holds, for when no more rows come soon.
    pub fn free(&mut self) -> Result<()> {
        self.flush().map(|()| self.share.free())
    }

    /// In each partition, rows are in the order in which they were pushed.
    pub fn finish(mut self) -> Result<Vec<Spilled>> {
        self.flush()?;
        Ok(self.partitions)
    }

    fn flush(&mut self) -> Result<()> {
        let rows = concat_batches(&self.schema, &std::mem::take(&mut self.buffer))?;
        let keys: Vec<_> = self.keys.iter().map(|key| rows.column(*key).clone()).collect();
        // Exchanges have divided the rows by the same hashes, so those are mixed again.
        let salt = hash::mix(self.level + 1);
        let hashes = hash::rows(&keys, rows.num_rows()).map_err(wrap)?;
        let mut numbers: Vec<_> =
            hashes.into_iter().map(|key| hash::mix(key ^ salt) as usize % PARTITIONS).collect();
        for nulls in keys.iter().filter(|_| self.spreads_nulls).filter_map(|key| key.logical_nulls()) {
            (!nulls.inner()).set_indices().for_each(|row| numbers[row] = row % PARTITIONS);
        }
        let (positions, sizes) = rows_by_group(&numbers, PARTITIONS);
        let (positions, mut start) = (UInt32Array::from(positions), 0);
        let (filled, sizes): (Vec<_>, Vec<_>) =
            self.partitions.iter_mut().zip(sizes).filter(|(_, size)| *size > 0).unzip();
        let block = |size: usize| {
            let columns = take_arrays(rows.columns(), &positions.slice(start, size), None)?;
            start += size;
            batch(&self.schema, columns, size)
        };
        Spilled::push_each(filled, sizes.into_iter().map(block))?;
        self.buffer_bytes = 0;
        Ok(())
    }
}
