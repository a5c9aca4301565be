//! Takes a backup: pins a version, has the workers copy its buckets, and then writes the manifest.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_catalog::{Catalog, ColumnSummary, Object, Snapshot};
use berth_protocol::backups::{BackUp, Job, Location};
use berth_rpc::Network;
use berth_types::{Bucket, Code, Head, Name, PUBLIC, RelationKind, Result, SearchPath, TableState};

use crate::choice::{Rank, by_version, check_continues};
use crate::dispatch::{Dispatch, Need, Stragglers};
use crate::format::{
    FORMAT, FORMAT_MAX, FORMAT_WITH_LIMITS, Manifest, PARTIAL, SavedSchema, SavedTable, TIME_IN_NAMES,
    hash_of, json,
};
use crate::repository::Repository;
use crate::{Report, soundness, under_way};

const PURGES_SINCE_FEATURE_VERSION: u32 = 7;

/// What a backup is to do.
pub struct Scope<'a> {
    /// Everything, if there are none.
    pub tables: &'a [Name],
    pub search_path: &'a SearchPath,
    /// Whether it reads the files again that earlier backups have verified.
    pub verifies: bool,
}

impl Scope<'_> {
    /// In the order of their names.
    fn tables_in<'a>(&self, snapshot: &'a Snapshot) -> Result<Vec<&'a Arc<TableState>>> {
        let is_lasting = |state: &&Arc<TableState>| !state.table.is_temporary() && !state.table.is_system();
        if self.tables.is_empty() {
            return Ok(snapshot.tables.values().filter(is_lasting).collect());
        }
        let find = |name: &Name| {
            let state = self.search_path.find(name, &snapshot.tables).filter(is_lasting);
            state.map(|state| (&state.table.name, state)).ok_or_else(|| name.missing(RelationKind::Table))
        };
        Ok(self.tables.iter().map(find).collect::<Result<BTreeMap<_, _>>>()?.into_values().collect())
    }
}

/// Dropping the future leaves an unfinished backup, whose files the next one need not copy.
pub async fn take(
    catalog: &Catalog,
    network: &Network,
    location: &Location,
    scope: Scope<'_>,
) -> Result<Report> {
    let repository = Repository::create(location).await?;
    let earlier = by_version(&repository).await?;
    check_continues(&repository, &earlier).await?;
    catalog.latest().await?;
    let snapshot = catalog.pin().await?;
    scope.tables_in(&snapshot)?;
    let (time, part) =
        (chrono::Utc::now().format(TIME_IN_NAMES).to_string(), scope.tables.first().map_or("", |_| PARTIAL));
    let rank = Rank::after(&repository, &earlier, &snapshot).await?;
    // Backups that begin together have one time and one version.
    let name = format!("{time}{part}-{:08x}{rank}", rand::random::<u32>());
    let repository = Repository::for_backup(location, &snapshot).await?;
    under_way::sign(&repository, &name).await?;
    repository.put(&format!("backups/{name}/begun"), snapshot.cluster.to_string().into()).await?;
    tracing::info!(backup = name, to = location.address, "began a backup");
    tokio::select! {
        report = copy((catalog, network), &snapshot, (&repository, location), name.clone(), scope) => report,
        never = under_way::keep_signing(&repository, &name) => match never {},
    }
}

async fn copy(
    (catalog, network): (&Catalog, &Network),
    snapshot: &Snapshot,
    (repository, location): (&Repository, &Location),
    name: String,
    scope: Scope<'_>,
) -> Result<Report> {
    let (mut tables, mut report) = (Vec::new(), Report::default());
    let stragglers = &Stragglers::default();
    for state in scope.tables_in(snapshot)? {
        let (table, mut saved) = (&*state.table, described(snapshot, state));
        let head = |bucket: Bucket| state.buckets[bucket as usize].head;
        let call = |to, buckets: &[Bucket]| {
            let (location, backup, folder) = (location.clone(), name.clone(), saved.folder.clone());
            let job = Job { to, location, backup, table: table.clone(), folder };
            let heads = buckets.iter().map(|&bucket| (bucket, head(bucket))).collect();
            let tells_purges = snapshot.feature_version >= PURGES_SINCE_FEATURE_VERSION;
            let purges = if tells_purges { snapshot.purges(table.id) } else { 0 };
            let generation =
                |&bucket: &Bucket| (bucket, snapshot.seal_state(table.id, bucket).seals().generation);
            let generations = buckets.iter().filter(|_| purges > 0).map(generation).collect();
            BackUp { job, heads, verifies: scope.verifies, purges, generations }
        };
        let dispatch = Dispatch { catalog, network, group: table.group, need: Need::AnyVoter, stragglers };
        let copied = dispatch.run((0..table.buckets()).filter(|&bucket| head(bucket) != Head::EMPTY), call);
        let (buckets, copied_bytes) =
            copied.await.map_err(|error| error.at(format!("backup {name} is unfinished")))?;
        for (bucket, backed_up) in buckets {
            saved.rows += backed_up.rows;
            saved.markers += backed_up.markers;
            saved.bytes += backed_up.file_bytes;
            saved.listings.push((bucket, backed_up.listing));
        }
        report.add(&saved, copied_bytes);
        tables.push(saved);
    }

    let manifest = manifest(snapshot, tables, scope.tables.is_empty());
    if repository.is_folder()
        && let Err(error) = soundness::check_present(repository, &manifest).await
    {
        return Err(Code::Unavailable
            .error(format!("backup {name} is unfinished, so take it again: {}", error.message)));
    }
    let manifest = json(&if scope.tables.is_empty() { manifest } else { partial(manifest, snapshot) });
    let hash = hash_of(&manifest);
    repository.put(&format!("backups/{name}/manifest.json"), manifest).await?;
    under_way::finish(repository, &name, hash).await?;
    tracing::info!(backup = name, report.copied_bytes, "finished a backup");
    Ok(Report { backup: name, ..report })
}

