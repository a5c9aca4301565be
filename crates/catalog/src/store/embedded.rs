//! One redb file, for a cluster with a single coordinator.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use berth_plan::{Code, Error, Result};
use parking_lot::Mutex;
use redb::{Database, ReadableTable, TableDefinition};

use super::{Reply, Store, Transaction, Write, seal, unseal};

const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("catalog");
const CACHE_BYTES: usize = 16 << 20;

pub(crate) struct Embedded {
    path: PathBuf,
    /// Closed by a failure, after which redb must recover before it is used again.
    database: Arc<Mutex<Option<Database>>>,
}

impl Embedded {
    pub fn new(dir: &Path) -> Embedded {
        Embedded { path: dir.join("catalog.redb"), database: Arc::default() }
    }
}

#[async_trait]
impl Store for Embedded {
    async fn transact(&self, transaction: Transaction) -> Result<Reply> {
        let (path, database) = (self.path.clone(), self.database.clone());
        let work = move || {
            let mut slot = database.lock();
            let database = slot.take().map_or_else(|| open(&path), Ok)?;
            let reply = run(&database, &transaction)?;
            *slot = Some(database);
            Ok(reply)
        };
        tokio::task::spawn_blocking(work).await.map_err(Error::internal)?.map_err(|error: redb::Error| {
            let advice = match error {
                redb::Error::DatabaseAlreadyOpen => "several coordinators need etcd",
                _ => "check its disk",
            };
            Code::Unavailable
                .error(format!("cannot use the catalog {}: {error}; {advice}", self.path.display()))
        })
    }

    fn is_exclusive(&self) -> bool {
        true
    }

    async fn reclaim(&self) -> Result<()> {
        Ok(())
    }
}

fn open(path: &Path) -> Result<Database, redb::Error> {
    let dir = path.parent().expect("the file is in a directory");
    std::fs::create_dir_all(dir)?;
    let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
    // A new file, in what may be a new directory, must itself survive a loss of power.
    for dir in dir.canonicalize()?.ancestors().take(2) {
        std::fs::File::open(dir)?.sync_all()?;
    }
    Ok(database)
}

fn run(database: &Database, transaction: &Transaction) -> Result<Reply, redb::Error> {
    let writing = database.begin_write()?;
    let mut table = writing.open_table(TABLE)?;
    let may_write = match &transaction.guard {
        Some((key, expected)) => {
            table.get(key.as_str())?.map(|found| found.value().to_vec()) == expected.as_deref().map(seal)
        }
        None => true,
    };
    let writes = if may_write { transaction.writes.as_slice() } else { &[] };
    for write in writes {
        match write {
            Write::Put(key, value) => _ = table.insert(key.as_str(), seal(value).as_slice())?,
            Write::Delete(keys) => table.retain_in(keys.start.as_str()..keys.end.as_str(), |_, _| false)?,
        }
    }
    let mut reply = Reply::new();
    for read in &transaction.reads {
        let found = table.range(read.keys.start.as_str()..read.keys.end.as_str())?.take(read.limit);
        reply.push(found.map(|pair| Ok(pair?.1.value().to_vec())).collect::<Result<_, redb::Error>>()?);
    }
    drop(table);
    if writes.is_empty() {
        writing.abort()?;
    } else {
        writing.commit()?;
    }
    unseal(reply).ok_or_else(|| redb::Error::Corrupted("a value fails its checksum".into()))
}
