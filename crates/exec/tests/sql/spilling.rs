//! Operators whose state is many times their query's memory give the same rows, and read back what they spill about once.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringViewArray};
use berth_exec::{Memory, RunContext};
use berth_types::Code;

use crate::harness::{Query, UNORDERED, limited};
use crate::operators::{JOINS, Size, compare};

const MIB: usize = 1 << 20;

/// Says how often a spilled byte was read back.
fn reads(query: &Query, sql: &str) -> f64 {
    let stats = query.profile.operators()[0];
    assert!(stats.spilled_bytes > 0, "nothing was spilled in {sql}");
    stats.read_back_bytes as f64 / stats.spilled_bytes as f64
}

async fn spills_once(sql: &str, size: Size, memory_bytes: usize) {
    assert!(reads(&compare(sql, &[size], memory_bytes).await, sql) <= 1.0, "{sql}");
}

/// A digest of a join's rows, whichever side it gives.
fn joined(kind: &str, on: &str) -> String {
    let sums = match kind {
        "LEFT SEMI" | "LEFT ANTI" => "sum(a.k), count(a.v), max(a.s)",
        "RIGHT SEMI" | "RIGHT ANTI" => "sum(b.k), count(b.v), max(b.s)",
        _ => "sum(a.k), sum(b.k), count(a.v), count(b.v), count(*) FILTER (WHERE a.s < b.s)",
    };
    format!("SELECT count(*), {sums} FROM t a {kind} JOIN t b ON {on}")
}

#[tokio::test]
async fn joins() {
    for kind in JOINS {
        for on in ["a.k = b.k", "a.k = b.k AND a.s = b.s AND a.v <= b.v"] {
            spills_once(&joined(kind, on), [400_000, 300_000, 500_000], 4 * MIB).await;
        }
    }
    let marked = "SELECT count(*) FROM t a WHERE a.v = 0 OR EXISTS (SELECT 1 FROM t b WHERE a.k = b.k)";
    spills_once(marked, [400_000, 300_000, 500_000], 4 * MIB).await;
}

#[tokio::test]
async fn a_join_with_one_hot_key_on_its_build_side() {
    for kind in JOINS {
        spills_once(&joined(kind, "a.k = b.k"), [600_000, 4, 1], 4 * MIB).await;
        spills_once(&joined(kind, "a.v > b.v"), [600_000, 3, 9], 4 * MIB).await;
    }
}

/// Only here is a spilled byte read more than once: neither side of the key fits.
#[tokio::test]
async fn a_join_with_one_hot_key_on_both_sides() {
    let table = |rows: i32| {
        let k: ArrayRef = Arc::new(Int32Array::from_iter_values(0..rows));
        let s = StringViewArray::from_iter_values((0..rows).map(|row| format!("{row:<3000}")));
        let v = Arc::new(Int64Array::from_value(7, rows as usize));
        RecordBatch::try_from_iter([("k", k), ("v", v), ("s", Arc::new(s))]).unwrap()
    };
    for kind in JOINS {
        let sql =
            joined(kind, "a.v = b.v AND (a.k % 1100 = b.k % 1300 + 900 OR a.k = 3 * b.k + 7) AND a.s <> b.s");
        let (mut query, (context, _dir)) = (Query::plan(&sql).await.unwrap(), limited(4 * MIB));
        (query.tables, query.batch_rows) = (vec![table(2500), table(2000)], 100);
        assert_eq!(query.rows(&context, false).await.unwrap(), query.expected_rows().await.unwrap(), "{sql}");
        assert!(reads(&query, &sql) > 1.0, "{sql}");
    }
}

#[tokio::test]
async fn aggregates() {
    for groups in [
        "SELECT k, count(*) AS n FROM t GROUP BY k",
        "SELECT k, s, sum(v) + avg(v::numeric(20)) AS n FROM t GROUP BY k, s",
        "SELECT k % 100000 AS k, count(DISTINCT s || k) + count(DISTINCT v) AS n FROM t GROUP BY 1",
        "SELECT k, count(*) + grouping(s) AS n FROM t GROUP BY ROLLUP (k, s)",
        "SELECT k % 30000 AS k, ascii(md5(string_agg(s, '' ORDER BY v, s))) AS n FROM t WHERE k > 0 GROUP BY 1",
    ] {
        let sql = format!("SELECT count(*), max(n), sum(n), sum(k) FROM ({groups}) g");
        spills_once(&sql, [600_000, 0, 2_000_000], 8 * MIB).await;
    }
}

