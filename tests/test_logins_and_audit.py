"""What a login is worth, what the audit log says, and what a role can learn without a grant."""

import base64
import contextlib
import json
import socket
import struct
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import psycopg
import pytest
from pyarrow import flight

from cluster import Cluster, ask, fetch, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, coordinators=2) as cluster:
        cluster.sql("CREATE SCHEMA hr; CREATE TABLE hr.staff (name TEXT, is_leaving BOOLEAN) WITH (replicated)")
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def user(cluster, request):
    """A role of the test's own, whose password is `p`."""
    name = request.node.name[:60]
    cluster.sql(f"CREATE USER {name} PASSWORD 'p'")
    return name


def http(cluster, path, login, body=None, method="POST"):
    """`login` is `name:password`, or a token."""
    login = f"Basic {base64.b64encode(login.encode()).decode()}" if ":" in login else f"Bearer {login}"
    headers = {"Authorization": login, "Content-Type": "application/json"}
    url, body = cluster.coordinators[0].http + path, body and json.dumps(body).encode()
    try:
        return json.loads(fetch(urllib.request.Request(url, body, headers, method=method), timeout=60))
    except urllib.error.HTTPError as refusal:
        return json.load(refusal)


def works(cluster, login):
    return "results" in http(cluster, "/v1/sql", login, {"sql": "SELECT 1"})


def audited(cluster, event, user):
    lines = (json.loads(line) for line in cluster.coordinators[0].log.read_text().splitlines() if "berth_audit" in line)
    return [line for line in lines if (line["event"], line["user"]) == (event, user)]


def test_a_right_password_neither_helps_a_guesser_nor_stays_slow(cluster, user):
    began = time.monotonic()
    while time.monotonic() < began + 5:
        assert not any(works(cluster, f"{user}:wrong{n}") for n in range(4))
        assert works(cluster, f"{user}:p")
    assert len(audited(cluster, "failed login", user)) <= 11 + (time.monotonic() - began) / 2
    with ThreadPoolExecutor(16) as pool:
        assert all(pool.map(lambda _: works(cluster, f"{user}:p"), range(400)))


def test_a_login_that_is_refused_unchecked_is_logged(cluster, user):
    with ThreadPoolExecutor(30) as pool:
        replies = list(pool.map(lambda n: http(cluster, "/console/api/login", f"{user}:wrong{n}"), range(30)))
    unchecked = sum("too many logins" in str(reply) for reply in replies)
    assert unchecked
    wait_until(lambda: len(audited(cluster, "unchecked login", user)) == unchecked, "a line for each", 10)


def test_a_malformed_proof_is_logged_and_slows_nobody(cluster, user):
    def message(kind, body):
        return kind + struct.pack("!i", len(body) + 4) + body

    first, url = b"n,,n=,r=nonce", urlsplit(cluster.coordinators[0].url)
    greeting = message(b"", struct.pack("!hh", 3, 0) + f"user\0{user}\0\0".encode())
    greeting += message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(first)) + first)
    greeting += message(b"p", b"c=biws,r=another,p=" + base64.b64encode(bytes(32)))
    began = time.monotonic()
    for _ in range(40):
        with socket.create_connection((url.hostname, url.port), 60) as wire:
            wire.sendall(greeting)
            assert b"C28P01" in wire.makefile("rb").read()
    assert time.monotonic() - began < 30, "as many guesses take a minute"
    wait_until(lambda: len(audited(cluster, "failed login", user)) == 40, "a line for each")


def test_a_token_buys_no_other(cluster, user):
    token = http(cluster, "/console/api/login", f"{user}:p")["token"]
    assert works(cluster, token) and http(cluster, "/console/api/login", token)["token"] == token

    class Handshake(flight.ClientAuthHandler):
        def authenticate(self, outgoing, incoming):
            self.token = incoming.read().decode()

    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {token}".encode())])
    address = cluster.coordinators[0].http.replace("http", "grpc")
    flight.connect(address, generic_options=[("grpc.enable_http_proxy", 0)]).authenticate(given := Handshake(), options)
    assert given.token == token
    http(cluster, "/console/api/login", token, token, "DELETE")
    assert not works(cluster, token)


def test_a_forged_token_is_logged(cluster, user):
    assert not works(cluster, f"1.{base64.urlsafe_b64encode(user.encode()).decode().rstrip('=')}.AAAA")
    wait_until(lambda: audited(cluster, "failed login", user), "the line", 10)


def test_a_refusal_of_a_prepared_statement_is_logged(cluster):
    with psycopg.connect(cluster.coordinators[0].reader_url, autocommit=True) as reader:
        assert ask(reader, "DELETE FROM hr.staff WHERE name = %s", ["a"]) == "42501"
    assert len(wait_until(lambda: audited(cluster, "refusal", "reader"), "the line", 10)) == 1


