//! A fragment's operators in words, for EXPLAIN.

use std::fmt::Write;

use berth_types::{BucketSet, Fragment, Input, Operator, Operators};
use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::tree::{Aggregate, Col, Columns, Join, Node, Op, Phase, Scan, SortKey};

const LONGEST_LINE: usize = 240;

/// The text, and its lines without their details.
pub fn of(root: &Node, inputs: &[Input], earlier: &[Fragment], columns: &Columns) -> (String, Operators) {
    let mut outline =
        Outline { text: String::new(), bare: Vec::new(), inputs: inputs.iter(), earlier, columns };
    outline.add(root, 0);
    outline.text.truncate(outline.text.trim_end().len());
    (outline.text, outline.bare.into())
}

struct Outline<'a> {
    text: String,
    bare: Vec<(usize, Operator)>,
    inputs: std::slice::Iter<'a, Input>,
    earlier: &'a [Fragment],
    columns: &'a Columns,
}

impl Outline<'_> {
    fn add(&mut self, node: &Node, depth: usize) {
        let (operator, line) = self.line(node);
        // An operator has one line, by which its measurements are found.
        let mut line = line.replace('\n', "\\n");
        if let Some((end, _)) = line.char_indices().nth(LONGEST_LINE) {
            line.replace_range(end.., "...");
        }
        let _ = writeln!(self.text, "{:1$}{line}  (~{2:.0} rows)", "", 2 * depth, node.rows());
        self.bare.push((depth, operator));
        if !matches!(node.op, Op::Exchange { .. }) {
            node.inputs.iter().for_each(|input| self.add(input, depth + 1));
        }
    }

    fn line(&mut self, node: &Node) -> (Operator, String) {
        let (words, details) = match &node.op {
            Op::Scan(scan) => return self.scan(scan),
            Op::Files(files) => {
                self.inputs.next().expect("each leaf has an input");
                return (Operator::other("read files"), files.outline());
            }
            Op::Exchange { .. } => {
                let Some(Input::Exchange { from, .. }) = self.inputs.next() else {
                    unreachable!("inputs are in the order of the leaves")
                };
                return (Operator::Read(*from), format!("read {}", self.earlier[from.index()].name));
            }
            Op::Join(join) => return self.join(join),
            Op::Filter(conditions) => ("filter", format!(" {}", self.conditions(conditions))),
            Op::Compute(values) => ("compute", format!(" {}", self.values(values))),
            Op::Aggregate(aggregate) => self.aggregate(aggregate),
            Op::Window(window) => ("window", format!(" {}", self.values(&window.whole_calls()))),
            Op::Sort { order, fetch: Some(fetch), .. } => {
                ("top", format!(" {fetch} by {}", self.order(order)))
            }
            Op::Sort { order, .. } => ("sort", format!(" by {}", self.order(order))),
            Op::Limit { skip: 0, fetch: Some(fetch), .. } => ("limit", format!(" {fetch}")),
            Op::Limit { skip, fetch: Some(fetch), .. } => ("limit", format!(" {fetch} offset {skip}")),
            Op::Limit { skip, .. } => ("offset", format!(" {skip}")),
            Op::Union => ("union all", String::new()),
            Op::Unnest { .. } => ("unnest", String::new()),
            Op::Opaque { plan: LogicalPlan::RecursiveQuery(query), .. } => {
                ("recursive query", format!(" {}", berth_sql::suffix::as_written(&query.name)))
            }
            Op::Opaque { plan, .. } if berth_sql::search::round_read_by(plan).is_some() => {
                ("last round", String::new())
            }
            Op::Opaque { plan: LogicalPlan::TableScan(scan), .. } => {
                ("call", format!(" {}", berth_sql::suffix::as_written(scan.table_name.table())))
            }
            Op::Opaque { .. } => ("values", String::new()),
            Op::Shared(_) => unreachable!("a shared tree has become an exchange"),
            Op::Barrier | Op::Guard(_) => unreachable!("a finished tree has none"),
        };
        (Operator::other(words), format!("{words}{details}"))
    }

    fn scan(&mut self, scan: &Scan) -> (Operator, String) {
        let Some(Input::Scan(input)) = self.inputs.next() else {
            unreachable!("inputs are in the order of the leaves")
        };
        let table = &scan.state.table;
        let buckets = match &input.buckets {
            _ if input.replicated => "replicated".into(),
            BucketSet::All => format!("{0} of {0} buckets", table.buckets()),
            BucketSet::Only(buckets) => format!("{} of {} buckets", buckets.len(), table.buckets()),
        };
        let (verb, input) = input.view.as_ref().map_or(("scan", input), |view| ("scan view", &view.stored));
        let name = |at: usize| table.columns[at].name.clone();
        let columns = Vec::from_iter(input.columns.iter().copied().map(name));
        let mut line = format!("{verb} {} ({}), {buckets}", table.name, columns.join(", "));
        if !scan.enforced.is_empty() {
            line += &format!(", where {}", self.conditions(&scan.enforced));
        } else if !input.ranges.is_empty() {
            line += &format!(", skipping by {}", list(input.ranges.iter().map(|range| name(range.column))));
        }
        // A rollup's columns are named by expressions.
        let columns = if scan.view.is_some() { Vec::new() } else { columns };
        (Operator::Scan { table: table.name.clone(), columns }, line)
    }

    /// The first input is the build side, so "left" and "right" may be the SQL's the other way round.
    fn join(&self, join: &Join) -> (Operator, String) {
        let kind = match join.kind {
            JoinType::Inner if join.keys.is_empty() && join.conditions.is_empty() => "cross",
            JoinType::Inner => "inner",
            JoinType::Left => "left",
            JoinType::Right => "right",
            JoinType::Full => "full",
            JoinType::LeftSemi => "left semi",
            JoinType::RightSemi => "right semi",
            JoinType::LeftAnti => "left anti",
            JoinType::RightAnti => "right anti",
            JoinType::LeftMark => "left mark",
            JoinType::RightMark => "right mark",
        };
        let words = format!("{} {kind} join", join.strategy.expect("the join has been placed"));
        let line = match join.all_conditions().as_slice() {
            [] => words.clone(),
            conditions => format!("{words} on {}", self.conditions(conditions)),
        };
        (Operator::Other(words), line)
    }

    fn aggregate(&self, aggregate: &Aggregate) -> (&'static str, String) {
        let words = match aggregate.phase {
            Phase::Whole if aggregate.is_early => "early aggregate",
            Phase::Whole => "aggregate",
            Phase::Partial => "partial aggregate",
            Phase::Final => "final aggregate",
        };
        let mut line = String::new();
        if !aggregate.calls.is_empty() {
            line += &format!(" {}", self.values(&aggregate.calls));
        }
        if !aggregate.groups.is_empty() {
            line += &format!(
                " by {}",
                list(aggregate.groups.iter().map(|group| self.columns.label(*group).into()))
            );
        }
        if let Some(sets) = &aggregate.sets {
            line += &format!(" in {} grouping sets", sets.nulled.len());
        }
        (words, line)
    }

    fn expr(&self, expr: &Expr) -> String {
        match expr {
            // The line ends before the rest.
            Expr::InList(test) if test.list.len() > LONGEST_LINE / 3 => {
                let first = test.list[..LONGEST_LINE / 3].to_vec();
                self.columns.show(&test.expr.clone().in_list(first, test.negated))
            }
            _ => self.columns.show(expr),
        }
    }

    fn conditions(&self, conditions: &[Expr]) -> String {
        let text = |condition: &Expr| match condition {
            Expr::BinaryExpr(binary) if conditions.len() > 1 && binary.op.is_logic_operator() => {
                format!("({})", self.expr(condition))
            }
            _ => self.expr(condition),
        };
        conditions.iter().map(text).collect::<Vec<_>>().join(" AND ")
    }

    fn values(&self, values: &[(Col, Expr)]) -> String {
        list(
            values
                .iter()
                .map(|(column, value)| format!("{} = {}", self.columns.label(*column), self.expr(value))),
        )
    }

    fn order(&self, order: &[SortKey]) -> String {
        let direction = |key: &SortKey| if key.options.descending { " DESC" } else { "" };
        list(order.iter().map(|key| format!("{}{}", self.columns.label(key.column), direction(key))))
    }
}

fn list(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}
