//! Our own operators must give what DataFusion's give.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringViewArray};
use arrow::buffer::NullBuffer;
use berth_types::hash::mix;

use crate::harness::{Query, UNORDERED, limited};

/// Like table `t`, with repeated keys, and NULLs that have values under them.
pub fn rows(count: u64, keys: u64, seed: u64) -> RecordBatch {
    let draws = |salt: u64| (0..count).map(move |row| mix(mix(seed + salt) ^ row) >> 8);
    let nulls = |salt| Some(NullBuffer::from_iter(draws(salt).map(|n| n % 9 > 0)));
    let k: ArrayRef =
        Arc::new(Int32Array::new(draws(100).map(|n| (n % keys) as i32 - 2).collect(), nulls(101)));
    let v: ArrayRef =
        Arc::new(Int64Array::new(draws(200).map(|n| (n % 3) as i64 * (1 << 32)).collect(), nulls(201)));
    let text = |n: u64| match n % 7 {
        0 => String::new(),
        1..4 => format!("just twelve{}", n % 7),
        _ => format!("longer than a view holds inline {}", n % 7),
    };
    let (views, data, _) = StringViewArray::from_iter_values(draws(300).map(text)).into_parts();
    let s: ArrayRef = Arc::new(StringViewArray::new(views, data, nulls(301)));
    RecordBatch::try_from_iter([("k", k), ("v", v), ("s", s)]).unwrap()
}

/// The rows of two inputs, and how many keys they have. A third input is like the first.
pub type Size = [u64; 3];

const SIZES: &[Size] =
    &[[0, 0, 30], [0, 9, 30], [9, 0, 30], [1, 1, 1], [7, 40, 30], [40, 7, 30], [300, 500, 30]];
/// Several batches in and out, and with few keys, several for each one that probes.
const LARGE: &[Size] = &[[20_000, 30_000, 25_000], [3, 20_000, 2], [20_000, 3, 2]];

pub async fn compare(sql: &str, sizes: &[Size], memory_bytes: usize) -> Query {
    let (context, _dir) = limited(memory_bytes);
    let mut query = Query::plan(sql).await.unwrap();
    for (seed, size) in sizes.iter().enumerate() {
        query.tables =
            (0..3).map(|input| rows(size[input % 2], size[2], (3 * seed + input) as u64)).collect();
        let answers =
            [query.rows(&context, seed % 2 == 1).await.unwrap(), query.expected_rows().await.unwrap()];
        let [ours, expected] = answers.map(|mut rows| {
            if !sql.contains("ORDER BY") || sql.ends_with(UNORDERED) {
                rows.sort();
            }
            rows
        });
        let differing = ours.iter().zip(&expected).find(|(ours, expected)| ours != expected);
        assert_eq!((differing, ours.len()), (None, expected.len()), "{sql} {size:?}");
        assert_eq!(context.memory.used_bytes(), 0);
    }
    query
}

async fn agree(sql: &str, sizes: &[Size]) {
    compare(sql, sizes, 1 << 30).await;
}

pub const JOINS: [&str; 8] =
    ["INNER", "LEFT", "RIGHT", "FULL", "LEFT SEMI", "LEFT ANTI", "RIGHT SEMI", "RIGHT ANTI"];

#[tokio::test]
async fn joins() {
    for kind in JOINS {
        for on in ["a.k = b.k", "a.k = b.k AND a.v = b.v", "a.k = b.k AND a.s < b.s"] {
            let sql = format!("SELECT * FROM t a {kind} JOIN t b ON {on}");
            agree(&sql, &[SIZES, LARGE, &[[900, 700, 3]]].concat()).await;
        }
        for on in [
            "a.v = b.v AND a.k + 1 = b.k",
            "a.v = b.k",
            "a.v = b.v AND a.k > b.k",
            "a.s = b.s AND b.v >= a.k AND a.k <= b.k",
            "a.s = b.s",
            "a.s = b.s AND a.k = b.k",
            "(a.s || a.k)::text = (b.s || b.k)::text AND a.v < b.v",
            "a.k::smallint = b.k::smallint",
            "a.k::date = b.k::date",
        ] {
            agree(&format!("SELECT count(*) FROM t a {kind} JOIN t b ON {on}"), SIZES).await;
        }
    }
}

