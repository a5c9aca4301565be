//! The *ledger* of a COPY with RESUME: a table that lists the files of each part, in that part's commit. Its key is the
//! file, so whatever fails or runs twice, no file is loaded twice.
//!
//! Each part's commit also has a label, which its rows in the ledger tell. By that the catalog knows whether a restore
//! has undone the part. The rows of such a part stay, under other keys, since a later restore may bring it back.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::{Array, AsArray};
use arrow::datatypes::TimestampMicrosecondType;
use arrow::temporal_conversions::timestamp_us_to_datetime;
use berth_catalog::{Edit, Label, ListedPart, Premise, Snapshot};
use berth_coordinator::{Charge, Mode, Request, Site};
use berth_lake::{File, Files, would_list};
use berth_types::{Code, Error, FileFormat, Name, Result, Table, batch_bytes};

use super::{Loading, literal};
use crate::rows::Rows;
use crate::session::{Outcome, Parameters, Session};
use crate::sql::{Query, Reads, quote_table};

const COLUMNS: &str = "table_name TEXT, file TEXT, version TEXT NOT NULL, place TEXT NOT NULL, \
                       loaded_at TIMESTAMPTZ DEFAULT now(), PRIMARY KEY (table_name, file)";
/// Follows the version of a file whose part had no rows.
const EMPTY: &str = " (no rows)";
/// In a row that the user has added.
const ANY_VERSION: &str = "any";
/// Follows the address of a file whose part was once undone, and precedes that part's time.
const UNDONE: &str = " -- undone, loaded at ";

/// A row of a ledger.
struct Listed {
    table: String,
    file: String,
    version: String,
    place: String,
    loaded_at_us: Option<i64>,
    was_undone: bool,
}

/// What a run knows of the files that it is to load, by their addresses.
#[derive(Default)]
pub(super) struct Chosen {
    /// As they are to be listed, if that differs. Runs that go by different links then meet in the ledger's key.
    resolved: HashMap<String, String>,
    /// The part that had loaded each before a restore.
    undone: HashMap<String, Label>,
}

