//! The files of an Iceberg table's snapshot, each with the deletes that apply to it.
//!
//! ```text
//!  metadata (JSON) ─► manifest list (Avro) ─► manifests (Avro) ─► data files, and files of deletes
//! ```

mod current;
mod manifests;
mod metadata;

use std::collections::HashMap;
use std::sync::Arc;

use berth_types::{Code, Error, Result, Value};

use self::manifests::{Entry, Manifest};
use self::metadata::Table;
pub use self::metadata::address_of;
use crate::fields::Field;
use crate::file::{File, Reach};
use crate::listing::check_count;
use crate::reading::{Bounded, Delete, Deleted, Piece};
use crate::threads::side_by_side;

/// Each data file is sent with the list of its deletes.
const PAIRS_MAX: usize = 2_000_000;
const MANIFESTS_AT_ONCE: usize = 64;

pub struct Snapshot {
    pub fields: Vec<Field>,
    /// Each with its rows, deleted ones too.
    pub pieces: Vec<(Piece, u64)>,
}

/// The data files that a file of deletes may be about.
#[derive(PartialEq, Eq, Hash)]
enum Scope {
    Table,
    /// By its spec and its values.
    Partition(i32, Vec<Option<String>>),
    File(String),
}

/// It `may_guess` that the newest commit in a folder is one that its catalog accepted.
pub fn snapshot(reach: &Reach, may_guess: bool) -> Result<Snapshot> {
    let table = Table::at(reach, may_guess)?;
    let (fields, mut entries) = (table.fields()?, Vec::new());
    let manifests = table.manifest_list()?.map_or(Ok(Vec::new()), |list| Manifest::all(reach, &list))?;
    let sources = table.partition_sources();
    for manifests in manifests.chunks(MANIFESTS_AT_ONCE) {
        let read = |it: &Manifest| it.live_entries(reach, &table.address(&it.manifest_path)?, &sources);
        entries.extend(side_by_side(manifests, read)?.into_iter().flatten());
        check_count(&reach.place.address, entries.len())?;
    }
    let (data, deletes): (Vec<Entry>, Vec<Entry>) = entries.into_iter().partition(Entry::is_data);
    // Each with the first sequence number that it leaves alone.
    let mut by_scope = HashMap::<Scope, Vec<(i64, Arc<Delete>)>>::new();
    for entry in deletes {
        let delete = Delete { file: file_of(reach, &table, &entry)?, deleted: deleted_by(&table, &entry)? };
        let by_values = matches!(delete.deleted, Deleted::Equal(_));
        let scope = match entry.file.referenced_data_file {
            Some(path) if !by_values => Scope::File(path),
            _ if by_values && table.is_unpartitioned(entry.spec) => Scope::Table,
            _ => Scope::Partition(entry.spec, entry.partition_key),
        };
        by_scope
            .entry(scope)
            .or_default()
            .push((entry.sequence.saturating_add(i64::from(!by_values)), delete.into()));
    }
    let mut pairs = 0;
    let piece = |entry: Entry| {
        let (file, path) = (file_of(reach, &table, &entry)?, entry.file.file_path.clone());
        let scopes = [
            Scope::Table,
            Scope::Partition(entry.spec, entry.partition_key.clone()),
            Scope::File(path.clone()),
        ];
        let in_scope = scopes.iter().filter_map(|scope| by_scope.get(scope)).flatten();
        let deletes =
            Vec::from_iter(in_scope.filter(|(end, _)| entry.sequence < *end).map(|(_, it)| it.clone()));
        pairs += deletes.len();
        if pairs > PAIRS_MAX {
            return Err(Code::TooComplex.error(format!(
                "its data files have over {PAIRS_MAX} files of deletes in all: compact the table"
            )));
        }
        let constant = |(id, value): (Option<i32>, &Option<String>)| Some((id?, value.clone()));
        let constants = table.identities(entry.spec).zip(&entry.partition).filter_map(constant).collect();
        let bounds =
            fields.iter().filter(|it| sources.contains(&it.id)).filter_map(|it| bounds(it, &entry)).collect();
        Ok((Piece { constants, bounds, deletes, path, ..Piece::whole(file) }, entry.file.record_count))
    };
    let mut pieces = data.into_iter().map(piece).collect::<Result<Vec<_>>>()?;
    pieces.sort_by(|one, other| one.0.file.address.cmp(&other.0.file.address));
    Ok(Snapshot { fields, pieces })
}

fn file_of(reach: &Reach, table: &Table, entry: &Entry) -> Result<File> {
    let (address, format) = (table.address(&entry.file.file_path)?, entry.file.file_format.to_uppercase());
    if format != "PARQUET" && (format != "PUFFIN" || entry.is_data()) {
        return Err(unsupported(format_args!("a file of {format}, such as {address},")));
    }
    if entry.file.key_metadata.as_ref().is_some_and(|key| !key.is_empty()) {
        return Err(unsupported(format_args!("an encrypted file, such as {address},")));
    }
    reach.place.check(&address)?;
    Ok(File::of_snapshot(address, entry.file.file_size_in_bytes, table.snapshot_id()))
}

fn deleted_by(table: &Table, Entry { file, .. }: &Entry) -> Result<Deleted> {
    Ok(
        match (
            file.content,
            file.content_offset.zip(file.content_size_in_bytes),
            file.equality_ids.as_deref(),
        ) {
            (1, Some((start, bytes)), _) => Deleted::Vector(start..start.saturating_add(bytes)),
            (1, None, _) => Deleted::Positions,
            (2, _, Some(ids @ [_, ..])) => Deleted::Equal(
                ids.iter().map(|id| table.field(*id).map(Field::into_key)).collect::<Result<_>>()?,
            ),
            _ => return Err(unsupported(format_args!("the kind of deletes in {}", file.file_path))),
        },
    )
}

/// Of the types that tables are partitioned by. An older file may have a narrower integer.
fn bounds(field: &Field, entry: &Entry) -> Option<Bounded> {
    let value = |bytes: Vec<u8>| match (field.primitive()?, &bytes[..]) {
        ("string", _) => String::from_utf8(bytes).ok().map(Value::Text),
        ("int" | "long" | "date", &[a, b, c, d]) => {
            Some(Value::Number(i32::from_le_bytes([a, b, c, d]).into()))
        }
        ("long" | "timestamp" | "timestamptz", _) => {
            Some(Value::Number(i64::from_le_bytes(bytes.try_into().ok()?).into()))
        }
        _ => None,
    };
    let ([least, greatest], kind) = (entry.bounds(field.id)?, field.column().ok()?.kind);
    Some(Bounded { name: field.name.clone(), kind, least: value(least)?, greatest: value(greatest)? })
}

fn unsupported(what: impl std::fmt::Display) -> Error {
    Code::Unsupported.error(format!("{what} is not supported in a table of Iceberg"))
}
