//! A complete set of rows, which never changes again.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_types::{Partition, Result};

use crate::Selection;
use crate::gather::{Stretch, gather};
use crate::spill::{Extent, SpillFile};

/// Memory that is given back on drop.
pub trait Budget: Send + Sync {
    fn try_grow(&mut self, bytes: usize) -> bool;
}

#[derive(Default)]
pub struct Buffer {
    pub(crate) blocks: Vec<Block>,
    pub(crate) spill: Option<SpillFile>,
    pub(crate) rows: u64,
    pub(crate) bytes: u64,
    /// Gives its memory back when the buffer goes.
    pub(crate) _budget: Option<Box<dyn Budget>>,
    pub(crate) heavy: Vec<(Partition, u64)>,
}

/// Never empty, and sorted by partition if it is routed.
pub(crate) struct Block {
    pub partitions: Option<(Partition, Partition)>,
    /// Where each of those partitions begins, and where the last ends. Empty if they have few rows each.
    pub starts: Box<[u16]>,
    /// As Arrow.
    pub bytes: usize,
    pub location: Location,
}

pub(crate) enum Location {
    Memory(RecordBatch),
    Disk(Extent),
}

pub struct Page {
    pub rows: Option<RecordBatch>,
    /// The next page's cursor, unless this is the last.
    pub next: Option<u32>,
}

impl Buffer {
    pub fn rows(&self) -> u64 {
        self.rows
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The partitions with far more rows than the rest, and how many.
    pub fn heavy(&self) -> &[(Partition, u64)] {
        &self.heavy
    }

    /// The bytes that were spilled, and those that have been read back so far.
    pub fn spilled_and_read_bytes(&self) -> (u64, u64) {
        self.spill.as_ref().map_or((0, 0), SpillFile::written_and_read_bytes)
    }

    /// Whether the selected rows are all in memory, and come to `bytes_max` at most if each block's partitions are alike.
    pub fn likely_fits(&self, selection: Option<&Selection>, bytes_max: usize) -> bool {
        /// One partition may have nearly all of a block, as with a very long row.
        const BLOCK_OVER_MAX: usize = 8;
        let likely_bytes = |block: &Block| match selection.zip(block.partitions) {
            Some((selection, (first, last))) if block.bytes <= BLOCK_OVER_MAX * bytes_max => {
                let wanted: usize = selection.between(first, last).map(|span| span.len()).sum();
                block.bytes * wanted / (last + 1 - first) as usize
            }
            _ => block.bytes,
        };
        self.spill.is_none()
            && self.blocks.iter().map(likely_bytes).try_fold(bytes_max, usize::checked_sub).is_some()
    }

    /// Where each page of all its rows begins, so that a reader can ask for several at once.
    pub fn cursors(&self, bytes_max: usize) -> Vec<u32> {
        let mut cursors = Vec::new();
        let mut next = (!self.blocks.is_empty()).then_some(0);
        while let Some(cursor) = next {
            cursors.push(cursor);
            next = self.page_end(cursor, bytes_max);
        }
        cursors
    }

    /// The cursor after that of a page of all rows.
    fn page_end(&self, cursor: u32, bytes_max: usize) -> Option<u32> {
        let mut bytes = 0;
        (cursor..self.blocks.len() as u32).find(|index| {
            let is_full = bytes > bytes_max;
            bytes += self.blocks[*index as usize].bytes;
            is_full
        })
    }

    /// From cursor zero on, pages give each selected row once; unrouted rows come in the order given.
    /// A page ends with the block that takes it past `bytes_max`.
    pub fn page(&self, selection: Option<&Selection>, cursor: u32, bytes_max: usize) -> Result<Page> {
        self.page_within(selection, cursor, bytes_max, |_| Ok(()))
    }

    /// Tells `hold` how much the page is about to hold in all, beside the buffer's own memory.
    pub fn page_within(
        &self,
        selection: Option<&Selection>,
        cursor: u32,
        bytes_max: usize,
        mut hold: impl FnMut(usize) -> Result<()>,
    ) -> Result<Page> {
        let mut found = Vec::new();
        let (mut bytes, mut loaded_bytes) = (0, 0);
        let mut next = None;
        for (index, block) in self.blocks.iter().enumerate().skip(cursor as usize) {
            if let Some(selection) = selection {
                let (first, last) = block.partitions.expect("only routed rows are selected from");
                if selection.between(first, last).next().is_none() {
                    continue;
                }
            }
            if bytes > bytes_max {
                next = Some(index as u32);
                break;
            }
            let own_bytes = if let Location::Disk(_) = block.location { block.bytes } else { 0 };
            // As it was written, and as Arrow.
            hold(loaded_bytes + 2 * own_bytes)?;
            let (batch, before) = (self.load(block)?, found.len());
            match selection.zip(block.partitions) {
                Some((selection, partitions)) => {
                    selection.apply(batch, partitions, &block.starts, &mut found)?
                }
                None => found.push(Stretch { rows: 0..batch.num_rows(), batch }),
            }
            if found.len() > before {
                bytes += if selection.is_some() {
                    found[before..].iter().map(Stretch::bytes).sum()
                } else {
                    block.bytes
                };
                loaded_bytes += own_bytes;
            }
        }
        hold(loaded_bytes)?;
        let rows = if found.is_empty() { None } else { Some(gather(&found)?) };
        Ok(Page { rows, next })
    }

    pub fn read(
        self: Arc<Self>,
        selection: Option<Selection>,
    ) -> impl Iterator<Item = Result<RecordBatch>> + Send {
        self.read_within(selection, |_| Ok(()))
    }

    /// See [`Buffer::page_within`].
    pub fn read_within(
        self: Arc<Self>,
        selection: Option<Selection>,
        mut hold: impl FnMut(usize) -> Result<()> + Send,
    ) -> impl Iterator<Item = Result<RecordBatch>> + Send {
        const BATCH_BYTES: usize = 64 << 10;
        let mut cursor = Some(0);
        std::iter::from_fn(move || {
            let page = self.page_within(selection.as_ref(), cursor.take()?, BATCH_BYTES, &mut hold);
            page.map(|page| {
                cursor = page.next;
                page.rows
            })
            .transpose()
        })
    }

    fn load<'a>(&self, block: &'a Block) -> Result<Cow<'a, RecordBatch>> {
        match &block.location {
            Location::Memory(batch) => Ok(Cow::Borrowed(batch)),
            Location::Disk(extent) => {
                self.spill.as_ref().expect("a spilled block has a file").read(*extent).map(Cow::Owned)
            }
        }
    }
}
