"""A worker that hears from no coordinator of its settings, and a query whose coordinator does not reach its workers."""

import concurrent.futures
import itertools
import operator
import time
import tomllib
from pathlib import Path

import pytest

import machines
from cluster import ask, settings, wait_until
from keepers import first_rows, keepers_of

NUMBERS = itertools.count()
# How long a query waits for a bucket that has no replica within reach.
WAIT_FOR_WORKERS_S = 4
COUNT = "SELECT count(*) FROM t WHERE x <= 200"


def table_beside_most_keepers(cluster, columns):
    """A table of one bucket, with its replicas' workers. The other workers are a majority of the keepers."""
    keepers = keepers_of(cluster)
    for number in itertools.islice(NUMBERS, 100):
        cluster.sql(f"CREATE TABLE t{number} ({columns}) WITH (buckets = 1)")
        names = cluster.sql(f"SELECT worker FROM system.replicas WHERE table_name = 't{number}'")
        workers = [cluster.node(name) for (name,) in names]
        if 2 * sum(worker in keepers for worker in workers) < len(keepers):
            return f"t{number}", workers


@pytest.mark.root
def test_a_worker_whose_coordinators_were_replaced_gets_the_commit_that_it_missed(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2, flags=settings(worker="threads=1"))
    old, new = cluster.coordinators
    port = tomllib.loads(Path(old.argv[-1]).read_text())["node-port"]
    for worker in cluster.workers:
        worker.argv += ["--coordinators", f"{old.host}:{port}"]
        worker.restart()
    first, second, laggard = cluster.workers
    with cluster.connect(1) as db:
        db.execute("CREATE TABLE t WITH (buckets = 6) AS SELECT x FROM generate_series(1, 100) AS s(x)")
        old.kill()
        with machines.cut([laggard], [new]):
            # So long that no connection outlives the cut, and delivers the commit late.
            time.sleep(5)
            db.execute("INSERT INTO t SELECT generate_series(101, 200)")
            time.sleep(5)
        time.sleep(25)
        wait_until(lambda: laggard.is_healthy() and not laggard.metric("berth_replicas_lagging"), "it to be well")
        wait_until(lambda: ask(db, "SELECT DISTINCT state FROM system.replicas") == [("ok",)], "all to look well")
        first.kill()
        assert ask(db, "INSERT INTO t SELECT generate_series(201, 300)") is None
        second.kill()
        assert ask(db, COUNT) in ([(200,)], "58000")
        # Empty, they only make up the keepers. The rows can come from the laggard alone.
        for worker in first, second:
            worker.wipe()
            worker.start(wait=False)
        assert first_rows(cluster, COUNT, 1) == [(200,)]


@pytest.mark.root
def test_a_query_that_is_held_up_over_a_drop_and_a_seal_reads_the_columns_default(start_cluster):
    cluster = start_cluster(workers=6, coordinators=2)
    # A query that is held up for too long gives up, which is allowed. It shows nothing, so it is tried again.
    answers = (held_up_answer(cluster) for _ in range(5))
    assert next((it for it in answers if it != "58000"), "58000") in ([(200, 1400)], "58000")


def held_up_answer(cluster):
    table, workers = table_beside_most_keepers(cluster, "k BIGINT PRIMARY KEY")
    cluster.sql(f"INSERT INTO {table} SELECT generate_series(0, 100)")
    cluster.sql(f"ALTER TABLE {table} ADD fee INTEGER DEFAULT 7")
    cluster.sql(f"INSERT INTO {table} SELECT generate_series(101, 200)")
    cluster.sql(f"DELETE FROM {table} WHERE k = 0")
    running = "SELECT 1 FROM system.queries WHERE state = 'running' AND sql LIKE 'SELECT count(*), sum(fee)%'"
    with cluster.connect(1) as reader, concurrent.futures.ThreadPoolExecutor() as pool:
        began = time.monotonic()
        with machines.cut(cluster.coordinators[1:], workers):
            answer = pool.submit(ask, reader, f"SELECT count(*), sum(fee) FROM {table}")
            wait_until(lambda: cluster.sql(running, coordinator=1), "the query to have its version")
            cluster.sql(f"ALTER TABLE {table} DROP fee")
            seals = lambda: [worker.metric("berth_seals_total") for worker in workers]
            earlier = seals()
            cluster.sql(f"VACUUM {table}")
            wait_until(lambda: all(map(operator.gt, seals(), earlier)), "the new files")
        assert answer.result() != "58000" or time.monotonic() - began > WAIT_FOR_WORKERS_S, "it gave up early"
        return answer.result()
