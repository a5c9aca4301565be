//! What would make the dashboards cheaper. It is worked out when somebody asks, by a planner, from the costliest run of
//! each of the costliest dashboards. A user who is no admin gets it from their own queries alone.

use berth_planner::advice::Proposal;
use berth_protocol::coordinators::{Dashboard, ListDashboards};
use berth_types::Result;
use rustc_hash::FxHashMap;

use crate::dashboards::costliest;
use crate::planners::Job;
use crate::{Coordinator, Summaries, Viewer};

/// The costliest dashboards, and proposals that name them by position.
#[derive(Default)]
pub struct Advice {
    pub dashboards: Vec<Dashboard>,
    pub proposals: Vec<Proposal>,
    /// What Berth has done for them by itself.
    pub summaries: Vec<Summaries>,
}

impl Coordinator {
    /// Of all coordinators that answer, costliest first. `viewer` sees only their own; None sees all.
    pub async fn costliest_dashboards(&self, viewer: Option<Viewer<'_>>) -> Vec<Dashboard> {
        let list = ListDashboards { user: Viewer::name(viewer) };
        let mut merged = FxHashMap::<u64, Dashboard>::default();
        let all = self.dashboards.list(&list).into_iter().chain(self.ask_others(&list).await.flatten());
        for dashboard in all.filter(|dashboard| Viewer::sees(viewer, dashboard.role)) {
            let Dashboard { runs, reused, cpu_us, saved_us, .. } = dashboard;
            let has_varied = dashboard.has_varied
                || merged.get(&dashboard.id).is_some_and(|other| other.sql != dashboard.sql);
            let total = merged.entry(dashboard.id).or_insert(Dashboard {
                runs: 0,
                reused: 0,
                cpu_us: 0,
                saved_us: 0,
                ..dashboard
            });
            (total.runs, total.cpu_us) = (total.runs + runs, total.cpu_us + cpu_us);
            total.saved_us += saved_us;
            total.reused += reused;
            total.has_varied |= has_varied;
        }
        costliest(merged.into_values().collect(), |each| each.cpu_us)
    }

    pub async fn advice(&self, viewer: Option<Viewer<'_>>) -> Result<Advice> {
        let (dashboards, snapshot) = (self.costliest_dashboards(viewer).await, self.catalog.latest().await?);
        let views = self.compilations.offer(&snapshot, &snapshot.tables).await.views;
        let job = Job::Advise { dashboards: dashboards.clone(), views };
        let proposals = self
            .planners
            .run(viewer.map_or("", |viewer| viewer.name), &job, &snapshot.tables)
            .await?
            .decode()?;
        Ok(Advice { dashboards, proposals, summaries: self.summaries(&snapshot).await })
    }
}
