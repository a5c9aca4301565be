"""DDL and grants are held, at their commit, to what they saw: rows, definitions, names and their author's rights."""

import concurrent.futures
import contextlib
import itertools
import threading

import psycopg
import pytest
from psycopg import errors

from cluster import Cluster

NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3, coordinators=2) as cluster:
        yield cluster
    assert not cluster.panics()


class Scene:
    """A schema `{s}` with a table `t`, a user `{u}`, and sessions: A and B of admins, and U and V of that user."""

    def __init__(self, cluster, stack):
        number = next(NUMBERS)
        self.cluster, self.stack, self.names = cluster, stack, {"s": f"s{number}", "u": f"u{number}"}
        self.sessions = {}
        self.run(
            """A CREATE SCHEMA {s}; CREATE USER {u} PASSWORD 'p'; GRANT USAGE ON SCHEMA {s} TO {u};
               CREATE TABLE t (id INT PRIMARY KEY, n TEXT) WITH (buckets = 2); INSERT INTO t VALUES (1, '10')"""
        )

    def connect(self, name):
        login = {"user": self.names["u"], "password": "p"} if name in "UV" else {}
        options = f"-c search_path={self.names['s']}"
        return self.stack.enter_context(
            contextlib.closing(self.cluster.connect(int(name in "BU"), options=options, **login))
        )

    def session(self, name):
        if name not in self.sessions:
            self.sessions[name] = self.connect(name)
        return self.sessions[name]

    def run(self, *steps):
        """Each step is a session's letter and SQL. Gives the last one's rows."""
        for step in steps:
            cursor = self.session(step[0]).execute(step[2:].format(**self.names))
        return cursor.description and cursor.fetchall()

    def error(self, step):
        with pytest.raises(psycopg.Error) as raised:
            self.run(step)
        return raised.value.sqlstate


@pytest.fixture
def scene(cluster):
    with contextlib.ExitStack() as stack:
        yield Scene(cluster, stack)


ADD = "B INSERT INTO t VALUES (2, '20')"
OPEN_ADD = "B BEGIN; INSERT INTO t VALUES (2, '20')"
FILL = "ALTER TABLE t ADD m INT; UPDATE t SET m = n::int"
RETYPE = f"{FILL}; ALTER TABLE t DROP n; ALTER TABLE t RENAME m TO n"
RETYPE_AND_KEEP = f"{FILL}; ALTER TABLE t RENAME n TO was; ALTER TABLE t RENAME m TO n"
COPY = "CREATE TABLE new AS SELECT * FROM t"
SWAP = "DROP TABLE t; ALTER TABLE new RENAME TO t"
MOVE = "ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT * FROM old"
ROTATE = "B ALTER TABLE t RENAME TO old; CREATE TABLE t (id INT, n TEXT)"
MIGRATIONS = {
    "rename, copy and drop": [f"A BEGIN; {MOVE}", ADD, "A DROP TABLE old"],
    "rename and copy": [f"A BEGIN; {MOVE}", ADD],
    "copy, then drop": [f"A BEGIN; {COPY}", ADD, f"A {SWAP}"],
    "copy, then truncate": [f"A BEGIN; {COPY}", ADD, "A TRUNCATE t"],
    "copy, then drop its successor": [f"A BEGIN; {COPY}", "B TRUNCATE t", ADD, f"A {SWAP}"],
    "retype": [f"A BEGIN; {RETYPE}", ADD],
    "retype, and keep the old column": [f"A BEGIN; {RETYPE_AND_KEEP}", ADD],
    "fill, then drop the column": [f"A BEGIN; {FILL}", ADD, "A ALTER TABLE t DROP n"],
    "truncate": ["A BEGIN; TRUNCATE t", ADD],
    "drop the schema": ["A BEGIN; DROP SCHEMA {s} CASCADE", ADD],
    "rotated under a lock": ["A BEGIN; LOCK t", ROTATE, f"A {COPY}", ADD, f"A {SWAP}"],
    "repeatable read": ["A BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", ADD, "A TRUNCATE t"],
}


@pytest.mark.parametrize("name", MIGRATIONS)
def test_a_migration_that_would_lose_a_confirmed_row_commits_nothing(scene, name):
    scene.run(*MIGRATIONS[name])
    assert scene.error("A COMMIT") == "40001"
    assert scene.run("A SELECT n FROM t WHERE id = 2") == [("20",)]


