//! Makes the rows: the loaded ones in parts that are in order of time, and the feed's in numbered batches.
//!
//! An order is a function of the seed and of its id. Loaded orders have the ids from 0, and batch `b` of the
//! feed has the ids from `FIRST_FED_ID + b * batch_rows`.

use std::ops::Range;

use arrow::array::RecordBatch;
use berth_workload::{Dice, Layout, Table};

use crate::columns::{Column, DIMENSIONS, ORDERS, PRODUCTS, Row, WAREHOUSES};
use crate::values::{DAY_S, NULL};

/// The first seconds of 2022 and of 2027.
pub(crate) const SPAN_S: Range<i64> = 1_640_995_200..1_798_761_600;
/// The merchant that makes its bucket 50 times the others.
pub(crate) const GIANT: i64 = 0;
const GIANT_BUCKETS: f64 = 49.0;
const MERCHANTS_A_BUCKET: u32 = 40;
const ROWS_AT_SCALE_1: f64 = 15e6;
const PART_ROWS: i64 = 8_192;
const FIRST_FED_ID: i64 = 1 << 44;
/// Enough to reach about five buckets in six, though the giant takes its share.
const FED_ROWS_A_BUCKET: i64 = 4;
/// Orders are reported up to this late, so ids are only nearly in order of time.
const LATENESS_S: i32 = 1_800;
/// The feed's orders lie in the last three days, most of them in the last.
const FED_SPAN_S: i64 = 3 * DAY_S;

pub const INDEX_SQL: &str = "CREATE INDEX ON orders (order_uuid)";
pub const VIEWS_SQL: &str = include_str!("views.sql");
/// Each visible batch of the feed, and its rows. A condition on `feed_batch` and a GROUP BY 1 are to follow.
pub const CENSUS_SQL: &str =
    "SELECT feed_batch, count(*) FROM orders WHERE placed_at >= TIMESTAMP '2026-12-28 00:00:00'";

/// `orders` comes first.
pub fn tables() -> Vec<Table> {
    let by_merchant = |sort_by| Layout::Bucketed { by: "merchant_id", group: "merchant", sort_by };
    let table = |name, layout, columns: &[Column]| {
        Table::new(name, layout, &columns.iter().map(|c| (c.name, c.format.sql_type())).collect::<Vec<_>>())
    };
    let layouts = [by_merchant(None), Layout::Replicated, Layout::Replicated];
    let dimensions =
        DIMENSIONS.iter().zip(layouts).map(|(each, layout)| table(each.name, layout, each.columns));
    [table("orders", by_merchant(Some("placed_at")), ORDERS)].into_iter().chain(dimensions).collect()
}

#[derive(Clone, Copy)]
pub struct Generator {
    dice: Dice,
    buckets: u32,
    pub(crate) orders: i64,
    pub(crate) is_keyed: bool,
}

impl Generator {
    /// Scale 1 is 15 million orders. The number of buckets decides how many are the giant's.
    pub fn new(scale: f64, seed: u64, buckets: u32) -> Self {
        assert!(scale > 0.0 && buckets > 0, "there must be rows and buckets");
        Self {
            dice: Dice::new(seed),
            buckets,
            orders: (ROWS_AT_SCALE_1 * scale).ceil() as i64,
            is_keyed: false,
        }
    }

    /// Its feed also changes orders.
    pub fn keyed(self) -> Self {
        Self { is_keyed: true, ..self }
    }

    pub fn parts(&self, table: &Table) -> usize {
        if table.name == "orders" { self.order_parts() } else { 1 }
    }

    pub fn part(&self, table: &Table, index: usize) -> RecordBatch {
        assert!(index < self.parts(table), "{} has no part {index}", table.name);
        let Some(dimension) = DIMENSIONS.iter().position(|dimension| dimension.name == table.name) else {
            return record_batch(table, ORDERS, &self.order_rows(self.part_ids(index)));
        };
        let members = [self.merchants(), PRODUCTS, WAREHOUSES][dimension].into();
        let rows: Vec<Row> = (0..members).map(|id| self.member(id)).collect();
        record_batch(table, DIMENSIONS[dimension].columns, &rows)
    }

