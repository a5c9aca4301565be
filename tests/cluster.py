"""Real clusters for tests, driven as an operator would: through `berth` and `cluster.json`."""

import contextlib
import itertools
import json
import operator
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

import psycopg

ROOT = Path(__file__).resolve().parent.parent
BERTH = Path(os.environ.get("BERTH_BINARY", ROOT / "target/release/berth"))
# A test that asks the same again, as after a fault, means the workers to answer.
os.environ.setdefault("BERTH_RESULT_CACHE", "0B")
# A node without keys for S3 asks its machine's metadata service for some. No test may reach that.
os.environ["AWS_METADATA_ENDPOINT"] = "http://127.0.0.1:1"

# Between Berth's default ports and those of `berth up`.
_FIRST_PORT = 7500 + 100 * (int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:]) % 25)
_PORTS = itertools.cycle(random.SystemRandom().sample(range(_FIRST_PORT, _FIRST_PORT + 100), 100))
_HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def berth(*arguments, check=True, timeout=600, **options):
    """Runs one `berth` command to its end, and returns it with its output as text."""
    return _run(BERTH, arguments, check, timeout=timeout, **options)


def bench(*arguments, check=True):
    """The same for `berth-bench`."""
    return _run(BERTH.with_name("berth-bench"), arguments, check, timeout=1200)


def build_of(binary):
    return _run(Path(binary), ["--version"], True).stdout.split()[-1]


def _run(program, arguments, check, **options):
    done = subprocess.run([str(program), *map(str, arguments)], capture_output=True, text=True, **options)
    assert not check or done.returncode == 0, f"{program.name} {arguments[0]} failed:\n{done.stdout}{done.stderr}"
    return done


@contextlib.contextmanager
def by_hand(*arguments, **options):
    """Runs one node, outside any `cluster.json`, for as long as the block lasts."""
    with subprocess.Popen([str(BERTH), *map(str, arguments)], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def is_running(pid):
    """A paused process is running; one that has ended, reaped or not, is not."""
    try:
        # Not by its command line, which is empty for a moment while a member's wrapper becomes etcd.
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] not in "ZX"
    except OSError:
        return False


def fetch(url, timeout=10):
    with _HTTP.open(url, timeout=timeout) as reply:
        return reply.read().decode()


def free_port():
    """One that stays free: below those that the kernel hands out, in a range of this pytest process's own."""
    for port in _PORTS:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port


def fill(cluster):
    """Makes a small table, `numbers`, with rows in every bucket, and returns its `total`."""
    cluster.sql("CREATE TABLE numbers (n BIGINT) WITH (buckets = 32)")
    cluster.sql("INSERT INTO numbers VALUES " + ", ".join(f"({n})" for n in range(1000)))
    return 1000, sum(range(1000))


def total(cluster, coordinator=0):
    return cluster.sql("SELECT count(*), sum(n) FROM numbers", coordinator=coordinator)[0]


