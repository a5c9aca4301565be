"""The metrics of commits, freshness and backups, and the example alerts on them."""

import json
import subprocess
import time

from cluster import ROOT, ask, wait_until


def test_commits_are_counted_and_only_the_clusters_faults_as_failed(start_cluster):
    cluster = start_cluster(workers=5)
    node = cluster.coordinators[0]
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY) WITH (buckets = 1, replicas = 1)")
    [(holder,)] = cluster.sql("SELECT worker FROM system.replicas")
    wait_until(lambda: len(cluster.sql("TABLE system.keepers")) == 5, "keepers")
    commits = lambda sqlstate: node.metrics().get(f'berth_commits_total{{sqlstate="{sqlstate}"}}', 0)
    before = commits("00000")
    with cluster.connect() as db:
        db.execute("INSERT INTO t VALUES (1); SELECT 1")
        db.execute("SELECT * FROM t")
        assert ask(db, "INSERT INTO t VALUES (1)") == "23505"
        assert (commits("00000") - before, node.metric("berth_failed_commits_total")) == (1, 0)
        db.execute("BEGIN; INSERT INTO t VALUES (2)")
        cluster.node(holder).kill()
        assert ask(db, "COMMIT") == "58000"
    assert (commits("58000"), node.metric("berth_failed_commits_total")) == (1, 1)


def test_a_table_is_as_fresh_as_its_last_change_of_rows(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    cluster.sql("CREATE TABLE fed (k INT); CREATE TABLE idle (k INT); CREATE TABLE never (k INT)")
    oids = dict(cluster.sql("SELECT oid, relname FROM pg_class WHERE relname IN ('fed', 'idle', 'never')"))
    other = cluster.coordinators[1]

    def last_commits():
        samples = other.metrics().items()
        return {oids[int(key.split('"')[1])]: at for key, at in samples if key.startswith("berth_table_last_commit")}

    began = time.time()
    cluster.sql("INSERT INTO fed VALUES (1); INSERT INTO idle VALUES (1)")
    first = wait_until(last_commits, "the other coordinator to see the commit")
    assert set(first) == {"fed", "idle"} and began <= first["fed"] <= time.time()
    cluster.sql("ALTER TABLE idle ADD more INT; GRANT SELECT ON idle TO public")
    cluster.sql("DELETE FROM fed")
    wait_until(lambda: last_commits()["fed"] > first["fed"], "the second commit")
    assert last_commits()["idle"] == first["idle"]
    assert "idle" not in other.get("/metrics").split('"')
    assert cluster.sql(f"SELECT {min(oids)}::regclass") == [("fed",)]
    cluster.sql("DROP TABLE idle")
    wait_until(lambda: set(last_commits()) == {"fed"}, "the dropped table to go")


def test_only_a_whole_backup_that_succeeds_counts(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    last = lambda: cluster.coordinators[0].metric("berth_last_backup_seconds")
    (tmp_path / "file").touch()
    with cluster.connect() as db:
        db.execute("CREATE TABLE t AS SELECT 1 AS k")
        db.execute(f"BACKUP TABLE t TO '{tmp_path}/backups'")
        assert isinstance(ask(db, f"BACKUP TO '{tmp_path}/file'"), str)
        assert last() == 0
        began = int(time.time())
        db.execute(f"BACKUP TO '{tmp_path}/backups'")
        assert began <= last() <= time.time()


def test_the_alerts_tell_a_stalled_feed_and_a_missed_backup_from_the_usual(tmp_path):
    series = {
        # In steps of a minute: a feed that stops after two hours, one that goes on, and a table that is loaded once.
        'berth_table_last_commit_seconds{oid="1"}': "0+60x120 7200x60",
        'berth_table_last_commit_seconds{oid="2"}': "0+60x180",
        'berth_table_last_commit_seconds{oid="3"}': "0x180",
        "berth_failed_commits_total": "0x30 1x30 1+1x60",
        # The coordinator restarts an hour after the backup.
        "berth_last_backup_seconds": "0x599 36000x60 0x1800",
    }
    firing = [
        ("BerthTableStale", "130m", []),
        ("BerthTableStale", "140m", ['{oid="1"}']),
        ("BerthCommitsFailing", "42m", []),
        ("BerthCommitsFailing", "80m", ["{}"]),
        ("BerthBackupOld", "30h", []),
        ("BerthBackupOld", "38h", ["{}"]),
    ]
    checks = [
        {
            "expr": f'count by (oid) (ALERTS{{alertname="{name}", alertstate="firing"}})',
            "eval_time": at,
            "exp_samples": [{"labels": labels, "value": 1} for labels in expected],
        }
        for name, at, expected in firing
    ]
    inputs = [{"series": name, "values": values} for name, values in series.items()]
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": checks}
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(ROOT / "deploy/alerts.yml")], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
