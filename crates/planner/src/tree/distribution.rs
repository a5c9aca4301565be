//! An operator's *distribution*: which runs of its fragment have which of its rows. Every rule about what may run
//! without an exchange is here.
//!
//! A join needs no exchange if [`Pairing::joined`] gives its output a distribution:
//!
//! | One side | The other | Right if |
//! |---|---|---|
//! | partitioned | partitioned | they are co-located: in the same [`Space`], by keys that the join equates |
//! | partitioned | replicated | the replicated side is not preserved, or every run would emit its rows |
//! | replicated | replicated | always |
//! | any | any | one run can see all the rows of both |
//!
//! Invariant: a distribution may say less than is true, which costs an exchange, but never more. For example, after
//! `a LEFT JOIN b ON a.k = b.k` rows are still partitioned by `a.k`. They are not by `b.k`, which is NULL for
//! unmatched rows in every partition, so grouping by `b.k` needs a shuffle.

use berth_types::{BucketSet, GroupId};
use datafusion::common::JoinType;

use crate::tree::{Col, Side, SortKey, intersect, unite};

#[derive(Debug, Clone, PartialEq)]
pub enum Distribution {
    /// Every run of the fragment has all the rows, and the same ones.
    Replicated,
    /// There must be exactly one run, which may have a bucket to read.
    Single(Option<Home>),
    /// Each row is in one partition, and a run has the rows of its own partitions.
    Partitions(Partitions),
    /// A union whose arms cannot share a fragment. Each has its own distribution, and none is `Replicated`.
    Arms(Vec<Distribution>),
}

/// One bucket, or none.
#[derive(Debug, Clone, PartialEq)]
pub struct Home {
    pub group: GroupId,
    pub buckets: BucketSet,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Partitions {
    pub space: Space,
    /// A row is in the partition that some values hash to. These say which columns still hold those values.
    pub key: Vec<KeyPart>,
    /// No other partition has a row.
    pub occupied: BucketSet,
    /// Those that are too much work for one core.
    pub large: BucketSet,
    /// They are a few rows that wait for another fragment, and the rest of a union should not wait with them.
    pub is_late: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Space {
    Buckets { group: GroupId, count: u32 },
    Hash,
}

#[derive(Debug, Clone, Default, PartialEq)]
pub struct KeyPart {
    pub exact: Vec<Col>,
    /// These hold the value or else NULL, having been on the null-extended side of a join. That is good
    /// enough for a join, where NULL matches nothing, but not for grouping.
    pub or_null: Vec<Col>,
}

/// Where an exchange takes rows.
#[derive(Debug, Clone, PartialEq)]
pub enum Route {
    Gather,
    Broadcast,
    Partitions {
        space: Space,
        by: Vec<Col>,
    },
    /// As [`berth_types::Output::Ranges`]. The exchange has a second input, which brings the sample.
    Ranges {
        order: Vec<SortKey>,
        number: Col,
    },
}

/// What decides which rows of a join must meet.
#[derive(Debug, Clone, Copy)]
pub struct Pairing<'a> {
    pub kind: JoinType,
    pub keys: &'a [(Col, Col)],
    pub nulls_match: bool,
}

pub const NONE: BucketSet = BucketSet::Only(Vec::new());

impl Route {
    pub fn is_partitioned(&self) -> bool {
        matches!(self, Route::Partitions { .. } | Route::Ranges { .. })
    }

    pub fn arrival(&self) -> Distribution {
        match self {
            Route::Gather => Distribution::Single(None),
            Route::Broadcast => Distribution::Replicated,
            // No column says by its hash which partition a row is in.
            Route::Ranges { number, .. } => {
                Route::Partitions { space: Space::Hash, by: vec![*number] }.arrival().within(&[])
            }
            Route::Partitions { space, by } => {
                let key = by.iter().map(|column| KeyPart { exact: vec![*column], or_null: vec![] }).collect();
                Distribution::Partitions(Partitions {
                    space: *space,
                    key,
                    occupied: BucketSet::All,
                    large: NONE,
                    is_late: false,
                })
            }
        }
    }
}

impl Distribution {
    /// The same rows as a `Single`, if one run can be made to see them all without moving any.
    pub fn as_single(&self) -> Option<Distribution> {
        self.home().map(Distribution::Single)
    }

