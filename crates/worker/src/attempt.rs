//! One attempt, from its inputs to its output.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use berth_engine::{Batches, QueryMemory, Request, Reservation, RunContext, Units};
use berth_exchange::{Budget, Buffer, Builder, Room, Selection};
use berth_plan::{Bucket, Code, Cut, Error, Head, Input, Result, Scan, Share, Sieve, Unit};
use berth_protocol::query::{Failure, Feed, Job, Product, Run};
use berth_storage::Contents;
use berth_telemetry::thread_cpu_time;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio_util::sync::CancellationToken;

use crate::cpu::Account;
use crate::fetch;
use crate::lanes::{self, Outlook};
use crate::listing::Listed;
use crate::programs::Prepared;
use crate::resources::Resources;

/// Beyond this a lane's hash table gains nothing, and misses the processor's caches more.
const LANE_BYTES_MAX: u64 = 64 << 20;
/// A body reads this much at once before it knows how many rows its scans leave out.
const FIRST_PART_BYTES: u64 = 8 << 20;
/// A guess that is only used to size lanes.
const BYTES_FOR_EACH_VALUE: u64 = 12;
/// A reader takes in full pages at about this rate. Whatever more it spends is the price of many small ones.
const COLLECTED_BYTES_A_US: u64 = 500;

/// One run of a fragment over a share, from the coordinator's [`Run`] until its output is complete.
pub struct Attempt {
    pub worker: Arc<Resources>,
    pub run: Run,
    pub memory: QueryMemory,
    pub memory_bytes_max: u64,
    pub room: Arc<RwLock<()>>,
    pub account: Arc<Account>,
    pub cancel: CancellationToken,
    pub scanned_rows: AtomicU64,
    pub streams_us: AtomicU64,
    pub _listed: Listed,
}

pub struct Finished {
    pub product: Product,
    pub output: Kept,
    pub lanes: usize,
}

pub enum Kept {
    Inline(Option<Bytes>),
    Held(Buffer),
}

/// An input that is wholly on this worker.
enum Ready {
    /// Ascending, and what each holds.
    Buckets(Vec<Bucket>, Arc<[Contents]>),
    Rows(Arc<Buffer>),
}

/// What an attempt's lanes share.
struct Lanes {
    attempt: Arc<Attempt>,
    prepared: Arc<Prepared>,
    inputs: Arc<[Ready]>,
    /// Each lane keeps its rows until it has ended, so that it can be run again at any point. That costs a copy.
    is_careful: bool,
    is_only_lane: bool,
    units_in_first_part: usize,
    /// The fewest units, from two up, with which a lane has run out of memory.
    too_many_units: AtomicUsize,
    /// A lane ran out of memory with some of its rows in the output.
    is_spoiled: AtomicBool,
    output: Mutex<Option<Builder>>,
}

enum Ran {
    Whole,
    /// None of its rows is in the output, so it can be run again.
    ShortOfMemory(Error),
}

impl Attempt {
    pub async fn finish(self: Arc<Self>) -> Result<Finished, Failure> {
        let (buffer, received, lanes) = match &self.run.job {
            Job::Body(program) => self.run_body(self.worker.programs.prepare(program)?).await?,
            Job::Relay { partitioned } => {
                let buffer = self.collect(&self.run.feeds[0], partitioned.then_some(&Cut::Repeat)).await?;
                let received = vec![buffer.rows()];
                (buffer, received, 0)
            }
        };
        let inline_bytes_max = u64::from(self.run.terms.inline_bytes_max);
        let is_held = buffer.rows() > 0 && buffer.bytes() >= inline_bytes_max;
        let product = Product {
            rows: buffer.rows(),
            bytes: buffer.bytes(),
            is_held,
            heavy: buffer.heavy().to_vec(),
            received,
        };
        let output = match is_held {
            true => Kept::Held(buffer),
            false => Kept::Inline(
                buffer.page(None, 0, usize::MAX)?.rows.as_ref().map(berth_exchange::encode).transpose()?,
            ),
        };
        Ok(Finished { product, output, lanes })
    }