def comes_true(condition, timeout):
    """Polls until `condition()` is true or the time is up, and returns its last value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value


def wait_until(condition, what, timeout=60):
    value = comes_true(condition, timeout)
    assert value, f"waited {timeout} s for {what}"
    return value


def ask(db, sql, parameters=None):
    """The rows, `None` for a statement without any, or the SQLSTATE, which is "lost" for a broken connection."""
    try:
        cursor = db.execute(sql, parameters)
        return cursor.fetchall() if cursor.description else None
    except psycopg.Error as error:
        return error.sqlstate or "lost"


def settings(worker="", coordinator=""):
    """Flags for `berth up`, as in `settings(worker="memory=64MiB threads=1")`."""
    roles = {"worker": worker, "coordinator": coordinator}
    return [f"--{role}-set={setting}" for role, given in roles.items() for setting in given.split()]


@dataclass
class Node:
    """One entry of `cluster.json`. `pid` follows restarts."""

    name: str
    role: str
    pid: int
    host: str
    http: str
    data_dir: Path
    argv: list
    log: Path
    url: str | None = None
    reader_url: str | None = None
    # That number may be another process's by now.
    ended_pid: int | None = None
    environment: dict | None = None

    def is_running(self):
        return self.pid != self.ended_pid and is_running(self.pid)

    def kill(self, how=signal.SIGKILL, timeout=120):
        """Sends the signal and waits for the process to end."""
        if (pid := self.pid) == self.ended_pid:
            return
        with contextlib.suppress(ProcessLookupError):
            process = os.pidfd_open(pid)
            try:
                signal.pidfd_send_signal(process, how)
                ended = select.poll()
                ended.register(process, select.POLLIN)
                assert ended.poll(timeout * 1000), f"{self.name} is still running after {how.name}"
            finally:
                os.close(process)
        self.ended_pid = pid

    def stop(self):
        """Lets the node drain, as a service manager would."""
        self.kill(signal.SIGTERM)

    def pause(self):
        os.kill(self.pid, signal.SIGSTOP)

    def resume(self):
        os.kill(self.pid, signal.SIGCONT)

    @contextlib.contextmanager
    def cut_off(self):
        """Drops every packet to or from the node, for as long as the block lasts. Needs root."""
        table = "berth_" + self.host.replace(".", "_")
        drop = f"ip saddr {self.host} drop; ip daddr {self.host} drop;"
        subprocess.run(
            ["nft", f"table ip {table} {{ chain in {{ type filter hook input priority 0; {drop} }}; }}"], check=True
        )
        try:
            yield
        finally:
            subprocess.run(["nft", f"delete table ip {table}"], check=True)

    def start(self, wait=True):
        """Runs `argv` with no environment but its own, and in another folder, which must be enough."""
        with self.log.open("ab") as log:
            process = subprocess.Popen(
                self.argv,
                env=self.environment or {},
                cwd="/",
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.pid, self.ended_pid = process.pid, None
        if wait:
            self.wait_healthy()

    def restart(self, wait=True):
        self.kill()
        self.start(wait)

    def wipe(self):
        """Gives a stopped node an empty disk."""
        shutil.rmtree(self.data_dir)
        self.data_dir.mkdir()

    def copy_disk(self, to):
        """Copies the disk of a stopped or paused node, for `restore_disk`."""
        return shutil.copytree(self.data_dir, to)

    def restore_disk(self, copy):
        shutil.rmtree(self.data_dir)
        shutil.copytree(copy, self.data_dir)

    def get(self, path, timeout=10):
        return fetch(self.http + path, timeout)

    def is_healthy(self):
        try:
            self.get("/healthz", timeout=3)
        except OSError:
            return False
        return True

    def wait_healthy(self, timeout=60):
        wait_until(self.is_healthy, f"{self.name} to be healthy (see {self.log})", timeout)

    def metrics(self):
        """Every sample, by its name and labels as Prometheus prints them."""
        lines = (line for line in self.get("/metrics").splitlines() if line and not line.startswith("#"))
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines)}

    def metric(self, name):
        """The sum of one metric over its labels."""
        values = [value for key, value in self.metrics().items() if key.partition("{")[0] == name]
        assert values, f"{self.name} has no metric {name}"
        return sum(values)

    def anonymous_mib(self):
        """The memory that it holds, which is 0 once it has ended."""
        with contextlib.suppress(OSError, IndexError):
            return int(Path(f"/proc/{self.pid}/status").read_text().partition("RssAnon:")[2].split()[0]) >> 10
        return 0

    def instances(self):
        return json.loads(self.get("/v1/instances"))

    def connect(self, **options):
        return psycopg.connect(self.url, **{"autocommit": True, "connect_timeout": 10} | options)


@contextlib.contextmanager
def memory_limit(nodes, most_mib):
    """Kills a node that holds more, as its machine would. Yields what each of those held, by name."""
    killed, done = {}, threading.Event()

    def watch():
        while not done.wait(0.01):
            for node in nodes:
                if (held := node.anonymous_mib()) > most_mib:
                    killed[node.name] = held
                    node.kill()

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield killed
    finally:
        done.set()
        watcher.join()


def nodes_in(folder):
    """The nodes of the cluster that `berth up` made there."""
    entries = json.loads((Path(folder) / "cluster.json").read_text())["nodes"]
    return [Node(**entry | {"data_dir": Path(entry["data_dir"]), "log": Path(entry["log"])}) for entry in entries]


class Cluster:
    """`with Cluster(folder, workers=4) as cluster:`. `flags` are passed on to `berth up`."""

    def __init__(self, folder, workers=4, coordinators=1, flags=()):
        self.dir = Path(folder)
        self.flags = ["--workers", workers, "--coordinators", coordinators, *flags]
        self.nodes = []

    def __enter__(self):
        return self.up(*self.flags)

    def __exit__(self, *_):
        self.down()
        # `berth down` knows a node by its command line, to which a test may have added.
        for node in self.nodes:
            with contextlib.suppress(OSError):
                if Path(f"/proc/{node.pid}/cmdline").read_bytes().split(b"\0")[:-1] == [*map(os.fsencode, node.argv)]:
                    node.kill()

    def up(self, *flags):
        """Starts the nodes that are not running. `up("--workers", n)` adds workers."""
        berth("up", "--dir", self.dir, *flags)
        self.nodes = nodes_in(self.dir)
        return self

    def down(self):
        berth("down", "--dir", self.dir)

    def node(self, name):
        return next(node for node in self.nodes if node.name == name)

    def _with_role(self, role):
        return [node for node in self.nodes if node.role == role]

    @property
    def coordinators(self):
        return self._with_role("coordinator")

    @property
    def workers(self):
        return self._with_role("worker")

    @property
    def catalogs(self):
        return self._with_role("catalog")

    @property
    def url(self):
        return self.coordinators[0].url

    def connect(self, coordinator=0, **options):
        """A psycopg connection as the admin, in autocommit unless told otherwise."""
        return self.coordinators[coordinator].connect(**options)

    def sql(self, statement, parameters=None, coordinator=0):
        """Runs one statement on a connection of its own, and returns its rows, if it has any."""
        with self.connect(coordinator) as connection:
            cursor = connection.execute(statement, parameters)
            return cursor.fetchall() if cursor.description else None

    def vacuum(self, tables):
        """Unlike VACUUM, returns only once every replica has installed the new files."""
        replicas = lambda: [worker.metric("berth_replicas") for worker in self.workers]
        self.sql(f"VACUUM {tables}")
        # A worker counts seals as of its last heartbeat. It deletes this table's replicas only after a new one.
        self.sql("CREATE TABLE after_vacuum WITH (buckets = 64) AS SELECT generate_series(1, 1000) AS n")
        own = dict(
            self.sql("SELECT worker, count(*) FROM system.replicas WHERE table_name = 'after_vacuum' GROUP BY 1")
        )
        least = [own[worker.name] for worker in self.workers]
        more = wait_until(lambda: all(map(operator.ge, now := replicas(), least)) and now, "a table's replicas")
        self.sql("DROP TABLE after_vacuum PURGE")

        def have_fewer():
            # A worker that was not in the commit's quorum may have got its replicas only since.
            more[:] = map(max, more, now := replicas())
            return all(map(operator.lt, now, more))

        wait_until(have_fewer, "a heartbeat")
        wait_until(lambda: not any(worker.metric("berth_replicas_sealing") for worker in self.workers), "the seals")

    def load(self, table, *files, check=True):
        return berth("load", "--url", self.url, "--table", table, *files, check=check)

    def submit(self, plan, *flags, check=True):
        """Runs a fragmented plan, given as a dictionary."""
        return berth("submit", "--url", self.url, *flags, "-", input=json.dumps(plan), check=check)

    def panics(self):
        """Every line of the nodes' logs that tells of a panic."""
        lines = ((node.name, line) for node in self.nodes for line in node.log.read_text().splitlines())
        return [f"{name}: {line}" for name, line in lines if "panicked" in line]