    fn home(&self) -> Option<Option<Home>> {
        match self {
            Distribution::Replicated => Some(None),
            Distribution::Single(home) => Some(home.clone()),
            Distribution::Partitions(
                partitions @ Partitions { space: Space::Buckets { group, count }, .. },
            ) if !partitions.is_large() => {
                let buckets = match &partitions.occupied {
                    BucketSet::All if *count == 1 => vec![0],
                    BucketSet::Only(buckets) if buckets.len() <= 1 => buckets.clone(),
                    _ => return None,
                };
                Some(Some(Home { group: *group, buckets: BucketSet::Only(buckets) }))
            }
            Distribution::Partitions(_) | Distribution::Arms(_) => None,
        }
    }

    /// One run that sees all rows of both.
    fn single_with(&self, other: &Distribution) -> Option<Distribution> {
        match (self.home()?, other.home()?) {
            (Some(a), Some(b)) => {
                let buckets = unite(&a.buckets, &b.buckets);
                let fits = a.group == b.group && matches!(&buckets, BucketSet::Only(all) if all.len() <= 1);
                fits.then_some(Distribution::Single(Some(Home { group: a.group, buckets })))
            }
            (a, b) => Some(Distribution::Single(a.or(b))),
        }
    }

    /// Whether rows that agree on `columns`, NULLs included, are all in one partition.
    pub fn groups_by(&self, columns: &[Col]) -> bool {
        let Distribution::Partitions(partitions) = self else { return false };
        partitions.key.iter().all(|part| part.exact.iter().any(|column| columns.contains(column)))
    }

    /// Takes note that `copy` has the values of `column`.
    pub fn add_copy(&mut self, column: Col, copy: Col) {
        let Distribution::Partitions(partitions) = self else { return };
        for class in partitions.key.iter_mut().flat_map(|part| [&mut part.exact, &mut part.or_null]) {
            if class.contains(&column) {
                class.push(copy);
            }
        }
    }

    /// Forgets all other columns. A tree may be read twice, so elsewhere they may have other values.
    pub fn within(mut self, columns: &[Col]) -> Distribution {
        match &mut self {
            Distribution::Partitions(partitions) => {
                let classes = partitions.key.iter_mut().flat_map(|part| [&mut part.exact, &mut part.or_null]);
                classes.for_each(|class| class.retain(|column| columns.contains(column)));
            }
            Distribution::Arms(arms) => *arms = arms.drain(..).map(|arm| arm.within(columns)).collect(),
            Distribution::Replicated | Distribution::Single(_) => {}
        }
        self
    }

    /// Of a union of the two, if they can be arms in one fragment.
    pub fn united(&self, other: &Distribution) -> Option<Distribution> {
        match (self, other) {
            (Distribution::Replicated, Distribution::Replicated) => Some(Distribution::Replicated),
            (Distribution::Partitions(a), Distribution::Partitions(b)) if a.is_late != b.is_late => None,
            (Distribution::Partitions(a), Distribution::Partitions(b))
                if a.space == b.space && a.key.len() == b.key.len() =>
            {
                let part = |(a, b): (&KeyPart, &KeyPart)| {
                    let common = a.all().filter(|column| b.all().any(|other| other == *column));
                    let (exact, or_null) =
                        common.partition(|column| a.exact.contains(column) && b.exact.contains(column));
                    KeyPart { exact, or_null }
                };
                Some(Distribution::Partitions(Partitions {
                    space: a.space,
                    key: a.key.iter().zip(&b.key).map(part).collect(),
                    occupied: unite(&a.occupied, &b.occupied),
                    large: unite(&a.large, &b.large),
                    is_late: a.is_late,
                }))
            }
            _ => self.single_with(other),
        }
    }
}

impl Partitions {
    pub fn is_large(&self) -> bool {
        intersect(&self.large, &self.occupied) != NONE
    }

    /// The occupied partitions that are not among these.
    pub fn except(&self, partitions: &BucketSet) -> BucketSet {
        let mut rest = match &self.occupied {
            BucketSet::All => (0..self.count() as u32).collect(),
            BucketSet::Only(buckets) => buckets.clone(),
        };
        rest.retain(|partition| !partitions.contains(*partition));
        BucketSet::Only(rest)
    }

