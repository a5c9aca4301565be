//! A statement's files: who may reach them, their lists, and COPY to a place.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_binder::files::{calls_in, improper_call};
use berth_catalog::Privileges;
use berth_coordinator::{Charge, StatementFiles};
use berth_lake::export::Export;
use berth_lake::{Bounds, Files, Memory, Place};
use berth_types::{Code, FileCall, FileFormat, Result};
use tokio_util::sync::CancellationToken;

use super::{Outcome, Parameters, Session};
use crate::audit;
use crate::sql::{Query, as_shown, declared_types, has_secret};
use crate::users::Role;

const CALLS_MAX: usize = 1000;

struct Charged(Charge);

impl Memory for Charged {
    fn grow_to(&mut self, bytes: usize) -> Result<()> {
        self.0.grow_to(bytes)
    }

    fn release(&mut self) {
        self.0.shrink_to(0)
    }
}

impl Session {
    pub(super) fn memory_of_looks(&self) -> impl Memory + use<> {
        Charged(self.quota.empty_charge())
    }

    /// None if `sql` names none, and has no secret.
    pub(super) async fn files_of(&self, sql: &str) -> Result<Option<StatementFiles>> {
        let calls = Vec::from_iter(calls_in(sql).take(CALLS_MAX + 1));
        match calls.len() {
            // A misspelt call has a key too, which must not be shown.
            0 => return Ok(has_secret(sql).then(|| self.no_files(as_shown(sql).to_owned()))),
            // The parser's own error might quote the key.
            _ if calls.contains(&None) && has_secret(sql) => return Err(improper_call()),
            1..=CALLS_MAX => {}
            _ => return Err(Code::TooComplex.error(format!("a statement may read {CALLS_MAX} places"))),
        }
        let mut all = self.no_files(as_shown(sql).to_owned());
        for call in calls.into_iter().flatten() {
            if all.read.iter().all(|(earlier, _)| *earlier != call) {
                let (place, mut options) = self.place(&call, Privileges::SELECT).await?;
                let declared =
                    options.remove("types").map_or(Ok(Vec::new()), |text| declared_types(&text))?;
                let files = Files::to_query(
                    place,
                    call.format,
                    options,
                    declared,
                    self.settings.time_zone().clone(),
                    self.memory_of_looks(),
                )
                .await?;
                all.charge.wait_to_grow(files.memory_bytes()).await?;
                all.read.push((call, files));
            }
        }
        Ok(Some(all))
    }

    pub(super) fn no_files(&self, shown: String) -> StatementFiles {
        StatementFiles { read: Vec::new(), export: None, shown, charge: self.quota.empty_charge() }
    }

    /// Fails unless the session's user has that privilege on it. Also gives the options that are not the place's own.
    pub(super) async fn place(
        &self,
        call: &FileCall,
        needed: Privileges,
    ) -> Result<(Place, BTreeMap<String, String>)> {
        let bounds = match &self.login.principal {
            None if self.login.role == Role::Admin => Bounds::AnyPlace,
            None => Bounds::Granted(Vec::new()),
            Some(principal) => {
                let newest = self.frontend.coordinator.catalog().latest().await?.as_edited(self.edits())?;
                let rights = newest.access.rights(principal)?;
                if rights.is_admin { Bounds::AnyPlace } else { Bounds::Granted(rights.places(needed)) }
            }
        };
        let FileCall { place, mut options, format } = call.clone();
        let place =
            berth_lake::address_in_iceberg(&place).filter(|_| format == FileFormat::Iceberg).unwrap_or(place);
        berth_lake::apart(move |_| Ok((Place::new(&place, &mut options, bounds)?, options))).await
    }

    /// The files stay even if the transaction is rolled back.
    pub(super) async fn export(
        &mut self,
        query: &Query,
        to: &FileCall,
        parameters: &Parameters,
        cancel: &CancellationToken,
    ) -> Result<Outcome> {
        let (place, options) = self.place(to, Privileges::INSERT).await?;
        let files = self
            .files_of(&query.text)
            .await?
            .unwrap_or_else(|| self.no_files(as_shown(&query.text).to_owned()));
        let export = Export::begin(place, options).await?;
        let files = StatementFiles {
            export: Some((export.destination()?, export.is_one_file())),
            shown: format!("COPY ({}) TO '{}'", files.shown, to.place),
            ..files
        };
        let own = Parameters::new(parameters.values.clone(), parameters.declared.clone());
        let receipts = async {
            let mut rows =
                self.rows(query, &Parameters { files: Some(Arc::new(files)), ..own }, cancel).await?;
            let mut receipts = Vec::new();
            while let Some(batch) = rows.next(u64::MAX).await? {
                receipts.push(batch);
            }
            Ok(receipts)
        };
        let receipts = receipts.await;
        let outcome = export.finish(receipts).await;
        audit::changes(&self.user.name, &[format!("export to {}", to.place)], &outcome);
        outcome.map(|rows| Outcome::Done { tag: "COPY", rows: Some(rows) })
    }
}
