//! The ways in which a transaction is committed: as a load, in a group, or by itself.

use std::future::{pending, ready};
use std::mem::{replace, take};

use berth_types::{Error, Result};

use super::{State, Transaction};
use crate::group_commit;
use crate::runner::{self, Committed, Contents, Terms};

impl Transaction {
    /// For background work, whose buckets no client's commit should wait for.
    pub async fn commit_apart(mut self) -> Result<Committed> {
        self.end(false, pending()).await
    }

    /// It leaves only the rows that the transaction keeps in memory.
    pub(super) async fn end(
        &mut self,
        may_join: bool,
        interrupt: impl Future<Output = Error>,
    ) -> Result<Committed> {
        self.settle_label()?;
        if let Some(version) = self.repeats {
            return Ok(Committed { version, is_repeat: true, notices: Vec::new() });
        }
        self.settle_drafts();
        self.tell_of_fills();
        let (is_small, rest, context) = (self.is_small(), self.small_rows(), &self.writer.context);
        let terms = Terms {
            edits: take(&mut self.edits),
            label: self.labelled.label,
            conditions: take(&mut self.conditions),
        };
        let is_plain = terms.edits.is_empty() && terms.label.is_none() && !rest.has_read();
        let made = |version| Committed { version, is_repeat: false, notices: Vec::new() };
        match replace(&mut self.state, State::Small) {
            _ if let Some(error) = self.failure.take() => Err(error),
            State::Loading(tended) if !is_small => {
                tended.into_load().await.commit(self.rollback.take(), terms, interrupt).await
            }
            _ if is_plain && rest.is_empty() => Ok(made(context.catalog.cached().version)),
            _ if is_plain && may_join => {
                group_commit::join(&self.writer.small_commits, rest, terms.conditions.premises, interrupt)
                    .await
                    .map(made)
            }
            // By itself, since an edit that is refused would fail a whole group, and a check would not see the others.
            _ => {
                runner::commit(context, ready(Ok(Contents { rest, terms, ..Contents::default() })), interrupt)
                    .await
            }
        }
    }
}
