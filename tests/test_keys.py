"""Primary keys, change feeds, labels, and how deleted rows leave the disks."""

import concurrent.futures
import contextlib
import random
import threading
import time
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import Cluster, berth, wait_until
from keepers import answer


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Loads flush every few megabytes."""
    with Cluster(tmp_path_factory.mktemp("cluster"), flags=["--coordinator-set", "load-memory=12MiB"]) as cluster:
        yield cluster
    assert not cluster.panics()


@pytest.fixture(params=["buckets = 8", "replicated = true"])
def t(db, request):
    db.execute(f"CREATE TABLE t (id BIGINT PRIMARY KEY, body TEXT NOT NULL) WITH ({request.param})")
    yield
    db.execute("DROP TABLE t")


def copy(db, target, options, rows):
    with db.cursor() as cursor:
        with cursor.copy(f"COPY {target} FROM STDIN (FORMAT csv{options and ', '}{options})") as stream:
            stream.write("".join(",".join(map(str, row)) + "\n" for row in rows))
        return cursor.rowcount


def contents(db, table="t"):
    return db.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall()


@contextlib.contextmanager
def refused(sqlstate, words=""):
    with pytest.raises(psycopg.Error) as raised:
        yield
    assert raised.value.sqlstate == sqlstate and words in str(raised.value)


@pytest.mark.parametrize(
    "definition, sqlstate, words",
    [
        ("(a INT PRIMARY KEY, b INT) WITH (bucket_by = 'b')", "42P16", 'must contain "b"'),
        ("(a INT PRIMARY KEY, b DATE) WITH (partition_by = 'b')", "42P16", 'must contain "b"'),
        ("(a INT PRIMARY KEY, b INT, PRIMARY KEY (b))", "42P16", "multiple primary keys"),
        ("(a INT, CONSTRAINT named PRIMARY KEY (b))", "42703", "no column"),
        ("(a REAL PRIMARY KEY)", "0A000", "floating-point"),
        ("(a INT, b INT) WITH (version_by = 'b')", "42P16", "needs a primary key"),
    ],
)
def test_a_bad_key_says_what_is_wrong(db, definition, sqlstate, words):
    with refused(sqlstate, words):
        db.execute(f"CREATE TABLE bad {definition}")


def test_a_key_is_refused_that_is_live_or_comes_twice_however_far_apart(db, t):
    many = [(id, "x" * 100) for id in range(1, 150_000)]
    copy(db, "t", "", [(0, "first")])
    for rows in ([(0, "again")], [(5, "a"), (5, "b")], [*many, (0, "again")], [*many, (1, "again")]):
        with refused("23505", f"key (id)=({rows[-1][0]}) already exists"):
            copy(db, "t", "", rows)
    with refused("23502"):
        copy(db, "t", "", [("", "no key")])
    assert contents(db) == [(0, "first")]


def test_of_racing_inserts_one_wins_and_the_rest_of_their_group_commits(cluster, db, t):
    def insert(client):
        with cluster.connect() as own:
            for id in range(20):
                own.execute(f"INSERT INTO t VALUES ({-1 - id - 20 * client}, 'own')")
                with contextlib.suppress(psycopg.errors.UniqueViolation):
                    own.execute(f"INSERT INTO t VALUES ({id}, '{client}')")
                    yield id, str(client)

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        winners = sorted(row for won in pool.map(list, map(insert, range(8))) for row in won)
    assert [id for id, _ in winners] == list(range(20))
    assert contents(db) == [(id, "own") for id in range(-160, 0)] + winners


@pytest.mark.parametrize("count", [300, 200_000])
def test_a_feed_takes_effect_in_its_order(db, t, count):
    rng, live = random.Random(count), {}
    for _ in range(2):
        changes = [(rng.randrange(count // 4), f"{number:080}", rng.choice("iUcdD")) for number in range(count)]
        changes = [(id, "" if op in "dD" else body, op) for id, body, op in changes]
        assert copy(db, "t", "OPERATION 'op'", changes) == count
        live |= {id: body for id, body, _ in changes}
        assert contents(db) == sorted((id, body) for id, body in live.items() if body)


def test_upserts_and_deletes_come_by_themselves_too_and_bad_ones_are_refused(db, t):
    copy(db, "t", "MODE upsert", [(1, "a"), (2, "b"), (1, "c"), (3, "d")])
    copy(db, "t", "MODE delete", [(2,), (4,)])
    copy(db, "t (what, id)", "OPERATION what", [("delete", 3)])
    for options, row, sqlstate in [
        ("OPERATION 'op'", (1, "x", "X"), "22P02"),
        ("OPERATION 'op'", (1, "", "U"), "23502"),
        ("OPERATION 'op'", ("", "x", "D"), "23502"),
        ("OPERATION 'body'", (1, "U"), "22023"),
        ("MODE merge", (1, "x"), "22023"),
    ]:
        with refused(sqlstate):
            copy(db, "t", options, [row])
    assert contents(db) == [(1, "c")]


def test_a_late_change_does_not_overwrite_a_newer_one(db):
    db.execute("CREATE TABLE versioned (id INT PRIMARY KEY, at INT, body TEXT) WITH (version_by = 'at')")
    copy(db, "versioned", "MODE upsert", [(1, 5, "new"), (1, 4, "late"), (2, 5, "old"), (3, 5, "kept"), (4, 5, "goes")])
    copy(db, "versioned", "MODE upsert", [(1, 3, "later still"), (2, 5, "as new")])
    copy(db, "versioned", "MODE delete", [(3, 4), (4, 6)])
    assert contents(db, "versioned") == [(1, 5, "new"), (2, 5, "as new"), (3, 5, "kept")]
    copy(db, "versioned", "MODE delete", [(5, 2), (6, 2)])
    db.execute("VACUUM versioned")
    copy(db, "versioned", "MODE upsert", [(4, 5, "stays gone"), (5, 1, "overtaken by its delete"), (6, 3, "back")])
    assert contents(db, "versioned")[3:] == [(6, 3, "back")]
    db.execute("UPDATE versioned SET at = 0 WHERE id = 1")
    assert contents(db, "versioned")[0] == (1, 0, "new")


def test_changes_come_to_the_same_in_one_copy_as_one_by_one(db):
    db.execute("CREATE TABLE histories (id INT PRIMARY KEY, at INT, nth INT) WITH (version_by = 'at', buckets = 2)")
    draw, keys, live, deleted = random.Random(1), range(500), {}, {}
    for turn in range(8):
        changes = [(draw.choice(keys), draw.randrange(turn, turn + 8), nth, draw.choice("UD")) for nth in range(1000)]
        copy(db, "histories", "OPERATION 'op'", changes)
        for id, at, nth, operation in changes:
            is_late = id in live and at < live[id][1]
            if operation == "D":
                deleted[id] = max(at, deleted.get(id, 0))
                if not is_late:
                    live.pop(id, None)
            elif not is_late and at >= deleted.get(id, 0):
                live[id] = (id, at, nth)
        assert contents(db, "histories") == sorted(live.values())
        # SQL ignores versions, and so leaves rows and gaps that are older than their keys' deletes.
        db.execute(f"DELETE FROM histories WHERE id % 3 = {turn % 3}")
        db.execute(f"INSERT INTO histories SELECT n, 0, 0 FROM generate_series({turn % 3}, 499, 6) AS s(n)")
        live = {id: row for id, row in live.items() if id % 3 != turn % 3}
        live |= {id: (id, 0, 0) for id in keys[turn % 3 :: 6]}


def test_a_feed_to_every_bucket_conflicts_only_with_changes_to_its_own_keys(cluster, db, t):
    copy(db, "t", "", [(id, "old") for id in range(-20, 0)])
    is_over = threading.Event()

    def feed():
        with cluster.connect() as own:
            while not is_over.is_set():
                copy(own, "t", "MODE upsert", [(id, "fed") for id in range(200)])

    with concurrent.futures.ThreadPoolExecutor() as pool, cluster.connect(autocommit=False) as block:
        feeding = pool.submit(feed)
        try:
            for id in range(-20, 0):
                block.execute(f"UPDATE t SET body = 'new' WHERE id = {id}")
                copy(db, "t", "MODE upsert", [(1000, "meanwhile")])
                if id % 5 == 4:
                    db.execute("VACUUM t")
                    block.commit()
            block.execute("UPDATE t SET body = 'lost' WHERE id = -1")
            copy(db, "t", "MODE upsert", [(-1, "new")])
            with refused("40001"):
                block.commit()
        finally:
            is_over.set()
        feeding.result()
    assert contents(db)[:20] == [(id, "new") for id in range(-20, 0)]


def test_a_label_commits_once_even_in_a_race(cluster, db):
    db.execute("CREATE TABLE labelled (id BIGINT)")
    with cluster.connect(autocommit=False) as one, cluster.connect(autocommit=False) as other:
        for racer in (one, other):
            assert copy(racer, "labelled", "LABEL 'monday'", [(1,)]) == 1
        one.commit()
        other.commit()
        copy(one, "labelled", "LABEL 'tuesday'", [(0,)])
        one.rollback()
    assert [copy(db, "labelled", f"LABEL '{day}'", [(id,)]) for id, day in [(1, "monday"), (2, "tuesday")]] == [0, 1]
    assert contents(db, "labelled") == [(1,), (2,)]


def test_a_repeat_that_overlaps_its_first_try_succeeds(cluster, db, t, tmp_path):
    label = f"LABEL '{tmp_path}'"
    with cluster.connect(autocommit=False) as repeat:
        with repeat.cursor().copy(f"COPY t FROM STDIN (FORMAT csv, {label})") as stream:
            stream.write("1,first\n")
            copy(db, "t", label, [(1, "first")])
        repeat.execute("UPDATE t SET body = 'repeat'")
    assert contents(db) == [(1, "first")]


def test_berth_load_takes_its_files_in_order_and_once(cluster, db, t, tmp_path):
    changes = {"op": ["U"] * 999 + ["D"], "id": [1] * 999 + [2], "body": [*map(str, range(999)), None]}
    pq.write_table(pa.table(changes), tmp_path / "2.parquet", row_group_size=10)
    (tmp_path / "1.csv").write_text("op,id,body\nI,1,first\nI,2,first\nI,3,first\n")
    (tmp_path / "3.csv").write_text("3,last,U\n")
    label = str(tmp_path)
    load = ["load", "--url", cluster.url, "--table", "t", "--operation", "op", "--label", label]
    assert "1,004 rows" in berth(*load, *sorted(tmp_path.iterdir())).stdout
    assert contents(db) == [(1, "998"), (3, "last")]
    db.execute("UPDATE t SET body = 'by hand' WHERE id = 3")
    assert "Nothing new" in berth(*load, *sorted(tmp_path.iterdir())).stdout
    assert contents(db) == [(1, "998"), (3, "by hand")]


def files_with(cluster, secret):
    def holds(path):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            return secret.encode() in path.read_bytes()

    return [path for worker in cluster.workers for path in Path(worker.data_dir).rglob("*") if holds(path)]


SECRET = "9f3c1b7e5a2d48c6b0e1f7a3d5c9e2b4"


def keep_secret(cluster):
    """In a table `t`, whose packs are too small to be rewritten for their garbage."""
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, secret TEXT) WITH (buckets = 1)")
    cluster.sql(f"INSERT INTO t VALUES (1, '{SECRET}')")
    wait_until(lambda: len(files_with(cluster, SECRET)) >= 3, "every worker to have the row")


def test_a_vacuum_that_cannot_finish_ends_at_the_longest_timeout(start_cluster):
    cluster = start_cluster(workers=3, flags=["--coordinator-set", "statement-timeout-max=15s"])
    cluster.sql("CREATE TABLE t WITH (buckets = 1, replicas = 1) AS SELECT generate_series(1, 100) AS n")
    cluster.sql("DELETE FROM t WHERE n < 10")
    ((holder,),) = cluster.sql("SELECT worker FROM system.replicas WHERE table_name = 't'")
    cluster.node(holder).kill()
    wait_until(lambda: answer(cluster, "VACUUM t") == "57014", "the timeout")


def test_vacuum_without_a_name_purges_a_table_that_has_no_rows_left(start_cluster):
    cluster = start_cluster(workers=3, flags=["--coordinator-set", "seal-after=2s"])
    keep_secret(cluster)
    cluster.sql("DELETE FROM t")
    rows = "SELECT rows FROM system.storage WHERE table_name = 't'"
    wait_until(lambda: cluster.sql(rows) == [(0,)], "a seal to find the table empty")
    cluster.sql("VACUUM")
    wait_until(lambda: not files_with(cluster, SECRET), "the row to be gone")


def test_deleted_rows_leave_though_their_table_is_truncated_before_its_purge(start_cluster):
    cluster = start_cluster(workers=3)
    time.sleep(15)  # A worker that has just started sweeps the dropped tables once.
    cluster.sql("CREATE TABLE other WITH (buckets = 4) AS SELECT n, md5(n::text) FROM generate_series(1, 20000) s(n)")
    keep_secret(cluster)
    for statement in ["DELETE FROM t", "TRUNCATE t", "VACUUM t"]:
        cluster.sql(statement)
    wait_until(lambda: not files_with(cluster, SECRET), "the row to be gone")
    assert cluster.sql("SELECT count(*) FROM other") == [(20000,)]


@pytest.mark.parametrize("change", ["ALTER TABLE t SET ({})", "BEGIN; ALTER TABLE t SET ({}); TABLE t; ROLLBACK"])
def test_deleted_rows_leave_the_copy_that_a_change_of_layout_left(start_cluster, change):
    cluster = start_cluster(workers=4)
    time.sleep(15)  # A worker that has just started sweeps the dropped tables once.
    cluster.sql("CREATE TABLE other WITH (buckets = 8) AS SELECT n, md5(n::text) FROM generate_series(1, 20000) s(n)")
    keep_secret(cluster)
    # Some worker has only the copy that goes.
    with cluster.connect() as db:
        db.execute(change.format("replicas = 4" if "ROLLBACK" in change else "replicas = 1"))
    for statement in ["DELETE FROM t", "VACUUM t"]:
        cluster.sql(statement)
    wait_until(lambda: not files_with(cluster, SECRET), "the row to be gone")
    assert cluster.sql("SELECT count(*) FROM other") == [(20000,)]


@pytest.mark.parametrize("absence", ["killed", "paused"])
def test_vacuumed_rows_leave_a_worker_that_was_away_until_their_table_was_dropped(start_cluster, absence):
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE other WITH (buckets = 1) AS SELECT 1 AS n")
    keep_secret(cluster)
    worker = cluster.workers[0]
    leave, come_back = (worker.kill, worker.start) if absence == "killed" else (worker.pause, worker.resume)
    leave()
    for statement in ["DELETE FROM t", "VACUUM t", "DROP TABLE t PURGE"]:
        cluster.sql(statement)
    time.sleep(10)  # Until the catalog has forgotten the table.
    come_back()
    wait_until(lambda: not files_with(cluster, SECRET), "the row to be gone")
    assert cluster.sql("SELECT n FROM other") == [(1,)]


@pytest.mark.parametrize("hastens", [True, False])
def test_deleted_rows_leave_every_disk(start_cluster, hastens):
    cluster = start_cluster(flags=[] if hastens else ["--coordinator-set", "purge-after=3s"])
    # Text whose bytes are about evenly spread does not compress, and so is stored as it is.
    rng, letters = random.Random(1), [*map(chr, range(48, 127))] * 40 + [*map(chr, range(0x100, 0x800))]
    rows = [(id, "".join(rng.choices(letters, k=24))) for id in range(40_000)]
    layouts = {"large": "buckets = 2", "small": "buckets = 64", "copied": "replicated = true"}
    secrets = []
    with cluster.connect() as db:
        for number, (name, layout) in enumerate(layouts.items()):
            db.execute(f"CREATE TABLE {name} (id BIGINT PRIMARY KEY, body TEXT) WITH ({layout})")
            own = rows[number::3]
            copy(db, name, "", own[1:])
            db.execute(f"VACUUM {name}")
            copy(db, name, "", own[:1])
            secrets += [body for _, body in own[:2]]
        for _ in range(8):
            db.execute("SELECT count(*) FROM small JOIN copied ON small.body = copied.body")
        assert all(len(files_with(cluster, secret)) >= 3 for secret in secrets)
        for name in layouts:
            db.execute(f"DELETE FROM {name} WHERE id < 6")
        if hastens:
            db.execute("VACUUM")
        wait_until(lambda: not any(files_with(cluster, secret) for secret in secrets), "the rows to be gone")
        assert sorted(row for name in layouts for row in contents(db, name)) == rows[6:]
