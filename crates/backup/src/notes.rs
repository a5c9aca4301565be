//! What backups and prunes note about a bucket's folder. No restore needs any of it.
//!
//! ```text
//! notes/CLUSTER-TABLE/BUCKET/verified        the files that were found to match their names
//! notes/CLUSTER-TABLE/BUCKET/doomed-ID       the files that a prune may delete at any moment
//! ```

use std::collections::{BTreeMap, BTreeSet};

use berth_types::{Code, Result};
use chrono::Utc;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::repository::{Repository, Stat};

/// Rot changes nothing that a store tells of a file. So each is read again after this, or up to twice this, by its hash.
const TRUSTED_FOR_S: i64 = 15 * 86_400;
const VERIFIED: &str = "verified";
const DOOMED: &str = "doomed-";

#[derive(Default)]
pub(crate) struct Notes {
    pub verified: BTreeMap<String, Verified>,
    pub doomed: BTreeSet<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Verified {
    stat: Stat,
    unix_s: i64,
}

pub(crate) fn verified_path(folder: &str) -> String {
    format!("{}/{VERIFIED}", notes_of(folder))
}

pub(crate) fn doomed_path(folder: &str, prune: u64) -> String {
    format!("{}/{DOOMED}{prune:016x}", notes_of(folder))
}

fn notes_of(folder: &str) -> String {
    folder.replacen("tables/", "notes/", 1)
}

impl Notes {
    /// Read them before the folder is listed: a prune takes its note away only after the files.
    pub async fn read(repository: &Repository, folder: &str) -> Result<Notes> {
        let (mut notes, place) = (Notes::default(), notes_of(folder));
        for name in repository.files(&place).await?.into_keys() {
            let path = format!("{place}/{name}");
            if name == VERIFIED {
                // Without it, the files are only read again.
                notes.verified = read_note(repository, &path).await?.unwrap_or_default();
            } else if name.starts_with(DOOMED) {
                let doomed = read_note::<Vec<String>>(repository, &path).await?.map_err(|_| {
                    repository.damage(
                        &path,
                        "it lists what a prune may yet delete, so remove it once no prune runs",
                    )
                })?;
                notes.doomed.extend(doomed);
            }
        }
        Ok(notes)
    }

    /// Keeps only what still holds of the files that are `present`.
    pub fn forget_outdated(&mut self, present: &BTreeMap<String, Stat>) {
        let now_s = Utc::now().timestamp();
        self.verified.retain(|name, Verified { stat, unix_s }| {
            let spread_s = TRUSTED_FOR_S * i64::from(blake3::hash(name.as_bytes()).as_bytes()[0]) / 256;
            present.get(name) == Some(stat) && (now_s - *unix_s).abs() < TRUSTED_FOR_S + spread_s
        });
    }

    pub fn vouch_for(&mut self, name: String, stat: Stat) {
        self.verified.insert(name, Verified { stat, unix_s: Utc::now().timestamp() });
    }

    /// `name`, or another with the same hash if that is doomed. A prune that seems dead may only be paused.
    pub fn free_name(&self, mut name: String) -> String {
        while self.doomed.contains(&name) {
            name = name.replacen('.', "-again.", 1);
        }
        name
    }
}

/// A note that was taken away meanwhile is empty.
async fn read_note<T: DeserializeOwned + Default>(
    repository: &Repository,
    path: &str,
) -> Result<serde_json::Result<T>> {
    match repository.get(path).await {
        Err(missing) if missing.code == Code::DataCorrupted => Ok(Ok(T::default())),
        read => Ok(serde_json::from_slice(&read?)),
    }
}
