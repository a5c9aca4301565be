//! The queue of reads for the disk, so that a core never waits for it and short queries go first.
//!
//! ```text
//! scan ─► in the kernel's cache? ── yes ─► the bytes, at once
//!            └─ no ─► has the disk room? ── yes ─► the kernel fetches them, and the scan comes back for them
//!                         └─ no ─► queue, earliest deadline first ─► reading threads ─► the scan is woken
//! ```
//!
//! To hand a read to a thread costs several times what the read does. So one that the kernel has *begun* goes to the
//! queue only if its scan has nothing else to do (journal/disk-queue.md).
//!
//! A read's deadline is when it was asked for, postponed by how much its query has read from the disk already. So a
//! dashboard passes a long scan, and yet nothing starves. Upkeep is postponed as far as any scan. A [share](Share) that has
//! had less than its weight's part goes first, whatever the deadlines.
//!
//! Invariant: the disk itself is given only a few megabytes at a time. The order is ours only while the rest wait here.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::num::NonZero;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use berth_types::{FairQueue, Fairness, Share, ShareId};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::executor::block_on;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::{Advice, fadvise, fstatfs};
use rustix::io::{Errno, ReadWriteFlags, pread, preadv2};

use crate::log::{LastOpened, Place};

const THREADS_MAX: usize = 16;
const THREAD_IDLE_MAX: Duration = Duration::from_secs(10);
/// Enough to keep a fast disk busy, and 10 ms of a slow one.
const IN_FLIGHT_BYTES_MAX: u64 = 2 << 20;
/// Upkeep reads in pieces, between which others can pass.
const PIECE_BYTES: u64 = 1 << 20;
/// A query's reads are postponed once it has had this much from the disk, and by this long for each MiB more.
const SHORT_QUERY_BYTES: u64 = 4 << 20;
const POSTPONED_FOR_EACH_MIB: Duration = Duration::from_millis(10);
const POSTPONED_MAX: Duration = Duration::from_millis(200);
/// In bytes. The credit covers a dashboard's reads.
const FAIRNESS: Fairness = Fairness { tolerance: SHORT_QUERY_BYTES, credit_max: 4 * SHORT_QUERY_BYTES };
/// A small read takes a disk about as long as this.
const CHARGED_BYTES_MIN: u64 = 32 << 10;
/// So that fewer reads are begun than a device takes without making the caller wait.
const BEGUN_BYTES_MIN: u64 = 8 << 10;
const TMPFS_MAGIC: u64 = 0x0102_1994;

type Receiver = oneshot::Receiver<io::Result<Vec<u8>>>;

/// The promise of some bytes.
pub(crate) enum Reply {
    Begun(Asked),
    Queued(Receiver),
}

#[derive(Clone)]
pub(crate) struct Asked {
    place: Place,
    range: Range<u64>,
    at: Instant,
    /// [`Disk::begun_bytes`], with this read.
    mark: u64,
}

#[derive(Default)]
pub(crate) struct Disk {
    queue: Mutex<Queue>,
    has_work: Condvar,
    has_read: Condvar,
    is_in_memory: OnceLock<bool>,
    /// Of the queue and its threads, for those who would not take the lock.
    outstanding_bytes: AtomicU64,
    /// All that the kernel was ever told to fetch.
    begun_bytes: AtomicU64,
    /// The highest mark of a read that has arrived. Those before it are taken to have too, since nobody may come back for them.
    arrived_bytes: AtomicU64,
    pub read_bytes: AtomicU64,
    waited_bytes: AtomicU64,
    waited_us: AtomicU64,
    waited_reads: AtomicU64,
}

struct Queue {
    /// By deadline, and then by number.
    requests: FairQueue<(Instant, u64), Request>,
    last_number: u64,
    /// The reads that the disk has been given, numbered as they began.
    in_flight: BTreeSet<u64>,
    in_flight_bytes: u64,
    threads: usize,
    idle_threads: usize,
}

struct Request {
    asked: Asked,
    reply: oneshot::Sender<io::Result<Vec<u8>>>,
}

