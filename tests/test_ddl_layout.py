"""`ALTER TABLE ... SET (buckets, bucket_by, sort_by, replicas)` keeps all that a table has."""

import itertools
import subprocess

import pytest

from cluster import ask, wait_until

SCHEMAS = itertools.count()
CHANGES = [
    "SET (buckets = 7)",
    "SET (bucket_by = 'region, id')",
    "SET (sort_by = 'price', replicas = 2)",
    "SET (replicated = true)",
    "SET (replicated = false, buckets = 3, bucket_by = 'day')",
    "RESET (buckets, bucket_by, sort_by, replicas)",
]


@pytest.fixture
def connect(cluster):
    """Connections to one new schema."""
    schema, opened = f"s{next(SCHEMAS)}", []
    cluster.sql(f"CREATE SCHEMA {schema}; GRANT ALL ON SCHEMA {schema} TO PUBLIC")

    def connect(**options):
        opened.append(cluster.connect(options=f"-c search_path={schema}", **options))
        return opened[-1]

    yield connect
    for connection in opened:
        connection.close()
    cluster.sql(f"DROP SCHEMA {schema} CASCADE")


@pytest.fixture
def db(connect):
    return connect()


def options(db, table="t"):
    [(listed,)] = db.execute(f"SELECT reloptions FROM pg_class WHERE oid = '{table}'::regclass")
    return dict(option.split("=") for option in listed)


def rows(db, query="TABLE t"):
    return sorted(db.execute(query).fetchall(), key=repr)


def copy(db, target, text):
    with db.cursor() as cursor:
        with cursor.copy(f"COPY {target}") as stream:
            stream.write(text)
        return cursor.rowcount


def numbers(db, table="t", more=""):
    db.execute(f"CREATE TABLE {table} (id INT, n INT) WITH (buckets = 4{more})")
    db.execute(f"INSERT INTO {table} SELECT n, n % 10 FROM generate_series(1, 100) AS s(n)")


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id, region, day)"], ids=["keyless", "keyed"])
def test_every_value_is_kept_whether_it_is_sealed_changed_or_older_than_its_column(db, key):
    db.execute(f"""
        CREATE TABLE t (gone TEXT, id BIGINT, region CHAR(4), day DATE, price NUMERIC, small SMALLINT, weight REAL,
                        exact DECIMAL(12,2), body JSONB, tags TEXT[], took INTERVAL, at TIMESTAMPTZ, raw BYTEA,
                        yes BOOLEAN{key})
        WITH (bucket_by = 'id', buckets = 4, partition_by = 'day', retention = '900 years')""")
    fill = """
        INSERT INTO t SELECT 'secret', n, 'r' || n % 3, DATE '2024-01-01' + CAST(n % 90 AS INT), n * 1e20 + 0.125,
          n % 100, CASE WHEN n % 5 = 0 THEN 'NaN'::real ELSE n::real / 8 END, nullif(n % 7, 0) * 1.25, '{{"k": [1.0]}}',
          ARRAY['a', NULL, repeat('ü', CAST(n % 30 AS INT))], '1 mon -2 days', '2024-03-31 01:30+00', '\\x00ff', n % 2 = 0
        FROM generate_series({}, {}) AS s(n)"""
    db.execute(fill.format(1, 20_000))
    db.execute("VACUUM t")
    db.execute(fill.format(20_001, 20_050))
    db.execute("ALTER TABLE t DROP gone, ADD fee INT NOT NULL DEFAULT 7, ALTER small TYPE BIGINT")
    db.execute("DELETE FROM t WHERE id % 11 = 0; UPDATE t SET fee = 8 WHERE id % 1000 = 1")
    everything = "SELECT id, region, day, price, small, weight::text, exact, body, tags, took, at, raw, yes, fee FROM t"
    expected = rows(db, everything)
    for change in CHANGES:
        before = options(db)
        db.execute(f"ALTER TABLE t {change}")
        assert options(db) != before and options(db)["retention"] == "900 years"
        assert rows(db, everything) == expected, change
        # These read one bucket, and find the row by its stored values.
        [found] = db.execute("SELECT id FROM t WHERE id = 12 AND region = 'r0' AND day = '2024-01-13'")
        assert found == (12,) and db.execute("UPDATE t SET fee = fee WHERE id = 12").rowcount == 1
    assert options(db)["bucket_by"] == ("id,region,day" if key else "id")
    assert ask(db, "INSERT INTO t SELECT * FROM t WHERE id = 12") == ("23505" if key else None)


