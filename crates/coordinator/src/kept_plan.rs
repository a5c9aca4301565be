//! What the history keeps of a query's tables and of its plan.
//!
//! Invariant: no text of an outline is copied, since any may be part of a constant, which a purge could not erase. A
//! kept plan is made of [operators](Operator), of the catalog's names for what the user may see, and of measurements.

use std::fmt::Write;
use std::sync::Arc;

use berth_catalog::{Principal, Snapshot};
use berth_protocol::coordinators::{AttemptState, QueryRecord};
use berth_types::{Operator, Table};

use crate::measurements::{actual, time};

const PLAN_BYTES_MAX: usize = 16 << 10;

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
            for (at, (depth, operator)) in fragment.bare_outline.iter().enumerate() {
                let stats = fragment.operators.get(at).map(|it| format!(" ({})", actual(it)));
                let (indent, operator) = (2 * depth + 2, self.in_words(operator));
                let _ = writeln!(plan, "{:indent$}{operator}{}", "", stats.unwrap_or_default());
            }
        }
        plan.truncate(plan.floor_char_boundary(PLAN_BYTES_MAX).min(plan.trim_end().len()));
        Some(plan)
    }

    fn in_words(&self, operator: &Operator) -> String {
        match operator {
            Operator::Scan { table, columns } if self.tables.iter().any(|seen| seen.name == *table) => {
                format!("scan {table} ({})", columns.join(", "))
            }
            Operator::Scan { .. } => "scan".into(),
            Operator::Read(fragment) => format!("read fragment {}", fragment.index()),
            Operator::Other(words) => words.clone(),
        }
    }
}
