//! Begins the purges that are due, and those that VACUUM asks for. Sealing carries them out.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use berth_catalog::{Cause, Change, Image, SavedChange, Snapshot};
use berth_types::{Code, Result, TableId};
use tokio::time::sleep;

use crate::Controller;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long VACUUM waits for one more bucket. A large one may have all of its files rewritten.
const STALL_MAX: Duration = Duration::from_secs(1800);
/// A delete that is dated further ahead was dated by a wrong clock.
const SKEW_MAX: Duration = Duration::from_secs(60);

fn is_ahead(since_s: u64, now: SystemTime) -> bool {
    UNIX_EPOCH + Duration::from_secs(since_s) > now + SKEW_MAX
}

fn has_passed(wait: Duration, since_s: u64, now: SystemTime) -> bool {
    now.duration_since(UNIX_EPOCH + Duration::from_secs(since_s)).is_ok_and(|age| age >= wait)
}

impl Controller {
    /// Deletes whose age is not known are purged at once, since an early purge does no harm.
    fn is_purge_due(&self, snapshot: &Snapshot, since_s: u64) -> bool {
        // Sooner, so that the snapshots from before it have had their time when the rows must be gone.
        let lead = self.config.keep_snapshots.min(self.config.purge_after / 2);
        let lead = if snapshot.saved_versions().is_empty() { Duration::ZERO } else { lead };
        let wait = self.config.purge_after - lead;
        self.clock.latest().is_some_and(|now| is_ahead(since_s, now))
            || self.clock.earliest().is_some_and(|now| has_passed(wait, since_s, now))
    }

    /// Whether `purge-after` has passed for its deleted rows. An early erasure is a loss, so a delete that a wrong clock
    /// has dated counts from the next snapshot with a sound date, or else from when this coordinator `started`.
    pub(crate) fn is_overdue(&self, snapshot: &Snapshot, image: &Image, started: Instant) -> bool {
        if image.has_rows() && snapshot.was_spared(image) {
            return true;
        }
        let (Some(earliest), Some(latest), Some(deleted_s)) =
            (self.clock.earliest(), self.clock.latest(), image.deleted_since_s.filter(|_| image.has_rows()))
        else {
            return false;
        };
        let saved = snapshot.saved_versions().iter().filter(|saved| saved.number >= image.numbers.start);
        let mut dates_s = [deleted_s].into_iter().chain(saved.map(|saved| saved.unix_us as u64 / 1_000_000));
        match dates_s.find(|date_s| !is_ahead(*date_s, latest)) {
            Some(since_s) => has_passed(self.config.purge_after, since_s, earliest),
            None => started.elapsed() >= self.config.purge_after,
        }
    }

    /// The images that a VACUUM has spared only for the named snapshot `number`. From feature version 7 on, the
    /// drop itself erases them.
    pub(crate) fn spared_for(&self, snapshot: &Snapshot, number: u64) -> Vec<(TableId, u64)> {
        let was_spared = |image: &&Image| {
            let named = snapshot.saved_with(image).iter().filter(|saved| saved.cause == Cause::Named);
            named.map(|saved| saved.number).eq([number]) && snapshot.was_spared(image)
        };
        snapshot.images().filter(|it| it.has_rows()).filter(was_spared).map(Image::name).collect()
    }

    pub(crate) async fn begin_due_purges(&self) -> Result<()> {
        for table in self.catalog.cached().tables.values().map(|state| state.table.id) {
            let beginning = |snapshot: &Snapshot| {
                let is_old = self.is_purge_due(snapshot, snapshot.deleted_since_s(table)?);
                let is_due = is_old && snapshot.buckets_to_purge(table) == 0;
                (is_due && snapshot.visible_table(table).is_some()).then_some(Change::BeginPurge(table))
            };
            self.change_if_due(beginning).await?;
        }
        Ok(())
    }

    /// Returns once no sealed file of these tables has a row that was deleted before the call. If the future is dropped,
    /// the purges go on.
    pub async fn vacuum(&self, tables: &[TableId]) -> Result<()> {
        // A change of layout may meanwhile have given a table another id.
        let present = |snapshot: &Snapshot, id: TableId| {
            snapshot.visible_table(id).map(|_| id).or_else(|| Some(snapshot.successor_of(id)?.id))
        };
        for &table in tables {
            let vacuum = |table| Change::Saved(SavedChange::Vacuum(table));
            self.catalog.change(|snapshot| Ok(present(snapshot, table).map(vacuum))).await?;
        }
        let (mut least, mut progressed_at) = (usize::MAX, Instant::now());
        loop {
            let snapshot = self.catalog.latest().await?;
            let visible = tables.iter().filter_map(|table| present(&snapshot, *table));
            match visible.map(|table| snapshot.buckets_to_purge(table)).sum() {
                0 => return Ok(()),
                left if left < least => (least, progressed_at) = (left, Instant::now()),
                left if progressed_at.elapsed() >= STALL_MAX => {
                    return Err(Code::Unavailable.error(format!(
                        "{left} buckets cannot be sealed yet, and will be once they can: see system.replicas"
                    )));
                }
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
