//! Extreme values of each type, each as a constant and as a column of the table `x`.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::DataType;
use datafusion::prelude::SessionContext;
use datafusion::scalar::ScalarValue;

use crate::common::with_types;

/// A column of text has one view for all its rows, as after a join, and so is far larger than it looks.
const ROWS: usize = 2048;

/// By type. The first of each is ordinary, so that a call gets past the checks of its other arguments.
pub const CONSTANTS: &[&[&str]] = &[
    &[
        "'g'",
        "''",
        "'a'",
        "repeat('a', 1000000)",
        "repeat('a', 100000) || 'b'",
        "repeat('a', 1500) || 'b'",
        "repeat('ΐa ', 20000)",
        "repeat('%a_', 300)",
        "repeat('\\w', 20000)",
        "repeat('(a?)', 300)",
        "'(?i)' || repeat('[\\u0001-\\U0010FFFF]', 3000)",
        "'((a{1,100}){1,100}){1,3}b'",
        "'.*b|a'",
        "repeat('\\&', 1000)",
        "repeat('Month J ', 20000)",
    ],
    &[
        "1",
        "0",
        "3000",
        "300000",
        "30000000",
        "2147483647",
        "1000000000000000",
        "9223372036854775807",
        "-2147483647",
        "-9223372036854775807",
    ],
    &["0.5::float8", "'1e308'::float8", "'1e-300'::float8", "'NaN'::float8"],
    &["0.5", "99999999999999999999999999999999999999", "1.0000000000000000000000000000000000001"],
    &["ARRAY[1, 2]", "range(2000)"],
    &["ARRAY['a', 'b']", "array_repeat(repeat('a', 100), 200)", "string_to_array(repeat('a,', 1000), ',')"],
    &["ARRAY[ARRAY[1], ARRAY[2]]", "array_repeat(range(30), 30)"],
    &["TIMESTAMP '2000-01-01'", "TIMESTAMP '2250-01-01'", "TIMESTAMP '1700-01-01'"],
    &[
        "INTERVAL '1 day'",
        "INTERVAL '1 microsecond'",
        "INTERVAL '1 month -30 days'",
        "INTERVAL '100000 years'",
    ],
    &["true"],
    &["'a'::bytea", "repeat('a', 10000)::bytea"],
    &["DATE '2000-01-01'", "DATE '9999-12-31'"],
    &["TIMESTAMP '2250-01-01' - TIMESTAMP '2000-01-01'"],
    &["MAP(['a'], [1])", "MAP(range(300), range(300))"],
    &[
        r#"'[1, "a", {"g": [2]}]'::jsonb"#,
        r#"'{"g": 1e100, "a": null}'::jsonb"#,
        "('[' || repeat('0,', 3000) || '1]')::jsonb",
        "(repeat('[', 60) || repeat('1e90,', 200) || '1' || repeat(']', 60))::jsonb",
    ],
];

/// Too large to have in every row.
pub const ONLY_CONSTANTS: &[(usize, &str)] = &[
    (0, "repeat('a', 7000000)"),
    (4, "range(200000)"),
    (4, "range(200000, 400000)"),
    (5, "string_to_array(repeat('a,', 60000), ',')"),
    (6, "array_repeat(range(400), 400)"),
    (14, "('[' || repeat('[],', 60000) || '1]')::jsonb"),
];

pub fn column(kind: usize, value: usize) -> String {
    format!("c{kind}_{value}")
}

pub static TABLE: LazyLock<RecordBatch> = LazyLock::new(|| {
    let context = SessionContext::new_with_state(with_types());
    let mut columns =
        vec![("id".to_owned(), Arc::new(Int64Array::from_iter_values(0..ROWS as i64)) as ArrayRef)];
    for (kind, constants) in CONSTANTS.iter().enumerate() {
        for (value, constant) in constants.iter().enumerate() {
            let compute = async { context.sql(&format!("SELECT {constant}")).await?.collect().await };
            let one = futures::executor::block_on(compute).expect(constant)[0].column(0).clone();
            let one = ScalarValue::try_from_array(&one, 0).unwrap();
            let one = if kind == 0 { one.cast_to(&DataType::Utf8View).unwrap() } else { one };
            columns.push((column(kind, value), one.to_array_of_size(ROWS).unwrap()));
        }
    }
    RecordBatch::try_from_iter(columns).unwrap()
});
