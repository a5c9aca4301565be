//! The tables under `system`.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use arrow::array::{BooleanArray, Float64Array, RecordBatch, TimestampMicrosecondArray};
use arrow::datatypes::SchemaRef;
use berth_catalog::{Loss, Member, Object, Role, Snapshot};
use berth_controller::SealBacklog;
use berth_protocol::coordinators::{AttemptRecord, Dashboard, Detail, QueryRecord, QueryState};
use berth_types::{
    BucketState, Code, PartialCounts, RelationKind, ReplicaKey, Result, Table, TableState, UTC, WorkerId,
};

use crate::columns::{counts, milliseconds, table, texts};
use crate::fleet::WorkerStatus;
use crate::shares::{GroupRow, role_setting_sql};
use crate::snapshots::{SnapshotRow, snapshot_rows};
use crate::views::ViewRow;
use crate::{Advice, Coordinator, Summaries, Viewer, explain};

pub fn system_schema(name: &str) -> Option<SchemaRef> {
    let empty = match name {
        "queries" => queries(&[]),
        "query_history" => crate::history_queue::rows(&[]),
        "instances" => instances(&[]),
        "workers" => workers(&[]),
        "replicas" => replicas(&[]),
        "storage" => storage(&[]),
        "views" => views(&[]),
        "summaries" => summaries(&[]),
        "dropped_tables" => dropped_tables(&[]),
        "snapshots" => snapshots(&[]),
        "dashboards" => dashboards(&[]),
        "advice" => advice(&Advice::default()),
        "keepers" => keepers(&[]),
        "losses" => losses(&[]),
        "grants" => grants(&Snapshot::default()),
        "roles" => roles(&Snapshot::default()),
        "resource_groups" => resource_groups(&[]),
        "role_settings" => role_settings(&Snapshot::default()),
        _ => return None,
    };
    Some(empty.schema())
}

impl Coordinator {
    /// `viewer` sees only their own queries; None sees all.
    pub async fn system_table(&self, name: &str, viewer: Option<Viewer<'_>>) -> Result<RecordBatch> {
        match name {
            "queries" => Ok(queries(&self.queries(viewer, Detail::None).await)),
            "instances" => {
                let (queries, snapshot) = (self.queries(viewer, Detail::Latest).await, self.catalog.cached());
                let rows = queries.iter().flat_map(|query| {
                    query.attempts.iter().enumerate().map(move |(id, attempt)| (query, id, attempt))
                });
                let named = rows.map(|(query, id, attempt)| Instance {
                    query,
                    id,
                    attempt,
                    worker: explain::name(attempt.worker, &snapshot),
                });
                Ok(instances(&named.collect::<Vec<_>>()))
            }
            "workers" => {
                self.fleet.follow(&self.catalog.cached());
                Ok(workers(&self.fleet.statuses()))
            }
            "replicas" => {
                let snapshot = self.catalog.latest().await?;
                self.fleet.follow(&snapshot);
                let mut lagging = self.lagging().await;
                // A role's rights go by a table's name, which another's dropped table may have had.
                lagging.retain(|(_, key)| viewer.is_none() || snapshot.table(key.table).is_some());
                Ok(replicas(&all_replicas(&snapshot, &lagging, &self.fleet.statuses())))
            }
            "storage" => {
                let snapshot = self.catalog.latest().await?;
                let tables = snapshot.users_tables().filter(|state| state.table.view.is_none());
                let rows = tables.map(|state| (&**state, self.controller.seal_backlog(&snapshot, state)));
                Ok(storage(&Vec::from_iter(rows)))
            }
            "keepers" => {
                // Another coordinator may have changed them. In an outage, the last that were known still help.
                let synced = self.catalog.sync().await;
                match self.catalog.keepers() {
                    none if none.is_empty() => synced.map(|_| keepers(&none)),
                    known => Ok(keepers(&known)),
                }
            }
            "losses" => Ok(losses(&self.catalog.latest().await?.losses)),
            "grants" => Ok(grants(&*self.catalog.latest().await?)),
            "roles" => Ok(roles(&*self.catalog.latest().await?)),
            "resource_groups" => Ok(resource_groups(&self.group_rows(&self.catalog.latest().await?.access))),
            "role_settings" => Ok(role_settings(&*self.catalog.latest().await?)),
            "dropped_tables" => Ok(dropped_tables(&self.catalog.latest().await?.recycled_tables())),
            "snapshots" => {
                let snapshot = self.catalog.latest().await?;
                Ok(snapshots(&snapshot_rows(&snapshot, &self.controller.room_of_snapshots().await)))
            }
            "views" => {
                let statuses = self.view_statuses(&*self.catalog.latest().await?).await;
                Ok(views(&self.view_rows(&self.catalog.cached(), &statuses)))
            }
            "summaries" => Ok(summaries(&self.summaries(&*self.catalog.latest().await?).await)),
            "dashboards" => Ok(dashboards(&self.costliest_dashboards(viewer).await)),
            "advice" => Ok(advice(&self.advice(viewer).await?)),
            _ => Err(Code::UndefinedTable.error(format!(
                "there is no system.{name}: try queries, instances, workers, replicas, storage, views, summaries, dashboards or advice"
            ))),
        }
    }
}

