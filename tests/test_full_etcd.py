"""Live data fills etcd: workers restart all the same, and what can go makes room."""

import contextlib
import itertools
import random

import psycopg

from aftermath import check_recovered
from cluster import comes_true, wait_until
from keepers import answer, enlarge_catalog, first_rows
from test_etcd import restart_with


def test_a_worker_restarts_beside_a_full_etcd(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS x")
    for number in range(3):
        enlarge_catalog(cluster, f"wide{number}")
    restart_with(cluster, "quota", "1MiB")
    wait_until(lambda: answer(cluster, "COMMENT ON TABLE t IS 'full'") == "53100", "etcd to be full")
    assert first_rows(cluster, "TABLE t") == [(1,)]
    cluster.workers[0].restart(wait=False)
    assert comes_true(lambda: answer(cluster, "TABLE t") == [(1,)], 15)


def test_an_etcd_that_the_log_has_filled_makes_room(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    restart_with(cluster, "quota", "8MiB")
    # More than the quota in all, in far fewer changes than lie between two checkpoints.
    for number in range(90):
        view = f"CREATE OR REPLACE VIEW v AS SELECT '{random.Random(number).randbytes(25_000).hex()}' AS x"
        wait_until(lambda: answer(cluster, view, number % 2) is None, f"room for change {number}", 120)


def test_dropping_tables_makes_room_in_a_full_etcd(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    for number in range(3):
        enlarge_catalog(cluster, f"wide{number}")
    restart_with(cluster, "quota", "4MiB")
    wait_until(lambda: answer(cluster, "COMMENT ON TABLE wide0 IS 'full'") == "53100", "etcd to be full")
    cluster.sql("DROP TABLE wide0, wide1, wide2 PURGE")
    wait_until(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS later") is None, "room", 180)


def test_a_checkpoint_that_does_not_fit_is_not_written(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    restart_with(cluster, "quota", "16MiB")
    columns = (f"c{n} TEXT DEFAULT '{random.Random(n).randbytes(3500).hex()}'" for n in range(16))
    cluster.sql(f"CREATE TABLE t (v INT, {', '.join(columns)}) WITH (buckets = 1); INSERT INTO t (v) VALUES (0)")
    tables = []
    with contextlib.suppress(psycopg.errors.DiskFull):
        while True:
            enlarge_catalog(cluster, name := f"wide{len(tables)}")
            tables.append(name)
    warnings = lambda: sum(node.log.read_text().count("no room for a checkpoint") for node in cluster.coordinators)
    # An update may take the reserve, and a comment puts the whole definition into its entry.
    changes = (f"UPDATE t SET v = {n}; COMMENT ON TABLE t IS '{n}'" for n in itertools.count())
    is_refused = lambda: answer(cluster, next(changes)) == "53100"
    wait_until(is_refused, "updates to stop short of the quota")
    wait_until(lambda: answer(cluster, "VACUUM t") is None, "a VACUUM, which asks for a checkpoint")
    before = warnings()
    wait_until(lambda: is_refused() and warnings() > before, "a checkpoint to be put off")
    wait_until(lambda: answer(cluster, f"DROP TABLE IF EXISTS {', '.join(tables)} PURGE") is None, "the drop")
    check_recovered(cluster)