def test_the_rows_move_to_the_buckets_and_replicas_that_were_asked_for(db):
    numbers(db, "moved")
    db.execute("ALTER TABLE moved SET (buckets = 16, replicas = 2, bucket_by = 'n', sort_by = 'id')")
    assert options(db, "moved") == {"buckets": "16", "replicas": "2", "bucket_by": "n", "sort_by": "id"}
    assert ask(db, "SELECT count(*) FROM system.replicas WHERE table_name LIKE '%moved'") == [(32,)]
    assert [ask(db, f"SELECT count(*) FROM moved WHERE n = {n}") for n in range(10)] == [[(10,)]] * 10


@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_feeds_deletes_and_labels_are_remembered(db, is_sealed):
    db.execute("CREATE TABLE t (note TEXT NOT NULL, v BIGINT, id INT PRIMARY KEY) WITH (version_by = 'v', buckets = 3)")
    label = f"t FROM STDIN (FORMAT csv, MODE upsert, LABEL 'monday {is_sealed}')"
    first = "".join(f"first,1,{id}\n" for id in range(200))
    assert copy(db, label, first) == 200
    copy(db, "t FROM STDIN (FORMAT csv, MODE delete)", "".join(f"{id},5\n" for id in range(100)))
    # Its version is lower than that of its key's delete.
    db.execute("INSERT INTO t VALUES ('by hand', 0, 7)")
    if is_sealed:
        db.execute("VACUUM t")
    expected = rows(db)
    for buckets in 8, 2:
        db.execute(f"ALTER TABLE t SET (buckets = {buckets})")
        assert copy(db, label, first) == 0
        copy(db, "t FROM STDIN (FORMAT csv, MODE upsert)", "".join(f"late,4,{id}\n" for id in range(100)))
        assert rows(db) == expected and len(expected) == 101
    copy(db, "t FROM STDIN (FORMAT csv, MODE upsert)", "back,6,1\n")
    assert ask(db, "SELECT note FROM t WHERE id = 1") == [("back",)]


def test_a_dump_differs_only_in_the_layout(cluster, db, connect):
    db.execute("CREATE USER keeper PASSWORD 'p'; CREATE USER analyst PASSWORD 'p'")
    keeper, analyst = (connect(user=user, password="p") for user in ["keeper", "analyst"])
    keeper.execute("""
        CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(9) NOT NULL DEFAULT 'none') WITH (buckets = 4);
        INSERT INTO t (id) VALUES (1);
        CREATE INDEX t_note ON t (note);
        COMMENT ON TABLE t IS 'stock'; COMMENT ON COLUMN t.note IS 'free text';
        CREATE VIEW v AS SELECT id FROM t;
        GRANT ALL ON t TO analyst""")
    [(schema,)] = db.execute("SELECT current_schema()")
    command = ["pg_dump", cluster.url, "--schema", schema]

    def dump():
        lines = subprocess.run(command, capture_output=True, check=True, text=True).stdout.splitlines()
        return sorted(line for line in lines if "restrict" not in line)

    before = dump()
    assert ask(analyst, "ALTER TABLE t SET (buckets = 8)") == "42501"
    keeper.execute("ALTER TABLE t SET (buckets = 8)")
    db.execute("ALTER TABLE t SET (buckets = 9)")
    assert dump() == [line.replace("buckets='4'", "buckets='9'") for line in before] != before
    assert ask(analyst, "SELECT note FROM t WHERE note = 'none'") == [("none",)]


def test_views_and_prepared_statements_follow_it(db):
    for table in "t", "u":
        db.execute(f"CREATE TABLE {table} (id INT, n INT) WITH (buckets = 4, colocate_with = 'viewed')")
        db.execute(f"INSERT INTO {table} SELECT n, n % 10 FROM generate_series(1, 40000) AS s(n)")
    joined = "SELECT u.n, count(*) AS rows, sum(t.n) AS total FROM t JOIN u USING (id) GROUP BY 1"
    grouped = "SELECT n, sum(id) FROM t GROUP BY 1"
    db.execute(f"CREATE VIEW plain AS {joined}")
    db.execute(f"CREATE MATERIALIZED VIEW kept AS {joined}; CREATE MATERIALIZED VIEW sums AS {grouped}")
    queries = ["TABLE plain", "TABLE kept", "TABLE sums", joined, grouped, "SELECT n FROM t WHERE id = 77"]

    def answers():
        return [sorted(db.execute(query, prepare=True)) for query in queries for _ in range(3)]

    expected = answers()
    for change in [
        "t RESET (colocate_with), SET (buckets = 5)",
        "t SET (bucket_by = 'n', sort_by = 'id')",
        "u SET (bucket_by = 'n')",
        "u SET (replicated = true)",
    ]:
        db.execute(f"ALTER TABLE {change}")
        assert answers() == expected, change
        db.execute("VACUUM t, u")
        assert answers() == expected, change
    assert "sums: used" in str(ask(db, f"EXPLAIN {grouped}"))


