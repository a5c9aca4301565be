//! `levenshtein`, which can be cancelled in the middle of a row.
//!
//! A row may take a second of a core, and a slow expression runs at a low priority. On a busy machine, that is minutes.

use arrow::array::{Int32Array, StringViewArray};
use datafusion::error::Result;

use crate::bounds::meter;

const CELLS_BETWEEN_CHECKS: usize = 1 << 18;

pub fn distances(from: &StringViewArray, to: &StringViewArray) -> Result<Int32Array> {
    let mut costs = Vec::new();
    let pairs = from.iter().zip(to).map(|(from, to)| from.zip(to));
    pairs.map(|pair| pair.map(|(from, to)| distance(from, to, &mut costs)).transpose()).collect()
}

fn distance(from: &str, to: &str, costs: &mut Vec<i32>) -> Result<i32> {
    costs.clear();
    costs.extend((1..).take(to.chars().count()));
    let (mut cost, mut cells) = (costs.len() as i32, 0);
    for (done, letter) in (0..).zip(from.chars()) {
        let mut diagonal = done;
        cost = done + 1;
        for (above, other) in costs.iter_mut().zip(to.chars()) {
            cost = (cost + 1).min((diagonal + i32::from(letter != other)).min(*above + 1));
            diagonal = std::mem::replace(above, cost);
        }
        cells += costs.len();
        if cells > CELLS_BETWEEN_CHECKS {
            cells = 0;
            meter::check()?;
        }
    }
    Ok(cost)
}