#[tokio::test]
async fn marks_and_unions() {
    for on in ["a.k = b.k", "a.s = b.s AND a.k < b.k"] {
        for filter in ["", "AND b.v = 0"] {
            let sql =
                format!("SELECT * FROM t a WHERE a.v = 0 OR EXISTS (SELECT 1 FROM t b WHERE {on} {filter})");
            agree(&sql, SIZES).await;
        }
    }
    let both = "SELECT k, s FROM t UNION ALL SELECT coalesce(k, 7), s FROM t WHERE v > 0";
    agree(&format!("SELECT * FROM ({both}) u JOIN t USING (k)"), SIZES).await;
}

#[tokio::test]
async fn windows() {
    for over in [
        "PARTITION BY k ORDER BY v DESC, s",
        "PARTITION BY s, k % 3 ORDER BY k NULLS FIRST, v",
        "ORDER BY k, v, s",
    ] {
        for calls in [
            "row_number() OVER w, rank() OVER w, dense_rank() OVER w",
            "lag(s) OVER w, lead(v, 2) OVER w, lag(k, -1) OVER w",
            "percent_rank() OVER w, cume_dist() OVER w, ntile(7) OVER w, lead(s, 9000) OVER w, lag(v, 9000) OVER w",
            &format!(
                "count(v) OVER ({over} ROWS BETWEEN 3 PRECEDING AND 2 FOLLOWING), min(s) OVER ({over} GROUPS 1 PRECEDING)"
            ),
            &format!("last_value(s) OVER ({over} ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)"),
            "lag(v, 1, 5) OVER w, sum(v) OVER w, ntile(3) OVER w, first_value(v) OVER w",
        ] {
            let sql = format!("SELECT k, v, s, {calls} FROM t WINDOW w AS ({over}) {UNORDERED}");
            agree(&sql, &[SIZES, &[[30_000, 0, 2], [30_000, 0, 900]]].concat()).await;
        }
    }
    for over in ["", "PARTITION BY k"] {
        let calls = "sum(v) OVER w, count(*) OVER w, min(k) OVER w, avg(v) OVER w";
        let sql = format!("SELECT k, {calls}, max(s) OVER w FROM t WINDOW w AS ({over}) {UNORDERED}");
        agree(&sql, &[SIZES, &[[50_000, 0, 2]]].concat()).await;
    }
    let many = format!("SELECT k, rank() OVER (PARTITION BY k ORDER BY v) FROM t {UNORDERED}");
    compare(&many, &[[300_000, 0, 9000]], 8 << 20).await;
}

#[tokio::test]
async fn a_top_n_and_a_list_spare_their_input_the_rows_that_they_cannot_use() {
    for order in [
        "k DESC, v, s",
        "k, s, v",
        "k NULLS FIRST, v, s",
        "s DESC NULLS LAST, k, v",
        "k::float8 DESC NULLS LAST, v, s",
    ] {
        for limit in [1, 40, 9000] {
            let sql = format!("SELECT * FROM t ORDER BY {order} LIMIT {limit}");
            agree(&sql, &[SIZES, &[[50_000, 0, 20], [50_000, 0, 90_000]]].concat()).await;
        }
    }
    for sql in [
        "SELECT k FROM t ORDER BY k LIMIT 5",
        "SELECT k FROM t WHERE k IN (1, 5, 9, 70, -2)",
        "SELECT k FROM t WHERE k IN (1, 5)",
        "SELECT k FROM t WHERE s IN ('just twelve1', 'none')",
        "SELECT k FROM t WHERE s LIKE '%view%5'",
    ] {
        assert!(compare(sql, &[[100_000, 0, 1000]], 1 << 30).await.given.load(Relaxed) < 25_000, "{sql}");
    }
}

