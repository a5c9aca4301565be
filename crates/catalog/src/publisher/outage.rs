//! What is served, and what is refused, while too few keepers can take an entry.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use berth_keepers::{STANDING_LASTS, Site as _, Standing, read_in_outage, standing};
use berth_types::Result;
use tokio::time::Instant;

use super::Publisher;
use crate::log::Applied;
use crate::site::SILENCE_MAX;

/// A sole writer does not wait for silent keepers again, for so many times as long as it has waited.
const SILENCE_BELIEVED: u32 = 10;
/// Less than etcd takes to stop, start and elect a leader.
const RESTART_TIME_MIN: Duration = Duration::from_millis(250);

/// By both clocks, since either may stand still while a machine is suspended.
#[derive(Clone, Copy)]
pub(super) struct Expiry(Instant, SystemTime);

impl Expiry {
    fn after(time: Duration) -> Expiry {
        Expiry(Instant::now() + time, SystemTime::now() + time)
    }

    /// Until then the store cannot have gone back, and been borne out.
    pub fn of_store() -> Expiry {
        Expiry::after(RESTART_TIME_MIN)
    }

    pub fn is_ahead(self) -> bool {
        Instant::now() < self.0 && SystemTime::now() < self.1
    }
}

impl Publisher {
    /// Whether an embedded store's writer may go on answering from what it has.
    pub(super) async fn renew_standing(&self) -> bool {
        let (term, followed) = (self.state.lock().term.clone(), Expiry::after(STANDING_LASTS));
        let Some(term) = term else { return false };
        let began = Instant::now();
        let are_silent = self.state.lock().silent_until.is_some_and(|until| began < until);
        match standing(&self.site, &term, are_silent).await {
            Standing::InDoubt => return false,
            Standing::FollowedByFew if !are_silent => {
                self.state.lock().silent_until =
                    Some(began + began.elapsed().min(SILENCE_MAX) * SILENCE_BELIEVED)
            }
            _ => {}
        }
        self.state.lock().standing = Some(followed);
        self.check().is_ok()
    }

    /// Whether the cached snapshot has all that was published before the call.
    pub(super) async fn read_in_outage(&self) -> Result<bool> {
        let (term, has_found_loss) = {
            let state = self.state.lock();
            (state.term.clone(), state.has_found_loss)
        };
        let may_read = !has_found_loss && !self.site.log.store.is_exclusive() && self.check().is_ok();
        let Some(term) = term.filter(|_| may_read) else { return Ok(false) };
        let read = read_in_outage(&self.site, &term, self.site.log.published().position).await?;
        Ok(read.inspect(|catalog| self.publish(Some(term), catalog)).is_some() && self.check().is_ok())
    }

    /// Asked before a chosen version is published. If the store went back while the keepers were taking it, they may have
    /// borne that store out to another coordinator, which would read it in an outage.
    pub(super) async fn is_still_stored(&self, chosen: &Arc<Applied>, read: Expiry) -> Result<bool> {
        let version = chosen.position.version;
        Ok(read.is_ahead()
            || version <= self.site.log.cached().version
            || self.site.read().await?.is_some_and(|it| it.tip.position.version >= version))
    }
}
