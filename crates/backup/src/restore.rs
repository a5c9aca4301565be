//! Restores a backup as an ordinary transaction would load it: new tables, staged rows, and one commit.
//!
//! So the cluster may have any size and any other tables, and after any error nothing has changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_catalog::{
    Access, AccessEdit, Acl, BackupLabels, BucketDelta, Catalog, EVERYONE, Edit, Object, Origin,
    RestoreTimes, SchemaEdit, Snapshot, TableLabels,
};
use berth_protocol::backups::{Job, Location, Restore, Restored};
use berth_rpc::Network;
use berth_types::{
    Bucket, Code, Column, CommitId, Name, PlainSource, RelationKind, Result, SearchPath, Table,
};
use berth_writer::{Imported, Transaction};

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
        add_names_that_policies_know(&mut manifest.tables);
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
        let mut tables = selected(manifest, only, &present)?;
        let taken = chrono::NaiveDateTime::parse_and_remainder(&backup, TIME_IN_NAMES);
        let times = RestoreTimes {
            taken_us: taken.map_or(0, |(time, _)| time.and_utc().timestamp_micros()),
            restored_us: chrono::Utc::now().timestamp_micros(),
        };
        let now = catalog.latest().await?.as_edited(transaction.edits())?;
        tables.iter_mut().for_each(|saved| keep_restrictions(saved, &then, &now.access, &mut report.notices));
        report.notices.extend(present.rename_taken_indexes(tables.iter_mut().map(|it| &mut it.definition)));
        let of_tables =
            Vec::from_iter(tables.iter().map(|SavedTable { definition, holdings, gaps, cuts, .. }| {
                TableLabels { table: &sources[&definition.id], holdings, gaps, cuts }
            }));
        let (labels, origins) = present.origins_in(labels, (&of_tables, selection.table.is_none()), times)?;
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
            for edit in grants(draft, &saved.acl, &present.access, &mut report.notices) {
                transaction.edit(Edit::Access(edit));
            }
            report.notices.extend(expiry_notice(saved, draft));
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

/// A view reads with its owner's rights. If the owner is gone it falls to the admins, whose rights its readers must
/// not get.
fn grants(draft: &Table, acl: &Acl, present: &Access, notices: &mut Vec<String>) -> Vec<AccessEdit> {
    let object = Object::Table(draft.id);
    let restore = AccessEdit::Restore { object: object.clone(), acl: acl.clone() };
    match acl.owner.as_ref().filter(|_| draft.kind() != RelationKind::Table) {
        None => Vec::from_iter((*acl != Acl::default()).then_some(restore)),
        // The second fails the commit if the role is dropped meanwhile.
        Some(owner) if present.roles.contains_key(owner) => {
            vec![restore, AccessEdit::Owner { object, owner: Some(owner.clone()) }]
        }
        Some(owner) => {
            let view = &draft.name;
            notices.push(format!(
                "view \"{view}\" comes without its grants, since its owner \"{owner}\" does not exist"
            ));
            Vec::new()
        }
    }
}

fn expiry_notice(saved: &SavedTable, draft: &Table) -> Option<String> {
    let partitioning = draft.partitioning.filter(|_| saved.rows > 0)?;
    let kept_from = partitioning.kept_from(draft.columns[partitioning.column].kind, chrono::Utc::now())?;
    let (least, _) = saved.summaries.get(partitioning.column)?.range?;
    (least < kept_from as f64).then(|| {
        format!(
            "table \"{}\" has rows past its retention, which expire at once: to keep them, restore it in a transaction \
             that also has ALTER TABLE ... RESET (retention)",
            draft.name
        )
    })
}

/// Earlier builds let a materialized view come to stand on a column of another type that is stored alike. No commit
/// may do so now, so the view takes the type that its table has.
fn retype_views_sources(tables: &mut [SavedTable]) {
    let sources = Vec::from_iter(tables.iter().map(|saved| saved.definition.clone()));
    for view in tables.iter_mut().filter_map(|saved| saved.definition.view.as_mut()) {
        **view = view.with_present_types(|key| sources.iter().find(|table| table.name == key));
    }
}

/// Backups of earlier builds have no former names.
fn add_names_that_policies_know(tables: &mut [SavedTable]) {
    let securities = tables.iter().flat_map(|saved| &saved.acl.row_security);
    let conditions = securities.flat_map(|security| security.conditions());
    for source in Vec::from_iter(conditions.flat_map(|(_, condition)| condition.sources.clone())) {
        let is_read =
            |table: &Table| table.name == source.binding.key && source.check("", Some(table)).is_ok();
        if let Some(saved) = tables.iter_mut().find(|saved| is_read(&saved.definition)) {
            let read = source.columns.iter().filter(|it| it.may_be_read(&saved.definition));
            saved.former_names.extend(read.map(|it| (it.position, it.name.clone())));
        }
    }
}

