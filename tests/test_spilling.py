"""Queries whose state is many times their memory limit finish, and EXPLAIN ANALYZE says what each operator did."""

import re

import pytest

from cluster import Cluster

ROWS = 3_000_000
UNITS = {"B": 1, "kB": 1e3, "MB": 1e6}
# In `t`, half of the rows have the key 0, and each of the others a key of its own.
CASES = {
    "join": ("SELECT count(*), count(b.id) FROM t a LEFT JOIN t b ON a.k = b.id + 1", (ROWS, ROWS // 2)),
    "join on a hot key": (
        "SELECT count(*), count(a.id) FROM t a RIGHT JOIN t b ON a.k = b.id",
        (ROWS * 3 // 2 - 1, ROWS),
    ),
    "aggregate": (
        "SELECT count(*), max(n) FROM (SELECT count(DISTINCT id % 2) AS n FROM t GROUP BY note) g",
        (ROWS, 1),
    ),
    "window over a hot key": (
        "SELECT max(n), max(r) FROM (SELECT count(*) OVER (PARTITION BY k) AS n, "
        "row_number() OVER (PARTITION BY k ORDER BY note) AS r FROM t) w",
        (ROWS // 2, ROWS // 2),
    ),
}


@pytest.fixture(scope="module")
def session(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("spilling"), workers=2) as cluster, cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE t (id bigint, k bigint, note text) WITH (bucket_by = 'id', buckets = 4, replicas = 1)"
        )
        connection.execute(
            f"INSERT INTO t SELECT n, n * (n % 2), md5(n::text) FROM generate_series(0, {ROWS - 1}) AS g(n)"
        )
        connection.execute("SET berth.query_memory = '16MB'")
        # Splits would make the pieces small enough not to spill.
        connection.execute("SET berth.skew_splitting = off")
        yield connection
    assert not cluster.panics()


def analysed(session, sql):
    return [line for (line,) in session.execute(f"EXPLAIN ANALYZE {sql}")]


def total(lines, measure):
    found = re.findall(rf", {measure} (\d+) (\w+)", "\n".join(lines))
    return sum(int(number) * UNITS[unit] for number, unit in found)


@pytest.mark.parametrize("name", CASES)
def test_it_finishes_and_reads_back_once(session, name):
    sql, expected = CASES[name]
    assert session.execute(sql).fetchall() == [expected]
    lines = analysed(session, sql)
    assert total(lines, "read back") <= total(lines, "spilled")
    assert total(lines, "spilled") > 0 or "hot key" not in name, "\n".join(lines)


# A scan tests a condition itself, unless that is volatile.
@pytest.mark.parametrize(("remainder", "scanned"), [("k % 3", ROWS // 6), ("k % 3 + floor(random())", ROWS)])
def test_each_operator_has_its_own_figures(session, remainder, scanned):
    lines = analysed(session, f"SELECT id % 10, count(*) FROM t WHERE {remainder} = 1 GROUP BY 1")
    rows = {line.split()[0]: int(found[1]) for line in lines if (found := re.search(r"rows\) \(actual (\d+)", line))}
    assert (rows["scan"], rows["filter"], rows["final"]) == (scanned, ROWS // 6, 5)
    assert total([line for line in lines if "partial aggregate" in line], "memory") > 0
    # An aggregate is given numbers in as few bytes as they need.
    assert 2 * scanned <= total([line for line in lines if "scan t" in line], "read") <= 8 * scanned * 1.05


def test_a_scan_says_how_much_it_gave(session):
    lines = analysed(session, "SELECT id FROM t WHERE k + random() < -1")
    assert total([line for line in lines if "scan t" in line], "read") == pytest.approx(16 * ROWS, rel=0.05)


def test_an_operator_that_never_ran_says_so(session):
    lines = analysed(session, "SELECT count(*) FROM t a JOIN t b USING (id) WHERE a.note = 'none'")
    assert sum("never ran" in line for line in lines) == 1