#[tokio::test]
async fn distinct_counts_with_one_hot_group() {
    let others = "sum(v), avg(k::numeric(20)), max(s), count(*) FILTER (WHERE k > 9), count(DISTINCT v)";
    for value in ["k", "k::bigint * 1000003", "s || k", "k::float8 / 2", "(k::text || s)::bytea"] {
        for sql in [
            format!("SELECT count(DISTINCT {value}), {others} FROM t"),
            format!("SELECT v, count(DISTINCT {value}) FILTER (WHERE k % 5 > 0), {others} FROM t GROUP BY v"),
            format!(
                "SELECT CASE WHEN k % 10 = 0 THEN k % 7000 END, count(DISTINCT {value}), {others} FROM t GROUP BY 1"
            ),
        ] {
            spills_once(&sql, [500_000, 0, 900_000], 2 * MIB).await;
        }
    }
}

#[tokio::test]
async fn a_hot_groups_values_are_counted_once_wherever_they_were_spilled() {
    for (groups, memory_bytes, expected) in [
        // Even one partition of its values does not fit.
        (
            "SELECT count(DISTINCT value % 2000000 * 1000003) AS n, count(*) AS c FROM range(3000000)",
            MIB / 2,
            "1,2000000,3000000",
        ),
        // The other groups come only after it has shed its set, and then it has the same values again.
        (
            "SELECT count(DISTINCT value % 400000 * 1000003) AS n, count(*) AS c FROM range(900000)
             GROUP BY CASE WHEN value BETWEEN 400000 AND 499999 THEN value END",
            4 * MIB,
            "100001,500000,900000",
        ),
    ] {
        let sql = format!("SELECT count(*), sum(n), sum(c) FROM ({groups}) g");
        let (query, (context, _dir)) = (Query::plan(&sql).await.unwrap(), limited(memory_bytes));
        assert_eq!(query.answer(&context).await.as_deref(), Ok(expected), "{sql}");
        assert_eq!((context.memory.used_bytes(), reads(&query, &sql)), (0, 1.0), "{sql}");
    }
}

#[tokio::test]
async fn sorts() {
    for order in ["k, v, s", "s DESC, v NULLS FIRST, k", "k::float8 DESC, s, v LIMIT 300000 OFFSET 9"] {
        // With the least memory, there are too many runs for one merge.
        for memory_bytes in [2 * MIB, 8 * MIB] {
            spills_once(&format!("SELECT * FROM t ORDER BY {order}"), [500_000, 0, 90_000], memory_bytes)
                .await;
        }
    }
}

#[tokio::test]
async fn windows_with_one_hot_partition() {
    for calls in [
        "row_number() OVER w, rank() OVER w, lag(s) OVER w, lead(v, 3) OVER w",
        "sum(k) OVER w, count(*) OVER (PARTITION BY k > 9 ORDER BY k, v, s ROWS 5 PRECEDING)",
        "ntile(10) OVER w, percent_rank() OVER w, cume_dist() OVER w",
        "count(*) OVER (PARTITION BY k > 9), max(s) OVER (PARTITION BY k > 9)",
    ] {
        let sql = format!(
            "SELECT k, v, s, {calls} FROM t WINDOW w AS (PARTITION BY k > 9 ORDER BY k, v, s) {UNORDERED}"
        );
        spills_once(&sql, [400_000, 0, 90_000], 8 * MIB).await;
    }
}

#[tokio::test]
async fn a_state_of_ten_times_the_limit_is_spilled_about_once() {
    // 10 million rows, of at least 16 bytes in each operator's state.
    for (sql, expected) in [
        ("SELECT value FROM range(10000000) ORDER BY value % 1000, value DESC OFFSET 9999999", "999"),
        (
            "SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM range(10000000) GROUP BY value) g",
            "10000000,1",
        ),
        ("SELECT count(*) FROM range(10000000) a JOIN range(10000000) b USING (value)", "10000000"),
        (
            "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY value % 999) + value * 0 AS n FROM range(10000000)) w",
            "10000000",
        ),
    ] {
        let (query, (context, _dir)) = (Query::plan(sql).await.unwrap(), limited(16 * MIB));
        assert_eq!(query.answer(&context).await.as_deref(), Ok(expected), "{sql}");
        assert_eq!((context.memory.used_bytes(), reads(&query, sql)), (0, 1.0), "{sql}");
        // No row is written twice: one takes up to 6 bytes on disk.
        assert!(query.profile.operators()[0].spilled_bytes < 65_000_000, "{sql}");
    }
}

#[tokio::test]
async fn with_nowhere_to_spill_it_is_out_of_memory() {
    let context = RunContext { memory: Memory::without_disk(MIB).query(MIB), cancel: Default::default() };
    let query = Query::plan("SELECT value FROM range(1000000) ORDER BY -value").await.unwrap();
    assert_eq!(query.answer(&context).await.unwrap_err().code, Code::OutOfMemory);
}
