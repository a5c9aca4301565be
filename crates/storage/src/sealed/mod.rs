//! Seals: a bucket's rows at one head, the *base*, as files that are the same on every replica.
//!
//! A seal changes no row, and makes no new head. It is one more link to the base, which takes the place of all the
//! links below:
//!
//! ```text
//! before   EMPTY ◄─ manifest 1 ◄─ commit ◄─ commit ◄─ commit (base) ◄─ commit ◄─ commit (head)
//! after    EMPTY ◄───────────── manifest 2 ───────────────── (base) ◄─ commit ◄─ commit (head)
//! ```
//!
//! One replica builds that link, and the others copy it. Until the catalog publishes its manifest it is a
//! *candidate*: kept on disk, and read by nobody. Then each replica *installs* it.
//!
//! Invariant: no shortcut passes over a base. The catalog takes a bucket's newest head for the base, so whoever has
//! heard of a later head has heard of the base too. And a replica gives up its own segments only when it has the files.

mod adopt;
mod bitmaps;
mod build;
mod crew;
mod download;
mod layout;
mod measure;
mod merge;
mod output;
mod plan;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use berth_types::{CommitId, Error, Head, Link, ManifestId, ReplicaKey, Result, Sealed, SealedFile};

use crate::log::files::Temporary;
use crate::log::frame::{Label, Listing};
use crate::log::{Place, disk_error};
use crate::proof::Proof;
use crate::replica::Replica;
use crate::store::Shortfall;
use crate::stored::Segment;
use crate::{Contents, Purpose, Store, Vote};

pub use self::build::Built;
pub use self::crew::Crew;
pub use self::download::Download;
pub use self::plan::SealLimits;

/// What is in memory for each file, besides its outline: its name, its segment, and its entries in the manifest and in
/// the replica. `examples/manifests.rs` measures it.
const RESIDENT_BYTES: usize = 1024;

impl Store {
    /// The link with this manifest, published or not, if all of its files are here. Never waits for the disk.
    pub fn seal(&self, key: ReplicaKey, id: ManifestId) -> Option<Link> {
        let replicas = self.replicas.read();
        let mut seals = replicas.get(&key)?.whole_seals();
        seals.find(|link| link.manifest.as_ref().is_some_and(|manifest| manifest.id == id)).cloned()
    }

    /// The same, whether its files are here or not.
    pub fn seal_link(&self, key: ReplicaKey, id: ManifestId) -> Option<Link> {
        let replicas = self.replicas.read();
        replicas.get(&key)?.links().find(|link| link.manifest.as_ref().is_some_and(|it| it.id == id)).cloned()
    }

    /// The rows at `head`, for skew splits that divide sealed files by position. None unless they are made of this very
    /// seal's files.
    pub fn read_on_seal(&self, key: ReplicaKey, head: Head, id: ManifestId) -> Option<Contents> {
        let (contents, files) = self.contents_if(key, head, |replica, entry| {
            entry.filter(|entry| entry.proof == Proof::Current)?;
            let seal = &replica.chain(head).last()?.link;
            seal.manifest.as_ref().filter(|manifest| manifest.id == id).map(|_| seal.segments.clone())
        })?;
        Some(contents.with_positional_files(&files))
    }

    /// The rows at `head`, unless they may be made of files from before the seal of this generation. A replica that has
    /// passed that seal over for a later one still proves the heads between them by its old files.
    pub fn read_since_seal(&self, key: ReplicaKey, head: Head, generation: u32) -> Option<Contents> {
        let found = self.contents_if(key, head, |replica, entry| {
            entry.filter(|entry| entry.proof == Proof::Current)?;
            (replica.chain(head).last()?.link.generation() >= generation).then_some(())
        });
        found.map(|(contents, ())| contents)
    }

    /// The seals of this generation whose files are all here. Never waits for the disk.
    pub fn sealed(&self, key: ReplicaKey, generation: u32) -> Vec<Sealed> {
        let replicas = self.replicas.read();
        let manifests =
            replicas.get(&key).into_iter().flat_map(Replica::whole_seals).flat_map(|link| &link.manifest);
        manifests
            .filter(|manifest| manifest.generation == generation)
            .map(|manifest| manifest.sealed())
            .collect()
    }

    /// Of the newest seal that is installed. Never waits for the disk.
    pub fn generation(&self, key: ReplicaKey) -> u32 {
        self.replicas.read().get(&key).map_or(0, Replica::generation)
    }

