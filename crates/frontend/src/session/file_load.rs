//! COPY from a place. Its files are listed once, and loaded in *parts*, each an `INSERT ... SELECT` of one transaction.
//! So what workers hold between their stages, and what a lost one costs, does not grow with the load.
//!
//! With a [ledger], each part is a commit of its own.

mod ledger;

use std::sync::Arc;

use berth_catalog::{Label, Privileges};
use berth_coordinator::StatementFiles;
use berth_lake::{BadRows, Files, REJECTS};
use berth_planner::Type;
use berth_types::{Code, Column, Error, FileCall, Name, Result, Table};

use super::{Outcome, Parameters, Session};
use crate::interrupt::Interrupt;
use crate::sql::{FileLoad, parse_off_thread, quote, quote_table};

/// Of files, for each worker. Unpacked, it is about a gigabyte.
const PART_BYTES: u64 = 256 << 20;

/// A load that is under way.
struct Loading<'a> {
    load: &'a FileLoad,
    table: Arc<Table>,
    /// Its ledger, once that has been read.
    list: Option<Arc<Table>>,
    /// As an INSERT lists them.
    columns: String,
    interrupt: &'a Interrupt,
    /// What `system.queries` shows of the present part.
    shown: String,
    rows: u64,
    rejected: u64,
    chosen: ledger::Chosen,
}

impl Session {
    pub(super) async fn load_files(&mut self, load: &FileLoad, interrupt: &Interrupt) -> Result<Outcome> {
        if load.ledger.is_some() && (self.check_in_block("").is_ok() || self.holds_resources()) {
            return Err(Code::ActiveTransaction
                .error("COPY with RESUME commits as it goes, so it cannot run inside a transaction block"));
        }
        let table = self.table_to_fill(&load.table, Privileges::INSERT).await?;
        let (place, options) = self.place(&load.from, Privileges::SELECT).await?;
        let columns = columns_of(&table, &load.columns)?;
        if let Some(label) = &load.label {
            let own = Label::new(self.login.principal.as_ref().map(|principal| &*principal.name), label);
            if self.writes().set_label(own, &table)? {
                self.notices.push(format!("a load with the label \"{label}\" {}", Label::REPEATED));
            }
        }
        let names = Vec::from_iter(columns.iter().map(|column| quote(&column.name))).join(", ");
        let all = table.visible_columns().map(|(_, column)| column.name.clone());
        let unlisted = all.filter(|name| !load.columns.contains(name)).collect();
        let (columns, zone) =
            ((columns, (!load.columns.is_empty()).then_some(unlisted)), self.settings.time_zone().clone());
        let mut files =
            Files::to_load(place, load.from.format, options, columns, zone, self.memory_of_looks()).await?;
        self.notices.extend_from_slice(files.notices());
        let _charge = self.quota.wait_for(files.memory_bytes()).await?;
        let mut loading = Loading {
            load,
            table,
            list: None,
            columns: names,
            interrupt,
            shown: String::new(),
            rows: 0,
            rejected: 0,
            chosen: Default::default(),
        };
        let (all_files, all_bytes) = (files.files().len(), files.bytes());
        if let Some((rejects, _)) = &load.rejects {
            let columns =
                REJECTS.map(|(name, kind)| format!("{name} {}", Type::of_form(&kind.arrow()).sql()));
            self.create_unless_there(rejects, &columns.join(", "), interrupt).await?;
        }
        if let Some(ledger) = &load.ledger {
            files = self.not_yet_loaded(files, ledger, &mut loading).await?;
        }
        let workers = self.frontend.coordinator.catalog().cached().workers.clone();
        let part_bytes = load.part_bytes.unwrap_or(PART_BYTES * workers.len() as u64);
        let cores = if load.part_bytes.is_some() {
            1
        } else {
            workers.iter().map(|worker| worker.cores as usize).sum()
        };
        let (mut done_files, mut done_bytes) = (all_files - files.files().len(), all_bytes - files.bytes());
        self.notices.extend(
            (done_files > 0).then(|| format!("{done_files} of the {all_files} files were loaded before")),
        );
        for part in files.parts(part_bytes, cores) {
            let percent = u128::from(done_bytes) * 100 / u128::from(all_bytes.max(1));
            loading.shown = format!(
                "{load} -- {percent}% loaded: {done_files} of {all_files} files, {} rows",
                loading.rows
            );
            let rows_before = loading.rows;
            self.writes().set_loading(load.label.is_some() || load.ledger.is_some());
            self.load_part(&part, &mut loading).await?;
            if let Some(ledger) = &load.ledger {
                self.commit_part(&part, loading.rows - rows_before, ledger, &mut loading).await?;
            }
            self.transaction.writes.iter_mut().for_each(|writes| writes.set_loading(false));
            (done_files, done_bytes) = (done_files + part.files().len(), done_bytes + part.bytes());
        }
        if let (Some((table, _)), rejected @ 1..) = (&load.rejects, loading.rejected) {
            self.notices.push(format!("{rejected} bad rows were set aside in {table}"));
        }
        let is_repeat = self.transaction.writes.as_ref().is_some_and(|writes| writes.is_repeat());
        Ok(Outcome::Done { tag: "COPY", rows: Some(if is_repeat { 0 } else { loading.rows }) })
    }

