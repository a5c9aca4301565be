//! Writes a region's expressions over a rollup's columns, where each row stands for many.
//!
//! | The query has | The rollup needs | Which becomes |
//! |---|---|---|
//! | `upper(status)` | the key `status` | `upper(status)` |
//! | `date_trunc('year', at)` | a period of `at` that refines years | `date_trunc('year', start)` |
//! | `count(*)` | | `coalesce(sum(rows), 0)` |
//! | `avg(total)` | `sum(total)`, `count(total)` | `sum(sums) / sum(counts)` |
//! | `sum(products.weight)` | the join's key | `sum(products.weight * rows)` |
//! | `sum(total * rates.rate)` | the join's key, `sum(total)` | `sum(sums * rates.rate)` |
//! | `sum(CASE WHEN status = 'paid' THEN total END)` | `status`, `sum(total)` | `sum(CASE WHEN status = 'paid' THEN sums END)` |
//! | `count(DISTINCT city)` | the key `city` | `count(DISTINCT city)` |

use arrow::datatypes::DataType;
use berth_sql::functions::QUOTIENT_SCALE;
use berth_sql::functions::number::arithmetic::decimal::holding;
use berth_sql::numeric::forms::digits;
use berth_sql::session::SESSION;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Case, Expr, lit, when};

use super::hazards::tells_zeros_apart;
use super::period::{Period, truncated_date};
use super::region::{Region, Step, is_strict};
use super::rollup::{Call, Function, Key, Measure, Rollup, factors, sum_kind};
use crate::tree::{Aggregate, Col, ColSet, Columns, Join};

/// Holds any count, for arithmetic with decimals.
const COUNT: DataType = DataType::Decimal128(20, 0);

/// What a rollup lacks, in words for EXPLAIN.
pub type Lack = String;

pub struct Matcher<'a> {
    /// Over the region's columns.
    pub rollup: &'a Rollup,
    /// The rollup's own.
    pub stored: &'a [Col],
    pub scanned: ColSet,
    /// Those of the scan that are declared NOT NULL.
    pub never_null: ColSet,
    /// See [`Region::is_null_extended`](super::region::Region::is_null_extended).
    pub is_null_extended: bool,
    pub columns: &'a mut Columns,
}

/// DataFusion holds two constant timestamps equal even if only one has a zone, but prints them apart.
pub fn is_same(a: &Expr, b: &Expr) -> bool {
    a == b && (Col::of(a).is_some() || a.to_string() == b.to_string())
}

/// The region with its groups and steps over the rollup's keys.
pub fn with_keys(region: &Region, matcher: &Matcher) -> Result<Region, Lack> {
    let groups = region.groups.iter().map(|(group, value)| Ok((*group, matcher.over_keys(value)?)));
    let groups = groups.collect::<Result<Vec<_>, Lack>>()?;
    let steps = region.steps.iter().map(|step| over_keys(step, matcher)).collect::<Result<Vec<_>, _>>()?;
    Ok(Region { steps, groups, ..region.clone() })
}

/// Puts calls over the rollup's rows in the place of the aggregate's, and gives the values of those from these.
pub fn with_measures(aggregate: &mut Aggregate, matcher: &mut Matcher) -> Result<Vec<(Col, Expr)>, Lack> {
    let result = |(column, call): (Col, Expr), calls: &mut _, matcher: &mut Matcher| {
        let kind = matcher.columns.kind(column).clone();
        Ok((column, matcher.call(&call, &kind, calls)?))
    };
    std::mem::take(&mut aggregate.calls)
        .into_iter()
        .map(|call| result(call, &mut aggregate.calls, matcher))
        .collect()
}

fn over_keys(step: &Step, matcher: &Matcher) -> Result<Step, Lack> {
    let each =
        |exprs: &[Expr]| exprs.iter().map(|expr| matcher.over_keys(expr)).collect::<Result<Vec<_>, _>>();
    Ok(match step {
        Step::Filter(conditions) => Step::Filter(each(conditions)?),
        Step::Guard => Step::Guard,
        Step::Join { join, side, other } => {
            let keys = join
                .keys
                .iter()
                .map(|(left, right)| Ok((matcher.over_keys(left)?, matcher.over_keys(right)?)));
            let (keys, conditions) = (keys.collect::<Result<_, Lack>>()?, each(&join.conditions)?);
            Step::Join { join: Join { keys, conditions, ..join.clone() }, side: *side, other: other.clone() }
        }
    })
}