    async fn run_body(
        self: &Arc<Self>,
        prepared: Arc<Prepared>,
    ) -> Result<(Buffer, Vec<u64>, usize), Failure> {
        let program = &prepared.program;
        assert_eq!(program.inputs.len(), self.run.feeds.len());
        let mut inputs = Vec::with_capacity(program.inputs.len());
        for (index, (input, feed)) in program.inputs.iter().zip(&self.run.feeds).enumerate() {
            inputs.push(match (input, feed) {
                (Input::Scan(scan), Feed::Heads(heads)) => self.read(scan, heads).await?,
                _ => Ready::Rows(Arc::new(
                    self.collect(feed, input.is_partitioned().then(|| program.cut(index))).await?,
                )),
            });
        }
        let received =
            inputs.iter().map(|input| if let Ready::Rows(rows) = input { rows.rows() } else { 0 }).collect();
        let partitioned_bytes = bytes(&program.inputs, &inputs, true).max(1);
        let units_in_first_part =
            (self.run.share.whole.len() as u64 * FIRST_PART_BYTES / partitioned_bytes).max(1) as usize;
        let shares = self.divide(&program.inputs, &inputs);
        let count = shares.len();
        let inputs: Arc<[Ready]> = inputs.into();
        let lanes = |is_careful| {
            Arc::new(Lanes {
                attempt: self.clone(),
                prepared: prepared.clone(),
                inputs: inputs.clone(),
                is_careful,
                is_only_lane: count == 1,
                units_in_first_part,
                too_many_units: AtomicUsize::new(usize::MAX),
                is_spoiled: AtomicBool::new(false),
                output: Mutex::new(Some(self.builder(program.output.units().is_some()))),
            })
        };
        let quick = lanes(false);
        let output = match quick.run_all(&shares).await {
            Err(error) if error.code == Code::OutOfMemory && quick.is_spoiled.load(Relaxed) => {
                drop(quick);
                lanes(true).run_all(&shares).await
            }
            output => output,
        };
        Ok((output?, received, count))
    }

    async fn read(&self, scan: &Scan, heads: &[(Bucket, Head)]) -> Result<Ready> {
        match self.worker.replicas.read(self.run.coordinator, scan.table, heads).await {
            Ok(contents) => {
                Ok(Ready::Buckets(heads.iter().map(|(bucket, _)| *bucket).collect(), contents.into()))
            }
            Err(missing) => Err(Code::Unavailable.error(format!(
                "{} cannot get {} buckets of {} at the query's version, such as {}",
                self.worker.name,
                missing.len(),
                scan.table,
                missing[0],
            ))),
        }
    }

    /// `cut` is given for a partitioned input.
    async fn collect(&self, feed: &Feed, cut: Option<&Cut>) -> Result<Buffer, Failure> {
        let (buffer, used_us) = timed(self.receive(feed, cut)).await;
        let buffer = buffer?;
        self.streams_us.fetch_add(used_us.saturating_sub(buffer.bytes() / COLLECTED_BYTES_A_US), Relaxed);
        Ok(buffer)
    }

    async fn receive(&self, feed: &Feed, cut: Option<&Cut>) -> Result<Buffer, Failure> {
        let Feed::Rows { inline, held } = feed else {
            return Err(Error::internal("buckets for an exchange").into());
        };
        let mut builder = self.builder(cut.is_some());
        for rows in inline {
            builder.push(berth_exchange::decode(rows.clone())?)?;
        }
        if !held.is_empty() {
            self.worker.metrics.streams.inc_by(held.len() as u64);
            let part = cut.map(|cut| (self.run.share.clone(), cut.clone()));
            let wanted = fetch::Wanted {
                query: self.run.query,
                coordinator: self.run.coordinator,
                part,
                held,
                turn: self.run.attempt.0 as usize,
                patience: self.run.terms.patience,
            };
            fetch::collect(&self.worker, wanted, &mut builder).await?;
        }
        Ok(builder.finish()?)
    }

    /// Some operators hold far more than they reserve. So when the process itself has grown too large, the
    /// lanes that have read enough to be the cause give way.
    fn outgrown(&self, read_bytes: u64) -> Option<Error> {
        (read_bytes > self.memory_bytes_max / 2 && (self.worker.is_overgrown)()).then(|| {
            let name = &self.worker.name;
            Code::OutOfMemory
                .error(format!("{name} is out of memory: filter earlier, or select fewer columns"))
        })
    }

    fn builder(&self, is_routed: bool) -> Builder {
        // Operators that cannot spill need the memory more than a buffer does.
        let budget = Box::new(Allowance {
            reservation: self.memory.reserve(),
            bytes_left: self.memory_bytes_max as usize / 8,
        });
        Builder::new(is_routed, Some(Room { budget, spill_directory: self.worker.spill_directory.clone() }))
    }

