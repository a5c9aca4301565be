//! The `berth` command: nodes, clusters on one host, and clients.

mod allocator;
mod client;
mod credentials;
mod demo;
mod etcd;
mod files;
mod host;
mod http;
mod huge_code;
mod local;
mod node;
mod settings;
mod status;
mod upgrade;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

/// Equal only for builds of the same sources.
const BUILD: &str = env!("BERTH_BUILD");

/// A distributed SQL scheduler and executor for bucketed analytical tables.
#[derive(Parser)]
#[command(name = "berth", version = BUILD)]
enum Command {
    /// Start a small cluster, load sample data and run a few dashboards
    Demo(demo::Args),
    /// Start a cluster on this host, or bring one back
    Up(local::up::Args),
    /// Stop a cluster that `up` started
    Down(local::down::Args),
    /// Show whether a cluster is well
    Status(status::Args),
    /// Say which node of a rolling upgrade is next, once the cluster is ready for it
    Upgrade(upgrade::Args),
    /// Load Parquet or CSV files into a table, as one commit
    Load(client::load::Args),
    /// Copy one version of everything to a folder or to S3, while the cluster runs
    Backup(client::backup::BackupArgs),
    /// List the backups in a folder or on S3
    Backups(client::backup::ListArgs),
    /// Remove old backups, and the files that no other backup has
    Prune(client::backup::PruneArgs),
    /// Fill a running cluster from a backup, or bring one table back
    Restore(client::backup::RestoreArgs),
    /// Run a fragmented plan
    Submit(client::submit::Args),
    /// Run one coordinator
    Coordinator(Box<node::coordinator::Args>),
    /// Run one worker
    Worker(node::worker::Args),
    /// Run one etcd member, keeping it from voting with an old or empty disk
    Catalog(etcd::Args),
    /// Make the certificates and logins of a cluster on real machines
    Credentials(credentials::Args),
    /// Plan statements for the coordinator that started this process
    #[command(hide = true)]
    Planner { bytes_max: usize },
}

fn main() -> ExitCode {
    allocator::forbid_huge_pages();
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run() -> Result<()> {
    host::raise_open_files_limit();
    match settings::parse::<Command>(std::env::args_os().collect())?.unwrap_or_else(|usage| usage.exit()) {
        Command::Demo(args) => block_on(demo::run(args)),
        Command::Up(args) => block_on(local::up::run(args)),
        Command::Down(args) => block_on(local::down::run(args)),
        Command::Status(args) => block_on(status::run(args)),
        Command::Upgrade(args) => block_on(upgrade::run(args)),
        Command::Load(args) => block_on(client::load::run(args)),
        Command::Backup(args) => block_on(client::backup::backup(args)),
        Command::Backups(args) => block_on(client::backup::list(args)),
        Command::Prune(args) => block_on(client::backup::prune(args)),
        Command::Restore(args) => block_on(client::backup::restore(args)),
        Command::Submit(args) => block_on(client::submit::run(args)),
        Command::Coordinator(args) => node::coordinator::run(*args),
        Command::Worker(args) => block_on(node::worker::run(args)),
        Command::Catalog(args) => block_on(etcd::run(args)),
        Command::Credentials(args) => credentials::run(args),
        Command::Planner { bytes_max } => {
            huge_code::map_if_roomy(bytes_max);
            Ok(berth_coordinator::serve_as_planner(bytes_max, berth_frontend::INTROSPECTOR)?)
        }
    }
}

/// Runs `task` on this thread, and does not wait for what it leaves behind.
fn block_on(task: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(task);
    runtime.shutdown_background();
    outcome
}
