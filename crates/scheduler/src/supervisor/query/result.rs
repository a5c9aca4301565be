//! The result fragment, which runs only as far ahead as the client reads.
//!
//! Its partitions are taken in ascending order, in *waves*. Each wave is a stage of its own. Complete waves are offered
//! to the coordinator in order, as *deliveries*, and are freed once it has read them.
//!
//! ```text
//! partitions   0 │ 1 2 3 │ 4 5 6 │ 7 8 9 │ 10 11 12 │ 13 14 15 ...
//!              delivered   being   complete  running    in no wave yet
//!                          read
//! ```
//!
//! A LIMIT ends the query as soon as the waves so far have enough rows. If the first partition alone is large, a
//! *preview* wave makes just a few of its rows, and the coordinator leaves those out of the next delivery.
//!
//! Invariant: each partition's rows reach the client once, and all of them come from inputs that no reader could tell
//! apart. An input that is *repeatable* is simply made again. After any other, the delivered waves are *replayed*: they
//! are made again too, and the coordinator goes on only if they give the rows that the client has. Since that may fail,
//! nothing of such a result is offered until it is whole, or too large to hold back. A larger one the coordinator may
//! *withhold* on its disk. While it does, the result can simply start again.

use std::ops::Range;

use berth_types::{AttemptId, Code, Error, FragmentId, Result};

use crate::placement::Work;
use crate::supervisor::stage::{Phase, Stage, Summary, Wave};
use crate::supervisor::wave_sizes::{self, WaveSizes, Yield};
use crate::supervisor::{
    Action, Cluster, Delivery, InputSources, Outputs, ResultOutput, Sequel, Supervisor, cost, query,
};
use crate::tuning::waves::{
    AHEAD_MIN, AHEAD_WAVES, GROW_EVERY, GROWTH_FOR_LENGTH_MAX, HELD_BACK_WAVES, PREVIEW_ROWS,
    STARTED_AT_ONCE_MAX,
};

#[derive(Default)]
pub(super) struct Waves {
    /// None until the fragment's inputs are complete.
    sizes: Option<WaveSizes>,
    /// The stage of the first wave, and that of the first which has not been delivered.
    first: usize,
    next: usize,
    /// How many waves from `next` on are in the delivery that was offered last, until it has been read.
    offered: usize,
    /// During a replay, the waves that were `offered` when it began. Those before them are replayed.
    resumed: Option<Range<usize>>,
    is_being_read: bool,
    has_reached_client: bool,
    /// The coordinator has passed none of the deliveries on.
    is_withheld: bool,
    delivered_rows: u64,
    delivered_bytes: f64,
    /// How often waves and deliveries have grown by their first size.
    growths: u32,
    /// The rows that the delivered waves got of each input. None once they were not all of one making.
    received: Option<Vec<u64>>,
    pub summary: Summary,
}

impl Supervisor {
    /// Whether the workers have nothing left to do but hand out rows, unless one is lost.
    pub fn is_result_made(&self) -> bool {
        self.is_last_wave_open() && self.undelivered().all(|stage| self.is_complete(stage))
    }

    /// Whether the delivery that is being read is the first, and a loss could spoil it and those after it.
    pub fn should_withhold(&self) -> bool {
        !self.waves.has_reached_client && self.may_lose_an_unrepeatable_input()
    }

    pub fn set_withheld(&mut self, is_withheld: bool) {
        self.waves.is_withheld = is_withheld;
    }

    /// Some, if the result has gone on for so long that its waves should [`grow`](Self::grow). The coordinator would then
    /// have to hold back this many bytes.
    pub fn room_to_grow(&self) -> Option<usize> {
        let Waves { delivered_bytes, growths, .. } = self.waves;
        let wave_bytes = f64::from(self.options.wave_bytes);
        let is_due = delivered_bytes > f64::from(growths + 1) * GROW_EVERY * wave_bytes;
        (is_due && growths + 1 < GROWTH_FOR_LENGTH_MAX).then(|| self.held_back_bytes(growths + 1) as usize)
    }

    pub fn grow(&mut self) {
        self.waves.growths += 1;
        let growths = f64::from(self.waves.growths);
        self.waves.sizes.as_mut().expect("waves were delivered").scale((growths + 1.0) / growths);
    }

    fn held_back_bytes(&self, growths: u32) -> f64 {
        HELD_BACK_WAVES * f64::from(self.options.wave_bytes) * f64::from(growths + 1)
    }

    pub(super) fn result_fragment(&self) -> FragmentId {
        FragmentId(self.graph.fragments.len() as u16 - 1)
    }

