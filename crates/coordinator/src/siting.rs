//! Decides whether a write's rows come to the coordinator, or are staged by the workers that make them.
//!
//! An estimate only chooses what is tried first. Workers relay changes that turn out few, and a session starts again on the
//! workers if they turn out many.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_catalog::Snapshot;
use berth_scheduler::supervisor::estimate_us;
use berth_sql::storing::{Form, Target};
use berth_types::{Code, Error, FragmentId, Input, Layout, Partitioning, Result};
use berth_writer::Relayed;

use crate::plans::Planned;
use crate::writing::{RELAYED_BYTES_MAX, WritePlan, graph};
use crate::{Coordinator, Request, Site};

/// Two more stages add little to a query of this cost, and starting it again would add much.
const COSTLY_US_MIN: u64 = 200_000;
/// A larger plan has the client's rows in it, which are here already.
const PLAN_BYTES_MAX: usize = 1 << 20;
/// So few buckets would keep few cores busy if their rows were encoded where they are read.
const SPREADING_BUCKETS_MIN: u32 = 16;

impl Coordinator {
    /// A query's columns and estimated rows, if workers should write its rows to the table that is to be made of those.
    ///
    /// Estimates count hidden rows, and the table's layout shows both the estimate and who wrote the rows. So a query that
    /// has such rows gets none, and always goes to the workers.
    pub async fn columns_for_workers(&self, request: &Request) -> Option<(SchemaRef, Option<u64>)> {
        if matches!(request.site, Site::Coordinator) {
            return None;
        }
        // Running the query reports what is wrong with it.
        let snapshot = self.snapshot_for(request).await.ok()?;
        let planned = self.planned(request, snapshot.clone()).await.ok()?;
        let rows = (!planned.rules.hides_rows()).then(|| estimated_rows(&planned) as u64);
        let site = if rows.is_some() { &request.site } else { &Site::Workers };
        let is_for_workers = is_for_workers(site, &planned, &snapshot)
            && planned.change.is_none()
            && self.may_run(request, &planned, &snapshot).await == Ok(true);
        is_for_workers.then(|| (planned.schema.clone(), rows))
    }

    /// The newest that the request may read, with its transaction's DDL.
    pub(crate) async fn snapshot_for(&self, request: &Request) -> Result<Arc<Snapshot>> {
        match &request.version {
            Some(version) => version.snapshot().as_edited(&request.edits),
            None => self.catalog.latest().await?.as_edited(&request.edits),
        }
    }

    pub(crate) async fn planned(&self, request: &Request, snapshot: Arc<Snapshot>) -> Result<Arc<Planned>> {
        let planned = match &request.site {
            Site::Copy { from, .. } => {
                snapshot.check_readable(from).and(snapshot.check_definition(from))?;
                let graph = graph::of_stored_rows(&snapshot.tables[&from.name])?;
                Arc::new(self.plans.of_graph(graph, vec![from.clone()], request.source.text(), &snapshot)?)
            }
            _ => self.planned_query(request, snapshot.clone()).await?,
        };
        planned.tables().try_for_each(|table| snapshot.check_readable(table))?;
        let form = match (&request.site, &planned.change) {
            (Site::Copy { into, .. }, _) => Form::Stored(into.clone()),
            (Site::NewTable { table, columns }, None) if *columns == planned.schema => {
                Form::Rows(table.clone())
            }
            (Site::NewTable { .. }, _) => {
                return Err(Code::Conflict.error(
                    "a table that the query reads has just been altered; nothing was committed, so try again",
                ));
            }
            (site, Some(change)) if is_for_workers(site, &planned, &snapshot) => Form::Change(change.clone()),
            _ => return Ok(planned),
        };
        let target = Target { form, zone: request.settings.time_zone().clone() };
        self.for_workers(request, &planned, &target, &snapshot).map(Arc::new)
    }

    fn for_workers(
        &self,
        request: &Request,
        query: &Planned,
        target: &Target,
        snapshot: &Snapshot,
    ) -> Result<Planned> {
        let (table, last) = (target.table(), query.graph.result());
        let state = snapshot.table(table.id).ok_or_else(|| {
            Code::Conflict
                .error("the new table is gone, since this coordinator was away for too long; try again")
        })?;
        let sizes = query.sizes(snapshot, Vec::new());
        let partition_rows =
            last.program.inputs.iter().filter(|it| it.is_partitioned()).map(|input| match input {
                Input::Scan(scan) => sizes.tables[&scan.table].rows as f64,
                Input::Files(scan) => scan.files.rows() as f64,
                Input::Exchange { from, .. } => query.graph.fragment(*from).estimated_rows,
            });
        let yield_of_last = (last.estimated_rows / partition_rows.sum::<f64>().max(1.0)).min(1e3);
        let graph = graph::of_write(&query.graph, table, &Relayed::new(table, target.kind()), yield_of_last)?;
        let source_buckets = match last.partitioning {
            Partitioning::Buckets { group, .. }
                if graph::converting(&graph).index() < query.graph.fragments.len() =>
            {
                Some(snapshot.groups[&group].map.buckets())
            }
            _ => None,
        };
        let write = WritePlan {
            state: state.clone(),
            target: postcard::to_stdvec(target).map_err(Error::internal)?.into(),
            source_buckets: source_buckets.filter(|count| {
                *count == table.buckets() || (SPREADING_BUCKETS_MIN..table.buckets()).contains(count)
            }),
            limit: Some(FragmentId(query.graph.fragments.len() as u16 - 1))
                .zip(query.graph.assembly.rows_max()),
            stages_all: matches!(request.settings.site(), Site::Workers),
        };
        self.plans.of_write(query, graph, write, request.source.text(), snapshot)
    }
}

/// Whether it could gain from being written by the workers, if its rows are many.
pub(crate) fn may_move(planned: &Planned) -> bool {
    let runs_here = planned.graph.fragments.len() == 1 && planned.merge.is_some();
    // A table that was found after a loss has one, and its tombstones could not be sent to their buckets.
    let has_hidden_key = planned.change.as_ref().is_some_and(|change| match &change.table.layout {
        Layout::Bucketed { key, .. } => key.iter().any(|&at| !change.table.columns[at].is_visible()),
        Layout::Replicated => false,
    });
    !runs_here && !has_hidden_key && planned.bytes() <= PLAN_BYTES_MAX
}

fn is_for_workers(site: &Site, planned: &Planned, snapshot: &Snapshot) -> bool {
    let last = planned.graph.result();
    let cost_us =
        || estimate_us(&planned.graph, &planned.sizes(snapshot, planned.costs.least_ns_per_row()), 0.0, 1);
    match site {
        Site::Workers => may_move(planned),
        Site::BySize if may_move(planned) => {
            estimated_rows(planned) * last.estimated_row_bytes > RELAYED_BYTES_MAX as f64
                || cost_us() >= COSTLY_US_MIN
        }
        _ => false,
    }
}

fn estimated_rows(planned: &Planned) -> f64 {
    planned.graph.result().estimated_rows.min(planned.graph.assembly.rows_max().unwrap_or(u64::MAX) as f64)
}
