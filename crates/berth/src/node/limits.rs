//! The coordinator's settings for admission, timeouts and the controller. Their defaults belong to the crates that
//! act on them.

use std::num::NonZeroUsize;
use std::time::Duration;

use berth_coordinator::{AdmissionLimits, Limits, ResourceGroup};
use humantime::Duration as Span;

use crate::settings;

#[derive(clap::Args)]
#[group(id = "limits")]
#[command(next_help_heading = "Limits")]
pub struct Args {
    /// For sessions that do not SET their own
    #[arg(long, default_value_t = Limits::default().statement_timeout.into())]
    statement_timeout: Span,
    /// What a session gets if it asks for more, or for none
    #[arg(long, default_value_t = Limits::default().statement_timeout_max.into())]
    statement_timeout_max: Span,
    /// In a crowd, queries that are too costly to be answered in this time give way to those that can be
    #[arg(long, default_value_t = AdmissionLimits::default().latency_goal.into())]
    latency_goal: Span,
    /// The queue that workers should have. The rest waits here, in order. Longer gives a few more queries a second
    #[arg(long, default_value_t = AdmissionLimits::default().workers_queue.into())]
    workers_queue: Span,
    /// Queries wait while the work already admitted, by all coordinators, would keep the workers busy this long
    #[arg(long, default_value_t = AdmissionLimits::default().work_in_flight.into())]
    work_in_flight: Span,
    /// Queries that run at once on this coordinator. No one role gets the last sixteenth
    #[arg(long, default_value_t = positive(AdmissionLimits::default().running_max))]
    running_max: NonZeroUsize,
    /// Queries that may wait here, for each class of cost and each role or resource group. More are refused as busy
    #[arg(long, default_value_t = AdmissionLimits::default().waiting_max)]
    waiting_max: usize,
    /// How long a query waits before it is refused as busy
    #[arg(long, default_value_t = AdmissionLimits::default().wait_max.into())]
    wait_max: Span,
    /// Resource groups, each as NAME:WEIGHT:USER+USER, for users whom `ALTER ROLE` has put in none
    #[arg(long, value_delimiter = ',', value_parser = resource_group)]
    resource_groups: Vec<ResourceGroup>,
    /// Memory for small results, which are used again until one of their tables changes
    #[arg(long, default_value = "64MiB", value_parser = settings::bytes)]
    result_cache: usize,
    /// Whether to record ended statements in system.query_history
    #[arg(long, default_value_t = true, action = clap::ArgAction::Set)]
    query_history: bool,
    /// Client connections to this coordinator
    #[arg(long, default_value_t = berth_frontend::Config::default().connections_max)]
    pub connections_max: usize,
    /// How long a worker may be away before its buckets are copied to others
    #[arg(long, default_value_t = berth_controller::Config::default().replace_after.into())]
    replace_after: Span,
    /// A bucket is sealed when its recent commits have this many bytes, as they are in memory
    #[arg(long, default_value = "16MiB", value_parser = settings::bytes)]
    seal_bytes: usize,
    /// Or when the oldest of them is this old; under a steady feed, after a sixtieth of this
    #[arg(long, default_value_t = berth_controller::Config::default().seal_after.into())]
    seal_after: Span,
    /// This long after rows are deleted or replaced, the files that still have them are rewritten
    #[arg(long, default_value_t = berth_controller::Config::default().purge_after.into())]
    purge_after: Span,
    /// How long UNDROP TABLE can bring a table back. Until then its rows stay on the workers
    #[arg(long, default_value_t = berth_controller::Config::default().keep_dropped.into())]
    keep_dropped: Span,
    /// How often a snapshot of all tables is taken. 0s takes none
    #[arg(long, default_value_t = berth_controller::Config::default().snapshot_every.into())]
    snapshot_every: Span,
    /// How long an automatic snapshot is kept
    #[arg(long, default_value_t = berth_controller::Config::default().keep_snapshots.into())]
    keep_snapshots: Span,
    /// Take an empty catalog for a lost one, until --vouch new. Turn it off only for a cluster that is thrown away
    #[arg(long, default_value_t = true, action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    pub established: bool,
    /// How many buckets of co-located tables may be moving at once
    #[arg(long, default_value_t = positive(berth_controller::Config::default().moving_buckets_max))]
    moving_buckets_max: NonZeroUsize,
    /// How much of co-located tables may be on its way to one worker
    #[arg(long, value_parser = settings::bytes, default_value = moving_bytes_default())]
    moving_bytes_per_worker: usize,
}

impl Args {
    pub fn queries(&self) -> Limits {
        Limits {
            statement_timeout: self.statement_timeout.into(),
            statement_timeout_max: self.statement_timeout_max.into(),
            result_cache_bytes: self.result_cache,
            keeps_query_history: self.query_history,
            admission: AdmissionLimits {
                latency_goal: self.latency_goal.into(),
                workers_queue: self.workers_queue.into(),
                work_in_flight: self.work_in_flight.into(),
                running_max: self.running_max.get(),
                waiting_max: self.waiting_max,
                wait_max: self.wait_max.into(),
                groups: self.resource_groups.clone(),
            },
        }
    }

    pub fn controller(&self) -> berth_controller::Config {
        berth_controller::Config {
            replace_after: Duration::from(self.replace_after),
            moving_buckets_max: self.moving_buckets_max.get(),
            moving_bytes_per_worker: self.moving_bytes_per_worker as u64,
            seal_bytes: self.seal_bytes as u64,
            seal_after: Duration::from(self.seal_after),
            purge_after: Duration::from(self.purge_after),
            keep_dropped: Duration::from(self.keep_dropped),
            snapshot_every: Duration::from(self.snapshot_every),
            keep_snapshots: Duration::from(self.keep_snapshots),
        }
    }
}

fn positive(default: usize) -> NonZeroUsize {
    default.try_into().expect("a default above zero")
}

fn moving_bytes_default() -> &'static str {
    bytesize::ByteSize(berth_controller::Config::default().moving_bytes_per_worker).to_string().leak()
}

fn resource_group(text: &str) -> Result<ResourceGroup, &'static str> {
    let [name, weight, users] = text.split(':').collect::<Vec<_>>()[..] else {
        return Err("write a group as NAME:WEIGHT:USER+USER");
    };
    Ok(ResourceGroup {
        name: name.into(),
        weight: weight.parse().map_err(|_| "a weight is a whole number above zero")?,
        users: users.split('+').map(Into::into).collect(),
    })
}
