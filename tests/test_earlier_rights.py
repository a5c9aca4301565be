"""In old transactions and snapshots, a table or a view that has changed since needs the rights of then and of today."""

import json

import pytest

import releases
from cluster import BERTH, ask
from doors import flight_as, log_in, over_flight, over_http

OPEN = [(1,)]
OLD = "BEGIN ISOLATION LEVEL REPEATABLE READ"
SETUP = """CREATE USER ann PASSWORD 'p'; CREATE USER auditor PASSWORD 'p' IN ROLE pg_read_all_data; CREATE ROLE bob;
           GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE TABLE t WITH (buckets = 1) AS SELECT generate_series(1, 2) AS n;
           ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON t USING (n = 1); GRANT SELECT ON t TO ann, bob"""
WIDEN = "ALTER POLICY first ON t USING (true)"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql(SETUP)
    return cluster


@pytest.fixture(params=["transaction", "snapshot"])
def go_back(cluster, request):
    """Keeps a session at the present version."""

    def go(session):
        if request.param == "transaction":
            session.execute(f"{OLD}; SELECT count(*) FROM pg_class; SAVEPOINT s")
        else:
            cluster.sql("CREATE SNAPSHOT s")
            session.execute("SET berth.as_of = 's'; BEGIN; SAVEPOINT s")

    return go


def attempt(session, sql):
    answer = ask(session, sql)
    session.execute("ROLLBACK TO s")
    return answer


@pytest.mark.parametrize(("read", "expected"), [("t", "42501"), ("v", OPEN)])
def test_many_truncates_lift_no_policy_in_an_old_transaction(cluster, read, expected):
    with log_in(cluster, "auditor") as old, cluster.connect() as db:
        old.execute("CREATE VIEW v AS TABLE t")
        old.execute(OLD)
        assert ask(old, f"TABLE {read}") == OPEN
        if read == "v":
            db.execute("DROP VIEW v; CREATE TABLE v (n INT) WITH (buckets = 1)")
        for _ in range(20):
            db.execute(f"TRUNCATE {read}")
        assert ask(old, f"TABLE {read}") == expected


@pytest.mark.parametrize(
    ("read", "change", "expected"),
    [
        ("t", "TRUNCATE t; ALTER TABLE t DISABLE ROW LEVEL SECURITY", OPEN),
        ("t", f"TRUNCATE t; {WIDEN}", OPEN),
        ("t", f"DELETE FROM t WHERE n = 2; {WIDEN}", OPEN),
        ("t", "UPDATE t SET n = 1; ALTER ROLE ann BYPASSRLS", OPEN),
        ("t", "TRUNCATE t; ALTER TABLE t OWNER TO ann", OPEN),
        ("t", "ALTER TABLE t ADD r INT; CREATE POLICY every ON t USING (true)", OPEN),
        ("t", "TRUNCATE t; ALTER POLICY first ON t USING (n = 2)", []),
        ("v", "TRUNCATE t; ALTER VIEW v OWNER TO admin", OPEN),
        ("v", f"TRUNCATE t; {WIDEN}", OPEN),
        ("t", "TRUNCATE t", OPEN),
        ("t", "ALTER POLICY first ON t USING (n = 2)", [(2,)]),
    ],
)
def test_a_row_of_an_earlier_form_passes_the_policies_of_both_times(cluster, go_back, read, change, expected):
    cluster.sql("CREATE VIEW v AS SELECT n FROM t; ALTER VIEW v OWNER TO bob; GRANT SELECT ON v TO ann")
    with log_in(cluster, "ann") as ann:
        go_back(ann)
        assert ask(ann, f"SELECT n FROM {read}") == OPEN
        cluster.sql(change)
        assert ask(ann, f"SELECT n FROM {read}") == expected


@pytest.mark.parametrize(
    ("read", "change"),
    [
        ("t", "ALTER TABLE t DROP s; CREATE POLICY every ON t USING (true)"),
        ("v", "CREATE OR REPLACE VIEW v AS SELECT n FROM t WHERE n = 1; ALTER VIEW v OWNER TO admin"),
        ("w", f"CREATE OR REPLACE VIEW w AS SELECT n FROM v WHERE n = 1; {WIDEN}"),
    ],
)
def test_a_later_policy_or_owner_opens_no_earlier_definition(cluster, read, change):
    cluster.sql("ALTER TABLE t ADD s INT; CREATE VIEW v AS SELECT n FROM t; ALTER VIEW v OWNER TO bob")
    cluster.sql("CREATE VIEW w AS TABLE v; GRANT SELECT ON v, w TO ann")
    with log_in(cluster, "ann") as ann:
        ann.execute(OLD)
        assert ask(ann, f"SELECT n FROM {read}") == OPEN
        cluster.sql(change)
        assert ask(ann, f"SELECT n FROM {read}") == OPEN