    fn divide(&self, inputs: &[Input], ready: &[Ready]) -> Vec<Share> {
        let cpu = &self.worker.cpu;
        let outlook = Outlook {
            cost_us: self.run.cost_us,
            partitioned_bytes: bytes(inputs, ready, true),
            repeated_bytes: bytes(inputs, ready, false),
            lane_bytes_max: (self.memory_bytes_max / 8 / cpu.threads() as u64).clamp(1 << 20, LANE_BYTES_MAX),
            threads: cpu.idle_threads() + 1,
        };
        let partitioned = || inputs.iter().zip(ready).filter(|(input, _)| input.is_partitioned());
        let rows = |unit| partitioned().filter_map(|(_, ready)| ready.bucket(unit)).map(Contents::rows).sum();
        lanes::divide(&self.run.share, &outlook, rows)
    }
}

/// Of the inputs that are partitioned, or of the others.
fn bytes(inputs: &[Input], ready: &[Ready], partitioned: bool) -> u64 {
    let of_kind = inputs.iter().zip(ready).filter(|(input, _)| input.is_partitioned() == partitioned);
    of_kind.map(|(input, ready)| ready.bytes(input)).sum()
}

impl Ready {
    fn bytes(&self, input: &Input) -> u64 {
        match (self, input) {
            (Ready::Buckets(_, contents), Input::Scan(scan)) => {
                let rows: u64 = contents.iter().map(Contents::rows).sum();
                rows * scan.columns.len().max(1) as u64 * BYTES_FOR_EACH_VALUE
            }
            (Ready::Rows(rows), _) => rows.bytes(),
            (Ready::Buckets(..), Input::Exchange { .. }) => unreachable!("buckets are read for scans alone"),
        }
    }

    fn bucket(&self, unit: Unit) -> Option<&Contents> {
        let Ready::Buckets(buckets, contents) = self else { return None };
        Some(&contents[buckets.binary_search(&unit).ok()?])
    }
}

impl Lanes {
    async fn run_all(self: &Arc<Self>, shares: &[Share]) -> Result<Buffer> {
        let Attempt { worker, account, .. } = &*self.attempt;
        if shares.len() == 1 || worker.cpu.threads() == 1 {
            for share in shares {
                self.clone().run(share.clone()).await?;
            }
        } else {
            let running = stream::iter(shares.to_vec())
                .map(|share| worker.cpu.spawn(account.clone(), self.clone().run(share)));
            let ended = running.buffer_unordered(worker.cpu.threads()).map(Result::flatten);
            ended.try_collect::<()>().await?;
        }
        let output = self.output.lock().take().expect("the output is taken once");
        output.finish()
    }

    /// Lanes are sized by a guess. One that runs out of memory is run in halves, and at the last with none of
    /// the query's other lanes beside it.
    async fn run(self: Arc<Self>, share: Share) -> Result<()> {
        let (mut pending, mut is_everything) = (vec![share], self.is_only_lane);
        while let Some(mut share) = pending.pop() {
            let units = share.whole.len();
            if units < self.too_many_units.load(Relaxed) {
                let beside_others = self.attempt.room.read().await;
                let Ran::ShortOfMemory(_) = self.run_once(&share, is_everything).await? else { continue };
                drop(beside_others);
                self.too_many_units.fetch_min(units.max(2), Relaxed);
            }
            if units >= 2 {
                is_everything = false;
                pending.extend([Share::of(share.whole.split_off(units / 2)), share]);
                continue;
            }
            let _alone = self.attempt.room.write().await;
            if let Ran::ShortOfMemory(error) = self.run_once(&share, is_everything).await? {
                return Err(error);
            }
        }
        Ok(())
    }

    async fn run_once(self: &Arc<Self>, share: &Share, is_everything: bool) -> Result<Ran> {
        let Prepared { program, body } = &*self.prepared;
        let read_bytes = Arc::new(AtomicU64::new(0));
        let units =
            (share.pieces.is_empty() && share.whole.len() > self.units_in_first_part).then(|| Units {
                count: share.whole.len(),
                in_first_part: self.units_in_first_part,
                partitioned: program.inputs.iter().map(Input::is_partitioned).collect(),
            });
        let (lanes, share, counter) = (self.clone(), share.clone(), read_bytes.clone());
        let open = move |Request { index, part, sieves }| {
            let counter = counter.clone();
            let count =
                move |batch: &_| _ = counter.fetch_add(berth_exchange::size_bytes(batch) as u64, Relaxed);
            let part = part.map(|part| Share::of(share.whole[part].iter().copied()));
            let rows =
                lanes.input(index, part.as_ref().unwrap_or(&share), is_everything && part.is_none(), sieves);
            rows.inspect_ok(count).boxed()
        };
        let context = RunContext { memory: self.attempt.memory.clone(), cancel: self.attempt.cancel.clone() };
        let (mut batches, mut has_output) = (body.run(open, units, &context)?, false);
        let mut batches = stream::poll_fn(|context| match self.attempt.outgrown(read_bytes.load(Relaxed)) {
            Some(error) => Poll::Ready(Some(Err(error))),
            None => batches.poll_next_unpin(context),
        });
        let give =
            |routed| self.output.lock().as_mut().expect("lanes end before the output is taken").push(routed);
        let mut kept = self.is_careful.then(|| self.attempt.builder(program.output.units().is_some()));
        while let Some(batch) = batches.next().await {
            let batch = match batch {
                Err(error) if error.code == Code::OutOfMemory && !has_output => {
                    return Ok(Ran::ShortOfMemory(error));
                }
                batch => batch.inspect_err(|_| self.is_spoiled.store(true, Relaxed))?,
            };
            let routed = berth_exchange::route(&batch, &program.output)?;
            match &mut kept {
                Some(kept) => kept.push(routed)?,
                None => {
                    has_output |= batch.num_rows() > 0;
                    give(routed)?
                }
            }
        }
        for routed in
            kept.map(Builder::finish).transpose()?.into_iter().flat_map(|kept| Arc::new(kept).read(None))
        {
            give(routed?)?;
            tokio::task::yield_now().await;
        }
        Ok(Ran::Whole)
    }

