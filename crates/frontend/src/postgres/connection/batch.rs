//! Gathers the Executes of one change into a [`Batch`], for as long as the client asks for no answer.
//!
//! The replies to the messages between them are held back, and then sent with each run's tag in its place.

use std::sync::Arc;

use berth_types::Result;
use pgwire::messages::PgWireFrontendMessage as Received;
use pgwire::messages::extendedquery::TARGET_TYPE_BYTE_PORTAL;

use super::Connection;
use crate::postgres::statements::NamedStatement;
use crate::session::{Batch, Parameters};
use crate::sql::{Change, Query, Statement};

pub struct Gathered {
    named: Arc<NamedStatement>,
    batch: Batch,
    /// For each run, how many bytes of replies come before its own.
    places: Vec<usize>,
    /// The statements that were prepared meanwhile, each with the number of runs before it.
    parsed: Vec<(usize, String)>,
}

impl Gathered {
    pub fn note_parsed(&mut self, name: &str) {
        self.parsed.push((self.places.len(), name.to_owned()));
    }
}

fn query_of(named: &NamedStatement) -> Option<&Query> {
    Batch::candidate(named.prepared.statement.as_ref()?)
}

impl Connection {
    /// Whether the batch must be run before this message is handled.
    pub(super) fn ends_batch(&self, message: &Received) -> bool {
        let Some(Gathered { named, batch, places, parsed }) = &self.gathered else { return false };
        let is_same = |other: Arc<NamedStatement>| {
            Arc::ptr_eq(&other, named)
                || query_of(&other).map(|it| &it.text) == query_of(named).map(|it| &it.text)
        };
        let goes_on = match message {
            Received::Parse(_) => parsed.last().is_none_or(|(runs, _)| *runs < places.len()),
            Received::Bind(bind) if bind.portal_name.is_none() => {
                self.statements.get(bind.statement_name.as_deref().unwrap_or_default()).is_ok_and(is_same)
            }
            Received::Describe(it) => it.target_type == TARGET_TYPE_BYTE_PORTAL && it.name.is_none(),
            Received::Execute(execute) => execute.name.is_none(),
            _ => false,
        };
        !goes_on || batch.is_full() || self.wire.holds_back_much()
    }

    /// False if the statement must be run by itself. All before it have been run then.
    pub(super) async fn gather(
        &mut self,
        named: &Arc<NamedStatement>,
        parameters: &mut Parameters,
    ) -> Result<bool> {
        let is_one_of_many = self.gathered.is_some() || self.wire.has_next_statement();
        let Some(query) = query_of(named).filter(|_| is_one_of_many && !parameters.values.is_empty()) else {
            return self.run_gathered().await.map(|()| false);
        };
        let interrupt = self.interrupt();
        let Gathered { batch, places, .. } = self.gathered.get_or_insert_with(|| Gathered {
            named: named.clone(),
            batch: Batch::default(),
            places: Vec::new(),
            parsed: Vec::new(),
        });
        let is_added =
            interrupt.guard(async { Ok(batch.add(&self.session, query, parameters).await) }).await?;
        if is_added {
            places.push(self.wire.hold_back());
        } else {
            self.run_gathered().await?;
            self.confirm();
        }
        Ok(is_added)
    }

    pub(super) async fn run_gathered(&mut self) -> Result<()> {
        let gathered = self.gathered.take().filter(|it| !it.batch.is_empty());
        let Some(Gathered { named, batch, places, parsed }) = gathered else { return Ok(()) };
        let Some(statement @ Statement::Change(Change { tag, .. })) = &named.prepared.statement else {
            unreachable!("only changes are gathered")
        };
        let (replies, interrupt) = (self.wire.take_held_back(), self.interrupt());
        let running = async { Ok(self.session.run_batch(statement, &batch, &interrupt).await) };
        let (counts, outcome) = self.wire.watch(running).await?;
        self.send_notices();
        for (run, count) in counts.iter().enumerate() {
            self.confirm();
            self.unconfirmed = Some(format!("{tag} {count}"));
            let following = &replies[places[run]..places.get(run + 1).copied().unwrap_or(replies.len())];
            if !following.is_empty() {
                self.confirm();
                self.wire.output.extend_from_slice(following);
            }
        }
        // The client takes all that followed the error for skipped.
        for (_, name) in parsed.iter().filter(|(runs, _)| *runs > counts.len()) {
            self.statements.remove(name);
        }
        outcome.map_err(|error| named.prepared.located(error))
    }
}