/// How busy the disk is. All but the first count from start-up.
#[derive(Debug, Clone, Copy, Default)]
pub struct DiskLoad {
    /// Asked for, and not yet read. Zero while nobody waits.
    pub outstanding_bytes: u64,
    /// Whether from the kernel's cache or not.
    pub read_bytes: u64,
    /// The reads that the kernel's cache lacked, their bytes, and the time from asking to having them.
    pub waited_reads: u64,
    pub waited_bytes: u64,
    pub waited_us: u64,
}

/// One query's claim on a worker's disk, which its scans share.
#[derive(Debug)]
pub struct DiskAccount {
    share: Share,
    is_background: bool,
    waited_bytes: AtomicU64,
}

impl Default for DiskAccount {
    fn default() -> DiskAccount {
        DiskAccount::new(false)
    }
}

impl DiskAccount {
    /// For the worker's own reads.
    pub fn new(is_background: bool) -> DiskAccount {
        DiskAccount::of(Share::UPKEEP, is_background)
    }

    pub fn of(share: Share, is_background: bool) -> DiskAccount {
        DiskAccount { share, is_background, waited_bytes: AtomicU64::new(0) }
    }

    fn postponement(&self) -> Duration {
        let excess_mib = self.waited_bytes.load(Relaxed).saturating_sub(SHORT_QUERY_BYTES).div_ceil(1 << 20);
        match self.is_background {
            true => POSTPONED_MAX,
            false => POSTPONED_FOR_EACH_MIB.mul_f64(excess_mib as f64).min(POSTPONED_MAX),
        }
    }
}

impl Disk {
    pub fn load(&self) -> DiskLoad {
        let is_awaited = self.outstanding_bytes.load(Relaxed) > 0;
        DiskLoad {
            outstanding_bytes: if is_awaited { self.bytes_to_come() } else { 0 },
            read_bytes: self.read_bytes.load(Relaxed),
            waited_reads: self.waited_reads.load(Relaxed),
            waited_bytes: self.waited_bytes.load(Relaxed),
            waited_us: self.waited_us.load(Relaxed),
        }
    }

    fn bytes_to_come(&self) -> u64 {
        let begun = self.begun_bytes.load(Relaxed).saturating_sub(self.arrived_bytes.load(Relaxed));
        begun + self.outstanding_bytes.load(Relaxed)
    }

    /// Fills `bytes` if the kernel has them all. Asking may make it fetch them out of turn, so a reader that is postponed
    /// does not ask while the disk is busy. Any error is left for the queue to meet.
    pub fn read(
        self: &Arc<Self>,
        (place, last): (&Place, &mut LastOpened),
        range: Range<u64>,
        account: &DiskAccount,
        bytes: &mut Vec<u8>,
    ) -> Result<(), Reply> {
        let has_room = self.bytes_to_come() < IN_FLIGHT_BYTES_MAX;
        let asks = has_room || account.postponement().is_zero() || matches!(place, Place::Memory(_));
        match asks.then(|| self.read_if_cached((place, last), &range, bytes)) {
            Some(Ok(())) => Ok(()),
            Some(Err(Errno::AGAIN)) if has_room && fetch((place, last), &range).is_ok() => {
                account.waited_bytes.fetch_add(length(&range), Relaxed);
                let charged = length(&range).max(BEGUN_BYTES_MIN);
                let mark = self.begun_bytes.fetch_add(charged, Relaxed) + charged;
                Err(Reply::Begun(Asked { place: place.clone(), range, at: Instant::now(), mark }))
            }
            _ => Err(Reply::Queued(self.submit(place.clone(), range, account))),
        }
    }

