"""The keepers' log opens with the `node.key` that the coordinators have now."""

import pytest

from cluster import berth, wait_until
from keepers import SCHEMA, commit, cut_power, first_rows, start

OPENS = "the keepers' log opens with this coordinator's node.key"


@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
@pytest.mark.parametrize("while_they", ["run", "are stopped"])
def test_a_lost_catalog_comes_back_after_a_change_of_key(start_cluster, coordinators, while_they):
    cluster = start_cluster(workers=3, coordinators=coordinators)
    control, log = cluster.catalogs + cluster.coordinators, cluster.coordinators[0].log
    commit(cluster, "s")
    wait_until(lambda: OPENS in log.read_text(), "the first key")
    stopped = cluster.coordinators if while_they == "are stopped" else []
    cut_power(stopped)
    (cluster.dir / "credentials/node.key").unlink()
    berth("credentials", "--dir", cluster.dir / "credentials")
    start(stopped)
    wait_until(lambda: log.read_text().count(OPENS) == 2, "the new key")
    cut_power(control)
    for node in control:
        node.wipe()
    for member in cluster.catalogs:
        berth(*member.argv[1:], "--vouch", "new")
    start(control)
    assert first_rows(cluster, SCHEMA) == [(1,)]
