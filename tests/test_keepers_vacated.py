"""A keeper hangs, and is replaced at the address of another that has stopped."""

import dataclasses

from cluster import comes_true
from keepers import SCHEMA, answer, commit, cut_power, first_rows, snapshot, start


def test_the_two_that_were_away_bear_out_no_old_store(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    (stopped, hung, knowing), control = cluster.workers, cluster.catalogs + cluster.coordinators
    folder, log = tmp_path / "new", tmp_path / "new.log"
    folder.mkdir()
    new = dataclasses.replace(hung, data_dir=folder, log=log, http=stopped.http, ended_pid=hung.pid)
    new.argv = [*hung.argv, "--data-dir", str(folder), "--log-file", str(log), "--listen", stopped.host]
    commit(cluster, "earlier")
    restore = snapshot(control, tmp_path)
    stopped.kill()
    hung.pause()
    try:
        new.start(wait=False)
        commit(cluster, "s")
    finally:
        cut_power([*control, new, knowing])
        hung.resume()
    restore()
    start([stopped, *control])
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 15), "a stale read"
    start([knowing])
    assert first_rows(cluster, SCHEMA) == [(1,)]
