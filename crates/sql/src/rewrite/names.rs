//! Gives every column of a plan a name of its own, before any rule sees it.
//!
//! DataFusion's rules find a column by its name, often without its table, and make up names such as `mark`. So no name
//! that a user chose may reach them:
//!
//! ```text
//! SELECT -a AS a FROM t UNION ALL SELECT b FROM t      SELECT -a₁ AS a₃ FROM t UNION ALL SELECT b₂ AS a₃ FROM t
//! ```
//!
//! Invariant: two columns have one name only if one passes the other on, or if they are at one position of a union and
//! its arms. Copies of a query have equal names inside, so that the planner can find them equal, but no two copies show
//! theirs to one query. A call of an aggregate or a window function keeps the name that DataFusion spells from its
//! arguments, up to the next projection: some rules see no call under an alias.
//!
//! Upstream bug: an output is taken for the input of the same name, and a union's arms are read by the union's names.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Subquery, SubqueryAlias, TableScan, Union};

use super::SharedRef;
use crate::fence;
use crate::source::Source;
use crate::suffix::{NAME_SUFFIX, as_written};

/// Each query is compared with this many earlier ones, to see whether it is a copy.
const COMPARED_MAX: usize = 256;

/// For one statement.
#[derive(Default)]
pub struct Names {
    /// The first queries that were met. A query's number is its position.
    queries: RefCell<Vec<Arc<LogicalPlan>>>,
    count: Cell<usize>,
}

impl Names {
    /// Only the result's columns keep their names.
    pub fn make_unique(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let (result, plan) = (plan.schema().columns(), Arc::new(plan));
        let mut renamer =
            Renamer { names: self, query: self.query(&plan), outer: Vec::new(), given: HashSet::new() };
        with_names(renamer.operator(Arc::unwrap_or_clone(plan))?, &result)
    }

    fn query(&self, plan: &Arc<LogicalPlan>) -> Query {
        let mut queries = self.queries.borrow_mut();
        let number = queries.iter().position(|other| other == plan).unwrap_or_else(|| {
            if queries.len() < COMPARED_MAX {
                queries.push(plan.clone());
            }
            self.count.replace(self.count.get() + 1)
        });
        Query { number, columns: 0, in_sight: HashSet::new() }
    }
}

struct Renamer<'a> {
    names: &'a Names,
    query: Query,
    /// The columns that an outer reference may name, innermost last.
    outer: Vec<Renamed>,
    given: HashSet<String>,
}

/// The whole plan, a subquery, or what stands under an alias.
struct Query {
    number: usize,
    /// How many it has named.
    columns: usize,
    /// The names that it has from the queries in its FROM.
    in_sight: HashSet<String>,
}

/// An operator's columns, before and after.
#[derive(Clone)]
struct Renamed {
    old: DFSchemaRef,
    new: DFSchemaRef,
}

