"""Logins through slapd and an OIDC provider."""

import base64
import json
import signal
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from cluster import ask, berth, fetch, settings
from providers import Directory, Issuer

MAPPED = "group-roles=staff=analysts,finance=billing"
SET_UP = """CREATE ROLE analysts; CREATE ROLE billing; CREATE USER local PASSWORD 'p' IN ROLE billing;
    CREATE TABLE calls AS SELECT 1 AS n; CREATE TABLE fees AS SELECT 2 AS n;
    GRANT SELECT ON calls TO analysts; GRANT SELECT ON fees TO billing"""


@pytest.fixture
def directory(tmp_path):
    with Directory(tmp_path) as server:
        yield server


@pytest.fixture
def issuer(tmp_path):
    with Issuer(tmp_path) as server:
        yield server


@pytest.fixture
def cluster(start_cluster, directory, issuer):
    given = f"{MAPPED} {directory.settings()} oidc-issuer={issuer.url} oidc-audience=berth"
    cluster = start_cluster(workers=3, coordinators=2, flags=settings(coordinator=given))
    cluster.sql(SET_UP)
    return cluster


def reads(cluster, user, password=None, at=0):
    """The tables that a login can read, or why it is refused."""
    try:
        with cluster.connect(at, user=user, password=password or f"{user}-secret") as db:
            return [table for table in ("calls", "fees") if ask(db, f"TABLE {table}") != "42501"]
    except psycopg.OperationalError as error:
        return "down" if "identity provider" in str(error) else "refused"


def over_http(cluster, authorization, path="v1/sql"):
    headers = {"Authorization": authorization, "Content-Type": "application/json"}
    request = urllib.request.Request(f"{cluster.coordinators[0].http}/{path}", b'{"sql": "TABLE calls"}', headers)
    try:
        reply = json.loads(fetch(request, timeout=30))
    except urllib.error.HTTPError as error:
        return error.code
    return reply.get("token") or reply["results"][0]["rows"]


def basic(user, password):
    return "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()


def test_a_directorys_groups_are_followed_at_each_login(cluster, directory):
    directory.serve({"staff": ["ann", "bo"], "finance": ["bo"], "guests": ["cy"]})
    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(lambda n: reads(cluster, "ann", at=n % 2), range(8))) == [["calls"]] * 8
    assert [reads(cluster, name) for name in ("bo", "cy", "nobody")] == [["calls", "fees"], "refused", "refused"]
    assert over_http(cluster, "Bearer " + over_http(cluster, basic("ann", "ann-secret"), "console/api/login")) == [[1]]
    with cluster.connect(user="ann", password="ann-secret") as ann:
        ann.execute("ALTER ROLE ann PASSWORD 'own'")
        directory.serve({"finance": ["bo"], "guests": ["ann"]})
        assert reads(cluster, "ann", "own") == reads(cluster, "ann") == "refused"
        assert ask(ann, "TABLE calls") == "42501"
    assert reads(cluster, "bo") == ["fees"]
    cluster.sql("ALTER ROLE bo NOLOGIN")
    assert reads(cluster, "bo") == "refused"
    assert not cluster.sql("SELECT 1 FROM system.roles WHERE name IN ('cy', 'nobody')")
    assert "-secret" not in "".join(node.log.read_text() for node in cluster.coordinators)


@pytest.mark.parametrize("leave", ["REVOKE berth_ldap FROM ann", "DROP ROLE berth_ldap"])
def test_a_password_that_a_directorys_user_gave_herself_never_counts(cluster, directory, leave):
    directory.serve({"staff": ["ann"]})
    with cluster.connect(user="ann", password="ann-secret") as ann:
        ann.execute("ALTER ROLE ann PASSWORD 'own'")
    cluster.sql(leave)
    assert reads(cluster, "ann", "own") == "refused"
    cluster.sql("ALTER ROLE ann PASSWORD 'given'")
    assert reads(cluster, "ann", "given") == ["calls"]


def test_a_token_makes_no_role_that_sql_cannot_name(cluster, issuer):
    issuer.serve()
    for name in ["a\0b", "a" * 2000]:
        assert over_http(cluster, f"Bearer {issuer.token(name, ['staff'])}") == 401, name[:9]


