//! The scheduler's constants, each with its reason. A wrong one costs time, and never a right answer.
//!
//! A *cost* is CPU time on a worker of normal speed. Each group names the journal entry that tells of its design. A
//! value was measured only where its comment or that entry says so; the rest are judgement.

use std::time::Duration;

/// The cost of an instance that reads nothing, with its two messages (journal/width.md). It is a round figure:
/// journal/cost-of-an-instance.md finds that much of it goes with the number of buckets.
pub const FIXED_COST_US: f32 = 500.0;

/// A query that has had this much of each of a worker's threads goes on in the background there (journal/priorities.md).
pub const FOREGROUND_US_FOR_EACH_THREAD: u64 = 150_000;

/// How long a worker lets an attempt wait for memory that other queries have.
pub const MEMORY_WAIT_MAX: Duration = Duration::from_secs(20);

/// journal/shares.md
pub mod shares {
    use berth_types::Fairness;

    use super::Duration;

    /// In microseconds of CPU time. Within a few quanta for each thread, deadlines alone decide. The credit covers a
    /// burst of dashboards, and is also the longest that one share can keep another from the cores.
    pub fn of_cores(threads: usize) -> Fairness {
        Fairness { tolerance: 10_000 * threads as u64, credit_max: 100_000 * threads as u64 }
    }

    /// A share keeps its part of admission for this long after its last query, since dashboards come and go.
    pub(crate) const ACTIVE_FOR: Duration = Duration::from_secs(2);
    /// Beside other shares, overdue queries fill at most this many pacing windows. Placement goes by the workers'
    /// backlogs, and a flood's would hide those that the others really wait behind.
    pub(crate) const OVERDUE_WINDOWS: u64 = 4;
    /// A share serves dashboards while it sends this many short queries for each long one. A job's checks, and a driver's
    /// own queries, are fewer.
    pub(crate) const SHORT_FOR_EACH_LONG: u32 = 4;
    /// It may then send so many long ones in a row, as a few pages of trends do.
    pub(crate) const LONG_IN_A_ROW_MAX: u32 = 64;
    /// An analyst who has browsed the tables, and then thought for a while, has no dashboard.
    pub(crate) const HABIT_LASTS: Duration = Duration::from_secs(10);
    /// By then every coordinator has heard of a waiting query, and has been heard from since.
    pub(crate) const HEARD_OF_AFTER: Duration = Duration::from_millis(250);
}

/// journal/overload.md
pub(crate) mod gate {
    use super::Duration;