@pytest.mark.parametrize(
    "widening",
    [
        "GRANT SELECT ON vault.u TO ann",
        "GRANT SELECT ON vault.u TO PUBLIC",
        "GRANT SELECT (secret) ON vault.u TO ann",
        "GRANT bob TO ann",
        "GRANT pg_read_all_data TO ann",
        "ALTER TABLE vault.u OWNER TO ann",
    ],
)
def test_a_later_right_opens_no_deleted_row(cluster, go_back, widening):
    cluster.sql("""CREATE SCHEMA vault; CREATE TABLE vault.u WITH (buckets = 1) AS SELECT 1 AS k, 2 AS secret;
                   GRANT USAGE ON SCHEMA vault TO PUBLIC; GRANT SELECT ON vault.u TO bob""")
    with log_in(cluster, "ann") as ann, log_in(cluster, "ann") as today:
        go_back(ann)
        cluster.sql(f"DELETE FROM vault.u; {widening}")
        assert ask(today, "SELECT secret FROM vault.u") == []
        for sql in "SELECT secret FROM vault.u", "EXPLAIN SELECT secret FROM vault.u", "SELECT secre FROM vault.u":
            assert attempt(ann, sql) == "42501", sql
        assert ask(ann, "SELECT relname FROM pg_class WHERE relname = 'u'") == []


@pytest.mark.parametrize("giving", ["ALTER TABLE t OWNER TO ann", "GRANT bob TO ann"])
def test_a_later_owner_cannot_change_the_rights_of_then(cluster, giving):
    cluster.sql("ALTER TABLE t OWNER TO bob")
    with log_in(cluster, "ann") as ann:
        ann.execute(f"{OLD}; TABLE t; SAVEPOINT s")
        cluster.sql(f"DELETE FROM t WHERE n = 2; {giving}")
        for own in "ALTER TABLE t DISABLE ROW LEVEL SECURITY", WIDEN, "ALTER TABLE t OWNER TO ann":
            ann.execute(own)
            assert attempt(ann, "TABLE t") == "42501", own


@pytest.mark.parametrize(
    ("giving", "own"),
    [
        ("GRANT bob TO ann", "SET ROLE bob; CREATE TEMP VIEW u AS TABLE t; GRANT SELECT ON u TO PUBLIC; RESET ROLE"),
        ("GRANT bob TO ann", "CREATE VIEW u AS TABLE t; GRANT SELECT ON u TO PUBLIC; ALTER VIEW u OWNER TO bob"),
        (f"ALTER VIEW w OWNER TO ann; {WIDEN}", "CREATE OR REPLACE VIEW w AS TABLE t; CREATE VIEW u AS TABLE w"),
    ],
)
def test_a_view_that_is_made_by_a_later_right_opens_no_deleted_row(cluster, giving, own):
    cluster.sql("CREATE VIEW w AS SELECT n FROM t WHERE false; GRANT SELECT ON w TO ann")
    cluster.sql("ALTER TABLE t OWNER TO bob; ALTER VIEW w OWNER TO bob")
    with log_in(cluster, "ann") as ann:
        ann.execute(f"{OLD}; TABLE t")
        cluster.sql(f"DELETE FROM t WHERE n = 2; {giving}")
        assert (ask(ann, own) or ask(ann, "TABLE u")) == "42501"


def test_others_new_tables_and_roles_leave_a_transaction_its_own_views(cluster):
    with log_in(cluster, "ann") as ann, log_in(cluster, "auditor") as other:
        ann.execute(f"{OLD}; TABLE t; CREATE TEMP VIEW u AS TABLE t")
        cluster.sql("TRUNCATE t; CREATE ROLE late IN ROLE bob")
        other.execute("CREATE TEMP TABLE scratch (n INT); CREATE TABLE own (n INT) WITH (buckets = 1)")
        assert ask(ann, "TABLE u") == OPEN


