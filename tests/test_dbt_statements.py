"""Statements that dbt sends for an incremental model."""

import pytest

from cluster import ask
from doors import log_in
from known_bugs import expect, known_bug

GRANTS = """SELECT grantee, privilege_type FROM information_schema.role_table_grants
            WHERE grantor = current_role AND grantee != current_role AND table_schema = 'marts' AND table_name = 'm'
            ORDER BY 1, 2"""


def test_a_models_grants_are_listed(db):
    db.execute("CREATE ROLE bi; CREATE TABLE granted (n INT); GRANT SELECT ON granted TO bi")
    listed = ask(db, "SELECT privilege_type FROM information_schema.role_table_grants WHERE grantee = 'bi'")
    assert listed == [("SELECT",)]


def test_the_owner_is_the_grantor_and_a_stranger_sees_no_grant(cluster):
    cluster.sql(
        "CREATE USER etl PASSWORD 'p'; CREATE USER stranger PASSWORD 'p'; CREATE ROLE sales;"
        "GRANT CREATE ON DATABASE berth TO etl"
    )
    with log_in(cluster, "etl") as etl, log_in(cluster, "stranger") as stranger:
        etl.execute("CREATE SCHEMA marts; CREATE TABLE marts.m (n INT); GRANT SELECT, INSERT ON marts.m TO sales")
        assert ask(etl, GRANTS) == [("sales", "INSERT"), ("sales", "SELECT")]
        assert ask(stranger, "SELECT * FROM information_schema.table_privileges WHERE table_name = 'm'") == []
        etl.execute("BEGIN; REVOKE INSERT ON marts.m FROM sales; GRANT SELECT ON marts.m TO PUBLIC")
        assert ask(etl, GRANTS) == [("PUBLIC", "SELECT"), ("sales", "SELECT")]


def widening(table):
    return f"""ALTER TABLE {table} ADD wider VARCHAR(20); UPDATE {table} SET wider = name;
               ALTER TABLE {table} DROP name CASCADE; ALTER TABLE {table} RENAME wider TO name"""


@pytest.mark.parametrize("rows", [0, 1, 200_000])
def test_a_first_column_is_replaced_by_a_wider_one(db, rows):
    table = f"widened_{rows}"
    db.execute(f"CREATE TABLE {table} AS SELECT n::varchar(8) AS name, n FROM generate_series(1, {rows}) n")
    db.execute(f"BEGIN; {widening(table)}; INSERT INTO {table} (name, n) VALUES ('-1000000000', -1000000000); COMMIT")
    assert ask(db, f"SELECT count(*), count(*) FILTER (WHERE name = n::text) FROM {table}") == [(rows + 1, rows + 1)]
    assert ask(db, f"SELECT n FROM {table} WHERE name = '1'") == [(1,)][:rows]
    assert "bucket_by=name" in ask(db, f"SELECT reloptions FROM pg_class WHERE relname = '{table}'")[0][0]


def test_a_bucket_key_with_no_successor_or_in_a_primary_key_stays(db):
    db.execute("CREATE TABLE bare (name TEXT, n INT); CREATE TABLE keyed (name VARCHAR(8) PRIMARY KEY, n INT)")
    assert ask(db, "ALTER TABLE bare DROP name") == "0A000"
    db.execute("ALTER TABLE bare ADD wider TEXT")
    assert ask(db, "ALTER TABLE bare DROP name") == "0A000"
    assert ask(db, widening("keyed")) == "0A000"


def test_a_plain_owner_widens_a_first_column_beside_a_new_one(cluster):
    cluster.sql("CREATE USER modeller PASSWORD 'p'; GRANT CREATE ON DATABASE berth TO modeller")
    with log_in(cluster, "modeller") as db:
        db.execute("CREATE SCHEMA own; CREATE TABLE own.m AS SELECT 'a'::varchar(8) AS name, 1 AS n")
        assert ask(db, f"BEGIN; ALTER TABLE own.m ADD extra INT; {widening('own.m')}; COMMIT") is None
        assert ask(db, "SELECT name, n, extra FROM own.m") == [("a", 1, None)]


def test_a_column_under_a_view_is_replaced(db):
    db.execute("CREATE TABLE viewed (n INT, name VARCHAR(8)); CREATE VIEW over_it AS TABLE viewed")
    assert ask(db, widening("viewed")) is None
    assert ask(db, "TABLE over_it") == "42P01"


@pytest.mark.parametrize("column", ["first", "second"])
def test_a_dropped_column_takes_just_the_views_that_read_it(db, column):
    columns = "name VARCHAR(8), n INT" if column == "first" else "n INT, name VARCHAR(8)"
    db.execute(
        f"""CREATE SCHEMA {column}; SET search_path = {column};
            CREATE TABLE t ({columns}); INSERT INTO t (n, name) VALUES (1, 'a');
            CREATE VIEW named AS SELECT n FROM t WHERE name > ''; CREATE VIEW above AS TABLE named;
            CREATE VIEW twice AS SELECT name FROM t, above;
            CREATE MATERIALIZED VIEW grouped AS SELECT name, count(*) FROM t GROUP BY 1;
            CREATE VIEW spared AS SELECT n FROM t; CREATE MATERIALIZED VIEW summed AS SELECT sum(n) FROM t"""
    )
    views = f"SELECT relname FROM pg_class WHERE relnamespace = '{column}'::regnamespace AND relkind <> 'r' ORDER BY 1"
    before = ask(db, views)
    assert len(before) == 6
    assert ask(db, widening("t").replace("CASCADE", "RESTRICT")) == "2BP01"
    assert ask(db, f"BEGIN; {widening('t')}; ROLLBACK") is None
    assert ask(db, "ALTER TABLE t DROP name CASCADE, DROP absent") in ("42703", "0A000")
    assert ask(db, views) == before
    assert ask(db, widening("t")) is None
    assert ask(db, views) == [("spared",), ("summed",)]
    assert ask(db, "SELECT * FROM t, spared, summed") == [(1, "a", 1, 1)]


@pytest.mark.parametrize("columns", ["name VARCHAR(8), n INT", "n INT, name VARCHAR(8)"], ids=["first", "second"])
def test_a_dropped_column_takes_another_roles_view_as_a_dropped_table_does(start_cluster, columns):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE USER etl PASSWORD 'p'; CREATE USER bi PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO etl, bi")
    with log_in(cluster, "etl") as etl, log_in(cluster, "bi") as bi:
        etl.execute(f"CREATE TABLE t ({columns}); GRANT SELECT ON t TO bi")
        bi.execute("CREATE VIEW named AS SELECT name FROM t; CREATE TEMP VIEW above AS TABLE named")
        bi.execute("CREATE VIEW spared AS SELECT n FROM t")
        assert ask(etl, f"{widening('t')}; DROP VIEW spared") == "42501"
        assert ask(etl, f"BEGIN; {widening('t')}; COMMIT") is None
        assert [ask(bi, f"TABLE {view}") for view in ("named", "above", "spared")] == ["42P01", "42P01", []]


@known_bug("a view of a whole row depends on each of its columns")
def test_a_view_of_a_whole_row_outlives_a_column(db):
    db.execute("CREATE TABLE rowed (k INT, gone INT); INSERT INTO rowed VALUES (1, 2)")
    db.execute("CREATE VIEW as_json AS SELECT row_to_json(rowed)::text FROM rowed")
    db.execute("ALTER TABLE rowed DROP gone CASCADE")
    expect(ask(db, "TABLE as_json") == [('{"k":1}',)])
