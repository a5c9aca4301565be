//! `berth status`: what a coordinator knows of its cluster and, on one host, what the processes say.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;

use crate::client::Session;
use crate::client::output::{self, Rows};
use crate::http;
use crate::local::layout::{Layout, Node};
use crate::local::processes;
use crate::local::role::Role;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
const CHECKS_AT_ONCE: usize = 64;
/// Of more nodes than this, only those with a problem are listed.
const LISTED_MAX: usize = 24;

/// Fails if a node is down or unhealthy, or if rows are missing.
#[derive(clap::Args)]
#[group(id = "status")]
pub struct Args {
    /// The folder that was given to `up`
    #[arg(long, required_unless_present = "url")]
    dir: Option<PathBuf>,
    /// Any coordinator, as for `berth load`
    #[arg(long, env = "BERTH_URL", hide_env_values = true)]
    url: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let (url, unwell_nodes) = match &args.dir {
        Some(dir) => show_processes(dir).await?,
        None => (args.url, 0),
    };
    let url = url.context("no coordinator is healthy")?;
    let shown = tokio::time::timeout(ANSWER_TIMEOUT, show_cluster(&url)).await;
    let unwell = unwell_nodes.max(shown.context("the coordinator did not answer")??);
    match unreadable_tables(&url).await {
        Ok(tables) => ensure!(tables.is_empty(), "no worker in reach has all rows of: {}", tables.join(", ")),
        // A very large cluster may have too many replicas to list.
        Err(error) => eprintln!("The replicas could not be checked: {error:#}"),
    }
    ensure!(unwell == 0, "{unwell} of the nodes need attention");
    Ok(())
}

/// Those with a bucket whose replicas in reach all lack some of its commits.
async fn unreadable_tables(url: &str) -> Result<Vec<String>> {
    let sql = "SELECT DISTINCT table_name FROM system.replicas
        WHERE table_name IN (SELECT table_name FROM system.storage) GROUP BY table_name, bucket
        HAVING bool_or(state = 'lagging') AND NOT bool_or(state = 'ok') ORDER BY table_name";
    let asked = async { Session::open(url).await?.query(sql).await };
    let found = tokio::time::timeout(ANSWER_TIMEOUT, asked).await??;
    Ok(found.rows.into_iter().flatten().flatten().collect())
}

/// Returns the URL of a healthy coordinator, and the number of nodes that are not healthy.
async fn show_processes(dir: &Path) -> Result<(Option<String>, usize)> {
    let layout = Layout::load(dir)?.with_context(|| format!("there is no cluster in {}", dir.display()))?;
    let nodes = layout.nodes();
    let running = processes::find(&nodes)?;
    let pid =
        |node: &Node| running.iter().find(|process| process.name == node.name).map(|process| process.pid);
    let check = async |node: &Node| match pid(node) {
        Some(_) => http::health(node.http).await.map_err(|why| why.to_string()),
        None => Err("not running".into()),
    };
    let healths: Vec<_> = futures::stream::iter(&nodes).map(check).buffered(CHECKS_AT_ONCE).collect().await;
    let mut listed =
        Rows { columns: ["node", "role", "pid", "http", "health"].map(Into::into).into(), rows: Vec::new() };
    let mut url = None;
    for (node, health) in nodes.iter().zip(&healths) {
        if node.role == Role::Coordinator && health.is_ok() && url.is_none() {
            url = Some(layout.admin_url(node)?);
        }
        let (Ok(health) | Err(health)) = health.clone();
        if health != "ok" || node.role != Role::Worker || nodes.len() <= LISTED_MAX {
            let pid = pid(node).map_or(String::new(), |pid| pid.to_string());
            let row = [node.name.clone(), node.role.name().into(), pid, node.http.to_string(), health];
            listed.rows.push(row.map(Some).into());
        }
    }
    output::print(&listed.table())?;
    Ok((url, healths.iter().filter(|health| health.is_err()).count()))
}

/// Returns the number of workers that the coordinator cannot count on.
async fn show_cluster(url: &str) -> Result<usize> {
    let session = Session::open(url).await?;
    let zones = "SELECT zone, state, count(*) AS workers FROM system.workers GROUP BY zone, state ORDER BY zone, state";
    output::print(&session.query(zones).await?.table())?;
    let unwell = "SELECT name, zone, address, state FROM system.workers WHERE state IN ('suspect', 'down') ORDER BY name";
    let unwell = session.query(unwell).await?;
    if !unwell.rows.is_empty() {
        output::print(&unwell.table())?;
    }
    Ok(unwell.rows.len())
}
