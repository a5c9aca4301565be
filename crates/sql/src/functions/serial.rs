//! Numbers rows where they are, so that their order can be restored after joins and shuffles.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringViewArray, UInt32Array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::items::{Items, lists};
use super::scalar::Scalar;
use crate::bounds::sizes::{self, SLOT_BYTES};
use crate::bounds::{meter, sorting};

/// Takes an array of rows, each of which has a value and then its serials. Gives the values in the order of those.
pub const IN_ORDER: Scalar = Scalar {
    name: "items_by_serial",
    takes: |kinds| value_kind(kinds).map(|_| kinds.to_vec()),
    gives: |kinds| DataType::new_list(value_kind(kinds).expect("it takes them").clone(), true),
    compute: |arguments| {
        let (Items { values, offsets }, order) = in_order(&arguments[0])?;
        Ok(lists(offsets, take(&values, &UInt32Array::from(order), None)?, &arguments[0]))
    },
};

/// The same for texts, which it puts end to end. NULL if all of them are.
pub const JOINED_IN_ORDER: Scalar = Scalar {
    name: "text_by_serial",
    takes: |kinds| value_kind(kinds).filter(|kind| kind.is_string()).map(|_| kinds.to_vec()),
    gives: |_| DataType::Utf8View,
    compute: |arguments| {
        let (Items { values, offsets }, order) = in_order(&arguments[0])?;
        let values = cast(&values, &DataType::Utf8View)?;
        let (values, rows) = (values.as_string_view(), order.into_iter().map(|row| row as usize));
        let mut texts = rows.map(|row| values.is_valid(row).then(|| values.value(row)));
        let joined = offsets.lengths().map(|count| {
            let mut own = texts.by_ref().take(count).flatten().peekable();
            own.peek().is_some().then(|| String::from_iter(own))
        });
        Ok(Arc::new(StringViewArray::from_iter(joined)))
    },
};

fn value_kind(kinds: &[DataType]) -> Option<&DataType> {
    let [DataType::List(row)] = kinds else { return None };
    let DataType::Struct(fields) = row.data_type() else { return None };
    let (value, serials) = fields.split_first()?;
    serials.iter().all(|serial| *serial.data_type() == DataType::Int64).then(|| value.data_type())
}

/// The values, and which of them belongs in each place. It asks the meter itself: a bound would go by the size of the
/// serials, and refuse lists that fit in memory.
fn in_order(arrays: &ArrayRef) -> Result<(Items, Vec<u32>)> {
    let Items { values: rows, offsets } = Items::of(arrays);
    let (values, serials) = rows.as_struct().columns().split_first().expect("a row has a value");
    meter::admit((values.len() + offsets.len()) * 2 * SLOT_BYTES + 4 * sizes::all_bytes(values), 0.0)?;
    let serials = Vec::from_iter(serials.iter().map(|column| column.as_primitive::<Int64Type>()));
    // An outer join leaves a serial NULL.
    let key = |row: usize| serials.iter().map(move |column| column.is_valid(row).then(|| column.value(row)));
    let mut order = Vec::from_iter(0..values.len() as u32);
    for ends in offsets.windows(2) {
        meter::check()?;
        sorting::sort_by(&mut order[ends[0] as usize..ends[1] as usize], |a, b| key(a).cmp(key(b)))?;
    }
    Ok((Items { values: values.clone(), offsets }, order))
}

/// `row_serial()` is greater for each row than for any that this process has numbered before.
pub fn row_serial() -> Arc<ScalarUDF> {
    static FUNCTION: LazyLock<Arc<ScalarUDF>> =
        LazyLock::new(|| Arc::new(RowSerial(Signature::nullary(Volatility::Volatile)).into()));
    FUNCTION.clone()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct RowSerial(Signature);

impl ScalarUDFImpl for RowSerial {
    fn name(&self) -> &str {
        "row_serial"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        // A random start keeps the numbers of two workers apart.
        static NEXT: LazyLock<AtomicI64> =
            LazyLock::new(|| AtomicI64::new((RandomState::new().hash_one(()) >> 2) as i64));
        let count = call.number_rows as i64;
        let first = NEXT.fetch_add(count, Ordering::Relaxed);
        Ok(ColumnarValue::Array(Arc::new(Int64Array::from_iter_values(first..first + count))))
    }
}
