//! Workers' data planes on real sockets and disks, under a coordinator that the test plays.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use berth_protocol::data::{Addressee, BucketLink, Link, LinkedSegments, Stage, StagedSegment};
use berth_protocol::members::*;
use berth_replication::{Config, Replicas};
use berth_rpc::{Call, Network, Router, Security, Server};
use berth_types::*;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinSet;

pub const CLUSTER: ClusterId = ClusterId(77);
pub const BUCKETS: u32 = 3;
/// Workers 0 to 2 vote on every bucket; this one on none.
pub const READ_REPLICA: usize = 3;

#[derive(Clone)]
pub struct Catalog {
    pub cluster: ClusterId,
    pub version: u64,
    pub head: Head,
    pub watermark: Head,
    pub seals: Seals,
    pub next_sequence: u64,
    pub dropped: bool,
    /// The last from each worker, and how many it has sent.
    pub heartbeats: [(Option<Heartbeat>, usize); 4],
}

pub struct Worker {
    pub replicas: Arc<Replicas>,
    pub address: SocketAddr,
    tasks: JoinSet<()>,
}

pub struct Cluster {
    pub catalog: Arc<Mutex<Catalog>>,
    pub disks: [TempDir; 4],
    pub workers: [Option<Worker>; 4],
    /// The rows of each bucket at the catalog's head.
    pub rows: Vec<i64>,
    address: SocketAddr,
    network: Network,
}

pub fn table() -> Table {
    let columns = vec![Column::new("n", ColumnType::BigInt).not_null()];
    let layout = Layout::Bucketed { key: vec![0], buckets: BUCKETS };
    Table {
        id: TableId(0),
        name: "t".into(),
        columns,
        group: GroupId(0),
        layout,
        sort_by: vec![0],
        ..Table::default()
    }
}

pub fn keys() -> impl Iterator<Item = ReplicaKey> {
    (0..BUCKETS).map(|bucket| ReplicaKey { table: TableId(0), bucket })
}

pub fn network() -> Network {
    Network::new(Ipv4Addr::LOCALHOST.into(), Security::plain("test"))
}

pub fn bind() -> Server {
    Server::bind((Ipv4Addr::LOCALHOST, 0).into(), Security::plain("test")).unwrap()
}

pub async fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let wait = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait)
        .await
        .unwrap_or_else(|_| panic!("never happened: {what}"));
}

impl Catalog {
    fn answer(&mut self, heartbeat: Heartbeat) -> HeartbeatReply {
        let worker: usize = heartbeat.name.parse().unwrap();
        let replica = |key: ReplicaKey| DesiredReplica {
            bucket: key.bucket,
            head: self.head,
            watermark: self.watermark,
            seals: self.seals,
        };
        let replicas = keys().filter(|_| worker != READ_REPLICA).map(replica).collect();
        let desired_state = DesiredState {
            definitions: None,
            gone: None,
            rest: None,
            version: Version(self.version),
            stamp: self.version,
            watermark: Version(0),
            tables: if self.dropped {
                Vec::new()
            } else {
                vec![
                    DesiredTable {
                        table: table(),
                        is_left_out: false,
                        images: Arc::default(),
                        is_only_saved: false,
                        late_purges: 0,
                        replicas,
                        purges: 0,
                    }
                    .into(),
                ]
            },
            next_table: TableId(1),
            losses: Default::default(),
            fences: Fences { next_writer: WriterId(2), open: vec![(WriterId(1), self.next_sequence)] },
        };
        let desired_state = (heartbeat.applied_stamp != Some(desired_state.stamp)).then_some(desired_state);
        self.heartbeats[worker] = (Some(heartbeat), self.heartbeats[worker].1 + 1);
        HeartbeatReply {
            cluster: self.cluster,
            worker: WorkerId(worker as u32),
            desired_state,
            unpinned: Vec::new(),
            drain: None,
        }
    }

    fn voters(&self) -> Vec<SocketAddr> {
        self.heartbeats[..READ_REPLICA].iter().filter_map(|(last, _)| Some(last.as_ref()?.address)).collect()
    }
}

pub fn addressee(worker: usize) -> Addressee {
    Addressee { cluster: CLUSTER, worker: WorkerId(worker as u32) }
}

impl Cluster {
    pub async fn start() -> Cluster {
        let (head, heartbeats) = (Head::EMPTY, Default::default());
        let catalog = Catalog {
            cluster: CLUSTER,
            version: 1,
            head,
            watermark: head,
            seals: Seals::default(),
            next_sequence: 0,
            dropped: false,
            heartbeats,
        };
        let catalog = Arc::new(Mutex::new(catalog));
        let (server, mut router) = (bind(), Router::default());
        let shared = catalog.clone();
        router.on(|_: berth_protocol::coordinators::SealedQuestion| std::future::ready(None));
        router.on(move |heartbeat: Heartbeat| std::future::ready(Ok(shared.lock().answer(heartbeat))));
        let shared = catalog.clone();
        router.on(move |locate: Locate| {
            std::future::ready(Ok(vec![shared.lock().voters(); locate.keys.len()]))
        });
        let address = server.address();
        tokio::spawn(server.serve(router));
        let disks = std::array::from_fn(|_| tempfile::tempdir().unwrap());
        let mut cluster = Cluster {
            catalog,
            disks,
            workers: Default::default(),
            rows: Vec::new(),
            address,
            network: network(),
        };
        for worker in 0..4 {
            cluster.start_worker(worker).await;
            until("joining", || cluster.replicas(worker).identity().is_some()).await;
        }
        cluster
    }

