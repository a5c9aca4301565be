"""A transaction's CREATE, DROP and rows take effect together or not at all, and a commit that waits can be stopped."""

import concurrent.futures
import contextlib
import itertools
import random
import threading

import pandas
import pytest
import sqlalchemy
from psycopg import errors

from cluster import Cluster, wait_until

SMALL_BUFFERS = ["--coordinator-set", "load-memory=12MiB"]
# Several of those buffers.
LOAD_ROWS = 300_000
LOADED = [(LOAD_ROWS, sum(range(LOAD_ROWS)))]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), coordinators=2, flags=SMALL_BUFFERS) as cluster:
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def other(cluster):
    """A session on the second coordinator. The only table is `t`, whose one row is 1."""
    with cluster.connect(1) as other:
        other.execute("".join(f"DROP TABLE {table};" for table in tables(other)))
        other.execute("CREATE TABLE t AS SELECT 1 AS n")
        yield other


def tables(db):
    listed = db.execute("SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1")
    return [name for (name,) in listed]


def values(db, table):
    return [value for value, *_ in db.execute(f"SELECT * FROM {table} ORDER BY 1")]


def load(db, table, rows=LOAD_ROWS):
    with db.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write("".join(f"{n}\t{n:032x}\n" for n in range(rows)))


def removed(cluster):
    return cluster.sql("SELECT count(*) FROM system.workers WHERE state = 'removed'", coordinator=-1)[0][0]


def on_workers(cluster, metric):
    return sum(worker.metric(metric) for worker in cluster.workers)


@pytest.mark.parametrize("ending", ["ROLLBACK", "SELECT 1 / 0", "disconnect"])
def test_ddl_that_is_not_committed_never_happened(db, other, ending):
    db.execute("BEGIN; DROP TABLE t; CREATE TABLE t (word TEXT); INSERT INTO t VALUES ('new'); CREATE TABLE u (n INT)")
    assert (tables(other), values(other, "t")) == (["t"], [1])
    if ending == "disconnect":
        db.close()
    else:
        with contextlib.suppress(errors.DivisionByZero):
            db.execute(ending)
        db.execute("COMMIT")
    assert (tables(other), values(other, "t")) == (["t"], [1])


def test_a_transaction_sees_its_own_ddl_and_commits_it_with_its_rows(db, other):
    other.execute("CREATE TABLE log (n INT); CREATE TABLE doomed (n INT)")
    db.execute("BEGIN; CREATE TABLE copied AS SELECT * FROM t; INSERT INTO t VALUES (2); DROP TABLE t, doomed")
    db.execute("CREATE TABLE t (word TEXT); CREATE TABLE scratch AS SELECT 1 AS n; DROP TABLE scratch")
    assert (tables(db), values(db, "t")) == (["copied", "log", "t"], [])
    assert db.execute("SELECT column_name FROM information_schema.columns WHERE table_name = 't'").fetchall() == [
        ("word",)
    ]
    db.execute("INSERT INTO t VALUES (%s)", ["new"], prepare=True)
    db.execute("INSERT INTO log VALUES (7)")
    assert (tables(other), values(other, "t"), values(other, "log")) == (["doomed", "log", "t"], [1], [])
    db.execute("COMMIT")
    assert {table: values(other, table) for table in tables(other)} == {"copied": [1], "log": [7], "t": ["new"]}


def test_a_savepoint_undoes_the_ddl_and_the_rows_after_it(db, other):
    db.execute("BEGIN; INSERT INTO t VALUES (2); CREATE TABLE u AS SELECT 1 AS n; SAVEPOINT s")
    db.execute("INSERT INTO u VALUES (2); DROP TABLE t, u; CREATE TABLE t (n BIGINT, body TEXT)")
    load(db, "t")
    with pytest.raises(errors.DuplicateTable):
        db.execute("CREATE TABLE t (n INT)")
    db.execute("ROLLBACK TO s; INSERT INTO u VALUES (3); COMMIT")
    assert {table: values(other, table) for table in tables(other)} == {"t": [1, 2], "u": [1, 3]}


