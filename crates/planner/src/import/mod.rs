//! From DataFusion's optimised plan to a [`Tree`].

mod decorrelate;
mod domain;
mod items;
mod join;
mod once;
mod partners;
mod repeated;
mod serials;
mod subquery;

use std::collections::{HashMap, HashSet};

use self::domain::Outer;
use self::repeated::Repeated;
use self::serials::Lists;
pub use self::serials::may_share_rows;
use arrow::compute::SortOptions;
use berth_binder::files::FileSource;
use berth_binder::plan::Bound;
use berth_sql::Tables;
use berth_sql::failure::Failure;
use berth_sql::rewrite::{CorrelatedWith, Fence, Lateral, SharedRef, SubqueryCall, has_call};
use berth_sql::search::{nulled_in_each_set, takes_rows_in_order};
use berth_sql::source::Source;
use berth_types::View;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, DataFusionError, Result, internal_err, not_impl_err};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, split_conjunction};
use datafusion::logical_expr::{self as logical, Expr, FetchType, LogicalPlan, SkipType, SortExpr};

use crate::prune;
use crate::tree::barrier::behind_barrier;
use crate::tree::{
    Aggregate, Col, ColSet, Columns, Files, GroupingSets, Node, Op, Scan, SortKey, Tree, Window,
};

/// A tree, and its columns in the order of the plan's schema.
#[derive(Debug, Clone)]
pub struct Relation {
    pub tree: Tree,
    pub columns: Vec<Col>,
}

/// Makes the leaf for a scan of something that is neither a table nor a table function.
type OtherLeaf<'a> = &'a dyn Fn(&logical::TableScan, &mut Columns) -> Option<Relation>;

/// Without `tables` it is not a whole query: a materialized view is refused, and a repeated aggregate is not shared.
pub fn import(
    bound: &Bound,
    columns: &mut Columns,
    other_leaf: OtherLeaf,
    tables: Option<&Tables>,
) -> Result<Relation> {
    import_with(bound, columns, other_leaf, tables, false)
}

/// For a query that is to run as it is planned. Only there do items get [`serials`], which SQL cannot say.
pub fn import_to_run(
    bound: &Bound,
    columns: &mut Columns,
    other_leaf: OtherLeaf,
    tables: Option<&Tables>,
) -> Result<Relation> {
    import_with(bound, columns, other_leaf, tables, true)
}

fn import_with(
    bound: &Bound,
    columns: &mut Columns,
    other_leaf: OtherLeaf,
    tables: Option<&Tables>,
    numbers_items: bool,
) -> Result<Relation> {
    let repeated = if tables.is_some() { repeated::find(&bound.plan)? } else { Vec::new() };
    let mut importer = Importer {
        columns,
        other_leaf,
        tables,
        repeated,
        shared: Vec::new(),
        shared_uses: once::count_uses(bound)?,
        evaluated: HashSet::new(),
        outer: Vec::new(),
        is_order_seen: false,
        numbers_items,
        is_gathered: false,
        lists: Lists::default(),
        serials: ColSet::new(),
    };
    let gathered = if numbers_items && !bound.shared.is_empty() {
        serials::gathered_shared(bound)?
    } else {
        HashSet::new()
    };
    for (index, plan) in bound.shared.iter().enumerate() {
        importer.is_gathered = gathered.contains(&index);
        let Relation { tree, columns } = importer.relation(plan)?;
        let tree = importer.numbered_if_set(tree);
        importer.shared.push(Relation { tree, columns });
    }
    importer.is_gathered = false;
    let Relation { tree, columns } = importer.relation(&bound.plan)?;
    // Only a whole query is rewritten.
    Ok(Relation {
        tree: if tables.is_some() { tree.with_sides_apart(importer.columns) } else { tree },
        columns,
    })
}