@pytest.mark.parametrize("migration", [RETYPE, RETYPE_AND_KEEP, MOVE])
@pytest.mark.parametrize("write", [OPEN_ADD, "B BEGIN; DELETE FROM t"])
def test_rows_for_a_column_or_table_that_was_replaced_are_refused(scene, migration, write):
    scene.run(write, f"A BEGIN; LOCK t; {migration}; COMMIT")
    assert scene.error("B COMMIT") == "40001"
    assert scene.run("B SELECT id, n::text FROM t") == [(1, "10")]


def test_a_rename_shuts_out_the_rows_that_are_under_way(scene):
    scene.run(OPEN_ADD, "A ALTER TABLE t RENAME TO old", "A CREATE TABLE new AS SELECT * FROM old")
    assert scene.error("B COMMIT") == "40001"


def test_the_rename_of_a_column_shuts_out_the_values_that_are_under_way(scene):
    scene.run(OPEN_ADD, "A ALTER TABLE t RENAME n TO was", "A ALTER TABLE t ADD m INT", "A UPDATE t SET m = was::int")
    assert scene.error("B COMMIT") == "40001"


def test_a_null_does_not_become_the_default_of_a_column_that_took_its_name(scene):
    scene.run("B BEGIN; INSERT INTO t VALUES (2, NULL)", "A ALTER TABLE t RENAME n TO was")
    scene.run("A ALTER TABLE t ADD n INT DEFAULT 7", "A UPDATE t SET n = was::int")
    assert scene.error("B COMMIT") == "40001"


def test_a_drop_takes_no_table_that_has_another_name_by_now(scene):
    scene.run("A BEGIN; DROP TABLE t PURGE", "B ALTER TABLE t RENAME TO kept")
    assert scene.error("A COMMIT") == "40001"
    assert scene.run("A TABLE kept") == [(1, "10")]


def test_a_drop_does_not_pass_over_a_copy_that_was_swapped_in(scene):
    scene.run("A BEGIN; DROP TABLE t", "B CREATE TABLE c AS TABLE t; DROP TABLE t; ALTER TABLE c RENAME TO t")
    assert scene.error("A COMMIT") == "40001"
    scene.run("A BEGIN; DROP TABLE t", "B DROP TABLE t", "A COMMIT")


def test_a_new_view_reads_nothing_else_than_it_was_defined_on(scene):
    scene.run("A BEGIN; CREATE VIEW v AS SELECT n FROM t", "B DROP TABLE t; CREATE TABLE t (id INT, other TEXT)")
    assert scene.error("A COMMIT") == "40001"
    scene.run("A BEGIN; CREATE VIEW a AS SELECT id FROM t", "B TRUNCATE t", "A COMMIT")
    scene.run("A CREATE VIEW b AS TABLE a; CREATE VIEW c AS SELECT id FROM t; CREATE VIEW d AS TABLE c")
    scene.run("A BEGIN; CREATE OR REPLACE VIEW a AS TABLE d", "B CREATE OR REPLACE VIEW c AS TABLE b")
    assert scene.error("A COMMIT") == "40001"


@pytest.mark.parametrize("first", ["", "TRUNCATE t;", "TRUNCATE t; TRUNCATE t;"])
def test_a_view_that_is_made_during_a_swap_reads_no_other_column(scene, first):
    swap = f"{first} CREATE TABLE new AS SELECT id, 'other'::TEXT AS other, n FROM t; {SWAP}"
    scene.run(f"A BEGIN; {swap}", "B CREATE VIEW v AS SELECT n FROM t")
    assert scene.error("A COMMIT") == "2BP01" and scene.run("B TABLE v") == [("10",)]
    scene.run(f"A BEGIN; CREATE OR REPLACE VIEW v AS SELECT 'own'::TEXT AS n; {swap}; COMMIT")
    scene.run("A BEGIN; TRUNCATE t", "B CREATE TEMP VIEW w AS SELECT n FROM t", "A COMMIT")
    scene.run(f"B BEGIN; DISCARD TEMP; {COPY}; {SWAP}; COMMIT")


