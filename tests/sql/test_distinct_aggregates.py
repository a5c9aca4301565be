"""Every aggregate with DISTINCT gives what it gives over a DISTINCT subquery, or is refused."""

import math
from decimal import Decimal

import pytest

from cluster import ask

# Equal values are written in several ways.
VALUES = {
    "int2": "1, 2, 3, 7",
    "int4": "1, 2, 3, 7",
    "int8": "1, 2, 3, 7",
    "float4": "0, '-0', 1.5, 7",
    "float8": "0, '-0', 1.5, 7",
    "numeric": "1.0, 1.00, 2, 7.5",
    "numeric(5,1)": "1, 2, 3, 7.5",
    "bool": "true, false, false, false",
    "text": "'a', 'a ', '', 'a text that is rather long'",
    "bpchar": "'a', 'a ', 'b', 'c'",
    "bytea": "'a', 'b', '', 'd'",
    "date": "'2020-01-01', '2020-01-02', '2021-01-01', 'epoch'",
    "time": "'1:00', '2:00', '3:00', '4:00'",
    "timestamptz": "'2020-01-01 1:00+1', '2020-01-01 0:00+0', '2021-01-01', 'epoch'",
    "interval": "'1 day', '24 hours', '1 hour', '7 hours'",
    "uuid": ", ".join(f"'{digit * 32}'" for digit in "0127"),
    "jsonb": "'[1.0]', '[1.00]', '10', '9'",
}
COLUMNS = {kind: f"c{at}" for at, kind in enumerate(VALUES)}
# These are not stored as they are.
COLUMNS |= {"array": "ARRAY[c4, NULL]", "row": "ROW(c5, c8)"}
NUMBERS = ["int2", "int4", "int8", "float4", "float8", "numeric", "numeric(5,1)"]
ORDERED = [kind for kind in COLUMNS if kind not in ("bool", "uuid", "jsonb", "row")]


def each(names, arguments, kinds):
    return [(f"{name}({{}}{arguments})", kinds) for name in names.split()]


HONOURED = [
    *each("count approx_distinct", "{x}", COLUMNS),
    *each("min max", "{x}", ORDERED),
    *each("sum avg var_samp var_pop stddev_samp stddev_pop median approx_median", "{x}", NUMBERS),
    *each("approx_percentile_cont", "{x}, 0.3", NUMBERS),
    *each("approx_percentile_cont", "{x}, 0.8, 10", ["float8"]),
    *each("bit_and bit_or bit_xor", "{x}", NUMBERS[:3]),
    *each("bool_and bool_or every count_if", "{x}", ["bool"]),
    *each("array_agg json_agg jsonb_agg", "{x} ORDER BY {x} DESC", COLUMNS),
    *each("string_agg", "{x}, ',' ORDER BY {x}", ["text"]),
    *each("first_value last_value", "{x} ORDER BY {x}", COLUMNS),
    *each("min_by max_by", "{x}, {x}", COLUMNS),
]
MAYBE_REFUSED = [
    *each("sum avg", "{x}", ["interval"]),
    *each("array_agg json_agg jsonb_agg", "{x}", COLUMNS),
    *each("string_agg", "{x}, ','", ["text"]),
    *each("any_value", "{x} IS NULL OR true", ["int4"]),
    *each("nth_value", "{x}, 2 ORDER BY {x}", ["int4"]),
    *each("jsonb_object_agg", "coalesce({x}::text, ''), 1", ["int4"]),
    *each("approx_percentile_cont_with_weight", "{x}, 2, 0.3", ["float8"]),
    *each("corr covar_pop covar_samp regr_count regr_avgx regr_avgy", "{x}, {x} * {x}", ["float8"]),
    *each("regr_sxx regr_syy regr_sxy regr_slope regr_intercept regr_r2", "{x}, {x} * {x}", ["float8"]),
]
# A query with the call, and for each of its keys the rows that the call reads.
GROUPS = {
    "SELECT 0, {} FROM t": "SELECT 0 AS k, * FROM t",
    "SELECT g, {} FROM t GROUP BY g": "SELECT g AS k, * FROM t",
    "SELECT g, {} FILTER (WHERE id % 3 > 0) FROM t GROUP BY g": "SELECT g AS k, * FROM t WHERE id % 3 > 0",
    "SELECT g, {} FROM t GROUP BY ROLLUP (g)": "SELECT g AS k, * FROM t UNION ALL SELECT NULL, * FROM t",
}
PAIRS = "SELECT k, t.* FROM (SELECT id AS k, g AS own FROM t) keys JOIN t ON "
WINDOWS = {
    "SELECT id, {} OVER (PARTITION BY g) FROM t": PAIRS + "g = own",
    "SELECT id, {} FILTER (WHERE id % 3 > 0) OVER (PARTITION BY g) FROM t": PAIRS + "g = own AND id % 3 > 0",
    "SELECT id, {} OVER (ORDER BY id) FROM t": PAIRS + "id <= k",
    "SELECT id, {} OVER (ORDER BY id ROWS 9 PRECEDING) FROM t": PAIRS + "id BETWEEN k - 9 AND k",
}


