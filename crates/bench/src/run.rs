//! `berth-bench run`: connections, traffic, the trickle, faults and meters, put together.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;

use crate::bench::{Bench, Common};
use crate::client::Client;
use crate::cluster::Role;
use crate::faults::Fault;
use crate::meter::{self, CPU_S, Usage};
use crate::record::{Record, Recorder, Setup};
use crate::score::publish;
use crate::traffic::{self, Traffic};
use crate::trickle::Trickle;
use crate::workload::mix;

const CONNECTS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    common: Common,
    /// Clients that send their next query as soon as they have an answer.
    #[arg(long, default_value_t = 150, conflicts_with = "rate")]
    clients: usize,
    /// Scheduled arrivals a second, in place of waiting clients. Several rates make a sweep.
    #[arg(long, value_delimiter = ',')]
    rate: Vec<u32>,
    /// Queries that arrive at once every 15 s, on top of --rate.
    #[arg(long, default_value_t = 150)]
    burst: usize,
    /// More clients, which run ad hoc queries back to back and are scored apart.
    #[arg(long, default_value_t = 0)]
    heavy: usize,
    /// More connections, which stay open and do nothing.
    #[arg(long, default_value_t = 0)]
    idle: usize,
    // Shows what the commits cost the queries, and gains nothing else. Off, since the workloads have a feed.
    // Turn it on only for that comparison. See journal/merge-policy.md.
    /// Commit nothing meanwhile.
    #[arg(long)]
    no_trickle: bool,
    /// Seconds.
    #[arg(long, default_value_t = 20)]
    warm_up: u32,
    /// Seconds.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    duration: u32,
    /// SECOND:kill|pause|cut:worker|busiest|coordinator|catalog|NAME[:SECONDS], counted from the end of
    /// the warm-up, and undone after 10 s unless it says otherwise.
    #[arg(long, value_delimiter = ',')]
    fault: Vec<Fault>,
    /// Write the reports here.
    #[arg(long)]
    json: Option<PathBuf>,
    /// Write every query's times here, and history's answers, for `score`.
    #[arg(long)]
    record: Option<PathBuf>,
    // Lets other machines share the checking of answers; the time saved was not measured. Off, since the run
    // then ends unchecked. Turn it on where one machine would take too long. See journal/history-workload.md.
    /// Stop at the record: `expect` and `score` check history's answers and report, with the help of more machines.
    #[arg(long, requires = "record")]
    score_later: bool,
}

pub async fn run(options: &Options) -> Result<()> {
    let bench = options.common.bench()?;
    let _idle = bench.connect(options.idle).await?;
    let mut rates: Vec<Option<f64>> = options.rate.iter().map(|&rate| Some(rate.into())).collect();
    if rates.is_empty() {
        rates.push(None);
    }
    let mut records = Vec::new();
    for rate in rates {
        records.push(bench.once(options, rate).await?);
        if let Some(path) = &options.record {
            fs::write(path, serde_json::to_vec(&records)?)?;
        }
    }
    if options.score_later { Ok(()) } else { publish(records, &[], options.json.as_deref()) }
}

impl Bench {
    async fn connect(&self, count: usize) -> Result<Vec<Client>> {
        let opening = stream::iter(0..count).map(|number| Client::open(&self.target, number));
        opening.buffered(CONNECTS_AT_ONCE).try_collect().await.context("cannot connect")
    }

    async fn once(&self, options: &Options, rate: Option<f64>) -> Result<Record> {
        let (workload, seed) = (&self.workload, self.data.seed);
        let heavy_mix = Arc::new(mix(&**workload, |query| query.class == "adhoc")?);
        let mix = mix(&**workload, |query| options.common.wants(query))?.into();
        let clients =
            self.connect(rate.map_or(options.clients, |rate| rate as usize + options.burst)).await?;
        let heavy_clients = self.connect(options.heavy).await?;
        let mut trickle = match self.target.speaks_postgres() {
            true => Some(Trickle::open(&self.target, workload).await?),
            false => None,
        };

        let recorder = Recorder::new(Duration::from_secs(options.warm_up.into()), options.duration.into());
        let recorder = Arc::new(recorder);
        eprintln!("measuring for {} s from Unix time {:.1}", options.duration, recorder.began_unix_s);
        trickle.iter().for_each(|trickle| trickle.record_earlier(&recorder));
        let traffic = Traffic { workload: workload.clone(), recorder: recorder.clone(), mix, heavy: false };
        let mut seeds = (0..).map(|client| seed.rotate_left(32) ^ client);
        let mut tasks = JoinSet::new();
        for (client, seed) in heavy_clients.into_iter().zip(&mut seeds) {
            tasks.spawn(
                Traffic { mix: heavy_mix.clone(), heavy: true, ..traffic.clone() }.waiting(client, seed),
            );
        }
        if let Some(rate) = rate {
            let times_s =
                traffic::arrivals(rate, options.burst, recorder.now_s()..recorder.duration_s, !seed);
            tasks.spawn(traffic.scheduled(self.target.clone(), clients, times_s, seed));
        } else {
            for (client, seed) in clients.into_iter().zip(seeds) {
                tasks.spawn(traffic.clone().waiting(client, seed));
            }
        }
        let commits = trickle.take_if(|_| !options.no_trickle);
        let mut committing: JoinSet<_> =
            commits.into_iter().map(|trickle| trickle.run(recorder.clone())).collect();

        let faults = options.fault.iter().map(|fault| fault.run(&self.nodes, &self.target.http, &recorder));
        let ((usage, client_cpu_s), _) = tokio::try_join!(self.meter(&recorder), try_join_all(faults))?;
        tasks.join_all().await;
        if let Some(trickle) = committing.join_next().await {
            trickle?.settle(&recorder).await;
        }
        let events = std::mem::take(&mut *recorder.events.lock());
        Ok(Record { setup: self.setup(options, rate, &recorder), events, usage, client_cpu_s })
    }

    /// What each node spent over the measured time, and this client's CPU seconds.
    async fn meter(&self, recorder: &Recorder) -> Result<(Vec<Usage>, f64)> {
        let read = async |time_s| {
            recorder.until(time_s).await;
            let own = meter::read_process(std::process::id().try_into()?).context("cannot read /proc")?;
            let nodes = self.nodes.lock().clone();
            anyhow::Ok((meter::read_all(&self.target.http, &nodes).await, own[CPU_S]))
        };
        let ((before, own_before_s), (after, own_after_s)) =
            (read(0.0).await?, read(recorder.duration_s).await?);
        Ok((Usage::between(&self.nodes.lock(), before, after), own_after_s - own_before_s))
    }

    fn setup(&self, options: &Options, rate: Option<f64>, recorder: &Recorder) -> Setup {
        Setup {
            data: self.data,
            queries: self.workload.queries(),
            coordinators: self.target.urls.len(),
            workers: self.nodes.lock().iter().filter(|node| node.role == Role::Worker).count(),
            waiting_clients: rate.map_or(options.clients, |_| 0),
            arrivals_per_s: rate,
            burst: rate.map_or(0, |_| options.burst),
            heavy_clients: options.heavy,
            idle_connections: options.idle,
            only: options.common.only.clone(),
            settings: options.common.set.clone(),
            query_cache: options.common.query_cache,
            duration_s: recorder.duration_s,
            began_unix_s: recorder.began_unix_s,
        }
    }
}
