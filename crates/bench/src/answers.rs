//! Every query of the workload beside the answer that DuckDB gave, and the drawing of them.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use berth_freight::{Generator, Query};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::rngs::SmallRng;
use serde::Deserialize;

/// Cells as PostgreSQL prints them.
pub type Rows = Vec<Vec<Option<String>>>;

/// Sums of floats depend on the order of their terms. Everything else must be exact.
const FLOAT_TOLERANCE: f64 = 1e-9;

#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Cell {
    Null,
    Float(f64),
    Exact(String),
}

#[derive(Deserialize)]
pub struct Variant {
    pub sql: String,
    rows: Vec<Vec<Cell>>,
}

/// What `bench/run answers` writes.
#[derive(Deserialize)]
struct File {
    scale: f64,
    seed: u64,
    queries: HashMap<String, Vec<Variant>>,
}

pub struct Dashboard {
    pub query: Query,
    pub variants: Vec<Variant>,
    popularity: WeightedIndex<f64>,
}

pub struct Answers {
    pub scale: f64,
    pub seed: u64,
    /// In the order of `berth_freight::queries`.
    pub dashboards: Vec<Dashboard>,
}

impl Answers {
    pub fn read(path: &Path) -> Result<Self> {
        let advice = || format!("cannot use {}: make it with `bench/run answers`", path.display());
        let mut file: File =
            serde_json::from_slice(&fs::read(path).with_context(advice)?).with_context(advice)?;
        let generator = Generator::new(file.scale, file.seed);
        let mut dashboards = Vec::new();
        for query in berth_freight::queries() {
            let variants = file.queries.remove(query.name).with_context(advice)?;
            ensure!(variants.iter().map(|variant| &variant.sql).eq(&query.variants(&generator)), advice());
            let popularity = WeightedIndex::new((1..=variants.len()).map(|rank| 1.0 / rank as f64))?;
            dashboards.push(Dashboard { query, variants, popularity });
        }
        Ok(Self { scale: file.scale, seed: file.seed, dashboards })
    }

    /// Draws dashboards' numbers by weight, among those that are wanted.
    pub fn mix(&self, wanted: impl Fn(&Query) -> bool) -> Result<WeightedIndex<u32>> {
        let weights =
            self.dashboards.iter().map(|each| if wanted(&each.query) { each.query.weight } else { 0 });
        WeightedIndex::new(weights).context("no query has such a name or class")
    }
}

impl Dashboard {
    pub fn draw(&self, rng: &mut SmallRng) -> &Variant {
        &self.variants[self.popularity.sample(rng)]
    }
}

impl Variant {
    /// The first difference from the expected answer, if there is one.
    pub fn difference(&self, rows: &Rows) -> Option<String> {
        let same = |(expected, got): &(&Vec<Cell>, &Vec<Option<String>>)| {
            expected.len() == got.len() && expected.iter().zip(*got).all(|(e, g)| e.matches(g.as_deref()))
        };
        let difference = match self.rows.iter().zip(rows).find(|pair| !same(pair)) {
            Some((expected, got)) => format!("expected {expected:?}, got {got:?}"),
            None if rows.len() != self.rows.len() => {
                format!("expected {} rows, got {}", self.rows.len(), rows.len())
            }
            None => return None,
        };
        Some(format!("{difference} from: {}", self.sql))
    }
}

impl Cell {
    fn matches(&self, got: Option<&str>) -> bool {
        match (self, got) {
            (Self::Null, None) => true,
            (Self::Exact(expected), Some(got)) => expected == got,
            (Self::Float(expected), Some(got)) => {
                got.parse::<f64>().is_ok_and(|got| (got - expected).abs() <= FLOAT_TOLERANCE * expected.abs())
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_float_may_differ_and_only_by_rounding() {
        let variant: Variant =
            serde_json::from_str(r#"{"sql": "", "rows": [["10.50", 0.3, null]]}"#).unwrap();
        let row = |cells: [Option<&str>; 3]| cells.map(|cell| cell.map(String::from)).to_vec();
        let right = row([Some("10.50"), Some("0.30000000000000004"), None]);
        assert_eq!(variant.difference(&vec![right.clone()]), None);
        for wrong in [
            vec![],
            vec![right.clone(), right.clone()],
            vec![right[..2].to_vec()],
            vec![row([Some("10.51"), Some("0.3"), None])],
            vec![row([Some("10.50"), Some("0.3000001"), None])],
            vec![row([Some("10.50"), Some("0.3"), Some("")])],
        ] {
            assert!(variant.difference(&wrong).is_some(), "{wrong:?}");
        }
    }
}
