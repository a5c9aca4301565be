"""A worker or an embedded catalog's coordinator hangs, is replaced at another address, and wakes."""

import concurrent.futures
import contextlib
import dataclasses
import tomllib
from ipaddress import ip_address
from pathlib import Path

import pytest

import releases
from cluster import BERTH, ask, comes_true, free_port, wait_until
from faults.machines import cut, dropping
from keepers import (
    SCHEMA,
    accept_loss,
    answer,
    commit,
    cut_power,
    first_rows,
    keepers_of,
    paused,
    snapshot,
    start,
    way_on,
)


@pytest.fixture
def start_cluster(start_cluster):
    """Waits until all three workers are keepers. One that was slow to answer as it joined is healthy before that."""

    def seated(**options):
        cluster = start_cluster(**options)
        wait_until(lambda: len(keepers_of(cluster)) == 3, "three keepers")
        return cluster

    return seated


@pytest.fixture
def twin(tmp_path):
    """Gives a node like another, on other ports and an empty disk. It is not started."""
    with contextlib.ExitStack() as stack:

        def of(node, host=None):
            host = host or node.host
            folder, port, http_port = tmp_path / f"twin-{node.name}", free_port(), free_port()
            folder.mkdir()
            log = folder.with_suffix(".log")
            flags = ["--data-dir", folder, "--log-file", log, "--node-port", free_port(), "--http-port", http_port]
            made = dataclasses.replace(
                node, host=host, data_dir=folder, log=log, http=f"http://{host}:{http_port}", ended_pid=node.pid
            )
            if node.url:
                own_port = tomllib.loads(Path(node.argv[-1]).read_text())["port"]
                made.url = node.url.replace(f"{node.host}:{own_port}/", f"{host}:{port}/")
                flags += ["--port", port]
            made.argv = [*node.argv, "--listen", host, *map(str, flags)]
            stack.callback(made.kill)
            stack.callback(node.kill)
            return made

        yield of


@pytest.mark.root
@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
@pytest.mark.parametrize("missed", ["a commit", "the replacement too"])
def test_a_replaced_keeper_and_a_laggard_are_no_majority(start_cluster, twin, tmp_path, coordinators, missed):
    cluster = start_cluster(workers=3, coordinators=coordinators)
    (old, knowing, lagging), control = cluster.workers, cluster.catalogs + cluster.coordinators
    commit(cluster, "earlier")
    old.pause()
    new = twin(old)
    if missed == "a commit":
        new.start()
    restore = snapshot(control, tmp_path)
    with lagging.cut_off():
        if missed != "a commit":
            new.start(wait=False)
        is_confirmed = comes_true(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s") is None, 20)
        assert is_confirmed or missed != "a commit"
        cut_power([*control, new, knowing])
        restore()
    old.resume()
    start(control)
    assert not (comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 10) and is_confirmed), "a stale read"
    old.kill()
    start([new, knowing])
    assert first_rows(cluster, SCHEMA) == [(1,)] or not is_confirmed
    commit(cluster, "later")


@pytest.mark.root
@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
def test_a_replaced_keeper_does_not_answer_for_its_successor_beside_one_old_disk(
    start_cluster, twin, tmp_path, coordinators
):
    cluster = start_cluster(workers=3, coordinators=coordinators)
    (old, forgetful, lagging), control = cluster.workers, cluster.catalogs + cluster.coordinators
    commit(cluster, "earlier")
    old.pause()
    (new := twin(old)).start()
    restore = snapshot([*control, forgetful], tmp_path)
    with lagging.cut_off():
        commit(cluster, "s")
        cut_power([*control, new, forgetful, lagging])
    restore()
    old.resume()
    start([*control, forgetful, lagging])
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 20), "a stale read"
    new.start(wait=False)
    assert first_rows(cluster, SCHEMA) == [(1,)]
    commit(cluster, "later")


