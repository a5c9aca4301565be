//! Where DataFusion, left alone, would not answer as PostgreSQL does.

use berth_types::Code;

use crate::common::BOUND;
use crate::harness::{Query, check_all};

async fn check(cases: &[(&str, &str)]) {
    check_all(cases.iter().map(|(sql, rows)| (format!("{BOUND}{sql}"), Ok(*rows)))).await
}

async fn check_fails(code: Code, cases: &[&str]) {
    check_all(cases.iter().map(|sql| (format!("{BOUND}{sql}"), Err(code)))).await
}

#[tokio::test]
async fn integers_never_wrap() {
    check_fails(
        Code::OutOfRange,
        &[
            "SELECT 9223372036854775807 + 1",
            "SELECT 2147483647::int + 1",
            "SELECT v + 9223372036854775800 FROM t",
            "SELECT -9223372036854775800 - v FROM t",
            "SELECT v * 4611686018427387904 FROM t",
            "SELECT k * 2147483647 FROM t",
            "SELECT k::smallint * 20000::smallint FROM t",
            "SELECT -(k - 2147483647 - 2) FROM t WHERE k = 1",
            "SELECT (v - 9223372036854775807 - 11) / -1 FROM t WHERE k = 1",
            "SELECT abs(-9223372036854775807 - 1)",
            "SELECT CASE WHEN true THEN 9223372036854775807 ELSE v END + 1 FROM t",
            "SELECT 1 FROM t a JOIN t b ON a.k = b.k AND a.v * 4611686018427387904 > b.v",
            "SELECT (v * 1000000000)::int FROM t",
            "SELECT (v * 1e18)::bigint FROM t",
            "VALUES (9223372036854775807 + 1)",
            "WITH RECURSIVE r(n) AS (SELECT 2 UNION ALL SELECT n * n FROM r) SELECT * FROM r",
        ],
    )
    .await;
    check(&[
        ("SELECT 9223372036854775808 + 9223372036854775808, -9223372036854775808", "18446744073709551616,-9223372036854775808"),
        ("SELECT rank() OVER (ORDER BY k) - row_number() OVER (ORDER BY k) FROM t ORDER BY 1 LIMIT 1", "-1"),
        ("SELECT CASE WHEN k = 0 THEN 9223372036854775807 + 1 ELSE 1 END FROM t WHERE k = 1", "1"),
        ("SELECT k + 1, sum(v + 1) FROM t GROUP BY k + 1 HAVING k + 1 > 2 ORDER BY k + 1", "3,21"),
        ("SELECT -7 / 2, 7 % -3, k + NULL, extract(year FROM DATE '2026-01-01') * 100000000 FROM t WHERE k = 1", "-3,1,NULL,202600000000"),
        ("SELECT count(*) FROM generate_series(1, 2 * 5) LIMIT 1 + 1", "10"),
    ])
    .await;
}

#[tokio::test]
async fn sums_never_wrap() {
    let big = "(SELECT k, 9223372036854775807 - coalesce(v, 0) AS n FROM t) b";
    check(&[
        (&format!("SELECT sum(n) FROM {big}"), "36893488147419103158"),
        (&format!("SELECT sum(n), count(DISTINCT n) FROM {big} WHERE k = 2 GROUP BY k"), "18446744073709551594,2"),
        (&format!("SELECT sum(n) OVER () FROM {big} LIMIT 1"), "36893488147419103158"),
        ("SELECT sum(v) / count(*), sum(k) / count(*), sum(DISTINCT k), sum(k) FILTER (WHERE k > 9) FROM t", "17.5000000000000000,1,3,NULL"),
        ("SELECT sum(k), count(DISTINCT v) FROM t GROUP BY s ORDER BY s", "1,1; 4,1; NULL,1"),
    ])
    .await;
    // Two of the first fit an i128 but not 38 digits; four of the second wrap it back into range.
    for (each, total, twice) in [
        (
            "60000000000000000000000000000000000000",
            "240000000000000000000000000000000000070",
            "120000000000000000000000000000000000020",
        ),
        (
            "85000000000000000000000000000000000000",
            "340000000000000000000000000000000000070",
            "170000000000000000000000000000000000020",
        ),
    ] {
        let wide = format!("(SELECT k, {each} + coalesce(v, 0) AS n FROM t) w");
        check(&[
            (&format!("SELECT sum(n) FROM {wide}"), total),
            (&format!("SELECT sum(n) FROM {wide} WHERE k = 2 GROUP BY k"), twice),
            (&format!("SELECT sum(n) FROM {wide} GROUP BY k > 9 IS TRUE"), total),
            (&format!("SELECT sum(DISTINCT n), count(*) FROM {wide}"), &format!("{total},4")),
            (
                &format!(
                    "SELECT sum(n) OVER (ORDER BY n ROWS 1 PRECEDING) FROM {wide} WHERE k = 2 ORDER BY 1"
                ),
                &format!("{each}; {twice}"),
            ),
            (&format!("SELECT n + n, n * 2 FROM {wide} WHERE k = 1"), &format!("{twice},{twice}")),
            (&format!("SELECT avg(n) - {each} FROM {wide}"), "18"),
        ])
        .await;
    }
}

