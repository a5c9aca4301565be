//! What the store holds about the keepers: the last ballot, the term, and the keys of what they keep.

use berth_keepers::{Ballot, Step, Term};
use berth_types::Result;
use serde::{Deserialize, Serialize};

use super::{Log, under_repair};
use crate::cipher::{Key, OuterKey};
use crate::format::{self, Stored, decode, encode};
use crate::store::{Read, Transaction, Write};

pub(super) const TERM: &str = "term";
const BALLOT: &str = "ballot";
const CHANGE: &str = "change";

#[derive(Serialize, Deserialize)]
pub(super) struct TermRecord {
    pub term: Term,
    key: Key,
    /// That of all checkpoints under this term. None if its repair did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    outer: Option<OuterKey>,
}

impl Stored for Ballot {}
impl Stored for Step {}

impl Stored for TermRecord {
    const FORMAT: u8 = format::NAMED;
}

impl Log {
    pub async fn claimed(&self) -> Result<Option<Ballot>> {
        self.read_if_any(BALLOT).await
    }

    /// Records this ballot or a later one, unless another claim comes first. An unfinished repair counts, unless it `may_outbid`.
    ///
    /// A restored store may have a claim from before the `published` term. That repair is over.
    pub async fn claim(&self, mut ballot: Ballot, published: Ballot, may_outbid: bool) -> Result<Ballot> {
        let last = self.claimed().await?;
        let finished = self.last_term.lock().0.max(published);
        if last.is_some_and(|last| last > finished && last.owner != ballot.owner && !may_outbid) {
            return Err(under_repair());
        }
        ballot.round = ballot.round.max(last.unwrap_or_default().round.saturating_add(1));
        let guards = vec![(BALLOT.into(), last.map(|last| encode(&last)))];
        let (writes, reads) = (vec![Write::Put(BALLOT.into(), encode(&ballot))], vec![Read::one(BALLOT)]);
        match self.store.transact(Transaction { requires: None, guards, writes, reads }).await?[0]
            == [encode(&ballot)]
        {
            true => Ok(ballot),
            false => Err(under_repair()),
        }
    }

    /// False if a later ballot has been claimed.
    pub async fn record_change(&self, step: Step) -> Result<bool> {
        let last = self.read_value(CHANGE).await?;
        let guards = vec![(BALLOT.into(), Some(encode(&step.0))), (CHANGE.into(), last)];
        let (writes, reads) = (vec![Write::Put(CHANGE.into(), encode(&step))], vec![Read::one(CHANGE)]);
        Ok(self.store.transact(Transaction { requires: None, guards, writes, reads }).await?[0]
            == [encode(&step)])
    }

    pub async fn last_change(&self) -> Result<Option<Step>> {
        self.read_if_any(CHANGE).await
    }

    pub async fn read_if_any<T: Stored>(&self, key: &str) -> Result<Option<T>> {
        self.read_value(key).await?.map(|value| decode(&value)).transpose()
    }

    /// Sets the term, unless there is one.
    pub async fn found(&self, term: &Term) -> Result<()> {
        let writes = vec![Write::Put(
            TERM.into(),
            encode(&TermRecord { term: term.clone(), key: Key::draw(), outer: None }),
        )];
        self.store
            .transact(Transaction {
                requires: None,
                guards: vec![(TERM.into(), None)],
                writes,
                reads: Vec::new(),
            })
            .await?;
        Ok(())
    }

    /// None unless the store's term was last found to have this ballot, and says.
    pub fn outer_key_of(&self, ballot: Ballot) -> Option<OuterKey> {
        let (own, outer) = *self.last_term.lock();
        outer.filter(|_| own == ballot)
    }

    pub(super) fn term_record(&self, term: &Term, outer: OuterKey) -> Result<Vec<u8>> {
        Ok(encode(&TermRecord { term: term.clone(), key: self.key()?, outer: Some(outer) }))
    }

    pub(super) fn note_keys(&self, record: &TermRecord) {
        self.key.store(Some(record.key.into()));
        *self.last_term.lock() = (record.term.ballot, record.outer);
    }
}

#[cfg(test)]
mod tests {
    use berth_types::Code;

    use super::*;
    use crate::store::Embedded;
    use crate::{Catalog, Change};

    #[tokio::test]
    async fn an_entry_that_a_glance_has_passed_over_is_not_forgotten() {
        let dir = tempfile::tempdir().unwrap();
        let log = Log::open(Box::new(Embedded::new(dir.path()))).await.unwrap();
        assert!(!log.has_unpublished_entry());
        let raise = Change::RaiseFeatureVersion(6);
        let proposal =
            log.propose(log.published(), &raise, log.cached().then(&raise).unwrap()).await.unwrap();
        // As another coordinator would, which then dies.
        log.store.transact(proposal.cas).await.unwrap();
        let found = log.glance().await.unwrap().unwrap();
        log.publish(&found.chosen);
        assert!(log.has_unpublished_entry());
        log.publish(&found.tip);
        assert!(!log.has_unpublished_entry());
    }

    #[tokio::test]
    async fn of_old_catalogs_with_keepers_only_one_that_is_halfway_up_is_refused() {
        for (version, has_keepers, opens) in [(5, false, true), (5, true, false), (6, true, true)] {
            let dir = tempfile::tempdir().unwrap();
            let log = Log::open(Box::new(Embedded::new(dir.path()))).await.unwrap();
            let raise = Change::RaiseFeatureVersion(version);
            let proposal =
                log.propose(log.published(), &raise, log.cached().then(&raise).unwrap()).await.unwrap();
            log.swap(&proposal).await.unwrap();
            if has_keepers {
                log.found(&Term::default()).await.unwrap();
            }
            let all = || Transaction::reading(vec![Read { keys: "a".into().."zz".into(), limit: 100 }]);
            let before = log.store.transact(all()).await.unwrap();
            drop(log);

            let opened = Catalog::embedded(dir.path(), None).await;
            assert_eq!(opened.is_ok(), opens, "{version}");
            if let Err(error) = opened {
                assert!(
                    error.code == Code::Unsupported && error.message.contains("FINISH UPGRADE"),
                    "{error}"
                );
                assert_eq!(
                    crate::store::Store::transact(&Embedded::new(dir.path()), all()).await.unwrap(),
                    before
                );
            }
        }
    }
}
