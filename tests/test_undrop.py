"""A dropped table can be brought back, whatever happens to the workers meanwhile, until it is purged."""

import psycopg
import pytest

from cluster import fill, total, wait_until


def dropped(cluster):
    return cluster.sql("SELECT table_name, rows FROM system.dropped_tables")


def replicas(cluster):
    return sum(worker.metric("berth_replicas") for worker in cluster.workers)


def test_the_last_three_of_a_name_come_back_newest_first(cluster, db):
    for n in range(5):
        db.execute(f"CREATE TABLE t WITH (buckets = 2, colocate_with = 'g') AS SELECT {n} AS n")
        db.execute("DROP TABLE t")
    db.execute("CREATE TABLE t (n TEXT) WITH (buckets = 3, colocate_with = 'g')")
    with pytest.raises(psycopg.errors.DuplicateTable):
        db.execute("UNDROP TABLE t")
    db.execute("BEGIN; UNDROP TABLE t AS newest")
    assert db.execute("SELECT n FROM newest").fetchall() == [(4,)]
    db.execute("ROLLBACK")
    for n in (4, 3, 2):
        db.execute(f"UNDROP TABLE t AS t{n}")
        db.execute(f"INSERT INTO t{n} VALUES (10)")
        assert db.execute(f"SELECT sum(n) FROM t{n}").fetchall() == [(10 + n,)]
    with pytest.raises(psycopg.errors.UndefinedTable):
        db.execute("UNDROP TABLE t AS t1")
    db.execute("DROP TABLE t, t2, t3 PURGE; DROP TABLE t4")
    assert dropped(cluster) == [("t4", 2)]
    db.execute("PURGE TABLE t4")
    wait_until(lambda: replicas(cluster) == 0, "the rows to go")


@pytest.mark.parametrize("rows", [0, 1, 200_000])
def test_a_table_that_one_transaction_truncates_and_drops_comes_back(cluster, db, rows):
    refill = f"TRUNCATE t; INSERT INTO t SELECT * FROM generate_series(1, {rows})"
    db.execute(f"BEGIN; CREATE TABLE t (n BIGINT) WITH (buckets = 2); {refill}; DROP TABLE t; COMMIT")
    assert dropped(cluster) == []
    db.execute("CREATE TABLE t (n BIGINT) WITH (buckets = 2); INSERT INTO t VALUES (-1)")
    db.execute(f"BEGIN; {refill}; {refill}; DROP TABLE t; COMMIT")
    assert dropped(cluster) == [("t", rows)]
    db.execute("UNDROP TABLE t")
    assert db.execute("SELECT count(*), max(n) FROM t").fetchall() == [(rows, rows or None)]
    db.execute("BEGIN; TRUNCATE t; DROP TABLE t PURGE; COMMIT")
    assert dropped(cluster) == []


def test_a_dropped_table_outlives_every_worker_that_had_it(start_cluster):
    cluster = start_cluster(workers=3)
    expected, first = fill(cluster), cluster.workers
    cluster.sql("DROP TABLE numbers")
    cluster.up("--workers", 6)
    for worker in first:
        cluster.sql(f"DRAIN WORKER '{worker.name}'")
    removed = "SELECT count(*) FROM system.workers WHERE state = 'removed'"
    wait_until(lambda: cluster.sql(removed) == [(3,)], "the first workers to be removed")
    for worker in first:
        worker.kill()
    cluster.coordinators[0].restart()
    cluster.sql("UNDROP TABLE numbers")
    assert total(cluster) == expected


def test_its_rows_go_when_its_time_is_up(start_cluster):
    cluster = start_cluster(workers=3, flags=["--coordinator-set", "keep-dropped=5s"])
    fill(cluster)
    cluster.sql("DROP TABLE numbers")
    assert dropped(cluster) == [("numbers", 1000)]
    wait_until(lambda: replicas(cluster) == 0, "the rows to go")
    with pytest.raises(psycopg.errors.UndefinedTable):
        cluster.sql("UNDROP TABLE numbers")