@pytest.mark.parametrize("overlaps", [False, True])
def test_a_transaction_whose_label_is_taken_logs_no_change(cluster, overlaps):
    cluster.sql(f"CREATE TABLE feed{overlaps} (k BIGINT); CREATE TABLE kept{overlaps} (k BIGINT)")

    def begin(db):
        db.execute("BEGIN")
        with db.cursor().copy(f"COPY feed{overlaps} FROM STDIN (LABEL 'once {overlaps}')"):
            pass

    with cluster.connect() as first, cluster.connect() as second:
        begin(first)
        if not overlaps:
            first.execute("COMMIT")
        begin(second)
        second.execute(f"DROP TABLE kept{overlaps}")
        first.execute("COMMIT")
        second.execute(f"COMMIT; TABLE kept{overlaps}; CREATE TABLE last{overlaps} (k BIGINT)")
    wait_until(lambda: "last" in audited(cluster, "change", "admin")[-1]["change"], "the last change")
    assert not [line for line in audited(cluster, "change", "admin") if line["change"].startswith("drop")]


def test_a_role_can_describe_only_what_is_listed_for_it(cluster, user):
    def columns(sql):
        with cluster.connect(user=user, password="p") as db:
            db.pgconn.prepare(b"", sql.encode())
            described = db.pgconn.describe_prepared(b"")
            return described.error_field(ord("C")) or described.nfields

    plan = json.dumps({"fragments": [{"id": "a", "sql": "SELECT * FROM hr.staff", "output": "result"}]})
    statements = ["SELECT * FROM hr.staff", "DELETE FROM hr.staff RETURNING *", f"SUBMIT '{plan}'"]
    for grant in "USAGE ON SCHEMA hr", "INSERT ON hr.staff":
        assert [columns(sql) for sql in statements] == [b"42501"] * 3
        cluster.sql(f"GRANT {grant} TO {user}")
    assert [columns(sql) for sql in statements] == [2] * 3
    assert audited(cluster, "refusal", user)


def test_a_role_sees_nothing_of_a_dropped_namesake(cluster, user):
    def all_that_it_sees(password):
        with cluster.connect(user=user, password=password) as db:
            tables = ["system.queries", "system.dashboards", "pg_stat_activity"]
            seen = [db.execute(f"SELECT * FROM {table}").fetchall() for table in tables]
        pages = ["queries", "queries?mine=true", "statements", "advice"]
        return seen + [http(cluster, f"/console/api/{page}", f"{user}:{password}", method="GET") for page in pages]

    cluster.sql(f"GRANT USAGE ON SCHEMA hr TO {user}; GRANT SELECT ON hr.staff TO {user}")
    with cluster.connect(1, user=user, password="p") as first:
        first.execute("SELECT count(*) FROM hr.staff WHERE name = 'private'")
        wait_until(lambda: sum("private" in str(seen) for seen in all_that_it_sees("p")) >= 5, "its own query")
        cluster.sql(f"DROP ROLE {user}; CREATE USER {user} PASSWORD 'q'")
        assert "private" not in str(all_that_it_sees("q"))


def frame(kind, flags, stream, body):
    return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body


def guess(stream, name, length):
    """An HTTP/2 request for POST /v1/sql, whose one header has 255 bytes or more."""
    login = b"Basic " + base64.b64encode(f"{name}:{'a' * length}".encode())
    rest = len(login) - 127
    head = b"\x83\x86\x04\x07/v1/sql\x01\x01x\x0f\x08" + bytes([127, rest & 127 | 128, rest >> 7])
    return frame(1, 5, stream, head + login)


@pytest.mark.parametrize(("length", "address"), [(11_000, "127.0.0.9"), (200, "127.0.0.1")])
def test_strangers_with_many_streams_hold_little_and_keep_nobody_out(start_cluster, length, address):
    cluster, connections = start_cluster(workers=1), 400
    cluster.sql("CREATE USER ann PASSWORD 'p'")
    node, port = cluster.coordinators[0], urlsplit(cluster.coordinators[0].http).port
    before, peak = node.anonymous_mib(), 0
    with contextlib.ExitStack() as held:
        for number in range(connections):
            requests = b"".join(guess(2 * at + 1, f"x{number}_{at}", length) for at in range(64))
            stranger = held.enter_context(socket.create_connection((node.host, port), 30, (address, 0)))
            stranger.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + requests)
            peak = max(peak, node.anonymous_mib())
        checked = node.log.read_text().count("failed login")
        assert works(cluster, "ann:p")
        # By checks and not by the clock: it waited for one of each connection, and not for all 64.
        ahead = node.log.read_text().partition('"user":"ann"')[0].count("failed login") - checked
        assert ahead < 4 * connections
    assert peak - before < connections * 400 // 1024 + 256
