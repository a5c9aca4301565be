//! A column of texts or numerics is views into buffers, which it shares with the columns that it was picked from. So a
//! few values may keep, and send, all the text of many batches. Here that is found and undone, at any depth of arrays and rows.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, ByteView, GenericByteViewArray, GenericListArray, MutableArrayData,
    OffsetSizeTrait, RecordBatch, RecordBatchOptions, make_array,
};
use arrow::buffer::{Buffer, OffsetBuffer};
use arrow::datatypes::{ByteViewType, DataType};

/// DataFusion makes a scalar of each array or row, which has its column's whole list of buffers. A column that is put
/// together from n scalars has that list n times.
const NESTED_BUFFERS_MAX: usize = 16;

/// Why a column is compacted. Each copies all that the ones before it do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Compaction {
    /// For a function, or as its result: an array or a row lists few buffers.
    ToCompute,
    /// It keeps alive about twice its own bytes at most.
    ToKeep,
    /// It has no text but its own.
    ToSend,
}

impl Compaction {
    pub fn batch(self, rows: &RecordBatch) -> RecordBatch {
        let columns = rows.columns().iter().map(|column| self.column(column)).collect();
        let options =
            RecordBatchOptions::new().with_row_count(Some(rows.num_rows())).with_match_field_names(false);
        RecordBatch::try_new_with_options(rows.schema(), columns, &options).expect("they are the same values")
    }

    /// The same values. It copies only what it must.
    pub fn column(self, column: &ArrayRef) -> ArrayRef {
        self.copy(column, false).unwrap_or_else(|| column.clone())
    }

    fn copy(self, column: &ArrayRef, is_nested: bool) -> Option<ArrayRef> {
        match column.data_type() {
            DataType::Utf8View => self.copy_views(column.as_string_view(), is_nested),
            DataType::BinaryView => self.copy_views(column.as_binary_view(), is_nested),
            DataType::List(_) => self.copy_lists(column.as_list::<i32>()),
            DataType::LargeList(_) => self.copy_lists(column.as_list::<i64>()),
            _ => {
                let parts = parts(column);
                let copies = Vec::from_iter(parts.iter().map(|part| self.copy(part, true)));
                copies.iter().any(Option::is_some).then(|| {
                    let parts =
                        copies.into_iter().zip(parts).map(|(copy, part)| copy.unwrap_or(part).to_data());
                    let whole = column.to_data().into_builder().child_data(parts.collect()).build();
                    make_array(whole.expect("they are the same values"))
                })
            }
        }
    }

    fn copy_views<T: ByteViewType>(
        self,
        views: &GenericByteViewArray<T>,
        is_nested: bool,
    ) -> Option<ArrayRef> {
        let buffers = views.data_buffers();
        let alive_bytes = || buffers.iter().map(|it| it.capacity().max(it.len())).sum::<usize>();
        let is_sparse = match self {
            _ if is_nested && buffers.len() > NESTED_BUFFERS_MAX => {
                return Some(Arc::new(with_each_buffer_once(views).unwrap_or_else(|| views.gc())));
            }
            Compaction::ToCompute => false,
            Compaction::ToKeep => !buffers.is_empty() && alive_bytes() > 2 * views.total_buffer_bytes_used(),
            Compaction::ToSend => {
                alive_bytes() > views.total_buffer_bytes_used()
                    || views.views().inner().capacity() > size_of_val(&views.views()[..]).next_multiple_of(64)
            }
        };
        is_sparse.then(|| Arc::new(views.gc()) as ArrayRef)
    }

    /// A slice of lists still has the items of all.
    fn copy_lists<O: OffsetSizeTrait>(self, lists: &GenericListArray<O>) -> Option<ArrayRef> {
        let own = own_items(lists);
        let items = match self.copy(&own, true) {
            copy if self != Compaction::ToCompute && lists.values().len() > 2 * own.len() => {
                unsliced(&copy.unwrap_or(own))
            }
            None if self == Compaction::ToSend && lists.values().len() > own.len() => own,
            copy => copy?,
        };
        let (item, offsets, _, nulls) = lists.clone().into_parts();
        Some(Arc::new(GenericListArray::<O>::new(
            item,
            OffsetBuffer::from_lengths(offsets.lengths()),
            items,
            nulls,
        )))
    }
}

/// None unless the values share so much text that a copy of each would be larger than their buffers are.
fn with_each_buffer_once<T: ByteViewType>(
    views: &GenericByteViewArray<T>,
) -> Option<GenericByteViewArray<T>> {
    const INLINE_BYTES_MAX: u32 = 12;
    let (mut numbers, mut distinct) = (HashMap::new(), Vec::new());
    let renumbered = Vec::from_iter(views.data_buffers().iter().map(|buffer| {
        *numbers.entry((buffer.as_ptr(), buffer.len())).or_insert_with(|| {
            distinct.push(buffer.clone());
            distinct.len() as u32 - 1
        })
    }));
    if views.total_buffer_bytes_used() <= distinct.iter().map(Buffer::len).sum() {
        return None;
    }
    let moved = views.views().iter().map(|&raw| match ByteView::from(raw) {
        view if view.length > INLINE_BYTES_MAX => {
            view.with_buffer_index(renumbered[view.buffer_index as usize]).as_u128()
        }
        _ => raw,
    });
    Some(GenericByteViewArray::new(moved.collect(), distinct, views.nulls().cloned()))
}