    /// Bad rows are found by a pass of their own, so that none is skipped unless it has been set aside.
    async fn load_part(&mut self, part: &Files, loading: &mut Loading<'_>) -> Result<()> {
        let (load, mut bad_rows) = (loading.load, BadRows::Fail);
        // A load may take days, and a REVOKE must end it.
        self.place(&load.from, Privileges::SELECT).await?;
        if let Some((table, limit)) = &load.rejects {
            let into = format!("{} ({})", quote_table(table), REJECTS.map(|(name, _)| name).join(", "));
            let ending = format!(" LIMIT {}", (limit - loading.rejected).min(u64::from(u32::MAX) << 16) + 1);
            let found = self.insert_files(&into, part.with_bad_rows(BadRows::Give), &ending, loading).await?;
            loading.rejected += found;
            // A repeat sets none aside, and reads the good ones only for their digest.
            let are_aside = found > 0 && loading.rejected <= *limit || self.writes().is_repeat();
            bad_rows = if are_aside { BadRows::Skip } else { BadRows::Fail };
        }
        let into = format!("{} ({})", quote_table(&load.table), loading.columns);
        let files = part.with_bad_rows(bad_rows).with_digest(load.ledger.is_none() && self.may_have_label());
        let outcome = self.insert_files(&into, files, "", loading).await;
        loading.rows += match load.rejects {
            Some((_, limit)) if loading.rejected > limit => {
                let first = outcome.err().unwrap_or_else(|| Error::internal("a bad row was loaded"));
                return Err(first.at(format_args!("more than REJECT_LIMIT {limit} rows are bad")));
            }
            _ => outcome?,
        };
        Ok(())
    }

    async fn insert_files(
        &mut self,
        into: &str,
        files: Files,
        ending: &str,
        loading: &Loading<'_>,
    ) -> Result<u64> {
        self.check_write_cancelled()?;
        let savepoints = self.savepoints_made();
        self.transaction.listed_writes.finish(savepoints);
        self.transaction.listed_writes.lead = Some(String::new());
        let call = FileCall { options: Default::default(), ..loading.load.from.clone() };
        let sql = format!("INSERT INTO {into} SELECT * FROM {call}{ending}");
        let files = Some(Arc::new(StatementFiles {
            read: vec![(call, files)],
            ..self.no_files(loading.shown.clone())
        }));
        match self.run_own(&sql, &Parameters { files, ..Parameters::default() }, loading.interrupt).await? {
            Outcome::Done { rows: Some(rows), .. } => Ok(rows),
            _ => Err(Error::internal("an INSERT has no count")),
        }
    }

    async fn run_own(
        &mut self,
        sql: &str,
        parameters: &Parameters,
        interrupt: &Interrupt,
    ) -> Result<Outcome> {
        Box::pin(self.dispatch(&parse_off_thread(sql).await?, parameters, interrupt)).await
    }

    async fn create_unless_there(
        &mut self,
        name: &Name,
        columns: &str,
        interrupt: &Interrupt,
    ) -> Result<Arc<Table>> {
        let (snapshot, first_edit) = (self.snapshot().await?, self.edits().len());
        if let Ok(table) = self.table_named(&snapshot, name) {
            return Ok(table);
        }
        self.run_own(
            &format!("CREATE TABLE {} ({columns}) WITH (buckets = 8)", quote_table(name)),
            &Parameters::default(),
            interrupt,
        )
        .await?;
        self.settle_edits(first_edit).await?;
        let snapshot = self.snapshot().await?;
        self.table_named(&snapshot, name)
    }
}

impl Loading<'_> {
    /// As a ledger has it.
    fn place(&self) -> &str {
        self.load.from.place.trim_end_matches('/')
    }
}

impl std::fmt::Display for FileLoad {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(crate::sql::as_shown(&format!(
            "COPY {} FROM {}",
            self.table,
            literal(&self.from.place)
        )))
    }
}

fn columns_of(table: &Table, names: &[String]) -> Result<Vec<Column>> {
    let named = |(at, name): (usize, &String)| match table.position(name) {
        _ if names[..at].contains(name) => {
            Err(Code::DuplicateColumn.error(format!("column \"{name}\" specified more than once")))
        }
        Some(position) => Ok(table.columns[position].clone()),
        None => Err(Code::UndefinedColumn
            .error(format!("column \"{name}\" of relation \"{}\" does not exist", table.name))),
    };
    match names {
        [] => Ok(table.visible_columns().map(|(_, column)| column.clone()).collect()),
        _ => names.iter().enumerate().map(named).collect(),
    }
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