struct Importer<'a> {
    columns: &'a mut Columns,
    other_leaf: OtherLeaf<'a>,
    /// As they are now. A view is bound to its tables as they once were.
    tables: Option<&'a Tables>,
    shared: Vec<Relation>,
    /// How often each of those is read, at most.
    shared_uses: Vec<usize>,
    /// The draws, and the subqueries that may differ, which some operator evaluates already.
    evaluated: HashSet<String>,
    repeated: Vec<Repeated>,
    /// One for each subquery that is being imported, outermost first.
    outer: Vec<Outer>,
    /// Whether an aggregate or a window takes the rows of the present operator in the order that it gives them.
    is_order_seen: bool,
    numbers_items: bool,
    /// Whether a sort of the present operator would rise to an aggregate that shows it, such as `array_agg`.
    is_gathered: bool,
    lists: Lists,
    /// The columns that only say in which order items were made.
    serials: ColSet,
}

/// An operator's input while its expressions are imported, which may add to it.
struct Scope<'a> {
    tree: Tree,
    schema: &'a DFSchema,
    columns: Vec<Col>,
    /// Values that the operator wants as columns, not yet added to `tree`.
    pending: Vec<(Col, Expr)>,
    subqueries: HashMap<Expr, Expr>,
    draws: HashMap<String, Col>,
    /// Its expressions are for the pairs of a join's rows, and `tree` is not of those.
    is_for_pairs: bool,
}

impl<'a> Scope<'a> {
    fn new(relation: Relation, schema: &'a DFSchema) -> Scope<'a> {
        let Relation { tree, columns } = relation;
        let (subqueries, draws) = Default::default();
        Scope { tree, schema, columns, pending: Vec::new(), subqueries, draws, is_for_pairs: false }
    }

    fn finish(self) -> Tree {
        Node::compute(self.tree, self.pending)
    }
}

impl Importer<'_> {
    fn operator(&mut self, plan: &LogicalPlan) -> Result<Relation> {
        let above = (self.is_order_seen, self.is_gathered);
        self.is_order_seen = items::sees_order(plan, self.is_order_seen);
        self.is_gathered = self.numbers_items && serials::gathers(plan, self.is_gathered, &self.lists);
        let below = self.lists.below(plan)?;
        let lists = std::mem::replace(&mut self.lists, below);
        let relation = self.by_its_kind(plan);
        (self.is_order_seen, self.is_gathered) = above;
        self.lists = lists;
        let Relation { tree, columns } = relation?;
        let has_no_use = !self.is_gathered && !self.serials.is_empty();
        Ok(Relation { tree: if has_no_use { self.apart_from_serials(tree).0 } else { tree }, columns })
    }

