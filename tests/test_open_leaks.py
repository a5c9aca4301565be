"""Rows that a policy or an owner's change should hide, in old transactions, restores and snapshots."""

import pytest

from cluster import ask
from doors import log_in
from known_bugs import expect, known_bug

OPEN = [(1,)]
OLD = "BEGIN ISOLATION LEVEL REPEATABLE READ"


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


@pytest.mark.parametrize("read", ["t", "v"])
def test_many_truncates_lift_no_policy_in_an_old_transaction(cluster, read):
    with log_in(cluster, "auditor") as old, cluster.connect() as db:
        old.execute("CREATE VIEW v AS TABLE t")
        old.execute(OLD)
        assert ask(old, f"TABLE {read}") == OPEN
        if read == "v":
            db.execute("DROP VIEW v; CREATE TABLE v (n INT) WITH (buckets = 1)")
        for _ in range(20):
            db.execute(f"TRUNCATE {read}")
        assert ask(old, f"TABLE {read}") == OPEN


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


@pytest.mark.parametrize(
    ("read", "change", "expected"),
    [
        ("t", "TRUNCATE t; ALTER TABLE t DISABLE ROW LEVEL SECURITY", "40001"),
        ("t", "ALTER TABLE t DROP s; CREATE POLICY every ON t USING (true)", "40001"),
        ("v", "CREATE OR REPLACE VIEW v AS SELECT n FROM t WHERE n = 1; ALTER VIEW v OWNER TO admin", "40001"),
        ("t", "TRUNCATE t", OPEN),
        ("t", "ALTER POLICY first ON t USING (n = 2)", [(2,)]),
    ],
)
def test_a_later_policy_or_owner_opens_no_earlier_form(cluster, read, change, expected):
    cluster.sql("ALTER TABLE t ADD s INT; CREATE VIEW v AS SELECT n FROM t; ALTER VIEW v OWNER TO bob")
    cluster.sql("GRANT SELECT ON v TO ann")
    with log_in(cluster, "ann") as ann:
        ann.execute(OLD)
        assert ask(ann, f"SELECT n FROM {read}") == OPEN
        cluster.sql(change)
        assert ask(ann, f"SELECT n FROM {read}") == expected


@known_bug("under REPEATABLE READ, a later membership and SET ROLE open the earlier form of a view")
def test_a_later_membership_opens_no_earlier_form(cluster):
    cluster.sql("CREATE VIEW v AS TABLE t; GRANT SELECT ON v TO bob")
    with log_in(cluster, "ann") as ann:
        ann.execute(OLD)
        assert ask(ann, "TABLE t") == OPEN
        cluster.sql("CREATE OR REPLACE VIEW v AS SELECT n FROM t WHERE n = 1; GRANT bob TO ann")
        ask(ann, "SET ROLE bob")
        expect(not shows_hidden(ask(ann, "TABLE v")))


@known_bug("REASSIGN OWNED misses a table that only a snapshot has")
def test_reassign_owned_reaches_a_table_that_only_a_snapshot_has(cluster):
    make = "CREATE TABLE own WITH (buckets = 1) AS SELECT 2 AS n"
    with log_in(cluster, "ann") as ann:
        ann.execute(make)
        cluster.sql("CREATE SNAPSHOT earlier")
        for _ in range(4):
            ann.execute("DROP TABLE own")
            ann.execute(make)
        cluster.sql("REASSIGN OWNED BY ann TO bob")
        assert ask(ann, "TABLE own") == "42501"
        ann.execute("SET berth.as_of = 'earlier'")
        expect(not shows_hidden(ask(ann, "TABLE own")))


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


@known_bug("under REPEATABLE READ, a policy that is widened later opens the rows that a table had before a TRUNCATE")
def test_a_widened_policy_opens_no_truncated_row(cluster):
    with log_in(cluster, "ann") as ann:
        ann.execute(OLD)
        assert ask(ann, "TABLE t") == OPEN
        cluster.sql("TRUNCATE t; ALTER POLICY first ON t USING (true)")
        expect(not shows_hidden(ask(ann, "TABLE t")))
