"""A view or a default is stored as SQL that is printed from its bound tree, and means what its own text did."""

import re

import psycopg
import pytest

from cluster import ROOT, ask

#: Their queries have between them every form that is printed.
FILES = ["clauses_of_queries", "names", "arrays", "subqueries", "windows_and_groups", "syntax", "modifiers"]
#: These cannot be in a view or in a schema of its own, or they give something else each time.
NOT_FOR_VIEWS = re.compile(
    r"random|now\(|current_|user\b|pg_|information_schema|public\.|'\n'|\b(insert|update|delete|merge)\b", re.I
)


def records(name):
    """The SQL of those that succeed on Berth, and whether each is a query."""
    for record in (ROOT / f"tests/slt/{name}.slt").read_text().split("\n\n"):
        lines = [line for line in record.splitlines() if not line.startswith(("#", "onlyif berth", "hash-"))]
        if lines and lines[0].startswith(("query", "statement")) and "error" not in lines[0]:
            yield "\n".join(lines[1:]).partition("\n----")[0], lines[0].startswith("query")


def result(db, sql):
    done = db.pgconn.exec_(sql.encode())
    assert done.status == psycopg.pq.ExecStatus.TUPLES_OK, (sql, done.error_message)
    columns = range(done.nfields)
    rows = [[done.get_value(row, column) for column in columns] for row in range(done.ntuples)]
    return [done.ftype(column) for column in columns], sorted(rows, key=repr)


@pytest.fixture
def own_schema(db, request):
    name = re.sub(r"\W", "_", request.node.name)[-60:]
    db.execute(f'CREATE SCHEMA "{name}"; SET search_path TO "{name}"')
    return name


@pytest.mark.parametrize("name", FILES)
def test_a_query_gives_the_same_as_a_view_and_as_the_text_of_that(db, own_schema, name):
    compared = 0
    for sql, is_query in records(name):
        if not is_query:
            db.execute(sql)
        elif re.match(r"select|with|values|\(", sql, re.I) and not NOT_FOR_VIEWS.search(sql):
            expected = result(db, sql)
            names = ", ".join(f"c{at}" for at in range(len(expected[0])))
            try:
                db.execute(f"CREATE VIEW made ({names}) AS {sql}" if names else "")
            except psycopg.errors.FeatureNotSupported as refusal:
                assert "cannot be stored" in str(refusal), sql
                continue
            if names:
                [(printed,)] = db.execute("SELECT pg_get_viewdef('made'::regclass)")
                assert result(db, "TABLE made") == result(db, printed) == expected, sql
                db.execute("DROP VIEW made")
                compared += 1
    assert compared >= 5


def test_a_view_holds_exactly_the_columns_that_it_reads(db, own_schema):
    db.execute("CREATE TABLE a (k INT, n INT, note TEXT); CREATE TABLE b (k INT, n INT); INSERT INTO a VALUES (1, 2)")
    db.execute("CREATE VIEW v AS SELECT a.n FROM a LEFT JOIN b USING (k)")
    assert [ask(db, f"ALTER TABLE {column}") for column in ["b DROP n", "a DROP note", "a DROP n"]] == [
        None,
        None,
        "2BP01",
    ]
    assert ask(db, "TABLE v") == [(2,)]


def test_a_view_is_shown_with_the_names_that_things_have_now(db, own_schema):
    db.execute("CREATE TABLE a (k INT, n INT); CREATE VIEW v AS SELECT * FROM a WHERE n > '1'")
    db.execute(
        "ALTER TABLE a RENAME n TO m; ALTER TABLE a RENAME TO b; ALTER TABLE b ADD n TEXT; ALTER TABLE v RENAME k TO j"
    )
    shown = f"SELECT a.k AS j, a.m AS n\nFROM {own_schema}.b AS a\nWHERE a.m > 1;"
    assert ask(db, "SELECT pg_get_viewdef('v'::regclass)") == [(shown,)]


def test_the_clock_is_read_when_a_definition_is_used(db, own_schema):
    db.execute("CREATE TABLE log (n INT, at TIMESTAMPTZ DEFAULT statement_timestamp())")
    db.execute("CREATE VIEW clock AS SELECT statement_timestamp() AS at")
    with db.transaction():
        db.execute("SELECT 1")
        assert ask(db, "INSERT INTO log (n) VALUES (1) RETURNING at = statement_timestamp()") == [(True,)]
        assert ask(db, "SELECT at = statement_timestamp() FROM clock") == [(True,)]


def test_a_long_sum_or_list_is_printed_within_the_parsers_limits(db, own_schema):
    total, either = " + ".join(["n"] * 100), " OR ".join(f"n = {n}" for n in range(1000))
    db.execute(f"CREATE VIEW v AS SELECT {total} AS total FROM (VALUES (2)) t (n) WHERE {either}")
    assert ask(db, "TABLE v") == [(200,)]


def test_a_materialized_view_gives_the_digits_of_its_query(db, own_schema):
    db.execute("CREATE TABLE a (k INT, n INT, price NUMERIC); INSERT INTO a VALUES (1, 2, 2.50), (1, 3, 1.500)")
    query = "SELECT k, avg(n), sum(price), max(price) FROM a GROUP BY k"
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    assert result(db, "TABLE v") == result(db, query)


def test_the_comment_that_marks_resolved_text_cannot_be_forged(db, own_schema):
    db.execute("CREATE TABLE a (n INT)")
    assert ask(db, "CREATE VIEW v AS /* converted */ SELECT array_ndims(n) FROM a") == "42883"
    assert ask(db, "CREATE TABLE b (day DATE DEFAULT /* converted */ 5)") == "42804"


def test_a_materialized_view_groups_by_a_primary_key(db, own_schema):
    db.execute("CREATE TABLE pier (id INT PRIMARY KEY, name TEXT); INSERT INTO pier VALUES (1, 'a')")
    db.execute("CREATE TABLE call (pier INT, tons INT); INSERT INTO call VALUES (1, 10), (1, 20)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT name, sum(tons) FROM call JOIN pier ON pier = id GROUP BY id")
    assert ask(db, "TABLE v") == [("a", 30)]