def test_a_savepoint_within_a_load_undoes_new_tables_and_just_the_rows_after_it(db, other):
    db.execute("BEGIN; CREATE TABLE kept (n BIGINT, body TEXT)")
    load(db, "kept")
    db.execute("SAVEPOINT s; DROP TABLE t; CREATE TABLE t (n BIGINT, body TEXT)")
    load(db, "t")
    db.execute("ROLLBACK TO s; COMMIT")
    assert (other.execute("SELECT count(*), sum(n) FROM kept").fetchall(), values(other, "t")) == (LOADED, [1])

    db.execute("BEGIN")
    load(db, "kept")
    db.execute("SAVEPOINT s; INSERT INTO kept VALUES (1, 'undone'); ROLLBACK TO s")
    assert db.execute("COMMIT").statusmessage == "COMMIT"
    copies = other.execute("SELECT n, body, count(*) FROM kept GROUP BY n, body ORDER BY n").fetchall()
    assert copies == [(n, f"{n:032x}", 2) for n in range(LOAD_ROWS)]


def test_of_two_that_race_for_a_name_the_second_commits_nothing(db, other):
    other.execute("CREATE TABLE log (n INT); CREATE TABLE spared (n INT)")
    for session, n in [(db, 2), (other, 3)]:
        session.execute(f"BEGIN; DROP TABLE t; CREATE TABLE t AS SELECT {n} AS n; INSERT INTO log VALUES ({n})")
    db.execute("DROP TABLE spared")
    other.execute("COMMIT")
    with pytest.raises(errors.DuplicateTable, match="nothing was committed"):
        db.execute("COMMIT")
    assert {table: values(db, table) for table in tables(db)} == {"log": [3], "spared": [], "t": [3]}


def test_of_two_that_race_under_if_not_exists_the_second_fails_only_if_it_has_rows_for_the_table(db, other):
    db.execute("BEGIN; CREATE TABLE IF NOT EXISTS u (n INT); CREATE TABLE IF NOT EXISTS v (n INT)")
    db.execute("INSERT INTO t VALUES (2)")
    other.execute("CREATE TABLE IF NOT EXISTS u AS SELECT 3 AS n")
    db.execute("COMMIT")
    assert {table: values(db, table) for table in tables(db)} == {"t": [1, 2], "u": [3], "v": []}

    db.execute("BEGIN; DROP TABLE u; CREATE TABLE IF NOT EXISTS u (n INT); COMMIT")
    assert values(other, "u") == []

    db.execute("BEGIN; CREATE TABLE IF NOT EXISTS w (n INT); INSERT INTO w VALUES (4)")
    other.execute("CREATE TABLE w (n INT)")
    with pytest.raises(errors.DuplicateTable, match="nothing was committed"):
        db.execute("COMMIT")


@pytest.mark.parametrize("kind, free", [
    ("", "ALTER TABLE t RENAME TO t_old"),
    ("", "CREATE SCHEMA archive; ALTER TABLE t SET SCHEMA archive"),
    ("TEMP", "ALTER TABLE t RENAME TO t_old"),
    ("TEMP", "DISCARD TEMP"),
])  # fmt: skip
def test_if_not_exists_makes_a_table_under_a_name_that_its_transaction_has_freed(db, other, kind, free):
    if kind:
        db.execute("CREATE TEMP TABLE t (n INT)")
    db.execute(f"BEGIN; {free}; CREATE {kind} TABLE IF NOT EXISTS t (n INT); COMMIT")
    assert values(db, "t") == [] and values(other, "t") == [1] * bool(kind)
    db.execute("DROP SCHEMA IF EXISTS archive CASCADE; DISCARD TEMP")


def test_a_colocation_group_is_made_and_remade_with_its_tables(db, other):
    def create(table, buckets):
        return f"CREATE TABLE {table} (n INT) WITH (colocate_with = 'g', buckets = {buckets});"

    def holders(table):
        placed = "SELECT bucket, worker FROM system.replicas WHERE table_name = %s ORDER BY 1, 2"
        return other.execute(placed, [table]).fetchall()

    db.execute("BEGIN;" + create("undone", 3) + "ROLLBACK; BEGIN;" + create("a", 8))
    other.execute(create("b", 8))
    db.execute("COMMIT")
    assert len(holders("a")) == 8 * 3 and holders("a") == holders("b")

    db.execute("BEGIN; DROP TABLE a, b;" + create("a", 5) + create("b", 5) + "COMMIT")
    assert len(holders("a")) == 5 * 3 and holders("a") == holders("b")

    db.execute("BEGIN; DROP TABLE a, b;" + create("a", 7))
    other.execute(create("c", 5))
    with pytest.raises(errors.SerializationFailure, match="colocate_with"):
        db.execute("COMMIT")
    assert holders("a") == holders("b") == holders("c")


