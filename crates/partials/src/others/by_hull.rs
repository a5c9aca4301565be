//! Finds the rows whose keys lie in each of a few hulls, which may overlap, without sorting the keys.

use arrow::array::ArrayRef;
use berth_storage::Span;

use crate::rows;

pub struct ByHull {
    /// Where a hull begins or has ended, ascending. They cut the keys into stretches, the first of which is below them all.
    edges: Vec<i128>,
    /// Those whose key is not NULL, by stretch, and where among them each stretch ends.
    rows: Vec<u32>,
    ends: Vec<usize>,
}

impl ByHull {
    /// A batch with no rows may have no column of `keys`.
    pub fn new(keys: Option<&ArrayRef>, hulls: &[Span]) -> ByHull {
        let mut edges = Vec::from_iter(hulls.iter().flat_map(edges_of));
        edges.sort_unstable();
        edges.dedup();
        let (nulls, mut last) = (keys.and_then(|keys| keys.nulls()), (0, 0..0));
        let stretch = |(row, key): (u32, i64)| {
            // Neighbours are mostly of one stretch.
            if !last.1.contains(&i128::from(key)) {
                let at = edges.partition_point(|edge| *edge <= key.into());
                let start = at.checked_sub(1).map_or(i128::MIN, |before| edges[before]);
                last = (at, start..edges.get(at).copied().unwrap_or(i128::MAX));
            }
            nulls.is_none_or(|it| it.is_valid(row as usize)).then_some((row, last.0 as u32))
        };
        let all = (0..).zip(keys.map(|keys| rows::integers(keys)).unwrap_or_default());
        let (placed, mut ends) = (Vec::from_iter(all.filter_map(stretch)), vec![0; edges.len() + 2]);
        placed.iter().for_each(|(_, at)| ends[*at as usize + 1] += 1);
        (1..ends.len()).for_each(|at| ends[at] += ends[at - 1]);
        let mut rows = vec![0; placed.len()];
        for (row, at) in placed {
            rows[ends[at as usize]] = row;
            ends[at as usize] += 1;
        }
        ByHull { edges, rows, ends }
    }

    /// `hull` is one of those that it was made for.
    pub fn rows(&self, hull: &Span) -> &[u32] {
        let before = |edge| self.ends[self.edges.binary_search(&edge).expect("it knows the hull")];
        let [start, end] = edges_of(hull).map(before);
        &self.rows[start..end.max(start)]
    }
}

fn edges_of(hull: &Span) -> [i128; 2] {
    [hull.least, hull.greatest.saturating_add(1)]
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use berth_types::hash::mix;

    use super::*;

    #[test]
    fn a_hull_has_just_the_rows_with_its_keys() {
        let mut draws = (0..).map(mix);
        let mut key = || {
            [i64::MIN, i64::MAX, 0, 0, 0][draws.next().unwrap() as usize % 5]
                ^ (draws.next().unwrap() % 9) as i64
        };
        for round in 0..300 {
            let keys =
                Vec::from_iter((0..round % 70).map(|row| Some(key()).filter(|_| (row + round) % 7 > 0)));
            let drawn = (0..round % 6).map(|_| Span { least: key().into(), greatest: key().into() });
            let hulls = Vec::from_iter(drawn.chain([Span::ALL, Span::NONE].into_iter().take(round % 3)));
            let by_hull = ByHull::new(Some(&(Arc::new(Int64Array::from(keys.clone())) as ArrayRef)), &hulls);
            for hull in &hulls {
                let has = |row: &u32| {
                    keys[*row as usize].is_some_and(|key| (hull.least..=hull.greatest).contains(&key.into()))
                };
                let mut found = by_hull.rows(hull).to_vec();
                found.sort_unstable();
                assert_eq!(found, Vec::from_iter((0..keys.len() as u32).filter(has)));
            }
        }
    }
}
