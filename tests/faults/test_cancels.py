"""A cancel stops one statement, wherever that runs and whatever it waits for."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import machines
from cluster import ask, settings, wait_until
from keepers import answer, commit, cut_power, first_rows, start
from test_single_faults import ENDLESS, TEXTS

RUNNING = "SELECT id FROM system.queries WHERE state = 'running' AND sql LIKE 'SELECT max%'"
NO_TIMEOUT = {"options": "-c statement_timeout=200s"}


@pytest.fixture
def cluster(start_cluster, uncached):
    cluster = start_cluster(workers=3, coordinators=2, flags=settings(worker="threads=1"))
    cluster.sql(TEXTS)
    return cluster


def running_query(db):
    [(query,)] = wait_until(lambda: isinstance(rows := ask(db, RUNNING), list) and rows, "the query")
    return query


@pytest.mark.root
def test_a_cancel_across_a_short_cut_spares_the_next_statement(cluster):
    """The copy that was sent directly arrives when the link mends."""
    with cluster.connect(0, **NO_TIMEOUT) as db, cluster.connect(0) as near, ThreadPoolExecutor() as pool:
        first = pool.submit(ask, db, ENDLESS)
        running_query(near)
        cancel = f"SELECT pg_cancel_backend({db.info.backend_pid})"
        with machines.cut(cluster.coordinators[:1], cluster.coordinators[1:]):
            assert cluster.sql(cancel, coordinator=1) == [(True,)]
            assert first.result(60) == "57014"
            second = pool.submit(ask, db, ENDLESS)
        time.sleep(6)
        was_spared = not second.done()
        db.cancel()
    assert was_spared


@pytest.mark.root
@pytest.mark.parametrize("way", ["CANCEL QUERY '{query}'", "SELECT pg_cancel_backend({pid})"])
def test_a_cancel_reaches_a_coordinator_that_only_the_workers_reach(cluster, way):
    lonely, other = cluster.coordinators
    with cluster.connect(0, **NO_TIMEOUT) as db, cluster.connect(1) as admin, ThreadPoolExecutor() as pool:
        pid, outcome = db.info.backend_pid, pool.submit(ask, db, ENDLESS)
        try:
            query = running_query(admin)
            wait_until(lambda: any(worker.instances() for worker in cluster.workers), "its instances")
            with machines.cut([lonely], [other, *cluster.catalogs]):
                # Until etcd no longer lists it, and its last call is forgotten.
                time.sleep(16)
                cancel = way.format(query=query, pid=pid)
                wait_until(lambda: ask(admin, cancel) in (None, [(True,)]) or outcome.done(), "the cancel", 20)
                assert outcome.result(30) == "57014"
        finally:
            db.cancel()


def cancelled(db, sql):
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(ask, db, sql)
        wait_until(lambda: db.cancel() or outcome.done(), "its end")
    return outcome.result()


@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
def test_statements_that_wait_for_the_keepers_obey_a_timeout_and_a_cancel(start_cluster, coordinators):
    cluster = start_cluster(workers=4, coordinators=coordinators)
    statements = ["CREATE SNAPSHOT later", "DROP SNAPSHOT earlier", "DRAIN WORKER w3", "FINISH UPGRADE"]
    with cluster.connect() as db, cluster.connect(options="-c statement_timeout=300") as hasty:
        db.execute("CREATE SNAPSHOT earlier")
        cut_power(cluster.workers[:3])
        assert answer(cluster, "CREATE SCHEMA s") in ["58000", "40003"]
        for sql, run in itertools.product(statements, [partial(ask, hasty), partial(cancelled, db)]):
            # All that wait are refused together every few seconds, which may be just as this one comes.
            outcomes = (run(sql) for _ in range(8))
            assert next((it for it in outcomes if it != "58000"), "58000") == "57014", sql
    start(cluster.workers[:3])
    commit(cluster, "later")
    assert first_rows(cluster, "SELECT name FROM system.snapshots WHERE name IN ('earlier', 'later')") == [("earlier",)]
    wait_until(lambda: cluster.sql("SELECT state FROM system.workers WHERE name = 'w3'") == [("up",)], "w3 to serve")


def test_a_drain_that_times_out_leaves_the_history_its_replicas(start_cluster):
    cluster, notices = start_cluster(workers=3), []
    with cluster.connect() as db:
        db.execute("SELECT count(*) FROM system.query_history")
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for step in itertools.count(1):
            ask(db, f"SET statement_timeout = {step + int(1.1**step)}")
            if (outcome := ask(db, "DRAIN WORKER w2")) != "57014":
                break
            notices.clear()
    assert outcome is None and any("replicas = 2" in notice for notice in notices)
