"""A session goes by the newest catalog, and changes nothing in it that its ROLLBACK would not undo."""

import pytest
from psycopg import errors

from cluster import ask
from known_bugs import expect, known_bug


@pytest.mark.parametrize("sql", ["PRUNE BACKUPS FROM '{}' KEEP 1", "DRAIN WORKER 'w3'", "FINISH UPGRADE"])
def test_what_no_rollback_undoes_is_refused_in_a_transaction(db, tmp_path, sql):
    db.execute(f"BACKUP TO '{tmp_path}'")
    assert ask(db, "BEGIN; " + sql.format(tmp_path)) == "25001"


def test_a_column_that_another_coordinator_has_just_added_is_no_syntax_error(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    with cluster.connect(0) as one, cluster.connect(1) as other:
        for n in range(10):
            one.execute(f"CREATE TABLE t{n} (k INT) WITH (buckets = 1)")
            other.execute(f"TABLE t{n}")
            one.execute(f"ALTER TABLE t{n} ADD c INT")
            sql = f"TABLE t{n} UNION ALL SELECT 1, 2" if n % 2 else f"INSERT INTO t{n} SELECT 1, 2 RETURNING *"
            assert ask(other, sql) == [(1, 2)]
        assert ask(other, "TABLE t0 UNION ALL SELECT 1, 2, 3") == "42601"


def test_sizes_and_settings_see_the_last_commit_of_another_coordinator(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    cluster.sql("CREATE USER clerk PASSWORD 'p'")
    with (
        cluster.connect(0) as first,
        cluster.connect(1) as second,
        cluster.connect(1, user="clerk", password="p") as clerk,
    ):
        for n in range(3):
            for change, reader, sql, expected in [
                (f"CREATE TABLE t{n} (x INT)", second, f"SELECT pg_total_relation_size('t{n}') >= 0", [(True,)]),
                (
                    f"INSERT INTO t{n} SELECT generate_series(1, 9999)",
                    second,
                    f"SELECT pg_table_size('t{n}') > 999",
                    [(True,)],
                ),
                (f"CREATE RESOURCE GROUP g{n}", second, f"SET berth.resource_group = g{n}", None),
                (
                    f"CREATE ROLE r{n}; GRANT r{n} TO clerk",
                    clerk,
                    f"SELECT set_config('role', 'r{n}', true)",
                    [(f"r{n}",)],
                ),
                (f"REVOKE r{n} FROM clerk", clerk, f"SELECT set_config('role', 'r{n}', true)", "42501"),
            ]:
                first.execute(change)
                assert ask(reader, sql) == expected, sql


def test_functions_of_the_catalog_see_the_last_commit_of_another_coordinator(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    calls = ["pg_get_indexdef({})", "pg_get_constraintdef({})", "pg_table_is_visible({})"]
    with cluster.connect(0) as first, cluster.connect(1) as second:
        for n, call in enumerate(calls * 3):
            first.execute(f"CREATE TABLE t{n} (k INT PRIMARY KEY) WITH (buckets = 1)")
            sql = "SELECT " + call.format(ask(first, f"SELECT 't{n}_pkey'::regclass::oid")[0][0])
            assert ask(second, sql) == ask(first, sql) != [(None,)], sql


def test_an_index_has_its_columns_in_pg_attribute(db):
    db.execute("CREATE TABLE o (v TEXT, k INT, n BIGINT, PRIMARY KEY (n, k)); CREATE INDEX by_v ON o (v)")
    columns = "SELECT attnum, attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = '{}'::regclass ORDER BY 1"
    assert ask(db, columns.format("o_pkey")) == [(1, "n", "bigint"), (2, "k", "integer")]
    assert ask(db, columns.format("by_v")) == [(1, "v", "text")]
    assert ask(db, "SELECT count(*) FROM information_schema.key_column_usage WHERE table_name = 'o'") == [(2,)]


@pytest.mark.parametrize("columns", ["id INT, CONSTRAINT pk PRIMARY KEY (id)", "id INT CONSTRAINT pk PRIMARY KEY"])
def test_a_primary_key_keeps_its_name(db, columns):
    db.execute(f"DROP TABLE IF EXISTS renamed; CREATE TABLE named ({columns})")
    db.execute("ALTER TABLE named RENAME TO renamed; ALTER TABLE renamed SET (buckets = 3)")
    assert ask(db, "INSERT INTO renamed VALUES (1), (1) ON CONFLICT ON CONSTRAINT pk DO NOTHING RETURNING id") == [(1,)]
    assert ask(db, "SELECT conname FROM pg_constraint WHERE conrelid = 'renamed'::regclass") == [("pk",)]
    with pytest.raises(errors.UniqueViolation, match='constraint "pk"'):
        db.execute("INSERT INTO renamed VALUES (1)")


@known_bug("an int2vector is announced as text")
def test_the_columns_of_an_index_are_an_int2vector(db):
    expect(db.pgconn.exec_(b"SELECT indkey FROM pg_index").ftype(0) == 22)


@known_bug("a primary key with no name of its own is renamed with its table")
def test_an_unnamed_primary_key_keeps_its_name(db):
    db.execute("CREATE TABLE early (id INT PRIMARY KEY); ALTER TABLE early RENAME TO later")
    expect(ask(db, "SELECT conname FROM pg_constraint WHERE conrelid = 'later'::regclass") == [("early_pkey",)])


@known_bug("a result's columns name no table, so JDBC cannot update it")
def test_a_results_column_names_its_table(db):
    db.execute("CREATE TABLE described (id INT PRIMARY KEY)")
    expect(db.pgconn.exec_(b"SELECT id FROM described").ftablecol(0) == 1)
