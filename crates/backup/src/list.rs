//! The backups of a location.

use berth_protocol::backups::Location;
use berth_types::{Code, Error, Result};

use crate::choice::{by_version, read_manifest};
use crate::format::Manifest;
use crate::repository::Repository;

pub(crate) enum State {
    Finished(Box<Manifest>),
    /// It is under way, or was interrupted.
    Unfinished,
    /// Its manifest is damaged, or is of a later build.
    Unreadable(Error),
}

#[derive(Default)]
pub struct Listed {
    pub backup: String,
    pub state: &'static str,
    /// The rest is known only of one that is finished.
    pub cluster: Option<String>,
    /// The names of its tables, if it is limited to those.
    pub only_tables: Option<String>,
    pub tables: Option<u64>,
    pub rows: Option<u64>,
    pub bytes: Option<u64>,
}

/// Oldest first.
pub async fn list(location: &Location) -> Result<Vec<Listed>> {
    let (repository, mut all) = (Repository::open(location).await?, Vec::new());
    for backup in by_version(&repository).await? {
        all.push(match state_of(repository.holding(&backup).await?, &backup).await? {
            State::Unfinished => Listed { backup, state: "unfinished", ..Listed::default() },
            State::Unreadable(_) => Listed { backup, state: "unreadable", ..Listed::default() },
            State::Finished(manifest) => Listed {
                backup,
                state: "finished",
                only_tables: manifest.only_tables().map(|names| names.join(", ")),
                tables: Some(manifest.tables.len() as u64),
                rows: Some(manifest.tables.iter().map(|table| table.rows).sum()),
                bytes: Some(manifest.tables.iter().map(|table| table.bytes).sum()),
                cluster: Some(manifest.cluster),
            },
        });
    }
    Ok(all)
}

pub(crate) async fn state_of(repository: &Repository, backup: &str) -> Result<State> {
    if !repository.has(&format!("backups/{backup}/finished")).await? {
        return Ok(State::Unfinished);
    }
    match read_manifest(repository, backup).await {
        Err(error) if matches!(error.code, Code::DataCorrupted | Code::Unsupported) => {
            Ok(State::Unreadable(error))
        }
        read => read.map(|manifest| State::Finished(Box::new(manifest))),
    }
}
