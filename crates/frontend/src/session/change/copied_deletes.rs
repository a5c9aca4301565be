//! A statement that adds rows to a table with `version_by` also gives it the records of what feeds have deleted in the
//! tables that it names, itself or by a view, or fails unless it has them already. Without them, a late upsert would bring a
//! key back in the copy.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::row::{RowConverter, Rows, SortField};
use berth_coordinator::{Answer, Charge, WriteRecord};
use berth_sql::change::Original;
use berth_sql::literals::Zone;
use berth_sql::storing::convert;
use berth_types::{Code, Column, ColumnType, Error, Result, Table};
use berth_writer::View;
use tokio_util::sync::CancellationToken;

use crate::session::{Parameters, Session};

/// The tables with `version_by` that a statement reads, but not for a policy.
pub(in crate::session) struct Sources<'a> {
    /// Each with what the statement names: itself, or a view of it.
    tables: Vec<(Arc<Table>, Arc<Table>)>,
    original: Option<&'a Original>,
    view: Option<View>,
}

impl<'a> Sources<'a> {
    pub fn of(answer: &Answer, original: Option<&'a Original>) -> Sources<'a> {
        let mut tables = Vec::from_iter(answer.named.iter().map(|it| (it.clone(), it.clone())));
        let mut opened = 0;
        while let Some((view, named)) = tables.get(opened).cloned() {
            for source in view.sources().filter_map(|key| answer.tables.iter().find(|it| it.name == key)) {
                if !tables.iter().any(|(known, _)| known.id == source.id) {
                    tables.push((source.clone(), named.clone()));
                }
            }
            opened += 1;
        }
        tables.retain(|(table, _)| table.version_by.is_some());
        Sources { tables, original, view: answer.view.clone() }
    }
}

impl Session {
    /// Before a statement's rows are written to `copy`.
    pub(in crate::session) async fn keep_deletes(
        &mut self,
        copy: &Arc<Table>,
        Sources { mut tables, original, view }: Sources<'_>,
        parameters: &Parameters,
        cancel: &CancellationToken,
    ) -> Result<()> {
        tables.retain(|(table, _)| table.id != copy.id);
        if copy.version_by.is_none() || tables.is_empty() || self.settings.query.copies_only_rows {
            return Ok(());
        }
        // In a table that has other rows, the records could delete those. And some of a table's rows are no copy of it,
        // unless it is locked in order to be replaced.
        let takes_records = original.is_some_and(|it| {
            self.writes().is_new_and_empty(copy.id) && (it.is_whole || self.writes().has_locked(it.table))
        });
        let original = original.filter(|it| takes_records || it.gained.is_empty());
        let gained = match original {
            Some(original) => self.gained_columns(original, copy, parameters, cancel).await?,
            None => None,
        };
        let view = match view {
            Some(view) => view,
            None => {
                let version = self.pin().await?;
                self.writes().view(version).await?
            }
        };
        let zone = self.settings.time_zone().clone();
        let listed_writes = &self.transaction.listed_writes;
        let writes = self.transaction.writes.as_mut().expect("it has been asked about the copy");
        let check = || match listed_writes.running.as_ref().is_some_and(WriteRecord::is_cancelled) {
            true => Err(Code::Cancelled.error("canceling statement due to user request")),
            false => Ok(()),
        };
        for (table, named) in tables {
            let from = view.snapshot().visible_table(table.id).ok_or_else(|| {
                Code::Conflict.error(
                    "a table was replaced while it was being copied; nothing was committed, so try again",
                )
            })?;
            let mapping = original.filter(|it| it.table == table.id).zip(gained.as_deref());
            let arrange = |markers| {
                let (original, gained) = mapping.ok_or_else(|| would_forget(&named, copy))?;
                arranged(&markers, [&from.table, copy], original, gained, &zone)
                    .ok_or_else(|| would_forget(&named, copy))
            };
            if takes_records {
                writes.copy_markers_as(from, copy, &arrange, &|_| check()).await?;
            } else if !writes.skips_change_of(copy.id) {
                let mut lacking = Lacking::new(copy, self.quota.empty_charge())?;
                writes.read_markers(from, |markers| check().and(lacking.add(&arrange(markers)?))).await?;
                if let Some(own) = view.snapshot().visible_table(copy.id).filter(|_| !lacking.is_empty()) {
                    writes.read_markers(own, |markers| check().and(lacking.remove(&markers))).await?;
                }
                if !lacking.is_empty() {
                    return Err(would_forget(&named, copy));
                }
            }
        }
        self.check_write_cancelled()
    }

