//! Parameters that are bound serve one execution. Drivers bind before each, but ADBC leaves that out for a batch with no
//! rows, and then sends the handle that still holds the earlier parameters.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::SystemTime;

use berth_types::{Code, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// For each user. Whatever was bound before the oldest of these counts as used.
const REMEMBERED_MAX: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BindingId {
    unix_us: u64,
    random: u64,
}

impl BindingId {
    pub fn fresh() -> BindingId {
        let unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        BindingId { unix_us, random: rand::random() }
    }
}

#[derive(Default)]
pub struct UsedBindings(Mutex<HashMap<Arc<str>, BTreeSet<BindingId>>>);

impl UsedBindings {
    /// Fails if it has been used.
    pub fn take(&self, user: &Arc<str>, id: BindingId) -> Result<()> {
        let mut all = self.0.lock();
        let used = all.entry(user.clone()).or_default();
        if !used.insert(id) || used.len() > REMEMBERED_MAX && used.pop_first() == Some(id) {
            let message = "the statement was given no row of parameters, and those that were bound before have been used";
            return Err(Code::InvalidStatement.error(message));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_binding_that_is_forgotten_is_not_used_again() {
        let (used, user) = (UsedBindings::default(), Arc::from("etl"));
        let ids = (0..2 * REMEMBERED_MAX as u64).map(|unix_us| BindingId { unix_us, random: 0 });
        assert!(ids.clone().all(|id| used.take(&user, id).is_ok()));
        assert!(ids.clone().all(|id| used.take(&user, id).is_err()));
    }
}
