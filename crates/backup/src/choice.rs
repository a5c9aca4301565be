//! Which backup a restore takes, and its manifest.

use std::collections::BTreeMap;
use std::fmt;

use berth_catalog::Snapshot;
use berth_types::{Code, Error, Name, Result};
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::Deserialize;

use crate::format::{FORMAT_MAX, Manifest, PARTIAL, hash_of};
use crate::repository::Repository;

const REQUESTS_AT_ONCE: usize = 16;

/// The names of all backups, oldest first.
pub(crate) async fn by_version(repository: &Repository) -> Result<Vec<String>> {
    let mut names = Vec::from_iter(copies_by_version(repository).await?.into_iter().map(|(name, _)| name));
    names.dedup();
    Ok(names)
}

/// Likewise, once for each of the [prefixes](Repository::prefixes) that it lies under, and with that one's number.
pub(crate) async fn copies_by_version(repository: &Repository) -> Result<Vec<(String, usize)>> {
    let mut copies = Vec::new();
    for (number, prefix) in repository.prefixes().enumerate() {
        copies.extend(prefix.backups().await?.into_iter().map(|name| (name, number)));
    }
    copies.sort_by_cached_key(|(name, _)| (Rank::of(name), name.clone()));
    Ok(copies)
}

/// Fails if the newest of the `earlier` backups that is finished cannot be looked at, as under another customer's key. No
/// restore could choose from such a series, and no prune could shorten it.
pub(crate) async fn check_continues(repository: &Repository, earlier: &[String]) -> Result<()> {
    for name in earlier.iter().rev() {
        let is_finished =
            async { repository.holding(name).await?.has(&format!("backups/{name}/finished")).await };
        if is_finished.await.map_err(|error| error.at("a backup needs the settings of those before it"))? {
            break;
        }
    }
    Ok(())
}

/// A backup's place in its cluster's history, as the end of its name says: `-v8841`, or `-g1-v8841`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// Raised when a cluster has been put back to an earlier state, since its versions then repeat.
    generation: u64,
    version: u64,
}

impl Rank {
    fn of(name: &str) -> Rank {
        let number = |letter| name.split('-').find_map(|part| part.strip_prefix(letter)?.parse().ok());
        Rank { generation: number('g').unwrap_or(0), version: number('v').unwrap_or(0) }
    }

    /// For a backup of `snapshot`, which must have been pinned after the `earlier` backups were listed.
    pub async fn after(repository: &Repository, earlier: &[String], snapshot: &Snapshot) -> Result<Rank> {
        let generation = earlier.last().map_or(0, |name| Rank::of(name).generation);
        let rank = Rank { generation, version: snapshot.version.0 };
        for name in earlier.iter().rev().take_while(|name| Rank::of(name) > rank) {
            if origin(repository, name.clone()).await? == Origin::Cluster(snapshot.cluster.to_string()) {
                return Ok(Rank { generation: generation.saturating_add(1), ..rank });
            }
        }
        Ok(rank)
    }
}

impl fmt::Display for Rank {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.generation {
            0 => write!(f, "-v{}", self.version),
            generation => write!(f, "-g{generation}-v{}", self.version),
        }
    }
}

/// What a restore reads.
pub(crate) struct Choice {
    pub backup: String,
    pub manifest: Manifest,
    pub notices: Vec<String>,
}

/// The backup that is `named`, or else the newest for `table`, which has its schema.
pub(crate) async fn choose(
    repository: &Repository,
    address: &str,
    named: Option<&str>,
    table: Option<&Name>,
) -> Result<Choice> {
    let mut notices = Vec::new();
    let backup = match named {
        Some(name) => name.to_owned(),
        None => newest(repository, address, table, &mut notices).await?,
    };
    let manifest = read_manifest(repository.holding(&backup).await?, &backup)
        .await
        .map_err(|error| failed(error, &backup))?;
    Ok(Choice { backup, manifest, notices })
}

pub(crate) fn failed(error: Error, backup: &str) -> Error {
    error.at(format!("cannot restore backup {backup}"))
}

/// Without those of some tables that lack `table`. To restore everything, they count only if there is no other.
async fn candidates(repository: &Repository, table: Option<&Name>) -> Result<Vec<String>> {
    let (all, mut names) = (by_version(repository).await?, Vec::new());
    for name in &all {
        let is_fit = match table {
            _ if !name.contains(PARTIAL) => true,
            // What is wrong with it is told if it is chosen.
            Some(table) => {
                read_manifest(repository.holding(name).await?, name).await.ok().is_none_or(|it| it.has(table))
            }
            None => false,
        };
        names.extend(is_fit.then(|| name.clone()));
    }
    Ok(if names.is_empty() { all } else { names })
}

