//! From a plan to its shape.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use berth_types::{Column, Table, TableState};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, ExprSchema, Result, TableReference};
use datafusion::logical_expr::{Expr, LogicalPlan, Volatility};

use super::fill::Filler;
use super::folds::Folds;
use super::slot::{Test, each_part, own_bytes};
use crate::literals::Zone;
use crate::once::SubqueryCall;
use crate::optimise::Optimiser;
use crate::rules::instants::marked_plan;
use crate::search::any_operator;
use crate::source::Source;

/// Each test is compared with those before it. Later ones stay as they are.
const SLOTS_MAX: usize = 100;
/// A WITH query is copied to each use, which can double a plan with each line of SQL.
const OPERATORS_MAX: usize = 500;

/// All that the optimiser's outcome depends on.
#[derive(Clone, PartialEq)]
pub struct Shape {
    pub plan: LogicalPlan,
    /// Scans are equal whatever they read.
    tables: Vec<(Arc<Table>, Vec<usize>)>,
    session_zone: Zone,
}

impl Shape {
    /// With the tests of its slots. `None` for a plan that is not to be kept. A constant that is NULL or fails is an error.
    pub fn of(
        plan: &LogicalPlan,
        optimiser: &Optimiser,
        folds: &Folds,
        bytes_max: usize,
    ) -> Result<Option<(Shape, Filler)>> {
        let (mut operators, mut tables) = (0, Vec::new());
        let is_unfit = any_operator(plan, |operator| {
            if let LogicalPlan::TableScan(scan) = operator {
                let Some(source) = scan.source.downcast_ref::<Source>() else { return Ok(true) };
                tables.push((source.state.table.clone(), source.positions.clone()));
            }
            operators += if let LogicalPlan::Values(rows) = operator { rows.values.len() } else { 1 };
            Ok(operators > OPERATORS_MAX)
        })?;
        if is_unfit || tables.is_empty() {
            return Ok(None);
        }
        let mut lifter = Lifter { optimiser, folds, tests: Vec::new(), reads_clock: false };
        let plan = marked_plan(plan.clone())?.transform_up_with_subqueries(|operator| match operator {
            LogicalPlan::Filter(_) | LogicalPlan::Join(_) => {
                let inputs = Vec::from_iter(operator.inputs().iter().map(|input| input.schema().clone()));
                operator.map_expressions(|expr| expr.transform_down(|part| lifter.lifted(part, &inputs)))
            }
            other => Ok(Transformed::no(other)),
        });
        let (plan, mut reads_clock) = (plan.data()?, false);
        let bytes = survey(&plan, &mut |part| {
            reads_clock |= matches!(part, Expr::ScalarFunction(call) if call.func.signature().volatility == Volatility::Stable);
        })?;
        let shape = Shape { plan, tables, session_zone: optimiser.zone().clone() };
        let tests = lifter.tests.into_iter().map(|(_, test)| test).collect();
        Ok((!reads_clock && bytes <= bytes_max)
            .then_some((shape, Filler { tests, reads_clock: lifter.reads_clock })))
    }

    /// They are large and soon outdated, and only the planner reads them, from the tables as they are then.
    pub fn without_statistics(&self) -> Result<Shape> {
        let plan = self.plan.clone().transform_up_with_subqueries(|mut operator| {
            if let LogicalPlan::TableScan(scan) = &mut operator {
                let mut source = scan.source.downcast_ref::<Source>().expect("a shape has no other").clone();
                let empty = TableState::empty(source.state.table.clone());
                source.state = Arc::new(TableState { buckets: Vec::new(), columns: Vec::new(), ..empty });
                scan.source = Arc::new(source);
            }
            Ok(Transformed::yes(operator))
        });
        Ok(Shape { plan: plan.data()?, ..self.clone() })
    }

    pub fn bytes_of_tables(&self) -> usize {
        self.tables
            .iter()
            .map(|(table, _)| size_of::<Table>() + table.columns.len() * size_of::<Column>())
            .sum()
    }
}

impl Hash for Shape {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.plan, &self.session_zone).hash(state);
        self.tables.iter().for_each(|(table, positions)| (table.id, positions).hash(state));
    }
}

struct Lifter<'a> {
    optimiser: &'a Optimiser,
    folds: &'a Folds,
    /// Each with its subject.
    tests: Vec<(Expr, Test)>,
    reads_clock: bool,
}

impl Lifter<'_> {
    /// Equal tests share a slot, so that the optimiser can still take one out of all the arms of an OR.
    fn lifted(&mut self, mut part: Expr, inputs: &[DFSchemaRef]) -> Result<Transformed<Expr>> {
        let Some((mut subject, test)) =
            (self.tests.len() < SLOTS_MAX).then(|| Test::split(&mut part)).flatten()
        else {
            return Ok(Transformed::no(part));
        };
        let (mut test, reads_clock) = self.folds.folded(test, self.optimiser)?;
        self.reads_clock |= reads_clock;
        // So a window has one shape, whether its ends are dates, timestamps or instants.
        if let Expr::Cast(cast) = &mut subject
            && let Expr::Column(column) = &*cast.expr
            && let Some(form) = inputs.iter().find_map(|input| input.data_type(column).ok())
            && let Some(bare) = test.before_cast([form, cast.field.data_type()], self.optimiser.zone())
        {
            (subject, test) = (std::mem::take(&mut *cast.expr), bare);
        }
        let known = self.tests.iter().position(|(own, other)| *own == subject && *other == test);
        let slot = test.slot(known.unwrap_or(self.tests.len()), subject.clone());
        self.tests.extend(known.is_none().then_some((subject, test)));
        Ok(Transformed::new(slot, true, TreeNodeRecursion::Jump))
    }
}

/// About how much memory it takes.
pub fn bytes_of(plan: &LogicalPlan) -> Result<usize> {
    survey(plan, &mut |_| {})
}

/// The same, and calls `each` with every part of its expressions.
fn survey(plan: &LogicalPlan, each: &mut dyn FnMut(&Expr)) -> Result<usize> {
    const FIELD_BYTES: usize = size_of::<TableReference>() + size_of::<arrow::datatypes::Field>();
    let mut bytes = 0;
    plan.apply_with_subqueries(|operator| {
        bytes += 2 * size_of::<LogicalPlan>() + operator.schema().fields().len() * FIELD_BYTES;
        operator.apply_expressions(|expr| {
            each_part(expr, |part| {
                each(part);
                bytes += own_bytes(part);
                bytes += SubqueryCall::of(part).and_then(|(call, _)| bytes_of(&call.plan).ok()).unwrap_or(0);
            });
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(bytes)
}