    /// Longer than a page's tiles take to arrive, and short enough that at ten times the capacity one is a second's work.
    pub const COHORT: Duration = Duration::from_millis(100);
    /// A queue stands if it has this many queries, which is a few pages, and would take this part of the latency goal.
    pub const QUEUE_MIN: usize = 48;
    pub const QUEUE_OF_GOAL: f64 = 1.0 / 3.0;
    /// It keeps growing once it has passed its peak by this factor so often. A burst does so once.
    pub const GROWTH_MIN: f64 = 1.05;
    pub const RISES_MIN: u32 = 4;
    /// The gate opens when what is inside would take the first part of the goal, and shuts at the second.
    pub const MARKS_OF_GOAL: [f64; 2] = [0.3, 0.5];
    /// The same while it sheds. Less inside leaves time for the wait at the gate.
    pub const SHEDDING_MARKS_OF_GOAL: [f64; 2] = [0.12, 0.3];
    /// It is always open with fewer than these inside, or for each core.
    pub const INSIDE_MIN: usize = 8;
    pub const INSIDE_FOR_EACH_CORE: f64 = 2.0;
    /// Running queries that would keep the cores busy for less than this part of the goal are not short of them.
    pub const LIGHT_OF_GOAL: f64 = 0.02;
    /// One query fills at most this part of the goal, and for so many goals. It may be stuck, or no tile.
    pub const ONE_OF_GOAL_MAX: f64 = 0.04;
    pub const COUNTS_FOR_GOALS: u32 = 2;
    /// Newer cohorts pass one for this part of the longest wait. By then a steep overload has shown itself.
    pub const PASSED_OF_WAIT: f64 = 0.2;
    /// With so many refusals behind the gate for each answer, it sheds at once.
    pub const REFUSALS_OF_ANSWERS: f64 = 0.1;
    /// A queue is the same if in so many goals it has changed by less than this part of what was answered.
    pub const CALM_AFTER_GOALS: u32 = 2;
    pub const SAME_WITHIN: f64 = 0.08;
    /// Nothing is shed until the queue has grown for a goal, and by this part of the longest wait. Less is gone within
    /// seconds of a peak's end.
    pub const GROWTH_OF_WAIT: f64 = 0.2;
    /// Then a cohort that has waited for this part of the goal is refused.
    pub const TOO_OLD_OF_GOAL: f64 = 0.4;
    /// A query that needed no worker has stood in the queue if it took this long, as by following an identical one.
    pub const QUEUED_FROM: Duration = Duration::from_millis(100);
    /// The time over which the rate of answers is forgotten.
    pub const RATE_OVER: Duration = Duration::from_secs(2);
    /// A queue whose older half has had no answer for this part of the goal is a fault's. It shows before any is shed.
    pub const STALLED_OF_GOAL: f64 = 2.0 / 3.0;
    /// A cohort that is let in is in a few reports, since one may be lost.
    pub const TOLD_FOR: Duration = Duration::from_millis(350);
    /// What was decided for a cohort holds so long for its later queries. The refused are told to try again after it.
    pub const DECIDED_FOR: Duration = Duration::from_secs(5);
    pub const COHORTS_MAX: usize = 1024;
}

/// journal/queueing.md
pub(crate) mod admission {
    use super::Duration;

    /// A lookup or one account's dashboard, which has a queue of its own so that it waits behind no scan.
    pub const LIGHT_COST_US_MAX: u64 = 30_000;
    /// A query is heavy, and runs in the background, if it would keep the whole cluster busy for this long, which is
    /// when workers would move it there anyway. At 25 ms, dashboards over some weeks of history were heavy...
    pub const HEAVY_CLUSTER_US: f64 = super::FOREGROUND_US_FOR_EACH_THREAD as f64;
    /// ...and costs at least this. On a small cluster every dashboard would otherwise be heavy.
    pub const HEAVY_COST_US_MIN: f64 = 1e6;
    /// With half of that on the mean worker, a query over uneven data reaches the background on its busiest.
    pub const COSTLY_CLUSTER_US: f64 = HEAVY_CLUSTER_US / 2.0;
    /// A coordinator reports ten times a second. One that has not for this long is taken to have nothing in flight.
    pub const REPORT_LIFE: Duration = Duration::from_secs(3);
    /// A query whose workers have had nothing to do for so long is no work in flight. A client that reads without a
    /// break asks for the next wave sooner.
    pub const REST_AFTER: Duration = Duration::from_millis(200);

    /// The least part of the pacing window that a coordinator may fill, so that an idle one has room for a burst.
    pub const OWN_PART_MIN: f64 = 0.2;
    /// The least window, in instances for each worker. A worker that shares its cores wakes with cold caches, and
    /// should find several instances to run. From 3 to 12 measured alike.
    pub const INSTANCES_FOR_EACH_WORKER_MIN: f64 = 6.0;
    /// One query fills at most one part in so many of the window, since it may use few of the workers.
    pub const QUERIES_AT_ONCE_MIN: u64 = 4;
    /// Work leaves the window after this long. It is waiting for something other than a core, or was misjudged.
    pub const COUNTS_FOR: Duration = Duration::from_millis(500);
    /// A query whose deadline is further off than this is released only into the smaller, calm window.
    pub const SOON: Duration = Duration::from_millis(250);

