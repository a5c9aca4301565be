//! Subqueries in expressions. `berth_sql::rewrite` and the planner make joins of them.

use std::sync::Arc;

use arrow::datatypes::DataType;
use berth_sql::once::{self, value_may_differ};
use berth_sql::rewrite::membership::by_one_aggregate;
use berth_sql::rules::compares;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::{
    self as logical, BinaryExpr, LogicalPlan, Operator, Projection, Subquery, Volatility, lit,
};

use super::arrays::empty_array;
use super::{Lowerer, filtered, output, truth};
use crate::functions::{Lowering, Value};
use crate::tree::{Body, Expr, Kind, Quantifier, Query, Select, SubqueryKind};
use crate::types::Type;

impl<'a> Lowerer<'a> {
    pub(super) fn subquery(&mut self, kind: &'a SubqueryKind, query: &'a Query, of: Type) -> Result<Value> {
        // Outside its subquery, a value would be taken for a key that some grouping set lacks.
        let has_sets = self.innermost().keys.iter().any(|key| key.bit.is_some());
        match kind {
            SubqueryKind::Scalar if !has_sets && let Some(value) = only_value(query) => self.expr(value),
            SubqueryKind::Scalar => Ok(scalar(self.correlated(query)?, of)),
            SubqueryKind::Exists => Ok(truth(exists(self.correlated(query)?, false))),
            SubqueryKind::Array => {
                let rows = self.correlated(query)?;
                let item = output(&rows, 0, query.columns[0].of);
                let form = DataType::new_list(item.form.clone(), true);
                let all =
                    berth_sql::session::SESSION.aggregate_functions()["array_agg"].call(vec![item.expr]);
                let all = logical::Aggregate::try_new(Arc::new(rows), Vec::new(), vec![all])?;
                let both = vec![scalar(LogicalPlan::Aggregate(all), of), empty_array(of, &form)?];
                Value::kernel("coalesce", both, of)
            }
            SubqueryKind::Quantified(quantifier, test) => {
                self.quantified(*quantifier, test, query, None).map(truth)
            }
        }
    }

    fn correlated(&mut self, query: &'a Query) -> Result<LogicalPlan> {
        self.apart(self.level + 1, |this| this.query(query))
    }

    /// If an outcome is `wanted`, it gives a condition that holds where the test has that outcome.
    pub(super) fn quantified(
        &mut self,
        quantifier: Quantifier,
        test: &'a Expr,
        query: &'a Query,
        wanted: Option<bool>,
    ) -> Result<logical::Expr> {
        let members = self.apart(self.level + 1, |this| {
            let rows = this.query(query)?;
            this.aliased(rows, "members")
        })?;
        // The test is lowered outside the subquery, since it may have the outer query's aggregates and keys.
        self.hold(&query.columns, &members);
        let test = self.expr(test)?.expr;
        self.over_rows(quantifier, test, members, wanted)
    }

    /// `test` has plain references to the columns of `members`, and to those of the innermost query.
    pub(super) fn over_rows(
        &mut self,
        quantifier: Quantifier,
        test: logical::Expr,
        members: LogicalPlan,
        wanted: Option<bool>,
    ) -> Result<logical::Expr> {
        let (schema, is_any) = (members.schema().clone(), quantifier == Quantifier::Any);
        let reads_member =
            |part: &logical::Expr| part.column_refs().iter().any(|column| schema.has_column(column));
        let reads_outside = |part: &logical::Expr| {
            part.contains_outer() || part.column_refs().iter().any(|column| !schema.has_column(column))
        };
        if let logical::Expr::BinaryExpr(BinaryExpr { left, op, right }) = &test
            && compares(*op)
            && (!reads_member(left) && reads_member(right) && !reads_outside(right))
        {
            let member = match right.as_ref().clone() {
                column @ logical::Expr::Column(_) => column,
                other => other.alias(self.new_name("member")),
            };
            let rows =
                subquery(LogicalPlan::Projection(Projection::try_new(vec![member], Arc::new(members))?));
            let quantifier = if is_any { SetQuantifier::Any } else { SetQuantifier::All };
            let test = match (op, is_any) {
                (Operator::Eq, true) | (Operator::NotEq, false) => {
                    logical::Expr::InSubquery(InSubquery::new(left.clone(), rows, !is_any))
                }
                _ => logical::Expr::SetComparison(SetComparison::new(left.clone(), rows, *op, quantifier)),
            };
            return Ok(if wanted == Some(false) { logical::Expr::Not(Box::new(test)) } else { test });
        }
        let test = test.transform_down(|part| match reads_member(&part) {
            true => Ok(Transformed::no(part)),
            false if value_may_differ(&part)? => {
                Ok(Transformed::new(once::moved_in(part), true, TreeNodeRecursion::Jump))
            }
            false => Ok(Transformed::new(part, false, TreeNodeRecursion::Jump)),
        });
        let test = self.innermost().seen_from_inside(test.data()?, &schema)?;
        let (looked_for, is_absent) = match (wanted, is_any) {
            (None, _) => return by_one_aggregate(members, test, is_any),
            (Some(true), true) => (test, false),
            (Some(false), true) => (test.is_not_false(), true),
            (Some(true), false) => (test.is_not_true(), true),
            (Some(false), false) => (test.is_false(), false),
        };
        let found = Projection::try_new(vec![lit(true)], Arc::new(filtered(members, Some(looked_for))?))?;
        Ok(exists(LogicalPlan::Projection(found), is_absent))
    }
}

/// That of `(SELECT value)`, if it may as well stand in the subquery's place. A constant there lets scans skip.
fn only_value(query: &Query) -> Option<&Expr> {
    let Body::Select(select) = &query.body else { return None };
    let Select { from: None, filter: None, grouping: None, having: None, qualify: None, values, .. } =
        &**select
    else {
        return None;
    };
    let needs_query = |part: &Expr| match &part.kind {
        Kind::Call(function, _) => {
            function.volatility == Volatility::Volatile || matches!(function.lowering, Lowering::Set(_))
        }
        kind => matches!(kind, Kind::Window(_)),
    };
    let is_bare =
        query.with.is_empty() && query.order.is_empty() && query.limit.is_none() && query.offset.is_none();
    values.first().filter(|value| is_bare && !value.any(&needs_query))
}

pub(super) fn subquery(plan: LogicalPlan) -> Subquery {
    Subquery {
        outer_ref_columns: plan.all_out_ref_exprs(),
        subquery: Arc::new(plan),
        spans: Default::default(),
    }
}

fn scalar(plan: LogicalPlan, of: Type) -> Value {
    let form = plan.schema().field(0).data_type().clone();
    Value { expr: logical::Expr::ScalarSubquery(subquery(plan)), of, form }
}

fn exists(plan: LogicalPlan, is_negated: bool) -> logical::Expr {
    logical::Expr::Exists(Exists::new(subquery(plan), is_negated))
}