def test_a_colocated_table_leaves_its_group_only_when_told_to(db):
    for table in "t", "u":
        numbers(db, table, ", colocate_with = 'pair'")
    db.execute("ALTER TABLE t SET (sort_by = 'n')")
    for change in "SET (bucket_by = 'id, n')", "SET (buckets = 8); SELECT 1", "SET (replicas = 1), ADD m INT":
        assert ask(db, f"ALTER TABLE t {change}") == "42P16"
    db.execute("""
        ALTER TABLE t SET (buckets = 8, colocate_with = 'larger'); ALTER TABLE u SET (colocate_with = 'larger')""")
    assert [(options(db, it)["buckets"], options(db, it)["colocate_with"]) for it in "tu"] == [("8", "larger")] * 2
    join = "SELECT count(*) FROM t JOIN u USING (id)"
    assert ask(db, join) == [(100,)] and "colocated" in str(ask(db, f"EXPLAIN {join}")).replace("-", "")

    db.execute("DROP TABLE u; ALTER TABLE t SET (buckets = 2)")
    db.execute("CREATE TABLE w (id INT) WITH (colocate_with = 'larger'); UNDROP TABLE u")
    assert options(db, "w")["buckets"] == "2" and "colocate_with" not in options(db, "u")
    assert ask(db, join) == [(100,)]


def test_it_is_part_of_its_transaction(db, connect):
    numbers(db)
    other, expected = connect(), rows(db)
    other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM t")
    db.execute("BEGIN; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (101, 1); SAVEPOINT before")
    db.execute("ALTER TABLE t SET (buckets = 32); ROLLBACK TO before")
    assert options(db)["buckets"] == "4"
    db.execute("ALTER TABLE t ADD m INT DEFAULT 3, SET (buckets = 8, sort_by = 'm')")
    db.execute("UPDATE t SET n = 0 WHERE id = 101; ALTER TABLE t SET (bucket_by = 'n')")
    changed = sorted([(id, n, 3) for id, n in expected if id != 1] + [(101, 0, 3)], key=repr)
    assert rows(db) == changed and rows(connect()) == expected
    db.execute("COMMIT")
    assert rows(connect()) == changed and rows(other) == expected

    db.execute("BEGIN; ALTER TABLE t SET (buckets = 1); ROLLBACK")
    assert options(db)["buckets"] == "8" and rows(db) == changed


WRITES = [
    "INSERT INTO t VALUES (101, 1)",
    "DELETE FROM t WHERE id = 1",
    # It is staged on the workers before its commit.
    "INSERT INTO t SELECT n, 1 FROM generate_series(101, 400000) AS s(n); SELECT count(*) FROM t",
]


@pytest.mark.parametrize("write", WRITES, ids=["insert", "delete", "staged"])
def test_of_a_writer_and_the_change_the_later_fails_unless_it_can_be_carried_over(db, connect, write):
    numbers(db)
    writer, summary = connect(), "SELECT count(*), sum(id) FROM t"
    writer.execute(f"BEGIN; {write}")
    db.execute("ALTER TABLE t SET (buckets = 8)")
    expected = (None, [(101, 5151)]) if "VALUES" in write else ("40001", [(100, 5050)])
    assert (ask(writer, "COMMIT"), ask(db, summary)) == expected

    db.execute("BEGIN; ALTER TABLE t SET (buckets = 16)")
    writer.execute(write)
    written = ask(writer, summary)
    assert ask(db, "COMMIT") == "40001"
    assert options(db)["buckets"] == "8" and ask(db, summary) == written != [(100, 5050)]


@pytest.mark.parametrize("write", WRITES, ids=["insert", "delete", "staged"])
def test_a_writer_that_it_overtakes_reads_nothing_without_its_own_changes(db, connect, write):
    numbers(db)
    writer = connect()
    writer.execute(f"BEGIN; {write}")
    db.execute("ALTER TABLE t SET (buckets = 8)")
    assert ask(writer, "SELECT count(*) FROM t") == "40001"


