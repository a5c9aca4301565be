//! Aggregates: they make pieces where a group is divided among runs, and merge those where it is not.

use berth_sql::functions::text::print::AS_TEXT;
use berth_sql::search::ignores_order;
use berth_types::Result;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr::AggregateFunction;

use super::Checker;
use super::division::Division;
use super::pieces::{Merge, Merges, Pieces};
use super::rows::{Partial, Rows};
use super::top::value_of;
use super::values::{definition, told_by};
use crate::tree::{Aggregate, Col, ColSet, Node, Op, substitute};

impl Checker<'_> {
    pub(super) fn aggregate(&mut self, aggregate: &Aggregate, input: &Node) -> Result<Rows> {
        // Any two rows of a scalar subquery are the same error.
        let is_scalar = matches!(&aggregate.calls[..], [(_, count), (_, first)] if name_of(count) == "count" && name_of(first) == "first_value");
        let input = match input.op {
            Op::Limit { skip: 0, fetch: Some(2), .. } if is_scalar && aggregate.groups.is_empty() => {
                &input.inputs[0]
            }
            _ => input,
        };
        let mut rows = self.rows(input)?.met()?;
        let below = std::mem::take(&mut rows.partial);
        below.require(below.merges.are_same(aggregate.groups.iter().copied()))?;
        let is_in_every_set =
            |at: &usize| aggregate.sets.iter().flat_map(|it| &it.nulled).all(|set| !set[*at]);
        let always = Vec::from_iter(
            (0..aggregate.groups.len()).filter(is_in_every_set).map(|at| aggregate.groups[at]),
        );
        // A group of no columns has a row in every run, also in one that a constant key leaves empty.
        let mut sets = aggregate.sets.iter().flat_map(|it| &it.nulled);
        let has_total = aggregate.groups.is_empty() || sets.any(|set| set.iter().all(|nulled| *nulled));
        let always = if has_total { always } else { self.with_constants(&always) };
        if aggregate.is_domain {
            // It is joined back to the rows that it came from, so each run has all the values that it will ask for.
            for division in rows.divisions.iter_mut().filter(|division| !division.groups_by(&always)) {
                *division = Division::default();
            }
            return Ok(Rows { is_for_own_rows: true, ..rows });
        }

        let is_complete = rows.groups_by(&always);
        let once_by = below.pieces.as_ref().and_then(|pieces| pieces.once_by.as_ref());
        let has_whole_groups = below.top.is_none() && once_by.is_some_and(|key| key.groups_by(&always));
        let (mut merges, mut spellings) = (Merges::default(), Vec::new());
        for (column, call) in &aggregate.calls {
            let Expr::AggregateFunction(function) = call else { unreachable!("{call} is no aggregate") };
            let reads_true_values = below.merges.are_same(Col::used_by([call]));
            let spelled = self.group_spelled_by(function, aggregate, input);
            let is_ordered = !function.params.order_by.is_empty();
            if !(is_scalar
                || is_ordered
                || spelled.is_some()
                || ignores_order(call, self.columns.kind(*column).is_floating()))
            {
                rows.unrepeatable =
                    rows.unrepeatable.or(Some("an aggregate that depends on the order of its rows"));
            }
            spellings.extend(spelled.map(|(group, merge)| (*column, group, merge)));
            let merge = match below.pieces {
                Some(_) if has_whole_groups && reads_true_values && !call.is_volatile() => Merge::Same,
                Some(_) if !below.merges.are_merged_by(function, &self.chars, &self.columns) => Merge::Lost,
                None if !reads_true_values => Merge::Lost,
                _ if is_complete => Merge::Same,
                _ if let Some((_, merge)) = spelled => merge,
                _ => {
                    let counted = function.params.args.iter().filter_map(|value| self.column_told_by(value));
                    let key = Vec::from_iter(counted.chain(always.iter().copied()));
                    Merge::of_call(function, rows.groups_by(&key))
                }
            };
            merges.set(*column, merge);
        }

        let top = below.top.as_ref().map(|top| {
            let groups =
                aggregate.groups.iter().map(|group| (value_of(input, *group, &self.columns), *group));
            let mut held = Vec::from_iter(groups);
            let is_held = |value| held.iter().any(|(own, _)| own == value);
            let keeps_rows =
                aggregate.sets.is_none() && top.groups.as_ref().is_some_and(|it| it.iter().all(is_held));
            for (_, group) in &mut held {
                let shown = spellings.iter().find(|it| it.1 == *group && it.2 == Merge::Same);
                *group = shown.map_or(*group, |it| it.0);
            }
            top.over(&held, &self.columns).filter(|_| keeps_rows).ok_or_else(|| below.unmerged())
        });
        rows.keep(&always);
        let shown = |group: Col| spellings.iter().find(|it| it.1 == group).map_or(group, |it| it.0);
        let pieces = (!is_complete).then(|| Pieces {
            once_by: aggregate
                .sets
                .is_none()
                .then(|| Division::by(&Vec::from_iter(aggregate.groups.iter().copied().map(Some)))),
            groups: aggregate.sets.is_none().then(|| aggregate.groups.iter().copied().map(shown).collect()),
        });
        let cause = match (is_complete || !below.is_exact(), aggregate.calls.is_empty()) {
            (true, _) => below.cause.clone(),
            (_, true) => self.blame("a DISTINCT or GROUP BY"),
            (_, false) => self.blame("an aggregate"),
        };
        rows.partial = Partial { cause, pieces, merges, top: top.transpose()? };
        for (column, group, merge) in spellings {
            if merge == Merge::Same || self.chars.contains(&group) {
                self.copy(&mut rows, group, column);
            }
        }
        Ok(rows)
    }

    /// A group's key is written in one way, and such a call gives it as one of the rows has it.
    fn group_spelled_by(
        &self,
        call: &AggregateFunction,
        aggregate: &Aggregate,
        input: &Node,
    ) -> Option<(Col, Merge)> {
        let ([value], None) = (&call.params.args[..], &call.params.filter) else { return None };
        if !["min", "max", "first_value"].contains(&call.func.name()) {
            return None;
        }
        let value = substitute(value, |column| definition(input, column));
        let value = match &value {
            Expr::ScalarFunction(printed) if printed.name() == AS_TEXT.name => &printed.args[0],
            value => value,
        };
        let value = told_by(value, &ColSet::new(), &self.columns).clone();
        let keys = Vec::from_iter(
            aggregate.groups.iter().map(|group| (*group, value_of(input, *group, &self.columns))),
        );
        let merge = |key: &Expr| match key {
            _ if aggregate.sets.is_some() => None,
            key if *told_by(key, &ColSet::new(), &self.columns) == value => Some(Merge::Same),
            Expr::ScalarFunction(trim) if trim.name() == "rtrim" && trim.args == [value.clone()] => {
                (call.func.name() == "min").then_some(Merge::LeastPadded)
            }
            _ => None,
        };
        keys.iter().find_map(|(group, key)| Some((*group, merge(key)?)))
    }
}

fn name_of(call: &Expr) -> &str {
    if let Expr::AggregateFunction(call) = call { call.func.name() } else { "" }
}
