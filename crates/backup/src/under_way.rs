//! How a prune tells a backup that is under way from one that was interrupted.
//!
//! ```text
//! backup:  rewrites `alive` ... writes `finished` ─► looks for `abandoned`
//! prune:   finds `alive` old ─► writes `abandoned` ─► looks for `finished`
//! ```
//!
//! Invariant: at least one of the two sees the other's file, and gives up. So no clock decides whether a backup that was
//! reported keeps its files.

use std::convert::Infallible;
use std::time::Duration;

use berth_types::{Code, Result};
use tokio::time::{Instant, sleep};

use crate::repository::Repository;

const SIGN_EVERY: Duration = Duration::from_secs(2);
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// A backup of an earlier build gives no sign of life.
const UNSIGNED_SILENCE_MAX: Duration = Duration::from_secs(7 * 86_400);
/// Written only to learn the store's time.
const CLOCK: &str = "notes/clock";

pub(crate) async fn sign(repository: &Repository, backup: &str) -> Result<()> {
    repository.put(&format!("backups/{backup}/alive"), Vec::new()).await
}

pub(crate) async fn keep_signing(repository: &Repository, backup: &str) -> Infallible {
    loop {
        sleep(SIGN_EVERY).await;
        _ = sign(repository, backup).await;
    }
}

/// If so, it may yet take its `finished` back, and no older backup must go for its sake.
pub(crate) async fn is_abandoned(repository: &Repository, backup: &str) -> Result<bool> {
    let path_of = |name| format!("backups/{backup}/{name}");
    // In this order, since a prune deletes `abandoned` last.
    Ok(repository.has(&path_of("abandoned")).await? || !repository.has(&path_of("begun")).await?)
}

/// `hash` is that of its manifest.
pub(crate) async fn finish(repository: &Repository, backup: &str, hash: String) -> Result<()> {
    let path_of = |name| format!("backups/{backup}/{name}");
    if !is_abandoned(repository, backup).await? {
        repository.put(&path_of("finished"), hash.into()).await?;
        if !is_abandoned(repository, backup).await? {
            return Ok(());
        }
        repository.delete([path_of("finished")]).await?;
    }
    Err(Code::Unavailable
        .error(format!("backup {backup} was silent for so long that a prune has given it up: take it again")))
}

/// Makes sure that an unfinished backup will never finish, or fails because it is under way.
/// If an operator has `named` it, that is taken as word that an earlier build is not at work on it.
pub(crate) async fn abandon(repository: &Repository, backup: &str, is_named: bool) -> Result<()> {
    let (folder, began, mut first_sign) = (format!("backups/{backup}"), Instant::now(), None);
    let under_way = || Code::Busy.error(format!("backup {backup} is under way: prune when it has ended"));
    loop {
        repository.put(CLOCK, Vec::new()).await?;
        let now = repository.files("notes").await?.remove("clock").ok_or_else(under_way)?;
        let mut files = repository.files(&folder).await?;
        let Some(last_ns) = files.values().map(|stat| stat.modified_ns).max() else {
            // In a file system, a backup's folder appears before its first file.
            let is_there = repository.backups().await?.iter().any(|name| name == backup);
            if !is_there || began.elapsed() > SILENCE_MAX {
                break;
            }
            sleep(SIGN_EVERY).await;
            continue;
        };
        let silence = Duration::from_nanos((now.modified_ns - last_ns).max(0) as u64);
        match files.remove("alive") {
            _ if files.contains_key("abandoned") => break,
            _ if files.contains_key("finished") => return Err(under_way()),
            None if is_named || silence > UNSIGNED_SILENCE_MAX => break,
            None => {
                return Err(Code::Busy.error(format!(
                    "an earlier build may still be at work on backup {backup}: if it is not, prune that one by its name"
                )));
            }
            Some(_) if silence > SILENCE_MAX => break,
            Some(sign) if *first_sign.get_or_insert_with(|| sign.clone()) != sign => return Err(under_way()),
            Some(_) => sleep(SIGN_EVERY).await,
        }
    }
    mark_abandoned(repository, backup).await?;
    if repository.has(&format!("{folder}/finished")).await? { Err(under_way()) } else { Ok(()) }
}

/// One that is finished can still be restored, but no prune counts on it.
pub(crate) async fn mark_abandoned(repository: &Repository, backup: &str) -> Result<()> {
    repository.put(&format!("backups/{backup}/abandoned"), Vec::new()).await
}

/// Of one that is abandoned. If this is interrupted, the next prune ends it.
pub(crate) async fn remove(repository: &Repository, backup: &str) -> Result<()> {
    let path_of = |name: &str| format!("backups/{backup}/{name}");
    repository.delete([path_of("finished")]).await?;
    repository.delete(["manifest.json", "begun", "alive"].map(path_of)).await?;
    let mut half_written = repository.half_written(&format!("backups/{backup}")).await;
    // Another prune may be writing that one.
    half_written
        .retain(|file| !file.file_name().is_some_and(|it| it.to_string_lossy().starts_with("abandoned")));
    Repository::sweep(half_written).await;
    repository.delete([path_of("abandoned")]).await
}
