"""A view or a policy that comes back without its owner or its very table stays closed until an admin binds it."""

import psycopg
import pytest

import releases
from cluster import BERTH, ask
from doors import log_in, over_postgres
from test_earlier_rights import OPEN, SETUP

BIND = "ALTER POLICY first ON t USING (n IN (SELECT n FROM allowed))"
ALLOWED = "CREATE TABLE allowed WITH (buckets = 1) AS SELECT 1 AS n; GRANT SELECT ON allowed TO PUBLIC"
FORGED = "CREATE TABLE allowed WITH (buckets = 1) AS SELECT 2 AS n"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql(f"{SETUP}; {ALLOWED}; ALTER TABLE allowed OWNER TO bob")
    return cluster


@pytest.fixture
def ann(cluster):
    with log_in(cluster, "ann") as ann:
        yield ann


def notices_of(db, sql):
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(sql)
    return str(notices)


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
def test_a_view_without_its_owner_is_closed_until_it_has_one(cluster, db, ann, tmp_path, kind):
    db.execute(f"""CREATE ROLE eve; GRANT SELECT ON allowed TO eve; CREATE {kind} v AS SELECT max(n) AS n FROM allowed;
                   ALTER {kind} v OWNER TO eve; CREATE VIEW w AS TABLE v; GRANT SELECT ON w TO ann""")
    assert ask(ann, "TABLE w") == OPEN
    db.execute(f"BACKUP TABLE v, w TO '{tmp_path}/first'")
    db.execute(f"DROP {kind} v CASCADE; DROP ROLE eve")
    assert "OWNER TO" in notices_of(db, f"RESTORE FROM '{tmp_path}/first'")
    # Another backup does not make it the admins' either.
    db.execute(f"BACKUP TABLE v, w TO '{tmp_path}/second'")
    with log_in(cluster, "auditor") as auditor:
        for step in "SELECT 1", f"DROP {kind} v CASCADE; RESTORE FROM '{tmp_path}/second'":
            db.execute(step)
            assert [ask(ann, "TABLE w"), ask(auditor, "TABLE v"), ask(db, "TABLE w")] == ["42501", "42501", OPEN]
    assert f"ALTER {kind} ... OWNER TO" in over_postgres(ann, "TABLE w")
    db.execute(f"ALTER {kind} v OWNER TO bob")
    assert ask(ann, "TABLE w") == OPEN


def test_a_restored_view_without_its_owner_lifts_no_policy(db, ann, tmp_path):
    db.execute("""CREATE ROLE eve IN ROLE bob; CREATE VIEW v AS TABLE t; ALTER VIEW v OWNER TO eve;
                  CREATE VIEW w AS TABLE v; GRANT SELECT ON w TO ann""")
    assert ask(ann, "TABLE w") == OPEN
    db.execute(f"BACKUP TABLE t, v, w TO '{tmp_path}/b'")
    db.execute("DROP TABLE t CASCADE; DROP ROLE eve")
    db.execute(f"RESTORE FROM '{tmp_path}/b'")
    assert ask(ann, "TABLE w") == "42501"


def test_a_restored_view_reads_no_table_that_its_reader_has_supplied(db, ann, tmp_path):
    db.execute("CREATE VIEW v AS SELECT n FROM t WHERE n IN (TABLE allowed); GRANT SELECT ON v TO ann")
    db.execute(f"BACKUP TABLE v TO '{tmp_path}/b'")
    restore = f"RESTORE FROM '{tmp_path}/b'"
    db.execute("DROP VIEW v; TRUNCATE allowed; INSERT INTO allowed VALUES (1)")
    db.execute(restore)
    assert ask(ann, "TABLE v") == OPEN
    db.execute("DROP TABLE allowed CASCADE")
    ann.execute(FORGED)
    db.execute(restore)
    assert ask(ann, "TABLE v") == "42501"


