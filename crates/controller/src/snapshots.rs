//! Takes the periodic snapshots, drops the old ones, and erases the images that must go: for a purge, or for room.
//!
//! Room is made table by table, so that one large change leaves the other tables their way back.
//!
//! Invariant: nothing here takes anything from a named snapshot. What those keep counts as the tables' own rows do.
//! Only a purge takes a table that is [being restored](crate::restores).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use berth_catalog::{Cause, Change, Image, SavedChange, Snapshot};
use berth_protocol::data::Addressee;
use berth_protocol::snapshots::{MeasureSnapshots, Restore, Room, SnapshotRoom, Taken};
use berth_types::{Code, Result, TableId};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Controller;

const EVERY: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(2);
/// Of all images together. They are in every checkpoint.
const CATALOG_BYTES_MAX: u64 = 64 << 20;

impl Controller {
    /// Until it calls `on_proposal`, dropping it changes nothing.
    pub async fn create_snapshot(&self, name: &str, on_proposal: impl Fn()) -> Result<()> {
        let snapshot = self.catalog.latest().await?;
        if snapshot.images().any(|image| snapshot.is_named(image)) {
            let memories = self.measure_snapshots(true).await.into_iter().map(|room| room.memory);
            for mut room in memories.chain([room_in_catalog(&snapshot)]) {
                room.taken.retain(|taken| is_named(&snapshot, taken));
                if room.is_exceeded() {
                    return Err(Code::TooComplex
                        .error("named snapshots take all the memory that they may: drop some"));
                }
            }
        }
        self.clock.latest_us().await;
        self.catalog
            .change(|_| Ok(Some(self.save_now(Some(name)))).inspect(|_| on_proposal()))
            .await
            .map(drop)
    }

    /// For each try anew, so that no snapshot has a commit that was sent after its date.
    fn save_now(&self, name: Option<&str>) -> Change {
        Change::Saved(SavedChange::Save {
            name: name.map(str::to_owned),
            unix_us: self.clock.latest_known_us(),
        })
    }

    pub async fn drop_snapshot(&self, name: &str, on_proposal: impl Fn()) -> Result<()> {
        self.catalog.latest().await?;
        let mut spared = Vec::new();
        let dropping = |snapshot: &Snapshot| match snapshot.saved_versions().iter().find(|it| it.name == name)
        {
            Some(saved) => {
                on_proposal();
                spared = self.spared_for(snapshot, saved.number);
                Ok(Some(Change::Saved(SavedChange::Drop(vec![saved.number]))))
            }
            None => Err(Code::UndefinedObject.error(format!("snapshot \"{name}\" does not exist"))),
        };
        self.catalog.change(dropping).await?;
        let erased = self.change_if_due(|_| unless_empty(spared.clone(), SavedChange::Erase)).await;
        erased.map_err(|error| {
            Code::OutcomeUnknown.error(format!("the snapshot was dropped, but then: {error}"))
        })
    }

    /// What only snapshots keep on the disks of the workers that answer.
    pub async fn room_of_snapshots(&self) -> Vec<Taken> {
        self.measure_snapshots(false).await.into_iter().flat_map(|room| room.disk.taken).collect()
    }

    async fn measure_snapshots(&self, only_if_crowded: bool) -> Vec<SnapshotRoom> {
        let (snapshot, away) = (self.catalog.cached(), self.away.lock().clone());
        if !snapshot.images().any(Image::has_rows) {
            return Vec::new();
        }
        let calls = snapshot.active_members().filter(|(id, _)| !away.contains(id)).map(|(worker, member)| {
            let call =
                MeasureSnapshots { to: Addressee { cluster: snapshot.cluster, worker }, only_if_crowded };
            timeout(2 * TIMEOUT, self.network.peer(member.address).call(&call, TIMEOUT))
        });
        join_all(calls).await.into_iter().flatten().flatten().flatten().collect()
    }

    pub(crate) async fn tend_snapshots(&self) {
        let started = Instant::now();
        loop {
            sleep(EVERY).await;
            if self.is_leader()
                && let Err(error) = self.follow_the_clock(started).await.and(self.make_room().await)
            {
                tracing::debug!(%error, "snapshots must wait");
            }
        }
    }

    async fn follow_the_clock(&self, started: Instant) -> Result<()> {
        if self.clock.earliest().is_none() {
            return Ok(());
        }
        let (unix_us, every) = (self.clock.latest_us().await, self.config.snapshot_every);
        // One that a wrong clock has dated ahead must not hold up the next.
        let age = |then_us: i64| Duration::from_micros(unix_us.abs_diff(then_us));
        self.change_if_due(|snapshot| {
            let last = snapshot.saved_versions().iter().rfind(|saved| saved.cause == Cause::Periodic);
            let is_due = !every.is_zero() && last.map_or(started.elapsed(), |it| age(it.unix_us)) >= every;
            is_due.then(|| self.save_now(None))
        })
        .await?;
        self.change_if_due(|snapshot| {
            let automatic = snapshot.saved_versions().iter().filter(|saved| saved.cause != Cause::Named);
            let least_age = |then_us: i64| {
                Duration::from_micros((self.clock.earliest_us() - then_us).try_into().unwrap_or(0))
            };
            let old = automatic.filter(|saved| least_age(saved.unix_us) > self.config.keep_snapshots);
            let spared = self.restores.spared();
            let old =
                old.map(|saved| saved.number).filter(|number| spared.iter().all(|it| it.snapshot != *number));
            unless_empty(old.collect(), SavedChange::Drop)
        })
        .await?;
        self.change_if_due(|snapshot| {
            let due = snapshot.images().filter(|image| self.is_overdue(snapshot, image, started));
            unless_empty(
                due.filter(|it| !snapshot.is_named(it)).map(Image::name).collect(),
                SavedChange::Erase,
            )
        })
        .await
    }