DENY = "NOT EXISTS (SELECT FROM list WHERE list.n = t.n)"
HIDE_LIST = "DELETE FROM t WHERE n = 2; ALTER TABLE list ENABLE ROW LEVEL SECURITY"


@pytest.mark.parametrize(
    ("setup", "read", "change"),
    [
        ("SELECT 1", "t", "DELETE FROM list; CREATE POLICY listed ON t USING (n IN (TABLE list))"),
        (f"ALTER POLICY first ON t USING ({DENY})", "t", HIDE_LIST),
        (f"ALTER POLICY first ON t USING ({DENY})", "t", f"{HIDE_LIST}; {WIDEN}"),
        (
            f"""{WIDEN}; CREATE VIEW v AS SELECT n FROM t WHERE {DENY}; ALTER VIEW v OWNER TO bob;
                GRANT SELECT ON v TO ann; REVOKE SELECT ON t FROM ann""",
            "v",
            HIDE_LIST,
        ),
        (
            f"""{WIDEN}; CREATE VIEW v AS TABLE t ORDER BY n LIMIT 1; ALTER VIEW v OWNER TO bob;
                GRANT SELECT ON v TO ann; REVOKE SELECT ON t FROM ann""",
            "v",
            "UPDATE t SET n = 1 WHERE n = 2; ALTER POLICY first ON t USING (n > 1)",
        ),
    ],
    ids=["a later policy reads a list", "a hidden list", "a hidden list, unread today", "a view's list", "a limit"],
)
def test_rows_that_choose_others_are_not_read_under_two_times_policies(cluster, go_back, setup, read, change):
    cluster.sql("CREATE TABLE list WITH (buckets = 1) AS SELECT 2 AS n; GRANT SELECT ON list TO ann, bob")
    cluster.sql(setup)
    with log_in(cluster, "ann") as ann, log_in(cluster, "ann") as today:
        assert ask(today, f"TABLE {read}") == OPEN
        go_back(ann)
        cluster.sql(change)
        assert ask(today, f"TABLE {read}") in (OPEN, [])
        assert attempt(ann, f"TABLE {read}") == ("42501" if ask(ann, "SHOW berth.as_of") == [("s",)] else "40001")


def test_a_list_is_read_as_it_was_while_the_policies_stay(cluster):
    cluster.sql("CREATE TABLE list WITH (buckets = 1) AS SELECT 2 AS n; GRANT SELECT ON list TO ann")
    cluster.sql(f"ALTER POLICY first ON t USING ({DENY})")
    with log_in(cluster, "ann") as ann:
        ann.execute(f"{OLD}; TABLE t")
        cluster.sql("DELETE FROM t WHERE n = 2; DELETE FROM list; GRANT INSERT ON t TO bob")
        assert ask(ann, "TABLE t") == OPEN


@pytest.mark.parametrize("read", ["t", "v"])
@pytest.mark.parametrize("change", ["INSERT INTO allowed VALUES (2)", "TRUNCATE barred"])
def test_a_later_right_to_write_a_policys_table_opens_no_deleted_row(cluster, read, change):
    condition = "n IN (TABLE allowed) OR n NOT IN (TABLE listed)"
    cluster.sql(f"""CREATE TABLE allowed AS SELECT 1 AS n; CREATE TABLE barred AS SELECT 2 AS n;
                    CREATE VIEW listed AS TABLE barred; CREATE VIEW v AS SELECT n FROM t WHERE {condition};
                    GRANT SELECT ON allowed, listed, v TO ann; ALTER POLICY first ON t USING ({condition})""")
    with log_in(cluster, "ann") as ann:
        ann.execute(OLD)
        assert ask(ann, f"TABLE {read}") == OPEN
        cluster.sql("DELETE FROM t WHERE n = 2; GRANT ALL ON allowed, barred TO ann")
        ann.execute(change)
        assert ask(ann, f"TABLE {read} ORDER BY n") == "40001"
        ann.execute(f"ROLLBACK; {OLD}; TABLE {read}")
        cluster.sql("INSERT INTO t VALUES (2)")
        ann.execute("INSERT INTO allowed VALUES (3)")
        assert ask(ann, f"TABLE {read}") == OPEN


