//! `ALTER TABLE ... SET (buckets, ...)`: the workers copy the table to one that takes its place.

use std::sync::Arc;
use std::time::Duration;

use berth_catalog::Pinned;
use berth_coordinator::{Mode, Request, Site, WriteRecord, Writing, lost_the_rest};
use berth_types::{ChangeKind, Code, Error, Layout, Result, Table};
use berth_writer::{
    CopyCheck, Delegation, Effects, LayoutChange, Receipt, Rewrite, TableSpec, better_buckets, better_key,
};
use tokio_util::sync::CancellationToken;

use super::change::{Handed, RERUNS_AFTER_LOSS_MAX, Written};
use super::{Session, check_new_name};
use crate::sql::{Query, Reads, set_table_option};

const CHECK_EVERY: Duration = Duration::from_millis(100);

pub(super) struct Copying<'a> {
    pub from: &'a Arc<Table>,
    pub into: &'a Arc<Table>,
    /// In place of what the transaction would read. It must have both tables.
    pub version: Option<Arc<Pinned>>,
    /// The copy's query is listed as running until its caller ends [`Copied::record`].
    pub is_kept_listed: bool,
}

/// Rows that the workers have copied, and that the transaction is yet to accept.
pub(super) struct Copied {
    effects: Effects,
    delegation: Delegation,
    handed: Handed,
    pub record: Option<WriteRecord>,
}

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
        // Its steps are commits of their own, and could not see anything else that the transaction has done.
        match self.transaction.is_one_statement && self.transaction.writes.is_none() {
            true => Box::pin(self.change_layout_online(table, &change, cancel)).await,
            false => self.rewrite(table, &change, cancel).await.map(drop),
        }
    }

    /// Tools such as dbt change a column's type by adding one, filling it and dropping the old one, in one transaction.
    /// If the `dropped` column is in the bucket key, this copies the table to one that has the last added column there.
    pub(super) async fn pass_on_bucket_key(
        &mut self,
        table: Arc<Table>,
        dropped: &str,
        cancel: &CancellationToken,
    ) -> Result<Arc<Table>> {
        let committed = self.frontend.coordinator.catalog().cached();
        let (Layout::Bucketed { key, .. }, Some(earlier)) = (&table.layout, committed.table(table.id)) else {
            return Ok(table);
        };
        let added = table.visible_columns().filter(|(at, _)| *at >= earlier.table.columns.len()).last();
        let (Some(old), Some((new, _))) = (table.position(dropped), added) else { return Ok(table) };
        let is_colocated = committed.groups.get(&table.group).is_some_and(|group| group.name.is_some());
        if !key.contains(&old)
            || table.primary_key.contains(&old)
            || table.sort_by.contains(&old)
            || is_colocated
        {
            return Ok(table);
        }
        let mut change = LayoutChange::default();
        change.named.insert("bucket_by".into());
        change.spec.bucket_by =
            key.iter().map(|at| table.columns[if *at == old { new } else { *at }].name.clone()).collect();
        let copy = self.rewrite(table.clone(), &change, cancel).await?;
        Ok(copy.map_or(table, |(copy, _)| copy))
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
        let (Rewrite { old: from, new: into, lock, .. }, mut copied, mut losses) = (&rewrite, None, 0);
        while copied.is_none() && !self.writes().is_repeat() {
            let copying = Copying { from, into, version: None, is_kept_listed: false };
            match self.copy_rows(copying, &|now| lock.check(now), cancel).await {
                Err(error) if losses < RERUNS_AFTER_LOSS_MAX && lost_the_rest(&error) => losses += 1,
                outcome => copied = Some(outcome?),
            }
        }
        // The copy's rows are no new ones. After an error, the transaction can only be rolled back.
        self.writes().set_loading(true);
        self.writes().switch(&rewrite).await?;
        self.notices.extend(rewrite.notices);
        let copy = match copied {
            Some(copied) => Some((rewrite.new, self.accept_copy(copied).await?)),
            None => None,
        };
        self.writes().set_loading(false);
        Ok(copy)
    }

    pub(super) async fn copy_rows(
        &mut self,
        Copying { from, into, version, is_kept_listed }: Copying<'_>,
        check: &CopyCheck<'_>,
        cancel: &CancellationToken,
    ) -> Result<Copied> {
        let query = Query {
            text: format!("ALTER TABLE {} SET (...)", from.name),
            reads: Reads::Tables,
            mode: Mode::Run,
        };
        let site = Site::Copy { from: from.clone(), into: into.clone() };
        let mut request = self.request(&query, &Default::default(), site, cancel).await?;
        // The coordinator's default is for queries. A copy takes as long as its table is large.
        request.settings.statement_timeout.get_or_insert(Duration::ZERO);
        let (write, version) = (is_kept_listed.then(String::new), version.or(request.version));
        let request = Request { write, version, ..request };
        let effects = Effects { table: into.clone(), kind: ChangeKind::Insert, is_checked: false };
        let coordinator = self.frontend.coordinator.clone();
        let copying = async {
            let mut answer = coordinator.query(request, Some(self.writes())).await?;
            let Writing::OnWorkers(delegation) = std::mem::take(&mut answer.writing) else {
                return Err(Error::internal("a copy was planned as a query"));
            };
            let record = answer.record.take();
            Ok(Copied { handed: self.handed(answer, &effects).await?, effects, delegation, record })
        };
        while_holds(|| check(&coordinator.catalog().cached()), copying).await
    }

    pub(super) async fn accept_copy(&mut self, copied: Copied) -> Result<Receipt> {
        let Copied { effects, delegation, handed, .. } = copied;
        for changes in handed.changes {
            self.writes().change(&effects, changes, None).await?;
        }
        self.writes().accept((&delegation, &handed.receipt), &effects, None).await?;
        Ok(handed.receipt)
    }
}

/// Drops `work` once `check` fails.
pub(super) async fn while_holds<T>(
    check: impl Fn() -> Result<()>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let failure = async {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            check()?;
        }
    };
    tokio::select! {
        outcome = work => outcome,
        failed = failure => failed,
    }
}
