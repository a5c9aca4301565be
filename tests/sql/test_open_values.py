"""Values that are not PostgreSQL's yet."""

from decimal import Decimal

import pyarrow as pa
import pytest

from cluster import ask, settings
from known_bugs import expect, known_bug

TINY = Decimal("0.00000000000000014285714285714286")


@known_bug("a decimal that was altered to a plain NUMERIC refuses values with over 18 places")
def test_a_column_that_was_altered_to_numeric_keeps_all_places(db):
    db.execute("CREATE TEMP TABLE shares (k INT, part NUMERIC(19, 18)); ALTER TABLE shares ALTER part TYPE NUMERIC")
    db.execute("CREATE TEMP TABLE tiny AS SELECT 1 / 7e15 AS part")
    ask(db, "INSERT INTO shares (part) TABLE tiny")
    assert ask(db, "TABLE tiny") == [(TINY,)]
    expect(ask(db, "SELECT part FROM shares") == [(TINY,)])


@pytest.mark.parametrize(
    "definition",
    [
        "(k INT, part NUMERIC(19, 18)); ALTER TABLE parts ALTER part TYPE NUMERIC",
        "(k INT PRIMARY KEY, part NUMERIC NOT NULL) WITH (version_by = 'part')",
    ],
)
def test_a_numeric_that_is_stored_as_a_decimal_rounds_nothing(db, definition):
    db.execute(f"CREATE TEMP TABLE parts {definition}")
    db.execute("INSERT INTO parts SELECT n, n / 8.0 FROM generate_series(1, 1) n")
    for value in "n / 7e15", "n / 3.0", "0.00012345678901234567":
        assert ask(db, f"INSERT INTO parts SELECT n, {value} FROM generate_series(2, 2) n") == "22003"
    assert ask(db, "TABLE parts") == [(1, Decimal("0.125"))]


def test_over_arrow_a_quotient_is_rounded_to_its_announced_type_unless_it_is_cast(db):
    with db.cursor().copy("COPY (SELECT 1 / 7e15 AS part, (1 / 7e15)::text AS whole) TO STDOUT (FORMAT arrow)") as copy:
        sent = pa.ipc.open_stream(b"".join(map(bytes, copy))).read_all()
    assert sent["part"].type == pa.decimal128(38, 16)
    assert (sent["part"][0].as_py(), Decimal(sent["whole"][0].as_py())) == (round(TINY, 16), TINY)


def test_a_julian_day_is_sent_over_arrow_as_a_quotient_is(db):
    day = "SELECT extract(julian FROM timestamp '2000-01-01 08:00') AS day"
    with db.cursor().copy(f"COPY ({day}) TO STDOUT (FORMAT arrow)") as copy:
        sent = pa.ipc.open_stream(b"".join(map(bytes, copy))).read_all()
    assert sent["day"][0].as_py() == Decimal("2451545." + "3" * 16)


def test_a_plain_numeric_key_is_the_same_number_without_its_zeros(db):
    db.execute("CREATE TEMP TABLE fees (fee NUMERIC PRIMARY KEY); INSERT INTO fees VALUES (7.10)")
    assert ask(db, "SELECT fee::text, fee = 7.10 FROM fees") == [("7.1", True)]


@known_bug("a plain NUMERIC key drops the zeros at its end")
def test_a_plain_numeric_key_keeps_its_zeros(db):
    db.execute("CREATE TEMP TABLE tolls (toll NUMERIC PRIMARY KEY); INSERT INTO tolls VALUES (7.10)")
    shown = db.execute("SELECT toll::text FROM tolls").fetchall()
    expect(shown == [("7.10",)], shown)


def test_items_that_are_gathered_again_keep_their_order(db):
    db.execute("CREATE TEMP TABLE trips AS SELECT n, ARRAY[n % 7, 8, n % 4] AS calls FROM generate_series(1, 100000) n")
    gathered = "SELECT calls, array_agg(c) AS again FROM trips, unnest(calls) c GROUP BY n, calls"
    db.execute("SET berth.always_split = on; SET berth.join = shuffle")
    assert db.execute(f"SELECT count(*) FROM ({gathered}) q WHERE calls <> again").fetchone() == (0,)


def test_a_subquery_in_an_outer_join_may_repeat_its_key(db):
    db.execute("CREATE TEMP TABLE legs AS SELECT generate_series(1, 2) AS n")
    condition = "a.n = b.n + 1 AND EXISTS (SELECT FROM legs c WHERE c.n = b.n + 1)"
    assert ask(db, f"SELECT b.n FROM legs a LEFT JOIN legs b ON {condition} ORDER BY a.n") == [(None,), (1,)]


@pytest.mark.parametrize(
    "holds",
    [
        "(WITH RECURSIVE r (x) AS (SELECT 'a'::bpchar UNION SELECT 'a '::bpchar FROM r) SELECT count(*) FROM r) = 1",
        "count(*) OVER (ORDER BY x RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING) = 1 FROM abs('inf'::float8) x",
        "N'ab ' = 'ab'",
        "1 = ANY ((SELECT 1) UNION (SELECT 2))",
        r"E'\xc3\xa9' = 'é'",
        "NOT EXISTS (SELECT WHERE false)",
    ],
)
def test_a_rare_form(db, holds):
    assert ask(db, f"SELECT {holds}") == [(True,)]