def test_it_hides_no_commit_from_a_migration_that_read_the_table_by_another_name(db, connect):
    numbers(db)
    other = connect()
    db.execute("BEGIN; CREATE TABLE u AS TABLE t")
    for statement in "INSERT INTO t VALUES (101, 1)", "ALTER TABLE t RENAME TO w", "ALTER TABLE w SET (buckets = 8)":
        other.execute(statement)
    assert ask(db, "DROP TABLE w; ALTER TABLE u RENAME TO t; COMMIT") == "40001"
    assert len(rows(other, "TABLE w")) == 101


@pytest.mark.parametrize("alters_first", [True, False])
def test_a_transaction_that_repeats_a_label_does_not_read_the_table_as_empty(db, alters_first):
    numbers(db)
    load, alter = f"t FROM STDIN (FORMAT csv, LABEL 'twice {alters_first}')", "ALTER TABLE t SET (buckets = 8)"
    copy(db, load, "101,1\n")
    for last, outcome in ("SELECT count(*) FROM t", "0A000"), ("DELETE FROM t WHERE id = 1; COMMIT", None):
        db.execute(f"BEGIN; {alter}" if alters_first else "BEGIN")
        assert copy(db, load, "101,1\n") == 0
        db.execute(alter)
        assert (ask(db, last) or None) == outcome
        db.execute("ROLLBACK")
        assert len(rows(db)) == 101


def test_a_transaction_that_repeats_a_label_reads_a_table_that_it_has_filled(db):
    numbers(db)
    load = "t FROM STDIN (FORMAT csv, LABEL 'beside a new table')"
    copy(db, load, "101,1\n")
    db.execute("BEGIN; CREATE TABLE own AS SELECT 1 AS n")
    assert copy(db, load, "101,1\n") == 0
    found = ask(db, "SELECT count(*) FROM own")
    db.execute("ROLLBACK")
    assert found == "0A000"


@pytest.fixture
def repeat(db, tmp_path):
    """Repeats a load of one row into `t`, whose transaction has also rewritten a table `u`."""
    numbers(db)
    numbers(db, "u")
    load = f"t FROM STDIN (FORMAT csv, LABEL '{tmp_path}')"
    with db.transaction():
        assert copy(db, load, "101,1\n") == 1
        db.execute("UPDATE u SET n = n")
    return lambda: copy(db, load, "101,1\n")


WRITES = [
    "INSERT INTO u VALUES (0, 0)",
    "INSERT INTO u TABLE t",
    "UPDATE u SET n = -1",
    "DELETE FROM u",
    "MERGE INTO u USING t ON t.id = u.id WHEN MATCHED THEN DELETE",
    "DROP TABLE u; CREATE TABLE u AS TABLE t",
]


@pytest.mark.parametrize("writes_first", [True, False])
@pytest.mark.parametrize("write", [*WRITES, "DELETE FROM u RETURNING id"])
def test_a_repeat_returns_no_rows_from_a_table_that_it_has_written(db, repeat, write, writes_first):
    db.execute(f"BEGIN; {write}" if writes_first else "BEGIN")
    assert repeat() == 0
    db.execute("SAVEPOINT s" if writes_first else f"{write}; SAVEPOINT s")
    for read in [
        "SELECT count(*) FROM u",
        "SELECT id FROM u FOR UPDATE",
        "UPDATE u SET n = n + 1 RETURNING n",
        "DELETE FROM u RETURNING id",
        "INSERT INTO t TABLE u RETURNING id",
    ]:
        assert ask(db, read) == "0A000", read
        db.execute("ROLLBACK TO s")
    assert ask(db, "SELECT count(*) FROM t") == [(101,)]
    db.execute("COMMIT")
    assert ask(db, "SELECT count(*), sum(n) FROM u") == [(100, 450)]


def test_the_changes_of_a_repeat_succeed_and_report_no_rows(db, repeat):
    db.execute("BEGIN")
    assert repeat() == 0
    db.execute("SAVEPOINT same")
    assert copy(db, "u FROM STDIN (FORMAT csv)", "0,0\n") == 0
    db.execute("ROLLBACK TO same")
    for *before, write in (write.split(";") for write in WRITES):
        for statement in before:
            db.execute(statement)
        assert db.execute(write).rowcount == 0, write
    db.execute("COMMIT")
    assert ask(db, "SELECT count(*), sum(n) FROM u") == [(100, 450)]