fn manifest(snapshot: &Snapshot, mut tables: Vec<SavedTable>, is_whole: bool) -> Manifest {
    let lasting = snapshot.schemas.iter().filter(|(_, schema)| schema.temporary_of.is_none());
    let schemas =
        lasting.map(|(name, schema)| (name.as_str(), schema.comment.clone())).chain([(PUBLIC, None)]);
    let saved = |(name, comment): (&str, _)| SavedSchema {
        name: name.into(),
        comment,
        acl: snapshot.access.schema(name).clone(),
    };
    let has_limits = tables.iter().any(|saved| saved.acl.row_security.is_some())
        || snapshot.access.roles.values().any(|role| role.has_later_options());
    let mut labels = snapshot.labels_for_backup();
    if !is_whole {
        let definitions = tables.iter().map(|saved| &saved.definition);
        let holdings =
            Vec::from_iter(definitions.clone().map(|it| snapshot.holdings_at(it, snapshot.version)));
        labels.keep_those_of(definitions.zip(&holdings));
    }
    for saved in &mut tables {
        (saved.holdings, saved.gaps, saved.cuts) =
            snapshot.table_labels_for_backup(&saved.definition, &labels.earlier);
    }
    Manifest {
        format: match (labels.loads.is_empty(), has_limits || !is_whole) {
            (false, _) => FORMAT_MAX,
            (true, true) => FORMAT_WITH_LIMITS,
            (true, false) => FORMAT,
        },
        places: snapshot.access.places.clone(),
        cluster: snapshot.cluster.to_string(),
        version: snapshot.version,
        is_partial: false,
        sources: Vec::new(),
        tables,
        schemas: schemas.map(saved).collect(),
        roles: snapshot.access.roles.clone(),
        resource_groups: snapshot.access.resource_groups.clone(),
        role_settings: snapshot.access.settings.clone(),
        database_acl: snapshot.access.acl(&Object::Database).clone(),
        labels: labels.earlier,
        loads: labels.loads,
        label_mark: labels.mark,
    }
}

/// An earlier build must refuse it, or that would take it for a backup of everything.
fn partial(
    Manifest { format, cluster, version, tables, mut schemas, labels, loads, label_mark, .. }: Manifest,
    snapshot: &Snapshot,
) -> Manifest {
    let of_policies = tables.iter().flat_map(|saved| &saved.acl.row_security).flat_map(|it| it.sources());
    let keys = std::collections::BTreeSet::from_iter(
        tables.iter().flat_map(|it| it.definition.sources()).chain(of_policies),
    );
    let sources =
        keys.into_iter().filter_map(|key| Some((*snapshot.tables.get(key)?.table).clone())).collect();
    schemas.retain(|schema| tables.iter().any(|table| table.definition.schema_name() == schema.name));
    Manifest {
        format,
        is_partial: true,
        labels,
        loads,
        label_mark,
        sources,
        cluster,
        version,
        tables,
        schemas,
        ..Manifest::default()
    }
}

/// All but its rows.
fn described(snapshot: &Snapshot, state: &TableState) -> SavedTable {
    let (table, group) = (&*state.table, &snapshot.groups[&state.table.group]);
    let for_json = |summary: &ColumnSummary| {
        let mut summary = summary.clone();
        summary.range.take_if(|(least, greatest)| !(least.is_finite() && greatest.is_finite()));
        summary
    };
    SavedTable {
        definition: table.clone(),
        colocate_with: group.name.clone(),
        replicas: group.replicas_wanted as u32,
        acl: snapshot.access.table(table.id).clone(),
        former_names: snapshot.former_names(table.id).to_vec(),
        gaps: Vec::new(),
        cuts: Vec::new(),
        holdings: Default::default(),
        folder: format!("tables/{}-{}", snapshot.cluster, table.id.0),
        listings: Vec::new(),
        rows: 0,
        markers: 0,
        bytes: 0,
        summaries: snapshot.summaries(table.id).iter().map(for_json).collect(),
    }
}
