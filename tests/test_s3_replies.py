"""A reply of S3 that is lost, cut or not what was asked for is never taken for a success, or for an empty folder."""

import html
import threading
from datetime import UTC, datetime
from urllib.parse import unquote

import pytest

from cluster import ask
from lakes import cluster_with_s3, failure, parquet, text

ERROR = b"<Error><Code>InternalError</Code><Message>Try again</Message></Error>"
PROLOGUE = b'<?xml version="1.0" encoding="UTF-8"?>\n  '
UUID = "0b9d6c1e-52f4-4a7b-8e03-c4a1f7d2b658"
TRUNCATED = b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_with_s3(tmp_path_factory.mktemp("replies"), workers=1) as cluster:
        yield cluster


@pytest.fixture
def place(cluster, tmp_path):
    yield cluster.store.path(tmp_path.name), cluster.store.url(tmp_path.name)
    cluster.proxy.reset()


def spoil_once(cluster, wanted_method, part_of_path, fault):
    """Returns a list that is empty once the fault has happened."""
    left = [fault]
    is_wanted = lambda method, path: left and method == wanted_method and part_of_path in path
    cluster.proxy.fault = lambda *request: left.pop() if is_wanted(*request) else None
    return left


@pytest.mark.parametrize("body", [ERROR, TRUNCATED, b"<html></html>"], ids=["error", "no token", "page"])
def test_a_listing_goes_on_past_a_page_that_is_none(cluster, db, place, body):
    folder, address = place
    for number in range(1001):
        text(folder / f"_hidden{number:04}", "")
    text(folder / "0.csv", "n\n1\n"), text(folder / "z.csv", "n\n2\n")
    left = spoil_once(cluster, "GET", "continuation-token", body)
    assert (ask(db, f"SELECT sum(n) FROM read_csv('{address}')"), left) == ([(3,)], [])


@pytest.mark.parametrize(
    ("name", "method", "part_of_path", "fault"),
    [
        ("out", "PUT", "part-00000", b""),
        ("out", "PUT", "part-00000", PROLOGUE),
        ("out", "PUT", "UNFINISHED", "lost"),
        ("one.parquet", "PUT", "one.parquet", PROLOGUE),
        ("one.parquet", "POST", "one.parquet?uploadId", "lost"),
        ("one.parquet", "POST", "one.parquet?uploadId", PROLOGUE),
        ("one.parquet", "POST", "one.parquet?uploadId", "cut"),
        ("one.parquet", "POST", "one.parquet?uploads", "cut"),
        ("one.parquet", "POST", "one.parquet?uploads", PROLOGUE),
        ("out", "DELETE", "UNFINISHED", "lost"),
        ("out", "DELETE", "UNFINISHED", "throttle"),
        ("out", "PUT", "_SUCCESS", "lost"),
    ],
)
def test_an_export_is_whole_though_one_reply_is_not(cluster, db, place, name, method, part_of_path, fault):
    address = f"{place[1]}/{name}"
    left = spoil_once(cluster, method, part_of_path, fault)
    assert (ask(db, f"COPY (SELECT 7 AS n) TO '{address}' (FORMAT parquet)"), left) == (None, [])
    assert ask(db, f"SELECT n FROM read_parquet('{address}')") == [(7,)]


@pytest.mark.parametrize(
    ("name", "is_read"),
    [
        (f"day=1/part-00000-{UUID}.c000.parquet", False),
        (f"data/day=1/00000-0-{UUID}.parquet", False),
        (f"data/0110/1000/1101/00101110/day=1/00000-0-{UUID}.parquet", False),
        (f"data/part-00000-{UUID}.c000.parquet", True),
        ("day=1/calls.parquet", True),
    ],
)
def test_a_log_that_s3_does_not_show_matters_if_the_files_point_to_it(cluster, db, place, name, is_read):
    folder, address = place
    parquet(folder / name, {"n": [1]})
    allowed = name.split("/")[0]
    is_outside = lambda path: "list-type" in path and f"{folder.name}/{allowed}" not in unquote(path)
    cluster.proxy.fault = lambda _, path: is_outside(path) and "denied"
    assert ask(db, f"SELECT n FROM read_parquet('{address}/{allowed}')") == ([(1,)] if is_read else "42501")


