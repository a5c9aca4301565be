"""Flight SQL's parameters are stored as they were sent."""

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
