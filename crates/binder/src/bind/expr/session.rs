//! Functions of the session, such as `current_user`, become constants. The plan is then good for all who agree on them.

use crate::SESSION_FUNCTIONS;
use crate::ast::{folded, is_value_word};
use berth_sql::reference::missing_setting;
use berth_types::Result;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast;

use super::dropped::despite;
use super::{Bound, Unknown, constant, null};
use crate::bind::{Binder, unsupported};
use crate::functions::internal::{CURRENT_USER, SESSION_USER, STATEMENT_DELAY};
use crate::tree::{Expr, Kind};
use crate::types::Type;

impl Binder<'_> {
    /// `None` for a column's name.
    pub(super) fn value_word(&mut self, word: &ast::Ident) -> Option<Result<Expr>> {
        is_value_word(word).then(|| {
            let refusal = || Err(unsupported(format!("{} in this place", word.value.to_uppercase())));
            self.session_function(&folded(word), &[]).unwrap_or_else(refusal)
        })
    }

    /// `None` for any other function.
    pub(super) fn session_function(&mut self, name: &str, arguments: &[Bound]) -> Option<Result<Expr>> {
        match (name, arguments) {
            ("statement_timestamp", []) => Some(self.statement_time()),
            ("pg_typeof", [value]) => {
                let name = value.of().map_or("unknown".into(), |of| of.to_string());
                let operand = if let Bound::Typed(operand) = value { Some(operand) } else { None };
                Some(self.read(name, Type::TEXT).map(|name| despite(name, operand)))
            }
            // A query on the system's tables can ask for any setting as it runs.
            ("current_setting", _)
                if self.environment.session.settings.is_empty() && self.environment.given.is_some() =>
            {
                None
            }
            _ => SESSION_FUNCTIONS.contains(&name).then(|| self.session_value(name, arguments)),
        }
    }

    /// In terms of `now()`, which keeps its plan from being used again.
    fn statement_time(&mut self) -> Result<Expr> {
        let since = ScalarValue::new_interval_mdn(0, 0, self.environment.times.statement_delay_us() * 1000);
        let now = self.call("now", Vec::new())?;
        let since = Kind::Call(&STATEMENT_DELAY, vec![constant(since, Type::INTERVAL)]);
        self.operator("+", now.into(), Expr { kind: since, of: Type::INTERVAL }.into())
    }

    /// The user, where the statement's own text does not show that its plan depends on that.
    fn actor(&mut self, name: &str) -> Result<Expr> {
        if self.earlier.is_materialized {
            return Err(unsupported(format!("{name} in a materialized view")));
        }
        let actor = &self.environment.actor;
        let (function, user) = match name {
            "session_user" => (&SESSION_USER, &actor.session_user),
            _ => (&CURRENT_USER, &actor.current_user),
        };
        self.uses.reads_actor = true;
        Ok(Expr {
            kind: Kind::Call(function, vec![self.read(user.to_string(), Type::NAME)?]),
            of: Type::NAME,
        })
    }

    fn session_value(&mut self, name: &str, arguments: &[Bound]) -> Result<Expr> {
        let session = &self.environment.session;
        let is_stored = !self.open_views.is_empty() || !self.place.has_references;
        let value = match (name, session.functions.get(name).filter(|_| !is_stored), arguments) {
            ("current_setting", Some(_), [setting, rest @ ..])
                if let Some(setting) = constant_text(setting) =>
            {
                let may_be_missing = *rest == [constant(true, Type::BOOL).into()];
                let value = session.settings.get(&setting.to_lowercase());
                if value.is_none() && !may_be_missing {
                    return Err(missing_setting(setting));
                }
                value
            }
            (_, Some(value), []) if name != "current_setting" => value.as_ref(),
            ("current_user" | "current_role" | "session_user" | "user", None, []) => return self.actor(name),
            _ => {
                return Err(unsupported(format!(
                    "{name} in a view, a default or a policy, or with these arguments"
                )));
            }
        };
        let of = match name {
            "pg_backend_pid" => Type::INT4,
            "current_setting" | "version" => Type::TEXT,
            _ => Type::NAME,
        };
        value.cloned().map_or_else(|| null(of), |value| self.read(value, of))
    }
}

fn constant_text(value: &Bound) -> Option<&str> {
    match value {
        Bound::Unknown(Unknown::Quoted(text, _)) => Some(text),
        Bound::Typed(Expr { kind: Kind::Constant(constant), of }) if of.is_text() => constant.try_as_str()?,
        _ => None,
    }
}
