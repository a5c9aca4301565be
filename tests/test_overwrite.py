"""INSERT OVERWRITE and DROP PARTITION replace whole partitions, and take away no row that they could not have seen."""

import time

import psycopg
import pytest

from cluster import ask, wait_until

ROWS = 120_000
MARCH = "PARTITION ('2026-03-01')"
MONTHS = "SELECT extract(month FROM day)::int, count(*), sum(v) FROM t GROUP BY 1 ORDER BY 1"
QUARTER = ROWS // 4
DROP = f"ALTER TABLE t DROP {MARCH}"
OVERWRITE = f"INSERT OVERWRITE t {MARCH} SELECT id, day, v + 1 FROM t WHERE extract(month FROM day) = 3"


def create(db, kind="DATE", key=""):
    """Has rows on the last day of February, the first and last of March and the first of April, and one of no day."""
    db.execute("DROP TABLE IF EXISTS t")
    db.execute(
        f"CREATE TABLE t (id BIGINT, day {kind}, v INT, body TEXT{key}) WITH (partition_by = 'day', buckets = 2)"
    )
    day = "DATE '2026-02-28' + (ARRAY[0, 1, 31, 32])[n % 4 + 1]"
    db.execute(f"INSERT INTO t SELECT n, {day}, 0, repeat(md5(n::text), 4) FROM generate_series(1, {ROWS}) AS s(n)")
    if not key:
        db.execute("INSERT INTO t VALUES (0, NULL, 0)")


def is_quiet(cluster):
    read = [worker.metric("berth_read_bytes_total") for worker in cluster.workers]
    time.sleep(1)
    is_sealing = any(worker.metric("berth_replicas_sealing") for worker in cluster.workers)
    return not is_sealing and read == [worker.metric("berth_read_bytes_total") for worker in cluster.workers]


@pytest.mark.parametrize("kind", ["DATE", "TIMESTAMP", "TIMESTAMPTZ"])
@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_drop_takes_its_partitions_and_reads_none(cluster, db, kind, is_sealed):
    create(db, kind)
    if is_sealed:
        db.execute("VACUUM t")
        # The last replica's copy of the files is read from its peers.
        wait_until(lambda: is_quiet(cluster), "the seals to be copied")
    read = lambda: sum(worker.metric("berth_read_bytes_total") for worker in cluster.workers)
    before = read()
    db.execute("ALTER TABLE t DROP PARTITION ('2026-03-01', DATE '2025-01-01', '2026-03-01')")
    assert not is_sealed or read() - before < ROWS
    left = [(2, QUARTER, 0), (4, QUARTER, 0), (None, 1, 0)]
    assert ask(db, MONTHS) == left
    db.execute("VACUUM t")
    assert ask(db, MONTHS) == left


@pytest.mark.parametrize("site", ["auto", "coordinator", "workers"])
@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id, day)"])
def test_an_overwrite_reads_what_it_replaces(cluster, db, site, key):
    create(db, key=key)
    before = ask(db, MONTHS)
    db.execute(f"SET berth.writes = {site}")
    db.execute("BEGIN; INSERT INTO t VALUES (-1, '2026-03-09', 0)")
    assert [db.execute(OVERWRITE).rowcount for _ in range(2)] == [2 * QUARTER + 1] * 2
    db.execute("INSERT INTO t VALUES (-2, '2026-03-09', 2)")
    after = [before[0], (3, 2 * QUARTER + 2, 4 * QUARTER + 4), *before[2:]]
    assert (ask(db, MONTHS), cluster.sql(MONTHS)) == (after, before)
    db.execute("COMMIT")
    assert cluster.sql(MONTHS) == after
    db.execute(f"INSERT OVERWRITE TABLE t (day, id) {MARCH} SELECT day, id FROM t WHERE false")
    assert ask(db, MONTHS) == [before[0], *before[2:]]


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id, day)"])
@pytest.mark.parametrize("statement", [DROP, OVERWRITE])
def test_it_conflicts_with_writes_to_its_partitions_alone(cluster, db, key, statement):
    create(db, key=key)
    for other, outcome in [
        ("INSERT INTO t VALUES (-1, '2026-03-31', 0)", "40001"),
        ("UPDATE t SET v = 5 WHERE id = 1", "40001"),
        ("DELETE FROM t WHERE id = 2", "40001"),
        (OVERWRITE, "40001"),
        ("INSERT INTO t VALUES (-1, '2026-04-01', 0); UPDATE t SET v = 5 WHERE id = 3", None),
        ("ALTER TABLE t DROP PARTITION ('2026-02-01', '2026-04-01')", None),
    ]:
        db.execute(f"BEGIN; {statement}")
        cluster.sql(other)
        assert ask(db, "COMMIT") == outcome, other


def test_an_update_does_not_bring_a_dropped_row_back(cluster, db):
    create(db)
    db.execute("BEGIN; UPDATE t SET v = 1 WHERE id = 1")
    cluster.sql(DROP)
    assert ask(db, "COMMIT") == "40001"


def test_a_row_that_came_after_the_partition_was_copied_is_kept(cluster, db):
    create(db)
    db.execute("BEGIN; CREATE TABLE archive AS SELECT * FROM t")
    cluster.sql("INSERT INTO t VALUES (-1, '2026-03-31', 0)")
    assert ask(db, f"{DROP}; COMMIT") == "40001"


def test_what_is_refused_drops_nothing(cluster, db):
    create(db)
    before = ask(db, MONTHS)
    db.execute("CREATE TABLE plain (id INT, partition INT); ALTER TABLE plain DROP partition CASCADE")
    for statement, sqlstate in [
        ("ALTER TABLE t DROP PARTITION ('2026-03-31')", "22023"),
        ("ALTER TABLE t DROP PARTITION ('2026-03-01', 'soon')", "22023"),
        (f"ALTER TABLE plain DROP {MARCH}", "42809"),
        (f"ALTER TABLE t SET (partition_interval = 'day'), DROP {MARCH}", "0A000"),
        (f"{DROP}, SET (partition_interval = 'day')", "0A000"),
        ("INSERT OVERWRITE t SELECT * FROM t", "0A000"),
        ("INSERT OVERWRITE t PARTITION (current_date) SELECT * FROM t", "42601"),
        (f"INSERT OVERWRITE t {MARCH} SELECT * FROM t", "22003"),
        (f"INSERT OVERWRITE t {MARCH} VALUES (1, NULL)", "22003"),
        (f"BEGIN; SAVEPOINT s; {DROP}; ROLLBACK TO s; COMMIT", None),
    ]:
        assert ask(db, statement) == sqlstate, statement
    db.execute("CREATE ROLE loader LOGIN PASSWORD 'a long enough secret'; GRANT SELECT, INSERT ON t TO loader")
    with psycopg.connect(cluster.url, user="loader", password="a long enough secret", autocommit=True) as loader:
        assert [ask(loader, OVERWRITE), ask(loader, DROP), ask(db, MONTHS)] == ["42501", "42501", before]
        db.execute("GRANT DELETE ON t TO loader")
        assert ask(loader, OVERWRITE) is None
