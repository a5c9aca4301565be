//! Creates the tables, and streams generated parts into them without touching a disk.

use std::ops::Range;
use std::pin::pin;
use std::str::FromStr;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use arrow::ipc::writer::StreamWriter;
use berth_freight::{Generator, Table, tables};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{SinkExt, StreamExt, stream};

use crate::client::connect;
use crate::{Data, cluster};

/// Parts that are made ahead of each COPY.
const PARTS_AHEAD: usize = 4;
const MESSAGE_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct CreateOptions {
    #[command(flatten)]
    cluster: cluster::Options,
    #[arg(long, default_value_t = 8_192)]
    buckets: u32,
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

#[derive(Clone, Copy)]
struct Slice {
    index: usize,
    count: usize,
}

impl FromStr for Slice {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("write it as K/N")?;
        let slice = Self { index: index.parse()?, count: count.parse()? };
        ensure!(slice.index < slice.count, "K must be less than N");
        Ok(slice)
    }
}

impl Slice {
    fn of(self, whole: &Range<usize>) -> Range<usize> {
        let edge = |index| whole.start + whole.len() * index / self.count;
        edge(self.index)..edge(self.index + 1)
    }
}

pub async fn create(options: &CreateOptions) -> Result<()> {
    let session = connect(&options.cluster.cluster()?.urls[0]).await?;
    for table in tables() {
        let sql = table.create_sql(options.buckets);
        session.batch_execute(&sql).await.with_context(|| format!("cannot create {}", table.name))?;
    }
    Ok(())
}

pub async fn load(options: &Options) -> Result<()> {
    let (cluster, generator, tables) = (options.cluster.cluster()?, options.data.generator(), tables());
    let (began, count) = (Instant::now(), options.streams.into());
    let copies = tables.iter().flat_map(|table| {
        let mine = options.part.of(&(0..generator.parts(table)));
        (0..count).map(move |index| (table, Slice { index, count }.of(&mine)))
    });
    let urls = cluster.urls.iter().cycle().skip(options.part.index);
    let copies =
        copies.filter(|(_, parts)| !parts.is_empty()).zip(urls).map(|((table, parts), url)| async move {
            let rows = copy(url, generator, table, parts)
                .await
                .with_context(|| format!("loading {}", table.name))?;
            eprintln!("{:>10}: {rows} rows at {:.1} s", table.name, began.elapsed().as_secs_f64());
            anyhow::Ok(rows)
        });
    let rows: u64 = try_join_all(copies).await?.iter().sum();
    println!("loaded {rows} rows in {:.1} s", began.elapsed().as_secs_f64());
    Ok(())
}

async fn copy(url: &str, generator: Generator, table: &Table, parts: Range<usize>) -> Result<u64> {
    let session = connect(url).await?;
    let mut sink = pin!(session.copy_in(&format!("COPY {} FROM STDIN (FORMAT arrow)", table.name)).await?);
    let make = |index| {
        let table = table.clone();
        tokio::task::spawn_blocking(move || generator.part(&table, index))
    };
    let mut batches = stream::iter(parts).map(make).buffered(PARTS_AHEAD);
    let mut writer = StreamWriter::try_new(Vec::new(), &table.schema)?;
    while let Some(batch) = batches.next().await {
        writer.write(&batch?)?;
        let mut bytes = Bytes::from(std::mem::take(writer.get_mut()));
        while !bytes.is_empty() {
            sink.send(bytes.split_to(bytes.len().min(MESSAGE_BYTES))).await?;
        }
    }
    sink.send(Bytes::from(writer.into_inner()?)).await?;
    Ok(sink.finish().await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_cover_every_part_once() {
        for (parts, count) in [(1, 7), (200, 7), (8, 8)] {
            assert!((0..count).flat_map(|index| Slice { index, count }.of(&(3..3 + parts))).eq(3..3 + parts));
        }
    }
}