    /// The columns that the key gains, each with the value of all rows as its `missing`. None if one has no such value.
    async fn gained_columns(
        &mut self,
        original: &Original,
        copy: &Table,
        parameters: &Parameters,
        cancel: &CancellationToken,
    ) -> Result<Option<Vec<(usize, Column)>>> {
        let mut gained = Vec::new();
        for (at, sql) in &original.gained {
            let mut column = copy.columns[*at].clone();
            column.missing = match sql {
                Some(sql) => match self.value_for(&column, sql, parameters, cancel).await {
                    // The statement fails too, if it has any row.
                    Err(error) if error.code.sqlstate().starts_with("22") => None,
                    value => value?,
                },
                None => {
                    let default = self.stored_defaults(&[&column], cancel).await?.remove(0);
                    default.value.filter(|_| !default.is_volatile)
                }
            };
            if column.missing.is_none() {
                return Ok(None);
            }
            gained.push((*at, column));
        }
        Ok(Some(gained))
    }
}

/// The records that a table is not yet known to have, such as those of a copy that was restored from it.
struct Lacking<'a> {
    table: &'a Table,
    /// Of the key, and of the version. Their bytes sort as the values do.
    converters: [RowConverter; 2],
    /// The highest version of each key.
    versions: HashMap<Box<[u8]>, Box<[u8]>>,
    charge: Charge,
}

impl<'a> Lacking<'a> {
    /// Beside its bytes, in the map and in the allocator.
    const ENTRY_BYTES: usize = 96;

    fn new(table: &'a Table, charge: Charge) -> Result<Lacking<'a>> {
        let converter = |columns: &[usize]| {
            let fields = columns.iter().map(|at| SortField::new(table.columns[*at].kind.arrow()));
            RowConverter::new(fields.collect()).map_err(Error::internal)
        };
        let converters = [converter(&table.primary_key)?, converter(table.version_by.as_slice())?];
        Ok(Lacking { table, converters, versions: HashMap::new(), charge })
    }

    fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    fn keys_and_versions(&self, markers: &RecordBatch) -> Result<[Rows; 2]> {
        let rows = |which: usize, columns: &[usize]| {
            self.converters[which].convert_columns(markers.project(columns)?.columns())
        };
        let keys = rows(0, &self.table.primary_key).map_err(Error::internal)?;
        Ok([keys, rows(1, self.table.version_by.as_slice()).map_err(Error::internal)?])
    }

    fn add(&mut self, markers: &RecordBatch) -> Result<()> {
        let [keys, versions] = self.keys_and_versions(markers)?;
        self.charge.grow(keys.size() + versions.size() + markers.num_rows() * Self::ENTRY_BYTES)?;
        for (key, version) in keys.iter().zip(&versions) {
            let highest = self.versions.entry(key.data().into()).or_default();
            if **highest < *version.data() {
                *highest = version.data().into();
            }
        }
        Ok(())
    }

    /// `markers` are the table's own.
    fn remove(&mut self, markers: &RecordBatch) -> Result<()> {
        let [keys, versions] = self.keys_and_versions(markers)?;
        for (key, version) in keys.iter().zip(&versions) {
            if self.versions.get(key.data()).is_some_and(|highest| **highest <= *version.data()) {
                self.versions.remove(key.data());
            }
        }
        Ok(())
    }
}

fn would_forget(from: &Table, copy: &Table) -> Error {
    let (from, copy) = (from.local_name(), copy.local_name());
    Code::Unsupported.error(format!(
        "\"{copy}\" would not know which keys a feed has deleted from \"{from}\", so a late upsert could bring them back. \
         To keep them deleted: in one transaction, LOCK the fed table, create \"{copy}\", and INSERT the same key and version \
         into it, with no view, join or subquery, in types that hold them exactly. To copy only the rows: let the feed catch up, and SET berth.copy_deletes = off"
    ))
}

/// In the columns and types of `copy`. None unless that holds each key exactly, since another might stand for it.
fn arranged(
    markers: &RecordBatch,
    [from, copy]: [&Table; 2],
    original: &Original,
    gained: &[(usize, Column)],
    zone: &Zone,
) -> Option<RecordBatch> {
    let rows = markers.num_rows();
    let mut all = Vec::from_iter(copy.columns.iter().map(|it| ("", new_null_array(&it.kind.arrow(), rows))));
    for (at, column) in gained {
        all[*at].1 = column.conform(None, rows).ok()?;
    }
    for &(at, source) in &original.columns {
        let (old, new, values) = (&from.columns[source], &copy.columns[at], markers.column(source));
        // A version passes its cast by: the feed's later changes, which are compared with it, are not rounded either.
        let is_key = copy.version_by != Some(at);
        all[at].1 = match original.casts.iter().find(|(cast_at, _)| is_key && *cast_at == at) {
            Some((_, cast)) => converted(&converted(values, [old, cast], zone)?, [cast, new], zone)?,
            None => converted(values, [old, new], zone)?,
        };
        if is_key && converted(&all[at].1, [new, old], zone)? != values.clone() {
            return None;
        }
    }
    RecordBatch::try_from_iter(all).ok()
}

/// Stored values of one column as those of another. None if any does not fit.
fn converted(values: &ArrayRef, [from, to]: [&Column; 2], zone: &Zone) -> Option<ArrayRef> {
    if (from.kind, from.textual, from.modifier) == (to.kind, to.textual, to.modifier) {
        return Some(values.clone());
    }
    // A query makes text of a number before it is stored.
    if values.data_type().is_numeric() && (to.kind, to.textual) == (ColumnType::Text, None) {
        return convert(&cast(values, &to.kind.arrow()).ok()?, to, zone).ok();
    }
    convert(values, to, zone).ok()
}
