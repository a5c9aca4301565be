//! Restores a backup as an ordinary transaction would load it: new tables, staged rows, and one commit.
//!
//! So the cluster may have any size and any other tables, and after any error nothing has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use berth_catalog::{
    Access, AccessEdit, Acl, BucketDelta, Catalog, Edit, Object, Role, RoleChange, SchemaEdit, Snapshot,
};
use berth_protocol::backups::{Job, Location, Restore, Restored};
use berth_rpc::Network;
use berth_types::{Bucket, Code, CommitId, Name, PUBLIC, Result, Table};
use berth_writer::{Imported, Transaction};
use serde::Deserialize;

use crate::Report;
use crate::dispatch::{Dispatch, Need};
use crate::format::{FORMAT, Manifest, SavedSchema, SavedTable, hash_of};
use crate::repository::Repository;

/// What to restore.
#[derive(Debug, Clone, Default)]
pub struct Selection {
    /// Otherwise the newest that is finished.
    pub backup: Option<String>,
    /// Its name in the backup, and the one that it is to have. Otherwise everything.
    pub table: Option<(Name, Name)>,
}

struct Restoration<'a> {
    catalog: &'a Catalog,
    network: &'a Network,
    location: &'a Location,
    backup: &'a str,
}

/// The caller commits `transaction`.
pub async fn restore(
    catalog: &Catalog,
    network: &Network,
    transaction: &mut Transaction,
    location: &Location,
    selection: &Selection,
) -> Result<Report> {
    let (repository, mut report) = (Repository::open(location)?, Report::default());
    let backup = match &selection.backup {
        Some(name) => name.clone(),
        None => newest(&repository, location, &mut report.notices).await?,
    };
    let restoration = Restoration { catalog, network, location, backup: &backup };
    let restored = async {
        let manifest = read_manifest(&repository, &backup).await?;
        if selection.table.is_none() {
            let present = catalog.latest().await?.as_edited(transaction.edits())?;
            surroundings(&manifest, &present, &mut report.notices)
                .into_iter()
                .for_each(|edit| transaction.edit(edit));
        }
        let tables = selected(manifest, selection)?;
        restoration.restore(transaction, tables, &mut report).await
    };
    restored.await.map_err(|error| error.at(format!("cannot restore backup {backup}")))?;
    Ok(Report { backup, ..report })
}

impl Restoration<'_> {
    async fn restore(
        &self,
        transaction: &mut Transaction,
        tables: Vec<SavedTable>,
        report: &mut Report,
    ) -> Result<()> {
        // All of them first, so that a name that is taken costs no copying.
        let mut drafts = Vec::new();
        for SavedTable { definition, colocate_with, replicas, acl, .. } in &tables {
            let (draft, notices) =
                transaction.create_like(definition, colocate_with.clone(), *replicas).await?;
            report.notices.extend(notices);
            if *acl != Acl::default() {
                transaction.edit(Edit::Access(AccessEdit::Restore {
                    object: Object::Table(draft.id),
                    acl: acl.clone(),
                }));
            }
            drafts.push(draft);
        }
        for (saved, draft) in tables.iter().zip(&drafts) {
            let mut copied_bytes = 0;
            if saved.rows > 0 {
                let stage = async |commit| self.stage(saved, draft, commit, &mut copied_bytes).await;
                transaction.import(draft, stage).await?;
            }
            report.add(saved, copied_bytes);
        }
        Ok(())
    }

    async fn stage(
        &self,
        saved: &SavedTable,
        draft: &Arc<Table>,
        commit: CommitId,
        copied_bytes: &mut u64,
    ) -> Result<Imported> {
        let listings = BTreeMap::from_iter(saved.listings.iter().cloned());
        let call = |to, buckets: &[Bucket]| {
            let (location, backup, folder) =
                (self.location.clone(), self.backup.to_owned(), saved.folder.clone());
            let job = Job { to, location, backup, table: Table::clone(draft), folder };
            Restore { job, commit, listings: buckets.iter().map(|it| (*it, listings[it].clone())).collect() }
        };
        let dispatch = Dispatch {
            catalog: self.catalog,
            network: self.network,
            group: draft.group,
            need: Need::Majority,
        };
        let (restored, bytes) = dispatch.run(listings.keys().copied(), call).await?;
        *copied_bytes += bytes;
        let delta = |(bucket, Restored { segments, rows, arrow_bytes })| {
            (segments > 0).then_some((BucketDelta { bucket, rows, bytes: arrow_bytes }, segments))
        };
        Ok(Imported {
            buckets: restored.into_iter().filter_map(delta).collect(),
            columns: saved.summaries.clone(),
        })
    }
}

