//! The other coordinators: what they have admitted, and their queries. No answer depends on any of it.

mod cancels;
mod detour;

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::Presence;
use berth_protocol::coordinators::{
    Activity, AimLate, Cancel, CancelSession, DescribeBuild, Detail, FindQueries, HasServedFor, InFlight,
    ListDashboards, ListLagging, ListQueries, ListSeconds, ListSessions, ListStatements, NeedsNoHelp,
    QueryRecord, ReachesMostWorkers, RelayedCancel, SealedQuestion, SignalSession,
};
use berth_rpc::{Call, Router};
use berth_types::{Code, ReplicaKey, Result, WorkerId};
use futures::future::{join_all, ready};
use quick_cache::sync::Cache;

use crate::statistics::{Group, grouped};
use crate::{Coordinator, Viewer};

const TELL_EVERY: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_millis(700);
const DETOURS_REMEMBERED: usize = 4096;

impl Coordinator {
    /// The queries of all coordinators that answer, newest first. `viewer` sees only their own; None sees all.
    pub async fn queries(&self, viewer: Option<Viewer<'_>>, detail: Detail) -> Vec<QueryRecord> {
        let list = ListQueries { user: Viewer::name(viewer), detail };
        let mut queries = self.records.list(&list);
        queries.extend(self.ask_running(&list).await.flatten());
        queries.retain(|query| Viewer::sees(viewer, query.role));
        queries.sort_by_key(|query| std::cmp::Reverse(query.started_unix_us));
        queries
    }

    /// The queries of all coordinators that answer, newest first.
    pub async fn find_queries(&self, viewer: Option<Viewer<'_>>, find: &FindQueries) -> Vec<QueryRecord> {
        let mut queries = self.records.find(find);
        queries.extend(self.ask_running(find).await.flatten());
        queries.retain(|query| Viewer::sees(viewer, query.role));
        queries.sort_by_key(|query| std::cmp::Reverse(query.started_unix_us));
        queries.truncate(find.most);
        queries
    }

    /// Of all coordinators that answer: the applications, and the statements of one of them or of all.
    pub async fn statistics(
        &self,
        viewer: Option<Viewer<'_>>,
        application: Option<&str>,
    ) -> (Vec<Group>, Vec<Group>) {
        let list = ListStatements { user: Viewer::name(viewer) };
        let mut all = self.records.statistics.list(&list);
        all.extend(self.ask_others(&list).await.flatten());
        all.retain(|counts| Viewer::sees(viewer, counts.role));
        let chosen = all.iter().filter(|counts| application.is_none_or(|name| name == counts.application));
        (grouped(all.iter(), |counts| &counts.application), grouped(chosen, |counts| counts.shape))
    }

    /// The replicas that are being repaired. A worker tells only the coordinator that gets its heartbeats.
    pub(crate) async fn lagging(&self) -> HashSet<(WorkerId, ReplicaKey)> {
        self.ask_others(&ListLagging).await.flatten().chain(self.controller.lagging()).collect()
    }

    /// False if no coordinator is running a query of that id that `viewer` may see.
    pub async fn cancel(&self, query: &str, viewer: Option<Viewer<'_>>) -> Result<bool> {
        let cancel = Cancel { query: query.parse()?, user: Viewer::name(viewer) };
        if let Some(owner) = self.others().into_iter().find(|it| it.incarnation == cancel.query.coordinator) {
            let silent =
                || Code::Unavailable.error(format!("{}, which has that query, does not answer", owner.name));
            return self.ask_by_any_way(owner.address, cancel).await.ok_or_else(silent);
        }
        Ok(self.records.cancel(cancel.clone()) || self.ask_running(&cancel).await.any(|found| found))
    }

    /// The sessions of all coordinators that answer. `viewer` sees only their own; None sees all.
    pub async fn activity(&self, viewer: Option<Viewer<'_>>) -> Vec<Activity> {
        let list = ListSessions { user: Viewer::name(viewer) };
        let all = self.ask_running(&list).await.flatten().chain(self.sessions.list(&list));
        all.filter(|session| Viewer::sees(viewer, session.role)).collect()
    }

    pub async fn signal_session(&self, signal: SignalSession) {
        let signal = SignalSession { nonce: Some(rand::random()), ..signal };
        if !self.sessions.signal(signal) {
            let _ = self.ask_running(&signal).await;
        }
    }

