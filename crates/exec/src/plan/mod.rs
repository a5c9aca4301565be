//! Builds a fragment plan, from its inputs up.
//!
//! Each step is compiled as it is added, by the code that a worker will use. That gives its columns' types, and
//! refuses here whatever no worker could run.
//!
//! An expression comes with `names`, which are those of the leading columns of the plan that it reads.

mod calls;
mod logical;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use berth_sql::error::wrap;
use berth_sql::session::SESSION;
use bytes::Bytes;
use datafusion::common::{DFSchema, JoinType, NullHandling, internal_datafusion_err};
use datafusion::error::Result;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{self, Expr};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};

pub use self::calls::Aggregation;
use crate::encoding::{EncodedExpr, EncodedSchema, FUNCTIONS, Functions, LEVELS_MAX, too_deep};
use crate::operators::{self, Operator};
use crate::steps::{self, JoinColumn, Preserved, SortKey, Step, Unnested};

pub struct Plan {
    steps: Vec<Step>,
    operator: Arc<dyn Operator>,
    height: usize,
    functions: Functions,
}

/// Arrays of two are for the build side and the probe side, which are the left and the right of `kind`.
pub struct JoinOn<'a> {
    pub kind: JoinType,
    /// Without any, every pair of rows is tested.
    pub keys: Vec<[usize; 2]>,
    pub nulls_match: bool,
    pub condition: Option<(Expr, [&'a DFSchema; 2])>,
    pub output: Vec<JoinColumn>,
    /// Of each side: whether it gives the same rows each time, and a range of a key spares reading most of them.
    pub may_reread: [bool; 2],
}

impl Plan {
    /// Reads `Program.inputs[index]`.
    pub fn input(index: usize, schema: &Schema) -> Result<Plan> {
        Plan::leaf(Step::Input { index, schema: EncodedSchema::new(schema)? })
    }

    pub fn values(rows: &RecordBatch) -> Result<Plan> {
        let encoded =
            (rows.num_rows() > 0).then(|| berth_exchange::encode(rows)).transpose().map_err(wrap)?;
        Plan::leaf(Step::Values { schema: EncodedSchema::new(rows.schema_ref())?, rows: encoded })
    }

    pub fn union(arms: Vec<Plan>) -> Result<Plan> {
        Plan::new(Step::Union { arms: arms.len() }, arms)
    }

    pub fn join(build: Plan, probe: Plan, on: JoinOn) -> Result<Plan> {
        use Preserved::*;
        let (emits_pairs, preserves) = match on.kind {
            JoinType::Inner => (true, [None, None]),
            JoinType::Left => (true, [Some(Unmatched), None]),
            JoinType::Right => (true, [None, Some(Unmatched)]),
            JoinType::Full => (true, [Some(Unmatched), Some(Unmatched)]),
            JoinType::LeftSemi => (false, [Some(Matched), None]),
            JoinType::LeftAnti => (false, [Some(Unmatched), None]),
            JoinType::RightSemi => (false, [None, Some(Matched)]),
            JoinType::RightAnti => (false, [None, Some(Unmatched)]),
            JoinType::LeftMark => (false, [Some(AllMarked), None]),
            JoinType::RightMark => (false, [None, Some(AllMarked)]),
        };
        let JoinOn { keys, nulls_match, condition, output, may_reread, .. } = on;
        let condition = condition.map(|(condition, sides)| over_pairs(&condition, sides)).transpose()?;
        let join = steps::Join { keys, nulls_match, condition, emits_pairs, preserves, may_reread, output };
        Plan::new(Step::Join(join), vec![build, probe])
    }

    pub fn filter(self, condition: &Expr, names: &DFSchema, kept: Vec<usize>) -> Result<Plan> {
        self.then(Step::Filter { condition: encoded(condition, names)?, kept })
    }

    pub fn project(self, values: &[Expr], names: &DFSchema) -> Result<Plan> {
        self.then(Step::Project(values.iter().map(|value| encoded(value, names)).collect::<Result<_>>()?))
    }

    /// Exactly these of its columns.
    pub fn select(self, kept: impl IntoIterator<Item = usize>) -> Result<Plan> {
        let kept = Vec::from_iter(kept);
        if kept.iter().copied().eq(0..self.width()) {
            return Ok(self);
        }
        self.then(Step::Project(
            kept.into_iter().map(|at| EncodedExpr::new(&column(at))).collect::<Result<_>>()?,
        ))
    }

    pub fn limit(self, skip: usize, fetch: Option<usize>) -> Result<Plan> {
        self.then(Step::Limit { skip, fetch })
    }

    pub fn sort(self, order: Vec<SortKey>, fetch: Option<usize>) -> Result<Plan> {
        match fetch {
            None if order.is_empty() => Ok(self),
            Some(rows) if order.is_empty() || rows == 0 => self.limit(0, fetch),
            _ => self.then(Step::Sort { order, fetch }),
        }
    }

    /// Its columns must be those of the input of `unnest`. Lists of lists take one step for each level.
    pub fn unnest(mut self, unnest: &logical_expr::Unnest) -> Result<Plan> {
        // Each column of the result, with its depth.
        let mut columns = Vec::new();
        for (at, field) in self.schema().fields().iter().enumerate() {
            let lists = unnest.list_type_columns.iter().filter(|(list, _)| *list == at);
            match (
                lists.map(|(_, list)| (Unnested::Repeated(at), list.depth)).collect::<Vec<_>>(),
                field.data_type(),
            ) {
                (lists, _) if !lists.is_empty() => columns.extend(lists),
                (_, DataType::Struct(fields)) if unnest.struct_type_columns.contains(&at) => {
                    columns.extend((0..fields.len()).map(|field| (Unnested::Field(at, field), 0)));
                }
                _ => columns.push((Unnested::Repeated(at), 0)),
            }
        }
        let rows_of_null = usize::from(unnest.options.null_handling != NullHandling::Drop);
        let rows_of_empty = usize::from(unnest.options.null_handling == NullHandling::PreserveAndExpandEmpty);
        for level in (1..=columns.iter().map(|(_, depth)| *depth).fold(1, usize::max)).rev() {
            let step = columns.iter_mut().enumerate().map(|(at, (source, depth))| {
                match std::mem::replace(source, Unnested::Repeated(at)) {
                    Unnested::Repeated(list) if *depth >= level => Unnested::Items(list),
                    other => other,
                }
            });
            self = self.then(Step::Unnest(steps::Unnest {
                columns: step.collect(),
                rows_of_null,
                rows_of_empty,
            }))?;
        }
        Ok(self)
    }

    /// For a plan whose operators may need rows of different partitions together.
    pub fn undivided(self) -> Result<Plan> {
        self.then(Step::Undivided)
    }

    /// Says which line of the fragment's outline its newest operators are profiled as.
    pub fn on_line(self, line: usize) -> Result<Plan> {
        self.then(Step::Line(line))
    }

    /// Its columns have no names.
    pub fn schema(&self) -> &SchemaRef {
        self.operator.schema()
    }

    /// Makes a `Program.plan`.
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&self.steps).expect("steps are plain data").into()
    }

    pub(crate) fn into_operator(self) -> Arc<dyn Operator> {
        self.operator
    }

    fn width(&self) -> usize {
        self.schema().fields().len()
    }

    fn leaf(step: Step) -> Result<Plan> {
        Plan::new(step, Vec::new())
    }

    fn then(self, step: Step) -> Result<Plan> {
        Plan::new(step, vec![self])
    }

    fn new(step: Step, inputs: Vec<Plan>) -> Result<Plan> {
        let functions = inputs.first().map_or(&*FUNCTIONS, |input| &input.functions).clone();
        let below = inputs.iter().map(|input| input.height).max().unwrap_or(0);
        let height = below + usize::from(!matches!(step, Step::Line(_) | Step::Undivided));
        if height > LEVELS_MAX {
            return Err(too_deep());
        }
        let (steps, operators): (Vec<_>, _) =
            inputs.into_iter().map(|input| (input.steps, input.operator)).unzip();
        let operator = operators::compile(&step, operators, &functions)?;
        // The first input's steps stay where they are, or a tall plan would be copied for each of them.
        let mut later = steps.into_iter();
        let mut steps: Vec<Step> = later.next().unwrap_or_default();
        later.for_each(|more| steps.extend(more));
        steps.push(step);
        Ok(Plan { steps, operator, height, functions })
    }

    /// Adds a column for each of `values` that is none yet, and says where they all are.
    fn with_columns(self, values: &[Arc<dyn PhysicalExpr>]) -> Result<(Plan, Vec<usize>)> {
        let mut all: Vec<_> = (0..self.width()).map(column).collect();
        let mut position = |value: &Arc<dyn PhysicalExpr>| {
            let known = value.downcast_ref::<Column>().map(Column::index);
            known.unwrap_or_else(|| {
                all.push(value.clone());
                all.len() - 1
            })
        };
        let positions = values.iter().map(&mut position).collect();
        if all.len() == self.width() {
            return Ok((self, positions));
        }
        Ok((self.then(Step::Project(all.iter().map(EncodedExpr::new).collect::<Result<_>>()?))?, positions))
    }
}

