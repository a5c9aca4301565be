"""Snapshots give the tables as they were, under today's rights too, and a table can be restored from one."""

import itertools
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from cluster import ask, settings, wait_until
from keepers import paused
from test_keys import SECRET, files_with, keep_secret

NUMBERS = itertools.count()


@pytest.fixture
def db(cluster):
    """In a schema of its own. It leaves no snapshot behind."""
    with cluster.connect() as db:
        db.schema = f"s{next(NUMBERS)}"
        db.execute(f"CREATE SCHEMA {db.schema}; SET search_path = {db.schema}, public")
        yield db
    for (name,) in cluster.sql("SELECT name FROM system.snapshots"):
        cluster.sql(f"DROP SNAPSHOT {name}")


def as_of(db, snapshot, sql):
    if failure := ask(db, f"SET berth.as_of = '{snapshot}'"):
        return failure
    try:
        return ask(db, sql)
    finally:
        db.execute("RESET berth.as_of")


def take_automatic(db):
    """Returns the snapshot's name."""
    db.execute("CREATE TABLE brief (day DATE) WITH (buckets = 1, partition_by = 'day')")
    db.execute("ALTER TABLE brief SET (retention = '1 day')")
    db.execute("DROP TABLE brief")
    return ask(db, "SELECT name FROM system.snapshots ORDER BY version DESC")[0][0]


def make(db, name="t", options="buckets = 4"):
    db.execute(f"CREATE TABLE {name} (id BIGINT PRIMARY KEY, n BIGINT) WITH ({options})")
    db.execute(f"INSERT INTO {name} SELECT id, 1 FROM generate_series(1, 1000) AS s(id)")


def log_in(cluster, db, name):
    db.execute(f"CREATE ROLE {name} LOGIN PASSWORD 'secret'; GRANT ALL ON SCHEMA {db.schema} TO {name}")
    return cluster.connect(user=name, password="secret", options=f"-c search_path={db.schema}")


MISTAKES = [
    "UPDATE t SET n = 0",
    "DELETE FROM t WHERE id > 10",
    "TRUNCATE t",
    "TRUNCATE t; INSERT INTO t VALUES (1, 5); TRUNCATE t",
    "DROP TABLE t",
    "ALTER TABLE t SET (buckets = 7); COMMIT; DELETE FROM t",
    "ALTER TABLE t ADD extra INT DEFAULT 3; COMMIT; UPDATE t SET n = extra",
    "ALTER TABLE t RENAME TO other",
]


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_mistake_can_be_looked_behind_and_undone(db, mistake):
    make(db)
    db.execute("CREATE SNAPSHOT before_fix")
    db.execute(mistake)
    total = "SELECT count(*), sum(n) FROM t"
    assert as_of(db, "before_fix", total) == [(1000, 1000)]
    db.execute("RESTORE TABLE t AS copy FROM SNAPSHOT before_fix")
    assert ask(db, "SELECT count(*), sum(n) FROM copy") == [(1000, 1000)]
    db.execute("RESTORE TABLE t FROM SNAPSHOT before_fix")
    assert ask(db, total) == [(1000, 1000)]
    assert ask(db, "INSERT INTO t VALUES (1, 1)") == "23505"


def test_a_restore_keeps_views_and_grants_and_can_itself_be_undone(cluster, db):
    make(db)
    db.execute("CREATE VIEW v AS SELECT sum(n) FROM t; CREATE MATERIALIZED VIEW m AS SELECT sum(n) FROM t")
    db.execute("CREATE SNAPSHOT s")
    with log_in(cluster, db, "viewer") as viewer:
        db.execute("UPDATE t SET n = 2; GRANT SELECT ON t TO viewer")
        assert as_of(db, "s", "TABLE v UNION ALL TABLE m") == [(1000,), (1000,)]
        db.execute("BEGIN; RESTORE TABLE t FROM SNAPSHOT s; ROLLBACK")
        assert ask(db, "TABLE m") == [(2000,)]
        db.execute("RESTORE TABLE t FROM SNAPSHOT s")
        assert ask(db, "TABLE v") == ask(db, "TABLE m") == ask(viewer, "SELECT sum(n) FROM t") == [(1000,)]
    [(undo,)] = ask(db, "SELECT name FROM system.snapshots WHERE kind = 'restore'")
    assert as_of(db, undo, "TABLE v") == [(2000,)]


