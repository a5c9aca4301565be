//! From the bound tree to DataFusion's logical plan.
//!
//! A name in the plan is the user's with a [suffix](berth_sql::suffix), which EXPLAIN and clients do not show. The
//! suffix tells apart all that is in sight at once, and no more, so that a query which is written twice has one plan.

mod arrays;
mod as_of;
mod calls;
mod choices;
mod expr;
mod frames;
mod from;
mod grouping;
mod infinite_frames;
mod query;
mod row_lists;
mod samples;
mod select;
mod series;
mod subquery;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use berth_sql::optimise::Optimiser;
use berth_sql::suffix::{NAME_SUFFIX, column_name};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{
    self, DFSchema, DFSchemaRef, ExprSchema, Result, ScalarValue, TableReference, internal_err,
};
use datafusion::logical_expr::{self as logical, ExprSchemable, LogicalPlan, Projection, SubqueryAlias};

use crate::functions::{self, Value};
use crate::tree::{Column, ColumnId, Expr, Query, WithId};
use crate::types::{Base, Type};

pub struct Lowered {
    pub plan: LogicalPlan,
    /// Whether `now()` or the like has been evaluated, so that the plan is right for this run alone.
    pub reads_clock: bool,
}

/// The columns from `first_shown` on go to a client, to whom a `CHAR(n)` is shown with its padding.
pub fn lower(
    query: &Query,
    parameters: &[ScalarValue],
    first_shown: usize,
    optimiser: &Optimiser,
) -> Result<Lowered> {
    let mut lowerer = Lowerer {
        optimiser,
        parameters,
        used: query.used_columns(),
        columns: HashMap::new(),
        with_queries: HashMap::new(),
        open: Vec::new(),
        operands: Vec::new(),
        level: 0,
        names: 0,
        labels: 0,
        reads_clock: false,
    };
    let plan = lowerer.query(query)?;
    Ok(Lowered { plan: lowerer.as_result(plan, query, first_shown)?, reads_clock: lowerer.reads_clock })
}

struct Lowerer<'a> {
    optimiser: &'a Optimiser,
    parameters: &'a [ScalarValue],
    used: HashSet<ColumnId>,
    columns: HashMap<ColumnId, Held<'a>>,
    with_queries: HashMap<WithId, LogicalPlan>,
    /// The queries that are being lowered, from the outermost.
    open: Vec<Open<'a>>,
    /// Those of the open CASEs.
    operands: Vec<Value>,
    /// How many subqueries are open that may be correlated.
    level: usize,
    /// How many names of this level are in sight.
    names: usize,
    labels: usize,
    reads_clock: bool,
}

/// The column of a plan that holds one of the tree's.
struct Held<'a> {
    column: common::Column,
    form: DataType,
    level: usize,
    /// A table's, which may store the value as text.
    stored: Option<&'a berth_types::Column>,
}

/// A query whose expressions are being lowered.
struct Open<'a> {
    level: usize,
    input: DFSchemaRef,
    keys: Vec<Key<'a>>,
    /// Whether an expression is of a group, and not of a row.
    is_grouped: bool,
    /// The columns that its operators are to add to `input`. Each reads only earlier ones.
    made: Vec<Made>,
    /// Their positions in `made`, so that a call which is written twice is computed once.
    known: HashMap<(Stage, logical::Expr), usize>,
    /// As in PostgreSQL, equal keys of windows are one value, even if they are volatile.
    window_keys: Vec<(&'a Expr, Value)>,
}

/// One of GROUP BY.
struct Key<'a> {
    written: &'a Expr,
    /// What it is above the aggregate.
    value: Value,
    is_constant: bool,
    /// Which bit of the grouping set's id says that the set lacks it. `None` without grouping sets.
    bit: Option<usize>,
}

struct Made {
    column: common::Column,
    /// With its alias, if it needs one.
    expr: logical::Expr,
    stage: Stage,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    Key,
    Aggregate,
    Window,
    /// The items of a list, whose value needs this many other sets to be unnested first.
    Set(usize),
    /// It is in `input` by now.
    Done,
}

