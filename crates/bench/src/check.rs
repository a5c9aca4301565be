//! `berth-bench check`: each query by itself, against its answer.

use std::time::Duration;

use anyhow::{Result, ensure};

use crate::bench::Common;
use crate::client::Client;
use crate::record::{Answer, Record, Recorder};
use crate::trickle::Trickle;
use crate::verify::verify;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    common: Common,
    /// Sets of parameters to try for each query.
    #[arg(long, default_value_t = 3)]
    variants: u64,
}

pub async fn check(options: &Options) -> Result<()> {
    let bench = options.common.bench()?;
    let (mut client, recorder) = (Client::open(&bench.target, 0).await?, Recorder::new(Duration::ZERO, 0.0));
    if bench.target.speaks_postgres() {
        Trickle::open(&bench.target, &bench.workload).await?.record_earlier(&recorder);
    }
    for (listed, query) in
        bench.workload.queries().iter().zip(0..).filter(|(each, _)| options.common.wants(each))
    {
        print!("{:<22}", listed.name);
        for variant in 0..options.variants {
            let (sql, sent_s) = (bench.workload.sql(query, variant), recorder.now_s());
            let (result, done_s) = (client.read(&sql).await, recorder.now_s());
            print!("{:>9.1} ms", (done_s - sent_s) * 1e3);
            match result {
                Ok(rows) => bench.workload.check(Answer { query, variant, sent_s, done_s, rows }, &recorder),
                Err(failure) => recorder.wrong(&format!("{failure} from: {sql}")),
            }
        }
        println!();
    }
    let mut records = [Record { events: recorder.events.into_inner(), ..Record::default() }];
    records[0].setup.data = bench.data;
    verify(&mut records, &[])?;
    let [Record { events, .. }] = records;
    ensure!(
        events.wrong == 0,
        "{} answers are wrong or missing\n{}",
        events.wrong,
        events.violations.join("\n")
    );
    Ok(())
}