    /// Enough arrivals to tell the usual cost, and few enough to follow a change in the traffic.
    pub const RECENT_QUERIES: usize = 200;
    /// A cost is usual if one in so many recent queries had it: such dashboards are the traffic, and set its p95.
    pub const USUAL_ONE_IN: usize = 10;
    /// Up to the first multiple of the usual cost a query hardly gives way, and from the second it does in full.
    pub const UNUSUAL_FROM: f64 = 2.0;
    pub const UNUSUAL_AT: f64 = 4.0;
    /// A query that is not heavy gives way for at most one part in so many of the latency goal, and so can still meet it.
    pub const GIVES_WAY_ONE_IN: u32 = 6;
    /// Every deadline is later by this part of the query's expected time: just enough for a lookup to pass the
    /// scans that arrive with it.
    pub const PART_OF_ITS_TIME_MIN: f64 = 1.0 / 32.0;
}

/// journal/herding.md
pub(crate) mod load {
    use super::Duration;

    /// A worker counts as slow from this many times the median's slowdown. Smaller differences are taken for noise.
    pub const SLOWDOWN_NOTICED: f32 = 2.0;
    /// However much work a worker has in the background, that adds this part at most to the time of other work.
    pub const BACKGROUND_DELAY_MAX: f32 = 0.25;
    /// Recent work is remembered for a few dashboards' time, so that it evens out while backlogs are near zero.
    pub const RECENT_HALF_LIFE: Duration = Duration::from_secs(2);

    /// A cheaper attempt says more about its fixed cost and its caches than about its worker's processor.
    pub const SPEED_SAMPLE_COST_US_MIN: f32 = 10_000.0;
    /// The median of fewer attempts is no yardstick.
    pub const SPEED_SAMPLES_MIN: usize = 4;
    /// A speed factor follows about five fragments, and hardly one.
    pub const SPEED_LEARNING_RATE: f32 = 0.2;
    /// One attempt that found its cache cold must not keep work from its worker for long.
    pub const SPEED_FACTOR_MAX: f32 = 2.0;
}

/// journal/herding.md, "Silence under load". None of these was measured by itself.
pub(crate) mod failure_detector {
    use super::Duration;

    /// A probe goes out after 200 ms without a reply, so a paused worker is suspected within half a second.
    pub const TIMEOUT_MIN: Duration = Duration::from_millis(300);
    /// Under the timeout of a call, so that an attempt is still hedged before it fails.
    pub const TIMEOUT_MAX: Duration = Duration::from_secs(2);
    /// The timeout grows by this multiple of the silence that is common to all zones, to leave room for the slowest
    /// worker.
    pub const TIMES_THE_COMMON: u32 = 4;
    /// The timeout falls slowly, so that it is still high if the starvation returns.
    pub const HALF_LIFE: Duration = Duration::from_secs(3);
}

