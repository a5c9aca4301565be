"""Numerics lose no digit: where they are stored, in tiny products, in tables made from queries, and in views."""

import re
from decimal import Decimal

import psycopg
import pyarrow
import pyarrow.parquet
import pytest

from cluster import ask, comes_true


def test_a_numeric_keeps_its_digits_as_a_parameter_and_in_binary_copy(db):
    small = Decimal("0.000000000012345")
    assert db.execute("SELECT %s::numeric, %s::numeric[]", [small, [small]]).fetchone() == (small, [small])
    db.execute("CREATE TEMP TABLE rates (k INTEGER, v NUMERIC[])")
    with db.cursor().copy("COPY rates FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["int4", "numeric[]"])
        copy.write_row([1, [small, None]])
        copy.write_row([2, None])
    assert db.execute("SELECT v FROM rates ORDER BY k").fetchall() == [([small, None],), (None,)]


@pytest.mark.parametrize(
    "value", ["1e-40", "-1e-40", "1." + "0" * 38 + "1", "1.234567890123e-28", "1e38", "2.50", "7" * 1000 + ".10", "NaN"]
)
def test_a_plain_numeric_drops_no_digit_that_was_written(db, value):
    db.execute("CREATE TEMP TABLE tiny (k INTEGER, v NUMERIC, many NUMERIC[], declared NUMERIC(38, 18))")
    number = "'NaN'::numeric" if value == "NaN" else value
    db.execute(f"INSERT INTO tiny (v) VALUES (1), (2); UPDATE tiny SET v = {number} WHERE v = 1")
    db.execute("UPDATE tiny SET v = %t WHERE v = 2", [Decimal(value)])
    db.execute(f"INSERT INTO tiny (v) SELECT {number}; INSERT INTO tiny (v) VALUES ({number})")
    db.execute(f"INSERT INTO tiny (v) VALUES ('{value}'); INSERT INTO tiny (k, v) VALUES (1 + 1, NULL), (3, {number})")
    db.execute("INSERT INTO tiny (v) VALUES (%b)", [Decimal(value)])
    for form in ["text", "binary"]:
        with db.cursor().copy(f"COPY tiny (v) FROM STDIN (FORMAT {form})") as rows:
            rows.set_types(["numeric"])
            rows.write_row([Decimal(value)])
    db.execute(f"INSERT INTO tiny (many) VALUES ('{{{value}}}'); ALTER TABLE tiny ADD more NUMERIC DEFAULT {number}")
    text = f"{Decimal(value):f}"
    assert (
        ask(db, "SELECT coalesce(v, many[1])::text, more::text FROM tiny WHERE k IS DISTINCT FROM 2")
        == [(text, text)] * 10
    )
    assert db.execute(f"DELETE FROM tiny WHERE v = {number}").rowcount == 9
    db.execute("UPDATE tiny SET v = 1e18, declared = 1e-20")
    assert ask(db, "SELECT DISTINCT v, declared FROM tiny") == [(Decimal("1e18"), 0)]


def test_a_plain_numeric_refuses_more_digits_than_postgresql_has(db):
    db.execute("CREATE TEMP TABLE vast (v NUMERIC); INSERT INTO vast VALUES (1e131071), (1e-16383)")
    assert ask(db, "SELECT length(v::text) FROM vast ORDER BY v") == [(16385,), (131072,)]
    for sql in [
        "INSERT INTO vast VALUES ('1e131072')",
        "INSERT INTO vast VALUES (1e-16384)",
        "UPDATE vast SET v = v * 10",
    ]:
        assert ask(db, sql) == "22003", sql


def test_a_plain_numeric_takes_the_doubles_that_drivers_write(db):
    db.execute("CREATE TEMP TABLE rate (v NUMERIC, declared DECIMAL(38, 17), wei DECIMAL(38, 18))")
    doubles = [1 / 300, 1 / 7e4, -1 / 3e5, 1 / 3e24]
    db.execute("INSERT INTO rate (v) VALUES " + ", ".join(f"({double!r})" for double in doubles))
    with db.cursor().copy("COPY rate (v) FROM STDIN") as rows:
        rows.write("".join(f"{double!r}\n" for double in doubles))
    written = sorted(Decimal(repr(double)) for double in doubles)
    assert ask(db, "SELECT v, count(*) FROM rate GROUP BY v ORDER BY v") == [(value, 2) for value in written]
    db.execute("INSERT INTO rate (declared, wei) VALUES (1e-20, 1.000000000000000001)")
    db.execute("UPDATE rate SET v = wei")
    assert ask(db, "SELECT v, declared FROM rate WHERE wei > 0") == [(Decimal("1.000000000000000001"), 0)]


def test_a_double_in_one_row_does_not_round_the_others(db):
    db.execute("CREATE TABLE mixed_rows (n NUMERIC)")
    db.execute("INSERT INTO mixed_rows VALUES (%s), (%s), (%s)", [0.1, 2**62 + 5, Decimal("123456789012345678.25")])
    stored = db.execute("SELECT n::text FROM mixed_rows ORDER BY mixed_rows.n").fetchall()
    assert stored == [("0.1",), ("123456789012345678.25",), (str(2**62 + 5),)]


def test_nothing_becomes_zero_as_a_plain_numeric(db):
    db.execute("CREATE TEMP TABLE small AS SELECT 1e-20 AS exact, 1e-40::float8 AS f, '1e-40'::text AS t")
    db.execute("CREATE TEMP TABLE kept (v NUMERIC, many NUMERIC[])")
    for sql in [
        *(f"INSERT INTO kept (v) SELECT {value} FROM small" for value in ["f", "exact / 1e20"]),
        "INSERT INTO kept (many) SELECT ARRAY[0, f] FROM small",
        *(f"SELECT {value}::numeric FROM small" for value in ["f", "t", "t::jsonb"]),
    ]:
        found = ask(db, sql + (" RETURNING coalesce(v, many[2])" if sql.startswith("INSERT") else ""))
        assert found == [(Decimal("1e-40"),)], sql
    db.execute("DELETE FROM kept")
    db.execute("INSERT INTO kept (v) SELECT f * 0 FROM small UNION ALL SELECT f * 1e28 FROM small")
    db.execute("INSERT INTO kept (v) VALUES (1.5), (1 / 3.0 * 0.01); INSERT INTO kept (v) SELECT exact * 2 FROM small")
    texts = ["0", "0.00000000000000000002", "0.000000000001", "0.0033333333333333333333", "1.5"]
    assert ask(db, "SELECT v::text FROM kept ORDER BY kept.v") == [(text,) for text in texts]


def test_the_decimal_that_was_a_plain_numeric_stays_strict(db):
    db.execute("CREATE TEMP TABLE earlier (v DECIMAL(37, 18))")
    for value in ["1e-20", "1.0000000000000000001", "1e19", "1e-20::float8"]:
        assert ask(db, f"INSERT INTO earlier SELECT {value}") == "22003", value
    db.execute("ALTER TABLE earlier ALTER v TYPE NUMERIC; INSERT INTO earlier VALUES (1.5)")
    assert ask(db, "SELECT v::text FROM earlier") == [("1.500000000000000000",)]


WIDE = ["-" + "9" * 38, "0.00333333333333333333333333333333", "1.00000000000000000001", "18446744073709551615"]
WIDE += ["1234567890123456789012345678.123456789012345678901234567"]


@pytest.mark.parametrize("way", ["values", "select", "%t", "%b", "text", "binary", "parquet"])
def test_a_plain_numeric_takes_wide_numbers_by_every_door(cluster, db, tmp_path, way):
    table, values = f"wide_by_{way.strip('%')}", [Decimal(value) for value in WIDE]
    db.execute(f"CREATE TABLE {table} (v NUMERIC PRIMARY KEY)")
    for at, value in enumerate(values):
        if way in ("values", "select"):
            db.execute(f"INSERT INTO {table} {way} ({value:f})")
        elif way.startswith("%"):
            db.execute(f"INSERT INTO {table} VALUES ({way})", [value])
        elif way == "parquet":
            column = pyarrow.array([int(value)], pyarrow.uint64()) if at == 3 else pyarrow.array([value])
            pyarrow.parquet.write_table(pyarrow.table({"v": column}), tmp_path / f"{at}.parquet")
            cluster.load(table, tmp_path / f"{at}.parquet")
        else:
            with db.cursor().copy(f"COPY {table} FROM STDIN (FORMAT {way})") as rows:
                rows.set_types(["numeric"])
                rows.write_row([value])
    for binary in (False, True):
        assert db.execute(f"SELECT v FROM {table} ORDER BY v", binary=binary).fetchall() == [(v,) for v in values]
    assert db.execute(f"SELECT count(*) FROM {table} WHERE v = ANY(%s)", [values]).fetchall() == [(len(values),)]


def test_a_plain_numeric_goes_through_arrow_into_other_types(db):
    def copied(value, kind):
        db.execute(f"DROP TABLE IF EXISTS narrow; CREATE TEMP TABLE narrow (v {kind})")
        with db.cursor().copy(f"COPY (SELECT {value}::float8::numeric AS v) TO STDOUT (FORMAT arrow)") as stream:
            data = b"".join(map(bytes, stream))
        with db.cursor().copy("COPY narrow FROM STDIN (FORMAT arrow)") as stream:
            stream.write(data)
        return db.execute("TABLE narrow").fetchone()[0]

    assert copied("0.1", "DOUBLE PRECISION") == 0.1
    assert copied("1.005", "DECIMAL(10, 2)") == Decimal("1.01")
    assert copied("1e-18", "DECIMAL(37, 18)") == Decimal("1e-18")
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        copied("1e-25", "DECIMAL(37, 18)")


def test_a_materialized_view_adds_up_plain_numerics(db):
    db.execute(
        "CREATE TABLE ledger AS SELECT n % 2 AS k, (n || '.00000000000000000001')::numeric AS v FROM generate_series(1, 20000) n"
    )
    totals = "SELECT k, sum(v) AS s, avg(v) AS a, min(-v) AS least, max(v) AS most FROM ledger GROUP BY k"
    wanted = sorted(db.execute(totals))
    db.execute(f"CREATE MATERIALIZED VIEW totals AS {totals}")
    assert wanted[0][1] == Decimal("100010000.0000000000000001")
    for _ in range(2):
        assert sorted(db.execute("TABLE totals")) == sorted(db.execute(totals)) == wanted
        db.execute("VACUUM ledger")


def test_a_rollup_keeps_the_scale_of_a_sum(db):
    db.execute(
        "CREATE TABLE tolls AS SELECT n % 2 AS k, n AS whole, n::decimal(30, 2) AS d FROM generate_series(1, 20000) n"
    )
    db.execute("CREATE MATERIALIZED VIEW by_k AS SELECT k, sum(whole) AS w, sum(d) AS d FROM tolls GROUP BY k")
    db.execute("VACUUM tolls")
    for value, wanted in {
        "d": "200010000.00",
        "CASE WHEN k = 1 THEN d ELSE 0 END": "100000000.00",
        "CASE WHEN k = 2 THEN d ELSE 0 END": "0",
        "CASE WHEN k = 1 THEN whole::numeric(38, 2) END": "100000000.00",
    }.items():
        sql = f"SELECT sum({value})::text FROM tolls"
        assert ask(db, sql) == [(wanted,)], value
        assert "by_k" in str(ask(db, f"EXPLAIN {sql}")), value


def test_versions_that_are_plain_numerics_compare_as_numbers(db):
    db.execute("CREATE TABLE versioned (k INT PRIMARY KEY, at NUMERIC) WITH (version_by = 'at')")
    for at in [9, 10, 2]:
        with db.cursor().copy("COPY versioned FROM STDIN (MODE upsert)") as rows:
            rows.write_row([1, at])
    assert ask(db, "SELECT at FROM versioned") == [(10,)]


def test_a_computed_numeric_has_any_size(db):
    db.execute("CREATE TEMP TABLE sizes AS SELECT 100 AS n, 9e18::bigint AS big")
    values = {"power(2.0, max(n))": 2.0**100, "avg(big) * 100000": 9e23, "avg(n) / max(big)": 100 / 9e18}
    found = [ask(db, f"SELECT ({value})::float8 FROM sizes") for value in values]
    assert found == [[(pytest.approx(value, rel=1e-15, abs=0),)] for value in values.values()]


def test_a_materialized_view_has_a_tiny_quotient(db):
    db.execute("CREATE TABLE specks AS SELECT 1.0 AS part, 9e18::bigint AS whole")
    db.execute("CREATE MATERIALIZED VIEW share AS SELECT sum(part) / sum(whole) AS ratio FROM specks")
    assert ask(db, "SELECT ratio::float8 FROM share") == [(pytest.approx(1 / 9e18, rel=1e-15, abs=0),)]


def test_a_tiny_quotient_comes_late_in_a_large_result(db):
    ratio = "1.0 / CASE WHEN n < 1000000 THEN 1 ELSE 9000000000000000000 END"
    db.execute("CREATE TEMP TABLE long AS SELECT n FROM generate_series(1, 1000000) n")
    rows = db.execute(f"SELECT {ratio}, repeat('x', 100) FROM long").fetchall()
    assert (len(rows), min(rows)[0]) == (1000000, Decimal("0.000000000000000000111111111111111111"))


@pytest.mark.parametrize("in_block", [False, True])
def test_a_tiny_quotient_comes_late_in_a_large_change(db, in_block):
    db.execute("CREATE TEMP TABLE log (n INT); CREATE TEMP TABLE parts (n INT, v NUMERIC, pad TEXT) WITH (buckets = 1)")
    db.execute("INSERT INTO parts SELECT n, 0, repeat('x', 200) FROM generate_series(1, 400000) n")
    ratio = "1.0 / CASE WHEN n < 400000 THEN 1 ELSE 5000000000000000000 END"
    changes = {
        f"UPDATE parts SET v = v + {ratio}": ("parts", 1),
        f"CREATE TEMP TABLE shares AS SELECT n, {ratio} AS v, pad FROM parts": ("shares", 1),
        f"INSERT INTO shares SELECT n, {ratio}, pad FROM parts": ("shares", 2),
    }
    for sql, (table, copies) in changes.items():
        if in_block:
            db.execute("BEGIN; INSERT INTO log VALUES (1)")
        assert db.execute(sql).rowcount == 400000
        db.execute("COMMIT")
        wanted = [(400000 * copies, (399999 + Decimal("2e-19")) * copies)]
        assert ask(db, f"SELECT count(*), sum(v) FROM {table}") == wanted, sql
    assert ask(db, "SELECT count(*) FROM log") == [(3 * in_block,)]


def test_a_plain_numeric_shows_the_places_that_were_written_unless_it_is_a_key(db):
    db.execute("CREATE TEMP TABLE tariff (v NUMERIC); INSERT INTO tariff VALUES (2.50)")
    assert ask(db, "SELECT v::text FROM tariff") == [("2.50",)]
    db.execute("CREATE TEMP TABLE keyed (k NUMERIC PRIMARY KEY, v NUMERIC); INSERT INTO keyed VALUES (2.50, 2.50)")
    assert ask(db, "INSERT INTO keyed VALUES (2.500, 1)") == "23505"
    db.execute("ALTER TABLE keyed ALTER k TYPE NUMERIC")
    assert ask(db, "INSERT INTO keyed VALUES (2.500, 1)") == "23505"
    assert ask(db, "SELECT k::text, v::text FROM keyed WHERE k = 2.5000 AND v = 2.5") == [("2.5", "2.50")]


def test_a_scan_finds_a_plain_numeric_whatever_zeros_it_ends_in(db):
    db.execute("CREATE TEMP TABLE spelt (v NUMERIC) WITH (buckets = 8); CREATE INDEX ON spelt (v)")
    db.execute("INSERT INTO spelt SELECT round(v, n) FROM generate_series(1, 60) n, unnest(ARRAY[2, 20, 2.5, 0]) v")
    for test, count in {"v = 2": 60, "v IN (2.50, 0)": 120, "v <> 20.0": 180, "v NOT IN (2, 3)": 180}.items():
        assert ask(db, f"SELECT count(*) FROM spelt WHERE {test}") == [(count,)], test
        assert "canonical" not in str(ask(db, f"EXPLAIN SELECT count(*) FROM spelt WHERE {test}")), test
    assert ask(db, "SELECT max(scale(v)) FROM spelt WHERE v = 2") == [(40,)]


def test_a_declared_decimal_is_compared_with_a_quotient_as_it_is_stored(db):
    db.execute("CREATE TEMP TABLE thirds (d DECIMAL(5, 2)); INSERT INTO thirds VALUES (0.33), (0.34), (0.5)")
    for test, count in {
        "d < 1 / 3.0": 1,
        "d <= 1 / 3.0": 1,
        "1 / 3.0 < d": 2,
        "d >= 1 / 3.0": 2,
        "d = 1 / 2.0": 1,
    }.items():
        assert ask(db, f"SELECT count(*) FROM thirds WHERE {test}") == [(count,)], test
        assert "to_numeric" not in str(ask(db, f"EXPLAIN SELECT count(*) FROM thirds WHERE {test}")), test


def test_a_column_declares_up_to_a_thousand_digits(db):
    db.execute("CREATE TEMP TABLE long (k NUMERIC(50, 2) PRIMARY KEY, v NUMERIC(1000, 500), hundreds NUMERIC(5, -2)[])")
    db.execute("INSERT INTO long VALUES (1e45 + 0.005, 1, '{1250}')")
    wanted = [("1" + "0" * 45 + ".01", "1." + "0" * 500, "{1300}")]
    assert ask(db, "SELECT k::text, v::text, hundreds::text FROM long WHERE v = 1") == wanted
    assert ask(db, "INSERT INTO long VALUES (1e45 + 0.0100)") == "23505"
    assert ask(db, "INSERT INTO long VALUES (1e48)") == "22003"
    assert ask(db, "ALTER TABLE long ALTER k TYPE NUMERIC(60, 3)") == "0A000"
    assert db.execute("DELETE FROM long WHERE k = 1e45 + 0.01").rowcount == 1


def test_a_tiny_product_is_not_zero(db):
    db.execute("CREATE TEMP TABLE motes (wide DECIMAL(38, 18), plain NUMERIC); INSERT INTO motes VALUES (1e-12, 1e-20)")
    assert ask(db, "SELECT wide * wide, plain * 1e-18 FROM motes") == [(Decimal("1e-24"), Decimal("1e-38"))]


def test_the_square_of_a_rounding_error_is_no_error(db):
    db.execute("CREATE TEMP TABLE fits (d DECIMAL(10, 2), v NUMERIC); INSERT INTO fits VALUES (1, 1)")
    for error in ["(d - d / 3 * 3)", "(v - v / 3 * 3)", "(d - d / 3 * 3.00)"]:
        assert ask(db, f"SELECT sum({error} * {error}) < 1e-30 FROM fits") == [(True,)], error


def test_no_product_is_zero(db):
    db.execute("CREATE TEMP TABLE dust (big BIGINT, plain NUMERIC); INSERT INTO dust VALUES (1e11, 1e-20)")
    for product in ["(1.0 / big) * (1.0 / big)", "sum((1.0 / big) * (1.0 / big))"]:
        assert ask(db, f"SELECT {product} FROM dust") == [(Decimal("1e-22"),)], product
    tiny = Decimal("1e-40")
    values = {"p": tiny, "p > 0": True, "p = 0": False, "sign(p)": 1, "ceil(p)": 1, "p::text": f"{tiny:f}"}
    for value, wanted in (values | {"p::float8": 1e-40, "1 / p": 10**40, "p + 1 - 1": tiny, "min(p)": tiny}).items():
        assert ask(db, f"SELECT {value} FROM (SELECT plain * plain AS p FROM dust) d") == [(wanted,)], value


def test_a_tiny_product_is_over_zero(db):
    db.execute("CREATE TEMP TABLE dust (big BIGINT, plain NUMERIC); INSERT INTO dust VALUES (1e11, 1e-20)")
    assert ask(db, "SELECT (1.0 / big) * (1.0 / big) > 0 FROM dust") == [(True,)]
    assert ask(db, "SELECT plain * plain > 0 FROM dust") == [(True,)]


@pytest.mark.parametrize("tiny", ["v * v", "v / 1e20"])
def test_a_value_under_the_last_place_is_no_error_where_it_is_negligible(db, tiny):
    db.execute("CREATE TEMP TABLE dust (k INT, v NUMERIC); INSERT INTO dust VALUES (1, 1e-20)")
    for value in ["round(p, 2) + 1", "p::int + 1", "p::numeric(9, 2) + 1", "round(1 - p)", "(p < 0.001)::int"]:
        assert ask(db, f"SELECT {value} FROM (SELECT {tiny} AS p FROM dust) d") == [(1,)], value
    cells = f"WITH cells AS (SELECT k, CASE WHEN v > 0 THEN {tiny} / 3 END AS p FROM dust UNION ALL SELECT 1, 1)"
    for total in ["sum(p)", "sum(p) OVER ()", "max(p) + sum(p) - 1"]:
        assert ask(db, f"{cells} SELECT round({total}, 30) FROM cells JOIN dust USING (k) LIMIT 1") == [(1,)], total
    db.execute(f"CREATE TEMP TABLE cents (v DECIMAL(9, 2)); INSERT INTO cents SELECT {tiny} FROM dust")


def test_a_large_factor_makes_up_for_a_tiny_product(db):
    db.execute("CREATE TEMP TABLE dust (v NUMERIC, big NUMERIC); INSERT INTO dust VALUES (1e-20, 1e30)")
    for value in [
        "v * v * 1e30",
        "big * (v * v)",
        "v / big * big * 1e10",
        "v * v / 1e-30",
        "abs(v * v) * 1e30",
        "p * 1e30",
    ]:
        found = ask(db, f"SELECT round({value}, 20) FROM (SELECT *, v * v AS p FROM dust) d")
        assert found == [(Decimal("1e-10"),)], value
    assert ask(db, "SELECT round(v * v * 123456, 38) FROM dust") == [(Decimal("1.235e-35"),)]
    assert ask(db, "SELECT round(v * v / (v - v), 2) FROM dust") == "22012"
    assert ask(db, "SELECT round(sum(v * v * v * v / big), 2), round(sum(v * v * NULL), 2) FROM dust") == [(0, None)]
    assert ask(db, "SELECT round(sum(v * v), 2), round(sum(v * v * v), 2) FROM dust") == [(0, 0)]
    assert ask(db, "SELECT round(100 * p / 3, 2) FROM (SELECT v * v AS p FROM dust) d") == [(0,)]


def test_a_tiny_product_from_elsewhere_may_be_weighted(db):
    db.execute("CREATE TEMP TABLE dust (v NUMERIC, w NUMERIC); INSERT INTO dust VALUES (1e-20, 5), (1, 1)")
    squares = "WITH s AS (SELECT *, v * v AS p FROM dust)"
    for term in [
        "w * p",
        "p / 1",
        "p * 1000 / 1000",
        "abs(v * v) * w",
        "(v * v) * (v * v)",
        "CASE WHEN w > 0 THEN p END * w",
    ]:
        assert ask(db, f"{squares} SELECT round(sum({term}), 4) FROM s") == [(1,)], term


@pytest.mark.parametrize("share", ["p / sum(p) OVER ()", "p / v / v"])
def test_a_small_divisor_makes_up_for_a_tiny_product_from_elsewhere(db, share):
    db.execute("CREATE TEMP TABLE dust (v NUMERIC); INSERT INTO dust VALUES (1e-20), (1e-19)")
    found = ask(db, f"SELECT round({share}, 2) FROM (SELECT *, v * v AS p FROM dust) d")
    assert sorted(found) == ([(1,), (1,)] if share == "p / v / v" else [(Decimal("0.01"),), (Decimal("0.99"),)])


def test_a_tiny_product_from_elsewhere_may_be_divided(db):
    db.execute("CREATE TEMP TABLE dust (v NUMERIC, w NUMERIC); INSERT INTO dust VALUES (1e-20, 5), (1, 1)")
    found = ask(db, "SELECT round(sum(p / w), 4) FROM (SELECT *, v * v AS p FROM dust) d")
    assert found == [(1,)]


def test_a_large_column_makes_up_for_a_tiny_product_from_elsewhere(db):
    db.execute("CREATE TEMP TABLE dust (v NUMERIC, big NUMERIC); INSERT INTO dust VALUES (1e-20, 1e30)")
    found = ask(db, "SELECT round(p * big, 20) FROM (SELECT *, v * v AS p FROM dust) d")
    assert found == [(Decimal("1e-10"),)]


def test_a_sum_of_nothing_but_tiny_products_is_not_zero(db):
    db.execute("CREATE TEMP TABLE dust (v NUMERIC); INSERT INTO dust VALUES (1e-20)")
    assert ask(db, "SELECT sum(v * v) > 0 FROM dust") == [(True,)]


def test_a_tiny_value_that_is_rounded_needs_no_second_run(db):
    db.execute("CREATE TEMP TABLE wei (v DECIMAL(38, 18), big BIGINT); INSERT INTO wei VALUES (1e-12, 9e18)")
    sql = "SELECT round(v * v, 2), trunc(1.0 / big, 4), (v / big)::numeric(9, 2) FROM wei"
    assert ask(db, sql) == [(0, 0, 0)]
    assert ask(db, "SELECT count(*) FROM system.queries WHERE sql = %s", [sql]) == [(1,)]


def test_a_tiny_product_beside_a_constant_needs_no_second_run(db):
    db.execute("CREATE TEMP TABLE wei (v DECIMAL(38, 18)); INSERT INTO wei VALUES (1e-12)")
    for sql in ["SELECT round(v * v * 100, 2) FROM wei", "SELECT round(100 * (v * v) / 3.0, 2) FROM wei"]:
        assert ask(db, sql) == [(0,)]
        assert ask(db, "SELECT count(*) FROM system.queries WHERE sql = %s", [sql]) == [(1,)], sql
    assert ask(db, "SELECT round(v * v * 1e15, 10) FROM wei") == [(Decimal("1e-9"),)]


def test_a_view_of_squared_quotients_is_built(db):
    db.execute("CREATE TABLE shares (a DECIMAL(10, 2), b DECIMAL(10, 2)) WITH (buckets = 1)")
    db.execute("INSERT INTO shares SELECT 20, 3 FROM generate_series(1, 20000)")
    error = "(a / b - (10 / b + 10 / b))"
    db.execute(f"CREATE MATERIALIZED VIEW squares AS SELECT sum({error} * {error}) FROM shares")
    state = "SELECT error FROM system.views WHERE name = 'squares' AND (error IS NOT NULL OR built = 1 AND rows > 0)"
    found = comes_true(lambda: ask(db, state), 15)
    db.execute("DROP TABLE shares CASCADE")
    assert found == [(None,)]


def test_a_plain_numeric_decays_for_ever(db):
    db.execute("CREATE TEMP TABLE scores (v NUMERIC); INSERT INTO scores VALUES (1e-38)")
    assert ask(db, "UPDATE scores SET v = v * 0.2 RETURNING v") == [(Decimal("2e-39"),)]


def test_a_statement_with_a_tiny_quotient_keeps_the_types_that_it_described(db):
    db.execute("CREATE TEMP TABLE fares (k INT, big BIGINT, p DECIMAL(8, 2))")
    db.execute("INSERT INTO fares VALUES (1, 9e18, 1.5), (2, 9e18, 2.25), (3, 9e18, 4)")
    outputs = "stddev(p * 2), variance(p + 1), avg(p * 2) * avg(big), ARRAY[variance(p)], sum(k), sum(big)"
    db.pgconn.prepare(b"again", f"SELECT min(p / big), {outputs} FROM fares".encode())
    told, rows = db.pgconn.describe_prepared(b"again"), db.pgconn.exec_prepared(b"again", [])
    assert rows.ntuples == 1, rows.error_message
    assert [rows.ftype(at) for at in range(7)] == [told.ftype(at) for at in range(7)]
    assert float(rows.get_value(0, 0)) > 0


def test_an_overflow_does_not_run_its_statement_again(db):
    db.execute("CREATE TEMP TABLE brim (d DECIMAL(38, 0)); INSERT INTO brim VALUES (9e37), (9e37)")
    for sql, wanted in {"SELECT sum(d * d) FROM brim": [(162 * 10**74,)], "SELECT d::int FROM brim": "22003"}.items():
        assert ask(db, sql) == wanted
        assert ask(db, "SELECT count(*) FROM system.queries WHERE sql = %s", [sql]) == [(1,)]


def test_a_plain_numeric_joins_the_group_of_an_earlier_one(db):
    db.execute("CREATE TABLE payer (id DECIMAL(37, 18) PRIMARY KEY) WITH (colocate_with = 'payers')")
    db.execute("CREATE TABLE payment (v NUMERIC, id NUMERIC) WITH (bucket_by = 'id', colocate_with = 'payers')")
    db.execute("INSERT INTO payer VALUES (1), (2.5); INSERT INTO payment VALUES (1e25, 1), (1, 2.5), (7, 3)")
    assert ask(db, "SELECT sum(v) FROM payer JOIN payment USING (id)") == [(10**25 + 1,)]


def test_a_submitted_plan_adds_up_a_tiny_product(db):
    db.execute("CREATE TABLE balances (v DECIMAL(38, 18)); INSERT INTO balances VALUES (2), (1e-12)")
    sql = "SELECT round(sum(v * v), 2) FROM balances"
    assert ask(db, sql) == [(4,)]
    ((plan,),) = ask(db, f"EXPLAIN (FORMAT plan) {sql}")
    assert ask(db, f"SUBMIT $plan${plan}$plan$") == [(4,)]


def test_a_quotient_below_the_last_place_is_rounded(db):
    db.execute("CREATE TEMP TABLE specks (v NUMERIC); INSERT INTO specks VALUES (10), (1e-12)")
    assert ask(db, "SELECT round(sum(v * v * v / 1000), 2) FROM specks") == [(1,)]


def test_a_text_is_not_compared_with_a_decimal(db):
    db.execute("CREATE TEMP TABLE near (m DECIMAL(5, 2), s TEXT)")
    db.execute("INSERT INTO near VALUES (10, '9.999'), (2.5, '2.500')")
    tests = ["m = s", "m <= s", "m IN (s, s || '0')", "m BETWEEN s AND s", "m = ANY(ARRAY['9.999', '2.5']::text[])"]
    for test in [*tests, "m IN (SELECT s FROM near)", "s IN (SELECT m FROM near)"]:
        assert ask(db, f"SELECT m FROM near WHERE {test}") == "42883", test
    for test in ["m = s::numeric", "m IN ('9.999', '2.500')", "m = ANY('{9.999,2.5}')"]:
        assert ask(db, f"SELECT m FROM near WHERE {test}") == [(Decimal("2.50"),)], test


def test_a_quoted_constant_is_not_rounded_to_the_decimal_that_it_stands_in_for(db):
    db.execute("CREATE TEMP TABLE near AS SELECT 10::decimal(5, 2) AS m, '9.999'::text AS s")
    choices = ["coalesce(s, m)", "least(m, s)", "nullif(s, m)", "(ARRAY[s, m])[1]"]
    for choice in [*choices, "coalesce(s, m) * 2 / 2", "CASE m WHEN s THEN 1 ELSE 9.999 END"]:
        assert ask(db, f"SELECT {choice} FROM near") in ("42804", "42883"), choice
        quoted = re.sub(r"\bs\b", "'9.999'", choice)
        assert ask(db, f"SELECT {quoted} FROM near") == [(Decimal("9.999"),)], quoted
    assert ask(db, "SELECT m FROM near WHERE m = coalesce(%s, m)", ["9.999"]) == []
    assert ask(db, "SELECT coalesce(%s, m), coalesce(m, '0') FROM near", [None]) == [(10, 10)]


def test_a_cast_to_a_plain_numeric_makes_such_a_column(db):
    db.execute("CREATE TEMP TABLE staged AS SELECT * FROM (SELECT NULL::numeric AS a, 2::numeric AS b) s")
    small = Decimal("1.2e-11")
    assert ask(db, "UPDATE staged SET a = %s, b = b + %s RETURNING a, b", [small, small]) == [(small, 2 + small)]


def test_a_computed_column_rounds_no_later_write(db):
    outputs = "1 AS k, sum(1.25) AS total, 0.0 AS zero, ARRAY[1.5] AS list, 1::decimal(5, 2) AS declared"
    db.execute(f"CREATE TEMP TABLE totals AS SELECT {outputs} FROM generate_series(1, 2)")
    db.execute("CREATE TEMP TABLE copied AS TABLE totals; ALTER TABLE totals ALTER zero SET DEFAULT 0.5")
    db.execute("UPDATE totals SET total = total * 1.001, zero = 0.04::float8, list = '{1.25}', declared = 0.125")
    db.execute("INSERT INTO totals VALUES (2, 0.125, 0); INSERT INTO totals SELECT 3, 1 / 3.0")
    with db.cursor().copy("COPY totals (k, total, list) FROM STDIN (FORMAT csv)") as stream:
        stream.write("4,0.5000,{2}")
    assert ask(db, "SELECT total::text, zero::text, list::text, declared::text FROM totals ORDER BY k") == [
        ("2.50250", "0.04", "{1.25}", "0.13"),
        ("0.125", "0", None, None),
        ("0.33333333333333333333", "0.5", None, None),
        ("0.5000", "0.5", "{2}", None),
    ]
    assert ask(db, "UPDATE copied SET total = '0.125' RETURNING total") == [(Decimal("0.125"),)]


def test_a_table_takes_the_rows_of_its_own_query(db):
    db.execute("CREATE TEMP TABLE parts (a DECIMAL(20, 2), h DECIMAL(38, 18)); INSERT INTO parts VALUES (1, 1)")
    query = "SELECT a / 3 AS third, h / 7 AS part FROM parts"
    # The tiny value's quotient has more places.
    db.execute(f"CREATE TEMP TABLE ratios AS {query}; INSERT INTO parts VALUES (1, 1e-18)")
    db.execute(f"INSERT INTO ratios {query}; UPDATE ratios SET third = third * 1.1")
    assert ask(db, "SELECT round(third, 15), count(*) FROM ratios GROUP BY 1") == [(Decimal("0.366666666666667"), 3)]


def test_a_choice_among_values_of_one_declared_type_keeps_it(db):
    db.execute("CREATE TEMP TABLE pairs (d DECIMAL(10, 2), e DECIMAL(10, 2), f DECIMAL(10, 1))")
    for output, wanted in {
        "coalesce(d, e) FROM pairs": [(Decimal("1.23"),)],
        "greatest(d, e) FROM pairs": [(Decimal("1.23"),)],
        "CASE WHEN d > 0 THEN d ELSE e END FROM pairs": [(Decimal("1.23"),)],
        "nullif(d, 0) FROM pairs": [(Decimal("1.23"),)],
        "d FROM pairs FULL JOIN pairs other USING (d)": [(Decimal("1.23"),)],
        "(SELECT d FROM pairs)": [(Decimal("1.23"),)],
        "coalesce(d, f) FROM pairs": [(Decimal("1.234"),)],
        "coalesce(d, 0) FROM pairs": [(Decimal("1.234"),)],
    }.items():
        db.execute(f"CREATE TEMP TABLE chosen AS SELECT {output}")
        assert ask(db, "INSERT INTO chosen VALUES (1.234) RETURNING *") == wanted, output
        db.execute("DROP TABLE chosen")


@pytest.mark.parametrize("rows", ["by_fare", "(VALUES (1::decimal(10, 2))) v(d)"])
def test_a_table_from_a_view_or_from_values_rounds(db, rows):
    db.execute("CREATE TABLE fares (d DECIMAL(10, 2))")
    try:
        db.execute("CREATE MATERIALIZED VIEW by_fare AS SELECT d, count(*) FROM fares GROUP BY d")
        db.execute(f"CREATE TEMP TABLE known_fares AS SELECT d FROM {rows}")
        found = ask(db, "INSERT INTO known_fares VALUES (1.234) RETURNING d")
    finally:
        db.execute("DROP TABLE fares CASCADE")
    assert found == [(Decimal("1.23"),)]


def test_a_column_of_quotients_rounds_no_later_write(db):
    db.execute("CREATE TEMP TABLE ratios AS SELECT n / 3.0 AS third FROM generate_series(1, 2) n")
    assert ask(db, "INSERT INTO ratios VALUES (1e-19) RETURNING third") == [(Decimal("1e-19"),)]


def test_a_computed_column_takes_any_places_later(db):
    db.execute("CREATE TEMP TABLE totals AS SELECT sum(n::bigint) AS total FROM generate_series(1, 2) n")
    assert ask(db, "UPDATE totals SET total = 0.4 RETURNING total") == [(Decimal("0.4"),)]


def test_a_first_temporary_table_is_made_after_one_that_failed(db):
    ratio = "1.0 / CASE WHEN n < 400000 THEN 1 ELSE 5000000000000000000 END"
    db.execute("CREATE TABLE lots WITH (buckets = 1) AS SELECT n FROM generate_series(1, 400000) n")
    assert ask(db, "CREATE TEMP TABLE specks AS SELECT 1e-30 / (n - 400000) AS v FROM lots") == "22012"
    assert db.execute(f"CREATE TEMP TABLE shares AS SELECT {ratio}, repeat('x', 200) FROM lots").rowcount == 400000