def test_harmless_ddl_conflicts_with_no_writer(scene):
    harmless = """ALTER TABLE t ADD {0} INT DEFAULT 5; ALTER TABLE t ALTER {0} TYPE BIGINT; CREATE INDEX ON t ({0});
        COMMENT ON TABLE t IS '{0}'; GRANT SELECT ON t TO PUBLIC; ALTER TABLE t RENAME {0} TO {0}2"""
    scene.run("A ALTER TABLE t ADD unused INT", "B BEGIN; INSERT INTO t (id, n) VALUES (2, '20')")
    scene.run("A ALTER TABLE t DROP unused", f"A {harmless.format('a')}", "B COMMIT")
    scene.run(f"A BEGIN; {harmless.format('b')}", "B INSERT INTO t VALUES (3, '30', 3)", "A COMMIT")
    scene.run("A BEGIN; SAVEPOINT s; TRUNCATE t; ROLLBACK TO s", "B DELETE FROM t WHERE id = 1", "A COMMIT")
    assert scene.run("A SELECT * FROM t ORDER BY id") == [(2, "20", 5, 5), (3, "30", 3, 5)]


def test_each_statement_by_itself_succeeds_under_a_feed(scene):
    done, keys = threading.Event(), itertools.count(2)

    def feed(session):
        while not done.is_set():
            with contextlib.suppress(errors.UndefinedTable):
                session.execute(f"INSERT INTO t (id) VALUES ({next(keys)})")

    statements = ["TRUNCATE t", "ALTER TABLE t ADD m INT DEFAULT 1", "ALTER TABLE t DROP m", "DROP TABLE t"]
    statements += ["UNDROP TABLE t", "ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO t"]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        feeds = [pool.submit(feed, scene.connect(name)) for name in "ABB"]
        try:
            for number, statement in enumerate(statements * 4):
                scene.session("A").execute(statement, prepare=number % 2 == 0)
        finally:
            done.set()
    for ended in feeds:
        ended.result()


@pytest.mark.parametrize("edit", ["REVOKE SELECT ON t FROM {u}", "ALTER TABLE t OWNER TO {u}"])
def test_a_change_of_grants_is_not_lost_with_a_truncated_table(scene, edit):
    scene.run("A GRANT SELECT ON t TO {u}", f"A BEGIN; {edit}", "B TRUNCATE t")
    assert scene.error("A COMMIT") == "40001"


def test_a_grant_is_not_lost_with_a_table_that_another_made_first(scene):
    scene.run("A BEGIN; CREATE TABLE IF NOT EXISTS x (n INT); GRANT SELECT ON x TO {u}", "B CREATE TABLE x (n INT)")
    assert scene.error("A COMMIT") == "42P07"


@pytest.mark.parametrize(
    "use",
    [
        "ALTER TABLE x ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY few ON x USING (n > 0)",
        "GRANT SELECT (n) ON x TO {u}",
        "DELETE FROM x",
        "UPDATE x SET n = 2",
        "SELECT count(*) FROM x",
        "LOCK x",
        "TRUNCATE x",
        "DROP TABLE x",
    ],
)
def test_nor_is_any_other_use_of_such_a_table(scene, use):
    scene.run("A BEGIN; CREATE TABLE IF NOT EXISTS x (n INT)", "B CREATE TABLE x AS SELECT 1 AS n", f"A {use}")
    assert scene.error("A COMMIT") == "42P07"
    scene.run("B DROP TABLE x", f"A BEGIN; CREATE TABLE IF NOT EXISTS x (n INT); {use}; COMMIT")


@pytest.mark.parametrize("removal", ["TRUNCATE t", "DROP TABLE t PURGE", "ALTER TABLE t DROP n"])
def test_a_table_that_was_read_is_locked_though_the_transaction_brings_it_back(scene, removal):
    copy = "A BEGIN; CREATE TABLE old AS TABLE t"
    scene.run(copy, "B INSERT INTO t VALUES (2, '20')", "B DROP TABLE t")
    assert scene.error(f"A UNDROP TABLE t; {removal}; COMMIT") == "40001"
    scene.run("A ROLLBACK", "B UNDROP TABLE t", copy, "B DROP TABLE t", f"A UNDROP TABLE t; {removal}; COMMIT")
    assert scene.run("B SELECT count(*) FROM old") == [(2,)]


@pytest.mark.parametrize("truncations", [1, 18])
def test_a_revoke_binds_a_reader_of_the_version_before_a_truncation(scene, truncations):
    scene.run("A GRANT SELECT ON t TO {u}", "U BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t", "A TRUNCATE t")
    assert scene.run("U TABLE t") == [(1, "10")]
    scene.run(*["A TRUNCATE t"] * (truncations - 1), "A REVOKE SELECT ON t FROM {u}")
    assert scene.error("U TABLE t") == "42501"


