"""Clients that take what they can, with a login or without. None may hurt another."""

import base64
import contextlib
import json
import resource
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest

from cluster import BERTH, Cluster, ask, wait_until

MEMORY_MIB = 256
# The process itself, pages on their way, and what the allocator keeps.
SLACK_MIB = 256
# Users share 160 MiB of it, and those who hold much leave an eighth.
LARGE_USERS_BYTES = 140 << 20


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    flags = ["--coordinator-set", f"memory={MEMORY_MIB}MiB"]
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3, flags=flags) as cluster:
        cluster.sql("CREATE TABLE notes (id BIGINT, body TEXT) WITH (buckets = 8)")
        cluster.sql("INSERT INTO notes SELECT n, repeat(md5(n::TEXT), 8) FROM generate_series(1, 100000) t(n)")
        yield cluster
    assert not cluster.panics()


def resident_mib(node):
    lines = Path(f"/proc/{node.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon"))


@pytest.fixture
def stack(cluster):
    """Holds what the hostile client opens. Just before that is closed, the coordinator must be small, and serve."""
    coordinator = cluster.coordinators[0]
    with contextlib.ExitStack() as stack:
        yield stack
        assert resident_mib(coordinator) < MEMORY_MIB + SLACK_MIB
        assert coordinator.is_healthy()
        assert len(cluster.sql("SELECT * FROM notes WHERE id <= 20000")) == 20_000
    wait_until(lambda: coordinator.metric("berth_coordinator_reserved_bytes") == 0, "all memory to be given back")


def address(url):
    return urlsplit(url).hostname, urlsplit(url).port


def as_reader(cluster):
    return psycopg.connect(cluster.coordinators[0].reader_url, autocommit=True)


def send_unfinished(client, start, body_bytes):
    """The coordinator may hang up at any point."""
    with contextlib.suppress(OSError):
        client.settimeout(10)
        client.sendall(start + b" " * (body_bytes - 1))


@pytest.mark.parametrize("logs_in", [False, True])
@pytest.mark.parametrize(
    "target", ["DELETE /console/api/login", "POST /v1/sql", "POST /arrow.flight.protocol.FlightService/DoGet"]
)
def test_unfinished_bodies_are_bounded(cluster, stack, target, logs_in):
    coordinator, body_bytes = cluster.coordinators[0], 15 << 20
    reader = urlsplit(coordinator.reader_url)
    secret = base64.b64encode(f"{reader.username}:{reader.password}".encode()).decode() if logs_in else ""
    head = f"{target} HTTP/1.1\r\nHost: b\r\nAuthorization: Basic {secret}\r\nContent-Type: application/json\r\n"
    grpc_frame = b"\0" + struct.pack(">I", body_bytes)
    start = f"{head}Content-Length: {len(grpc_frame) + body_bytes}\r\n\r\n".encode() + grpc_frame
    for _ in range(60):
        send_unfinished(stack.enter_context(socket.create_connection(address(coordinator.http))), start, body_bytes)


def test_unfinished_statements_are_bounded(cluster, stack):
    url, body_bytes = cluster.coordinators[0].reader_url, 15 << 20
    for _ in range(60):
        db = stack.enter_context(contextlib.closing(psycopg.connect(url, sslmode="disable")))
        client = stack.enter_context(socket.fromfd(db.fileno(), socket.AF_INET, socket.SOCK_STREAM))
        send_unfinished(client, b"Q" + struct.pack(">I", 4 + body_bytes), body_bytes)


def test_silent_connections_keep_nobody_out(cluster, stack):
    coordinator, worker = cluster.coordinators[0], cluster.workers[0]
    for url, first_byte in [(coordinator.http, b"G"), (coordinator.url, b"\0"), (worker.http, b"G")]:
        for _ in range(4500):
            stack.enter_context(socket.create_connection(address(url))).sendall(first_byte)
    assert worker.is_healthy()


def test_cursors_are_charged_to_their_user(cluster, stack):
    opened = 0
    for _ in range(60):
        db = stack.enter_context(contextlib.closing(as_reader(cluster)))
        with contextlib.suppress(psycopg.errors.InsufficientResources):
            db.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM notes; FETCH 1 FROM c")
            opened += 1
    assert 2 <= opened < 60
    with as_reader(cluster) as dashboard:
        assert dashboard.execute("SELECT count(*) FROM notes").fetchall() == [(100_000,)]


def test_prepared_statements_are_charged_to_their_user(cluster, stack):
    text = b"SELECT 1 -- " + b"x" * (4 << 20)
    for _ in range(12):
        db = stack.enter_context(contextlib.closing(as_reader(cluster))).pgconn
        for number in range(20):
            if db.prepare(b"s%d" % number, text).status != psycopg.pq.ExecStatus.COMMAND_OK:
                break


