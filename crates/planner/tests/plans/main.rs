//! The plans of the queries in `cases/`, and of the freight workload, for 600 workers.
//!
//! Each `cases/NAME.sql` has its plans in `NAME.plans`. To write those anew, and then read the difference:
//!
//!     UPDATE_PLANS=1 cargo test -p berth-planner --test plans

mod catalog;
mod growth;
mod reuse;
mod statements;

use std::fmt::Write;
use std::path::Path;

use berth_freight::Generator;
use berth_planner::Options;
use berth_types::{BucketSet, Fragment, Output, Partitioning, SplitBy};

#[tokio::test]
async fn freight() {
    let generator = Generator::new(1.0, 1);
    let first =
        |query: &berth_freight::Query| format!("-- {}\n{}", query.name, query.variants(&generator)[0]);
    check("freight", berth_freight::queries().iter().map(first).collect()).await;
}

#[tokio::test]
async fn rules() {
    check("rules", include_str!("cases/rules.sql").split("\n\n").map(String::from).collect()).await;
}

#[tokio::test]
async fn a_table_that_workers_cannot_hold_at_ease_is_not_broadcast() {
    let sql = "SELECT c.paid, k.filed_on FROM charges c JOIN claims k ON k.claim_id = c.shipment_id";
    for (memory_bytes, expected) in [(None, "broadcast inner"), (Some(16 << 20), "bucket shuffle inner")] {
        let options = Options { workers: 24, memory_bytes, ..Options::default() };
        let graph = berth_planner::plan(sql, &[], &catalog::tables(), &options).await.unwrap().graph;
        assert!(graph.fragments.iter().any(|fragment| fragment.outline.contains(expected)), "{expected}");
    }
}

async fn check(name: &str, queries: Vec<String>) {
    let (tables, options) = (catalog::tables(), Options { workers: 600, ..Options::default() });
    let mut text = String::new();
    for sql in queries {
        let plan = berth_planner::plan(&sql, &[], &tables, &options).await;
        let graph = plan.unwrap_or_else(|cause| panic!("{cause}\n{sql}")).graph;
        graph.check().unwrap();
        writeln!(text, "{}", sql.lines().next().unwrap()).unwrap();
        for fragment in &graph.fragments {
            writeln!(text, "{}\n  {}", heading(fragment), fragment.outline.replace('\n', "\n  ")).unwrap();
        }
        text.push('\n');
    }
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/plans/cases/{name}.plans"));
    if std::env::var_os("UPDATE_PLANS").is_some() {
        std::fs::write(&path, &text).unwrap();
    }
    let expected = std::fs::read_to_string(&path).unwrap();
    for (expected, got) in expected.split("\n\n").zip(text.split("\n\n")) {
        assert!(expected == got, "expected\n{expected}\n\ngot\n{got}");
    }
    assert_eq!(expected.len(), text.len(), "{} has other cases", path.display());
}

fn heading(fragment: &Fragment) -> String {
    let partitions = match &fragment.partitioning {
        Partitioning::Single => "once".into(),
        Partitioning::Buckets { buckets: BucketSet::All, .. } => "all buckets".into(),
        Partitioning::Buckets { buckets: BucketSet::Only(some), .. } => {
            format!("{} of the buckets", some.len())
        }
        Partitioning::Hash => "hash partitions".into(),
    };
    let output = match &fragment.program.output {
        Output::BucketsOf { group, by, .. } => format!("buckets of {group} by {by:?}"),
        Output::Hash { by } => format!("hash by {by:?}"),
        Output::Ranges { order, .. } => {
            format!("ranges by {:?}", order.iter().map(|key| key.column).collect::<Vec<_>>())
        }
        other => format!("{other:?}").to_lowercase(),
    };
    let split_by = |split_by: &SplitBy| match split_by {
        SplitBy::Repeat => "repeat".into(),
        SplitBy::By(columns) => format!("{columns:?}"),
        SplitBy::Rows(columns) => format!("rows{columns:?}"),
    };
    let by_input =
        fragment.program.split.iter().flat_map(|split| &split.by_input).map(split_by).collect::<Vec<_>>();
    let split = if by_input.is_empty() { String::new() } else { format!(", split {}", by_input.join(" ")) };
    let variants: String =
        fragment.variants.iter().map(|variant| format!(", or {:?}", variant.purpose)).collect();
    let split = split + &variants.to_lowercase() + if fragment.is_on_demand { ", on demand" } else { "" };
    format!("{}: {partitions} -> {output}{split}", fragment.name)
}
