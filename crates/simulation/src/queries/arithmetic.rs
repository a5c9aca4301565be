//! Fragments as arithmetic in which any lost, repeated or misrouted row changes the answer.
//!
//! A partitioned fragment is a join: each row of a driving input is multiplied by a hash of the other inputs'
//! rows in its partition, and by a hash of the broadcast ones. The products are added up, so any exact cover gives
//! the same sum. An attempt spreads its sum over rows at random, so no two attempts can be mixed,
//! unless its fragment is repeatable.

use std::collections::BTreeMap;
use std::num::Wrapping;

use berth_types::hash::mix;
use berth_types::{FragmentId, Input, Partition, Partitioning};
use rand::prelude::*;

use super::{Query, Role};
use crate::rows::{Number, Row, sum};

/// One run of a fragment.
pub fn run(query: &Query, id: FragmentId, inputs: &[Vec<Row>], random: &mut StdRng) -> Vec<Row> {
    let with = |role| {
        query.roles[id.index()].iter().zip(inputs).filter(move |(r, _)| **r == role).map(|(_, rows)| rows)
    };
    let whole = with(Role::Whole).fold(u64::from(id.0), |hash, rows| mix(hash ^ sum(rows).0));
    if query.graph.fragment(id).partitioning == Partitioning::Single {
        return spread(query, id, Wrapping(whole), random);
    }
    let mut matched: BTreeMap<Partition, Number> = BTreeMap::new();
    for row in with(Role::Matched).flatten() {
        *matched.entry(row.partition).or_default() += row.value;
    }
    let joined = |row: &Row| {
        let partner = matched.get(&row.partition).copied().unwrap_or_default();
        (row.value * Wrapping(mix(partner.0) | 1) + row.noise) * Wrapping(whole | 1)
    };
    match with(Role::Driving).flatten().map(joined).reduce(|a, b| a + b) {
        Some(total) => spread(query, id, total, random),
        None => Vec::new(),
    }
}

fn spread(query: &Query, id: FragmentId, total: Number, random: &mut StdRng) -> Vec<Row> {
    let fragment = query.graph.fragment(id);
    let partitions = fragment.program.output.partitions().unwrap_or(1);
    let mut rows = Vec::new();
    let mut pair = |[first, second]: [Partition; 2], value: Number, random: &mut StdRng| {
        let (part, noise): (Number, Number) = (random.random(), random.random());
        let (part, noise) = if first == second { (part, Wrapping(0)) } else { (Wrapping(0), noise) };
        rows.push(Row { partition: first, key: random.random(), value: part, noise });
        rows.push(Row { partition: second, key: random.random(), value: value - part, noise: -noise });
    };
    for target in 0..3 {
        // Every fragment has the same targets, so that rows meet there and those partitions are heavy.
        pair([target % partitions; 2], total * Wrapping(1 << target), random);
    }
    for _ in 0..random.random_range(0..5) {
        let ends = [random.random_range(0..partitions), random.random_range(0..partitions)];
        if !fragment.is_repeatable && ends.iter().all(|partition| query.unpruned.contains(*partition)) {
            pair(ends, Wrapping(0), random);
        }
    }
    rows
}

/// The answer of one node that runs every fragment once.
pub fn reference(query: &Query, tables: &[Vec<Vec<Row>>], random: &mut StdRng) -> u64 {
    let mut outputs: Vec<Vec<Row>> = Vec::new();
    for (id, fragment) in (0..).map(FragmentId).zip(&query.graph.fragments) {
        let read = |input: &Input| {
            let mut rows = match input {
                Input::Files(_) => unreachable!("no simulated query reads files"),
                Input::Scan(scan) => tables[scan.table.0 as usize].concat(),
                Input::Exchange { from, .. } => outputs[from.index()].clone(),
            };
            if let (Partitioning::Buckets { buckets, .. }, true) =
                (&fragment.partitioning, input.is_partitioned())
            {
                rows.retain(|row| buckets.contains(row.partition));
            }
            rows
        };
        let inputs: Vec<_> = fragment.program.inputs.iter().map(read).collect();
        outputs.push(run(query, id, &inputs, random));
    }
    sum(outputs.last().expect("a result")).0
}
