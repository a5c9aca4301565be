//! Functions of arrays.
//!
//! Upstream difference: they change only the first match, give NULL for a NULL to look for, find that an array
//! contains a NULL, and take an array of two dimensions for one of arrays.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int32Array, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::kernels::cmp::not_distinct;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{filter, not, take};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::error::Result;
use datafusion::logical_expr::type_coercion::binary::comparison_coercion;

use super::items::{Items, lists};
use super::keys::{Key, canonical};
use super::scalar::{Scalar, has_text_for_uuids};

pub const REMOVE: Scalar = Scalar {
    name: "array_remove",
    takes: |kinds| with_items(kinds).filter(|_| kinds.len() == 2),
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| removed(arguments, canonical),
};

pub(super) fn removed(arguments: &[ArrayRef], key: Key) -> Result<ArrayRef> {
    let items = Items::of(&arguments[0]);
    let kept = not(&items.matching(&arguments[1], key)?)?;
    let count = |ends: &[i32]| kept.slice(ends[0] as usize, (ends[1] - ends[0]) as usize).true_count();
    let offsets = OffsetBuffer::from_lengths(items.offsets.windows(2).map(count));
    Ok(lists(offsets, filter(&items.values, &kept)?, &arguments[0]))
}

pub const REPLACE: Scalar = Scalar {
    name: "array_replace",
    takes: |kinds| with_items(kinds).filter(|_| kinds.len() == 3),
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| replaced(arguments, canonical),
};

pub(super) fn replaced(arguments: &[ArrayRef], key: Key) -> Result<ArrayRef> {
    let items = Items::of(&arguments[0]);
    let values = zip(&items.matching(&arguments[1], key)?, &items.beside(&arguments[2])?, &items.values)?;
    Ok(lists(items.offsets, values, &arguments[0]))
}

/// An array of any number of dimensions, as one of one.
pub const ELEMENTS: Scalar = Scalar {
    name: "array_elements",
    takes: |kinds| match kinds {
        [DataType::List(_) | DataType::Null] => Some(kinds.to_vec()),
        [DataType::FixedSizeList(item, _) | DataType::LargeList(item)] => {
            Some(vec![DataType::List(item.clone())])
        }
        _ => None,
    },
    gives: |kinds| match &kinds[0] {
        DataType::List(item) if matches!(item.data_type(), DataType::List(_)) => {
            (ELEMENTS.gives)(&[item.data_type().clone()])
        }
        DataType::List(item) => DataType::new_list(item.data_type().clone(), true),
        other => other.clone(),
    },
    compute: |arguments| {
        if arguments[0].data_type().is_null() {
            return Ok(arguments[0].clone());
        }
        let Items { values, offsets } = Items::elements(&arguments[0]);
        Ok(lists(offsets, values, &arguments[0]))
    },
};

/// An array without elements has no dimensions.
pub const DIMENSIONS: Scalar = Scalar {
    name: "array_ndims",
    takes: ELEMENTS.takes,
    gives: |_| DataType::Int32,
    compute: |arguments| {
        let elements = (ELEMENTS.compute)(arguments)?;
        let Some(lists) = elements.as_list_opt::<i32>() else {
            return Ok(Arc::new(Int32Array::new_null(elements.len())));
        };
        let count = dimensions(arguments[0].data_type()).0 as i32;
        let each = |row| (lists.is_valid(row) && lists.value_length(row) > 0).then_some(count);
        Ok(Arc::new((0..lists.len()).map(each).collect::<Int32Array>()))
    },
};

/// How many a type has, and the type of its elements.
pub fn dimensions(mut kind: &DataType) -> (usize, &DataType) {
    let mut count = 0;
    while let DataType::List(item) = kind {
        (count, kind) = (count + 1, item.data_type());
    }
    (count, kind)
}

pub const CONTAINS: Scalar = Scalar {
    name: "arraycontains",
    takes: two_arrays,
    gives: |_| DataType::Boolean,
    compute: |arguments| look_up(arguments, |found, sought| found == sought),
};

pub const OVERLAPS: Scalar = Scalar {
    name: "arrayoverlap",
    compute: |arguments| look_up(arguments, |found, _| found > 0),
    ..CONTAINS
};

fn two_arrays(kinds: &[DataType]) -> Option<Vec<DataType>> {
    let [DataType::List(one), DataType::List(other)] = kinds else { return None };
    Some(vec![DataType::new_list(comparison_coercion(one.data_type(), other.data_type())?, true); 2])
}

/// Looks for the items of each second array in the first. `judge` gets how many were found, and of how many.
fn look_up(arguments: &[ArrayRef], judge: fn(usize, usize) -> bool) -> Result<ArrayRef> {
    let (whole, part) = (Items::of(&canonical(&arguments[0])?), Items::of(&canonical(&arguments[1])?));
    let converter = RowConverter::new(vec![SortField::new(whole.values.data_type().clone())])?;
    let (held, sought) = (
        converter.convert_columns(&[whole.values])?,
        converter.convert_columns(std::slice::from_ref(&part.values))?,
    );
    let nulls = part.values.logical_nulls();
    let answers = (0..arguments[0].len()).map(|row| {
        let places = |ends: &OffsetBuffer<i32>| ends[row] as usize..ends[row + 1] as usize;
        let held: HashSet<_> = places(&whole.offsets).map(|at| held.row(at)).collect();
        let is_found = |at: &usize| {
            nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*at)) && held.contains(&sought.row(*at))
        };
        let answer = judge(places(&part.offsets).filter(is_found).count(), places(&part.offsets).len());
        arguments.iter().all(|arrays| arrays.is_valid(row)).then_some(answer)
    });
    Ok(Arc::new(answers.collect::<BooleanArray>()))
}

/// For an array, and values like its items. Quoted constants take the items' type.
fn with_items(kinds: &[DataType]) -> Option<Vec<DataType>> {
    let [DataType::List(item), others @ ..] = kinds else { return None };
    if has_text_for_uuids(kinds) {
        return Some(kinds.to_vec());
    }
    let mut typed = others.iter().filter(|kind| !kind.is_string());
    let item = typed.try_fold(item.data_type().clone(), |item, other| comparison_coercion(&item, other))?;
    Some([vec![DataType::new_list(item.clone(), true)], vec![item; others.len()]].concat())
}

impl Items {
    /// For each item, the value that `column` has in its row.
    fn beside(&self, column: &ArrayRef) -> Result<ArrayRef> {
        let rows = self.offsets.lengths().zip(0..).flat_map(|(length, row)| std::iter::repeat_n(row, length));
        Ok(take(column, &UInt32Array::from_iter_values(rows), None)?)
    }

    fn matching(&self, wanted: &ArrayRef, key: Key) -> Result<BooleanArray> {
        Ok(not_distinct(&key(&self.values)?, &self.beside(&key(wanted)?)?)?)
    }
}
