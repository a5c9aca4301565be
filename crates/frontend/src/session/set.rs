//! SET, RESET and SHOW. A transaction that rolls back undoes its SETs.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use berth_plan::{Error, Result};

use super::{Outcome, Session, done, text_row};
use crate::settings;

impl Session {
    pub(super) fn reset_settings(&mut self) {
        let defaults = self.settings.defaults(&self.login);
        self.transaction.settings_before.get_or_insert(std::mem::replace(&mut self.settings, defaults));
        self.transaction.settings_after = None;
    }

    pub(super) fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<Outcome> {
        let tag = if value.is_some() { "SET" } else { "RESET" };
        let value = value
            .map_or_else(|| self.settings.defaults(&self.login).get(name), |value| Ok(value.to_owned()))?;
        let transaction = &mut self.transaction;
        transaction.settings_before.get_or_insert_with(|| self.settings.clone());
        if local {
            transaction.settings_after.get_or_insert_with(|| self.settings.clone());
        } else if let Some(after) = &mut transaction.settings_after {
            after.set(name, &value)?;
        }
        self.settings.set(name, &value).map(|()| done(tag))
    }

    pub(super) fn show(&self, name: &str) -> Result<RecordBatch> {
        if name == "transaction_read_only" {
            return Ok(text_row(&[(name, if self.is_read_only() { "on" } else { "off" })]));
        }
        if name != "all" {
            return Ok(text_row(&[(settings::spelling(name), &self.settings.get(name)?)]));
        }
        let (names, values): (Vec<_>, Vec<_>) = self.settings.all().unzip();
        let (names, values) = (Arc::new(StringArray::from(names)), Arc::new(StringArray::from(values)));
        RecordBatch::try_from_iter([("name", names as _), ("setting", values as _)]).map_err(Error::internal)
    }
}
