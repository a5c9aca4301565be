//! Proposes the materialized views and indexes that would save most of what some dashboards cost.
//!
//! Each dashboard is planned, which gives its *needs* (`needs`): a rollup for each aggregate that no view answers,
//! and an index for each scan that looks for a few rare values. Needs are merged into views (`merging`), since one
//! view with more keys may serve several dashboards and still be small.
//!
//! Invariant: a proposed view has been defined as CREATE would, and each dashboard that it names has been planned
//! with it and has used it. How much it saves is a guess: the dashboard's CPU time, in proportion to the rows spared.

mod merging;
mod needs;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use berth_binder::plan::{Reader, plan};
use berth_sql::functions::text::quoting::identifier;
use berth_sql::literals::Zone;
use berth_sql::{Tables, planning_error};
use berth_types::{Result, SearchPath, Table};
use datafusion::common::ScalarValue;
use serde::{Deserialize, Serialize};

use self::needs::{Needs, name_sql};
use crate::Options;
use crate::import::import;
use crate::tree::{Columns, Tree};
use crate::views::{Candidate, Rewriter, define};

/// For each of the two rounds of planning. The cheapest dashboards are left out if it runs out.
const PLANNING_MAX: Duration = Duration::from_millis(1500);
const PROPOSALS_MAX: usize = 20;

/// One run of a dashboard, and what all its runs have cost.
pub struct Sample {
    pub sql: String,
    pub parameters: Vec<ScalarValue>,
    pub zone: Zone,
    pub search_path: SearchPath,
    /// Whether any run had other constants.
    pub has_varied: bool,
    pub cpu_us: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Proposal {
    pub kind: ProposalKind,
    pub table: String,
    /// A whole statement.
    pub sql: String,
    /// The positions of the samples that it would serve, costliest first.
    pub serves: Vec<usize>,
    pub saved_cpu_us: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProposalKind {
    View,
    Index,
}

/// `samples` are costliest first, and so is the answer. One that cannot be planned any more is passed over.
pub fn advise(samples: &[Sample], tables: &Tables, views: &[Candidate]) -> Vec<Proposal> {
    let (mut needs, began) = (Needs::default(), Instant::now());
    for (position, sample) in samples.iter().enumerate().take_while(|_| began.elapsed() < PLANNING_MAX) {
        let _ = with_tree(sample, tables, |tree, columns| {
            let tree = Rewriter::new(views.iter().cloned(), columns).rewritten(tree);
            needs.add(position, sample, &tree, columns)
        });
    }
    let (mut proposals, began) = (indexes(&needs, tables), Instant::now());
    let merged = merging::views(&needs.rollups, tables);
    for merged in merged.take(PROPOSALS_MAX).take_while(|_| began.elapsed() < PLANNING_MAX) {
        let is_taken = |view: &Table| {
            tables.contains_key(&view.name)
                || proposals.iter().any(|other| other.sql.contains(&format!(" {} AS ", name_sql(view))))
        };
        let mut views = (1..).map(|number| named_after(&tables[&merged.table].table, number));
        let view = views.find(|view| !is_taken(view)).expect("there is no end to the numbers");
        proposals.extend(tried(&merged, view, samples, tables));
    }
    proposals.sort_by_key(|proposal| std::cmp::Reverse(proposal.saved_cpu_us));
    proposals.truncate(PROPOSALS_MAX);
    proposals
}

fn with_tree<T>(sample: &Sample, tables: &Tables, work: impl FnOnce(&Tree, &mut Columns) -> T) -> Result<T> {
    berth_binder::parse::with_statement(&sample.sql, |statement| {
        let (time_zone, search_path) = (sample.zone.clone(), sample.search_path.clone());
        let options = Options { time_zone, search_path, ..Options::default() };
        let bound = plan(&statement, &sample.parameters, &options.environment(tables), Reader::Plan)?;
        let mut columns = Columns::default();
        let relation = import(&bound, &mut columns, &|_, _| None, Some(tables)).map_err(planning_error)?;
        Ok(work(&relation.tree, &mut columns))
    })
}

/// A view that has only a name so far, of 63 bytes at most, in its table's schema.
fn named_after(table: &Table, number: usize) -> Table {
    let (mut view, name) = (Table::default(), table.local_name());
    view.set_name(table.schema_name(), &format!("{}_rollup_{number}", &name[..name.floor_char_boundary(48)]));
    view
}

/// The proposal, if the view can be made and some of its dashboards really use it.
fn tried(merged: &merging::Merged, named: Table, samples: &[Sample], tables: &Tables) -> Option<Proposal> {
    let (view, compiled) = define(&merged.query, tables, &Options::default()).ok()?;
    let sql = format!("CREATE MATERIALIZED VIEW {} AS {}", name_sql(&named), merged.query);
    let (fact_table, outline) = (view.fact_table().name.clone(), Some(Ok(compiled.outline)));
    let view = Candidate { name: named.name, fact_table, outline };
    let saved_us = |&position: &usize| {
        let spared = with_tree(&samples[position], tables, |tree, columns| {
            let mut rewriter = Rewriter::new(std::iter::once(view.clone()), columns);
            rewriter.rewritten(tree);
            rewriter.spared_rows / needs::rows_read(tree).max(1.0)
        });
        Some((position, (spared.ok()?.min(1.0) * samples[position].cpu_us as f64) as u64))
            .filter(|(_, us)| *us > 0)
    };
    let (serves, saved_us): (Vec<usize>, Vec<u64>) = merged.samples.iter().filter_map(saved_us).unzip();
    let (table, saved_cpu_us) = (merged.table.clone(), saved_us.iter().sum());
    (!serves.is_empty()).then_some(Proposal { kind: ProposalKind::View, table, sql, serves, saved_cpu_us })
}

fn indexes(needs: &Needs, tables: &Tables) -> Vec<Proposal> {
    let mut by_column = BTreeMap::new();
    for need in &needs.indexes {
        let proposal = by_column.entry((&need.table, need.column)).or_insert_with(|| {
            let column = &tables[&need.table].table.columns[need.column].name;
            let sql =
                format!("CREATE INDEX ON {} ({})", name_sql(&tables[&need.table].table), identifier(column));
            Proposal {
                kind: ProposalKind::Index,
                table: need.table.clone(),
                sql,
                serves: Vec::new(),
                saved_cpu_us: 0,
            }
        });
        if !proposal.serves.contains(&need.sample) {
            proposal.serves.push(need.sample);
            proposal.saved_cpu_us += need.saved_us as u64;
        }
    }
    by_column.into_values().collect()
}
