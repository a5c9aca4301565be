//! Builds the index from the packs, and tells damage from a format that this build does not know.

use std::cell::Cell;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use berth_types::{Code, Error, Link, ReplicaKey, Result, SealedFile};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Store;
use crate::log::files::{FileName, own_files};
use crate::log::frame::{self, FORMAT_VERSION, Foreign, Frame, Label};
use crate::log::{Log, Pack, Place, disk_error};
use crate::replica::Replica;
use crate::segment::Summary;
use crate::stored::{Segment, calls_for_repair};

/// They wait for the disk, which is fastest with many reads at once.
const READERS: usize = 16;

impl Store {
    /// Takes whatever is intact in `directory`. That may include garbage, which is collected again.
    /// It refuses, having changed nothing, if a pack is in another format.
    pub fn open(directory: &Path, cache_bytes: usize) -> Result<Arc<Store>> {
        let store = Store::over(Log::open(directory).map_err(disk_error)?, cache_bytes);
        if let Some((pack, sign)) = store.replay(|_| true).map_err(disk_error)? {
            return Err(refusal(&store.log.path(&pack), sign));
        }
        store.log.files.delete_temporaries().map_err(disk_error)?;
        for pack in store.log.packs().iter().filter(|pack| pack.is_set_aside()) {
            tracing::warn!(
                pack = %store.log.path(pack).display(),
                "part of a pack is torn or damaged: setting it aside until every replica here is complete"
            );
        }
        store.log.packs().iter().for_each(|pack| pack.stop_reading_ahead());
        store.measure_seal_room(&[]);
        store.make_tombstones_alike();
        Ok(Arc::new(store))
    }

    /// Sets aside every pack that it cannot read in full, and returns the first that is in another format.
    /// It fails at a read that tells nothing of the pack.
    pub(crate) fn replay(
        &self,
        is_wanted: impl Fn(&ReplicaKey) -> bool + Sync,
    ) -> io::Result<Option<(Arc<Pack>, Foreign)>> {
        let mut replicas = self.replicas.write();
        assert!(replicas.is_empty(), "a log is replayed once");
        let (packs, mut frames, mut foreign) = (self.log.packs(), Vec::new(), None);
        for (pack, reading) in packs.iter().zip(read_side_by_side(&packs, |pack| frame::read_all(pack))) {
            let reading = reading?;
            foreign = foreign.or(reading.foreign.map(|sign| (pack.clone(), sign)));
            pack.set_aside.store(!reading.gaps.is_empty(), SeqCst);
            pack.gaps.get_or_init(|| reading.gaps);
            let synced_bytes = reading.frames.last().map_or(0, |frame| frame.listing.synced_bytes);
            frames.extend(reading.frames.into_iter().map(|it| (pack, it.payload_offset >= synced_bytes, it)));
        }
        let sealed = sealed_files(frames.iter().map(|(.., frame)| frame));
        let segments =
            read_side_by_side(&frames, |(pack, may_be_torn, Frame { listing, payload_offset })| {
                let placed =
                    listing.segments.iter().zip(Place::each(pack, *payload_offset, &listing.segments));
                let open = |(label, place): (&Label, Place)| {
                    let file = sealed.get(&(label.key, label.id)).copied();
                    let segment = self.open_segment(*label, &place, file, *may_be_torn)?;
                    if segment.is_none() {
                        pack.set_aside.store(true, SeqCst);
                        self.remnants.lock().insert((label.key, label.id), (place, label.length));
                    }
                    Ok(segment)
                };
                io::Result::<Vec<_>>::from_iter(placed.filter(|(label, _)| is_wanted(&label.key)).map(open))
            });
        for of_frame in segments {
            for segment in of_frame?.into_iter().flatten() {
                replicas.entry(segment.label.key).or_default().add_segment(segment);
            }
        }
        let mut links = Vec::new();
        for (pack, _, Frame { listing, .. }) in frames {
            pack.count_records(&listing);
            for (key, link) in listing.candidates.into_iter().filter(|(key, _)| is_wanted(key)) {
                let replica = replicas.entry(key).or_default();
                self.find_own_files(key, &link, replica);
                replica.add_candidate(link, pack.number);
            }
            let wanted = listing.links.into_iter().filter(|(key, _)| is_wanted(key));
            links.extend(wanted.map(|(key, link)| (key, link, pack.number)));
        }
        // Rewriting a pack moves old links behind new ones.
        links.sort_by_key(|(_, link, _)| link.height);
        for (key, link, pack) in links {
            let replica = replicas.entry(key).or_default();
            self.find_own_files(key, &link, replica);
            self.check_rival(replica, &link);
            replica.add_link(link, pack);
        }
        for replica in replicas.values_mut() {
            replica.drop_superseded();
            replica.replayed_up_to = replica.segments.values().map(|segment| segment.serial).max();
        }
        drop(replicas);
        self.derive_at_start();
        Ok(foreign)
    }

