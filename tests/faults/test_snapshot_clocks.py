"""One wrong clock makes neither a snapshot nor its deleted rows look old."""

import pytest

from cluster import settings, wait_until
from test_snapshots import as_of, take_automatic
from test_wrong_clocks import DAY_S, PLAIN, restart_with_clock


def test_snapshots_are_dated_by_the_latest_clock(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, flags=PLAIN)
    restart_with_clock(cluster.coordinators[0], -2 * DAY_S, tmp_path)
    with cluster.connect() as db:
        take_automatic(db)
        db.execute("CREATE SNAPSHOT named")
    cluster.coordinators[0].restart()
    assert cluster.sql("SELECT taken_at > now() - interval '1 hour' FROM system.snapshots") == [(True,), (True,)]


@pytest.mark.parametrize("days", [-10, 10])
def test_a_delete_under_a_wrong_clock_takes_no_table_from_an_automatic_snapshot(start_cluster, tmp_path, days):
    cluster = start_cluster(workers=1, flags=PLAIN + settings(coordinator="snapshot-every=1s keep-snapshots=720h"))

    def await_rounds():
        """Snapshots are taken and erased in the same rounds, and only once the clocks have been compared."""
        count = lambda: cluster.sql("SELECT count(*) FROM system.snapshots")[0][0]
        before = count()
        wait_until(lambda: count() > before + 1, "two rounds")

    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS n")
    restart_with_clock(cluster.coordinators[0], days * DAY_S, tmp_path)
    await_rounds()
    with cluster.connect() as db:
        name = take_automatic(db)
        db.execute("DELETE FROM t")
    cluster.coordinators[0].restart()
    await_rounds()
    with cluster.connect() as db:
        assert as_of(db, name, "TABLE t") == [(1,)]
