//! One fragment's tree as the executor's plan, in which a column is known by its position.

use std::collections::{BTreeSet, HashMap};

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use berth_exec::{Aggregation, Decomposition, JoinColumn, JoinOn, Plan};
use berth_sql::search::round_read_by;
use berth_types::{Decomposable, Fragment, Input};
use datafusion::common::{Column, DFSchema, Result, not_impl_err};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, RecursiveQuery, lit};

use super::positions;
use crate::options::Summaries;
use crate::summaries::{Path, Reason};
use crate::tree::{Aggregate, Col, ColSet, Columns, Join, Node, Op, Phase, SortKey, Tree, substitute};

/// The number of a row's slice, on its way from a scan to the aggregate that is decomposable over that.
const SLICE: Col = Col::numbered(u32::MAX as usize);

/// A plan, and its leading columns. Any others are aggregates' states.
struct Lowered {
    plan: Plan,
    columns: Vec<Col>,
}

pub struct Lowering<'a> {
    columns: &'a Columns,
    inputs: &'a [Input],
    fragments: &'a [Fragment],
    is_submitted: bool,
    summaries: Summaries,
    next_input: usize,
    /// Nodes are lowered in the order of the outline's lines.
    next_line: usize,
    /// A column is named by its position here, so that like fragments are the same bytes.
    named: HashMap<Col, usize>,
    /// The recursive queries whose second term is being lowered.
    recursing: Vec<String>,
    /// Of a query that runs in one process: for each input that is an earlier stage, which may give states too.
    pub stage_schemas: Vec<Option<SchemaRef>>,
    pub joins_in_parts: bool,
    pub is_volatile: bool,
    pub decomposable: Vec<Decomposable>,
    pub unsummarised: Reason,
}

