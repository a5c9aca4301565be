"""The release knows nothing of summaries on disk, so going back to it must leave none that a purge would have erased."""

import contextlib
from unittest import mock

import cluster as clusters
import releases
import upgrade
from cluster import BERTH, Cluster, comes_true, wait_until
from keepers import answer

LABEL = "Zq8 a label K3vW9pL"


def test_summaries_reach_the_disk_only_once_the_upgrade_is_finished(tmp_path):
    with contextlib.ExitStack() as stack:
        with mock.patch.object(clusters, "BERTH", releases.V0_1):
            cluster = stack.enter_context(Cluster(tmp_path / "cluster", workers=1))
        cluster.sql(
            f"CREATE TABLE t WITH (buckets = 2) AS SELECT n, '{LABEL}' AS label, md5(n::text) AS padding "
            "FROM generate_series(1, 300000) g(n)"
        )
        cluster.sql("VACUUM t")
        [worker] = cluster.workers
        for node in worker, *cluster.coordinators:
            upgrade.replace(cluster, node, BERTH)

        def is_stored_after(aggregate):
            assert cluster.sql(f"SELECT label, {aggregate}, random() < 2 FROM t GROUP BY 1") == [(LABEL, 300_000, True)]
            with contextlib.suppress(FileNotFoundError):
                return any(LABEL.encode() in pack.read_bytes() for pack in worker.data_dir.glob("summaries/*"))

        assert not comes_true(lambda: is_stored_after("count(*)"), 6)
        assert worker.metric("berth_partial_hits_total") > 0
        # A purge leaves none in memory either, not even of the bucket whose files stay.
        cluster.sql("DELETE FROM t WHERE n = 1; INSERT INTO t SELECT 1, label, '' FROM t LIMIT 1")
        cluster.sql("VACUUM t")
        hits = worker.metric("berth_partial_hits_total")
        assert not is_stored_after("count(*)") and worker.metric("berth_partial_hits_total") == hits
        wait_until(lambda: answer(cluster, "FINISH UPGRADE") is None, "the upgrade")
        wait_until(lambda: is_stored_after("max(n)"), "a summary on disk")