@pytest.fixture(scope="module", autouse=True)
def table(cluster):
    columns = ", ".join(f"{COLUMNS[kind]} {kind}" for kind in VALUES)
    cluster.sql(f"CREATE TABLE t (id INT PRIMARY KEY, g INT, {columns}) WITH (buckets = 4)")
    for id_, pick in enumerate("0102003040100120300041020001"):
        row = ", ".join([*values.split(", "), "NULL"][int(pick)] for values in VALUES.values())
        cluster.sql(f"INSERT INTO t VALUES ({id_}, {id_ % 2}, {row})")


def plain(value, call):
    """Without what may differ between two right answers: spelling, rounding, and an order that was not asked for."""
    match value:
        case bool() | None:
            return value
        case int() | float() | Decimal():
            return float(f"{value:.5g}") + 0.0
        case list() if "ORDER BY" not in call and "_agg" in call:
            return sorted((plain(item, "") for item in value), key=repr)
        case list() | tuple():
            return [plain(item, "") for item in value]
        case dict():
            return {key: plain(item, "") for key, item in value.items()}
        case str() if call.startswith("string_agg"):
            return plain(value.split(","), call)
        case str():
            return value.rstrip().replace("1.00", "1.0").replace("24:00:00", "1 day").replace("-0", "0")
    return value


def answer(db, sql, call):
    rows = ask(db, sql)
    return rows if isinstance(rows, str) else {key: plain(value, call) for key, value in rows}


def over_subquery(db, call, column, rows):
    sql = f"SELECT k, {call.format('', x='x')} FROM (SELECT DISTINCT k, {column} AS x FROM ({rows}) r) d GROUP BY k"
    return answer(db, sql, call)


@pytest.mark.parametrize(("call", "kinds"), HONOURED + MAYBE_REFUSED, ids=[it for it, _ in HONOURED + MAYBE_REFUSED])
def test_distinct_is_honoured_or_refused(db, call, kinds):
    wrong = []
    forms = GROUPS if "ORDER BY" in call else GROUPS | WINDOWS
    for column in (COLUMNS[kind] for kind in kinds):
        for query, rows in forms.items():
            sql = query.format(call.format("DISTINCT ", x=column))
            got = answer(db, sql, call)
            if got == "0A000" and (query in WINDOWS or (call, kinds) in MAYBE_REFUSED):
                continue
            expected = over_subquery(db, call, column, rows)
            if isinstance(got, str) or got != expected:
                wrong.append(f"{sql}\n  {str(got)[:150]}\n  {str(expected)[:150]}")
    assert not wrong, "\n".join(wrong)


@pytest.mark.parametrize("is_view", [False, True], ids=["summary", "view"])
def test_distinct_is_honoured_by_what_is_kept(cluster, db, is_view):
    calls = [call for call, kinds in HONOURED if "float8" in kinds and "ORDER BY" not in call and "_by" not in call]
    db.execute("CREATE TABLE kept (id INT PRIMARY KEY, g INT, x FLOAT8); SET berth.always_cache = on")
    db.execute("INSERT INTO kept SELECT n, n % 2, greatest(n % 100 - 90, 0) FROM generate_series(1, 20000) n")
    cluster.vacuum("kept")
    queries = [f"SELECT g, {call.format('DISTINCT ', x='x')} AS v FROM kept GROUP BY g" for call in calls]
    for at, sql in enumerate(queries * is_view):
        db.execute(f"CREATE MATERIALIZED VIEW kept_{at} AS {sql}")
    for change in (
        "SELECT 1",
        "SELECT 1",
        "INSERT INTO kept VALUES (0, 0, 0), (-1, 1, 50)",
        "DELETE FROM kept WHERE x = 3",
    ):
        db.execute(change)
        for at, (call, sql) in enumerate(zip(calls, queries, strict=True)):
            got = answer(db, f"TABLE kept_{at}" if is_view else sql, call)
            assert len(got) == 2 and got == over_subquery(db, call, "x", "SELECT g AS k, * FROM kept"), sql
    db.execute("DROP TABLE kept CASCADE")