def test_readers_see_the_old_table_or_the_new_while_pandas_replaces_it(cluster, other):
    engine = sqlalchemy.create_engine(cluster.url.replace("postgres://", "postgresql+psycopg://"))
    done = threading.Event()

    def replace(generation):
        pandas.DataFrame({"n": [generation] * 100}).to_sql("t", engine, if_exists="replace", index=False)

    def read(index):
        seen = []
        with cluster.connect(index % 2) as reader:
            for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
                # Half of them reuse a plan, and half are planned each time.
                text = f"SELECT count(*), min(n), max(n) FROM t WHERE n >= {-number if index < 2 else 0}"
                count, least, most = reader.execute(text, prepare=index >= 2).fetchone()
                assert (count, least) == (100, most)
                seen.append(most)
        return seen

    replace(0)
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        readers = [pool.submit(read, index) for index in range(4)]
        try:
            for generation in range(1, 7):
                replace(generation)
            # pandas spends most of its time on asking what the table is like. These come much faster.
            for generation in range(7, 101):
                other.execute(f"DROP TABLE t; CREATE TABLE t AS SELECT {generation} AS n FROM generate_series(1, 100)")
        finally:
            done.set()
    for seen in (reader.result() for reader in readers):
        assert seen == sorted(seen) and len(set(seen)) > 1

    with pytest.raises(Exception, match="NOT_A_TYPE"):
        unknown = type("Unknown", (sqlalchemy.types.UserDefinedType,), {"get_col_spec": lambda _: "NOT_A_TYPE"})
        pandas.DataFrame({"n": [0]}).to_sql("t", engine, if_exists="replace", index=False, dtype={"n": unknown()})
    engine.dispose()
    assert values(other, "t") == [100] * 100


def test_a_new_table_is_loaded_while_its_buckets_move(start_cluster):
    cluster = start_cluster(workers=5, flags=SMALL_BUFFERS)
    cluster.sql("CREATE TABLE old WITH (buckets = 16, colocate_with = 'g') AS SELECT 1::BIGINT AS n")
    first, second, third = cluster.workers[:3]

    with cluster.connect(autocommit=False) as db:
        db.execute("CREATE TABLE joined (n BIGINT, body TEXT) WITH (colocate_with = 'g')")
        db.execute("CREATE TABLE apart (n BIGINT, body TEXT) WITH (buckets = 16); DROP TABLE old")
        cluster.sql(f"DRAIN WORKER '{first.name}'")
        wait_until(lambda: removed(cluster) == 1, "buckets to move before the load")
        first.kill()
        load(db, "joined")
        cluster.sql(f"DRAIN WORKER '{second.name}'")
        load(db, "apart")
    wait_until(lambda: removed(cluster) == 2, "the moves that the load held up")
    second.kill()
    third.kill()
    assert [cluster.sql(f"SELECT count(*), sum(n) FROM {table}") for table in ["joined", "apart"]] == [LOADED] * 2


def test_nothing_is_left_of_a_new_table_whose_coordinator_dies(start_cluster):
    cluster = start_cluster(coordinators=2, flags=SMALL_BUFFERS)
    cluster.sql("CREATE TABLE t (n INT)")
    with contextlib.closing(cluster.connect(autocommit=False)) as db:
        db.execute("DROP TABLE t; CREATE TABLE t (n BIGINT, body TEXT)")
        load(db, "t")
        wait_until(lambda: on_workers(cluster, "berth_segments") > 0, "segments to be staged")
        cluster.coordinators[0].kill()
    wait_until(lambda: on_workers(cluster, "berth_segments") == 0, "the staged segments to be collected")
    with cluster.connect(1) as db:
        assert [column.name for column in db.execute("SELECT * FROM t").description] == ["n"]


def test_a_long_query_keeps_its_table_but_not_those_that_came_and_went_since(start_cluster):
    cluster = start_cluster(workers=3)
    with cluster.connect() as db, cluster.connect() as reader, concurrent.futures.ThreadPoolExecutor() as pool:
        db.execute("CREATE TABLE t (n BIGINT, body TEXT) WITH (buckets = 1)")
        load(db, "t")
        endless = "SELECT max(a.n % (b.n + 1) + c.n % (b.n + 2)) FROM t a, t b, t c"
        query = pool.submit(reader.execute, endless)
        try:
            running = "SELECT 1 FROM system.queries WHERE sql = %s AND version IS NOT NULL"
            wait_until(lambda: db.execute(running, [endless]).fetchall(), "the query to pin its version")
            for n in range(20):
                db.execute(f"DROP TABLE t PURGE; CREATE TABLE t WITH (buckets = 1) AS SELECT {n} AS n")
            wait_until(lambda: on_workers(cluster, "berth_replicas") == 2 * 3, "only two tables to remain")
            assert not query.done()
        finally:
            reader.cancel_safe()
        wait_until(lambda: on_workers(cluster, "berth_replicas") == 3, "the table that it read to go")


