//! Memory limits, cancellation and panics.

use std::task::Poll;

use berth_exec::Memory;
use berth_types::Code;
use futures::{StreamExt, poll, stream};

use crate::harness::{Query, limited};
use crate::operators::rows;

const MIB: usize = 1 << 20;

#[test]
fn a_query_is_held_to_its_own_limit_and_to_the_workers() {
    let dir = tempfile::tempdir().unwrap();
    let memory = Memory::new(100, dir.path().into()).unwrap();
    let (mut first, mut second) = (memory.query(70).reserve(), memory.query(70).reserve());
    first.try_grow(70).unwrap();
    assert_eq!(first.try_grow(1).unwrap_err().code, Code::OutOfMemory);
    assert_eq!(second.try_grow(31).unwrap_err().code, Code::OutOfMemory);
    first.shrink(40);
    second.try_grow(70).unwrap();
    drop(second);
    assert_eq!(memory.used_bytes(), 30);
}

#[tokio::test]
async fn what_cannot_spill_fails() {
    for sql in [
        "SELECT repeat(s, 2000000000) FROM t",
        "SELECT lpad('x', 2000000000)",
        "SELECT generate_series(1, 1000000000000)",
        "SELECT range(TIMESTAMP '2000-01-01', TIMESTAMP '2100-01-01', INTERVAL '1 millisecond')",
        "SELECT cardinality(array_agg(value)) FROM range(4000000)",
        "SELECT max(n) FROM (SELECT lead(value, 3999999) OVER (ORDER BY value) AS n FROM range(4000000)) w",
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r, t) SELECT count(*) FROM r",
    ] {
        let (context, _dir) = limited(16 * MIB);
        let answer = Query::plan(sql).await.unwrap().answer(&context).await;
        assert_eq!(answer.map_err(|cause| cause.code), Err(Code::OutOfMemory), "{sql}");
        assert_eq!(context.memory.used_bytes(), 0);
    }
}

#[tokio::test]
async fn a_limit_that_holds_not_even_one_batch_is_an_error() {
    let (context, _dir) = limited(10);
    let answer =
        Query::plan("SELECT count(*) FROM t a JOIN t b ON a.v < b.v").await.unwrap().answer(&context).await;
    assert_eq!(answer.unwrap_err().code, Code::OutOfMemory);
}

/// Each would run for hours without a row. One poll that did not return would hang the test.
#[tokio::test]
async fn endless_work_yields_and_can_be_cancelled() {
    let large = rows(1_000_000, 2, 0);
    let side = "(SELECT value % 2 AS k, value AS v FROM range(3000000))";
    for sql in [
        format!("SELECT * FROM {side} a JOIN {side} b ON a.v + b.v < 0"),
        format!("SELECT * FROM {side} a JOIN {side} b ON a.k = b.k AND a.v + b.v < 0"),
        format!("SELECT * FROM {side} a LEFT ANTI JOIN {side} b ON a.k = b.k AND a.v + b.v < 0"),
        format!("SELECT max(a.v + b.v) FROM {side} a JOIN {side} b ON a.k = b.k"),
        format!("SELECT max(a.v + b.v) FROM {side} a, {side} b"),
        "SELECT max(value) FROM range(1000000000000000)".into(),
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT max(n) FROM r".into(),
        "SELECT * FROM t a JOIN t b ON a.k = b.k AND a.v + b.v < 0".into(),
        "SELECT * FROM t a LEFT ANTI JOIN t b ON a.k = b.k AND a.v + b.v < 0".into(),
        "SELECT max(a.v + b.v) FROM t a JOIN t b ON a.k = b.k".into(),
    ] {
        let (context, _dir) = limited(1024 * MIB);
        let mut query = Query::plan(&sql).await.unwrap();
        query.tables = vec![large.clone(); 2];
        let mut output = query.start(&context, false).unwrap();
        for _ in 0..200 {
            assert!(poll!(output.next()).is_pending(), "{sql}");
            tokio::task::yield_now().await;
        }
        context.cancel.cancel();
        let Poll::Ready(Some(Err(cause))) = poll!(output.next()) else { panic!("{sql} went on") };
        assert_eq!((cause.code, context.memory.used_bytes()), (Code::Cancelled, 0), "{sql}");
    }
}

#[tokio::test]
async fn errors_and_panics_of_inputs_end_the_run() {
    let (context, _dir) = limited(MIB);
    let query = Query::plan("SELECT count(*) FROM t a JOIN t b USING (k)").await.unwrap();
    let lost = Code::Unavailable.error("bucket 7 is lost");
    let cause = lost.clone();
    let failing = move |_| stream::iter([Err(cause.clone())]).boxed();
    let output: Vec<_> = query.decoded.run(failing, None, &context).unwrap().collect().await;
    assert_eq!(output, [Err(lost)]);

    let panicking = |_| stream::once(tokio::task::yield_now()).map(|()| panic!("a bug")).boxed();
    let output: Vec<_> = query.decoded.run(panicking, None, &context).unwrap().collect().await;
    assert!(matches!(&output[..], [Err(cause)] if cause.code == Code::Internal));
    let query = Query::plan("SELECT k FROM t").await.unwrap();
    assert_eq!(query.decoded.run(|_| panic!("a bug"), None, &context).err().unwrap().code, Code::Internal);
}

#[tokio::test]
async fn rows_that_are_taken_in_portions_give_the_same_answer() {
    let many = |part: &str, times: usize| {
        (2..times + 2).map(|at| part.replace('#', &at.to_string())).collect::<Vec<_>>().join(", ")
    };
    let texts = "(SELECT value AS v, repeat(value::text, 60) AS s FROM range(3000)) t";
    for sql in [
        format!(
            "SELECT count(*), sum(v), md5(max(s || 'x')) FROM {texts} GROUP BY CUBE ({})",
            many("v % #", 5)
        ),
        format!("SELECT {} FROM {texts} GROUP BY v % 7", many("md5(max(s) FILTER (WHERE v % # = 0))", 40)),
        format!("SELECT {} FROM {texts}", many("md5(string_agg(s || #, ',' ORDER BY v DESC))", 8)),
        format!("SELECT {} FROM range(9000)", many("lag(value, #) OVER (ORDER BY value)", 70)),
        format!(
            "SELECT value FROM range(50000) ORDER BY {}, value LIMIT 40000 OFFSET 7",
            many("value % #", 40)
        ),
    ] {
        let (query, (context, _dir)) = (Query::plan(&sql).await.unwrap(), limited(1024 * MIB));
        let (mut given, mut expected) =
            (query.rows(&context, false).await.unwrap(), query.expected_rows().await.unwrap());
        given.sort();
        expected.sort();
        assert!(!given.is_empty() && given == expected, "{sql:.200}");
    }
}
