//! The benchmarks' client: an ordinary client that makes the data, loads it, sends the traffic, checks
//! every answer and reports. `bench/README.md` shows how the steps fit together.

mod bench;
mod check;
mod client;
mod cluster;
mod data;
mod failure;
mod faults;
mod freight;
mod generate;
mod history;
mod http;
mod load;
mod meter;
mod print;
mod record;
mod report;
mod run;
mod score;
mod traffic;
mod trickle;
mod trino;
mod verify;
mod workload;

use anyhow::Result;
use clap::Parser;

#[derive(Parser)]
#[command(name = "berth-bench", about = "The benchmarks' client")]
enum Command {
    /// Write the data as Parquet, and the queries, for `bench/run answers` and for the peers.
    Generate(generate::Options),
    /// Create the tables.
    Create(load::CreateOptions),
    /// Make the data, or one slice of it, and stream it into the cluster.
    Load(load::Options),
    /// Run each query by itself and compare its answer.
    Check(check::Options),
    /// Send the traffic and report.
    Run(Box<run::Options>),
    /// Work out, from one slice of history's rows, the answers to expect in a run's record.
    Expect(verify::Options),
    /// Report again on a run's record, with the times of faults that were made from outside.
    Score(score::Options),
}

// The client often shares its host with the cluster, and has little to do.
#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    use rustix::process::{Resource, getrlimit, setrlimit};
    let mut files = getrlimit(Resource::Nofile);
    files.current = files.maximum;
    setrlimit(Resource::Nofile, files)?;

    let work = async {
        match Command::parse() {
            Command::Generate(options) => generate::generate(&options),
            Command::Create(options) => load::create(&options).await,
            Command::Load(options) => load::load(&options).await,
            Command::Check(options) => check::check(&options).await,
            Command::Run(options) => run::run(&options).await,
            Command::Expect(options) => verify::expect(&options),
            Command::Score(options) => score::score(&options),
        }
    };
    // Dropping the work undoes the faults that are in force.
    tokio::select! {
        result = work => result,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    }
}