    /// Fills `bytes` once they have come. Only with a `context` does anybody wait for them.
    pub fn poll(
        self: &Arc<Self>,
        (reply, last): (&mut Reply, &mut LastOpened),
        account: &DiskAccount,
        bytes: &mut Vec<u8>,
        context: Option<&mut Context>,
    ) -> Poll<io::Result<()>> {
        if let Reply::Begun(asked) = reply {
            if self.read_if_cached((&asked.place, last), &asked.range, bytes).is_ok() {
                self.count_arrival(asked);
                return Poll::Ready(Ok(()));
            }
            if context.is_some() {
                // It has had its turn.
                *reply = Reply::Queued(self.enqueue(asked.clone(), account.share, Duration::ZERO));
            }
        }
        let Reply::Queued(receiver) = reply else { return Poll::Pending };
        let received = match context {
            Some(context) => receiver.poll_unpin(context),
            None => receiver.try_recv().transpose().map_or(Poll::Pending, Poll::Ready),
        };
        received.map(|read| read.map_err(io::Error::other).flatten().map(|read| *bytes = read))
    }

    /// The same for a reader that has nothing else to do.
    pub async fn read_and_wait(
        self: &Arc<Self>,
        place: &Place,
        range: Range<u64>,
        account: &DiskAccount,
    ) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let read = self.read((place, &mut LastOpened::default()), range, account, &mut bytes);
        if let Err(mut reply) = read {
            let poll = |context: &mut Context| {
                self.poll((&mut reply, &mut LastOpened::default()), account, &mut bytes, Some(context))
            };
            std::future::poll_fn(poll).await?;
        }
        Ok(bytes)
    }

    /// `AGAIN` if the kernel lacks some.
    fn read_if_cached(
        &self,
        (place, last): (&Place, &mut LastOpened),
        range: &Range<u64>,
        bytes: &mut Vec<u8>,
    ) -> Result<(), Errno> {
        if let Place::Memory(_) = place {
            return place
                .read(range.start, length(range) as usize)
                .map(|read| *bytes = read)
                .or(Err(Errno::IO));
        }
        let (file, offset) = place.file(last).or(Err(Errno::IO))?;
        bytes.resize(length(range) as usize, 0);
        let read = self.read_without_waiting(file, bytes, offset + range.start)?;
        if read == bytes.len() { Ok(()) } else { Err(Errno::AGAIN) }
    }

    fn read_without_waiting(&self, file: &File, bytes: &mut [u8], offset: u64) -> Result<usize, Errno> {
        // Such a file system refuses the flag, and never waits.
        let is_in_memory = || fstatfs(file).is_ok_and(|system| system.f_type as u64 == TMPFS_MAGIC);
        match self.is_in_memory.get_or_init(is_in_memory) {
            true => pread(file, bytes, offset),
            false => preadv2(file, &mut [IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT),
        }
    }

    /// Dropping the reply calls the read off.
    fn submit(self: &Arc<Self>, place: Place, range: Range<u64>, account: &DiskAccount) -> Receiver {
        let postponement = account.postponement();
        account.waited_bytes.fetch_add(length(&range), Relaxed);
        let asked = Asked { place, range, at: Instant::now(), mark: self.begun_bytes.load(Relaxed) };
        self.enqueue(asked, account.share, postponement)
    }

    fn enqueue(self: &Arc<Self>, asked: Asked, share: Share, postponement: Duration) -> Receiver {
        let (reply, receiver) = oneshot::channel();
        let mut queue = self.queue.lock();
        queue.last_number += 1;
        let key = (asked.at + postponement, queue.last_number);
        self.outstanding_bytes.fetch_add(length(&asked.range), Relaxed);
        queue.requests.push(share, key, Request { asked, reply });
        self.call_a_thread(&mut queue);
        receiver
    }

    /// For upkeep. It blocks, and gives way to queries whenever they are waiting for the disk.
    pub fn read_in_background(self: &Arc<Self>, place: &Place, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.read_bytes.fetch_add(length(&range), Relaxed);
        let piece = |start: u64| start..range.end.min(start + PIECE_BYTES);
        let (account, mut pieces) =
            (DiskAccount::new(true), range.clone().step_by(PIECE_BYTES as usize).map(piece));
        let (mut bytes, mut replies) = (Vec::new(), Vec::new());
        while let Some(piece) = pieces.next() {
            let mut some = Vec::new();
            let at_once = match self.load().outstanding_bytes {
                0 => Some(place.read(piece.start, length(&piece) as usize)?),
                1..IN_FLIGHT_BYTES_MAX => {
                    let read = self.read_if_cached((place, &mut LastOpened::default()), &piece, &mut some);
                    read.is_ok().then_some(some)
                }
                _ => None,
            };
            match at_once {
                Some(all) if piece == range => return Ok(all),
                Some(some) => bytes.extend(some),
                None => {
                    let rest = [piece].into_iter().chain(&mut pieces);
                    replies.extend(rest.map(|piece| self.submit(place.clone(), piece, &account)))
                }
            }
        }
        for reply in replies {
            bytes.extend(block_on(reply).map_err(io::Error::other)??);
        }
        Ok(bytes)
    }

    /// Blocks until the reads that the disk has now been given have ended.
    pub fn await_reads_in_flight(&self) {
        let mut queue = self.queue.lock();
        let last = queue.last_number;
        self.has_read.wait_while(&mut queue, |queue| queue.in_flight.first().is_some_and(|it| *it <= last));
    }

    /// If there is work that may begin.
    fn call_a_thread(self: &Arc<Self>, queue: &mut Queue) {
        if !queue.may_begin() || self.has_work.notify_one() {
            return;
        }
        if queue.threads < THREADS_MAX && queue.idle_threads == 0 {
            let disk = self.clone();
            match std::thread::Builder::new().name("read".into()).spawn(move || disk.serve()) {
                Ok(_) => (queue.threads, queue.idle_threads) = (queue.threads + 1, 1),
                Err(error) => tracing::warn!(%error, "cannot start a thread to read the disk"),
            }
        }
    }

    fn serve(self: Arc<Self>) {
        let mut queue = self.queue.lock();
        loop {
            while !queue.may_begin() {
                if self.has_work.wait_for(&mut queue, THREAD_IDLE_MAX).timed_out() && !queue.may_begin() {
                    (queue.threads, queue.idle_threads) = (queue.threads - 1, queue.idle_threads - 1);
                    return;
                }
            }
            let (_, request) = queue.next().expect("one may begin");
            let bytes = length(&request.asked.range);
            (queue.in_flight_bytes, queue.idle_threads) =
                (queue.in_flight_bytes + bytes, queue.idle_threads - 1);
            self.call_a_thread(&mut queue);
            queue.last_number += 1;
            let number = queue.last_number;
            queue.in_flight.insert(number);
            MutexGuard::unlocked(&mut queue, || self.answer(request));
            queue.in_flight.remove(&number);
            self.has_read.notify_all();
            (queue.in_flight_bytes, queue.idle_threads) =
                (queue.in_flight_bytes - bytes, queue.idle_threads + 1);
        }
    }

    fn answer(&self, Request { asked, reply }: Request) {
        let Asked { place, range, .. } = &asked;
        let bytes = (!reply.is_canceled()).then(|| place.read(range.start, length(range) as usize));
        self.outstanding_bytes.fetch_sub(length(range), Relaxed);
        if let Some(bytes) = bytes {
            self.count_arrival(&asked);
            _ = reply.send(bytes);
        }
    }

    fn count_arrival(&self, asked: &Asked) {
        self.arrived_bytes.fetch_max(asked.mark, Relaxed);
        self.waited_reads.fetch_add(1, Relaxed);
        self.waited_bytes.fetch_add(length(&asked.range), Relaxed);
        self.waited_us.fetch_add(asked.at.elapsed().as_micros() as u64, Relaxed);
    }
}

