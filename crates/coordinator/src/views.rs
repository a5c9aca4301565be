//! How far materialized views are built, as the workers tell it.

use std::time::Duration;

use berth_catalog::Snapshot;
use berth_protocol::members::{ListViews, ViewStatus};
use futures::future::join_all;

use crate::Coordinator;

const TIMEOUT: Duration = Duration::from_secs(2);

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
    pub(crate) async fn view_rows<'a>(&self, snapshot: &'a Snapshot) -> Vec<ViewRow<'a>> {
        let workers = snapshot.active_members().filter(|_| snapshot.views().next().is_some());
        let calls = workers.map(|(_, member)| self.network.peer(member.address).call(&ListViews, TIMEOUT));
        let calls = calls.map(|call| tokio::time::timeout(2 * TIMEOUT, call));
        let answers: Vec<Vec<ViewStatus>> = join_all(calls).await.into_iter().flatten().flatten().collect();
        let rows = snapshot.views().map(|(table, view)| {
            let (mut total, mut workers) = (ViewStatus::default(), 0);
            for status in answers.iter().flatten().filter(|status| status.view == table.id) {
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
                sql: &view.sql,
                built_fraction,
                total,
            }
        });
        rows.collect()
    }
}
