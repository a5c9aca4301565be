//! The freight workload as traffic: every query beside the answer that DuckDB gave, which no commit changes.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use berth_freight::trickle::{BATCH_ROWS, census_sql, commit_sql};
use berth_freight::{Generator, Query};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::rngs::SmallRng;
use serde::Deserialize;

use crate::client::Write;
use crate::record::{Answer, Listed, Recorder, Rows};
use crate::workload::{Workload, popularity};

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
struct Variant {
    sql: String,
    rows: Vec<Vec<Cell>>,
}

/// What `bench/run answers` writes.
#[derive(Deserialize)]
struct File {
    scale: f64,
    seed: u64,
    queries: HashMap<String, Vec<Variant>>,
}

struct Dashboard {
    query: Query,
    variants: Vec<Variant>,
    popularity: WeightedIndex<f64>,
}

pub struct Freight {
    pub scale: f64,
    pub seed: u64,
    /// In the order of `berth_freight::queries`.
    dashboards: Vec<Dashboard>,
}

impl Freight {
    pub fn read(path: &Path) -> Result<Self> {
        let advice = || format!("cannot use {}: make it with `bench/run answers`", path.display());
        let mut file: File =
            serde_json::from_slice(&fs::read(path).with_context(advice)?).with_context(advice)?;
        let generator = Generator::new(file.scale, file.seed);
        let mut dashboards = Vec::new();
        for query in berth_freight::queries() {
            let variants = file.queries.remove(query.name).with_context(advice)?;
            ensure!(variants.iter().map(|variant| &variant.sql).eq(&query.variants(&generator)), advice());
            let popularity = popularity(variants.len())?;
            dashboards.push(Dashboard { query, variants, popularity });
        }
        Ok(Self { scale: file.scale, seed: file.seed, dashboards })
    }

    /// A small scale has few variants of some queries.
    fn variant(&self, query: usize, variant: u64) -> &Variant {
        let variants = &self.dashboards[query].variants;
        &variants[variant as usize % variants.len()]
    }
}

impl Workload for Freight {
    fn queries(&self) -> Vec<Listed> {
        let list =
            |Dashboard { query, .. }: &Dashboard| Listed::new(query.name, query.class.name(), query.weight);
        self.dashboards.iter().map(list).collect()
    }

    fn draw(&self, query: usize, rng: &mut SmallRng, _batch: i64) -> u64 {
        self.dashboards[query].popularity.sample(rng) as u64
    }

    fn sql(&self, query: usize, variant: u64) -> String {
        self.variant(query, variant).sql.clone()
    }

    fn check(&self, answer: Answer, recorder: &Recorder) {
        if let Some(difference) = self.variant(answer.query, answer.variant).difference(&answer.rows) {
            recorder.wrong(&difference);
        }
    }

    fn commit(&self, batch: i64) -> Write {
        Write::Sql(commit_sql(&Generator::new(self.scale, self.seed), batch))
    }

    fn census_sql(&self, first: i64) -> String {
        census_sql(first)
    }

    fn batch_rows(&self) -> Vec<i64> {
        vec![BATCH_ROWS; 2]
    }
}

impl Variant {
    /// The first difference from the expected answer, if there is one.
    fn difference(&self, rows: &Rows) -> Option<String> {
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
