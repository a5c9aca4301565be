//! `berth-bench check`: each query by itself, against its answer.

use std::time::Instant;

use anyhow::{Result, ensure};

use crate::bench::Common;
use crate::client::Client;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    common: Common,
    /// Sets of parameters to try for each query.
    #[arg(long, default_value_t = 3)]
    variants: usize,
}

pub async fn check(options: &Options) -> Result<()> {
    let bench = options.common.bench()?;
    let mut client = Client::open(&bench.target, 0).await?;
    let mut problems = Vec::new();
    for dashboard in bench.answers.dashboards.iter().filter(|each| options.common.wants(&each.query)) {
        print!("{:<22}", dashboard.query.name);
        for variant in dashboard.variants.iter().take(options.variants) {
            let began = Instant::now();
            let result = client.read(&variant.sql).await;
            let took_ms = began.elapsed().as_secs_f64() * 1e3;
            let problem =
                result.map_or_else(|error| Some(error.to_string()), |rows| variant.difference(&rows));
            print!("{took_ms:>9.1} ms{}", if problem.is_some() { " FAILED" } else { "" });
            problems.extend(problem.map(|problem| format!("{}: {problem}", dashboard.query.name)));
        }
        println!();
    }
    ensure!(problems.is_empty(), "{} answers are wrong or missing\n{}", problems.len(), problems.join("\n"));
    Ok(())
}
