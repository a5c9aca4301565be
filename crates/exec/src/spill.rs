//! Where an operator puts the rows that do not fit in memory.
//!
//! An operator's [`SpillFile`] has no name, and is gone with the last [`Spilled`] that has a block in it.

use std::sync::Arc;
use std::vec::IntoIter;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_columns::Chunk;
use berth_exchange::{Extent, arrow_bytes};
use berth_sql::error::wrap;
use datafusion::error::Result;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::bounds::expansion::PORTION_BYTES_MAX;
use crate::memory::{QueryMemory, Transit};
use crate::profile::Line;
use crate::quantum::pause;

pub(crate) struct SpillFile {
    file: Mutex<berth_exchange::SpillFile>,
    memory: QueryMemory,
    schema: SchemaRef,
    line: Option<Line>,
}

/// Blocks of rows, which are read back in the order in which they were written.
pub(crate) struct Spilled {
    file: Arc<SpillFile>,
    blocks: Vec<Extent>,
    pub rows: usize,
    /// These two are as the rows would be in Arrow's form.
    pub bytes: usize,
    pub largest_block_bytes: usize,
}

impl SpillFile {
    pub fn create(memory: QueryMemory, schema: SchemaRef, line: Option<Line>) -> Result<Arc<SpillFile>> {
        let disk = memory.disk().map_err(wrap)?;
        let file = Mutex::new(berth_exchange::SpillFile::create(disk).map_err(wrap)?);
        Ok(Arc::new(SpillFile { file, memory, schema, line }))
    }

    /// For `copies` of a block. Spilling is what frees memory, so one of ordinary rows needs none.
    fn room_for(&self, copies: usize, block_bytes: usize) -> Result<Transit> {
        let mut transit = self.memory.transit();
        if block_bytes > PORTION_BYTES_MAX {
            transit.resize(copies * block_bytes).map_err(wrap)?;
        }
        Ok(transit)
    }

    fn read(&self, extent: Extent) -> Result<Chunk> {
        self.line.iter().for_each(|line| line.count(|counts| counts.stats.read_back_bytes += extent.bytes()));
        Ok(self.file.lock().read(extent).map_err(wrap)?.chunk)
    }
}

impl Spilled {
    pub fn new(file: &Arc<SpillFile>) -> Spilled {
        Spilled { file: file.clone(), blocks: Vec::new(), rows: 0, bytes: 0, largest_block_bytes: 0 }
    }

    pub fn push(&mut self, block: &RecordBatch) -> Result<()> {
        Spilled::push_each(vec![self], [block.clone().into()])
    }

    /// Gives each of `all`, which share a file, one of `blocks`, whose columns are plain or [packed](berth_exchange::Packer).
    pub fn push_each(mut all: Vec<&mut Spilled>, blocks: impl IntoIterator<Item = Chunk>) -> Result<()> {
        let Some(file) = all.first().map(|first| first.file.clone()) else { return Ok(()) };
        let mut encoded = None;
        let counted = all.iter_mut().zip(blocks).map(|(own, block)| {
            let bytes = arrow_bytes(&block);
            drop(encoded.take());
            encoded = Some(file.room_for(1, bytes)?);
            own.rows += block.rows;
            own.bytes += bytes;
            own.largest_block_bytes = own.largest_block_bytes.max(bytes);
            Ok(block.into())
        });
        let extents = file
            .file
            .lock()
            .append_all(counted.map(|block: Result<_>| block.map_err(berth_sql::error)))
            .map_err(wrap)?;
        for (own, extent) in all.into_iter().zip(extents) {
            file.line
                .iter()
                .for_each(|line| line.count(|counts| counts.stats.spilled_bytes += extent.bytes()));
            own.blocks.push(extent);
        }
        Ok(())
    }

    pub fn read(&self) -> BoxStream<'static, Result<RecordBatch>> {
        let schema = self.file.schema.clone();
        self.read_chunks().map(move |rows| Ok(rows?.to_batch(&schema)?)).boxed()
    }

    /// In the forms in which they were written.
    pub fn read_chunks(&self) -> BoxStream<'static, Result<Chunk>> {
        let read = async |(file, mut blocks, last): (Arc<SpillFile>, IntoIter<Extent>, Option<Transit>)| {
            drop(last);
            let Some(extent) = blocks.next() else { return Ok(None) };
            pause().await;
            let mut transit = file.room_for(2, extent.bytes() as usize)?;
            let rows = file.read(extent)?;
            // An operator has planned for the blocks that it has cut to size, which a single row cannot be.
            transit.shrink_to(if rows.rows == 1 { extent.bytes() as usize } else { 0 });
            Ok(Some((rows, (file, blocks, Some(transit)))))
        };
        stream::try_unfold((self.file.clone(), self.blocks.clone().into_iter(), None), read).boxed()
    }
}