OWNED_BY_GROUP = "CREATE ROLE {u}g; GRANT {u}g TO {u}; ALTER TABLE t OWNER TO {u}g"
# What gives the user a right, what the user holds open, and what takes the right away.
REVOCATIONS = [
    ("ALTER ROLE {u} SUPERUSER", "ALTER ROLE {u} SUPERUSER", "ALTER ROLE {u} NOSUPERUSER"),
    (OWNED_BY_GROUP, "GRANT SELECT ON t TO {u}", "REVOKE {u}g FROM {u}"),
    ("ALTER TABLE t OWNER TO {u}", "ALTER TABLE t OWNER TO {u}", "ALTER TABLE t OWNER TO admin"),
    ("ALTER TABLE t OWNER TO {u}", "DROP TABLE t PURGE", "ALTER TABLE t OWNER TO admin"),
    ("GRANT TRUNCATE ON t TO {u}", "TRUNCATE t", "REVOKE TRUNCATE ON t FROM {u}"),
    ("GRANT CREATE ON SCHEMA {s} TO {u}", "CREATE TABLE x (n INT)", "REVOKE CREATE ON SCHEMA {s} FROM {u}"),
    (
        "ALTER SCHEMA {s} OWNER TO {u}",
        "ALTER SCHEMA {s} OWNER TO {u}",
        "DROP SCHEMA {s} CASCADE; CREATE SCHEMA {s}; CREATE TABLE t AS SELECT 1 AS id, '10' AS n",
    ),
]


@pytest.mark.parametrize("then", ["TABLE t", "COMMIT"])
@pytest.mark.parametrize(("given", "held", "taken"), REVOCATIONS)
def test_an_open_transaction_keeps_no_right_that_was_taken_away(scene, given, held, taken, then):
    scene.run(f"A {given}", f"U BEGIN; {held}", f"A {taken}")
    assert scene.error(f"U {then}") == "40001"
    assert scene.error("V TABLE t") == "42501"
    assert scene.run("A TABLE t") == [(1, "10")]


@pytest.mark.parametrize("held", ["ALTER ROLE {u} PASSWORD 'mine'", "INSERT INTO t VALUES (2, '20')"])
def test_a_role_that_was_dropped_commits_nothing(scene, held):
    scene.run("A GRANT INSERT ON t TO {u}", f"U BEGIN; {held}", "A DROP ROLE {u}; CREATE USER {u} PASSWORD 'p'")
    assert scene.error("U COMMIT") == "42501"
    assert scene.run("V SELECT 1", "A TABLE t") == [(1, "10")]


def test_a_grant_does_not_go_to_a_namesake(scene):
    scene.run("A BEGIN; GRANT SELECT ON t TO {u}", "B DROP ROLE {u}; CREATE USER {u} PASSWORD 'p'")
    assert scene.error("A COMMIT") == "40001"


def test_a_schema_that_is_not_committed_lends_no_rights_on_its_rival(scene):
    scene.run("A GRANT CREATE ON DATABASE berth TO {u}", "U BEGIN; CREATE SCHEMA {s}x")
    scene.run("A CREATE SCHEMA {s}x; CREATE TABLE {s}x.t (n INT); GRANT SELECT ON {s}x.t TO PUBLIC")
    assert scene.error("U TABLE {s}x.t") == "42P06"


@pytest.mark.parametrize(
    "steps",
    [
        ["A DROP TABLE t", "A BEGIN; UNDROP TABLE t", "B UNDROP TABLE t"],
        ["A DROP TABLE t", "A BEGIN; PURGE TABLE t", "B UNDROP TABLE t"],
        ["A BEGIN; DROP TABLE t; UNDROP TABLE t"],
    ],
)
def test_the_bin_gives_up_no_table_that_has_changed_since(scene, steps):
    scene.run(*steps, "B ALTER TABLE t ADD c INT; INSERT INTO t VALUES (2, '20', 42)", "B DROP TABLE t")
    assert scene.error("A COMMIT") == "40001"
    assert scene.run("A UNDROP TABLE t", "A SELECT * FROM t ORDER BY id") == [(1, "10", None), (2, "20", 42)]