    pub fn open(&self, worker: usize, address: SocketAddr) -> Result<Arc<Replicas>> {
        let config = Config {
            name: worker.to_string(),
            zone: "a".into(),
            address,
            cores: 1,
            data_dir: self.disks[worker].path().into(),
            cache_bytes: 0,
            coordinators: watch::channel(vec![self.address]).1,
        };
        Replicas::open(config, network())
    }

    pub async fn start_worker(&mut self, worker: usize) {
        let (server, mut router, mut tasks) = (bind(), Router::default(), JoinSet::new());
        let (address, mut opened) = (server.address(), None);
        until("the lock's release", || {
            opened = self.open(worker, address).ok();
            opened.is_some()
        })
        .await;
        let replicas = opened.unwrap();
        replicas.route(&mut router);
        tasks.spawn(server.serve(router));
        tasks.spawn(replicas.clone().maintain());
        self.workers[worker] = Some(Worker { replicas, address, tasks });
    }

    pub async fn stop_worker(&mut self, worker: usize) {
        let Worker { replicas, mut tasks, .. } = self.workers[worker].take().unwrap();
        tasks.shutdown().await;
        until("stopping", || Arc::strong_count(&replicas) == 1).await;
    }

    pub fn replicas(&self, worker: usize) -> &Arc<Replicas> {
        &self.workers[worker].as_ref().unwrap().replicas
    }

    pub fn disk(&self, worker: usize) -> &Path {
        self.disks[worker].path()
    }

    pub fn change(&self, change: impl FnOnce(&mut Catalog)) {
        let mut catalog = self.catalog.lock();
        catalog.version += 1;
        change(&mut catalog);
    }

    pub async fn call<C: Call>(&self, worker: usize, call: &C) -> C::Reply {
        let address = self.workers[worker].as_ref().unwrap().address;
        self.network.peer(address).call(call, Duration::from_secs(60)).await.unwrap()
    }

    fn next_commit(&self) -> CommitId {
        CommitId { writer: WriterId(1), sequence: self.catalog.lock().next_sequence }
    }

    /// The next commit: the same rows for every bucket.
    pub fn link(&self, worker: usize, values: &[i64]) -> Link {
        let head = self.catalog.lock().head;
        let rows = RecordBatch::try_new(table().schema(), vec![Arc::new(Int64Array::from(values.to_vec()))])
            .unwrap();
        let bytes = berth_storage::segment::encode(&table(), &rows).unwrap();
        let segments = keys().map(|key| StagedSegment { key, ordinal: 0, bytes: bytes.clone() }).collect();
        Link {
            follows: Version::default(),
            stage: Stage { to: addressee(worker), commit: self.next_commit(), segments },
            links: keys()
                .map(|key| BucketLink { key, parent: head, segments: LinkedSegments::Appended(1) })
                .collect(),
        }
    }

    pub async fn commit(&mut self, workers: &[usize], count: usize) {
        let first = self.rows.len() as u64;
        let values: Vec<i64> = (first..first + count as u64).map(|row| hash::mix(row) as i64).collect();
        let commit = self.next_commit();
        for &worker in workers {
            assert_eq!(self.call(worker, &self.link(worker, &values)).await.unwrap().refused, []);
        }
        self.change(|catalog| {
            catalog.head = catalog.head.then(commit);
            catalog.next_sequence += 1;
        });
        self.rows.extend(values);
        self.rows.sort_unstable();
    }

    /// Whether it answers. If it does, the rows are checked.
    pub async fn answers(&self, worker: usize) -> bool {
        let head = self.catalog.lock().head;
        let heads: Vec<_> = keys().map(|key| (key.bucket, head)).collect();
        let Ok(contents) = self.replicas(worker).read(self.address, TableId(0), &heads).await else {
            return false;
        };
        let scan = Scan {
            definitions: [(0, Column::new("", ColumnType::BigInt).not_null())].into(),
            table: TableId(0),
            replicated: false,
            bucket_key: None,
            columns: vec![0],
            buckets: BucketSet::All,
            ranges: Vec::new(),
            view: None,
        };
        for bucket in contents {
            let mut values = Vec::<i64>::new();
            for batch in self.replicas(worker).scan(vec![bucket], &scan) {
                let Ok(batch) = batch.inspect_err(|error| assert_eq!(error.code, Code::Unavailable)) else {
                    return false;
                };
                values.extend(batch.column(0).as_primitive::<Int64Type>().values());
            }
            values.sort_unstable();
            assert!(values == self.rows, "worker {worker} gave wrong rows");
        }
        true
    }

    /// Until it has had time to act on the catalog as it is now.
    pub async fn await_heartbeats(&self, worker: usize) {
        let before = self.catalog.lock().heartbeats[worker].1;
        until("heartbeats", || self.catalog.lock().heartbeats[worker].1 >= before + 3).await;
    }

    /// Stops the other voters, so that `worker` has nothing but its own disk.
    pub async fn leave_alone(&mut self, worker: usize) {
        for other in (0..READ_REPLICA).filter(|other| *other != worker) {
            self.stop_worker(other).await;
        }
    }
}
