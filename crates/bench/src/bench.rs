//! What `check` and `run` both start from: the cluster, and the workload.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::client::Target;
use crate::cluster::{self, Node};
use crate::data::{Data, Name};
use crate::freight::Freight;
use crate::history::History;
use crate::http::Http;
use crate::record::Listed;
use crate::workload::Workload;

#[derive(clap::Args)]
pub struct Common {
    #[command(flatten)]
    cluster: cluster::Options,
    #[command(flatten)]
    data: Data,
    /// For freight: the file that `bench/run answers` made, which also gives the scale and the seed.
    #[arg(long)]
    answers: Option<PathBuf>,
    /// NAME=VALUE, set in every session.
    #[arg(long, value_parser = setting)]
    pub set: Vec<(String, String)>,
    // Took history's dashboards from 700 to 8,810 queries a second. Off, since repeats would hide what a
    // query costs. Turn it on to measure the cache itself. See journal/cached-partials.md.
    /// Let Berth cache partial aggregates and run identical queries once, which a headline figure must not.
    #[arg(long)]
    pub query_cache: bool,
    /// Only the queries with these names or classes.
    #[arg(long, value_delimiter = ',')]
    pub only: Vec<String>,
    /// Seconds after which a query counts as hung.
    #[arg(long, default_value_t = 120)]
    timeout: u64,
}

fn setting(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("write it as NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

pub struct Bench {
    pub data: Data,
    pub workload: Arc<dyn Workload>,
    pub target: Arc<Target>,
    /// A node that a fault has killed comes back with another process id.
    pub nodes: Mutex<Vec<Node>>,
}

impl Common {
    pub fn bench(&self) -> Result<Bench> {
        let cluster = self.cluster.cluster()?;
        let timeout = Duration::from_secs(self.timeout);
        let target = Target {
            urls: cluster.urls,
            settings: self.set.clone(),
            query_cache: self.query_cache,
            timeout,
            http: Http::new(),
        };
        let (data, workload): (_, Arc<dyn Workload>) = match self.data.workload {
            Name::Freight => {
                let freight = Freight::read(self.answers.as_ref().context("freight needs --answers")?)?;
                (Data { scale: freight.scale, seed: freight.seed, ..self.data }, Arc::new(freight))
            }
            Name::History => (self.data, Arc::new(History::new(self.data.history())?)),
        };
        Ok(Bench { data, workload, target: target.into(), nodes: cluster.nodes.into() })
    }

    pub fn wants(&self, query: &Listed) -> bool {
        self.only.is_empty() || self.only.iter().any(|only| *only == query.name || *only == query.class)
    }
}
