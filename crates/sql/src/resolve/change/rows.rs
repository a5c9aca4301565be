//! A query that is built from the inside out, with its names already resolved.

use std::collections::HashMap;
use std::mem::take;

use datafusion::sql::sqlparser::ast::{
    CaseWhen, Expr, Function, Ident, Join, JoinConstraint, JoinOperator, OrderBy, OrderByExpr, OrderByKind,
    Query, SelectItem, SetExpr, TableAlias, TableFactor, TableWithJoins, WindowSpec, WindowType,
    helpers::attached_token::AttachedToken,
};

use crate::ast::{function, query};
use crate::resolve::scope::{Scope, column_name, exact, suffixed};

/// Gives out names that no other field or relation of the statement has.
#[derive(Default)]
pub struct Fields(usize);

/// Names a value that stays at hand however often its [`Rows`] are nested.
#[derive(Clone, PartialEq, Eq)]
pub struct Slot(Ident);

/// The FROM and WHERE clauses of a SELECT, and the values that it is to compute.
#[derive(Default)]
pub struct Rows {
    from: Vec<TableWithJoins>,
    pub filter: Option<Expr>,
    /// What the client's names mean.
    pub scope: Scope,
    values: Vec<(Slot, Expr)>,
}

impl Fields {
    pub fn named(&mut self, name: &str) -> Slot {
        /// Above those that the resolver gives, which count a query's columns or relations.
        const FIRST: usize = 1_000_000;
        self.0 += 1;
        Slot(exact(suffixed(name, FIRST + self.0)))
    }
}

impl Slot {
    pub fn name(&self) -> &str {
        column_name(&self.0.value)
    }

    pub fn into_name(self) -> Ident {
        self.0
    }

    pub fn naming(self, expr: Expr) -> SelectItem {
        SelectItem::ExprWithAlias { expr, alias: self.0 }
    }
}

impl Rows {
    pub fn new(from: Vec<TableWithJoins>, scope: Scope) -> Rows {
        Rows { from, scope, ..Rows::default() }
    }

    /// The value is computed wherever it is used, until the next [`Rows::nest`].
    pub fn add(&mut self, slot: Slot, value: Expr) -> Slot {
        self.values.push((slot.clone(), value));
        slot
    }

    pub fn value(&self, slot: &Slot) -> Expr {
        self.values.iter().find(|(own, _)| own == slot).expect("the slot was added to these rows").1.clone()
    }

    pub fn values(&self, slots: &[Slot]) -> Vec<Expr> {
        slots.iter().map(|slot| self.value(slot)).collect()
    }

    /// Makes a subquery of all so far, so that each value is computed once, and after the filter.
    pub fn nest(&mut self, fields: &mut Fields) {
        let relation = fields.named("rows").0;
        let outside = |slot: &Slot| Expr::CompoundIdentifier(vec![relation.clone(), slot.0.clone()]);
        let mut outputs = self.values.clone();
        let mut slots: HashMap<Expr, Slot> =
            outputs.iter().map(|(slot, value)| (value.clone(), slot.clone())).collect();
        let Scope { relations, columns, .. } = &mut self.scope;
        for column in relations.iter_mut().flat_map(|relation| &mut relation.columns).chain(columns) {
            let slot = slots.entry(column.value.clone()).or_insert_with(|| {
                outputs.push((fields.named(&column.name), column.value.clone()));
                outputs[outputs.len() - 1].0.clone()
            });
            column.value = outside(slot);
        }
        self.values.iter_mut().for_each(|(slot, value)| *value = outside(slot));
        let subquery = self.select(outputs);
        self.from = vec![derived(subquery, Some(relation))];
    }

    /// Takes the FROM and WHERE clauses.
    pub fn select(&mut self, outputs: Vec<(Slot, Expr)>) -> Box<Query> {
        let mut query = query("SELECT 1");
        let SetExpr::Select(select) = query.body.as_mut() else { unreachable!("it is a SELECT") };
        select.projection = outputs.into_iter().map(|(slot, value)| slot.naming(value)).collect();
        (select.from, select.selection) = (take(&mut self.from), self.filter.take());
        query
    }

    /// Puts `other` after these in the FROM clause. Neither may have a filter.
    pub fn extend(&mut self, other: Rows) -> berth_types::Result<()> {
        assert!(self.filter.is_none() && other.filter.is_none(), "a filter is nested before a join");
        self.from.extend(other.from);
        self.values.extend(other.values);
        self.scope.extend(other.scope)
    }

    /// Puts beside each row those of a subquery that may refer to it.
    pub fn join_lateral(&mut self, subquery: Box<Query>, name: Ident) {
        let relation =
            TableFactor::Derived { lateral: true, subquery, alias: Some(alias(name)), sample: None };
        self.from.push(TableWithJoins { relation, joins: Vec::new() });
    }

    /// Joins the two items of the FROM clause. Every row of the second is kept if `is_outer`.
    pub fn join_on(&mut self, condition: Expr, is_outer: bool) {
        let [first, mut second] = take(&mut self.from).try_into().expect("there are two items");
        let on = JoinConstraint::On(condition);
        let join_operator = if is_outer { JoinOperator::LeftOuter(on) } else { JoinOperator::Inner(on) };
        second.joins.push(Join { relation: first.relation, global: false, join_operator });
        self.from = vec![second];
    }
}

pub fn alias(name: Ident) -> TableAlias {
    TableAlias { explicit: true, name, columns: Vec::new(), at: None }
}

pub fn derived(subquery: Box<Query>, name: Option<Ident>) -> TableWithJoins {
    let relation = TableFactor::Derived { lateral: false, subquery, alias: name.map(alias), sample: None };
    TableWithJoins { relation, joins: Vec::new() }
}

fn ascending(expr: Expr) -> OrderByExpr {
    OrderByExpr { expr, options: Default::default(), with_fill: None }
}

pub fn order_by(key: Expr) -> OrderBy {
    OrderBy { kind: OrderByKind::Expressions(vec![ascending(key)]), interpolate: None }
}

/// `row_number() OVER (PARTITION BY ... ORDER BY ...)`, which needs no more memory for many rows than for few.
pub fn row_number(partition_by: Vec<Expr>, order_by: Option<Expr>) -> Expr {
    let order_by = order_by.into_iter().map(ascending).collect();
    let window = WindowSpec { window_name: None, partition_by, order_by, window_frame: None };
    Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), ..function("row_number", []) })
}

/// `CASE WHEN ... THEN ... ELSE otherwise END`.
pub fn case(arms: Vec<(Expr, Expr)>, otherwise: Expr) -> Expr {
    if arms.is_empty() {
        return otherwise;
    }
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: arms.into_iter().map(|(condition, result)| CaseWhen { condition, result }).collect(),
        else_result: Some(Box::new(otherwise)),
    }
}