    pub(super) fn advance_result(&mut self, cluster: &mut dyn Cluster) -> Result<()> {
        if let Some(input_sources) = self.input_sources(self.result_fragment()) {
            if self.waves.sizes.is_none() && !self.waves.is_being_read {
                self.begin_result(&input_sources);
            }
            for _ in 0..STARTED_AT_ONCE_MAX {
                self.open_wave();
            }
            let ahead = if self.waves.resumed.is_some() { AHEAD_WAVES as usize } else { usize::MAX };
            for stage in self.undelivered().take(ahead) {
                if matches!(self.stages[stage].phase, Phase::Waiting) {
                    self.start_stage(stage, input_sources.clone(), cluster)?;
                }
            }
        }
        self.offer()
    }

    pub(super) fn note_delivered(&mut self, cluster: &mut dyn Cluster) -> Result<()> {
        if !std::mem::take(&mut self.waves.is_being_read) {
            return Ok(());
        }
        for stage in self.undelivered().take(std::mem::take(&mut self.waves.offered)) {
            if !self.is_preview(stage) {
                self.waves.delivered_rows += self.made(stage).rows as u64;
                self.waves.delivered_bytes += self.made(stage).bytes;
                let received = self.received(stage);
                self.waves.received.iter_mut().flatten().zip(received).for_each(|(all, rows)| *all += rows);
            }
            let Stage { relays, roots, work, wave, .. } = std::mem::take(&mut self.stages[stage]);
            (self.stages[stage].work, self.stages[stage].wave) = (work, wave);
            relays.into_iter().chain(roots).for_each(|root| self.attempts.free_tree(root, &mut self.actions));
            self.waves.next += 1;
        }
        self.waves.has_reached_client = true;
        if self.waves.resumed.is_none() && !self.waves.is_withheld {
            self.recovery.note_progress(self.now);
        }
        self.waves.resume();
        self.recovery.unread.clear();
        self.advance_result(cluster)
    }

    /// The result has no other reader to be a witness, and losing it can cost the whole query. So a producer that
    /// still answers is asked once more.
    pub(super) fn read_again(
        &mut self,
        id: AttemptId,
        is_partly_read: bool,
        cluster: &mut dyn Cluster,
    ) -> Result<()> {
        if !std::mem::take(&mut self.waves.is_being_read) {
            return Ok(());
        }
        self.waves.has_reached_client |= is_partly_read;
        if cluster.is_suspected(self.attempts[id].worker) || self.recovery.unread.contains(&id) {
            return self.lose_output(id, cluster);
        }
        self.recovery.unread.push(id);
        self.offer()
    }

    /// Some input is being made again. What was made from the old one stays only if the new one will be as good.
    pub(super) fn reset_result(&mut self, is_repeatable: bool) -> Result<()> {
        let mut has_begun = self.waves.has_reached_client || self.waves.is_being_read;
        if has_begun && !is_repeatable {
            if !self.waves.is_withheld {
                return self.replay();
            }
            self.recovery.unread.clear();
            self.actions.push(Action::Restart);
            has_begun = false;
        }
        for stage in self.undelivered() {
            match has_begun && self.is_complete(stage) {
                true => self.stages[stage].is_stale = true,
                false => self.reset(stage),
            }
        }
        match has_begun {
            true => self.waves.received = None,
            false => self.waves = Waves::starting_at(self.stages.len()),
        }
        Ok(())
    }

    /// Where two makings may sort by different values, only the ranges keep the rows of both in one order.
    pub(super) fn lose_ranges(&self) -> Result<()> {
        let has_begun = self.waves.has_reached_client || self.waves.is_being_read;
        let is_spoiled = has_begun && !self.waves.is_withheld && self.graph.is_sorted_inexactly();
        if is_spoiled { Err(cannot_go_on()) } else { Ok(()) }
    }

    fn replay(&mut self) -> Result<()> {
        if self.waves.sizes.is_none() || self.is_preview(self.waves.first) {
            return Err(cannot_go_on());
        }
        self.undelivered().for_each(|stage| self.reset(stage));
        let Waves { first, next, offered, growths, .. } = self.waves;
        self.waves = Waves {
            sizes: self.waves.sizes.take(),
            resumed: Some(self.waves.resumed.take().unwrap_or(next..next + offered)),
            has_reached_client: true,
            growths,
            received: Some(vec![0; self.graph.result().program.inputs.len()]),
            summary: std::mem::take(&mut self.waves.summary),
            ..Waves::starting_at(first)
        };
        self.waves.resume();
        self.recovery.unread.clear();
        self.actions.push(Action::Rewind);
        Ok(())
    }

