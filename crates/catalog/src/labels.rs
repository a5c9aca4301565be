//! The labels of recent commits, which let a client repeat a load whose outcome it never learnt.

use std::collections::VecDeque;
use std::sync::Arc;

use berth_types::Version;
use berth_types::hash::mix;
use serde::{Deserialize, Serialize};

/// How many the catalog remembers, in about 25 bytes each.
pub const LABELS_MAX: usize = 10_000;

/// 128 bits of a client's name for a commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label(u64, u64);

/// Oldest first.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Labels(Arc<VecDeque<(Label, Version)>>);

impl Label {
    pub fn new(name: &str) -> Label {
        let digest = |seed| name.bytes().fold(mix(seed), |digest, byte| mix(digest ^ u64::from(byte)));
        Label(digest(1 << 8), digest(2 << 8))
    }
}

impl Labels {
    pub fn find(&self, label: Label) -> Option<Version> {
        self.0.iter().rfind(|(known, _)| *known == label).map(|(_, version)| *version)
    }

    pub fn push(&mut self, label: Label, version: Version) {
        let labels = Arc::make_mut(&mut self.0);
        if labels.len() == LABELS_MAX {
            labels.pop_front();
        }
        labels.push_back((label, version));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_labels_are_remembered() {
        let (mut labels, label) = (Labels::default(), |number: usize| Label::new(&format!("load {number}")));
        (0..=LABELS_MAX).for_each(|number| labels.push(label(number), Version(number as u64)));
        assert_eq!([0, 1].map(|number| labels.find(label(number))), [None, Some(Version(1))]);
    }
}
