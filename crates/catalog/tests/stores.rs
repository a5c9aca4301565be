//! The log over its real stores: a redb file, and three members of the `etcd` on the path.

mod support;

use std::fs::File;
use std::panic::Location;
use std::process::{Child, Command};
use std::time::Duration;

use berth_catalog::*;
use berth_types::*;
use futures::future::join_all;
use support::*;
use tempfile::TempDir;
use tokio::net::TcpSocket;

struct Members {
    processes: Vec<Child>,
    endpoints: Vec<String>,
    dir: TempDir,
    _ports: Vec<TcpSocket>,
}

impl Members {
    fn start() -> Members {
        let dir = TempDir::new().unwrap();
        let host = format!("127.77.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
        // Kept bound, so that nobody else is given them. They never listen, or etcd could not: closing a listener does
        // not free its port while another test's child has a copy, between fork and exec.
        let reserve = |_| {
            let port = TcpSocket::new_v4().unwrap();
            port.set_reuseaddr(true).unwrap();
            port.bind(format!("{host}:0").parse().unwrap()).unwrap();
            port
        };
        let ports: Vec<_> = (0..6).map(reserve).collect();
        let urls: Vec<_> =
            ports.iter().map(|port| format!("http://{}", port.local_addr().unwrap())).collect();
        let (clients, peers) = urls.split_at(3);
        let cluster: Vec<_> =
            peers.iter().enumerate().map(|(index, url)| format!("e{index}={url}")).collect();
        let start = |index: usize| {
            Command::new("etcd")
                .args(["--name", &format!("e{index}"), "--initial-cluster", &cluster.join(",")])
                .args(["--listen-client-urls", &clients[index], "--advertise-client-urls", &clients[index]])
                .args(["--listen-peer-urls", &peers[index], "--initial-advertise-peer-urls", &peers[index]])
                .arg("--data-dir")
                .arg(dir.path().join(index.to_string()))
                .stderr(File::create(dir.path().join(format!("{index}.log"))).unwrap())
                .spawn()
                .expect("these tests need etcd: run scripts/setup")
        };
        Members { processes: (0..3).map(start).collect(), endpoints: clients.to_vec(), dir, _ports: ports }
    }

    fn config(&self) -> EtcdConfig {
        EtcdConfig { endpoints: self.endpoints.clone(), ..EtcdConfig::default() }
    }

    async fn open(&self) -> Catalog {
        eventually(async || Catalog::etcd(self.config(), None).await.ok()).await
    }

    fn signal(&self, member: usize, signal: &str) {
        let pid = self.processes[member].id().to_string();
        assert!(Command::new("kill").args([signal, &pid]).status().unwrap().success());
        // A signal takes effect later, and until then the member may still answer.
        let is_stopped = |thread: std::fs::DirEntry| {
            std::fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains(") T "))
        };
        let began = std::time::Instant::now();
        while signal == "-STOP"
            && !std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().all(is_stopped)
        {
            assert!(began.elapsed() < Duration::from_secs(30), "member {member} did not stop");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        for (index, process) in self.processes.iter_mut().enumerate() {
            if std::thread::panicking() {
                let log =
                    std::fs::read_to_string(self.dir.path().join(format!("{index}.log"))).unwrap_or_default();
                let lines = Vec::from_iter(log.lines());
                let last = lines[lines.len().saturating_sub(20)..].join("\n");
                eprintln!(
                    "member {index}, whose exit status is {:?}, last said:\n{last}",
                    process.try_wait()
                );
            }
            let _ = process.kill();
            let _ = process.wait();
        }
    }
}

#[track_caller]
fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> impl Future<Output = T> {
    let caller = Location::caller();
    let attempts = async move {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    async move {
        let outcome = tokio::time::timeout(Duration::from_secs(90), attempts).await;
        outcome.unwrap_or_else(|_| panic!("what {caller} waits for never happened"))
    }
}

async fn append(catalog: &Catalog, changes: impl IntoIterator<Item = Change>) {
    for change in changes {
        catalog.change(|_| Ok(Some(change.clone()))).await.unwrap();
    }
}

fn rows(snapshot: &Snapshot) -> u64 {
    snapshot.tables["notes"].rows
}

fn presence(name: &str, port: u16) -> Presence {
    let address = ([127, 0, 0, 1], port).into();
    Presence { name: name.into(), incarnation: Incarnation(rand::random()), address, http: String::new() }
}

#[tokio::test]
async fn the_embedded_catalog_has_one_owner_and_outlives_it() {
    let dir = TempDir::new().unwrap();
    let catalog = Catalog::embedded(dir.path(), None).await.unwrap();
    append(&catalog, set_up(8).into_iter().chain([commit(0, 8)])).await;
    let before = catalog.cached();
    assert_eq!(catalog.append(Version(1), &commit(1, 8)).await, Ok(CasOutcome::Lost));
    assert!(Catalog::embedded(dir.path(), None).await.err().unwrap().message.contains("need etcd"));
    drop(catalog);
    let reopened = eventually(async || Catalog::embedded(dir.path(), None).await.ok()).await;
    assert_eq!(*reopened.pin().await.unwrap(), *before);
}

#[tokio::test]
async fn racing_coordinators_apply_one_log_and_pin_each_others_commits() {
    let members = Members::start();
    let catalogs = [members.open().await, members.open().await, members.open().await];
    append(&catalogs[0], set_up(8)).await;
    let race = |index: usize| {
        let (own, other) = (&catalogs[index], &catalogs[(index + 1) % 3]);
        async move {
            for sequence in 0..30 {
                let change = commit(sequence * 3 + index as u64, 1);
                let version = own.change(|_| Ok(Some(change.clone()))).await.unwrap().unwrap();
                assert!(other.pin().await.unwrap().version >= version);
            }
        }
    };
    join_all((0..3).map(race)).await;
    let newest = catalogs[0].latest().await.unwrap();
    assert_eq!(rows(&newest), 90);
    assert_eq!(catalogs[1].latest().await.unwrap(), newest);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_has_lost_to_many_entries_is_not_in_doubt() {
    let members = Members::start();
    let (slow, busy) = (members.open().await, members.open().await);
    append(&slow, set_up(1)).await;
    let overtaken = std::sync::Once::new();
    let condition = move |_: &std::sync::Arc<Snapshot>| {
        let fences = append(&busy, vec![Change::Fence { writer: WriterId(0), lowest_open: 0 }; 100]);
        overtaken
            .call_once(|| tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(fences)));
        true
    };
    let outcome = slow.append_if(commit(0, 1), Box::new(condition), Box::new(|_| {})).await;
    assert_eq!(outcome, Ok(CasOutcome::Won(Version(104))));
}

#[tokio::test]
async fn large_changes_and_checkpoints_are_chunked_and_the_log_is_trimmed() {
    let members = Members::start();
    let catalog = members.open().await;
    // Both a commit and a snapshot are then larger than etcd's requests.
    let buckets = 200_000;
    append(&catalog, set_up(buckets).into_iter().chain([commit(0, buckets)])).await;
    for _ in 0..2 {
        append(&catalog, vec![Change::Fence { writer: WriterId(0), lowest_open: 0 }; 1001]).await;
        catalog.checkpoint().await.unwrap();
    }
    append(&catalog, [commit(1, buckets)]).await;
    assert_eq!(members.open().await.cached(), catalog.cached());

    let mut etcd = etcd_client::Client::connect(&members.endpoints, None).await.unwrap();
    let counting = etcd_client::GetOptions::new().with_prefix().with_count_only();
    assert_eq!(etcd.get("/berth/log/", Some(counting)).await.unwrap().count(), 1003);
}

#[tokio::test]
async fn any_one_member_may_pause_and_without_a_quorum_nothing_is_read() {
    let members = Members::start();
    let (writer, reader) = (members.open().await, members.open().await);
    append(&writer, set_up(1)).await;
    // One of them is the leader, and one the member that each side prefers.
    for member in 0..3 {
        members.signal(member, "-STOP");
        let version = eventually(async || writer.latest().await.ok()).await.version;
        assert_eq!(
            writer.append(version, &commit(member as u64, 1)).await,
            Ok(CasOutcome::Won(Version(version.0 + 1)))
        );
        members.signal(member, "-CONT");
        assert_eq!(rows(eventually(async || reader.pin().await.ok()).await.snapshot()), member as u64 + 1);
    }
    (0..2).for_each(|member| members.signal(member, "-STOP"));
    assert_eq!(reader.pin().await.err().unwrap().code, Code::Unavailable);
    assert_eq!(reader.recent().await.unwrap_err().code, Code::Unavailable);
    assert_eq!(
        writer.append(writer.cached().version, &commit(9, 1)).await.unwrap_err().code,
        Code::OutcomeUnknown
    );
    (0..2).for_each(|member| members.signal(member, "-CONT"));
    assert!(rows(eventually(async || reader.pin().await.ok()).await.snapshot()) >= 3);
}

#[tokio::test]
async fn an_in_doubt_append_is_resolved_when_the_quorum_returns() {
    let members = Members::start();
    let catalog = members.open().await;
    append(&catalog, set_up(1)).await;
    (0..3).for_each(|member| members.signal(member, "-STOP"));
    let (version, change) = (catalog.cached().version, commit(0, 1));
    let resume = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        (0..3).for_each(|member| members.signal(member, "-CONT"));
    };
    let (outcome, ()) = tokio::join!(catalog.append(version, &change), resume);
    assert_eq!(outcome, Ok(CasOutcome::Won(Version(version.0 + 1))));
    assert_eq!(rows(&catalog.pin().await.unwrap()), 1);
}

#[tokio::test]
async fn a_pin_holds_the_watermark_for_as_long_as_its_coordinator_lives() {
    let members = Members::start();
    let (controller, other) = (members.open().await, members.open().await);
    other.announce(presence("c1", 1)).await;
    assert_eq!(coordinators_in(members.config()).await.unwrap(), [presence("c1", 1).address]);
    let pinned = other.pin().await.unwrap();
    append(&controller, set_up(1)).await;
    eventually(async || {
        (other.cached().version == Version(3) && controller.sessions().version == Version(3)).then_some(())
    })
    .await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(controller.sessions().oldest_pin(), pinned.version);
    assert_eq!(controller.coordinators().len(), 1);

    let session = other.session();
    drop(other);
    eventually(async || (!controller.sessions().contains(session)).then_some(())).await;
    assert_eq!(controller.sessions().oldest_pin(), Version(3));
    assert!(controller.coordinators().is_empty());
}

#[tokio::test]
async fn a_catalog_that_was_wiped_is_not_mistaken_for_the_old_one() {
    let members = Members::start();
    let old = members.open().await;
    append(&old, set_up(1)).await;
    let mut etcd = etcd_client::Client::connect(&members.endpoints, None).await.unwrap();
    etcd.delete("/berth/", Some(etcd_client::DeleteOptions::new().with_prefix())).await.unwrap();
    assert!(old.pin().await.is_err());
    append(&members.open().await, set_up(1).into_iter().chain([commit(0, 1)])).await;
    assert!(old.pin().await.err().unwrap().message.contains("wiped"));
}

#[tokio::test]
async fn only_versions_between_pins_are_unpinned() {
    let dir = TempDir::new().unwrap();
    let catalog = Catalog::embedded(dir.path(), None).await.unwrap();
    append(&catalog, set_up(2)).await;
    let mut pins = Vec::new();
    for id in 1..=6 {
        let replace = edit(id.into(), vec![Edit::Drop(TableId(id - 1)), Edit::Publish(TableId(id))]);
        if id == 1 || id == 4 {
            pins.push(catalog.pin().await.unwrap());
        }
        append(&catalog, [draft(&catalog.cached(), "notes", 0), replace]).await;
    }
    let snapshot = catalog.cached();
    let unpinned = || {
        let sessions = catalog.sessions();
        let tables = snapshot.dropped_tables().filter(|(_, versions)| sessions.is_unpinned(versions));
        tables.map(|(table, _)| table.0).collect::<Vec<_>>()
    };
    eventually(async || unpinned().contains(&5).then_some(())).await;
    assert_eq!(unpinned(), [1, 2, 4, 5]);
}

/// Gives every value under `key` a format from the future, and a checksum to match.
async fn make_unknown(etcd: &mut etcd_client::Client, key: &str) {
    for (key, mut value) in stored(etcd, key).await {
        value.truncate(value.len() - 4);
        value[10] = 99;
        value.extend(crc32fast::hash(&value).to_le_bytes());
        etcd.put(key, value, None).await.unwrap();
    }
}

async fn stored(etcd: &mut etcd_client::Client, prefix: &str) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut found = etcd.get(prefix, Some(etcd_client::GetOptions::new().with_prefix())).await.unwrap();
    found.take_kvs().into_iter().map(|pair| pair.into_key_value()).collect()
}