/// journal/width.md and journal/herding.md
pub(crate) mod placement {
    /// A further instance must save this many times its fixed cost in waiting. Every query queues for that fixed
    /// cost, while the saving goes to one.
    pub const PAYBACK: f32 = 4.0;
    /// In fixed costs. A scan that has this much for every worker uses them all, however busy they are: a choice of three
    /// voters for each bucket then saves more than the further instances cost (journal/homes.md).
    pub const WORK_FOR_ALL_MIN: f32 = 2.0;
    /// A bucket leaves its home for a voter that would finish sooner by this part of the mean queue, and a little more. With
    /// 0.1, more buckets were read where they were not cached, which cost a tenth of the queries a second.
    pub const HOME_LEAD: f32 = 0.4;
    /// A fragment leaves its summary for a queue this many times the mean, and longer still by what a miss would cost.
    pub const SUMMARY_QUEUE: f32 = 2.5;
    /// It never leaves for a shorter queue than this, which one costly tile makes. A miss adds to everybody's queue.
    pub const SUMMARY_WAIT_US_MIN: f32 = 300_000.0;
    /// The part of an instance's fixed cost that the coordinator pays, one instance after another. Likewise of its broadcasts,
    /// which a few relays send.
    pub const SERIAL_PART: f32 = 1.0 / 16.0;
    /// This part of its recent work counts against a worker. Counting all of it did no better.
    pub const RECENT_WEIGHT: f32 = 0.25;
    /// Among many buckets, one that costs this many times their mean is placed by itself, read replicas included.
    /// Ordinary buckets differ by less.
    pub const OUTLIER: f32 = 8.0;
    /// In fixed costs. A larger bucket takes a read replica noticeably long to fetch or decode.
    pub const LARGE_FOR_A_READ_REPLICA: f32 = 20.0;
    /// A worker is overloaded if it would finish this much later than the median of its zone. Smaller differences
    /// are taken for errors of estimate.
    pub const OVERLOAD: f32 = 1.1;
    /// One in so many of a zone's workers may be relieved. Each brings in several workers of other zones, so
    /// without a limit noisy reports would make every query wide just when the cluster can least afford it.
    pub const RELIEVED_ONE_IN: usize = 64;
    /// A worker this slow is always among the last, and is relieved beside that limit. It is four times slower than
    /// the median, squared.
    pub const SICK_SLOWDOWN: f32 = 16.0;
    /// A worker belongs to this many copysets, and a few more for its last buckets. With fewer, its loss falls hard
    /// on each of them. With more, it is likelier that a few dead workers had all the replicas of some bucket.
    pub const COPYSETS: usize = 8;
}

/// journal/skew.md
pub(crate) mod skew {
    /// Every split repeats at least this part of its partition's cost, in finding its rows or in building a join's table.
    pub const REREAD_MIN: f32 = 0.1;
    /// No split spends more than this many times as long on finding its rows as on the rows themselves.
    pub const REREAD_OVER_WORK_MAX: f32 = 2.0;
    /// At the least rereading, more splits would together cost several times the partition and save little.
    pub const SPLITS_MAX: u16 = 16;
    /// A partition is split from this many times one core's fair load.
    pub const SPLIT_FROM: f32 = 1.25;
    /// Work that leaves summaries stays on a bucket's voters unless it gives them this many times their fair load.
    pub const VOTERS_OVERLOAD_MAX: f32 = 2.0;
    /// A split aims at this part of one core's fair load, and settles for the second if rereading leaves no room.
    /// These two and the margin were the best of five settings, by a little.
    pub const SPLIT_AIM: f32 = 0.8;
    pub const SPLIT_AIM_MIN: f32 = 0.35;
    /// A split is charged this many times its cost, which keeps other buckets off its worker. Splits run longer
    /// than their rows suggest, and it is they that a query waits for.
    pub const SPLIT_MARGIN: f32 = 1.4;
    /// In fixed costs. A smaller split would not pay for its instance.
    pub const SPLIT_COST_MIN: f32 = 20.0;
    /// In fixed costs: what a query must save before a worker copies a bucket for it.
    pub const SAVING_FOR_A_COPY_MIN: f32 = 200.0;
    /// Once a large bucket has read replicas, its splits by position cost from this to twice this, and so stay in the
    /// foreground. Each repeats little but the tables of its joins (journal/large-read-replicas.md).
    pub const LARGE_SPLIT_US: f32 = 50_000.0;
    pub const LARGE_SPLITS_MAX: u16 = 32;
    pub const REREAD_BY_POSITION_MIN: f32 = 0.01;
    /// Only this many of the largest buckets get read replicas, so that one query never copies a whole table.
    pub const WITH_READ_REPLICAS_MAX: usize = 8;
    /// In splits' costs: the further penalty of a copy that comes after twice the cores that the splits need, and
    /// so may never have been fetched. It applies only while the first copies have no queue.
    pub const LATE_COPY: f32 = 4.0;
    /// How many partitions a test may force to be split. All of 8,192 would take it minutes.
    pub const FORCED_MAX: usize = 48;
}