/// The finished backup of the highest [`Rank`], since the times in the names are those of any coordinator's clock.
/// Versions of different clusters say nothing about each other, and so the caller must choose among those.
async fn newest(
    repository: &Repository,
    address: &str,
    table: Option<&Name>,
    notices: &mut Vec<String>,
) -> Result<String> {
    let names = candidates(repository, table).await?;
    let origins = stream::iter(names.clone()).map(|name| origin(repository, name));
    let origins: Vec<_> = origins.buffered(REQUESTS_AT_ONCE).try_collect().await?;
    let by_cluster = names.iter().zip(&origins).filter_map(|(name, origin)| match origin {
        Origin::Cluster(cluster) => Some((cluster, name)),
        _ => None,
    });
    let by_cluster = BTreeMap::from_iter(by_cluster);
    if by_cluster.len() > 1 {
        let newest = by_cluster.iter().map(|(cluster, name)| format!("{name} of cluster {cluster}"));
        return Err(Code::InvalidSetting.error(format!(
            "{address} has backups of several clusters, so name one with --backup, or BACKUP 'name'; their newest are {}",
            Vec::from_iter(newest).join(", ")
        )));
    }
    let finished = names.iter().zip(&origins).filter(|(_, origin)| **origin != Origin::Unfinished);
    let finished = Vec::from_iter(finished.map(|(name, _)| name));
    let Some(&chosen) = finished.last() else {
        // One that is unfinished is refused when it is read.
        let none = || Code::UndefinedObject.error(format!("there is no backup in {address}"));
        return names.last().cloned().ok_or_else(none);
    };
    let passed_over = names.iter().rev().take_while(|name| *name != chosen);
    notices.extend(passed_over.map(|name| format!("backup {name} is unfinished, skipping")));
    let latest = finished.into_iter().max().filter(|name| *name != chosen);
    notices.extend(
        latest.map(|name| format!("backup {name} has a later time but an earlier version, skipping")),
    );
    Ok(chosen.clone())
}

#[derive(PartialEq)]
enum Origin {
    Unfinished,
    Cluster(String),
    /// It is damaged, which matters only if it is chosen.
    Unknown,
}

async fn origin(repository: &Repository, backup: String) -> Result<Origin> {
    #[derive(Deserialize)]
    struct Heading {
        cluster: String,
    }

    let (repository, path_of) =
        (repository.holding(&backup).await?, |name| format!("backups/{backup}/{name}"));
    if !repository.has(&path_of("finished")).await? {
        return Ok(Origin::Unfinished);
    }
    let read = async |name| match repository.get(&path_of(name)).await {
        Err(error) if error.code == Code::DataCorrupted => Ok(Default::default()),
        read => read,
    };
    let begun = read("begun").await?;
    if !begun.is_empty() {
        return Ok(Origin::Cluster(String::from_utf8_lossy(&begun).into_owned()));
    }
    // In format 1 only the manifest says.
    let heading = serde_json::from_slice(&read("manifest.json").await?);
    Ok(heading.map_or(Origin::Unknown, |Heading { cluster }| Origin::Cluster(cluster)))
}

pub(crate) async fn read_manifest(repository: &Repository, backup: &str) -> Result<Manifest> {
    #[derive(Deserialize)]
    struct Versioned {
        format: u32,
    }

    let path_of = |name| format!("backups/{backup}/{name}");
    if !repository.has(&path_of("finished")).await? {
        return Err(match repository.has(&path_of("begun")).await? {
            true => Code::DataCorrupted.error("it is unfinished: take the backup again, which resumes it"),
            false => Code::UndefinedObject.error("there is none of that name"),
        });
    }
    let path = path_of("manifest.json");
    let bytes = repository.get(&path).await?;
    if repository.get(&path_of("finished")).await? != hash_of(&bytes) {
        return Err(repository.damage(&path, "its bytes do not match the hash in `finished`"));
    }
    let unknown = |cause: String| Code::Unsupported.error(format!("{cause}: restore it with a later build"));
    match serde_json::from_slice(&bytes) {
        Ok(Versioned { format: 1..=FORMAT_MAX }) => {
            serde_json::from_slice(&bytes).map_err(|error| unknown(error.to_string()))
        }
        _ => Err(unknown(format!("it is not in a format up to {FORMAT_MAX}"))),
    }
}