/// Calls `visit` with each buffer of text that the column lists, as often as it does.
pub fn each_text_buffer(column: &ArrayRef, visit: &mut impl FnMut(&Buffer)) {
    match column.data_type() {
        DataType::Utf8View => column.as_string_view().data_buffers().iter().for_each(visit),
        DataType::BinaryView => column.as_binary_view().data_buffers().iter().for_each(visit),
        _ => parts(column).iter().for_each(|part| each_text_buffer(part, visit)),
    }
}

pub(crate) fn own_items<O: OffsetSizeTrait>(lists: &GenericListArray<O>) -> ArrayRef {
    let (first, end) = (lists.offsets()[0].as_usize(), lists.offsets()[lists.len()].as_usize());
    lists.values().slice(first, end - first)
}

/// The fields of rows, or the items of arrays.
pub(crate) fn parts(column: &ArrayRef) -> Vec<ArrayRef> {
    match column.data_type() {
        DataType::Struct(_) => column.as_struct().columns().to_vec(),
        DataType::List(_) => vec![column.as_list::<i32>().values().clone()],
        other if other.is_nested() => column.to_data().child_data().iter().cloned().map(make_array).collect(),
        _ => Vec::new(),
    }
}

fn unsliced(column: &ArrayRef) -> ArrayRef {
    let data = column.to_data();
    let mut copy = MutableArrayData::new(vec![&data], false, data.len());
    copy.try_extend(0, 0, data.len()).expect("they fitted one column before");
    make_array(copy.freeze())
}

#[cfg(test)]
mod tests {
    use arrow::array::{
        BinaryViewArray, FixedSizeListArray, LargeListArray, ListArray, StringViewArray, StructArray,
    };
    use arrow::datatypes::Field;

    use super::*;
    use crate::column_bytes;

    const ROWS: usize = 1000;
    const TEXT_BYTES: usize = 100;

    /// One text in each row, inside every nesting of up to two levels.
    fn columns() -> Vec<ArrayRef> {
        let texts = || (0..ROWS).map(|row| format!("{row:TEXT_BYTES$}"));
        let mut all: Vec<ArrayRef> = vec![
            Arc::new(StringViewArray::from_iter_values(texts())),
            Arc::new(BinaryViewArray::from_iter_values(texts())),
        ];
        for _ in 0..2 {
            for inner in all.clone() {
                let field = Arc::new(Field::new("item", inner.data_type().clone(), true));
                all.push(Arc::new(ListArray::new(
                    field.clone(),
                    OffsetBuffer::from_lengths([1; ROWS]),
                    inner.clone(),
                    None,
                )));
                all.push(Arc::new(LargeListArray::new(
                    field.clone(),
                    OffsetBuffer::from_lengths([1; ROWS]),
                    inner.clone(),
                    None,
                )));
                all.push(Arc::new(FixedSizeListArray::new(field.clone(), 1, inner.clone(), None)));
                all.push(Arc::new(StructArray::from(vec![(field, inner)])));
            }
        }
        all
    }

    fn listed(column: &ArrayRef) -> Vec<usize> {
        let mut sizes = Vec::new();
        each_text_buffer(column, &mut |buffer| sizes.push(buffer.capacity()));
        sizes
    }

    #[test]
    fn a_few_rows_keep_and_count_just_their_own_text() {
        for column in columns() {
            let few = column.slice(500, 3);
            assert!((3 * TEXT_BYTES..6 * TEXT_BYTES).contains(&column_bytes(&few)), "{}", few.data_type());
            for compaction in [Compaction::ToKeep, Compaction::ToSend] {
                let compact = compaction.column(&few);
                assert_eq!((&compact, listed(&compact)), (&few, vec![3 * TEXT_BYTES]));
            }
        }
    }

    #[test]
    fn rows_that_were_joined_one_by_one_list_few_buffers() {
        for column in columns().into_iter().filter(|column| column.data_type().is_nested()) {
            let rows = Vec::from_iter((0..ROWS).map(|row| column.slice(row, 1)));
            let joined = arrow::compute::concat(&Vec::from_iter(rows.iter().map(AsRef::as_ref))).unwrap();
            let compact = Compaction::ToCompute.column(&joined);
            assert_eq!((&compact, listed(&compact).len()), (&column, 1));
        }
    }
}
