//! `ALTER TABLE ... SET (buckets, ...)`: the workers copy the table to one that takes its place.

use std::sync::Arc;
use std::time::Duration;

use berth_coordinator::{Mode, Request, Site, Writing, lost_the_rest};
use berth_types::{ChangeKind, Code, Error, Result, Table};
use berth_writer::{
    Delegation, Effects, LayoutChange, Receipt, Rewrite, TableSpec, better_buckets, better_key,
};
use tokio_util::sync::CancellationToken;

use super::change::{Handed, RERUNS_AFTER_LOSS_MAX, Written};
use super::{Session, check_new_name};
use crate::sql::{Query, Reads, set_table_option};

const CHECK_LOCK_EVERY: Duration = Duration::from_millis(100);

impl Session {
    pub(super) async fn change_layout(
        &mut self,
        table: Arc<Table>,
        options: Vec<(String, Option<String>)>,
        cancel: &CancellationToken,
    ) -> Result<()> {
        let mut change = LayoutChange::default();
        change.spec.columns.clone_from(&table.columns);
        for (name, value) in options {
            if !change.named.insert(name.clone()) {
                return Err(Code::InvalidDefinition.error(format!("{name} is specified more than once")));
            }
            value.map(|value| set_table_option(&mut change.spec, &name, value)).transpose()?;
        }
        change.spec.colocate_with.iter().try_for_each(|name| check_new_name(name))?;
        self.rewrite(table, &change, cancel).await.map(drop)
    }

    /// Copies a table that has just been made of a query's rows, if what `spec` leaves open was guessed badly.
    pub(super) async fn fit_layout(
        &mut self,
        table: Arc<Table>,
        spec: &TableSpec,
        written: Written,
        cancel: &CancellationToken,
    ) -> Result<()> {
        let snapshot = self.frontend.coordinator.catalog().cached();
        let mut buckets =
            better_buckets(table.buckets(), written.count, &snapshot).filter(|_| spec.is_sized_by_rows());
        // Rows that came through the coordinator have no receipt, and only their copy shows how they are spread.
        let mut filled = Some((table, written.receipt));
        while let Some((table, receipt)) = filled {
            let key = better_key(&receipt.as_state(&table), buckets.unwrap_or(table.buckets()))
                .filter(|_| spec.leaves_key_open());
            let mut change = LayoutChange::default();
            change.named.extend(buckets.map(|_| "buckets".into()));
            change.spec.buckets = buckets.take();
            if let Some(key) = &key {
                let (name, columns) = (&spec.name, key.join(", "));
                self.notices.push(format!("table \"{name}\" is bucketed by ({columns}), since its first column spreads its rows badly"));
                change.named.insert("bucket_by".into());
                change.spec.bucket_by.clone_from(key);
            }
            if change.named.is_empty() {
                break;
            }
            filled = self.rewrite(table, &change, cancel).await?.filter(|_| key.is_none());
        }
        Ok(())
    }

    /// The new table and the receipt for its rows, if it was copied.
    async fn rewrite(
        &mut self,
        table: Arc<Table>,
        change: &LayoutChange,
        cancel: &CancellationToken,
    ) -> Result<Option<(Arc<Table>, Receipt)>> {
        let version = self.pin().await?;
        let Some(rewrite) = self.writes().begin_rewrite(table, change, version).await? else {
            return Ok(None);
        };
        let effects = Effects { table: rewrite.new.clone(), kind: ChangeKind::Insert, is_checked: false };
        let (mut copied, mut losses) = (None, 0);
        while copied.is_none() && !self.writes().is_repeat() {
            match self.copy(&rewrite, &effects, cancel).await {
                Err(error) if losses < RERUNS_AFTER_LOSS_MAX && lost_the_rest(&error) => losses += 1,
                outcome => copied = Some(outcome?),
            }
        }
        self.writes().switch(&rewrite).await?;
        self.notices.extend(rewrite.notices);
        let Some((delegation, handed)) = copied else { return Ok(None) };
        for changes in handed.changes {
            self.writes().change(&effects, changes, None).await?;
        }
        self.writes().accept((&delegation, &handed.receipt), &effects, None).await?;
        Ok(Some((rewrite.new, handed.receipt)))
    }

    async fn copy(
        &mut self,
        Rewrite { old, new, lock, .. }: &Rewrite,
        effects: &Effects,
        cancel: &CancellationToken,
    ) -> Result<(Delegation, Handed)> {
        let query = Query {
            text: format!("ALTER TABLE {} SET (...)", old.name),
            reads: Reads::Tables,
            mode: Mode::Run,
        };
        let site = Site::Copy { from: old.clone(), into: new.clone() };
        let request =
            Request { write: None, ..self.request(&query, &Default::default(), site, cancel).await? };
        let coordinator = self.frontend.coordinator.clone();
        let copying = async {
            let mut answer = coordinator.query(request, Some(self.writes())).await?;
            let Writing::OnWorkers(delegation) = std::mem::take(&mut answer.writing) else {
                return Err(Error::internal("a copy was planned as a query"));
            };
            Ok((delegation, self.handed(answer, effects).await?))
        };
        let lock_is_broken = async {
            loop {
                tokio::time::sleep(CHECK_LOCK_EVERY).await;
                lock.check(&coordinator.catalog().cached())?;
            }
        };
        tokio::select! {
            copied = copying => copied,
            failed = lock_is_broken => failed,
        }
    }
}
