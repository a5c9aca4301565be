//! Functions in FROM. Their rows are the items of lists, except that a series of constants is made as it is read.

use berth_sql::functions::checked::series_types;
use berth_sql::session::SESSION;
use datafusion::catalog::TableFunctionArgs;
use datafusion::common::{Result, ScalarValue, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, lit};

use super::calls::kernel;
use super::{Lowerer, Open, names, one_row, output, outputs};
use crate::functions::{self, Lowering, Value};
use crate::tree::{Column, Expr, Kind};

const SERIES: &str = "generate_series";

impl<'a> Lowerer<'a> {
    pub(super) fn functions(
        &mut self,
        calls: &'a [Expr],
        has_ordinality: bool,
        columns: &[Column],
    ) -> Result<LogicalPlan> {
        self.open.push(Open::new(self.level));
        let plan = self.side_by_side(calls, has_ordinality, columns);
        self.open.pop();
        plan
    }

    fn side_by_side(
        &mut self,
        calls: &'a [Expr],
        has_ordinality: bool,
        columns: &[Column],
    ) -> Result<LogicalPlan> {
        let mut lists = Vec::new();
        for call in calls {
            match &call.kind {
                Kind::Call(function, arguments) if matches!(function.lowering, Lowering::Set(_)) => {
                    let arguments = self.exprs(arguments)?;
                    if (function.name, calls.len(), has_ordinality) == (SERIES, 1, false)
                        && let Some(rows) = self.series(&arguments)?
                    {
                        let item = output(&rows, 0, call.of).typed(call.of);
                        return self.project(rows, names(columns).zip([item]));
                    }
                    let own = functions::lower_set(function, arguments, call.of, self.optimiser.zone())?;
                    lists.extend(own.into_iter().map(|list| list.expr));
                }
                _ if calls.len() == 1 => {
                    let values = [self.expr(call)?, Value::constant(1i64, crate::types::Type::INT8)];
                    return self.project(one_row(), names(columns).zip(values));
                }
                _ => lists.push(kernel("make_array", vec![self.expr(call)?.expr])),
            }
        }
        let items = self.unnested(one_row(), names(columns).zip(lists).collect(), has_ordinality)?;
        let values = outputs(&items, columns).into_iter().map(|value| {
            let of = value.of;
            value.typed(of)
        });
        self.project(items, names(columns).zip(Vec::from_iter(values)))
    }

    /// DataFusion's table function, if the arguments are constants for which that is right. It is not for a step of
    /// days or months, nor outside the years that nanoseconds can count.
    fn series(&mut self, arguments: &[Value]) -> Result<Option<LogicalPlan>> {
        let mut constants = Vec::new();
        for argument in arguments {
            let is_right = |constant: &ScalarValue| match constant {
                ScalarValue::TimestampMicrosecond(Some(us), _) => us.checked_mul(1000).is_some(),
                ScalarValue::IntervalMonthDayNano(Some(step)) => {
                    (step.months, step.days) == (0, 0)
                        && step.nanoseconds != 0
                        && !berth_sql::functions::is_long(constant)
                }
                ScalarValue::Int32(Some(0)) | ScalarValue::Int64(Some(0)) => constants.len() < 2,
                _ => constant.data_type().is_integer() && !constant.is_null(),
            };
            let Some(constant) = self.constant(&argument.expr)?.filter(is_right) else { return Ok(None) };
            constants.push(constant);
        }
        let Some(forms) = series_types(&Vec::from_iter(constants.iter().map(ScalarValue::data_type))) else {
            return Ok(None);
        };
        let constants = constants.iter().zip(&forms).map(|(constant, form)| constant.cast_to(form).map(lit));
        let constants = constants.collect::<Result<Vec<_>>>()?;
        let rows = SESSION.table_functions()[SERIES]
            .create_table_provider_with_args(TableFunctionArgs::new(&constants, &*SESSION))?;
        let name = TableReference::bare(self.unique_name(SERIES) + "()");
        LogicalPlanBuilder::scan(name, provider_as_source(rows), None)?.build().map(Some)
    }
}
