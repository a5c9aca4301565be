//! A query that is built from the inside out.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem::take;

use berth_types::Result;
use datafusion::common::ScalarValue;

use crate::bind::{Binder, Scope};
use crate::functions::{Function, overloads};
use crate::tree::{
    Aggregate, Body, Column, ColumnId, Expr, Frame, FromItem, JoinKind, Kind, Query, Relation, Select,
    SortKey, Source, Test, Window,
};
use crate::types::Type;

/// Names a value that stays at hand however often its [`Rows`] are nested.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Slot(ColumnId);

/// The FROM and WHERE clauses of a SELECT, and the values that it is to compute.
#[derive(Default)]
pub(super) struct Rows {
    from: Option<FromItem>,
    pub filter: Option<Expr>,
    /// What the client's names mean.
    pub scope: Scope,
    values: Vec<(Column, Expr)>,
    /// In a batch: the values that stand for the statement's parameters, and the place of their run, from 1.
    pub parameters: Vec<Slot>,
    pub run: Option<Slot>,
}

impl Rows {
    pub fn new(from: Option<FromItem>, scope: Scope) -> Rows {
        Rows { from, scope, ..Rows::default() }
    }

    /// The value is computed wherever it is used, until the next [`Rows::nest`].
    pub fn add(&mut self, binder: &mut Binder, name: &str, value: Expr) -> Slot {
        let column = binder.new_column(name, value.of);
        let slot = Slot(column.id);
        self.values.push((column, value));
        slot
    }

    /// With its name.
    pub fn output(&self, slot: Slot) -> (String, Expr) {
        let found = self.values.iter().find(|(column, _)| column.id == slot.0);
        found
            .map(|(column, value)| (column.name.clone(), value.clone()))
            .expect("the slot was added to these rows")
    }

    pub fn value(&self, slot: Slot) -> Expr {
        self.output(slot).1
    }

    pub fn values(&self, slots: &[Slot]) -> Vec<Expr> {
        slots.iter().map(|slot| self.value(*slot)).collect()
    }

    /// Makes a subquery of all so far, so that each value is computed once, and after the filter.
    pub fn nest(&mut self, binder: &mut Binder) {
        let parameters = self.values(&self.parameters);
        let (mut outputs, mut outside, mut passed_on) =
            (Vec::new(), Vec::new(), HashMap::<ColumnId, Expr>::new());
        let mut pass_on = |name: &str, value: &mut Expr| {
            let id = if let Kind::Column(id) = value.kind { Some(id) } else { None };
            if let Some(known) = id.and_then(|id| passed_on.get(&id)) {
                return value.clone_from(known);
            }
            let column = binder.new_column(name, value.of);
            outputs.push((name.to_owned(), std::mem::replace(value, column.value())));
            passed_on.extend(id.map(|id| (id, column.value())));
            outside.push(column);
        };
        self.values.iter_mut().for_each(|(column, value)| pass_on(&column.name, value));
        self.scope.columns.iter_mut().for_each(|(name, value)| pass_on(name, value));
        for relation in &mut self.scope.relations {
            relation.columns.iter_mut().for_each(|(name, value)| pass_on(name, value));
            relation.never_null.iter_mut().for_each(|value| pass_on("present", value));
        }
        self.from = Some(derived(self.select_with(binder, outputs, &parameters), "rows", outside, false));
    }

    /// Takes the FROM and WHERE clauses.
    pub fn select(&mut self, binder: &mut Binder, outputs: Vec<(String, Expr)>) -> Query {
        self.select_with(binder, outputs, &self.values(&self.parameters))
    }

    fn select_with(
        &mut self,
        binder: &mut Binder,
        mut outputs: Vec<(String, Expr)>,
        parameters: &[Expr],
    ) -> Query {
        let exprs = outputs.iter_mut().map(|(_, value)| value).chain(&mut self.filter);
        for expr in exprs.filter(|_| !parameters.is_empty()) {
            expr.each_part_mut(&mut |part| {
                if let Kind::Parameter(at) = part.kind {
                    part.clone_from(&parameters[at]);
                }
            });
        }
        let columns = outputs.iter().map(|(name, value)| binder.new_column(name, value.of)).collect();
        let values = outputs.into_iter().map(|(_, value)| value).collect();
        let select = Select { filter: self.filter.take(), ..Select::of(values, self.from.take()) };
        Query::of(Body::Select(Box::new(select)), columns)
    }

