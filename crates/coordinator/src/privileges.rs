//! Checks a plan against its caller's grants. It is done for every run, so one cached plan serves all who may run it.

use std::collections::BTreeSet;

use berth_catalog::{Edit, Pinned, Privileges, Snapshot};
use berth_planner::Options;
use berth_sql::change::Needs;
use berth_types::{Code, Error, Result, Table};

use crate::planners::Job;
use crate::plans::Planned;
use crate::{Caller, Coordinator, Settings, Source};

impl Caller {
    /// `planned` is valid in `read`. The grants are those of `newest`, which is the same unless `read` is a
    /// transaction's old version.
    pub(crate) fn check(&self, planned: &Planned, read: &Snapshot, newest: &Snapshot) -> Result<()> {
        self.check_by(planned, read, newest)?;
        // A grant may have been made because a column or a view had just been replaced.
        if !std::ptr::eq(read, newest) && !planned.tables().all(|table| newest.has_unchanged(table)) {
            self.check_by(planned, read, read)?;
        }
        Ok(())
    }

    fn check_by(&self, planned: &Planned, read: &Snapshot, granting: &Snapshot) -> Result<()> {
        let (rights, mut checked) = (granting.access.rights(&self.principal)?, BTreeSet::new());
        let target = planned.change.as_ref().map(|change| &change.table);
        if let Some(change) = &planned.change {
            rights.check_table(&change.table, privileges(change.needs))?;
        }
        let is_target = |table: &Table| target.is_some_and(|target| target.id == table.id);
        for table in planned.tables().filter(|table| !is_target(table) && planned.named.contains(&table.name))
        {
            rights.check_read(table, read, &mut checked)?;
        }
        // The rest should be its views' sources, which are checked already. What no view accounts for is its own read.
        for table in planned.tables().filter(|table| !is_target(table) || planned.scans(table.id)) {
            if !checked.contains(&table.id) {
                rights.check_read(table, read, &mut checked)?;
            }
        }
        Ok(())
    }
}

impl Coordinator {
    /// Passes on the outcome of planning `source`, unless it is an error that may speak of a table that `caller` does not
    /// see. That becomes the refusal which a statement without the mistake would get.
    pub async fn concealing<T>(
        &self,
        outcome: Result<T>,
        caller: Option<&Caller>,
        (source, settings): (&Source, &Settings),
        (edits, version): (&[Edit], Option<&Pinned>),
    ) -> Result<T> {
        let (Err(error), Some(Caller { principal })) = (&outcome, caller) else { return outcome };
        if matches!(error.code, Code::Busy | Code::Unavailable) {
            return outcome;
        }
        let newest = self.catalog.cached().as_edited(edits)?;
        let read = version.map_or(Ok(newest.clone()), |version| version.snapshot().as_edited(edits))?;
        let newest = newest.with_grants_for(&read);
        let rights = newest.access.rights(principal)?;
        let options = &settings.planner;
        let job = match source {
            Source::Sql { text, .. } => Job::Named { sql: text.clone(), options: options.clone() },
            Source::Plan(_) => {
                Job::plan(source, &Options { workers: read.workers.len().max(1), ..options.clone() })?
            }
        };
        let all = job.may_name(&read.tables);
        let mut seen = all.clone();
        seen = seen.into_iter().filter(|(_, state)| rights.check_seen(&state.table).is_ok()).collect();
        if seen.len() == all.len() {
            return outcome;
        }
        if let Source::Plan(_) = source {
            // It needs the tables under its views too, so it fails in the same way without those that it does not name.
            let without = self.planners.run(&principal.name, &job, &seen).await?.error();
            let refusal = || Code::Forbidden.error("permission denied for a table that the plan names");
            return Err(without.filter(|it| it == error).unwrap_or_else(refusal));
        }
        let reply = self.planners.run(&principal.name, &job, &all).await?;
        // Its own error is one of the text alone.
        let named: Vec<String> = reply.decode().map_err(|_| Error::clone(error))?;
        named.iter().try_for_each(|key| rights.check_seen(&all[key].table)).and(outcome)
    }
}

fn privileges(Needs { select, insert, update, delete }: Needs) -> Privileges {
    let each = [
        (select, Privileges::SELECT),
        (insert, Privileges::INSERT),
        (update, Privileges::UPDATE),
        (delete, Privileges::DELETE),
    ];
    each.into_iter().filter(|(is_needed, _)| *is_needed).fold(Privileges::NONE, |all, (_, one)| all | one)
}
