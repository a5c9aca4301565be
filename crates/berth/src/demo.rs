//! `berth demo`: a cluster with the freight data in it, for as long as the command runs.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use berth_freight::Generator;
use indicatif::HumanCount;

use crate::client::{self, Session};
use crate::local::layout::Layout;
use crate::local::role::Role;
use crate::local::{down, up};
use crate::node::signals::StopSignals;

const SEED: u64 = 1;
const DASHBOARDS_SHOWN: usize = 4;
const ROWS_SHOWN: usize = 5;

#[derive(clap::Args)]
#[group(id = "demo")]
pub struct Args {
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1000))]
    workers: u16,
    /// How much data: 1 is about 51 million rows
    #[arg(long, default_value_t = 0.05, value_parser = berth_freight::parse_scale)]
    scale: f64,
    #[arg(long, default_value_t = 256)]
    buckets: u32,
    /// The port for PostgreSQL clients [default: a free one]
    #[arg(long)]
    port: Option<u16>,
}

pub async fn run(args: Args) -> Result<()> {
    let folder = tempfile::Builder::new().prefix("berth-demo-").tempdir()?;
    let mut signals = StopSignals::catch()?;
    let outcome = tokio::select! {
        failed = show(&args, folder.path().into()) => failed,
        _ = signals.next() => Ok(()),
    };
    if let Some(layout) = Layout::load(folder.path())? {
        down::stop(&layout.nodes()).await?;
    }
    outcome
}

/// Returns only if something fails.
async fn show(args: &Args, dir: PathBuf) -> Result<()> {
    println!("Starting a coordinator and {} workers in {}", args.workers, dir.display());
    let layout = up::start(up::Args::attached(dir, args.workers, args.port)).await?;
    let coordinator = layout.nodes_of(Role::Coordinator).next().context("a cluster has a coordinator")?;
    let url = layout.admin_url(&coordinator)?;
    let session = Session::open(&url).await?;
    let generator = Generator::new(args.scale, SEED);
    load(&session, generator, args.buckets).await?;
    let dashboards = berth_freight::sample_dashboards(&generator);
    for (name, sql) in dashboards.iter().step_by(dashboards.len().div_ceil(DASHBOARDS_SHOWN)) {
        let began = Instant::now();
        let mut answer = session.query(sql).await.with_context(|| format!("the dashboard {name} failed"))?;
        println!("\n{name}: {} rows in {:.0?}", answer.rows.len(), began.elapsed());
        answer.rows.truncate(ROWS_SHOWN);
        print!("{}", answer.table());
    }
    println!(
        "\nThe cluster is yours. Put EXPLAIN before a query to see where it runs, and why.
  psql {url}
  console: http://{}
Ctrl-C stops it and deletes its data.",
        coordinator.http
    );
    std::future::pending().await
}

async fn load(session: &Session, generator: Generator, buckets: u32) -> Result<()> {
    let (tables, began) = (berth_freight::tables(), Instant::now());
    let parts = tables.iter().map(|table| generator.parts(table) as u64).sum();
    let progress = client::load::progress_bar("Loading", parts, "");
    let mut rows = 0;
    for table in &tables {
        session.execute(&table.create_sql(buckets)).await?;
        let (source, progress) = (table.clone(), progress.clone());
        let read = move |part, emit: client::arrow::Emit| {
            emit(generator.part(&source, part)).map(|()| progress.inc(1))
        };
        let destination = client::Destination { table: table.name, ..Default::default() };
        rows +=
            client::arrow::copy(session, destination, "", table.schema.clone(), generator.parts(table), read)
                .await?;
    }
    progress.finish_and_clear();
    let names: Vec<_> = tables.iter().map(|table| table.name).collect();
    println!("Loaded {} rows in {:.1?}: {}", HumanCount(rows), began.elapsed(), names.join(", "));
    Ok(())
}
