"""0.2.1 percent-encodes a backup's prefix. While it may come back, this build writes where it will look."""

from urllib.parse import quote

import upgrade
from cluster import BERTH, ask
from test_upgrade import earlier  # noqa: F401


def test_backups_go_to_the_prefix_that_was_named_once_the_upgrade_is_finished(s3, earlier):  # noqa: F811
    (cluster, upgrade_half), address = earlier, s3.url("tromsø")
    for node in cluster.nodes:
        node.environment = s3.environment

    def back_up(coordinator):
        cluster.sql("UPDATE t SET v = v + 1", coordinator=coordinator)
        return cluster.sql(f"BACKUP TO '{address}'", coordinator=coordinator)[0][0]

    names = [back_up(0)]
    upgrade_half()
    names.append(back_up(1))
    cluster.sql(f"RESTORE TABLE t AS by_the_release FROM '{address}'", coordinator=0)
    assert cluster.sql("SELECT v FROM by_the_release") == [(3,)]
    assert [path.name for path in s3.path("").iterdir()] == [quote("tromsø")]

    for node in cluster.workers[1], cluster.coordinators[0], cluster.workers[2]:
        upgrade.replace(cluster, node, BERTH)
    cluster.sql("FINISH UPGRADE")
    names.append(back_up(0))
    assert [path.name for path in s3.path("tromsø/backups").iterdir()] == names[2:]
    with cluster.connect() as db:
        for value, name in enumerate(names, start=2):
            db.execute(f"RESTORE TABLE t AS t{value} FROM '{address}' BACKUP '{name}'")
            assert ask(db, f"SELECT v FROM t{value}") == [(value,)]
