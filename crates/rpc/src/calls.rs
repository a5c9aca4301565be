//! What this process has sent, by kind of call.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Call;

/// By the calls' numbers.
static SENT: [(OnceLock<&str>, AtomicU64); 256] = [const { (OnceLock::new(), AtomicU64::new(0)) }; 256];

/// Counts a frame that is about to be sent, of a call or of its reply.
pub(crate) fn counted<C: Call>(frame: Vec<u8>) -> Vec<u8> {
    count::<C>(frame.len());
    frame
}

pub(crate) fn count<C: Call>(sent_bytes: usize) {
    let (name, bytes) = &SENT[C::NUMBER as usize % SENT.len()];
    name.get_or_init(|| {
        let path = std::any::type_name::<C>().split('<').next().unwrap_or_default();
        path.rsplit("::").next().unwrap_or_default()
    });
    bytes.fetch_add(sent_bytes as u64, Relaxed);
}

/// The bytes of its calls and replies, by the name of the call.
pub fn bytes_by_call() -> BTreeMap<&'static str, u64> {
    let mut all = BTreeMap::new();
    for (name, bytes) in SENT.iter().filter_map(|(name, bytes)| Some((name.get()?, bytes))) {
        *all.entry(*name).or_default() += bytes.load(Relaxed);
    }
    all
}
