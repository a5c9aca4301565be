//! Checks a plan against its caller's grants and policies. It is done for every run, so one cached plan serves all who may run it.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_catalog::{Access, Edit, Pinned, Privileges, Rights, Snapshot};
use berth_planner::Options;
use berth_sql::change::Change;
use berth_types::{Code, ColumnsRead, Error, Result};
use berth_writer::Transaction;

use crate::planners::Job;
use crate::plans::Planned;
use crate::{Caller, Coordinator, Mode, Request, Settings, Site, Source};

/// For one run of a statement.
const PLANS_MAX: usize = 4;

impl Caller {
    /// `planned` is valid in `read`, and `newest` has the [grants for](Snapshot::with_grants_for) that.
    pub(crate) fn check(&self, planned: &Planned, read: &Snapshot, newest: &Snapshot) -> Result<()> {
        let tables = Vec::from_iter(planned.tables().map(|table| &**table));
        newest.check_then_and_now(&self.principal, tables.into_iter(), |granting| {
            self.check_by(planned, read, granting)
        })
    }

    fn check_by(&self, planned: &Planned, read: &Snapshot, granting: &Access) -> Result<()> {
        let (rights, mut checked) = (granting.rights(&self.principal)?, BTreeSet::new());
        planned.tables().try_for_each(|table| rights.check_not_closed(table))?;
        let target = planned.change.as_ref().map(|change| change.table.id);
        planned.change.iter().try_for_each(|change| check_change(&rights, change))?;
        let reads = &planned.reads.columns;
        for table in planned.tables().filter(|it| Some(it.id) != target && planned.named.contains(&it.name)) {
            match reads.iter().any(|read| (read.through, read.table) == (None, table.id)) {
                true => rights.check_table(table, Privileges::NONE)?,
                false => rights.check_read(table, read, &mut checked)?,
            }
        }
        let find = |id| {
            planned.tables().find(|it| it.id == id).ok_or_else(|| Error::internal("a plan lacks a table"))
        };
        for ColumnsRead { through, table, columns } in reads {
            let table = find(*table)?;
            let check = |rights: &Rights| rights.check_columns(table, Privileges::SELECT, columns);
            through.map_or_else(|| check(&rights), |view| rights.check_as_owner(find(view)?, check))?;
            // The binder has not opened a materialized view.
            if table.view.is_some() {
                rights.check_owners_read(table, read, &mut checked)?;
            }
            checked.insert(table.id);
        }
        checked.extend(planned.change.iter().filter(|it| it.needs.select).map(|it| it.table.id));
        // What nothing accounts for is its own read.
        for table in planned.tables().filter(|it| Some(it.id) != target || planned.scans(it.id)) {
            if !checked.contains(&table.id) {
                rights.check_read(table, read, &mut checked)?;
            }
        }
        Ok(())
    }
}

impl Coordinator {
    /// `planned`, or if its policies have changed another plan, once the request has been found to be allowed.
    pub(crate) async fn authorised(
        &self,
        request: &Request,
        mut planned: Arc<Planned>,
        read: &Arc<Snapshot>,
    ) -> Result<Arc<Planned>> {
        for _ in 0..PLANS_MAX {
            if self.may_run(request, &planned, read).await? {
                return Ok(planned);
            }
            planned = Box::pin(self.planned(request, read.clone())).await?;
        }
        Err(Code::Conflict.error("the policies of a table keep changing: try again"))
    }

    /// False if the plan does not have the policies that are now in force. It fails for any other lack of rights.
    pub(crate) async fn may_run(
        &self,
        request: &Request,
        planned: &Planned,
        read: &Arc<Snapshot>,
    ) -> Result<bool> {
        // Its owner may change a table's layout, and sees no row by that.
        if matches!(request.site, Site::Copy { .. }) {
            return Ok(true);
        }
        let newest = match (&request.caller, &request.version) {
            (Some(_), Some(_)) => {
                self.catalog.latest().await?.as_edited(&request.edits)?.with_grants_for(read)
            }
            _ => read.clone(),
        };
        if !planned.obeys(request.reader(), &newest) {
            return Ok(false);
        }
        request.caller.iter().try_for_each(|caller| caller.check(planned, read, &newest))?;
        // One of its tables may say who sees which rows of another, and its old rows would give that right back.
        if let Some(view) = planned.reads.opaque_join.as_ref().filter(|_| request.settings.as_of.is_some()) {
            return Err(Code::Forbidden.error(format!(
                "permission denied to read view \"{view}\" in a snapshot: it has a join or a subquery, so this takes the \
                 right to read all of its tables"
            )));
        }
        // Where some rows choose others, to hide more of the first can show more of the second. So the rules of two times
        // cannot be joined.
        if (planned.reads.relates_hidden_rows || planned.rules.sources().next().is_some())
            && newest.has_other_rules_than_then(request.reader(), planned.tables())
        {
            let why =
                "a policy or a view chooses rows by other rows, and both rows and policies have changed";
            return Err(match request.settings.as_of {
                Some(_) => Code::Forbidden.error(format!("permission denied: {why} since the snapshot")),
                None => Code::Conflict.error(format!("{why} since this transaction began: try again")),
            });
        }
        // The statistics count hidden rows, and would show in the plan.
        if matches!(request.mode, Mode::Export) && planned.rules.hides_rows() {
            return Err(Code::Unsupported
                .error("a query from which a policy or a view hides rows cannot be exported as a plan"));
        }
        if !planned.rules.is_empty() {
            check_under_policies(request, planned, read, &newest)?;
        }
        // Its transaction may have replaced a table before a policy came to read that.
        if !request.edits.is_empty() && planned.rules.sources().next().is_some() {
            self.catalog.cached().check_views(&request.edits)?;
        }
        Ok(true)
    }