def test_a_table_from_a_query_keeps_the_precision_of_a_time(db):
    db.execute("CREATE TEMP TABLE calls AS SELECT NULL::time(1) AS at LIMIT 0; INSERT INTO calls VALUES ('1:00:00.26')")
    assert ask(db, "SELECT at::text FROM calls") == [("01:00:00.3",)]


def test_items_keep_their_order_through_a_shuffle(db):
    rows = "SELECT n, ARRAY[n % 7, 13, n % 5, 11, n] AS calls FROM generate_series(1, 20000) n"
    db.execute(f"CREATE TEMP TABLE rounds WITH (buckets = 8) AS {rows}")
    db.execute("SET berth.always_split = on; SET berth.join = shuffle")
    items = "rounds r, unnest(r.calls) c JOIN rounds port ON port.n = c + 1"
    gathered = f"SELECT r.calls, array_agg(c) AS again FROM {items} WHERE r.n < 20000 GROUP BY r.n, r.calls"
    [(mixed,)] = db.execute(f"SELECT count(*) FROM ({gathered}) q WHERE calls <> again")
    assert mixed == 0


def test_no_column_is_altered_to_refuse_its_own_default(db):
    db.execute("CREATE TEMP TABLE thirds (k INT, part DECIMAL(25, 18) DEFAULT 1 / 3.0)")
    assert ask(db, "ALTER TABLE thirds ALTER part TYPE NUMERIC") == "22003"
    db.execute("ALTER TABLE thirds ALTER part SET DEFAULT 0.25, ALTER part TYPE NUMERIC")
    assert ask(db, "INSERT INTO thirds VALUES (1) RETURNING part") == [(Decimal("0.25"),)]


def test_a_subquery_in_an_arm_may_divide_by_its_count(db):
    db.execute("CREATE TEMP TABLE days AS SELECT generate_series(1, 2) AS d")
    share = "SELECT CASE WHEN d > 1 THEN (SELECT 100 / count(*) FROM days p WHERE p.d <= o.d) END FROM days o"
    assert ask(db, f"{share} ORDER BY d") == [(None,), (50,)]


def test_widening_to_numeric_conflicts_with_no_insert(cluster, db):
    db.execute("CREATE TABLE fed_parts (k INT, part DECIMAL(25, 18))")
    db.execute("BEGIN; ALTER TABLE fed_parts ALTER part TYPE NUMERIC")
    cluster.sql("INSERT INTO fed_parts VALUES (1, 0.5)")
    db.execute("COMMIT")
    assert ask(db, "TABLE fed_parts") == [(1, Decimal("0.5"))]


def test_a_full_join_on_false_tests_no_pairs(db):
    db.execute("CREATE TEMP TABLE sales AS SELECT generate_series(1, 9) AS n")
    assert "join" not in str(ask(db, "EXPLAIN SELECT * FROM sales a FULL JOIN sales b ON a.n = b.n AND false"))
    assert ask(db, "SELECT count(*) FROM sales a FULL JOIN sales b ON a.n = b.n AND %s", [False]) == [(18,)]
    assert ask(db, "SELECT count(*) FROM sales a FULL JOIN sales b ON a.n = b.n AND %s", [True]) == [(9,)]


@pytest.mark.parametrize("gather", ["json_agg", "jsonb_agg"])
def test_json_agg_gives_a_long_document(db, gather):
    assert ask(db, f"SELECT length({gather}(repeat('a', 996))::text) FROM generate_series(1, 14000)") == [(14_000_000,)]
    rows = "SELECT n, 'a' AS kind, ARRAY[1, 2] AS stops FROM generate_series(100000, 399999) n"
    length = 300_000 * 41 - 2 if gather == "json_agg" else 300_000 * 45
    assert ask(db, f"SELECT length({gather}(q)::text) FROM ({rows}) q") == [(length,)]


def test_a_subquery_with_a_limit_in_an_arm_may_divide_by_its_count(db):
    db.execute("CREATE TEMP TABLE days AS SELECT generate_series(1, 2) AS d")
    share = "CASE WHEN d > 1 THEN (SELECT 100 / count(*) FROM days p WHERE p.d <= o.d LIMIT 1) END"
    assert ask(db, f"SELECT {share} FROM days o ORDER BY d") == [(None,), (50,)]


def test_a_definition_may_escape_a_characters_bytes(db):
    ask(db, r"CREATE TEMP TABLE accents AS SELECT E'\xc3\xa9' AS letter")
    assert ask(db, "TABLE accents") == [("é",)]
    db.execute(r"ALTER TABLE accents ADD other TEXT DEFAULT E'\303\251\\xff'; PREPARE accent AS SELECT E'\xc3\xa9'")
    assert (ask(db, "TABLE accents"), ask(db, "EXECUTE accent")) == ([("é", r"é\xff")], [("é",)])
    assert ask(db, r"COMMENT ON TABLE accents IS E'\xc3'") == "22021"