@pytest.mark.parametrize("column", COLUMNS.values(), ids=COLUMNS)
def test_an_object_has_one_member_for_equal_pairs(db, column):
    for query in *GROUPS, *WINDOWS:
        objects = ask(db, f"SELECT k, v::text FROM ({query.format(f'json_object_agg(DISTINCT g, {column})')}) q(k, v)")
        if objects != "0A000" or query in GROUPS:
            counts = db.execute(query.format(f"count(DISTINCT ROW(g, {column}))")).fetchall()
            assert {key: text.count(" : ") for key, text in objects} == dict(counts), query


@pytest.mark.parametrize("column", COLUMNS.values(), ids=COLUMNS)
def test_approx_distinct_counts_equal_values_once(db, column):
    for query in *GROUPS, *list(WINDOWS)[:3]:
        exact = db.execute(query.format(f"count(DISTINCT {column})")).fetchall()
        assert dict(db.execute(query.format(f"approx_distinct({column})")).fetchall()) == dict(exact), query


@pytest.mark.parametrize("kind", ["float4", "float8"])
def test_approx_distinct_of_floats(db, kind):
    odd = "'NaN', '-NaN', 'Infinity', '-Infinity', '0', '-0', NULL"
    with_nan = f"SELECT unnest(ARRAY[{odd}]::{kind}[]) AS x UNION ALL SELECT 'Infinity'::{kind} - 'Infinity'"
    assert ask(db, f"SELECT approx_distinct(x) FROM ({with_nan}) odd") == [(4,)]
    [(many,)] = ask(db, f"SELECT approx_distinct((n % 50000 / 8.0)::{kind}) FROM generate_series(1, 100000) n")
    assert many == pytest.approx(50000, rel=0.03)


@pytest.mark.parametrize(
    "counts",
    [
        (0, 2, 1, 0),
        (1, 2, 0, 0),
        (0, 2, 0, 1),
        (0, 0, 3, 0),
        (2, 0, 1, 0),
        (0, 0, 0, 2),
        (1, 3, 1, 1),
        (900, 9000, 700, 400),
    ],
    ids=str,
)
def test_approximate_percentiles_rank_infinities_and_nan(db, counts):
    below, finite, above, nans = counts
    values = [-math.inf] * below + [float(n) for n in range(1, finite + 1)] + [math.inf] * above + [math.nan] * nans
    db.execute("CREATE TEMPORARY TABLE odd (id INT, x FLOAT8) WITH (buckets = 4)")
    db.execute("INSERT INTO odd SELECT n, x FROM unnest(%s::float8[]) WITH ORDINALITY u(x, n)", [[*values, None]])
    calls = [("approx_median(x)", 0.5)]
    for fraction in 0, 0.05, 0.1, 0.3, 0.5, 0.7, 0.89, 0.93, 0.98, 1:
        calls += [(f"approx_percentile_cont(x, {fraction})", fraction)]
        calls += [(f"approx_percentile_cont_with_weight(x, 4, {fraction})", fraction)]
    for query in "SELECT {} FROM odd", "SELECT {} FROM odd GROUP BY id > 0":
        [row] = ask(db, query.format(", ".join(call for call, _ in calls)))
        for (call, fraction), got in zip(calls, row, strict=True):
            exact = values[max(math.ceil(fraction * len(values)) - 1, 0)]
            assert got == pytest.approx(exact, abs=0.5 + finite / 100, nan_ok=True), call


def test_an_approximate_percentile_is_refused_where_it_would_be_wrong(db):
    weighted = "SELECT approx_percentile_cont_with_weight(x, w, 0.5) FROM (VALUES (1, 1), (2, '{}'::float8)) v(x, w)"
    assert [ask(db, weighted.format(weight)) for weight in ("NaN", "Infinity", "-1")] == ["22023"] * 3
    assert ask(db, weighted.format(0)) == [(1,)]
    huge = "SELECT approx_median(1e308::float8 + n * 1e300::float8) FROM generate_series(1, 1000) n"
    assert ask(db, huge) == "22003"


@pytest.mark.parametrize(
    "call", ["approx_percentile_cont(n, 0.9{})", "approx_percentile_cont_with_weight(n, 1, 0.9{})"]
)
def test_the_order_of_its_rows_does_not_change_an_approximate_percentile(db, call):
    for order in "", " ORDER BY n", " ORDER BY n DESC", " ORDER BY n % 7 DESC":
        [(got,)] = ask(db, f"SELECT {call.format(order)} FROM generate_series(1, 100) n")
        assert got == pytest.approx(90, abs=1), order