def test_undrop_and_purge_see_the_drops_of_their_transaction(scene):
    scene.run("A DROP TABLE t", "A CREATE TABLE t AS SELECT 2 AS id")
    scene.run("A BEGIN; INSERT INTO t VALUES (3); DROP TABLE t; UNDROP TABLE t; UPDATE t SET id = id + 1; COMMIT")
    assert scene.run("B SELECT * FROM t ORDER BY id") == [(3,), (4,)]
    scene.run("A CREATE TABLE x AS SELECT 5 AS id; DROP TABLE x; UNDROP TABLE x")
    assert scene.run("B TABLE x") == [(5,)]
    for write in ["INSERT INTO u VALUES (2, '20')", "UPDATE u SET n = '11'"]:
        assert scene.run("A BEGIN; UNDROP TABLE t AS u", "A TABLE u") == [(1, "10")]
        assert scene.error(f"A {write}") == "0A000"
        scene.run("A ROLLBACK")
    scene.run("A DROP TABLE t; PURGE TABLE t")
    assert scene.error("B UNDROP TABLE t") == "42P01"


def test_undrop_brings_back_the_namesake_that_a_transaction_dropped_last(scene):
    scene.run("A CREATE TABLE u AS SELECT 2 AS id", "A DROP TABLE u; ALTER TABLE t RENAME TO u; DROP TABLE u")
    assert scene.run("A UNDROP TABLE u", "A SELECT id FROM u") == [(1,)]
    scene.run("A BEGIN; CREATE TABLE w AS SELECT 3 AS id; DROP TABLE w; ALTER TABLE u RENAME TO w; DROP TABLE w")
    assert scene.run("A UNDROP TABLE w; COMMIT", "A SELECT id FROM w") == [(1,)]


@pytest.mark.parametrize("has_others", [False, True])
def test_a_temporary_table_that_was_given_up_never_stands_for_a_lasting_one(scene, has_others):
    if has_others:
        scene.run("B CREATE TEMP TABLE other (id INT)")
    for name in "AB":
        scene.run(f"{name} BEGIN; CREATE TEMP TABLE t (id INT)")
        with scene.session(name).cursor().copy(f"COPY t FROM STDIN (LABEL '{scene.names['s']}')") as rows:
            rows.write("7\n")
        scene.run(f"{name} COMMIT")
    for statement in ["TRUNCATE t", "DROP TABLE t", "INSERT INTO t VALUES (8)", "ALTER TABLE t DROP n", "TABLE t"]:
        assert scene.error(f"B {statement}") == "58000"
    assert scene.run("B DISCARD TEMP", "B CREATE TEMP TABLE other (id INT)", "B TABLE t") == [(1, "10")]


def test_no_session_names_the_temporary_tables_of_another(scene):
    own = "U SELECT nspname FROM pg_namespace WHERE oid = pg_my_temp_schema()"
    [(schema,)] = scene.run("U CREATE TEMP TABLE x AS SELECT 1 AS n", own)
    assert scene.run(f"U TABLE {schema}.x") == [(1,)]
    for statement in ["CREATE TEMP VIEW v AS SELECT * FROM {}.x", "TRUNCATE {}.x", "SET search_path = {}; TABLE x"]:
        assert scene.error(f"V {statement.format(schema)}") == "42P01"


def test_pg_temp_has_its_place_on_the_search_path(scene):
    scene.run("A SET search_path = pg_temp, {s}", "A CREATE TABLE t AS SELECT 2 AS id")
    assert (scene.run("A TABLE t"), scene.run("B TABLE t")) == ([(2,)], [(1, "10")])
    assert scene.run("A SET search_path = {s}, pg_temp", "A TABLE t") == [(1, "10")]


@pytest.mark.parametrize(
    "steps",
    [
        ["A BEGIN ISOLATION LEVEL REPEATABLE READ", "A RESET ALL"],
        ["A SET default_transaction_isolation = 'repeatable read'", "A BEGIN", "A RESET default_transaction_isolation"],
    ],
)
def test_a_block_keeps_its_isolation_level_when_settings_are_reset(scene, steps):
    assert scene.run(*steps, "A TABLE t", ADD, "A TABLE t") == [(1, "10")]
    assert scene.run("A COMMIT", "A SHOW transaction_isolation") == [("read committed",)]