    /// A load commits this many parts at a time, so that each commit gives a bucket about one part.
    pub fn parts_a_commit(&self) -> usize {
        self.buckets as usize
    }

    pub fn batch_rows(&self) -> i64 {
        FED_ROWS_A_BUCKET * i64::from(self.buckets)
    }

    /// The orders that the feed commits as this batch.
    pub fn batch(&self, batch: i64) -> RecordBatch {
        if self.is_keyed {
            return self.keyed_batch(batch);
        }
        record_batch(&tables()[0], ORDERS, &self.order_rows(self.batch_ids(batch)))
    }

    pub(crate) fn merchants(&self) -> i32 {
        (self.buckets * MERCHANTS_A_BUCKET) as i32
    }

    pub(crate) fn order_parts(&self) -> usize {
        (self.orders as usize).div_ceil(PART_ROWS as usize)
    }

    pub(crate) fn part_ids(&self, index: usize) -> Range<i64> {
        index as i64 * PART_ROWS..self.orders.min((index as i64 + 1) * PART_ROWS)
    }

    pub(crate) fn batch_ids(&self, batch: i64) -> Range<i64> {
        let first = FIRST_FED_ID + batch * self.batch_rows();
        first..first + self.batch_rows()
    }

    pub(crate) fn order_rows(&self, ids: Range<i64>) -> Vec<Row> {
        ids.map(|id| self.order(id)).collect()
    }

    pub(crate) fn order(&self, id: i64) -> Row {
        let dice = self.dice.of(id).of(1);
        let is_giant = dice.draw("giant") * (f64::from(self.buckets) + GIANT_BUCKETS) < GIANT_BUCKETS;
        let other = 1 + dice.pick_skewed("merchant", self.merchants() - 1, 2.0);
        let (placed_s, feed_batch) = if id < FIRST_FED_ID {
            // Business grows steadily: the last day has three times the orders of the first.
            let elapsed = ((1.0 + 8.0 * id as f64 / self.orders as f64).sqrt() - 1.0) / 2.0;
            let reported_s = SPAN_S.start + (elapsed * (SPAN_S.end - SPAN_S.start) as f64) as i64;
            (SPAN_S.start.max(reported_s - i64::from(dice.pick_skewed("late", LATENESS_S, 4.0))), NULL)
        } else {
            let age_s = dice.pick_skewed("age", FED_SPAN_S as i32, 3.0);
            (SPAN_S.end - 1 - i64::from(age_s), (id - FIRST_FED_ID) / self.batch_rows())
        };
        let merchant = if is_giant { GIANT } else { other.into() };
        Row { id, dice, world: self.dice, merchant, placed_s, feed_batch, is_amended: false }
    }

    /// A row of a dimension.
    pub(crate) fn member(&self, id: i64) -> Row {
        let dice = self.dice.of(id).of(2);
        Row {
            id,
            dice,
            world: self.dice,
            merchant: NULL,
            placed_s: NULL,
            feed_batch: NULL,
            is_amended: false,
        }
    }
}

pub(crate) fn record_batch(table: &Table, columns: &[Column], rows: &[Row]) -> RecordBatch {
    let array = |column: &Column| column.format.array(&rows.iter().map(column.code).collect::<Vec<_>>());
    RecordBatch::try_new(table.schema.clone(), columns.iter().map(array).collect())
        .expect("the columns match the table")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seed_alone_decides_the_rows() {
        let part = |seed| Generator::new(0.01, seed, 56).part(&tables()[0], 2);
        assert!(part(1).num_columns() >= 60);
        assert!(part(1) == part(1) && part(1) != part(2));
    }

    #[test]
    fn orders_span_five_years_and_the_giant_fills_fifty_buckets() {
        let generator = Generator::new(0.01, 1, 840);
        let rows = generator.order_rows(0..generator.orders);
        let giant = rows.iter().filter(|row| row.merchant == GIANT).count();
        assert!((46..52).contains(&(giant * 840 / (rows.len() - giant))), "{giant} rows");
        assert!(rows.is_sorted_by(|a, b| a.placed_s <= b.placed_s + i64::from(LATENESS_S)));
        assert!(rows[0].placed_s == SPAN_S.start && rows[rows.len() - 1].placed_s > SPAN_S.end - DAY_S);
    }
}
