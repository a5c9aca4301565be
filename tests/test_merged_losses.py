"""An operator who gives up the catalog's last changes keeps the earlier rows that workers have merged with them."""

import time

import pytest

from cluster import ask, berth, wait_until
from keepers import accept_loss, answer, first_rows, found_tables, give_up_what_is_lost, spoil_kept_log, start, way_on

LATER_ROWS = "SELECT tables_with_later_rows FROM system.losses"


def lose_merged(cluster, kept, lost, links, laggard=None, drained=(), late=None):
    """Gives up the statements of `lost`, once the workers have merged them into so many links."""
    *wiped, left = cluster.catalogs
    for statement in kept:
        cluster.sql(statement)
    # Long enough for every replica to have them, below the watermark.
    time.sleep(5)
    left.wait_healthy()
    left.kill()
    if laggard:
        laggard.kill()
    for statement in lost:
        cluster.sql(statement)
    running = [worker for worker in cluster.workers if worker is not laggard]
    for worker in drained:
        cluster.sql(f"DRAIN WORKER '{worker.name}'")
    holders = [worker for worker in running if worker not in drained]
    wait_until(lambda: all(worker.metric("berth_links") == links for worker in holders), "compaction")
    removed = "SELECT count(*) FROM system.workers WHERE state = 'removed'"
    wait_until(lambda: cluster.sql(removed) == [(len(drained),)], "the moves")
    for node in wiped + cluster.coordinators + running:
        node.kill()
    for node in [*wiped, *cluster.coordinators, *drained]:
        node.wipe()
    for worker in cluster.workers:
        spoil_kept_log(worker)
    berth(*wiped[0].argv[1:], "--vouch", "present")
    start(node for node in cluster.nodes if node is not late)
    if not late:
        give_up_what_is_lost(cluster)
    else:
        accept_loss(cluster.coordinators[0], way_on(cluster.coordinators[0])[0])
        first_rows(cluster, LATER_ROWS)
        # Long enough for the other workers to collect garbage, and to be searched.
        time.sleep(6)
        assert cluster.sql("SELECT nspname FROM pg_namespace WHERE nspname = 'lost_and_found'") == []
    cluster.up()


def stays_whole(cluster, expected):
    """Each table, whose first column is `id`, has its rows through commits, seals, restarts and an emptied worker."""
    for step in ["read", "commit", "restart", "VACUUM", "wipe"]:
        if step == "restart":
            for node in cluster.workers + cluster.coordinators:
                node.kill()
        if step == "wipe":
            cluster.workers[0].kill()
            cluster.workers[0].wipe()
        cluster.up()
        for table, rows in expected.items():
            if step == "commit":
                cluster.sql(f"UPDATE {table} SET id = id + 100")
                cluster.sql(f"UPDATE {table} SET id = id - 100")
            if step == "VACUUM":
                cluster.sql(f"VACUUM {table}")
            assert first_rows(cluster, f"SELECT * FROM {table} ORDER BY id") == rows, (step, table)
            assert cluster.sql(f"SELECT count(*) FROM {table}") == [(len(rows),)]
        wait_until(lambda: not any(it.metric("berth_replicas_lagging") for it in cluster.workers), "every replica")


