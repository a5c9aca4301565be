//! Refuses a plan whose answer would depend on where it runs.
//!
//! The true answer is that of one machine, which runs each body once over all the rows. For each operator, bottom up, two
//! things are worked out:
//!
//! | | Says | Refuses |
//! |---|---|---|
//! | [`Division`] | which runs have which rows | a join or a window whose rows do not meet, and rows that every run repeats |
//! | [`Partial`] | what an aggregate or a limit that saw only a part has left undone | any use that does not finish it |
//!
//! Invariant: whatever is not shown to be right is refused. The tree is not placed yet, so no estimate has a say.

mod division;
mod grouping;
mod joining;
mod pieces;
mod ranking;
mod rows;
mod top;
mod values;

use std::collections::HashMap;

use berth_binder::types::{Base, Type};
use berth_sql::search::any_expression;
use berth_types::{BucketSet, Code, Fragment, Partitioning, Result};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use self::division::{Division, Equality};
use self::pieces::Merge;
pub use self::rows::Partial;
use self::rows::Rows;
use super::document::{Spec, SplitSpec, find, refusal};
use super::layout::Leaf;
use crate::tree::{Col, ColSet, Columns, Memo, Node, Op, Tree};

const VOLATILE: &str = "a volatile function";

/// What a fragment's readers must know of its output.
pub struct Sent {
    /// Those of its columns.
    pub types: Vec<Type>,
    /// The positions of the columns that it is sent by.
    pub key: Vec<usize>,
    pub partial: Partial,
}

pub struct Body<'a> {
    pub spec: &'a Spec,
    pub partitioning: &'a Partitioning,
    /// That of `spec`, unless it has nothing to divide.
    pub split: Option<&'a SplitSpec>,
    pub fragments: &'a [Fragment],
    /// One for each of `fragments`.
    pub sent: Vec<&'a Sent>,
}

struct Checker<'a> {
    body: &'a Body<'a>,
    columns: Columns,
    /// Each is given a column, so that `key = 5` can be noted as `key = other` is.
    constants: HashMap<ScalarValue, Col>,
    /// The columns that are `CHAR`s.
    chars: ColSet,
    shared: Memo<Rows>,
}

impl Body<'_> {
    /// What its readers have to merge. `result` are its columns, of these `types`.
    pub fn check(&self, tree: &Tree, result: &[Col], types: &[Type], columns: &Columns) -> Result<Partial> {
        let is_divided = !self.has_one_partition() || self.split.is_some();
        if !is_divided && self.sent.iter().all(|sent| sent.partial.is_exact()) {
            return Ok(Partial::default());
        }
        if is_divided && self.spec.is_result() {
            let leaves = tree.leaves().into_iter().filter_map(|node| Leaf::of(node, self.fragments).ok());
            let input = leaves.filter(Leaf::is_partitioned).map(|leaf| leaf.describe()).next();
            return Err(refusal(format!(
                "the result must come from one instance, and this would need several: {}. \
                 Give it the output \"gather\", and add a fragment that reads it",
                input.unwrap_or_default()
            )));
        }
        let mut checker = Checker {
            body: self,
            columns: columns.clone(),
            constants: HashMap::new(),
            chars: ColSet::new(),
            shared: Memo::default(),
        };
        let rows = checker.rows(tree)?.met()?;
        let by_position = Vec::from_iter((0..).map(Col::numbered).zip(result.iter().copied()));
        let mut partial = rows.partial.renamed(tree, &by_position, columns)?;
        for ((column, _), of) in by_position.iter().zip(types) {
            if partial.merges.get(*column) == Merge::LeastPadded && of.base == Base::Bpchar {
                partial.merges.set(*column, Merge::Same);
            }
        }
        partial.require(!self.spec.is_result() || partial.is_exact())?;
        Ok(partial)
    }

    fn has_one_partition(&self) -> bool {
        match self.partitioning {
            Partitioning::Single => true,
            Partitioning::Buckets { buckets: BucketSet::Only(buckets), .. } => buckets.len() <= 1,
            _ => false,
        }
    }
}

