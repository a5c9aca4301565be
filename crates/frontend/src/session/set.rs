//! SET, RESET and SHOW. A transaction that rolls back undoes its SETs.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use berth_types::{Code, Error, Result};

use super::{Block, Outcome, Session, done, text_row};
use crate::settings::{self, Settings};
use crate::sql::Modes;

impl Session {
    /// From here on, RESET goes back to the present values.
    pub fn keep_settings_as_defaults(&mut self) {
        self.skip_unusable_schemas();
        self.defaults = self.settings.clone();
    }

    pub(super) fn reset_settings(&mut self) -> Result<()> {
        let modes = self.modes_to_keep();
        let before = std::mem::replace(&mut self.settings, self.defaults.clone());
        self.settings.query.search_path_mut().temporary.clone_from(&before.query.search_path().temporary);
        self.transaction.settings_before.get_or_insert(before);
        self.transaction.settings_after = None;
        self.keep_modes(modes)
    }

    /// Those of a block, which a change of the session's defaults must leave as they are.
    fn modes_to_keep(&self) -> Modes {
        let is_block = self.block() != Block::Implicit;
        Modes {
            is_repeatable: is_block.then(|| self.settings.is_repeatable()),
            read_only: is_block.then(|| self.is_read_only()),
        }
    }

    fn keep_modes(&mut self, Modes { is_repeatable, read_only }: Modes) -> Result<()> {
        self.transaction.read_only = read_only.or(self.transaction.read_only);
        let Some(is_repeatable) = is_repeatable else { return Ok(()) };
        self.transaction.settings_before.get_or_insert_with(|| self.settings.clone());
        self.transaction.settings_after.get_or_insert_with(|| self.settings.clone());
        self.settings.set(settings::TRANSACTION_ISOLATION, settings::isolation_level(is_repeatable))
    }

    pub(super) fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<Outcome> {
        if [settings::ISOLATION, settings::READ_ONLY].contains(&name) {
            self.keep_modes(self.modes_to_keep())?;
        }
        if let (berth_catalog::RESOURCE_GROUP, Some(group)) = (name, value) {
            self.settings.check_may_set(name)?;
            self.frontend
                .coordinator
                .check_resource_group(&group.trim().to_ascii_lowercase(), self.edits())?;
        }
        if name == settings::ROLE {
            self.login_as(value, &self.frontend.coordinator.catalog().cached())?;
        }
        let is_isolation = name == settings::TRANSACTION_ISOLATION;
        if is_isolation
            && self.transaction.has_read
            && value.map(settings::is_repeatable).transpose()? != Some(self.settings.is_repeatable())
        {
            return Err(Code::ActiveTransaction.error("the isolation level must be set before any query"));
        }
        let local = local || is_isolation;
        let change = |settings: &mut Settings| match value {
            Some(value) => settings.set(name, value),
            None => settings.reset(name, &self.defaults),
        };
        let transaction = &mut self.transaction;
        transaction.settings_before.get_or_insert_with(|| self.settings.clone());
        if local {
            transaction.settings_after.get_or_insert_with(|| self.settings.clone());
        } else if let Some(after) = &mut transaction.settings_after {
            change(after)?;
        }
        change(&mut self.settings)?;
        Ok(done(if value.is_some() { "SET" } else { "RESET" }))
    }

    pub(super) fn set_default_modes(&mut self, modes: Modes) -> Result<Outcome> {
        if let Some(read_only) = modes.read_only {
            self.set(settings::READ_ONLY, Some(if read_only { "on" } else { "off" }), false)?;
        }
        if let Some(is_repeatable) = modes.is_repeatable {
            self.set(settings::ISOLATION, Some(settings::isolation_level(is_repeatable)), false)?;
        }
        Ok(done("SET"))
    }

    pub(super) fn set_modes(&mut self, modes: Modes) -> Result<()> {
        if modes.read_only == Some(false)
            && self.is_read_only()
            && (self.transaction.has_read || self.last_savepoint().is_some())
        {
            return Err(Code::ActiveTransaction.error("READ WRITE must be set before any query or savepoint"));
        }
        if let Some(is_repeatable) = modes.is_repeatable {
            self.set(settings::TRANSACTION_ISOLATION, Some(settings::isolation_level(is_repeatable)), true)?;
        }
        self.transaction.read_only = modes.read_only.or(self.transaction.read_only);
        Ok(())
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
