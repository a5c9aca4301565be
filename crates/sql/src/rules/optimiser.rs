//! The optimiser's rules, in their order. Only those that are listed here run.
//!
//! A rule that is sound only on some plans has a [`Guard`], which gets each node first, and may skip the rule or correct
//! its result. All may rely on [unique names](crate::rewrite::names), and what each makes is [audited](super::audit).
//!
//! Upstream bug: each guard below says what its rule gets wrong.

use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use datafusion::common::cse::NormalizeEq;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, ExprSchema, JoinType, NullEquality};
use datafusion::error::Result;
use datafusion::logical_expr::utils::{can_hash, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, FetchType, LogicalPlan, Operator, Projection, SkipType, cast,
};
use datafusion::optimizer::{self as upstream, ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};

use super::audit::{self, Audit, HASHER, Joins};
use super::constant_rows::InlineConstantRows;
use super::dependencies::DropDependencies;
use super::simplify::Simplify;
use super::subjects::{Subject, Subjects};
use super::{filters, volatile};
use crate::functions::datetime::time::CompareAsDates;
use crate::once::{has_call, is_volatile};
use crate::search::any_operator;

type Shared = Arc<dyn OptimizerRule + Send + Sync>;
type Rewrite<'a> = &'a dyn Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>;
/// Gets one node, and the rule to call on it if it sees fit.
type Guard = fn(LogicalPlan, Rewrite) -> Result<Transformed<LogicalPlan>>;

/// Which rules run.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum RuleSet {
    #[default]
    All,
    /// The same, and each runs even where it can find nothing to do. Tests compare the plans of the two.
    AllInFull,
    /// Those without which a plan could not run. Tests compare the answers of both sets.
    Required,
}

static RULES: LazyLock<Vec<Arc<Rule>>> = LazyLock::new(|| {
    use Subject::*;
    let all = [
        rule(upstream::rewrite_set_comparison::RewriteSetComparison::new()).of(Subquery),
        rule(upstream::optimize_unions::OptimizeUnions::new()).of(Union),
        rule(Simplify).required().of_expressions().with_joins(Joins::Rewritten),
        rule(DropDependencies).of(Dependency).required(),
        rule(upstream::replace_distinct_aggregate::ReplaceDistinctWithAggregate::new())
            .of(Distinct)
            .required(),
        rule(DropDependencies).of(Dependency),
        rule(upstream::eliminate_join::EliminateJoin::new())
            .of(Join)
            .with_joins(Joins::Fewer)
            .guarded(where_pairs_may_go),
        // These two see only the subqueries that `rewrite::subquery` has found simple.
        rule(upstream::decorrelate_predicate_subquery::DecorrelatePredicateSubquery::new()).of(Subquery),
        rule(upstream::scalar_subquery_to_join::ScalarSubqueryToJoin::new()).of(Subquery),
        rule(upstream::extract_equijoin_predicate::ExtractEquijoinPredicate::new())
            .of(JoinFilter)
            .guarded(keep_null_safe_keys_out),
        rule(DropDependencies).of(Dependency),
        rule(upstream::eliminate_duplicated_expr::EliminateDuplicatedExpr::new()).of(SeveralKeys),
        rule(upstream::eliminate_filter::EliminateFilter::new()).of(ConstantFilter).with_joins(Joins::Fewer),
        rule(InlineConstantRows).of(ConstantRows).with_joins(Joins::Fewer),
        rule(upstream::eliminate_cross_join::EliminateCrossJoin::new())
            .of(InnerJoin)
            .guarded(where_keys_fit_any_order),
        rule(upstream::eliminate_limit::EliminateLimit::new()).of(Limit).with_joins(Joins::Fewer),
        rule(upstream::propagate_empty_relation::PropagateEmptyRelation::new())
            .of(ConstantRows)
            .with_joins(Joins::Fewer),
        rule(upstream::eliminate_outer_join::EliminateOuterJoin::new()).of(OuterJoin),
        rule(upstream::push_down_limit::PushDownLimit::new()).of(Limit).guarded(where_counts_fit),
        rule(CompareAsDates).of(Condition).with_joins(Joins::Rewritten),
        rule(upstream::push_down_filter::PushDownFilter::new()).of(Condition).guarded(filters::push_down),
        rule(upstream::single_distinct_to_groupby::SingleDistinctToGroupBy::new())
            .of(DistinctCall)
            .guarded(keep_types),
        rule(upstream::eliminate_group_by_constant::EliminateGroupByConstant::new())
            .of(ComputedKey)
            .guarded(keep_keys_of_floats),
        rule(upstream::common_subexpr_eliminate::CommonSubexprEliminate::new()).guarded(|plan, rewrite| {
            match any_operator(&plan, |node| Ok(has_equal_windows(node)))? {
                true => Ok(Transformed::no(plan)),
                false => rewrite(plan),
            }
        }),
        rule(DropDependencies).of(Dependency),
        rule(upstream::optimize_projections::OptimizeProjections::new()).with_joins(Joins::Fewer),
    ];
    all.into_iter().map(Arc::new).collect()
});

