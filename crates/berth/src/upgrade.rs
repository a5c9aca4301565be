//! `berth upgrade`: which node of a rolling upgrade is next, once the cluster is ready for it.
//!
//! It remembers nothing. The answer follows from what the coordinators say now, so it also leads back from halfway.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;

use crate::BUILD;
use crate::client::{Session, is_sent_away};

const ZONES: usize = 3;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// Prints `worker NAME` or `coordinator HOST:PORT`, or nothing once all have the build.
#[derive(clap::Args)]
pub struct Args {
    /// An admin's URL that names every coordinator, as postgres://admin@c1:5433,c2:5433/berth
    #[arg(long, env = "BERTH_URL", hide_env_values = true)]
    url: String,
    /// The build to go to, as `berth --version` prints it
    #[arg(long, default_value = BUILD)]
    to: String,
    /// How long to wait for the cluster to be ready
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    wait: Duration,
}

#[derive(PartialEq)]
struct Worker {
    name: String,
    zone: String,
    build: String,
}

/// What a coordinator says.
struct View {
    /// None if no worker has it.
    build: Option<String>,
    workers: Vec<Worker>,
}

struct Cluster<'a> {
    /// Each with whether it runs the build to go to.
    coordinators: Vec<(&'a str, bool)>,
    workers: Vec<Worker>,
}

pub async fn run(args: Args) -> Result<()> {
    let urls = url_of_each_host(&args.url).context("cannot read the URL")?;
    ensure!(urls.len() > 1, "a rolling upgrade needs two or more coordinators: name them all in the URL");
    let build = args.to.trim().trim_start_matches("berth ");
    let (began, mut told) = (Instant::now(), String::new());
    let cluster = loop {
        match survey(&urls, build).await.map_err(|why| format!("{why:#}")) {
            Ok(cluster) => break cluster,
            Err(why) if began.elapsed() >= args.wait => bail!("the cluster is not ready: {why}"),
            Err(why) if why != told => {
                eprintln!("Waiting: {why}");
                told = why;
            }
            Err(_) => {}
        }
        tokio::time::sleep(ASK_AGAIN_AFTER).await;
    };
    match next(&cluster, build)? {
        Some(node) => {
            eprintln!("Restart this node with {build}, wait for its /healthz, and ask again:");
            println!("{node}");
        }
        None => eprintln!(
            "All workers and coordinators run {build}. Restart the members of etcd, one at a time. \
             Run FINISH UPGRADE once you will not go back."
        ),
    }
    Ok(())
}

/// The client library connects to the first host that answers, and does not say which that was.
fn url_of_each_host(url: &str) -> Option<BTreeMap<&str, String>> {
    let start = url.rfind('@').or_else(|| Some(url.find("://")? + 2))? + 1;
    let end = url[start..].find(['/', '?']).map_or(url.len(), |at| start + at);
    let with = |host| (host, [&url[..start], host, &url[end..]].concat());
    Some(url[start..end].split(',').map(with).collect())
}

/// Fails with what there is to wait for.
async fn survey<'a>(urls: &BTreeMap<&'a str, String>, build: &str) -> Result<Cluster<'a>> {
    let asked = urls.iter().map(async |(host, url)| {
        let answer = tokio::time::timeout(ANSWER_TIMEOUT, ask(url)).await;
        (*host, answer.context("no answer").flatten().with_context(|| format!("coordinator {host}")))
    });
    let (mut coordinators, mut views, mut aside) = (Vec::new(), Vec::new(), Vec::new());
    for (host, answer) in join_all(asked).await {
        match answer {
            Ok(view) => {
                let lacks_workers = || view.workers.iter().all(|worker| worker.build != build);
                coordinators.push((host, view.build.as_ref().map_or_else(lacks_workers, |own| own == build)));
                views.push(view.workers);
            }
            Err(error) if is_sent_away(&error) => aside.push((host, error)),
            Err(error) => return Err(error),
        }
    }
    let workers = views.pop().unwrap_or_default();
    ensure!(
        views.iter().all(|each| *each == workers),
        "the coordinators have not all heard of a worker's start"
    );
    let has_a_zone = |is_done: bool| {
        zones(&workers).values().any(|zone| zone.iter().all(|worker| (worker.build == build) == is_done))
    };
    for (host, error) in aside {
        // After a restart out of turn, it is of the build that has no whole zone. If both have one, a worker there is down.
        if has_a_zone(true) == has_a_zone(false) {
            return Err(error);
        }
        coordinators.push((host, has_a_zone(false)));
    }
    Ok(Cluster { coordinators, workers })
}

