//! The dashboards of `queries.sql`. Each orders its rows fully, so answers can be compared row by row.

use crate::generator::Generator;
use crate::parameters;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// One customer or one manager's customers: a few buckets.
    Account,
    /// The whole network over some weeks: every bucket.
    Network,
    /// An analyst's heavy question.
    Adhoc,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Account, Self::Network, Self::Adhoc];

    pub fn name(self) -> &'static str {
        match self {
            Self::Account => "account",
            Self::Network => "network",
            Self::Adhoc => "adhoc",
        }
    }
}

#[derive(Clone, Debug)]
pub struct Query {
    pub name: &'static str,
    pub class: Class,
    /// How many of every 100 queries.
    pub weight: u32,
    parameters: &'static str,
    template: &'static str,
}

impl Query {
    /// Its text with each set of parameters, the most popular first.
    pub fn variants(&self, generator: &Generator) -> Vec<String> {
        let fill = |sql: String, (name, value): (&str, String)| sql.replace(&format!("{{{name}}}"), &value);
        let rows = parameters::rows(self.parameters, generator);
        rows.into_iter().map(|row| row.into_iter().fold(self.template.to_owned(), fill)).collect()
    }

    fn parse(block: &'static str) -> Option<Self> {
        let header = |key: &str| {
            block.lines().find_map(|line| line.strip_prefix("-- ")?.strip_prefix(key)?.strip_prefix(": "))
        };
        Some(Self {
            name: header("name")?,
            class: Class::ALL.into_iter().find(|class| Some(class.name()) == header("class"))?,
            weight: header("weight")?.parse().ok()?,
            parameters: header("parameters")?,
            template: &block[block.find("\nSELECT")? + 1..],
        })
    }
}

pub fn queries() -> Vec<Query> {
    let blocks = include_str!("../queries.sql").split_terminator(";\n");
    blocks.map(|block| Query::parse(block).expect("every query has all its headers")).collect()
}

/// Each query's name, and its text with the most popular parameters.
pub fn sample_dashboards(generator: &Generator) -> Vec<(&'static str, String)> {
    queries().iter().map(|query| (query.name, query.variants(generator).swap_remove(0))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_are_percentages_and_every_placeholder_is_filled() {
        assert_eq!(queries().iter().map(|query| query.weight).sum::<u32>(), 100);
        let dashboards = sample_dashboards(&Generator::new(0.001, 1));
        assert_eq!(dashboards.len(), 12);
        assert!(dashboards.iter().all(|(_, sql)| !sql.contains('{')));
        assert!(dashboards[0].1.contains("customer_id = 1 AND booked_on BETWEEN DATE '202"));
        assert!(dashboards[3].1.contains("DATE '2026-12-02' AND DATE '2026-12-31'"));
    }
}