    /// Brings `other` into sight after these, and gives its FROM clause to be joined. Neither may have a filter.
    pub fn extend(&mut self, other: Rows) -> Result<Option<FromItem>> {
        assert!(self.filter.is_none() && other.filter.is_none(), "a filter is nested before a join");
        self.values.extend(other.values);
        self.parameters.extend(other.parameters);
        self.run = self.run.or(other.run);
        self.scope.extend(other.scope).map(|()| other.from)
    }

    /// Puts beside each row all those of `other`.
    pub fn cross_join(&mut self, other: FromItem) {
        self.from = Some(match take(&mut self.from) {
            Some(own) => own.join(JoinKind::Inner, other, None),
            None => other,
        });
    }

    /// A relation with the values that `subquery` reads of a row, or with no row unless that one is `shown`. The subquery
    /// is made to read it instead, and so runs for no other.
    pub fn only_if(&self, binder: &mut Binder, shown: &Expr, subquery: &mut Query) -> Option<FromItem> {
        let named = self.scope.relations.iter().flat_map(|it| &it.columns).chain(&self.scope.columns);
        let own: HashSet<ColumnId> = named.filter_map(|(_, value)| value.column()).collect();
        let mut copies = BTreeMap::new();
        subquery.each_expr_mut(&mut |part| {
            if let Some(id) = part.column().filter(|id| own.contains(id)) {
                let copy = || (binder.new_column("shown", part.of), part.clone());
                *part = copies.entry(id).or_insert_with(copy).0.value();
            }
        });
        let output = |(copy, value): (Column, Expr)| ((copy.name.clone(), value), copy);
        let (outputs, columns): (Vec<_>, Vec<_>) = copies.into_values().map(output).unzip();
        let mut row = Rows { filter: Some(shown.clone()), ..Rows::default() };
        (!columns.is_empty()).then(|| derived(row.select(binder, outputs), "shown", columns, false))
    }

    /// Every row of `source` is kept if `is_outer`.
    pub fn join_to(&mut self, source: Option<FromItem>, condition: Expr, is_outer: bool) {
        let (source, own) = source.zip(take(&mut self.from)).expect("both sides have a FROM clause");
        let kind = if is_outer { JoinKind::Left } else { JoinKind::Inner };
        self.from = Some(source.join(kind, own, Some(condition)));
    }
}

/// `columns` are those of this use of it.
pub(super) fn derived(query: Query, alias: &str, columns: Vec<Column>, is_lateral: bool) -> FromItem {
    FromItem::of(Relation {
        source: Source::Query(Box::new(query)),
        alias: alias.to_owned(),
        columns,
        is_lateral,
        is_opaque: false,
        sample: None,
    })
}

pub(super) fn ascending(value: Expr) -> SortKey {
    SortKey { value, is_descending: false, nulls_first: false }
}

pub(super) fn over_rows(function: &'static Function, arguments: Vec<Expr>) -> Aggregate {
    Aggregate { function, arguments, is_distinct: false, filter: None, order: Vec::new() }
}

/// The overload that takes no arguments.
pub(super) fn bare(name: &str) -> &'static Function {
    overloads(name).iter().find(|function| function.arguments.is_empty()).expect("the table has it")
}

/// `row_number() OVER (PARTITION BY ... ORDER BY ...)`, which needs no more memory for many rows than for few.
pub(super) fn row_number(partition: Vec<Expr>, order: Option<Expr>) -> Expr {
    let (call, order) =
        (over_rows(bare("row_number"), Vec::new()), order.into_iter().map(ascending).collect());
    let window = Window { call, ignores_nulls: false, partition, order, frame: Frame::DEFAULT };
    Expr { kind: Kind::Window(Box::new(window)), of: Type::INT8 }
}

/// `CASE WHEN ... THEN ... ELSE otherwise END`, of values that have one type.
pub(super) fn case(arms: Vec<(Expr, Expr)>, otherwise: Expr) -> Expr {
    if arms.is_empty() {
        return otherwise;
    }
    Expr { of: otherwise.of, kind: Kind::Case { operand: None, arms, otherwise: Box::new(otherwise) } }
}

pub(super) fn is(value: Expr, test: Test) -> Expr {
    Expr { kind: Kind::Is(Box::new(value), test), of: Type::BOOL }
}

pub(super) fn all(mut terms: Vec<Expr>) -> Expr {
    if terms.len() == 1 { terms.remove(0) } else { Expr { kind: Kind::And(terms), of: Type::BOOL } }
}

pub(super) fn constant(value: impl Into<ScalarValue>, of: Type) -> Expr {
    Expr { kind: Kind::Constant(value.into()), of }
}

pub(super) fn whole(number: i64) -> Expr {
    constant(number, Type::INT8)
}
