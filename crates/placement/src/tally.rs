//! The choices made so far, and when each worker would finish because of them.

use berth_plan::hash::mix;
use berth_plan::{Piece, Share, WorkerId};

use crate::{Choice, Health, Instance, Problem};

/// A worker's position in the tally. Only workers that are looked at get one, so that a small problem
/// stays cheap in a large cluster.
pub type Seat = usize;

const NOBODY: u32 = u32::MAX;

pub struct Tally<'a> {
    problem: &'a Problem<'a>,
    /// How much sooner a worker must finish to be worth an instance that it does not have yet.
    toll_us: f32,
    seat_of: Vec<u32>,
    accounts: Vec<Account>,
    /// For each of the problem's work, the seat that has it whole.
    whole: Vec<u32>,
    pieces: Vec<(Seat, Piece)>,
}

pub struct Account {
    pub worker: WorkerId,
    pub health: Health,
    /// When it would finish an instance with an empty share.
    start_us: f32,
    /// Time taken for each microsecond of cost.
    pub pace: f32,
    cost_us: f32,
    pub parts: u32,
}

impl Account {
    pub fn finish_us(&self) -> f32 {
        self.start_us + self.cost_us * self.pace
    }
}

impl<'a> Tally<'a> {
    pub fn new(problem: &'a Problem<'a>, toll_us: f32) -> Tally<'a> {
        Tally {
            problem,
            toll_us,
            seat_of: vec![NOBODY; problem.workers.len() + 1],
            accounts: Vec::new(),
            whole: vec![NOBODY; problem.work.len()],
            pieces: Vec::new(),
        }
    }

    #[inline]
    pub fn seat(&mut self, worker: WorkerId) -> Seat {
        // All unknown workers share the last entry, which is down.
        let index = worker.index().min(self.problem.workers.len());
        if self.seat_of[index] == NOBODY {
            self.seat_of[index] = self.accounts.len() as u32;
            self.open_account(worker);
        }
        self.seat_of[index] as Seat
    }

    #[cold]
    fn open_account(&mut self, worker: WorkerId) {
        let problem = self.problem;
        let (start_us, pace) = problem.workers.get(worker.index()).map_or((0.0, 1.0), |view| {
            // Coordinators that see the same loads must not break ties the same way.
            let tie_break = (mix(problem.seed ^ u64::from(worker.0)) >> 54) as f32 / 1024.0;
            let fixed_us = problem.fixed_cost_us * (view.slowdown + tie_break / 8.0);
            (view.wait_us() + fixed_us, 1.0 / view.speed())
        });
        let health = problem.health(worker);
        self.accounts.push(Account { worker, health, start_us, pace, cost_us: 0.0, parts: 0 });
    }

    pub fn accounts(&self) -> &[Account] {
        &self.accounts
    }

    /// The healthiest of `candidates`, and among those the policy's choice. Each comes with a handicap in
    /// microseconds. `salt` tells this choice from the problem's others.
    #[inline]
    pub fn best(
        &mut self,
        candidates: impl Iterator<Item = (WorkerId, f32)>,
        cost_us: f32,
        salt: u64,
    ) -> Option<Seat> {
        let mut best = (Health::Down, f32::NEG_INFINITY, None);
        for (worker, handicap_us) in candidates {
            let seat = self.seat(worker);
            let account = &self.accounts[seat];
            let score = match self.problem.policy.choice {
                Choice::Ledger => {
                    let toll_us = if account.parts == 0 { self.toll_us } else { 0.0 };
                    account.finish_us() + cost_us * account.pace + toll_us + handicap_us
                }
                Choice::Random => (mix(mix(self.problem.seed ^ salt) ^ u64::from(worker.0)) >> 40) as f32,
                Choice::LeastLoaded => {
                    let view = self.problem.workers.get(worker.index());
                    view.map_or(0.0, |view| view.wait_us()) + worker.0 as f32 / 1024.0
                }
            };
            if account.health < best.0 || (account.health == best.0 && score < best.1) {
                best = (account.health, score, Some(seat));
            }
        }
        best.2
    }

    /// Gives the problem's work at `position` to `seat`, uncut.
    #[inline]
    pub fn give(&mut self, position: usize, seat: Seat) {
        assert_eq!(self.whole[position], NOBODY, "work is given once");
        self.whole[position] = seat as u32;
        self.charge(seat, self.problem.work[position].cost_us);
    }

    pub fn give_piece(&mut self, piece: Piece, cost_us: f32, seat: Seat) {
        self.pieces.push((seat, piece));
        self.charge(seat, cost_us);
    }

    #[inline]
    fn charge(&mut self, seat: Seat, cost_us: f32) {
        self.accounts[seat].cost_us += cost_us;
        self.accounts[seat].parts += 1;
    }

    /// Undoes [`Tally::give`] for all that `seats` have, and returns its positions.
    pub fn take_back(&mut self, seats: &[Seat]) -> Vec<usize> {
        let mut positions = Vec::new();
        for (position, seat) in self.whole.iter_mut().enumerate() {
            if seats.contains(&(*seat as Seat)) {
                let account = &mut self.accounts[*seat as Seat];
                account.cost_us -= self.problem.work[position].cost_us;
                account.parts -= 1;
                *seat = NOBODY;
                positions.push(position);
            }
        }
        positions
    }

    pub fn instances(self) -> Vec<Instance> {
        let share = |account: &Account| Share {
            whole: Vec::with_capacity(account.parts as usize),
            pieces: Vec::new(),
        };
        let mut shares: Vec<Share> = self.accounts.iter().map(share).collect();
        for (work, seat) in self.problem.work.iter().zip(self.whole).filter(|(_, seat)| *seat != NOBODY) {
            match work.piece {
                Some(piece) => shares[seat as Seat].pieces.push(piece),
                None => shares[seat as Seat].whole.push(work.unit),
            }
        }
        for (seat, piece) in self.pieces {
            shares[seat].pieces.push(piece);
        }
        let used = self.accounts.iter().zip(shares).filter(|(account, _)| account.parts > 0);
        used.map(|(account, mut share)| {
            share.pieces.sort_unstable();
            let cost_us = (account.cost_us + self.problem.fixed_cost_us) as u64;
            Instance { worker: account.worker, share, cost_us }
        })
        .collect()
    }
}

/// Moves the positions of work that costs over `large_us` to the front, largest first, and counts them.
/// The order of the rest hardly changes the balance, and sorting it would double the solver's time.
pub fn largest_first(problem: &Problem, positions: &mut Vec<usize>, large_us: f32) -> usize {
    let cost_us = |position: &usize| problem.work[*position].cost_us;
    let mut large: Vec<usize> = positions.extract_if(.., |position| cost_us(position) > large_us).collect();
    large.sort_by(|a, b| cost_us(b).total_cmp(&cost_us(a)));
    let count = large.len();
    positions.splice(..0, large);
    count
}
