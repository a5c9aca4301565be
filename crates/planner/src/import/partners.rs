//! Keeps a subquery in an outer join's ON from failing for a row that joins nothing.
//!
//! Such a subquery is joined to its side before the join, and so runs for all that side's rows. If it may fail, those rows
//! are first marked by whether the keys and the conditions before it leave them a partner, and it is guarded by that mark.

use arrow::datatypes::{DataType, Field};
use berth_sql::rewrite::{Draw, SubqueryCall, guarded_by, needs_guard};
use berth_sql::suffix::NAME_SUFFIX;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinType, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{self as logical, Expr, Operator, ident};

use super::domain::is_large;
use super::{Importer, Scope, refers_to};
use crate::tree::{Join, Tree};

/// The marks of a join's two sides. In the scope of its condition they follow the sides' columns.
pub fn marks() -> Result<DFSchema> {
    let mark = |side| Field::new(format!("has partner{NAME_SUFFIX}{side}"), DataType::Boolean, true);
    DFSchema::from_unqualified_fields(Vec::from(["left", "right"].map(mark)).into(), Default::default())
}

/// What says which rows of a join have a partner.
pub struct Partners {
    /// Without the subqueries of its condition.
    pub sides: [Tree; 2],
    /// Its keys, and those of its conditions so far that have no subquery and cannot fail.
    pub conditions: Vec<Expr>,
}

/// Whether marks cost little beside `join` itself.
pub fn are_cheap(join: &logical::Join) -> Result<bool> {
    /// With their copies in each other's guards, which each further guard multiplies.
    const SUBQUERIES_MAX: usize = 4;
    let Some(filter) = &join.filter else { return Ok(false) };
    let mut count = 0;
    let has_many = filter.exists(|part| {
        count += usize::from(SubqueryCall::of(part).is_some());
        Ok(count > SUBQUERIES_MAX)
    })?;
    // The join would go by a key that the mark may lack.
    let may_be_key = |condition: &Expr| matches!(condition, Expr::BinaryExpr(it) if matches!(it.op, Operator::Eq | Operator::IsNotDistinctFrom));
    Ok(!has_many && (!join.on.is_empty() || !split_conjunction(filter).into_iter().any(may_be_key)))
}

impl Importer<'_> {
    /// `condition` with its subqueries guarded.
    pub(super) fn for_partners(
        &mut self,
        (condition, partners): (&Expr, &Partners),
        kind: JoinType,
        pairs: &Scope,
        sides: [&mut Scope; 2],
    ) -> Result<Expr> {
        let earlier = &partners.conditions;
        // A mark reads the other side again, which a submitted body or a correlated subquery may not be able to.
        let reads_twice = self.tables.is_some() && self.outer.is_empty();
        if !reads_twice || earlier.is_empty() || earlier.iter().any(Expr::is_volatile) {
            return Ok(condition.clone());
        }
        let guard = |part: Expr| {
            if SubqueryCall::of(&part).is_none() && Draw::of(&part).is_none() {
                return Ok(Transformed::no(part));
            }
            let as_it_is = |part| Ok(Transformed::new(part, false, TreeNodeRecursion::Jump));
            // PostgreSQL too tests all rows of a side whose unmatched rows the join drops.
            let own = match ([refers_to(&part, sides[0].schema)?, refers_to(&part, sides[1].schema)?], kind) {
                ([true, false], JoinType::Left | JoinType::Full) => 0,
                ([false, true], JoinType::Right | JoinType::Full) => 1,
                _ => return as_it_is(part),
            };
            let (rows, others) = (sides[own].tree.clone(), partners.sides[1 - own].unsorted());
            let at = pairs.columns.len() - 2 + own;
            let mark = pairs.columns[at];
            if part.is_volatile() || !needs_guard(&part)? {
                return as_it_is(part);
            }
            if !rows.output.contains(&mark) {
                if !others.is_repeatable(self.columns) || is_large(&others) {
                    return as_it_is(part);
                }
                let join = Join::new(JoinType::LeftMark, Some(mark), earlier.to_vec(), &rows, &others);
                sides[own].tree = self.joined(join, rows, others, true);
            }
            let guarded = guarded_by(part, ident(pairs.schema.field(at).name()))?;
            Ok(Transformed::new(guarded, true, TreeNodeRecursion::Jump))
        };
        condition.clone().transform_down(guard).data()
    }
}
