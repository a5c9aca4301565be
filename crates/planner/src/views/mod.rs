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
//! | `definition` | from a view's SQL to its rollup |
//! | `compiled`, `encoding` | what a coordinator keeps of that, and hands to planners and workers |
//! | `conditions` | a region's conditions over a rollup |
//! | `rewrite` | the region with the rollup in place of its scan |

mod compiled;
mod conditions;
mod definition;
mod encoding;
mod rewrite;

use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use berth_sql::Tables;
use berth_types::{Result, Table};
use serde::{Deserialize, Serialize};

use crate::rollups::matching::Lack;
pub(crate) use crate::rollups::period::Period;
pub(crate) use crate::rollups::region::Region;
pub(crate) use crate::rollups::rollup::{Function, Key, Measure, Rollup};
pub use compiled::{Candidate, Compiled, Outline};
use compiled::{Derived, cpu_time};
pub(crate) use conditions::exact_range;
pub use definition::{compile, define};
use rewrite::Rewritten;
pub(crate) use rewrite::rollup_size;

use crate::tree::{Columns, Memo, Node, Scan, Tree};

/// Where ragged ends are more of what a query reads than this, a view only adds scans.
const RAGGED_FRACTION_MAX: f64 = 0.8;
/// A table with fewer rows is read in no time either way, and so its views are used wherever they can be.
const COSTED_ROWS_MIN: u64 = 100_000;
/// The CPU time that a query spends on views which it does not name. An ordinary one takes some 100 µs.
const TRIALS_MAX: Duration = Duration::from_millis(100);

/// For EXPLAIN.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Note {
    /// Its key.
    pub view: String,
    pub is_used: bool,
    /// It may quote the view's definition, unless that is used.
    pub text: String,
}

/// Rewrites a query's tree to read the best of some views, wherever one of them can answer.
pub(crate) struct Rewriter<'a> {
    /// The cheapest to try come first.
    views: Vec<Offer>,
    trials_left: Duration,
    columns: &'a mut Columns,
    /// A tree that is shared must stay so.
    done: Memo<Tree>,
    /// Which views were used, and why others were not.
    pub notes: Vec<Note>,
    /// A guess at how many fewer rows are read.
    pub spared_rows: f64,
}

struct Offer {
    view: Candidate,
    is_named: bool,
    derived: OnceCell<Result<Derived>>,
}

impl Offer {
    fn trial_time(&self) -> Duration {
        self.view.outline.iter().flatten().map(|outline| outline.trial_time).sum()
    }

    fn rewrite(
        &self,
        region: &Region,
        time_left: Duration,
        columns: &mut Columns,
    ) -> Result<Rewritten, Lack> {
        let outline = self.view.outline.as_ref().ok_or("it has yet to be compiled")?;
        let outline = outline.as_ref().map_err(|error| error.message.clone())?;
        if !self.is_named && outline.trial_time >= time_left {
            return Err("it would take too long to try".to_owned());
        }
        let derived = self.derived.get_or_init(|| outline.decode());
        let derived = derived.as_ref().map_err(|error| error.message.clone())?;
        let new = rewrite::rewrite(region, &self.view.name, derived, columns)?;
        let is_ragged = new.ragged_rows > RAGGED_FRACTION_MAX * region.scan.rows_read();
        match region.scan.state.rows >= COSTED_ROWS_MIN && is_ragged {
            true => Err("few of the rows are in whole periods".to_owned()),
            false => Ok(new),
        }
    }
}

impl Note {
    fn unused(view: &str, reason: &str) -> Note {
        Note { view: view.to_owned(), is_used: false, text: format!("View {view}: not used, since {reason}") }
    }
}

impl<'a> Rewriter<'a> {
    pub fn new(views: impl Iterator<Item = Candidate>, columns: &'a mut Columns) -> Rewriter<'a> {
        let mut views =
            Vec::from_iter(views.map(|view| Offer { view, is_named: false, derived: OnceCell::new() }));
        views.sort_by_key(|offer| offer.trial_time().as_millis());
        let (done, notes) = (Memo::default(), Vec::new());
        Rewriter { views, trials_left: TRIALS_MAX, columns, done, notes, spared_rows: 0.0 }
    }

    /// Of the tables that the query names, the views are tried whatever that costs, and compiled if they have yet to be.
    pub fn naming(mut self, named: &[Arc<Table>], tables: &Tables) -> Rewriter<'a> {
        for offer in &mut self.views {
            let table = named.iter().find(|table| table.name == offer.view.name);
            if let Some(view) = table.and_then(|table| table.view.as_ref()) {
                offer.is_named = true;
                offer.view.outline.get_or_insert_with(|| Ok(compile(view, tables)?.outline));
            }
        }
        self
    }

    pub fn rewritten(&mut self, tree: &Tree) -> Tree {
        if self.views.is_empty() {
            return tree.clone();
        }
        if let Some(done) = self.done.get(tree) {
            return done;
        }
        let inputs: Vec<Tree> = tree.inputs.iter().map(|input| self.rewritten(input)).collect();
        let is_same = inputs.iter().zip(&tree.inputs).all(|(new, old)| Rc::ptr_eq(new, old));
        let mut new = if is_same { tree.clone() } else { Rc::new(Node { inputs, ..Node::clone(tree) }) };
        if let Some(answered) = self.answered(&new) {
            new = answered.keep(&tree.output.iter().copied().collect());
        }
        self.done.keep(tree, new)
    }

    /// `node` from the view that spares it the most rows, if it is an aggregate that some view can answer.
    fn answered(&mut self, node: &Node) -> Option<Tree> {
        let is_fact = |scan: &Scan, offer: &Offer| scan.state.table.name == offer.view.fact_table;
        let mut fitting: Vec<(&str, f64, Rewritten)> = Vec::new();
        for region in Region::all(node, &|scan| self.views.iter().any(|offer| is_fact(scan, offer))) {
            let rows = region.scan.rows_read();
            for offer in self.views.iter().filter(|offer| is_fact(&region.scan, offer)) {
                let (name, began) = (&offer.view.name, cpu_time());
                match offer.rewrite(&region, self.trials_left, self.columns) {
                    Ok(new) => fitting.push((name, rows - new.rollup_rows - new.ragged_rows, new)),
                    Err(lack) => self.notes.push(Note::unused(name, &lack)),
                }
                self.trials_left = self.trials_left.saturating_sub(cpu_time() - began);
            }
        }
        fitting.sort_by(|a, b| b.1.total_cmp(&a.1).then((a.2.ragged_ends, a.0).cmp(&(b.2.ragged_ends, b.0))));
        let mut fitting = fitting.into_iter();
        let (best, spared_rows, Rewritten { tree, ragged_ends, .. }) = fitting.next()?;
        self.spared_rows += spared_rows;
        let text = match ragged_ends {
            0 => format!("View {best}: used"),
            _ => format!("View {best}: used, with the ragged ends of the range from the table"),
        };
        self.notes.push(Note { view: best.to_owned(), is_used: true, text });
        self.notes.extend(fitting.map(|(name, ..)| Note::unused(name, &format!("{best} is no larger"))));
        Some(tree)
    }
}
