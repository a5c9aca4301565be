//! Materialized views: which queries can be one, and which queries one can answer.
//!
//! A view stores only a *rollup* of one table, its *fact table*. The rollup has *keys*, which it is grouped by, and
//! *measures*, such as sums. Joins, and whatever stands above the grouping, are computed when the view is read:
//!
//! ```text
//! the view     SELECT m.segment, o.placed_at::date, avg(o.total) FROM orders o JOIN merchants m USING (merchant_id)
//!              WHERE NOT o.is_test GROUP BY 1, 2
//! its rollup   SELECT day(placed_at), merchant_id, count(*), sum(total), count(total) FROM orders
//!              WHERE NOT is_test GROUP BY 1, 2
//! ```
//!
//! Workers keep the rollup of each large segment, and give any other row as a group of its own. So one key may be in
//! many rows of a rollup, and no change to any table can make a view stale. To read a view by its name is to plan its
//! SQL, which its own rollup then answers like any other query.
//!
//! Invariant: a rewritten aggregate gives the same rows however the table's rows with one key are divided among the
//! rollup's rows. Replicas divide them differently, so a scan of a rollup is never divided into skew splits.
//!
//! | Module | Idea |
//! |---|---|
//! | `region` | an aggregate, and the way down to one of its scans |
//! | `period`, `rollup` | keys and measures, and which of them a region needs |
//! | `definition` | from a view's SQL to its rollup |
//! | `matching`, `conditions` | a region's expressions and conditions over a rollup |
//! | `rewrite` | the region with the rollup in place of its scan |

mod conditions;
mod definition;
mod matching;
mod period;
mod region;
mod rewrite;
mod rollup;

use std::collections::HashMap;
use std::rc::Rc;

use berth_types::{Table, View};

pub(crate) use conditions::exact_range;
pub use definition::{Recipe, define, recipe};
pub(crate) use period::Period;
pub(crate) use region::Region;
use rewrite::Rewritten;
pub(crate) use rewrite::rollup_size;
pub(crate) use rollup::{Function, Key, Measure, Rollup};

use crate::tree::{Columns, Node, Scan, Tree};

/// Where ragged ends are more of what a query reads than this, a view only adds scans.
const RAGGED_FRACTION_MAX: f64 = 0.8;
/// A table with fewer rows is read in no time either way, and so its views are used wherever they can be.
const COSTED_ROWS_MIN: u64 = 100_000;

/// Rewrites a query's tree to read the best of some views, wherever one of them can answer.
pub(crate) struct Rewriter<'a> {
    views: Vec<(&'a str, &'a View)>,
    columns: &'a mut Columns,
    /// A tree that is shared must stay so.
    done: HashMap<*const Node, Tree>,
    /// For EXPLAIN: which views were used, and why others were not.
    pub notes: Vec<String>,
    /// A guess at how many fewer rows are read.
    pub spared_rows: f64,
}

impl<'a> Rewriter<'a> {
    /// It considers those of `tables` that are views.
    pub fn new(tables: impl Iterator<Item = &'a Table>, columns: &'a mut Columns) -> Rewriter<'a> {
        let views = tables.filter_map(|table| Some((table.name.as_str(), table.view.as_deref()?))).collect();
        Rewriter { views, columns, done: HashMap::new(), notes: Vec::new(), spared_rows: 0.0 }
    }

    pub fn rewritten(&mut self, tree: &Tree) -> Tree {
        if self.views.is_empty() {
            return tree.clone();
        }
        if let Some(done) = self.done.get(&Rc::as_ptr(tree)) {
            return done.clone();
        }
        let inputs: Vec<Tree> = tree.inputs.iter().map(|input| self.rewritten(input)).collect();
        let is_same = inputs.iter().zip(&tree.inputs).all(|(new, old)| Rc::ptr_eq(new, old));
        let mut new = if is_same { tree.clone() } else { Rc::new(Node { inputs, ..Node::clone(tree) }) };
        if let Some(answered) = self.answered(&new) {
            new = answered.keep(&tree.output.iter().copied().collect());
        }
        self.done.insert(Rc::as_ptr(tree), new.clone());
        new
    }

    /// `node` from the view that spares it the most rows, if it is an aggregate that some view can answer.
    fn answered(&mut self, node: &Node) -> Option<Tree> {
        let is_fact = |scan: &Scan, view: &View| scan.state.table.name == view.fact_table().name;
        let mut fitting: Vec<(&str, f64, Rewritten)> = Vec::new();
        for region in Region::all(node, &|scan| self.views.iter().any(|(_, view)| is_fact(scan, view))) {
            let rows = region.scan.rows_read();
            for &(name, view) in self.views.iter().filter(|(_, view)| is_fact(&region.scan, view)) {
                let compiled = definition::compile(view).map_err(|error| error.message);
                match compiled.and_then(|compiled| rewrite::rewrite(&region, name, &compiled, self.columns)) {
                    Ok(new)
                        if region.scan.state.rows >= COSTED_ROWS_MIN
                            && new.ragged_rows > RAGGED_FRACTION_MAX * rows =>
                    {
                        self.notes.push(format!(
                            "View {name}: not used, since few of the rows are in whole periods"
                        ))
                    }
                    Ok(new) => fitting.push((name, rows - new.rollup_rows - new.ragged_rows, new)),
                    Err(lack) => self.notes.push(format!("View {name}: not used, since {lack}")),
                }
            }
        }
        fitting.sort_by(|a, b| b.1.total_cmp(&a.1).then(a.2.ragged_ends.cmp(&b.2.ragged_ends)));
        let mut fitting = fitting.into_iter();
        let (best, spared_rows, Rewritten { tree, ragged_ends, .. }) = fitting.next()?;
        self.spared_rows += spared_rows;
        self.notes.push(match ragged_ends {
            0 => format!("View {best}: used"),
            _ => format!("View {best}: used, with the ragged ends of the range from the table"),
        });
        self.notes
            .extend(fitting.map(|(name, ..)| format!("View {name}: not used, since {best} is no larger")));
        Some(tree)
    }
}
