//! Where an operator puts the rows that do not fit in memory.
//!
//! An operator's [`SpillFile`] has no name, and is gone with the last [`Spilled`] that has a block in it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use berth_exchange::{Extent, SpillDisk};
use berth_sql::error::wrap;
use berth_types::{Code, batch_bytes};
use datafusion::error::Result;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::profile::Line;
use crate::quantum::pause;

/// The limit on spills is half of the disk that is free at the start, and at least this much.
const DISK_BYTES_MIN: u64 = 1 << 30;

pub(crate) struct SpillFile {
    file: Mutex<berth_exchange::SpillFile>,
    schema: SchemaRef,
    line: Option<Line>,
}

/// Blocks of rows, which are read back in the order in which they were written.
pub(crate) struct Spilled {
    file: Arc<SpillFile>,
    blocks: Vec<Extent>,
    pub rows: usize,
    /// These two are as the rows were in memory.
    pub bytes: usize,
    pub largest_block_bytes: usize,
}

/// `kept_bytes` says how much of the disk must stay free.
pub(crate) fn disk(
    directory: PathBuf,
    kept_bytes: impl Fn() -> u64 + Send + Sync + 'static,
) -> berth_types::Result<Arc<SpillDisk>> {
    let free = |directory: &Path| rustix::fs::statvfs(directory).map(|disk| disk.f_bavail * disk.f_frsize);
    let at_start = std::fs::create_dir_all(&directory).and_then(|()| Ok(free(&directory)?));
    let at_start = at_start.map_err(|cause| {
        Code::Unavailable.error(format!("cannot spill to {}: {cause}", directory.display()))
    })?;
    // A disk that does not say fails the write, if anything.
    Ok(SpillDisk::new(directory.clone(), (at_start / 2).max(DISK_BYTES_MIN), move || {
        free(&directory).map_or(u64::MAX, |free| free.saturating_sub(kept_bytes()))
    }))
}

impl SpillFile {
    pub fn create(
        disk: berth_types::Result<Arc<SpillDisk>>,
        schema: SchemaRef,
        line: Option<Line>,
    ) -> Result<Arc<SpillFile>> {
        let disk = disk.map_err(wrap)?;
        let file = Mutex::new(berth_exchange::SpillFile::create(disk).map_err(wrap)?);
        Ok(Arc::new(SpillFile { file, schema, line }))
    }

    fn append(&self, rows: &RecordBatch) -> Result<Extent> {
        let extent = self.file.lock().append(rows).map_err(wrap)?;
        self.line.iter().for_each(|line| line.count(|counts| counts.stats.spilled_bytes += extent.bytes()));
        Ok(extent)
    }

    fn read(&self, extent: Extent) -> Result<RecordBatch> {
        self.line.iter().for_each(|line| line.count(|counts| counts.stats.read_back_bytes += extent.bytes()));
        let (_, columns, rows) = self.file.lock().read(extent).map_err(wrap)?.into_parts();
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?)
    }
}

impl Spilled {
    pub fn new(file: &Arc<SpillFile>) -> Spilled {
        Spilled { file: file.clone(), blocks: Vec::new(), rows: 0, bytes: 0, largest_block_bytes: 0 }
    }

    pub fn push(&mut self, block: &RecordBatch) -> Result<()> {
        self.blocks.push(self.file.append(block)?);
        let bytes = batch_bytes(block);
        self.rows += block.num_rows();
        self.bytes += bytes;
        self.largest_block_bytes = self.largest_block_bytes.max(bytes);
        Ok(())
    }

    pub fn read(&self) -> BoxStream<'static, Result<RecordBatch>> {
        let file = self.file.clone();
        let read = move |extent| {
            let file = file.clone();
            async move {
                pause().await;
                file.read(extent)
            }
        };
        stream::iter(self.blocks.clone()).then(read).boxed()
    }
}