impl Matcher<'_> {
    /// `expr` with the rollup's keys in place of the scan's columns.
    pub fn over_keys(&self, expr: &Expr) -> Result<Expr, Lack> {
        let mut lacking = None;
        let replaced = expr.clone().transform_down(|part| match self.of_key(&part) {
            Some(value) => Ok(Transformed::new(value, true, TreeNodeRecursion::Jump)),
            None => {
                lacking = lacking.or(Col::of(&part).filter(|column| self.scanned.contains(column)));
                Ok(Transformed::no(part))
            }
        });
        let replaced = replaced.expect("the rewriter cannot fail").data;
        match lacking {
            Some(column) => Err(format!("it is not grouped by {}", self.columns.label(column))),
            None => self.check_zeros(&replaced).map(|()| replaced),
        }
    }

    /// A key has 0 for -0 too.
    fn check_zeros(&self, over_keys: &Expr) -> Result<(), Lack> {
        let keys = self.stored[..self.rollup.keys.len()].iter().copied();
        let floats: ColSet = keys.filter(|key| self.columns.kind(*key).is_floating()).collect();
        match !floats.is_empty() && tells_zeros_apart(over_keys, &floats, self.columns) {
            true => Err("it does not tell -0 from 0".to_owned()),
            false => Ok(()),
        }
    }

    /// Whether a column that was made from `source` has the value of `expr`, in null-extended rows too.
    fn stands_for(&self, source: &Expr, expr: &Expr) -> bool {
        is_same(source, expr) && (!self.is_null_extended || is_strict(source))
    }

    /// If `expr` is a key, or a function of a period.
    fn of_key(&self, expr: &Expr) -> Option<Expr> {
        let (needed, local) = (Period::needed_by(expr, self.columns), truncated_date(expr, self.columns));
        self.rollup.keys.iter().zip(self.stored).find_map(|(key, stored)| match (key, &needed) {
            (Key::Value(value), _)
                if self.stands_for(value, expr) || local.iter().any(|it| self.stands_for(value, it)) =>
            {
                Some(self.columns.cast(stored.expr(), &self.columns.kind_of(expr)?))
            }
            (Key::Period(period), Some((needed, clock))) if period.refines(needed) => {
                if period == needed && self.columns.kind_of(expr)? == *self.columns.kind(*stored) {
                    // Only rounding gives a date or a timestamp.
                    return Some(stored.expr());
                }
                let start = self.columns.cast(stored.expr(), &self.columns.kind_of(clock)?);
                let with_start =
                    |part: Expr| Ok(Transformed::yes(if part == **clock { start.clone() } else { part }));
                Some(expr.clone().map_children(with_start).ok()?.data)
            }
            _ => None,
        })
    }

    /// The value of `call`, which has the type `kind`, from calls over the rollup's rows. It adds those to `calls`.
    pub fn call(&mut self, call: &Expr, kind: &DataType, calls: &mut Vec<(Col, Expr)>) -> Result<Expr, Lack> {
        let value = match Call::of(call, self.columns).map_err(|name| format!("no view can answer {name}"))? {
            Call::OfDistinctRows => self.add_call(self.over_keys(call)?, calls)?,
            Call::Measure(measure @ Measure { function: Function::Count, .. }) => {
                or(self.merged(&measure, &DataType::Int64, calls)?, 0)
            }
            Call::Measure(measure) => self.merged(&measure, kind, calls)?,
            Call::Average(argument) => {
                let is_float = *kind == DataType::Float64;
                let own = if is_float { Some(kind.clone()) } else { self.exact_sum_kind(&argument) };
                let own = own.ok_or_else(|| format!("no view can answer an average of {kind}"))?;
                let sum = self.merged(
                    &Measure { function: Function::Sum, argument: argument.clone() },
                    &own,
                    calls,
                )?;
                let count =
                    self.merged(&Measure { function: Function::Count, argument }, &DataType::Int64, calls)?;
                // A quotient has its dividend's places, if those are many. The argument's may come from a cast.
                let sum = match kind {
                    DataType::Decimal128(_, scale) if *scale > QUOTIENT_SCALE => self.columns.cast(sum, kind),
                    // A sum may be -0, and that of an average starts from 0.
                    DataType::Float64 => sum + lit(0.0),
                    _ => sum,
                };
                arithmetic("/", sum, self.columns.cast(count, if is_float { kind } else { &COUNT }))
            }
        };
        Ok(self.columns.cast(value, kind))
    }

    fn exact_sum_kind(&self, argument: &Expr) -> Option<DataType> {
        match sum_kind(&self.columns.kind_of(argument)?)? {
            DataType::Int64 => Some(COUNT),
            other => other.is_decimal().then_some(other),
        }
    }

    /// The measure over all of a group's rows, which are added up as `kind` or as a decimal with its scale.
    fn merged(
        &mut self,
        measure: &Measure,
        kind: &DataType,
        calls: &mut Vec<(Col, Expr)>,
    ) -> Result<Expr, Lack> {
        let part = self.of_rollup_row(measure.function, &measure.argument, kind)?;
        let part = match (self.columns.kind_of(&part), kind) {
            (Some(DataType::Decimal128(_, own)), DataType::Decimal128(_, scale)) if own == *scale => part,
            _ => self.columns.cast(part, kind),
        };
        let merge = if measure.function == Function::Count { Function::Sum } else { measure.function };
        self.add_call(merge.call(part), calls)
    }

    fn add_call(&mut self, call: Expr, calls: &mut Vec<(Col, Expr)>) -> Result<Expr, Lack> {
        if let Some((column, _)) = calls.iter().find(|(_, known)| is_same(known, &call)) {
            return Ok(column.expr());
        }
        let column = self.columns.add_for(&call).map_err(|error| error.to_string())?;
        calls.push((column, call));
        Ok(column.expr())
    }

    /// `function(argument)` over the rows that one row of the rollup stands for.
    fn of_rollup_row(&self, function: Function, argument: &Expr, kind: &DataType) -> Result<Expr, Lack> {
        let measure = Measure { function, argument: self.columns.unwidened(argument).clone() };
        let stored = &self.stored[self.rollup.keys.len()..];
        let is_stored = |known: &Measure| {
            known.function == function && self.stands_for(&known.argument, &measure.argument)
        };
        if let Some(index) = self.rollup.measures.iter().position(is_stored) {
            let value = stored[index].expr();
            let is_text = measure.is_of_numerics(self.columns);
            return Ok(if is_text { self.columns.cast(value, &berth_types::NUMERIC) } else { value });
        }
        let rows = stored[0].expr();
        if function == Function::Count
            && Col::of(&measure.argument).is_some_and(|own| self.never_null.contains(&own))
        {
            return Ok(rows);
        }
        // A null-extended row stands for itself.
        let rows = if self.is_null_extended { or(rows, 1) } else { rows };
        if measure == Measure::rows() {
            return Ok(rows);
        }
        if let Ok(value) = self.over_keys(&measure.argument) {
            return Ok(match function {
                Function::Count => when(value.is_not_null(), rows).end().expect("it has one branch"),
                Function::Sum if kind.is_decimal() || kind.is_integer() || kind.is_floating() => {
                    let rows = self.columns.cast(rows, if kind.is_decimal() { &COUNT } else { kind });
                    arithmetic("*", self.columns.cast(value, kind), rows)
                }
                Function::Sum if *kind == berth_types::NUMERIC => {
                    arithmetic("*", self.columns.cast(value, kind), self.columns.cast(rows, &COUNT))
                }
                Function::Sum => return Err(format!("no view can answer a sum of {kind}")),
                _ => self.check_zeros(&function.call(value.clone())).map(|()| value)?,
            });
        }
        for [factor, other] in factors(&measure, self.columns) {
            let (factor, places) = (Measure { function, argument: factor }, |it: &Expr| {
                Some(digits(&self.columns.kind_of(it)?)?.1)
            });
            if let Some(index) = self.rollup.measures.iter().position(|known| *known == factor)
                && self.stands_for(&factor.argument, &factor.argument)
                && let Ok(other) = self.over_keys(&other)
                && let Some(sums) = holding(self.columns.kind(stored[index]))
                && let product = arithmetic("*", self.columns.cast(stored[index].expr(), &sums), other)
                && places(&product) == places(&measure.argument)
            {
                return Ok(product);
            }
        }
        let lack = || format!("it has no {}", measure.show(self.columns));
        let Expr::Case(choice) = &measure.argument else { return Err(lack()) };
        let condition = |condition: &Expr| self.over_keys(condition).map(Box::new).map_err(|_| lack());
        let branch = |branch: &Expr| match branch.as_literal().is_some_and(ScalarValue::is_null) {
            true => ScalarValue::try_from(kind).map(|null| Box::new(lit(null))).map_err(|_| lack()),
            false => {
                let part = self.columns.cast(self.of_rollup_row(function, branch, kind)?, kind);
                // The rollup may have it from before a cast that added places. A zero brings those back.
                Ok(Box::new(match (self.columns.kind_of(branch), kind) {
                    (Some(DataType::Decimal128(digits, places)), &berth_types::NUMERIC) => {
                        arithmetic("+", part, lit(ScalarValue::Decimal128(Some(0), digits, places)))
                    }
                    _ => part,
                }))
            }
        };
        let branches = choice.when_then_expr.iter().map(|(when, then)| Ok((condition(when)?, branch(then)?)));
        Ok(Expr::Case(Case {
            expr: choice.expr.as_deref().map(condition).transpose()?,
            when_then_expr: branches.collect::<Result<_, Lack>>()?,
            else_expr: choice.else_expr.as_deref().map(branch).transpose()?,
        }))
    }
}

fn or(count: Expr, default: i64) -> Expr {
    when(count.clone().is_null(), lit(default)).otherwise(count).expect("both branches are counts")
}

/// Which fails on overflow.
fn arithmetic(operator: &str, left: Expr, right: Expr) -> Expr {
    SESSION.scalar_functions()[operator].call(vec![left, right])
}