def test_a_rollback_to_a_savepoint_closes_later_cursors(scene):
    scene.run("A BEGIN; DECLARE a CURSOR FOR TABLE t; SAVEPOINT s; DECLARE b CURSOR FOR TABLE t; ROLLBACK TO s")
    assert scene.run("A FETCH ALL FROM a") == [(1, "10")]
    assert scene.error("A FETCH ALL FROM b") == "34000"


def test_parameters_have_the_types_of_a_table_that_another_coordinator_has_just_replaced(scene):
    for _ in range(3):
        scene.run(
            "A DROP TABLE t; CREATE TABLE t (at DATE)", "B TABLE t", "A DROP TABLE t; CREATE TABLE t (at TIMESTAMP)"
        )
        scene.session("B").execute("INSERT INTO t VALUES (%s)", ["2024-01-01 10:30:00"])
        assert scene.run("A SELECT at::text FROM t") == [("2024-01-01 10:30:00",)]


def test_the_execute_of_an_update_is_run_again_like_any(scene):
    def count_up(session):
        session.execute("PREPARE bump AS UPDATE t SET n = (n::int + 1)::text")
        for _ in range(10):
            session.execute("EXECUTE bump")

    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(count_up, [scene.connect(name) for name in "AABB"]))
    assert scene.run("A TABLE t") == [(1, "50")]


def test_the_first_block_after_a_coordinators_start_has_nobody_to_conflict_with(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    with cluster.connect(autocommit=False) as db:
        db.execute("INSERT INTO t VALUES (1)")
    assert cluster.sql("TABLE t") == [(1,)]


INDEXED = "A CREATE INDEX i ON t (n); CREATE TABLE other (n INT)"
TAKE_NAME = [
    "CREATE TABLE i (n INT)",
    "CREATE TABLE i AS SELECT 1 AS n",
    "CREATE OR REPLACE VIEW i AS SELECT 1 AS n",
    "CREATE MATERIALIZED VIEW i AS SELECT count(*) FROM other",
    "CREATE INDEX i ON other (n)",
    "ALTER TABLE other RENAME TO i",
    "DROP TABLE other; UNDROP TABLE other AS i",
    "CREATE SCHEMA {s}x; CREATE TABLE {s}x.i (n INT); ALTER TABLE {s}x.i SET SCHEMA {s}",
    "CREATE SCHEMA {s}x; CREATE TABLE {s}x.m (n INT); CREATE INDEX i ON {s}x.m (n); ALTER TABLE {s}x.m SET SCHEMA {s}",
]
NAMESAKES = "A SELECT count(*) FROM pg_class WHERE relname = 'i' AND relnamespace = '{s}'::regnamespace"


@pytest.mark.parametrize("take", TAKE_NAME)
def test_nothing_takes_the_name_of_an_index(scene, take):
    scene.run(INDEXED)
    assert scene.error(f"B {take}") == "42P07"
    scene.run("B CREATE TABLE IF NOT EXISTS i (n INT); TRUNCATE t")
    assert scene.run(NAMESAKES) == [(1,)]
    assert scene.run(f"B DROP INDEX i; {take}", NAMESAKES) == [(1,)]


@pytest.mark.parametrize("take", TAKE_NAME)
@pytest.mark.parametrize("first, second", ["AB", "BA"])
def test_an_index_and_another_cannot_take_one_name_at_once(scene, take, first, second):
    scene.run("A CREATE TABLE other (n INT)", "A BEGIN; CREATE INDEX i ON t (n)", f"B BEGIN; {take}", f"{first} COMMIT")
    assert scene.error(f"{second} COMMIT") == "40001"
    assert scene.run(NAMESAKES) == [(1,)]


def test_an_index_that_comes_back_gets_a_free_name(scene, tmp_path):
    scene.run(INDEXED, "A CREATE INDEX i1 ON t (id)", f"A BACKUP TO '{tmp_path}'")
    scene.run("A DROP TABLE t; CREATE TABLE i (n INT); UNDROP TABLE t")
    scene.run(f"A RESTORE TABLE {{s}}.t AS copy FROM '{tmp_path}'")
    indexes = scene.run("A SELECT tablename, indexname FROM pg_indexes WHERE schemaname = '{s}' AND indexname ~ '^i'")
    assert sorted(indexes) == [("copy", "i11"), ("copy", "i3"), ("t", "i1"), ("t", "i2")]
    assert scene.error(f"A RESTORE TABLE {{s}}.t AS i1 FROM '{tmp_path}'") == "42P07"