fn queries(rows: &[QueryRecord]) -> RecordBatch {
    let state = |query: &QueryRecord| match query.state {
        QueryState::Planning => "planning",
        QueryState::Queued => "queued",
        QueryState::Running => "running",
        QueryState::Finished => "finished",
        QueryState::Failed(_) => "failed",
    };
    let error = |query: &QueryRecord| match &query.state {
        QueryState::Failed(error) => Some(error.clone()),
        _ => None,
    };
    let costs = |query: &QueryRecord| Some(query.totals).filter(|totals| !totals.is_concealed);
    let started = TimestampMicrosecondArray::from_iter_values(rows.iter().map(|query| query.started_unix_us));
    table([
        ("id", texts(rows, |query| Some(query.id.to_string()))),
        ("coordinator", texts(rows, |query| Some(&query.coordinator))),
        ("user_name", texts(rows, |query| Some(&query.user))),
        ("application_name", texts(rows, |query| Some(&query.application))),
        ("state", texts(rows, |query| Some(state(query)))),
        ("started_at", Arc::new(started.with_timezone(UTC))),
        ("elapsed_ms", milliseconds(rows, |query| Some(query.elapsed_us))),
        ("planning_ms", milliseconds(rows, |query| Some(query.planned_us))),
        ("queued_ms", milliseconds(rows, |query| Some(query.queued_us))),
        ("cpu_ms", milliseconds(rows, |query| Some(costs(query)?.cpu_us))),
        ("version", counts(rows, |query| query.version.map(|version| version.0))),
        ("rows", counts(rows, |query| Some(query.totals.rows))),
        ("instances", counts(rows, |query| Some(costs(query)?.instances.into()))),
        ("retries", counts(rows, |query| Some(query.totals.retries.into()))),
        ("hedges", counts(rows, |query| Some(costs(query)?.hedges.into()))),
        ("sqlstate", texts(rows, |query| error(query).map(|error| error.code.sqlstate()))),
        ("error", texts(rows, |query| error(query).map(|error| error.message))),
        ("sql", texts(rows, |query| Some(&query.text))),
    ])
}

struct Instance<'a> {
    query: &'a QueryRecord,
    id: usize,
    attempt: &'a AttemptRecord,
    worker: String,
}

fn instances(rows: &[Instance]) -> RecordBatch {
    let word = |variant: &dyn std::fmt::Debug| Some(format!("{variant:?}").to_lowercase());
    table([
        ("query_id", texts(rows, |row| Some(row.query.id.to_string()))),
        ("fragment", texts(rows, |row| Some(&row.query.fragments[row.attempt.fragment.index()].name))),
        ("attempt", counts(rows, |row| Some(row.id as u64))),
        ("worker", texts(rows, |row| Some(&row.worker))),
        ("role", texts(rows, |row| Some(if row.attempt.is_relay { "relay" } else { "instance" }))),
        ("cause", texts(rows, |row| word(&row.attempt.cause))),
        ("state", texts(rows, |row| word(&row.attempt.state))),
        ("partitions", counts(rows, |row| Some(row.attempt.partitions.into()))),
        ("skew_splits", counts(rows, |row| Some(row.attempt.skew_splits.into()))),
        ("started_ms", milliseconds(rows, |row| Some(row.attempt.started_us))),
        ("ended_ms", milliseconds(rows, |row| row.attempt.ended_us)),
        ("estimated_ms", milliseconds(rows, |row| Some(row.attempt.cost_us))),
        ("cpu_ms", milliseconds(rows, |row| Some(row.attempt.usage.cpu_us))),
        ("rows", counts(rows, |row| Some(row.attempt.rows))),
        ("bytes", counts(rows, |row| Some(row.attempt.bytes))),
    ])
}

