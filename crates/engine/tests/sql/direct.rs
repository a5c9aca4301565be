//! A small run, computed directly, must give what DataFusion's operators give.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringViewArray};
use berth_plan::hash::mix;

use crate::harness::{Query, limited};

/// Like table `t`, with NULLs and repeated keys.
fn rows(count: u64, keys: u64, seed: u64) -> RecordBatch {
    let draws = |salt: u64| {
        (0..count).map(move |row| mix(mix(seed + salt) ^ row)).map(|n| (n % 9 > 0).then_some(n >> 8))
    };
    let k: ArrayRef = Arc::new(Int32Array::from_iter(draws(100).map(|n| Some((n? % keys) as i32 - 2))));
    let v: ArrayRef = Arc::new(Int64Array::from_iter(draws(200).map(|n| Some((n? % 3) as i64 * (1 << 32)))));
    let text = |n: Option<u64>| Some(format!("longer than a view holds inline {}", n? % 4));
    let s: ArrayRef = Arc::new(StringViewArray::from_iter(draws(300).map(text)));
    RecordBatch::try_from_iter([("k", k), ("v", v), ("s", s)]).unwrap()
}

async fn compare(sql: &str, sizes: &[[u64; 2]], is_direct: bool) {
    let (context, _dir) = limited(1 << 30);
    let mut query = Query::plan(sql).await.unwrap();
    for (seed, sizes) in sizes.iter().enumerate() {
        query.tables = [0, 1].map(|side| rows(sizes[side], 30, (2 * seed + side) as u64)).into();
        let output = query.start(&context, false).unwrap();
        // A direct run is over by now, and so knows how many batches it has.
        assert_eq!(futures::Stream::size_hint(&output).1.is_some(), is_direct, "{sql} {sizes:?}");
        let answers = [query.rows(&context, false).await.unwrap(), query.rows(&context, true).await.unwrap()];
        let [direct, general] = answers.map(|mut rows| {
            if !sql.contains("ORDER BY") {
                rows.sort();
            }
            rows
        });
        assert!(direct == general, "{sql} {sizes:?}");
    }
}

const SIZES: &[[u64; 2]] = &[[0, 0], [0, 9], [9, 0], [1, 1], [7, 40], [40, 7], [300, 500]];

#[tokio::test]
async fn joins() {
    for kind in ["INNER", "LEFT", "RIGHT", "FULL", "LEFT SEMI", "LEFT ANTI", "RIGHT SEMI", "RIGHT ANTI"] {
        for on in ["a.k = b.k", "a.k = b.k AND a.v = b.v", "a.v = b.v AND a.k + 1 = b.k"] {
            for columns in ["*", "count(*)"] {
                compare(&format!("SELECT {columns} FROM t a {kind} JOIN t b ON {on}"), SIZES, true).await;
            }
        }
    }
}

#[tokio::test]
async fn aggregates_and_sorts() {
    for sql in [
        "SELECT count(*), count(k), sum(v), avg(k), min(s), count(DISTINCT k), sum(k) FILTER (WHERE v > 0) FROM t",
        "SELECT s, count(*), sum(k), avg(v::numeric(20, 2)), max(s), sum(k) FILTER (WHERE v > 0) FROM t GROUP BY s",
        "SELECT k, s, v, count(*) FROM t WHERE k > 3 OR v = 0 GROUP BY 1, 2, 3",
        "SELECT s, count(DISTINCT k) FROM t GROUP BY s",
        "SELECT k * 2 AS n, s FROM t ORDER BY n DESC NULLS LAST, s LIMIT 5 OFFSET 3",
        "SELECT s FROM t ORDER BY s NULLS FIRST",
    ] {
        compare(sql, SIZES, true).await;
    }
}

#[tokio::test]
async fn large_inputs_and_large_joins_are_put_back() {
    compare(
        "SELECT count(*), sum(b.v) FROM t a JOIN t b USING (k)",
        &[[40_000, 5], [5, 40_000], [3000, 3000]],
        false,
    )
    .await;
}
