//! Restores a backup as an ordinary transaction would load it: new tables, staged rows, and one commit.
//!
//! So the cluster may have any size and any other tables, and after any error nothing has changed.

mod rights;

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_catalog::{
    Access, AccessEdit, BackupLabels, BucketDelta, Catalog, Edit, Object, Origin, RestoreTimes, SchemaEdit,
    Snapshot, TableLabels,
};
use berth_protocol::backups::{Job, Location, Restore, Restored};
use berth_rpc::Network;
use berth_types::{Bucket, Code, CommitId, Name, RelationKind, Result, SearchPath, Table};
use berth_writer::{Imported, Transaction};

use self::rights::{Sources, keep_restrictions};
use crate::Report;
use crate::choice::{Choice, choose, failed};
use crate::dispatch::{Dispatch, Need, Stragglers};
use crate::format::{Manifest, SavedSchema, SavedTable, TIME_IN_NAMES};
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
    stragglers: Stragglers,
}

/// The caller commits `transaction`.
pub async fn restore(
    catalog: &Catalog,
    network: &Network,
    transaction: &mut Transaction,
    location: &Location,
    selection: &Selection,
    search_path: &SearchPath,
) -> Result<Report> {
    let present = catalog.latest().await?.as_edited(transaction.edits())?;
    let (Choice { backup, mut manifest, notices }, only) =
        find(location, selection, search_path, &present).await?;
    let mut report = Report { notices, ..Report::default() };
    let restoration =
        Restoration { catalog, network, location, backup: &backup, stragglers: Stragglers::default() };
    let restored = async {
        retype_views_sources(&mut manifest.tables);
        let present = catalog.latest().await?.as_edited(transaction.edits())?;
        if selection.table.is_none() {
            surroundings(&manifest, &present, &mut report.notices)
                .into_iter()
                .for_each(|edit| transaction.edit(edit));
        }
        let cluster = u64::from_str_radix(&manifest.cluster, 16).map_err(berth_types::Error::internal)?;
        let labels = BackupLabels {
            cluster: berth_types::ClusterId(cluster),
            version: manifest.version,
            mark: manifest.label_mark,
            earlier: std::mem::take(&mut manifest.labels),
            loads: std::mem::take(&mut manifest.loads),
        };
        let mut then = Access::default();
        then.roles = std::mem::take(&mut manifest.roles);
        // Before any gets its new name.
        let sources =
            BTreeMap::from_iter(manifest.tables.iter().map(|it| (it.definition.id, it.definition.clone())));
        let others = std::mem::take(&mut manifest.sources);
        let mut tables = selected(manifest, only);
        let taken = chrono::NaiveDateTime::parse_and_remainder(&backup, TIME_IN_NAMES);
        let times = RestoreTimes {
            taken_us: taken.map_or(0, |(time, _)| time.and_utc().timestamp_micros()),
            restored_us: chrono::Utc::now().timestamp_micros(),
        };
        let committed = catalog.latest().await?;
        let now = committed.as_edited(transaction.edits())?;
        let by_key = |table: &Table| (table.name.clone(), table.clone());
        let meanings = Sources {
            then: others.iter().chain(sources.values()).map(by_key).collect(),
            restored: tables.iter().map(|saved| by_key(&saved.definition)).collect(),
            present: &now,
            committed: &committed,
            cluster: berth_types::ClusterId(cluster),
        };
        for saved in &mut tables {
            transaction.rely_on(meanings.close_unless_like_its_original(saved, &mut report.notices));
            transaction.rely_on(meanings.bind(saved, &mut report.notices)?);
        }
        tables.iter_mut().for_each(|saved| keep_restrictions(saved, &then, &now.access, &mut report.notices));
        for saved in tables.iter_mut().filter(|saved| saved.rows > 0) {
            report.notices.extend(
                saved.definition.spare_restored_rows(|at| saved.summaries.get(at)?.range, chrono::Utc::now()),
            );
        }
        report.notices.extend(present.rename_taken_indexes(tables.iter_mut().map(|it| &mut it.definition)));
        let of_tables =
            Vec::from_iter(tables.iter().map(|SavedTable { definition, holdings, gaps, cuts, .. }| {
                TableLabels { table: &sources[&definition.id], holdings, gaps, cuts }
            }));
        let (labels, origins) = present.origins_in(labels, (&of_tables, selection.table.is_some()), times)?;
        if !labels.is_empty() {
            transaction.edit(Edit::Labels(labels));
        }
        restoration.restore(transaction, tables, origins, &mut report).await
    };
    restored.await.map_err(|error| failed(error, &backup))?;
    Ok(Report { backup, ..report })
}