    async fn make_room(&self) -> Result<()> {
        let rooms = self.measure_snapshots(true).await.into_iter().flat_map(|it| [it.disk, it.memory]);
        for room in rooms.chain([room_in_catalog(&self.catalog.cached())]).filter(Room::is_exceeded) {
            let snapshot = self.catalog.cached();
            self.give_way(giving_way(&snapshot, &room, &self.restores.spared())).await?;
        }
        let (snapshot, spared) = (self.catalog.cached(), self.restores.spared());
        let crowded_out = snapshot.crowded_out(|id| spared.iter().any(|it| it.table == id));
        let images = crowded_out.into_iter().flat_map(|id| snapshot.images_of(id));
        self.give_way(images.filter(|image| image.has_rows()).collect()).await?;
        // Even an erased image has its definition.
        self.change_if_due(|snapshot| {
            let erased_bytes: u64 = snapshot.images().filter(|it| it.is_erased()).map(|it| it.bytes).sum();
            let oldest = snapshot.saved_versions().iter().find(|saved| saved.cause != Cause::Named)?;
            (erased_bytes > CATALOG_BYTES_MAX).then(|| Change::Saved(SavedChange::Drop(vec![oldest.number])))
        })
        .await
    }

    async fn give_way(&self, images: Vec<&Image>) -> Result<()> {
        if let Some(change) =
            unless_empty(images.iter().copied().map(Image::name).collect(), SavedChange::Erase)
        {
            self.catalog.change(|_| Ok(Some(change.clone()))).await?;
            let mut tables = Vec::from_iter(images.iter().map(|image| &image.state.table.name));
            tables.dedup();
            tracing::warn!(?tables, "snapshots are short of room, and have given up old rows");
        }
        Ok(())
    }
}

fn unless_empty<T>(items: Vec<T>, change: fn(Vec<T>) -> SavedChange) -> Option<Change> {
    (!items.is_empty()).then(|| Change::Saved(change(items)))
}

fn keeps(image: &Image, taken: &Taken) -> bool {
    !image.is_erased() && image.numbers.start < taken.numbers.end && taken.numbers.start < image.numbers.end
}

fn is_named(snapshot: &Snapshot, taken: &Taken) -> bool {
    snapshot.images_of(taken.table).iter().any(|image| keeps(image, taken) && snapshot.is_named(image))
}

fn room_in_catalog(snapshot: &Snapshot) -> Room {
    let taken = |it: &Image| Taken { table: it.state.table.id, numbers: it.numbers.clone(), bytes: it.bytes };
    let whole = snapshot.images().filter(|image| !image.is_erased());
    Room { taken: whole.map(taken).collect(), allowed_bytes: CATALOG_BYTES_MAX }
}

/// The images to erase: those of the table that takes most, and the oldest first.
/// A worker may still count what has just been erased.
fn giving_way<'a>(snapshot: &'a Snapshot, room: &Room, spared: &[Restore]) -> Vec<&'a Image> {
    let bytes = |(taken, images): &(Vec<&Taken>, Vec<&Image>)| -> u64 {
        taken.iter().filter(|it| images.iter().any(|image| keeps(image, it))).map(|it| it.bytes).sum()
    };
    let mut tables = BTreeMap::<TableId, (Vec<&Taken>, Vec<&Image>)>::new();
    let is_spared = |taken: &Taken| {
        spared.iter().any(|it| it.table == taken.table && taken.numbers.contains(&it.snapshot))
    };
    for taken in room.taken.iter().filter(|taken| !is_named(snapshot, taken) && !is_spared(taken)) {
        tables.entry(taken.table).or_default().0.push(taken);
    }
    let mut candidates = Vec::new();
    for (&id, own) in &mut tables {
        own.1 = snapshot
            .images_of(id)
            .iter()
            .filter(|image| own.0.iter().any(|taken| keeps(image, taken)))
            .collect();
        let own_bytes = bytes(own);
        candidates.extend(own.1.iter().map(|&image| (own_bytes, image)));
    }
    let mut total_bytes: u64 = tables.values().map(bytes).sum();
    candidates.sort_by_key(|&(bytes, _)| Reverse(bytes));
    let mut chosen = Vec::new();
    for (_, image) in candidates {
        if total_bytes <= room.allowed_bytes {
            break;
        }
        let own = tables.get_mut(&image.state.table.id).expect("its table takes room");
        total_bytes -= bytes(own);
        own.1.retain(|other| other.numbers != image.numbers);
        total_bytes += bytes(own);
        chosen.push(image);
    }
    chosen
}