impl<'a> Lowering<'a> {
    pub fn new(
        columns: &'a Columns,
        inputs: &'a [Input],
        fragments: &'a [Fragment],
        is_submitted: bool,
        summaries: Summaries,
    ) -> Lowering<'a> {
        Lowering {
            columns,
            inputs,
            fragments,
            is_submitted,
            summaries,
            unsummarised: None,
            next_input: 0,
            next_line: 0,
            named: HashMap::new(),
            recursing: Vec::new(),
            stage_schemas: Vec::new(),
            joins_in_parts: false,
            is_volatile: false,
            decomposable: Vec::new(),
        }
    }

    /// Gives exactly the node's output.
    pub fn output(&mut self, node: &Node) -> Result<Plan> {
        self.exactly(node, &node.output)
    }

    pub fn exactly(&mut self, node: &Node, wanted: &[Col]) -> Result<Plan> {
        let line = self.next_line;
        let Lowered { plan, columns } = self.operator(node, wanted)?;
        if columns == wanted { plan } else { plan.select(positions(wanted, &columns))? }.on_line(line)
    }

    /// Gives the node's output, in any order and perhaps with more: every operator is set up for each run,
    /// so a projection that only drops columns is left to the next one that copies rows.
    fn lower(&mut self, node: &Node) -> Result<Lowered> {
        let line = self.next_line;
        let Lowered { plan, columns } = self.operator(node, &node.output)?;
        Ok(Lowered { plan: plan.on_line(line)?, columns })
    }

    /// Gives at least the `wanted` columns.
    fn operator(&mut self, node: &Node, wanted: &[Col]) -> Result<Lowered> {
        self.next_line += 1;
        let (plan, columns) = match &node.op {
            Op::Scan(_) | Op::Files(_) | Op::Exchange { .. } => return self.leaf(node),
            Op::Compute(values) => return self.compute(&node.inputs[0], values, wanted),
            Op::Filter(conditions) => {
                let input = self.lower(&node.inputs[0])?;
                let condition = self.renamed(&conjunction(conditions.clone()).unwrap_or(lit(true)));
                let (names, kept) = (self.names(&input)?, positions(&node.output, &input.columns));
                (input.plan.filter(&condition, &names, kept)?, node.output.clone())
            }
            Op::Join(join) => (self.join(node, join)?, node.output.clone()),
            Op::Aggregate(aggregate) => {
                (self.aggregate(&node.inputs[0], aggregate)?, node.op.columns(&node.inputs))
            }
            Op::Window(window) => {
                let input = self.narrow(&node.inputs[0])?;
                let (calls, names) = (self.calls(&window.calls), self.names(&input)?);
                let (partition, order) =
                    (positions(&window.partition, &input.columns), input.keys(&window.order));
                (input.plan.window(partition, order, &calls, &names)?, node.op.columns(&node.inputs))
            }
            Op::Sort { order, fetch, .. } => {
                let input = self.narrow(&node.inputs[0])?;
                let order = input.keys(order);
                (input.plan.sort(order, *fetch)?, input.columns)
            }
            Op::Limit { skip, fetch, .. } => {
                let input = self.lower(&node.inputs[0])?;
                (input.plan.limit(*skip, *fetch)?, input.columns)
            }
            Op::Union => {
                let arms = node.inputs.iter().map(|arm| self.exactly(arm, &node.output));
                (Plan::union(arms.collect::<Result<_>>()?)?, node.output.clone())
            }
            Op::Unnest { plan, from, to } => (self.exactly(&node.inputs[0], from)?.unnest(plan)?, to.clone()),
            Op::Opaque { plan: LogicalPlan::RecursiveQuery(query), columns } => {
                (self.recursive(query, &node.inputs, columns)?, columns.clone())
            }
            Op::Opaque { plan, columns } => (self.opaque(plan)?, columns.clone()),
            Op::Shared(_) => unreachable!("a shared tree has become an exchange"),
            Op::Barrier | Op::Guard(_) => unreachable!("a finished tree has none"),
        };
        Ok(Lowered { plan, columns })
    }

    /// For an operator that buffers its input.
    fn narrow(&mut self, node: &Node) -> Result<Lowered> {
        Ok(Lowered { plan: self.output(node)?, columns: node.output.clone() })
    }

    fn leaf(&mut self, node: &Node) -> Result<Lowered> {
        let (index, mut columns) = (self.next_input, node.op.columns(&node.inputs));
        columns.extend(node.output.last().filter(|last| **last == SLICE));
        self.next_input += 1;
        let plan = match self.inputs.get(index) {
            Some(Input::Exchange { from, .. }) => Plan::input(index, &self.fragments[from.index()].schema)?,
            // A query that runs in one process lists no inputs.
            None if let Some(Some(schema)) = self.stage_schemas.get(index) => Plan::input(index, schema)?,
            Some(Input::Scan(_) | Input::Files(_)) | None => Plan::input(index, &self.schema(&columns))?,
        };
        Ok(Lowered { plan, columns })
    }

    fn compute(&mut self, input: &Node, values: &[(Col, Expr)], wanted: &[Col]) -> Result<Lowered> {
        let input = self.lower(input)?;
        if wanted.iter().all(|column| input.columns.contains(column)) {
            return Ok(input);
        }
        // A volatile value that is wanted twice is computed once.
        let (mut seen, mut columns) = (ColSet::new(), wanted.to_vec());
        columns.retain(|column| seen.insert(*column));
        let value = |column: &Col| match values.iter().find(|(computed, _)| computed == column) {
            Some((_, value)) => self.renamed(value),
            None => self.renamed(&column.expr()),
        };
        let (values, names) = (Vec::from_iter(columns.iter().map(value)), self.names(&input)?);
        Ok(Lowered { plan: input.plan.project(&values, &names)?, columns })
    }

    fn join(&mut self, node: &Node, join: &Join) -> Result<Plan> {
        let (build, probe) = (self.narrow(&node.inputs[0])?, self.lower(&node.inputs[1])?);
        let keys =
            join.key_columns().into_iter().map(|(left, right)| [build.position(left), probe.position(right)]);
        let source = |column: &Col| match build.columns.iter().position(|other| other == column) {
            _ if join.mark == Some(*column) => JoinColumn::Mark,
            Some(at) if join.gives_side(0) => JoinColumn::Build(at),
            _ => JoinColumn::Probe(probe.position(*column)),
        };
        let condition = conjunction(join.conditions.clone()).map(|condition| self.renamed(&condition));
        let names = [self.names(&build)?, self.names(&probe)?];
        let on = JoinOn {
            kind: join.kind,
            keys: keys.collect(),
            nulls_match: join.nulls_match,
            condition: condition.map(|condition| (condition, names.each_ref())),
            output: node.output.iter().map(source).collect(),
            may_reread: [0, 1].map(|side| self.may_reread(&node.inputs[side], join, side)),
        };
        Plan::join(build.plan, probe.plan, on)
    }

    fn may_reread(&self, rows: &Node, join: &Join, side: usize) -> bool {
        let keys = Vec::from_iter(join.key_columns().into_iter().map(|(left, right)| [left, right][side]));
        let has_key =
            |leaf: &&Node| matches!(leaf.op, Op::Scan(_)) && leaf.output.iter().any(|it| keys.contains(it));
        let holds_little = |node: &&Node| match &node.op {
            Op::Exchange { route, .. } => !route.is_partitioned(),
            op => matches!(op, Op::Scan(_) | Op::Filter(_) | Op::Compute(_) | Op::Join(_)),
        };
        self.joins_in_parts
            && rows.leaves().iter().any(has_key)
            && rows.operators().iter().all(holds_little)
            && rows.is_repeatable(self.columns)
    }

    fn aggregate(&mut self, input: &Node, aggregate: &Aggregate) -> Result<Plan> {
        // Each bucket's result would be made from only that bucket of the other inputs.
        let joins_buckets = || {
            let read = self.inputs.iter().skip(self.next_input).take(input.leaves().len());
            read.filter(|input| input.is_partitioned()).count() > 1
        };
        match Path::of(aggregate, input, self.columns, self.summaries) {
            _ if aggregate.groups.contains(&SLICE) => {}
            Ok(path) if self.is_submitted && (joins_buckets() || path.key.is_some()) => {}
            Ok(path) => return self.decomposed(aggregate, &path),
            Err(reason) => self.unsummarised = reason.or(self.unsummarised),
        }
        let (input, calls, phase) = (self.lower(input)?, self.calls(&aggregate.calls), aggregate.phase);
        let (keys, sets, names) = match phase {
            Phase::Final => {
                let mut arguments =
                    Vec::from_iter(Col::used_by(aggregate.calls.iter().map(|(_, call)| call)));
                arguments.sort_by_key(|column| self.named[column]);
                (aggregate.keys(), None, DFSchema::try_from(self.schema(&arguments))?)
            }
            _ => (
                aggregate.groups.clone(),
                aggregate.sets.as_ref().map(|sets| sets.nulled.clone()),
                self.names(&input)?,
            ),
        };
        let keys = positions(&keys, &input.columns);
        input.plan.aggregate(Aggregation {
            phase,
            keys,
            sets,
            calls: &calls,
            names: &names,
            decomposition: None,
        })
    }

    fn decomposed(&mut self, aggregate: &Aggregate, path: &Path) -> Result<Plan> {
        let (first, input) = (self.next_input, self.lower(&path.passing(SLICE))?);
        let mut calls = Vec::from_iter(aggregate.calls.iter().map(|(_, call)| call.clone()));
        let scan = first + path.position();
        let decomposition = Decomposition {
            scan,
            slice: input.position(SLICE),
            shown_calls: calls.len(),
            is_mostly_wanted: aggregate.is_early,
            correction: path.correction(&mut calls, self.columns),
        };
        let calls = Vec::from_iter(calls.iter().map(|call| self.renamed(call)));
        let (keys, names) = (positions(&aggregate.groups, &input.columns), self.names(&input)?);
        let plan = input.plan.aggregate(Aggregation {
            phase: aggregate.phase,
            keys,
            sets: None,
            calls: &calls,
            names: &names,
            decomposition: Some(decomposition),
        })?;
        self.decomposable.push(Decomposable {
            scan,
            inputs: first..self.next_input,
            window: path.window(),
            sub_plan: self.digest(&plan, first),
            links: path.links(first, self.columns),
            key: path.key,
        });
        Ok(plan)
    }

    /// Of a sub-plan whose inputs begin at `first`, and of how its exchanges are made, less any ranges of time. Two
    /// filters on a broadcast dimension would otherwise share one summary, and each would spoil it for the other.
    fn digest(&self, plan: &Plan, first: usize) -> [u8; 32] {
        let read = self.inputs.iter().take(self.next_input).skip(first);
        let mut pending = BTreeSet::from_iter(read.filter_map(|input| match input {
            Input::Exchange { from, .. } => Some(from.index()),
            _ => None,
        }));
        let mut digest = blake3::Hasher::new();
        digest.update(&plan.encode());
        while let Some(source) = pending.pop_last().map(|index| &self.fragments[index]) {
            digest.update(&source.program.plan);
            for scan in source.program.scans() {
                let ranges = scan
                    .ranges
                    .iter()
                    .filter(|range| !scan.definitions[&range.column].kind.arrow().is_temporal());
                digest
                    .update(format!("{:?}", (scan.table, &scan.columns, Vec::from_iter(ranges))).as_bytes());
            }
            pending.extend(source.sources().map(|from| from.index()));
        }
        digest.finalize().into()
    }

    fn recursive(&mut self, query: &RecursiveQuery, terms: &[Tree], columns: &[Col]) -> Result<Plan> {
        self.is_volatile = true;
        let first = self.exactly(&terms[0], columns)?;
        self.recursing.push(query.name.clone());
        let again = self.exactly(&terms[1], columns)?;
        self.recursing.pop();
        Plan::recursive(query, first, again)
    }

    fn opaque(&mut self, plan: &LogicalPlan) -> Result<Plan> {
        match (plan, round_read_by(plan)) {
            (LogicalPlan::TableScan(scan), Some(name)) if self.recursing.contains(&name) => {
                Plan::last_round(name, scan)
            }
            // It has been shared, which takes a fragment of its own.
            (_, Some(_)) => not_impl_err!(
                "a subquery of a recursive term over rows that could differ between two evaluations, as after a LIMIT"
            ),
            _ => Plan::of_logical(plan, &mut |_| None),
        }
    }

    fn name(&mut self, column: Col) -> String {
        let next = self.named.len();
        format!("c{}", self.named.entry(column).or_insert(next))
    }

    /// `expr` in this fragment's names.
    fn renamed(&mut self, expr: &Expr) -> Expr {
        self.is_volatile |= expr.is_volatile();
        substitute(expr, |column| Expr::Column(Column::new_unqualified(self.name(column))))
    }

    fn calls(&mut self, calls: &[(Col, Expr)]) -> Vec<Expr> {
        calls.iter().map(|(_, call)| self.renamed(call)).collect()
    }

    fn schema(&mut self, columns: &[Col]) -> Schema {
        let field = |column: &Col| {
            let kind = if *column == SLICE { DataType::Int32 } else { self.columns.kind(*column).clone() };
            Field::new(self.name(*column), kind, true)
        };
        Schema::new(columns.iter().map(field).collect::<Vec<_>>())
    }

    fn names(&mut self, input: &Lowered) -> Result<DFSchema> {
        let fields = input.columns.iter().zip(input.plan.schema().fields());
        let fields = fields.map(|(column, field)| field.as_ref().clone().with_name(self.name(*column)));
        DFSchema::try_from(Schema::new(fields.collect::<Vec<_>>()))
    }
}

impl Lowered {
    fn position(&self, column: Col) -> usize {
        positions(&[column], &self.columns)[0]
    }

    fn keys(&self, order: &[SortKey]) -> Vec<berth_exec::SortKey> {
        order.iter().map(|key| berth_exec::SortKey::new(self.position(key.column), key.options)).collect()
    }
}
