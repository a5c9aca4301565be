//! How a worker's memory is divided among roles and resource groups. The queries of one of those are a *tenant*.
//!
//! A tenant that is alone may have all that queries may. Beside others, one that is over its weight's part spills
//! once the worker is half full, and leaves them the last eighth. Nothing is taken back from a query that has it.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use berth_types::{Share, ShareId};

/// Dashboards hold memory for milliseconds at a time, and must find room the next time too.
const KEEPS_ITS_PART_FOR: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Tenants {
    /// With the time at which the last query of each began.
    all: Mutex<HashMap<ShareId, (Instant, Arc<Tenant>)>>,
    weights: Arc<AtomicUsize>,
}

#[derive(Debug, Default)]
pub(super) struct Tenant {
    pub used_bytes: AtomicUsize,
    /// The part of that which is in exchange buffers.
    pub buffered_bytes: AtomicUsize,
    limit_bytes: AtomicUsize,
    worker_bytes: usize,
    weight: AtomicUsize,
    all_weights: Arc<AtomicUsize>,
}

impl Tenants {
    pub fn enter(&self, now: Instant, share: Share, worker_bytes: usize) -> Arc<Tenant> {
        let mut all = self.all.lock().expect("nothing panics under it");
        all.retain(|_, (seen, tenant)| Arc::strong_count(tenant) > 1 || now < *seen + KEEPS_ITS_PART_FOR);
        let new =
            || Arc::new(Tenant { worker_bytes, all_weights: self.weights.clone(), ..Tenant::default() });
        let tenant = all.get(&share.id).map_or_else(new, |(_, tenant)| tenant.clone());
        tenant.limit_bytes.store(share.limits.memory_bytes(worker_bytes as u64) as usize, Relaxed);
        tenant.weight.store(share.limits.weight as usize, Relaxed);
        all.insert(share.id, (now, tenant.clone()));
        self.weights.store(all.values().map(|(_, tenant)| tenant.weight.load(Relaxed)).sum(), Relaxed);
        tenant
    }
}

impl Tenant {
    /// For what cannot be spilled, on a worker where `taken_bytes` are in use.
    pub fn take(&self, bytes: usize, taken_bytes: usize) -> bool {
        let mut limit_bytes = self.limit_bytes.load(Relaxed);
        if !self.is_alone() && taken_bytes.saturating_add(bytes) > self.eighths(7) {
            limit_bytes = limit_bytes.min(self.part_of(self.eighths(7)));
        }
        let grown = |used: usize| used.checked_add(bytes).filter(|total| *total <= limit_bytes || bytes == 0);
        self.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_ok()
    }

    /// How full the worker may be with `more` of what this tenant could spill instead.
    pub fn spills_from_bytes(&self, more: usize) -> usize {
        match self.used_bytes.load(Relaxed) + more {
            own if own > self.limit_bytes.load(Relaxed) / 4 * 3 => 0,
            _ if self.is_alone() => self.eighths(6),
            own if own > self.part_of(self.eighths(6)) => self.eighths(4),
            // Others may have taken the usual three quarters before it came.
            own if own <= self.part_of(self.eighths(1)) => self.eighths(7),
            _ => self.eighths(6),
        }
    }

    /// The buffers of all tenants together leave over half of the worker to operators.
    pub fn may_buffer(&self, more: usize) -> bool {
        self.buffered_bytes.load(Relaxed) + more <= self.part_of(self.eighths(3))
    }

    /// Its resource group's, if that has one.
    pub fn limit_bytes(&self) -> Option<usize> {
        Some(self.limit_bytes.load(Relaxed)).filter(|bytes| *bytes < self.worker_bytes)
    }

    fn is_alone(&self) -> bool {
        self.weight.load(Relaxed) >= self.all_weights.load(Relaxed)
    }

    fn eighths(&self, count: usize) -> usize {
        self.worker_bytes / 8 * count
    }

    fn part_of(&self, bytes: usize) -> usize {
        bytes / self.all_weights.load(Relaxed).max(1) * self.weight.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use berth_types::ShareLimits;

    use super::*;

    #[test]
    fn a_tenant_has_everything_alone_and_leaves_room_beside_another() {
        let (tenants, now) = (Tenants::default(), Instant::now());
        let flood = tenants.enter(now, Share::of_role("flood"), 800);
        assert_eq!(flood.spills_from_bytes(500), 600);
        let dashboards = tenants.enter(now, Share::of_role("dashboards"), 800);
        assert_eq!([flood.spills_from_bytes(500), dashboards.spills_from_bytes(50)], [400, 700]);
        assert!(flood.take(700, 0) && !flood.take(1, 700) && dashboards.take(100, 700));
        drop(dashboards);
        tenants.enter(now + KEEPS_ITS_PART_FOR, Share::of_role("flood"), 800);
        assert!(flood.take(100, 700));
    }

    #[test]
    fn a_groups_limit_holds_on_an_idle_worker() {
        let limits = ShareLimits { memory_percent: Some(25), ..ShareLimits::DEFAULT };
        let batch = Tenants::default().enter(Instant::now(), Share::of_group("batch", limits), 800);
        assert_eq!([150, 151].map(|more| batch.spills_from_bytes(more)), [600, 0]);
        assert!(batch.take(200, 0) && !batch.take(1, 200));
    }
}
