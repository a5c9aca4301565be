//! Workers that are real stores, each in a folder. They compact, seal and fetch from each other when they are told to.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_catalog::{Change, Snapshot};
use berth_protocol::data::{BucketLink, Link, Linked, LinkedSegments};
use berth_storage::{Arrival, Intent, SealLimits, Shortfall, Store, Verdict, Vote};
use berth_types::{CommitId, Depth, Head, ManifestId, ReplicaKey, SegmentId, TableId, WorkerId};
use tempfile::TempDir;

use super::world::{BUCKETS, GROUP, WORKERS, heads};

pub struct Workers(Vec<Worker>);

struct Worker {
    store: Arc<Store>,
    disk: TempDir,
    /// Its disk as it was at some earlier time.
    backup: TempDir,
}

/// What the catalog asks of one worker.
struct Desired<'a>(&'a Snapshot, WorkerId);

impl Intent for Desired<'_> {
    fn is_dropped(&self, _: TableId) -> bool {
        false
    }

    fn vote(&self, ReplicaKey { table, bucket }: ReplicaKey) -> Option<Vote> {
        let Desired(catalog, worker) = self;
        catalog.groups[&GROUP].recipients(bucket).find(|recipient| recipient == worker)?;
        let (state, watermarks) = catalog.retained_tables().find(|(state, _)| state.table.id == table)?;
        let (head, watermark) = (state.buckets[bucket as usize].head, watermarks[bucket as usize]);
        Some(Vote { head, watermark, seals: catalog.seal_state(table, bucket).seals() })
    }

    fn may_still_win(&self, commit: CommitId) -> bool {
        self.0.may_still_win(commit)
    }

    fn read_replica_lifetime(&self, _: TableId) -> Option<Duration> {
        None
    }
}

impl Default for Workers {
    fn default() -> Workers {
        let worker = |_| {
            let [disk, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            Worker { store: open(&disk), disk, backup }
        };
        Workers((0..WORKERS).map(worker).collect())
    }
}

impl Workers {
    pub fn store(&self, worker: WorkerId) -> &Arc<Store> {
        &self.0[worker.index()].store
    }

    /// From each peer in turn, which has merged it in its own way. Says whether the worker then holds it.
    pub fn pull(&self, worker: WorkerId, key: ReplicaKey, head: Head) -> bool {
        let store = self.store(worker);
        let holds = || store.lacking([(key, head)]).is_empty();
        for peer in self.0.iter().cycle().skip(worker.index() + 1).take(self.0.len() - 1) {
            if let Some(chain) = peer.store.chain(key, head, Depth::Watermark).filter(|_| !holds()) {
                copy(&peer.store, store, key, store.shortfall(key, chain, Depth::Watermark));
            }
        }
        holds()
    }

    pub fn link(&self, worker: WorkerId, Link { stage, links, .. }: Link, may_pull: bool) -> Linked {
        let (store, commit, mut linked) = (self.store(worker), stage.commit, Linked::default());
        let arrivals = stage.segments.into_iter().map(|staged| {
            let id = SegmentId::staged(commit, staged.ordinal);
            Arrival { key: staged.key, id, commit, bytes: staged.bytes }
        });
        store.stage(arrivals.collect()).unwrap();
        for BucketLink { key, parent, segments } in links {
            let LinkedSegments::Checked { head, steps } = segments else { panic!("a change is not checked") };
            if may_pull {
                self.pull(worker, key, parent);
            }
            match store.check_link(commit, key, parent, head, &steps, || true) {
                Verdict::Held => continue,
                Verdict::Passed(link) => {
                    linked.refused.extend(store.link_checked(vec![link]).unwrap());
                    continue;
                }
                Verdict::Failed(violation) => linked.violation = Some((key, violation)),
                Verdict::Abstains => linked.abstained.push(key),
                Verdict::Incomplete => {}
            }
            linked.refused.push(key);
        }
        linked
    }

