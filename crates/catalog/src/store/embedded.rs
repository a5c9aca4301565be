//! One redb file, for a cluster with a single coordinator. Its header names redb's format, and each value ours.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use berth_types::{Code, Result};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use rustix::fs::{Advice, fadvise};
use tokio::sync::Mutex;

use super::{Reply, Store, Transaction, Write, seal, unseal};

const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("catalog");
const CACHE_BYTES: usize = 16 << 20;
/// For a disk that hangs.
const WAIT_MAX: Duration = Duration::from_secs(10);

pub(crate) struct Embedded {
    path: PathBuf,
    /// Closed by a failure, after which redb must recover before it is used again.
    database: Arc<Mutex<Option<Database>>>,
}

impl Embedded {
    pub fn new(dir: &Path) -> Embedded {
        Embedded { path: dir.join("catalog.redb"), database: Arc::default() }
    }

    async fn with_database<T: Send + 'static>(
        &self,
        action: impl FnOnce(&mut Database, &Path) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T> {
        let outcome = tokio::time::timeout(WAIT_MAX, async {
            let (path, mut slot) = (self.path.clone(), self.database.clone().lock_owned().await);
            let work = move || {
                let mut database = slot.take().map_or_else(|| open(&path), Ok)?;
                let reply = action(&mut database, &path)?;
                *slot = Some(database);
                Ok(reply)
            };
            tokio::task::spawn_blocking(work).await.map_err(std::io::Error::from)?
        });
        let outcome = outcome.await.unwrap_or_else(|late| Err(std::io::Error::from(late).into()));
        outcome.map_err(|error: redb::Error| {
            let advice = match error {
                redb::Error::DatabaseAlreadyOpen => "several coordinators need etcd",
                redb::Error::UpgradeRequired(_) => "it is in a format that this build does not read",
                redb::Error::Io(ref error) if error.kind() == std::io::ErrorKind::InvalidData => {
                    "it is damaged, or in a format that this build does not read"
                }
                _ => "check its disk",
            };
            Code::Unavailable
                .error(format!("cannot use the catalog {}: {error}; {advice}", self.path.display()))
        })
    }
}

#[async_trait]
impl Store for Embedded {
    async fn transact(&self, transaction: Transaction) -> Result<Reply> {
        self.with_database(move |database, _| run(database, &transaction)).await
    }

    async fn drop_deleted(&self) -> Result<()> {
        self.with_database(|database, path| {
            let path = path.canonicalize()?;
            let copy = path.with_extension("tmp");
            rewrite(database, &path, &copy).inspect_err(|_| _ = std::fs::remove_file(&copy))
        })
        .await
    }

    /// Its one writer remembers all that it has.
    fn continuity(&self) -> u64 {
        0
    }

    fn is_exclusive(&self) -> bool {
        true
    }
}

fn open(path: &Path) -> Result<Database, redb::Error> {
    let dir = path.parent().expect("the file is in a directory");
    std::fs::create_dir_all(dir)?;
    // After a failed sync the kernel keeps pages that it will never write. Recovery must see only the disk.
    if let Ok(file) = std::fs::File::open(path) {
        file.sync_data()?;
        fadvise(&file, 0, None, Advice::DontNeed).map_err(std::io::Error::from)?;
    }
    let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
    // A new file, in what may be a new directory, must itself survive a loss of power.
    for dir in dir.canonicalize()?.ancestors().take(2) {
        std::fs::File::open(dir)?.sync_all()?;
    }
    Ok(database)
}

/// Free pages keep their bytes, so the live values go to a new file, which takes the old one's name.
fn rewrite(database: &mut Database, path: &Path, copy_path: &Path) -> Result<(), redb::Error> {
    std::fs::File::create(copy_path)?.set_permissions(path.metadata()?.permissions())?;
    let copy = open(copy_path)?;
    let writing = copy.begin_write()?;
    let mut table = writing.open_table(TABLE)?;
    for pair in database.begin_read()?.open_table(TABLE)?.iter()? {
        let (key, value) = pair?;
        table.insert(key.value(), value.value())?;
    }
    drop(table);
    writing.commit()?;
    std::fs::rename(copy_path, path)?;
    *database = copy;
    Ok(std::fs::File::open(path.parent().expect("the file is in a directory"))?.sync_all()?)
}

fn run(database: &Database, transaction: &Transaction) -> Result<Reply, redb::Error> {
    let writing = database.begin_write()?;
    let mut table = writing.open_table(TABLE)?;
    let mut may_write = match &transaction.requires {
        Some(key) => table.get(key.as_str())?.is_some(),
        None => true,
    };
    for (key, expected) in &transaction.guards {
        may_write &=
            table.get(key.as_str())?.map(|found| found.value().to_vec()) == expected.as_deref().map(seal);
    }
    let is_made = |write: &&Write| matches!(write, Write::PutOtherwise(..)) != may_write;
    let writes = Vec::from_iter(transaction.writes.iter().filter(is_made));
    for write in &writes {
        match write {
            Write::Put(key, value) | Write::PutOtherwise(key, value) => {
                _ = table.insert(key.as_str(), seal(value).as_slice())?
            }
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
