"""Where policies, grants on columns and SET ROLE meet caches, DDL, loads and backups.

tests/slt/policies.slt has their meaning, and test_hidden_values.py the search for leaks.
"""

import base64
import json

import psycopg
import pyarrow
import pytest
import substrait.dataframe as substrait
from adbc_driver_flightsql import dbapi as flight

from cluster import Cluster, ask, wait_until
from doors import flight_as, log_in

IDS = "SELECT id FROM notes ORDER BY id"
OF_ANN, OF_BOB, ALL = [(1,), (3,)], [(2,)], [(1,), (2,), (3,)]
BY_DEPUTY = """CREATE TABLE deputies AS SELECT 'ann' AS deputy, 'bob' AS stands_for; GRANT SELECT ON deputies TO team;
    ALTER POLICY own ON notes USING (who IN (SELECT stands_for FROM deputies WHERE deputy = current_user))"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, coordinators=2) as cluster:
        cluster.sql(
            """CREATE ROLE team; CREATE USER ann PASSWORD 'p' IN ROLE team; CREATE USER bob PASSWORD 'p' IN ROLE team;
               CREATE USER etl PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO etl, team"""
        )
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def etl(cluster):
    """Owns `notes`, and uses another coordinator than the rest."""
    with log_in(cluster, "etl", 1) as etl:
        etl.execute(
            """CREATE TABLE notes (id INTEGER PRIMARY KEY, who TEXT, body TEXT) WITH (buckets = 4);
               INSERT INTO notes VALUES (1, 'ann', 'a'), (2, 'bob', 'b'), (3, 'ann', 'c');
               GRANT ALL ON notes TO team; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
               CREATE POLICY own ON notes USING (who = current_user)"""
        )
        yield etl
    cluster.sql("DROP TABLE IF EXISTS notes, deputies, copied CASCADE PURGE")


@pytest.fixture
def ann(cluster, etl):
    with log_in(cluster, "ann") as ann:
        yield ann


def test_kept_plans_and_results_follow_the_role_and_its_policies(cluster, db, etl, ann):
    with log_in(cluster, "bob") as bob:

        def seen():
            return [[each.execute(IDS, prepare=True).fetchall() for each in (db, ann, bob)] for _ in range(3)]

        assert seen() == [[ALL, OF_ANN, OF_BOB]] * 3
        for change, of_ann, of_bob in [
            ("ALTER TABLE notes DISABLE ROW LEVEL SECURITY", ALL, ALL),
            ("ALTER TABLE notes ENABLE ROW LEVEL SECURITY", OF_ANN, OF_BOB),
            ("ALTER POLICY own ON notes USING (who <> current_user)", OF_BOB, OF_ANN),
            ("CREATE ROLE barred; CREATE POLICY bar ON notes AS RESTRICTIVE TO barred USING (false)", OF_BOB, OF_ANN),
            ("GRANT barred TO ann", [], OF_ANN),
            ("ALTER TABLE notes OWNER TO bob", [], ALL),
        ]:
            cluster.sql(change, coordinator=1)
            assert seen() == [[ALL, of_ann, of_bob]] * 3, change


def test_a_view_that_asks_for_the_user_is_planned_for_each(db, etl, ann):
    etl.execute("CREATE VIEW mine AS SELECT id FROM notes WHERE who = current_user; GRANT SELECT ON mine TO team")
    for _ in range(2):
        assert ask(ann, "TABLE mine ORDER BY 1") == OF_ANN
        for role, rows in [("bob", OF_BOB), ("ann", OF_ANN), ("NONE", [])]:
            db.execute(f"SET ROLE {role}")
            assert ask(db, "TABLE mine ORDER BY 1") == rows
    db.execute("CREATE TEMP VIEW me AS SELECT current_user AS who")
    assert ask(db, "TABLE me") == [("admin",)]
    assert ask(etl, "CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM notes WHERE who = current_user") == "0A000"


def test_an_old_version_is_read_under_todays_policies(etl, ann):
    ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert ask(ann, IDS) == OF_ANN
    etl.execute("TRUNCATE notes")
    etl.execute("ALTER POLICY own ON notes USING (id = 3)")
    assert ask(ann, IDS) == [(3,)]


def test_a_role_that_is_set_lasts_no_longer_than_the_membership(cluster, etl, ann):
    assert ask(ann, "SET ROLE bob") == "42501"
    cluster.sql("GRANT bob TO ann; CREATE ROLE chief SUPERUSER; GRANT chief TO ann", coordinator=1)
    assert ask(ann, "SET ROLE chief") == "42501"
    ann.execute("SET ROLE bob")
    assert ask(ann, "SELECT id, current_user, session_user FROM notes") == [(2, "bob", "ann")]
    assert cluster.sql("SELECT user_name FROM system.queries WHERE sql LIKE 'SELECT id, current_user%'") == [("ann",)]
    with log_in(cluster, "ann", options="-c role=bob") as started_so:
        assert ask(started_so, IDS) == OF_BOB
    cluster.sql("REVOKE bob FROM ann; DROP ROLE chief", coordinator=1)
    assert ask(ann, IDS) == "42501"
    with pytest.raises(psycopg.OperationalError, match="permission denied to set role"):
        log_in(cluster, "ann", options="-c role=bob")
    ann.execute("RESET ROLE")
    assert ask(ann, IDS) == OF_ANN


def test_policies_and_grants_stay_with_their_table(db, etl, ann, tmp_path):
    etl.execute(f"{BY_DEPUTY}; REVOKE ALL ON notes FROM team; GRANT SELECT (id) ON notes TO team")
    etl.execute("ALTER TABLE notes FORCE ROW LEVEL SECURITY")
    for session, *statements in [
        (etl, "ALTER TABLE notes SET (buckets = 8)", "ALTER TABLE deputies SET (buckets = 3)"),
        (etl, "DROP TABLE notes", "UNDROP TABLE notes AS copied", "ALTER TABLE copied RENAME TO notes"),
        (db, f"BACKUP TO '{tmp_path}'", "DROP TABLE notes, deputies PURGE", f"RESTORE FROM '{tmp_path}'"),
    ]:
        for sql in statements:
            session.execute(sql)
        assert [ask(db, IDS), ask(etl, IDS), ask(ann, IDS), ask(ann, "TABLE notes")] == [ALL, [], OF_BOB, "42501"]
    # So that an earlier build refuses it, and does not restore the grants alone.
    assert [json.loads(it.read_text())["format"] for it in tmp_path.glob("backups/*/manifest.json")] == [3]


def test_a_policy_that_lacks_its_table_opens_nothing(etl, ann):
    etl.execute(BY_DEPUTY)
    etl.execute("DROP TABLE notes, deputies")
    etl.execute("UNDROP TABLE notes")
    assert ask(ann, IDS) == "2BP01"
    assert ask(etl, "SELECT policyname FROM pg_policies") == [("own",)]
    etl.execute("UNDROP TABLE deputies")
    assert ask(ann, IDS) == OF_BOB


def test_a_policy_and_a_drop_of_its_table_do_not_both_commit(db, etl):
    etl.execute("CREATE TABLE deputies (deputy TEXT)")
    db.execute("BEGIN; DROP TABLE deputies; CREATE TABLE deputies (other TEXT)")
    etl.execute("ALTER POLICY own ON notes USING (who IN (SELECT deputy FROM deputies))")
    assert ask(db, "COMMIT") == "2BP01"


@pytest.mark.parametrize("is_replaced", [False, True])
def test_no_uncommitted_table_stands_in_for_that_of_a_policy(db, etl, ann, is_replaced):
    create, use = BY_DEPUTY.split("\n")
    if is_replaced:
        ann.execute(create)
    ann.execute("BEGIN; DROP TABLE IF EXISTS deputies")
    ann.execute("CREATE TABLE deputies AS SELECT 'ann' AS deputy, 'ann' AS stands_for")
    db.execute(use if is_replaced else BY_DEPUTY)
    assert ask(ann, IDS) == ("2BP01" if is_replaced else "40001")


def test_ddl_in_another_role_needs_the_membership_at_its_commit(db, etl, ann):
    db.execute("GRANT etl TO ann")
    ann.execute("BEGIN; SET ROLE etl; ALTER TABLE notes DISABLE ROW LEVEL SECURITY; RESET ROLE")
    db.execute("REVOKE etl FROM ann")
    assert [ask(ann, "COMMIT"), ask(ann, IDS)] == ["40001", OF_ANN]


def test_batches_and_writes_on_workers_are_checked(db, ann):
    cursor = ann.cursor()
    cursor.executemany("UPDATE notes SET body = %s WHERE id = %s", [("new", key) for key in range(40)])
    assert cursor.rowcount == 2
    upsert = " ON CONFLICT (id) DO UPDATE SET who = excluded.who, body = excluded.body"
    for clause, last in [("", (99, "bob")), (upsert, (99, "bob")), (upsert, (2, "ann"))]:
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="row-level security"):
            rows = [*((key, "ann") for key in range(10, 30)), last]
            cursor.executemany("INSERT INTO notes VALUES (%s, %s, '')" + clause, rows)
    db.execute("SET berth.writes = workers; SET ROLE ann")
    many = "INSERT INTO notes SELECT k, CASE WHEN k < {} THEN 'ann' END, '' FROM generate_series(10, 50009) k"
    assert ask(db, many.format(50009)) == "42501"
    assert db.execute(many.format(60000)).rowcount == db.execute("DELETE FROM notes WHERE body <> 'new'").rowcount
    db.execute("RESET ROLE")
    assert ask(db, "SELECT body FROM notes ORDER BY id") == [("new",), ("b",), ("new",)]


def test_what_cannot_follow_policies_is_refused(cluster, db, etl, ann):
    etl.execute(
        """CREATE TABLE copied (day DATE NOT NULL) WITH (partition_by = 'day', partition_interval = 'day');
           GRANT ALL ON copied TO team; ALTER TABLE copied ENABLE ROW LEVEL SECURITY"""
    )
    assert ask(ann, "INSERT OVERWRITE copied PARTITION ('2026-01-01') TABLE copied") == "0A000"
    with pytest.raises(psycopg.errors.FeatureNotSupported), ann.cursor().copy("COPY notes FROM STDIN"):
        pass
    with flight_as(cluster, "ann") as door, door.cursor() as cursor, pytest.raises(flight.Error, match="row-level"):
        cursor.adbc_ingest("notes", pyarrow.table({"id": [9], "who": ["bob"], "body": [""]}), mode="append")

    etl.execute("CREATE MATERIALIZED VIEW m AS SELECT who, count(*) FROM notes GROUP BY 1; GRANT SELECT ON m TO team")
    assert ask(ann, "TABLE m ORDER BY 1") == [("ann", 2), ("bob", 1)]
    etl.execute("ALTER TABLE notes FORCE ROW LEVEL SECURITY")
    assert [ask(ann, "TABLE m"), ask(etl, "ALTER TABLE notes ALTER body TYPE VARCHAR(1)")] == ["0A000"] * 2


@pytest.mark.parametrize("tail", ["", "LIMIT 99", "ORDER BY id LIMIT 99"])
def test_a_body_reads_no_table_whose_policy_has_a_subquery(etl, ann, tail):
    fragments = [
        {"id": "ids", "sql": f"SELECT * FROM notes {tail}", "output": "gather"},
        {"id": "answer", "sql": f"SELECT id FROM (TABLE fragment.ids {tail}) n ORDER BY 1", "output": "result"},
    ]
    plan = f"SUBMIT '{json.dumps({'fragments': fragments})}'"
    etl.execute(
        """CREATE TABLE deputies (id INTEGER PRIMARY KEY) WITH (colocate_with = 'notes'); INSERT INTO deputies VALUES (2);
           GRANT SELECT ON deputies TO team; CREATE POLICY gone ON notes FOR DELETE USING (id IN (TABLE deputies))"""
    )
    assert ask(ann, plan) == OF_ANN
    etl.execute("ALTER POLICY own ON notes USING (id NOT IN (TABLE deputies))")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="whose policy has a subquery"):
        ann.execute(plan)


def test_substrait_is_refused(db, ann):
    # An error is reworded only beside a table that the role does not see.
    db.execute("CREATE TABLE copied (k INTEGER)")
    plan = substrait.read_named_table("notes", {"id": substrait.i32}).to_plan()
    body = base64.b64encode(plan.SerializeToString()).decode()
    fragments = [
        {"id": "ids", "substrait": body, "output": "gather"},
        {"id": "answer", "sql": "SELECT * FROM fragment.ids ORDER BY 1", "output": "result"},
    ]
    assert [ask(each, f"SUBMIT '{json.dumps({'fragments': fragments})}'") for each in (db, ann)] == [ALL, "0A000"]


def test_no_system_table_counts_hidden_rows(etl, ann):
    sizes = "SELECT reltuples > 0, pg_table_size(oid) > 0 FROM pg_class WHERE relname = 'notes'"
    assert [ask(etl, sizes), ask(ann, sizes)] == [[(True, True)], [(False, False)]]
    for name in ["storage", "replicas"]:
        listed = f"SELECT count(*) > 0 FROM system.{name} WHERE table_name = 'notes'"
        assert [ask(etl, listed), ask(ann, listed)] == [[(True,)], [(False,)]]
    runs = "SELECT count(*) > 0 FROM system.instances JOIN system.queries ON id = query_id WHERE sql = 'TABLE notes'"
    assert [ask(each, "TABLE notes") and ask(each, runs) for each in (etl, ann)] == [[(True,)], [(False,)]]


def test_no_policy_reads_the_history_of_queries(etl):
    etl.execute("SELECT count(*) FROM system.query_history")
    assert ask(etl, "ALTER POLICY own ON notes USING (who IN (SELECT user_name FROM system.query_history))") == "0A000"


def test_grants_on_columns_and_places_are_listed(db, etl, ann):
    etl.execute("GRANT UPDATE (body) ON notes TO ann")
    assert ask(ann, "GRANT ALL ON PLACE '/srv' TO ann") == "42501"
    assert ask(db, "GRANT ALL ON PLACE '/srv/../etc' TO ann") == "22023"
    db.execute("GRANT ALL ON PLACE '/srv/lake/' TO ann; REVOKE INSERT ON PLACE '/srv/lake' FROM ann")
    listed = "SELECT privilege, column_name, place FROM system.grants WHERE grantee = 'ann' ORDER BY 1"
    assert ask(ann, listed) == [("SELECT", None, "/srv/lake"), ("UPDATE", "body", None)]


def test_a_simple_policy_has_the_plan_of_a_written_filter(db, etl):
    etl.execute(
        """CREATE TABLE copied (who TEXT, day DATE, amount INTEGER) WITH (bucket_by = 'who', buckets = 8);
           GRANT SELECT ON copied TO team; ALTER TABLE copied ENABLE ROW LEVEL SECURITY;
           CREATE POLICY own ON copied USING (who = current_user)"""
    )

    def plan(role, condition):
        db.execute(f"SET ROLE {role}")
        sql = f"EXPLAIN SELECT day, sum(amount) FROM copied WHERE day >= '2026-01-01' {condition} GROUP BY 1"
        lines = [line for (line,) in db.execute(sql) if line.startswith(("    ", "View"))]
        return [sorted(line.replace(",", "").split()) for line in lines]

    assert plan("ann", "") == plan("etl", "AND who = 'ann'") != plan("etl", "")
    etl.execute("CREATE MATERIALIZED VIEW daily AS SELECT who, day, sum(amount) FROM copied GROUP BY 1, 2")
    db.execute("TABLE daily")
    wait_until(lambda: ["View", "daily:", "used"] in plan("ann", ""), "the view to answer")
