"""A query of Flight SQL counts once against its role's CONNECTION LIMIT, for as long as it runs."""

import pytest
from adbc_driver_flightsql import dbapi

from doors import flight_as


def test_a_limit_of_one_runs_one_query_at_a_time(cluster, db):
    db.execute("CREATE TABLE t AS SELECT g, repeat('x', 200) || g AS b FROM generate_series(1, 600000) g")
    db.execute("CREATE USER ann PASSWORD 'p' CONNECTION LIMIT 1; GRANT SELECT ON t TO ann")
    with flight_as(cluster, "ann") as one, flight_as(cluster, "ann") as other:
        with one.cursor() as first, other.cursor() as second:
            first.execute("TABLE t")
            with pytest.raises(dbapi.Error, match="too many connections"):
                second.execute("SELECT 1")
            assert first.fetch_arrow_table().num_rows == 600000
        with other.cursor() as second:
            second.execute("SELECT 1")
            assert second.fetchall() == [(1,)]
