//! Tells apart the histories of two copies of an embedded catalog, which give the same versions to different changes.
//!
//! Each opening of the file begins an *epoch*, with a random id. Copies agree on a version only if one epoch made it in
//! both.
//!
//! ```text
//! version     8  9  10 │ 11  12  13
//! the file    a  a  a  │ b   b   b      a worker that saw 12 here remembers (12, b)
//! a copy      a  a  a  │ c   c   c      and knows that this 13 does not follow it
//! ```

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Version};

const KEPT_MAX: usize = 4096;
/// For a worker that is in touch. One that has been away is judged by the coordinator, which has them all.
const RECENT_MAX: usize = 8;

/// Each with the version after which it began, oldest first. A catalog in etcd has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epochs(Vec<(Version, Incarnation)>);

/// A version, with the epoch that made it if that is known.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Mark {
    pub version: Version,
    pub epoch: Option<Incarnation>,
}

impl Epochs {
    pub fn begin(&mut self, after: Version, epoch: Incarnation) {
        self.0.retain(|(began, _)| *began < after);
        self.0.push((after, epoch));
        self.0.drain(..self.0.len().saturating_sub(KEPT_MAX));
    }

    pub fn recent(&self) -> Epochs {
        Epochs(self.0[self.0.len().saturating_sub(RECENT_MAX)..].to_vec())
    }

    pub fn mark(&self, version: Version) -> Mark {
        Mark { version, epoch: self.0.iter().rfind(|(after, _)| *after < version).map(|(_, epoch)| *epoch) }
    }

    /// Whether `mark` is known to be of another history.
    pub fn exclude(&self, mark: Mark) -> bool {
        mark.epoch.zip(self.mark(mark.version).epoch).is_some_and(|(theirs, ours)| theirs != ours)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_share_only_what_came_before_they_parted() {
        let mut original = Epochs::default();
        original.begin(Version(5), Incarnation(1));
        let mut copy = original.clone();
        copy.begin(Version(10), Incarnation(2));
        for version in (0..20).map(Version) {
            assert_eq!(copy.exclude(original.mark(version)), version > Version(10));
            assert_eq!(original.exclude(copy.mark(version)), version > Version(10));
            assert!(!copy.exclude(Mark { version, epoch: None }));
        }
    }
}
