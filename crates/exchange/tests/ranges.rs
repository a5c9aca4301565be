//! Whatever the sample, ranges follow the order and keep ties together. A fair one also makes them even.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int32Array, RecordBatch, StringViewArray};
use arrow::datatypes::Int32Type;
use berth_exchange::Router;
use berth_types::{Output, SortColumn};
use proptest::prelude::*;

type Key = (Option<String>, i8);

/// With both zeros, which tie.
fn keys(keys: &[Key]) -> RecordBatch {
    let number = |(row, key): (usize, &Key)| if key.1 == 0 && row % 2 == 0 { -0.0 } else { f64::from(key.1) };
    let texts: ArrayRef = Arc::new(keys.iter().map(|key| key.0.as_deref()).collect::<StringViewArray>());
    let numbers: ArrayRef = Arc::new(Float64Array::from_iter_values(keys.iter().enumerate().map(number)));
    let ranges: ArrayRef = Arc::new(Int32Array::from(vec![0; keys.len()]));
    RecordBatch::try_from_iter([("text", texts), ("number", numbers), ("range", ranges)]).unwrap()
}

/// By the text, NULLs first, and then by the number from the top down.
fn ranges(sample: &[Key], rows: &[Key]) -> Vec<i32> {
    let key = |column| SortColumn { column, is_descending: column == 1, has_nulls_first: true };
    let output = Output::Ranges { order: vec![key(0), key(1)], number: 2 };
    let router = Router::new(&output, [Ok(keys(sample).project(&[0, 1]).unwrap())].into_iter()).unwrap();
    router.route(keys(rows).into()).unwrap().chunk.columns[2]
        .to_arrow()
        .as_primitive::<Int32Type>()
        .values()
        .to_vec()
}

fn any_keys(most: usize) -> impl Strategy<Value = Vec<Key>> {
    prop::collection::vec(
        (prop::option::weighted(0.9, "(a long common prefix|b)?[a-c]{0,2}"), -2..3i8),
        0..most,
    )
}

proptest! {
    #[test]
    fn ranges_follow_the_order(sample in prop_oneof![any_keys(3), any_keys(100)], mut rows in any_keys(200)) {
        rows.sort_by(|a, b| a.0.cmp(&b.0).then(b.1.cmp(&a.1)));
        let ranges = ranges(&sample, &rows);
        prop_assert!(ranges.is_sorted());
        prop_assert!(rows.windows(2).zip(ranges.windows(2)).all(|(rows, ranges)| rows[0] != rows[1] || ranges[0] == ranges[1]));
    }
}

#[test]
fn a_fair_sample_makes_even_ranges() {
    let rows: Vec<Key> = (0..48_000).map(|row| (Some(format!("customer {row:06}")), 1)).collect();
    let sample: Vec<Key> = rows.iter().step_by(10).cloned().collect();
    assert!(ranges(&sample, &rows).chunk_by(|a, b| a == b).all(|range| range.len() == 20));
}