def test_a_repeat_reads_again_what_it_has_rolled_back(db, repeat):
    db.execute("BEGIN; INSERT INTO t VALUES (0, 0); SAVEPOINT unlabelled")
    assert repeat() == 0
    db.execute("SAVEPOINT labelled; DELETE FROM u; ROLLBACK TO labelled")
    assert ask(db, "SELECT count(*) FROM u") == [(100,)]
    db.execute("ROLLBACK TO unlabelled")
    assert ask(db, "SELECT count(*) FROM t") == [(102,)]


def test_a_load_that_has_lost_a_race_does_not_read_its_table_without_its_rows(db, connect):
    numbers(db)
    load = "t FROM STDIN (FORMAT csv, LABEL 'raced')"
    db.execute("BEGIN")
    assert copy(db, load, "101,1\n102,2\n") == 2
    assert copy(connect(), load, "101,1\n") == 1
    assert ask(db, "SELECT count(*) FROM t") == "0A000"


def test_it_does_not_copy_an_old_version(db, connect):
    numbers(db)
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM t")
    connect().execute("INSERT INTO t VALUES (101, 1)")
    assert ask(db, "ALTER TABLE t SET (buckets = 8); COMMIT") == "40001"
    assert len(rows(connect())) == 101


def test_other_ddl_beside_it_is_not_lost(db, connect):
    numbers(db)
    other = connect()
    db.execute("BEGIN; ALTER TABLE t SET (buckets = 8)")
    other.execute("CREATE INDEX ON t (n)")
    assert ask(db, "COMMIT") == "40001"
    db.execute("BEGIN; ALTER TABLE t SET (buckets = 8)")
    other.execute("CREATE USER late PASSWORD 'p'; GRANT SELECT ON t TO late; CREATE VIEW v AS SELECT id FROM t")
    db.execute("COMMIT")
    assert (
        ask(connect(user="late", password="p"), "SELECT count(*) FROM t")
        == [(100,)]
        == ask(db, "SELECT count(*) FROM v")
    )


def test_the_recycle_bin_and_backups_have_the_layout_of_their_time(db, tmp_path):
    numbers(db)
    expected = rows(db)
    [(first, *_)] = db.execute(f"BACKUP TO '{tmp_path}'")
    db.execute("ALTER TABLE t SET (buckets = 8)")
    db.execute(f"BACKUP TO '{tmp_path}'")
    [(schema,)] = db.execute("SELECT current_schema()")
    restore = f"RESTORE TABLE {schema}.t FROM '{tmp_path}'"
    for statement, buckets in [("UNDROP TABLE t", "8"), (restore, "8"), (f"{restore} BACKUP '{first}'", "4")]:
        db.execute("DROP TABLE t" + ("" if statement.startswith("UNDROP") else " PURGE"))
        db.execute(statement)
        assert (options(db)["buckets"], rows(db)) == (buckets, expected)
    assert ask(db, "UNDROP TABLE t AS earlier") == "42P01"


def test_the_old_copy_leaves_the_workers(start_cluster):
    cluster = start_cluster(workers=1)
    with cluster.connect() as db:
        numbers(db)
        db.execute("ALTER TABLE t SET (buckets = 2)")
        wait_until(lambda: cluster.workers[0].metric("berth_replicas") == 2, "the old buckets to go")


@pytest.mark.parametrize(
    ("change", "sqlstate"),
    [
        ("t SET (buckets = 0)", "42P16"),
        ("t SET (buckets = 'many')", "42P16"),
        ("t SET (replicas = 8)", "42P16"),
        ("t SET (buckets = 2, buckets = 3)", "42P16"),
        ("t SET (bucket_by = 'n')", "42P16"),
        ("t SET (sort_by = 'gone')", "42703"),
        ("t SET (sort_by = '........pg.dropped.3........')", "42703"),
        ("t SET (replicated = true, buckets = 2)", "42P16"),
        ("t SET (version_by = 'n')", "0A000"),
        ("v SET (buckets = 2)", "42809"),
    ],
)
def test_a_layout_that_cannot_be_is_refused(db, change, sqlstate):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, gone INT); ALTER TABLE t DROP gone")
    db.execute("CREATE VIEW v AS TABLE t")
    before = options(db)
    assert (ask(db, f"ALTER TABLE {change}"), options(db)) == (sqlstate, before)
