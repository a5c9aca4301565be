//! Tells when a workaround can go, by asking unmodified DataFusion whether it still needs one.
//!
//! A module that works around DataFusion, Arrow or sqlparser says so in its header, in a line that begins
//! `Upstream bug:`, `Upstream difference:` or `Upstream gap:`. `upstream.txt` has at least one case for each such
//! line. When an upgrade makes a case give PostgreSQL's answer, delete the case and the code that it stands for.

use std::collections::BTreeSet;
use std::path::Path;

use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::config::Dialect;
use datafusion::error::Result;
use datafusion::physical_plan::collect;
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion_proto::bytes::{physical_plan_from_bytes, physical_plan_to_bytes};

const KINDS: [&str; 3] = ["bug", "difference", "gap"];
const TABLES: [&str; 2] = [
    "CREATE TABLE t (k int, v int) AS VALUES (1, 10), (1, 20), (2, NULL), (3, 0), (NULL, 5)",
    "CREATE TABLE u (k int, w int) AS VALUES (1, 1), (1, 2), (2, 3), (NULL, 4)",
];

struct Case {
    module: &'static str,
    kind: &'static str,
    /// Its physical plan goes through datafusion-proto, as a fragment's does.
    is_encoded: bool,
    sql: &'static str,
    postgres: &'static str,
    /// Of an error, only the beginning.
    datafusion: &'static str,
}

fn cases() -> Vec<Case> {
    let blocks = include_str!("upstream.txt").split("\n\n").filter(|block| !block.starts_with('#'));
    let case = |block: &'static str| {
        let [title, sql, postgres, datafusion] = block.lines().collect::<Vec<_>>().try_into().ok()?;
        let (module, kind) = title.split_once(' ')?;
        Some(Case {
            module,
            kind: kind.trim_end_matches(" encoded"),
            is_encoded: kind.ends_with(" encoded"),
            sql,
            postgres: postgres.strip_prefix("postgres:")?.trim(),
            datafusion: datafusion.strip_prefix("datafusion:")?.trim(),
        })
    };
    blocks.map(|block| case(block).unwrap_or_else(|| panic!("not a case:\n{block}"))).collect()
}

/// Only settings bring this session nearer to PostgreSQL.
async fn stock_answer(case: &Case) -> Result<String> {
    let mut config = SessionConfig::new().with_target_partitions(1);
    config.options_mut().sql_parser.dialect = Dialect::PostgreSQL;
    config.options_mut().sql_parser.parse_float_as_decimal = true;
    config.options_mut().execution.time_zone = Some("UTC".into());
    let context = SessionContext::new_with_config(config);
    for table in TABLES {
        context.sql(table).await.expect(table);
    }
    let mut plan = context.sql(case.sql).await?.create_physical_plan().await?;
    if case.is_encoded {
        plan = physical_plan_from_bytes(&physical_plan_to_bytes(plan)?, &context.task_ctx())?;
    }
    let options = FormatOptions::new().with_null("NULL");
    let mut rows = Vec::new();
    for batch in collect(plan, context.task_ctx()).await? {
        let columns = batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        for row in 0..batch.num_rows() {
            let values: Vec<_> = columns.iter().map(|column| column.value(row).to_string()).collect();
            rows.push(values.join(", "));
        }
    }
    Ok(if rows.is_empty() { "no rows".into() } else { rows.join("; ") })
}

#[tokio::test]
async fn stock_datafusion_still_needs_every_workaround() {
    let mut changes = Vec::new();
    for case in cases() {
        let Case { module, sql, postgres, datafusion, .. } = case;
        assert_ne!(postgres, datafusion, "this shows no need for {module}: {sql}");
        let (answer, is_unchanged) = match stock_answer(&case).await {
            Ok(rows) => (rows.clone(), rows == datafusion),
            Err(cause) => {
                let text = format!("error: {}", cause.find_root().message().replace('\n', " "));
                (text.clone(), datafusion.starts_with("error: ") && text.starts_with(datafusion))
            }
        };
        if !is_unchanged {
            changes.push(format!(
                "{module}: {sql}\n  postgres: {postgres}\n  was: {datafusion}\n  is: {answer}"
            ));
        }
    }
    assert!(
        changes.is_empty(),
        "DataFusion has changed, so these workarounds may go:\n{}",
        changes.join("\n")
    );
}

#[test]
fn every_workaround_has_a_case_and_every_case_a_workaround() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut marked = BTreeSet::new();
    let binder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../binder/src");
    let mut paths = vec![source.clone(), binder.clone()];
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            continue;
        }
        let text = std::fs::read_to_string(&path).unwrap();
        let module = match path.strip_prefix(&binder) {
            Ok(own) => format!("binder/{}", own.display()),
            Err(_) => path.strip_prefix(&source).unwrap().display().to_string(),
        };
        let kinds = KINDS.iter().filter(|kind| text.contains(&format!("//! Upstream {kind}:")));
        marked.extend(kinds.map(|kind| format!("{module} {kind}")));
    }
    let tested: BTreeSet<_> = cases().iter().map(|case| format!("{} {}", case.module, case.kind)).collect();
    let unmatched: Vec<_> = marked.symmetric_difference(&tested).collect();
    assert!(unmatched.is_empty(), "in only one of a module's header and upstream.txt: {unmatched:#?}");
}