    fn input(&self, index: usize, share: &Share, is_everything: bool, sieves: Vec<Sieve>) -> Batches {
        let program = &self.prepared.program;
        match (&self.inputs[index], &program.inputs[index]) {
            (Ready::Buckets(buckets, contents), Input::Scan(scan)) => {
                let attempt = self.attempt.clone();
                let wanted = buckets_to_read(scan, share, is_everything, &sieves);
                let mut scanner = attempt.worker.replicas.scan(contents.clone(), scan).through(sieves);
                if let Some(wanted) = wanted {
                    scanner = scanner
                        .only(wanted.iter().filter_map(|unit| buckets.binary_search(unit).ok()).collect());
                }
                if let (&[piece], Cut::Rows(by)) = (share.pieces.as_slice(), program.cut(index)) {
                    scanner = scanner.piece(piece, by);
                }
                let batches = stream::iter(scanner).inspect_ok(move |batch| {
                    _ = attempt.scanned_rows.fetch_add(batch.num_rows() as u64, Relaxed)
                });
                match (share.pieces.as_slice(), program.cut(index).clone()) {
                    (&[piece], Cut::By(by)) if !scan.replicated => {
                        batches.map(move |batch| berth_exchange::keep_piece(&batch?, &by, piece)).boxed()
                    }
                    _ => batches.boxed(),
                }
            }
            (Ready::Rows(rows), input) if input.is_partitioned() => {
                let selection = (!is_everything).then(|| Selection::new(share, program.cut(index)));
                stream::iter(rows.clone().read(selection)).map_ok(berth_exchange::without_units).boxed()
            }
            (Ready::Rows(rows), _) => stream::iter(rows.clone().read(None)).boxed(),
            (Ready::Buckets(..), Input::Exchange { .. }) => unreachable!("buckets are read for scans alone"),
        }
    }
}

/// `None` for all that the attempt has. A join with few keys needs only the buckets that those hash to.
fn buckets_to_read(scan: &Scan, share: &Share, is_everything: bool, sieves: &[Sieve]) -> Option<Vec<Bucket>> {
    let own = (!scan.replicated && !is_everything).then(|| share.units().to_vec());
    let Some((key, buckets)) = scan.bucket_key else { return own };
    let mut on_key = sieves.iter().filter(|sieve| sieve.column == key);
    match (on_key.find_map(|sieve| sieve.buckets(buckets, share.whole.len())), own) {
        (Some(keyed), Some(own)) => {
            Some(own.into_iter().filter(|unit| keyed.binary_search(unit).is_ok()).collect())
        }
        (keyed, own) => keyed.or(own),
    }
}

/// Also returns the microseconds of CPU time that `work` took.
async fn timed<F: Future>(work: F) -> (F::Output, u64) {
    let (mut work, mut used) = (std::pin::pin!(work), Duration::ZERO);
    let output = std::future::poll_fn(|context| {
        let before = thread_cpu_time();
        let poll = work.as_mut().poll(context);
        used += thread_cpu_time() - before;
        poll
    })
    .await;
    (output, used.as_micros() as u64)
}

struct Allowance {
    reservation: Reservation,
    bytes_left: usize,
}

impl Budget for Allowance {
    fn try_grow(&mut self, bytes: usize) -> bool {
        let fits = bytes <= self.bytes_left && self.reservation.try_grow(bytes).is_ok();
        if fits {
            self.bytes_left -= bytes;
        }
        fits
    }
}
