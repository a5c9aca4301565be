//! Functions of the session, such as `current_user`, become constants. The plan is then good for all who agree on them.

use std::collections::BTreeMap;

use berth_types::Result;
use datafusion::sql::sqlparser::ast::{DataType, Expr, Function, FunctionArguments, Value};
use serde::{Deserialize, Serialize};

use crate::ast::{cast, folded, plain_arguments, quoted, text};
use crate::reference::missing_setting;

/// They take no arguments, but for `current_setting`.
pub const SESSION_FUNCTIONS: [&str; 10] = [
    "current_catalog",
    "current_database",
    "current_role",
    "current_schema",
    "current_setting",
    "current_user",
    "pg_backend_pid",
    "session_user",
    "user",
    "version",
];

/// What the functions that a statement names would give. Most statements name none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionValues {
    /// `None` is NULL.
    pub functions: BTreeMap<String, Option<String>>,
    /// For `current_setting`, by names in lower case.
    pub settings: BTreeMap<String, String>,
}

impl SessionValues {
    /// `None` unless `name` is one of the [`SESSION_FUNCTIONS`].
    pub(super) fn of(&self, name: &str, arguments: &[Expr]) -> Option<Result<Expr>> {
        SESSION_FUNCTIONS.contains(&name).then(|| {
            let value = match (name, self.functions.get(name), arguments) {
                ("current_setting", Some(_), [setting, rest @ ..]) if let Some(setting) = quoted(setting) => {
                    let may_be_missing =
                        matches!(rest, [Expr::Value(flag)] if flag.value == Value::Boolean(true));
                    let value = self.settings.get(&setting.to_lowercase());
                    if value.is_none() && !may_be_missing {
                        return Err(missing_setting(setting));
                    }
                    value
                }
                (_, Some(value), []) if name != "current_setting" => value.as_ref(),
                _ => {
                    let message =
                        format!("not supported: {name} in a view or a default, or with these arguments");
                    return Err(berth_types::Code::Unsupported.error(message));
                }
            };
            let kind = if name == "pg_backend_pid" { DataType::Integer(None) } else { DataType::Text };
            Ok(cast(value.map_or(Expr::value(Value::Null), text), kind))
        })
    }

    pub(super) fn of_call(&self, call: &Function) -> Option<Result<Expr>> {
        let [name] = &call.name.0[..] else { return None };
        let name =
            Some(folded(name.as_ident()?)).filter(|name| SESSION_FUNCTIONS.contains(&name.as_str()))?;
        let arguments = match &call.args {
            FunctionArguments::List(list) => plain_arguments(&list.args)?,
            _ => Vec::new(),
        };
        self.of(&name, &arguments)
    }
}
