"""Rows that a policy or an owner's change should hide, in old transactions, restores and snapshots."""

import pytest

from cluster import ask
from doors import log_in
from known_bugs import expect, known_bug

OPEN = [(1,)]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql(
        """CREATE USER ann PASSWORD 'p'; CREATE USER auditor PASSWORD 'p' IN ROLE pg_read_all_data; CREATE ROLE bob;
           GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE TABLE t WITH (buckets = 1) AS SELECT generate_series(1, 2) AS n;
           ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON t USING (n = 1); GRANT SELECT ON t TO ann, bob"""
    )
    return cluster


def shows_hidden(answer):
    return isinstance(answer, list) and (2,) in answer


@known_bug("a view that is restored without its owner reads with the admins' rights")
def test_a_restored_view_without_its_owner_lifts_no_policy(cluster, tmp_path):
    cluster.sql(
        "CREATE VIEW v AS TABLE t; ALTER VIEW v OWNER TO bob; CREATE VIEW w AS TABLE v; GRANT SELECT ON w TO ann"
    )
    with log_in(cluster, "ann") as ann:
        assert ask(ann, "TABLE w") == OPEN
        for step in f"BACKUP TABLE t, v, w TO '{tmp_path}/b'", "DROP TABLE t CASCADE", "DROP ROLE bob":
            cluster.sql(step)
        cluster.sql(f"RESTORE FROM '{tmp_path}/b'")
        expect(not shows_hidden(ask(ann, "TABLE w")))


@known_bug("whoever may create tables can supply the one that a policy waits for")
def test_a_reader_cannot_supply_the_table_that_a_policy_waits_for(cluster):
    cluster.sql("CREATE TABLE allowed AS SELECT 1 AS n; GRANT SELECT ON allowed TO ann")
    for step in (
        "ALTER POLICY first ON t USING (n IN (SELECT n FROM allowed))",
        "DROP TABLE t, allowed",
        "UNDROP TABLE t",
    ):
        cluster.sql(step)
    with log_in(cluster, "ann") as ann:
        assert ask(ann, "TABLE t") == "2BP01"
        ask(ann, "CREATE TABLE allowed AS SELECT 2 AS n")
        expect(not shows_hidden(ask(ann, "TABLE t")))
