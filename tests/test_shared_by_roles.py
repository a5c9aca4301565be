"""No role spoils for another what they share, or gets more rights through a view than it has."""

import json

import psycopg
import pytest

from cluster import Cluster, ask


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3) as cluster:
        cluster.sql(
            """CREATE USER ann PASSWORD 'p'; CREATE USER etl PASSWORD 'p'; CREATE SCHEMA AUTHORIZATION ann;
               CREATE SCHEMA sales AUTHORIZATION etl; CREATE TABLE secret AS SELECT 42 AS n"""
        )
        yield cluster
    assert not cluster.panics()


def log_in(cluster, user):
    return cluster.connect(user=user, password="p")


@pytest.fixture
def ann(cluster):
    with log_in(cluster, "ann") as db:
        yield db


@pytest.fixture
def etl(cluster):
    with log_in(cluster, "etl") as db:
        yield db


def test_replacing_a_view_needs_the_rights_that_making_it_does(db, ann, etl):
    etl.execute("CREATE TABLE sales.granted AS SELECT 1 AS n; GRANT SELECT ON sales.granted TO ann")
    ann.execute("CREATE TEMP VIEW v AS SELECT 0 AS x")
    for table in ("sales.granted", "secret"):
        assert ask(ann, f"CREATE OR REPLACE TEMP VIEW v AS SELECT 0 AS x, * FROM {table}") == "42501"
    ann.execute("CREATE TABLE ann.own AS SELECT 1 AS n; CREATE OR REPLACE TEMP VIEW v AS SELECT 0 AS x, * FROM ann.own")
    assert ask(ann, "SELECT * FROM v") == [(0, 1)]


def test_a_member_of_an_admin_role_cannot_give_it_a_view(cluster, db):
    db.execute(
        """CREATE ROLE root SUPERUSER; CREATE USER joe PASSWORD 'p' IN ROLE root; CREATE SCHEMA AUTHORIZATION joe;
           GRANT SELECT ON secret TO joe"""
    )
    with log_in(cluster, "joe") as joe:
        joe.execute("CREATE VIEW joe.v AS SELECT * FROM secret")
        db.execute("REVOKE SELECT ON secret FROM joe")
        assert ask(joe, "ALTER VIEW joe.v OWNER TO root") == "42501"
        assert ask(joe, "SELECT * FROM joe.v") == "42501"