#[tokio::test]
async fn a_format_that_is_not_known_is_refused_and_left_as_it_is() {
    let members = Members::start();
    let running = members.open().await;
    append(&running, set_up(1)).await;
    let mut etcd = etcd_client::Client::connect(&members.endpoints, None).await.unwrap();
    let known = stored(&mut etcd, "/berth/").await;
    make_unknown(&mut etcd, "/berth/tip").await;
    let unknown_tip = stored(&mut etcd, "/berth/tip").await;
    assert!(running.append(running.cached().version, &commit(0, 1)).await.is_err());
    let refusal = eventually(async || running.check().err()).await;
    assert!(refusal.message.contains("format 99"), "{refusal}");
    assert_eq!(stored(&mut etcd, "/berth/tip").await, unknown_tip);
    drop(running);
    tokio::time::sleep(Duration::from_secs(1)).await;

    for key in ["/berth/tip", "/berth/checkpoint", "/berth/log/", "/berth/session/"] {
        for (key, value) in known.clone() {
            etcd.put(key, value, None).await.unwrap();
        }
        make_unknown(&mut etcd, key).await;
        let before = stored(&mut etcd, "/berth/").await;
        let refusal = Catalog::etcd(members.config(), None).await.err().unwrap();
        assert!(refusal.message.contains("format 99"), "{key}: {refusal}");
        assert_eq!(stored(&mut etcd, "/berth/").await, before, "{key}");
    }
}

