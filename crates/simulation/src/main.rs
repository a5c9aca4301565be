//! Runs many seeds, or replays one.

use std::process::ExitCode;

use berth_simulation::{Bug, Counts, Setup, Stress, run};
use clap::Parser;
use rayon::prelude::*;

/// Simulates one cluster for each seed, and checks Berth's promises in it.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Runs this seed alone, and prints every event.
    #[arg(long, conflicts_with_all = ["seeds", "first"])]
    replay: Option<u64>,
    #[arg(long)]
    plant: Option<Bug>,
    #[arg(long)]
    stress: Option<Stress>,
}

fn main() -> ExitCode {
    let Arguments { seeds, first, replay, plant, stress } = Arguments::parse();
    let seeds = replay.map_or(first..first + seeds, |seed| seed..seed + 1);
    let simulate = |seed| (seed, run(Setup { seed, stress, bug: plant, trace: replay.is_some() }));
    let (mut total, mut failed) = (Counts::default(), 0);
    for (seed, outcome) in seeds.clone().into_par_iter().map(simulate).collect::<Vec<_>>() {
        match outcome {
            Ok(counts) => total.add(counts),
            Err(violation) => {
                println!("seed {seed}: {violation:?}");
                failed += 1;
            }
        }
    }
    println!("{total}{failed} of {} seeds failed", seeds.count());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
