//! Which [claims](crate::claims) are likely to hold, and those that a plan has come to rest on.

use std::cmp::Reverse;

use berth_types::ColumnType;

use super::Scan;
use crate::claims::{Assumed, Claim, KeyUse, Scope};
use crate::options::Options;

/// A count of distinct values is off by 5% on average.
const DISTINCT_OVER_ROWS_MIN: f64 = 0.8;
/// A query that saves less is seldom worth a proof, and would then be planned twice.
const SAVED_NS_MIN: f64 = 6e6;

pub struct Assumptions {
    keys: KeyUse,
    doubted: Vec<Claim>,
    /// A plan must not tell of rows that a policy or a view hides.
    hides_rows: bool,
    pub made: Vec<Assumed>,
}

impl Assumptions {
    pub fn new(options: &Options) -> Assumptions {
        let keys = if options.for_export { KeyUse::Never } else { options.keys };
        Assumptions {
            keys,
            doubted: options.doubted.clone(),
            hides_rows: options.rules.hides_rows(),
            made: Vec::new(),
        }
    }

    /// A claim by which no two of the scan's rows agree in the columns at these positions.
    ///
    /// Amounts and times are often nearly unique too. So it takes a part of the primary key, or a name beside that key.
    pub fn of_uniqueness(&self, scan: &Scan, known: &[usize]) -> Option<Claim> {
        self.unless_doubted(self.likeliest_key(scan, known)?, scan)
    }

    fn likeliest_key(&self, scan: &Scan, known: &[usize]) -> Option<Claim> {
        let table = &scan.state.table;
        let is_made = |at: usize| self.made.iter().any(|it| it.claim == Claim::unique(table, vec![at]));
        let is_name = |at: usize| table.primary_key.len() == 1 && table.columns[at].kind == ColumnType::Text;
        let is_id = |at: usize| {
            table.primary_key.contains(&at) && table.partitioning.is_none_or(|it| it.column != at)
        };
        let alone = known.iter().filter(|at| is_id(**at) || is_name(**at) || is_made(**at));
        // The partition column may be in the key only because it has to.
        let mut timeless = table.primary_key.clone();
        timeless.retain(|at| table.partitioning.is_none_or(|it| it.column != *at));
        timeless.sort_by_key(|at| Reverse(distinct(scan, *at)));
        let timeless =
            Some(timeless).filter(|key| !key.is_empty() && key.iter().all(|at| known.contains(at)));
        alone.map(|at| vec![*at]).chain(timeless).find_map(|columns| if_varied(scan, columns))
    }

    /// The same for a column that the query itself takes for a key.
    pub fn of_key(&self, scan: &Scan, id: usize) -> Option<Claim> {
        self.unless_doubted(if_varied(scan, vec![id])?, scan)
    }

    /// A claim by which the rows with one value at this position are in one bucket. It is likely of a part of the key.
    pub fn of_locality(&self, scan: &Scan, id: usize) -> Option<Claim> {
        let table = &scan.state.table;
        let local = Claim { table: table.id, columns: vec![id], scope: Scope::Bucket };
        // One proof then serves both.
        let unique = self.likeliest_key(scan, &[id]);
        self.unless_doubted(unique.or(Some(local).filter(|_| table.primary_key.contains(&id)))?, scan)
    }

    /// No weaker claim takes the place of a doubted one. Most are doubted for the cost of a proof, which that would have too.
    fn unless_doubted(&self, claim: Claim, scan: &Scan) -> Option<Claim> {
        let table = &scan.state.table;
        let is_hashed = |at: &usize| {
            let column = &table.columns[*at];
            column.kind.arrow().is_integer() || column.kind == ColumnType::Text && column.textual.is_none()
        };
        (self.keys != KeyUse::Never
            && !self.hides_rows
            && !self.doubted.contains(&claim)
            && scan.view.is_none()
            && !table.is_temporary()
            && !table.is_system()
            && claim.read(table).iter().all(is_hashed))
        .then_some(claim)
    }

    /// Whether a rewrite that saves so much is worth its `claims`. If so, the plan rests on them from now on.
    pub fn accept(&mut self, claims: Vec<Claim>, saved_ns: f64) -> bool {
        let is_made = |claim: &Claim| self.made.iter().any(|made| made.claim == *claim);
        if !claims.iter().all(is_made) && saved_ns < SAVED_NS_MIN && self.keys != KeyUse::Always {
            return false;
        }
        let saved_us = (saved_ns / 1e3) as u64 / claims.len().max(1) as u64;
        for claim in claims {
            match self.made.iter_mut().find(|made| made.claim == claim) {
                Some(made) => made.saved_us = made.saved_us.saturating_add(saved_us),
                None => self.made.push(Assumed { claim, saved_us }),
            }
        }
        true
    }
}

/// That they are unique, if they have about enough values for it.
fn if_varied(scan: &Scan, columns: Vec<usize>) -> Option<Claim> {
    let combinations: f64 = columns.iter().map(|at| distinct(scan, *at) as f64).product();
    (combinations >= DISTINCT_OVER_ROWS_MIN * scan.state.rows as f64)
        .then(|| Claim::unique(&scan.state.table, columns))
}

fn distinct(scan: &Scan, position: usize) -> u64 {
    scan.state.columns.get(position).map_or(0, |statistics| statistics.distinct)
}
