//! What the other coordinators have admitted, by their last reports.

use std::collections::BTreeMap;

use berth_protocol::coordinators::InFlight;
use berth_types::{Incarnation, ShareId};

/// A query's place in the line of a resource group that limits its concurrency. It is later than all that its
/// coordinator had heard of, as in Lamport's bakery.
pub type Turn = (u64, Incarnation);

#[derive(Debug, Clone, Default)]
pub struct Elsewhere {
    pub coordinators: usize,
    pub cost_us: u64,
    /// Running or waiting.
    pub queries: usize,
    pub shares: BTreeMap<ShareId, ShareElsewhere>,
}

#[derive(Debug, Clone, Default)]
pub struct ShareElsewhere {
    pub weight: u32,
    /// Those that have its queries.
    pub coordinators: usize,
    pub running: usize,
    pub waiting: usize,
    pub turns: Vec<Turn>,
    /// At their gates.
    pub queue: usize,
    pub answers_a_second: f64,
    pub is_refusing: bool,
}

impl Elsewhere {
    pub fn of<'a>(reports: impl Iterator<Item = &'a InFlight>) -> Elsewhere {
        let mut all = Elsewhere::default();
        for report in reports {
            all.coordinators += 1;
            all.cost_us += report.cost_us;
            all.queries += report.queries;
            for reported in &report.shares {
                let share = all.shares.entry(reported.id).or_default();
                share.weight = reported.weight;
                share.coordinators += 1;
                share.running += reported.running;
                share.waiting += reported.waiting;
                share.queue += reported.gate.queue;
                share.answers_a_second += reported.gate.answers_a_second;
                share.is_refusing |= reported.gate.is_refusing;
                share.turns.extend(reported.turns.iter().map(|turn| (*turn, report.coordinator)));
            }
        }
        all
    }

    pub fn share(&self, id: ShareId) -> &ShareElsewhere {
        static ABSENT: ShareElsewhere = ShareElsewhere {
            weight: 0,
            coordinators: 0,
            running: 0,
            waiting: 0,
            turns: Vec::new(),
            queue: 0,
            answers_a_second: 0.0,
            is_refusing: false,
        };
        self.shares.get(&id).unwrap_or(&ABSENT)
    }

    pub fn last_turn(&self) -> u64 {
        self.shares.values().flat_map(|share| &share.turns).map(|(number, _)| *number).max().unwrap_or(0)
    }
}
