//! Proves an insert's keys distinct by their order, which costs far less than hashing them.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::{eq, lt};
use berth_types::{Error, Key, Result};

use crate::Store;
use crate::stored::Segment;
use crate::zone::Zone;

/// A smaller one is hashed sooner than it is read twice.
const ROWS_MIN: u64 = 1024;

impl Store {
    /// Gives it its [`Segment::key_zones`], if it is sorted by its key and has none twice.
    pub(super) fn note_ascending_keys(&self, insert: &Arc<Segment>, key: &Key) -> Result<()> {
        let kinds = &insert.shape.kinds;
        let is_of_key = |column: &usize| {
            key.columns.iter().any(|it| it.position == *column) && Zone::ranks(kinds[*column])
        };
        let leading = Vec::from_iter(insert.shape.sort_by.iter().copied().take_while(is_of_key));
        if insert.rows < ROWS_MIN || leading.len() < key.columns.len() || insert.key_zones.get().is_some() {
            return Ok(());
        }
        let columns = self.whole_columns(insert, &leading)?;
        if columns.iter().all(|values| values.null_count() == 0) && ascend_strictly(&columns)? {
            let zone = |(column, values): (usize, &ArrayRef)| (column, Zone::of(kinds[column], values));
            insert.key_zones.get_or_init(|| leading.into_iter().zip(&columns).map(zone).collect());
        }
        Ok(())
    }
}

fn ascend_strictly(columns: &[ArrayRef]) -> Result<bool> {
    let pairs = columns[0].len() - 1;
    let mut is_less = BooleanBuffer::new_unset(pairs);
    for values in columns.iter().rev() {
        let (this, next) = (values.slice(0, pairs), values.slice(1, pairs));
        let [less, equal] = [lt, eq].map(|compare| compare(&this, &next).map_err(Error::internal));
        is_less = less?.values() | &(equal?.values() & &is_less);
    }
    Ok(is_less.count_set_bits() == pairs)
}

#[cfg(test)]
mod tests {
    use arrow::array::Int32Array;

    use super::*;

    #[test]
    fn rows_ascend_as_their_tuples_do() {
        for digits in 0..9i32.pow(3) {
            let rows = [digits % 9, digits / 9 % 9, digits / 81];
            let column =
                |of: fn(i32) -> i32| Arc::new(Int32Array::from_iter_values(rows.map(of))) as ArrayRef;
            let columns = [column(|row| row / 3), column(|row| row % 3)];
            assert_eq!(ascend_strictly(&columns), Ok(rows.is_sorted_by(|this, next| this < next)));
        }
    }
}
