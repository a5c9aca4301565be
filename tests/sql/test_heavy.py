"""Steps too large for one core are divided, without any override, and give DuckDB's answers."""

import re

import pytest

import reference

ROWS = 1_500_000
TABLES = {
    # Half of the rows have the key 0, and the last keys have no owner.
    "facts": f"""SELECT n, CASE WHEN n % 2 = 0 THEN 0 ELSE n / 8 END AS k, n::bigint * 7919 % 100003 AS v, n % 3 AS g
                 FROM generate_series(1, {ROWS}) t(n)""",
    "visits": f"SELECT n / 8 AS n, n::bigint * 7919 % 100003 AS v FROM generate_series(1, {ROWS}) t(n)",
    # Every second one has no fact.
    "owners": "SELECT n, n::bigint * n % 300007 AS k, n % 7 AS w FROM generate_series(0, 99999) t(n)",
}
MEDIAN = "percentile_cont(0.5) WITHIN GROUP (ORDER BY v::float8)"
BY_RANGES = {
    "offset": "SELECT n FROM facts ORDER BY v DESC, n LIMIT 5 OFFSET 1000000",
    "offset of groups": "SELECT n / 2, sum(v) FROM facts GROUP BY 1 ORDER BY 2, 1 LIMIT 5 OFFSET 400000",
    "sort": "SELECT n FROM facts WHERE g = 1 ORDER BY v, n",
    "rank": "SELECT sum(r % 1000 * g) FROM (SELECT g, rank() OVER (ORDER BY v) AS r FROM facts) t",
    "running total": "SELECT sum(s % 1000) FROM (SELECT sum(v) OVER (PARTITION BY g ORDER BY n) AS s FROM facts) t",
    "median": f"SELECT g, {MEDIAN}, percentile_disc(0.99) WITHIN GROUP (ORDER BY v) FROM facts GROUP BY g ORDER BY g",
}


@pytest.fixture(scope="module")
def duckdb(cluster):
    connection = reference.connect(threads=2)
    for table, rows in TABLES.items():
        cluster.sql(f"CREATE TABLE {table} WITH (bucket_by = 'n', buckets = 48) AS {rows}")
        connection.execute(f"CREATE TABLE {table} AS {rows}")
    return connection


def analysed(db, duckdb, sql):
    """The text of its EXPLAIN ANALYZE, once its answer has been checked."""
    assert not reference.difference(duckdb.execute(sql).fetchall(), db.execute(sql).fetchall(), ordered=True)
    return "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}"))


@pytest.mark.parametrize("case", BY_RANGES)
def test_no_instance_sorts_everything(db, duckdb, case):
    plan = analysed(db, duckdb, BY_RANGES[case])
    assert "(output: range shuffle)" in plan
    gathered = re.findall(r"\(output: gather\).*?rows scanned \d+, rows (\d+)", plan, re.DOTALL)
    assert max(map(int, gathered)) < ROWS / 10


@pytest.mark.parametrize("join", ["LEFT JOIN", "FULL JOIN", "JOIN"])
@pytest.mark.parametrize("sides", [("owners o", "facts f"), ("facts f", "owners o")], ids=["inner", "preserved"])
def test_a_hot_key_is_split_on_either_side_of_a_shuffle(db, duckdb, join, sides):
    db.execute("SET berth.join = shuffle; SET berth.join_filters = off")
    # These hold for every fact, but the planner expects them to leave fewer facts than there are owners.
    misleading = " AND ".join(f"(f.n + {n}) % 1 = 0" for n in range(3))
    # With less work for each row, a quick processor is right to join them all in one instance.
    totals = "count(*), count(w), sum(v + w), max(md5((v + f.n)::text))"
    for facts in ("facts f", f"(SELECT * FROM facts f WHERE {misleading}) f"):
        left, right = (side.replace("facts f", facts) for side in sides)
        plan = analysed(db, duckdb, f"SELECT {totals} FROM {left} {join} {right} ON f.k = o.k")
        [joining] = [fragment for fragment in plan.split("Fragment ") if " join on " in fragment]
        assert re.search(r"\+ \d+ skew splits", joining), plan
        assert ("anti join" in joining) == (join == "FULL JOIN" or join == "LEFT JOIN" and sides[0] == "owners o"), plan


def test_an_aggregate_that_is_used_twice_runs_once(db, duckdb):
    sql = """WITH busy AS (SELECT n, sum(v) AS total FROM visits GROUP BY n HAVING sum(v) < 300000)
             SELECT count(*) FROM busy JOIN owners USING (n) UNION ALL SELECT count(*) FROM busy JOIN owners ON total = k"""
    assert analysed(db, duckdb, f"SELECT * FROM ({sql}) t ORDER BY 1").count("scan visits") == 1
