//! Arrow's dictionaries, as clients and files send them.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{cast, take};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;

/// A dictionary of texts as views, which share its bytes. Arrow's own cast overlooks a NULL among its values.
/// Any other column stays as it is.
pub(crate) fn unpacked_texts(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match column.as_any_dictionary_opt().filter(|it| it.values().data_type().is_string()) {
        Some(dictionary) => take(&cast(dictionary.values(), &DataType::Utf8View)?, dictionary.keys(), None),
        None => Ok(column.clone()),
    }
}
