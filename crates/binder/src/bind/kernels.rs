//! Calls of kernels by their own names. An exported plan's bodies have them, since they are written from its operators.

use std::collections::HashMap;
use std::sync::LazyLock;

use berth_sql::session::SESSION;
use berth_types::Result;
use datafusion::logical_expr::col;

use super::Binder;
use super::expr::Bound;
use crate::functions::{Function, Slot, Value, in_form, line};
use crate::tree::{Expr, Kind};
use crate::types::{Context, Type};

static LINES: LazyLock<HashMap<&str, Function>> = LazyLock::new(|| {
    let kernels = SESSION.scalar_functions().iter().map(|(name, kernel)| {
        let any = line::same(name, &[Slot::Any], Slot::Any).variadic();
        (name.as_str(), Function { volatility: kernel.signature().volatility, ..any })
    });
    kernels.collect()
});

/// A numeric in the form that has a scale for each value. Only lowering knows whether it has that form already.
static TO_NUMERIC: Function = line::scalar("to_numeric", &[line::NUMERIC], line::NUMERIC, |mut call| {
    let [number] = call.take()?;
    in_form(number, &berth_types::NUMERIC)
});

impl Binder<'_> {
    /// As [`Binder::overload`] gives it. `None` unless a kernel of this name takes such arguments.
    pub(super) fn kernel(
        &mut self,
        name: &str,
        arguments: Vec<Bound>,
    ) -> Result<Option<(&'static Function, Vec<Expr>, Type)>> {
        if let (true, [number]) = (name == TO_NUMERIC.name, &arguments[..]) {
            let number = self.coerce(number.clone(), Type::NUMERIC, Context::Explicit)?;
            return Ok(Some((&TO_NUMERIC, vec![number], Type::NUMERIC)));
        }
        let Some(line) = LINES.get(name) else { return Ok(None) };
        let arguments =
            arguments.into_iter().map(|argument| self.settled(argument)).collect::<Result<Vec<_>>>()?;
        let stand_in = |argument: &Expr| match &argument.kind {
            Kind::Constant(constant) => Value::constant(constant.clone(), argument.of),
            _ => Value::new(col("value"), argument.of),
        };
        // A record takes the form that the kernel gives.
        let result = Value::kernel(name, arguments.iter().map(stand_in).collect(), Type::RECORD);
        Ok(result.ok().map(|result| (line, arguments, Type::of_form(&result.form).unmodified())))
    }
}
