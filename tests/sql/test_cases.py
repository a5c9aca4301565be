"""The queries in cases/, each under every override.

A case is a comment that names it, and statements, the last of which is a query. Its answer must equal the
reference's, unless the comment has a line `rows: <Python list>` or `error: <SQLSTATE>`, for where PostgreSQL and
DuckDB disagree. `{a|b}` in a query tries each alternative. Every case may read the tables of cases/tables.sql.
"""

import ast
import itertools
import re
from pathlib import Path

import psycopg
import pytest

import overrides
import reference

CASES = Path(__file__).parent / "cases"
TABLES = CASES / "tables.sql"


def statements(text):
    return [statement for part in re.sub(r"(?m)^--.*", "", text).split(";") if (statement := part.strip())]


def cases():
    for path in sorted(set(CASES.glob("*.sql")) - {TABLES}):
        for text in path.read_text().split("\n\n"):
            if statements(text):
                title = re.sub(r"\W+", "_", re.match(r"-- ([^:.\n]*)", text)[1]).lower()
                yield pytest.param(text, id=f"{path.stem}-{title}")


def alternatives(sql):
    parts = re.split(r"\{(.*?)\}", sql, flags=re.DOTALL)
    choices = [part.split("|") if number % 2 else [part] for number, part in enumerate(parts)]
    return map("".join, itertools.product(*choices))


def run_on_both(berth, duckdb, statement):
    berth.execute(statement)
    duckdb.execute(re.sub(r"(?s)^(CREATE TABLE .*)\sWITH \(.*", r"\1", statement))


@pytest.fixture(scope="module")
def duckdb(cluster):
    with reference.connect() as duckdb, cluster.connect() as berth:
        for statement in statements(TABLES.read_text()):
            run_on_both(berth, duckdb, statement)
        yield duckdb


def test_a_null_field_is_in_no_long_list_of_rows(db, duckdb):
    rows = ", ".join(["(NULL, 5)", *(f"({n}, {n})" for n in range(3000))])
    assert db.execute(f"SELECT v FROM sparse WHERE (k, v) IN ({rows}) ORDER BY v").fetchall() == [(1,), (3,)]
    for sql in [f"SELECT v FROM sparse WHERE (k, v) NOT IN ({rows})", f"SELECT (k, v) IN ({rows}) FROM sparse"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="comparison of rows"):
            db.execute(sql)


@pytest.mark.parametrize("text", list(cases()))
def test_case(db, duckdb, text):
    *preparation, template = statements(text)
    for statement in preparation:
        run_on_both(db, duckdb, statement)
    stated = dict(re.findall(r"(?m)^-- (rows|error): (.*)", text))
    for sql in alternatives(template):
        if "error" not in stated:
            expected = ast.literal_eval(stated["rows"]) if stated else duckdb.execute(sql).fetchall()
        for settings in overrides.each():
            db.execute(overrides.statements(settings))
            try:
                rows = db.execute(sql, prepare=False).fetchall()
            except psycopg.Error as error:
                assert error.sqlstate == stated.get("error"), f"{error}\n{settings}\n{sql}"
                continue
            assert "error" not in stated, f"got {rows}\n{settings}\n{sql}"
            difference = reference.difference(expected, rows, ordered=bool(re.search(r"ORDER BY [^()]*$", sql)))
            assert not difference, f"{settings}\n{sql}"


def test_grouping_sets_stay_apart_when_they_spill(db):
    db.execute("SET berth.query_memory = '16MB'")
    numbers = "(SELECT nullif(n, 1) AS a, n % 2 AS b FROM generate_series(1, 400000) AS s (n)) AS t"
    groups = f"SELECT grouping(a, b) AS set, count(*) AS n FROM {numbers} GROUP BY ROLLUP (a, b)"
    rows = db.execute(f"SELECT set, count(*), sum(n) FROM ({groups}) AS g GROUP BY set ORDER BY set").fetchall()
    assert rows == [(0, 400000, 400000), (1, 400000, 400000), (3, 1, 400000)]