pub fn rules() -> Vec<Shared> {
    RULES.iter().map(|rule| rule.clone() as Shared).collect()
}

/// Leaves out the rules that can find nothing to do.
pub fn run(plan: LogicalPlan, set: RuleSet, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let (mut audit, present) = Audit::of(&plan)?;
    let present = Arc::new(AtomicU32::new(present.0));
    let chosen = RULES.iter().filter(|rule| rule.is_required || set != RuleSet::Required);
    let turn = |rule: &Arc<Rule>| Turn {
        rule: rule.clone(),
        may_skip: set != RuleSet::AllInFull,
        present: present.clone(),
        settled: Mutex::default(),
    };
    let turns = Vec::from_iter(chosen.map(turn).map(Arc::new));
    let optimiser = Optimizer::with_rules(turns.iter().map(|turn| turn.clone() as Shared).collect());
    let (mut in_turn, mut verdict) = (turns.iter().cycle(), Ok(()));
    let optimised = optimiser.optimize(plan, config, |plan, _| {
        if let (Some(turn), Ok(())) = (in_turn.next().filter(|turn| turn.has_subject()), &verdict) {
            let now = audit.after(turn.name(), turn.rule.joins, plan);
            verdict = now.map(|now| present.store(now.0, Relaxed));
        }
    });
    verdict.and(optimised)
}

/// A rule in one run.
#[derive(Debug)]
struct Turn {
    rule: Arc<Rule>,
    may_skip: bool,
    /// The [`Subjects`] of the plan as the last rule left it.
    present: Arc<AtomicU32>,
    /// The digests of the expressions of operators that it has left as they were.
    settled: Mutex<HashSet<u64>>,
}

#[derive(Debug)]
struct Rule {
    inner: Shared,
    guard: Guard,
    /// It finds nothing to do in a plan without one.
    subject: Option<Subject>,
    is_required: bool,
    /// It goes by one operator's expressions alone.
    is_of_expressions: bool,
    joins: Joins,
}

fn rule(inner: impl OptimizerRule + Send + Sync + 'static) -> Rule {
    let guard: Guard = |plan, rewrite| rewrite(plan);
    Rule {
        inner: Arc::new(inner),
        guard,
        subject: None,
        is_required: false,
        is_of_expressions: false,
        joins: Joins::Kept,
    }
}

impl Rule {
    fn of(self, subject: Subject) -> Rule {
        Rule { subject: Some(subject), ..self }
    }

    fn guarded(self, guard: Guard) -> Rule {
        Rule { guard, ..self }
    }

    fn required(self) -> Rule {
        Rule { is_required: true, ..self }
    }

    fn of_expressions(self) -> Rule {
        Rule { is_of_expressions: true, ..self }
    }

