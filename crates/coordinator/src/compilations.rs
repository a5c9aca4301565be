//! The materialized views that this coordinator has had compiled.
//!
//! Each is compiled once, by a planner, in the background. Nothing of that is stored: it is good only within one build.
//!
//! Invariant: a view that is slow or impossible to compile costs others only that view's rollups.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::Snapshot;
use berth_planner::Tables;
use berth_planner::views::{Candidate, Compiled};
use berth_types::{Code, Recipe, Result, RollupId, Table, TableId, View};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::planners::{Job, Planners};

/// A view that another coordinator has just created is waited for, until this long after it was first seen.
const GRACE: Duration = Duration::from_millis(250);
/// For those of transactions, which no committed version has.
const UNUSED_MAX: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// Of all the views that go to a planner with one job.
const OFFERED_BYTES_MAX: usize = 4 << 20;

pub struct Compilations {
    planners: Arc<Planners>,
    runtime: Handle,
    bytes_max: usize,
    /// A view has several if transactions see different fact tables under it.
    by_view: Mutex<FxHashMap<TableId, Vec<Entry>>>,
}

struct Entry {
    /// The one that it was last used for.
    fact_table: Arc<Table>,
    compilation: Compilation,
    used_at: Instant,
    _task: Option<AbortOnDropHandle<()>>,
}

/// With its size.
type Outcome = Result<(Arc<Compiled>, usize)>;

#[derive(Clone)]
pub struct Compilation {
    outcome: watch::Sender<Option<Outcome>>,
    began: Instant,
}

/// What a planner is told of some tables' views.
#[derive(Default)]
pub struct Offered {
    pub views: Vec<Candidate>,
    /// Those that were not ready.
    pub awaited: Vec<Compilation>,
}

impl Compilation {
    fn new() -> Compilation {
        Compilation { outcome: watch::Sender::new(None), began: Instant::now() }
    }

    fn ended(outcome: Result<Compiled>) -> Compilation {
        let compilation = Compilation::new();
        compilation.end(outcome);
        compilation
    }

    /// None until it has ended.
    pub fn outcome(&self) -> Option<Result<Arc<Compiled>>> {
        Some(self.outcome.borrow().clone()?.map(|(compiled, _)| compiled))
    }

    fn end(&self, outcome: Result<Compiled>) {
        self.outcome.send_replace(Some(outcome.map(|compiled| {
            let bytes = compiled.bytes();
            (Arc::new(compiled), bytes)
        })));
    }

    fn bytes(&self) -> usize {
        self.outcome.borrow().iter().flatten().map(|(_, bytes)| bytes).sum()
    }
}

impl Compilations {
    pub fn new(planners: Arc<Planners>, bytes_max: usize) -> Arc<Compilations> {
        Arc::new(Compilations { planners, runtime: Handle::current(), bytes_max, by_view: Mutex::default() })
    }

    /// Of one of the snapshot's views. It is begun if it has not been.
    pub fn of(&self, snapshot: &Snapshot, table: &Table, view: &View) -> Compilation {
        let fact = snapshot.tables.get(&view.fact_table().name).map(|state| &state.table);
        if let Err(lacking) = view.sources[0].check(&table.name, fact.map(|fact| &**fact)) {
            return Compilation::ended(Err(lacking));
        }
        let fact = fact.expect("it was just checked");
        // The catalog holds all else about these columns to the view's own copy.
        let reads_alike = |entry: &&mut Entry| {
            let is_alike = |&at: &usize| entry.fact_table.columns[at].missing == fact.columns[at].missing;
            Arc::ptr_eq(&entry.fact_table, fact) || view.sources[0].columns.iter().all(is_alike)
        };
        let mut by_view = self.by_view.lock();
        let entries = by_view.entry(table.id).or_default();
        if let Some(entry) = entries.iter_mut().find(reads_alike) {
            (entry.fact_table, entry.used_at) = (fact.clone(), Instant::now());
            return entry.compilation.clone();
        }
        let compilation = Compilation::new();
        let task = self.runtime.spawn(self.compile(snapshot, table, view, compilation.clone()));
        entries.push(Entry::new(fact.clone(), compilation.clone(), Some(AbortOnDropHandle::new(task))));
        compilation
    }

    /// Takes up what was made as the view was defined over `fact_table`.
    pub fn keep(&self, view: TableId, fact_table: Arc<Table>, compiled: Compiled) {
        let compilation = Compilation::ended(Ok(compiled));
        self.by_view.lock().insert(view, vec![Entry::new(fact_table, compilation, None)]);
    }