@pytest.mark.parametrize("name", ["out", "one.parquet"])
def test_an_export_names_its_files_under_a_customers_key(cluster, db, place, name):
    given = cluster.proxy.environment | {
        "aws_server_side_encryption": "sse-c",
        "aws_sse_customer_key_base64": "A" * 43 + "=",
    }
    options, address = ", ".join(f"{option} '{value}'" for option, value in given.items()), f"{place[1]}/{name}"
    db.execute(f"COPY (SELECT 7 AS n) TO '{address}' (FORMAT parquet, {options})")
    assert ask(db, f"SELECT n FROM read_parquet('{address}')") == [(7,)]


def test_an_export_is_whole_though_the_end_of_a_large_upload_gets_no_reply(cluster, db, place):
    left = spoil_once(cluster, "POST", "?uploadId", "lost")
    rows = "SELECT md5(n::text) AS word FROM generate_series(1, 300000) n"
    address = f"{place[1]}/one.parquet"
    assert (ask(db, f"COPY ({rows}) TO '{address}' (FORMAT parquet, COMPRESSION none)"), left) == (None, [])
    assert ask(db, f"SELECT count(word) FROM read_parquet('{address}')") == [(300_000,)]


@pytest.mark.parametrize("fault", ["cut", ERROR], ids=["cut", "error"])
def test_a_part_of_a_delta_table_is_refused_though_the_listing_of_its_log_fails_once(cluster, db, place, fault):
    folder, address = place
    text(folder / "_delta_log/1.json", "{}"), parquet(folder / "day=1/a.parquet", {"n": [1]})
    left = spoil_once(cluster, "GET", f"{folder.name}%2F_delta_log", fault)
    assert (ask(db, f"SELECT n FROM read_parquet('{address}/day=1')"), left) == ("0A000", [])


def page(sizes, folders=()):
    """A listing of keys that this store cannot keep."""
    time = "<LastModified>2026-01-01T00:00:00.000Z</LastModified>"
    entries = [f"<Contents><Key>{key}</Key>{time}<Size>{size}</Size></Contents>" for key, size in sizes.items()]
    entries += [f"<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>" for folder in folders]
    return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()


# Each with the places that would read it: its folder, and a glob in that.
ODD_KEYS = {
    "_logs//run.txt": [],
    "_logs/../run.txt": [],
    "./.b.csv.crc": [],
    "/run.txt": [""],
    "run&#10;.txt": [""],
    "a/./b.csv": [""],
    "a/../b.csv": [""],
    "./b.csv": ["", "/*.csv"],
    "/b.csv": ["", "/*.csv"],
}


