//! What a plan has that a rule could work on. Most rules copy each operator to learn that they have nothing to do.

use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, LogicalPlan};

#[derive(Debug, Clone, Copy)]
pub(super) enum Subject {
    Subquery,
    Join,
    InnerJoin,
    OuterJoin,
    JoinFilter,
    Union,
    Distinct,
    Limit,
    /// Of a filter or a join.
    Condition,
    ConstantFilter,
    /// A relation that reads no table.
    ConstantRows,
    /// Of a sort or a grouping.
    SeveralKeys,
    ComputedKey,
    DistinctCall,
    Dependency,
}

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Subjects(pub u32);

impl Subjects {
    pub fn has(self, subject: Subject) -> bool {
        self.0 >> subject as u32 & 1 == 1
    }

    pub fn add_those_of(&mut self, operator: &LogicalPlan) {
        use Subject::*;
        let mut add = |subject: Subject, is_there: bool| self.0 |= u32::from(is_there) << subject as u32;
        add(Dependency, !operator.schema().functional_dependencies().is_empty());
        match operator {
            LogicalPlan::Subquery(_) => add(Subquery, true),
            LogicalPlan::Join(join) => {
                add(Join, true);
                add(Condition, true);
                add(InnerJoin, join.join_type == JoinType::Inner);
                add(OuterJoin, join.join_type.is_outer());
                add(JoinFilter, join.filter.is_some());
            }
            LogicalPlan::Union(_) => add(Union, true),
            LogicalPlan::Distinct(_) => add(Distinct, true),
            LogicalPlan::Limit(_) => add(Limit, true),
            LogicalPlan::Filter(filter) => {
                add(Condition, true);
                add(ConstantFilter, filter.predicate.as_literal().is_some());
            }
            LogicalPlan::EmptyRelation(_) | LogicalPlan::Values(_) => add(ConstantRows, true),
            LogicalPlan::Sort(sort) => add(SeveralKeys, sort.expr.len() > 1),
            LogicalPlan::Aggregate(aggregate) => {
                let is_plain =
                    |call: &Expr| matches!(call, Expr::AggregateFunction(call) if !call.params.distinct);
                add(SeveralKeys, aggregate.group_expr.len() > 1);
                add(ComputedKey, aggregate.group_expr.iter().any(|key| !matches!(key, Expr::Column(_))));
                add(DistinctCall, !aggregate.aggr_expr.iter().all(is_plain));
            }
            _ => {}
        }
    }
}
