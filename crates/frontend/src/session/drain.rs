//! The statements that change the cluster: DRAIN WORKER, UNDRAIN WORKER and FINISH UPGRADE.

use berth_catalog::Snapshot;
use berth_types::{QUERY_HISTORY, Result, SYSTEM, Table};
use futures::FutureExt;
use futures::future::BoxFuture;

use super::{Outcome, Parameters, Session, done};
use crate::interrupt::Interrupt;

impl Session {
    pub(super) async fn finish_upgrade(&mut self) -> Result<Outcome> {
        if !self.frontend.coordinator.finish_upgrade(|| self.point_of_no_return.pass()).await? {
            self.notices.push("the cluster has this build's feature version already".into());
        }
        self.convert_definitions(|_| true).await?;
        Ok(done("FINISH UPGRADE"))
    }

    pub(super) async fn undrain_worker(&mut self, name: &str) -> Result<Outcome> {
        if !self.frontend.coordinator.controller().undrain(name, || self.point_of_no_return.pass()).await? {
            self.notices.push(format!("worker \"{name}\" is not drained"));
        }
        Ok(done("UNDRAIN WORKER"))
    }

    /// Boxed, since it may run another statement.
    pub(super) fn drain_worker<'a>(
        &'a mut self,
        name: &'a str,
        interrupt: &'a Interrupt,
    ) -> BoxFuture<'a, Result<Outcome>> {
        async move {
            let coordinator = self.frontend.coordinator.clone();
            let fewer = fewer_replicas_of_history(&*coordinator.catalog().latest().await?, name);
            if let Some(replicas) = fewer {
                let sql = format!("ALTER TABLE {SYSTEM}.{QUERY_HISTORY} SET (replicas = {replicas})");
                // Outside this session's transaction, as the drain is.
                let mut apart = Session::new(self.frontend.clone(), self.login.clone())?;
                let statement = crate::sql::parse_off_thread(&sql).await?;
                // That statement obeys the interrupt for as long as it can commit nothing.
                self.point_of_no_return.pass();
                apart.run_last(&statement, &Parameters::default(), &|_| Ok(()), interrupt).await?;
                apart.sync(interrupt).await?;
                self.notices.push(format!("so that fewer workers can hold it, this has been run: {sql}"));
            }
            self.notices
                .extend(coordinator.controller().drain(name, || self.point_of_no_return.pass()).await?);
            Ok(done("DRAIN WORKER"))
        }
        .boxed()
    }
}

/// As many as there would be workers without that one, if the history of queries alone has more.
fn fewer_replicas_of_history(snapshot: &Snapshot, leaving: &str) -> Option<usize> {
    let (leaving, _) = snapshot.member_named(leaving)?;
    let left = snapshot.active_members().filter(|(id, _)| *id != leaving).count();
    let fits = |table: &Table| snapshot.groups[&table.group].map.replicas() <= left;
    let others_fit = snapshot.users_tables().all(|state| fits(&state.table));
    (left > 0 && others_fit && !fits(snapshot.query_history()?)).then_some(left)
}