#[tokio::test]
async fn shortcuts_give_the_same_values() {
    let times = "SELECT k, v, s, k::numeric(9, 1) AS n, v::numeric(30, 12) AS w, k::date AS day, (k::bigint * 1700000001)::timestamp AS t FROM t";
    let zoned = "SELECT k, v, s, k::numeric(9, 1) AS n, v::numeric(30, 12) AS w, k::date AS day, (k::bigint * 1700000001)::timestamptz AS t FROM t";
    for value in [
        "date_trunc('minute', t), date_trunc('hour', t), date_trunc('week', t), t::date",
        "date_part('dow', t) * 100 + date_part('hour', t), date_part('second', t), t - date_trunc('day', t)",
        "date_trunc('month', day), coalesce(to_char(day, 'YYYY-MM'), 'none'), upper(s), s ILIKE '%TWELVE_'",
        "s ILIKE '%TWELVE%', s NOT ILIKE 'Just%2', s LIKE '%view%in%', s LIKE 'just t%twelve1', s LIKE '%in%view%'",
        "('ſ' || s)::text ILIKE 's%twelve%', 1.25 - n, n + w, n + n, n - 7",
        "CASE WHEN k > 3 THEN v WHEN s = '' THEN 1 WHEN v > 0 THEN NULL ELSE k END, CASE WHEN k < 0 THEN s END",
        "CASE WHEN v = 0 THEN v * v * 4 END, CASE WHEN k > 9 THEN 'many' ELSE 'few' END, k * 0.5, v * 0.5",
    ] {
        for from in [times, zoned] {
            // The limit keeps the two projections apart.
            let sql = format!("SELECT {value} FROM ({from} LIMIT 99999 OFFSET 1) times");
            agree(&sql, &[SIZES, &[[9000, 0, 300], [500, 0, 90_000]]].concat()).await;
        }
    }
}

/// Finding all 10^11 pairs would hang the test.
#[tokio::test]
async fn semi_and_anti_joins_do_not_pair_up_a_repeated_key() {
    let ((context, _dir), table) = (limited(1 << 30), rows(500_000, 1, 0));
    let nulls = table.column(0).null_count();
    for side in ["LEFT", "RIGHT"] {
        for (kind, expected) in [("SEMI", table.num_rows() - nulls), ("ANTI", nulls)] {
            for on in ["a.k = b.k", "a.k = b.k AND coalesce(a.v, 1) <> coalesce(b.v, 1)"] {
                let sql = format!("SELECT count(*) FROM t a {side} {kind} JOIN t b ON {on}");
                let mut query = Query::plan(&sql).await.unwrap();
                query.tables = vec![table.clone(); 2];
                assert_eq!(query.answer(&context).await, Ok(expected.to_string()), "{sql}");
            }
        }
    }
}

#[tokio::test]
async fn keys_that_are_passed_down_lose_no_row() {
    for outer in JOINS {
        for inner in &JOINS[..4] {
            for (key, from) in [("b.k", "b.v = c.v"), ("c.k", "b.k = c.k"), ("coalesce(c.k, 1)", "b.k = c.k")]
            {
                let below = format!(
                    "SELECT {key} AS k, count(*) AS n FROM t b {inner} JOIN t c ON {from} GROUP BY 1"
                );
                let sql = format!("SELECT * FROM t a {outer} JOIN ({below}) g ON a.k = g.k");
                agree(&sql, SIZES).await;
            }
        }
    }
}

#[tokio::test]
async fn a_join_spares_its_other_side_the_rows_that_cannot_match() {
    let sql = "SELECT * FROM t a JOIN (SELECT k, count(*) FROM t GROUP BY k) g ON a.k = g.k WHERE a.v = 0";
    let query = compare(sql, &[[10, 10_000, 100]], 1 << 30).await;
    assert!(query.given.load(Relaxed) < 2000);
    let sql = "SELECT * FROM (SELECT max(s) AS s FROM t) a JOIN t b ON a.s = b.s";
    assert!(compare(sql, &[[300, 10_000, 100]], 1 << 30).await.given.load(Relaxed) < 2500);
    let sql = "SELECT a.w, b.v FROM (SELECT sum(k) % 7 AS w FROM t) a JOIN (SELECT k::bigint AS w, v FROM t) b USING (w)";
    assert!(compare(sql, &[[300, 10_000, 100]], 1 << 30).await.given.load(Relaxed) < 2500);
    let sql = "SELECT * FROM (SELECT max(k) AS k, min(v) AS v FROM t) a JOIN t b ON a.v = b.v AND b.k > a.k";
    let query = compare(sql, &[[300, 10_000, 100]], 1 << 30).await;
    assert!(query.given.load(Relaxed) < 1000);
}