    fn by_its_kind(&mut self, plan: &LogicalPlan) -> Result<Relation> {
        match plan {
            LogicalPlan::TableScan(scan) => self.scan(plan, scan),
            LogicalPlan::SubqueryAlias(alias) => self.relation(&alias.input),
            LogicalPlan::Repartition(repartition) => self.relation(&repartition.input),
            LogicalPlan::Projection(projection) => {
                let mut scope = self.scope(&projection.input)?;
                let columns = projection.expr.iter().map(|expr| self.column(expr, &mut scope));
                let columns: Vec<Col> = columns.collect::<Result<_>>()?;
                Ok(Relation { tree: self.without_spent_arrays(scope.finish(), &columns), columns })
            }
            LogicalPlan::Filter(filter) => {
                let mut scope = self.scope(&filter.input)?;
                if self.tables.is_some() && must_stay_above(filter)? {
                    scope.tree = Node::new(Op::Barrier, vec![scope.tree]);
                }
                self.filter(split_conjunction(&filter.predicate), &mut scope)?;
                Ok(Relation { tree: scope.tree, columns: scope.columns })
            }
            LogicalPlan::Join(join) if join::stacks_its_sides(join) => self.stacked(join),
            LogicalPlan::Join(join) => self.join(join),
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate),
            LogicalPlan::Window(window) => self.window(window),
            LogicalPlan::Sort(sort) => {
                let mut scope = self.scope(&sort.input)?;
                let order = self.order(&sort.expr, &mut scope)?;
                let op = Op::Sort { order, fetch: sort.fetch, early: false };
                Ok(Relation { columns: scope.columns.clone(), tree: Node::new(op, vec![scope.finish()]) })
            }
            LogicalPlan::Limit(limit) => self.limit(limit),
            LogicalPlan::Union(union) => {
                let columns = self.number(&union.schema);
                let arms = union.inputs.iter().map(|arm| self.relation(arm)).collect::<Result<_>>()?;
                Ok(Relation { tree: self.union(arms, &columns), columns })
            }
            LogicalPlan::Unnest(unnest) => self.unnest(unnest),
            LogicalPlan::Values(_) if let Some(relation) = self.values_for_each_row(plan)? => Ok(relation),
            LogicalPlan::Values(_) | LogicalPlan::EmptyRelation(_) => self.opaque(plan),
            LogicalPlan::RecursiveQuery(_) => self.recursive(plan),
            LogicalPlan::Extension(extension)
                if let Some(fence) = extension.node.as_any().downcast_ref::<Fence>() =>
            {
                let Relation { tree, columns } = self.relation(&fence.input)?;
                let (tree, serials) = self.apart_from_serials(tree);
                let tree = if fence.is_barrier { behind_barrier(tree) } else { tree };
                Ok(Relation { tree: items::sorted(tree, serials), columns })
            }
            LogicalPlan::Extension(extension)
                if let Some(lateral) = extension.node.as_any().downcast_ref::<Lateral>() =>
            {
                let mut scope = self.scope(&lateral.input)?;
                let added = self.lateral(lateral, &mut scope)?;
                Ok(Relation { tree: scope.tree, columns: [scope.columns, added].concat() })
            }
            LogicalPlan::Extension(extension)
                if let Some(with) = extension.node.as_any().downcast_ref::<CorrelatedWith>() =>
            {
                let shared = self.correlated_with(with)?;
                Ok(self.one_use(shared, plan))
            }
            LogicalPlan::Extension(extension) => match extension.node.as_any().downcast_ref::<SharedRef>() {
                Some(only) if self.shared_uses[only.index] == 1 => Ok(self.shared[only.index].clone()),
                Some(reference) => Ok(self.one_use(self.shared[reference.index].clone(), plan)),
                None => internal_err!("an unknown operator: {}", extension.node.name()),
            },
            LogicalPlan::Subquery(_) => not_impl_err!("this LATERAL subquery; write it as a join"),
            other => not_impl_err!("{} in a query", other.display()),
        }
    }

    fn unnest(&mut self, unnest: &logical::Unnest) -> Result<Relation> {
        let (mut from, mut columns) = (self.number(unnest.input.schema()), self.number(&unnest.schema));
        // DataFusion finds the columns that it only repeats by their names.
        for (column, source) in columns.iter_mut().zip(&unnest.dependency_indices) {
            if !unnest.list_type_columns.iter().any(|list| list.0 == *source)
                && !unnest.struct_type_columns.contains(source)
            {
                *column = from[*source];
            }
        }
        let input = self.relation(&unnest.input)?;
        let (mut rows, mut order) = (self.with_copies(input, &from), Vec::new());
        if self.is_gathered && !items::is_of_one_row(&rows) {
            let numbered = self.numbered(&rows);
            (rows, order) = (numbered.unsorted(), numbered.order());
        }
        let keys = order.iter().map(|key| key.column);
        from.extend(keys.clone());
        let (rows, to) = (rows.keep(&from.iter().copied().collect()), columns.iter().copied().chain(keys));
        let mut tree = Node::new(Op::Unnest { plan: unnest.clone(), from, to: to.collect() }, vec![rows]);
        if !order.is_empty() {
            tree = self.numbered(&items::sorted(tree, order));
        }
        Ok(Relation { tree, columns })
    }

    /// A shared tree sends all its columns, read or not. The array that a percentile was taken from would go with each row.
    #[inline(never)]
    fn without_spent_arrays(&self, tree: Tree, given: &[Col]) -> Tree {
        // Conditions that are pulled out of a correlated subquery may need any.
        if self.outer.iter().any(|outer| !outer.placeholders.is_empty()) {
            return tree;
        }
        let is_spent = |column: &Col| {
            self.columns.kind(*column).is_list()
                && !given.contains(column)
                && tree.order().iter().all(|key| key.column != *column)
        };
        let kept = tree.output.iter().copied().filter(|column| !is_spent(column)).collect();
        tree.keep(&kept)
    }

    fn scope<'p>(&mut self, input: &'p LogicalPlan) -> Result<Scope<'p>> {
        Ok(Scope::new(self.relation(input)?, input.schema()))
    }

    fn number(&mut self, schema: &DFSchema) -> Vec<Col> {
        schema.fields().iter().map(|field| self.columns.add(field.name(), field.data_type())).collect()
    }

    /// A tree whose output is exactly `names`.
    fn renamed(&mut self, plan: &LogicalPlan, names: &[Col]) -> Result<Tree> {
        let relation = self.relation(plan)?;
        Ok(self.with_copies(relation, names).keep(&names.iter().copied().collect()))
    }

    /// Its tree, which also has its columns as `names`.
    fn with_copies(&self, Relation { tree, columns }: Relation, names: &[Col]) -> Tree {
        let value = |(name, column): (&Col, Col)| match self.columns.kind(*name) {
            kind if kind == self.columns.kind(column) => (*name, column.expr()),
            kind => (*name, logical::cast(column.expr(), kind.clone())),
        };
        let values = names.iter().zip(columns).map(value).collect();
        Node::compute(tree, values)
    }

    /// The column that holds `expr`, which is computed if none does.
    fn column(&mut self, expr: &Expr, scope: &mut Scope) -> Result<Col> {
        let value = self.expr(expr, scope)?;
        if let Some(column) = Col::of(&value).filter(|column| scope.tree.output.contains(column)) {
            return Ok(column);
        }
        // DataFusion holds two constant timestamps equal even if only one has a zone, but prints them apart.
        let is_same = |other: &Expr| *other == value && other.to_string() == value.to_string();
        let earlier = scope.pending.iter().find(|(_, other)| is_same(other) && !value.is_volatile());
        if let Some((column, _)) = earlier {
            return Ok(*column);
        }
        let column = self.columns.add_for(&value)?;
        scope.pending.push((column, value));
        Ok(column)
    }

    fn order(&mut self, order: &[SortExpr], scope: &mut Scope) -> Result<Vec<SortKey>> {
        let key = |sort: &SortExpr| {
            let options = SortOptions { descending: !sort.asc, nulls_first: sort.nulls_first };
            Ok(SortKey { column: self.column(&sort.expr, scope)?, options })
        };
        order.iter().map(key).collect()
    }

    fn scan(&mut self, plan: &LogicalPlan, scan: &logical::TableScan) -> Result<Relation> {
        if let Some(FileSource { number, table, .. }) = scan.source.downcast_ref() {
            let columns = self.number(&scan.projected_schema);
            let read = columns
                .iter()
                .zip(0..)
                .map(|(column, at)| (*column, scan.projection.as_ref().map_or(at, |it| it[at])));
            let files =
                Files { number: *number, table: table.clone(), columns: read.collect(), ranges: Vec::new() };
            return Ok(Relation { tree: Node::new(Op::Files(files), vec![]), columns });
        }
        let Some(Source { state, positions, .. }) = scan.source.downcast_ref::<Source>() else {
            return (self.other_leaf)(scan, self.columns).map_or_else(|| self.opaque(plan), Ok);
        };
        if !scan.filters.is_empty() {
            return internal_err!("a filter was pushed into the scan of {}", scan.table_name);
        }
        let columns = self.number(&scan.projected_schema);
        let read = scan.projection.clone().unwrap_or_else(|| (0..columns.len()).collect());
        let columns_at = columns.iter().copied().zip(read.into_iter().map(|at| positions[at])).collect();
        if let Some(view) = &state.table.view {
            return Ok(Relation { tree: self.view(view, &state.table.columns, columns_at)?, columns });
        }
        let state = self.tables.and_then(|tables| tables.get(&state.table.name)).unwrap_or(state);
        Ok(Relation { tree: Node::new(Op::Scan(Scan::whole(state.clone(), columns_at)), vec![]), columns })
    }

    /// The view's query, giving each of `wanted` the value of the output at its position.
    fn view(
        &mut self,
        view: &View,
        listed: &[berth_types::Column],
        wanted: Vec<(Col, usize)>,
    ) -> Result<Tree> {
        let Some(tables) = self.tables else {
            return not_impl_err!("a materialized view in a fragmented plan");
        };
        let imported = berth_binder::stored::with_plan(view, listed, tables, |bound| {
            Ok(import_with(&bound, self.columns, self.other_leaf, Some(tables), self.numbers_items))
        });
        let Relation { tree, columns } =
            imported.map_err(|error| DataFusionError::External(error.into()))??;
        let value = |&(column, position): &(Col, usize)| {
            let (mut value, kind) = (columns[position].expr(), self.columns.kind(column));
            if let Some(textual) = listed[position].textual {
                let limited = listed[position].modifier.is_none().then_some(textual);
                value = self.columns.cast(value, &textual.arrow());
                value = berth_sql::functions::as_stored_text(value, &textual.arrow(), limited);
            }
            (column, self.columns.cast(value, kind))
        };
        let tree = Node::compute(tree.unsorted(), wanted.iter().map(value).collect());
        Ok(tree.keep(&wanted.iter().map(|(column, _)| *column).collect()))
    }

    /// Conditions without subqueries or draws go first, so that they stay next to the scan that they prune.
    fn filter(&mut self, conditions: Vec<&Expr>, scope: &mut Scope) -> Result<()> {
        let (late, early): (Vec<_>, Vec<_>) =
            conditions.into_iter().partition(|c| has_call(c) || c.is_volatile());
        let early = early.into_iter().map(|condition| self.expr(condition, scope)).collect::<Result<_>>()?;
        scope.tree = prune::filter(scope.tree.clone(), early, self.columns);
        let is_copied = late.iter().filter(|condition| condition.is_volatile()).count() > 1;
        late.into_iter().try_for_each(|condition| self.filter_by_subquery(condition, is_copied, scope))
    }

    fn aggregate(&mut self, plan: &logical::Aggregate) -> Result<Relation> {
        let mut scope = self.scope(&plan.input)?;
        // A subquery among its arguments is joined to the rows.
        if plan.aggr_expr.iter().chain(&plan.group_expr).any(has_call) {
            scope.tree = self.numbered_if_set(scope.tree);
        }
        let order = scope.tree.order();
        let is_by_serials = !order.is_empty() && order.iter().all(|key| self.serials.contains(&key.column));
        scope.tree = scope.tree.unsorted();
        let exprs = grouping_set_to_exprlist(&plan.group_expr)?;
        let mut aggregate = Aggregate::new(vec![], vec![]);
        let mut columns = Vec::new();
        if let [Expr::GroupingSet(sets)] = plan.group_expr.as_slice() {
            // A set may leave a column NULL, so above here it is not the input's column any more.
            for expr in &exprs {
                let value = self.expr(expr, &mut scope)?;
                aggregate.groups.push(self.columns.add_for(&value)?);
                scope.pending.push((aggregate.groups[aggregate.groups.len() - 1], value));
            }
            let id = self.columns.add("grouping", plan.schema.field(exprs.len()).data_type());
            aggregate.sets = Some(GroupingSets { nulled: nulled_in_each_set(sets, &exprs), id });
            columns = aggregate.keys();
        } else {
            for expr in exprs {
                let column = self.column(expr, &mut scope)?;
                columns.push(column);
                if !aggregate.groups.contains(&column) {
                    aggregate.groups.push(column);
                }
            }
        }
        let mut in_order = Vec::new();
        for call in &plan.aggr_expr {
            let mut call = self.expr(call, &mut scope)?;
            let column = self.columns.add_for(&call)?;
            columns.push(column);
            if let (true, Expr::AggregateFunction(call)) = (takes_rows_in_order(&call), &mut call) {
                if is_by_serials
                    && let Some((list, value)) = serials::with_serials(call, &order, self.columns)?
                {
                    aggregate.calls.push(list);
                    in_order.push((column, self.columns.cast(value, self.columns.kind(column))));
                    continue;
                }
                call.params.order_by = order.iter().map(SortKey::expr).collect();
            }
            aggregate.calls.push((column, call));
        }
        let groups = Node::new(Op::Aggregate(aggregate), vec![scope.finish()]);
        let tree = match in_order.is_empty() {
            true => groups,
            false => Node::compute(groups, in_order).keep(&columns.iter().copied().collect()),
        };
        Ok(Relation { tree, columns })
    }

    fn window(&mut self, plan: &logical::Window) -> Result<Relation> {
        let mut scope = self.scope(&plan.input)?;
        let mut columns = scope.columns.clone();
        let calls = Vec::from_iter(plan.window_expr.iter().map(|expr| expr.clone().unalias_nested().data));
        let mixes =
            |call: &Expr| matches!(call, Expr::WindowFunction(it) if !it.params.partition_by.is_empty());
        if calls.iter().any(|call| mixes(call) || has_call(call)) {
            scope.tree = self.numbered_if_set(scope.tree);
        }
        let (mut windows, input_order) = (Vec::<Window>::new(), scope.tree.order());
        let mut serials;
        (scope.tree, serials) = self.apart_from_serials(scope.tree);
        let is_by_serials = !serials.is_empty();
        for expr in &calls {
            let Expr::WindowFunction(mut call) = expr.clone() else {
                return internal_err!("{expr} is no window function");
            };
            let partition = std::mem::take(&mut call.params.partition_by);
            let partition = partition.iter().map(|expr| self.column(expr, &mut scope));
            let partition = partition.collect::<Result<Vec<_>>>()?;
            if !call.params.order_by.is_empty() {
                serials.clear();
            }
            let order = match takes_rows_in_order(expr) {
                true if is_by_serials && !serials::shows_order(expr) => Vec::new(),
                true => input_order.clone(),
                false => self.order(&std::mem::take(&mut call.params.order_by), &mut scope)?,
            };
            let call = self.expr(&Expr::WindowFunction(call), &mut scope)?;
            let column = self.columns.add_for(&call)?;
            columns.push(column);
            match windows.iter_mut().find(|other| other.partition == partition && other.order == order) {
                Some(window) => window.calls.push((column, call)),
                None => windows.push(Window { partition, order, calls: vec![(column, call)] }),
            }
        }
        let stack = |input, window| Node::new(Op::Window(window), vec![input]);
        Ok(Relation {
            tree: items::sorted(windows.into_iter().fold(scope.finish(), stack), serials),
            columns,
        })
    }

    fn limit(&mut self, limit: &logical::Limit) -> Result<Relation> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return not_impl_err!("a LIMIT or OFFSET that is not a constant");
        };
        let Relation { tree, columns } = self.relation(&limit.input)?;
        Ok(Relation { tree: Node::new(Op::Limit { skip, fetch, early: false }, vec![tree]), columns })
    }

    fn opaque(&mut self, plan: &LogicalPlan) -> Result<Relation> {
        if !plan.get_parameter_names()?.is_empty() {
            return not_impl_err!("VALUES that refer to an outer query");
        }
        let columns = self.number(plan.schema());
        let op = Op::Opaque { plan: self.without_draws(plan.clone())?, columns: columns.clone() };
        Ok(Relation { tree: Node::new(op, Vec::new()), columns })
    }

    fn recursive(&mut self, plan: &LogicalPlan) -> Result<Relation> {
        let columns = self.number(plan.schema());
        let terms =
            plan.inputs().into_iter().map(|term| self.renamed(term, &columns)).collect::<Result<_>>()?;
        Ok(Relation {
            tree: Node::new(Op::Opaque { plan: plan.clone(), columns: columns.clone() }, terms),
            columns,
        })
    }
}

/// Whether the optimiser has kept it out of a materialized query, on some of whose dropped rows it may fail.
fn must_stay_above(filter: &logical::Filter) -> Result<bool> {
    let mut input = filter.input.as_ref();
    while let LogicalPlan::Projection(list) = input {
        input = &list.input;
    }
    let may_fail = |part: &Expr| Ok(Failure::in_place(part, filter.input.schema()) != Failure::Never);
    Ok(berth_sql::fence::is_materialized(input) && filter.predicate.exists(may_fail)?)
}

/// Whether a subquery in `condition` uses a column of `side`.
fn refers_to(condition: &Expr, side: &DFSchema) -> Result<bool> {
    let is_call = |part: &Expr| SubqueryCall::of(part).is_some();
    condition
        .exists(|part| Ok(is_call(part) && part.column_refs().iter().any(|column| side.has_column(column))))
}
