"""The parts that 0.2.0 has loaded have no labels, by which to tell whether a restore has undone them."""

import contextlib
from unittest import mock

import pytest

import cluster as clusters
import releases
import upgrade
from cluster import BERTH, Cluster, wait_until
from keepers import answer
from test_loads_and_restores import check_refusal_and_mend, check_repeats
from test_repeated_loads import Loads


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_parts_from_before_the_upgrade_do_not_pass_for_loaded(tmp_path, source):
    with contextlib.ExitStack() as stack:
        with mock.patch.object(clusters, "BERTH", releases.V0_2):
            cluster = stack.enter_context(Cluster(tmp_path / "cluster", workers=1))
        with cluster.connect() as db:
            t = Loads(db, tmp_path, "resume")
            t.load(1), t.save(source, "a"), t.load(2), db.execute(f"BACKUP TO '{tmp_path}/whole'")
        for node in *cluster.workers, *cluster.coordinators:
            upgrade.replace(cluster, node, BERTH)
        wait_until(lambda: answer(cluster, "FINISH UPGRADE") is None, "the upgrade")
        t.db = stack.enter_context(cluster.connect())
        t.save(source, "b"), t.restore(source, "b")
        check_repeats(t, 2)
        t.restore(source, "a")
        check_refusal_and_mend(t)
        t.db.execute(f"DROP TABLE t, done; RESTORE FROM '{tmp_path}/whole'")
        check_repeats(t, 3)
