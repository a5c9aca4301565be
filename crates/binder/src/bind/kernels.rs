//! Calls of kernels by their own names. An exported plan's bodies have them, since they are written from its operators.

use std::collections::HashMap;
use std::sync::LazyLock;

use berth_sql::session::SESSION;
use berth_types::Result;
use datafusion::logical_expr::col;

use super::Binder;
use super::expr::Bound;
use crate::functions::{Function, Slot, Value, line};
use crate::tree::{Expr, Kind};
use crate::types::Type;

static LINES: LazyLock<HashMap<&str, Function>> = LazyLock::new(|| {
    let kernels = SESSION.scalar_functions().iter().map(|(name, kernel)| {
        let any = line::same(name, &[Slot::Any], Slot::Any).variadic();
        (name.as_str(), Function { volatility: kernel.signature().volatility, ..any })
    });
    kernels.collect()
});

impl Binder<'_> {
    /// As [`Binder::overload`] gives it. `None` unless a kernel of this name takes such arguments.
    pub(super) fn kernel(
        &mut self,
        name: &str,
        arguments: Vec<Bound>,
    ) -> Result<Option<(&'static Function, Vec<Expr>, Type)>> {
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
