//! Merges sorted runs, each of which is read a block at a time. Of equal rows, those of the earlier run come first.
//!
//! The runs play a tournament. Each inner node of the tree remembers the *loser* of its match, so when the winner has
//! given its row, it only plays again the losers on its way to the root: one comparison for each level.
//!
//! ```text
//!          winner: b                   next rows:  a 5   b 2   c 3   d 9
//!           lost: c
//!     lost: a     lost: d
//!     a     b     c     d
//! ```

use arrow::array::{Array, RecordBatch};
use arrow::compute::interleave;
use arrow::row::Rows;
use berth_types::batch_bytes;
use datafusion::error::Result;
use futures::TryStreamExt;

use super::order::Order;
use crate::bounds::expansion::PORTION_BYTES_MAX;
use crate::operators::streams::BATCH_ROWS;
use crate::operators::{BatchStream, batch};

/// A batch ends early once so much has been read for it, since it keeps all those blocks alive.
const READ_BYTES_MAX: usize = PORTION_BYTES_MAX / 2;

pub(super) struct Merge<'a> {
    order: &'a Order,
    cursors: Vec<Cursor>,
    /// The winner, and then the inner nodes. The parent of node `n` is `n / 2`, and run `r` is node `len + r`.
    tree: Vec<usize>,
    /// Those that the batch being made takes rows from.
    blocks: Vec<RecordBatch>,
}

struct Cursor {
    run: BatchStream,
    /// Of its present block. `None` once the run has ended.
    keys: Option<Rows>,
    block: usize,
    row: usize,
}

impl<'a> Merge<'a> {
    pub async fn new(order: &'a Order, runs: Vec<BatchStream>) -> Result<Merge<'a>> {
        let count = runs.len();
        let cursors = runs.into_iter().map(|run| Cursor { run, keys: None, block: 0, row: 0 }).collect();
        let mut merge = Merge { order, cursors, tree: vec![0; count], blocks: Vec::new() };
        for run in 0..count {
            merge.read(run).await?;
        }
        let mut winners: Vec<usize> = (0..count).chain(0..count).collect();
        for node in (1..count).rev() {
            let (a, b) = (winners[2 * node], winners[2 * node + 1]);
            (winners[node], merge.tree[node]) = if merge.precedes(a, b) { (a, b) } else { (b, a) };
        }
        merge.tree[0] = winners[1];
        Ok(merge)
    }

    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let (mut picked, mut read_bytes) = (Vec::with_capacity(BATCH_ROWS), 0);
        while picked.len() < BATCH_ROWS && read_bytes < READ_BYTES_MAX {
            let run = self.tree[0];
            let cursor = &mut self.cursors[run];
            let Some(keys) = &cursor.keys else { break };
            picked.push((cursor.block, cursor.row));
            cursor.row += 1;
            if cursor.row == keys.num_rows() {
                read_bytes += self.read(run).await?;
            }
            self.replay(run);
        }
        if picked.is_empty() {
            return Ok(None);
        }
        let (blocks, schema) = (std::mem::take(&mut self.blocks), picked[0].0);
        for cursor in self.cursors.iter_mut().filter(|cursor| cursor.keys.is_some()) {
            self.blocks.push(blocks[std::mem::replace(&mut cursor.block, self.blocks.len())].clone());
        }
        let schema = blocks[schema].schema_ref();
        let column = |at| {
            let sources: Vec<&dyn Array> = blocks.iter().map(|block| block.column(at).as_ref()).collect();
            Ok(interleave(&sources, &picked)?)
        };
        batch(schema, (0..schema.fields().len()).map(column).collect::<Result<_>>()?, picked.len()).map(Some)
    }

    /// Moves a run on to its next block, and says how large that is.
    async fn read(&mut self, run: usize) -> Result<usize> {
        let cursor = &mut self.cursors[run];
        cursor.keys = None;
        let Some(block) = cursor.run.try_next().await? else { return Ok(0) };
        (cursor.keys, cursor.block, cursor.row) = (Some(self.order.encode(&block)?), self.blocks.len(), 0);
        let bytes = batch_bytes(&block);
        self.blocks.push(block);
        Ok(bytes)
    }

    fn replay(&mut self, mut winner: usize) {
        let mut node = (self.tree.len() + winner) / 2;
        while node > 0 {
            if self.precedes(self.tree[node], winner) {
                std::mem::swap(&mut self.tree[node], &mut winner);
            }
            node /= 2;
        }
        self.tree[0] = winner;
    }

    #[inline]
    fn precedes(&self, a: usize, b: usize) -> bool {
        let [first, second] =
            [a, b].map(|run| Some(self.cursors[run].keys.as_ref()?.row(self.cursors[run].row)));
        match (first, second) {
            (Some(first), Some(second)) => first.cmp(&second).then(a.cmp(&b)).is_lt(),
            (first, _) => first.is_some(),
        }
    }
}
