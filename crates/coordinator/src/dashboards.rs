//! What each dashboard has cost. A *dashboard* here is all of one user's queries that differ only in their constants.
//! A query only adds to a counter.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::coordinators::{Dashboard, ListDashboards, Totals};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::planners::encode_parameters;
use crate::plans::Planned;
use crate::records::Live;
use crate::{Mode, Request, Source};

/// With their texts, they take 32 MiB at most. When there are more, the cheaper half is forgotten.
const REMEMBERED_MAX: usize = 4096;
/// A longer query is not counted. Its parameters are part of its size.
const QUERY_BYTES_MAX: usize = 8 << 10;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(24 * 3600);
const LISTED_MAX: usize = 500;

#[derive(Default)]
pub struct Dashboards(Mutex<FxHashMap<u64, Seen>>);

struct Seen {
    dashboard: Dashboard,
    sample_cpu_us: u64,
    last_at: Instant,
    /// From its own user, since what it costs would tell of hidden rows.
    is_concealed: bool,
}

/// Counts a query when it is dropped, so that one which fails or times out counts too.
pub struct Run<'a> {
    dashboards: &'a Dashboards,
    request: &'a Request,
    planned: Arc<Planned>,
    live: &'a Live,
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let totals = self.live.record().totals;
        self.dashboards.count(self.request, &self.planned, totals);
    }
}

impl Dashboards {
    /// None for a statement that is no dashboard's.
    pub fn run<'a>(&'a self, request: &'a Request, planned: Arc<Planned>, live: &'a Live) -> Option<Run<'a>> {
        let only_reads = planned.change.is_none() && planned.write.is_none() && request.mode == Mode::Run;
        let is_of_users_tables = planned.names_tables()
            && !planned.tables().any(|table| table.is_system())
            && request.settings.files.is_none();
        (only_reads && is_of_users_tables).then(|| Run { dashboards: self, request, planned, live })
    }

    fn count(&self, request: &Request, planned: &Planned, totals: Totals) {
        let Totals { cpu_us, saved_us, is_coalesced, .. } = totals;
        let Source::Sql { text, parameters } = &request.source else { return };
        if text.len() + parameters.iter().map(|value| value.size()).sum::<usize>() > QUERY_BYTES_MAX {
            return;
        }
        let (zone, mut id) = (request.settings.time_zone().name(), DefaultHasher::new());
        (&request.user, request.role(), zone, request.settings.search_path(), planned.shape).hash(&mut id);
        let (id, now, mut all) = (id.finish(), Instant::now(), self.0.lock());
        if all.len() >= REMEMBERED_MAX && !all.contains_key(&id) {
            all.retain(|_, seen| now - seen.last_at < FORGOTTEN_AFTER);
            let mut costs: Vec<(u64, u64)> =
                all.iter().map(|(id, seen)| (seen.dashboard.cpu_us, *id)).collect();
            costs.sort_unstable();
            costs.iter().rev().skip(REMEMBERED_MAX / 2).for_each(|(_, id)| _ = all.remove(id));
        }
        let seen = all.entry(id).or_insert_with(|| Seen {
            dashboard: Dashboard {
                id,
                user: request.user.clone(),
                role: request.role(),
                time_zone: zone.to_owned(),
                search_path: request.settings.search_path().clone(),
                ..Dashboard::default()
            },
            sample_cpu_us: 0,
            last_at: now,
            is_concealed: false,
        });
        // Users whose ids collide must not see each other's text.
        if (&seen.dashboard.user, seen.dashboard.role) != (&request.user, request.role()) {
            return;
        }
        seen.dashboard.has_varied |=
            seen.dashboard.runs > 0 && (seen.dashboard.sql != *text || !parameters.is_empty());
        if cpu_us >= seen.sample_cpu_us
            && let Ok(parameters) = encode_parameters(parameters)
        {
            (seen.dashboard.sql, seen.dashboard.parameters, seen.sample_cpu_us) =
                (Arc::clone(text), parameters, cpu_us);
            seen.dashboard.unsummarised =
                planned.graph.fragments.iter().find_map(|it| it.unsummarised.clone());
        }
        seen.dashboard.runs += u64::from(!is_coalesced);
        seen.dashboard.reused += u64::from(is_coalesced);
        seen.dashboard.cpu_us += cpu_us;
        seen.dashboard.saved_us += saved_us;
        seen.last_at = now;
        seen.is_concealed |= planned.rules.hides_rows();
    }

    pub fn list(&self, ListDashboards { user }: &ListDashboards) -> Vec<Dashboard> {
        let all = self.0.lock();
        let open = all.values().filter(|seen| user.is_none() || !seen.is_concealed);
        let recent = open.filter(|seen| seen.last_at.elapsed() < FORGOTTEN_AFTER).map(|seen| &seen.dashboard);
        costliest(
            recent.filter(|each| user.as_ref().is_none_or(|user| *user == each.user)).collect(),
            |each| each.cpu_us,
        )
        .into_iter()
        .cloned()
        .collect()
    }
}

pub fn costliest<T>(mut all: Vec<T>, cpu_us: impl Fn(&T) -> u64) -> Vec<T> {
    all.sort_by_key(|each| std::cmp::Reverse(cpu_us(each)));
    all.truncate(LISTED_MAX);
    all
}
