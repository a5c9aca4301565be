//! Keeps whole pages coming when more are asked for than the cluster can answer.
//!
//! Served in order, every query of a lasting overload is late. Refused one by one, nearly every page lacks a tile. So each
//! share has a *gate*, before planning, which lets in or refuses a [`Cohort`] at a time. It is idle
//! until a [`Surge`] has it hold queries back. The newest cohort then goes first, since it can still be in time.
//!
//! What is inside is measured against what has lately been answered in a second. So an error that all estimates share
//! cancels out, and it does not matter whether workers, planners or disks are the limit. Once the gate has room it stays open until much more is in,
//! since a page that straddles a cohort's end is lost unless the next goes too. Coordinators tell each other which cohorts
//! they have let in or refused, and follow.
//!
//! Invariant: whatever the others say, a gate holds nothing while it has room, and they can have it let in only so much more.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use berth_protocol::coordinators::GateReport;
use berth_types::{Code, hash};

use crate::admission::elsewhere::ShareElsewhere;
use crate::admission::surge::Surge;
use crate::admission::{Ticket, Verdict, wait_ran_out};
use crate::tuning::gate::{
    COHORT, COHORTS_MAX, COUNTS_FOR_GOALS, DECIDED_FOR, INSIDE_MIN, MARKS_OF_GOAL, ONE_OF_GOAL_MAX,
    PASSED_OF_WAIT, QUEUE_MIN, QUEUED_FROM, RATE_OVER, REFUSALS_OF_ANSWERS, SHEDDING_MARKS_OF_GOAL,
    STALLED_OF_GOAL, TOLD_FOR, TOO_OLD_OF_GOAL,
};

/// Queries that are let in or refused together, on all coordinators.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cohort(pub u64);

#[derive(Debug, Clone, Copy)]
pub enum End {
    Answered,
    /// As busy.
    Refused,
    Other,
}

/// What the gate goes by, as of the last tick.
#[derive(Debug, Clone, Copy)]
pub struct Rules {
    pub goal: Duration,
    pub wait_max: Duration,
    pub held_max: usize,
    /// So many queries are needed to keep this coordinator's part of the cores busy, however slow they are.
    pub inside_min: usize,
}

/// What lies behind the gate.
#[derive(Debug, Clone, Copy)]
pub struct Behind {
    pub running: usize,
    /// Those that run ask little of the cores, so they are waiting for something else.
    pub is_light: bool,
}

pub struct Gate {
    pub rules: Rules,
    /// Those that have passed lately.
    inside: BTreeMap<Ticket, Inside>,
    /// The others. They take no room, or a few that are stuck would shut out the rest.
    lingering: BTreeMap<Ticket, Inside>,
    /// Oldest first.
    held: VecDeque<Held>,
    /// The cohorts whose later queries pass or are refused at once, oldest first.
    decided: VecDeque<(Cohort, Decision, Duration)>,
    is_open: bool,
    /// Of queries, and of their estimated costs.
    answers: Rate,
    work: Rate,
    /// For lack of room, at the gate or behind it.
    refusals: Rate,
    /// When the middle one of those inside came in, as of the last tick.
    middle: Duration,
    /// When that or an older one was last answered, or there was none.
    last_moved: Duration,
    surge: Surge,
    /// As of the last tick.
    queue: usize,
    last_tick: Duration,
    last_shed: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq)]
enum Decision {
    /// A named page began while the gate was idle, which says nothing to other coordinators.
    Passed,
    LetIn,
    Shed,
}

struct Inside {
    /// To the gate, and through it.
    came: Duration,
    since: Duration,
    /// None until it has been planned, and if it needs no worker.
    cost_us: Option<u64>,
}

struct Held {
    cohort: Cohort,
    since: Duration,
    tickets: Vec<Ticket>,
}

/// So much a second.
#[derive(Default)]
struct Rate {
    /// These two fade alike.
    sum: f64,
    seconds: f64,
    since_tick: f64,
}

impl Cohort {
    const NAMED: u64 = 1 << 63;

    /// A page's tiles come within moments. Clocks that differ cost some pages of an overload, and nothing else.
    pub fn at(since_1970: Duration) -> Cohort {
        Cohort((since_1970.as_micros() / COHORT.as_micros()) as u64)
    }