@pytest.mark.parametrize("odd", ODD_KEYS)
def test_an_odd_key_fails_only_a_place_that_would_read_it(cluster, db, place, odd):
    folder, address = place
    text(folder / "a.csv", "n\n1\n")
    time = datetime.fromtimestamp((folder / "a.csv").stat().st_mtime, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    listing = page({f"{folder.name}/{odd}": 4, f"{folder.name}/a.csv": 4}).replace(
        b"2026-01-01T00:00:00.000Z", time.encode()
    )
    cluster.proxy.fault = lambda _, path: listing if path.endswith(f"prefix={folder.name}%2F") else None
    for glob in "", "/*.csv":
        query = f"SELECT n FROM read_csv('{address}{glob}')"
        if glob in ODD_KEYS[odd]:
            refusal = f"22023 cannot use {address}/{html.unescape(odd)}: a key in S3 must have no //"
            assert failure(db, query).startswith(refusal)
        else:
            assert ask(db, query) == [(1,)]
    listing = page({f"{folder.name}/{odd}": 4})
    assert ask(db, f"COPY (SELECT 1 AS n) TO '{address}' (FORMAT parquet)") == "58P02"


def test_an_odd_key_is_no_backup(cluster, db, place):
    folders = [f"{place[0].name}/backups//", f"{place[0].name}/backups/../"]
    cluster.proxy.fault = lambda _, path: page({}, folders) if "list-type" in path else None
    assert ask(db, f"SHOW BACKUPS FROM '{place[1]}'") == []


STATEMENTS = [
    "SELECT * FROM read_csv('{}')",
    "COPY (SELECT 1 AS n) TO '{}' (FORMAT parquet)",
    "BACKUP TO '{}'",
    "SHOW BACKUPS FROM '{}'",
    "RESTORE FROM '{}'",
]


@pytest.mark.parametrize("statement", STATEMENTS)
@pytest.mark.parametrize(
    ("fault", "code", "words"),
    [
        ("moved", "22023", "the bucket is in eu-north-1: set AWS_REGION"),
        ("wrong region", "22023", "AuthorizationHeaderMalformed"),
        ("expired", "42501", "ExpiredToken"),
        ("slow upload", "58000", "RequestTimeout"),
    ],
)
def test_only_a_refusal_that_may_pass_asks_for_another_try(cluster, db, place, statement, fault, code, words):
    cluster.proxy.fault = lambda *_: fault
    refusal = failure(db, statement.format(place[1]))
    assert refusal.startswith(code) and words in refusal, refusal
    assert code == "58000" or len(cluster.proxy.refused) == 1


def test_a_log_that_cannot_be_listed_is_not_taken_for_absent(db, tmp_path):
    parquet(tmp_path / "day=1/a.parquet", {"n": [1]})
    (tmp_path / "_delta_log").symlink_to("_delta_log")
    assert ask(db, f"SELECT n FROM read_parquet('{tmp_path}/day=1')") == "58030"


def test_a_partition_of_hudi_is_known_by_its_own_mark(db, place):
    folder, address = place
    parquet(folder / "europe/oslo/a.parquet", {"n": [1]}), text(folder / "europe/oslo/.hoodie_partition_metadata", "#")
    assert "is a table of Hudi" in failure(db, f"SELECT n FROM read_parquet('{address}/europe')")


def test_an_iceberg_table_is_known_by_its_manifests_too(db, place):
    folder, address = place
    text(folder / "metadata/0a1b-m0.avro", "x"), parquet(folder / "data/a.parquet", {"n": [1]})
    assert ask(db, f"SELECT n FROM read_parquet('{address}/data')") == "0A000"


def test_a_restore_takes_no_failed_listing_for_an_empty_one(cluster, db, place):
    db.execute("CREATE TABLE saved AS SELECT 1 AS n")
    db.execute(f"BACKUP TABLE saved TO '{place[1]}'")
    left = spoil_once(cluster, "GET", "list-type", ERROR)
    db.execute(f"RESTORE TABLE saved AS again FROM '{place[1]}'")
    assert (ask(db, "TABLE again"), left) == ([(1,)], [])


def test_a_delete_that_is_carried_out_late_spares_the_next_backup(cluster, db, place):
    db.execute("CREATE TABLE pruned WITH (buckets = 1) AS SELECT 1 AS n")
    back_up = f"BACKUP TABLE pruned TO '{place[1]}'"
    [(name, *_)] = ask(db, back_up)
    is_doomed = lambda: any(place[0].glob("notes/*/*/doomed-*"))
    cluster.proxy.fault = lambda method, _: method == "POST" and not cluster.proxy.refused and is_doomed() and "late"
    db.execute(f"PRUNE BACKUP '{name}' FROM '{place[1]}'")
    db.execute(back_up)
    [delete] = cluster.proxy.refused
    delete()
    db.execute(f"RESTORE TABLE pruned AS spared FROM '{place[1]}'")
    assert ask(db, "TABLE spared") == [(1,)]


def test_a_backup_to_a_silent_store_ends(cluster, db, place):
    db.execute("CREATE TABLE unheard WITH (buckets = 1) AS SELECT 1 AS n; SET statement_timeout = '90s'")
    ended = threading.Event()
    cluster.proxy.fault = lambda _, path: "/tables/" in path and ended.wait() and "lost"
    try:
        assert ask(db, f"BACKUP TABLE unheard TO '{place[1]}'") == "58000"
    finally:
        ended.set()


@pytest.mark.parametrize(
    ("statement", "method", "name", "fault"),
    [
        ("BACKUP TABLE asked TO '{}/backups'", "PUT", "manifest.json", "slow upload"),
        ("COPY asked TO '{}/out' (FORMAT parquet)", "PUT", "UNFINISHED", "slow upload"),
        ("SELECT n FROM read_parquet('{}/a.parquet')", "GET", "a.parquet", "busy keys"),
    ],
)
def test_a_request_is_repeated_after_a_400_that_passes(cluster, db, place, statement, method, name, fault):
    db.execute("CREATE TABLE IF NOT EXISTS asked WITH (buckets = 1) AS SELECT 1 AS n")
    parquet(place[0] / "a.parquet", {"n": [1]})
    left = spoil_once(cluster, method, name, fault)
    db.execute(statement.format(place[1]))
    assert left == []
