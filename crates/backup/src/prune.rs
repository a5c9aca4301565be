//! Removes old backups, and the files that no other has.
//!
//! ```text
//! list the backups ─► abandon those that were interrupted ─► check those that stay ─► abandon the others
//!   ─► has another prune abandoned those that stay? ── no ─► remove the others
//!   ─► for each folder: note its garbage as doomed ─► has a backup begun? ── no ─► delete it ─► take the note away
//! ```
//!
//! Invariant: a backup that began after the listing either is seen before a file is deleted, or sees that file's
//! [note](crate::notes) and does without it. So a prune takes no lock, and may be paused or killed at any point.
//! And of two prunes that each remove what the other keeps, at least one sees that, and gives up.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use berth_protocol::backups::Location;
use berth_types::{Code, Result};
use futures::stream::{self, StreamExt, TryStreamExt};

use crate::choice::copies_by_version;
use crate::format::{is_hashed_name, json};
use crate::list::{State, state_of};
use crate::notes::{doomed_path, verified_path};
use crate::repository::Repository;
use crate::soundness::{self, FOLDERS_AT_ONCE, Listings};
use crate::under_way;

#[derive(Debug, Clone)]
pub enum Pruning {
    /// So many of the newest, of each cluster and each choice of tables.
    Keep(std::num::NonZeroUsize),
    /// Only this one goes.
    Backup(String),
}

#[derive(Debug, Default)]
pub struct Pruned {
    pub removed: u64,
    pub kept: u64,
    pub freed_bytes: u64,
    pub notices: Vec<String>,
}

/// By folder, the listings that must stay whole.
type Needed = BTreeMap<String, BTreeSet<String>>;

/// Of one bucket's folder.
struct Garbage {
    folder: String,
    names: Vec<String>,
    half_written: Vec<PathBuf>,
    bytes: u64,
    is_all: bool,
}

pub async fn prune(location: &Location, pruning: &Pruning) -> Result<Pruned> {
    let (repository, mut pruned) = (Repository::open(location).await?, Pruned::default());
    repository.check_is_own(location).await?;
    let (prefixes, known) = (Vec::from_iter(repository.prefixes()), copies_by_version(&repository).await?);
    let is_named = |backup: &String| matches!(pruning, Pruning::Backup(name) if name == backup);
    if known.is_empty()
        || matches!(pruning, Pruning::Backup(_)) && !known.iter().any(|(name, _)| is_named(name))
    {
        return Err(Code::UndefinedObject.error(format!("there is no such backup in {}", location.address)));
    }
    let (mut going, mut needed, mut newer) =
        (Vec::new(), Ok(vec![Needed::new(); prefixes.len()]), BTreeMap::new());
    // Of each cluster and choice of tables: the oldest that stays, and the listings of those that go.
    let (mut successors, mut replaced) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    let mut relied_on = BTreeMap::<_, Vec<_>>::new();
    let most = match pruning {
        Pruning::Keep(most) => most.get(),
        Pruning::Backup(_) => usize::MAX,
    };
    for (backup, at) in known.iter().rev() {
        let repository = prefixes[*at];
        match state_of(repository, backup).await? {
            State::Unfinished => under_way::abandon(repository, backup, is_named(backup)).await?,
            _ if is_named(backup) => {}
            State::Unreadable(error) => {
                (needed, pruned.kept) = (Err(error), pruned.kept + 1);
                continue;
            }
            State::Finished(manifest) => {
                let kind = (manifest.cluster.clone(), manifest.only_tables());
                let staying: &mut BTreeSet<&String> = newer.entry(kind.clone()).or_default();
                // Names begin with the time. Where that and the versions disagree, either may be the wrong one.
                let later = staying.iter().filter(|name| **name > backup).count();
                if later < most {
                    if staying.len() >= most && !staying.contains(backup) {
                        pruned.notices.push(format!(
                            "backup {backup} stays too, since it has a later time than one with a later version"
                        ));
                    }
                    let is_abandoned = under_way::is_abandoned(repository, backup).await?;
                    if !is_abandoned {
                        staying.insert(backup);
                        relied_on.entry(kind.clone()).or_default().push((backup, repository));
                    }
                    // Another prune may be removing it, for the sake of the very one that is named here.
                    pruned.kept += u64::from(!is_abandoned || matches!(pruning, Pruning::Keep(_)));
                    for (folder, listing) in manifest.listings() {
                        needed.iter_mut().for_each(|all| {
                            _ = all[*at].entry(folder.clone()).or_default().insert(listing.clone())
                        });
                    }
                    successors.insert(kind, (*at, manifest));
                    continue;
                }
                replaced.entry(kind).or_default().push((*at, soundness::listings(&manifest)));
            }
        }
        going.push((backup, repository));
    }
    let checking = async {
        let mut garbage = Vec::new();
        for (repository, needed) in prefixes.iter().zip(needed?) {
            garbage.push(find_garbage(repository, needed).await?);
        }
        for (kind, going) in replaced {
            let (at, successor) = &successors[&kind];
            // It shares no file with one under the other prefix.
            let shared = |(own, listings)| if own == *at { listings } else { Listings::new() };
            let going = Vec::from_iter(going.into_iter().map(shared));
            soundness::check_successor(prefixes[*at], successor, &going).await?;
        }
        Ok(garbage)
    };
    let checked: Result<_> = checking.await;
    let garbage = match checked {
        Err(error) if matches!(error.code, Code::DataCorrupted | Code::Unsupported) => match pruning {
            Pruning::Keep(_) => {
                return Err(error.at("nothing was pruned, since a backup that would stay is not sound"));
            }
            Pruning::Backup(_) => {
                pruned.notices.push(format!("its files stay, since another backup is not sound: {error}"));
                Vec::new()
            }
        },
        found => found?,
    };
    for (backup, repository) in &going {
        under_way::mark_abandoned(repository, backup).await?;
    }
    for staying in relied_on.values() {
        check_any_stays(staying).await?;
    }
    for (backup, repository) in going.into_iter().rev() {
        under_way::remove(repository, backup).await?;
        tracing::info!(backup, from = location.address, "removed a backup");
        pruned.removed += 1;
    }
    pruned.freed_bytes = garbage.iter().flatten().map(|garbage| garbage.bytes).sum();
    for (at, garbage) in garbage.iter().enumerate() {
        let known = Vec::from_iter(known.iter().filter(|(_, own)| *own == at).map(|(name, _)| name.clone()));
        delete_garbage(prefixes[at], garbage, &known).await?;
    }
    Ok(pruned)
}

