//! Outputs that came back in replies. The coordinator deals them out to their readers inside the messages
//! that start those, so that a small exchange needs no message of its own however wide it is.

use std::sync::Arc;

use berth_exchange::{Buffer, Builder, Selection};
use berth_scheduler::supervisor::Sources;
use berth_types::{AttemptId, Result};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::Charge;

pub struct Forwarder {
    pub charge: Charge,
    outputs: FxHashMap<AttemptId, Bytes>,
    /// One for each exchange that has been read, and so only a few.
    merged: Vec<Merged>,
}

struct Merged {
    sources: Arc<Sources>,
    rows: Arc<Buffer>,
    /// Encoded once, for readers that all want all of it.
    whole: Option<Vec<Bytes>>,
}

impl Forwarder {
    pub fn new(charge: Charge) -> Forwarder {
        Forwarder { charge, outputs: FxHashMap::default(), merged: Vec::new() }
    }

    pub fn keep(&mut self, attempt: AttemptId, rows: Bytes, may_owe: bool) -> Result<()> {
        // The rows are in memory twice: as they came, and merged.
        self.charge.cover(self.charge.bytes() + 2 * rows.len(), may_owe)?;
        self.outputs.insert(attempt, rows);
        Ok(())
    }

    /// For a reader on a worker, which has a selection if the exchange is partitioned.
    pub fn encoded(
        &mut self,
        sources: &Arc<Sources>,
        selection: impl FnOnce() -> Option<Selection>,
    ) -> Result<Vec<Bytes>> {
        if sources.inline.is_empty() {
            return Ok(Vec::new());
        }
        let selection = selection();
        let merged = self.merge(sources)?;
        let encode = |selection| -> Result<Vec<Bytes>> {
            merged.rows.page(selection, 0, usize::MAX)?.rows.iter().map(berth_exchange::encode_rows).collect()
        };
        match (&selection, &merged.whole) {
            (Some(selection), _) => encode(Some(selection)),
            (None, Some(whole)) => Ok(whole.clone()),
            (None, None) => Ok(merged.whole.insert(encode(None)?).clone()),
        }
    }

    pub fn output(&self, attempt: AttemptId) -> Bytes {
        self.outputs[&attempt].clone()
    }

    /// For an output of the result, which nothing else reads.
    pub fn forget(&mut self, attempt: AttemptId) {
        let bytes = self.outputs.remove(&attempt).map_or(0, |rows| rows.len());
        self.charge.shrink_to(self.charge.bytes() - 2 * bytes);
    }

    /// For a reader on this coordinator.
    pub fn unmerged(&self, sources: &Sources) -> Vec<Bytes> {
        sources.inline.iter().map(|attempt| self.output(*attempt)).collect()
    }

    fn merge(&mut self, sources: &Arc<Sources>) -> Result<&mut Merged> {
        if let Some(index) = self.merged.iter().position(|merged| Arc::ptr_eq(&merged.sources, sources)) {
            return Ok(&mut self.merged[index]);
        }
        let rows = Arc::new(decode_all(self.unmerged(sources))?);
        self.merged.push(Merged { sources: sources.clone(), rows, whole: None });
        Ok(self.merged.last_mut().expect("just pushed"))
    }
}

pub fn decode_all(outputs: Vec<Bytes>) -> Result<Buffer> {
    let mut builder = Builder::new(None);
    for output in outputs {
        builder.push_page(berth_exchange::decode_rows(output)?)?;
    }
    builder.finish()
}
