//! A join whose build side does not fit in memory, but whose rows come about in the order of a key (journal/little-memory.md).
//!
//! One side is *streamed*, a part at a time. The other is a table's, and is *read again* for each part, through the
//! runtime filters of that part's keys. Ids mostly grow with time, so its zones then rule out nearly all of it:
//!
//! ```text
//!  streamed      │ 1 2 2 3 │ 4 6 6 7 │ 8 9 9 │
//!  read again    │ 1 2 3 4 │ 4 5 6 7 │ 7 8 9 │      nothing is written, and each table stays in a core's cache
//! ```
//!
//! If reading again turns out dearer than [spilling](super::spilled), the rest of the streamed side is spilled.
//!
//! Invariant: each streamed row is in one part, and meets all its partners there. So the other side is never preserved.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;

use berth_columns::{Chunk, Column, Grain};
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use futures::{StreamExt, stream};

use super::Join;
use super::columns::{BUILD, PROBE};
use super::held::Held;
use crate::memory::Share;
use crate::operators::profiled::cpu_time;
use crate::operators::streams::{Output, Reader};
use crate::operators::{ChunkStream, Run};

const PART_ROWS: usize = 96 << 10;
/// In order, a chunk spans at most this part of all the keys.
const CHUNKS_IN_SPAN_MIN: u64 = 4;
/// About what it takes to spill a row and to read it back.
const SPILLED_ROW_NS: u64 = 120;
/// A feed's late rows have keys from everywhere, so a few parts take a pass over everything.
const SPARE_PARTS: u64 = 8;

/// What reading a side has come to.
#[derive(Default)]
struct Spent {
    ns: AtomicU64,
    rows: AtomicU64,
}

impl Join {
    /// `first` are the rows of the build side that did fit, in `share`. Each side has its `filters`.
    pub(super) async fn beyond_memory(
        &self,
        (first, rest, mut share): (Held, Reader<Chunk>, Share),
        (run, [for_build, for_probe]): (&Run, [Vec<RuntimeFilter>; 2]),
        grains: Option<&[Grain]>,
        output: &Output<Chunk>,
    ) -> Result<()> {
        match self.streamed_side(&first) {
            None => self.spill((first, rest), (run, for_probe), share, output).await,
            Some(BUILD) => {
                let rest = rest.into_stream();
                // They will have no table together, and keep the rest until the last of them is in a part.
                share.require(first.own_bytes)?;
                let first = stream::iter(first.chunks).map(Ok).chain(stream::poll_fn(move |_| {
                    share.free();
                    Poll::Ready(None)
                }));
                self.in_parts(first.chain(rest).boxed(), (run, for_probe), grains, output).await
            }
            Some(_) => {
                drop((first, rest, share));
                let streamed = self.read(PROBE, run, for_probe, grains);
                self.swapped().in_parts(streamed, (run, for_build), grains, output).await
            }
        }
    }

    /// The side to stream, if the `first` rows of the build side make that promising.
    fn streamed_side(&self, first: &Held) -> Option<usize> {
        let is_in_order = |key: &usize| {
            // A slice states the range of the column that it was cut from.
            let ends = first.chunks.iter().map(|chunk| match &chunk.columns[*key] {
                Column::Numbers(numbers) => {
                    let values = numbers.values();
                    values.iter().copied().min().zip(values.iter().copied().max())
                }
                _ => None,
            });
            let ends = Vec::from_iter(ends.flatten());
            let all = ends.iter().copied().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
            let narrow = all.map_or(0, |(least, greatest)| greatest.abs_diff(least) / CHUNKS_IN_SPAN_MIN);
            2 * ends.iter().filter(|(least, greatest)| greatest.abs_diff(*least) < narrow).count()
                > first.chunks.len()
        };
        let may_stream =
            |side: &usize| self.sides[1 - side].may_reread && self.sides[1 - side].preserves.is_none();
        let is_promising = first.rows >= PART_ROWS / 2
            && !self.nulls_match
            && self.bitmaps.is_none()
            && self.sides[BUILD].keys.iter().any(is_in_order);
        [BUILD, PROBE].into_iter().find(may_stream).filter(|_| is_promising)
    }

    /// `streamed` is all of the build side. `filters` are for the probe side.
    async fn in_parts(
        &self,
        streamed: ChunkStream,
        (run, filters): (&Run, Vec<RuntimeFilter>),
        grains: Option<&[Grain]>,
        output: &Output<Chunk>,
    ) -> Result<()> {
        let mut streamed = Reader::new(streamed);
        let mut credit_ns = SPARE_PARTS * PART_ROWS as u64 * SPILLED_ROW_NS;
        while streamed.has_more().await? {
            let mut share = run.share();
            let part = self.buffer_up_to(PART_ROWS, &mut streamed, &mut share, None).await?;
            if credit_ns == 0 {
                return Box::pin(self.spill((part, streamed), (run, filters), share, output)).await;
            }
            let (rows, spent, mut filters_share) = (part.rows as u64, Arc::<Spent>::default(), run.share());
            let of_part = [filters.clone(), self.runtime_filters(&part, &mut filters_share)].concat();
            let (other, given) =
                (spent.counting(self.read(PROBE, run, of_part, grains)), output.given_rows());
            Box::pin(self.on_smaller_side((part, share), other, run, grains.is_some(), output)).await?;
            let partners = spent.rows.load(Relaxed).min(output.given_rows() - given);
            credit_ns =
                (credit_ns + (rows + partners) * SPILLED_ROW_NS).saturating_sub(spent.ns.load(Relaxed));
        }
        Ok(())
    }
}

impl Spent {
    fn counting(self: &Arc<Self>, mut chunks: ChunkStream) -> ChunkStream {
        let spent = self.clone();
        let counted = stream::poll_fn(move |context| {
            let (before, polled) = (cpu_time(), chunks.poll_next_unpin(context));
            spent.ns.fetch_add((cpu_time() - before).as_nanos() as u64, Relaxed);
            if let Poll::Ready(Some(Ok(chunk))) = &polled {
                spent.rows.fetch_add(chunk.rows as u64, Relaxed);
            }
            polled
        });
        counted.boxed()
    }
}
