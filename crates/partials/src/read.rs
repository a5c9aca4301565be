//! Gives the states that a [`Lookup`] stands for, and keeps those of its fills as they pass.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use arrow::array::RecordBatch;
use berth_exec::{Batches, Reservation, SlicedStates};
use berth_telemetry::thread_cpu_time;
use berth_types::PartialCounts;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::driver::Slice;
use crate::lookup::Lookup;
use crate::others::Others;
use crate::partial::Wanted;
use crate::rows::hold;
use crate::summary::Summary;

/// In a join's table, with the room that a query leaves beside that.
const JOINED_ROW_BYTES: u64 = 48;

/// A partial that is being computed, and how much more it may take.
struct Draft {
    wanted: Wanted,
    pages: Result<Vec<Bytes>, Abandoned>,
    rows_left: u64,
    bytes_left: usize,
}

enum Abandoned {
    Oversized,
    ShortOfMemory,
}

pub fn read(Lookup { summary, others, hits, fills, rest, mut memory, counts }: Lookup) -> Batches {
    let mut states = states(&summary, &others, &fills, rest.slices(&summary), counts);
    let of_rest = rest.into_states();
    let mut drafts = Vec::from_iter(fills.into_iter().map(|wanted| Draft::new(&summary, wanted)));
    let (mut spent, rows) = (Duration::ZERO, counts.admitted_rows + counts.unkept_rows);
    let computed = stream::poll_fn(move |context| {
        let before = thread_cpu_time();
        let polled = states.poll_next_unpin(context);
        spent += thread_cpu_time() - before;
        let next = ready!(polled);
        match &next {
            Some(Ok((slice, batch))) => {
                drafts.get_mut(*slice).into_iter().for_each(|it| it.add(batch, &mut memory))
            }
            Some(Err(_)) => drafts.clear(),
            None => keep(
                &summary,
                std::mem::take(&mut drafts),
                counts.hit_rows,
                spent.as_micros() as f64 / rows.max(1) as f64,
            ),
        }
        Poll::Ready(next).map_ok(|(_, batch)| batch)
    });
    stream::iter(hits.into_iter().map(berth_exchange::decode).chain(of_rest.into_iter().map(Ok)))
        .chain(computed)
        .boxed()
}

/// The slices are numbered with the fills first.
fn states(
    summary: &Arc<Summary>,
    others: &Arc<Others>,
    fills: &[Wanted],
    rest: Vec<Slice>,
    counts: PartialCounts,
) -> SlicedStates {
    let (rows, met) =
        (counts.admitted_rows + counts.unkept_rows, Vec::from_iter(fills.iter().map(|it| &it.others)));
    let slices = fills.iter().map(|wanted| wanted.unit.slice(summary)).chain(rest);
    let (mut slices, mut runs) = (slices.map(|slice| summary.opener(slice)), Vec::new());
    // A run for each unit has small tables, however large a bucket is. But it visits a joined table's files again.
    let would_spill = counts.hit_rows <= rows
        && others.rows_in_largest_bucket().min(rows) * JOINED_ROW_BYTES > summary.driver.memory_bytes_max();
    if (summary.decomposable.key.is_some() || would_spill) && others.suit_a_run_for_each(&met, rows) {
        let run =
            |(own, slice): (&Wanted, _)| (others.opener_of((&own.unit, &slice), &own.others), vec![slice]);
        runs.extend(fills.iter().zip(&mut slices).map(run));
    }
    let slices = Vec::from_iter(slices);
    if !slices.is_empty() {
        let rows_left = if runs.is_empty() { rows } else { counts.unkept_rows };
        let are_few = counts.hit_rows + rows > 2 * rows_left;
        runs.push((others.opener(are_few.then_some(&slices), None), slices));
    }
    let steps = summary.steps.clone();
    let run = move |(first, (open, slices)): (usize, _)| {
        steps.states(open, slices).map_ok(move |(at, states)| (first + at, states))
    };
    stream::iter(runs.into_iter().enumerate().map(run)).flatten().boxed()
}

fn keep(summary: &Summary, drafts: Vec<Draft>, hit_rows: u64, us_for_each_row: f64) {
    let (mut counts, mut kept_rows, mut oversized_rows) = (PartialCounts::default(), 0, 0);
    for Draft { wanted, pages, .. } in drafts {
        match pages {
            Ok(pages) => {
                counts.kept_bytes += pages.iter().map(|page| page.len() as u64).sum::<u64>();
                kept_rows += wanted.unit.rows;
                wanted.keep_new(summary, pages, (us_for_each_row * wanted.unit.rows as f64) as u32);
            }
            Err(Abandoned::Oversized) => {
                counts.oversized += 1;
                oversized_rows += wanted.unit.rows;
                wanted.misses.set_oversized(summary, &wanted.unit);
            }
            Err(Abandoned::ShortOfMemory) => {}
        }
    }
    // Neighbours often have the same groups, so larger units may shrink where these did not.
    if oversized_rows > kept_rows + hit_rows {
        let rows_min = (oversized_rows / counts.oversized).next_power_of_two();
        summary.store.put(summary.key, summary.support(&rows_min));
    }
    summary.count(counts);
}

impl Draft {
    fn new(summary: &Summary, wanted: Wanted) -> Draft {
        let (rows_left, bytes_left) =
            (wanted.unit.rows / summary.rules.shrinkage_min, wanted.bytes_max(summary));
        Draft { wanted, pages: Ok(Vec::new()), rows_left, bytes_left }
    }

    fn add(&mut self, states: &RecordBatch, memory: &mut Reservation) {
        self.pages = std::mem::replace(&mut self.pages, Ok(Vec::new())).and_then(|mut pages| {
            self.rows_left =
                self.rows_left.checked_sub(states.num_rows() as u64).ok_or(Abandoned::Oversized)?;
            // A copy, since the encoder leaves room to spare.
            let page =
                Bytes::copy_from_slice(&berth_exchange::encode(states).map_err(|_| Abandoned::Oversized)?);
            self.bytes_left = self.bytes_left.checked_sub(page.len()).ok_or(Abandoned::Oversized)?;
            hold(memory, page.len()).then(|| pages.push(page)).ok_or(Abandoned::ShortOfMemory)?;
            Ok(pages)
        });
    }
}