    /// Whether `is_such` accepts the phase of any wave that is yet to be delivered, or to be opened.
    pub(super) fn any_wave(&self, is_such: impl Fn(&Phase) -> bool) -> bool {
        let is_merging = self.waves.sizes.is_none() && self.waves.is_being_read;
        !is_merging && !self.is_last_wave_open() && is_such(&Phase::Waiting)
            || self.undelivered().any(|stage| is_such(&self.stages[stage].phase))
    }

    /// Whether it is a wave that the coordinator has yet to read, and is not reading.
    pub(super) fn awaits_delivery(&self, stage: usize) -> bool {
        stage >= self.waves.next + if self.waves.is_being_read { self.waves.offered } else { 0 }
    }

    pub(super) fn complete_wave(&mut self, stage: usize) {
        let Yield { rows, bytes, .. } = self.made(stage);
        if !self.is_preview(stage) {
            let sizes = self.waves.sizes.as_mut().expect("a wave was sized");
            sizes.observe(&self.stages[stage].work, rows as u64, bytes as u64);
        }
    }

    pub(super) fn rows_max(&self, stage: usize) -> Option<u64> {
        let wave = self.stages[stage].wave?;
        if wave.is_preview { Some(PREVIEW_ROWS) } else { self.graph.assembly.rows_max() }
    }

    fn begin_result(&mut self, input_sources: &InputSources) {
        let (graph, id) = (self.graph.clone(), self.result_fragment());
        let fragment = graph.result();
        if query::may_merge(fragment)
            && input_sources.iter().flatten().all(|sources| sources.materialized.is_empty())
        {
            self.waves.is_being_read = true;
            return self.actions.push(Action::Deliver(Delivery::Merge(input_sources.clone())));
        }
        let (shuffled, _) = self.survey_inputs(fragment);
        let work = cost::work(fragment, self.sizes.ns_per_row[id.index()], &self.sizes, &shuffled);
        // A sorted wave runs on one core, so it is sized by what it reads, though a filter may leave little of that.
        let guess = if graph.assembly.is_sorted {
            (shuffled.rows as f64, shuffled.bytes as f64)
        } else {
            let is_shuffled = shuffled.rows > 0 && fragment.program.scans().all(|scan| scan.replicated);
            let error = shuffled.rows as f64 / cost::shuffled_rows(&graph, fragment).max(1) as f64;
            let rows = fragment.estimated_rows * if is_shuffled { error } else { 1.0 };
            (rows, rows * fragment.estimated_row_bytes)
        };
        let wave_bytes = wave_sizes::grown(self.options.wave_bytes, &fragment.program.inputs, input_sources);
        let mut sizes = WaveSizes::new(work, wave_bytes, guess, !graph.assembly.is_sorted);
        let may_preview = graph.fragments.iter().all(|fragment| fragment.is_repeatable)
            && !(graph.assembly.is_sorted || fragment.runs_once())
            && graph.assembly.rows_max().is_none_or(|rows| rows > PREVIEW_ROWS);
        match sizes.oversized().filter(|_| may_preview) {
            Some(first) => self.add_wave(vec![first], true),
            None => self.add_wave(sizes.take(true, graph.assembly.rows_max().map(|rows| rows as f64)), false),
        }
        self.waves.sizes = Some(sizes);
        self.waves.received = Some(vec![0; input_sources.len()]);
    }

    fn add_wave(&mut self, work: Vec<Work>, is_preview: bool) {
        self.stages.push(Stage { work, wave: Some(Wave { is_preview }), ..Stage::default() });
    }

    /// Adds a wave, if the first has shown what they give, and the client is not too far behind.
    fn open_wave(&mut self) {
        let Some(sizes) = self.waves.sizes.as_ref().filter(|sizes| !sizes.is_exhausted()) else { return };
        let is_first_awaited = self.waves.next == self.waves.first && !self.is_complete(self.waves.first);
        if is_first_awaited || self.waves.resumed.is_some() {
            return;
        }
        let wave_bytes = f64::from(self.options.wave_bytes);
        let (mut rows, mut bytes) = (self.waves.delivered_rows as f64, 0.0);
        for stage in self.undelivered().filter(|stage| !self.is_preview(*stage)) {
            let is_complete = self.is_complete(stage);
            let given = if is_complete { self.made(stage) } else { sizes.expected(&self.stages[stage].work) };
            rows += given.rows;
            bytes += if is_complete { given.bytes } else { given.bytes.max(wave_bytes) };
        }
        let wanted = self.graph.assembly.rows_max().map(|rows_max| rows_max as f64 - rows);
        let is_far_ahead = bytes >= AHEAD_WAVES * wave_bytes && self.undelivered().len() >= AHEAD_MIN;
        if !is_far_ahead && wanted.is_none_or(|rows| rows > 0.0) {
            let work = self.waves.sizes.as_mut().expect("it was there above").take(false, wanted);
            self.add_wave(work, false);
        }
    }

