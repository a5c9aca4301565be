//! Which segments get an index of their primary key: those that commits have searched in vain for as long as it takes
//! to build one. Keys that zones and fences find well, and rows that nothing looks for, never cost an index.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::run::Subject;
use crate::stored::Segment;

/// To write and sync a run, and to enter a row in it and merge that a few times.
const RUN_NS: u64 = 1_000_000;
const ROW_NS: u64 = 64;

/// Segments are named by their serials.
#[derive(Default)]
pub(crate) struct Demand(Mutex<FxHashMap<u64, Waste>>);

struct Waste {
    segment: Weak<Segment>,
    subject: Subject,
    ns_to_go: u64,
}

impl Demand {
    /// An index would have spared a search of `segment` so many nanoseconds.
    pub fn add(&self, subject: &Subject, segment: &Arc<Segment>, wasted_ns: u64) {
        let mut all = self.0.lock();
        let waste = all.entry(segment.serial).or_insert_with(|| Waste {
            segment: Arc::downgrade(segment),
            subject: subject.clone(),
            ns_to_go: RUN_NS + ROW_NS * segment.rows,
        });
        waste.ns_to_go = waste.ns_to_go.saturating_sub(wasted_ns);
    }

    /// If one of them then gets no index, its count begins again.
    pub(super) fn take_due(&self) -> FxHashMap<Subject, FxHashSet<u64>> {
        let (mut all, mut due) = (self.0.lock(), FxHashMap::<_, FxHashSet<_>>::default());
        all.retain(|_, waste| waste.segment.strong_count() > 0);
        for (serial, waste) in all.extract_if(|_, waste| waste.ns_to_go == 0) {
            due.entry(waste.subject).or_default().insert(serial);
        }
        due
    }
}
