//! Every step of a plan must survive encoding.

use berth_types::Code;

use crate::harness::{check, check_fails};

#[tokio::test]
async fn sources() {
    check(&[
        ("SELECT 1, 'x'", "1,x"),
        ("SELECT count(*) FROM t", "4"),
        ("SELECT k FROM t WHERE false", ""),
        ("VALUES (1, 'a'), (2, NULL)", "1,a; 2,NULL"),
        ("SELECT count(*) FROM (VALUES (1), (2)) v WHERE random() < 2", "2"),
        ("SELECT * FROM generate_series(1, 3)", "1; 2; 3"),
        ("SELECT count(*) FROM range(3)", "3"),
        ("SELECT 7 FROM range(2)", "7; 7"),
        ("SELECT count(*) FROM generate_series(DATE '2026-01-01', DATE '2026-01-03', INTERVAL '1 day')", "3"),
        ("SELECT k, unnest(ARRAY[v, 0]) FROM t WHERE k = 1", "1,10; 1,0"),
        ("SELECT k FROM t WHERE k = 1 UNION ALL SELECT 5 UNION ALL SELECT 6", "1; 5; 6"),
        ("SELECT k FROM t UNION SELECT 5 ORDER BY 1 LIMIT 2 OFFSET 1", "2; 5"),
    ])
    .await;
}

#[tokio::test]
async fn recursive_queries() {
    check(&[
        ("WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT * FROM r", "1; 2; 3"),
        ("WITH RECURSIVE r(n) AS (SELECT 0 UNION SELECT (n + 1) % 2 FROM r) SELECT * FROM r", "0; 1"),
        (
            "WITH RECURSIVE r(a, n) AS (SELECT 9, 0 UNION ALL SELECT 8, n + 1 FROM r WHERE n < 1) SELECT * FROM r",
            "9,0; 8,1",
        ),
        (
            "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r JOIN t ON k = n) SELECT * FROM r",
            "1; 2; 3; 3",
        ),
    ])
    .await;
}

#[tokio::test]
async fn joins_and_subqueries() {
    check(&[
        ("SELECT count(*) FROM t a JOIN t b USING (k)", "5"),
        ("SELECT count(*) FROM t a FULL JOIN t b ON a.k = b.k AND a.v < b.v", "8"),
        ("SELECT count(*) FROM t a LEFT JOIN t b ON a.v < b.v", "5"),
        ("SELECT count(a.k + b.k) FROM t a, t b", "9"),
        ("SELECT count(*) FROM (SELECT 1 FROM t a JOIN t b USING (k) LIMIT 2) x", "2"),
        ("SELECT k FROM t WHERE k NOT IN (SELECT k FROM t WHERE v > 10)", ""),
        ("SELECT k FROM t WHERE k NOT IN (SELECT k FROM t WHERE v = 20)", "1"),
        (
            "SELECT v FROM t a WHERE v = 40 OR EXISTS (SELECT 1 FROM t WHERE v = a.k * 20) ORDER BY v",
            "10; 20; 40; NULL",
        ),
        ("SELECT k FROM t INTERSECT SELECT NULL::int", "NULL"),
        ("SELECT v FROM t WHERE v > (SELECT min(v) FROM t WHERE v > (SELECT min(v) FROM t))", "40"),
        ("SELECT (SELECT v FROM t WHERE k = 9)", "NULL"),
    ])
    .await;
    check_fails(
        Code::Cardinality,
        &["SELECT (SELECT v FROM t)", "SELECT k FROM t WHERE v = (SELECT v FROM t)"],
    )
    .await;
}

#[tokio::test]
async fn aggregates_and_windows() {
    check(&[
        ("SELECT s, sum(v), count(DISTINCT k) FROM t GROUP BY s ORDER BY s", "a,10,1; b,20,1; NULL,40,0"),
        ("SELECT count(*) FILTER (WHERE k = 2), string_agg(s, '-' ORDER BY k DESC) FROM t", "2,b-b-a"),
        ("SELECT k, max(v) FROM t WHERE v > 0 GROUP BY k ORDER BY 2 DESC LIMIT 1", "NULL,40"),
        ("SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY v) FROM t", "20.0"),
        ("SELECT DISTINCT ON (k) k, v FROM t ORDER BY k, v DESC", "1,10; 2,NULL; NULL,40"),
        (
            "SELECT k, grouping(k), count(*) FROM t GROUP BY ROLLUP (k) ORDER BY 2, 1",
            "1,0,1; 2,0,2; NULL,0,1; NULL,1,4",
        ),
        (
            "SELECT rank() OVER (ORDER BY k), sum(v) OVER (PARTITION BY k) FROM t ORDER BY 1",
            "1,10; 2,20; 2,20; 4,40",
        ),
        ("SELECT sum(v) OVER (ORDER BY v ROWS 1 PRECEDING) FROM t ORDER BY v", "10; 30; 60; 40"),
        ("SELECT count(*) OVER (ORDER BY v RANGE 10 PRECEDING) FROM t ORDER BY v", "1; 2; 1; 1"),
        ("SELECT lag(v, 2, 0) OVER (ORDER BY v) FROM t ORDER BY v", "0; 0; 10; 20"),
        (
            "SELECT lead(k) OVER (ORDER BY v), ntile(2) OVER (ORDER BY v) FROM t ORDER BY v",
            "2,1; NULL,1; 2,2; NULL,2",
        ),
        ("SELECT nth_value(v, 2) OVER (ORDER BY v) FROM t ORDER BY v", "NULL; 20; 20; 20"),
        ("SELECT count(*) FILTER (WHERE k = 2) OVER () FROM t LIMIT 1", "2"),
        ("SELECT count(DISTINCT k) OVER () FROM t LIMIT 1", "2"),
        (
            "SELECT lag(k) OVER (ORDER BY v), lag(k) OVER (ORDER BY v DESC) FROM t ORDER BY v",
            "NULL,2; 1,NULL; 2,2; NULL,NULL",
        ),
    ])
    .await;
    check_fails(
        Code::Unsupported,
        &[
            "SELECT last_value(k) IGNORE NULLS OVER (ORDER BY v) FROM t",
            "SELECT array_agg(k) FILTER (WHERE v > 10) OVER () FROM t",
        ],
    )
    .await;
}

#[tokio::test]
async fn expressions() {
    check(&[
        (
            "SELECT upper(s) || k, coalesce(v, 0), s ILIKE 'A%', s ~ '^[ab]$' FROM t WHERE k = 1",
            "A1,10,true,true",
        ),
        (
            "SELECT CASE k WHEN 1 THEN 'x' ELSE s END, k IN (1, 3, 5, 7, 9) FROM t WHERE v < 30",
            "x,true; b,false",
        ),
        (
            "SELECT repeat(s, 2), lpad(s, 3), range(k), array_repeat(k, 2) FROM t WHERE k = 1",
            "aa,  a,[0],[1, 1]",
        ),
        (
            "SELECT k IS DISTINCT FROM 1, TRY_CAST(s AS int), k & 3, k << 2 FROM t WHERE v = 20",
            "true,NULL,2,8",
        ),
        (
            "/* bound */ SELECT s SIMILAR TO '(a|c)', -k, DATE '2026-01-31' + k FROM t WHERE k = 1",
            "true,-1,2026-02-01",
        ),
    ])
    .await;
}
