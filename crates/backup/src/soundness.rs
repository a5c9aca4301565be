//! What a coordinator makes sure of before it reports a backup, or removes older ones for its sake.

use std::collections::{BTreeMap, BTreeSet};

use berth_types::{Code, Result};
use futures::stream::{self, TryStreamExt};

use crate::format::{Listing, Manifest};
use crate::repository::{Repository, Stat};

pub(crate) const FOLDERS_AT_ONCE: usize = 16;

/// The names of a listing's files. It fails unless each is `present` with its size.
pub(crate) async fn listed_files(
    repository: &Repository,
    folder: &str,
    listing: &str,
    present: &BTreeMap<String, Stat>,
) -> Result<BTreeSet<String>> {
    let listing = repository.get_json::<Listing>(&format!("{folder}/{listing}")).await?;
    let files = listing.all_files().map(|file| match present.get(&file.name) {
        Some(stat) if stat.bytes == file.bytes => Ok(file.name.clone()),
        _ => Err(repository.damage(&format!("{folder}/{}", file.name), "it is missing, or cut short")),
    });
    files.collect()
}

/// A worker whose share is unmounted for a moment writes below the bare mount point.
pub(crate) async fn check_present(repository: &Repository, manifest: &Manifest) -> Result<()> {
    for_each_listing(manifest, |folder, listing| async move {
        listed_files(repository, &folder, &listing, &repository.files(&folder).await?).await.map(drop)
    })
    .await
}

/// Reads the files of `staying`, but for those that all of `going` have: rot in one of those spoils them all.
pub(crate) async fn check_successor(
    repository: &Repository,
    staying: &Manifest,
    going: &[Listings],
) -> Result<()> {
    for_each_listing(staying, |folder, listing| async move {
        let present = repository.files(&folder).await?;
        let (own, mut unshared) =
            (listed_files(repository, &folder, &listing, &present).await?, BTreeSet::new());
        for other in BTreeSet::from_iter(going.iter().map(|listings| listings.get(&folder).cloned())) {
            let theirs = match other {
                Some(other) => listed_files(repository, &folder, &other, &present).await,
                None => Ok(BTreeSet::new()),
            };
            match theirs {
                Err(error) if error.code != Code::DataCorrupted => return Err(error),
                theirs => unshared.extend(&own - &theirs.unwrap_or_default()),
            }
        }
        for name in unshared {
            let path = format!("{folder}/{name}");
            if !repository.is_sound(&path).await? {
                return Err(repository.damage(&path, "its bytes do not match its name"));
            }
        }
        Ok(())
    })
    .await
}

/// Of one backup, by folder.
pub(crate) type Listings = BTreeMap<String, String>;

pub(crate) fn listings(manifest: &Manifest) -> Listings {
    manifest.listings().map(|(folder, name)| (folder, name.clone())).collect()
}

async fn for_each_listing<F: Future<Output = Result<()>>>(
    manifest: &Manifest,
    check: impl Fn(String, String) -> F,
) -> Result<()> {
    let all = stream::iter(listings(manifest).into_iter().map(Ok));
    all.try_for_each_concurrent(FOLDERS_AT_ONCE, |(folder, listing)| check(folder, listing)).await
}