    /// Keeps peers' seals as candidates, and says what must be fetched for each.
    pub fn propose(&self, seals: Vec<(ReplicaKey, Link)>) -> Result<Vec<(ReplicaKey, Shortfall)>> {
        self.add_candidates(seals.clone(), Vec::new())?;
        let (replicas, absent) = (self.replicas.read(), Replica::default());
        let shortfall = |(key, link)| {
            (
                key,
                Shortfall {
                    links: Vec::new(),
                    may_take_reserve: true,
                    ..Shortfall::of(replicas.get(&key).unwrap_or(&absent), vec![link])
                },
            )
        };
        Ok(seals.into_iter().map(shortfall).collect())
    }

    /// `files` are of their own, and come in the same step, so that they are not collected in between.
    fn add_candidates(&self, mut seals: Vec<(ReplicaKey, Link)>, files: Vec<Arc<Segment>>) -> Result<()> {
        let mut tail = self.log.tail();
        let replicas = self.replicas.read();
        seals.retain(|(key, link)| replicas.get(key).is_none_or(|replica| !replica.has_candidate(link)));
        drop(replicas);
        let mut listing = Listing { candidates: seals, ..Listing::default() };
        if !listing.candidates.is_empty() {
            let (pack, _) = self.log.append(&mut tail, &mut listing, &[]).map_err(disk_error)?;
            self.change(listing.candidates, |replica, link| {
                replica.pulled_at = Some(Instant::now());
                replica.add_candidate(link, pack.number);
            });
        }
        self.add_segments(files);
        Ok(())
    }

    /// Installs the candidates that are published. Returns the published seals that are yet to be fetched.
    pub fn install_seals(&self, votes: &[(ReplicaKey, Vote)]) -> Result<Vec<(ReplicaKey, ManifestId)>> {
        let (mut links, mut missing) = (Vec::new(), Vec::new());
        for &(key, Vote { seals, .. }) in votes.iter().filter(|(_, vote)| vote.seals.generation > 0) {
            let is_behind = |replica: &&Replica| {
                !replica.has_installed(
                    seals.generation,
                    replica.entry(seals.base).map_or(0, |base| base.link.height),
                )
            };
            let has_base = self.replicas.read().get(&key).filter(is_behind).map(|it| it.holds(seals.base));
            match has_base.map(|has_base| (self.seal(key, seals.manifest), has_base)) {
                Some((Some(link), _)) => links.push((key, link)),
                Some((None, true)) => missing.push((key, seals.manifest)),
                // One that lacks the base gets the seal with it.
                Some((None, false)) | None => {}
            }
        }
        let installed = links.len() as u64;
        let keys = Vec::from_iter(links.iter().map(|(key, _)| *key));
        self.add(Purpose::Replace, Vec::new(), links)?;
        self.derive(keys);
        self.seals_installed.fetch_add(installed, Relaxed);
        Ok(missing)
    }

    pub(crate) fn recover_file(&self, key: ReplicaKey, commit: CommitId, file: &SealedFile) -> bool {
        let own = self.log.files.claim((key, file.id), file.length).filter(|own| own.hashes_to(file.id));
        // The damaged one may still be open, under another name.
        own.iter().for_each(|own| own.close());
        let segment = own.and_then(|own| self.listed_segment(key, commit, file, &Place::File(own)).ok());
        segment.map(|segment| self.adopt_file(segment)).is_some()
    }

    fn adopt_file(&self, segment: Arc<Segment>) {
        let _tail = self.log.tail();
        self.replicas.write().entry(segment.label.key).or_default().pulled_at = Some(Instant::now());
        self.add_segments(vec![segment]);
    }

    fn keep_file(
        &self,
        key: ReplicaKey,
        commit: CommitId,
        file: &SealedFile,
        bytes: &Temporary,
    ) -> Result<Arc<Segment>> {
        self.log.check_directory().map_err(disk_error)?;
        let own = self.log.files.keep((key, file.id), file.length, bytes).map_err(disk_error)?;
        self.log.written_bytes.fetch_add(file.length.into(), Relaxed);
        self.listed_segment(key, commit, file, &Place::File(own))
    }

    /// It reads nothing.
    pub(crate) fn listed_segment(
        &self,
        key: ReplicaKey,
        commit: CommitId,
        file: &SealedFile,
        place: &Place,
    ) -> Result<Arc<Segment>> {
        let label = Label { key, id: file.id, commit, length: file.length };
        let segment =
            self.sealed_segment(label, place, postcard::from_bytes(&file.outline).map_err(Error::internal)?);
        segment.charge(RESIDENT_BYTES + file.outline.len());
        Ok(segment)
    }
}
