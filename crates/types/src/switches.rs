//! Switches the scheduler's mechanisms off by the clock, to measure each (journal/mechanisms.md).
//!
//! `BERTH_SWITCHES` names a file whose lines are a Unix time and the mechanisms that are off from then on.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

static OFF: AtomicU64 = AtomicU64::new(0);

macro_rules! mechanisms {
    ($($name:ident)+) => {
        #[derive(Clone, Copy)]
        pub enum Mechanism { $($name,)+ }
        const NAMES: &[&str] = &[$(stringify!($name),)+];
    };
}

mechanisms!(
    Pacer CalmWindow Slack LongSlack BackgroundClass Postponing Demotion Backlogs OthersBacklogs RecentLoad Slowdown
    SpeedFactors OneZone Relief Outliers WarmVoter ReadReplicas SkewSplits LateCopy SplitMargin Stragglers Suspects
    HedgeBudget AdaptiveTimeout Relays ShapeCosts LowEstimate NewInstance DiskOrder Homes AllWhenBusy
);

pub fn is_off(mechanism: Mechanism) -> bool {
    OFF.load(Relaxed) >> mechanism as u64 & 1 == 1
}

pub fn follow(read: impl Fn() -> Option<String>, now: impl Fn() -> SystemTime) -> ! {
    loop {
        let now_s = now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let schedule = read().unwrap_or_default();
        let has_begun = |line: &&str| line.split(' ').next().and_then(|at| at.parse().ok()) <= Some(now_s);
        let words = schedule.lines().rfind(has_begun).unwrap_or_default().split(' ');
        let off = words.filter_map(|word| NAMES.iter().position(|name| *name == word));
        OFF.store(off.fold(0, |bits, at| bits | 1 << at), Relaxed);
        std::thread::sleep(Duration::from_millis(200));
    }
}