async fn newest(repository: &Repository, location: &Location, notices: &mut Vec<String>) -> Result<String> {
    let names = repository.folders("backups").await?;
    for name in names.iter().rev() {
        if repository.has(&format!("backups/{name}/finished")).await? {
            return Ok(name.clone());
        }
        notices.push(format!("backup {name} is unfinished, skipping"));
    }
    // One that is unfinished is refused when it is read.
    let none = || Code::UndefinedObject.error(format!("there is no backup in {}", location.address));
    names.last().cloned().ok_or_else(none)
}

async fn read_manifest(repository: &Repository, backup: &str) -> Result<Manifest> {
    #[derive(Deserialize)]
    struct Versioned {
        format: u32,
    }

    let path_of = |name| format!("backups/{backup}/{name}");
    if !repository.has(&path_of("finished")).await? {
        return Err(match repository.has(&path_of("begun")).await? {
            true => Code::DataCorrupted.error("it is unfinished: take the backup again, which resumes it"),
            false => Code::UndefinedObject.error("there is none of that name"),
        });
    }
    let path = path_of("manifest.json");
    let bytes = repository.get(&path).await?;
    if repository.get(&path_of("finished")).await? != hash_of(&bytes) {
        return Err(repository.damage(&path, "its bytes do not match the hash in `finished`"));
    }
    let unknown = |cause: String| Code::Unsupported.error(format!("{cause}: restore it with a later build"));
    match serde_json::from_slice(&bytes) {
        Ok(Versioned { format: FORMAT }) => {
            serde_json::from_slice(&bytes).map_err(|error| unknown(error.to_string()))
        }
        _ => Err(unknown(format!("it is not in format {FORMAT}"))),
    }
}

/// The edits that make the backup's roles and schemas. One that is `present` already stays as it is, except that
/// `public` and the database get the backup's grants if they have none of their own.
fn surroundings(manifest: &Manifest, present: &Snapshot, notices: &mut Vec<String>) -> Vec<Edit> {
    let (kept, new): (Vec<_>, Vec<_>) =
        manifest.roles.iter().partition(|(name, _)| present.access.roles.contains_key(*name));
    notices
        .extend(kept.iter().map(|(name, _)| format!("role \"{name}\" already exists, and is left as it is")));
    let mut edits =
        Vec::from_iter(new.iter().map(|&(name, _)| Edit::Access(AccessEdit::CreateRole(name.clone()))));
    for (name, Role { can_login, is_admin, verifier, member_of, .. }) in new {
        let change =
            RoleChange { can_login: Some(*can_login), is_admin: Some(*is_admin), verifier: verifier.clone() };
        edits.push(Edit::Access(AccessEdit::AlterRole(name.clone(), change)));
        let joins = |group: &String| AccessEdit::Membership {
            group: group.clone(),
            member: name.clone(),
            is_granted: true,
        };
        edits.extend(member_of.iter().map(joins).map(Edit::Access));
    }
    let mut acls = vec![(Object::Database, &manifest.database_acl)];
    for SavedSchema { name, comment, acl } in &manifest.schemas {
        if !present.has_schema(name) {
            let made = [
                SchemaEdit::Create { if_not_exists: false, temporary_of: None },
                SchemaEdit::Comment(comment.clone()),
            ];
            edits.extend(made.map(|edit| Edit::Schema { name: name.clone(), edit }));
        }
        acls.extend((!present.schemas.contains_key(name)).then(|| (Object::Schema(name.clone()), acl)));
    }
    let untouched = Access::default();
    acls.retain(|(object, acl)| {
        *acl != untouched.acl(object) && present.access.acl(object) == untouched.acl(object)
    });
    edits.extend(
        acls.into_iter().map(|(object, acl)| Edit::Access(AccessEdit::Restore { object, acl: acl.clone() })),
    );
    edits
}

/// A bare name is in `public`, and a bare new one stays in the table's schema.
fn selected(Manifest { mut tables, .. }: Manifest, selection: &Selection) -> Result<Vec<SavedTable>> {
    if let Some((name, new_name)) = &selection.table {
        let schema = name.schema.as_deref().unwrap_or(PUBLIC);
        tables.retain(|saved| saved.definition.name == Name::key(schema, &name.table));
        let absent = || Code::UndefinedTable.error(format!("it has no table \"{name}\""));
        let table = &mut tables.first_mut().ok_or_else(absent)?.definition;
        table.set_name(new_name.schema.as_deref().unwrap_or(schema), &new_name.table);
    }
    // Each view comes after all that it reads.
    let mut ordered = Vec::new();
    while !tables.is_empty() {
        let waiting = BTreeSet::from_iter(tables.iter().map(|saved| saved.definition.name.clone()));
        ordered.extend(
            tables.extract_if(.., |saved| !saved.definition.sources().any(|key| waiting.contains(key))),
        );
        if tables.len() == waiting.len() {
            return Err(Code::InvalidDefinition
                .error("its views read each other in a circle: restore its tables one by one"));
        }
    }
    Ok(ordered)
}
