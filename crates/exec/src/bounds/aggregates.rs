//! The [`Expansion`] of an aggregate. A row may start a group, which has a copy of its keys and a state for each call,
//! and some calls keep a copy of what they read.

use std::sync::Arc;

use arrow::datatypes::Schema;
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};

use super::accumulators::Limits;
use super::expansion::{Expansion, LONG_TEXT_BYTES, PORTION_BYTES_MAX};
use super::expression::SHORT_BYTES_MAX;

type Expr = Arc<dyn PhysicalExpr>;

/// What an aggregate keeps of its input.
pub(crate) struct Keeps {
    pub expansion: Expansion,
    /// How many of the kept values it computes itself. Their lengths are not known before.
    computed: usize,
}

impl Keeps {
    pub(crate) fn new(
        reads_states: bool,
        keys: &[usize],
        calls: &[Arc<AggregateFunctionExpr>],
        input: &Schema,
    ) -> Result<Keeps> {
        let mut keeps = Keeps { expansion: Expansion::default(), computed: 0 };
        let mut group_bytes = (keys.len() + 1) * SLOT_BYTES;
        for call in calls {
            group_bytes += match keys.is_empty() || call.groups_accumulator_supported() {
                true => call.state_fields()?.len() * SLOT_BYTES,
                false => call.create_accumulator()?.size(),
            };
        }
        // A merge copies each of its columns once, as the reader of any portion may.
        let reading = calls.iter().filter(|_| !reads_states);
        let values = reading
            .flat_map(|call| kept_values(call))
            .chain(keys.iter().map(|key| Arc::new(Column::new("", *key)) as Expr));
        for value in values.filter(|value| is_long(value, input)) {
            if let Some(column) = value.downcast_ref::<Column>() {
                *keeps.expansion.copies.entry(column.index()).or_default() += 1;
            } else if value.is::<Literal>() {
                group_bytes += SHORT_BYTES_MAX;
            } else {
                group_bytes += LONG_TEXT_BYTES / 2;
                keeps.computed += 1;
            }
        }
        keeps.expansion.copies.retain(|_, copies| *copies > 1);
        keeps.expansion.row_bytes = group_bytes;
        Ok(keeps)
    }

    /// `None` if the call need not ask the meter. `raw` is the schema of the rows that the first phase reads.
    pub(crate) fn limits(&self, call: &AggregateFunctionExpr, raw: &Schema) -> Option<Limits> {
        let is_computed =
            |value: &Expr| !value.is::<Column>() && !value.is::<Literal>() && is_long(value, raw);
        keeps_values(call).then(|| Limits {
            unreserved_bytes: (PORTION_BYTES_MAX.checked_div(self.computed))
                .filter(|_| kept_values(call).iter().any(is_computed)),
            has_long_result: !sizes::is_fixed(call.field().data_type()),
        })
    }
}

fn keeps_values(call: &AggregateFunctionExpr) -> bool {
    call.is_distinct() || !call.order_bys().is_empty() || !sizes::is_fixed(call.field().data_type())
}

fn kept_values(call: &AggregateFunctionExpr) -> Vec<Expr> {
    let order = call.order_bys().iter().map(|key| key.expr.clone());
    if keeps_values(call) { call.expressions().into_iter().chain(order).collect() } else { Vec::new() }
}

fn is_long(value: &Expr, input: &Schema) -> bool {
    value.data_type(input).is_ok_and(|kind| !sizes::is_fixed(&kind))
}