def test_reassign_owned_opens_no_closed_view(db, ann, tmp_path):
    db.execute("CREATE VIEW v AS SELECT n FROM t WHERE n IN (TABLE allowed)")
    db.execute("ALTER VIEW v OWNER TO bob; GRANT SELECT ON v TO ann")
    db.execute(f"BACKUP TABLE v TO '{tmp_path}/b'")
    db.execute("DROP TABLE allowed CASCADE")
    ann.execute(FORGED)
    db.execute(f"RESTORE FROM '{tmp_path}/b'")
    assert [ask(db, "REASSIGN OWNED BY bob TO admin"), ask(ann, "TABLE v")] == ["2BP01", "42501"]
    db.execute("DROP VIEW v; REASSIGN OWNED BY bob TO admin")


@pytest.mark.parametrize("way", ["UNDROP", "RESTORE"])
@pytest.mark.parametrize("supplied", ["before", "after", "by a rename"])
def test_a_reader_cannot_supply_the_table_that_a_policy_has_lost(db, ann, tmp_path, way, supplied):
    db.execute(BIND)
    db.execute(f"BACKUP TO '{tmp_path}/b'")
    ann.execute(FORGED.replace("allowed", "older"))
    db.execute("DROP TABLE t, allowed")
    ann.execute({"before": FORGED, "after": "SELECT 1", "by a rename": "ALTER TABLE older RENAME TO allowed"}[supplied])
    assert "ALTER POLICY" in notices_of(
        db, "UNDROP TABLE t" if way == "UNDROP" else f"RESTORE TABLE t FROM '{tmp_path}/b'"
    )
    if supplied == "after":
        ann.execute(FORGED)
    refusal = over_postgres(ann, "TABLE t")
    assert refusal.startswith("2BP01") and "ALTER POLICY" in refusal
    assert ask(db, "SELECT count(*) FROM t") == [(2,)] and "allowed" in ask(db, "SELECT qual FROM pg_policies")[0][0]
    db.execute(f"DROP TABLE allowed; {ALLOWED}; {BIND}")
    assert ask(ann, "TABLE t") == OPEN


@pytest.mark.parametrize(
    "steps",
    [
        ["DROP TABLE t, allowed", "UNDROP TABLE t", "UNDROP TABLE allowed"],
        ["DROP TABLE allowed, t", "UNDROP TABLE allowed AS renamed; UNDROP TABLE t"],
        ["DROP TABLE t", *["TRUNCATE allowed; INSERT INTO allowed VALUES (1)"] * 20, "UNDROP TABLE t"],
        ["DROP TABLE t", "ALTER TABLE allowed SET (buckets = 2)", "ALTER TABLE allowed RENAME TO b", "UNDROP TABLE t"],
    ],
)
def test_a_policy_finds_its_very_table_again(cluster, db, ann, steps):
    for step in BIND, *steps:
        db.execute(step)
    assert ask(ann, "TABLE t") == OPEN


def test_a_name_that_its_table_had_earlier_binds_no_policy(db, ann):
    for step in BIND, "ALTER TABLE allowed RENAME TO later", FORGED, "DROP TABLE t, later", "UNDROP TABLE t":
        db.execute(step)
    assert ask(ann, "TABLE t") == "2BP01"


def test_a_policy_gets_its_tables_back_one_by_one(db, ann):
    db.execute(ALLOWED.replace("allowed", "second"))
    db.execute("ALTER POLICY first ON t USING (n IN (TABLE allowed) AND n IN (TABLE second))")
    db.execute("DROP TABLE t, allowed, second")
    for table in "t", "allowed", "second":
        assert ask(ann, "TABLE t") in ("42P01", "2BP01")
        db.execute(f"UNDROP TABLE {table}")
    assert ask(ann, "TABLE t") == OPEN


def test_a_restore_fails_if_the_table_that_it_has_bound_is_replaced_before_its_commit(cluster, db, ann, tmp_path):
    db.execute(BIND)
    db.execute(f"BACKUP TO '{tmp_path}/b'")
    db.execute("DROP TABLE t")
    db.execute(f"BEGIN; RESTORE TABLE t FROM '{tmp_path}/b'")
    cluster.sql("DROP TABLE allowed")
    ann.execute(FORGED)
    with pytest.raises(psycopg.errors.SerializationFailure):
        db.execute("COMMIT")


