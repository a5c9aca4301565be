"""The history's later columns and UNDRAIN WORKER wait until the release before cannot come back."""

import upgrade
from cluster import BERTH, ask, wait_until
from test_upgrade import earlier  # noqa: F401


def test_the_history_gets_its_later_columns_and_keeps_its_rows(earlier):  # noqa: F811
    cluster, upgrade_half = earlier

    def record(name, coordinator):
        with cluster.connect(coordinator, application_name=name) as db:
            db.execute("SELECT v FROM t")
        kept = f"SELECT 1 FROM system.query_history WHERE application_name = '{name}'"
        wait_until(lambda: cluster.sql(kept, coordinator=coordinator), f"the row of {name}")

    record("before", 0)
    upgrade_half()
    record("by the new", 1)
    record("by the old", 0)
    with cluster.connect(1) as db:
        assert ask(db, "SELECT tables FROM system.query_history") == "42703"
        # Each build lists the other's queries.
        for coordinator in 0, 1:
            listed = cluster.sql("SELECT application_name FROM system.queries", coordinator=coordinator)
            assert {("by the new",), ("by the old",)} <= set(listed)
    for node in cluster.workers[1], cluster.coordinators[0], cluster.workers[2]:
        upgrade.replace(cluster, node, BERTH)
    cluster.sql("FINISH UPGRADE")
    record("after", 0)
    record("also after", 1)
    names = "'before', 'by the new', 'by the old', 'after', 'also after'"
    read = f"SELECT tables FROM system.query_history WHERE application_name IN ({names}) ORDER BY started_at"
    assert cluster.sql(read) == [(None,)] * 3 + [("t",)] * 2


def test_no_drain_is_undone_before_the_upgrade_is_finished(earlier):  # noqa: F811
    cluster, upgrade_half = earlier
    cluster.sql("DROP TABLE t PURGE")
    upgrade_half()
    with cluster.connect(1) as db:
        wait_until(lambda: not isinstance(ask(db, "DRAIN WORKER 'w2'"), str), "the drain")
        assert ask(db, "UNDRAIN WORKER 'w2'") == "0A000"
