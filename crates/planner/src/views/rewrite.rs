//! Puts a rollup in the place of a region's scan.
//!
//! ```text
//!  aggregate: sum(total)           aggregate: sum(sums)
//!    join                            join
//!      filter                          union all
//!        scan orders                     filter, scan of the rollup
//!                                        compute sums = total, filter, scan orders      for each ragged end
//! ```

use std::rc::Rc;
use std::sync::Arc;

use berth_sql::literals::calendar::DAY_US;
use berth_types::{ColumnStats, ColumnType, Layout, TableState};
use datafusion::logical_expr::Expr;

use super::compiled::Derived;
use super::conditions::select;
use crate::prune;
use crate::rollups::hazards::may_fail;
use crate::rollups::matching::{Lack, Matcher, with_keys, with_measures};
use crate::rollups::period::Period;
use crate::rollups::region::{Region, Step};
use crate::rollups::rollup::{Call, Key, Measure, Rollup};
use crate::tree::estimate::Estimate;
use crate::tree::{Col, ColSet, Columns, Node, Op, RollupScan, Scan, Tree};

pub struct Rewritten {
    pub tree: Tree,
    /// Guesses at what it reads, of the rollup and of the table.
    pub rollup_rows: f64,
    pub ragged_rows: f64,
    pub ragged_ends: usize,
}

/// The region's aggregate, from the rollup of the view called `name`.
pub fn rewrite(
    region: &Region,
    name: &str,
    derived: &Derived,
    columns: &mut Columns,
) -> Result<Rewritten, Lack> {
    // The rollup may use columns that the query does not.
    let mut scan = Scan::whole(region.scan.state.clone(), region.scan.columns.clone());
    scan.guard.clone_from(&region.scan.guard);
    let rollup = derived.rollup.mapped(|column| {
        let position = column.number();
        scan.columns.iter().find(|(_, own)| *own == position).map(|(column, _)| *column).unwrap_or_else(
            || {
                let definition = &scan.state.table.columns[position];
                scan.columns.push((columns.add(&definition.name, &definition.kind.arrow()), position));
                scan.columns[scan.columns.len() - 1].0
            },
        )
    });
    let stored_column = |(index, column): (usize, &berth_types::Column)| match rollup.keys.get(index) {
        Some(Key::Value(value)) if let Some(own) = Col::of(value) => own,
        _ => columns.add(&column.name, &column.kind.arrow()),
    };
    let stored: Vec<Col> = derived.columns.iter().enumerate().map(stored_column).collect();
    let never_null =
        scan.columns.iter().filter(|(_, position)| !scan.state.table.columns[*position].nullable);
    let mut matcher = Matcher {
        rollup: &rollup,
        stored: &stored,
        scanned: scan.columns.iter().map(|(column, _)| *column).collect(),
        never_null: never_null.map(|(column, _)| *column).collect(),
        is_null_extended: region.is_null_extended,
        columns,
    };

    let mut above = with_keys(region, &matcher)?;
    let selection = select(&matcher, &scan, &region.conditions)?;
    if !scan.guard.iter().all(|condition| selection.stored.contains(condition)) {
        return Err("a policy tests more than its keys".to_owned());
    }
    let results = with_measures(&mut above.aggregate, &mut matcher)?;
    let mut used = Col::used_by(above.looked_at());
    used.extend(Col::used_by(above.aggregate.calls.iter().map(|(_, call)| call).chain(&selection.stored)));

    for index in (0..stored.len()).filter(|index| used.contains(&stored[*index])) {
        check_safe(region, rollup.source(index), columns)?;
    }

    let arms = Arms { scan: &scan, rollup: &rollup, stored: &stored, used: &used, columns };
    let rows = arms.computed(selection.rows);
    let leaf = Scan {
        guard: scan.guard.clone(),
        view: Some(Rc::new(RollupScan { id: derived.id, computed: rows, source: scan.state.clone() })),
        ..Scan::whole(arms.state(derived, name), arms.positions().collect())
    };
    // A condition on the bucket key need not be one of the rollup's, if the view has it too.
    let leaf = Node::new(Op::Scan(Scan { buckets: region.scan.buckets.clone(), ..leaf }), vec![]);
    let mut all = vec![prune::filter(leaf, selection.stored, columns)];
    all.extend(selection.ragged_ends.into_iter().map(|conditions| arms.computed(conditions)));
    let (rollup_rows, ragged_rows) = (rows_read(&all[0]), all[1..].iter().map(|end| rows_read(end)).sum());
    let ragged_ends = all.len() - 1;
    let mut tree = if ragged_ends == 0 { all.remove(0) } else { Node::new(Op::Union, all) };

    for step in above.steps {
        tree = match step {
            Step::Filter(conditions) => Node::new(Op::Filter(conditions), vec![tree]),
            Step::Guard => unreachable!("no view is matched through one"),
            Step::Join { join, side: 0, other } => Node::new(Op::Join(join), vec![tree, other]),
            Step::Join { join, other, .. } => Node::new(Op::Join(join), vec![other, tree]),
        };
    }
    let Region { mut groups, aggregate, .. } = above;
    groups.retain(|(group, value)| Col::of(value) != Some(*group));
    let tree = Node::compute(Node::new(Op::Aggregate(aggregate), vec![Node::compute(tree, groups)]), results);
    Ok(Rewritten { tree, rollup_rows, ragged_rows, ragged_ends })
}

