//! One optimised plan for all the queries that differ only in the constants of their filters.
//!
//! A query's *shape* is its plan before the optimiser, with a *slot* in the place of each test against constants:
//!
//! ```text
//! account IN (7, 8) AND day >= current_date - 30          slot_0(account) AND slot_1(day)
//! ```
//!
//! A shape is optimised as it is, and kept as a *template*. Each query puts its own tests in the slots of that.
//! Unless it is [evident](Filler::is_evident_in) that the optimiser needs no constant, the first query is optimised with
//! its own, and the second keeps a template only if that gives the first one's plan.
//!
//! Invariant: nothing that is kept has seen a slot's constants. Every query is still bound and lowered with its own, so
//! whatever they decide there is in the shape. The planner gets them too, to prune, estimate and match views by.

mod fill;
mod folds;
mod lift;
mod slot;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use self::fill::{Filler, digest, outline};
use self::folds::Folds;
use self::lift::{Shape, bytes_of};
use self::slot::Test;
use crate::optimise::{Optimised, Optimiser};
use crate::rules::optimiser::RuleSet;

/// A plan may take this part of the cache.
const PLANS_MIN: usize = 16;
const USUAL_ENTRY_BYTES: usize = 8 << 10;

pub struct Shapes {
    /// By the digest of the shape.
    entries: Cache<u64, Arc<Entry>, ByBytes>,
    plan_bytes_max: usize,
    folds: Folds,
}

enum Entry {
    Seen { times: u32, sample: Option<Sample> },
    Kept { shape: Box<Shape>, template: Box<Optimised>, bytes: usize },
}

/// What the optimiser made of a shape when it saw the constants.
struct Sample {
    filler: Filler,
    outline: (Vec<Vec<u64>>, u64),
}

#[derive(Clone)]
struct ByBytes;

impl Shapes {
    pub fn new(bytes: usize) -> Shapes {
        let options = quick_cache::OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(bytes / USUAL_ENTRY_BYTES)
            .weight_capacity(bytes as u64)
            .build()
            .expect("both capacities are given");
        let entries = Cache::with_options(options, ByBytes, Default::default(), Default::default());
        Shapes { entries, plan_bytes_max: bytes / PLANS_MIN, folds: Folds::new() }
    }

    pub fn count_templates(&self) -> usize {
        self.entries.iter().filter(|(_, entry)| matches!(**entry, Entry::Kept { .. })).count()
    }

    /// What `optimiser` makes of a whole statement's plan, and whether that came from an earlier query's.
    pub fn optimise(&self, plan: LogicalPlan, optimiser: &Optimiser) -> Result<(Optimised, bool)> {
        let shape = || Shape::of(&plan, optimiser, &self.folds, self.plan_bytes_max).ok()?;
        let Some((shape, filler)) = (optimiser.rules == RuleSet::All).then(shape).flatten() else {
            return Ok((optimiser.optimise(plan, false)?, false));
        };
        let key = digest(&shape);
        let mut entry = self.entries.get(&key);
        let is_known = entry.is_some();
        let kept = match entry.as_deref() {
            None => keep_if_evident(&shape, &filler, optimiser),
            Some(Entry::Seen { sample: Some(sample), .. }) => keep_if_like(&shape, sample, optimiser),
            Some(_) => Ok(None),
        };
        if let Ok(Some(kept)) = kept {
            self.entries.insert(key, entry.insert(Arc::new(kept)).clone());
        }
        let times = match entry.as_deref() {
            None => 1u32,
            Some(Entry::Kept { shape: own, .. }) if **own != shape => 1,
            Some(Entry::Seen { times, .. }) => times.wrapping_add(1),
            Some(Entry::Kept { template, .. }) => {
                return match filler.fill(template) {
                    Ok(filled) => Ok((filled, is_known)),
                    Err(_) => Ok((optimiser.optimise(plan, false)?, false)),
                };
            }
        };
        let optimised = optimiser.optimise(plan, false)?;
        // A sample may have been an odd one, so a shape is tried again, ever more rarely.
        let is_sample = times.is_power_of_two() && times.ilog2().is_multiple_of(2);
        let outline = is_sample.then(|| outline(&optimised)).transpose()?;
        let sample = outline.map(|outline| Sample { filler, outline });
        self.entries.insert(key, Arc::new(Entry::Seen { times, sample }));
        Ok((optimised, false))
    }
}

fn keep_if_evident(shape: &Shape, filler: &Filler, optimiser: &Optimiser) -> Result<Option<Entry>> {
    if !filler.is_evident_in(&Optimised { plan: shape.plan.clone(), shared: Vec::new(), reusable: true })? {
        return Ok(None);
    }
    let shape = shape.without_statistics()?;
    let template = optimiser.optimise(shape.plan.clone(), false)?;
    (template.reusable && filler.is_evident_in(&template)?).then(|| kept(shape, template)).transpose()
}

fn keep_if_like(
    shape: &Shape,
    Sample { filler, outline: wanted }: &Sample,
    optimiser: &Optimiser,
) -> Result<Option<Entry>> {
    let shape = shape.without_statistics()?;
    // The optimiser puts cheap terms first, and takes a slot for a dear one.
    let template = filler.in_order(optimiser.optimise(shape.plan.clone(), false)?, &wanted.0)?;
    (template.reusable && outline(&filler.fill(&template)?)? == *wanted)
        .then(|| kept(shape, template))
        .transpose()
}

fn kept(shape: Shape, template: Optimised) -> Result<Entry> {
    let plans = template.shared.iter().chain([&template.plan, &shape.plan]);
    let bytes = plans.map(bytes_of).sum::<Result<usize>>()? + shape.bytes_of_tables();
    Ok(Entry::Kept { shape: shape.into(), template: template.into(), bytes })
}

impl Weighter<u64, Arc<Entry>> for ByBytes {
    fn weight(&self, _: &u64, entry: &Arc<Entry>) -> u64 {
        let own = match &**entry {
            Entry::Seen { sample, .. } => {
                sample.iter().flat_map(|it| &it.filler.tests).map(Test::bytes).sum()
            }
            Entry::Kept { bytes, .. } => *bytes,
        };
        (2 * size_of::<Entry>() + own) as u64
    }
}
