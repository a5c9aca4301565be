//! Hears the witnesses of a [shared](crate::sharing) catalog, at the start and whenever the store shows signs of having gone back.
//!
//! The other build tells its commits to witnesses, which need not be keepers. Its workers say what they have seen only in
//! heartbeats, and keep to a coordinator that answers. So the word of a coordinator that goes on serving counts too.

use std::collections::BTreeMap;

use berth_keepers::{Failure, Obstacle, Request, Site as _};
use berth_types::{Result, Version};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, MutexGuard};

use crate::sessions::Session;
use crate::site::Site;
use crate::watch::Watch;
use crate::{Member, Reach, SessionId, Snapshot};

/// The first may have been made up before its coordinator met the store as it is now, and its reply may have been lost.
const RENEWALS_TO_VOUCH: u64 = 3;
const HEARD_MAX: usize = 1 << 16;

/// One is open from the start.
#[derive(Default)]
pub(crate) struct Inquiries(Mutex<Inquiry>);

#[derive(Default, Clone)]
struct Inquiry {
    number: u64,
    /// The store's, when it began.
    setbacks: u64,
    /// The store was last found to lack what is published here.
    is_store_behind: bool,
    /// By name, the highest version that each worker has seen.
    heard: BTreeMap<String, Version>,
    first_renewals: BTreeMap<SessionId, u64>,
    is_closed: bool,
}

/// An inquiry has heard enough.
pub(crate) struct Finding {
    number: u64,
    /// What a witness has seen, if the store lacks it.
    pub missing: Option<Version>,
    /// The store may have lost commits that no witness was told of. See [`crate::watch`].
    pub is_unwitnessed: bool,
}

impl Inquiry {
    fn begin_next(&mut self, setbacks: u64) {
        *self = Inquiry { number: self.number + 1, setbacks, ..Inquiry::default() };
    }

    fn note(&mut self, name: &str, seen: Version) {
        if !self.is_closed && self.heard.len() < HEARD_MAX {
            let highest = self.heard.entry(name.into()).or_default();
            *highest = seen.max(*highest);
        }
    }

    /// Nobody, once those that remember meet every majority that can have been told.
    fn awaited<'a>(&self, site: &Site, snapshot: &'a Snapshot) -> Vec<&'a Member> {
        let is_unknown = |it: &Member| self.heard.get(&it.name).is_none_or(|seen| *seen == Version(0));
        let is_too_few = snapshot.most_workers(is_unknown) || site.most_witnesses(snapshot, is_unknown);
        let members = snapshot.active_members().map(|(_, member)| member);
        members.filter(|it| is_too_few && !self.heard.contains_key(&it.name)).collect()
    }

    fn is_vouched_for_by(&mut self, session: &Session, tip: Version) -> bool {
        let first = *self.first_renewals.entry(session.id).or_insert(session.renewal);
        let newest = session.unpinned.iter().map(|gap| gap.end).fold(session.oldest_pin, Version::max);
        session.renewal >= first + RENEWALS_TO_VOUCH && session.reach != Reach::Unknown && newest <= tip
    }
}

impl Inquiries {
    /// None if the catalog needs none.
    fn current(&self, site: &Site) -> Option<MutexGuard<'_, Inquiry>> {
        site.config.as_ref().filter(|_| site.log.cached().is_shared())?;
        let (mut inquiry, setbacks) = (self.0.lock(), site.log.store.setbacks());
        if inquiry.setbacks != setbacks {
            inquiry.begin_next(setbacks);
        }
        Some(inquiry)
    }

    fn open(&self, site: &Site) -> Option<Inquiry> {
        self.current(site).filter(|it| !it.is_closed).as_deref().cloned()
    }

    /// None if a later one has begun.
    fn update<T>(&self, site: &Site, number: u64, change: impl FnOnce(&mut Inquiry) -> T) -> Option<T> {
        self.current(site).filter(|it| it.number == number).as_deref_mut().map(change)
    }

    pub fn is_open(&self, site: &Site) -> bool {
        self.current(site).is_some_and(|it| !it.is_closed)
    }

    pub fn note_heartbeat(&self, site: &Site, name: &str, seen: Version) {
        if let Some(mut inquiry) = self.current(site) {
            inquiry.note(name, seen);
        }
    }

    /// Once the keepers too have borne the store out.
    pub fn close(&self, site: &Site, finding: &Finding) {
        self.update(site, finding.number, |it| (it.is_closed, it.is_store_behind) = (true, false));
    }

    /// Begins one if the store has lost what is published here, since it may have lost more than the keepers have.
    pub async fn look_for_loss(&self, site: &Site) -> Result<()> {
        let published = site.log.published();
        if !published.snapshot.is_shared() {
            return Ok(());
        }
        let is_behind =
            site.read().await?.is_none_or(|it| it.tip.position.version < published.position.version);
        if let Some(mut inquiry) = self.current(site) {
            if is_behind && !inquiry.is_store_behind {
                inquiry.begin_next(site.log.store.setbacks());
            }
            inquiry.is_store_behind = is_behind;
        }
        Ok(())
    }

    /// None if none is open.
    pub async fn hear(&self, site: &Site) -> Result<Option<Finding>, Failure> {
        let Some(inquiry) = self.open(site) else { return Ok(None) };
        let (number, cached) = (inquiry.number, site.log.cached());
        let ask = |member: &Member| {
            let (name, reply) = (member.name.clone(), site.ask(&member.name, member.address, &Request::Tell));
            async move { (name, reply.await) }
        };
        let mut replies = FuturesUnordered::from_iter(inquiry.awaited(site, &cached).into_iter().map(ask));
        while let Some((name, reply)) = replies.next().await {
            let Some(reply) = reply.filter(|it| !it.status.has_declined) else { continue };
            let is_enough = self.update(site, number, |it| {
                it.note(&name, reply.status.seen);
                it.awaited(site, &cached).is_empty()
            });
            if is_enough != Some(false) {
                break;
            }
        }
        // The store is read last, so that a sound one has all that the others have seen.
        let Some(inquiry) = self.open(site) else { return Ok(None) };
        let (watch, sessions, _) = Watch::read(&*site.log.store).await?;
        let stored = site.read().await?.map(|it| it.tip.snapshot.clone());
        let tip = stored.as_ref().map_or(Version(0), |it| it.version);
        let snapshot = stored.filter(|_| tip > cached.version).unwrap_or(cached);
        let vouching = self.update(site, inquiry.number, |it| {
            Vec::from_iter(
                sessions.iter().filter(|session| it.is_vouched_for_by(session, tip)).map(|it| it.id),
            )
        });
        let vouching = vouching.unwrap_or_default();
        let awaited = Vec::from_iter(inquiry.awaited(site, &snapshot).iter().map(|it| it.name.clone()));
        let heard = snapshot.active_members().filter_map(|(_, it)| inquiry.heard.get(&it.name).copied());
        let seen = heard.max().unwrap_or_default();
        if snapshot.is_shared() && !awaited.is_empty() && vouching.is_empty() {
            return Err(Failure::Blocked { obstacle: Obstacle::Silent(awaited), found: None, seen });
        }
        let mut unwatched = watch.iter().flat_map(|watch| watch.unwatched(&*site.log.store));
        let is_unwitnessed = snapshot.is_shared() && unwatched.any(|id| !vouching.contains(id));
        Ok(Some(Finding { number: inquiry.number, missing: (seen > tip).then_some(seen), is_unwitnessed }))
    }
}