def test_a_restore_keeps_late_upserts_out_and_overwrites_no_other_table(db):
    make(db, options="buckets = 2, version_by = 'n'")

    def feed(mode, line):
        with db.cursor().copy(f"COPY t FROM STDIN (FORMAT csv, MODE {mode})") as copy:
            copy.write(line)

    feed("delete", "7,5\n")
    db.execute("CREATE SNAPSHOT s")
    db.execute("DROP TABLE t; CREATE TABLE t (other TEXT)")
    assert ask(db, "RESTORE TABLE t FROM SNAPSHOT s") == "42P07"
    db.execute("BEGIN; DROP TABLE t; RESTORE TABLE t FROM SNAPSHOT s; COMMIT")
    feed("upsert", "7,4\n")
    assert ask(db, "SELECT count(*) FROM t") == [(999,)]


def test_a_dropped_column_comes_back_under_another_name(db):
    make(db)
    db.execute("CREATE SNAPSHOT s")
    db.execute("ALTER TABLE t DROP n")
    assert ask(db, "RESTORE TABLE t FROM SNAPSHOT s") == "42804"
    db.execute("RESTORE TABLE t AS whole FROM SNAPSHOT s")
    assert ask(db, "SELECT sum(n) FROM whole") == [(1000,)]


def test_a_snapshot_is_taken_before_retention_is_shortened(db):
    db.execute("CREATE TABLE t (day DATE) WITH (buckets = 2, partition_by = 'day', retention = '7 years')")
    db.execute("INSERT INTO t SELECT current_date - n::int FROM generate_series(0, 999) AS s(n)")
    db.execute(
        "ALTER TABLE t SET (retention = '8 years'); COMMIT; BEGIN; ALTER TABLE t SET (retention = '1 day'); ROLLBACK"
    )
    assert ask(db, "SELECT name FROM system.snapshots") == []
    db.execute("ALTER TABLE t SET (retention = '7 days')")
    wait_until(lambda: ask(db, "SELECT count(*) < 50 FROM t") == [(True,)], "the expiry")
    [(name,)] = ask(db, "SELECT name FROM system.snapshots WHERE kind = 'retention'")
    db.execute(f"RESTORE TABLE t FROM SNAPSHOT {name}")
    assert ask(db, "SELECT count(*) FROM t") == [(1000,)]
    assert "retention=8 years" in ask(db, "SELECT reloptions FROM pg_class WHERE oid = 't'::regclass")[0][0]


def test_a_time_means_the_newest_snapshot_that_is_no_later(cluster, db):
    make(db)
    times = []
    for n in range(2, 5):
        times += ask(db, "SELECT now()::text")[0]
        db.execute(f"CREATE SNAPSHOT s{n}")
        db.execute(f"UPDATE t SET n = {n}")
    assert [as_of(db, time, "SELECT max(n) FROM t") for time in times] == ["42704", [(1,)], [(2,)]]
    db.execute(f"SET berth.as_of = '{times[2]}'")
    cluster.sql("DROP SNAPSHOT s3")
    assert ask(db, "SELECT max(n) FROM t") == "42704"
    assert ask(db, "SELECT name FROM system.snapshots") == [("s2",), ("s4",)]
    with cluster.connect(options=f"-c berth.as_of=S4 -c search_path={db.schema}") as other:
        assert ask(other, "SELECT max(n) FROM t WHERE id > %s", [5]) == [(3,)]


