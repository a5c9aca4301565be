//! A complete set of rows, which never changes again.

use std::borrow::Cow;
use std::sync::Arc;

use berth_columns::Chunk;
use berth_types::{Partition, Result};

use crate::gather::{Pick, gather};
use crate::ranks::Ranks;
use crate::rows::{Rows, arrow_bytes, extend, held_bytes};
use crate::select::Found;
use crate::spill::{Extent, SpillFile};
use crate::{Packer, Selection};

/// Blocks of different forms make a plain page. So routed rows count as no less than this part of their bytes as Arrow.
pub(crate) const NARROWER_MAX: usize = 8;

/// Memory that is given back on drop.
pub trait Budget: Send + Sync {
    fn try_grow(&mut self, bytes: usize) -> bool;
}

#[derive(Default)]
pub struct Buffer {
    pub(crate) blocks: Vec<Block>,
    pub(crate) spill: Option<SpillFile>,
    /// It has the dictionaries of the spilled blocks.
    pub(crate) packer: Packer,
    pub(crate) rows: u64,
    pub(crate) bytes: u64,
    /// Gives its memory back when the buffer goes.
    pub(crate) _budget: Option<Box<dyn Budget>>,
    pub(crate) heavy: Vec<(Partition, u64)>,
}

/// Never empty, and sorted by partition if it is routed.
pub(crate) struct Block {
    pub partitions: Option<(Partition, Partition)>,
    /// What its reader holds of it. Rows that are not routed may go to one that widens them, so those count as Arrow.
    pub bytes: usize,
    /// See [`NARROWER_MAX`].
    pub least_bytes: usize,
    pub location: Location,
}

pub(crate) enum Location {
    Memory(Rows, Ranks),
    Disk(Extent),
}

pub struct Page {
    pub rows: Option<Rows>,
    /// What its reader holds of it.
    pub bytes: usize,
    /// The next page's cursor, unless this is the last.
    pub next: Option<u32>,
}

impl Buffer {
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// As Arrow, with a partition for each row that is routed.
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
        self.page_within(selection, cursor, (bytes_max, usize::MAX), |_| Ok(()))
    }

    /// Tells `hold` how much the page is about to hold in all, beside the buffer's own memory. A page of more than
    /// `room_bytes` has only its size, and its own cursor as the next.
    pub fn page_within(
        &self,
        selection: Option<&Selection>,
        cursor: u32,
        (bytes_max, room_bytes): (usize, usize),
        mut hold: impl FnMut(usize) -> Result<()>,
    ) -> Result<Page> {
        let (mut sources, mut picks, mut stretches) = (Vec::<Cow<Chunk>>::new(), Vec::new(), Vec::new());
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
            // As it was written, and as it is held.
            hold(loaded_bytes + 2 * own_bytes)?;
            let rows = self.load(block)?;
            let (block_rows, source) = (rows.chunk.rows, sources.len());
            let found = match (selection, &block.location) {
                (Some(selection), Location::Memory(_, ranks)) => {
                    selection.apply(&rows, ranks, &mut stretches)?
                }
                (Some(selection), _) => {
                    selection.apply(&rows, &Ranks::new(&rows.stretches), &mut stretches)?
                }
                (None, _) => {
                    rows.ranges().for_each(|(partition, own)| extend(&mut stretches, partition, own.len()));
                    Found::Slices(Vec::from_iter(std::iter::once(0..block_rows as u32)))
                }
            };
            let before = picks.len();
            let chunk = match found {
                Found::Slices(slices) if slices.is_empty() => continue,
                Found::Slices(slices) => {
                    picks.extend(
                        slices.iter().map(|it| Pick { source, rows: it.start as usize..it.end as usize }),
                    );
                    match rows {
                        Cow::Borrowed(rows) => Cow::Borrowed(&rows.chunk),
                        Cow::Owned(rows) => Cow::Owned(rows.chunk),
                    }
                }
                Found::Copy(chunk) => {
                    picks.push(Pick { source, rows: 0..chunk.rows });
                    Cow::Owned(chunk)
                }
            };
            let own = || picks[before..].iter().map(|pick| pick.rows.clone());
            bytes += match selection {
                Some(_) => {
                    let least_bytes =
                        block.least_bytes * own().map(|rows| rows.len()).sum::<usize>() / block_rows;
                    least_bytes.max(own().map(|rows| held_bytes(&chunk, rows)).sum())
                }
                None => block.bytes,
            };
            loaded_bytes += own_bytes;
            sources.push(chunk);
        }
        hold(loaded_bytes)?;
        if picks.is_empty() {
            return Ok(Page { rows: None, bytes: 0, next });
        }
        let refusal = |bytes: usize| Page { rows: None, bytes, next: Some(cursor) };
        if bytes > room_bytes {
            return Ok(refusal(bytes));
        }
        let chunk = gather(&Vec::from_iter(sources.iter().map(AsRef::as_ref)), &picks)?;
        let bytes =
            if stretches.is_empty() { arrow_bytes(&chunk) } else { held_bytes(&chunk, 0..chunk.rows) };
        match bytes + size_of_val(&stretches[..]) {
            bytes if bytes > room_bytes => Ok(refusal(bytes)),
            bytes => Ok(Page { bytes, rows: Some(Rows { chunk, stretches }), next }),
        }
    }

    pub fn read(self: Arc<Self>, selection: Option<Selection>) -> impl Iterator<Item = Result<Chunk>> + Send {
        self.read_within(selection, |_| Ok(()))
    }

    /// See [`Buffer::page_within`].
    pub fn read_within(
        self: Arc<Self>,
        selection: Option<Selection>,
        mut hold: impl FnMut(usize) -> Result<()> + Send,
    ) -> impl Iterator<Item = Result<Chunk>> + Send {
        const BATCH_BYTES: usize = 64 << 10;
        let mut cursor = Some(0);
        std::iter::from_fn(move || {
            let page =
                self.page_within(selection.as_ref(), cursor.take()?, (BATCH_BYTES, usize::MAX), &mut hold);
            page.map(|page| {
                cursor = page.next;
                page.rows.map(|rows| rows.chunk)
            })
            .transpose()
        })
    }

    fn load<'a>(&self, block: &'a Block) -> Result<Cow<'a, Rows>> {
        match &block.location {
            Location::Memory(rows, _) => Ok(Cow::Borrowed(rows)),
            Location::Disk(extent) => {
                let mut rows = self.spill.as_ref().expect("a spilled block has a file").read(*extent)?;
                self.packer.with_entries(&mut rows.chunk);
                Ok(Cow::Owned(rows))
            }
        }
    }
}