    fn offer(&mut self) -> Result<()> {
        let end = self.waves.resumed.as_ref().map_or(self.stages.len(), |resumed| resumed.start);
        let complete = (self.waves.next..end).take_while(|stage| self.is_complete(*stage)).count();
        if self.waves.is_being_read || complete < self.waves.offered.max(1) {
            return Ok(());
        }
        let next = self.waves.next;
        let held_back_bytes = self.held_back_bytes(self.waves.growths);
        let is_large =
            |count| (next..next + count).map(|stage| self.made(stage).bytes).sum::<f64>() > held_back_bytes;
        let (_, inputs) = self.graph.fragments.split_last().expect("a graph has a result fragment");
        let count = match self.waves.offered {
            0 if self.is_preview(next) => 1,
            // Each delivery costs a round trip, so it takes as many waves as can be held back.
            0 if self.waves.has_reached_client || inputs.iter().all(|input| input.is_repeatable) => {
                (1..=complete).take_while(|count| !is_large(*count)).last().unwrap_or(1)
            }
            0 if self.is_result_made() || is_large(complete) => complete,
            0 => return Ok(()),
            same => same,
        };
        let (is_large, stages) = (is_large(count), next..next + count);
        let sequel = match stages.end == self.stages.len() && self.is_last_wave_open() {
            _ if self.is_preview(next) => Sequel::Superset,
            true => Sequel::Nothing,
            false => Sequel::OtherRows,
        };
        if sequel == Sequel::Nothing && self.graph.assembly.fetch.is_none() {
            self.audit_waves(stages.clone())?;
        }
        let accepted = stages.flat_map(|stage| self.attempts.accepted(&self.stages[stage].roots));
        let outputs = accepted.filter(|(_, stats)| stats.rows > 0).map(|(attempt, stats)| ResultOutput {
            attempt,
            holder: stats.is_materialized.then(|| self.attempts[attempt].worker),
            rows: stats.rows,
        });
        let outputs =
            Outputs { outputs: outputs.collect(), is_large, sequel, is_replay: self.waves.resumed.is_some() };
        (self.waves.offered, self.waves.is_being_read) = (count, true);
        self.actions.push(Action::Deliver(Delivery::Read(outputs)));
        Ok(())
    }

    /// Together with those that were delivered, the `last` waves must have got all the rows of their inputs.
    fn audit_waves(&self, last: Range<usize>) -> Result<()> {
        let Some(mut received) = self.waves.received.clone() else { return Ok(()) };
        for stage in last {
            received.iter_mut().zip(self.received(stage)).for_each(|(all, rows)| *all += rows);
        }
        self.audit_none_missing(self.result_fragment(), &received)
    }

    fn is_last_wave_open(&self) -> bool {
        let has_enough = |rows_max: u64| {
            let complete = self.undelivered().take_while(|stage| self.is_complete(*stage));
            let rows: f64 =
                complete.filter(|stage| !self.is_preview(*stage)).map(|stage| self.made(stage).rows).sum();
            self.waves.delivered_rows + rows as u64 >= rows_max
        };
        self.waves.sizes.as_ref().is_some_and(|sizes| {
            sizes.is_exhausted() || self.graph.assembly.rows_max().is_some_and(has_enough)
        })
    }

    fn undelivered(&self) -> Range<usize> {
        self.waves.next..self.stages.len()
    }

    pub(super) fn is_complete(&self, stage: usize) -> bool {
        matches!(self.stages[stage].phase, Phase::Complete(_))
    }

    fn is_preview(&self, stage: usize) -> bool {
        self.stages[stage].wave.is_some_and(|wave| wave.is_preview)
    }

    fn made(&self, stage: usize) -> Yield {
        let Phase::Complete(sources) = &self.stages[stage].phase else {
            unreachable!("the wave is not complete")
        };
        let bytes = sources.inline_bytes + sources.materialized_bytes;
        Yield { cost_us: 0.0, rows: sources.rows as f64, bytes: bytes as f64 }
    }
}

fn cannot_go_on() -> Error {
    Code::Unavailable.error("a worker was lost with rows for the rest of the result: run the query again")
}

impl Waves {
    pub fn starting_at(stage: usize) -> Waves {
        Waves { first: stage, next: stage, ..Waves::default() }
    }

    /// Ends a replay that has come far enough. The client may have part of the next delivery, so that is made as before.
    fn resume(&mut self) {
        if let Some(resumed) = self.resumed.take_if(|resumed| resumed.start == self.next) {
            self.offered = resumed.len();
        }
    }

    pub fn is_first(&self, stage: usize) -> bool {
        stage == self.first
    }
}