def test_an_open_cursor_holds_nothing_back_and_gives_its_versions_rows(start_cluster):
    cluster, rows = start_cluster(workers=3), 1_000_000
    with cluster.connect() as db, cluster.connect(autocommit=False) as reader:
        db.execute("CREATE TABLE t (n BIGINT, body TEXT) WITH (buckets = 4)")
        load(db, "t", rows)
        reader.execute("DECLARE c CURSOR FOR SELECT n, body FROM t")
        first = reader.execute("FETCH 10 FROM c").fetchall()
        db.execute("DROP TABLE t PURGE; CREATE TABLE t (n BIGINT) WITH (buckets = 1)")
        for n in range(100):
            db.execute(f"INSERT INTO t VALUES ({n})")
        wait_until(lambda: on_workers(cluster, "berth_links") == 3, "one link on each worker", timeout=40)
        rest = reader.execute("FETCH ALL FROM c").fetchall()
    assert sorted(n for n, _ in first + rest) == list(range(rows))


def test_a_commit_that_waits_for_workers_obeys_its_timeout_and_a_cancel(start_cluster):
    cluster = start_cluster(workers=3, flags=SMALL_BUFFERS)
    cluster.sql("CREATE TABLE t (n BIGINT, body TEXT) WITH (buckets = 4)")
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(20) as pool:
        sessions = [stack.enter_context(cluster.connect()) for _ in range(13)]
        (cancelled, refresher, loader), hasty, patient = sessions[:3], sessions[3:8], sessions[8:]
        refresher.execute("BEGIN; DROP TABLE t; CREATE TABLE t AS SELECT -1 AS n")
        loader.execute("BEGIN")
        load(loader, "t")
        # So that the inserts need no worker but for their commits.
        for n, session in enumerate([*patient, *hasty, cancelled]):
            session.execute(f"BEGIN; INSERT INTO t VALUES ({n}, 'small')")
        for session in [refresher, loader, *hasty]:
            session.execute("SET statement_timeout = '1s'")
        for worker in cluster.workers[:2]:
            worker.pause()
        # The first goes by itself, and the other small ones gather behind it into one group.
        commits = {session: pool.submit(session.execute, "COMMIT") for session in reversed(sessions)}
        try:
            for session in [refresher, loader, *hasty]:
                with pytest.raises(errors.QueryCanceled, match="statement timeout"):
                    commits[session].result()
            cancelled.cancel_safe()
            with pytest.raises(errors.QueryCanceled, match="user request"):
                commits[cancelled].result()
        finally:
            for worker in cluster.workers[:2]:
                worker.resume()
        for session in patient:
            commits[session].result()
        assert values(cancelled, "t") == list(range(len(patient)))


def test_whenever_a_timeout_strikes_a_commit_its_answer_is_true(cluster, other):
    other.execute("CREATE TABLE log (n INT) WITH (buckets = 2)")
    numbers, confirmed, refused = itertools.count(), [], []

    def commit_hastily(index):
        # It follows the time that a commit takes, so that timeouts keep falling around the swap.
        timeout_ms, dice = 10.0, random.Random(index)
        with cluster.connect(index % 2) as db:
            for n in itertools.islice(numbers, 30):
                db.execute(f"BEGIN; INSERT INTO log VALUES ({n})")
                if n % 10 == 0:
                    db.execute(f"CREATE TABLE made_{n} WITH (buckets = 1) AS SELECT 1 AS n")
                db.execute(f"SET LOCAL statement_timeout = {1 + int(timeout_ms * dice.uniform(0.5, 1.5))}")
                try:
                    db.execute("COMMIT")
                    confirmed.append(n)
                    timeout_ms *= 0.7
                except errors.QueryCanceled:
                    refused.append(n)
                    timeout_ms *= 1.4

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(commit_hastily, range(8)))
    assert confirmed and refused
    assert values(other, "log") == sorted(confirmed)
    assert set(tables(other)) == {"t", "log"} | {f"made_{n}" for n in confirmed if n % 10 == 0}
