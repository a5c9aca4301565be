//! One commit a second, and a reader on another coordinator that holds each version to the promises.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::sync::watch;

use crate::client::{Client, Target};
use crate::failure::Failure;
use crate::record::{Commit, Kind, Recorder, Rows};
use crate::workload::Workload;

/// Numbers left out after an earlier run's last batch, since it may have died with a commit in flight.
const GAP: i64 = 10;
const OUTCOME_UNKNOWN: &str = "40003";

/// The rows in each table, by batch.
type Census = BTreeMap<i64, Vec<i64>>;

/// Batches whose outcome is unknown are in neither set, until a reader sees them.
#[derive(Clone, Default)]
struct Outcomes {
    committed: BTreeSet<i64>,
    refused: BTreeSet<i64>,
}

pub struct Trickle {
    workload: Arc<dyn Workload>,
    writer: Client,
    reader: Client,
    /// The batches that other runs left in the tables.
    earlier: Vec<i64>,
    first: i64,
}

impl Trickle {
    pub async fn open(target: &Arc<Target>, workload: &Arc<dyn Workload>) -> Result<Self> {
        let (writer, mut reader) = (Client::open(target, 0).await?, Client::open(target, 1).await?);
        let rows = reader.read(&workload.census_sql(0)).await.context("are the workload's tables loaded?")?;
        let earlier: Vec<i64> =
            census(&rows).context("the census of batches is malformed")?.into_keys().collect();
        let first = earlier.last().map_or(0, |last| last + GAP);
        Ok(Self { workload: workload.clone(), writer, reader, earlier, first })
    }

    pub fn record_earlier(&self, recorder: &Recorder) {
        let long_ago = |&batch| Commit { batch, begun_s: f64::MIN, visible_s: Some(f64::MIN) };
        recorder.events.lock().commits.extend(self.earlier.iter().map(long_ago));
    }

    pub async fn run(mut self, recorder: Arc<Recorder>) -> Self {
        let (outcomes, news) = watch::channel(Outcomes::default());
        tokio::join!(
            write(&mut self.writer, &*self.workload, self.first, &recorder, outcomes),
            read(&mut self.reader, &*self.workload, self.first, &recorder, news),
        );
        self
    }

    /// After the last answer: a commit of unknown outcome that is still not visible was in no answer either.
    pub async fn settle(mut self, recorder: &Recorder) {
        let rows = self.reader.read(&self.workload.census_sql(self.first)).await;
        if let Some(visible) = rows.ok().as_ref().and_then(census) {
            let may_count =
                |commit: &Commit| commit.visible_s.is_some() || visible.contains_key(&commit.batch);
            recorder.events.lock().commits.retain(may_count);
        }
    }
}

async fn write(
    client: &mut Client,
    workload: &dyn Workload,
    first: i64,
    recorder: &Recorder,
    outcomes: watch::Sender<Outcomes>,
) {
    let mut batch = first;
    while !recorder.is_over() {
        let (commit, due_s) = (workload.commit(batch), recorder.now_s());
        recorder.events.lock().commits.push(Commit { batch, begun_s: due_s, visible_s: None });
        let result = client.write(commit).await;
        recorder.finished(Kind::Commit, due_s, result.as_ref().err());
        outcomes.send_modify(|outcomes| match result {
            Ok(()) => {
                outcomes.committed.insert(batch);
                record_visible(recorder, |each| each == batch);
            }
            Err(Failure::Refused { code, .. }) if code != OUTCOME_UNKNOWN => {
                outcomes.refused.insert(batch);
                recorder.events.lock().commits.pop();
            }
            Err(_) => {}
        });
        batch += 1;
        recorder.until(due_s + 1.0).await;
    }
}

fn record_visible(recorder: &Recorder, is_visible: impl Fn(i64) -> bool) {
    let now_s = recorder.now_s();
    for commit in recorder.events.lock().commits.iter_mut().filter(|commit| is_visible(commit.batch)) {
        commit.visible_s.get_or_insert(now_s);
    }
}

/// Reads at once after each commit, when a stale version is likeliest.
async fn read(
    client: &mut Client,
    workload: &dyn Workload,
    first: i64,
    recorder: &Recorder,
    mut news: watch::Receiver<Outcomes>,
) {
    let mut seen = BTreeSet::new();
    while news.changed().await.is_ok() {
        let mut known = news.borrow_and_update().clone();
        known.committed.extend(&seen);
        let due_s = recorder.now_s();
        let result = client.read(&workload.census_sql(first)).await;
        recorder.finished(Kind::Census, due_s, result.as_ref().err());
        let Ok(rows) = result else { continue };
        let Some(visible) = census(&rows) else {
            recorder.wrong(&format!("a malformed census: {rows:?}"));
            continue;
        };
        if let Some(breach) = known.breach(&visible, &workload.batch_rows()) {
            recorder.wrong(&breach);
        }
        record_visible(recorder, |batch| visible.contains_key(&batch));
        seen.extend(visible.into_keys());
    }
}

fn census(rows: &Rows) -> Option<Census> {
    let entry = |row: &Vec<Option<String>>| {
        let mut numbers = row.iter().map(|cell| cell.as_ref()?.parse::<i64>().ok());
        Some((numbers.next()??, numbers.collect::<Option<_>>()?))
    };
    rows.iter().map(entry).collect::<Option<Census>>().filter(|census| census.len() == rows.len())
}

impl Outcomes {
    fn breach(&self, visible: &Census, whole: &[i64]) -> Option<String> {
        if let Some((batch, rows)) = visible.iter().find(|(_, rows)| *rows != whole) {
            return Some(format!("batch {batch} is not whole: it has {rows:?} rows of {whole:?}"));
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
        let whole = [100, 100];
        let breach = |visible: &[(i64, [i64; 2])]| {
            known.breach(&visible.iter().map(|(batch, rows)| (*batch, rows.to_vec())).collect(), &whole)
        };
        assert_eq!(breach(&[(1, whole), (3, whole)]), None);
        assert!(breach(&[(3, whole)]).is_some());
        assert!(breach(&[(1, whole), (3, [100, 0])]).is_some());
        assert!(breach(&[(1, [101, 100])]).is_some());
        assert!(breach(&[(1, whole), (2, whole)]).is_some());
    }
}