/// What a rollup's column is made from is computed for every row that passes the query's conditions. That must raise no
/// error that the query would have avoided, by a join or a CASE.
fn check_safe(region: &Region, source: Option<&Expr>, columns: &Columns) -> Result<(), Lack> {
    let Some(source) = source.filter(|source| may_fail(source, columns)) else { return Ok(()) };
    let is_argument = |(_, call): &(Col, Expr)| match Call::of(call, columns) {
        Ok(Call::Measure(Measure { argument, .. }) | Call::Average(argument)) => argument == *source,
        _ => false,
    };
    let is_group = |(_, group): &(Col, Expr)| columns.unwidened(group) == source;
    match region.steps.is_empty()
        && (region.groups.iter().any(is_group) || region.aggregate.calls.iter().any(is_argument))
    {
        true => Ok(()),
        false => Err(format!("{} could fail for rows that the query passes over", columns.show(source))),
    }
}

/// A guess at the rows that the one scan under `tree` cannot skip.
fn rows_read(tree: &Node) -> f64 {
    match &tree.op {
        Op::Scan(scan) => scan.rows_read(),
        _ => rows_read(&tree.inputs[0]),
    }
}

/// Makes the inputs that give the rollup's columns.
struct Arms<'a> {
    /// Of the table.
    scan: &'a Scan,
    rollup: &'a Rollup,
    stored: &'a [Col],
    used: &'a ColSet,
    columns: &'a Columns,
}

impl Arms<'_> {
    /// The rollup's columns that the query uses.
    fn positions(&self) -> impl Iterator<Item = (Col, usize)> {
        self.stored.iter().copied().zip(0..).filter(|(column, _)| self.used.contains(column))
    }

    /// The table's rows that pass `conditions`, each as a group of its own.
    fn computed(&self, conditions: Vec<Expr>) -> Tree {
        let rows = prune::filter(Node::new(Op::Scan(self.scan.clone()), vec![]), conditions, self.columns);
        let values =
            self.positions().map(|(column, index)| (column, self.rollup.of_one_row(index, self.columns)));
        let values = values.filter(|(column, value)| Col::of(value) != Some(*column)).collect();
        Node::compute(rows, values).keep(&self.positions().map(|(column, _)| column).collect())
    }

    /// The rollup as a table, with guesses at its size.
    fn state(&self, derived: &Derived, name: &str) -> Arc<TableState> {
        let fact = &*self.scan.state;
        let mut state = TableState::empty(Arc::new(derived.table(&fact.table, name)));
        let (keys, rows) = rollup_size(self.rollup, self.scan, self.columns);
        state.columns[..keys.len()].clone_from_slice(&keys);
        for ((own, source), rows) in state.buckets.iter_mut().zip(&fact.buckets).zip(rows) {
            (own.rows, own.bytes) = (rows, source.bytes / source.rows.max(1) * rows);
            (state.rows, state.bytes) = (state.rows + own.rows, state.bytes + own.bytes);
        }
        Arc::new(state)
    }
}

/// Guesses at the values of each key, and at the rollup's rows in each bucket. `scan` is of the whole table.
pub fn rollup_size(rollup: &Rollup, scan: &Scan, columns: &Columns) -> (Vec<ColumnStats>, Vec<u64>) {
    let (fact, estimate) = (&*scan.state, Estimate::of(&Op::Scan(scan.clone()), &[]));
    let stats = |key: &Key| {
        let (value, kind) = (key.of_one_row(columns), key.kind(columns));
        let values = match key {
            Key::Period(period) => estimate.value(&Period { zone: None, ..period.clone() }.start(columns)),
            Key::Value(_) => estimate.value(&value),
        };
        let is_time = matches!(kind, Some(ColumnType::Timestamp | ColumnType::TimestampTz));
        let scale = if is_time { DAY_US as f64 } else { 1.0 };
        let distinct =
            if kind == Some(ColumnType::Boolean) { values.distinct.min(2.0) } else { values.distinct };
        ColumnStats {
            range: values.range.map(|(low, high)| (low * scale, high * scale)),
            distinct: distinct as u64,
            ..ColumnStats::default()
        }
    };
    let keys: Vec<ColumnStats> = rollup.keys.iter().map(stats).collect();
    let mut groups: f64 = keys.iter().map(|key| key.distinct.max(1) as f64).product();
    let is_key = |position: &usize| {
        scan.columns.iter().any(|(column, own)| own == position && rollup.gives(&Key::Value(column.expr())))
    };
    // Each bucket has all the groups, unless they tell the buckets apart.
    if matches!(&fact.table.layout, Layout::Bucketed { key, .. } if key.iter().all(is_key)) {
        groups = (groups / fact.buckets.len() as f64).max(1.0);
    }
    let rows =
        fact.buckets.iter().map(|bucket| (1.0 / (1.0 / bucket.rows as f64 + 1.0 / groups)).ceil() as u64);
    (keys, rows.collect())
}
