"""Rolling upgrades between this build and a copy of it under another name.

To the nodes these are two builds. `scripts/faults upgrade` takes one that really differs."""

import psycopg
import pytest

import check
import run
import upgrade
from cluster import BERTH, build_of, comes_true, fill, total, wait_until
from known_bugs import expect, known_bug


@pytest.fixture(scope="module")
def renamed(tmp_path_factory):
    own, path = build_of(BERTH).encode(), tmp_path_factory.mktemp("renamed") / "berth"
    path.write_bytes(BERTH.read_bytes().replace(own, own[:-5] + b"other"))
    path.chmod(0o755)
    assert build_of(path) != build_of(BERTH)
    yield path
    path.unlink()


@pytest.mark.root
def test_an_upgrade_and_its_rollback_fail_no_statement(tmp_path, renamed):
    options = run.Options(workers=6, coordinators=2, buckets=48, clients=8, writers=3, abandon="")
    upgrade.record(tmp_path / "run", options, renamed, pause_s=1)
    record = check.Record.read(tmp_path / "run")
    print(*check.summary(record), sep="\n")
    assert not {promise: lines[:3] for promise, lines in upgrade.breaches(record).items()}


def test_a_coordinator_that_is_upgraded_before_its_workers_sends_clients_to_another(start_cluster, renamed):
    cluster = start_cluster(workers=3, coordinators=2)
    expected, new = fill(cluster), cluster.coordinators[1]
    new.stop()
    new.argv[0] = str(renamed)
    new.start(wait=False)
    try:
        wait_until(lambda: "stands_aside" in new.log.read_text(), "the coordinator to stand aside")
        assert not new.is_healthy()
        with pytest.raises(psycopg.OperationalError, match="connect to another"):
            new.connect()

        cluster.workers[0].stop()
        cluster.workers[0].wipe()
        cluster.workers[0].argv[0] = str(renamed)
        cluster.workers[0].start()
        new.wait_healthy()
        states = "SELECT state FROM system.workers ORDER BY name"
        wait_until(lambda: cluster.sql(states, coordinator=1) == [("up",), ("other build",), ("other build",)], "w0")
        assert total(cluster, 0) == total(cluster, 1) == expected
        assert cluster.workers[0].metric("berth_pulled_bytes_total") > 0
    finally:
        new.kill()
        cluster.workers[0].kill()


@known_bug("t16: during a rolling upgrade, one dead worker fails all queries of a new coordinator")
def test_a_coordinator_whose_builds_worker_has_died_sends_clients_to_another(start_cluster, renamed, uncached):
    cluster = start_cluster(workers=3, coordinators=2)
    expected, worker, new = fill(cluster), cluster.workers[0], cluster.coordinators[1]
    try:
        for node in worker, new:
            upgrade.replace(cluster, node, renamed)
        assert total(cluster, 0) == total(cluster, 1) == expected
        worker.kill()
        assert total(cluster, 0) == expected
        expect(comes_true(lambda: not new.is_healthy(), 15))
    finally:
        new.kill()
        worker.kill()
