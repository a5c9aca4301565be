//! Takes a plan whose types are settled through the rewrites, the analyser and the optimiser.

use std::sync::Arc;

use berth_types::Code;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::optimizer::OptimizerContext;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;

use crate::clock::{find_stable, is_coarse, is_folded_too_early, is_stable};
use crate::error::wrap;
use crate::fence;
use crate::functions::number::arithmetic::chain;
use crate::literals::Zone;
use crate::once::Draws;
use crate::rewrite::names::Names;
use crate::rewrite::subquery::Hider;
use crate::rewrite::{has_call, prepare, set_operations, shared, shared_views};
use crate::rules::instants::marked_plan;
use crate::rules::optimiser::{self, RuleSet};
use crate::search::any_operator;
use crate::session::{SESSION, analyse};
use crate::times::Times;

/// A WITH query is copied to each use, which can double a plan with each line of SQL.
const OPERATORS_MAX: usize = 5000;

/// For one statement.
#[derive(Clone)]
pub struct Optimiser {
    zone: Zone,
    times: Times,
    /// For the analyser, with the zone.
    analysis: Arc<ConfigOptions>,
    pub(crate) rules: RuleSet,
}

#[derive(Clone)]
pub struct Optimised {
    pub plan: LogicalPlan,
    /// What each [`shared::SharedRef`] stands for. Each refers only to earlier ones.
    pub shared: Vec<LogicalPlan>,
    /// Whether nothing was computed that the next run must compute again: `day = DATE '2024-01-01'` is reusable, and
    /// `day = current_date` is not.
    pub reusable: bool,
}

impl Optimiser {
    pub fn new(zone: &Zone, times: Times) -> Optimiser {
        let mut analysis = SESSION.config_options().clone();
        if *zone != Zone::default() {
            crate::rules::set_time_zone(Arc::make_mut(&mut analysis), zone);
        }
        Optimiser { zone: zone.clone(), times, analysis, rules: RuleSet::All }
    }

    pub fn with_rules(self, rules: RuleSet) -> Optimiser {
        Optimiser { rules, ..self }
    }

    pub fn zone(&self) -> &Zone {
        &self.zone
    }

    /// If `is_one_run`, as a submitted fragment is, there is no exchange by which to share a query.
    pub fn optimise(&self, plan: LogicalPlan, is_one_run: bool) -> Result<Optimised> {
        check_size(&plan)?;
        let reusable = !is_folded_too_early(&plan, |_| false)?;
        let context = OptimizerContext::new_with_config_options(SESSION.config_options().clone())
            .with_query_execution_start_time(self.times.transaction());
        let run_rules = |plan| optimiser::run(plan, self.rules, &context);
        let finish = |plan| run_rules(fence::add(analyse(plan, &self.analysis)?)?);
        let finish_hidden = |plan| chain::as_calls(finish(plan)?);
        let (hider, draws, names) =
            (Hider::new(&finish_hidden, self.rules), Draws::default(), Names::default());
        let optimise = |plan| finish(hider.hide(prepare(names.make_unique(plan)?, &draws)?)?.data);
        let (plan, mut shared, views) = shared::extract(marked_plan(plan)?, is_one_run, &optimise)?;
        let plan = optimise(plan)?;
        shared_views::narrow(&plan, &mut shared, &views, &run_rules)?;
        let shared = shared.into_iter().map(chain::as_calls).collect::<Result<_>>()?;
        Ok(Optimised { plan: chain::as_calls(plan)?, shared, reusable })
    }

    /// The [period](Times::period) throughout which optimising the plan gives the same, if it does.
    pub fn period_of(&self, plan: &LogicalPlan) -> Result<Option<i64>> {
        check_size(plan)?;
        let varies = is_folded_too_early(plan, |part| is_coarse(part, &self.zone, self.times))?;
        Ok(self.times.period().filter(|_| !varies))
    }

    /// The same for one value.
    pub fn period_of_value(&self, value: &Expr) -> Option<i64> {
        let found = find_stable(value, |part| is_coarse(part, &self.zone, self.times)).ok()?;
        self.times.period().filter(|_| found != TreeNodeRecursion::Stop)
    }

    /// For a submitted plan that the binder has not made.
    pub fn optimise_foreign(&self, plan: LogicalPlan) -> Result<Optimised> {
        check_size(&plan)?;
        self.optimise(
            set_operations::count_copies(crate::rules::foreign::with_casts(plan, SESSION.config_options())?)?,
            true,
        )
    }

    /// For the places where DataFusion takes only a literal. Gives the value if it is the same for all rows, and says
    /// whether it may be another in the next run.
    pub fn fold(&self, value: &Expr) -> Result<(Option<ScalarValue>, bool)> {
        if let Some(constant) = value.as_literal() {
            return Ok((Some(constant.clone()), false));
        }
        if value.any_column_refs() || value.contains_outer() || value.is_volatile() || has_call(value) {
            return Ok((None, false));
        }
        let plan = LogicalPlanBuilder::empty(true).project([value.clone().alias("value")])?.build()?;
        let analysed = analyse(plan, &self.analysis)?.expressions().swap_remove(0).unalias_nested().data;
        let context = SimplifyContext::builder().with_config_options(SESSION.config_options().clone());
        let context = context.with_query_execution_start_time(Some(self.times.transaction())).build();
        let constant = match ExprSimplifier::new(context).simplify(analysed)? {
            Expr::Literal(constant, _) => constant,
            // The simplifier leaves a call that fails to the rows that reach it, and here all do.
            other => {
                let physical = SESSION.create_physical_expr(other, &datafusion::common::DFSchema::empty())?;
                let options = arrow::array::RecordBatchOptions::new().with_row_count(Some(1));
                let schema = Arc::new(arrow::datatypes::Schema::empty());
                let row = arrow::array::RecordBatch::try_new_with_options(schema, Vec::new(), &options)?;
                ScalarValue::try_from_array(&physical.evaluate(&row)?.into_array(1)?, 0)?
            }
        };
        Ok((Some(constant), value.exists(|part| Ok(is_stable(part)))?))
    }
}

fn check_size(plan: &LogicalPlan) -> Result<()> {
    let mut operators = 0;
    let is_too_many = |_: &LogicalPlan| {
        operators += 1;
        Ok(operators > OPERATORS_MAX)
    };
    if any_operator(plan, is_too_many)? {
        let message =
            "the statement reads too many relations, counting each use of a WITH query: split it up";
        return Err(wrap(Code::TooComplex.error(message)));
    }
    Ok(())
}
