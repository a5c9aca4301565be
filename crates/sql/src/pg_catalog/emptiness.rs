//! Finds the parts of a catalog query that can have no rows. Clients ask about indexes, constraints and
//! policies in SQL that DataFusion cannot plan, and it need not: those tables are always empty.

use std::ops::ControlFlow;

use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, JoinOperator, ObjectName, Query, Select, SetExpr, SetOperator, TableFactor,
    TableWithJoins, Value, Visitor,
};

use super::Contents;
use crate::ast::folded;
use crate::walk::Walk;

pub fn last_name(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(folded).unwrap_or_default()
}

pub struct Emptiness<'a> {
    pub state: &'a SessionState,
    pub contents: Contents,
}

impl Emptiness<'_> {
    pub fn of_query(&self, query: &Query) -> bool {
        self.of_body(&query.body)
    }

    fn of_body(&self, body: &SetExpr) -> bool {
        match body {
            SetExpr::Select(select) => self.of_select(select),
            SetExpr::Query(query) => self.of_query(query),
            SetExpr::SetOperation { op: SetOperator::Union, left, right, .. } => {
                self.of_body(left) && self.of_body(right)
            }
            _ => false,
        }
    }

    pub fn of_select(&self, select: &Select) -> bool {
        let never =
            matches!(&select.selection, Some(Expr::Value(value)) if value.value == Value::Boolean(false));
        (never || select.from.iter().any(|joined| self.of_join(joined))) && !self.is_one_group(select)
    }

    /// An aggregate without keys gives a row even for no input.
    pub fn is_one_group(&self, select: &Select) -> bool {
        let is_plain = |key: &Expr| {
            !matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_) | Expr::Tuple(_))
        };
        match &select.group_by {
            GroupByExpr::Expressions(keys, _) if !keys.is_empty() => !keys.iter().all(is_plain),
            _ => select.having.is_some() || self.aggregates(select),
        }
    }

    /// Those of a subquery do not count.
    fn aggregates(&self, select: &Select) -> bool {
        select.projection.walk(&mut FindAggregate { state: self.state, subquery_depth: 0 }).is_break()
    }

    fn of_join(&self, joined: &TableWithJoins) -> bool {
        joined.joins.iter().fold(self.of_table(&joined.relation), |left, join| match join.join_operator {
            JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_) => {
                left || self.of_table(&join.relation)
            }
            JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => left,
            _ => left && self.of_table(&join.relation),
        })
    }

    fn of_table(&self, table: &TableFactor) -> bool {
        match table {
            TableFactor::Table { name, args: None, .. } => (self.contents.is_always_empty)(&last_name(name)),
            // No table or column has options of this kind, nor a list of privileges.
            TableFactor::Table { name, .. } => {
                ["pg_options_to_table", "aclexplode"].contains(&&*last_name(name))
            }
            TableFactor::Derived { subquery, .. } => self.of_query(subquery),
            TableFactor::NestedJoin { table_with_joins, .. } => self.of_join(table_with_joins),
            _ => false,
        }
    }
}

struct FindAggregate<'a> {
    state: &'a SessionState,
    subquery_depth: usize,
}

impl Visitor for FindAggregate<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.subquery_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.subquery_depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        let Expr::Function(function) = expression else { return ControlFlow::Continue(()) };
        let name = last_name(&function.name);
        let is_aggregate = self.state.aggregate_functions().contains_key(&name) || name.ends_with("_agg");
        if is_aggregate && self.subquery_depth == 0 {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }
}