def test_an_owner_of_both_times_lifts_its_own_policy(cluster):
    cluster.sql("ALTER TABLE t OWNER TO ann; ALTER TABLE t FORCE ROW LEVEL SECURITY")
    with log_in(cluster, "ann") as ann:
        ann.execute(f"{OLD}; TABLE t")
        cluster.sql("DELETE FROM t WHERE n = 2")
        ann.execute("ALTER TABLE t NO FORCE ROW LEVEL SECURITY")
        assert ask(ann, "TABLE t ORDER BY n") == [(1,), (2,)]


def test_a_later_membership_opens_no_earlier_form(cluster, go_back):
    cluster.sql("CREATE VIEW v AS TABLE t; GRANT SELECT ON v TO bob; GRANT bob TO auditor")
    with log_in(cluster, "ann") as ann:
        go_back(ann)
        cluster.sql("DELETE FROM t WHERE n = 2; GRANT bob TO ann")
        ann.execute("SET ROLE bob")
        assert ask(ann, "SELECT reltuples FROM pg_class WHERE relname = 't'") == []
        assert ask(ann, "TABLE v") == "42501"


def test_an_earlier_member_still_acts_as_its_group(cluster, go_back):
    cluster.sql("CREATE VIEW v AS TABLE t; GRANT SELECT ON v TO bob; GRANT bob TO ann")
    with log_in(cluster, "ann") as ann:
        go_back(ann)
        cluster.sql("DELETE FROM t WHERE n = 2; CREATE ROLE other")
        ann.execute("SET ROLE bob")
        assert ask(ann, "TABLE v ORDER BY n") == [(1,), (2,)]


def test_a_dropped_owner_closes_its_view_in_an_old_transaction(cluster):
    cluster.sql("CREATE VIEW v AS TABLE t; ALTER VIEW v OWNER TO bob")
    with log_in(cluster, "auditor") as old:
        old.execute(OLD)
        assert ask(old, "TABLE v") == OPEN
        cluster.sql("DROP VIEW v; DROP ROLE bob")
        assert ask(old, "TABLE v") == "42501"


def test_no_door_shows_what_a_policy_hid_then(cluster, go_back):
    cluster.sql("CREATE MATERIALIZED VIEW m AS SELECT n, count(*) FROM t GROUP BY 1")
    plan = json.dumps({"fragments": [{"id": "all", "sql": "SELECT n FROM t", "output": "result"}]})
    with log_in(cluster, "ann") as ann, log_in(cluster, "ann") as today:
        go_back(ann)
        cluster.sql("DELETE FROM t WHERE n = 2; INSERT INTO t VALUES (3); ALTER TABLE t DISABLE ROW LEVEL SECURITY")
        # In turn, so that each finds the other's plan and result.
        for _ in range(3):
            assert [ask(it, "SELECT max(n) FROM t") for it in (today, ann)] == [[(3,)], OPEN]
        assert ask(ann, "SELECT n, count(*) FROM t GROUP BY 1") == [(1, 1)]
        assert ask(ann, "SELECT count(*) FROM t WHERE 1 / (n - 2) < 0") == OPEN
        assert ask(ann, "SELECT reltuples < 1 FROM pg_class WHERE relname = 't'") == [(True,)]
        with ann.cursor().copy("COPY t TO STDOUT") as copy:
            assert [bytes(row) for row in copy] == [b"1\n"]
        assert attempt(ann, f"SUBMIT '{plan}'") == OPEN
        for sql in "EXPLAIN TABLE t", "EXPLAIN ANALYZE TABLE t", "SET LOCAL row_security = off; TABLE t":
            assert attempt(ann, sql) == "42501", sql


def test_http_and_flight_read_a_snapshot_under_the_policies_of_then(cluster):
    cluster.sql("CREATE SNAPSHOT s")
    cluster.sql(f"TRUNCATE t; {WIDEN}")
    assert over_http(cluster, "ann", "SET berth.as_of = 's'; TABLE t") == OPEN
    cluster.sql("ALTER ROLE ann SET berth.as_of = 's'")
    assert over_flight(cluster, "ann", "TABLE t") == OPEN
    with flight_as(cluster, "ann") as db:
        assert db.adbc_get_table_schema("t").names == ["n"]


