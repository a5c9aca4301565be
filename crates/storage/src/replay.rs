//! Builds the index from the packs, and tells damage from a format that this build does not know.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use berth_types::{Code, Error, Link, ReplicaKey, Result};

use crate::Store;
use crate::log::files::own_files;
use crate::log::frame::{self, FORMAT_VERSION, Foreign};
use crate::log::{Log, Pack, Place, disk_error};
use crate::replica::Replica;
use crate::segment::Summary;

impl Store {
    /// Takes whatever is intact in `directory`. That may include garbage, which is collected again.
    /// It refuses, having changed nothing, if a pack is in another format.
    pub fn open(directory: &Path, cache_bytes: usize) -> Result<Arc<Store>> {
        let store = Store::over(Log::open(directory).map_err(disk_error)?, cache_bytes);
        if let Some((pack, sign)) = store.replay(|_| true) {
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
        Ok(Arc::new(store))
    }

    /// Sets aside every pack that it cannot read in full, and returns the first that is in another format.
    pub(crate) fn replay(&self, is_wanted: impl Fn(&ReplicaKey) -> bool) -> Option<(Arc<Pack>, Foreign)> {
        let mut replicas = self.replicas.write();
        assert!(replicas.is_empty(), "a log is replayed once");
        let (mut links, mut foreign) = (Vec::new(), None);
        for pack in self.log.packs() {
            let reading = frame::read_all(&pack);
            foreign = foreign.or(reading.foreign.map(|sign| (pack.clone(), sign)));
            pack.set_aside.store(!reading.gaps.is_empty(), SeqCst);
            pack.gaps.get_or_init(|| reading.gaps);
            let synced_bytes = reading.frames.last().map_or(0, |frame| frame.listing.synced_bytes);
            for frame in reading.frames {
                pack.count_records(&frame.listing);
                let labels = &frame.listing.segments;
                let placed = labels.iter().zip(Place::each(&pack, frame.payload_offset, labels));
                for (&label, place) in placed.filter(|(label, _)| is_wanted(&label.key)) {
                    match read_summary(&place, label.length as usize, frame.payload_offset >= synced_bytes) {
                        Some(parsed) => {
                            let segment = self.segment(label, &place, parsed);
                            replicas.entry(label.key).or_default().add_segment(segment);
                        }
                        None => {
                            pack.set_aside.store(true, SeqCst);
                            self.remnants.lock().insert((label.key, label.id), (place, label.length));
                        }
                    }
                }
                for (key, link) in frame.listing.candidates.into_iter().filter(|(key, _)| is_wanted(key)) {
                    let replica = replicas.entry(key).or_default();
                    self.find_own_files(key, &link, replica);
                    replica.add_candidate(link, pack.number);
                }
                let wanted = frame.listing.links.into_iter().filter(|(key, _)| is_wanted(key));
                links.extend(wanted.map(|(key, link)| (key, link, pack.number)));
            }
        }
        // Rewriting a pack moves old links behind new ones.
        links.sort_by_key(|(_, link, _)| link.height);
        for (key, link, pack) in links {
            let replica = replicas.entry(key).or_default();
            self.find_own_files(key, &link, replica);
            self.check_rival(replica, &link);
            replica.add_link(link, pack);
        }
        replicas.values_mut().for_each(Replica::drop_superseded);
        drop(replicas);
        self.derive_at_start();
        foreign
    }

    /// A link that was written after a better one to its head may have replaced that for damage, which no summary shows.
    fn check_rival(&self, replica: &mut Replica, later: &Link) {
        let rival = replica.entry(later.head).filter(|it| !replica.improves(later, &it.link));
        let own = rival.iter().flat_map(|it| &it.link.segments).filter(|id| !later.segments.contains(id));
        let in_packs = own
            .filter_map(|id| replica.segment(*id))
            .filter(|it| matches!(*it.place.lock(), Place::Pack { .. }));
        let damaged = Vec::from_iter(in_packs.filter(|segment| segment.checked_bytes().is_err()).cloned());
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
                && let Ok(segment) = self.own_segment(key, link.commit, file, own)
            {
                replica.add_segment(segment);
            }
        }
    }
}

/// A segment that may be torn is checked in full now, or a link to it would be acknowledged as synced.
fn read_summary(place: &Place, length: usize, may_be_torn: bool) -> Option<Summary> {
    if may_be_torn {
        return Summary::verify(&place.read(0, length).ok()?);
    }
    Summary::read(length as u64, |range| place.read(range.start, (range.end - range.start) as usize).ok())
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
