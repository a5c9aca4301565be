//! The memory that Arrow values take once they are converted, known beforehand. Views and dictionaries can repeat one
//! long value in every row, and a list may have an item for each bit.

use crate::values::{Form, reading_bytes};
use arrow::array::{Array, AsArray, GenericListArray, OffsetSizeTrait};
use arrow::datatypes::DataType;
use postgres_types::Type;

/// Of a list's item, as a value and as text.
const ITEM_BYTES: usize = 64;

/// Gives a row's bytes.
pub type Sizes<'a> = Box<dyn Fn(usize) -> usize + 'a>;

/// For `values` that are to be read as `pg`. None if they all have one small size.
pub fn sizes<'a>(values: &'a dyn Array, pg: &Type) -> Option<Sizes<'a>> {
    let (own, is_plain) = (pg.clone(), matches!(*pg, Type::TEXT | Type::VARCHAR));
    macro_rules! each {
        ($values:expr) => {{
            let values = $values;
            Some(Box::new(move |row| match values.is_valid(row) {
                true if is_plain => values.value(row).len(),
                true => reading_bytes(&own, values.value(row).as_ref(), Form::Text),
                false => 0,
            }))
        }};
    }
    match values.data_type() {
        DataType::Utf8 => each!(values.as_string::<i32>()),
        DataType::LargeUtf8 => each!(values.as_string::<i64>()),
        DataType::Utf8View => each!(values.as_string_view()),
        DataType::Binary => each!(values.as_binary::<i32>()),
        DataType::LargeBinary => each!(values.as_binary::<i64>()),
        DataType::BinaryView => each!(values.as_binary_view()),
        DataType::List(_) => Some(of_lists(values.as_list::<i32>())),
        DataType::LargeList(_) => Some(of_lists(values.as_list::<i64>())),
        DataType::Dictionary(..) => {
            let dictionary = values.as_any_dictionary();
            let entries = sizes(dictionary.values(), pg).filter(|_| !dictionary.values().is_empty())?;
            let keys = dictionary.normalized_keys();
            Some(Box::new(move |row| if values.is_valid(row) { entries(keys[row]) } else { 0 }))
        }
        _ => None,
    }
}

fn of_lists<Offset: OffsetSizeTrait>(lists: &GenericListArray<Offset>) -> Sizes<'_> {
    let items = sizes(lists.values(), &Type::TEXT);
    Box::new(move |row| {
        let range = lists.offsets()[row].as_usize()..lists.offsets()[row + 1].as_usize();
        // Printed with quotes, and read back.
        ITEM_BYTES * range.len() + items.as_ref().map_or(0, |items| 4 * range.map(items).sum::<usize>())
    })
}

/// How many of the first `rows` fit in `bytes_max`, but at least one, and what they take.
pub fn first_within<'a>(
    columns: impl Iterator<Item = Sizes<'a>>,
    rows: usize,
    bytes_max: usize,
) -> (usize, usize) {
    // Each is for its row and those before it.
    let mut totals = vec![0; rows];
    for sizes in columns {
        let mut bytes = 0;
        let past = (0..totals.len()).find(|row| {
            bytes += sizes(*row);
            totals[*row] += bytes;
            totals[*row] > bytes_max
        });
        totals.truncate(past.map_or(rows, |past| past.max(1)));
    }
    (totals.len(), totals.last().copied().unwrap_or(0))
}