impl Renamer<'_> {
    fn fresh(&mut self, old: &str) -> String {
        self.query.columns += 1;
        let Query { number, columns, .. } = self.query;
        let name = format!("{}{NAME_SUFFIX}{number}{NAME_SUFFIX}{columns}", as_written(old));
        self.given.insert(name.clone());
        name
    }

    fn fresh_schema(&mut self, old: &DFSchema) -> Result<DFSchemaRef> {
        let fields = old.iter().map(|(table, field)| {
            (table.cloned(), Arc::new(field.as_ref().clone().with_name(self.fresh(field.name()))))
        });
        DFSchema::new_with_metadata(fields.collect(), old.metadata().clone()).map(Arc::new)
    }

    fn with_fresh_names(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let names = self.fresh_schema(plan.schema())?.columns();
        with_names(plan, &names)
    }

    fn operator(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        crate::with_room(|| match plan {
            LogicalPlan::TableScan(scan) => self.scan(scan),
            LogicalPlan::Subquery(subquery) => self.subquery(subquery).map(LogicalPlan::Subquery),
            LogicalPlan::SubqueryAlias(aliased) => self.aliased(aliased),
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => self.union(plan),
            _ if let Some(shared) = SharedRef::of(&plan) => {
                Ok(SharedRef::plan(shared.index, self.fresh_schema(plan.schema())?))
            }
            _ if fence::is_barrier(&plan) => self.operator(plan.inputs()[0].clone()).map(fence::barrier),
            _ => self.with_expressions(plan),
        })
    }

    fn scan(&mut self, mut scan: TableScan) -> Result<LogicalPlan> {
        match scan.source.downcast_ref::<Source>() {
            Some(source) if scan.projection.is_none() && scan.filters.is_empty() => {
                scan.projected_schema = self.fresh_schema(&scan.projected_schema)?;
                scan.source = Arc::new(source.named_as(scan.projected_schema.inner().clone()));
                Ok(LogicalPlan::TableScan(scan))
            }
            _ => self.with_fresh_names(LogicalPlan::TableScan(scan)),
        }
    }

    fn query(&mut self, plan: Arc<LogicalPlan>, in_sight: HashSet<String>) -> Result<LogicalPlan> {
        let around = std::mem::replace(&mut self.query, Query { in_sight, ..self.names.query(&plan) });
        let plan = self.operator(Arc::unwrap_or_clone(plan));
        self.query = around;
        plan
    }

    fn subquery(&mut self, Subquery { subquery, spans, .. }: Subquery) -> Result<Subquery> {
        let plan = self.query(subquery, self.query.in_sight.clone())?;
        Ok(Subquery { outer_ref_columns: plan.all_out_ref_exprs(), subquery: Arc::new(plan), spans })
    }

    fn aliased(&mut self, SubqueryAlias { input, alias, .. }: SubqueryAlias) -> Result<LogicalPlan> {
        let mut plan = self.query(input, HashSet::new())?;
        if plan.schema().fields().iter().any(|field| self.query.in_sight.contains(field.name())) {
            plan = match plan {
                LogicalPlan::Subquery(mut lateral) => {
                    lateral.subquery = self.with_fresh_names(Arc::unwrap_or_clone(lateral.subquery))?.into();
                    LogicalPlan::Subquery(lateral)
                }
                copy => self.with_fresh_names(copy)?,
            };
        }
        self.query.in_sight.extend(plan.schema().fields().iter().map(|field| field.name().clone()));
        SubqueryAlias::try_new(Arc::new(plan), alias).map(LogicalPlan::SubqueryAlias)
    }

    fn union(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let names = plan.schema().fields().iter().map(|field| Column::from_name(self.fresh(field.name())));
        let names = Vec::from_iter(names);
        match plan.map_children(|arm| with_names(self.operator(arm)?, &names).map(Transformed::yes))?.data {
            LogicalPlan::Union(all) => Union::try_new_with_loose_types(all.inputs).map(LogicalPlan::Union),
            recursive => recursive.recompute_schema(),
        }
    }

    fn with_expressions(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let (mut inputs, depth) = (Vec::<Renamed>::new(), self.outer.len());
        let renamed = plan.map_children(|input| {
            if is_lateral(&input) {
                self.outer.extend(inputs.first().cloned());
            }
            let (old, input) = (input.schema().clone(), self.operator(input)?);
            self.outer.truncate(depth);
            inputs.push(Renamed { old, new: input.schema().clone() });
            Ok(Transformed::yes(input))
        })?;
        self.outer.extend(inputs.iter().cloned());
        let mut plan = renamed.data.map_subqueries(|rows| self.operator(rows).map(Transformed::yes))?.data;
        self.outer.truncate(depth);
        if let LogicalPlan::Join(join) = &mut plan {
            // The sides of a semi join may have had equal names.
            for (left, right) in &mut join.on {
                *left = self.references(std::mem::take(left), &inputs[..1])?;
                *right = self.references(std::mem::take(right), &inputs[1..])?;
            }
            join.filter = join.filter.take().map(|filter| self.references(filter, &inputs)).transpose()?;
        } else {
            plan = plan.map_expressions(|expr| self.references(expr, &inputs).map(Transformed::yes))?.data;
        }
        match &mut plan {
            LogicalPlan::Projection(list) => self.name_all(&mut list.expr)?,
            LogicalPlan::Window(window) => self.name_all(&mut window.window_expr)?,
            LogicalPlan::Aggregate(groups) => {
                self.name_all(&mut groups.group_expr)?;
                self.name_all(&mut groups.aggr_expr)?;
            }
            LogicalPlan::Values(rows) => rows.schema = self.fresh_schema(&rows.schema)?,
            LogicalPlan::EmptyRelation(rows) => rows.schema = self.fresh_schema(&rows.schema)?,
            _ => {}
        }
        plan.recompute_schema()
    }

    /// One that names nothing is left for the planner to refuse.
    fn references(&self, expr: Expr, inputs: &[Renamed]) -> Result<Expr> {
        let renamed = expr.transform_up(|part| {
            Ok(Transformed::yes(match part {
                Expr::Column(old) => Expr::Column(find(inputs, &old).unwrap_or(old)),
                Expr::OuterReferenceColumn(ref field, ref old) if let Some(new) = find(&self.outer, old) => {
                    Expr::OuterReferenceColumn(field.as_ref().clone().with_name(&new.name).into(), new)
                }
                other => other,
            }))
        });
        renamed.data()
    }

    fn name_all(&mut self, outputs: &mut [Expr]) -> Result<()> {
        for output in outputs {
            *output = match std::mem::take(output) {
                sets @ Expr::GroupingSet(_) => {
                    let mut keys = HashMap::new();
                    let named = |key: Expr| {
                        let known = keys.entry(key.qualified_name()).or_insert_with(|| self.named(key));
                        Ok(Transformed::yes(known.clone()))
                    };
                    sets.map_children(named)?.data
                }
                other => self.named(other),
            };
        }
        Ok(())
    }

    fn named(&mut self, output: Expr) -> Expr {
        match &output {
            Expr::Column(column) if self.given.contains(&column.name) => output,
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) => output,
            _ => {
                let (table, name) = output.qualified_name();
                output.unalias().alias_qualified(table, self.fresh(&name))
            }
        }
    }
}

/// The new name, from the last of `all` that has the old one. A name without its table is the last resort.
fn find(all: &[Renamed], old: &Column) -> Option<Column> {
    let by = |position: &dyn Fn(&DFSchema) -> Option<usize>| {
        all.iter().rev().find_map(|it| Some(Column::from(it.new.qualified_field(position(&it.old)?))))
    };
    by(&|schema| schema.iter().position(|it| *it.1.name() == old.name && it.0 == old.relation.as_ref()))
        .or_else(|| by(&|schema| schema.maybe_index_of_column(old)))
}

fn is_lateral(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(aliased) => is_lateral(&aliased.input),
        other => matches!(other, LogicalPlan::Subquery(_)),
    }
}

/// `plan`, whose columns get `names` by position.
fn with_names(plan: LogicalPlan, names: &[Column]) -> Result<LogicalPlan> {
    let (values, input) = match plan {
        LogicalPlan::Projection(list) => (list.expr, list.input),
        other => (other.schema().columns().into_iter().map(Expr::Column).collect(), Arc::new(other)),
    };
    let named = |(value, to): (Expr, &Column)| value.unalias().alias_qualified(to.relation.clone(), &to.name);
    Projection::try_new(values.into_iter().zip(names).map(named).collect(), input)
        .map(LogicalPlan::Projection)
}