impl<'a> Open<'a> {
    fn new(level: usize) -> Open<'a> {
        Open {
            level,
            input: Arc::new(DFSchema::empty()),
            keys: Vec::new(),
            is_grouped: false,
            made: Vec::new(),
            known: HashMap::new(),
            window_keys: Vec::new(),
        }
    }

    /// `value`, as a subquery would write it. The columns of `own` are the subquery's.
    fn seen_from_inside(&self, value: logical::Expr, own: &DFSchema) -> Result<logical::Expr> {
        let mut schema = self.input.as_ref().clone();
        let id = Field::new(logical::Aggregate::INTERNAL_GROUPING_ID, DataType::UInt64, false);
        schema.merge(&DFSchema::from_unqualified_fields(vec![id].into(), HashMap::new())?);
        for made in self.made.iter().filter(|made| made.stage != Stage::Done) {
            let form = match (made.stage, made.expr.get_type(&schema)?) {
                (Stage::Set(_), DataType::List(item)) => item.data_type().clone(),
                (_, form) => form,
            };
            let field = Field::new(&made.column.name, form, true).into();
            schema.merge(&DFSchema::new_with_metadata(
                vec![(made.column.relation.clone(), field)],
                HashMap::new(),
            )?);
        }
        let outer = value.transform_up(|part| match part {
            logical::Expr::Column(column) if !own.has_column(&column) => {
                Ok(Transformed::yes(outer_column(column.clone(), schema.data_type(&column)?)))
            }
            other => Ok(Transformed::no(other)),
        });
        outer.data()
    }
}

impl<'a> Lowerer<'a> {
    fn innermost(&mut self) -> &mut Open<'a> {
        self.open.last_mut().expect("every expression is in a query")
    }

    fn new_name(&mut self, name: &str) -> String {
        self.names += 1;
        format!("{name}{NAME_SUFFIX}{}{:04}", self.names, self.level)
    }

    /// One that nothing else in the statement has.
    fn unique_name(&mut self, name: &str) -> String {
        self.labels += 1;
        format!("{name}{NAME_SUFFIX}0{}", self.labels)
    }

    /// Lowers a query whose names are hidden from all that is around it, and which is of this level.
    fn apart<T>(&mut self, level: usize, work: impl FnOnce(&mut Self) -> T) -> T {
        let outer = (std::mem::replace(&mut self.level, level), std::mem::take(&mut self.names));
        let outcome = work(self);
        (self.level, self.names) = outer;
        outcome
    }

    fn aliased(&mut self, plan: LogicalPlan, name: &str) -> Result<LogicalPlan> {
        with_alias(plan, self.new_name(name))
    }

    /// From here on, `columns` are those of `plan`.
    fn hold(&mut self, columns: &[Column], plan: &LogicalPlan) {
        for (column, (table, field)) in columns.iter().zip(plan.schema().iter()) {
            let (name, form) = (common::Column::from((table, field)), field.data_type().clone());
            self.columns.insert(column.id, Held { column: name, form, level: self.level, stored: None });
        }
    }

    /// Also checks that each value has the form that it claims, which DataFusion's coercion would hide.
    fn project<'n>(
        &mut self,
        input: LogicalPlan,
        values: impl IntoIterator<Item = (&'n str, Value)>,
    ) -> Result<LogicalPlan> {
        // DataFusion refuses a bare name beside the same one with a table, so every output gets a table.
        let table = TableReference::bare(self.new_name("outputs"));
        let (mut list, mut forms, mut taken) = (Vec::new(), Vec::new(), HashSet::new());
        for (at, (name, value)) in values.into_iter().enumerate() {
            list.push(match value.expr {
                expr if !taken.insert(name) => expr.alias_qualified(Some(table.clone()), numbered(name, at)),
                logical::Expr::Column(column) if column.relation.is_some() && column.name == name => {
                    column.into()
                }
                expr => expr.alias_qualified(Some(table.clone()), name),
            });
            forms.push(value.form);
        }
        let projection = Projection::try_new(list, Arc::new(input))?;
        for ((value, field), form) in projection.expr.iter().zip(projection.schema.fields()).zip(forms) {
            if !field.data_type().equals_datatype(&form) {
                return internal_err!("{value} has the form {}, and not {form}", field.data_type());
            }
        }
        Ok(LogicalPlan::Projection(projection))
    }

    fn as_result(&mut self, plan: LogicalPlan, query: &Query, first_shown: usize) -> Result<LogicalPlan> {
        let is_padded =
            |at: usize, of: Type| at >= first_shown && of.base == Base::Bpchar && of.modifier.is_some();
        let is_final =
            query.columns.iter().zip(plan.schema().fields()).enumerate().all(|(at, (column, field))| {
                !is_padded(at, column.of) && column_name(field.name()) == column.name
            });
        if is_final {
            return Ok(plan);
        }
        let shown = |(at, value)| if at >= first_shown { functions::padded(value) } else { Ok(value) };
        let values = outputs(&plan, &query.columns).into_iter().enumerate().map(shown);
        let values = values.collect::<Result<Vec<_>>>()?;
        self.project(plan, names(&query.columns).zip(values))
    }

    /// The value, if it is the same for all rows of this run.
    fn constant(&mut self, value: &logical::Expr) -> Result<Option<ScalarValue>> {
        let (constant, reads_clock) = self.optimiser.fold(value)?;
        self.reads_clock |= reads_clock;
        Ok(constant)
    }
}

