//! Functions of arrays. DataFusion's change only the first match, and give NULL for a NULL to look for.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, ListArray, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::kernels::cmp::not_distinct;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{filter, not, take};
use arrow::datatypes::{DataType, Field};
use datafusion::error::Result;
use datafusion::logical_expr::type_coercion::binary::comparison_coercion;

use super::scalar::Scalar;

pub(super) const REMOVE: Scalar = Scalar {
    name: "array_remove",
    takes: |kinds| with_items(kinds).filter(|_| kinds.len() == 2),
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| {
        let items = Items::of(&arguments[0]);
        let kept = not(&items.matching(&arguments[1])?)?;
        let count = |ends: &[i32]| kept.slice(ends[0] as usize, (ends[1] - ends[0]) as usize).true_count();
        let offsets = OffsetBuffer::from_lengths(items.offsets.windows(2).map(count));
        Ok(lists(offsets, filter(&items.values, &kept)?, &arguments[0]))
    },
};

pub(super) const REPLACE: Scalar = Scalar {
    name: "array_replace",
    takes: |kinds| with_items(kinds).filter(|_| kinds.len() == 3),
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| {
        let items = Items::of(&arguments[0]);
        let values = zip(&items.matching(&arguments[1])?, &items.beside(&arguments[2])?, &items.values)?;
        Ok(lists(items.offsets, values, &arguments[0]))
    },
};

/// For an array, and values like its items. Quoted constants take the items' type.
fn with_items(kinds: &[DataType]) -> Option<Vec<DataType>> {
    let [DataType::List(item), others @ ..] = kinds else { return None };
    let mut typed = others.iter().filter(|kind| !kind.is_string());
    let item = typed.try_fold(item.data_type().clone(), |item, other| comparison_coercion(&item, other))?;
    Some([vec![DataType::new_list(item.clone(), true)], vec![item; others.len()]].concat())
}

/// Those of a column of arrays, end to end.
pub(super) struct Items {
    pub values: ArrayRef,
    pub offsets: OffsetBuffer<i32>,
}

impl Items {
    pub fn of(column: &ArrayRef) -> Items {
        let (lists, ends) = (column.as_list::<i32>(), column.as_list::<i32>().offsets());
        let values = lists.values().slice(ends[0] as usize, (ends[lists.len()] - ends[0]) as usize);
        Items { values, offsets: OffsetBuffer::from_lengths(ends.lengths()) }
    }

    /// For each item, the value that `column` has in its row.
    fn beside(&self, column: &ArrayRef) -> Result<ArrayRef> {
        let rows = self.offsets.lengths().zip(0..).flat_map(|(length, row)| std::iter::repeat_n(row, length));
        Ok(take(column, &UInt32Array::from_iter_values(rows), None)?)
    }

    fn matching(&self, wanted: &ArrayRef) -> Result<BooleanArray> {
        Ok(not_distinct(&self.values, &self.beside(wanted)?)?)
    }
}

/// They are NULL where `original` is.
pub(super) fn lists(offsets: OffsetBuffer<i32>, values: ArrayRef, original: &ArrayRef) -> ArrayRef {
    let item = Arc::new(Field::new_list_field(values.data_type().clone(), true));
    Arc::new(ListArray::new(item, offsets, values, original.nulls().cloned()))
}