def test_each_snapshot_keeps_its_own_rights_through_drops_and_restarts(cluster):
    cluster.sql("INSERT INTO t VALUES (3), (4)")
    for n in range(1, 5):
        cluster.sql(f"ALTER POLICY first ON t USING (n = {n})")
        cluster.sql(f"CREATE SNAPSHOT s{n}")
    cluster.sql(f"TRUNCATE t; {WIDEN}; CREATE USER late PASSWORD 'p' IN ROLE bob")
    for name in "s2", "s4":
        cluster.sql(f"DROP SNAPSHOT {name}")
    cluster.coordinators[0].restart()
    for n in 1, 3:
        assert over_http(cluster, "ann", f"SET berth.as_of = 's{n}'; TABLE t") == [(n,)]
    assert "an admin can read it" in over_http(cluster, "late", "SET berth.as_of = 's1'; TABLE t")


def test_a_policy_of_then_that_reads_a_table_closes_a_snapshot(cluster):
    cluster.sql("CREATE TABLE allowed AS SELECT 1 AS n; GRANT SELECT ON allowed TO ann")
    cluster.sql("ALTER POLICY first ON t USING (n IN (TABLE allowed))")
    cluster.sql("CREATE SNAPSHOT s")
    cluster.sql(f"TRUNCATE t; {WIDEN}; UPDATE allowed SET n = 2")
    assert "permission denied" in over_http(cluster, "ann", "SET berth.as_of = 's'; TABLE t")


def test_a_table_that_only_a_snapshot_has_is_the_admins(cluster):
    make = "CREATE TABLE own WITH (buckets = 1) AS SELECT 2 AS n"
    with log_in(cluster, "ann") as ann:
        ann.execute(make)
        cluster.sql("CREATE SNAPSHOT earlier")
        for _ in range(4):
            ann.execute("DROP TABLE own")
            ann.execute(make)
        cluster.sql("REASSIGN OWNED BY ann TO bob")
        cluster.sql("RESTORE TABLE own AS copy FROM SNAPSHOT earlier")
        assert ask(ann, "TABLE own") == ask(ann, "TABLE copy") == "42501"
        ann.execute("SET berth.as_of = 'earlier'")
        assert ask(ann, "TABLE own") == "42501"
    assert cluster.sql("TABLE copy") == [(2,)]


def test_a_copy_from_a_snapshot_is_open_to_nobody_whom_it_was_not_then(cluster):
    cluster.sql("CREATE SNAPSHOT s")
    cluster.sql(
        "TRUNCATE t; ALTER TABLE t DISABLE ROW LEVEL SECURITY; DROP POLICY first ON t; ALTER TABLE t OWNER TO ann"
    )
    cluster.sql("RESTORE TABLE t AS copy FROM SNAPSHOT s")
    with log_in(cluster, "ann") as ann, log_in(cluster, "auditor") as auditor:
        assert [ask(ann, "TABLE copy"), ask(auditor, "TABLE copy")] == ["42501", []]


@pytest.mark.without_history
def test_a_snapshot_without_its_rights_opens_only_unchanged_tables(start_cluster, monkeypatch):
    monkeypatch.setattr("cluster.BERTH", releases.V0_2_1)
    cluster = start_cluster(workers=1)
    cluster.sql(f"{SETUP}; CREATE TABLE same AS SELECT 1 AS n; GRANT SELECT ON same TO ann")
    cluster.sql("CREATE SNAPSHOT before")
    for node in cluster.workers + cluster.coordinators:
        node.argv[0] = str(BERTH)
        node.restart()
    cluster.sql("CREATE SNAPSHOT during")
    cluster.sql(f"DELETE FROM t WHERE n = 2; {WIDEN}")
    for step in "SELECT 1", "FINISH UPGRADE":
        cluster.sql(step)
        for name in "before", "during":
            assert "an admin can read it" in over_http(cluster, "ann", f"SET berth.as_of = '{name}'; TABLE t")
            assert over_http(cluster, "ann", f"SET berth.as_of = '{name}'; TABLE same") == OPEN
    cluster.sql("CREATE SNAPSHOT after")
    cluster.sql("TRUNCATE t")
    assert over_http(cluster, "ann", "SET berth.as_of = 'after'; TABLE t") == OPEN
    cluster.sql("RESTORE TABLE t FROM SNAPSHOT before")
    assert cluster.sql("SELECT count(*) FROM t") == [(2,)]
