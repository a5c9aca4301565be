//! Spills rows into partitions by the hash of their keys, so that a join or an aggregate can take one at a time.
//!
//! A partition that is still too large is partitioned again, at the next *level*, which has another hash.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_columns::{Chunk, Column, simd};
use berth_exchange::{Packer, arrow_bytes, text_kept_alive_bytes};
use berth_sql::error::wrap;
use berth_types::{Compaction, Partition, hash};
use datafusion::error::Result;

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
    packer: Packer,
    buffer: Vec<Chunk>,
    /// For each row of the buffer.
    numbers: Vec<Partition>,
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
            packer: Packer::default(),
            buffer: Vec::new(),
            numbers: Vec::new(),
            buffer_bytes: 0,
            share: run.share(),
        })
    }

    /// For rows that meet no others if a key is NULL, so that those make no partition large.
    pub fn spreading_nulls(self, spreads_nulls: bool) -> Partitioner {
        Partitioner { spreads_nulls, ..self }
    }

    pub async fn push(&mut self, rows: &RecordBatch) -> Result<()> {
        self.push_chunk(rows.clone().into()).await
    }

    pub async fn push_chunk(&mut self, rows: Chunk) -> Result<()> {
        let mut rows = Packer::admit(rows);
        for column in &mut rows.columns {
            if let Column::Plain(values) = column {
                *values = Compaction::ToKeep.column(values);
            }
        }
        self.route(&rows)?;
        let alive_bytes = text_kept_alive_bytes(&rows, self.buffer.last());
        self.buffer_bytes += arrow_bytes(&rows).max(alive_bytes / 2).max(rows.rows * size_of::<Partition>());
        self.buffer.extend((rows.rows > 0).then_some(rows));
        // They are copied once before they are written.
        let bytes = 2 * self.buffer_bytes + self.packer.bytes();
        if self.buffer_bytes >= BUFFER_BYTES_MAX || !self.share.fits(bytes).unwrap_or(false) {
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
        self.flush()?;
        self.packer = Packer::default();
        self.share.free();
        Ok(())
    }

    /// In each partition, rows are in the order in which they were pushed.
    pub fn finish(mut self) -> Result<Vec<Spilled>> {
        self.flush()?;
        Ok(self.partitions)
    }

    fn flush(&mut self) -> Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let (buffer, numbers) = (std::mem::take(&mut self.buffer), std::mem::take(&mut self.numbers));
        let run = self.packer.pack_by(buffer, &numbers).map_err(wrap)?;
        let mut rows = vec![0..0; PARTITIONS];
        run.ranges().for_each(|(partition, own)| rows[partition as usize] = own);
        let (filled, rows): (Vec<_>, Vec<_>) =
            self.partitions.iter_mut().zip(rows).filter(|(_, rows)| !rows.is_empty()).unzip();
        Spilled::push_each(filled, rows.into_iter().map(|rows| run.chunk.slice(rows.start, rows.len())))?;
        self.buffer_bytes = 0;
        Ok(())
    }

    /// Notes the partition of each row.
    fn route(&mut self, rows: &Chunk) -> Result<()> {
        let keys: Vec<_> = self.keys.iter().map(|key| rows.columns[*key].to_arrow()).collect();
        let (hashes, start) = (hash::rows(&keys, rows.rows).map_err(wrap)?, self.numbers.len());
        self.numbers.resize(start + rows.rows, 0);
        // Exchanges have divided the rows by the same hashes, so those are mixed again.
        let (numbers, salt) = (&mut self.numbers[start..], hash::mix(self.level + 1));
        simd!({
            let salt = { salt };
            for (number, key) in numbers.iter_mut().zip(&hashes) {
                *number = hash::mix(*key ^ salt) as u32 % PARTITIONS as u32;
            }
        });
        for nulls in keys.iter().filter(|_| self.spreads_nulls).filter_map(|key| key.logical_nulls()) {
            (!nulls.inner()).set_indices().for_each(|row| numbers[row] = ((start + row) % PARTITIONS) as u32);
        }
        Ok(())
    }
}
