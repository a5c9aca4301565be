//! Begins the purges that are due, and those that VACUUM asks for. Sealing carries them out.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use berth_catalog::{Change, SavedChange, Snapshot};
use berth_types::{Code, Result, TableId};
use tokio::time::sleep;

use crate::Controller;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long VACUUM waits for one more bucket. A large one may have all of its files rewritten.
const STALL_MAX: Duration = Duration::from_secs(1800);
/// A delete that is dated further ahead was dated by a wrong clock.
const SKEW_MAX: Duration = Duration::from_secs(60);

/// Whether a delete is that old.
pub(crate) fn has_passed(wait: Duration, since_s: u64, now: SystemTime) -> bool {
    let since = UNIX_EPOCH + Duration::from_secs(since_s);
    since > now + SKEW_MAX || now.duration_since(since).is_ok_and(|age| age >= wait)
}

impl Controller {
    /// Deletes whose age is not known are purged at once, since an early purge does no harm.
    pub(crate) async fn begin_due_purges(&self) -> Result<()> {
        let Some(now) = self.clock.earliest() else { return Ok(()) };
        for table in self.catalog.cached().tables.values().map(|state| state.table.id) {
            let beginning = |snapshot: &Snapshot| {
                // Sooner, so that the snapshots from before it have had their time when the rows must be gone.
                let lead = self.config.keep_snapshots.min(self.config.purge_after / 2);
                let lead = if snapshot.saved_versions().is_empty() { Duration::ZERO } else { lead };
                let is_old =
                    has_passed(self.config.purge_after - lead, snapshot.deleted_since_s(table)?, now);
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
            let beginning =
                |snapshot: &Snapshot| Ok(present(snapshot, table).map(|table| snapshot.vacuum(table)));
            self.catalog.change(beginning).await?;
            self.change_if_due(|snapshot| {
                let images = snapshot.erasure_by_vacuum(present(snapshot, table)?);
                (!images.is_empty()).then_some(Change::Saved(SavedChange::Erase(images)))
            })
            .await?;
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
