//! A plan grows with its statement, and no faster.

use berth_planner::Options;
use berth_types::Code;

use crate::catalog;

/// `template` for each number from one, with `#` for that number and `^` for the one before.
fn each(template: &str, count: usize) -> String {
    let numbered = |n: usize| template.replace('#', &n.to_string()).replace('^', &(n - 1).to_string());
    (1..=count).map(numbered).collect()
}

/// Likewise, but each stands at the `@` of the one before.
fn nested(template: &str, count: usize, innermost: &str) -> String {
    let (before, after) = template.split_once('@').unwrap();
    each(before, count) + &innermost.replace('^', &count.to_string()) + &after.repeat(count)
}

fn statements(n: usize) -> Vec<String> {
    let in_select = [
        ", (SELECT k FROM T u WHERE u.k > u0.k + # ORDER BY k LIMIT 1) c#",
        ", (SELECT sum(k + #) FROM T u WHERE u.k <= u0.k) c#",
        ", k + # IN (SELECT unnest(string_to_array(a, ',')::int[])) c#",
    ];
    let in_from =
        [", LATERAL (SELECT k FROM T u WHERE u.k > u^.k ORDER BY k LIMIT 1) u#", " JOIN T u# ON u#.a = u^.a"];
    let in_where = [
        " AND k + # IN (SELECT unnest(string_to_array(a, ',')::int[]))",
        " AND k + # NOT IN (SELECT k FROM T u WHERE u.k < u0.k ORDER BY k LIMIT 2)",
        " AND EXISTS (SELECT 1 FROM T u WHERE u.k <= u0.k + # GROUP BY a HAVING count(*) > 1)",
    ];
    let values_inside = [
        "(SELECT min(k) FROM T u# WHERE u#.k >= u^.k AND u#.k >= @)",
        "(SELECT k FROM T u# WHERE u#.k >= u^.k AND u#.k >= @ ORDER BY k LIMIT 1)",
    ];
    let conditions_inside = [
        "EXISTS (SELECT 1 FROM T u# WHERE u#.k = u^.k AND @)",
        "EXISTS (SELECT 1 FROM T u# WHERE u#.k = u0.k AND @)",
        "u^.k IN (SELECT k FROM T u# WHERE u#.k >= u^.k AND @)",
        "u^.k NOT IN (SELECT k FROM T u# WHERE @)",
    ];
    let mut all = Vec::new();
    all.extend(in_select.map(|item| format!("SELECT k{} FROM T u0", each(item, n))));
    all.extend(in_from.map(|item| format!("SELECT u{n}.k FROM T u0{}", each(item, n))));
    all.extend(in_where.map(|item| format!("SELECT k FROM T u0 WHERE true{}", each(item, n))));
    all.extend(values_inside.map(|item| format!("SELECT {} FROM T u0", nested(item, n, "u^.k"))));
    all.extend(
        conditions_inside.map(|item| format!("SELECT k FROM T u0 WHERE {}", nested(item, n, "u^.k > 1"))),
    );
    all
}

async fn operators(sql: &str) -> berth_types::Result<usize> {
    let options = Options { workers: 600, ..Options::default() };
    let graph = berth_planner::plan(sql, &[], &catalog::tables(), &options).await?.graph;
    graph.check()?;
    Ok(graph.fragments.iter().map(|fragment| fragment.outline.lines().count()).sum())
}

#[test]
fn twice_the_subqueries_make_about_twice_the_operators() {
    // As much as a planner process has. An unoptimised build overflows a test's own stack.
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    stacker::grow(64 << 20, || runtime.block_on(compare_sizes()));
}

async fn compare_sizes() {
    for table in [" few ", " many "] {
        for (half, whole) in statements(25).iter().zip(statements(50)) {
            let [half, whole] = [half, &whole].map(|sql| sql.replace(" T ", table));
            let start = &whole[..200];
            let count = async |sql| operators(sql).await.unwrap_or_else(|cause| panic!("{cause}: {start}"));
            let (half, whole) = (count(&half).await, count(&whole).await);
            assert!(whole * 2 <= half * 5, "{half} operators became {whole}: {start}");
        }
    }
}

#[tokio::test]
async fn grouping_sets_are_limited_as_in_postgresql() {
    let cube = |n: usize| format!("SELECT count(*) FROM few GROUP BY CUBE (k{})", each(", k + #", n - 1));
    let product = |n| format!("SELECT count(*) FROM few GROUP BY a{}", each(", ROLLUP (k + #)", n));
    for shape in [&cube as &dyn Fn(usize) -> String, &product] {
        operators(&shape(12)).await.unwrap();
        for keys in [13, 48, 64, 200] {
            assert_eq!(operators(&shape(keys)).await.unwrap_err().code, Code::TooComplex);
        }
    }
}