def test_one_users_merges_leave_the_others_their_half(cluster, stack):
    coordinator, done = cluster.coordinators[0], threading.Event()
    sql = "SELECT " + ", ".join(f"repeat('x', 20000000 + {n})" for n in range(100))
    assert ask(stack.enter_context(as_reader(cluster)), sql) == "53200"

    def insult(_):
        with as_reader(cluster) as db:
            db.execute("SET statement_timeout = '2s'; SET berth.query_cache = off")
            while not done.is_set():
                assert ask(db, sql) in {"53000", "53200", "57014"}

    with ThreadPoolExecutor(5) as pool, cluster.connect() as db:
        insults, peak, answers = pool.map(insult, range(5)), 0, set()
        until = time.monotonic() + 4
        try:
            while time.monotonic() < until:
                peak = max(peak, coordinator.metric("berth_coordinator_reserved_bytes"))
                answers.add(str(ask(db, "SELECT id FROM notes WHERE id = 1")))
        finally:
            done.set()
        list(insults)
    assert answers == {"[(1,)]"}
    assert peak <= (MEMORY_MIB << 20) / 2


def hoard(cluster, db):
    """Prepares statements until its user is refused, or the coordinator is all but full."""
    text = b"SELECT 1 -- " + b"x" * (200 << 10)
    for number in range(1000):
        if cluster.coordinators[0].metric("berth_coordinator_reserved_bytes") + 6 * len(text) > LARGE_USERS_BYTES:
            break
        if db.pgconn.prepare(b"s%d" % number, text).status != psycopg.pq.ExecStatus.COMMAND_OK:
            break


def test_a_query_waits_for_a_coordinator_that_other_users_have_filled(cluster, stack):
    """The last of its memory is left to small queries, which do not wait."""
    second = {"user": "second", "password": "a long password"}
    cluster.sql("CREATE ROLE second LOGIN PASSWORD 'a long password'")
    hoarders = [as_reader(cluster), as_reader(cluster), cluster.connect(**second)]
    for db in hoarders:
        stack.callback(db.close)
        hoard(cluster, db)
    # It is the coordinator that must keep the rest from them.
    text = b"SELECT 1 -- " + b"x" * (200 << 10)
    statuses = (hoarders[-1].pgconn.prepare(b"more%d" % number, text).status for number in range(1000))
    assert psycopg.pq.ExecStatus.FATAL_ERROR in statuses
    assert cluster.sql("SELECT count(*) FROM notes WHERE id > %s", [0]) == [(100_000,)]
    with ThreadPoolExecutor(1) as pool:
        large = pool.submit(cluster.sql, "SELECT * FROM notes")
        time.sleep(1)
        assert not large.done()
        for db in hoarders:
            db.close()
        assert len(large.result()) == 100_000


def beside_one_neighbour(cluster, work):
    """What `work` gives for a user who has a cursor open, while another holds all that is left for a time."""
    with contextlib.closing(cluster.connect()) as db, contextlib.closing(as_reader(cluster)) as neighbour:
        db.execute("BEGIN; SET LOCAL berth.query_cache = off")
        long = "CASE WHEN id % 20000 = 0 THEN repeat(body, 20000) ELSE repeat(body, 2) END"
        db.execute(f"DECLARE c CURSOR FOR SELECT {long} FROM notes ORDER BY id; FETCH 1 FROM c")
        neighbour.execute("BEGIN")
        for name in "ab":
            neighbour.execute(f"DECLARE {name} CURSOR FOR SELECT * FROM notes; FETCH 1 FROM {name}")
        hoard(cluster, neighbour)
        with ThreadPoolExecutor(1) as pool:
            answer = pool.submit(work, db)
            wait([answer], timeout=10)
            neighbour.close()
        return answer.result()


@pytest.mark.parametrize(
    ("sql", "parameters", "count"),
    [
        ("FETCH ALL FROM c", None, 99_999),
        ("SELECT 1 -- " + "x" * (1 << 20), None, 1),
        ("SELECT length(%s::TEXT)", ["x" * (1 << 20)], 1),
    ],
    ids=["later rows", "a long text", "a long parameter"],
)
def test_a_user_with_a_cursor_waits_for_what_one_neighbour_holds(cluster, stack, sql, parameters, count):
    assert len(beside_one_neighbour(cluster, lambda db: db.execute(sql, parameters).fetchall())) == count


def test_a_load_waits_for_what_one_neighbour_holds(cluster, stack):
    def load(db):
        with db.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write_row((0, "x" * (4 << 20)))

    beside_one_neighbour(cluster, load)


def test_savepoints_wait_for_what_one_neighbour_holds(cluster, stack):
    def save(db):
        # Each savepoint keeps the settings.
        db.execute("SET search_path = public," + ",".join(f"s{number}" for number in range(150)))
        return next(filter(None, (ask(db, "SAVEPOINT s") for _ in range(900))), None)

    assert beside_one_neighbour(cluster, save) is None


