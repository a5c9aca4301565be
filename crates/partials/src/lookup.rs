//! Decides where a sub-plan's states over one driver's buckets are to come from.
//!
//! Invariant: each part that the window overlaps is in exactly one [`Source`].

use berth_storage::{Contents, Part};
use berth_types::{Bucket, Caching, PartialCounts, Result};

use crate::Slice;
use crate::cache::{Entry, Pages, Verdict};
use crate::key::Key;
use crate::sub_plan::SubPlan;
use crate::units::{Divider, Division, Unit};

pub enum Source {
    Hit(Pages),
    /// Hits, which are also to be kept as one entry.
    Merge {
        key: Key,
        versions: Vec<Key>,
        hits: Vec<Pages>,
    },
    /// A miss, whose partial is to be kept.
    Fill {
        bucket: Bucket,
        unit: Unit,
        version: Key,
        has_neighbours: bool,
    },
    /// The tails and the other misses of all buckets, which are read together.
    Rest(Slice),
}

pub struct Lookup<'a> {
    sub_plan: &'a SubPlan,
    /// Empty if there would be nothing but the rest.
    pub sources: Vec<Source>,
    pub counts: PartialCounts,
}

impl Lookup<'_> {
    pub async fn of<'a>(sub_plan: &'a SubPlan, buckets: &[Bucket]) -> Result<Lookup<'a>> {
        let SubPlan { driver, decomposable, key, rules, .. } = sub_plan;
        let window = decomposable.window_in(driver.program());
        let divider = Divider { sub_plan: *key, unit_rows_min: rules.unit_rows_min, window };
        let mut lookup = Lookup { sub_plan, sources: Vec::new(), counts: PartialCounts::default() };
        let (mut rest, mut repeated) = (Vec::new(), None);
        for &bucket in buckets {
            let Some(contents) = driver.contents(decomposable.scan, bucket) else { continue };
            if contents.rows() < rules.unit_rows_min {
                lookup.counts.unkept_rows += contents.rows();
                rest.push((bucket, contents.clone()));
                continue;
            }
            let Division { units, rest: mut parts } =
                divider.divide(bucket, contents, sub_plan.unit_rows_in(bucket));
            if !units.is_empty() {
                if repeated.is_none() {
                    repeated = Some(sub_plan.name_others(bucket, false).await?);
                }
                let others = Key::of(&(repeated, sub_plan.name_others(bucket, true).await?));
                parts.extend(lookup.add_units(bucket, units, others));
            }
            lookup.counts.unkept_rows += parts.iter().map(Part::stored_rows).sum::<u64>();
            rest.extend((!parts.is_empty()).then(|| (bucket, Contents::of(parts))));
        }
        if !lookup.sources.is_empty() && !rest.is_empty() {
            lookup.sources.push(Source::Rest(sub_plan.slice(rest)));
        }
        Ok(lookup)
    }

    /// Returns the parts of the units that are declined. `others` names the rows of the other inputs.
    fn add_units(&mut self, bucket: Bucket, units: Vec<Unit>, others: Key) -> Vec<Part> {
        let SubPlan { cache, caching, rules, .. } = self.sub_plan;
        let has_neighbours = units.len() > 1;
        let wanted: Vec<Key> = units.iter().map(|unit| unit.version(others)).collect();
        // Windows that begin in different units each have a merged entry.
        let key = Key::of(&("merged", units.iter().find(|unit| !unit.is_edge).map(|unit| unit.slot)));
        let entry = cache.get(key);
        let (merged, mut hits) = match entry.as_deref() {
            Some(Entry::Merged { versions, pages }) if is_subsequence(versions, &wanted) => {
                (&versions[..], vec![pages.clone()])
            }
            _ => (&[][..], Vec::new()),
        };
        let (mut merged, mut versions, mut declined) = (merged.iter().peekable(), Vec::new(), Vec::new());
        for (unit, version) in units.into_iter().zip(wanted) {
            let is_expected_again = match caching {
                Caching::Off | Caching::FirstSight => false,
                Caching::Sliding => !unit.is_edge,
                Caching::Repeated | Caching::Always => true,
            };
            if merged.next_if_eq(&&version).is_some() {
                self.count_hit(&unit);
                versions.push(version);
                continue;
            }
            match cache.judge(unit.slot, version, is_expected_again) {
                // Tomorrow's edges are others, and must not take the merged entry with them.
                Verdict::Hit(pages) if unit.is_edge => {
                    self.count_hit(&unit);
                    self.sources.push(Source::Hit(pages));
                }
                Verdict::Hit(pages) => {
                    self.count_hit(&unit);
                    versions.push(version);
                    hits.push(pages);
                }
                Verdict::Admit => {
                    self.counts +=
                        PartialCounts { misses: 1, admitted_rows: unit.rows, ..Default::default() };
                    self.sources.push(Source::Fill { bucket, unit, version, has_neighbours });
                }
                Verdict::Decline => {
                    self.counts.misses += 1;
                    declined.extend(unit.parts);
                }
            }
        }
        assert!(merged.next().is_none(), "a merged entry has only units that are wanted");
        let bytes: usize = hits.iter().flat_map(|pages| pages.iter()).map(|page| page.len()).sum();
        match hits.len() >= rules.merged_min && bytes <= cache.entry_bytes_max() {
            true => self.sources.push(Source::Merge { key, versions, hits }),
            false => self.sources.extend(hits.into_iter().map(Source::Hit)),
        }
        declined
    }

    fn count_hit(&mut self, unit: &Unit) {
        self.counts += PartialCounts { hits: 1, hit_rows: unit.rows, ..Default::default() };
    }
}

fn is_subsequence(keys: &[Key], of: &[Key]) -> bool {
    let mut rest = of.iter();
    keys.iter().all(|key| rest.any(|other| other == key))
}