def test_the_items_of_a_constant_array_keep_their_order(db):
    lists = []
    for rows in 3, 6, 50, 1000:
        db.execute(f"CREATE TABLE p{rows} (k INT); INSERT INTO p{rows} SELECT generate_series(1, {rows})")
        lists += db.execute(f"SELECT k, array_agg(x) FROM p{rows}, unnest(ARRAY[2, 1]) x GROUP BY k ORDER BY 1")
    assert all(items == [2, 1] for _, items in lists), sum(items != [2, 1] for _, items in lists)


def test_a_group_that_was_taken_for_small_has_a_mode_and_percentiles(db):
    db.execute("CREATE TEMP TABLE spans AS SELECT generate_series(1, 4) * 0 + 1000000 AS n")
    values = "SELECT least(x, 999999) AS x FROM spans, generate_series(1, n) x"
    calls = ["mode()", "percentile_disc(0.25)", "percentile_cont(0.5)"]
    picks = ", ".join(f"{call} WITHIN GROUP (ORDER BY x)" for call in calls)
    last = "percentile_disc(0) WITHIN GROUP (ORDER BY x::text DESC)"
    assert ask(db, f"SELECT {picks}, {last} FROM ({values}) q") == [(999999, 250000, 500000.5, "999999")]


def test_one_list_holds_millions_of_items_in_order(db):
    db.execute("CREATE TEMP TABLE quads AS SELECT ARRAY[4, 1, 3, 2] AS digits FROM generate_series(1, 600000)")
    for gathered in "string_agg(x::text, '')", "array_to_string(array_agg(x::text), '')":
        assert ask(db, f"SELECT {gathered} = repeat('4132', 600000) FROM quads, unnest(digits) x") == [(True,)]


@known_bug("a subquery in an outer join's ON runs for rows without a partner, if the other side has a LIMIT")
def test_a_subquery_spares_a_row_that_joins_none_of_a_few(db):
    db.execute("CREATE TEMP TABLE berths AS SELECT generate_series(0, 1) AS n")
    few = "(SELECT n FROM berths ORDER BY n DESC LIMIT 1) b"
    joined = f"berths a LEFT JOIN {few} ON a.n = b.n AND (SELECT max(c.n / a.n) FROM berths c) = 1"
    expect(ask(db, f"SELECT a.n, b.n FROM {joined} ORDER BY 1") == [(0, None), (1, 1)])


@known_bug("serials take several times the memory of the items that one list gathers from a set")
def test_a_small_worker_gathers_millions_of_items(start_cluster):
    with start_cluster(workers=1, flags=settings("memory=1GiB")).connect() as db:
        db.execute("CREATE TABLE lanes AS SELECT generate_series(1, 200000) AS n")
        count = ask(db, "SELECT cardinality(array_agg(step)) FROM lanes, generate_series(1, 30) step")
        assert count in ([(6_000_000,)], "53200")
        expect(count != "53200")


@known_bug("a recursive term cannot share the numbered rows of a FULL JOIN of sets")
def test_a_recursive_term_gathers_a_full_join_of_sets(db):
    count = "SELECT cardinality(array_agg(a)) FROM generate_series(1, k) a FULL JOIN generate_series(0, k) b ON a = b"
    rounds = f"SELECT 1, 0 UNION ALL SELECT k + 1, ({count}) FROM r WHERE k < 3"
    counts = ask(db, f"WITH RECURSIVE r (k, n) AS ({rounds}) SELECT n FROM r ORDER BY k")
    assert counts in ([(0,), (2,), (3,)], "0A000")
    expect(counts != "0A000")


def test_a_recursive_term_keeps_the_order_of_a_series(db):
    below = "cardinality(ARRAY(SELECT i FROM generate_series(1, step) i))"
    fourths = "SELECT * FROM generate_series(20, 4, -1) step WHERE step % 4 = 0"
    steps = f"SELECT array_agg(2 * step - k - {below}) FROM ({fourths}) s"
    rounds = f"SELECT 1, ARRAY[0] UNION ALL SELECT k + 1, ({steps}) FROM r WHERE k < 2"
    assert ask(db, f"WITH RECURSIVE r (k, l) AS ({rounds}) SELECT l FROM r WHERE k = 2") == [([19, 15, 11, 7, 3],)]


@known_bug("a set in the select list loses its order beside a correlated subquery")
def test_do_nothing_keeps_the_first_of_a_set_beside_a_subquery(db):
    db.execute("""CREATE TABLE piers (id INT PRIMARY KEY, name TEXT); INSERT INTO piers SELECT n, 'north' FROM generate_series(1, 2000) n;
        CREATE TABLE moorings (pier INT PRIMARY KEY, turn INT, name TEXT)""")
    kept = db.execute("""INSERT INTO moorings SELECT pier, unnest(ARRAY[7, 8, 9]), (SELECT name FROM piers WHERE id = pier)
        FROM (VALUES (4)) asked (pier) ON CONFLICT DO NOTHING RETURNING turn""")
    expect(kept.fetchall() == [(7,)])
