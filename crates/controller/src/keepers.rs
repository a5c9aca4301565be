//! The workers' spares of the catalog, for when etcd has lost the end of its log and no coordinator has it either.
//!
//! Workers merge away old versions bucket by bucket, so what they hold is of no use without a recent snapshot. The leader
//! sends one each second to three *keepers*, in as many zones. No new era is settled before they have been asked for it.

use std::net::SocketAddr;
use std::time::Duration;

use berth_catalog::{KEEPERS, Snapshot, SparePace};
use berth_protocol::data::Addressee;
use berth_protocol::members::{FetchSpare, KeepSpare};
use berth_rpc::Symptom;
use berth_types::{Result, Version};
use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Controller;

const SINCE_FEATURE_VERSION: u32 = 5;
const SEND_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const SILENCE_MAX: Duration = Duration::from_secs(2);
const CALL_TIME_MAX: Duration = Duration::from_secs(30);
/// How long an era waits for the last keeper, and for most of them. Both count from the first answer of any worker, since
/// there is nothing to serve before.
const ALL_KEEPERS_WAIT_MAX: Duration = Duration::from_secs(10);
const MOST_KEEPERS_WAIT_MAX: Duration = Duration::from_secs(60);

type Newest = Mutex<Option<(Version, Bytes)>>;

impl Controller {
    pub(crate) async fn keep_spares_on_workers(&self) {
        let newest = Newest::default();
        let senders = join_all((0..KEEPERS).map(|place| self.keep_sending_spares(place, &newest)));
        tokio::join!(self.keep_making_spares(&newest), senders, self.keep_recalling_spares());
    }

    async fn keep_making_spares(&self, newest: &Newest) {
        let mut pace = SparePace::default();
        loop {
            let (began, snapshot) = (Instant::now(), self.catalog.cached());
            let (version, mut rest) = (snapshot.version, SEND_EVERY);
            if snapshot.feature_version >= SINCE_FEATURE_VERSION
                && self.is_leader()
                && newest.lock().as_ref().is_none_or(|(made, _)| *made < version)
                && let Ok(Some(spare)) = self.catalog.spare_for_workers(snapshot).await
            {
                *newest.lock() = Some((version, spare.into()));
                rest = pace.rest_after(began.elapsed());
            }
            sleep(rest).await;
        }
    }

    /// Each keeper at its own pace.
    async fn keep_sending_spares(&self, place: usize, newest: &Newest) {
        let mut kept = None;
        loop {
            sleep(LOOK_EVERY).await;
            let Some((version, spare)) = newest.lock().clone().filter(|_| self.is_leader()) else { continue };
            let snapshot = self.catalog.cached();
            let Some((worker, member)) = snapshot.keepers(&self.away.lock()).get(place).copied() else {
                continue;
            };
            if kept == Some((worker, version)) {
                continue;
            }
            let to = Addressee { cluster: snapshot.cluster, worker };
            let keep = KeepSpare { to, version, spare };
            match timeout(CALL_TIME_MAX, self.network.peer(member.address).call(&keep, SILENCE_MAX)).await {
                Ok(Ok(Ok(()))) => kept = Some((worker, version)),
                _ => sleep(SEND_EVERY).await,
            }
        }
    }

    async fn keep_recalling_spares(&self) {
        let mut first_answer = None;
        loop {
            sleep(LOOK_EVERY).await;
            self.membership.follow_era();
            let Some(era) = self.catalog.unsettled_era() else {
                first_answer = None;
                continue;
            };
            match self.recall_spares(&era, &mut first_answer).await {
                Ok(true) => self.catalog.allow_settling(era.version),
                Ok(false) => {}
                Err(error) => tracing::warn!(%error, "cannot use the workers' spares of the catalog yet"),
            }
        }
    }

    /// Whether enough have answered. All are asked, since the lost changes may have made others the keepers, or
    /// raised the feature version.
    async fn recall_spares(&self, era: &Snapshot, first_answer: &mut Option<Instant>) -> Result<bool> {
        let keepers = era.keepers(&[]);
        if keepers.is_empty() {
            return Ok(true);
        }
        let mut addresses = self.membership.waiting_for_era();
        addresses.extend(era.active_members().map(|(_, member)| (member.name.clone(), member.address)));
        let ask = async |(name, address): (String, SocketAddr)| {
            let reply =
                timeout(CALL_TIME_MAX, self.network.peer(address).call(&FetchSpare, SILENCE_MAX)).await;
            match reply.ok()? {
                // Its build keeps none.
                Err(error) if error.symptom == Symptom::Declined => Some((name, None)),
                reply => Some((name, reply.ok()?.ok()?)),
            }
        };
        let answers =
            join_all(addresses.into_iter().unique().map(ask)).await.into_iter().flatten().collect_vec();
        for spare in answers.iter().filter_map(|(_, spare)| spare.clone()) {
            self.catalog.offer_spare(spare).await?;
        }
        if answers.is_empty() {
            return Ok(false);
        }
        let heard = keepers.iter().filter(|(_, keeper)| answers.iter().any(|(name, _)| *name == keeper.name));
        let waited = first_answer.get_or_insert_with(Instant::now).elapsed();
        Ok(match heard.count() {
            all if all == keepers.len() => true,
            most if 2 * most > keepers.len() => waited >= ALL_KEEPERS_WAIT_MAX,
            _ => waited >= MOST_KEEPERS_WAIT_MAX,
        })
    }
}
