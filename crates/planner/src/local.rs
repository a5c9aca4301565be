//! Plans a query whose tables are all in the memory of the process that runs it, as the system's are.

use std::rc::Rc;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_binder::plan::Bound;
use datafusion::common::Result;
use datafusion::logical_expr::{LogicalPlan, TableScan, TableSource};

use crate::distribute;
use crate::fragment::Lowering;
use crate::import::{Relation, import_to_run};
use crate::tree::{Col, Columns, Distribution, Node, Op, Route, Tree};

/// A table that such a query reads.
#[derive(Debug)]
pub struct Table {
    /// The caller's own.
    pub number: usize,
    pub schema: SchemaRef,
    pub rows: usize,
}

impl TableSource for Table {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

pub struct Stage {
    pub plan: berth_exec::Plan,
    pub inputs: Vec<Input>,
}

#[derive(Debug, Clone, Copy)]
pub enum Input {
    /// By its number, with all its columns.
    Table(usize),
    /// The output of an earlier one.
    Stage(usize),
}

/// The last gives the result. Each of the others is a part that is read more than once.
pub fn stages(bound: &Bound) -> Result<Vec<Stage>> {
    let mut columns = Columns::default();
    let Relation { tree, columns: result } = import_to_run(bound, &mut columns, &leaf, None)?;
    let root = distribute::in_place(&tree, &result, &mut columns);
    let mut stages = Vec::new();
    add_stage(&root, &result, &columns, &mut stages)?;
    Ok(stages.into_iter().map(|(_, stage)| stage).collect())
}

/// The scan stands under an exchange, as another fragment's output would.
fn leaf(scan: &TableScan, columns: &mut Columns) -> Option<Relation> {
    let Table { schema, rows, .. } = scan.source.downcast_ref()?;
    let all =
        Vec::from_iter(schema.fields().iter().map(|field| columns.add(field.name(), field.data_type())));
    let mut table =
        Node::new(Op::Opaque { plan: LogicalPlan::TableScan(scan.clone()), columns: all.clone() }, vec![]);
    Rc::make_mut(&mut table).estimate.rows = (*rows).max(1) as f64;
    let tree =
        Node::new(Op::Exchange { from: Distribution::Single(None), route: Route::Broadcast }, vec![table]);
    let read = scan.projection.as_ref().map_or(all.clone(), |read| read.iter().map(|at| all[*at]).collect());
    Some(Relation { tree, columns: read })
}

fn add_stage(
    root: &Tree,
    output: &[Col],
    columns: &Columns,
    stages: &mut Vec<(Tree, Stage)>,
) -> Result<usize> {
    let mut inputs = Vec::new();
    for source in root.leaves().into_iter().map(|exchange| &exchange.inputs[0]) {
        inputs.push(match (table(source), stages.iter().position(|(done, _)| Rc::ptr_eq(done, source))) {
            (Some(table), _) => Input::Table(table),
            (_, Some(done)) => Input::Stage(done),
            _ => Input::Stage(add_stage(source, &source.output, columns, stages)?),
        });
    }
    let schema = |input: &Input| match input {
        Input::Table(_) => None,
        Input::Stage(number) => Some(stages[*number].1.plan.schema().clone()),
    };
    let mut lowering = Lowering::new(columns, &[], &[], true, crate::options::Summaries::Never);
    lowering.stage_schemas = inputs.iter().map(schema).collect();
    let plan = lowering.exactly(root, output)?;
    stages.push((root.clone(), Stage { plan, inputs }));
    Ok(stages.len() - 1)
}

fn table(node: &Node) -> Option<usize> {
    let Op::Opaque { plan: LogicalPlan::TableScan(scan), .. } = &node.op else { return None };
    Arc::as_ref(&scan.source).downcast_ref::<Table>().map(|table| table.number)
}