def test_tables_keep_the_lost_commits_that_were_merged_or_sealed_with_their_earlier_rows(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    kept = [
        f"CREATE TABLE {name} WITH (buckets = 1) AS SELECT 1 AS id" for name in ("alone", "sealed", "tailed", "wider")
    ]
    kept += [
        "CREATE TABLE keyed (id INT PRIMARY KEY, n INT NOT NULL) WITH (buckets = 4)",
        "INSERT INTO keyed SELECT id, 0 FROM generate_series(1, 50) AS s(id)",
    ]
    lost = ["UPDATE keyed SET n = 1", "DELETE FROM keyed WHERE id > 40"]
    lost += ["INSERT INTO sealed VALUES (2)", "VACUUM sealed", "INSERT INTO sealed VALUES (3)", "VACUUM sealed"]
    lost += ["INSERT INTO tailed VALUES (2)", "VACUUM tailed"]
    lost += ["ALTER TABLE wider ADD lost INT DEFAULT 7", "INSERT INTO wider VALUES (2, 8), (3, 9)"]
    lost += ["INSERT INTO tailed VALUES (3); DELETE FROM wider WHERE id = 3"]
    lose_merged(cluster, kept, lost, links=9)
    assert first_rows(cluster, "SELECT * FROM wider ORDER BY id") == [(1,), (2,)]
    cluster.sql("ALTER TABLE wider ADD new INT")
    three, keyed = [(1,), (2,), (3,)], [(id, 1) for id in range(1, 41)]
    stays_whole(
        cluster, {"alone": [(1,)], "keyed": keyed, "sealed": three, "tailed": three, "wider": [(1, None), (2, None)]}
    )
    assert answer(cluster, "INSERT INTO keyed VALUES (1, 1)") == "23505"
    assert cluster.sql(LATER_ROWS) == [("keyed, sealed, tailed, wider",)]


def test_a_table_is_as_before_its_lost_commits_if_one_replica_still_has_that(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    kept = [f"CREATE TABLE {name} WITH (buckets = 1) AS SELECT 1 AS id" for name in ("merged", "sealed")]
    lost = ["INSERT INTO merged VALUES (2)", "INSERT INTO sealed VALUES (2)", "VACUUM sealed"]
    lose_merged(cluster, kept, lost, links=2, laggard=cluster.workers[0])
    stays_whole(cluster, {"merged": [(1,)], "sealed": [(1,)]})
    assert cluster.sql(LATER_ROWS) == [(None,)]


def test_buckets_that_the_lost_changes_moved_come_back(start_cluster):
    cluster = start_cluster(workers=2, coordinators=2)
    rows = "WITH (buckets = 4, replicas = 1) AS SELECT x FROM generate_series(1, 100) AS s(x)"
    kept = [f"CREATE TABLE {name} {rows}" for name in ("alone", "merged")]
    lost = ["INSERT INTO merged SELECT x + 100 FROM merged"]
    lose_merged(cluster, kept, lost, links=8, drained=cluster.workers[:1])
    wait_until(lambda: cluster.workers[0].metric("berth_links") >= 4, "its buckets")
    for table, count in ("alone", 100), ("merged", 200):
        assert first_rows(cluster, f"SELECT count(DISTINCT x) FROM {table}") == [(count,)]
        cluster.sql(f"UPDATE {table} SET x = 1")
        assert cluster.sql(f"SELECT sum(x) FROM {table}") == [(count,)]
    assert cluster.sql(LATER_ROWS) == [("merged",)]


def test_rows_that_need_a_lost_alter_table_are_read_once_it_is_repeated(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    kept = [f"CREATE TABLE {t} (x INT NOT NULL) WITH (replicated = true); INSERT INTO {t} VALUES (1)" for t in "ab"]
    cases = [("a", "TYPE BIGINT", 2**40, "to BigInt again"), ("b", "DROP NOT NULL", None, "drop the NOT NULL")]
    lost = [f"ALTER TABLE {t} ALTER x {how}; INSERT INTO {t} VALUES ({x or 'NULL'})" for t, how, x, _ in cases]
    lose_merged(cluster, kept, lost, links=2)
    for table, how, value, advice in cases:
        wait_until(lambda: any(advice in node.log.read_text() for node in cluster.coordinators), "the advice")
        assert answer(cluster, f"SELECT x FROM {table}") == "58000"
        cluster.sql(f"ALTER TABLE {table} ALTER x {how}")
        assert first_rows(cluster, f"SELECT x FROM {table} ORDER BY x") == [(1,), (value,)]


def test_rows_that_lost_changes_copied_to_new_tables_are_found(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    kept = [
        "CREATE TABLE t (id INT PRIMARY KEY, word TEXT) WITH (buckets = 2)",
        "INSERT INTO t SELECT id, 'w' || id FROM generate_series(1, 100) AS s(id)",
        "CREATE TABLE model WITH (buckets = 1) AS SELECT id::BIGINT AS n FROM t",
        "CREATE ROLE ann",
    ]
    lost = ["ALTER TABLE t SET (buckets = 5)", "CREATE TABLE tmp WITH (buckets = 3) AS SELECT n, -n AS m FROM model"]
    lost += ["DROP TABLE model PURGE", "ALTER TABLE tmp RENAME TO model", "VACUUM model"]
    lose_merged(cluster, kept, lost, links=8)
    wait_until(lambda: answer(cluster, "CREATE TABLE new WITH (buckets = 1) AS SELECT 1 AS x") is None, "a commit")
    # Long enough for the workers to collect garbage.
    time.sleep(4)
    assert all(worker.metric("berth_links") >= 9 for worker in cluster.workers)
    t, model = found_tables(cluster, 2)
    for node in cluster.workers + cluster.coordinators:
        node.kill()
    cluster.workers[0].wipe()
    cluster.up()
    rows = [(id, f"w{id}") for id in range(1, 101)]
    assert first_rows(cluster, f"SELECT * FROM {t} ORDER BY id") == rows
    assert cluster.sql(f"SELECT * FROM {model} ORDER BY 1") == [(n, -n) for n in range(1, 101)]
    for id, word in rows[:10]:
        assert cluster.sql(f"SELECT word FROM {t} WHERE id = {id}") == [(word,)]
    assert cluster.sql(f"SELECT count(*) FROM {t} JOIN {model} ON id = column1") == [(100,)]
    assert cluster.sql(f"SELECT has_table_privilege('ann', '{t}', 'SELECT')") == [(False,)]
    cluster.sql(f"TRUNCATE t; INSERT INTO t TABLE {t}")
    assert cluster.sql("SELECT * FROM t ORDER BY id") == rows
    with cluster.connect() as db:
        for site in "workers", "auto":
            db.execute(f"SET berth.writes = {site}")
            assert ask(db, f"DELETE FROM {t}") == "42809"
        db.execute("BEGIN")
        assert "42809" in (ask(db, f"DELETE FROM {t} WHERE id < 50"), ask(db, f"SELECT count(*) FROM {t}"))
    cluster.sql(f"DROP TABLE {t}, {model}, model, t PURGE")
    wait_until(lambda: all(worker.metric("berth_links") == 1 for worker in cluster.workers), "the rows to go")


def test_a_lost_table_is_not_entered_until_every_worker_has_been_searched(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    kept = ["CREATE TABLE t WITH (buckets = 1) AS SELECT x FROM generate_series(1, 100) AS s(x)"]
    lose_merged(cluster, kept, ["ALTER TABLE t SET (buckets = 6, replicas = 1)"], links=2, late=cluster.workers[2])
    (found,) = found_tables(cluster, 1)
    assert first_rows(cluster, f"SELECT count(*), sum(x) FROM {found}") == [(100, 5050)]


@pytest.mark.parametrize("made", ["before", "within"])
def test_a_loss_leaves_out_the_history_of_queries_but_not_a_copy_of_it(start_cluster, made):
    cluster = start_cluster(workers=1, coordinators=2)
    recorded = ["SELECT 1", "TABLE system.query_history"] * 2
    copy = "CREATE TABLE copy WITH (buckets = 1) AS SELECT * FROM system.query_history LIMIT 0"
    # Two commits, whose merge shows that a heartbeat has told the worker of the versions that will be lost.
    lost = [*recorded, copy, *["INSERT INTO copy (id) VALUES ('mine')"] * 2]
    lose_merged(cluster, recorded if made == "before" else [], lost, links=1)
    (found,) = found_tables(cluster, 1)
    assert [row[0] for row in first_rows(cluster, f"TABLE {found}")] == ["mine"] * 2
    first_rows(cluster, "SELECT id FROM system.query_history WHERE shape LIKE '%maybe_partial%'")
    wait_until(lambda: cluster.workers[0].metric("berth_links") == 1, "a lost history's rows to go")
    assert cluster.sql("SELECT tables_with_later_rows, tables_found FROM system.losses") == [(None, found)]


def test_the_last_copy_of_a_moved_bucket_stays_though_nobody_asks_for_it(start_cluster):
    cluster = start_cluster(workers=2, coordinators=2)
    rows = "WITH (buckets = 4, replicas = 1) AS SELECT x FROM generate_series(1, 100) AS s(x)"
    kept = [f"CREATE TABLE idle {rows}", f"CREATE TABLE swept {rows}", "VACUUM swept", "DROP TABLE idle, swept"]
    lose_merged(cluster, kept, [], links=8, drained=cluster.workers[:1])
    # The life of an idle read replica, and then one more pass of the collector.
    time.sleep(115)
    assert cluster.workers[1].metric("berth_links") == 8
    for table in "idle", "swept":
        cluster.sql(f"UNDROP TABLE {table}")
        assert first_rows(cluster, f"SELECT sum(x) FROM {table}") == [(5050,)]
