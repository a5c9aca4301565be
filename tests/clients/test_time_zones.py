"""A session's time zone in the protocol. What it does to SQL is in tests/slt/time_zones.slt."""

import io
import re
from datetime import UTC, date, datetime

import psycopg
import pyarrow as pa
import pytest


def test_the_zone_of_a_login_is_reported_and_is_what_reset_goes_back_to(cluster, monkeypatch):
    monkeypatch.setenv("PGTZ", "europe/oslo")
    with cluster.connect() as db:
        for statement, zone in [
            ("SELECT 1", "Europe/Oslo"),
            ("SET TIME ZONE 'Asia/Tokyo'", "Asia/Tokyo"),
            ("BEGIN; SET TIME ZONE +3; ROLLBACK", "Asia/Tokyo"),
            ("SET TIME ZONE LOCAL", "Europe/Oslo"),
        ]:
            db.execute(statement)
            assert db.info.parameter_status("TimeZone") == zone
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            db.execute("SET TIME ZONE 'Mars/Base'")
    monkeypatch.setenv("PGTZ", "Mars/Base")
    with pytest.raises(psycopg.OperationalError, match="not recognized"):
        cluster.connect()


def test_a_prepared_statement_and_its_parameters_follow_the_zone(db):
    sql = "SELECT extract(epoch FROM %s::timestamptz), %s::timestamptz::date"
    for zone, epoch, day in [("UTC", 0, 1), ("Asia/Tokyo", -9 * 3600, 2), ("UTC", 0, 1)]:
        db.execute(f"SET TIME ZONE '{zone}'")
        row = db.execute(sql, ["1/1/1970 0:00", datetime(2026, 1, 1, 20, tzinfo=UTC)], prepare=True).fetchone()
        assert row == (epoch, date(2026, 1, day))


def test_copy_reads_and_writes_local_times(db):
    db.execute("SET TIME ZONE 'Europe/Oslo'; CREATE TABLE copied (k INTEGER, z TIMESTAMPTZ, t TIMESTAMP)")
    with db.cursor().copy("COPY copied FROM STDIN") as copy:
        copy.write("1\t2026-07-01 12:00:00\t7/1/2026 9:00 EST\n")
    noon, stream = datetime(2026, 1, 1, 12), io.BytesIO()
    rows = pa.table({"k": [2], "z": [noon], "t": [noon.replace(tzinfo=UTC)]})
    with pa.ipc.new_stream(stream, rows.schema) as writer:
        writer.write_table(rows)
    with db.cursor().copy("COPY copied FROM STDIN (FORMAT arrow)") as copy:
        copy.write(stream.getvalue())
    with db.cursor().copy("COPY (SELECT z, t FROM copied ORDER BY k) TO STDOUT (FORMAT csv)") as copy:
        assert b"".join(copy).decode().split("\n") == [
            "2026-07-01 12:00:00+02,2026-07-01 09:00:00",
            "2026-01-01 12:00:00+01,2026-01-01 13:00:00",
            "",
        ]


@pytest.mark.parametrize(
    "condition",
    [
        "at::date = '2026-03-29'",
        "date_trunc('month', at) = '2026-03-01'",
        "extract(year FROM at) = 2026",
        "at >= current_date - 7",
        "day >= now() - interval '7 days'",
    ],
)
def test_a_condition_on_local_times_is_still_a_range_of_the_column(db, condition):
    db.execute("CREATE TABLE IF NOT EXISTS sorted (k INTEGER, at TIMESTAMPTZ, day DATE) WITH (sort_by = 'at')")
    db.execute("SET TIME ZONE 'Europe/Oslo'")
    plan = "\n".join(line for (line,) in db.execute(f"EXPLAIN SELECT sum(k) FROM sorted WHERE {condition}"))
    assert re.search(r"scan sorted \(k\).* where (at|day) >=? \d{4}-", plan), plan