async fn check_any_stays(backups: &[(&String, &Repository)]) -> Result<()> {
    for (backup, repository) in backups {
        if !under_way::is_abandoned(repository, backup).await? {
            return Ok(());
        }
    }
    Err(Code::Busy
        .error("nothing was pruned, since another prune removes the backups that would stay: prune again"))
}

async fn delete_garbage(repository: &Repository, garbage: &[Garbage], known: &[String]) -> Result<()> {
    let (id, once) = (rand::random(), repository.without_retries().await?);
    // Not one is dropped midway because another has failed, which would leave its note behind.
    for garbage in garbage.chunks(FOLDERS_AT_ONCE) {
        let deletes =
            Vec::from_iter(garbage.iter().map(|garbage| garbage.delete(repository, &once, known, id)));
        futures::future::join_all(deletes).await.into_iter().collect::<Result<()>>()?;
    }
    Ok(())
}

/// Fails if something that is `needed` is missing.
async fn find_garbage(repository: &Repository, mut needed: Needed) -> Result<Vec<Garbage>> {
    for table in repository.folders("tables").await? {
        for bucket in repository.folders(&format!("tables/{table}")).await? {
            needed.entry(format!("tables/{table}/{bucket}")).or_default();
        }
    }
    let found = stream::iter(needed).map(|(folder, listings)| Garbage::find(repository, folder, listings));
    let found = found.buffer_unordered(FOLDERS_AT_ONCE);
    let has_any = |garbage: &Garbage| !garbage.names.is_empty() || !garbage.half_written.is_empty();
    found.try_filter(|garbage| std::future::ready(has_any(garbage))).try_collect().await
}

impl Garbage {
    async fn find(repository: &Repository, folder: String, listings: BTreeSet<String>) -> Result<Garbage> {
        let (mut files, mut needed) = (repository.files(&folder).await?, listings.clone());
        for name in listings {
            needed.extend(soundness::listed_files(repository, &folder, &name, &files).await?);
        }
        files.retain(|name, _| is_hashed_name(name) && !needed.contains(name));
        let bytes = files.values().map(|stat| stat.bytes).sum();
        let half_written = repository.half_written(&folder).await;
        Ok(Garbage {
            folder,
            bytes,
            half_written,
            names: files.into_keys().collect(),
            is_all: needed.is_empty(),
        })
    }

    /// `known` are the backups that it was found for. `once` is the same location, without retries.
    async fn delete(
        &self,
        repository: &Repository,
        once: &Repository,
        known: &[String],
        prune: u64,
    ) -> Result<()> {
        let note = doomed_path(&self.folder, prune);
        repository.put(&note, json(&self.names)).await?;
        let new = repository.backups().await?.into_iter().find(|backup| !known.contains(backup));
        if new.is_none() {
            Repository::sweep(self.half_written.clone()).await;
            let paths = self.names.iter().map(|name| format!("{}/{name}", self.folder));
            let paths = Vec::from_iter(paths.chain(self.is_all.then(|| verified_path(&self.folder))));
            if once.delete(paths.clone()).await.is_err() {
                // The store may yet carry that request out, so the note stays.
                return repository.delete(paths).await;
            }
        }
        repository.delete([note]).await?;
        new.map_or(Ok(()), |backup| {
            Err(Code::Busy.error(format!(
                "backup {backup} has begun, so some files stay: prune again when it has ended"
            )))
        })
    }
}
