//! A join whose build side does not fit in memory.
//!
//! Both sides are spilled into [partitions](Partitioner) by their keys, and each pair of partitions is then joined by
//! itself. Their sizes are known by now, so the smaller of the two is the build side.
//!
//! If even that does not fit, the pair is partitioned again. But all rows of one key stay together. So a pair that has
//! hardly shrunk is *hot*: its build side is taken a part at a time, and its probe side is read once for each part.
//!
//! ```text
//!  build   ███████████████████ 7 7 7 7 7 7 7 7         a hot key on one side only: the sides change places
//!  probe   █████ 7
//! ```

use berth_columns::{Chunk, Grain};
use berth_types::RuntimeFilter;
use datafusion::error::Result;

use super::Join;
use super::columns::{BUILD, PROBE};
use super::held::Held;
use super::probe::Prober;
use crate::memory::Share;
use crate::operators::Run;
use crate::operators::partitioner::Partitioner;
use crate::operators::streams::{Output, Reader};
use crate::spill::Spilled;

/// Partitions of the join's first and second input that have the same keys.
struct Pair {
    sides: [Spilled; 2],
    level: usize,
    is_hot: bool,
}

impl Join {
    /// `first` are the rows of the build side that did fit, in `share`.
    pub(super) async fn spill(
        &self,
        (first, mut rest): (Held, Reader<Chunk>),
        (run, runtime_filters): (&Run, Vec<RuntimeFilter>),
        mut share: Share,
        output: &Output<Chunk>,
    ) -> Result<()> {
        let build = self.partition(BUILD, (first, &mut rest), 0, run, &mut share).await?;
        let input = self.sides[PROBE].input.clone();
        let grains = vec![Grain::Exact; input.schema().fields().len()];
        let mut probe = Reader::new(input.start_chunks(run, runtime_filters, grains));
        let probe = self.partition(PROBE, (Held::default(), &mut probe), 0, run, &mut share).await?;
        let (mut pending, swapped) = (pairs([build, probe], 1), self.swapped());
        while let Some(Pair { sides, level, is_hot }) = pending.pop() {
            let is_swapped = self.bitmaps.is_none() && weight(&sides[PROBE]) < weight(&sides[BUILD]);
            let (join, [build, probe]) =
                if is_swapped { (&swapped, [&sides[1], &sides[0]]) } else { (self, sides.each_ref()) };
            let (mut rest, mut marks) = (Reader::new(build.read_chunks()), Vec::new());
            let mut part = join.buffer(&mut rest, &mut share, None).await?;
            if rest.has_more().await? && !is_hot {
                let build = join.partition(BUILD, (part, &mut rest), level, run, &mut share).await?;
                let probe = join
                    .partition(
                        PROBE,
                        (Held::default(), &mut Reader::new(probe.read_chunks())),
                        level,
                        run,
                        &mut share,
                    )
                    .await?;
                pending.extend(pairs(if is_swapped { [probe, build] } else { [build, probe] }, level + 1));
                continue;
            }
            loop {
                let is_last = !rest.has_more().await?;
                let built = match join.bitmaps.filter(|_| is_last && marks.is_empty()) {
                    Some(tested) => join.index_bitmaps((part, tested), false, run, &mut share).await?,
                    None => join.index(part, false, None).await?,
                };
                if let Some(built) = built {
                    let mut prober = Prober::new(join, built.into(), run.share()).await?;
                    prober.probe_all(probe.read_chunks(), Some((&mut marks, is_last)), output).await?;
                }
                if is_last {
                    break;
                }
                part = join.buffer(&mut rest, &mut share, None).await?;
            }
        }
        Ok(())
    }

    async fn partition(
        &self,
        side: usize,
        (first, rest): (Held, &mut Reader<Chunk>),
        level: usize,
        run: &Run,
        share: &mut Share,
    ) -> Result<Vec<Spilled>> {
        let side = &self.sides[side];
        let mut partitioner = Partitioner::new(run, side.input.schema(), side.keys.clone(), level)?
            .spreading_nulls(!self.nulls_match);
        for rows in first.chunks {
            partitioner.push_chunk(rows).await?;
        }
        share.free();
        while let Some(rows) = rest.next().await? {
            partitioner.push_chunk(rows).await?;
        }
        partitioner.finish()
    }
}

fn pairs(sides: [Vec<Spilled>; 2], level: usize) -> Vec<Pair> {
    let whole = sides.each_ref().map(|side| side.iter().map(weight).sum::<usize>());
    let pair = |(first, second): (Spilled, Spilled)| Pair {
        is_hot: weight(&first).min(weight(&second)) >= whole[0].min(whole[1]) / 2,
        sides: [first, second],
        level,
    };
    let [first, second] = sides;
    first.into_iter().zip(second).map(pair).collect()
}

/// About what the rows take as a build side.
fn weight(rows: &Spilled) -> usize {
    rows.bytes + rows.rows * 32
}
