//! Expressions that give one of several values: CASE, COALESCE, GREATEST, LEAST and NULLIF.

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast;

use super::{Bound, Unknown};
use crate::bind::Binder;
use crate::tree::{Expr, Kind};
use crate::types::{Base, Type};

impl Binder<'_> {
    pub(super) fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        arms: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let operand = operand.map(|value| self.measured(|binder| binder.typed(value).map(Bound::Typed)));
        let operand = operand.transpose()?;
        // ELSE comes first, as PostgreSQL has it when it chooses the type.
        let (mut conditions, mut results) = (Vec::new(), vec![Bound::Unknown(Unknown::Null)]);
        for ast::CaseWhen { condition, result } in arms {
            conditions.push(match &operand {
                None => self.condition(condition, "CASE/WHEN")?,
                Some(operand) => {
                    let tested = Expr { kind: Kind::Operand, of: operand.value.of().unwrap_or(Type::TEXT) };
                    let value = self.expr(condition)?;
                    self.operator("=", tested.into(), value)?
                }
            });
            results.push(self.expr(result)?);
        }
        if let Some(operand) = operand.as_ref().filter(|_| !share_operand(&conditions)) {
            conditions.iter().try_for_each(|_| self.count_copy(operand.terms))?;
        }
        if let Some(otherwise) = otherwise {
            results[0] = self.expr(otherwise)?;
        }
        let (of, mut results) = self.common(results, "CASE")?;
        let operand = operand.map(|operand| self.settled(operand.value).map(Box::new)).transpose()?;
        let otherwise = results.remove(0).into();
        Ok(Expr {
            kind: Kind::Case { operand, arms: conditions.into_iter().zip(results).collect(), otherwise },
            of,
        })
    }

    pub(super) fn choice(&mut self, name: &str, values: Vec<Bound>) -> Result<Expr> {
        let construct = name.to_uppercase();
        if values.is_empty() || name == "nullif" && values.len() != 2 {
            return Err(
                Code::Syntax.error(format!("syntax error: wrong number of arguments for {construct}"))
            );
        }
        if name == "nullif" {
            let (equals, pair) = self.equality(values)?;
            return Ok(Expr { of: pair[0].of, kind: Kind::NullIf(equals, pair) });
        }
        let (of, values) = self.common(values, &construct)?;
        let kind = match name {
            "coalesce" => Kind::Coalesce(values),
            "greatest" => self.sortable(of).map(|()| Kind::Greatest(values))?,
            _ => self.sortable(of).map(|()| Kind::Least(values))?,
        };
        Ok(Expr { kind, of })
    }
}

/// Whether all compare the operand in one form, so that the plan has it only once.
fn share_operand(conditions: &[Expr]) -> bool {
    conditions.iter().all(|condition| match (&condition.kind, &conditions[0].kind) {
        (Kind::Call(own, sides), Kind::Call(first, others)) => {
            // The forms of these depend on the other side.
            let is_fixed = !matches!(sides[0].of.base, Base::Numeric | Base::Record | Base::Uuid);
            is_fixed && own == first && sides[0] == others[0]
        }
        _ => false,
    })
}
