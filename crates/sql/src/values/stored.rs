//! Values on their way into a column that is [stored as text](Textual).

use arrow::array::{Array, ArrayRef};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::DataType::{self, Duration, List, Null, Utf8View};
use berth_types::{Code, Result, Textual};

use super::{pg_type, sql_name};
use crate::error;
use crate::functions::text::print::printed;
use crate::functions::text::reading;
use crate::literals::Zone;

/// Text is read as a literal of the type would be, in `zone`.
pub fn stored_text(values: &ArrayRef, kind: Textual, zone: &Zone) -> Result<ArrayRef> {
    let strictly = |values: &ArrayRef, to: &DataType| {
        let options = CastOptions { safe: false, ..CastOptions::default() };
        cast_with_options(values, to, &options).map_err(|cause| Code::InvalidData.error(cause.to_string()))
    };
    let (from, to) = (values.data_type(), kind.arrow());
    let read = |texts: ArrayRef| reading::column(&texts, &to, zone, false).map_err(error);
    let typed = match (from, kind) {
        (Null, _) => return strictly(values, &Utf8View),
        _ if from.is_string() => read(strictly(values, &Utf8View)?)?,
        // A client's bytes may be any, whatever their Arrow type.
        (_, Textual::Json | Textual::Jsonb) if from.is_binary() => {
            read(strictly(&strictly(values, &DataType::LargeUtf8)?, &Utf8View)?)?
        }
        (_, Textual::Bytea | Textual::Uuid) if from.is_binary() => strictly(values, &to)?,
        (Duration(_), Textual::Interval) => read(printed(std::slice::from_ref(values)).map_err(error)?)?,
        // Through text, so that items are rounded and checked as they are anywhere else.
        (List(_), Textual::Array(_)) if *from != to => {
            read(printed(std::slice::from_ref(values)).map_err(error)?)?
        }
        (DataType::LargeList(item) | DataType::FixedSizeList(item, _), Textual::Array(_)) => {
            return stored_text(&strictly(values, &List(item.clone()))?, kind, zone);
        }
        _ if pg_type(from) == pg_type(&to) => strictly(values, &to)?,
        _ => {
            let message =
                format!("values of type {from} cannot go into a column of type {}", sql_name(&pg_type(&to)));
            return Err(Code::InvalidData.error(message));
        }
    };
    printed(&[typed]).map_err(error)
}
