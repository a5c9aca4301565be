//! One commit a second, and a reader on another coordinator that holds each version to the promises.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use berth_freight::Generator;
use berth_freight::trickle::{BATCH_ROWS, census_sql, commit_sql};
use tokio::sync::watch;

use crate::answers::Rows;
use crate::client::{Client, Target};
use crate::failure::Failure;
use crate::record::{Kind, Recorder};

/// Numbers left out after an earlier run's last batch, since it may have died with a commit in flight.
const GAP: i64 = 10;
const OUTCOME_UNKNOWN: &str = "40003";

/// Shipments and charges, by batch.
type Census = BTreeMap<i64, (i64, i64)>;

/// Batches whose outcome is unknown are in neither set, until a reader sees them.
#[derive(Clone, Default)]
struct Outcomes {
    committed: BTreeSet<i64>,
    refused: BTreeSet<i64>,
}

pub struct Trickle {
    writer: Client,
    reader: Client,
    first: i64,
}

impl Trickle {
    pub async fn open(target: &Arc<Target>) -> Result<Self> {
        let (writer, mut reader) = (Client::open(target, 0).await?, Client::open(target, 1).await?);
        let rows = reader.read(&census_sql(0)).await.context("are the freight tables loaded?")?;
        let earlier = census(&rows).context("the census of batches is not three integers a row")?;
        Ok(Self { writer, reader, first: earlier.keys().last().map_or(0, |last| last + GAP) })
    }

    pub async fn run(self, generator: Generator, recorder: Arc<Recorder>) {
        let (outcomes, news) = watch::channel(Outcomes::default());
        tokio::join!(
            write(self.writer, generator, self.first, &recorder, outcomes),
            read(self.reader, self.first, &recorder, news),
        );
    }
}

async fn write(
    mut client: Client,
    generator: Generator,
    first: i64,
    recorder: &Recorder,
    outcomes: watch::Sender<Outcomes>,
) {
    let mut batch = first;
    while !recorder.is_over() {
        let due_s = recorder.now_s();
        let result = client.write(&commit_sql(&generator, batch)).await;
        recorder.finished(Kind::Commit, due_s, result.as_ref().err());
        outcomes.send_modify(|outcomes| match result {
            Ok(()) => _ = outcomes.committed.insert(batch),
            Err(Failure::Refused { code, .. }) if code != OUTCOME_UNKNOWN => {
                _ = outcomes.refused.insert(batch)
            }
            Err(_) => {}
        });
        batch += 1;
        recorder.until(due_s + 1.0).await;
    }
}

/// Reads at once after each commit, when a stale version is likeliest.
async fn read(mut client: Client, first: i64, recorder: &Recorder, mut news: watch::Receiver<Outcomes>) {
    let mut seen = BTreeSet::new();
    while news.changed().await.is_ok() {
        let mut known = news.borrow_and_update().clone();
        known.committed.extend(&seen);
        let due_s = recorder.now_s();
        let result = client.read(&census_sql(first)).await;
        recorder.finished(Kind::Census, due_s, result.as_ref().err());
        let Ok(rows) = result else { continue };
        let Some(visible) = census(&rows) else {
            recorder.wrong(&format!("a malformed census: {rows:?}"));
            continue;
        };
        if let Some(breach) = known.breach(&visible) {
            recorder.wrong(&breach);
        }
        seen.extend(visible.into_keys());
    }
}

fn census(rows: &Rows) -> Option<Census> {
    let entry = |row: &Vec<Option<String>>| {
        let number = |column: usize| row.get(column)?.as_ref()?.parse::<i64>().ok();
        Some((number(0)?, (number(1)?, number(2)?)))
    };
    rows.iter().map(entry).collect::<Option<Census>>().filter(|census| census.len() == rows.len())
}

impl Outcomes {
    fn breach(&self, visible: &Census) -> Option<String> {
        if let Some((batch, (shipments, charges))) =
            visible.iter().find(|(_, n)| **n != (BATCH_ROWS, BATCH_ROWS))
        {
            return Some(format!("batch {batch} is not whole: {shipments} shipments and {charges} charges"));
        }
        if let Some(batch) = self.committed.iter().find(|batch| !visible.contains_key(batch)) {
            return Some(format!("batch {batch} was committed before the read, and is missing"));
        }
        let batch = self.refused.iter().find(|batch| visible.contains_key(batch))?;
        Some(format!("batch {batch} was refused, and is visible"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_partial_doubled_or_refused_batch_is_a_breach() {
        let known = Outcomes { committed: [1].into(), refused: [2].into() };
        let whole = (BATCH_ROWS, BATCH_ROWS);
        assert_eq!(known.breach(&[(1, whole), (3, whole)].into()), None);
        assert!(known.breach(&[(3, whole)].into()).is_some());
        assert!(known.breach(&[(1, whole), (3, (BATCH_ROWS, 0))].into()).is_some());
        assert!(known.breach(&[(1, (BATCH_ROWS + 1, BATCH_ROWS))].into()).is_some());
        assert!(known.breach(&[(1, whole), (2, whole)].into()).is_some());
    }
}