    pub fn count(&self) -> f64 {
        match (&self.occupied, self.space) {
            (BucketSet::Only(buckets), _) => buckets.len().max(1) as f64,
            (BucketSet::All, Space::Buckets { count, .. }) => f64::from(count),
            (BucketSet::All, Space::Hash) => f64::from(berth_types::HASH_PARTITIONS),
        }
    }
}

impl KeyPart {
    fn all(&self) -> impl Iterator<Item = Col> {
        self.exact.iter().chain(&self.or_null).copied()
    }

    fn places(&self, column: Col, nulls_match: bool) -> bool {
        self.exact.contains(&column) || !nulls_match && self.or_null.contains(&column)
    }
}

impl Pairing<'_> {
    /// The distribution of the join's output, if it is right to run it with its inputs where they are.
    pub fn joined(&self, sides: [&Distribution; 2]) -> Option<Distribution> {
        let [left, right] = Side::of(self.kind);
        let in_place = match sides {
            [Distribution::Replicated, Distribution::Replicated] => Some(Distribution::Replicated),
            [Distribution::Partitions(a), Distribution::Partitions(b)] if self.is_colocated(a, b) => {
                Some(self.merged([Some(a), Some(b)]))
            }
            [Distribution::Partitions(a), Distribution::Replicated] if !right.preserved => {
                Some(self.merged([Some(a), None]))
            }
            [Distribution::Replicated, Distribution::Partitions(b)] if !left.preserved => {
                Some(self.merged([None, Some(b)]))
            }
            [arms @ Distribution::Arms(_), Distribution::Replicated] if !right.preserved => {
                Some(arms.clone())
            }
            [Distribution::Replicated, arms @ Distribution::Arms(_)] if !left.preserved => Some(arms.clone()),
            _ => None,
        };
        in_place.or_else(|| sides[0].single_with(sides[1]))
    }

    /// The route that takes the other side's rows to their matches on side number `stays`.
    pub fn route_to(&self, stays: usize, partitions: &Partitions) -> Option<Route> {
        let partner = |part: &KeyPart| {
            let mut keys = self.keys.iter().map(|(left, right)| [*left, *right]);
            keys.find(|key| part.places(key[stays], self.nulls_match)).map(|key| key[1 - stays])
        };
        Some(Route::Partitions {
            space: partitions.space,
            by: partitions.key.iter().map(partner).collect::<Option<_>>()?,
        })
    }

    fn is_colocated(&self, left: &Partitions, right: &Partitions) -> bool {
        let linked = |(a, b): (&KeyPart, &KeyPart)| {
            self.keys.iter().any(|key| a.places(key.0, self.nulls_match) && b.places(key.1, self.nulls_match))
        };
        left.space == right.space
            && left.key.len() == right.key.len()
            && left.key.iter().zip(&right.key).all(linked)
    }

    /// `None` is a side that is replicated.
    fn merged(&self, inputs: [Option<&Partitions>; 2]) -> Distribution {
        let sides = Side::of(self.kind);
        let first = inputs[0].or(inputs[1]).expect("one side is partitioned");
        let part = |position: usize| {
            let mut parts = inputs.map(|partitions| {
                partitions.map(|partitions| partitions.key[position].clone()).unwrap_or_default()
            });
            for key in self.keys.iter().map(|(left, right)| [*left, *right]) {
                for (from, to) in [(0, 1), (1, 0)] {
                    // An unmatched row's key equals nothing on the other side.
                    if parts[from].places(key[from], self.nulls_match)
                        && !sides[to].keeps_unmatched
                        && !parts[to].exact.contains(&key[to])
                    {
                        parts[to].exact.push(key[to]);
                    }
                }
            }
            let mut merged = KeyPart::default();
            for (part, side) in parts.into_iter().zip(sides) {
                merged.or_null.extend(part.or_null);
                if side.null_extended { &mut merged.or_null } else { &mut merged.exact }.extend(part.exact);
            }
            merged
        };
        let [left, right] =
            inputs.map(|partitions| partitions.map_or(&BucketSet::All, |partitions| &partitions.occupied));
        let occupied = match sides.map(|side| side.keeps_unmatched) {
            [false, false] => intersect(left, right),
            [true, false] => left.clone(),
            [false, true] => right.clone(),
            [true, true] => unite(left, right),
        };
        let large = inputs.iter().flatten().fold(NONE, |large, partitions| unite(&large, &partitions.large));
        Distribution::Partitions(Partitions {
            space: first.space,
            key: (0..first.key.len()).map(part).collect(),
            occupied,
            large,
            is_late: false,
        })
    }
}
