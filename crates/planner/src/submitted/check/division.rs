//! How an operator's rows are divided among the runs of its fragment, either by partition or by skew split.

use datafusion::common::JoinType;

use crate::tree::distribution::Pairing;
use crate::tree::{Col, Distribution, Route, Space};

/// One distribution for each divided input, until a join's conditions show that their rows meet. With none, every run has
/// all the rows.
#[derive(Debug, Clone, Default)]
pub struct Division(Vec<Distribution>);

/// Two columns that are equal in every row.
#[derive(Debug, Clone, Copy)]
pub struct Equality {
    pub columns: (Col, Col),
    pub nulls_match: bool,
}

impl Division {
    /// By a hash of `key`. None stands for a value that no column has.
    pub fn by(key: &[Option<Col>]) -> Division {
        let unread = Col::numbered(u32::MAX as usize);
        let by = key.iter().map(|column| column.unwrap_or(unread)).collect();
        let read = Vec::from_iter(key.iter().flatten().copied());
        Division(vec![Route::Partitions { space: Space::Hash, by }.arrival().within(&read)])
    }

    pub fn is_whole(&self) -> bool {
        self.0.is_empty()
    }

    /// False if an inner join misses the pairs whose rows are in two runs.
    pub fn has_met(&self) -> bool {
        self.0.len() <= 1
    }

    /// Whether rows that agree on `columns` are in one run.
    pub fn groups_by(&self, columns: &[Col]) -> bool {
        self.0.iter().all(|input| input.groups_by(columns))
    }

    pub fn add_copy(&mut self, column: Col, copy: Col) {
        self.0.iter_mut().for_each(|input| input.add_copy(column, copy));
    }

    pub fn within(self, columns: &[Col]) -> Division {
        Division(self.0.into_iter().map(|input| input.within(columns)).collect())
    }

    /// For rows that an outer join may have added. A column is NULL in those, but a constant stays what it is.
    pub fn without_nulled(mut self, constants: &[Col]) -> Division {
        for input in &mut self.0 {
            if let Distribution::Partitions(partitions) = input {
                partitions.key.iter_mut().for_each(|part| part.or_null.retain(|it| !constants.contains(it)));
            }
        }
        self
    }

    /// Of the product of the two.
    pub fn times(self, other: Division) -> Division {
        Division([self.0, other.0].concat())
    }

    /// Of those of its rows that have these `equalities`.
    pub fn equated(mut self, equalities: &[Equality]) -> Division {
        while self.0.iter_mut().any(|input| equalities.iter().any(|equality| extend(input, equality))) {}
        let mut met: Vec<Distribution> = Vec::new();
        while let Some(input) = self.0.pop() {
            let Distribution::Partitions(partitions) = &input else { unreachable!("it is made of a hash") };
            let own = partitions.key.iter().flat_map(|part| &part.exact);
            let keys = Vec::from_iter(own.map(|column| (*column, *column)));
            let pairing = Pairing { kind: JoinType::Inner, keys: &keys, nulls_match: true };
            match met.iter().enumerate().find_map(|(at, other)| Some((at, pairing.joined([&input, other])?)))
            {
                Some((at, both)) => {
                    met.swap_remove(at);
                    self.0.push(both);
                }
                None => met.push(input),
            }
        }
        Division(met)
    }

    /// None if some rows would not see all that they may match. Both must have met.
    pub fn joined(&self, other: &Division, pairing: Pairing) -> Option<Division> {
        let sides = [self, other].map(|side| side.0.first().unwrap_or(&Distribution::Replicated));
        pairing.joined(sides).map(Division::of)
    }

    /// None if only one is whole. Both must have met.
    pub fn united(&self, other: &Division) -> Option<Division> {
        match (self.0.first(), other.0.first()) {
            (None, None) => Some(Division::default()),
            (Some(own), Some(other)) => Some(own.united(other).map_or(Division::by(&[None]), Division::of)),
            _ => None,
        }
    }

    fn of(distribution: Distribution) -> Division {
        Division(Vec::from_iter(Some(distribution).filter(|it| *it != Distribution::Replicated)))
    }
}

/// Whether the equality shows one more column to hold a part of the key.
fn extend(input: &mut Distribution, equality: &Equality) -> bool {
    let Distribution::Partitions(partitions) = input else { return false };
    let (one, other) = equality.columns;
    for part in &mut partitions.key {
        for (known, equal) in [(one, other), (other, one)] {
            let holds = part.exact.contains(&known) || !equality.nulls_match && part.or_null.contains(&known);
            if holds && !part.exact.contains(&equal) {
                part.exact.push(equal);
                return true;
            }
        }
    }
    false
}