    fn with_joins(self, joins: Joins) -> Rule {
        Rule { joins, ..self }
    }
}

impl OptimizerRule for Rule {
    fn name(&self) -> &str {
        self.inner.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.inner.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let before = plan.schema().clone();
        let rewritten = (self.guard)(plan, &|plan| self.inner.rewrite(plan, config))?;
        audit::outputs(self.name(), &before, rewritten.data.schema())?;
        Ok(rewritten)
    }
}

impl Turn {
    fn has_subject(&self) -> bool {
        !self.may_skip
            || self.rule.subject.is_none_or(|subject| Subjects(self.present.load(Relaxed)).has(subject))
    }
}

impl OptimizerRule for Turn {
    fn name(&self) -> &str {
        self.rule.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.rule.apply_order().filter(|_| self.has_subject())
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if !self.has_subject() {
            return Ok(Transformed::no(plan));
        }
        if !self.may_skip || !self.rule.is_of_expressions {
            return self.rule.rewrite(plan, config);
        }
        let settled = || self.settled.lock().unwrap_or_else(PoisonError::into_inner);
        let Some(before) = digest_of_computed(&plan)?.filter(|digest| !settled().contains(digest)) else {
            return Ok(Transformed::no(plan));
        };
        let rewritten = self.rule.rewrite(plan, config)?;
        if digest_of_computed(&rewritten.data)? == Some(before) {
            settled().insert(before);
        }
        Ok(rewritten)
    }
}

