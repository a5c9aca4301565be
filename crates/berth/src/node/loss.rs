//! `berth coordinator --accept-loss-after VERSION`: an operator's word to the coordinator that runs on the same folder.
//!
//! The command leaves the version in a file and waits. The coordinator takes the file, and leaves its outcome in another.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow, bail};
use berth_catalog::Catalog;
use berth_coordinator::Coordinator;
use berth_types::{Code, Version};
use serde::{Deserialize, Serialize};

use crate::files;

const ASKED: &str = "accept-loss";
const OUTCOME: &str = "accept-loss.outcome";
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// So that a word which was never used, or which an old disk brings back, gives up nothing later.
const VALID_FOR: Duration = Duration::from_secs(10);
const WAIT_MAX: Duration = Duration::from_secs(300);

#[derive(Serialize, Deserialize)]
struct Word {
    kept: Version,
    given_at: SystemTime,
}

/// Returns what to tell the operator.
pub fn accept(data_dir: &Path, kept: Version) -> Result<String> {
    let (asked, outcome, began) = (data_dir.join(ASKED), data_dir.join(OUTCOME), Instant::now());
    take::<()>(&outcome);
    files::write_private(&asked, &serde_json::to_string(&Word { kept, given_at: SystemTime::now() })?)?;
    while began.elapsed() < WAIT_MAX {
        std::thread::sleep(LOOK_EVERY);
        if let Some(outcome) = take::<Result<String, String>>(&outcome) {
            return outcome.map_err(|why| anyhow!(why));
        }
        if began.elapsed() > VALID_FOR && take::<Word>(&asked).is_some() {
            bail!("no coordinator runs on {}, so nothing was given up: start it first", data_dir.display());
        }
    }
    bail!("the coordinator has not answered: see its log, and system.losses")
}

/// The `coordinator` may be waiting for the catalog before it starts.
pub async fn keep_listening(
    catalog: Catalog,
    coordinator: Arc<OnceLock<Arc<Coordinator>>>,
    data_dir: PathBuf,
) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (asked, outcome_path) = (data_dir.join(ASKED), data_dir.join(OUTCOME));
        let Ok(Some(word)) = tokio::task::spawn_blocking(move || take::<Word>(&asked)).await else {
            continue;
        };
        if !word.given_at.elapsed().is_ok_and(|age| age < VALID_FOR) {
            continue;
        }
        let losses = catalog.cached().losses.len();
        let accepted = match coordinator.get() {
            Some(own) if own.does_another_serve().await => Err(Code::InvalidStatement.error(
                "another coordinator serves, so nothing was given up: the catalog is up to date there. If this one is held up, check its links to the keepers",
            )),
            _ => catalog.accept_loss(word.kept).await,
        };
        let outcome = accepted.map_err(|error| error.message).map(|()| {
            match catalog.cached().losses.get(losses..).and_then(<[_]>::last) {
                Some(loss) => format!(
                    "The cluster goes on from version {}. The last that a worker had seen was {}. Tables whose lost commits \
                     cannot be told from their earlier rows keep both: system.losses lists them as they are found.",
                    loss.kept, loss.seen
                ),
                None => "The catalog is up to date, and nothing was given up.".into(),
            }
        });
        tracing::warn!(?outcome, "an operator has accepted the loss of all after version {}", word.kept);
        let text = serde_json::to_string(&outcome).expect("it is text");
        if let Err(error) = files::write_private(&outcome_path, &text) {
            tracing::warn!(%error, "cannot tell the operator");
        }
    }
}

fn take<T: serde::de::DeserializeOwned>(path: &Path) -> Option<T> {
    let text = std::fs::read(path).ok()?;
    std::fs::remove_file(path).ok()?;
    serde_json::from_slice(&text).ok()
}
