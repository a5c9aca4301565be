"""Refusals that still name the wrong cause, or have none, and an alert that stays silent."""

import json
import subprocess
import time
from bisect import bisect_left

import psycopg
import pytest
from psycopg import sql

from cluster import ROOT, ask
from known_bugs import expect, known_bug


@pytest.fixture
def parcels(db):
    db.execute("CREATE TABLE parcels (tag UUID, label JSONB, sent DATE, weight INT) WITH (bucket_by = 'weight')")
    db.execute("""INSERT INTO parcels VALUES (gen_random_uuid(), '{"to": "Oslo"}', '2025-06-07', 3)""")
    yield db
    db.execute("DROP TABLE parcels CASCADE")


@known_bug("an exported plan would have a function or a date that SQL cannot read")
@pytest.mark.parametrize(
    "query",
    [
        "SELECT tag FROM parcels",
        "SELECT label ->> 'to' AS town FROM parcels",
        "SELECT weight FROM parcels WHERE to_char(sent, 'YYYY-MM') = '2025-06'",
    ],
    ids=["uuid", "json", "to_char"],
)
def test_an_everyday_query_can_be_exported(parcels, query):
    expected = parcels.execute(query).fetchall()
    plan = ask(parcels, f"EXPLAIN (FORMAT plan) {query}")
    expect(plan != "0A000")
    assert ask(parcels, sql.SQL("SUBMIT {}").format(plan[0][0])) == expected


@known_bug("a materialized view's refusal names something that the statement does not have")
@pytest.mark.parametrize(
    ("feature", "statement"),
    [
        (
            "percentile",
            "CREATE MATERIALIZED VIEW medians AS"
            " SELECT sent, percentile_cont(0.5) WITHIN GROUP (ORDER BY weight) AS weight FROM parcels GROUP BY sent",
        ),
        ("index", "CREATE INDEX ON daily (sent)"),
    ],
    ids=["percentile", "index"],
)
def test_a_materialized_view_has_a_feature_or_refuses_it_by_name(parcels, feature, statement):
    parcels.execute("CREATE MATERIALIZED VIEW daily AS SELECT sent, sum(weight) FROM parcels GROUP BY sent")
    try:
        parcels.execute(statement)
    except psycopg.Error as error:
        assert error.sqlstate[:2] in ("0A", "42"), error
        expect(feature in error.diag.message_primary.lower(), error)


@known_bug("a coordinator that restarts forgets a table's last commit, and BerthTableStale has nothing to fire on")
def test_a_stopped_feed_is_noticed_across_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    (node,), times, scrapes = cluster.coordinators, [], []

    def scrape():
        scrapes.append({name: value for name, value in node.metrics().items() if name.startswith("berth_table_")})
        times.append(time.time())

    def fires(scrapes):
        """With each scrape as one minute, in its values too."""
        shown = lambda value: 60 * bisect_left(times, value) if value > times[0] - 3600 else value
        values = lambda name: " ".join(str(shown(it[name])) if name in it else "_" for it in scrapes)
        series = [{"series": name, "values": values(name)} for name in set().union(*scrapes)]
        alerts = 'count(ALERTS{alertname="BerthTableStale", alertstate="firing"})'
        check = {"expr": alerts, "eval_time": f"{len(scrapes) - 1}m", "exp_samples": [{"labels": "{}", "value": 1}]}
        test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
        (tmp_path / "test.yml").write_text(
            json.dumps({"rule_files": [str(ROOT / "deploy/alerts.yml")], "tests": [test]})
        )
        return subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"]).returncode == 0

    with cluster.connect() as db:
        db.execute("CREATE TABLE fed (n INT) WITH (buckets = 1)")
        for n in range(80):
            db.execute(f"INSERT INTO fed VALUES ({n})")
            scrape()
    assert fires(scrapes + 30 * scrapes[-1:])
    # A coordinator that starts may take the last commits for new ones, which would hide the bug.
    for _ in range(10):
        node.stop()
        node.start()
        cluster.sql("CREATE TABLE other (n INT); DROP TABLE other")
        if "berth_table_last_commit_seconds{" not in node.get("/metrics"):
            break
    for _ in range(30):
        scrape()
    expect(fires(scrapes))
