//! How far a draft has followed the table whose place it is to take. It has no I/O and no clock.
//!
//! Each *step* is a commit to the draft, which gives it the rows that the table has at one version, the step's *aim*.
//! The first step copies them, and the others add the difference from the aim before.
//!
//! Invariant: after the version `written_at`, the draft has exactly the table's rows at the aim that was `reached`. The
//! log refuses a step if the draft has been written since, so of all tries at one step at most one wins. It refuses the
//! switch if either table has. No lock and no timeout has any part in that.

use std::ops::Deref;
use std::sync::Arc;

use berth_catalog::{Edit, Snapshot};
use berth_types::{Code, Result, Table, Version};

/// `V` is a version, which keeps the table's heads on the workers.
pub(crate) struct Successor<V> {
    pub old: Arc<Table>,
    pub new: Arc<Table>,
    pub reached: Option<Arc<V>>,
    written_at: Version,
    /// The aim of a step, with the number of its tries that may have won or may yet.
    open: Option<(Arc<V>, u32)>,
}

impl<V: Deref<Target = Snapshot>> Successor<V> {
    /// The draft is there, and empty, at the version `drafted`.
    pub fn new(old: Arc<Table>, new: Arc<Table>, drafted: Version) -> Self {
        Successor { old, new, reached: None, written_at: drafted, open: None }
    }

    /// The aim of the next step. None if the draft has the rows of `now`, which is no older than any version before.
    pub fn aim(&mut self, now: &Arc<V>) -> Option<Arc<V>> {
        // Nobody else writes to a draft, so a try whose outcome was unknown has won.
        let has_won = now.check_unchanged(&[self.premise()]).is_err();
        if let Some((aim, _)) = self.open.take_if(|_| has_won) {
            (self.reached, self.written_at) = (Some(aim), now.version);
        }
        if let Some((aim, _)) = &self.open {
            return Some(aim.clone());
        }
        if self.old_is_unchanged().is_none_or(|edit| now.check_unchanged(&[edit]).is_err()) {
            return Some(now.clone());
        }
        self.reached = Some(now.clone());
        None
    }

    /// Before a try's commit, which must have the edit that this returns.
    pub fn begin_commit(&mut self, aim: &Arc<V>) -> Edit {
        let (open, tries) = self.open.get_or_insert((aim.clone(), 0));
        assert_eq!(open.version, aim.version, "all tries at a step have one aim");
        *tries += 1;
        self.premise()
    }

    /// After an error that may pass, the step can be tried again.
    pub fn end_commit(&mut self, outcome: Result<Version>) -> Result<()> {
        let (aim, tries) = self.open.take().expect("its commit has begun");
        match &outcome {
            Ok(version) => (self.reached, self.written_at) = (Some(aim), *version),
            Err(error) if error.code == Code::OutcomeUnknown => self.open = Some((aim, tries)),
            Err(_) => self.open = (tries > 1).then_some((aim, tries - 1)),
        }
        // If an earlier try has won meanwhile, this one has met its own keys.
        self.check_not_in_doubt().and(outcome.map(drop))
    }

    fn check_not_in_doubt(&self) -> Result<()> {
        match self.open {
            Some(_) => Err(Code::Unavailable.error("the catalog is out of reach; nothing was committed")),
            None => Ok(()),
        }
    }

    /// In place of a commit that would have no rows.
    pub fn skip_commit(&mut self, aim: &Arc<V>) -> Result<()> {
        self.check_not_in_doubt()?;
        self.reached = Some(aim.clone());
        Ok(())
    }

    /// Puts them all in their tables' places. The drops come first, so that a group's name is free for its successor.
    pub fn switch<'a>(all: impl Iterator<Item = &'a Self> + Clone) -> Vec<Edit>
    where
        V: 'a,
    {
        let drops = all.clone().flat_map(|it| {
            let unchanged = it.old_is_unchanged().expect("a table is copied before the switch");
            let replace = Edit::Replace { old: it.old.clone(), new: it.new.id };
            [unchanged, it.premise(), replace, Edit::Drop(it.old.id)]
        });
        drops.chain(all.map(|it| Edit::Publish(it.new.id))).collect()
    }

    fn premise(&self) -> Edit {
        Edit::Unchanged { table: self.new.id, since: self.written_at }
    }

    fn old_is_unchanged(&self) -> Option<Edit> {
        Some(Edit::Unchanged { table: self.old.id, since: self.reached.as_ref()?.version })
    }
}
