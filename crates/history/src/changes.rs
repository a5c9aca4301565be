//! With a primary key, a third of the feed's rows amend or cancel loaded orders.
//!
//! No order is changed by two batches. So a version is still just a set of batches, and each of them contributes its
//! orders either as they were or as they have become.
//!
//! | An id's last digit | |
//! |---|---|
//! | 1 | changed by the feed, which works back from the newest order |
//! | 2 | changed by the feed, a few in each batch, from all five years |
//! | 3 | upserted as it is at the end of the load, so that a tenth of the stored rows are deleted ones |

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema};

use crate::columns::{ORDERS, Row};
use crate::generator::{Generator, record_batch, tables};

pub const PRIMARY_KEY: &str = "merchant_id, order_id, placed_at";
/// The column of a keyed batch that says what to do with each row.
pub const OPERATION: &str = "operation";
const OLD_ONE_IN: i64 = 32;
const CANCELLED_PERCENT: i32 = 10;
/// A prime, so that its multiples visit every order once.
const STRIDE: i128 = 2_654_435_761;

impl Generator {
    /// The loaded orders that this batch changes. There are none once the feed has been through them all.
    pub(crate) fn changed_ids(&self, batch: i64) -> Vec<i64> {
        let (count, tens) = (if self.is_keyed { self.batch_rows() / 2 } else { 0 }, self.orders / 10);
        let old = (count + OLD_ONE_IN - 1) / OLD_ONE_IN;
        let turns = |each: i64| batch * each..tens.min((batch + 1) * each);
        let recent = turns(count - old).map(|turn| (tens - 1 - turn) * 10 + 1);
        let scattered = |turn| (i128::from(turn) * STRIDE % i128::from(tens)) as i64 * 10 + 2;
        recent.chain(turns(old).map(scattered)).collect()
    }

    /// What a change makes of an order. None if it is cancelled.
    pub(crate) fn changed(&self, id: i64) -> Option<Row> {
        let order = self.order(id);
        (order.dice.pick("cancelled", 100) >= CANCELLED_PERCENT).then_some(Row { is_amended: true, ..order })
    }

    pub(crate) fn keyed_batch(&self, batch: i64) -> RecordBatch {
        let new = self.batch_ids(batch).map(|id| (self.order(id), "I"));
        let change = |id| self.changed(id).map_or_else(|| (self.order(id), "D"), |amended| (amended, "U"));
        with_operations(new.chain(self.changed_ids(batch).into_iter().map(change)))
    }

    /// A tenth of one part of the orders, to upsert once all are loaded.
    pub fn repeated_part(&self, index: usize) -> RecordBatch {
        with_operations(self.part_ids(index).filter(|id| id % 10 == 3).map(|id| (self.order(id), "U")))
    }
}

fn with_operations(changes: impl Iterator<Item = (Row, &'static str)>) -> RecordBatch {
    let (rows, operations): (Vec<_>, Vec<_>) = changes.unzip();
    let (schema, mut columns, _) = record_batch(&tables()[0], ORDERS, &rows).into_parts();
    columns.push(Arc::new(StringArray::from(operations)));
    let fields =
        schema.fields().iter().cloned().chain([Arc::new(Field::new(OPERATION, DataType::Utf8, false))]);
    RecordBatch::try_new(Arc::new(Schema::new(Vec::from_iter(fields))), columns)
        .expect("a column was added to each")
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn no_order_is_changed_twice() {
        let generator = Generator::new(0.001, 1, 56).keyed();
        let ids = Vec::from_iter((0..500).flat_map(|batch| generator.changed_ids(batch)));
        assert_eq!([ids.len(), HashSet::<&i64>::from_iter(&ids).len()], [3000; 2]);
        assert!(ids.iter().all(|id| (0..generator.orders).contains(id)));
    }
}