fn workers(rows: &[WorkerStatus]) -> RecordBatch {
    table([
        ("name", texts(rows, |row| Some(&row.member.name))),
        ("zone", texts(rows, |row| Some(&row.member.zone_name))),
        ("address", texts(rows, |row| Some(row.member.address.to_string()))),
        ("state", texts(rows, |row| Some(row.state()))),
        ("cores", counts(rows, |row| Some(row.member.cores.into()))),
        ("backlog_ms", milliseconds(rows, |row| Some(row.view.backlog_us))),
        (
            "slowdown",
            Arc::new(Float64Array::from_iter_values(rows.iter().map(|row| row.view.slowdown.into()))),
        ),
        ("build", texts(rows, |row| Some(&row.member.build))),
    ])
}

struct Replica<'a> {
    table: &'a Table,
    bucket: u32,
    state: BucketState,
    member: &'a Member,
    condition: &'static str,
}

fn all_replicas<'a>(
    snapshot: &'a Snapshot,
    lagging: &HashSet<(WorkerId, ReplicaKey)>,
    statuses: &[WorkerStatus],
) -> Vec<Replica<'a>> {
    let condition = |worker: WorkerId, key| match lagging.contains(&(worker, key)) {
        true => "lagging",
        false if statuses[worker.index()].vouches_for_replicas() => "ok",
        false => "unknown",
    };
    let mut rows = Vec::new();
    // Only the recycle bin or snapshots have these, and a disk that is discarded may have their last copy.
    let ids = BTreeSet::from_iter(lagging.iter().map(|(_, key)| key.table));
    let dropped = ids.into_iter().filter(|id| snapshot.table(*id).is_none());
    let dropped = dropped.filter_map(|id| snapshot.retained_table(id)).filter(|it| !it.table.is_system());
    for contents in
        snapshot.users_tables().chain(dropped).filter(|state| state.table.kind() == RelationKind::Table)
    {
        let table = &*contents.table;
        for (bucket, &state) in (0..).zip(&contents.buckets) {
            rows.extend(snapshot.groups[&table.group].map.voters(bucket).iter().map(|&worker| Replica {
                table,
                bucket,
                state,
                member: &snapshot.workers[worker.index()],
                condition: condition(worker, ReplicaKey { table: table.id, bucket }),
            }));
        }
    }
    rows
}

fn replicas(rows: &[Replica]) -> RecordBatch {
    table([
        ("table_name", texts(rows, |row| Some(&row.table.name))),
        ("bucket", counts(rows, |row| Some(row.bucket.into()))),
        ("worker", texts(rows, |row| Some(&row.member.name))),
        ("zone", texts(rows, |row| Some(&row.member.zone_name))),
        ("state", texts(rows, |row| Some(row.condition))),
        ("rows", counts(rows, |row| Some(row.state.rows))),
        ("bytes", counts(rows, |row| Some(row.state.bytes))),
    ])
}

fn storage(rows: &[(&TableState, SealBacklog)]) -> RecordBatch {
    table([
        ("table_name", texts(rows, |(state, _)| Some(&state.table.name))),
        ("buckets", counts(rows, |(state, _)| Some(state.buckets.len() as u64))),
        ("rows", counts(rows, |(state, _)| Some(state.rows))),
        ("bytes", counts(rows, |(state, _)| Some(state.bytes))),
        ("tail_bytes", counts(rows, |(_, backlog)| Some(backlog.tail_bytes))),
        ("buckets_to_seal", counts(rows, |(_, backlog)| Some(backlog.buckets))),
    ])
}

fn roles(snapshot: &Snapshot) -> RecordBatch {
    let rows = Vec::from_iter(&snapshot.access.roles);
    let flags =
        |flag: fn(&Role) -> bool| Arc::new(BooleanArray::from_iter(rows.iter().map(|it| Some(flag(it.1)))));
    table([
        ("name", texts(&rows, |(name, _)| Some(name))),
        ("can_login", flags(|role| role.can_login)),
        ("is_admin", flags(|role| role.is_admin)),
        (
            "member_of",
            texts(&rows, |(_, role)| Some(Vec::from_iter(role.member_of.iter().cloned()).join(", "))),
        ),
    ])
}

fn resource_groups(rows: &[GroupRow]) -> RecordBatch {
    table([
        ("name", texts(rows, |row| Some(&row.name))),
        ("weight", counts(rows, |row| Some(row.limits.weight.into()))),
        ("concurrency", counts(rows, |row| row.limits.concurrency.map(u64::from))),
        ("memory_percent", counts(rows, |row| row.limits.memory_percent.map(u64::from))),
        ("cpu_time_ms", milliseconds(rows, |row| Some(row.limits.cpu_time?.as_micros() as u64))),
        ("wait_ms", milliseconds(rows, |row| Some(row.limits.wait?.as_micros() as u64))),
        ("running", counts(rows, |row| Some(row.running as u64))),
        ("waiting", counts(rows, |row| Some(row.waiting as u64))),
        ("sql", texts(rows, |row| Some(row.sql()))),
    ])
}

