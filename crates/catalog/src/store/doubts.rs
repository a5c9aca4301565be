//! How etcd's members tell coordinators that the log may have gone back, though nobody has overridden them.
//!
//! Members that catch up lose nothing to one bad disk. But one that finds a bad disk cannot know that it is the only one,
//! so it raises a *doubt*: it leaps to a later term, as for an [override](super::overrides) but less far. Whoever catches up
//! from it takes that term too. Coordinators serve nothing in such a term until one of them has put on record that the
//! workers know no later version.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use super::overrides::TERMS_PER_OVERRIDE;

pub(crate) const DOUBT: &str = "doubt";
/// Elections that use these up only raise a doubt without need.
const TERMS_PER_DOUBT: u64 = 1 << 18;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Doubt(u64);

impl Doubt {
    /// The first term of a new one.
    pub fn term_after(term: u64) -> u64 {
        (term / TERMS_PER_DOUBT + 1) * TERMS_PER_DOUBT
    }

    pub(crate) fn record(self) -> Vec<u8> {
        self.0.to_le_bytes().into()
    }
}

/// What etcd's replies have shown, in whatever order they came.
#[derive(Default)]
pub(crate) struct Doubts {
    raised: AtomicU64,
    cleared: AtomicU64,
}

impl Doubts {
    /// `recorded` is what a read of [`DOUBT`] found.
    pub fn note(&self, term: u64, recorded: &[Vec<u8>]) {
        let doubt = Doubt(term / TERMS_PER_DOUBT);
        let is_raised = term % TERMS_PER_OVERRIDE >= TERMS_PER_DOUBT && !recorded.contains(&doubt.record());
        if is_raised { &self.raised } else { &self.cleared }.fetch_max(doubt.0, SeqCst);
    }

    pub fn open(&self) -> Option<Doubt> {
        let raised = self.raised.load(SeqCst);
        (raised > self.cleared.load(SeqCst)).then_some(Doubt(raised))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Override;

    #[test]
    fn a_doubt_is_open_until_its_own_record_or_an_override() {
        let doubts = Doubts::default();
        let after = |term, recorded: Option<Doubt>| {
            doubts.note(term, &Vec::from_iter(recorded.map(Doubt::record)));
            doubts.open()
        };
        assert_eq!(after(7, None), None);
        let term = Doubt::term_after(7) + 1;
        let first = after(term, None);
        assert!(first.is_some());
        assert_eq!(after(7, None), first, "a late reply clears nothing");
        assert_eq!(after(term, first), None);
        assert_eq!(after(term, None), None, "nor does one raise it again");
        assert!(after(Doubt::term_after(term), first).is_some());
        let overridden = Override::term_after(term) + 1;
        assert_eq!(after(overridden, first), None);
        assert!(after(Doubt::term_after(overridden), first).is_some());
    }
}
