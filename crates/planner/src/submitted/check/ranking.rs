//! Limits and windows.

use berth_types::Result;
use datafusion::logical_expr::{
    Expr, Operator, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition,
};

use super::Checker;
use super::pieces::Merge;
use super::rows::Rows;
use super::top::{ROW_NUMBER, Top, value_of};
use crate::submitted::document::refusal;
use crate::tree::{Col, ColSet, Node, Op, SortKey, Window};

impl Checker<'_> {
    pub(super) fn limit(
        &mut self,
        order: &[SortKey],
        skip: usize,
        fetch: Option<usize>,
        input: &Node,
    ) -> Result<Rows> {
        let mut rows = self.rows(input)?.met()?;
        if skip > 0 && !rows.is_whole() {
            return Err(refusal("each run would skip the OFFSET of its own rows: gather them first"));
        }
        let count = fetch.map_or(u64::MAX, |fetch| skip.saturating_add(fetch) as u64);
        if count > 0 && !self.has_no_ties(&[], order, input) {
            rows.unrepeatable = rows.unrepeatable.or(Some("a LIMIT"));
        }
        self.first(rows, "a LIMIT", (ROW_NUMBER, count), (&[], order), input)
    }

    pub(super) fn window(&mut self, window: &Window, input: &Node) -> Result<Rows> {
        let rows = self.windowed(window, input)?;
        if !rows.groups_by(&self.with_constants(&window.partition)) {
            return Err(refusal(
                "a window would see only a part of its partition: send the rows by its PARTITION BY, or gather them",
            ));
        }
        rows.partial.require(rows.partial.pieces.is_none() && rows.partial.top.is_none())?;
        Ok(rows)
    }

    /// For a filter that keeps the first ranks of a window.
    pub(super) fn first_ranks(&mut self, conditions: &[Expr], ranked: &Node) -> Result<Option<Rows>> {
        let Op::Window(window) = &ranked.op else { return Ok(None) };
        let last = conditions.iter().filter_map(|condition| window.last_rank(condition, &self.columns)).min();
        let (Some(last), [(rank, Expr::WindowFunction(call))]) = (last, &window.calls[..]) else {
            return Ok(None);
        };
        let (input, keys) = (&ranked.inputs[0], (&window.partition[..], &window.order[..]));
        let rows = self.windowed(window, input)?;
        let mut rows = self.first(rows, "a rank", (call.fun.name(), last), keys, input)?;
        if rows.partial.top.is_none() {
            return self.test(rows, conditions).map(Some);
        }
        let is_bound =
            |it: &Expr| matches!(it, Expr::BinaryExpr(test) if last == 1 || test.op != Operator::Eq);
        rows.partial.require(matches!(conditions, [only] if is_bound(only)))?;
        rows.partial.merges.set(*rank, Merge::Lost);
        Ok(Some(rows))
    }

    fn windowed(&mut self, window: &Window, input: &Node) -> Result<Rows> {
        let mut rows = self.rows(input)?.met()?;
        rows.partial.require(rows.partial.merges.are_same(window.uses()))?;
        let treats_peers_alike = |call: &Expr| match call {
            Expr::WindowFunction(call) if let WindowFunctionDefinition::AggregateUDF(_) = call.fun => {
                let frame = &call.params.window_frame;
                frame.units != WindowFrameUnits::Rows
                    || [&frame.start_bound, &frame.end_bound].into_iter().all(WindowFrameBound::is_unbounded)
            }
            Expr::WindowFunction(call) => {
                ["rank", "dense_rank", "percent_rank", "cume_dist"].contains(&call.fun.name())
            }
            _ => false,
        };
        if !window.calls.iter().all(|(_, call)| treats_peers_alike(call))
            && !self.has_no_ties(&window.partition, &window.order, input)
        {
            rows.unrepeatable = rows.unrepeatable.or(Some("a window"));
        }
        Ok(rows)
    }

    /// Keeps the rows up to some rank of each partition.
    fn first(
        &self,
        mut rows: Rows,
        operator: &str,
        rank: (&str, u64),
        (partition, order): (&[Col], &[SortKey]),
        input: &Node,
    ) -> Result<Rows> {
        let is_complete = rows.groups_by(&self.with_constants(partition));
        let partial = &mut rows.partial;
        if is_complete && partial.is_exact() {
            return Ok(rows);
        }
        let mut top = Top::new(input, rank, (partition, order), &self.columns);
        partial.require(partial.merges.are_same(order.iter().map(|key| key.column)))?;
        partial.require(partial.top.as_ref().is_none_or(|earlier| earlier.serves(&top)))?;
        if let Some(pieces) = &partial.pieces {
            let groups = pieces.groups.as_ref().filter(|_| !is_complete).ok_or_else(|| partial.unmerged())?;
            top.groups = Some(groups.iter().map(|group| value_of(input, *group, &self.columns)).collect());
            if !top.has_no_ties() {
                partial.merges.clone().iter().for_each(|(column, _)| partial.merges.set(column, Merge::Lost));
            }
        }
        if !is_complete && partial.top.is_none() {
            partial.cause = self.blame(operator);
        }
        partial.top = (!is_complete).then_some(top);
        Ok(rows)
    }

    /// Whether rows that tie cannot be told apart.
    fn has_no_ties(&self, partition: &[Col], order: &[SortKey], input: &Node) -> bool {
        let keys = partition.iter().copied().chain(order.iter().map(|key| key.column));
        let sources = keys.clone().filter_map(|key| Col::of(&value_of(input, key, &self.columns)));
        let known = ColSet::from_iter(keys.chain(sources));
        input.output.iter().all(|column| known.contains(column)) || input.is_unique_by(&known, &self.columns)
    }
}
