//! What the history keeps of a query's tables and of its plan.
//!
//! Invariant: no word of an outline is copied, since any may be part of a constant, which a purge could not erase. A
//! kept plan is made of this file's own words, of the catalog's names for what the user may see, and of measurements.

use std::fmt::Write;
use std::sync::Arc;

use berth_catalog::{Principal, Snapshot};
use berth_protocol::coordinators::{AttemptState, QueryRecord};
use berth_types::Table;

use crate::measurements::{actual, time};

const PLAN_BYTES_MAX: usize = 16 << 10;
/// How the lines of operators begin, but for scans, joins and exchanges.
const OPERATORS: &str = "filter,compute,early aggregate,partial aggregate,final aggregate,aggregate,window,top,sort,\
    limit,offset,union all,unnest,recursive query,last round,call,values";
const JOIN_WORDS: &str =
    "co-located,broadcast,shuffle,bucket,borrowed,cross,inner,left,right,full,semi,anti,mark";

/// Of the tables and views that a query reads, those that its user has some privilege on.
#[derive(Default)]
pub struct TablesSeen {
    tables: Vec<Arc<Table>>,
    hides_some: bool,
}

impl TablesSeen {
    pub fn of(mut tables: Vec<Arc<Table>>, reader: Option<&Principal>, snapshot: &Snapshot) -> TablesSeen {
        let all = tables.len();
        if let Some(rights) = reader.map(|reader| snapshot.access.rights(reader)) {
            tables.retain(|table| table.is_system() || rights.as_ref().is_ok_and(|it| it.sees(table)));
        }
        TablesSeen { hides_some: tables.len() < all, tables }
    }

    /// In order, and None if there are none.
    pub fn names(&self) -> Option<String> {
        let mut names = Vec::from_iter(self.tables.iter().map(|table| table.name.as_str()));
        names.sort_unstable();
        (!names.is_empty()).then(|| names.join(", "))
    }

    /// None if it has not run, or if its plan would tell its user of hidden tables or rows.
    pub fn plan_of(&self, query: &QueryRecord) -> Option<String> {
        if query.fragments.is_empty() || query.totals.is_concealed || self.hides_some {
            return None;
        }
        let mut plan = String::new();
        for (index, fragment) in query.fragments.iter().enumerate() {
            let attempts = || query.attempts.iter().filter(|it| it.fragment.index() == index && !it.is_relay);
            let ends = attempts().map(|it| it.ended_us.unwrap_or(query.elapsed_us));
            let began_us = attempts().map(|it| it.started_us).min().unwrap_or(0);
            let _ = writeln!(
                plan,
                "Fragment {index}: {} of {} instances done, time {}, cpu {}",
                attempts().filter(|it| it.state == AttemptState::Done).count(),
                attempts().count(),
                time(ends.max().unwrap_or(0).saturating_sub(began_us)),
                time(attempts().map(|it| it.usage.cpu_us).sum()),
            );
            for (at, line) in fragment.outline.lines().enumerate() {
                let text = line.trim_start_matches(' ');
                let stats = fragment.operators.get(at).map(|it| format!(" ({})", actual(it)));
                let (indent, operator) = (line.len() - text.len() + 2, self.operator(text, query));
                let _ = writeln!(plan, "{:indent$}{operator}{}", "", stats.unwrap_or_default());
            }
        }
        plan.truncate(plan.floor_char_boundary(PLAN_BYTES_MAX).min(plan.trim_end().len()));
        Some(plan)
    }

    fn operator(&self, line: &str, query: &QueryRecord) -> String {
        let after = |start: &str| line.strip_prefix(start).filter(|rest| rest.starts_with(' '));
        if let Some(rest) = after("scan view").or(after("scan")) {
            let scan = |table: &Arc<Table>| {
                let (names, _) = rest[1..].strip_prefix(&table.name)?.strip_prefix(" (")?.split_once(')')?;
                let column = |name| Some(table.columns.iter().find(|it| it.name == name)?.name.as_str());
                Some(format!(
                    "scan {} ({})",
                    table.name,
                    Vec::from_iter(names.split(", ").filter_map(column)).join(", ")
                ))
            };
            return self.tables.iter().find_map(scan).unwrap_or_else(|| "scan".into());
        }
        if let Some(source) =
            query.fragments.iter().position(|it| after(&format!("read {}", it.name)).is_some())
        {
            return format!("read fragment {source}");
        }
        if let Some(operator) = OPERATORS.split(',').find(|operator| after(operator).is_some()) {
            return operator.into();
        }
        let Some((kind, _)) = line.split_once(" join ") else { return "?".into() };
        let words = kind.split(' ').filter_map(|word| JOIN_WORDS.split(',').find(|own| *own == word));
        Vec::from_iter(words.chain(["join"])).join(" ")
    }
}
