//! An Iceberg table's metadata file: what it says.

use std::collections::BTreeSet;

use berth_types::{Code, Result};
use serde::Deserialize;

use super::{current, unsupported};
use crate::fields::{Field, Mapping};
use crate::file::Reach;

const FORMAT_VERSION_MAX: u32 = 3;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Table {
    format_version: u32,
    location: String,
    /// The first version may have only one of each.
    schema: Option<Schema>,
    #[serde(default)]
    partition_spec: Vec<PartitionField>,
    #[serde(default)]
    schemas: Vec<Schema>,
    #[serde(default)]
    partition_specs: Vec<Spec>,
    current_schema_id: Option<i32>,
    current_snapshot_id: Option<i64>,
    #[serde(default)]
    snapshots: Vec<Snapshot>,
    #[serde(default)]
    properties: Properties,
    /// Where it is, if it has been copied there from its `location`.
    #[serde(skip)]
    moved_to: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Schema {
    schema_id: Option<i32>,
    fields: Vec<Field>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Spec {
    spec_id: i32,
    fields: Vec<PartitionField>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct PartitionField {
    source_id: Option<i32>,
    transform: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Snapshot {
    snapshot_id: i64,
    manifest_list: Option<String>,
    key_id: Option<String>,
}

#[derive(Default, Deserialize)]
struct Properties {
    #[serde(rename = "schema.name-mapping.default")]
    name_mapping: Option<String>,
}

impl Table {
    /// The place is its folder, or one of its metadata files.
    pub fn at(reach: &Reach, may_guess: bool) -> Result<Table> {
        let file = current::metadata(reach, may_guess)?;
        let mut table: Table = current::parse(reach, &file)?;
        if table.format_version > FORMAT_VERSION_MAX {
            return Err(unsupported(format_args!("format version {}", table.format_version)));
        }
        table.location = format!("{}/", table.location.trim_end_matches('/'));
        // Metadata may be kept apart from its table, and then says nothing of where that is.
        let home = format!("{}metadata/", table.location);
        let is_at_home = table
            .current()?
            .and_then(|it| it.manifest_list.as_ref())
            .is_some_and(|list| list.starts_with(&home));
        let folder = file.address.rsplit_once('/').and_then(|(folder, _)| folder.strip_suffix("/metadata"));
        table.moved_to = folder.filter(|_| is_at_home).map(str::to_owned);
        Ok(table)
    }

    /// That of a path in its files.
    pub fn address(&self, path: &str) -> Result<String> {
        let moved = self.moved_to.as_ref().zip(path.strip_prefix(&self.location));
        moved.map(|(folder, rest)| format!("{folder}/{rest}")).or_else(|| address_of(path)).ok_or_else(|| {
            unsupported(format_args!("a file that is neither in S3 nor in a folder, such as {path},"))
        })
    }

    pub fn snapshot_id(&self) -> i64 {
        self.current_snapshot_id.unwrap_or(-1)
    }

    /// None if nothing was ever written.
    fn current(&self) -> Result<Option<&Snapshot>> {
        match (self.snapshots.iter().find(|it| it.snapshot_id == self.snapshot_id()), self.snapshot_id()) {
            (None, id) if id != -1 => Err(damaged("it lacks its current snapshot")),
            (snapshot, _) => Ok(snapshot),
        }
    }

    pub fn manifest_list(&self) -> Result<Option<String>> {
        match self.current()? {
            None => Ok(None),
            Some(Snapshot { key_id: Some(_), .. }) => Err(unsupported("encryption")),
            Some(Snapshot { manifest_list: Some(list), .. }) => self.address(list).map(Some),
            Some(_) => Err(unsupported("a snapshot without a manifest list")),
        }
    }

    /// Those of its current schema.
    pub fn fields(&self) -> Result<Vec<Field>> {
        let schema =
            self.schemas.iter().find(|it| it.schema_id == self.current_schema_id).or(self.schema.as_ref());
        self.mapped(schema.ok_or_else(|| damaged("it lacks its current schema"))?.fields.clone())
    }

    /// One that rows are deleted by. It may have been dropped since.
    pub fn field(&self, id: i32) -> Result<Field> {
        let earlier = self.schemas.iter().rev().flat_map(|schema| &schema.fields).map(Field::as_dropped);
        let field = self.fields()?.into_iter().chain(earlier).find(|field| field.id == id);
        Ok(self
            .mapped(vec![field.ok_or_else(|| unsupported("an equality delete by a field of a struct"))?])?
            .remove(0))
    }

    fn mapped(&self, mut fields: Vec<Field>) -> Result<Vec<Field>> {
        let mapping =
            serde_json::from_str::<Vec<Mapping>>(self.properties.name_mapping.as_deref().unwrap_or("[]"));
        let mapping = mapping.map_err(|_| damaged("its name mapping cannot be read"))?;
        fields.iter_mut().for_each(|field| field.map_names(&mapping));
        Ok(fields)
    }

    fn spec(&self, id: i32) -> &[PartitionField] {
        self.partition_specs
            .iter()
            .find(|spec| spec.spec_id == id)
            .map_or(&self.partition_spec, |spec| &spec.fields)
    }

    pub fn is_unpartitioned(&self, spec: i32) -> bool {
        self.spec(spec).iter().all(|field| field.transform == "void")
    }

    /// For each of a partition's values, the field that has that very value.
    pub fn identities(&self, spec: i32) -> impl Iterator<Item = Option<i32>> {
        self.spec(spec).iter().map(|field| field.source_id.filter(|_| field.transform == "identity"))
    }

    pub fn partition_sources(&self) -> BTreeSet<i32> {
        let all = self.partition_specs.iter().flat_map(|spec| &spec.fields).chain(&self.partition_spec);
        all.filter_map(|field| field.source_id).collect()
    }
}

fn damaged(why: &str) -> berth_types::Error {
    Code::BadCopyFormat.error(format!("the table's metadata is damaged: {why}"))
}

/// Of a location as Iceberg's writers and catalogs spell it.
pub fn address_of(location: &str) -> Option<String> {
    match location.split_once(":/") {
        _ if location.starts_with('/') => Some(location.to_owned()),
        Some(("file", rest)) => Some(format!("/{}", rest.trim_start_matches('/'))),
        Some(("s3" | "s3a" | "s3n", rest)) => Some(format!("s3://{}", rest.trim_start_matches('/'))),
        _ => None,
    }
}