#[tokio::test]
async fn aggregates_and_sorts() {
    for sql in [
        "SELECT count(*), count(k), sum(v), avg(k), min(s), count(DISTINCT k), sum(k) FILTER (WHERE v > 0) FROM t",
        "SELECT s, count(*), sum(k), avg(v::numeric(20, 2)), max(s), sum(k) FILTER (WHERE v > 0) FROM t GROUP BY s",
        "SELECT k, s, v, count(*) FROM t WHERE k > 3 OR v = 0 GROUP BY 1, 2, 3",
        "SELECT (k % 9)::smallint, k::date, -k, v::timestamp, s, s || k, count(*) FROM t GROUP BY 1, 2, 3, 4, 5, 6",
        "SELECT CASE WHEN coalesce(k, 1) % 30011 <> 0 THEN coalesce(k, 1) % 5000 END, coalesce(v, 0), count(*) FROM t GROUP BY 1, 2",
        "SELECT DISTINCT lpad('b', abs(k) % 60, 'a')::text, rpad('b', abs(k) % 47, 'a')::text FROM t",
        "SELECT DISTINCT rpad(lpad('b', abs(k) % 41, 'a'), 13 + abs(k) % 32, 'a')::text FROM t",
        "SELECT CASE WHEN k % 30011 = 0 THEN repeat('a', abs(k) % 50) ELSE left(s, 13) END::text, count(*) FROM t GROUP BY 1",
        "SELECT k / 2.0, v > 0, count(*) FROM t GROUP BY 1, 2",
        "SELECT s, count(DISTINCT k) FROM t GROUP BY s",
        "SELECT k % 50, count(DISTINCT s), count(DISTINCT k::date) FILTER (WHERE v > 0), sum(DISTINCT v) FROM t GROUP BY 1",
        "SELECT v > 0, CASE WHEN k > 5 THEN 'later' WHEN k > 0 THEN 'sooner' END, count(*) FROM t GROUP BY 1, 2",
        "SELECT k * 2 AS n, s FROM t ORDER BY n DESC NULLS LAST, s LIMIT 5 OFFSET 3",
        "SELECT s FROM t ORDER BY s NULLS FIRST",
    ] {
        agree(sql, &[SIZES, &[[100_000, 0, 5_000_000]]].concat()).await;
    }
}

#[tokio::test]
async fn joins_on_any_type_and_on_none() {
    for kind in JOINS {
        for on in [
            "a.k::numeric(20, 2) = b.k::numeric(20, 2)",
            "a.v * 100000000000000000000 = b.v * 100000000000000000000 AND a.k = b.k",
            "-(a.k::float8) = b.k::float8",
            "(a.k > 3) = (b.k > 5) AND ARRAY[a.s] = ARRAY[b.s]",
            "(a.k IS NOT DISTINCT FROM b.k) AND (a.s IS NOT DISTINCT FROM b.s)",
            "a.k::numeric(9, 1) IS NOT DISTINCT FROM b.k::numeric(9, 1)",
            "a.k < b.k",
            "true",
        ] {
            agree(&format!("SELECT * FROM t a {kind} JOIN t b ON {on}"), SIZES).await;
        }
    }
}

#[tokio::test]
async fn grouping_sets_and_unnest() {
    for sql in [
        "SELECT k, s, grouping(k, s), count(*), sum(v), max(s) FROM t GROUP BY CUBE (k, s)",
        "SELECT k, count(*), count(DISTINCT s), avg(v) FROM t GROUP BY GROUPING SETS ((k), (), (k), ())",
        "SELECT k, s, count(*) FROM t GROUP BY GROUPING SETS ((k), (s))",
        "SELECT s, unnest(range(k % 4)), unnest(CASE WHEN v > 0 THEN ARRAY[s, NULL] END) FROM t",
    ] {
        agree(sql, &[SIZES, &[[20_000, 0, 900]]].concat()).await;
    }
}

#[tokio::test]
async fn runs_that_share_a_build_side_read_it_once_and_free_it_together() {
    let (context, _dir) = limited(1 << 30);
    for (way, same, reads) in
        [("RIGHT", [true, false], 4), ("LEFT", [true, false], 6), ("RIGHT", [false, true], 6)]
    {
        let sql =
            format!("SELECT a.v, b.s FROM t a {way} JOIN t b ON a.k::float8 = b.k::float8 ORDER BY 1, 2");
        let mut query = Query::plan(&sql).await.unwrap();
        let expected = query.answer(&context).await;
        (query.decoded, query.given) = (query.decoded.sharing(same.into()), Default::default());
        for rows in futures::future::join_all([(); 3].map(|()| query.rows(&context, true))).await {
            assert_eq!(rows.map(|rows| rows.join("; ")), expected);
        }
        assert_eq!(query.given.load(std::sync::atomic::Ordering::Relaxed), 4 * reads, "{sql}");
        drop(query);
        assert_eq!(context.memory.used_bytes(), 0);
    }
}
