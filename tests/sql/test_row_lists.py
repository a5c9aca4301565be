"""A long list of rows after IN is one set, and gives what its comparisons would."""

import pytest

from cluster import ask

FIELDS = {
    "l": "{}",
    "c": "'c{} '",
    "p": "{}.00",
    "at": "timestamptz '2024-01-01 00:00+00' + {} * interval '1 day'",
    "f": "{}",
}


@pytest.fixture(scope="module", autouse=True)
def pairs(cluster):
    cluster.sql("""CREATE TABLE pairs AS SELECT nullif(g, 4)::int AS k, g::bigint AS l, ('c' || g)::char(5) AS c,
        g::numeric(8, 2) AS p, timestamptz '2024-01-01 00:00+00' + g * interval '1 day' AS at, g::float8 AS f
        FROM generate_series(1, 1000) g""")


@pytest.mark.parametrize("field", FIELDS)
def test_a_long_list_of_rows(db, field):
    db.execute("SET search_path = public")
    items = [f"({'NULL::int' if n == 4 else n}, {FIELDS[field].format(n + n % 2)})" for n in range(1, 601)]
    test = f"(k, {field}) IN ({', '.join(items)})"
    assert ask(db, f"SELECT count(*) FROM pairs WHERE {test}") == [(299,)]
    assert ask(db, f"SELECT count(*) FROM pairs WHERE NOT {test}") == [(700,)]
    assert ask(db, f"SELECT k FROM pairs WHERE ({test}) IS NULL") == [(None,)]


def test_it_is_looked_up_in_a_set(db):
    db.execute("SET search_path = public")
    items = ", ".join(f"({n}, {n})" for n in range(600))
    assert "struct(" in str(ask(db, f"EXPLAIN SELECT count(*) FROM pairs WHERE (k, l) IN ({items})"))