impl Checker<'_> {
    fn rows(&mut self, node: &Node) -> Result<Rows> {
        let mut rows = berth_sql::with_room(|| self.operator(node))?;
        rows.keep(&self.with_constants(&node.output));
        Ok(rows)
    }

    fn operator(&mut self, node: &Node) -> Result<Rows> {
        match &node.op {
            Op::Scan(_) | Op::Files(_) | Op::Exchange { .. } => self.leaf(node),
            Op::Opaque { plan, .. } if node.inputs.is_empty() => {
                let unrepeatable =
                    any_expression(plan, Expr::is_volatile_node).unwrap_or(true).then_some(VOLATILE);
                Ok(Rows { name: "a constant".into(), unrepeatable, ..Rows::default() })
            }
            Op::Opaque { .. } => {
                Err(Code::Unsupported.error("WITH RECURSIVE is not supported in a fragment's body"))
            }
            Op::Barrier | Op::Guard(_) | Op::Sort { fetch: None, .. } => self.rows(&node.inputs[0]),
            Op::Filter(conditions) => self.filter(conditions, &node.inputs[0]),
            Op::Compute(values) => self.compute(values, &node.inputs[0]),
            Op::Join(join) => self.join(join, &node.inputs),
            Op::Union => self.union(node),
            Op::Aggregate(aggregate) => self.aggregate(aggregate, &node.inputs[0]),
            Op::Window(window) => self.window(window, &node.inputs[0]),
            Op::Sort { order, fetch, .. } => self.limit(order, 0, *fetch, &node.inputs[0]),
            Op::Limit { skip, fetch, .. } => {
                self.limit(&node.inputs[0].order(), *skip, *fetch, &node.inputs[0])
            }
            Op::Unnest { from, to, .. } => {
                let mut rows = self.rows(&node.inputs[0])?;
                let lists = from.iter().copied().filter(|column| !to.contains(column));
                rows.partial.require(rows.partial.top.is_none() && rows.partial.merges.are_same(lists))?;
                rows.partial.pieces.iter_mut().for_each(|pieces| pieces.groups = None);
                Ok(rows)
            }
            Op::Shared(pairs) => {
                let input = &node.inputs[0];
                let rows = self.shared.get(input).map_or_else(|| self.rows(input), Ok)?;
                let mut rows = self.shared.keep(input, rows);
                rows.partial = rows.partial.renamed(input, pairs, &self.columns)?;
                pairs.iter().for_each(|(here, there)| self.copy(&mut rows, *there, *here));
                Ok(rows)
            }
        }
    }

    fn leaf(&mut self, node: &Node) -> Result<Rows> {
        let (body, leaf) = (self.body, Leaf::of(node, self.body.fragments)?);
        let (read, key, schema, partial) = match leaf {
            Leaf::Scan(scan) => {
                (scan.columns.clone(), leaf.key(), scan.state.table.schema(), Partial::default())
            }
            Leaf::Received(from, sender) => {
                let (all, sent) = (&node.inputs[0].output, body.sent[from.index()]);
                let read = all.iter().copied().zip(0..).collect();
                (read, &sent.key[..], sender.schema.clone(), sent.partial.received(all))
            }
        };
        let mut rows = Rows { name: leaf.name(), partial, ..Rows::default() };
        let of = |position| leaf.type_at(position, &|from, at| body.sent[from.index()].types[at]);
        self.chars
            .extend(read.iter().filter(|(_, at)| of(*at).base == Base::Bpchar).map(|(column, _)| *column));
        if !leaf.is_partitioned() {
            return Ok(rows);
        }
        let column_at = |position: Option<usize>| Some(read.iter().find(|(_, at)| Some(*at) == position)?.0);
        let by = |positions: Vec<Option<usize>>| {
            Division::by(&Vec::from_iter(positions.into_iter().map(column_at)))
        };
        if !body.has_one_partition() {
            rows.divisions[0] = by(key.iter().copied().map(Some).collect());
        }
        let names = schema.fields().iter().map(|field| field.name().as_str());
        rows.divisions[1] = match body.split {
            Some(SplitSpec::By { by: split }) => {
                by(split.iter().map(|name| find(name, names.clone())).collect())
            }
            Some(SplitSpec::RowsOf { rows_of }) if rows.name.eq_ignore_ascii_case(rows_of) => by(vec![None]),
            _ => Division::default(),
        };
        Ok(rows)
    }

    fn filter(&mut self, conditions: &[Expr], input: &Node) -> Result<Rows> {
        let mut rows = match self.first_ranks(conditions, input)? {
            Some(rows) => rows,
            None => {
                let rows = self.rows(input)?;
                rows.partial.require(rows.partial.top.is_none())?;
                self.test(rows, conditions)?
            }
        };
        rows.equate(&self.equalities(conditions));
        Ok(rows)
    }

    /// Refuses `conditions` that the pieces of one row may not meet alike.
    fn test(&self, mut rows: Rows, conditions: &[Expr]) -> Result<Rows> {
        let (partial, is_volatile) = (&rows.partial, conditions.iter().any(Expr::is_volatile));
        partial.require(partial.merges.are_same(Col::used_by(conditions)))?;
        partial.require(!is_volatile || partial.pieces.is_none())?;
        rows.unrepeatable = rows.unrepeatable.or(is_volatile.then_some(VOLATILE));
        Ok(rows)
    }

    fn compute(&mut self, values: &[(Col, Expr)], input: &Node) -> Result<Rows> {
        let mut rows = self.rows(input)?;
        for (made, value) in values {
            if rows.partial.pieces.is_some() || !rows.partial.merges.are_same(Col::used_by([value])) {
                rows.partial
                    .merges
                    .set(*made, rows.partial.merges.of_value(value, &self.chars, &self.columns));
            }
            rows.unrepeatable = rows.unrepeatable.or(value.is_volatile().then_some(VOLATILE));
            if let Some(column) = self.column_told_by(value) {
                self.copy(&mut rows, column, *made);
            }
        }
        Ok(rows)
    }

    fn copy(&mut self, rows: &mut Rows, column: Col, copy: Col) {
        rows.add_copy(column, copy);
        if self.chars.contains(&column) {
            self.chars.insert(copy);
        }
    }

    fn column_told_by(&mut self, value: &Expr) -> Option<Col> {
        match values::told_by(value, &self.chars, &self.columns) {
            Expr::Literal(constant, _) => {
                let column = self.constants.entry(constant.clone());
                Some(*column.or_insert_with(|| self.columns.add("constant", &constant.data_type())))
            }
            other => Col::of(other),
        }
    }

    fn equalities(&mut self, conditions: &[Expr]) -> Vec<Equality> {
        let equality = |condition: &Expr| match condition {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::Eq | Operator::IsNotDistinctFrom),
                right,
            }) => {
                let columns = (self.column_told_by(left)?, self.column_told_by(right)?);
                Some(Equality { columns, nulls_match: *op != Operator::Eq })
            }
            _ => None,
        };
        conditions.iter().filter_map(equality).collect()
    }

    /// All rows agree on a constant, so it is as good as one of any `columns`.
    fn with_constants(&self, columns: &[Col]) -> Vec<Col> {
        columns.iter().chain(self.constants.values()).copied().collect()
    }

    fn blame(&self, operator: &str) -> String {
        format!("{operator} in fragment \"{}\"", self.body.spec.id)
    }
}
