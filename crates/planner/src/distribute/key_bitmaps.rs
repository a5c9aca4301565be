//! Broadcasts a large dimension as bitmaps of its keys, so that the facts stay where they are (journal/key-bitmaps.md).
//!
//! Surrogate keys lie close together. So one row can stand for all the keys of a block that have the same *labels*,
//! which are the dimension's columns that are read above the join.
//!
//! ```text
//!  facts JOIN dimension ON fact_key = key
//!
//!  facts JOIN (SELECT labels, key >> 16 AS block, key_bitmap(key) AS bitmap FROM dimension GROUP BY labels, block)
//!        ON fact_key >> 16 = block AND has_key(bitmap, fact_key)
//! ```
//!
//! The executor has a way of its own for such a join.
//!
//! Invariant: a bitmap forgets how often it has had a key. So the keys are unique, or the join only asks whether one is there.

use berth_sql::functions::aggregate::key_bitmaps::{BLOCK_KEYS, DENSE_BYTES, KEY_BITMAP};

use super::cost::Volume;
use super::join::JoinExchanges;
use super::{Distributor, Placed, is_exact};
use crate::JoinStrategy;
use crate::options::Pass;
use crate::tree::key_bitmaps::{block, has_key};
use crate::tree::{Aggregate, Col, ColSet, Distribution, Join, Route, Side};

/// Fewer are broadcast as they are in a few milliseconds.
const ROWS_MIN: f64 = 150_000.0;
/// The same for all workers together.
const SENT_ROWS_MIN: f64 = 600_000.0;
/// With fewer, a bitmap's row costs more than its keys do.
const KEYS_FOR_EACH_BITMAP_MIN: f64 = 16.0;
/// Fewer are looked up in a hash table, and do not filter the scan of the facts.
const KEYS_FOR_EACH_BLOCK_MIN: f64 = 256.0;
/// Of a bitmap's row in the join's table.
const ROW_BYTES: f64 = 100.0;
/// To read a key, to put it in its bitmap and to merge that: without labels, and with some.
const KEY_NS: [f64; 2] = [12.0, 20.0];
/// For each worker to note the labels of a key that comes in a list.
const LISTED_KEY_NS: f64 = 6.0;
/// And to lay a block out.
const BLOCK_NS: f64 = 4000.0;
/// Facts that move also lose their summary, and may spill, which no cost counts.
const MOVED_COST_RATIO: f64 = 1.5;

impl Distributor<'_> {
    /// The same join with one side as broadcast bitmaps, if that takes less than the `usual` exchanges.
    pub(super) fn with_key_bitmaps(
        &mut self,
        join: &Join,
        inputs: &[Placed; 2],
        needed: &ColSet,
        usual: &JoinExchanges,
    ) -> Option<(Join, [Placed; 2])> {
        let options = self.options;
        let is_forced = options.always_split && options.join_filters == Some(true);
        let is_barred = !options.runs(Pass::KeyBitmaps);
        let [(left, right)] = join.key_columns()[..] else { return None };
        let are_integers = [left, right].iter().all(|key| self.columns.kind(*key).is_signed_integer());
        if is_barred || usual.cost == 0.0 || !are_integers || join.nulls_match || !join.conditions.is_empty()
        {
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
            let (keys, combinations) = (dimension.rows(), dimension.estimate.groups(&labels));
            let blocks = dimension.estimate.value(&block([left, right][side])).distinct;
            let rows = combinations * blocks;
            let bytes_of = |keys: f64| (2.0 * keys).min(rows * DENSE_BYTES as f64);
            let lacking = (rows * BLOCK_KEYS as f64 - keys).max(0.0);
            let bitmaps = Volume { distribution, rows, row_bytes: bytes_of(keys).min(2.0 * lacking) / rows };
            let tables = self.costs.tables(&facts.distribution);
            let listed =
                if bytes_of(keys) < rows * DENSE_BYTES as f64 && !labels.is_empty() { keys } else { 0.0 };
            let own_cost = (listed * LISTED_KEY_NS + blocks * BLOCK_NS) * tables
                + self.costs.bitmaps_broadcast(keys, bitmaps, &facts.distribution)
                + keys * KEY_NS[labels.len().min(1)];
            // If they spilled, so would the facts. Its filters may pass every row.
            let rank_bits = (combinations + 2.0).log2().log2().ceil().exp2();
            let held = bytes_of(dimension.largest_scan_rows())
                + blocks * DENSE_BYTES as f64 * rank_bits
                + rows * ROW_BYTES;
            let ratio = if usual.strategy == JoinStrategy::Broadcast { 1.0 } else { MOVED_COST_RATIO };
            let pays = own_cost < ratio * usual.cost
                && keys >= ROWS_MIN.min(SENT_ROWS_MIN / tables)
                && keys >= (KEYS_FOR_EACH_BITMAP_MIN * rows).max(KEYS_FOR_EACH_BLOCK_MIN * blocks)
                && held <= self.costs.held_bytes_max;
            (pays || is_forced).then_some((side, labels, own_cost))
        };
        let (side, labels, _) = (0..2).filter_map(offer).min_by(|a, b| a.2.total_cmp(&b.2))?;

        let (key, fact_key) = if side == 0 { (left, right) } else { (right, left) };
        let (mut of_dimension, mut of_facts, mut calls) = (Vec::new(), Vec::new(), Vec::new());
        let own_block = self.columns.holding(block(key), &mut of_dimension);
        let fact_block = self.columns.holding(block(fact_key), &mut of_facts);
        let bitmap = self.columns.holding(KEY_BITMAP.call(vec![key.expr()]), &mut calls);

        let rows = self.compute(inputs[side].clone(), &of_dimension);
        let bitmaps =
            self.in_two_phases(Aggregate::new([vec![own_block], labels].concat(), calls), rows, vec![]);
        let mut sides =
            [self.send(bitmaps, &Route::Broadcast), self.compute(inputs[1 - side].clone(), &of_facts)];
        let mut blocks = [own_block.expr(), fact_block.expr()];
        sides.swap(0, side);
        blocks.swap(0, side);
        Some((
            Join { keys: vec![blocks.into()], conditions: vec![has_key(bitmap, fact_key)], ..join.clone() },
            sides,
        ))
    }
}