@pytest.mark.root
@pytest.mark.parametrize("missed", ["a commit", "the takeover too"])
@pytest.mark.parametrize("disk, fault", [("kept", "pause"), ("emptied", "pause"), ("emptied", "kill")])
def test_two_copies_of_an_embedded_catalog_confirm_one_history(start_cluster, twin, missed, disk, fault):
    cluster = start_cluster(workers=3)
    (first,), (away, restarted, lagging) = cluster.coordinators, cluster.workers
    commit(cluster, "earlier")
    cluster.nodes.append(second := twin(first, str(ip_address(first.host) + 1)))
    first.pause()
    second.restore_disk(first.data_dir)

    def confirms(schema, at):
        return comes_true(lambda: answer(cluster, f"CREATE SCHEMA IF NOT EXISTS {schema}", at) is None, 12)

    if missed == "a commit":
        second.start(wait=False)
        first_rows(cluster, SCHEMA, 1)
    with cut([lagging], [second]):
        if missed != "a commit":
            second.start(wait=False)
        confirmed = {"of_second"} if confirms("of_second", 1) else set()
        assert bool(confirmed) == (missed == "a commit"), "a copy takes over from all keepers, and then needs most"
        for node in second, away:
            node.pause() if fault == "pause" else node.kill()
        restarted.kill()
        if disk == "emptied":
            restarted.wipe()
        restarted.start(wait=False)
        first.resume()
        confirmed |= {"of_first"} if confirms("of_first", 0) else set()
        assert len(confirmed) < 2, "there are two histories"
    for node in second, away:
        node.resume() if fault == "pause" else node.start(wait=False)
    assert confirmed <= {name for (name,) in first_rows(cluster, "SELECT nspname FROM pg_namespace", 1)}
    assert answer(cluster, SCHEMA) == "58000"
    assert answer(cluster, "CREATE SCHEMA late") == "58000"


