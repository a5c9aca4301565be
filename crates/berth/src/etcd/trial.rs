//! Runs etcd once on a disk that seems good, to see whether it is, while the wrapper can still choose otherwise.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::time::{sleep, timeout};

use super::RETRY;
use super::members::Members;

const PATIENCE: Duration = Duration::from_secs(20);

/// Succeeds if the member caught up, and then held the same data as another. etcd has ended either way.
pub async fn run(mut etcd: Command, members: &Members) -> Result<()> {
    end_with_this_process(&mut etcd);
    let mut etcd = tokio::process::Command::from(etcd).spawn().context("cannot run etcd")?;
    let outcome = tokio::select! {
        status = etcd.wait() => bail!("etcd ended with {}", status?),
        agrees = timeout(PATIENCE, agrees(members)) => agrees,
    };
    etcd.kill().await?;
    ensure!(outcome.context("it did not catch up in time")?, "its data differs from the others'");
    Ok(())
}

async fn agrees(members: &Members) -> bool {
    loop {
        match members.agrees_with_another().await {
            Ok(agrees) => return agrees,
            Err(_) => sleep(RETRY / 4).await,
        }
    }
}

#[expect(unsafe_code)]
fn end_with_this_process(child: &mut Command) {
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { child.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
}