def test_a_slow_commits_snapshot_has_nothing_that_was_sent_after_its_date(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS n")
    cluster.sql("CREATE TABLE slow (k INT, day DATE) WITH (buckets = 12, replicas = 1, partition_by = 'day')")
    shorten = """INSERT INTO slow SELECT k, current_date FROM generate_series(1, 100) k;
                 ALTER TABLE slow SET (retention = '1 year')"""
    with cluster.connect() as job, cluster.connect() as db, ThreadPoolExecutor() as pool:
        take_automatic(db)
        job.execute(f"BEGIN; {shorten}")
        with paused(cluster.workers[:1]):
            committed = pool.submit(ask, job, "COMMIT")
            wait([committed], 0.5)
            ((before,),) = ask(db, "SELECT now()::text")
            db.execute("INSERT INTO t VALUES (2)")
        # On a busy machine it may have given up on the worker.
        if committed.result() is not None:
            wait_until(lambda: ask(job, shorten) is None, "the commit")
        assert ask(db, "SELECT kind FROM system.snapshots") == [("retention",)] * 2
        assert as_of(db, before, "TABLE t") == [(1,)]


def test_names_mean_what_they_meant(db):
    make(db, "a")
    make(db, "gone", "replicated = true")
    db.execute("CREATE TABLE b AS SELECT 7 AS n; CREATE SCHEMA lost; CREATE VIEW lost.v AS SELECT count(*) FROM gone")
    db.execute("CREATE SNAPSHOT s")
    db.execute("ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; CREATE TABLE later (n INT)")
    db.execute("DROP SCHEMA lost CASCADE; DROP TABLE gone")
    assert as_of(db, "s", "SELECT (SELECT count(*) FROM a JOIN gone USING (id)), n, count FROM b, lost.v") == [
        (1000, 7, 1000)
    ]
    assert as_of(db, "s", "TABLE later") == "42P01"
    listed = f"SELECT tablename FROM pg_tables WHERE schemaname = '{db.schema}' ORDER BY 1"
    assert as_of(db, "s", listed) == [("a",), ("b",), ("gone",)]


def test_old_rows_can_be_written_to_files(db, tmp_path):
    make(db)
    db.execute("CREATE SNAPSHOT s")
    db.execute("TRUNCATE t")
    assert as_of(db, "s", f"COPY t TO '{tmp_path}/old' (FORMAT parquet)") is None
    assert ask(db, f"SELECT count(*) FROM read_parquet('{tmp_path}/old')") == [(1000,)]


def test_a_snapshot_refuses_writes_and_bad_statements(cluster, db):
    make(db)
    db.execute("CREATE SNAPSHOT s; SET berth.as_of = 's'")
    for write in "INSERT INTO t VALUES (0, 0)", "DELETE FROM t", "CREATE TABLE u AS TABLE t", "DROP TABLE t", "VACUUM":
        assert ask(db, write) == "25006", write
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        db.cursor().executemany("UPDATE t SET n = 0 WHERE id = %s", [[1], [2], [3]])
    db.execute("RESET ALL")
    for sql, outcome in {
        "CREATE SNAPSHOT s": "42710",
        "CREATE SNAPSHOT IF NOT EXISTS s": None,
        "CREATE SNAPSHOT auto_7": "42939",
        "CREATE SNAPSHOT ''": "42601",
        "DROP SNAPSHOT nothing": "42704",
        "DROP SNAPSHOT IF EXISTS nothing": None,
        "SET berth.as_of = 'nothing'": "42704",
        "BEGIN; DROP SNAPSHOT s": "25001",
        f"DELETE FROM {db.schema}.t; CREATE SNAPSHOT late": "25001",
        f"DELETE FROM {db.schema}.t; SET berth.as_of = 's'": "25001",
    }.items():
        assert ask(db, sql) == outcome, sql
        db.execute("ROLLBACK")
    assert ask(db, "SHOW berth.as_of") == [("",)] and ask(db, f"SELECT count(*) FROM {db.schema}.t") == [(1000,)]
    with psycopg.connect(cluster.coordinators[0].reader_url, autocommit=True) as reader:
        for sql in "CREATE SNAPSHOT mine", "DROP SNAPSHOT s", f"RESTORE TABLE {db.schema}.t FROM SNAPSHOT s":
            assert ask(reader, sql) == "42501"


def test_the_grants_of_then_and_of_today_hold(cluster, db):
    with log_in(cluster, db, "ann") as ann:
        for name in "revoked", "granted", "emptied", "dropped", "narrowed", "kept", "unchanged":
            make(db, name)
        make(ann, "own")
        db.execute("CREATE VIEW v AS SELECT id, n FROM revoked")
        db.execute("GRANT SELECT ON revoked, emptied, dropped, kept TO ann")
        db.execute("CREATE SNAPSHOT s")
        for _ in range(20):
            db.execute("TRUNCATE emptied, granted, kept")
        db.execute(
            """REVOKE SELECT ON revoked, emptied FROM ann; DROP TABLE dropped, own; ALTER TABLE narrowed DROP n;
               CREATE OR REPLACE VIEW v AS SELECT id, n FROM revoked WHERE id = 1;
               GRANT SELECT ON granted, narrowed, v, unchanged TO ann"""
        )
        for name in "revoked", "emptied", "dropped", "narrowed", "v", "granted":
            for sql in f"SELECT sum(n) FROM {name}", f"EXPLAIN TABLE {name}", f"SELECT nn FROM {name}":
                assert as_of(ann, "s", sql) == "42501", sql
        for name in "kept", "unchanged", "own":
            assert as_of(ann, "s", f"SELECT sum(n) FROM {name}") == [(1000,)]


def test_todays_policies_and_column_grants_hold(cluster, db):
    with log_in(cluster, db, "bob") as bob:
        make(db)
        db.execute("CREATE TABLE allowed AS SELECT id FROM t; GRANT SELECT ON t, allowed TO bob")
        db.execute("CREATE SNAPSHOT s")
        assert as_of(bob, "s", "SELECT count(id) FROM t") == [(1000,)]
        db.execute("TRUNCATE t; DELETE FROM allowed")
        db.execute("REVOKE SELECT ON t FROM bob; GRANT SELECT (id) ON t TO bob")
        db.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (id <= 10)")
        assert as_of(bob, "s", "SELECT count(id) FROM t") == [(10,)]
        assert as_of(bob, "s", "SELECT count(n) FROM t") == "42501"
        db.execute("DROP POLICY p ON t; CREATE POLICY p ON t USING (id IN (TABLE allowed))")
        assert as_of(bob, "s", "SELECT count(id) FROM t") == "42501"
        db.execute("ALTER TABLE t ADD is_open BOOLEAN; DROP POLICY p ON t; CREATE POLICY p ON t USING (is_open)")
        assert as_of(bob, "s", "SELECT count(id) FROM t") == "2BP01"
        db.execute("RESTORE TABLE t FROM SNAPSHOT s")
        assert ask(bob, "SELECT count(id) FROM t") == [(0,)] and ask(db, "SELECT count(id) FROM t") == [(1000,)]


def test_no_kept_plan_result_or_summary_crosses_versions(start_cluster, monkeypatch):
    monkeypatch.setenv("BERTH_RESULT_CACHE", "64MiB")
    with start_cluster(workers=3).connect() as db:
        make(db)
        db.execute("VACUUM t")
        db.execute("SET berth.always_cache = on; CREATE SNAPSHOT s")
        db.execute("UPDATE t SET n = 2 WHERE id <= 100")
        for _ in range(8):
            assert ask(db, "SELECT sum(n) FROM t") == [(1100,)]
            assert as_of(db, "s", "SELECT sum(n) FROM t") == [(1000,)]


@pytest.mark.parametrize("erasure", ["DROP TABLE t PURGE", "TRUNCATE t; DROP TABLE t; COMMIT; PURGE TABLE t"])
def test_a_purged_table_leaves_every_snapshot_and_hides_no_other(cluster, db, erasure):
    make(db)
    make(db, "other")
    db.execute("CREATE TABLE IF NOT EXISTS public.t AS SELECT 1 AS n")
    db.execute("CREATE SNAPSHOT s")
    db.execute(f"DELETE FROM other; {erasure}")
    assert as_of(db, "s", "TABLE t") == ask(db, "RESTORE TABLE t FROM SNAPSHOT s") == "72000"
    assert as_of(db, "s", "SELECT count(*) FROM other") == [(1000,)]
    assert ask(db, "SELECT erased_tables FROM system.snapshots") == [(1,)]


def test_vacuum_leaves_the_snapshots_of_a_table_that_has_lost_no_row(db):
    db.execute("CREATE TABLE t (n INT) WITH (buckets = 2); INSERT INTO t VALUES (1)")
    db.execute("CREATE SNAPSHOT s")
    db.execute("INSERT INTO t VALUES (1), (2)")
    db.execute("VACUUM t")
    assert as_of(db, "s", "TABLE t") == [(1,)]


@pytest.mark.parametrize(
    "steps, purge_after",
    [
        (["DELETE FROM t", "VACUUM t"], "7d"),
        (["DELETE FROM t", "TRUNCATE t", "VACUUM"], "7d"),
        (["ALTER TABLE t SET (buckets = 3)", "DELETE FROM t", "VACUUM t"], "7d"),
        (["DELETE FROM t"], "40s"),
        (["DELETE FROM t", "TRUNCATE t"], "20s"),
    ],
)
def test_deleted_rows_leave_the_disks_though_an_automatic_snapshot_has_them(start_cluster, steps, purge_after):
    cluster = start_cluster(workers=3, flags=settings(coordinator=f"purge-after={purge_after}"))
    cluster.sql("CREATE TABLE other WITH (buckets = 4) AS SELECT n, md5(n::text) FROM generate_series(1, 20000) s(n)")
    keep_secret(cluster)
    with cluster.connect() as db:
        name = take_automatic(db)
        for statement in steps:
            db.execute(statement)
        wait_until(lambda: as_of(db, name, "TABLE t") == "72000", "the snapshot to let go", 90)
        wait_until(lambda: not files_with(cluster, SECRET), "the row to be gone")
        assert as_of(db, name, "SELECT count(*) FROM other") == [(20000,)]


def test_periodic_snapshots_come_and_go_and_named_ones_stay(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(coordinator="snapshot-every=1s keep-snapshots=4s"))
    cluster.sql("CREATE SNAPSHOT named")
    periodic = lambda: cluster.sql("SELECT name FROM system.snapshots WHERE kind = 'periodic'")
    first = wait_until(periodic, "a periodic snapshot")[0]
    wait_until(lambda: (now := periodic()) and first not in now, "it to expire")
    assert cluster.sql("SELECT name FROM system.snapshots WHERE kind = 'named'") == [("named",)]


def test_a_snapshot_takes_only_the_room_of_what_has_changed_and_gives_it_back(start_cluster):
    cluster = start_cluster(workers=3, flags=settings(coordinator="seal-after=1s"))
    on_disks = lambda: sum(path.stat().st_size for path in cluster.dir.rglob("*.parquet") if path.exists())
    room = lambda: cluster.sql("SELECT bytes, own_bytes FROM system.snapshots ORDER BY name")
    cluster.sql("CREATE TABLE t WITH (buckets = 2) AS SELECT n, md5(n::text) FROM generate_series(1, 100000) s(n)")
    cluster.vacuum("t")
    size = on_disks()
    cluster.sql("CREATE SNAPSHOT a; CREATE SNAPSHOT b")
    assert room() == [(0, 0), (0, 0)]
    cluster.sql("DELETE FROM t")
    wait_until(lambda: room() == [(size, 0), (size, 0)], "only the snapshots to have the files")
    cluster.sql("DROP SNAPSHOT a")
    assert room() == [(size, size)] and on_disks() == size > 1 << 20
    cluster.sql("DROP SNAPSHOT b")
    wait_until(lambda: not list(cluster.dir.rglob("*.parquet")), "the files to go")