fn role_settings(snapshot: &Snapshot) -> RecordBatch {
    let all = snapshot.access.settings.iter();
    let rows =
        Vec::from_iter(all.flat_map(|(role, own)| own.iter().map(move |(name, value)| (role, name, value))));
    table([
        ("role_name", texts(&rows, |(role, ..)| Some(role))),
        ("name", texts(&rows, |(_, name, _)| Some(name))),
        ("setting", texts(&rows, |(.., value)| Some(value))),
        ("sql", texts(&rows, |(role, name, value)| Some(role_setting_sql(role, name, value)))),
    ])
}

/// An object that has an owner and no grants has a row too.
fn grants(snapshot: &Snapshot) -> RecordBatch {
    #[derive(Clone, Default)]
    struct Row<'a> {
        schema: Option<String>,
        table: Option<&'a Table>,
        owner: Option<&'a String>,
        grant: Option<(&'a String, &'a str)>,
        creator: Option<&'a String>,
        column: Option<&'a String>,
        place: Option<&'a String>,
    }
    fn each<'a>(grants: &'a berth_catalog::Grants, on: Row<'a>) -> impl Iterator<Item = Row<'a>> {
        let all =
            grants.iter().flat_map(|(grantee, granted)| granted.names().map(move |name| (grantee, name)));
        all.map(move |grant| Row { grant: Some(grant), ..on.clone() })
    }
    let mut rows = Vec::new();
    for object in snapshot.objects() {
        let (acl, before) = (snapshot.access.acl(&object), rows.len());
        let (schema, table) = match object {
            Object::Database => (None, None),
            Object::Schema(name) => (Some(name), None),
            Object::Table(id) => {
                snapshot.table(id).map(|it| (it.table.schema_name().to_owned(), &*it.table)).unzip()
            }
        };
        let whole = Row { schema, table, owner: acl.owner.as_ref(), ..Row::default() };
        rows.extend(each(&acl.grants, whole.clone()));
        for (creator, grants) in &acl.defaults {
            rows.extend(each(grants, Row { creator: Some(creator), ..whole.clone() }));
        }
        for (at, grants) in &acl.columns {
            if let Some(column) = table.and_then(|it| it.columns.get(*at)).filter(|it| it.is_visible()) {
                rows.extend(each(grants, Row { column: Some(&column.name), ..whole.clone() }));
            }
        }
        rows.extend((rows.len() == before && acl.owner.is_some()).then_some(whole));
    }
    for (place, grants) in &snapshot.access.places {
        rows.extend(each(grants, Row { place: Some(place), ..Row::default() }));
    }
    table([
        ("schema_name", texts(&rows, |row| row.schema.as_ref())),
        ("table_name", texts(&rows, |row| Some(&row.table?.name))),
        ("owner", texts(&rows, |row| row.owner)),
        ("grantee", texts(&rows, |row| Some(row.grant?.0))),
        ("privilege", texts(&rows, |row| Some(row.grant?.1))),
        ("on_new_tables_of", texts(&rows, |row| row.creator)),
        ("column_name", texts(&rows, |row| row.column)),
        ("place", texts(&rows, |row| row.place)),
    ])
}

fn dropped_tables(rows: &[(&Arc<TableState>, u64)]) -> RecordBatch {
    let dropped = rows.iter().map(|(_, unix_s)| *unix_s as i64 * 1_000_000);
    table([
        ("table_name", texts(rows, |(state, _)| Some(&state.table.name))),
        ("dropped_at", Arc::new(TimestampMicrosecondArray::from_iter_values(dropped).with_timezone(UTC))),
        ("rows", counts(rows, |(state, _)| Some(state.rows))),
        ("bytes", counts(rows, |(state, _)| Some(state.bytes))),
    ])
}

fn snapshots(rows: &[SnapshotRow]) -> RecordBatch {
    let taken = TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.saved.unix_us));
    table([
        ("name", texts(rows, |row| Some(&row.saved.name))),
        ("kind", texts(rows, |row| Some(format!("{:?}", row.saved.cause).to_lowercase()))),
        ("taken_at", Arc::new(taken.with_timezone(UTC))),
        ("version", counts(rows, |row| Some(row.saved.version.0))),
        ("bytes", counts(rows, |row| Some(row.bytes))),
        ("own_bytes", counts(rows, |row| Some(row.own_bytes))),
        ("erased_tables", counts(rows, |row| Some(row.erased_tables))),
    ])
}

