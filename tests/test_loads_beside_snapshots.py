"""After a restore, a repeat stores just the loads that the snapshot lacks, however close to it they were committed."""

from concurrent.futures import ThreadPoolExecutor

from cluster import ask
from test_keys import copy
from test_snapshots import db

__all__ = ["db"]
LOADERS, LOADS = 8, 80


def test_a_snapshot_lacks_the_load_of_the_commit_that_took_it(db):
    db.execute("CREATE TABLE t (day DATE) WITH (partition_by = 'day')")
    load = lambda: copy(db, "t", "LABEL 'with a retention'", [("2999-01-01",)])
    with db.transaction():
        db.execute("ALTER TABLE t SET (retention = '5 years')")
        load()
    [(name,)] = ask(db, "SELECT name FROM system.snapshots")
    db.execute(f"RESTORE TABLE t FROM SNAPSHOT {name}")
    load()
    assert ask(db, "SELECT count(*) FROM t") == [(1,)]


def test_loads_that_race_with_a_snapshot_are_stored_once(cluster, db):
    def load(table, first):
        with cluster.connect() as own:
            for n in range(first, LOADS, LOADERS):
                if n == LOADS // 2:
                    own.execute(f"CREATE SNAPSHOT IF NOT EXISTS {table}")
                copy(own, f"{db.schema}.{table}", f"LABEL '{table} {n}'", [(n,)])

    with ThreadPoolExecutor(LOADERS) as pool:
        for table in (f"t{turn}" for turn in range(12)):
            db.execute(f"CREATE TABLE {table} (n INT) WITH (buckets = 64)")
            list(pool.map(load, [table] * LOADERS, range(LOADERS)))
            db.execute(f"RESTORE TABLE {table} FROM SNAPSHOT {table}")
            list(pool.map(load, [table] * LOADERS, range(LOADERS)))
            assert ask(db, f"SELECT n FROM {table} ORDER BY n") == [(n,) for n in range(LOADS)]