    /// Fails if an old transaction has changed a table that says which rows of an earlier form it sees. It may have done so
    /// by a right that it has only got since, and that must not open the rows of then. `read` has its edits.
    pub(crate) fn check_own_changes_open_nothing(
        &self,
        request: &Request,
        (planned, read): (&Planned, &Snapshot),
        writes: &Transaction,
    ) -> Result<()> {
        let Some((caller, base)) = request.caller.as_ref().zip(request.version.as_ref()) else {
            return Ok(());
        };
        let is_joining =
            |id: &_| planned.reads.opaque_join.is_some() && planned.rules.opaque_views.contains(id);
        let views = planned.tables().filter(|it| is_joining(&it.id)).flat_map(|view| view.sources());
        let (mut open, mut seen) = (Vec::from_iter(planned.rules.sources().chain(views)), BTreeSet::new());
        while let Some(key) = open.pop() {
            let Some(table) = read.tables.get(key).map(|it| &it.table).filter(|_| seen.insert(key)) else {
                continue;
            };
            open.extend(table.sources());
            if base.has_unchanged(table) && writes.written().all(|it| it.id != table.id) {
                continue;
            }
            let newest = self.catalog.cached().as_edited(&request.edits)?.with_grants_for(read);
            if newest.has_earlier_form(&caller.principal, planned.tables().map(|it| &**it)) {
                return Err(Code::Conflict.error(format!(
                    "this transaction has changed \"{key}\", which says what rows it may see, and others have meanwhile \
                     changed rights and rows: try again"
                )));
            }
            break;
        }
        Ok(())
    }

    /// Passes on the outcome of planning `source`, unless it is an error that may speak of a table that `caller` does not
    /// see. That becomes the refusal which a statement without the mistake would get.
    pub async fn concealing<T>(
        &self,
        outcome: Result<T>,
        caller: Option<&Caller>,
        (source, settings): (&Source, &Settings),
        (edits, version): (&[Edit], Option<&Pinned>),
    ) -> Result<T> {
        let (Err(error), Some(Caller { principal, .. })) = (&outcome, caller) else { return outcome };
        if matches!(error.code, Code::Busy | Code::Unavailable) {
            return outcome;
        }
        let newest = self.catalog.cached().as_edited(edits)?;
        let read = version.map_or(Ok(newest.clone()), |version| version.snapshot().as_edited(edits))?;
        let newest = newest.with_grants_for(&read);
        newest.access.rights(principal)?;
        let options = &settings.planner;
        let mut job = match source {
            Source::Sql { text, .. } => Job::Named { sql: text.clone(), options: options.clone() },
            Source::Plan(_) => {
                Job::plan(source, &Options { workers: read.workers.len().max(1), ..options.clone() })?
            }
        };
        let reader = berth_catalog::Subject { principal: Some(principal), sender: None };
        let all = job.restrict(&read.tables, reader, &newest);
        let mut seen = all.clone();
        seen = seen
            .into_iter()
            .filter(|(_, state)| newest.check_seen_by(principal, &state.table).is_ok())
            .collect();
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
        named.iter().try_for_each(|key| newest.check_seen_by(principal, &all[key].table)).and(outcome)
    }
}

fn check_under_policies(
    request: &Request,
    planned: &Planned,
    read: &Snapshot,
    newest: &Snapshot,
) -> Result<()> {
    // Its old rows would give rights that have been taken away.
    if let Some(key) = planned.rules.todays_sources().next().filter(|_| request.settings.as_of.is_some()) {
        return Err(Code::Forbidden
            .error(format!("permission denied to read a snapshot under a policy that reads \"{key}\"")));
    }
    // Today's policy names its tables by today's keys.
    let is_another =
        |key: &&str| read.tables.get(*key).is_some_and(|then| !newest.has_unchanged(&then.table));
    if let Some(key) = planned.rules.todays_sources().find(is_another) {
        return Err(Code::Conflict.error(format!(
            "\"{key}\", which a policy reads, has meanwhile been altered or replaced: try again"
        )));
    }
    match request.mode {
        Mode::Run => Ok(()),
        _ if request.caller.as_ref().is_none_or(|caller| caller.is_admins_session) => Ok(()),
        _ => Err(Code::Forbidden.error(
            "permission denied to EXPLAIN a query under row-level security, since estimates and counts tell of hidden \
             rows: an admin can, after SET ROLE",
        )),
    }
}

fn check_change(rights: &Rights, Change { table, needs, .. }: &Change) -> Result<()> {
    rights.check_table(table, if needs.delete { Privileges::DELETE } else { Privileges::NONE })?;
    let each = [
        (needs.insert, Privileges::INSERT, &needs.inserted),
        (needs.update, Privileges::UPDATE, &needs.updated),
        (needs.select, Privileges::SELECT, &needs.read),
    ];
    let mut needed = each.into_iter().filter(|(is_needed, ..)| *is_needed);
    needed.try_for_each(|(_, privilege, columns)| rights.check_columns(table, privilege, columns))
}