/// journal/herding.md
pub mod read_replicas {
    use super::Duration;

    /// Popularity is averaged over about this long, so that one burst earns no copy.
    pub const MEMORY: Duration = Duration::from_secs(5);
    /// A large bucket's follows this slowly, since its copies are dear (journal/large-read-replicas.md).
    pub const LARGE_MEMORY: Duration = Duration::from_secs(60);
    /// Choosing ranks every worker for every popular bucket, which is too dear for each query.
    pub const CHOOSE_EVERY: Duration = Duration::from_millis(500);
    /// A bucket gets read replicas until it gives each copy no more than this part of a worker's mean load...
    pub const MEAN_PART: f64 = 0.15;
    /// ...or until it keeps no more than this part of each copy's cores busy. That is low because a coordinator
    /// sees only its own queries, and none of their fixed costs.
    pub const BUSY_PART: f64 = 0.008;
    /// A read replica stays until the rest would be this far under the limit without it, so that a dip moves no copy.
    pub const HYSTERESIS: f64 = 0.5;
    /// A guess at what a copy costs at both ends. A bucket has no more read replicas than its demand so far would
    /// have paid for, so that copying at worst doubles what it has cost.
    pub const COPY_US_A_BYTE: f64 = 0.005;
    /// As Arrow. A read replica copies all of a bucket, while the queries that were sent to it wait. A larger one is
    /// copied beforehand.
    pub const COPIED_BYTES_MAX: u64 = 2 << 30;
    /// With three voters that makes 32 copies, each of which must fetch every commit.
    pub const FOR_A_BUCKET_MAX: usize = 29;
    /// A large bucket has copies until each has a worker's mean load, or this part of its cores. More would only fill more
    /// caches with the same rows.
    pub const LARGE_BUSY_PART: f64 = 0.04;
    pub const LARGE_HYSTERESIS: f64 = 0.75;
    /// It has none unless its voters would have this many times their part. They can pass their other buckets on.
    pub const VOTERS_PART_MAX: f64 = 1.5;
    /// Each takes every commit from the voters.
    pub const FOR_A_LARGE_BUCKET_MAX: usize = 96;
    /// Its first copies take their files from the voters, and each copy passes them on to so many more.
    pub const FED_BY_VOTERS: usize = 3;
    pub const FED_BY_A_COPY: usize = 2;
    /// A worker that has been down for this long has its copy made elsewhere.
    pub const REPLACED_AFTER: Duration = Duration::from_secs(120);
    /// With this many ready copies for each voter, the voters are left to its commits and seals.
    pub const VOTERS_SPARED_FROM: usize = 4;
    /// Only this many of the most popular buckets get read replicas, which bounds the copies and the time to choose
    /// them.
    pub const BUCKETS_MAX: usize = 64;
    /// Popularity, in cores, below which a bucket is forgotten. It bounds the table of buckets.
    pub const FORGOTTEN: f64 = 1e-4;
}

