//! One planner process, as its coordinator sees it.

use std::collections::HashMap;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use berth_planner::Tables;
use berth_types::{Code, Table, TableState};
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};

use super::job::{Job, Reply, Request, message, modest_floats};
use super::{Stop, too_complex};

/// A table's statistics are hundreds of kilobytes, and change with every commit. They are sent again once
/// they are this old, or its rows have changed by more than one in [`ROWS_OVER_CHANGE`].
const STATISTICS_AGE_MAX: Duration = Duration::from_secs(1);
const ROWS_OVER_CHANGE: u64 = 1000;
/// A planner keeps every table that it has been sent, dropped ones too.
const TABLES_KEPT_MAX: usize = 100;
/// The largest size of an encoded plan, apart from what the statement's own length accounts for.
const PLAN_BYTES_MAX: usize = 64 << 20;
const PLAN_OVER_REQUEST: usize = 8;

/// Dropping it kills it.
pub struct Process {
    child: Child,
    socket: BufReader<UnixStream>,
    sent: HashMap<String, Sent>,
}

struct Sent {
    table: Arc<Table>,
    state: Weak<TableState>,
    rows: u64,
    /// These make a plan right, and not only quick.
    modest_floats: Vec<bool>,
    at: Instant,
}

pub struct ResourceUse {
    pub cpu: Duration,
    /// Without the program's code, which all processes share.
    pub bytes: usize,
}

impl Process {
    pub fn start(program: &Path, bytes_max: usize) -> io::Result<Process> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let child = Command::new(program)
            .arg0("berth")
            .args(["planner", &bytes_max.to_string()])
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()?;
        Ok(Process { child, socket: BufReader::new(UnixStream::from_std(ours)?), sent: HashMap::new() })
    }

    pub fn pid(&self) -> u32 {
        self.child.id().expect("a process that has ended is not used again")
    }

    pub fn if_alive(mut self) -> Option<Process> {
        matches!(self.child.try_wait(), Ok(None)).then_some(self)
    }

    pub fn is_reusable(&self) -> bool {
        self.sent.len() <= TABLES_KEPT_MAX
    }

    /// The process is of no more use unless this succeeds.
    pub(super) async fn ask(&mut self, job: &Job, named: &Tables) -> Result<Reply, Stop> {
        let news = named.iter().map(|(name, state)| (name.clone(), self.if_new(state.clone())));
        let request: Request<&Job> = (job, news.collect());
        match self.exchange(&message(&request).map_err(Stop::Failed)?).await {
            Ok(Some(reply)) => Ok(reply),
            Ok(None) => Err(Stop::Failed(Code::TooComplex.error(format!(
                "the statement's plan and its constants, or its rows from the catalog, are larger than {} MiB: split it up",
                PLAN_BYTES_MAX >> 20
            )))),
            Err(_) => Err(self.cause_of_end().await),
        }
    }

    /// `None` if the reply is too large.
    async fn exchange(&mut self, request: &[u8]) -> io::Result<Option<Reply>> {
        self.socket.write_all(request).await?;
        let length = self.socket.read_u64_le().await? as usize;
        if length > PLAN_BYTES_MAX + PLAN_OVER_REQUEST * request.len() {
            return Ok(None);
        }
        let mut reply = vec![0; length];
        self.socket.read_exact(&mut reply).await?;
        Ok(Some(Reply(reply.into())))
    }

    /// A process aborts when an allocation is refused or its stack overflows.
    async fn cause_of_end(&mut self) -> Stop {
        let status = self.child.wait().await.ok();
        tracing::warn!(?status, "a planner ended");
        match status.and_then(|status| Signal::from_named_raw(status.signal()?)) {
            Some(Signal::ABORT | Signal::SEGV) => {
                Stop::Failed(too_complex("its allowance of memory or stack"))
            }
            _ => Stop::Lost,
        }
    }

    /// The state, unless what the planner has of that table will do.
    fn if_new(&mut self, state: Arc<TableState>) -> Option<Arc<TableState>> {
        let will_do = |sent: &Sent| {
            sent.state.as_ptr() == Arc::as_ptr(&state)
                || sent.table == state.table
                    && modest_floats(&state).eq(sent.modest_floats.iter().copied())
                    && sent.at.elapsed() < STATISTICS_AGE_MAX
                    && sent.rows.abs_diff(state.rows) < sent.rows / ROWS_OVER_CHANGE
        };
        if self.sent.get(&state.table.name).is_some_and(will_do) {
            return None;
        }
        let (table, rows, modest_floats) = (state.table.clone(), state.rows, modest_floats(&state).collect());
        let sent = Sent { table, state: Arc::downgrade(&state), rows, modest_floats, at: Instant::now() };
        self.sent.insert(state.table.name.clone(), sent);
        Some(state)
    }
}

impl ResourceUse {
    /// Since the process started. `None` if it has ended.
    pub fn of(pid: u32) -> Option<ResourceUse> {
        let two_numbers = |line: &str, skipped: usize| {
            let mut numbers = line.split(' ').skip(skipped).map(|field| field.parse::<u64>().ok());
            Some((numbers.next()??, numbers.next()??))
        };
        let read = |file: &str| std::fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
        let (user_ticks, system_ticks) = two_numbers(read("stat")?.rsplit_once(") ")?.1, 11)?;
        let (resident_pages, shared_pages) = two_numbers(&read("statm")?, 1)?;
        Some(ResourceUse {
            cpu: Duration::from_millis((user_ticks + system_ticks) * 1000 / clock_ticks_per_second()),
            bytes: resident_pages.saturating_sub(shared_pages) as usize * page_size(),
        })
    }
}
