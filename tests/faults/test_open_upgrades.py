"""What still goes wrong between release 0.2.1 and this build."""

import itertools
from unittest import mock

import pytest

import cluster as clusters
import releases
import upgrade
from cluster import BERTH, ask, berth, comes_true
from keepers import finish_upgrade
from known_bugs import expect, known_bug
from test_guided_upgrade import url_of_all
from test_open_rights import ROWS, hide, run_or_be_refused, sees_hidden

AUDITOR = "CREATE USER auditor PASSWORD 'p' IN ROLE pg_read_all_data"


@pytest.fixture
def start_released(start_cluster):
    def started(**options):
        with mock.patch.object(clusters, "BERTH", releases.V0_2_1):
            return start_cluster(**options)

    return started


def roll(cluster, steps):
    for node in itertools.chain(*steps):
        upgrade.replace(cluster, node, BERTH)


@known_bug("a snapshot from before an upgrade has no rights, and a copy from it is taken to have had no policy")
def test_a_copy_from_a_snapshot_of_the_release_hides_what_its_policy_hid(start_released):
    cluster = start_released(workers=3, coordinators=2)
    cluster.sql(f"{AUDITOR}; CREATE TABLE t AS {ROWS}; {hide('t')}")
    cluster.sql("CREATE SNAPSHOT earlier")
    roll(cluster, upgrade.steps(cluster))
    finish_upgrade(cluster)
    assert not sees_hidden(cluster, "auditor", "t")
    cluster.sql("DELETE FROM t WHERE note = 'hidden'; DROP POLICY few ON t; ALTER TABLE t DISABLE ROW LEVEL SECURITY")
    run_or_be_refused(cluster, "RESTORE TABLE t AS again FROM SNAPSHOT earlier")
    expect(not sees_hidden(cluster, "auditor", "again"))


@known_bug("a closed table does not raise its backup's format, so the release restores it open")
@pytest.mark.without_history
def test_the_release_opens_no_closed_table_of_a_backup(start_cluster, start_released, tmp_path):
    source = start_cluster(workers=1)
    source.sql(f"{AUDITOR}; CREATE TABLE t AS {ROWS}")
    source.sql(f"BACKUP TO '{tmp_path}/first'")
    source.sql("ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    source.sql(f"RESTORE TABLE t AS closed FROM '{tmp_path}/first'")
    assert not sees_hidden(source, "auditor", "closed")
    source.sql(f"BACKUP TO '{tmp_path}/second'")
    target = start_released(workers=1)
    with target.connect() as db:
        is_refused = isinstance(ask(db, f"RESTORE FROM '{tmp_path}/second'"), str)
    expect(is_refused or not sees_hidden(target, "auditor", "closed"))


@known_bug("with a table of two replicas, the first new coordinator stands aside and the guide names no next node")
def test_the_guide_leads_past_a_table_of_two_replicas(start_released):
    cluster = start_released(workers=3, coordinators=2)
    cluster.sql("CREATE TABLE t WITH (buckets = 12, replicas = 2) AS SELECT generate_series(1, 100) AS n")
    (url, coordinators), named = url_of_all(cluster), []
    while (told := berth("upgrade", "--url", url, "--wait=30s", check=False)).stdout.strip():
        role, name = told.stdout.split()[:2]
        node = cluster.node(name) if role == "worker" else coordinators[name]
        node.stop()
        node.argv[0] = str(BERTH)
        node.start(wait=False)
        comes_true(node.is_healthy, 120 if role == "worker" else 10)
        named.append(node.name)
    if named:
        expect(told.returncode == 0 and len(named) == 5, f"after {named}: {told.stderr}")
    else:
        assert "replica" in told.stderr, "only a refusal for that table may end it before it begins"


@known_bug("definitions that call a new function are stored before the upgrade is finished")
def test_the_release_can_use_each_definition_that_is_stored_beside_it(start_released):
    cluster = start_released(workers=3, coordinators=2)
    cluster.sql("CREATE TABLE t (k BIGINT, f FLOAT8, h BIGINT); INSERT INTO t VALUES (1, 1, 1)")
    roll(cluster, upgrade.steps(cluster)[:2])
    uses = {
        "ALTER TABLE t ALTER h SET DEFAULT xxh3(random()::text, 0)": "INSERT INTO t (k) VALUES (2)",
        "CREATE VIEW v AS SELECT approx_distinct(f) AS n FROM t": "TABLE v",
        "CREATE POLICY tenth ON t USING (xxh3(k::text, 0) % 10 = 0)": "TABLE pg_policies",
    }
    failures = {}
    with cluster.connect(0) as new, cluster.connect(1) as old:
        for definition, use in uses.items():
            assert (refusal := ask(new, definition)) in (None, "0A000"), refusal
            if not refusal and isinstance(error := ask(old, use), str):
                failures[use] = error
    expect(not failures, failures)