/// Of an operator's expressions, and of what is known of their columns. None if all only pass a column on.
fn digest_of_computed(operator: &LogicalPlan) -> Result<Option<u64>> {
    let (mut digest, mut computes) = (HASHER.build_hasher(), false);
    let inputs = operator.inputs();
    std::mem::discriminant(operator).hash(&mut digest);
    operator.apply_expressions(|expr| {
        let value = if let Expr::Alias(alias) = expr { &alias.expr } else { expr };
        if !matches!(value, Expr::Column(_)) {
            computes = true;
            expr.hash(&mut digest);
            for column in expr.column_refs().into_iter().collect::<BTreeSet<_>>() {
                let field = |input: &&LogicalPlan| {
                    input
                        .schema()
                        .maybe_index_of_column(column)
                        .map(|at| input.schema().field(at).is_nullable())
                };
                inputs.iter().find_map(field).hash(&mut digest);
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(computes.then(|| digest.finish()))
}

/// Whether NULLs match is one flag for all the keys of a join, and later rules add keys and merge joins
/// without a look at it. So `IS NOT DISTINCT FROM` stays a condition, and our planner makes the key.
fn keep_null_safe_keys_out(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join) = &plan else { return Ok(Transformed::no(plan)) };
    let mut conditions = join.filter.iter().flat_map(split_conjunction);
    let is_null_safe = join.null_equality == NullEquality::NullEqualsNull
        || conditions
            .any(|c| matches!(c, Expr::BinaryExpr(BinaryExpr { op: Operator::IsNotDistinctFrom, .. })));
    if is_null_safe || volatile::has_volatile_equality(&plan) {
        Ok(Transformed::no(plan))
    } else {
        rewrite(plan)
    }
}

/// The rule takes a run of inner joins apart, and drops any key that fits none of the joins that it builds. Only a key of
/// one column against one column is sure to fit: `a.k = b.x + c.y` may not, and `a.k = 1` never does. It is given the
/// whole plan.
fn where_keys_fit_any_order(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let fits = |key: &Expr, side: &LogicalPlan| {
        key.column_refs().len() == 1 && key.get_type(side.schema()).is_ok_and(|kind| can_hash(&kind))
    };
    let is_sound = |node: &LogicalPlan| match node {
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {
            join.null_equality == NullEquality::NullEqualsNothing
                && join.on.iter().all(|(left, right)| fits(left, &join.left) && fits(right, &join.right))
        }
        _ => true,
    };
    let is_unfit = |node: &LogicalPlan| Ok(!is_sound(node) || volatile::has_volatile_equality(node));
    if any_operator(&plan, is_unfit)? { Ok(Transformed::no(plan)) } else { rewrite(plan) }
}

/// Under a DISTINCT the rule makes a semi join, which has no pairs of rows. A draw for each pair would become one for each
/// row, and a subquery of both sides could not be planned. The rule is given the whole plan.
fn where_pairs_may_go(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let has_subquery = |node: &LogicalPlan| {
        Ok(
            matches!(node, LogicalPlan::Join(join) if join.join_type == JoinType::Inner && join.filter.iter().any(has_call)),
        )
    };
    match is_volatile(&plan)? || any_operator(&plan, has_subquery)? {
        true => Ok(Transformed::no(plan)),
        false => keep_marks_named(plan, rewrite),
    }
}

/// The boolean column of a mark join takes its table name from the columns of the join's right side. The rule may
/// remove an outer join there, and the last such column with it. The rule is given the whole plan.
fn keep_marks_named(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let is_outer =
        |node: &LogicalPlan| Ok(matches!(node, LogicalPlan::Join(join) if join.join_type.is_outer()));
    let marks_outer_join = |node: &LogicalPlan| match node {
        LogicalPlan::Join(join) if join.join_type == JoinType::LeftMark => join.right.exists(is_outer),
        _ => Ok(false),
    };
    if any_operator(&plan, marks_outer_join)? { Ok(Transformed::no(plan)) } else { rewrite(plan) }
}

/// The rule would move such a call into a projection, where no window is computed.
fn has_equal_windows(mut node: &LogicalPlan) -> bool {
    let mut calls = Vec::new();
    while let LogicalPlan::Window(window) = node {
        calls.extend(window.window_expr.iter().map(|call| call.clone().unalias_nested().data));
        node = &window.input;
    }
    calls.iter().enumerate().any(|(at, call)| calls[..at].iter().any(|other| call.normalize_eq(other)))
}

/// The rule drops a key that is computed from the others, but `f::text` tells apart the zeros that `f` does not.
fn keep_keys_of_floats(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(node) = &plan else { return Ok(Transformed::no(plan)) };
    let is_float = |column: &&Column| {
        node.input.schema().field_from_column(column).is_ok_and(|field| field.data_type().is_floating())
    };
    let mut computed = node.group_expr.iter().filter(|key| !matches!(key, Expr::Column(_)));
    let reads_float = computed.any(|key| key.column_refs().iter().any(is_float));
    if reads_float { Ok(Transformed::no(plan)) } else { rewrite(plan) }
}

/// The rule puts one sum on top of another, which widens a decimal a second time.
fn keep_types(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let schema = plan.schema().clone();
    let rewritten = rewrite(plan)?;
    if !rewritten.transformed {
        return Ok(rewritten);
    }
    rewritten.map_data(|plan| {
        let LogicalPlan::Projection(projection) = plan else { return Ok(plan) };
        let columns = projection.expr.into_iter().zip(projection.schema.fields()).zip(schema.iter());
        let columns = columns.map(|((expr, now), (table, before))| match before.data_type() {
            kind if kind == now.data_type() => expr,
            kind => cast(expr.unalias(), kind.clone()).alias_qualified(table.cloned(), before.name()),
        });
        Ok(LogicalPlan::Projection(Projection::try_new(columns.collect(), projection.input)?))
    })
}

/// The rule adds counts up, and writes the sum as a `bigint`.
fn where_counts_fit(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let (mut next, mut sum) = (&plan, 0usize);
    while let LogicalPlan::Limit(limit) = next {
        if let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
        {
            sum = sum.saturating_add(skip).saturating_add(fetch.unwrap_or(0));
        }
        next = &limit.input;
    }
    if i64::try_from(sum).is_ok() { rewrite(plan) } else { Ok(Transformed::no(plan)) }
}
