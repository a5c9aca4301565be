//! The types that only system tables have: `regclass` and its kin, and vectors such as `indkey`.

use berth_types::Result;

use super::text;
use crate::bind::{Binder, unsupported};
use crate::tree::Expr;
use crate::types::{Base, Context, Type};

impl Binder<'_> {
    /// The calls that a cast is made of, if it must ask the catalog or take a vector apart. Otherwise `value` as it is.
    pub(super) fn before_cast(&mut self, value: Expr, to: Type, is_strict: bool) -> Result<Expr> {
        let from = value.of;
        match (from.base, to.base) {
            (Base::Reg(_), _) if to.item().is_text() && from.is_array() => {
                Err(unsupported(format!("{from} as text")))
            }
            (Base::Reg(_), _) if to.is_text() => self.call(&format!("{from}out"), vec![value.into()]),
            (_, Base::Reg(_)) if from.is_text() && !to.is_array() => {
                self.call(&if is_strict { format!("{to}in") } else { format!("to_{to}") }, vec![value.into()])
            }
            _ if to.is_array()
                && !from.is_array()
                && let Some(array) = from.as_array() =>
            {
                let words = self.coerce(value.into(), Type::TEXT, Context::Explicit)?;
                let items = self.call("string_to_array", vec![words.into(), text(" ").into()])?;
                self.coerce(items.into(), array, Context::Explicit)
            }
            _ => Ok(value),
        }
    }
}