    pub(crate) fn route_peers(self: &Arc<Self>, router: &mut Router) {
        let build = self.network.build().to_owned();
        router.on(move |_: DescribeBuild| ready((build.clone(), berth_types::FEATURE_VERSION)));
        let this = self.clone();
        router.on(move |report: InFlight| {
            this.callers.note_call(report.coordinator);
            this.admission.observe(report);
            ready(())
        });
        let records = self.records.clone();
        router.on(move |list: ListQueries| ready(records.list(&list)));
        let records = self.records.clone();
        router.on(move |cancel: Cancel| ready(records.cancel(cancel)));
        let records = self.records.clone();
        router.on(move |find: FindQueries| ready(records.find(&find)));
        let records = self.records.clone();
        router.on(move |list: ListStatements| ready(records.statistics.list(&list)));
        let sessions = self.sessions.clone();
        router.on(move |CancelSession(key)| ready(sessions.cancel(key)));
        let sessions = self.sessions.clone();
        router.on(move |aim: AimLate| ready(sessions.aim_late(aim)));
        let sessions = self.sessions.clone();
        router.on(move |RelayedCancel(key)| ready(sessions.cancel(key)));
        let sessions = self.sessions.clone();
        router.on(move |list: ListSessions| ready(sessions.list(&list)));
        let sessions = self.sessions.clone();
        router.on(move |signal: SignalSession| ready(sessions.signal(signal)));
        let (this, answered) = (self.clone(), Cache::new(DETOURS_REMEMBERED));
        router.on(move |question: SealedQuestion| ready(this.answer_by_detour(question, &answered)));
        let this = self.clone();
        router.on(move |list: ListDashboards| ready(this.dashboards.list(&list)));
        let this = self.clone();
        router.on(move |HasServedFor(time)| ready(this.has_served_for(time)));
        let this = self.clone();
        router.on(move |_: ReachesMostWorkers| ready(this.reaches_most_workers()));
        let catalog = self.catalog.clone();
        router.on(move |_: NeedsNoHelp| {
            let catalog = catalog.clone();
            async move { catalog.needs_no_help().await }
        });
        let controller = self.controller.clone();
        router.on(move |_: ListLagging| ready(controller.lagging()));
        let this = self.clone();
        router.on(move |_: ListSeconds| ready((this.incarnation, this.history.seconds())));
    }

    pub(crate) async fn share_admission(self: Arc<Self>) {
        loop {
            let effective_cores = self.fleet.tracker().effective_cores();
            self.admission.alter(self.catalog.cached().access.group_shares().map(|(_, share)| share));
            self.admission.tick(effective_cores, self.fleet.workers());
            let report = self.admission.report(self.incarnation);
            let others = self.others();
            self.callers.note_listed(&others);
            for other in others {
                // A call and not a notice, so that the RPC layer finds out when the connection is dead.
                tokio::spawn(self.network.peer(other.address).call(&report, TIMEOUT));
            }
            tokio::time::sleep(TELL_EVERY).await;
        }
    }

    /// If so, whatever holds this one's catalog up is its own trouble, and not the cluster's.
    pub async fn does_another_serve(&self) -> bool {
        /// One that is held up too says nothing for this long.
        const WAIT_MAX: Duration = Duration::from_secs(3);
        let others = self.others();
        let calls = others.iter().map(|other| self.network.peer(other.address).call(&NeedsNoHelp, WAIT_MAX));
        join_all(Vec::from_iter(calls)).await.into_iter().flatten().any(|serves| serves)
    }

    pub(crate) async fn ask_others<C: Call>(&self, call: &C) -> impl Iterator<Item = C::Reply> + use<C> {
        self.ask(self.others().iter().map(|other| other.address).collect(), call).await
    }

    pub(crate) async fn ask<C: Call>(
        &self,
        addresses: Vec<SocketAddr>,
        call: &C,
    ) -> impl Iterator<Item = C::Reply> + use<C> {
        let calls: Vec<_> =
            addresses.into_iter().map(|it| self.network.peer(it).call(call, TIMEOUT)).collect();
        join_all(calls).await.into_iter().flatten()
    }

    /// By way of the workers if need be.
    async fn ask_running<C: Call + Clone>(&self, call: &C) -> impl Iterator<Item = C::Reply> + use<C> {
        let running = self.running();
        let calls = Vec::from_iter(running.iter().map(|to| self.ask_by_any_way(*to, call.clone())));
        // Only a worker's word says that these are coordinators, so they get nothing that is not sealed.
        let cut_off = self.callers.lessees().into_keys().filter(|address| !running.contains(address));
        let detours = Vec::from_iter(cut_off.map(|to| self.ask_by_detour(to, call.clone())));
        let (replies, others) = tokio::join!(join_all(calls), join_all(detours));
        replies.into_iter().chain(others).flatten()
    }

    async fn ask_by_any_way<C: Call>(&self, to: SocketAddr, call: C) -> Option<C::Reply> {
        match self.network.peer(to).call(&call, TIMEOUT).await {
            Ok(reply) => Some(reply),
            Err(_) => self.ask_by_detour(to, call).await,
        }
    }

    /// Also those that have lost etcd, whose queries must still be found and stopped.
    fn running(&self) -> HashSet<SocketAddr> {
        self.others().iter().map(|other| other.address).chain(self.callers.recent()).collect()
    }

    pub(crate) fn others(&self) -> Vec<Presence> {
        self.catalog.coordinators().into_iter().filter(|other| other.address != self.address).collect()
    }
}