@pytest.mark.without_history
def test_nothing_is_bound_by_name_during_an_upgrade_or_after_it(start_cluster, monkeypatch, tmp_path):
    monkeypatch.setattr("cluster.BERTH", releases.V0_2_1)
    cluster, tables = start_cluster(workers=1), ["waiting", "during", "after"]
    cluster.sql(f"{SETUP}; CREATE VIEW v AS TABLE t; ALTER VIEW v OWNER TO bob")
    cluster.sql(f"BACKUP TABLE v TO '{tmp_path}/b'")
    cluster.sql("DROP VIEW v; DROP ROLE bob")
    for name in tables:
        cluster.sql(f"""CREATE TABLE {name} WITH (buckets = 1) AS TABLE t; CREATE TABLE of_{name} (n INT);
                        GRANT SELECT ON {name} TO ann; ALTER TABLE {name} ENABLE ROW LEVEL SECURITY;
                        CREATE POLICY listed ON {name} USING (n IN (TABLE of_{name}))""")
        cluster.sql(f"DROP TABLE {name}, of_{name}")
    cluster.sql("UNDROP TABLE waiting")
    for node in cluster.workers + cluster.coordinators:
        node.argv[0] = str(BERTH)
        node.restart()
    with cluster.connect() as db, log_in(cluster, "ann") as ann:
        forge = {name: FORGED.replace("allowed", f"of_{name}") for name in tables}
        assert ask(ann, forge["waiting"]) == "2BP01"
        assert ask(db, f"RESTORE FROM '{tmp_path}/b'") == "0A000"
        ann.execute(f"{forge['during']}; {forge['after']}")
        db.execute("UNDROP TABLE during")
        assert ask(ann, "TABLE during") == "2BP01"
        db.execute("FINISH UPGRADE")
        db.execute("UNDROP TABLE after")
        ann.execute(forge["waiting"])
        assert [ask(ann, f"TABLE {name}") for name in tables] == ["2BP01"] * 3


@pytest.mark.parametrize("way", ["UNDROP TABLE t", "RESTORE TABLE t FROM '{}'"])
def test_nor_can_a_reader_supply_it_by_way_of_the_admins(db, ann, tmp_path, way):
    db.execute(BIND), db.execute(f"BACKUP TO '{tmp_path}/b'")
    db.execute("DROP TABLE t, allowed")
    ann.execute(FORGED)
    db.execute("ALTER TABLE allowed OWNER TO admin; GRANT SELECT ON allowed TO PUBLIC")
    db.execute(way.format(tmp_path / "b"))
    assert ask(ann, "TABLE t") == "2BP01"


def test_nor_the_table_of_a_restored_view(db, ann, tmp_path):
    db.execute("CREATE VIEW v AS SELECT n FROM t WHERE n IN (TABLE allowed); GRANT SELECT ON v TO ann")
    db.execute(f"BACKUP TABLE v TO '{tmp_path}/b'"), db.execute("DROP TABLE allowed CASCADE")
    ann.execute(FORGED)
    db.execute(f"ALTER TABLE allowed OWNER TO admin; RESTORE FROM '{tmp_path}/b'")
    assert ask(ann, "TABLE v") == "42501"


@pytest.mark.parametrize(("name", "seen"), [("allowed", OPEN), ("copied", "2BP01")])
def test_a_policy_finds_a_restore_of_its_table_but_no_copy(start_cluster, db, tmp_path, name, seen):
    db.execute(BIND), db.execute(f"BACKUP TO '{tmp_path}/b'")
    other = start_cluster(workers=1)
    other.sql("CREATE USER ann PASSWORD 'p'; CREATE ROLE bob")
    other.sql(f"RESTORE TABLE allowed AS {name} FROM '{tmp_path}/b'")
    other.sql("ALTER TABLE IF EXISTS copied RENAME TO allowed")
    other.sql(f"RESTORE TABLE t FROM '{tmp_path}/b'")
    with log_in(other, "ann") as ann:
        assert ask(ann, "TABLE t") == seen