    pub fn recipe(&self, view: TableId, rollup: RollupId) -> Option<Recipe> {
        let by_view = self.by_view.lock();
        let mut all = by_view.get(&view)?.iter().filter_map(|entry| entry.compilation.outcome()?.ok());
        all.find(|compiled| compiled.outline.id == rollup).map(|compiled| compiled.recipe.clone())
    }

    /// The views whose fact tables are among `tables`.
    pub async fn offer(&self, snapshot: &Snapshot, tables: &Tables) -> Offered {
        let ids = tables.keys().flat_map(|name| snapshot.views_of(name));
        let views = ids.filter_map(|id| {
            let table = &snapshot.visible_table(*id)?.table;
            let view = table.view.as_deref()?;
            Some((table, view, self.of(snapshot, table, view)))
        });
        let mut views = Vec::from_iter(views);
        for (.., Compilation { outcome, began }) in &views {
            if outcome.borrow().is_none() && began.elapsed() < GRACE {
                _ = timeout_at(*began + GRACE, outcome.subscribe().wait_for(Option::is_some)).await;
            }
        }
        views.sort_by_cached_key(|(.., compilation)| compilation.bytes());
        let (mut offered, mut bytes) = (Offered::default(), 0);
        for (table, view, compilation) in views {
            let mut outline = compilation.outcome().map(|outcome| Ok(outcome?.outline.clone()));
            offered.awaited.extend(outline.is_none().then_some(compilation));
            bytes += outline.iter().flatten().map(|outline| outline.bytes()).sum::<usize>();
            if bytes > OFFERED_BYTES_MAX {
                outline = Some(Err(Code::TooComplex.error("too many large views could answer the query")));
            }
            let (name, fact_table) = (table.name.clone(), view.fact_table().name.clone());
            offered.views.push(Candidate { name, fact_table, outline });
        }
        offered.views.sort_by(|a, b| a.name.cmp(&b.name));
        offered
    }

    /// Begins those of the committed `snapshot`, and stops or forgets those that are out of use.
    pub fn follow(&self, snapshot: &Snapshot) {
        let began = Instant::now();
        snapshot.views().for_each(|(table, view)| drop(self.of(snapshot, table, view)));
        let mut by_view = self.by_view.lock();
        by_view.retain(|_, entries| {
            entries.retain(|entry| entry.used_at + UNUSED_MAX > began);
            !entries.is_empty()
        });
        let mut all =
            Vec::from_iter(by_view.values().flatten().map(|it| (it.compilation.bytes(), &it.compilation)));
        let mut excess = all.iter().map(|(bytes, _)| bytes).sum::<usize>().saturating_sub(self.bytes_max);
        if excess > 0 {
            all.sort_by_key(|(bytes, _)| Reverse(*bytes));
        }
        for (bytes, compilation) in all {
            if excess == 0 {
                break;
            }
            let full = "the coordinator has no room for so many views, and this is among the largest";
            compilation.end(Err(Code::OutOfMemory.error(full)));
            excess = excess.saturating_sub(bytes);
        }
    }

    fn compile(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        view: &View,
        compilation: Compilation,
    ) -> impl Future<Output = ()> + use<> {
        let names = table.sources().chain([table.name.as_str()]);
        let states = names.filter_map(|name| Some((name.to_owned(), snapshot.tables.get(name)?.clone())));
        let tables = Tables::from_iter(states);
        let job = Job::CompileView { name: table.name.clone(), sql: view.sql.as_str().into() };
        // Owners take turns.
        let owner = snapshot.access.table(table.id).owner.as_deref().unwrap_or_default();
        let (planners, user) = (self.planners.clone(), format!("views of {owner}"));
        async move {
            let reply = loop {
                match planners.run(&user, &job, &tables).await {
                    Err(error) if error.code != Code::TooComplex => sleep(RETRY_AFTER).await,
                    reply => break reply,
                }
            };
            compilation.end(reply.and_then(|reply| reply.decode()));
        }
    }
}

impl Entry {
    fn new(fact_table: Arc<Table>, compilation: Compilation, task: Option<AbortOnDropHandle<()>>) -> Entry {
        Entry { fact_table, compilation, used_at: Instant::now(), _task: task }
    }
}

/// So that no cached plan goes on waiting for it.
impl Drop for Entry {
    fn drop(&mut self) {
        if self.compilation.outcome().is_none() {
            self.compilation.end(Err(Code::Cancelled.error("it is no longer wanted")));
        }
    }
}
