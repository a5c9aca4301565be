//! Reads the states of a [`Source`], and keeps those that are to be kept.

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_exec::{Batches, Steps};
use berth_storage::Contents;
use berth_types::Error;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::Slice;
use crate::cache::{Entry, Pages};
use crate::lookup::Source;
use crate::sub_plan::SubPlan;
use crate::units::Unit;

/// An entry that is being computed, and how much more it may take.
struct Draft {
    pages: Vec<Bytes>,
    rows_left: u64,
    bytes_left: usize,
}

pub fn read(sub_plan: Arc<SubPlan>, steps: &dyn Steps, source: Source) -> Batches {
    let draft =
        |rows_left| Draft { pages: Vec::new(), rows_left, bytes_left: sub_plan.cache.entry_bytes_max() };
    match source {
        Source::Hit(pages) => decoded(vec![pages]),
        Source::Merge { key, versions, hits } => {
            keeping(steps.merge(decoded(hits)), draft(u64::MAX), move |pages| {
                if let Some(pages) = pages {
                    sub_plan.cache.insert(key, Entry::Merged { versions, pages });
                }
            })
        }
        Source::Fill { bucket, unit: Unit { parts, rows, slot, .. }, version, has_neighbours } => {
            let states = compute(&sub_plan, steps, sub_plan.slice([(bucket, Contents::of(parts))]));
            keeping(states, draft(rows / sub_plan.rules.shrinkage_min), move |pages| match pages {
                Some(pages) => {
                    sub_plan.cache.insert(slot, Entry::Partial { version, pages, was_hit: false.into() })
                }
                None => {
                    sub_plan.cache.insert(slot, Entry::Oversized);
                    if has_neighbours {
                        sub_plan.enlarge_units(rows);
                    }
                }
            })
        }
        Source::Rest(slice) => compute(&sub_plan, steps, slice),
    }
}

/// It can open only the inputs that the key names.
fn compute(sub_plan: &SubPlan, steps: &dyn Steps, slice: Slice) -> Batches {
    let (driver, named) = (sub_plan.driver.clone(), sub_plan.decomposable.inputs.clone());
    let open: Arc<berth_exec::Open> = Arc::new(move |request| match named.contains(&request.index) {
        true => driver.open(request, &slice),
        false => stream::iter([Err(Error::internal("a sub-plan reads an input that its key lacks"))]).boxed(),
    });
    steps.states_apart(open.clone(), vec![open]).map_ok(|(_, states)| states).boxed()
}

fn decoded(entries: Vec<Pages>) -> Batches {
    stream::iter(entries.into_iter().flat_map(|pages| pages.to_vec()).map(berth_exchange::decode)).boxed()
}

/// Passes `states` on. Only if they end, and without an error, is `keep` called: with them all, or with `None` if
/// they were too many.
fn keeping(states: Batches, draft: Draft, keep: impl FnOnce(Option<Pages>) + Send + 'static) -> Batches {
    let next = async |(mut states, draft, keep): (Batches, Option<Draft>, Box<dyn FnOnce(_) + Send>)| {
        let Some(batch) = states.try_next().await? else {
            keep(draft.map(|draft| draft.pages.into()));
            return Ok(None);
        };
        let draft = draft.and_then(|draft| draft.with(&batch));
        Ok(Some((batch, (states, draft, keep))))
    };
    stream::try_unfold((states, Some(draft), Box::new(keep) as _), next).boxed()
}

impl Draft {
    fn with(mut self, states: &RecordBatch) -> Option<Draft> {
        self.rows_left = self.rows_left.checked_sub(states.num_rows() as u64)?;
        // A copy, since the encoder leaves room to spare.
        let page = Bytes::copy_from_slice(&berth_exchange::encode(states).ok()?);
        self.bytes_left = self.bytes_left.checked_sub(page.len())?;
        self.pages.push(page);
        Some(self)
    }
}
