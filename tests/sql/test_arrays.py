"""What `tests/slt` cannot show of arrays: parameters, and the binary form."""

from decimal import Decimal


def test_an_open_parameter_beside_an_array_is_an_array(db):
    sql = "SELECT ARRAY['a'] || %s, %s || ARRAY[1]"
    assert db.execute(sql, ["{b,c}", "{2,3}"]).fetchone() == (["a", "b", "c"], [2, 3, 1])


def test_a_parameter_that_is_declared_as_text_is_an_item(db):
    assert db.execute("SELECT ARRAY['a'] || %b", ["{b,c}"]).fetchone() == (["a", "{b,c}"],)


def test_a_float_in_values_is_rounded_only_by_a_cast(db):
    assert db.execute("VALUES (%s), (0.5)", [1e-20]).fetchall() == [(1e-20,), (0.5,)]
    rounded = db.execute("VALUES (%s::numeric(3,1)), (0.5)", [0.26]).fetchall()
    assert rounded == [(Decimal("0.3"),), (Decimal("0.5"),)]


def test_an_array_is_sent_with_its_dimensions(db):
    sql = "SELECT ARRAY[ARRAY[n, NULL], ARRAY[3, 4]], ARRAY[ARRAY[]::int[]] FROM generate_series(1, 2) n ORDER BY n"
    for binary in (False, True):
        assert db.execute(sql, binary=binary).fetchall() == [([[n, None], [3, 4]], []) for n in (1, 2)]


def test_a_subquery_sees_the_sign_of_an_outer_zero(db):
    db.execute("CREATE TABLE zero (id INTEGER, f DOUBLE PRECISION); INSERT INTO zero VALUES (1, 0), (2, '-0')")
    sql = "SELECT (SELECT o.f::text FROM zero WHERE id <= o.id LIMIT 1) FROM zero o ORDER BY id"
    assert db.execute(sql).fetchall() == [("0",), ("-0",)]


def test_distinct_arrays_are_counted_in_little_memory(db):
    db.execute(
        "CREATE TABLE tagged AS SELECT n, ARRAY['tag' || n % 60000, 'x'] AS tags FROM generate_series(1, 90000) n"
    )
    db.execute("SET berth.query_memory = '64MB'")
    assert db.execute("SELECT count(DISTINCT tags) FROM tagged").fetchone() == (60000,)
