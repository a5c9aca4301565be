//! A SQL query's own fragments, as a plan that can be read, changed and submitted.
//!
//! The bodies are written as SQL. Our encoded ones would be simpler to export, but a node that ran such
//! bytes from a client would trust every length and index in them.

pub mod expression;
mod select;

use std::rc::Rc;

use self::select::Writer;
use berth_types::{BucketSet, Code, Error, Layout, Partitioning, Result};

use super::document::{Document, OutputSpec, Spec, SplitSpec, Whole};
use super::split::can_split;
use crate::tree::{Col, Columns, Distribution, Node, Op, Route, Space, Tree};
use crate::{Distributed, Options, Tables, distributed, split};

/// The JSON of a plan that gives the same answer as `sql`.
pub async fn export(sql: &str, tables: &Tables, options: &Options) -> Result<String> {
    let options = &Options { for_export: true, ..options.clone() };
    let fragments = berth_binder::parse::with_statement(sql, |statement| {
        let Distributed { bound, columns, root, result, .. } =
            distributed(statement, &[], (tables, &[]), None, options)?;
        if bound.change.is_some() {
            return Err(unsupported("a statement that changes rows"));
        }
        let mut exporter = Exporter { tables, writer: Writer::new(&columns), fragments: Vec::new() };
        exporter.add_inputs(&root.tree)?;
        let body = exporter.writer.answer(&root.tree, result.into_iter())?;
        exporter.push(&root.tree, &root.distribution, body, OutputSpec::Whole(Whole::Result));
        Ok(exporter.fragments)
    })?;
    let (specs, must_run_once): (Vec<_>, Vec<_>) = fragments.into_iter().unzip();
    let once: Vec<String> =
        specs.iter().zip(must_run_once).filter(|(_, once)| *once).map(|(spec, _)| spec.id.clone()).collect();
    let json = serde_json::to_string_pretty(&Document::of(specs)).map_err(Error::internal)?;

    // The planner prunes across fragments, which a body by itself may not repeat.
    let again = super::plan(&json, tables, options)
        .await
        .map_err(|cause| unsupported(&format!("this query ({cause})")))?;
    for fragment in again.graph.fragments.iter().filter(|fragment| once.contains(&fragment.name)) {
        match &fragment.partitioning {
            Partitioning::Single => {}
            Partitioning::Buckets { buckets: BucketSet::Only(buckets), .. } if buckets.len() <= 1 => {}
            _ => return Err(unsupported("a query whose buckets are pruned through a join")),
        }
    }
    Ok(json)
}

fn unsupported(what: &str) -> Error {
    Code::Unsupported.error(format!("{what} cannot be exported as a plan"))
}

struct Exporter<'a> {
    tables: &'a Tables,
    writer: Writer<'a>,
    /// With whether it is only right if it runs once.
    fragments: Vec<(Spec, bool)>,
}

impl Exporter<'_> {
    fn add_inputs(&mut self, root: &Node) -> Result<()> {
        let leaves = root.leaves();
        let has_buckets = leaves
            .iter()
            .any(|leaf| matches!(&leaf.op, Op::Scan(scan) if scan.state.table.layout != Layout::Replicated));
        for leaf in leaves {
            let Op::Exchange { from, route } = &leaf.op else { continue };
            let source = &leaf.inputs[0];
            if self.writer.sent.iter().any(|(other, way, _)| Rc::ptr_eq(other, source) && way == route) {
                continue;
            }
            self.add_inputs(source)?;
            let body = self.writer.body(source)?;
            let output = match route {
                // Beside one bucket the two are the same, but only this may be submitted.
                Route::Gather if !has_buckets => OutputSpec::Whole(Whole::Gather),
                Route::Gather | Route::Broadcast => OutputSpec::Whole(Whole::Broadcast),
                Route::Partitions { space, by } => self.routed(*space, by)?,
                Route::Ranges { .. } => unreachable!("a plan for export has no ranges"),
            };
            let id = self.push(source, from, body, output);
            self.writer.sent.push((source.clone(), route.clone(), id));
        }
        Ok(())
    }

    fn routed(&mut self, space: Space, by: &[Col]) -> Result<OutputSpec> {
        let by = by.iter().map(|column| self.writer.name(*column)).collect();
        let Space::Buckets { group, .. } = space else { return Ok(OutputSpec::Hash { hash: by }) };
        let member = self.tables.values().find(|state| state.table.group == group);
        let member = member.ok_or_else(|| Error::internal(format!("{group} has no table")))?;
        Ok(OutputSpec::BucketsOf { buckets_of: member.table.name.clone(), by })
    }

    fn push(&mut self, root: &Tree, distribution: &Distribution, body: String, output: OutputSpec) -> String {
        let id = format!("f{}", self.fragments.len());
        let runs_once = !matches!(distribution, Distribution::Partitions(_));
        let split = if runs_once { None } else { split_by(root, self.writer.columns) };
        self.fragments
            .push((Spec { id: id.clone(), sql: Some(body), substrait: None, output, split }, runs_once));
        id
    }
}

/// The planner's split, if it splits only tables, and all of them by columns of the same names.
fn split_by(root: &Node, columns: &Columns) -> Option<SplitSpec> {
    let mut names: Vec<Vec<String>> = Vec::new();
    for (split_by, leaf) in split::best(root, columns)?.into_iter().zip(root.leaves()) {
        match &leaf.op {
            Op::Scan(scan) if scan.state.table.layout != Layout::Replicated => {
                let name = |column: &Col| {
                    let position = scan.columns.iter().find(|read| read.0 == *column)?.1;
                    let column = &scan.state.table.columns[position];
                    can_split(column).then(|| column.name.clone())
                };
                names.push(split_by.columns().iter().map(name).collect::<Option<_>>()?);
            }
            Op::Exchange { route: Route::Partitions { .. }, .. } => return None,
            _ => {}
        }
    }
    names.dedup();
    let [by] = <[_; 1]>::try_from(names).ok()?;
    (!by.is_empty()).then_some(SplitSpec::By { by })
}