    /// Catches up, installs seals, compacts and collects.
    pub fn tidy(&self, worker: WorkerId, catalog: &Snapshot) {
        let (store, desired) = (self.store(worker), Desired(catalog, worker));
        let keys = (0..BUCKETS).flat_map(|bucket| heads(catalog, bucket));
        let votes = Vec::from_iter(keys.filter_map(|(key, _)| Some((key, desired.vote(key)?))));
        for (key, vote) in &votes {
            assert!(self.pull(worker, *key, vote.head), "no worker holds the head of {key}");
        }
        for (key, manifest) in store.install_seals(&votes).unwrap() {
            self.copy_seal(worker, key, manifest);
        }
        store.install_seals(&votes).unwrap();
        store.compact(&votes).unwrap();
        store.collect(&desired, Instant::now());
        store.reclaim().unwrap();
    }

    /// Begins a bucket's seal. Or has one voter build the seal that has begun, and the next copy it.
    pub fn seal(&self, catalog: &Snapshot, key: ReplicaKey, voter: usize) -> Option<Change> {
        let (ReplicaKey { table, bucket }, state) = (key, catalog.table(key.table)?);
        let seal = catalog.seal_state(table, bucket);
        if seal.seals().next_base.is_none() {
            let has_rows = state.buckets[bucket as usize].head != Head::EMPTY;
            return has_rows.then(|| Change::BeginSeals { table, buckets: vec![bucket] });
        }
        let voters = catalog.groups[&GROUP].map.voters(bucket);
        let store = self.store(voters[voter]);
        let built = store.build_seal(&state.table, bucket, &seal.seals(), seal.purges, SealLimits::within(0));
        store.keep_built(vec![built.ok()?]).unwrap();
        let sealed = store.sealed(key, seal.seals().generation + 1).pop()?;
        self.copy_seal(voters[(voter + 1) % voters.len()], key, sealed.manifest);
        Some(Change::PublishSeals { table, sealed: vec![(bucket, sealed)], ranges: None })
    }

    fn copy_seal(&self, worker: WorkerId, key: ReplicaKey, manifest: ManifestId) {
        let store = self.store(worker);
        let held = self.0.iter().find_map(|peer| Some((&peer.store, peer.store.seal(key, manifest)?)));
        if let Some((peer, link)) = held {
            copy(peer, store, key, store.propose(vec![(key, link)]).unwrap().remove(0).1);
        }
    }

    pub fn back_up(&mut self, worker: WorkerId) {
        let worker = &mut self.0[worker.index()];
        worker.backup = copy_of(worker.disk.path());
    }

    pub fn restart(&mut self, worker: WorkerId) {
        let worker = &mut self.0[worker.index()];
        worker.store = open(&worker.disk);
    }

    /// Puts an old or an empty disk in its place. The others catch up first, since one loss at a time is what is promised.
    pub fn lose_disk(&mut self, worker: WorkerId, catalog: &Snapshot, is_emptied: bool) {
        (0..WORKERS)
            .map(WorkerId)
            .filter(|other| *other != worker)
            .for_each(|other| self.tidy(other, catalog));
        let Worker { store, disk, backup } = &mut self.0[worker.index()];
        let new = if is_emptied { tempfile::tempdir().unwrap() } else { copy_of(backup.path()) };
        (*store, *disk) = (open(&new), new);
    }
}

fn open(disk: &TempDir) -> Arc<Store> {
    Store::open(disk.path(), 1 << 20).unwrap()
}

/// Its segments are too small for files of their own, so it is all packs.
fn copy_of(folder: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

fn copy(peer: &Store, store: &Store, key: ReplicaKey, Shortfall { links, segments, .. }: Shortfall) {
    let fetch = |(commit, id)| Some(Arrival { key, id, commit, bytes: peer.export(key, id)? });
    if let Some(arrivals) = segments.into_iter().map(fetch).collect() {
        store.adopt(arrivals, links.into_iter().map(|link| (key, link)).collect()).unwrap();
        store.derive([key]);
    }
}