#[tokio::test]
async fn an_embedded_file_in_an_unknown_format_is_left_as_it_is() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("catalog.redb");
    let table = redb::TableDefinition::<&str, &[u8]>::new("catalog");
    let value = [[0xff; 10].as_slice(), &[99]].concat();
    let value = [value.as_slice(), &crc32fast::hash(&value).to_le_bytes()].concat();
    let writing = redb::Database::create(&path).unwrap();
    let transaction = writing.begin_write().unwrap();
    transaction.open_table(table).unwrap().insert("tip", value.as_slice()).unwrap();
    transaction.commit().unwrap();
    drop(writing);
    for _ in 0..2 {
        assert!(Catalog::embedded(dir.path(), None).await.err().unwrap().message.contains("format 99"));
    }

    let foreign = b"a file of some later database".repeat(1000);
    std::fs::write(&path, &foreign).unwrap();
    let refusal = Catalog::embedded(dir.path(), None).await.err().unwrap();
    assert!(refusal.message.contains("format"), "{refusal}");
    assert_eq!(std::fs::read(&path).unwrap(), foreign);
}

#[tokio::test]
async fn an_old_cluster_takes_no_change_until_its_build_is_shut_out() {
    let dir = TempDir::new().unwrap();
    let catalog = Catalog::embedded(dir.path(), None).await.unwrap();
    let append = async |change: Change| catalog.change(|_| Ok(Some(change.clone()))).await;
    for change in set_up(1).into_iter().chain([Change::RaiseFeatureVersion(1)]) {
        append(change).await.unwrap();
    }
    let create = SchemaEdit::Create { if_not_exists: false, temporary_of: None };
    let create = edit(0, vec![Edit::Schema { name: "sales".into(), edit: create }]);
    assert_eq!(append(create.clone()).await.unwrap_err().code, Code::Unavailable);
    assert!(catalog.cached().then(&create).is_ok(), "a log that has it already is still replayed");
    append(Change::RaiseFeatureVersion(berth_catalog::FEATURE_VERSION_MIN)).await.unwrap();
    append(create).await.unwrap();
}

#[tokio::test]
async fn no_checkpoint_is_written_of_a_version_that_the_log_has_lost() {
    let members = Members::start();
    let catalog = members.open().await;
    append(&catalog, set_up(1)).await;
    let mut etcd = etcd_client::Client::connect(&members.endpoints, None).await.unwrap();
    let (kept, tip) =
        (catalog.cached(), etcd.get("/berth/tip", None).await.unwrap().kvs()[0].value().to_vec());
    append(&catalog, vec![Change::Fence { writer: WriterId(0), lowest_open: 0 }; 1001]).await;
    let lost = etcd_client::DeleteOptions::new().with_range("/berth/log0");
    etcd.delete(format!("/berth/log/{:020}", kept.version.0 + 1), Some(lost)).await.unwrap();
    etcd.put("/berth/tip", tip, None).await.unwrap();
    assert!(catalog.checkpoint().await.is_err());
    assert_eq!(members.open().await.cached(), kept);
}
