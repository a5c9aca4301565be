//! The freight benchmark: an ordinary client that makes the data, loads it, sends the traffic, checks
//! every answer and reports. `bench/README.md` shows how the steps fit together.

mod answers;
mod bench;
mod check;
mod client;
mod cluster;
mod failure;
mod faults;
mod generate;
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

use anyhow::Result;
use berth_freight::Generator;
use clap::{Args, Parser};

#[derive(Parser)]
#[command(name = "berth-bench", about = "The freight benchmark")]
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
    /// Report again on a run's record, with the times of faults that were made from outside.
    Score(score::Options),
}

#[derive(Args, Clone, Copy)]
struct Data {
    /// 1 is about 51 million rows.
    #[arg(long, default_value_t = 1.0, value_parser = berth_freight::parse_scale)]
    scale: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Data {
    fn generator(self) -> Generator {
        Generator::new(self.scale, self.seed)
    }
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
            Command::Score(options) => score::score(&options),
        }
    };
    // Dropping the work undoes the faults that are in force.
    tokio::select! {
        result = work => result,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    }
}
