//! COPY from a place. Its files are listed once, and loaded in *parts*, each an `INSERT ... SELECT` of one transaction.
//! So what workers hold between their stages, and what a lost one costs, does not grow with the load.
//!
//! With a *ledger*, each part is a commit of its own, which also inserts the names of its files there. The ledger's key
//! is the file, so whatever fails or runs twice, no file is loaded twice.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::AsArray;
use berth_catalog::{Label, Privileges};
use berth_coordinator::StatementFiles;
use berth_lake::{BadRows, File, Files, REJECTS};
use berth_planner::Type;
use berth_types::{Code, Column, Error, FileCall, FileFormat, Name, Result, Table};

use super::{Outcome, Parameters, Session};
use crate::interrupt::Interrupt;
use crate::sql::{FileLoad, parse_off_thread, quote, quote_table};

/// Of files, for each worker. Unpacked, it is about a gigabyte.
const PART_BYTES: u64 = 256 << 20;
const LEDGER: &str = "table_name TEXT, file TEXT, version TEXT NOT NULL, place TEXT NOT NULL, \
                      loaded_at TIMESTAMPTZ DEFAULT now(), PRIMARY KEY (table_name, file)";

/// A load that is under way.
struct Loading<'a> {
    load: &'a FileLoad,
    table: Arc<Table>,
    /// As an INSERT lists them.
    columns: String,
    interrupt: &'a Interrupt,
    /// What `system.queries` shows of the present part.
    shown: String,
    rows: u64,
    rejected: u64,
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
                self.notices.push(format!(
                    "a load with the label \"{label}\" has been committed: this one changes nothing"
                ));
                return Ok(Outcome::Done { tag: "COPY", rows: Some(0) });
            }
        }
        let names = Vec::from_iter(columns.iter().map(|column| quote(&column.name))).join(", ");
        let (columns, zone) = ((columns, !load.columns.is_empty()), self.settings.time_zone().clone());
        let mut files = Files::to_load(place, load.from.format, options, columns, zone).await?;
        let _charge = self.quota.charge(files.memory_bytes())?;
        let mut loading =
            Loading { load, table, columns: names, interrupt, shown: String::new(), rows: 0, rejected: 0 };
        let (all_files, all_bytes) = (files.files().len(), files.bytes());
        if let Some((rejects, _)) = &load.rejects {
            let columns =
                REJECTS.map(|(name, kind)| format!("{name} {}", Type::of_form(&kind.arrow()).sql()));
            self.create_unless_there(rejects, &columns.join(", "), interrupt).await?;
        }
        if let Some(ledger) = &load.ledger {
            files = self.not_yet_loaded(&files, ledger, &loading).await?;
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
            self.load_part(&part, &mut loading).await?;
            if let Some(ledger) = &load.ledger {
                self.commit_part(&part, ledger, &loading).await?;
            }
            (done_files, done_bytes) = (done_files + part.files().len(), done_bytes + part.bytes());
        }
        if let (Some((table, _)), rejected @ 1..) = (&load.rejects, loading.rejected) {
            self.notices.push(format!("{rejected} bad rows were set aside in {table}"));
        }
        Ok(Outcome::Done { tag: "COPY", rows: Some(loading.rows) })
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
            bad_rows = if found > 0 && loading.rejected <= *limit { BadRows::Skip } else { BadRows::Fail };
        }
        let into = format!("{} ({})", quote_table(&load.table), loading.columns);
        let outcome = self.insert_files(&into, part.with_bad_rows(bad_rows), "", loading).await;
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

    async fn not_yet_loaded(&mut self, files: &Files, ledger: &Name, loading: &Loading<'_>) -> Result<Files> {
        let table = self.create_unless_there(ledger, LEDGER, loading.interrupt).await?;
        if !table.primary_key.iter().map(|at| &table.columns[*at].name).eq(["table_name", "file"])
            || table.is_temporary()
        {
            return Err(
                Code::WrongObjectType.error(format!("{ledger} was not made by RESUME: name a new table"))
            );
        }
        let (name, own_place, snapshot) = (&loading.table.name, loading.place(), self.snapshot().await?);
        let is_empty = snapshot.table(loading.table.id).is_some_and(|state| state.rows == 0);
        let sql = format!(
            "SELECT table_name, file, version, place FROM {} WHERE table_name = {} OR place = {}",
            quote_table(ledger),
            literal(name),
            literal(own_place)
        );
        self.transaction.listed_writes.lead = None;
        let outcome = self.run_own(&sql, &Parameters::default(), loading.interrupt).await;
        self.transaction.listed_writes.lead = Some(String::new());
        let Outcome::Rows(mut rows) = outcome? else { return Err(Error::internal("a query has no rows")) };
        let mut left: HashMap<&str, &File> = files.files().map(|file| (&*file.address, file)).collect();
        while let Some(batch) = rows.next(u64::MAX).await? {
            for row in 0..batch.num_rows() {
                let [listed, address, version, place] = [0, 1, 2, 3]
                    .map(|at| batch.column(at).as_string_view_opt().map_or("", |it| it.value(row)));
                if !snapshot.tables.contains_key(listed) || listed == name && is_empty {
                    return Err(Code::InvalidStatement.error(format!(
                        "{ledger} lists files as loaded into {listed}, which is empty or has gone: update their table_name \
                         if it was renamed, or delete them to load again"
                    )));
                }
                if listed != name {
                    continue;
                }
                // If files were merged meanwhile, the new ones have rows that are loaded. Each snapshot has its own place.
                let is_of_load = place == own_place || loading.load.from.format == FileFormat::Iceberg;
                let fate = match left.remove(address) {
                    Some(file) if version_of(file) != version => "changed",
                    None if is_of_load => "vanished",
                    _ => continue,
                };
                return Err(Code::FileError
                    .error(format!("{address} has {fate} since it was loaded, as {ledger} shows")));
            }
        }
        Ok(files.only(|file| left.contains_key(&*file.address)))
    }

    async fn commit_part(&mut self, part: &Files, ledger: &Name, loading: &Loading<'_>) -> Result<()> {
        let row = |file: &File| {
            let values = [&loading.table.name, &file.address, &version_of(file), loading.place()];
            format!("({})", values.map(literal).join(", "))
        };
        let rows = Vec::from_iter(part.files().map(row)).join(", ");
        let sql =
            format!("INSERT INTO {} (table_name, file, version, place) VALUES {rows}", quote_table(ledger));
        let listed = std::mem::take(&mut self.transaction.listed_writes);
        self.run_own(&sql, &Parameters::default(), loading.interrupt).await?;
        let writes = self.take_writes();
        self.commit_writes(writes, listed, loading.interrupt).await?;
        self.forget_writes();
        self.transaction.reads = Default::default();
        self.transaction.seen.clear();
        Ok(())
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

fn version_of(file: &File) -> String {
    format!("{} {}", file.bytes, file.version)
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
