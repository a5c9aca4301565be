"""Flight SQL's parameters are stored as they were sent."""

from decimal import Decimal

import pyarrow as pa
import pytest

from doors import flight_as


@pytest.mark.parametrize("nulls", ["mask", "encode"])
def test_a_dictionary_keeps_its_nulls(cluster, nulls):
    cluster.sql(f"CREATE USER {nulls} PASSWORD 'p'; CREATE TABLE {nulls} (s TEXT); GRANT ALL ON {nulls} TO {nulls}")
    with flight_as(cluster, nulls) as db, db.cursor() as cursor:
        texts = pa.array(["", "a", None]).dictionary_encode(nulls)
        cursor.executemany(f"INSERT INTO {nulls} VALUES ($1)", pa.table({"s": texts}))
    assert cluster.sql(f"TABLE {nulls} ORDER BY s") == [("",), ("a",), (None,)]


def test_a_decimal_that_depends_on_a_parameter_is_sent_as_one(cluster):
    cluster.sql("CREATE USER pricer PASSWORD 'p'; CREATE TABLE prices (price DECIMAL(10, 2))")
    cluster.sql("INSERT INTO prices VALUES (19.99); GRANT ALL ON prices TO pricer")
    columns = ["price * $1", "sum(price + $1)", "coalesce(NULL, $1, price)", "price / $1", "ARRAY[price - $1]"]
    with flight_as(cluster, "pricer") as db, db.cursor() as cursor:
        for column in columns:
            for value in 3, -70000000000, Decimal("1.0825"), Decimal("-0.50"):
                cursor.execute(f"SELECT {column.replace('$1', f'({value})')} FROM prices")
                expected = cursor.fetchall()
                cursor.execute(f"SELECT {column} FROM prices WHERE price > $2", [value, Decimal("19.985")])
                assert repr(cursor.fetchall()) == repr(expected), (column, value)
        for value, is_such in (pa.nulls(1, pa.decimal128(5, 2)), pa.types.is_decimal), ([0.5], pa.types.is_float64):
            cursor.execute("SELECT price * $1 FROM prices", pa.record_batch({"factor": value}))
            assert is_such(cursor.fetch_arrow_table().schema[0].type)