/// journal/exchanges.md
pub(crate) mod exchange {
    /// One reply shares a connection with leases and cancels, and must not hold them up.
    pub const REPLY_BYTES_MAX: u32 = 512 << 10;
    /// A sample of ranges comes back in its reply up to this size, since no other sample could take its place.
    pub const SAMPLE_REPLY_BYTES_MAX: u32 = 8 << 20;
    /// CPU time at both ends for one stream with few rows, for one more byte, and for one more instance. The first
    /// two are guesses that a fit to 60 machines nearly confirmed: it gave 85 us and 2.2 ns.
    pub const STREAM_US: f64 = 100.0;
    pub const BYTE_US: f64 = 0.003;
    pub const RELAY_US: f64 = super::FIXED_COST_US as f64;
    /// The least that a reader spends on a byte. Merging bitmaps took 2.4 ns, and counts by value 12.
    pub const RECEIVED_BYTE_US: f64 = BYTE_US / 2.0;
    /// A coordinator's network serves all queries, so its bytes are dearer.
    pub const COORDINATOR_BYTE_US: f64 = 0.01;
    /// Among more workers than this, a direct stream is likely to need a new connection, which costs `DIAL_US`.
    /// That is an estimate: 1.5 to 2.9 ms were seen, with dearer keys than today's.
    pub const WORKERS_ALL_CONNECTED_MAX: usize = 100;
    pub const DIAL_US: f64 = 1000.0;
    /// The workers of a row that take turns as its relays, and the fewest at one crossing. Every wide query waits
    /// for a site that is overworked, but each site needs connections of its own to the whole row.
    pub const SITES_IN_A_ROW: usize = 16;
    pub const SITES_AT_A_CROSSING_MIN: usize = 2;
    /// Each has enough sites in every row for a choice between them.
    pub const LANES: usize = SITES_IN_A_ROW / SITES_AT_A_CROSSING_MIN;
    /// Enough bytes to be worth a relay, and few enough to pass through one quickly.
    pub const RELAY_BYTES: u64 = 2 << 20;
    pub const BROADCAST_BYTES_FROM_ONE_RELAY: u64 = 16 << 20;
    /// Past this many, the connections cost more than the model says, however large each stream is.
    pub const STREAMS_MAX: usize = 30_000;
}

/// journal/streaming-results.md. Sizes are in waves, of `Options::wave_bytes` each.
pub mod waves {
    /// The coordinator reads this much before it passes any on, so that losing it costs only time.
    pub const HELD_BACK_WAVES: f64 = 4.0;
    /// The first wave of a large result is this much smaller than the rest.
    pub const FIRST_ONE_IN: f64 = 8.0;
    /// A wave is at most this many times all those before it, since a few empty partitions say little.
    pub const GROWTH_MAX: f64 = 64.0;
    /// A wave aims at this many times the rows that a LIMIT lacks. Too few would cost another round.
    pub const LIMIT_MARGIN: f64 = 4.0;
    /// The workers run this far ahead of the client, which is enough to keep one connection busy...
    pub const AHEAD_WAVES: f64 = 24.0;
    /// ...and this many waves however large they are, so that several cores work on a table of huge buckets.
    pub const AHEAD_MIN: usize = 6;
    /// Waves that are placed in one step do not see each other's load.
    pub const STARTED_AT_ONCE_MAX: usize = 2;
    /// Every wave asks every producer of its inputs. With more than this it grows, or the streams would cost more than
    /// their rows.
    pub const PRODUCERS_FOR_A_WAVE: usize = 64;
    /// Every wave also reads all of a broadcast input again. It grows once that is this many times its own size...
    pub const BROADCAST_OVER_WAVE_MAX: u64 = 4;
    /// ...but by no more than this, since the workers hold several waves for a slow client.
    pub const GROWTH_FOR_BROADCAST_MAX: u64 = 8;
    /// Every wave and every delivery costs round trips. So both grow by their first size each time that the client has
    /// had this many waves' worth...
    pub const GROW_EVERY: f64 = 128.0;
    /// ...up to this many times it. The fewest waves that the workers keep ahead are then just as far ahead.
    pub const GROWTH_FOR_LENGTH_MAX: u32 = 4;
    /// A client's first few fetches.
    pub const PREVIEW_ROWS: u64 = 8192;
}

/// journal/join-variants.md
pub(crate) mod variants {
    /// A partition is hot from this part of a worker's fair share of the rows, since it gets only one of its cores...
    pub const HOT_OVER_FAIR: f64 = 0.4;
    /// ...and this many rows, which one core joins sooner than another stage would run.
    pub const HOT_ROWS_MIN: f64 = 500_000.0;
    /// The planner knows more than sizes, such as which keys are unique. It is overruled only if it is far out.
    pub const SWAP_RATIO: u64 = 2;
    pub const SWAP_BYTES_MIN: u64 = 1 << 20;
}