impl Session {
    pub(super) async fn not_yet_loaded(
        &mut self,
        files: Files,
        ledger: &Name,
        loading: &mut Loading<'_>,
    ) -> Result<Files> {
        let list = self.create_unless_there(ledger, COLUMNS, loading.interrupt).await?;
        loading.list = Some(list.clone());
        let (mut listed, _charge) = self.read_ledger((ledger, &list), loading).await?;
        let (name, snapshot) = (&loading.table.name.clone(), self.snapshot().await?);
        let lacks_rows = |table: &str| {
            Code::InvalidStatement.error(format!(
                "{ledger} lists files as loaded into {table}, which is empty or has gone: update their table_name \
                 if it was renamed, or delete them to load again"
            ))
        };
        if let Some(row) = listed.iter().find(|row| !snapshot.tables.contains_key(&row.table)) {
            return Err(lacks_rows(&row.table));
        }
        listed.retain(|row| row.table == *name);
        let was_restored = snapshot.was_restored(&list) || snapshot.was_restored(&loading.table);
        let is_asked = !listed.is_empty() || was_restored || !snapshot.losses.is_empty();
        let has_rows = is_asked && self.has_rows(loading).await?;
        let undone = undone_parts(&listed, (&loading.table, has_rows), &list, &snapshot)?;
        // A part that is back can have its keys only once the others have given them up.
        let superseded = superseded_parts(&listed, &undone);
        let marked = format!("file || '{UNDONE}' || loaded_at::text");
        for (is_undone, file) in [(true, marked), (false, format!("split_part(file, '{UNDONE}', 1)"))] {
            let times =
                listed.iter().filter(|row| row.was_undone != is_undone).filter_map(|row| row.loaded_at_us);
            let times = BTreeSet::from_iter(
                times.filter(|time| undone.contains(time) == is_undone && !superseded.contains(time)),
            );
            if !times.is_empty() {
                let times = Vec::from_iter(times.into_iter().map(time_literal)).join(", ");
                let (ledger, name) = (quote_table(ledger), literal(name));
                let sql = format!(
                    "UPDATE {ledger} SET file = {file} WHERE table_name = {name} AND loaded_at IN ({times})"
                );
                self.writes().set_loading(true);
                self.run_unlisted(&sql, loading).await?;
                self.writes().set_loading(false);
            }
        }
        let lacked = listed.extract_if(.., |row| row.loaded_at_us.is_some_and(|time| undone.contains(&time)));
        let lacked = lacked.filter_map(|row| Some((row.file, Label::of_part(row.loaded_at_us?, &row.place))));
        let lacked = Vec::from_iter(lacked);
        if listed.iter().any(|row| !row.version.ends_with(EMPTY)) && !has_rows {
            return Err(lacks_rows(name));
        }
        if listed.iter().any(|row| row.loaded_at_us.is_none() && !row.was_undone)
            && let Some(labels) = snapshot.labels_of_word(&loading.table, &list)
        {
            self.commit_word(labels, ledger, loading).await?;
        }
        let (place, ledger) = (loading.place().to_owned(), ledger.clone());
        // Each snapshot has a place of its own.
        let is_whole_table = loading.load.from.format == FileFormat::Iceberg;
        let choose = move |_| {
            let (files, mut spellings) =
                (unlisted(&files, &listed, (&place, is_whole_table), &ledger)?, Spellings::default());
            let undone = lacked.into_iter().map(|(file, part)| (spellings.of_file(&file), part));
            let (undone, mut chosen) = (HashMap::<_, _>::from_iter(undone), Chosen::default());
            for File { address, .. } in files.files() {
                let resolved = spellings.of_file(address);
                chosen.undone.extend(undone.get(&resolved).map(|part| (address.clone(), *part)));
                if address.starts_with('/') && resolved != *address {
                    chosen.resolved.insert(address.clone(), resolved);
                }
            }
            Ok((files, chosen))
        };
        let (files, chosen) = berth_lake::apart(choose).await?;
        loading.chosen = chosen;
        Ok(files)
    }

    /// Its rows for this load's table or place.
    async fn read_ledger(
        &mut self,
        (ledger, table): (&Name, &Table),
        loading: &Loading<'_>,
    ) -> Result<(Vec<Listed>, Charge)> {
        if !table.primary_key.iter().map(|at| &table.columns[*at].name).eq(["table_name", "file"])
            || table.position("loaded_at").is_none()
            || table.is_temporary()
        {
            return Err(
                Code::WrongObjectType.error(format!("{ledger} was not made by RESUME: name a new table"))
            );
        }
        let sql = format!(
            "SELECT table_name, file, version, place, loaded_at FROM {} WHERE table_name = {} OR place = {}",
            quote_table(ledger),
            literal(&loading.table.name),
            literal(loading.place())
        );
        let Outcome::Rows(mut rows) = self.run_unlisted(&sql, loading).await? else {
            return Err(Error::internal("a query has no rows"));
        };
        let (mut listed, mut charge) = (Vec::new(), self.quota.empty_charge());
        while let Some(batch) = rows.next(u64::MAX).await? {
            charge.wait_to_grow(batch_bytes(&batch)).await?;
            let times = batch.column(4).as_primitive_opt::<TimestampMicrosecondType>();
            for row in 0..batch.num_rows() {
                let [table, file, version, place] = [0, 1, 2, 3].map(|at| {
                    batch.column(at).as_string_view_opt().map_or("", |it| it.value(row)).to_owned()
                });
                let loaded_at_us = times.filter(|it| it.is_valid(row)).map(|it| it.value(row));
                let address = file.rsplit_once(UNDONE).map(|(address, _)| address.to_owned());
                let (was_undone, file) = (address.is_some(), address.unwrap_or(file));
                listed.push(Listed { table, file, version, place, loaded_at_us, was_undone });
            }
        }
        Ok((listed, charge))
    }

