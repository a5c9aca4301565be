//! What functions such as `current_user` give in a query on tables.

use std::collections::BTreeSet;

use berth_binder::parse::skim::{self, Lexeme};
use berth_binder::{SESSION_FUNCTIONS, SessionValues};
use berth_types::{DATABASE, Result};

use super::Session;
use crate::sql::Reads;

impl Session {
    /// With the values of just those functions that `sql` names, so that its plan serves as many sessions as it can.
    pub(super) async fn settings_for(&self, sql: &str, reads: Reads) -> Result<berth_coordinator::Settings> {
        let (mut settings, mut values) =
            (self.settings.query.clone().at(self.transaction.times), SessionValues::default());
        settings.note_written(self.transaction.writes.iter().flat_map(|writes| writes.written()));
        if reads != Reads::TablesAndSession {
            return Ok(settings);
        }
        let mut named = BTreeSet::new();
        let function =
            |(lexeme, _): (Lexeme, _)| SESSION_FUNCTIONS.into_iter().find(|name| lexeme.is_word(name));
        named.extend(skim::lexemes(sql).filter_map(function));
        for name in named {
            let value = match name {
                "current_catalog" | "current_database" => Some(DATABASE.to_owned()),
                "current_schema" => {
                    let snapshot =
                        self.frontend.coordinator.catalog().latest().await?.as_edited(self.edits())?;
                    self.current_schema(&snapshot).cloned()
                }
                "current_setting" => {
                    values.settings =
                        self.settings.all().map(|(name, value)| (name.to_lowercase(), value)).collect();
                    None
                }
                "pg_backend_pid" => Some(self.pid.to_string()),
                "version" => Some(format!("PostgreSQL {}", self.settings.get("server_version")?)),
                "session_user" => Some(self.user.name.to_string()),
                _ => Some(self.login.name.to_string()),
            };
            values.functions.insert(name.to_owned(), value);
        }
        Ok(settings.with_session_values(values))
    }
}
