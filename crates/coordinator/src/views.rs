//! A coordinator's part in materialized views: it defines them, tells workers what to build, and asks how far they are.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Edit, Snapshot};
use berth_planner::Description;
use berth_planner::views::Compiled;
use berth_protocol::members::{ListViews, ViewStatus};
use berth_protocol::rollups::{FetchRecipe, ListRollups, WantedRollup};
use berth_rpc::Router;
use berth_types::{Code, Result, StoredSql, Table, TableId, View};
use futures::future::join_all;

use crate::planners::Job;
use crate::{Coordinator, Settings};

const TIMEOUT: Duration = Duration::from_secs(2);
const FOLLOW_EVERY: Duration = Duration::from_millis(500);

/// A query that can be a materialized view.
pub struct DefinedView {
    pub view: View,
    pub description: Description,
    fact_table: Arc<Table>,
    compiled: Compiled,
}

/// One view, over all the workers that answer.
pub struct ViewRow<'a> {
    pub name: &'a str,
    pub fact_table: &'a str,
    pub sql: &'a str,
    /// Of the rows that are in segments large enough to have a rollup. It is 0 until every worker has heard of the view.
    pub built_fraction: f64,
    pub total: ViewStatus,
}

impl Coordinator {
    pub async fn define_view(
        &self,
        user: &str,
        sql: &str,
        settings: &Settings,
        edits: &[Edit],
    ) -> Result<DefinedView> {
        let snapshot = self.catalog.latest().await?.as_edited(edits)?;
        let (tables, options) = (&snapshot.tables, settings.planner.clone());
        let define = Job::DefineView { sql: sql.into(), options };
        let (view, compiled): (View, _) = self.planners.run(user, &define, tables).await?.decode()?;
        let describe = Job::Describe { sql: sql.to_owned(), options: settings.planner.clone() };
        let description = self.planners.run(user, &describe, tables).await?.decode()?;
        let fact_table = tables[&view.fact_table().name].table.clone();
        Ok(DefinedView { view, description, fact_table, compiled })
    }

    /// Lets the very next statement use the view that has been drafted with this id.
    pub fn note_view(&self, id: TableId, DefinedView { fact_table, compiled, .. }: DefinedView) {
        self.compilations.keep(id, fact_table, compiled);
    }

    pub(crate) async fn keep_views_compiled(self: Arc<Self>) {
        loop {
            self.compilations.follow(&self.catalog.cached());
            tokio::time::sleep(FOLLOW_EVERY).await;
        }
    }

    pub(crate) fn route_views(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |list: ListRollups| this.clone().wanted_rollups(list));
        let compilations = self.compilations.clone();
        router.on(move |FetchRecipe { view, rollup }| {
            let unknown = || Code::Unavailable.error("this coordinator has not compiled that view");
            ready(compilations.recipe(view, rollup).ok_or_else(unknown))
        });
    }

    async fn wanted_rollups(
        self: Arc<Self>,
        ListRollups { cluster }: ListRollups,
    ) -> Result<Vec<WantedRollup>> {
        let snapshot = self.catalog.recent().await?;
        if snapshot.cluster != cluster {
            return Err(Code::Unavailable.error("this coordinator belongs to another cluster"));
        }
        let wanted = snapshot.views().filter_map(|(table, view)| {
            let compiled = self.compilations.of(&snapshot, table, view).outcome().transpose().ok()?;
            let fact_table = snapshot.tables.get(&view.fact_table().name)?.table.id;
            Some(WantedRollup { view: table.id, fact_table, rollup: compiled.map(|it| it.outline.id) })
        });
        Ok(wanted.collect())
    }

    /// Of each worker that answers.
    pub(crate) async fn view_statuses(&self, snapshot: &Snapshot) -> Vec<Vec<ViewStatus>> {
        let workers = snapshot.active_members().filter(|_| snapshot.views().next().is_some());
        let calls = workers.map(|(_, member)| self.network.peer(member.address).call(&ListViews, TIMEOUT));
        let calls = calls.map(|call| tokio::time::timeout(2 * TIMEOUT, call));
        join_all(calls).await.into_iter().flatten().flatten().collect()
    }

    pub(crate) fn view_rows<'a>(
        &self,
        snapshot: &'a Snapshot,
        answers: &[Vec<ViewStatus>],
    ) -> Vec<ViewRow<'a>> {
        let rows = snapshot.views().map(|(table, view)| {
            let fact_table = snapshot.tables.get(&view.fact_table().name).map(|state| state.table.id);
            let error = self.compilations.of(snapshot, table, view).outcome().and_then(Result::err);
            let (mut total, mut workers) =
                (ViewStatus { error: error.map(|it| it.message), ..ViewStatus::default() }, 0);
            // A worker may not have heard that another table has taken the name.
            let is_own = |it: &&ViewStatus| it.view == table.id && it.fact_table == fact_table;
            for status in answers.iter().flatten().filter(is_own) {
                total.source_rows += status.source_rows;
                total.built_source_rows += status.built_source_rows;
                total.rows += status.rows;
                total.bytes += status.bytes;
                total.error = total.error.or_else(|| status.error.clone());
                workers += 1;
            }
            let built_fraction = match total.source_rows {
                _ if workers < answers.len().max(1) => 0.0,
                0 => 1.0,
                rows => total.built_source_rows as f64 / rows as f64,
            };
            ViewRow {
                name: &table.name,
                fact_table: &view.fact_table().name,
                sql: StoredSql::of(&view.sql).1,
                built_fraction,
                total,
            }
        });
        rows.collect()
    }
}
