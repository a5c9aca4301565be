//! GROUP BY, its grouping sets, and `GROUPING()`.

use std::sync::Arc;

use arrow::datatypes::DataType;
use berth_sql::session::SESSION;
use datafusion::common::{Column, Result, internal_datafusion_err, not_impl_err};
use datafusion::logical_expr::{
    self as logical, GroupingSet, LogicalPlan, LogicalPlanBuilder, Operator, Volatility, binary_expr, cast,
    ident, lit, when,
};

use super::{Key, Lowerer, Made, Stage};
use crate::functions::{self, Lowering, Value};
use crate::tree::{Expr, Grouping, Kind};
use crate::types::Type;

/// A set's id has a bit for each.
const SET_KEYS_MAX: usize = 64;

impl<'a> Lowerer<'a> {
    /// From here on, the innermost query's expressions are of groups. Gives the rows that are grouped.
    pub(super) fn begin_groups(&mut self, grouping: &'a Grouping, plan: LogicalPlan) -> Result<LogicalPlan> {
        let sets = sets_of(grouping);
        // DataFusion numbers the keys as the sets bring them up.
        let mut in_order = Vec::new();
        for at in sets.into_iter().flatten().flatten() {
            if !in_order.contains(at) {
                in_order.push(*at);
            }
        }
        if in_order.len() > SET_KEYS_MAX {
            return not_impl_err!("grouping sets with more than {SET_KEYS_MAX} keys");
        }
        for (at, written) in grouping.keys.iter().enumerate() {
            let own = self.expr(written)?;
            let key = functions::key(own.clone())?;
            let (column, expr) = match key.expr {
                logical::Expr::Column(column)
                    if self
                        .innermost()
                        .made
                        .iter()
                        .all(|it| it.stage != Stage::Key || it.column != column) =>
                {
                    (column.clone(), column.into())
                }
                other => {
                    let name = self.new_name("key");
                    (Column::new_unqualified(&name), other.alias(name))
                }
            };
            self.innermost().made.push(Made { column: column.clone(), expr, stage: Stage::Key });
            let mut value = Value { expr: column.into(), ..key };
            if functions::has_key(&own) {
                let mut shown = self.with_aggregates_made(functions::one_of_group(own)?)?;
                if sets.is_some() {
                    shown.expr = when(value.expr.is_not_null(), shown.expr).end()?;
                }
                value = shown;
            }
            let bit = in_order.iter().rev().position(|own| *own == at);
            self.innermost().keys.push(Key { written, value, is_constant: is_constant(written), bit });
        }
        let (plan, _) = self.with_sets(plan, false)?;
        let open = self.innermost();
        (open.is_grouped, open.input) = (true, plan.schema().clone());
        Ok(plan)
    }

    /// When all the aggregates are known.
    pub(super) fn grouped(&mut self, grouping: &Grouping, plan: LogicalPlan) -> Result<LogicalPlan> {
        let (mut keys, mut calls) = (self.take_made(Stage::Key), self.take_made(Stage::Aggregate));
        if keys.is_empty() && calls.is_empty() {
            calls.push(SESSION.aggregate_functions()["count"].call(vec![lit(1i64)]));
        }
        if let Some(sets) = sets_of(grouping) {
            let set = |positions: &Vec<usize>| {
                let once = positions.iter().enumerate().filter(|(at, key)| !positions[..*at].contains(key));
                once.map(|(_, key)| keys[*key].clone()).collect()
            };
            keys =
                vec![logical::Expr::GroupingSet(GroupingSet::GroupingSets(sets.iter().map(set).collect()))];
        }
        let plan = LogicalPlan::Aggregate(logical::Aggregate::try_new(Arc::new(plan), keys, calls)?);
        match &grouping.sets {
            // Each empty set has the one row.
            Some(sets) if grouping.keys.is_empty() && sets.len() > 1 => {
                let copies = LogicalPlanBuilder::values(vec![vec![lit(true)]; sets.len()])?.build()?;
                LogicalPlanBuilder::from(plan).cross_join(self.aliased(copies, "sets")?)?.build()
            }
            _ => Ok(plan),
        }
    }

    /// A whole output that is a constant key is NULL in the sets that lack it. Inside an expression it is a constant.
    pub(super) fn output_value(&mut self, value: &'a Expr) -> Result<Value> {
        match self
            .innermost()
            .keys
            .iter()
            .find(|key| key.is_constant && key.bit.is_some() && key.written == value)
        {
            Some(key) => Ok(key.value.clone()),
            None => self.expr(value),
        }
    }

    pub(super) fn grouping(&mut self, arguments: &[Expr]) -> Result<Value> {
        let mut bits = Vec::new();
        for (place, argument) in arguments.iter().rev().enumerate() {
            let key = self.innermost().keys.iter().find(|key| key.written == argument);
            let key = key.ok_or_else(|| internal_datafusion_err!("GROUPING of what is no key"))?;
            let Some(bit) = key.bit else { continue };
            let id = cast(ident(logical::Aggregate::INTERNAL_GROUPING_ID), DataType::UInt64);
            let own = binary_expr(id, Operator::BitwiseAnd, lit(1u64 << bit));
            bits.push(match bit.checked_sub(place) {
                Some(0) => own,
                Some(down) => own >> lit(down as u64),
                None => own << lit((place - bit) as u64),
            });
        }
        let all = bits.into_iter().reduce(|all, bit| all | bit);
        Ok(Value::new(all.map_or(lit(0i32), |all| cast(all, DataType::Int32)), Type::INT4))
    }
}

/// `None` where a plain GROUP BY does the same.
fn sets_of(grouping: &Grouping) -> Option<&Vec<Vec<usize>>> {
    grouping.sets.as_ref().filter(|sets| sets.len() > 1 && !grouping.keys.is_empty())
}

fn is_constant(key: &Expr) -> bool {
    !key.any(&|part| match &part.kind {
        Kind::Call(function, _) => {
            function.volatility == Volatility::Volatile || matches!(function.lowering, Lowering::Set(_))
        }
        kind => matches!(kind, Kind::Column(_) | Kind::Subquery(..)),
    })
}
