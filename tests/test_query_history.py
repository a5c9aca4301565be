"""`system.query_history` has every ended statement once, outlives coordinators, and never gets in a query's way."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import ask, fill, settings, total, wait_until

SCAN = {"id": "a", "sql": "SELECT user_name FROM system.query_history", "output": "gather"}
TAGGED = "SELECT {} FROM system.query_history WHERE application_name = %s ORDER BY started_at"


def history(cluster, columns, application, coordinator=0):
    with cluster.connect(coordinator) as db:
        return db.execute(TAGGED.format(columns), [application]).fetchall()


def test_a_statement_is_recorded_with_its_costs_and_without_its_values(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE t AS SELECT n AS k, 'v' || n AS v FROM generate_series(1, 50000) AS s(n)")
    cluster.sql("CREATE RESOURCE GROUP night")
    with cluster.connect(application_name="board") as db:
        db.execute("SET berth.resource_group = night")
        db.execute("SELECT count(DISTINCT v) FROM t WHERE k NOT IN (-1, -2) AND v <> 'secret' /* secret */")
        db.execute("RESET berth.resource_group")
        assert ask(db, "SELECT 'secret'::int FROM t") == "22P02"
    costs = "cpu_ms > 0 AND elapsed_ms >= queued_ms AND bytes_read > rows_read AND memory_bytes > 50000"
    assert history(cluster, f"user_name, resource_group, state, sqlstate, rows, rows_read, {costs}", "board") == [
        ("admin", "night", "finished", None, 1, 50000, True),
        ("admin", "default", "failed", "22P02", 0, 0, False),
    ]
    assert history(cluster, "shape", "board")[1] == ("SELECT ?::int FROM t",)
    assert "secret" not in str(cluster.sql("SELECT * FROM system.query_history"))


def test_a_snapshot_shows_the_present_history_after_it_has_been_replaced(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS k")
    applications = "SELECT DISTINCT application_name FROM system.query_history WHERE application_name LIKE 'app%'"

    def run_as(application):
        with cluster.connect(application_name=application) as db:
            db.execute("TABLE t")
        wait_until(lambda: (application,) in cluster.sql(applications), "its record")

    run_as("app before")
    cluster.sql("CREATE SNAPSHOT s")
    cluster.sql("TRUNCATE system.query_history")
    run_as("app after")
    with cluster.connect() as db:
        db.execute("SET berth.as_of = 's'")
        assert ask(db, applications) == [("app after",)]


def test_a_write_has_the_outcome_of_its_transaction(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY)")
    with cluster.connect(application_name="feed") as db:
        db.execute("INSERT INTO t SELECT generate_series(1, 2)")
        assert ask(db, "INSERT INTO t VALUES (1)") == "23505"
        db.execute("BEGIN; INSERT INTO t SELECT 3; DELETE FROM t")
        assert len(history(cluster, "id", "feed")) == 2
        db.execute("ROLLBACK")
    assert history(cluster, "sqlstate, rows", "feed") == [(None, 2), ("23505", 0), ("57014", 0), ("57014", 0)]


def test_it_outlives_coordinators(start_cluster):
    cluster = start_cluster(workers=3, coordinators=3)
    for at, name in enumerate(["killed", "stopped"]):
        with cluster.connect(at, application_name=name) as db:
            db.execute("SELECT 1")
        if name == "killed":
            wait_until(lambda: history(cluster, "id", "killed", coordinator=2), "the timer")
            cluster.coordinators[at].kill()
        else:
            cluster.coordinators[at].stop()
        assert history(cluster, "coordinator", name, coordinator=2) == [(f"c{at}",)]


def test_without_its_workers_nothing_else_fails_and_its_rows_come_later_and_once(start_cluster):
    cluster = start_cluster(workers=9)

    def two_readers():
        cluster.sql("SET berth.replica_choice = random; SELECT id FROM system.query_history")
        readers = [worker for worker in cluster.workers if worker.metric("berth_scanned_rows_total") > 0]
        return len(readers) >= 2 and readers[:2]

    holders = wait_until(two_readers, "two of its replicas to be read")
    wait_until(lambda: len(cluster.sql("TABLE system.keepers")) == 5, "keepers")
    cluster.sql("CREATE TABLE t (k INT) WITH (buckets = 1, replicas = 7)")
    for worker in holders:
        worker.kill()
    with cluster.connect(application_name="meanwhile") as db:
        for k in range(5):
            db.execute("INSERT INTO t SELECT %s::int", [k])
            ask(cluster.connect(), "SELECT count(*) FROM system.query_history")
        wait_until(lambda: "cannot write the history" in cluster.coordinators[0].log.read_text(), "a failure", 120)
    for worker in holders:
        worker.start()
    wait_until(lambda: history(cluster, "state", "meanwhile") == [("finished",)] * 5, "the rows", 60)


def test_it_is_in_no_list_of_tables_no_dump_and_no_backup(start_cluster, tmp_path):
    cluster, target = start_cluster(workers=1), start_cluster(workers=1)
    fill(cluster)
    total(cluster)
    lists = "SELECT table_name FROM system.replicas UNION SELECT table_name FROM system.storage"
    before = cluster.sql(lists)
    assert cluster.sql("SELECT count(*) > 0 FROM system.query_history") == [(True,)]
    assert cluster.sql(lists) == before
    assert b"query_history" not in subprocess.run(["pg_dump", cluster.url], check=True, capture_output=True).stdout
    assert target.sql("SELECT count(*) FROM system.query_history") == [(0,)]
    cluster.sql(f"BACKUP TO '{tmp_path}/backup'")
    target.sql(f"RESTORE FROM '{tmp_path}/backup'")
    assert target.sql("SELECT count(*) FROM system.query_history") == [(1,)]


def test_an_admin_may_empty_it_or_change_its_retention_but_not_its_columns(start_cluster):
    cluster = start_cluster(workers=1)
    with cluster.connect() as db:
        db.execute("CREATE TABLE kept AS TABLE system.query_history")
        for change in ["ADD x INT", "DROP shape", "RENAME TO other", "SET SCHEMA public"]:
            assert ask(db, f"ALTER TABLE system.query_history {change}") == "42501", change
        assert ask(db, "CREATE VIEW v AS TABLE system.query_history") == "0A000"
        db.execute("ALTER TABLE system.query_history SET (retention = '7 days')")
        for verb in "TRUNCATE", "DROP":
            db.execute(f"{verb} TABLE system.query_history; SET application_name = '{verb}'")
            db.execute("SELECT 1")
            assert history(cluster, "shape", verb) == [("SELECT ?",)]


def test_it_follows_a_cluster_down_to_one_worker(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.sql("SET application_name = early; SELECT 1")
    wait_until(lambda: history(cluster, "id", "early"), "its row")
    for worker in cluster.workers[1:]:
        cluster.sql(f"DRAIN WORKER '{worker.name}'")
    removed = "SELECT count(*) FROM system.workers WHERE state = 'removed'"
    wait_until(lambda: cluster.sql(removed) == [(2,)], "the drains")
    assert history(cluster, "shape", "early") == [("SELECT ?",)]


def test_it_can_be_switched_off(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(coordinator="query-history=false"))
    fill(cluster)
    total(cluster)
    assert cluster.sql("SELECT count(*) FROM system.query_history") == [(0,)]


def test_all_but_admins_see_only_their_own(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql(
        "CREATE ROLE staff; CREATE USER ann PASSWORD 'p' IN ROLE staff; CREATE USER boss SUPERUSER PASSWORD 'p'"
    )
    cluster.sql("CREATE USER bo BYPASSRLS PASSWORD 'p' IN ROLE pg_read_all_data; GRANT CREATE ON SCHEMA public TO bo")
    names = "SELECT DISTINCT user_name FROM system.query_history ORDER BY 1"
    users = {name: cluster.connect(user=name, password="p") for name in ("ann", "bo", "boss")}
    users["reader"] = psycopg.connect(cluster.coordinators[0].reader_url, autocommit=True)
    assert ask(users["bo"], 'CREATE TABLE "system.query_history" (k INT)') == "42501"
    for db in users.values():
        db.execute("SELECT 1")
    assert {(name,) for name in users} <= set(ask(users["boss"], names))
    users["ann"].execute("SET ROLE staff")
    cluster.sql("ALTER ROLE boss NOSUPERUSER")
    for name, db in users.items():
        assert ask(db, names) == [(name,)]
        others = f"SELECT count(*) FROM system.query_history WHERE nullif(user_name, '{name}')::int > 0"
        assert ask(db, others) == [(0,)]
        assert ask(db, "DELETE FROM system.query_history") in ("42501", "25006")
        plan = json.dumps(
            {"fragments": [SCAN, {"id": "b", "sql": "SELECT DISTINCT * FROM fragment.a", "output": "result"}]}
        )
        assert ask(db, f"SUBMIT '{plan}'") == [(name,)]
    cluster.sql("DROP ROLE ann; CREATE USER ann PASSWORD 'p'")
    assert ask(cluster.connect(user="ann", password="p"), names) == []


# It runs until it is cancelled, which makes it slow on any machine.
SLOW = """SELECT a.k * 31337, count(*) FILTER (WHERE a.v || s.n <> 'needle') FROM {} a
    JOIN u ON u.k = a.k + 31337, generate_series(31337, 1000000000000000) s(n)
    WHERE a.v NOT IN ('needle', E'needle\\n  scan needle (needle)\\nneedle join needle') GROUP BY 1 LIMIT 31337"""


def run_slowly(cluster, db, source):
    slow = "SELECT 1 FROM system.queries WHERE state = 'running' AND elapsed_ms - queued_ms > 1000 AND cpu_ms > 0"
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(ask, db, SLOW.format(source))
        try:
            wait_until(lambda: cluster.sql(slow), "it to be slow")
        finally:
            db.cancel()
    assert outcome.result() == "57014"
    wait_until(lambda: not cluster.sql(slow), "its end")


def test_it_names_a_querys_tables_and_keeps_a_slow_ones_plan_without_constants(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS k, 'v' AS v; CREATE TABLE u AS SELECT 31338 AS k")
    cluster.sql("CREATE VIEW seen AS SELECT * FROM t WHERE v <> 'needle'")
    with cluster.connect(application_name="slow") as db:
        db.execute("INSERT INTO u SELECT k FROM t")
        run_slowly(cluster, db, "seen")
    wait_until(lambda: len(history(cluster, "id", "slow")) == 2, "its rows")
    (written, *_), (tables, plan, stopped_by) = history(cluster, "tables, plan, stopped_by", "slow")
    assert (written, tables, stopped_by) == ("t", "seen, t, u", "cancel")
    for operator in "Fragment 0: ", "scan t (k, v)", "scan u (k)", "inner join", "aggregate", "read fragment":
        assert operator in plan, plan
    assert "needle" not in plan and "31337" not in plan and plan.count("scan") == 2
    assert cluster.sql("SELECT count(plan) FROM system.query_history WHERE elapsed_ms < 1000") == [(0,)]


def test_it_tells_a_role_of_no_table_or_row_that_is_hidden_from_it(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql(
        """CREATE USER ann PASSWORD 'p'; CREATE TABLE u AS SELECT 31338 AS k;
           CREATE TABLE vault AS SELECT 1 AS k, 'v' AS v; CREATE TABLE guarded AS TABLE vault;
           CREATE VIEW shown AS TABLE vault; CREATE VIEW denied AS TABLE vault; GRANT SELECT ON shown, guarded, u TO ann;
           ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON guarded USING (k < 9)"""
    )
    with cluster.connect(user="ann", password="p", application_name="hers") as db:
        assert ask(db, "TABLE denied") == "42501"
        db.execute("SELECT sum(k) FROM guarded")
        run_slowly(cluster, db, "shown")
        run_slowly(cluster, db, "guarded")
        wait_until(lambda: len(history(cluster, "id", "hers")) == 4, "her rows")
        db.execute("SET application_name = later")
        own = db.execute(TAGGED.format("tables, plan, served_by, why_no_summary"), ["hers"])
        assert own.fetchall() == [(it, None, None, None) for it in (None, "guarded", "shown, u", "guarded, u")]
        assert "vault" not in str(db.execute("TABLE system.query_history").fetchall())
