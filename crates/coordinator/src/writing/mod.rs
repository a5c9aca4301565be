//! A write whose rows the workers encode and stage: its plan, and the orders for its attempts.

pub mod graph;

use std::sync::Arc;

use berth_protocol::writes::{WriteOrders, WriteStep};
use berth_scheduler::supervisor::{Role, Task};
use berth_types::{FragmentId, Graph, Result, TableState};
use berth_writer::{Delegation, SMALL_BYTES_MAX};
use bytes::Bytes;

/// Up to here, changes go on to the coordinator. In the form that they travel in they take up to four times their size,
/// and a transaction that is small must stay so, for the sake of its savepoints.
pub const RELAYED_BYTES_MAX: u64 = 4 * SMALL_BYTES_MAX as u64;

pub struct WritePlan {
    /// Of the table that is written.
    pub state: Arc<TableState>,
    /// See [`WriteOrders::target`].
    pub target: Bytes,
    /// If the converting fragment may stage rows itself, the number of buckets that are its partitions.
    pub source_buckets: Option<u32>,
    /// The query's last fragment, with the most rows that are wanted of it.
    pub limit: Option<(FragmentId, u64)>,
    /// However few they are.
    pub stages_all: bool,
}

/// One run of a [`WritePlan`].
pub struct WriteRun {
    pub delegation: Delegation,
    pub is_checked: bool,
}

impl WritePlan {
    pub fn rows_max(&self, task: &Task) -> Option<u64> {
        self.limit.filter(|(fragment, _)| *fragment == task.fragment).map(|(_, rows)| rows)
    }

    pub fn orders(&self, run: &WriteRun, graph: &Graph, task: &Task) -> Result<Option<Box<WriteOrders>>> {
        let (table, converting) = (&self.state.table, graph::converting(graph));
        let unless_forced = |bytes| if self.stages_all { 0 } else { bytes };
        let (step, staging) = match task.fragment {
            _ if task.role != Role::Fragment => return Ok(None),
            fragment if fragment == converting => {
                let relayed_bytes_max = unless_forced(SMALL_BYTES_MAX as u64);
                (WriteStep::Convert, self.source_buckets.map(|buckets| (buckets, relayed_bytes_max)))
            }
            fragment if fragment == graph::collecting(graph) => {
                let is_large = task.stage_input_bytes > unless_forced(RELAYED_BYTES_MAX);
                (WriteStep::Collect, is_large.then_some((table.buckets(), 0)))
            }
            _ => return Ok(None),
        };
        let orders =
            |(partitions, bytes_max)| run.delegation.orders(table, (&task.assignment, partitions), bytes_max);
        let (staging, is_checked) = (staging.map(orders).transpose()?, run.is_checked);
        Ok(Some(Box::new(WriteOrders { target: self.target.clone(), is_checked, step, staging })))
    }
}
