//! Rows to segments, and segments to one committed version.
//!
//! A small transaction joins a [`group`] of others, and costs each worker one message. A large one becomes
//! a [`load`], which stages its rows as they come. Both end in a [`commit`].

mod additions;
mod budget;
mod commit;
mod definition;
mod driver;
mod group;
mod ids;
mod load;
mod rows;
mod segments;
mod staging;
mod transaction;
mod witnesses;

use std::sync::Arc;

use berth_catalog::{Catalog, Change, Snapshot};
use berth_plan::{Result, Table, TableId};
use berth_transport::Network;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use definition::Definition;
pub use definition::TableSpec;
pub use transaction::Transaction;

#[derive(Debug, Clone)]
pub struct Config {
    /// For the rows of all loads together. The more there is, the larger their segments.
    pub memory_bytes: usize,
    /// That encode the segments of loads.
    pub threads: usize,
}

impl Default for Config {
    fn default() -> Self {
        Config {
            memory_bytes: 1536 << 20,
            threads: std::thread::available_parallelism().map_or(1, usize::from),
        }
    }
}

/// A coordinator's way to change tables and add rows. Cheap to clone. Its background work stops with the last
/// clone.
#[derive(Clone)]
pub struct Writer {
    context: Arc<Context>,
    small_commits: mpsc::Sender<group::Request>,
    _tasks: Arc<JoinSet<()>>,
}

/// What every transaction of one writer shares.
struct Context {
    catalog: Catalog,
    network: Network,
    ids: Arc<ids::Ids>,
    budget: budget::Budget,
    /// Apart, so that a small commit never waits behind a load.
    small_encoder: segments::Encoder,
    load_encoder: segments::Encoder,
}

impl Writer {
    pub fn new(catalog: Catalog, network: Network, config: Config) -> Writer {
        let context = Arc::new(Context {
            ids: ids::Ids::new(catalog.clone()),
            catalog,
            network,
            budget: budget::Budget::new(config.memory_bytes),
            small_encoder: segments::Encoder::new(config.threads.min(4)),
            load_encoder: segments::Encoder::new(config.threads),
        });
        let (small_commits, requests) = mpsc::channel(group::WAITING_MAX);
        let mut tasks = JoinSet::new();
        tasks.spawn(group::serve(context.clone(), requests));
        tasks.spawn(context.ids.clone().keep_fencing());
        Writer { context, small_commits, _tasks: Arc::new(tasks) }
    }

    /// Returns notices for the client too. The table that it is `replacing` is dropped first, unless the definition
    /// is bad.
    pub async fn create_table(
        &self,
        spec: &TableSpec,
        replacing: Option<TableId>,
    ) -> Result<(Arc<Table>, Vec<String>)> {
        if let Some(old) = replacing {
            self.drop_table_if(old, |snapshot| {
                spec.define(&snapshot.then(&Change::DropTable(old))?).map(|_| true)
            })
            .await?;
        }
        let mut created = None;
        self.change(|snapshot| {
            let Definition { table, group, notices } = spec.define(snapshot)?;
            created = Some((Arc::new(table.clone()), notices));
            Ok(Some(Change::CreateTable { table, group }))
        })
        .await?;
        Ok(created.expect("a change was decided on"))
    }

    /// By id, since its name may be another table's by now. One that is gone already is no error.
    pub async fn drop_table(&self, id: TableId) -> Result<()> {
        self.drop_table_if(id, |_| Ok(true)).await
    }

    /// Undoes its creation, unless someone has committed rows to it since.
    pub async fn drop_table_if_empty(&self, id: TableId) -> Result<()> {
        self.drop_table_if(id, |snapshot| Ok(snapshot.table(id).is_some_and(|state| state.rows == 0))).await
    }

    async fn drop_table_if(&self, id: TableId, is_due: impl Fn(&Snapshot) -> Result<bool>) -> Result<()> {
        self.change(|snapshot| {
            Ok((snapshot.table(id).is_some() && is_due(snapshot)?).then_some(Change::DropTable(id)))
        })
        .await
    }

    async fn change(&self, decide: impl FnMut(&Snapshot) -> Result<Option<Change>>) -> Result<()> {
        match self.context.catalog.change(decide).await? {
            Some(version) => witnesses::tell(&self.context, version).await.map(drop),
            None => Ok(()),
        }
    }

    pub fn begin(&self) -> Transaction {
        Transaction::new(self.clone())
    }
}
