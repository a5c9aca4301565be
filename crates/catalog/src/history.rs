//! A table's heads between the watermark and the newest version, in bounded space.
//!
//! Workers compact up to the heads at the watermark, so the catalog must know those whenever the watermark rises. A *span*
//! is a run of commits, of which only the heads after the last are kept. The watermark takes whole spans.
//!
//! ```text
//! watermark heads │ span │ span │ span │ span │ newest heads
//!                       ▲ the watermark rises to here: the watermark heads become those after the first span
//! ```
//!
//! Invariant: the watermark heads are the table's heads at one version that is no later than the watermark. An earlier
//! version only makes workers keep a few more links.

use std::sync::Arc;

use berth_types::{Bucket, Head, Version};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// The watermark heads then trail the watermark by a sixteenth of the commits since, at most.
const SPANS_MAX: usize = 32;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    watermark_heads: Arc<Vec<Head>>,
    /// Oldest first.
    spans: Arc<Vec<Arc<Span>>>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Span {
    last: Version,
    commits: u64,
    /// Of the buckets that it changed, ascending.
    heads: Vec<(Bucket, Head)>,
}

impl History {
    pub fn new(watermark_heads: Vec<Head>) -> History {
        History { watermark_heads: Arc::new(watermark_heads), spans: Arc::default() }
    }

    pub fn watermark_heads(&self) -> &[Head] {
        &self.watermark_heads
    }

    /// The lowest watermark that would change the watermark heads.
    pub fn next_watermark(&self) -> Option<Version> {
        self.spans.first().map(|span| span.last)
    }

    /// Notes the heads that the commit at `version` made, ascending by bucket.
    pub fn push(&mut self, version: Version, heads: Vec<(Bucket, Head)>) {
        let spans = Arc::make_mut(&mut self.spans);
        spans.push(Arc::new(Span { last: version, commits: 1, heads }));
        if spans.len() > SPANS_MAX {
            let shortest = spans.windows(2).position_min_by_key(|pair| pair[0].commits + pair[1].commits);
            let index = shortest.expect("there are two spans");
            let earlier = spans.remove(index);
            spans[index] = Arc::new(earlier.followed_by(&spans[index]));
        }
    }

    pub fn raise_watermark(&mut self, watermark: Version) {
        let passed = self.spans.partition_point(|span| span.last <= watermark);
        if passed == 0 {
            return;
        }
        let watermark_heads = Arc::make_mut(&mut self.watermark_heads);
        for span in Arc::make_mut(&mut self.spans).drain(..passed) {
            span.heads.iter().for_each(|&(bucket, head)| watermark_heads[bucket as usize] = head);
        }
    }
}

impl Span {
    fn followed_by(&self, later: &Span) -> Span {
        let both = self.heads.iter().merge_join_by(&later.heads, |earlier, later| earlier.0.cmp(&later.0));
        Span {
            last: later.last,
            commits: self.commits + later.commits,
            heads: both.map(|either| *either.reduce(|_, later| later)).collect(),
        }
    }
}