    pub fn named(page: &str) -> Cohort {
        Cohort(page.bytes().fold(0, |digest, byte| hash::mix(digest ^ u64::from(byte))) | Self::NAMED)
    }

    fn is_named(self) -> bool {
        self.0 & Self::NAMED != 0
    }
}

impl Gate {
    pub fn new(now: Duration, rules: Rules) -> Gate {
        let (inside, lingering, held, decided, answers, work, refusals, surge) = Default::default();
        Gate {
            rules,
            inside,
            lingering,
            held,
            decided,
            is_open: false,
            answers,
            work,
            refusals,
            middle: now,
            last_moved: now,
            surge,
            queue: 0,
            last_tick: now,
            last_shed: None,
        }
    }

    pub fn held(&self) -> usize {
        self.held.iter().map(|held| held.tickets.len()).sum()
    }

    pub fn queries(&self) -> usize {
        self.inside.len() + self.lingering.len() + self.held()
    }

    /// For the other coordinators.
    pub fn report(&self) -> GateReport {
        let lately = self.decided.iter().filter(|(.., at)| self.last_tick < *at + TOLD_FOR);
        let [cohorts, shed] = [Decision::LetIn, Decision::Shed].map(|decision| {
            lately.clone().filter(|it| it.1 == decision).map(|(cohort, ..)| cohort.0).collect()
        });
        let is_refusing = self.last_shed.is_some_and(|at| self.last_tick < at + TOLD_FOR);
        GateReport { queue: self.queue, answers_a_second: self.answers.recent(), cohorts, shed, is_refusing }
    }

    pub fn approach(
        &mut self,
        now: Duration,
        ticket: Ticket,
        cohort: Cohort,
        behind: Behind,
    ) -> Vec<Verdict> {
        let decision = self.decision(cohort);
        if decision == Some(Decision::Shed) && self.surge.is_shedding() {
            return vec![(ticket, Err(shed()))];
        }
        if !self.is_holding() || decision.is_some_and(|it| it != Decision::Shed) && !self.is_overrun() {
            if decision.is_none() && cohort.is_named() {
                self.decide(now, cohort, Decision::Passed);
            }
            self.inside.insert(ticket, Inside { came: now, since: now, cost_us: None });
            return vec![(ticket, Ok(()))];
        }
        match self.held.iter_mut().rev().find(|held| held.cohort == cohort) {
            Some(held) => held.tickets.push(ticket),
            None => self.held.push_back(Held { cohort, since: now, tickets: vec![ticket] }),
        }
        self.is_open &= self.fullness() < self.marks()[1];
        let mut verdicts = if self.is_open && self.overdue(now).is_none() {
            self.begin(now, cohort)
        } else {
            self.fill(now, behind)
        };
        if self.held() > self.rules.held_max {
            let full =
                format!("busy: the queue is full, with {} queries waiting; try again in 1 s", self.held());
            let refused = self.refuse_oldest(now, Code::Busy.error(full));
            self.refusals.add(refused.len() as f64);
            verdicts.extend(refused);
        }
        verdicts
    }

    pub fn note_cost(&mut self, ticket: Ticket, cost_us: u64) {
        self.inside.entry(ticket).and_modify(|inside| inside.cost_us = Some(cost_us));
    }

    /// Whether it was held, inside or refused.
    pub fn leave(&mut self, now: Duration, ticket: Ticket, end: End, behind: Behind) -> Vec<Verdict> {
        if let Some(inside) = self.inside.remove(&ticket).or_else(|| self.lingering.remove(&ticket)) {
            match end {
                End::Answered => {
                    if inside.since <= self.middle {
                        self.last_moved = now;
                    }
                    // A kept result that never stood in the queue says nothing of how fast that moves.
                    if inside.cost_us.is_some() || now >= inside.came + QUEUED_FROM {
                        self.answers.add(1.0);
                        self.work.add(inside.cost_us.unwrap_or(1) as f64);
                    }
                }
                End::Refused => self.refusals.add(1.0),
                End::Other => {}
            }
        } else {
            self.held.iter_mut().for_each(|held| held.tickets.retain(|other| *other != ticket));
            self.held.retain(|held| !held.tickets.is_empty());
        }
        self.fill(now, behind)
    }

