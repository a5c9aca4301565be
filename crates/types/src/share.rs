//! Shares: whose work something is, when a busy cluster is divided.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::hash;

/// What metrics and settings call the roles that are in no resource group. Each of those has a share of its own.
pub const DEFAULT_GROUP: &str = "default";

/// The same on every node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShareId(u64);

/// That of a role, of a resource group, or of one kind of a worker's own work.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub id: ShareId,
    pub limits: ShareLimits,
}

/// What a resource group sets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareLimits {
    /// At least 1.
    pub weight: u32,
    /// Queries that run at once, over all coordinators.
    pub concurrency: Option<u32>,
    /// Of each worker's memory, for all its queries together.
    pub memory_percent: Option<u32>,
    /// For one query.
    pub cpu_time: Option<Duration>,
    /// For admission, in place of the coordinator's limit.
    pub wait: Option<Duration>,
}

/// A change to one of the [`ShareLimits`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShareLimit {
    Weight(u32),
    Concurrency(Option<u32>),
    MemoryPercent(Option<u32>),
    CpuTime(Option<Duration>),
    Wait(Option<Duration>),
}

impl Share {
    /// Seals, repair, scrubs, and the freeing of what was stopped.
    pub const UPKEEP: Share = Share { id: ShareId(0), limits: ShareLimits::DEFAULT };
    pub const SUMMARIES: Share = Share { id: ShareId(1), limits: ShareLimits::DEFAULT };

    pub fn of_role(name: &str) -> Share {
        Share { id: ShareId(hash::bytes(name.as_bytes())), limits: ShareLimits::DEFAULT }
    }

    pub fn of_group(name: &str, limits: ShareLimits) -> Share {
        Share { id: ShareId(!hash::bytes(name.as_bytes())), limits }
    }
}

impl ShareLimits {
    pub const DEFAULT: ShareLimits =
        ShareLimits { weight: 1, concurrency: None, memory_percent: None, cpu_time: None, wait: None };

    pub fn set(&mut self, limit: ShareLimit) {
        match limit {
            ShareLimit::Weight(weight) => self.weight = weight.max(1),
            ShareLimit::Concurrency(queries) => self.concurrency = queries,
            ShareLimit::MemoryPercent(percent) => self.memory_percent = percent,
            ShareLimit::CpuTime(time) => self.cpu_time = time,
            ShareLimit::Wait(time) => self.wait = time,
        }
    }

    pub fn each(self) -> [ShareLimit; 5] {
        [
            ShareLimit::Weight(self.weight),
            ShareLimit::Concurrency(self.concurrency),
            ShareLimit::MemoryPercent(self.memory_percent),
            ShareLimit::CpuTime(self.cpu_time),
            ShareLimit::Wait(self.wait),
        ]
    }

    pub fn memory_bytes(self, of_worker: u64) -> u64 {
        self.memory_percent.map_or(of_worker, |percent| of_worker * u64::from(percent) / 100)
    }

    pub fn check_cpu_time(self, used_us: u64) -> crate::Result<()> {
        match self.cpu_time.filter(|limit| Duration::from_micros(used_us) > *limit) {
            Some(limit) => Err(crate::Code::Cancelled
                .error(format!("canceling statement due to its resource group's cpu_time ({limit:?})"))),
            None => Ok(()),
        }
    }
}

/// As an option of `CREATE RESOURCE GROUP`.
impl std::fmt::Display for ShareLimit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let quoted = |time: Duration| format!("'{}s'", time.as_secs_f64());
        let (name, value) = match *self {
            ShareLimit::Weight(weight) => ("weight", Some(weight.to_string())),
            ShareLimit::Concurrency(queries) => ("concurrency", queries.map(|it| it.to_string())),
            ShareLimit::MemoryPercent(percent) => ("memory", percent.map(|it| format!("'{it}%'"))),
            ShareLimit::CpuTime(time) => ("cpu_time", time.map(quoted)),
            ShareLimit::Wait(time) => ("wait", time.map(quoted)),
        };
        write!(formatter, "{name} = {}", value.as_deref().unwrap_or("DEFAULT"))
    }
}