fn keepers(names: &[String]) -> RecordBatch {
    table([("worker", texts(names, Some))])
}

fn losses(rows: &[Loss]) -> RecordBatch {
    let accepted = rows.iter().map(|loss| loss.unix_s as i64 * 1_000_000);
    table([
        ("accepted_at", Arc::new(TimestampMicrosecondArray::from_iter_values(accepted).with_timezone(UTC))),
        ("last_version_kept", counts(rows, |loss| Some(loss.kept.0))),
        ("last_version_seen", counts(rows, |loss| Some(loss.seen.0))),
        (
            "tables_with_later_rows",
            texts(rows, |loss| {
                loss.tables_with_later_rows.iter().cloned().reduce(|all, name| all + ", " + &name)
            }),
        ),
        (
            "tables_found",
            texts(rows, |loss| {
                // A lost history of queries has no name.
                let names = loss.found.values().map(|it| it.name.clone()).filter(|name| !name.is_empty());
                names.reduce(|all, name| all + ", " + &name)
            }),
        ),
    ])
}

fn views(rows: &[ViewRow]) -> RecordBatch {
    table([
        ("name", texts(rows, |row| Some(row.name))),
        ("table_name", texts(rows, |row| Some(row.fact_table))),
        ("built", Arc::new(Float64Array::from_iter_values(rows.iter().map(|row| row.built_fraction)))),
        ("source_rows", counts(rows, |row| Some(row.total.built_source_rows))),
        ("rows", counts(rows, |row| Some(row.total.rows))),
        ("bytes", counts(rows, |row| Some(row.total.bytes))),
        ("error", texts(rows, |row| row.total.error.as_ref())),
        ("sql", texts(rows, |row| Some(row.sql))),
    ])
}

fn summaries(rows: &[Summaries]) -> RecordBatch {
    let read = |it: PartialCounts| it.admitted_rows + it.unkept_rows + it.corrected_rows;
    table([
        ("table_name", texts(rows, |row| Some(&row.table))),
        ("summaries", counts(rows, |row| Some(row.count))),
        ("bytes", counts(rows, |row| Some(row.bytes))),
        ("saved_cpu_ms", milliseconds(rows, |row| Some(row.counts.saved_us))),
        ("spared_rows", counts(rows, |row| Some(row.counts.hit_rows))),
        ("read_rows", counts(rows, |row| Some(read(row.counts)))),
        ("hits", counts(rows, |row| Some(row.counts.hits))),
        ("corrected", counts(rows, |row| Some(row.counts.corrected))),
        ("misses", counts(rows, |row| Some(row.counts.misses))),
        ("spoiled_by_seals", counts(rows, |row| Some(row.counts.spoiled_by_files))),
        ("spoiled_by_deletes", counts(rows, |row| Some(row.counts.spoiled_by_deletes))),
        ("spoiled_by_joins", counts(rows, |row| Some(row.counts.spoiled_by_joins))),
        ("too_large", counts(rows, |row| Some(row.counts.oversized))),
    ])
}

fn dashboards(rows: &[Dashboard]) -> RecordBatch {
    table([
        ("user_name", texts(rows, |row| Some(&row.user))),
        ("runs", counts(rows, |row| Some(row.runs))),
        ("cpu_ms", milliseconds(rows, |row| Some(row.cpu_us))),
        ("mean_cpu_ms", milliseconds(rows, |row| row.cpu_us.checked_div(row.runs))),
        ("sql", texts(rows, |row| Some(&row.sql))),
        ("saved_cpu_ms", milliseconds(rows, |row| Some(row.saved_us))),
        ("why_no_summary", texts(rows, |row| row.unsummarised.as_ref())),
    ])
}

fn advice(Advice { dashboards, proposals: rows, .. }: &Advice) -> RecordBatch {
    table([
        ("kind", texts(rows, |row| Some(format!("{:?}", row.kind).to_lowercase()))),
        ("table_name", texts(rows, |row| Some(&row.table))),
        ("saved_cpu_ms", milliseconds(rows, |row| Some(row.saved_cpu_us))),
        ("dashboards", counts(rows, |row| Some(row.serves.len() as u64))),
        ("runs", counts(rows, |row| Some(row.serves.iter().map(|at| dashboards[*at].runs).sum()))),
        ("sql", texts(rows, |row| Some(&row.sql))),
        ("example", texts(rows, |row| Some(&dashboards[*row.serves.first()?].sql))),
    ])
}