/// journal/simulation.md, and for deaths journal/function-bounds.md
pub(crate) mod recovery {
    use super::Duration;

    /// Long enough for a worker to restart, and short enough to tell a dashboard the truth.
    pub const WAIT_FOR_WORKERS_MAX: Duration = Duration::from_secs(4);
    /// Before work goes back to a worker that has already failed it, so that its tries last as long as that wait.
    pub const RETRY_PAUSE: Duration = Duration::from_millis(400);
    /// A few rounds over three replicas.
    pub const TRIES_MAX: usize = 12;
    /// Of those, how many may end for want of room to spill: one for each replica.
    pub const FULL_DISKS_MAX: usize = 3;
    /// Each lost output starts stages again, so a query that keeps losing them would never end.
    pub const LOSSES_MAX: u32 = 16;
    /// The other bounds multiply. This one ends a query whose attempts have kept failing for so long, with no gap
    /// of `FAILURE_FREE_MIN` between failures.
    pub const FAILING_FOR_MAX: Duration = Duration::from_secs(30);
    pub const FAILURE_FREE_MIN: Duration = Duration::from_secs(10);
    /// So many failed workers in one zone are no chance, and few enough to leave a query most of its tries.
    pub const FAILED_IN_AN_OUTAGE_MIN: usize = 3;
    /// Each of three replicas may crash in turn under a long query.
    pub const DEATHS_OF_ONE_PARTITION_MAX: usize = 4;
    /// With the kills from outside. Something that the worker cannot see may make those because of the query.
    pub const KILLS_OF_ONE_PARTITION_MAX: usize = 16;
    /// A worker that is back has answered a renewal by then.
    pub const RETURN_NOTICED_WITHIN: Duration = Duration::from_secs(1);
    /// Bounds one query's memory. It is hundreds of stages on 600 workers.
    pub const ATTEMPTS_MAX: usize = 200_000;
}

/// journal/priorities.md tells of a storm of hedges. None of these was measured by itself.
pub(crate) mod hedging {
    use super::Duration;

    /// One for each replica.
    pub const HEDGES_OF_ONE_ATTEMPT_MAX: u8 = 3;
    /// A straggler is at least this much later than its siblings. Less is noise, and no threat to a goal of 3 s.
    pub const STRAGGLER_GRACE: Duration = Duration::from_millis(200);
    /// An attempt without siblings is judged by its estimate alone, and so more generously.
    pub const STRAGGLER_GRACE_ALONE: Duration = Duration::from_secs(1);
    /// For each core. Behind such a queue a hedge is as late as its straggler, and it may find no summary there.
    pub const CONGESTED_US: u64 = STRAGGLER_GRACE.as_micros() as u64;
    /// Stragglers may be hedged with this part of the work that has been started, so that hedging never
    /// becomes the overload...
    pub const BUDGET_PART: f64 = 0.05;
    /// ...and this much of it can be saved up for a burst.
    pub const BUDGET_US_MAX: f64 = 5e6;
    /// A hedge is dealt out over about ten workers, and each has a fixed cost.
    pub const OVERHEAD_US: f64 = 10.0 * super::FIXED_COST_US as f64;
    /// More than a whole zone. If so many are suspected, the fault is with this coordinator or with the whole
    /// cluster, and hedges would add load.
    pub const SUSPECTED_PART_MAX: f64 = 0.5;
}

pub mod lease {
    use super::Duration;

    /// Renewals also bring each worker's load, which is of little use when it is older.
    pub const RENEW_EVERY: Duration = Duration::from_secs(1);
    /// Two renewals in a row may be lost, and a lost coordinator's queries are still freed well within 10 s.
    pub const TERM: Duration = Duration::from_secs(4);
    /// A renewal that has no reply by then marks its worker as down.
    pub const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
    /// For a worker that is down, so that it does not stay unused for a whole second when it is back.
    pub const RETRY_EVERY: Duration = Duration::from_millis(250);
}