/// A bare new name stays in the table's schema.
fn selected(
    mut manifest: Manifest,
    only: Option<(Name, &Name)>,
    present: &Snapshot,
) -> Result<Vec<SavedTable>> {
    let mut then = std::mem::take(&mut manifest.sources);
    then.extend(manifest.tables.iter().map(|saved| saved.definition.clone()));
    if let Some((name, new_name)) = only {
        manifest.tables.retain(|saved| saved.definition.full_name() == name);
        for SavedTable { definition, .. } in &mut manifest.tables {
            let schema = new_name.schema.clone().unwrap_or_else(|| definition.schema_name().to_owned());
            definition.set_name(&schema, &new_name.table);
        }
    }
    let then = BTreeMap::from_iter(then.iter().map(|table| (&table.name, table)));
    let restored =
        BTreeMap::from_iter(manifest.tables.iter().map(|it| (&it.definition.name, &it.definition)));
    for SavedTable { definition: table, acl, .. } in &manifest.tables {
        let of_view = table.plain_view.iter().map(|view| (format!("view \"{}\"", table.name), &view.sources));
        let conditions = acl.row_security.iter().flat_map(|security| security.conditions());
        let of_policies = conditions
            .map(|(name, it)| (format!("policy \"{name}\" of table \"{}\"", table.name), &it.sources));
        for (reader, sources) in of_view.chain(of_policies) {
            for source in sources {
                let (key, then) = (&source.binding.key, then.get(&source.binding.key).copied());
                let found = restored.get(key).copied().or(present.tables.get(key).map(|it| &*it.table));
                // A policy may wait for its table or its columns, and shows no row meanwhile.
                if table.plain_view.is_none() && source.check("", found).is_err() {
                    continue;
                }
                match (restored.get(key), present.tables.get(key)) {
                    (Some(now), _) => check_source(&reader, source, then, now, &Snapshot::default())?,
                    (None, Some(now)) => check_source(&reader, source, then, &now.table, present)?,
                    (None, None) => source.check(&table.name, None)?,
                }
            }
        }
    }
    Ok(manifest.tables)
}

/// Views and policies read by position, and may find another table under their source's name. So that must have the same
/// columns in the same places. Partial backups of earlier builds do not say what the table was `then`.
fn check_source(
    reader: &str,
    source: &PlainSource,
    then: Option<&Table>,
    now: &Table,
    renames: &Snapshot,
) -> Result<()> {
    for seen in source.columns.iter().filter(|seen| seen.may_be_read(then.unwrap_or(now))) {
        let [old, new] = [then, Some(now)].map(|table| table?.columns.get(seen.position));
        let name = old.map_or(&seen.name, |column| &column.name);
        let has_type =
            |new: &Column| old.is_none_or(|old| (old.kind, old.textual) == (new.kind, new.textual));
        if !(new.is_some_and(has_type) && renames.is_or_was_called(now, seen.position, name)) {
            return Err(Code::DependentObjects.error(format!(
                "{reader} depends on column \"{name}\" of \"{}\", which now has another column in its place",
                now.name
            )));
        }
    }
    Ok(())
}

/// Makes each restrictive policy bind at least those whom it bound among the roles of the backup, which are `then`'s.
fn keep_restrictions(saved: &mut SavedTable, then: &Access, now: &Access, notices: &mut Vec<String>) {
    let Some(security) = &mut saved.acl.row_security else { return };
    for (name, policy) in Arc::make_mut(security).policies.iter_mut().filter(|(_, it)| !it.is_permissive) {
        let subject = format!("restrictive policy \"{name}\" of table \"{}\"", saved.definition.name);
        if let Some(role) =
            policy.roles.iter().find(|role| *role != EVERYONE && !now.roles.contains_key(*role))
        {
            notices.push(format!(
                "{subject} binds every role, since \"{role}\" does not exist: ALTER POLICY ... TO narrows it again"
            ));
            policy.roles = [EVERYONE.to_owned()].into();
        }
        let binds =
            |access: &Access, role| policy.roles.iter().any(|group| access.rights_of(role).is_in(group));
        let freed = now.roles.keys().filter(|role| binds(then, role) && !binds(now, role));
        for role in Vec::from_iter(freed) {
            notices.push(format!(
                "{subject} binds \"{role}\" by name, since that role is not in its groups here"
            ));
            policy.roles.insert(role.clone());
        }
    }
}
