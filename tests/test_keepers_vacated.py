"""A keeper hangs, and is replaced at the address of another that has stopped."""

import dataclasses

import pytest

from cluster import comes_true, free_port, wait_until
from keepers import SCHEMA, answer, commit, cut_power, first_rows, snapshot, start


@pytest.mark.parametrize("disk", ["copied", "empty"])
def test_the_two_that_were_away_bear_out_no_old_store(start_cluster, tmp_path, disk):
    cluster = start_cluster(workers=3, coordinators=2)
    (stopped, hung, knowing), control = cluster.workers, cluster.catalogs + cluster.coordinators
    folder, log = tmp_path / "new", tmp_path / "new.log"
    folder.mkdir()
    new = dataclasses.replace(hung, data_dir=folder, log=log, http=stopped.http, ended_pid=hung.pid)
    new.argv = [*hung.argv, "--data-dir", str(folder), "--log-file", str(log), "--listen", stopped.host]
    commit(cluster, "earlier")
    restore = snapshot(control, tmp_path)
    argv = stopped.argv
    stopped.kill()
    hung.pause()
    if disk == "copied":
        new.restore_disk(hung.data_dir)
    try:
        new.start(wait=False)
        confirms = lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s") is None
        if disk == "empty":
            assert not comes_true(confirms, 20), "one old disk, the third keeper's, could hide that commit"
            stopped.argv = [*argv, "--node-port", str(free_port()), "--http-port", str(free_port())]
            stopped.start(wait=False)
        wait_until(confirms, "a commit")
    finally:
        cut_power([*control, new, knowing, stopped])
        stopped.argv = argv
        hung.resume()
    restore()
    start([stopped, *control])
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 15), "a stale read"
    # Only the replacement's disk can show that the third keeper's is not an old one.
    hung.kill()
    hung.restore_disk(folder)
    start([hung, knowing])
    assert first_rows(cluster, SCHEMA) == [(1,)]
    commit(cluster, "later")
