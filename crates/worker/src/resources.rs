//! What the attempts on one worker all use.

use std::sync::Arc;

use berth_replication::Replicas;
use berth_rpc::Network;

use crate::cpu::Cpu;
use crate::metrics::Metrics;
use crate::plan_cache::PlanCache;
use crate::slots::AllSlots;

pub struct Resources {
    /// The worker's, for errors.
    pub name: String,
    pub network: Network,
    pub replicas: Arc<Replicas>,
    pub cpu: Arc<Cpu>,
    pub slots: AllSlots,
    pub plan_cache: PlanCache,
    pub summaries: Arc<berth_partials::Store>,
    pub rollups: Arc<berth_partials::Rollups>,
    pub spill_disk: Arc<berth_exchange::SpillDisk>,
    pub metrics: Metrics,
    /// Drivers that wait for other queries to give memory back queue on this.
    pub memory_queue: tokio::sync::Mutex<()>,
    /// Pages for which there is no memory to spare are fetched one at a time, so that some is left to serve them.
    pub page_queue: tokio::sync::Mutex<()>,
    /// Plans that must wait take turns, so that one may have more than the half that all the others share.
    pub plan_queue: tokio::sync::Mutex<()>,
    /// Whether the process has grown well past its limits, by what the kernel says.
    pub is_overgrown: fn() -> bool,
}
