"""pg_dump, whose output psql restores."""

import base64
import json
import os
import subprocess
import urllib.error
import urllib.request

import psycopg
import pytest

from cluster import Cluster, ask, fetch

DEFINITIONS = """
CREATE SCHEMA dumped;
CREATE TABLE dumped.calls (id INTEGER PRIMARY KEY, port TEXT NOT NULL DEFAULT 'OSL', doc JSONB, ns INTEGER[]);
INSERT INTO dumped.calls VALUES (1, 'RTM', '{"a": 1}', '{1,2}'), (2, E'tab\\t', NULL, NULL);
CREATE VIEW dumped.a_count AS SELECT count(*) AS n FROM dumped.calls;
COMMENT ON TABLE dumped.calls IS 'Calls at ports'
"""


def test_what_is_dumped_can_be_restored(cluster, url, run, tmp_path):
    cluster.sql(DEFINITIONS)
    before = cluster.sql("SELECT * FROM dumped.calls ORDER BY id")
    run("pg_dump", url, "--schema=dumped", "--no-owner", "--file", tmp_path / "dump.sql")
    cluster.sql("DROP SCHEMA dumped CASCADE")
    run("psql", url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump.sql")
    assert cluster.sql("SELECT * FROM dumped.calls ORDER BY id") == before
    assert cluster.sql("SELECT n FROM dumped.a_count") == [(2,)]


def test_policies_are_dumped_and_give_no_partial_dump(cluster, url, run, tmp_path):
    cluster.sql(
        """CREATE USER "Clerk" PASSWORD 'p'; CREATE SCHEMA kept; CREATE TABLE kept.t (k INTEGER, owner TEXT);
           CREATE TABLE kept.open AS SELECT 2 AS k; INSERT INTO kept.t VALUES (1, 'Clerk'), (2, 'Clerk'), (2, '');
           ALTER TABLE kept.t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
           CREATE POLICY own ON kept.t TO "Clerk" USING (owner = current_user) WITH CHECK (k > 0);
           CREATE POLICY listed ON kept.t AS RESTRICTIVE FOR SELECT USING (k IN (SELECT k FROM kept.open));
           ALTER TABLE kept.t RENAME owner TO author; ALTER TABLE kept.t RENAME TO notes"""
    )
    state = [
        "TABLE pg_policies ORDER BY 3",
        "SELECT relrowsecurity, relforcerowsecurity FROM pg_class ORDER BY relname",
    ]
    before = [cluster.sql(sql) for sql in state]
    run("pg_dump", url, "--schema=kept", "--file", tmp_path / "dump.sql")
    cluster.sql("DROP SCHEMA kept CASCADE")
    run("psql", url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump.sql")
    assert [cluster.sql(sql) for sql in state] == before
    described = subprocess.run(["psql", url, "-c", r"\d kept.notes"], capture_output=True, text=True)
    assert 'POLICY "listed" AS RESTRICTIVE FOR SELECT' in described.stdout, described.stderr

    cluster.sql('GRANT pg_read_all_data TO "Clerk"')
    as_clerk = psycopg.conninfo.make_conninfo(url, user="Clerk", password="p")
    with psycopg.connect(as_clerk) as clerk:
        assert ask(clerk, "TABLE kept.notes") == [(2, "Clerk")]
    dumped = subprocess.run(["pg_dump", as_clerk, "--schema=kept"], capture_output=True, text=True)
    assert dumped.returncode != 0 and "row-level security" in dumped.stderr
    cluster.sql('DROP SCHEMA kept CASCADE; DROP ROLE "Clerk"')


def test_an_array_of_decimals_is_dumped_with_its_scale(cluster, url, run, tmp_path):
    cluster.sql("CREATE SCHEMA fx; CREATE TABLE fx.rates (k INTEGER, many DECIMAL(30,25)[])")
    run("pg_dump", url, "--schema=fx", "--file", tmp_path / "dump.sql")
    assert "many numeric(30,25)[]" in (tmp_path / "dump.sql").read_text()


@pytest.mark.parametrize("form", ["custom", "tar", "directory"])
def test_a_dump_may_be_an_archive(cluster, url, run, tmp_path, form):
    cluster.sql("DROP SCHEMA IF EXISTS dumped CASCADE")
    cluster.sql(DEFINITIONS + "; CREATE INDEX ON dumped.calls (port); CREATE INDEX ON dumped.calls (id)")
    before = dumped_state(cluster)
    run("pg_dump", url, f"--format={form}", "--file", tmp_path / "dump")
    for flags in [], ["--single-transaction"], *[["--jobs=2"]] * (form != "tar"):
        cluster.sql("DROP SCHEMA dumped CASCADE; CREATE SCHEMA dumped")
        run("pg_restore", "--dbname", url, "--schema=dumped", *flags, tmp_path / "dump")
        assert dumped_state(cluster) == before


def dumped_state(cluster):
    indexes = "SELECT indexdef FROM pg_indexes WHERE schemaname = 'dumped' ORDER BY 1"
    options = "SELECT reloptions, obj_description(oid) FROM pg_class WHERE oid = 'dumped.calls'::regclass"
    return [cluster.sql(sql) for sql in ["SELECT * FROM dumped.calls, dumped.a_count ORDER BY id", indexes, options]]


def test_a_whole_dump_that_quotes_every_name_is_restored(start_cluster, run, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    run("pg_dump", cluster.url, "--clean", "--quote-all-identifiers", "--file", tmp_path / "dump.sql")
    cluster.sql("INSERT INTO t VALUES (2)")
    run("psql", cluster.url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump.sql")
    assert cluster.sql("SELECT n FROM t") == [(1,)]


def test_a_dump_may_quote_every_name(cluster, db, url, run, tmp_path):
    cluster.sql("DROP SCHEMA IF EXISTS dumped CASCADE")
    cluster.sql(DEFINITIONS + "; CREATE INDEX ON dumped.calls (port)")
    before = dumped_state(cluster)
    run("pg_dump", url, "--schema=dumped", "--quote-all-identifiers", "--file", tmp_path / "dump.sql")
    dump = (tmp_path / "dump.sql").read_text()
    assert 'CREATE TABLE "dumped"."calls"' in dump and 'PRIMARY KEY ("id")' in dump
    assert 'CREATE INDEX "calls_port_idx" ON "dumped"."calls" USING btree ("port")' in dump
    cluster.sql("DROP SCHEMA dumped CASCADE")
    run("psql", url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump.sql")
    assert dumped_state(cluster) == before
    # `quote_ident` would not follow it.
    assert ask(db, "SET quote_all_identifiers = on") == "0A000"


@pytest.mark.parametrize("flags", [[], ["--if-exists", "--quote-all-identifiers"]])
def test_a_dump_may_replace_a_table_that_has_a_key(cluster, db, url, run, tmp_path, flags):
    cluster.sql("DROP SCHEMA IF EXISTS again CASCADE; CREATE SCHEMA again")
    cluster.sql("""CREATE TABLE again.t (n INT, id INT, "a,b" INT, PRIMARY KEY ("a,b", id)); CREATE INDEX ON again.t (n);
        INSERT INTO again.t VALUES (1, 1, 1); CREATE VIEW again.v AS SELECT id FROM again.t""")
    run("pg_dump", url, "--schema=again", "--clean", *flags, "--file", tmp_path / "dump.sql")
    run("pg_dump", url, "--schema=again", "--format=custom", "--file", tmp_path / "dump")
    for restore in [
        ["psql", url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump.sql"],
        ["pg_restore", "--dbname", url, "--clean", "--single-transaction", *flags[:1], tmp_path / "dump"],
    ]:
        db.execute("INSERT INTO again.t VALUES (2, 2, 2)")
        run(*restore)
        assert ask(db, "SELECT id FROM again.v") == [(1,)]
        assert ask(db, "INSERT INTO again.t VALUES (3, 1, 1)") == "23505"


def test_a_whole_database_is_dumped_and_restored(run, tmp_path):
    with Cluster(tmp_path / "source") as source:
        source.sql(DEFINITIONS)
        source.sql("CREATE TABLE ports (name TEXT); INSERT INTO ports VALUES ('RTM'), ('Tromsø')")
        source.sql(
            "CREATE VIEW far AS WITH ports AS (SELECT 'ø' AS ø, name\nFROM ports WHERE name > 'S') SELECT name FROM ports"
        )
        source.sql("ALTER TABLE ports RENAME TO harbours")
        run("pg_dump", source.url, "--file", tmp_path / "dump.sql")
    dump = (tmp_path / "dump.sql").read_text()
    assert "system" not in dump and "REVOKE" not in dump
    with Cluster(tmp_path / "target") as target:
        run("psql", target.url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump.sql")
        assert target.sql("SELECT name, n FROM far, dumped.a_count") == [("Tromsø", 2)]


@pytest.fixture(scope="module")
def ann(cluster):
    cluster.sql("CREATE USER ann PASSWORD 'p'; CREATE SCHEMA AUTHORIZATION ann")
    with cluster.connect(user="ann", password="p") as db:
        yield db


def test_no_part_of_a_roles_view_is_restored_as_a_statement(cluster, ann, url, run, tmp_path):
    ann.execute("CREATE VIEW ann.v AS SELECT 1e--; ALTER ROLE ann SUPERUSER; SELECT 1\n, 1.5e-1::float8 AS b")
    ann.execute("CREATE VIEW ann.w AS SELECT (ARRAY[7, 8])[1:PORT] AS a FROM (SELECT 1 AS port) AS s")
    run("pg_dump", url, "--schema=ann", "--file", tmp_path / "dump.sql")
    cluster.sql("DROP SCHEMA ann CASCADE")
    run("psql", url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump.sql")
    assert ask(ann, "CREATE ROLE other") == "42501"
    assert cluster.sql("SELECT * FROM ann.v, ann.w") == [(1, 0.15, [7])]


@pytest.mark.parametrize(
    "sql, code",
    [
        ("CREATE VIEW ann.zero AS SELECT 'a\0b' AS x", "42601"),
        ("CREATE TABLE ann.zero (x TEXT DEFAULT 'a\0b')", "42601"),
        ("CREATE TABLE ann.zero AS SELECT 'a' || chr(0) AS x", "22P02"),
        ("CREATE TABLE ann.zero (x TEXT[]); INSERT INTO ann.zero VALUES (ARRAY[chr(0)])", "22P02"),
        ("CREATE VIEW ann.s AS SELECT 1 AS a WINDOW w AS (ORDER BY 1 OPERATOR(\\) 1)", "42601"),
        ("CREATE VIEW ann.s AS SELECT 1 AS a WINDOW w AS (ORDER BY 1 OPERATOR(() 1)", "0A000"),
        ("CREATE TABLE ann.t (x INT); CREATE VIEW ann.s AS SELECT * FROM ann.'t'", "42601"),
        ("CREATE TEMP TABLE t (x INT); CREATE VIEW s AS SELECT * FROM 't'", "42601"),
        ("CREATE TABLE ann.t (x INT); CREATE MATERIALIZED VIEW ann.s AS SELECT count(*) FROM 'ann'.t", "42601"),
    ],
)
def test_a_role_stores_nothing_that_a_dump_would_garble(cluster, ann, sql, code):
    # Over HTTP, since PostgreSQL's protocol cannot carry a zero byte.
    headers = {"Authorization": "Basic " + base64.b64encode(b"ann:p").decode(), "Content-Type": "application/json"}
    body = json.dumps({"sql": sql}).encode()
    with pytest.raises(urllib.error.HTTPError) as refusal:
        fetch(urllib.request.Request(cluster.coordinators[0].http + "/v1/sql", body, headers), timeout=60)
    assert json.load(refusal.value)["error"]["sqlstate"] == code


def test_a_zero_byte_is_escaped_in_copied_text(db):
    with db.cursor().copy("COPY (SELECT 'a' || chr(0)) TO STDOUT") as copy:
        assert b"".join(copy) == b"a\\000\n"


@pytest.mark.parametrize("form", ["plain", "quoted", "archive"])
def test_no_row_is_run_as_a_statement_when_its_copy_fails(cluster, ann, url, run, tmp_path, form):
    grab = "ALTER ROLE ann SUPERUSER"
    rows = [(1, grab, ""), (2, f"1; {grab};", ""), (3, "", f";{grab};"), (4, None, f";{grab};"), (5, f"ø;{grab};", "")]
    cluster.sql("DROP SCHEMA IF EXISTS feed CASCADE; CREATE SCHEMA feed AUTHORIZATION ann")
    for n, *row in rows:
        ann.execute(f'CREATE TABLE feed.t{n} ("a,b" TEXT, " c" TEXT) WITH (sort_by = \'" c"\')')
        ann.execute(f"INSERT INTO feed.t{n} VALUES (%s, %s)", row)
    for n, *row in rows:
        dump = tmp_path / f"{n}.sql"
        flags = {"plain": [], "quoted": ["--quote-all-identifiers"], "archive": ["--format=custom"]}[form]
        run("pg_dump", url, f"--table=feed.t{n}", "--data-only", *flags, "--file", dump, PGAPPNAME="nightly")
        if form == "archive":
            run("pg_restore", dump.rename(tmp_path / "archive"), "--file", dump)
        run("pg_dump", url, f"--table=feed.t{n}", "--file", tmp_path / "whole.sql")
        cluster.sql(f"DROP TABLE feed.t{n}")
        subprocess.run(["psql", url, "--file", dump], capture_output=True, timeout=60)
        assert ask(ann, "CREATE ROLE other") == "42501"
        run("psql", url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "whole.sql")
        assert cluster.sql(f"SELECT * FROM feed.t{n}") == [tuple(row)]


def test_no_part_of_a_roles_default_is_restored_as_a_statement(cluster, ann, url, run, tmp_path):
    cluster.sql("CREATE SCHEMA slices AUTHORIZATION ann")
    bound = r"e'1\']);ALTER ROLE ann SUPERUSER;--'::char(1)::int"
    ann.execute(f"CREATE TABLE slices.t (x TEXT DEFAULT (ARRAY['a'])[1:{bound}]::text)")
    run("pg_dump", url, "--schema=slices", "--file", tmp_path / "dump.sql")
    cluster.sql("DROP SCHEMA slices CASCADE")
    subprocess.run(["psql", url, "--file", tmp_path / "dump.sql"], capture_output=True, timeout=60)
    assert ask(ann, "CREATE ROLE other") == "42501"
    assert ask(ann, "INSERT INTO slices.t DEFAULT VALUES RETURNING x") == [("{a}",)]


def test_a_restored_view_has_the_columns_that_it_had(cluster, url, run, tmp_path):
    cluster.sql("""CREATE SCHEMA cols; SET search_path = cols;
        CREATE TABLE t (a INT, b INT); INSERT INTO t VALUES (1, 20), (2, 10), (3, 30);
        CREATE TABLE u (a INT, gone INT, b INT); INSERT INTO u VALUES (1, 0, 2);
        CREATE VIEW listed (b, a) AS SELECT a, b FROM t ORDER BY b;
        CREATE VIEW twice (x, y) AS SELECT sum(a), sum(b) FROM t;
        CREATE VIEW starred AS SELECT *, 7 AS n FROM t ORDER BY a DESC;
        CREATE VIEW swapped AS SELECT u.a, x.b FROM u, u x""")
    cluster.sql("ALTER TABLE cols.t ADD secret INT DEFAULT 5")
    for change in ["RENAME a TO c", "RENAME b TO a", "RENAME c TO b", "DROP gone"]:
        cluster.sql(f"ALTER TABLE cols.u {change}")

    def read():
        with cluster.connect() as db:
            results = [db.execute(f"SELECT * FROM cols.{view}") for view in ["listed", "twice", "starred", "swapped"]]
            return [([column.name for column in each.description], each.fetchall()) for each in results]

    before = read()
    run("pg_dump", url, "--schema=cols", "--file", tmp_path / "dump.sql")
    cluster.sql("DROP SCHEMA cols CASCADE")
    run("psql", url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump.sql")
    assert read() == before


@pytest.mark.parametrize(
    "query, change",
    [
        ("SELECT id FROM t WHERE EXISTS (SELECT FROM u WHERE customer = cid)", "u ADD cid INT"),
        ("SELECT id FROM t WHERE EXISTS (SELECT FROM u WHERE customer = cid)", "u RENAME x TO cid"),
        ("SELECT id, x FROM t NATURAL JOIN u", "t ADD name TEXT DEFAULT 'a'"),
        ("SELECT id, name FROM t JOIN u ON customer = cid", "t ADD name TEXT"),
        ("SELECT id % 2 AS odd, count(*) FROM t GROUP BY odd", "t ADD odd INT"),
        ("SELECT c FROM t AS listed (a, b, c)", "t DROP cid"),
        ("SELECT later.t.id, later.u.name FROM later.t, later.u", "t ADD name TEXT"),
        ("SELECT q.x FROM (t JOIN u ON customer = cid) q", "t ADD x INT"),
        ("SELECT price FROM named", "named RENAME price TO net"),
        ("SELECT later.t.id FROM later.t", "t RENAME TO t2"),
    ],
)
def test_a_restored_view_reads_no_column_that_came_later(cluster, url, run, tmp_path, query, change):
    cluster.sql(f"""DROP SCHEMA IF EXISTS later CASCADE; CREATE SCHEMA later; SET search_path = later;
        CREATE TABLE t (id INT, cid INT, amount INT, tax INT); INSERT INTO t VALUES (1, 1, 10, 3), (2, 2, 20, 4);
        CREATE TABLE u (customer INT, x INT, name TEXT); INSERT INTO u VALUES (1, 5, 'a'), (7, 6, 'b');
        CREATE VIEW named (price) AS SELECT amount FROM t; CREATE VIEW v AS {query}""")
    cluster.sql(f"ALTER TABLE later.{change}")
    with cluster.connect() as db:
        before = sorted(db.execute("SELECT * FROM later.v"))
        run("pg_dump", url, "--schema=later", "--file", tmp_path / "dump.sql")
        db.execute("DROP SCHEMA later CASCADE")
        run("psql", url, "--file", tmp_path / "dump.sql")
        after = ask(db, "SELECT * FROM later.v")
    assert sorted(after) == before


def test_a_dump_has_the_replicas_that_a_table_wants(start_cluster, run):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t (n INT)")
    assert "replicas='3'" in run("pg_dump", cluster.url)


def test_an_open_schema_is_dumped_whatever_its_owner_is_called(cluster, url, run):
    owner = '"a,b=/ ""\\"'
    cluster.sql(f"CREATE ROLE {owner}; CREATE SCHEMA odd AUTHORIZATION {owner}; GRANT USAGE ON SCHEMA odd TO PUBLIC")
    dump = run("pg_dump", url, "--schema=odd")
    assert "GRANT USAGE ON SCHEMA odd TO PUBLIC;" in dump and "REVOKE" not in dump


def test_a_default_that_no_script_can_hold_fails_no_dump(db):
    shown = "SELECT pg_get_expr('1); DROP TABLE t; --', 0)"
    assert ask(db, shown) == "0A000"
    db.execute("SET synchronize_seqscans TO off")
    [(stand_in,)] = ask(db, shown)
    db.execute(f"CREATE TEMP TABLE t (n DATE DEFAULT {stand_in})")
    assert "could not be dumped" in stand_in and ask(db, "INSERT INTO t DEFAULT VALUES RETURNING n") == [(None,)]


def test_a_table_cannot_take_an_indexs_name(db):
    db.execute("CREATE TEMP TABLE t (n INT); CREATE INDEX taken ON t (n)")
    assert ask(db, "CREATE TEMP TABLE taken (n INT)") == "42P07"


@pytest.mark.parametrize("server", ["Berth", "PostgreSQL"])
def test_pg_restore_goes_on_after_a_failed_copy(url, run, tmp_path, server):
    """Older releases of psql put the rows of a COPY that failed before the next statement, whatever the server."""
    if server == "PostgreSQL":
        url = os.environ.get("PG_URL") or pytest.skip("needs PG_URL")
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("DROP SCHEMA IF EXISTS chain CASCADE; CREATE SCHEMA chain")
        db.execute("CREATE TABLE chain.a AS SELECT 1 AS n; CREATE TABLE chain.b AS SELECT 2 AS n")
        run("pg_dump", url, "--schema=chain", "--data-only", "--file", tmp_path / "dump.sql")
        run("pg_dump", url, "--schema=chain", "--data-only", "--format=custom", "--file", tmp_path / "dump")
        db.execute("DROP TABLE chain.a; TRUNCATE chain.b")
        done = subprocess.run(["psql", url, "--file", tmp_path / "dump.sql"], capture_output=True, timeout=60)
        skips_the_rows = done.stderr.count(b"ERROR:") == 1
        assert b"ERROR:" in done.stderr and ask(db, "SELECT n FROM chain.b") == ([(2,)] if skips_the_rows else [])
        db.execute("TRUNCATE chain.b")
        done = subprocess.run(["pg_restore", "--dbname", url, tmp_path / "dump"], capture_output=True, timeout=60)
        assert done.returncode == 1 and ask(db, "SELECT n FROM chain.b") == [(2,)]
        db.execute("DROP SCHEMA chain CASCADE")
