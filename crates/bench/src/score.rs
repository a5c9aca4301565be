//! From records to reports, at the end of a run or later, by `berth-bench score`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use crate::print;
use crate::record::{FaultMark, Record};
use crate::report::Report;
use crate::verify::verify;

#[derive(clap::Args)]
pub struct Options {
    record: PathBuf,
    /// Unix times of faults, in seconds.
    #[arg(long, value_delimiter = ',')]
    fault_at: Vec<f64>,
    /// For history: the files that `expect` wrote for this record. Without them, it does that work itself.
    #[arg(long, num_args = 1..)]
    expected: Vec<PathBuf>,
    /// Write the reports here.
    #[arg(long)]
    json: Option<PathBuf>,
}

pub fn score(options: &Options) -> Result<()> {
    let mut records = Record::read_all(&options.record)?;
    for Record { setup, events, .. } in &mut records {
        let times_s = options.fault_at.iter().map(|unix_s| unix_s - setup.began_unix_s);
        let times_s = times_s.filter(|at_s| (0.0..setup.duration_s).contains(at_s));
        events.faults.extend(times_s.map(|at_s| FaultMark { at_s, what: "fault".to_owned() }));
    }
    publish(records, &options.expected, options.json.as_deref())
}

pub fn publish(mut records: Vec<Record>, expected: &[PathBuf], json: Option<&Path>) -> Result<()> {
    verify(&mut records, expected)?;
    let reports: Vec<Report> = records.iter().map(Report::new).collect();
    if let Some(path) = json {
        fs::write(path, serde_json::to_vec(&reports)?)?;
    }
    reports.iter().for_each(print::tables);
    reports.iter().for_each(print::key_figures);
    ensure!(reports.iter().all(|report| report.wrong == 0), "a wrong answer voids the run");
    Ok(())
}