def test_a_request_that_finds_no_room_leaves_its_connection_open(cluster, stack):
    db = stack.enter_context(contextlib.closing(as_reader(cluster)))
    for _ in range(2):
        hoard(cluster, stack.enter_context(contextlib.closing(as_reader(cluster))))
    for sql, parameters in ("SELECT 1 -- " + "x" * (8 << 20), None), ("SELECT length(%s::TEXT)", ["x" * (8 << 20)]):
        with pytest.raises(psycopg.errors.InsufficientResources):
            db.execute(sql, parameters)
        assert ask(db, "SELECT 1") == [(1,)]


@pytest.mark.parametrize("ending", ["cancel", "timeout", "disconnect"])
def test_a_request_that_is_crowded_out_does_not_outlive_its_end(cluster, stack, ending):
    """It would otherwise run once the neighbours have left."""
    other = {"user": f"beside_a_{ending}", "password": "a long password"}
    cluster.sql(f"CREATE ROLE {other['user']} LOGIN PASSWORD 'a long password'")
    with contextlib.ExitStack() as held:
        pool = held.enter_context(ThreadPoolExecutor(1))
        db = stack.enter_context(contextlib.closing(cluster.connect()))
        db.execute("BEGIN; DECLARE c CURSOR FOR SELECT id, repeat(body, 4) FROM notes; FETCH 1 FROM c")
        for neighbour in [as_reader(cluster), as_reader(cluster), cluster.connect(**other)]:
            held.callback(neighbour.close)
            hoard(cluster, neighbour)
        if ending == "timeout":
            db.execute("SET statement_timeout = '1s'")
        session = f"SELECT 1 FROM pg_stat_activity WHERE pid = {db.info.backend_pid}"
        assert cluster.sql(session)
        with socket.fromfd(db.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client:
            answer = pool.submit(db.execute, f"INSERT INTO notes VALUES (0, '{'x' * (2 << 20)}')")
            wait([answer], timeout=1)
            if ending == "cancel":
                db.cancel()
            if ending == "disconnect":
                with contextlib.suppress(OSError):
                    client.shutdown(socket.SHUT_RDWR)
                wait_until(lambda: not cluster.sql(session), "the session to end", 10)
            assert wait([answer], timeout=10).done


@pytest.mark.parametrize("what", ["texts", "replies"])
def test_users_who_each_hold_a_part_do_not_wait_for_each_other(cluster, stack, what):
    """Together they need more than there is. Such a deadlock lasted 20 s."""
    users, password = [f"{what}{number}" for number in range(6)], "a long password"
    for user in users:
        cluster.sql(f"CREATE ROLE {user} LOGIN PASSWORD '{password}'")
    together = threading.Barrier(len(users), timeout=60)

    def send_a_text(user):
        with contextlib.closing(cluster.connect(user=user, password=password)) as db:
            together.wait()
            try:
                db.execute("SELECT 1 -- " + "x" * (12 << 20))
            except psycopg.OperationalError as error:
                assert error.sqlstate in {"53000", None}

    def read_a_reply(user):
        secret = base64.b64encode(f"{user}:{password}".encode()).decode()
        headers = {"Authorization": f"Basic {secret}", "Content-Type": "application/json"}
        sql = "SELECT n, repeat('x', 10000) || n FROM generate_series(1, 3000) g(n)"
        with contextlib.closing(HTTPConnection(*address(cluster.coordinators[0].http))) as client:
            together.wait()
            client.request("POST", "/v1/sql", json.dumps({"sql": sql}), headers)
            reply = client.getresponse()
            body = reply.read()
            assert reply.status == 200 or b"53000" in body

    began = time.monotonic()
    with ThreadPoolExecutor(len(users)) as pool:
        list(pool.map(send_a_text if what == "texts" else read_a_reply, users))
    assert time.monotonic() - began < 18


def test_only_admins_set_overrides(cluster):
    with as_reader(cluster) as db:
        db.execute("SET berth.query_memory = '1GB'")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            db.execute("SET berth.routing = 'direct'")
    with pytest.raises(psycopg.OperationalError, match="only an admin"):
        psycopg.connect(cluster.coordinators[0].reader_url, options="-c berth.routing=direct")


@pytest.mark.usefixtures("uncached")
def test_a_query_waits_for_memory_that_others_hold(start_cluster):
    cluster = start_cluster(workers=1, flags=["--worker-set", "memory=64MiB", "--worker-set", "threads=8"])
    cluster.sql("CREATE TABLE t (id BIGINT, body TEXT) WITH (buckets = 1)")
    cluster.sql("INSERT INTO t SELECT n, repeat(md5(n::TEXT), 4) FROM generate_series(1, 100000) t(n)")
    join = "SELECT count(*) FROM t a JOIN t b ON a.id = b.id AND a.body <= b.body"
    with ThreadPoolExecutor(24) as pool:
        assert list(pool.map(cluster.sql, [join] * 72)) == [[(100_000,)]] * 72


def test_the_program_is_loaded_at_a_random_address():
    position_independent = 3
    with BERTH.open("rb") as program:
        assert struct.unpack("<16xH", program.read(18)) == (position_independent,)