    /// The catalog's count includes deleted rows. The loader may have no right to read the table, or only some rows.
    async fn has_rows(&mut self, loading: &Loading<'_>) -> Result<bool> {
        let table = &loading.table;
        let name =
            Name { schema: Some(table.schema_name().to_owned()), table: table.local_name().to_owned() };
        let text = format!("SELECT 1 FROM {} LIMIT 1", quote_table(&name));
        let (query, cancel) =
            (Query { text, reads: Reads::Tables, mode: Mode::Run }, &loading.interrupt.cancel);
        let request = self.request(&query, &Parameters::default(), Site::Coordinator, cancel).await?;
        let mut rows = Rows::from(self.answer(Request { caller: None, write: None, ..request }).await?);
        while let Some(batch) = rows.next(u64::MAX).await? {
            if batch.num_rows() > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// As no part of the load, for `system.queries`.
    async fn run_unlisted(&mut self, sql: &str, loading: &Loading<'_>) -> Result<Outcome> {
        let lead = self.transaction.listed_writes.lead.take();
        let outcome = self.run_own(sql, &Parameters::default(), loading.interrupt).await;
        self.transaction.listed_writes.lead = lead;
        outcome
    }

    pub(super) async fn commit_part(
        &mut self,
        part: &Files,
        rows: u64,
        ledger: &Name,
        loading: &mut Loading<'_>,
    ) -> Result<()> {
        let time_us = now_us();
        let row = |file: &File| {
            let version = version_of(file) + if rows == 0 { EMPTY } else { "" };
            let address = loading.chosen.resolved.get(&file.address).unwrap_or(&file.address);
            let values = [&loading.table.name, address, &version, loading.place()];
            format!("({}, {})", values.map(literal).join(", "), time_literal(time_us))
        };
        let rows = Vec::from_iter(part.files().map(row)).join(", ");
        let sql = format!(
            "INSERT INTO {} (table_name, file, version, place, loaded_at) VALUES {rows}",
            quote_table(ledger)
        );
        let undone =
            HashSet::<_>::from_iter(part.files().filter_map(|it| loading.chosen.undone.get(&it.address)));
        self.writes().rely_on(undone.into_iter().map(|part| Premise::Lacks(loading.table.clone(), *part)));
        self.commit_to_ledger(&sql, Label::of_part(time_us, loading.place()), ledger, loading).await
    }

    /// Makes a part of the rows that the user has left without a time.
    async fn commit_word(
        &mut self,
        labels: Vec<Label>,
        ledger: &Name,
        loading: &mut Loading<'_>,
    ) -> Result<()> {
        let (time_us, Table { id, name, .. }) = (now_us(), &*loading.table);
        let sql = format!(
            "UPDATE {} SET loaded_at = {} WHERE table_name = {} AND loaded_at IS NULL AND strpos(file, '{UNDONE}') = 0",
            quote_table(ledger),
            time_literal(time_us),
            literal(name)
        );
        let writes = self.writes();
        writes.rely_on([Premise::Visible(*id), Premise::Named(*id, name.clone())]);
        (!labels.is_empty()).then(|| writes.edit(Edit::Labels(labels)));
        writes.set_loading(true);
        self.commit_to_ledger(&sql, Label::of_word(time_us), ledger, loading).await
    }

    /// Runs `sql`, and commits. Fails if another table has taken the place of either that the files were chosen by.
    async fn commit_to_ledger(
        &mut self,
        sql: &str,
        label: Label,
        ledger: &Name,
        loading: &mut Loading<'_>,
    ) -> Result<()> {
        let listed = std::mem::take(&mut self.transaction.listed_writes);
        self.run_own(sql, &Parameters::default(), loading.interrupt).await?;
        // After the writes, whose own premises cover the time until the commit.
        let now = self.snapshot().await?;
        let list = loading.list.as_mut().expect("it has been read");
        for (name, known) in [(&loading.load.table, &mut loading.table), (ledger, list)] {
            let is_same =
                |it: &Arc<Table>| it.id == known.id || now.relaid(known).is_some_and(|new| new.id == it.id);
            *known = self.table_named(&now, name).ok().filter(is_same).ok_or_else(|| {
                Code::Conflict
                    .error(format!("{name} has been restored or replaced during this load: run it again"))
            })?;
        }
        if self.writes().set_label(label, &loading.table)? {
            return Err(Code::Conflict.error("another load of this place is running"));
        }
        let writes = self.take_writes();
        self.commit_writes(writes, listed, loading.interrupt).await?;
        self.forget_writes();
        self.transaction.reads = Default::default();
        self.transaction.seen.clear();
        Ok(())
    }
}

/// The times of the listed parts whose rows a restore has taken from the table.
fn undone_parts(
    listed: &[Listed],
    (table, has_rows): (&Table, bool),
    ledger: &Table,
    now: &Snapshot,
) -> Result<BTreeSet<i64>> {
    let parts = listed.iter().filter_map(|row| {
        Some(ListedPart { loaded_at_us: row.loaded_at_us?, place: &row.place, was_undone: row.was_undone })
    });
    let parts = parts.collect();
    let has_timeless_row = listed.iter().any(|row| row.loaded_at_us.is_none());
    if has_rows && now.is_list_unsure_after_loss(table, ledger, has_timeless_row) {
        return Err(Code::DuplicateObject.error(format!(
            "after an accepted loss, RESUME cannot tell which files \"{}\" has: leave a row in the list for each, with the \
             version '{ANY_VERSION}' in new rows and a NULL for loaded_at in all. If the list is gone, or is to be empty, \
             first create it anew with ({COLUMNS})",
            table.name
        )));
    }
    if has_rows && now.is_list_behind(table, ledger, &parts, has_timeless_row) {
        return Err(Code::DuplicateObject.error(format!(
            "\"{}\" or its list has been restored, and the list lacks files that the table may have: restore both to one \
             moment, or add a row for each such file, with the version '{ANY_VERSION}' and a NULL for loaded_at. If the table \
             has been restored and the list is right as it stands, run ALTER TABLE ... ALLOW LABELS",
            table.name
        )));
    }
    now.undone_parts(table, ledger, &parts, has_timeless_row).ok_or_else(|| {
        Code::DuplicateObject.error(format!(
            "\"{}\" has been restored, and RESUME cannot tell which files it has: in the list, delete the rows of those \
             that it lacks, and set loaded_at to NULL in the others. Or, if no restored rows have taken the place of \
             loaded ones, run ALTER TABLE ... ALLOW LABELS, so that SQL's changes do not count",
            table.name
        ))
    })
}

/// Those that count as held, though a later part has one of their files too. A copy of a restored table has such.
fn superseded_parts(listed: &[Listed], undone: &BTreeSet<i64>) -> BTreeSet<i64> {
    let mut held = Vec::from_iter(
        listed.iter().filter(|row| row.loaded_at_us.is_none_or(|time| !undone.contains(&time))),
    );
    held.sort_by_key(|row| (&row.file, !row.was_undone, row.loaded_at_us));
    held.windows(2)
        .filter(|pair| pair[0].file == pair[1].file)
        .filter_map(|pair| pair[0].loaded_at_us)
        .collect()
}

/// Those of the `files` of a place that are not `listed`, by whatever path. It may block.
fn unlisted(
    files: &Files,
    listed: &[Listed],
    (place, is_whole_table): (&str, bool),
    ledger: &Name,
) -> Result<Files> {
    let refusal = |what: String| Code::FileError.error(format!("{what}, as {ledger} shows"));
    let mut spellings = Spellings::default();
    let own_place = spellings.of_folder(place.as_ref()).display().to_string();
    let (covers_as_written, covers) = (would_list(place), would_list(&own_place));
    let mut left: HashMap<&str, &File> = files.files().map(|file| (&*file.address, file)).collect();
    let present: HashMap<String, &File> =
        files.files().map(|it| (spellings.of_file(&it.address), it)).collect();
    for row in listed {
        let address = spellings.of_file(&row.file);
        match present.get(&address) {
            Some(file)
                if row.version == ANY_VERSION || version_of(file) == row.version.trim_end_matches(EMPTY) =>
            {
                _ = left.remove(&*file.address)
            }
            Some(_) => return Err(refusal(format!("{} has changed since it was loaded", row.file))),
            // If files were merged meanwhile, the new ones have rows that are loaded.
            None if is_whole_table
                || row.place == place
                || covers_as_written(&row.file)
                || covers(&address) =>
            {
                return Err(refusal(format!("{} has vanished since it was loaded", row.file)));
            }
            None => {}
        }
    }
    // Some stores link equal files to one copy, so a link to a file may or may not stand for new rows.
    let new = files.only(|file| left.contains_key(&*file.address));
    let contents = HashSet::<String>::from_iter(new.files().map(|it| content_of(&version_of(it)).to_owned()));
    let alike = listed.iter().filter(|row| contents.contains(content_of(&row.version)));
    let loaded: HashMap<_, _> = alike.filter_map(|row| Some((inode_of(&row.file)?, &row.file))).collect();
    let mut seen = HashMap::new();
    for File { address, .. } in new.files().filter(|file| file.bytes > 0) {
        let Some(inode) = inode_of(address) else { continue };
        if let Some(other) = loaded.get(&inode) {
            return Err(refusal(format!("{address} is the same file as {other}, which was loaded")));
        }
        // A table's own list of files leaves no doubt.
        if let Some(other) = seen.insert(inode, address).filter(|_| !is_whole_table) {
            return Err(Code::FileError.error(format!(
                "{address} is the same file as {other}: leave one out, or make it a copy if both are meant"
            )));
        }
    }
    Ok(new)
}

/// With its device. None in S3.
fn inode_of(address: &str) -> Option<(u64, u64)> {
    let metadata = Some(Path::new(address)).filter(|path| path.is_absolute())?.metadata().ok()?;
    Some((metadata.dev(), metadata.ino()))
}

/// Gives each address one spelling, without doubled slashes or links to folders.
#[derive(Default)]
struct Spellings(HashMap<PathBuf, PathBuf>);

impl Spellings {
    fn of_file(&mut self, address: &str) -> String {
        self.in_its_folder(address.as_ref()).display().to_string()
    }

    fn in_its_folder(&mut self, path: &Path) -> PathBuf {
        match path.parent().zip(path.file_name()) {
            Some((folder, name)) => self.of_folder(folder).join(name),
            None => path.to_owned(),
        }
    }

    fn of_folder(&mut self, path: &Path) -> PathBuf {
        if let Some(known) = self.0.get(path) {
            return known.clone();
        }
        // It may have gone, be a glob, or be in S3.
        let is_folder = |it: &&Path| it.is_absolute() && it.is_dir();
        let real = path
            .ancestors()
            .filter(is_folder)
            .find_map(|above| Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?)));
        let spelling = PathBuf::from_iter(real.as_deref().unwrap_or(path));
        self.0.insert(path.to_owned(), spelling.clone());
        spelling
    }
}

fn version_of(file: &File) -> String {
    format!("{} {}", file.bytes, file.version)
}

/// The size and the time of the last write, without the time that a new link changes.
fn content_of(version: &str) -> &str {
    version.match_indices(' ').nth(1).map_or(version, |(end, _)| &version[..end])
}

fn now_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

fn time_literal(unix_us: i64) -> String {
    format!("'{}+00'", timestamp_us_to_datetime(unix_us).unwrap_or_default())
}