fn column(position: usize) -> Arc<dyn PhysicalExpr> {
    Arc::new(Column::new("", position))
}

fn physical(expr: &Expr, names: &DFSchema) -> Result<Arc<dyn PhysicalExpr>> {
    create_physical_expr(expr, names, SESSION.execution_props(), &PhysicalPlanningContext::default())
}

fn encoded(expr: &Expr, names: &DFSchema) -> Result<EncodedExpr> {
    EncodedExpr::new(&physical(expr, names)?)
}

/// A join's condition, over only the columns that it reads.
fn over_pairs(condition: &Expr, [build, probe]: [&DFSchema; 2]) -> Result<(EncodedExpr, Vec<JoinColumn>)> {
    let locate = |name| {
        let in_build = build.maybe_index_of_column(name).map(|at| (0, at));
        let found = in_build.or_else(|| Some((1, probe.maybe_index_of_column(name)?)));
        found.ok_or_else(|| internal_datafusion_err!("neither side of a join has {name}"))
    };
    let mut used = condition.column_refs().into_iter().map(locate).collect::<Result<Vec<_>>>()?;
    used.sort_unstable();
    used.dedup();
    let fields = used.iter().map(|(side, at)| [build, probe][*side].qualified_field(*at));
    let fields = fields.map(|(table, field)| (table.cloned(), field.clone())).collect();
    let columns = used.iter().map(|(side, at)| [JoinColumn::Build, JoinColumn::Probe][*side](*at));
    Ok((encoded(condition, &DFSchema::new_with_metadata(fields, Default::default())?)?, columns.collect()))
}
