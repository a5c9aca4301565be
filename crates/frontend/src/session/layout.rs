//! `ALTER TABLE ... SET (buckets, ...)`: the workers copy the table to one that takes its place.

use std::sync::Arc;
use std::time::Duration;

use berth_coordinator::{Mode, Request, Site, Writing, lost_the_rest};
use berth_types::{ChangeKind, Code, Error, Result, Table};
use berth_writer::{Delegation, Effects, LayoutChange, Rewrite};
use tokio_util::sync::CancellationToken;

use super::change::{Handed, RERUNS_AFTER_LOSS_MAX};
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
        let version = self.pin().await?;
        let Some(rewrite) = self.writes().begin_rewrite(table, &change, version).await? else {
            return Ok(());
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
        if let Some((delegation, handed)) = copied {
            for changes in handed.changes {
                self.writes().change(&effects, changes, None).await?;
            }
            self.writes().accept((&delegation, &handed.receipt), &effects, None).await?;
        }
        self.notices.extend(rewrite.notices);
        Ok(())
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
