//! What this machine has, and this process's place on it.

use std::fs;

use anyhow::{Context, Result, ensure};
use rustix::process::{self, Resource, Rlimit, Signal};
use rustix::thread::{self, CpuSet};

pub fn name() -> String {
    fs::read_to_string("/proc/sys/kernel/hostname").map_or("localhost".into(), |name| name.trim().into())
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The cores that this process may run on, by number.
pub fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = thread::sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// Keeps this thread, and those that it starts later, on one core.
pub fn pin_to(core: usize) -> Result<()> {
    ensure!(core < CpuSet::MAX_CPU, "there is no core {core}");
    let mut only = CpuSet::new();
    only.set(core);
    thread::sched_setaffinity(None, &only).with_context(|| format!("cannot run on core {core}"))
}

/// The machine's memory, or the limit of this process's control group if that is less.
pub fn memory_bytes() -> Result<usize> {
    let report = fs::read_to_string("/proc/meminfo")?;
    let total_kib: usize = (report.lines())
        .find_map(|line| line.strip_prefix("MemTotal:")?.trim().strip_suffix(" kB")?.parse().ok())
        .context("/proc/meminfo has no MemTotal")?;
    Ok(control_group_limit_bytes().unwrap_or(usize::MAX).min(total_kib << 10))
}

fn control_group_limit_bytes() -> Option<usize> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let group = std::path::Path::new(groups.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let limit =
        |group| fs::read_to_string(std::path::Path::new("/sys/fs/cgroup").join(group).join("memory.max"));
    group.ancestors().filter_map(|group| limit(group).ok()?.trim().parse().ok()).min()
}

/// A coordinator holds a few connections to every worker, which is past the usual soft limit of 1,024.
pub fn raise_open_files_limit() {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    // If this is refused, the error of a later `accept` or `open` names the limit.
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Has the kernel kill this process when `parent` ends, however that comes about.
pub fn exit_with(parent: i32) -> Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::Pid::as_raw(process::getppid()) == parent, "process {parent} has already ended");
    Ok(())
}
