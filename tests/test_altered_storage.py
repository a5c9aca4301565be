"""Rows of every earlier definition of a table survive merges, seals, expiry, repair and restarts. DuckDB is the judge."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from cluster import wait_until

#: Each with the values that new rows have afterwards, after those of `id` and `day`.
ALTERATIONS = [
    ("ADD COLUMN added INTEGER DEFAULT 7", "n % 100, n % 50 / 4.0, n % 30, note, n % 9"),
    ("ALTER COLUMN sorted TYPE BIGINT", "n % 100 * 10000000000, n % 50 / 4.0, n % 30, note, n % 9"),
    ("ALTER COLUMN measure TYPE DOUBLE PRECISION", "n % 100, n % 50 + 0.1, n % 30, note, NULL"),
    ("ALTER COLUMN amount TYPE DECIMAL(30, 1)", "n % 100, n % 50, n * 100000000000, note, n % 9"),
    ("DROP COLUMN note", "n % 100, n % 50, n % 30, n % 9"),
    ("ADD COLUMN note TEXT", "n % 100, n % 50, n % 30, n % 9, note"),
    ("ALTER COLUMN added TYPE BIGINT", "n % 100, n % 50, n % 30, n * 10000000000, note"),
    ("RENAME COLUMN added TO renamed", "n % 100, n % 50, n % 30, n % 9, note"),
]
COLUMNS = "id BIGINT, day DATE, sorted SMALLINT, measure REAL, amount DECIMAL(6, 1), note TEXT"
#: The first is large enough for files of their own.
COMMITS = [9000, 3, 40, 3]


class Twins:
    """One table, in Berth and in DuckDB."""

    def __init__(self, cluster, key):
        self.cluster, self.duckdb, self.next_id = cluster, duckdb.connect(), 0
        options = "buckets = 2, partition_by = 'day', partition_interval = 'year', sort_by = 'sorted'"
        cluster.sql(f"CREATE TABLE t ({COLUMNS} {key}) WITH ({options})")
        self.duckdb.execute(f"CREATE TABLE t ({COLUMNS})")

    def run(self, statement):
        self.cluster.sql(statement)
        self.duckdb.execute(statement)

    def write(self, values):
        for count in COMMITS:
            ids = f"generate_series({self.next_id}, {self.next_id + count - 1}) AS s(n)"
            day = "CASE WHEN n % 5 = 0 THEN DATE '1999-06-01' ELSE DATE '2025-06-01' END"
            self.run(f"INSERT INTO t SELECT n, {day}, {values} FROM (SELECT n, md5(CAST(n AS TEXT)) note FROM {ids}) s")
            self.next_id += count

    def change(self, step):
        self.run(f"DELETE FROM t WHERE id % 101 = {step}")
        self.run(f"UPDATE t SET amount = 1.5 WHERE id % 103 = {step}")

    def check(self):
        for condition in ["true", "sorted BETWEEN 3 AND 5", "measure > 12 AND amount < 2"]:
            query = f"SELECT * FROM t WHERE {condition} ORDER BY id"
            assert self.cluster.sql(query) == self.duckdb.execute(query).fetchall(), condition


def await_rest(cluster):
    def is_at_rest(worker):
        return worker.metric("berth_links") == worker.metric("berth_replicas")

    wait_until(lambda: all(map(is_at_rest, cluster.workers)), "compaction")


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id, day)"], ids=["no key", "key"])
@pytest.mark.parametrize("is_sealed", [False, True], ids=["merged", "sealed"])
def test_rows_from_before_each_alter_table_stay_right(start_cluster, key, is_sealed):
    setting = "seal-after=100ms" if is_sealed else "seal-bytes=16GiB"
    cluster = start_cluster(workers=3, flags=["--coordinator-set", setting])
    table, (first, second, third) = Twins(cluster, key), cluster.workers
    table.write("n % 100, n % 50 / 4.0, n % 30, note")
    for step, (alteration, values) in enumerate(ALTERATIONS):
        table.run(f"ALTER TABLE t {alteration}")
        table.write(values)
        # A tail that only adds rows is merged in another way than one that deletes some.
        if step == 3:
            await_rest(cluster)
            assert first.metric("berth_seals_total" if is_sealed else "berth_segment_merges_total") > 0
            table.check()
            third.kill()
            third.wipe()
            third.start()
        if step >= 3:
            table.change(step)
    table.check()

    cluster.sql("ALTER TABLE t SET (partition_interval = 'month', retention = '20 years')")
    table.duckdb.execute("DELETE FROM t WHERE day < DATE '2000-01-01'")
    wait_until(lambda: cluster.sql("SELECT count(*) FROM t WHERE day < DATE '2000-01-01'") == [(0,)], "the expiry")
    table.change(20)
    await_rest(cluster)
    table.check()

    # What is left came from the peers of two empty disks, and was read back at a start.
    second.kill()
    second.wipe()
    second.start()
    wait_until(lambda: second.metric("berth_replicas") and not second.metric("berth_replicas_lagging"), "repair")
    first.kill()
    second.restart()
    third.restart()
    table.check()
    assert not [node.name for node in cluster.workers if "cannot compact" in node.log.read_text()]


def add_default_between_rows(db, table):
    db.execute(f"CREATE TABLE {table} (id INT, v INT) WITH (buckets = 32)")
    db.execute(f"INSERT INTO {table} SELECT i, 0 FROM generate_series(1, 1000) i")
    db.execute(f"ALTER TABLE {table} ADD c INT DEFAULT 7")
    db.execute(f"INSERT INTO {table} SELECT i, 0, 7 FROM generate_series(1001, 2000) i")


def await_seals(cluster):
    wait_until(lambda: all(worker.metric("berth_seals_total") >= 32 for worker in cluster.workers), "the seals")


def test_a_reader_from_before_a_drop_finds_the_columns_default_in_sealed_files(start_cluster, uncached):
    cluster = start_cluster(workers=3)
    with cluster.connect() as db, cluster.connect() as reader:
        add_default_between_rows(db, "t")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert reader.execute("SELECT count(c) FROM t").fetchall() == [(2000,)]
        db.execute("ALTER TABLE t DROP c")
        db.execute("VACUUM t")
        await_seals(cluster)
        assert reader.execute("SELECT count(c), sum(c) FROM t").fetchall() == [(2000, 14000)]


def test_deletes_by_value_find_their_rows_in_a_seal_that_is_built_after_a_drop(start_cluster):
    cluster = start_cluster(workers=3)
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        add_default_between_rows(db, "t")
        # The seals that it was to build are built later, by others.
        cluster.workers[2].pause()
        vacuum = pool.submit(cluster.sql, "VACUUM t")
        wait_until(lambda: vacuum.done() or cluster.sql("SELECT buckets_to_seal FROM system.storage")[0][0], "seals")
        with db.transaction():
            db.execute("DELETE FROM t WHERE id <= 500")
            db.execute("UPDATE t SET v = 1 WHERE id <= 1000")
            db.execute("ALTER TABLE t DROP c")
        vacuum.result()
        cluster.workers[2].resume()
        await_seals(cluster)
        assert db.execute("SELECT count(*), count(DISTINCT id), min(id) FROM t").fetchall() == [(1500, 1500, 501)]