impl Reply {
    /// The room that [`Disk::poll`] needs for it.
    pub fn buffer_bytes(&self) -> usize {
        if let Reply::Begun(asked) = self { length(&asked.range) as usize } else { 0 }
    }
}

impl Default for Queue {
    fn default() -> Queue {
        Queue {
            requests: FairQueue::new(FAIRNESS),
            last_number: 0,
            in_flight: BTreeSet::new(),
            in_flight_bytes: 0,
            threads: 0,
            idle_threads: 0,
        }
    }
}

impl Queue {
    fn next(&mut self) -> Option<(ShareId, Request)> {
        let (share, request) = self.requests.pop()?;
        self.requests.charge(share, length(&request.asked.range).max(CHARGED_BYTES_MIN));
        Some((share, request))
    }

    fn may_begin(&self) -> bool {
        !self.requests.is_empty() && self.in_flight_bytes < IN_FLIGHT_BYTES_MAX
    }
}

/// Some kernels begin by themselves when a read may not wait, and others do not.
fn fetch((place, last): (&Place, &mut LastOpened), range: &Range<u64>) -> io::Result<()> {
    let (file, offset) = place.file(last)?;
    Ok(fadvise(file, offset + range.start, NonZero::new(length(range)), Advice::WillNeed)?)
}