fn zones(workers: &[Worker]) -> BTreeMap<&str, Vec<&Worker>> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    workers.iter().for_each(|worker| zones.entry(&*worker.zone).or_default().push(worker));
    zones
}

async fn ask(url: &str) -> Result<View> {
    let sql = "SELECT name, zone, build, state FROM system.workers WHERE state <> 'removed' ORDER BY name";
    let (mut workers, mut own_build) = (Vec::new(), None);
    for row in Session::open(url).await?.query(sql).await?.rows {
        let row = Vec::from_iter(row.into_iter().map(Option::unwrap_or_default));
        let [name, zone, build, state] = row.try_into().ok().context("an unexpected answer")?;
        match &*state {
            // A coordinator tells only its release. But once it has called them, it has no worker of another build `up`.
            "up" => {
                ensure!(*own_build.get_or_insert(build.clone()) == build, "it has yet to try all workers")
            }
            "other build" => {}
            _ => bail!("worker {name} is {state}"),
        }
        workers.push(Worker { name, zone, build });
    }
    Ok(View { build: own_build, workers })
}

/// A zone, half of the coordinators, a zone, the other coordinators, a zone: so each coordinator has a whole zone of its build.
fn next(Cluster { coordinators, workers }: &Cluster, build: &str) -> Result<Option<String>> {
    let zones = zones(workers);
    ensure!(
        zones.len() == ZONES,
        "a rolling upgrade needs {ZONES} zones, and this cluster has {}: upgrade it by a stop",
        zones.len()
    );
    let left = zones.values().filter_map(|zone| {
        let is_untouched = zone.iter().all(|worker| worker.build != build);
        Some((is_untouched, &zone.iter().find(|worker| worker.build != build)?.name))
    });
    let left = Vec::from_iter(left);
    let (done, waiting): (Vec<_>, Vec<&(&str, bool)>) =
        coordinators.iter().partition(|(_, is_done)| *is_done);
    let has_untouched_zone = left.iter().any(|(is_untouched, _)| *is_untouched) || left.len() == ZONES;
    let due = coordinators.len() * (ZONES - left.len()) / (ZONES - 1);
    Ok(match waiting.first() {
        Some((host, _)) if done.len() < due || !has_untouched_zone => Some(format!("coordinator {host}")),
        _ => {
            left.iter().min_by_key(|(is_untouched, _)| is_untouched).map(|(_, name)| format!("worker {name}"))
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The builds of three coordinators, and then of two workers in each zone.
    type Builds = [&'static str; 9];

    /// Replaces the node that is next, and returns its place.
    fn step(builds: &mut Builds, to: &'static str) -> Option<usize> {
        let worker =
            |at: usize| Worker { name: at.to_string(), zone: (at % 3).to_string(), build: builds[at].into() };
        let coordinators = ["0", "1", "2"].into_iter().zip(builds.map(|build| build == to)).collect();
        let node = next(&Cluster { coordinators, workers: (3..9).map(worker).collect() }, to).unwrap()?;
        let at = node.split_once(' ').unwrap().1.parse().unwrap();
        builds[at] = to;
        for build in &builds[..3] {
            assert!((3..6).any(|at| [builds[at], builds[at + 3]] == [*build; 2]), "{builds:?}");
        }
        Some(at)
    }

    #[test]
    fn the_order_is_the_manuals() {
        let mut builds = ["old"; 9];
        let order = Vec::from_iter(std::iter::from_fn(|| step(&mut builds, "new")));
        assert_eq!(order, [3, 6, 0, 4, 7, 1, 2, 5, 8]);
    }

    #[test]
    fn every_coordinator_keeps_a_whole_zone_on_the_way_back_from_any_step() {
        for steps in 0..=9 {
            let mut builds = ["old"; 9];
            assert_eq!(std::iter::from_fn(|| step(&mut builds, "new")).take(steps).count(), steps);
            assert_eq!(std::iter::from_fn(|| step(&mut builds, "old")).count(), steps);
        }
    }

    #[test]
    fn each_host_keeps_the_login_and_the_options() {
        let urls = url_of_each_host("postgres://admin:a,b@c1:5433,[::1]:5434/berth?sslmode=require").unwrap();
        assert_eq!(urls["c1:5433"], "postgres://admin:a,b@c1:5433/berth?sslmode=require");
        assert_eq!(urls["[::1]:5434"], "postgres://admin:a,b@[::1]:5434/berth?sslmode=require");
        assert_eq!(url_of_each_host("postgres://c1,c2").unwrap()["c2"], "postgres://c2");
    }
}