def test_a_role_that_is_named_like_an_admin_of_the_file_is_not_that_admin(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql(
        """CREATE ROLE boss; CREATE USER joe PASSWORD 'p' IN ROLE boss; CREATE SCHEMA AUTHORIZATION joe;
           CREATE TABLE secret AS SELECT 42 AS n; GRANT SELECT ON secret TO joe"""
    )
    with (cluster.dir / "credentials/users.toml").open("a") as users:
        users.write('\n[[user]]\nname = "boss"\npassword = "p"\nrole = "admin"\n')
    cluster.coordinators[0].restart()
    with log_in(cluster, "joe") as joe:
        joe.execute("CREATE VIEW joe.v AS SELECT * FROM secret")
        assert ask(joe, "ALTER VIEW joe.v OWNER TO boss") == "42501"
        assert ask(joe, "ALTER DEFAULT PRIVILEGES FOR ROLE boss IN SCHEMA joe GRANT SELECT ON TABLES TO joe") == "42501"


def test_a_view_whose_owner_is_gone_gives_its_readers_nothing(cluster, db, ann, tmp_path):
    db.execute("CREATE USER mal PASSWORD 'p'; GRANT SELECT ON secret TO mal; GRANT CREATE ON SCHEMA public TO mal")
    with log_in(cluster, "mal") as mal:
        mal.execute("CREATE VIEW peek AS SELECT * FROM secret; GRANT SELECT ON peek TO PUBLIC")
    db.execute(f"BACKUP TO '{tmp_path}'")
    db.execute(f"RESTORE TABLE peek AS owned FROM '{tmp_path}'")
    assert ask(ann, "SELECT * FROM owned") == [(42,)]

    ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    db.execute("DROP VIEW peek, owned; DROP ROLE mal")
    assert ask(ann, "SELECT * FROM peek") == "42501"
    ann.execute("ROLLBACK")
    db.execute(f"RESTORE TABLE peek FROM '{tmp_path}'")
    assert (ask(ann, "SELECT * FROM peek"), ask(db, "SELECT * FROM peek")) == ("42501", [(42,)])


def test_no_role_chooses_the_replicas_of_anothers_table(db, ann):
    def replicas(table):
        return len(ask(db, f"SELECT 1 FROM system.replicas WHERE table_name = '{table}' AND bucket = 0"))

    least = "(n INT) WITH (colocate_with = '{}', buckets = 1, replicas = 1)"
    ann.execute(f"CREATE TEMP TABLE squat {least.format('passing')}; CREATE TABLE ann.squat {least.format('lasting')}")
    db.execute("CREATE TABLE safe (n INT) WITH (colocate_with = 'passing')")
    assert replicas("safe") == 3
    assert ask(db, "CREATE TABLE unsafe (n INT) WITH (colocate_with = 'lasting')") == "42P16"
    db.execute(f"CREATE TABLE willing {least.format('lasting')}")
    ann.execute("CREATE TABLE ann.second (n INT) WITH (colocate_with = 'lasting')")
    assert replicas("willing") == replicas("ann.second") == 1


def test_namesakes_of_another_role_do_not_push_a_dropped_table_out(db, ann, etl):
    db.execute("GRANT CREATE ON SCHEMA public TO ann; GRANT USAGE, CREATE ON SCHEMA sales TO ann")
    etl.execute("CREATE TABLE sales.orders AS SELECT 7 AS n")
    etl.execute("DROP TABLE sales.orders")
    for name in 3 * ['public."sales.orders"', "sales.orders"]:
        ann.execute(f"CREATE TABLE {name} (n INT) WITH (buckets = 1)")
        ann.execute(f"DROP TABLE {name}")
    ann.execute("PURGE TABLE sales.orders; CREATE TABLE sales.orders (n INT) WITH (buckets = 1)")
    ann.execute("DROP TABLE sales.orders")
    etl.execute("UNDROP TABLE sales.orders")
    assert ask(etl, "SELECT * FROM sales.orders") == [(7,)]
    db.execute("REVOKE CREATE ON SCHEMA public FROM ann; REVOKE USAGE, CREATE ON SCHEMA sales FROM ann")


def test_a_role_can_neither_lock_a_hidden_table_nor_learn_its_columns_by_altering_it(ann):
    for column in "n", "absent":
        for alteration in f"DROP {column}", f"ADD IF NOT EXISTS {column} INTEGER", f"ALTER {column} TYPE BIGINT":
            assert ask(ann, f"ALTER TABLE secret {alteration}") == "42501"
    assert ask(ann, "BEGIN; LOCK secret") == "42501"
    ann.execute("ROLLBACK; CREATE TEMP TABLE own (n INTEGER); BEGIN; LOCK own; COMMIT")


def submit(body, output="result"):
    fragments = [{"id": "a", "sql": body, "output": output}]
    if output != "result":
        fragments.append({"id": "b", "sql": "SELECT * FROM fragment.a", "output": "result"})
    return f"SUBMIT '{json.dumps({'fragments': fragments})}'"


ABOUT_A_HIDDEN_TABLE = [
    "SELECT n FROM secret",
    "SELECT absent FROM secret",
    "SELECT upper(n) FROM secret",
    "SELECT 1, 2 UNION TABLE secret",
    "SELECT * FROM secret AS s(a, b)",
    "SELECT (SELECT n FROM secret), absent",
    "WITH unread AS (SELECT absent FROM secret) SELECT 1",
    "WITH unread AS (SELECT n FROM secret) SELECT 1",
    "EXPLAIN SELECT absent FROM secret",
    "INSERT INTO secret VALUES (1, 2)",
    "INSERT INTO secret (absent) VALUES (1)",
    "UPDATE secret SET absent = 1",
    "DELETE FROM secret RETURNING absent",
    "CREATE TEMP TABLE copy AS SELECT absent FROM secret",
    "CREATE TEMP TABLE copy (a, b) AS TABLE secret",
    "CREATE TEMP VIEW copy AS SELECT absent FROM secret",
    "CREATE TEMP VIEW copy (a, b) AS SELECT * FROM secret",
    "CREATE MATERIALIZED VIEW ann.copy AS SELECT absent, count(*) FROM secret GROUP BY 1",
    "CREATE INDEX ON secret (absent)",
    "COMMENT ON COLUMN secret.absent IS 'x'",
    "COPY secret (absent) FROM STDIN",
    "COPY secret (absent) TO STDOUT",
    "PREPARE p AS SELECT absent FROM secret; EXECUTE p",
    "BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR SELECT absent FROM secret; FETCH c",
    submit("SELECT absent FROM secret"),
    submit("SELECT true AS a", {"buckets_of": "secret", "by": ["a"]}),
]


@pytest.mark.parametrize("statement", ABOUT_A_HIDDEN_TABLE)
def test_errors_tell_nothing_of_a_hidden_table(ann, statement):
    assert ask(ann, statement) == "42501"


def test_a_role_is_told_of_its_other_mistakes(db, ann):
    db.execute("CREATE VIEW shown AS SELECT n FROM secret; GRANT SELECT ON shown TO ann")
    assert ask(ann, "SELECT absent FROM secret WHERE n = %s", [1]) == "42501"
    assert ask(ann, "SELECT absent AS secret FROM shown") == "42703"
    assert ask(ann, "SELECT secret FROM") == "42601"
    assert ask(ann, submit("SELECT absent")) == ask(db, submit("SELECT absent"))


def test_a_readers_transactions_share_its_places_for_views(cluster, db, ann):
    db.execute("CREATE TABLE crowded AS SELECT 1 AS n; GRANT SELECT ON crowded TO ann")
    view = "CREATE MATERIALIZED VIEW ann.crowd{} AS SELECT n, count(*) FROM crowded GROUP BY n"
    try:
        with log_in(cluster, "ann") as other:
            for session, numbers in (ann, range(9)), (other, range(9, 17)):
                session.execute(";".join(["BEGIN", *map(view.format, numbers)]))
            assert [ask(session, "COMMIT") for session in (ann, other)] == [None, "40001"]
            assert ask(other, ";".join(map(view.format, range(9, 17)))) == "54001"
            assert ask(other, ";".join(map(view.format, range(9, 16)))) is None
    finally:
        db.execute("DROP TABLE crowded CASCADE")


def test_a_reader_leaves_others_room_for_views(db, ann, etl):
    db.execute("CREATE TABLE viewed AS SELECT 1 AS n; GRANT SELECT ON viewed TO ann, etl")
    view = "CREATE MATERIALIZED VIEW {} AS SELECT n, count(*) FROM viewed GROUP BY n"
    try:
        assert [ask(ann, view.format(f"ann.view{number}")) for number in range(64)] == [None] * 16 + ["54001"] * 48
        assert ask(etl, view.format("sales.readers")) is None
        assert [ask(db, view.format(f"owners{number}")) for number in range(65)] == [None] * 64 + ["54001"]
    finally:
        db.execute("DROP TABLE viewed CASCADE")


@pytest.mark.parametrize("make", [
    "CREATE TABLE IF NOT EXISTS allowed (n INT); INSERT INTO allowed VALUES (42)",
    "CREATE TABLE hers AS SELECT 42::INT AS n; ALTER TABLE hers RENAME TO allowed",
])  # fmt: skip
@pytest.mark.parametrize("attack", ["SELECT * FROM guarded", "DROP TABLE allowed CASCADE"])
def test_an_uncommitted_table_takes_no_others_place_in_a_view(db, ann, make, attack):
    db.execute("GRANT CREATE ON SCHEMA public TO ann")
    ann.execute(f"BEGIN; {make}")
    db.execute("""CREATE TABLE allowed (n INT); CREATE VIEW guarded AS SELECT * FROM secret JOIN allowed USING (n);
                  GRANT SELECT ON guarded TO ann""")
    seen = ask(ann, attack)
    ann.execute("ROLLBACK")
    db.execute("DROP TABLE allowed CASCADE; REVOKE CREATE ON SCHEMA public FROM ann")
    assert seen == "40001"


def test_a_view_is_not_committed_on_the_rival_of_its_table(db, ann):
    ann.execute("BEGIN; CREATE TABLE IF NOT EXISTS ann.raced (n INT); CREATE VIEW ann.hers AS TABLE ann.raced")
    db.execute("CREATE TABLE ann.raced (other INT)")
    assert ask(ann, "COMMIT") == "42P07"


def test_no_lasting_view_comes_to_stand_on_a_temporary_table(cluster, db):
    with cluster.connect() as other:
        other.execute("CREATE TEMP TABLE first (n INT)")
        [(schema,)] = ask(other, "SELECT nspname FROM pg_namespace WHERE oid = pg_my_temp_schema()")
        db.execute(f'BEGIN; CREATE TABLE IF NOT EXISTS "{schema}.t" (n INT); CREATE VIEW lasting AS TABLE "{schema}.t"')
        other.execute("CREATE TEMP TABLE t (n INT)")
        assert ask(db, "COMMIT") == "42P07"


def test_a_new_grant_opens_no_earlier_definition(db, ann):
    db.execute("""CREATE VIEW masked AS SELECT n FROM secret; CREATE TABLE cut AS SELECT 1 AS k, n FROM secret;
                  CREATE TABLE emptied AS TABLE secret; CREATE TABLE same AS SELECT 1 AS n""")
    ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class; SAVEPOINT s")
    db.execute("""CREATE OR REPLACE VIEW masked AS SELECT n - n AS n FROM secret; ALTER TABLE cut DROP n; TRUNCATE emptied;
                  GRANT SELECT ON masked, cut, emptied, same TO ann""")
    for table in "masked", "cut", "emptied":
        assert ask(ann, f"SELECT * FROM {table}") == "42501", table
        ann.execute("ROLLBACK TO s")
    assert ask(ann, "SELECT * FROM same") == [(1,)]
    assert ask(ann, "SELECT relname FROM pg_class WHERE relname IN ('masked', 'same')") == [("same",)]
    ann.execute("ROLLBACK")


def test_a_schema_of_the_same_name_gives_no_right_to_purge(db, ann):
    db.execute("GRANT CREATE ON DATABASE berth TO ann; CREATE SCHEMA fin; CREATE TABLE fin.ledger AS TABLE secret")
    db.execute("DROP SCHEMA fin CASCADE")
    ann.execute("CREATE SCHEMA fin; CREATE TABLE fin.ledger (n INT)")
    assert ask(ann, "PURGE TABLE fin.ledger") == "42501"
    ann.execute("DROP TABLE fin.ledger")
    ann.execute("PURGE TABLE fin.ledger")
    db.execute("UNDROP TABLE fin.ledger; REVOKE CREATE ON DATABASE berth FROM ann")


def test_ddl_tells_nothing_of_hidden_tables_and_takes_none_of_their_names(db, ann):
    db.execute("""CREATE SCHEMA hr; CREATE TABLE hr.pay (n INT); CREATE VIEW hr.layoffs AS TABLE hr.pay;
                  GRANT CREATE ON SCHEMA public TO ann""")
    ann.execute('CREATE TABLE "no.schema" (n INT)')
    told = []
    ann.add_notice_handler(told.append)
    for statement in [
        "DROP SCHEMA hr",
        "DROP SCHEMA hr CASCADE",
        "DROP TABLE hr.pay",
        "DROP TABLE hr.pay CASCADE",
        "DROP VIEW hr.pay",
        "TRUNCATE hr.layoffs",
        "REFRESH MATERIALIZED VIEW hr.pay",
        "CREATE MATERIALIZED VIEW IF NOT EXISTS hr.pay AS SELECT 1",
        'CREATE TABLE "hr.next" (n INT)',
        'ALTER TABLE "no.schema" RENAME TO "hr.next"',
    ]:
        assert (ask(ann, statement), told) == ("42501", []), statement
    ann.execute('DROP TABLE "no.schema"')
    db.execute("""CREATE SCHEMA no; CREATE TABLE no.schema (n INT); REVOKE CREATE ON SCHEMA public FROM ann""")
    assert ask(ann, "SELECT * FROM system.storage WHERE table_name = 'no.schema'") == []


def test_colocation_names_no_hidden_table(db, ann):
    db.execute("CREATE TABLE takeover_plans (n INT) WITH (colocate_with = 'hushed', buckets = 2)")
    told = []
    ann.add_notice_handler(lambda notice: told.append(notice.message_primary))
    ann.execute("CREATE TABLE ann.beside (n INT) WITH (colocate_with = 'hushed')")
    with pytest.raises(psycopg.Error, match="cannot colocate") as refusal:
        ann.execute("CREATE TABLE ann.apart (n TEXT) WITH (colocate_with = 'hushed')")
    assert told and "takeover" not in str([told, str(refusal.value)])


def test_a_dropped_table_shows_no_namesake_of_another_role(db, ann):
    db.execute("CREATE SCHEMA pay; GRANT USAGE, CREATE ON SCHEMA pay TO ann")
    for owner, rows in (ann, 1), (db, 42):
        owner.execute(f"CREATE TABLE pay.bonus AS SELECT generate_series(1, {rows}) AS n")
        owner.execute("DROP TABLE pay.bonus")
    found = ask(ann, "SELECT rows FROM system.dropped_tables WHERE table_name = 'pay.bonus'")
    assert found == [(1,)]