/// For the output at this position. No [new name](Lowerer::new_name) has so short a suffix.
fn numbered(name: &str, at: usize) -> String {
    format!("{name}{NAME_SUFFIX}{at}")
}

fn names(columns: &[Column]) -> impl Iterator<Item = &str> {
    columns.iter().map(|column| column.name.as_str())
}

/// The first columns of `plan`, which hold `columns`.
fn outputs(plan: &LogicalPlan, columns: &[Column]) -> Vec<Value> {
    columns.iter().enumerate().map(|(at, column)| output(plan, at, column.of)).collect()
}

fn output(plan: &LogicalPlan, at: usize, of: Type) -> Value {
    let (table, field) = plan.schema().qualified_field(at);
    Value { expr: (table, field).into(), of, form: field.data_type().clone() }
}

fn with_alias(plan: LogicalPlan, alias: String) -> Result<LogicalPlan> {
    SubqueryAlias::try_new(Arc::new(plan), TableReference::bare(alias)).map(LogicalPlan::SubqueryAlias)
}

fn outer_column(column: common::Column, form: &DataType) -> logical::Expr {
    logical::Expr::OuterReferenceColumn(Arc::new(Field::new(&column.name, form.clone(), true)), column)
}

fn filtered(plan: LogicalPlan, condition: Option<logical::Expr>) -> Result<LogicalPlan> {
    match condition {
        Some(condition) => logical::Filter::try_new(condition, Arc::new(plan)).map(LogicalPlan::Filter),
        None => Ok(plan),
    }
}

fn one_row() -> LogicalPlan {
    LogicalPlan::EmptyRelation(logical::EmptyRelation {
        produce_one_row: true,
        schema: Arc::new(DFSchema::empty()),
    })
}

fn truth(expr: logical::Expr) -> Value {
    Value::new(expr, Type::BOOL)
}

fn null(form: &DataType) -> Result<logical::Expr> {
    ScalarValue::try_from(form).map(logical::lit)
}

/// By AND or OR, from left to right. A long list becomes a shallow tree, since a plan's walks recurse.
fn joined(mut terms: Vec<logical::Expr>, operator: logical::Operator) -> logical::Expr {
    const CHAIN_MAX: usize = 100;
    if terms.len() > CHAIN_MAX {
        let later = terms.split_off(terms.len() / 2);
        return logical::binary_expr(joined(terms, operator), operator, joined(later, operator));
    }
    let chain = terms.into_iter().reduce(|all, term| logical::binary_expr(all, operator, term));
    chain.unwrap_or(logical::lit(operator == logical::Operator::And))
}