    /// Decides as another coordinator has.
    pub fn follow(&mut self, now: Duration, report: &GateReport) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        for cohort in report.shed.iter().copied().map(Cohort) {
            if self.surge.is_shedding() && self.decision(cohort).is_none() {
                verdicts.extend(self.refuse(now, cohort, shed()));
            }
        }
        for cohort in report.cohorts.iter().copied().map(Cohort) {
            if self.is_holding() && self.decision(cohort).is_none() && !self.is_overrun() {
                verdicts.extend(self.begin(now, cohort));
            }
        }
        verdicts
    }

    pub fn tick(&mut self, now: Duration, behind: Behind, others: &ShareElsewhere) -> Vec<Verdict> {
        let Rules { goal, wait_max, .. } = self.rules;
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.last_tick, now));
        [&mut self.answers, &mut self.work, &mut self.refusals]
            .into_iter()
            .for_each(|rate| rate.tick(elapsed));
        self.lingering.extend(self.inside.extract_if(.., |_, it| now >= it.since + goal * COUNTS_FOR_GOALS));
        self.decided.retain(|(.., at)| now < *at + DECIDED_FOR);
        // A queue also grows while a fault stalls the cluster, and is then best waited out.
        let is_stalled = self.watch_for_stall(now);
        self.queue = if is_stalled || self.is_underused(behind) { 0 } else { self.queries() };
        // One gate that held queries back alone would only leave the cores to the others' queries.
        let answers = self.answers.recent() + others.answers_a_second;
        let queue = if is_stalled { 0 } else { self.queue + others.queue };
        self.surge.watch(now, queue, answers, (goal, wait_max));
        // A queue does not grow while it overflows, or while another gate sheds.
        // A rate is never zero, so before any answer it alone would take every burst for an overflow.
        let overflows = queue > QUEUE_MIN
            && self.refusals.sum >= 1.0
            && self.refusals.recent() > self.answers.recent() * REFUSALS_OF_ANSWERS;
        if overflows || others.is_refusing && !is_stalled {
            self.surge = Surge::Shedding { last_refusal: now };
        }
        let (mut verdicts, is_shedding) = (Vec::new(), self.surge.is_shedding());
        while let Some(waited) = self.held.front().map(|oldest| now.saturating_sub(oldest.since)) {
            verdicts.extend(if waited >= wait_max {
                self.refuse_oldest(now, wait_ran_out(wait_max))
            } else if !self.is_holding() {
                self.let_in(now, 0)
            } else if is_shedding && waited >= goal.mul_f64(TOO_OLD_OF_GOAL) {
                self.refuse_oldest(now, shed())
            } else {
                break;
            });
        }
        verdicts.extend(self.fill(now, behind));
        verdicts
    }

    pub fn is_holding(&self) -> bool {
        self.surge.is_holding()
    }

    /// However long a queue is, its front is answered. What a fault has caught stays, even if newer queries get past it.
    fn watch_for_stall(&mut self, now: Duration) -> bool {
        let mut times = Vec::from_iter(self.inside.values().map(|inside| inside.since));
        times.sort_unstable();
        self.middle = times.get(times.len() / 2).copied().unwrap_or(now);
        if self.queries() == 0 {
            self.last_moved = now;
        }
        now >= self.last_moved + self.rules.goal.mul_f64(STALLED_OF_GOAL)
    }

    fn decision(&self, cohort: Cohort) -> Option<Decision> {
        self.decided.iter().rfind(|it| it.0 == cohort).map(|it| it.1)
    }

    fn decide(&mut self, now: Duration, cohort: Cohort, decision: Decision) {
        if self.decided.len() == COHORTS_MAX {
            self.decided.pop_front();
        }
        self.decided.push_back((cohort, decision, now));
    }

    /// The part of the goal that those inside would take, and none while they are too few to keep the cores busy.
    fn fullness(&self) -> f64 {
        let (usual_us, a_goal_us) =
            (self.work.recent() / self.answers.recent(), self.work.recent() * self.rules.goal.as_secs_f64());
        let part = |inside: &Inside| {
            (inside.cost_us.map_or(usual_us, |it| it as f64) / a_goal_us).min(ONE_OF_GOAL_MAX)
        };
        match self.inside.len() < self.rules.inside_min.max(INSIDE_MIN) {
            true => 0.0,
            false => self.inside.values().map(part).sum(),
        }
    }

    /// The fullness below which it opens, and that at which it shuts.
    fn marks(&self) -> [f64; 2] {
        if self.surge.is_shedding() { SHEDDING_MARKS_OF_GOAL } else { MARKS_OF_GOAL }
    }

    /// As by a client that gives all of its queries one name.
    fn is_overrun(&self) -> bool {
        self.fullness() > 1.0
    }

    /// Fewer of such queries at once would only give fewer answers.
    fn is_underused(&self, behind: Behind) -> bool {
        behind.is_light && self.inside.len() + self.lingering.len() < behind.running + INSIDE_MIN
    }

    fn fill(&mut self, now: Duration, behind: Behind) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        while self.is_holding() && (self.fullness() < self.marks()[0] || self.is_underused(behind)) {
            self.is_open = true;
            let Some(newest) = self.held.back() else { break };
            verdicts.extend(self.begin(now, self.overdue(now).unwrap_or(newest.cohort)));
        }
        verdicts
    }

    /// The oldest cohort, if newer ones have passed it for long enough.
    fn overdue(&self, now: Duration) -> Option<Cohort> {
        let passed_for = self.rules.wait_max.mul_f64(PASSED_OF_WAIT).max(self.rules.goal);
        self.held.front().filter(|oldest| now >= oldest.since + passed_for).map(|oldest| oldest.cohort)
    }

    fn begin(&mut self, now: Duration, cohort: Cohort) -> Vec<Verdict> {
        self.decide(now, cohort, Decision::LetIn);
        let at = self.held.iter().rposition(|held| held.cohort == cohort);
        at.map(|at| self.let_in(now, at)).unwrap_or_default()
    }

    fn let_in(&mut self, now: Duration, at: usize) -> Vec<Verdict> {
        let Held { since: came, tickets, .. } = self.held.remove(at).expect("it is held");
        self.inside
            .extend(tickets.iter().map(|ticket| (*ticket, Inside { came, since: now, cost_us: None })));
        tickets.into_iter().map(|ticket| (ticket, Ok(()))).collect()
    }

    fn refuse_oldest(&mut self, now: Duration, error: berth_types::Error) -> Vec<Verdict> {
        self.surge.note_refusal(now);
        self.last_shed = self.surge.is_shedding().then_some(now);
        self.refuse(now, self.held.front().expect("one is held").cohort, error)
    }

    fn refuse(&mut self, now: Duration, cohort: Cohort, error: berth_types::Error) -> Vec<Verdict> {
        self.decide(now, cohort, Decision::Shed);
        let at = self.held.iter().position(|held| held.cohort == cohort);
        let tickets = at.and_then(|at| self.held.remove(at)).map(|held| held.tickets).unwrap_or_default();
        tickets.into_iter().map(|ticket| (ticket, Err(error.clone()))).collect()
    }
}

fn shed() -> berth_types::Error {
    let again = DECIDED_FOR.as_secs();
    Code::Busy.error(format!("busy: more queries arrive than the cluster can answer; try again in {again} s"))
}

impl Rate {
    fn add(&mut self, amount: f64) {
        self.since_tick += amount;
    }

    fn tick(&mut self, elapsed: Duration) {
        self.sum = self.sum * left_of(RATE_OVER, elapsed) + std::mem::take(&mut self.since_tick);
        self.seconds = self.seconds * left_of(RATE_OVER, elapsed) + elapsed.as_secs_f64();
    }

    /// Never zero.
    fn recent(&self) -> f64 {
        self.sum.max(f64::EPSILON) / self.seconds.max(RATE_OVER.as_secs_f64() / 4.0)
    }
}

/// The part that is left of what fades `over` some time.
fn left_of(over: Duration, elapsed: Duration) -> f64 {
    (-elapsed.div_duration_f64(over)).exp()
}