#[tokio::test]
async fn division_by_zero_fails() {
    let cases = ["1 / 0", "v / 0", "v % 0", "v / 0.0", "v::float8 / 0", "v::real / (k - k)", "1.5 % (k - k)"];
    let cases = cases.map(|case| format!("SELECT {case} FROM t"));
    check_fails(Code::DivisionByZero, &cases.each_ref().map(String::as_str)).await;
    check(&[(
        "SELECT v::float8 / nullif(k - 1, 0), v / 2.0 / nullif(k - 1, 0) FROM t WHERE k = 1",
        "NULL,NULL",
    )])
    .await;
}

#[tokio::test]
async fn decimals_are_exact_and_keep_their_digits() {
    check(&[
        ("SELECT 0.1 + 0.2 = 0.3, 1e3, 1.5e-3, 25e-1, 0e0, 1e300 > 1", "true,1000,0.0015,2.5,0,true"),
        ("SELECT 2 / 3.0, -2.0 / 3, 1 / -8.0", "0.66666666666666666667,-0.66666666666666666667,-0.12500000000000000000"),
        ("SELECT (v / 4.0) * (v / 8.0) * (v / 0.001) FROM t WHERE k = 1", "31250.000000000000000000000000000000000000000000000000"),
        ("SELECT avg(k::numeric(4, 2)) FROM t", "1.6666666666666667"),
        ("SELECT avg(v::numeric(30, 2)) FROM t GROUP BY k > 0 ORDER BY 1", "15.0000000000000000; 40.0000000000000000"),
        ("SELECT 2.5::int a, (-2.5)::int b, 2.5::float8::int c, 3.5::real::int d, (v / 4.0)::int FROM t WHERE k = 1", "3,-3,2,4,3"),
        ("SELECT extract(month FROM DATE '2026-05-01') / 2 > 2", "true"),
        ("SELECT v / 4.0 AS q FROM t GROUP BY v / 4.0 HAVING v / 4.0 < 3 ORDER BY v / 4.0", "2.5000000000000000"),
    ])
    .await;
    check_fails(
        Code::OutOfRange,
        &["SELECT (v * 100)::numeric(4, 1) FROM t", "SELECT (1e37 / 0.001)::numeric(38)"],
    )
    .await;
}

#[tokio::test]
async fn functions_have_domains() {
    check(&[(
        "SELECT 2 ^ 3, 5 # 3, ln(1), log(100), power(k, 2), ln('inf'::float8) FROM t WHERE k = 1",
        "8.0,6,0.0,2.0,1.0,inf",
    )])
    .await;
    check_fails(
        Code::InvalidLogarithm,
        &["SELECT ln(-1)", "SELECT ln(k - 1) FROM t", "SELECT log(-v) FROM t"],
    )
    .await;
    check_fails(
        Code::InvalidPower,
        &["SELECT (-v) ^ 0.5 FROM t", "SELECT sqrt(-v) FROM t", "SELECT power(0, -1)"],
    )
    .await;
    let cases = ["v ^ 400", "exp(v * 100)", "acos(v)", "v * 1e308::float"]
        .map(|case| format!("SELECT {case} FROM t"));
    check_fails(Code::OutOfRange, &cases.each_ref().map(String::as_str)).await;
}

