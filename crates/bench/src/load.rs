//! Creates the tables, and streams generated parts into them without touching a disk.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use berth_freight::Table;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::client::{connect, copy};
use crate::cluster;
use crate::data::{Data, Name, Slice};

/// Parts that are made ahead of each COPY.
const PARTS_AHEAD: usize = 4;

#[derive(clap::Args)]
pub struct CreateOptions {
    #[command(flatten)]
    cluster: cluster::Options,
    #[command(flatten)]
    data: Data,
    // Lets a range of time skip whole files; that gain was not measured by itself. Off, so that the plain
    // tables are the baseline. Turn it on for history, as a user would. See journal/partitions.md.
    /// Partition each table by the time that it is sorted by.
    #[arg(long)]
    partitioned: bool,
    // With it a lookup read 0.17% of its column, in 8 ms. Off, so that the plain tables are the baseline.
    // Turn it on for history's lookups, as a user would. See journal/indexes.md.
    /// Index the id that history's lookups use.
    #[arg(long)]
    indexed: bool,
    // Five took history's dashboards from 700 to 1,006 queries a second, and the p95 of `trend` from 11.2 to
    // 0.32 s. Off, since a headline figure uses none. Turn it on to measure views. See
    // journal/cached-partials.md and journal/materialized-views.md.
    /// Declare materialized views for history's dashboards: the first so many, or all.
    #[arg(long, num_args = 0..=1, default_value_t = 0, default_missing_value = "1000")]
    views: usize,
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: cluster::Options,
    #[command(flatten)]
    data: Data,
    /// K/N, with K from 0: the slice that this machine loads when N machines share the work.
    #[arg(long, default_value = "0/1")]
    part: Slice,
    /// Concurrent COPY statements for each table. Each is a commit, with segments of its own.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    streams: u16,
}

pub async fn create(options: &CreateOptions) -> Result<()> {
    ensure!(!options.indexed || options.data.workload == Name::History, "only history has an id to index");
    ensure!(!options.data.keyed || options.data.workload == Name::History, "only history has a keyed feed");
    ensure!(options.views == 0 || options.data.workload == Name::History, "only history has views");
    let session = connect(&options.cluster.cluster()?.urls[0]).await?;
    let create = if options.partitioned { Table::create_partitioned_sql } else { Table::create_sql };
    for table in options.data.tables() {
        let mut sql = create(&table, options.data.buckets());
        if options.data.keyed && table.name == "orders" {
            sql = sql.replacen(") WITH", &format!(", PRIMARY KEY ({})) WITH", berth_history::PRIMARY_KEY), 1);
        }
        session.batch_execute(&sql).await.with_context(|| format!("cannot create {}", table.name))?;
    }
    if options.indexed {
        session.batch_execute(berth_history::INDEX_SQL).await.context("cannot create the index")?;
    }
    for sql in berth_history::VIEWS_SQL.split_inclusive(';').take(options.views) {
        session.batch_execute(sql).await.context("cannot create a view")?;
    }
    Ok(())
}

pub async fn load(options: &Options) -> Result<()> {
    let (urls, tables, began) = (&options.cluster.cluster()?.urls, options.data.tables(), Instant::now());
    let loads = tables.iter().zip(options.part.index..).map(|(table, first_url)| async move {
        let commits = options.commits(table).into_iter().zip(urls.iter().cycle().skip(first_url));
        let copies = stream::iter(commits).map(|(parts, url)| load_parts(url, options.data, table, parts));
        let rows: Result<Vec<u64>> = copies.buffer_unordered(options.streams.into()).try_collect().await;
        let rows: u64 = rows.with_context(|| format!("loading {}", table.name))?.iter().sum();
        eprintln!("{:>10}: {rows} rows at {:.1} s", table.name, began.elapsed().as_secs_f64());
        anyhow::Ok(rows)
    });
    let rows: u64 = try_join_all(loads).await?.iter().sum();
    println!("loaded {rows} rows in {:.2} s", began.elapsed().as_secs_f64());
    for parts in options.commits(&tables[0]).into_iter().filter(|_| options.data.keyed) {
        let generator = options.data.history();
        let schema = generator.repeated_part(parts.start).schema();
        let batches = stream::iter(parts).map(|part| generator.repeated_part(part));
        copy(&connect(&urls[0]).await?, tables[0].name, &schema, batches)
            .await
            .context("upserting a tenth")?;
    }
    Ok(())
}

impl Options {
    /// The parts in each of this machine's commits, in order.
    fn commits(&self, table: &Table) -> Vec<Range<usize>> {
        let parts = self.data.parts(table);
        match self.data.workload {
            Name::Freight => {
                let (mine, count) = (self.part.of(&parts), self.streams.into());
                (0..count)
                    .map(|index| Slice { index, count }.of(&mine))
                    .filter(|parts| !parts.is_empty())
                    .collect()
            }
            // Machines take turns, so that the rows arrive in order of time however many load them.
            Name::History => {
                let length = self.data.history().parts_a_commit();
                let mine = parts.clone().step_by(length).skip(self.part.index).step_by(self.part.count);
                mine.map(|start| start..parts.end.min(start + length)).collect()
            }
        }
    }
}

async fn load_parts(url: &str, data: Data, table: &Table, parts: Range<usize>) -> Result<u64> {
    let make = |index| {
        let table = table.clone();
        tokio::task::spawn_blocking(move || data.part(&table, index))
    };
    let batches =
        stream::iter(parts).map(make).buffered(PARTS_AHEAD).map(|made| made.expect("a part is made"));
    Ok(copy(&connect(url).await?, table.name, &table.schema, batches).await?)
}