/// With the selected table's full name and its new one. Each schema has its own turn at all the backups, so that a
/// later backup of only a namesake does not decide what the name means.
async fn find<'a>(
    location: &Location,
    selection: &'a Selection,
    search_path: &SearchPath,
    present: &Snapshot,
) -> Result<(Choice, Option<(Name, &'a Name)>)> {
    let (repository, named) = (Repository::open(location).await?, selection.backup.as_deref());
    let Some((name, new_name)) = &selection.table else {
        return Ok((choose(&repository, &location.address, named, None).await?, None));
    };
    let mut missing = name.missing(RelationKind::Table);
    for meant in search_path.meanings(name, &present.tables) {
        let choice = choose(&repository, &location.address, named, Some(&meant)).await?;
        if choice.manifest.has(&meant) {
            return Ok((choice, Some((meant, new_name))));
        }
        missing = failed(Code::UndefinedTable.error(format!("it has no table \"{meant}\"")), &choice.backup);
    }
    Err(missing)
}

impl Restoration<'_> {
    async fn restore(
        &self,
        transaction: &mut Transaction,
        tables: Vec<SavedTable>,
        origins: Vec<Origin>,
        report: &mut Report,
    ) -> Result<()> {
        // All of them first, so that a name that is taken costs no copying.
        let (mut drafts, mut views) = (Vec::new(), Vec::new());
        for (SavedTable { definition, colocate_with, replicas, .. }, origin) in tables.iter().zip(origins) {
            let (draft, notices) =
                transaction.draft_like(definition, colocate_with.clone(), *replicas).await?;
            report.notices.extend(notices);
            match draft.kind() {
                RelationKind::Table => {
                    transaction.edit(Edit::Publish(draft.id));
                    transaction.note_restored(draft.id, origin);
                }
                _ => views.push(draft.id),
            }
            drafts.push(draft);
        }
        // Together, since they may read each other in any order, or in a circle.
        views.into_iter().for_each(|view| transaction.edit(Edit::Publish(view)));
        let present = self.catalog.latest().await?.as_edited(transaction.edits())?;
        for (saved, draft) in tables.iter().zip(&drafts) {
            let former_names = present.edit_for_former_names(draft, saved.former_names.clone());
            former_names.into_iter().for_each(|edit| transaction.edit(edit));
            for edit in rights::edits(draft, &saved.acl) {
                transaction.edit(Edit::Access(edit));
            }
        }
        present.check_features_of(transaction.edits())?;
        for (saved, draft) in tables.iter().zip(&drafts) {
            let mut copied_bytes = 0;
            if saved.rows + saved.markers > 0 {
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
            stragglers: &self.stragglers,
        };
        let (restored, bytes) = dispatch.run(listings.keys().copied(), call).await?;
        *copied_bytes += bytes;
        let delta = |(bucket, Restored { segments, rows, arrow_bytes })| {
            (segments > 0).then_some((BucketDelta { bucket, rows, bytes: arrow_bytes }, segments))
        };
        Ok(Imported {
            buckets: restored.into_iter().filter_map(delta).collect(),
            columns: saved.summaries.clone(),
            has_markers: draft.version_by.is_some(),
        })
    }
}

/// The edits that make the backup's roles, resource groups and schemas. One that is `present` already stays as it is, except that
/// `public` and the database get the backup's grants if they have none of their own.
fn surroundings(manifest: &Manifest, present: &Snapshot, notices: &mut Vec<String>) -> Vec<Edit> {
    let (kept, new): (Vec<_>, Vec<_>) =
        manifest.roles.iter().partition(|(name, _)| present.access.roles.contains_key(*name));
    notices
        .extend(kept.iter().map(|(name, _)| format!("role \"{name}\" already exists, and is left as it is")));
    let mut edits =
        Vec::from_iter(new.iter().map(|&(name, _)| Edit::Access(AccessEdit::CreateRole(name.clone()))));
    for (name, role) in new {
        edits.push(Edit::Access(AccessEdit::AlterRole(name.clone(), role.as_change())));
        let joins = |group: &String| AccessEdit::Membership {
            group: group.clone(),
            member: name.clone(),
            is_granted: true,
        };
        edits.extend(role.member_of.iter().map(joins).map(Edit::Access));
    }
    for (name, limits) in &manifest.resource_groups {
        if present.access.resource_groups.contains_key(name) {
            notices.push(format!("resource group \"{name}\" already exists, and is left as it is"));
        } else {
            edits.push(Edit::Access(AccessEdit::CreateResourceGroup(name.clone())));
            edits.push(Edit::Access(AccessEdit::AlterResourceGroup(name.clone(), limits.each().into())));
        }
    }
    let is_new =
        |role: &str| !present.access.roles.contains_key(role) && !present.access.settings.contains_key(role);
    for (role, settings) in manifest.role_settings.iter().filter(|(role, _)| is_new(role)) {
        let set = |(name, value)| AccessEdit::RoleSetting { role: role.clone(), name, value: Some(value) };
        edits.extend(settings.clone().into_iter().map(set).map(Edit::Access));
    }
    for (place, grants) in
        manifest.places.iter().filter(|(place, _)| !present.access.places.contains_key(*place))
    {
        let grant = |(grantee, privileges)| AccessEdit::GrantOnPlace {
            place: place.clone(),
            grantee,
            privileges,
            is_granted: true,
        };
        edits.extend(grants.clone().into_iter().map(grant).map(Edit::Access));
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

/// Earlier builds let a materialized view come to stand on a column of another type that is stored alike. No commit
/// may do so now, so the view takes the type that its table has.
fn retype_views_sources(tables: &mut [SavedTable]) {
    let sources = Vec::from_iter(tables.iter().map(|saved| saved.definition.clone()));
    for view in tables.iter_mut().filter_map(|saved| saved.definition.view.as_mut()) {
        **view = view.with_present_types(|key| sources.iter().find(|table| table.name == key));
    }
}

/// A bare new name stays in the table's schema.
fn selected(mut manifest: Manifest, only: Option<(Name, &Name)>) -> Vec<SavedTable> {
    if let Some((name, new_name)) = only {
        manifest.tables.retain(|saved| saved.definition.full_name() == name);
        for SavedTable { definition, .. } in &mut manifest.tables {
            let schema = new_name.schema.clone().unwrap_or_else(|| definition.schema_name().to_owned());
            definition.set_name(&schema, &new_name.table);
        }
    }
    manifest.tables
}
