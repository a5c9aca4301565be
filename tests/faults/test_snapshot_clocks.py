"""One slow clock does not make a snapshot look old."""

from test_snapshots import take_automatic
from test_wrong_clocks import DAY_S, PLAIN, restart_with_clock


def test_snapshots_are_dated_by_the_latest_clock(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, flags=PLAIN)
    restart_with_clock(cluster.coordinators[0], -2 * DAY_S, tmp_path)
    with cluster.connect() as db:
        take_automatic(db)
        db.execute("CREATE SNAPSHOT named")
    cluster.coordinators[0].restart()
    assert cluster.sql("SELECT taken_at > now() - interval '1 hour' FROM system.snapshots") == [(True,), (True,)]
