//! Broadcasts a large dimension as bitmaps of its keys, so that the facts stay where they are (journal/key-bitmaps.md).
//!
//! Surrogate keys lie close together. So one row can stand for all of 64 neighbouring keys that have the same *labels*,
//! which are the dimension's columns that are read above the join.
//!
//! ```text
//!  facts JOIN dimension ON fact_key = key
//!
//!  facts JOIN (SELECT labels, key >> 6 AS word, bit_or(1 << key) AS bitmap FROM dimension GROUP BY labels, word)
//!        ON fact_key >> 6 = word AND (bitmap >> fact_key) & 1 = 1
//! ```
//!
//! A shift takes only the low six bits of its count. The executor has a quick way for such a join.
//!
//! Invariant: a bitmap forgets how often it has had a key. So the keys are unique, or the join only asks whether one is there.

use berth_sql::functions::number::bits::SHIFT_LEFT;
use berth_sql::session::SESSION;
use datafusion::logical_expr::lit;

use super::cost::Volume;
use super::{Distributor, Placed, is_exact};
use crate::tree::key_bitmaps::{has_key, word};
use crate::tree::{Aggregate, Col, ColSet, Distribution, Join, Route, Side};

/// Fewer are broadcast as they are in a few milliseconds. Their keys then also filter the scan of the facts.
const ROWS_MIN: f64 = 150_000.0;
/// Every worker holds them all, in about 100 bytes each. If they spilled, so would the facts.
const BITMAPS_MAX: f64 = 200_000.0;
/// A fact is tested against the bitmap of each combination of labels.
const LABELS_MAX: f64 = 8.0;
/// Facts that move also lose their stored forms and their summary, which no cost counts.
const COST_RATIO_MAX: f64 = 2.0;

impl Distributor<'_> {
    /// The same join with one side as broadcast bitmaps, if that takes less than the `cost` of moving rows.
    pub(super) fn with_key_bitmaps(
        &mut self,
        join: &Join,
        inputs: &[Placed; 2],
        needed: &ColSet,
        cost: f64,
    ) -> Option<(Join, [Placed; 2])> {
        let options = self.options;
        let is_forced = options.always_split && options.join_filters == Some(true);
        let is_barred = options.for_export || options.join.is_some() || options.join_filters == Some(false);
        let [(left, right)] = join.key_columns()[..] else { return None };
        let are_integers = [left, right].iter().all(|key| self.columns.kind(*key).is_signed_integer());
        if is_barred || cost == 0.0 || !are_integers || join.nulls_match || !join.conditions.is_empty() {
            return None;
        }
        let offer = |side: usize| {
            let (Placed { tree: dimension, distribution }, facts) = (&inputs[side], &inputs[1 - side]);
            let is_read = |column: &Col| join.gives_side(side) && needed.contains(column);
            let labels = Vec::from_iter(dimension.output.iter().copied().filter(is_read));
            let is_right = !Side::of(join.kind)[side].preserved
                && labels.iter().all(|label| is_exact(self.columns.kind(*label)))
                && (!join.gives_side(side)
                    || dimension.is_scan() && join.matches_once(side, dimension, self.columns));
            let is_divided = |rows: &Distribution| matches!(rows, Distribution::Partitions(_));
            if !is_right || !is_divided(distribution) || !is_divided(&facts.distribution) {
                return None;
            }
            let combinations = dimension.estimate.groups(&labels);
            let words = dimension.estimate.value(&word([left, right][side])).distinct;
            let label_bytes: f64 = labels.iter().map(|label| dimension.estimate.column(*label).bytes).sum();
            let bitmaps = Volume { distribution, rows: combinations * words, row_bytes: 16.0 + label_bytes };
            let own_cost = self.costs.grouped_broadcast(dimension.rows(), bitmaps, &facts.distribution);
            let pays = own_cost < COST_RATIO_MAX * cost
                && dimension.rows() >= ROWS_MIN
                && bitmaps.rows <= BITMAPS_MAX
                && combinations <= LABELS_MAX;
            (pays || is_forced).then_some((side, labels, own_cost))
        };
        let (side, labels, _) = (0..2).filter_map(offer).min_by(|a, b| a.2.total_cmp(&b.2))?;

        let (key, fact_key) = if side == 0 { (left, right) } else { (right, left) };
        let (mut of_dimension, mut of_facts, mut calls) = (Vec::new(), Vec::new(), Vec::new());
        let own_word = self.columns.holding(word(key), &mut of_dimension);
        let fact_word = self.columns.holding(word(fact_key), &mut of_facts);
        let bit = self.columns.holding(SHIFT_LEFT.call(vec![lit(1i64), key.expr()]), &mut of_dimension);
        let bitmap = SESSION.aggregate_functions().get("bit_or")?.call(vec![bit.expr()]);
        let bitmap = self.columns.holding(bitmap, &mut calls);

        let rows = self.compute(inputs[side].clone(), &of_dimension);
        let bitmaps =
            self.in_two_phases(Aggregate::new([vec![own_word], labels].concat(), calls), rows, vec![]);
        let mut sides =
            [self.send(bitmaps, &Route::Broadcast), self.compute(inputs[1 - side].clone(), &of_facts)];
        let mut words = [own_word.expr(), fact_word.expr()];
        sides.swap(0, side);
        words.swap(0, side);
        Some((
            Join { keys: vec![words.into()], conditions: vec![has_key(bitmap, fact_key)], ..join.clone() },
            sides,
        ))
    }
}