@pytest.fixture
def deposed(start_cluster, twin):
    """A cluster whose first coordinator hangs while a copy of it makes the schema, and a connection to the first."""
    cluster = start_cluster(workers=3)
    (first,) = cluster.coordinators
    cluster.nodes.append(second := twin(first))
    with first.connect() as db:
        assert ask(db, SCHEMA) == [(0,)]
        first.pause()
        second.restore_disk(first.data_dir)
        second.start(wait=False)
        wait_until(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s", 1) is None, "the copy to commit")
        yield cluster, db


@pytest.mark.root
def test_a_deposed_copy_that_wakes_hears_the_keepers_before_it_answers(deposed):
    cluster, db = deposed
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with dropping([f"ip saddr {worker.host}" for worker in cluster.workers]):
            answered = pool.submit(ask, db, SCHEMA)
            cluster.coordinators[0].resume()
            concurrent.futures.wait([answered], 0.1)
        assert answered.result() == "58000"


@pytest.mark.parametrize("fault", ["are down", "hang"])
def test_a_deposed_copy_that_reaches_no_keeper_gives_no_stale_answer(deposed, fault):
    cluster, db = deposed
    cut_power(cluster.workers if fault == "are down" else [])
    with paused(cluster.workers if fault == "hang" else []):
        cluster.coordinators[0].resume()
        assert [ask(db, SCHEMA) for _ in range(2)] == ["58000"] * 2


def test_an_embedded_catalog_answers_with_one_keeper_and_lists_its_workers_with_none(start_cluster):
    cluster = start_cluster(workers=3)
    commit(cluster, "s")
    with paused(cluster.workers[1:]):
        assert not comes_true(lambda: answer(cluster, SCHEMA) != [(1,)], 8)
    cut_power(cluster.workers)
    wait_until(lambda: answer(cluster, SCHEMA) == "58000", "the keepers' last word to expire")
    assert answer(cluster, "SELECT count(*) FROM system.workers") == [(3,)]


def start_copy_and_replacement(cluster, twin, copies_disk=False):
    """Of the coordinator and the first worker, which have stopped or hang."""
    (first,) = cluster.coordinators
    cluster.nodes.append(second := twin(first))
    second.restore_disk(first.data_dir)
    new = twin(cluster.workers[0])
    if copies_disk:
        new.restore_disk(cluster.workers[0].data_dir)
    new.argv += ["--coordinators", f"{second.host}:{second.argv[second.argv.index('--node-port') + 1]}"]
    start([second, new])
    return second, new


@pytest.mark.root
def test_a_deposed_copy_that_reaches_only_a_replaced_keeper_gives_no_stale_answer(start_cluster, twin):
    cluster = start_cluster(workers=3)
    (first,), (old, *others) = cluster.coordinators, cluster.workers
    commit(cluster, "earlier")
    confirms = lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s", 1) is None
    with paused([first, old]):
        second, new = start_copy_and_replacement(cluster, twin)
        assert not comes_true(confirms, 20), "the first copy and the replaced keeper would answer without that"
        assert "make sure that the last coordinator has stopped" in way_on(second)[1]
        new.kill()
        old.resume()
        wait_until(confirms, "the copy to commit")
        cut_power([second, *others])
    assert [answer(cluster, SCHEMA) for _ in range(2)] == ["58000"] * 2


def test_an_operator_replaces_an_embedded_catalogs_coordinator_together_with_a_keeper(start_cluster, twin):
    cluster = start_cluster(workers=3)
    commit(cluster, "s")
    cut_power([*cluster.coordinators, cluster.workers[0]])
    second, _ = start_copy_and_replacement(cluster, twin)
    version, _ = wait_until(lambda: "gives up nothing" in (found := way_on(second))[1] and found, "the question")
    assert "nothing was given up" in accept_loss(second, version).stdout
    assert first_rows(cluster, SCHEMA, 1) == [(1,)]
    assert first_rows(cluster, "SELECT count(*) FROM system.losses", 1) == [(0,)]
    assert answer(cluster, "CREATE SCHEMA later", 1) is None


def test_a_deposed_copy_beside_a_keeper_whose_disk_was_copied_gives_no_stale_answer(start_cluster, twin):
    cluster = start_cluster(workers=3)
    (first,), (old, *others) = cluster.coordinators, cluster.workers
    commit(cluster, "earlier")
    confirms = lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s", 1) is None
    with paused([first, old]):
        second, new = start_copy_and_replacement(cluster, twin, copies_disk=True)
        assert not comes_true(confirms, 20), "the first copy and the replaced keeper would answer without that"
        assert "make sure that the last coordinator has stopped" in way_on(second)[1]
        new.kill()
        old.resume()
        wait_until(confirms, "the copy to commit")
        cut_power([second, *others])
    assert [answer(cluster, SCHEMA) for _ in range(2)] == ["58000"] * 2


def move_all(cluster, twin, copies_disks):
    """Starts every node, which has stopped or hangs, at a new address. Returns the coordinator."""
    coordinator, *workers = moved = [twin(node) for node in (*cluster.coordinators, *cluster.workers)]
    for new, old in zip(moved, (*cluster.coordinators, *cluster.workers)):
        if copies_disks:
            new.restore_disk(old.data_dir)
        else:
            new.argv[new.argv.index("--data-dir") + 1] = str(old.data_dir)
    port = coordinator.argv[coordinator.argv.index("--node-port") + 1]
    for worker in workers:
        worker.argv += ["--coordinators", f"{coordinator.host}:{port}"]
    cluster.nodes.append(coordinator)
    start(moved)
    return coordinator


@pytest.mark.parametrize("end", ["killed, and the same folders", "stopped, and copies"])
def test_all_nodes_move_by_themselves_once_the_coordinator_is_proved_to_have_ended(start_cluster, twin, end):
    cluster = start_cluster(workers=3)
    commit(cluster, "s")
    if end == "stopped, and copies":
        cluster.coordinators[0].stop()
    cut_power(cluster.nodes)
    move_all(cluster, twin, copies_disks=end == "stopped, and copies")
    assert first_rows(cluster, SCHEMA, 1) == [(1,)]
    wait_until(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS later", 1) is None, "a commit")


def test_copies_of_all_nodes_that_may_still_run_ask_an_operator(start_cluster, twin):
    cluster = start_cluster(workers=3)
    commit(cluster, "s")
    with paused(list(cluster.nodes)):
        second = move_all(cluster, twin, copies_disks=True)
        version, _ = wait_until(lambda: "gives up nothing" in (found := way_on(second))[1] and found, "the question")
        assert "nothing was given up" in accept_loss(second, version).stdout
        assert first_rows(cluster, SCHEMA, 1) == [(1,)]


@pytest.mark.without_history
@pytest.mark.parametrize("keeper", ["empty", "with its disk"])
def test_a_coordinator_of_the_last_release_is_not_taken_to_have_ended(start_cluster, twin, monkeypatch, keeper):
    monkeypatch.setattr("cluster.BERTH", releases.V0_2_1)
    cluster = start_cluster(workers=3)
    commit(cluster, "s")
    cut_power(old := [*cluster.coordinators, cluster.workers[0]])
    for node in old:
        node.argv[0] = str(BERTH)
    second, _ = start_copy_and_replacement(cluster, twin, copies_disk=keeper != "empty")
    wait_until(lambda: "make sure that the last coordinator has stopped" in way_on(second)[1], "the question")


@pytest.mark.without_history
def test_a_coordinator_of_the_last_release_gives_no_stale_answer_beside_copied_disks(start_cluster, twin, monkeypatch):
    monkeypatch.setattr("cluster.BERTH", releases.V0_2_1)
    cluster = start_cluster(workers=3)
    commit(cluster, "earlier")
    old = [*cluster.coordinators, cluster.workers[0]]
    assert first_rows(cluster, SCHEMA) == [(0,)]
    with paused(old):
        with monkeypatch.context() as twins:
            for node in old:
                twins.setattr(node, "argv", [str(BERTH), *node.argv[1:]])
            copies = start_copy_and_replacement(cluster, twin, copies_disk=True)
        confirms = lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s", 1) is None
        assert not comes_true(confirms, 20), "the first copy and the replaced keeper would answer without that"
        assert "make sure that the last coordinator has stopped" in way_on(copies[0])[1]