fn length(range: &Range<u64>) -> u64 {
    range.end - range.start
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::files::OwnFile;

    #[test]
    fn one_roles_many_short_queries_do_not_keep_another_from_the_disk() {
        let (disk, place) = (Arc::<Disk>::default(), Place::File(Arc::new(OwnFile::at("nothing".into()))));
        disk.queue.lock().in_flight_bytes = IN_FLIGHT_BYTES_MAX;
        let [flood, dashboard] = ["flood", "dashboard"].map(Share::of_role);
        for share in [flood; 300].into_iter().chain([dashboard]) {
            drop(disk.submit(place.clone(), 0..PIECE_BYTES, &DiskAccount::of(share, false)));
        }
        let mut queue = disk.queue.lock();
        let position = std::iter::from_fn(|| queue.next()).position(|(share, _)| share == dashboard.id);
        assert_eq!(position, Some(5));
    }

    /// The file is empty, so the kernel never has the bytes.
    #[test]
    fn few_reads_are_begun_at_once_and_those_that_are_abandoned_keep_no_room() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (disk, place) = (Arc::<Disk>::default(), Place::File(Arc::new(OwnFile::at(file.path().into()))));
        disk.is_in_memory.set(true).unwrap();
        let (account, last) = (DiskAccount::default(), &mut LastOpened::default());
        let mut read = || disk.read((&place, last), 0..100, &account, &mut Vec::new()).unwrap_err();
        for _ in 0..IN_FLIGHT_BYTES_MAX / BEGUN_BYTES_MIN {
            assert!(matches!(read(), Reply::Begun(_)));
        }
        assert_eq!(disk.queue.lock().threads, 0);

        let Reply::Queued(reply) = read() else { panic!("the disk has no room") };
        assert!(block_on(reply).unwrap().is_err());
        assert!(matches!(read(), Reply::Begun(_)));
        let failure = block_on(disk.read_and_wait(&place, 0..100, &account)).unwrap_err();
        assert_eq!(failure.kind(), io::ErrorKind::UnexpectedEof);
    }

    #[test]
    fn a_dashboard_passes_a_long_scan_which_passes_upkeep() {
        let (disk, place) = (Arc::<Disk>::default(), Place::File(Arc::new(OwnFile::at("nothing".into()))));
        // The disk is busy, so nothing begins.
        disk.queue.lock().in_flight_bytes = IN_FLIGHT_BYTES_MAX;
        let [upkeep, long_scan, dashboard] = [true, false, false].map(DiskAccount::new);
        long_scan.waited_bytes.store(SHORT_QUERY_BYTES + (10 << 20), Relaxed);
        for (start, account) in (0..).zip([&upkeep, &long_scan, &dashboard]) {
            drop(disk.submit(place.clone(), start..start + 1, account));
        }
        let queue = disk.queue.lock();
        let delay = |((deadline, _), request): (&(Instant, u64), &Request)| {
            (request.asked.range.start, (*deadline - request.asked.at).as_millis())
        };
        let mut delays = Vec::from_iter(queue.requests.iter().map(delay));
        delays.sort_unstable();
        assert_eq!(delays, [(0, 200), (1, 100), (2, 0)]);
    }
}
