//! What a coordinator lends to the protocol: its store, its network, and the meaning of the log.

use std::net::SocketAddr;
use std::time::Duration;

use berth_types::{Result, Version};

use crate::{Ballot, Chain, Checkpoint, Entry, Position, Reply, Request, Seat, Step, Term};

/// What the store held at one moment.
#[derive(Debug, Clone)]
pub struct Stored<C> {
    /// None until the cluster has keepers.
    pub term: Option<Term>,
    /// The tip if that is known to be chosen, and otherwise the version before it.
    pub chosen: C,
    pub tip: C,
}

/// The simulation leaves out one at a time, to show that it would notice.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    /// Nothing is published until a majority hold it.
    WaitForKeepers,
    /// Every read asks the keepers.
    CheckEachRead,
    /// A keeper that has started again does not count.
    DistrustRestarts,
    /// If too few count, a repair hears from all.
    AllAfterPowerCut,
    /// A repair asks again for its promises, since a keeper may forget one before the others have made theirs.
    ConfirmPromises,
    /// Only a store that is unbroken makes up for keepers that have started again.
    DistrustBrokenStore,
    /// Of two chains of one length, only one that can have had a majority is taken.
    WeighTies,
    /// Both lists take the step between them.
    JointLists,
    /// The store makes up for restarted keepers only if they cannot have forgotten a change of keepers.
    RecordChanges,
    /// A keeper at a new address is a new keeper, since the old one may still run.
    DistrustMoves,
    /// A silent keeper is not waited for if another has moved to its address.
    PassOverVacated,
    /// An empty worker there does not end that wait.
    VacateOnlyWithDisk,
    /// A worker that was replaced does not answer for its successor.
    PassOverPredecessors,
    /// A sole writer at a new home needs every keeper, since the old one may still run.
    TakeOverFromAll,
    /// It needs them themselves, and not their replacements.
    TakeOverFromNoReplacement,
    /// Even one that has the keeper's disk, which may be a copy.
    TakeOverFromNoCopy,
    /// A sole writer does not go by a keeper that it has begun to replace.
    DistrustUnseated,
    /// A sole writer that reaches no keeper answers nothing.
    AnswerOnlyIfFollowed,
    /// Only a store that is unbroken is read without the keepers.
    ReadOnlyUnbrokenStore,
    /// The watermark waits for the keeper that is furthest behind.
    HoldWatermark,
}

#[expect(async_fn_in_trait, reason = "a coordinator's futures are Send, and the simulation's need not be")]
pub trait Site {
    /// The catalog at one position.
    type Catalog: Clone;

    fn position(catalog: &Self::Catalog) -> Position;

    /// Sends at once, whether or not the future is polled. None if no reply comes.
    fn ask(
        &self,
        name: &str,
        address: SocketAddr,
        request: &Request,
    ) -> impl Future<Output = Option<Reply>> + use<Self>;

    /// Waits for any large request that is on its way there. False if there was none.
    async fn wait_for_copy(&self, _address: SocketAddr) -> bool {
        false
    }

    /// Every worker that is known, at each address where it may be.
    fn workers(&self) -> Vec<(String, SocketAddr)>;

    /// Whether that catalog has a worker of this name at this address.
    fn is_member(&self, catalog: &Self::Catalog, name: &str, address: SocketAddr) -> bool;

    /// Whether `has_answered` holds for enough of the cluster's workers to go on without keepers: most of them, at least.
    fn are_most(&self, has_answered: &dyn Fn(&str) -> bool) -> bool;

    /// Which of these should be the keepers, when there are none to go by.
    fn choose(&self, catalog: &Self::Catalog, present: Vec<Seat>) -> Vec<Seat>;

    async fn sleep(&self, time: Duration);

    /// None if the store has nothing of this cluster that can be read.
    async fn read(&self) -> Result<Option<Stored<Self::Catalog>>>;

    /// A cheaper read, which may give what the store held earlier.
    async fn glance(&self) -> Result<Option<Stored<Self::Catalog>>>;

    /// Whether the store cannot have gone back since the keepers last bore it out. It then has all that is published.
    fn is_store_unbroken(&self) -> bool;

    /// Whether no other coordinator can use this store. Another may run on a copy of it.
    fn is_store_exclusive(&self) -> bool;

    /// Whether its sole writer is proved to answer nothing more.
    fn has_ended(&self, ballot: Ballot) -> bool;

    /// A sole writer of 0.2.0 left no such proof. Then it must do that this keeper of its is known to have ended.
    fn has_lost_keeper(&self, _ballot: Ballot, _seat: &Seat) -> bool {
        false
    }

    /// Records in the store a ballot that is at least this one, and later than any recorded there.
    async fn claim(&self, ballot: Ballot) -> Result<Ballot>;

    /// Notes that this coordinator is about to send a term of this ballot, in which that keeper has no seat.
    fn note_unseated(&self, seat: &Seat, ballot: Ballot);

    /// Whether it has noted that of a later ballot.
    fn was_unseated_after(&self, seat: &Seat, ballot: Ballot) -> bool;

    /// The last ballot that the store has recorded.
    async fn claimed(&self) -> Result<Ballot>;

    /// Records in the store that this step changes the keepers. False if a later ballot has been claimed.
    async fn record_change(&self, step: Step) -> Result<bool>;

    /// The last that was recorded.
    async fn last_change(&self) -> Result<Option<Step>>;

    /// Gives the store its first term, unless it has one.
    async fn found(&self, term: &Term) -> Result<()>;

    /// Sets the store's term, and replaces its log if there is a `catalog`. False if its tip is no longer `tip`, or it
    /// has a later term.
    async fn write(
        &self,
        tip: Option<&Self::Catalog>,
        term: Option<&Term>,
        catalog: Option<&Self::Catalog>,
    ) -> Result<bool>;

    async fn checkpoint(&self, term: &Term, catalog: &Self::Catalog) -> Result<Checkpoint>;

    /// The entries from the one after `after` up to `catalog`, if they are at hand.
    fn entries(&self, term: &Term, after: Version, catalog: &Self::Catalog) -> Option<Vec<Entry>>;

    /// Fails if the chain is damaged, or was not kept under `term`.
    async fn restore(&self, term: &Term, chain: Chain) -> Result<Self::Catalog>;

    /// Goes on from `catalog` with versions that are later than any that was given up, of which `seen` is one.
    fn begin_era(&self, catalog: &Self::Catalog, seen: Version) -> Result<Self::Catalog>;

    fn follows(&self, _rule: Rule) -> bool {
        true
    }
}
