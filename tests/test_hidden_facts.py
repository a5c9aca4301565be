"""No plan for large tables computes a role's expression for a row that it may not see."""

import itertools

import pytest

from cluster import ask

# Each fails for the rows whose condition holds.
TRAPS = [
    "CASE WHEN {} THEN 1e131071 ELSE 0 END * 100",
    "length(substr(CASE WHEN {} THEN card END, 1, -1))",
    "CASE WHEN {} THEN 2147483647 ELSE 0 END + dept + 1",
]
# These fail only when they are added up.
SUMMED = ["CASE WHEN {} THEN 9e131071 ELSE 0 END", "CASE WHEN {} THEN 1e308::float8 ELSE 0 END"]
JOINED = "FROM {t} p JOIN depts d ON p.dept = d.id"
SUMS = [
    f"SELECT d.name, sum({{x}}) {JOINED} GROUP BY 1",
    f"SELECT d.name, date_trunc('month', day), sum({{x}}) {JOINED} WHERE day >= '2024-01-02' GROUP BY 1, 2",
    "SELECT d.name, sum({x}) FROM depts d LEFT JOIN {t} p ON p.dept = d.id GROUP BY ROLLUP (1)",
    "SELECT dept, sum({x}) FROM {t} p WHERE day >= '2024-01-02' GROUP BY 1",
    "SELECT id, (SELECT sum({x}) FROM {t} p WHERE p.dept = d.id) FROM depts d",
]
OTHERS = [
    f"SELECT d.name, {{x}}, count(*) {JOINED} GROUP BY 1, 2",
    f"SELECT d.name, count(DISTINCT {{x}}), max({{x}}) {JOINED} GROUP BY 1",
    f"SELECT d.name, count(*) FILTER (WHERE {{x}} > 0) {JOINED} GROUP BY 1",
    "SELECT d.name, count(*) FROM {t} p JOIN depts d ON {x} = d.id GROUP BY 1",
    "SELECT p.id FROM {t} p ORDER BY {x}, 1 LIMIT 3",
]


@pytest.fixture(scope="module")
def eve(cluster):
    allowed = "region IN (SELECT region FROM territories WHERE analyst = current_user)"
    cluster.sql(
        f"""CREATE USER eve PASSWORD 'p';
            CREATE TABLE depts AS SELECT n AS id, 'n' || n % 3 AS name FROM generate_series(0, 6) n;
            CREATE TABLE territories AS SELECT generate_series(0, 3) AS region, 'eve' AS analyst;
            CREATE TABLE pay AS SELECT n AS id, n % 5 AS region, n % 7 AS dept, 'c' AS card,
                                       DATE '2024-01-01' + n % 90 AS day FROM generate_series(1, 5000) n;
            CREATE VIEW mine AS SELECT pay.* FROM pay JOIN territories USING (region) WHERE analyst = current_user;
            ALTER TABLE pay ENABLE ROW LEVEL SECURITY; CREATE POLICY listed ON pay USING ({allowed});
            GRANT SELECT ON depts, territories, pay, mine TO eve"""
    )
    with cluster.connect() as eve:
        eve.execute("SET berth.always_split = on; SET ROLE eve")
        yield eve


@pytest.mark.parametrize("table", ["pay", "mine"])
def test_a_trap_springs_only_for_rows_in_sight(eve, table):
    for query, trap in [*itertools.product(SUMS, TRAPS + SUMMED), *itertools.product(OTHERS, TRAPS)]:
        shown, hidden = (ask(eve, query.format(t=table, x=trap.format(f"region = {n}"))) for n in (3, 4))
        assert shown[:2] == "22" and isinstance(hidden, list), (query, trap, str(shown)[:99], hidden)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT n FROM staff ORDER BY n OFFSET 300000 LIMIT 3",
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM staff",
    ],
)
def test_explain_shows_no_hidden_bound(cluster, eve, query):
    cluster.sql(
        """CREATE TABLE IF NOT EXISTS wages AS SELECT generate_series(12347, 1000000) AS n;
           CREATE OR REPLACE VIEW staff AS SELECT n FROM wages WHERE n % 100 <> 47;
           GRANT SELECT ON staff TO eve"""
    )
    # Its bins begin at the least value.
    of_table = str(cluster.sql(f"EXPLAIN {query.replace('staff', 'wages')}"))
    assert "histogram_bin(" in of_table and "12347" not in of_table
    assert "12347" not in str(eve.execute(f"EXPLAIN {query}").fetchall())
