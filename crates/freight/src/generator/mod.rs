//! Makes each table in parts that are independent of one another.

pub(crate) mod facts;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringArray};
use berth_workload::{Dice, Table};

use self::facts::Shipment;

pub(crate) const PORTS: i32 = 300;
pub(crate) const CARRIERS: i32 = 60;
pub(crate) const REGIONS: [&str; 6] = ["Atlantic", "Baltic", "Gulf", "Indian", "Mediterranean", "Pacific"];
const SEGMENTS: [&str; 6] = ["retail", "energy", "food", "auto", "chemicals", "machinery"];
const TRANSPORTS: [&str; 5] = ["sea", "sea", "rail", "road", "air"];

/// Customers or shipments in one part, which makes a batch of a few megabytes.
const PART_LENGTH: i64 = 50_000;

/// At a larger scale, the number of customers would not fit an `i32`.
const SCALE_MAX: f64 = 5_000.0;
const SCALES: &str = "the scale must be a number above 0, and at most 5000";

fn is_scale(scale: f64) -> bool {
    scale > 0.0 && scale <= SCALE_MAX
}

/// Reads a scale from a command line.
pub fn parse_scale(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|scale| is_scale(*scale)).ok_or(SCALES)
}

#[derive(Clone, Copy)]
pub struct Generator {
    pub(crate) dice: Dice,
    pub(crate) customers: i32,
    pub(crate) shipments: i64,
    managers: i32,
}

impl Generator {
    /// Scale 1 is about 51 million rows.
    pub fn new(scale: f64, seed: u64) -> Self {
        assert!(is_scale(scale), "{SCALES}");
        let scaled = |rows: f64| (rows * scale).ceil();
        Self {
            dice: Dice::new(seed),
            customers: scaled(400_000.0) as i32,
            shipments: scaled(10_000_000.0) as i64,
            managers: scaled(20_000.0) as i32,
        }
    }

    pub fn parts(&self, table: &Table) -> usize {
        (self.length(table) as usize).div_ceil(PART_LENGTH as usize)
    }

    /// Parts of the dated tables are in order of time, so a run of parts covers a run of days.
    pub fn part(&self, table: &Table, index: usize) -> RecordBatch {
        assert!(index < self.parts(table), "{} has no part {index}", table.name);
        let start = index as i64 * PART_LENGTH;
        let ids = start..self.length(table).min(start + PART_LENGTH);
        let shipments = || ids.clone().map(|id| Shipment::new(self, id)).collect::<Vec<_>>();
        let columns = match table.name {
            "ports" => names(PORTS, "Port", &REGIONS),
            "carriers" => names(CARRIERS, "Carrier", &TRANSPORTS),
            "customers" => self.customers(ids),
            "shipments" => facts::shipments(&shipments()),
            "charges" => facts::charges(&shipments()),
            "scans" => facts::scans(&shipments()),
            "claims" => facts::claims(&shipments()),
            other => unreachable!("{other} is not a freight table"),
        };
        RecordBatch::try_new(table.schema.clone(), columns).expect("the columns match the table")
    }

    fn length(&self, table: &Table) -> i64 {
        match table.name {
            "ports" => PORTS.into(),
            "carriers" => CARRIERS.into(),
            "customers" => self.customers.into(),
            _ => self.shipments,
        }
    }

    /// A manager looks after about 20 customers, which lie in as many buckets.
    pub(crate) fn manager_of(&self, customer: i64) -> i32 {
        self.dice.of(customer).pick("manager", self.managers)
    }

    fn customers(&self, ids: Range<i64>) -> Vec<ArrayRef> {
        let one_of = |label, choices: [&'static str; 6]| {
            let values = ids.clone().map(|id| choices[self.dice.of(id).pick(label, 6) as usize]);
            Arc::new(StringArray::from_iter_values(values))
        };
        vec![
            Arc::new(Int64Array::from_iter_values(ids.clone())),
            Arc::new(StringArray::from_iter_values(ids.clone().map(|id| format!("Customer {id}")))),
            one_of("segment", SEGMENTS),
            one_of("region", REGIONS),
            Arc::new(Int32Array::from_iter_values(ids.clone().map(|id| self.manager_of(id)))),
        ]
    }
}

/// A small table of an id, a name, and a kind that takes turns.
fn names(rows: i32, prefix: &str, kinds: &[&str]) -> Vec<ArrayRef> {
    vec![
        Arc::new(Int32Array::from_iter_values(0..rows)),
        Arc::new(StringArray::from_iter_values((0..rows).map(|id| format!("{prefix} {id}")))),
        Arc::new(StringArray::from_iter_values((0..rows as usize).map(|id| kinds[id % kinds.len()]))),
    ]
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
    use arrow::datatypes::Int64Type;

    use super::*;
    use crate::tables;

    fn whole(generator: Generator, table: &Table) -> Vec<RecordBatch> {
        (0..generator.parts(table)).map(|index| generator.part(table, index)).collect()
    }

    #[test]
    fn tables_have_their_proportions() {
        let expected = [300, 60, 8_000, 200_000, 400_000, 400_000, 10_000];
        for (table, expected) in tables().iter().zip(expected) {
            let rows: usize = whole(Generator::new(0.02, 1), table).iter().map(RecordBatch::num_rows).sum();
            assert!(rows.abs_diff(expected) * 25 < expected, "{} has {rows} rows", table.name);
        }
    }

    #[test]
    fn the_seed_alone_decides_the_rows() {
        let shipments = &tables()[3];
        let part = |seed| Generator::new(0.02, seed).part(shipments, 2);
        assert_eq!(part(1), part(1));
        assert_ne!(part(1), part(2));
    }

    #[test]
    fn one_customer_fills_fifty_buckets() {
        let part = Generator::new(1.0, 1).part(&tables()[3], 7);
        let giant = part.column(0).as_primitive::<Int64Type>().values().iter().filter(|&&id| id == 1).count();
        assert!((40..60).contains(&(giant * 8_192 / part.num_rows())), "{giant} rows");
    }
}
