//! Where in S3 a location's backups lie: under its prefix as that is written, or under the *encoded* one.
//!
//! Up to 0.2.1, backups to `tromsø` went to `troms%C3%B8`, and those to `a//b` to `a/b`. The backups of both prefixes are
//! one series. Invariant: a backup has all its files under the prefix that it lies under.
//!
//! So `troms%C3%B8` may hold the backups of either of two addresses, but never of both. They are those of `tromsø`, unless
//! the other has *claimed* the prefix while it had none.

use berth_catalog::Snapshot;
use berth_objects::{keys, s3};
use berth_protocol::backups::Location;
use berth_types::{Code, Result};
use object_store::path::Path as Key;

use crate::repository::Repository;

/// Until then, a worker or the build that comes back may look only under the encoded prefix.
const AS_WRITTEN_SINCE_FEATURE_VERSION: u32 = 8;

/// A folder, so that the listing which finds backups finds it too.
const CLAIM: &str = "as-written";

fn has_unclaimed_backups(folders: &[String]) -> bool {
    folders.iter().any(|name| name == "backups" || name == "tables")
        && !folders.iter().any(|name| name == CLAIM)
}

/// None if it is the same.
fn encoded(location: &Location) -> Option<Location> {
    let (bucket, prefix) = s3::split(&location.address)?;
    let encoded = Key::from(prefix);
    let address = format!("s3://{bucket}/{encoded}");
    (keys::parse(prefix) != Ok(encoded)).then(|| Location { address, ..location.clone() })
}

impl Repository {
    pub async fn open(location: &Location) -> Result<Repository> {
        let written = Repository::at(location).await;
        let Some(encoded) = encoded(location) else { return written };
        let encoded = Repository::at(&encoded).await?;
        let is_used = match encoded.folders("").await {
            // A policy may allow only the prefix that was named.
            Err(error) if error.code == Code::Forbidden => false,
            folders => has_unclaimed_backups(&folders?),
        };
        match (written, is_used) {
            (written, false) => written,
            (Ok(written), true) => Ok(written.beside(encoded)),
            (Err(_), true) => Ok(encoded),
        }
    }

    /// The one prefix that a new backup goes to.
    pub async fn for_backup(location: &Location, snapshot: &Snapshot) -> Result<Repository> {
        let is_upgrading = snapshot.check_feature_version(AS_WRITTEN_SINCE_FEATURE_VERSION).is_err();
        if let Some(encoded) = encoded(location).filter(|_| is_upgrading) {
            return Repository::at(&encoded).await;
        }
        let written = Repository::at(location).await?;
        if written.check_is_own(location).await? {
            written.put(&format!("{CLAIM}/claim"), Vec::new()).await?;
        }
        Ok(written)
    }

    /// Fails if the prefix as it is written has another address's backups. Says whether it could have.
    pub async fn check_is_own(&self, location: &Location) -> Result<bool> {
        let Some(other) = s3::split(&location.address).and_then(|(_, prefix)| keys::decoded(prefix)) else {
            return Ok(false);
        };
        if has_unclaimed_backups(&self.folders("").await?) {
            return Err(Code::InvalidSetting.error(format!(
                "{} has the backups that an earlier release took to the prefix {other:?}: use that address. If they are \
                 copies of this one's own, put an empty object named {CLAIM}/claim beside them",
                location.address
            )));
        }
        Ok(true)
    }

    /// Each of them. A backup that is under both was copied from the first.
    pub fn prefixes(&self) -> impl Iterator<Item = &Repository> {
        self.encoded().into_iter().chain([self])
    }

    /// The prefix to read a backup from.
    pub async fn holding(&self, backup: &str) -> Result<&Repository> {
        match self.encoded() {
            Some(encoded) if encoded.has(&format!("backups/{backup}/begun")).await? => Ok(encoded),
            _ => Ok(self),
        }
    }
}