    /// A sealed `file` that was synced is not read, like one of its own.
    fn open_segment(
        &self,
        label: Label,
        place: &Place,
        file: Option<&SealedFile>,
        may_be_torn: bool,
    ) -> io::Result<Option<Arc<Segment>>> {
        Ok(match file.filter(|file| !may_be_torn && file.length == label.length) {
            Some(file) => self.listed_segment(label.key, label.commit, file, place).ok(),
            None => read_summary(place, label.length as usize, may_be_torn)?
                .map(|summary| self.segment(label, place, summary)),
        })
    }

    /// A link that was written after a better one to its head may have replaced that for damage, which no summary shows.
    fn check_rival(&self, replica: &mut Replica, later: &Link) {
        let rival = replica.entry(later.head).filter(|it| !replica.improves(later, &it.link));
        let own = rival.iter().flat_map(|it| &it.link.segments).filter(|id| !later.segments.contains(id));
        let in_packs = own
            .filter_map(|id| replica.segment(*id))
            .filter(|it| matches!(*it.place.lock(), Place::Pack { .. }));
        let damaged = Vec::from_iter(
            in_packs
                .filter(|segment| segment.checked_bytes().is_err_and(|error| calls_for_repair(&error)))
                .cloned(),
        );
        if !damaged.is_empty() {
            damaged.iter().for_each(|segment| segment.damaged.store(true, SeqCst));
            self.damaged_segments.fetch_add(damaged.len() as u64, SeqCst);
            replica.prove();
        }
    }

    /// A file that has its name is taken to be sound, until a read or a scrub finds otherwise.
    fn find_own_files(&self, key: ReplicaKey, link: &Link, replica: &mut Replica) {
        for file in own_files(link) {
            if !replica.segments.contains_key(&file.id)
                && let Some(own) = self.log.files.claim((key, file.id), file.length)
                && let Ok(segment) = self.listed_segment(key, link.commit, file, &Place::File(own))
            {
                replica.add_segment(segment);
            }
        }
    }
}

/// The files that manifests describe. Not those of which the packs have two copies, since only one may be sound.
fn sealed_files<'a>(frames: impl Iterator<Item = &'a Frame> + Clone) -> FxHashMap<FileName, &'a SealedFile> {
    let mut files = FxHashMap::default();
    for (key, link) in frames.clone().flat_map(|it| it.listing.links.iter().chain(&it.listing.candidates)) {
        files.extend(link.manifest.iter().flat_map(|it| &it.files).map(|file| ((*key, file.id), file)));
    }
    let mut seen = FxHashSet::default();
    for name in frames.flat_map(|frame| &frame.listing.segments).map(|label| (label.key, label.id)) {
        if files.contains_key(&name) && !seen.insert(name) {
            files.remove(&name);
        }
    }
    files
}

/// In the order of `items`.
fn read_side_by_side<T: Sync, R: Send>(items: &[T], read: impl Fn(&T) -> R + Sync) -> Vec<R> {
    std::thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(READERS).max(1));
        let readers =
            Vec::from_iter(chunks.map(|items| scope.spawn(|| Vec::from_iter(items.iter().map(&read)))));
        let outcomes = readers.into_iter().map(|reader| reader.join());
        outcomes.flat_map(|read| read.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
    })
}

/// A segment that may be torn is checked in full now, or a link to it would be acknowledged as synced.
fn read_summary(place: &Place, length: usize, may_be_torn: bool) -> io::Result<Option<Summary>> {
    let failure = Cell::new(None);
    let read = |start, length| {
        frame::if_intact(place.read(start, length)).map_err(|error| failure.set(Some(error))).ok()?
    };
    let summary = match may_be_torn {
        true => read(0, length).and_then(|bytes| Summary::verify(&bytes)),
        false => Summary::read(length as u64, |range| read(range.start, (range.end - range.start) as usize)),
    };
    failure.take().map_or(Ok(summary), Err)
}

fn refusal(pack: &Path, sign: Foreign) -> Error {
    let format = match sign {
        Foreign::Version(version) => format!("format version {version}"),
        Foreign::Listing => "an unknown format".into(),
    };
    Code::Unavailable.error(format!(
        "{} is in {format}, and this build knows only versions up to {FORMAT_VERSION}: run the build that wrote it",
        pack.display()
    ))
}
