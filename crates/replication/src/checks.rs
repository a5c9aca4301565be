//! Links the commits that change rows, once their keys have been looked up and checked.
//!
//! A lookup may wait for the disk, so it runs beside the log's writer and not on it. Their segments are staged first.

use std::sync::Arc;

use berth_protocol::data::{BucketLink, Linked, LinkedSegments};
use berth_storage::{Store, Verdict};
use berth_types::{CommitId, ReplicaKey, Result};
use futures::stream::{self, StreamExt, TryStreamExt};

use crate::Replicas;

/// For each core, so that one slow bucket holds up few others, and a large commit takes turns with small ones.
const JOBS_PER_CORE: usize = 4;

impl Replicas {
    /// Makes those of `links` that need a check and pass it. `refused` are the others' refusals. Nothing is synced.
    pub(crate) async fn link_checked(
        self: &Arc<Self>,
        commit: CommitId,
        links: &[BucketLink],
        refused: Vec<ReplicaKey>,
    ) -> Result<Linked> {
        let checked = links.iter().filter_map(|link| match &link.segments {
            LinkedSegments::Checked { head, steps } => Some((link.key, link.parent, *head, steps.clone())),
            LinkedSegments::Appended(_) => None,
        });
        let verdicts = self.look_up(checked.collect(), move |store, (key, parent, head, steps)| {
            (key, store.check_link(commit, key, parent, head, &steps))
        });
        let (mut linked, mut passed) = (Linked { refused, ..Linked::default() }, Vec::new());
        for (key, verdict) in self.unless_disk_fails(verdicts).await? {
            match verdict {
                Verdict::Held => continue,
                Verdict::Passed(link) => {
                    passed.push(link);
                    continue;
                }
                Verdict::Failed(violation) => linked.violation = Some((key, violation)),
                Verdict::Abstains => linked.abstained.push(key),
                Verdict::Incomplete => {}
            }
            linked.refused.push(key);
        }
        if !passed.is_empty() {
            let written = self.write(0, move |store| store.link_checked(passed));
            linked.refused.extend(self.unless_disk_fails(written).await?);
        }
        Ok(linked)
    }

    /// Makes the heads of these replicas readable that only lack their delete bitmaps.
    pub(crate) async fn derive(&self, keys: impl Iterator<Item = ReplicaKey>) -> Result<()> {
        self.look_up(self.store.underived(keys), |store, key| store.derive([key])).await.map(drop)
    }

    async fn look_up<I: Clone + Send + 'static, T: Send + 'static>(
        &self,
        items: Vec<I>,
        work: impl Fn(&Store, I) -> T + Copy + Send + Sync + 'static,
    ) -> Result<Vec<T>> {
        let cores = self.config.cores.max(1) as usize;
        let jobs = items.chunks(items.len().div_ceil(JOBS_PER_CORE * cores).max(1)).map(<[I]>::to_vec);
        let jobs = stream::iter(Vec::from_iter(jobs)).map(|items| async move {
            let _permit = self.lookups.acquire().await;
            self.on_disk(move |store| Vec::from_iter(items.into_iter().map(|item| work(store, item)))).await
        });
        jobs.buffer_unordered(cores).try_concat().await
    }
}