def test_a_directory_opens_only_its_own_users_and_only_by_their_passwords(cluster, directory):
    taken = ["admin", "local", "billing", "berth_oidc"]
    directory.serve({"staff": ["ann", *taken]})
    assert [reads(cluster, name) for name in taken] == ["refused"] * len(taken)
    for name, password in [("ann", ""), ("ann", "wrong"), *((it, "ann-secret") for it in ("ANN", "an*", "ann "))]:
        assert over_http(cluster, basic(name, password)) == 401, name
    assert reads(cluster, "local", "p") == ["fees"]
    assert reads(cluster, "ann") == ["calls"]
    assert ask(cluster.connect(), f"SELECT * FROM read_csv('{directory.folder}/password')") == "42501"
    cluster.sql("GRANT berth_ldap TO local")
    assert [reads(cluster, "local", "p"), reads(cluster, "local")] == ["refused", ["calls"]]


def test_a_provider_that_hangs_or_is_down_refuses_only_its_own_users(cluster, directory, issuer):
    directory.serve({"staff": ["ann"]})
    issuer.serve()
    token = issuer.token("bo", ["staff"])
    assert reads(cluster, "ann") == ["calls"]
    for fault in signal.SIGSTOP, signal.SIGKILL:
        for server in directory, issuer:
            server.process.send_signal(fault)
        with ThreadPoolExecutor() as pool:
            theirs = [pool.submit(reads, cluster, "ann"), pool.submit(reads, cluster, "bo", token)]
            assert cluster.sql("TABLE calls") == [(1,)] and reads(cluster, "local", "p") == ["fees"]
            assert [login.result() for login in theirs] == ["down"] * 2


def test_a_token_opens_its_own_user_by_every_protocol(cluster, issuer):
    issuer.serve()
    token = issuer.token("ann", ["staff", "unmapped"])
    assert reads(cluster, "ann", token) == ["calls"]
    assert over_http(cluster, f"Bearer {token}") == over_http(cluster, basic("ann", token)) == [[1]]
    assert over_http(cluster, basic("ann", token), "console/api/login") == token, "or it would outlive its expiry"
    issuer.serve()
    assert reads(cluster, "ann", issuer.token("ann", ["finance"])) == ["fees"]
    assert reads(cluster, "ann", token) == "refused"


def test_any_other_token_is_refused(cluster, directory, issuer, tmp_path):
    directory.serve({"staff": ["bo"]})
    issuer.serve()
    assert reads(cluster, "bo") == ["calls"]
    head, claims, signature = issuer.token("ann", ["staff"]).split(".")
    assert reads(cluster, "cy", f"{head}.{claims}.{signature}") == "refused"
    tokens = [issuer.token(name, ["staff"]) for name in ("admin", "local", "bo", "billing")]
    tokens += [issuer.token("ann", []), issuer.token("ann", ["staff"], audience="other")]
    tokens += [issuer.token("ann", ["staff"], host=f"localhost:{issuer.port}")]
    tokens += [f"{head}.{issuer.token('cy', ['staff']).split('.')[1]}.{signature}"]
    tokens += [base64.urlsafe_b64encode(b'{"alg": "none"}').decode() + f".{claims}."]
    with Issuer(tmp_path) as impostor:
        impostor.serve()
        tokens += [impostor.token("ann", ["staff"], host=f"127.0.0.1:{issuer.port}")]
    assert [over_http(cluster, f"Bearer {token}") for token in tokens] == [401] * len(tokens)
    issuer.serve(lasts_s=-120)
    assert reads(cluster, "ann", issuer.token("ann", ["staff"])) == "refused"


@pytest.mark.parametrize("is_trusted", [True, False])
def test_a_directorys_certificate_is_checked(start_cluster, directory, tmp_path, monkeypatch, is_trusted):
    berth("credentials", "--dir", tmp_path / "tls", "--hosts", "localhost")
    directory.serve({"staff": ["ann"]}, tmp_path / "tls")
    if is_trusted:
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "tls/authority.pem"))
    given = f"{MAPPED} {directory.settings('ldaps://localhost')}"
    cluster = start_cluster(workers=1, flags=settings(coordinator=given))
    cluster.sql(SET_UP)
    assert reads(cluster, "ann") == (["calls"] if is_trusted else "down")