#[tokio::test]
async fn floats_have_one_zero_and_one_nan() {
    let with = "WITH f(n, x) AS (VALUES (1, 0::float8), (2, -(0::float8)), (3, 'NaN'::float8), \
                (4, 'inf'::float8 - 'inf'::float8), (5, -('NaN'::float8)))";
    check(&[
        (&format!("{with} SELECT count(*) FROM f GROUP BY x ORDER BY 1"), "2; 3"),
        (&format!("{with} SELECT count(*) FROM f a JOIN f b USING (x)"), "13"),
        (
            &format!("{with} SELECT count(DISTINCT x), count(DISTINCT n), min(x) = 0, max(x) FROM f"),
            "2,5,true,NaN",
        ),
        (&format!("{with} SELECT min(x) = 0, max(x) FROM f GROUP BY n > 0"), "true,NaN"),
        (&format!("{with} SELECT n FROM f WHERE x IN (0, 5, 6, 7, 8)"), "1; 2"),
        (&format!("{with} SELECT n FROM f WHERE x > 1.5"), "3; 4; 5"),
        (&format!("{with} SELECT n FROM f ORDER BY x, n"), "1; 2; 3; 4; 5"),
        (
            &format!(
                "{with} SELECT rank() OVER (ORDER BY x), count(*) OVER (PARTITION BY x) FROM f ORDER BY n"
            ),
            "1,2; 1,2; 3,3; 3,3; 3,3",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_float_beside_a_decimal_stays_a_float() {
    check(&[
        (
            "SELECT v * 1e40::float BETWEEN 0.5 AND 1e50::float, v * 1e-40::float > 0.0, 0.1::float = 0.1 FROM t WHERE k = 1",
            "true,true,true",
        ),
        (
            "SELECT sum(CASE WHEN k = 1 THEN 1e40::float ELSE 0.0 END), max(coalesce(v * 1e40::float, 0.5)) FROM t",
            "1e40,4e41",
        ),
        ("SELECT 1e40::float * 1.5, 1e40::float + 0.5, 1e40::float / 0.5", "1.5e40,1e40,2e40"),
        ("SELECT 1e40::float UNION ALL SELECT 0.5", "1e40; 0.5"),
        ("SELECT k FROM t WHERE v * 1e40::float IN (SELECT v * 0.5 FROM t)", ""),
    ])
    .await;
}

#[tokio::test]
async fn timestamps_are_in_microseconds() {
    check(&[
        ("SELECT TIMESTAMP '9999-12-31 01:02:03.456789'", "9999-12-31T01:02:03.456789"),
        ("SELECT TIMESTAMPTZ '2026-01-01 01:00:00+02'", "2025-12-31T23:00:00Z"),
        ("SELECT DATE '9999-12-31' > now(), now() < '9999-01-01', TIMESTAMP '9999-01-01' > current_timestamp", "true,true,true"),
        ("SELECT DATE '2026-01-01' + INTERVAL '1 hour', DATE '2026-01-05' - DATE '2026-01-01'", "2026-01-01T01:00:00,4"),
        ("SELECT k FROM t WHERE DATE '2026-01-01' + k < DATE '2026-01-02' + INTERVAL '1 hour'", "1"),
        ("SELECT k FROM t WHERE DATE '2026-01-01' + k < DATE '2026-01-02' + INTERVAL '1 day'", "1"),
        ("SELECT k FROM t WHERE TIMESTAMP '1960-01-02 01:00:00' <= DATE '1960-01-01' + k", "2; 2"),
    ])
    .await;
}

#[tokio::test]
async fn nulls_sort_as_if_largest() {
    check(&[
        ("SELECT v FROM t ORDER BY v", "10; 20; 40; NULL"),
        ("SELECT v FROM t ORDER BY v DESC LIMIT 2", "NULL; 40"),
    ])
    .await;
}

#[tokio::test]
async fn grouping_sets() {
    check(&[
        ("SELECT k, s, count(*) FROM t WHERE v > 99 GROUP BY GROUPING SETS ((k), (s), ())", "NULL,NULL,0"),
        ("SELECT k FROM t WHERE k > 0 GROUP BY GROUPING SETS ((k), (k)) ORDER BY 1", "1; 1; 2; 2"),
        ("SELECT count(*) FROM t GROUP BY ROLLUP (k) HAVING k IS NULL ORDER BY 1", "1; 4"),
        ("SELECT k + 1, count(*) FROM t WHERE k > 0 GROUP BY ROLLUP (k + 1) ORDER BY 1", "2,1; 3,2; NULL,3"),
        (
            "SELECT grouping(k + 1, s), count(*) FROM t WHERE k = 1 GROUP BY CUBE (k + 1, s) ORDER BY 1",
            "0,1; 1,1; 2,1; 3,1",
        ),
    ])
    .await;
    check(&[("SELECT count(*) FROM t GROUP BY GROUPING SETS ((), ())", "4; 4")]).await;
}

#[tokio::test]
async fn mistakes_have_their_own_codes() {
    check_fails(Code::Syntax, &["SELEC 1"]).await;
    check_fails(Code::UndefinedColumn, &["SELECT absent + 1 FROM t"]).await;
    check_fails(
        Code::UndefinedFunction,
        &[
            "SELECT absent(1)",
            "SELECT arrow_cast(NULL, 'FixedSizeBinary(2000000000)') FROM t",
            "SELECT k + true FROM t",
        ],
    )
    .await;
    check_fails(Code::InvalidData, &["SELECT s::int FROM t"]).await;
}

#[tokio::test]
async fn sql_cannot_reach_files() {
    for sql in [
        "SELECT * FROM '/etc/passwd'",
        "SELECT * FROM read_csv('/etc/passwd')",
        "COPY (SELECT 1) TO 'out.csv'",
        "CREATE EXTERNAL TABLE x STORED AS CSV LOCATION '/etc/passwd'",
    ] {
        assert!(Query::plan(&format!("{BOUND}{sql}")).await.is_err(), "{sql}");
    }
}
