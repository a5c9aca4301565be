"""Values of Parquet that only a footer explains, or that are at the edge of a type, and the rows that REJECTS gets."""

import base64
import datetime
import json
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import ask, berth
from lakes import failure, parquet, text

NOON = datetime.datetime(2026, 1, 2, 12, tzinfo=datetime.UTC)
NEVER = 2**63 - 1


@pytest.mark.parametrize("writer", ["Spark", "Arrow", "Hive"])
def test_an_instant_in_int96_does_not_move_with_the_sessions_zone(db, tmp_path, writer):
    at = NOON if writer == "Arrow" else NOON.replace(tzinfo=None)
    footer = {"org.apache.spark.version": "3.5.1"} if writer == "Spark" else None
    rows = pa.table({"at": [at], "ats": [[at]]}, metadata=footer)
    path = parquet(tmp_path / "a.parquet", rows, use_deprecated_int96_timestamps=True, store_schema=writer != "Hive")
    db.execute("SET TIME ZONE 'Asia/Tokyo'; CREATE TEMP TABLE t (at TIMESTAMPTZ, ats TIMESTAMPTZ[])")
    db.execute(f"COPY t FROM '{path}'")
    if writer != "Hive":
        db.execute(f"INSERT INTO t SELECT * FROM read_parquet('{path}')")
    assert ask(db, "SELECT DISTINCT * FROM t") == [(NOON, [NOON])]


def test_berth_load_makes_instants_of_sparks_int96(cluster, db, tmp_path):
    rows = pa.table({"at": [NOON.replace(tzinfo=None)]}, metadata={"org.apache.spark.version": "3.5.1"})
    path = parquet(tmp_path / "a.parquet", rows, use_deprecated_int96_timestamps=True)
    berth("load", "--url", cluster.url, "--table", "made", "--create", path)
    assert ask(db, "TABLE made") == [(NOON,)]


def test_a_uuid_keeps_its_form_inside_another_value(db, tmp_path):
    id = uuid.UUID(int=2**100)
    ids, digests = pa.array([id.bytes], pa.uuid()), pa.array([id.bytes], pa.binary(16))
    inside = pa.StructArray.from_arrays([digests, ids], ["digest", "id"])
    path = parquet(tmp_path / "a.parquet", {"listed": pa.ListArray.from_arrays([0, 1], ids), "inside": inside})
    assert ask(db, f"SELECT * FROM read_parquet('{path}')") == [([str(id)], {"digest": id.hex, "id": str(id)})]


def test_an_enum_is_text(db, tmp_path):
    path = parquet(tmp_path / "a.parquet", {"tint": ["red"], "at": [{"tint": "blue"}]}, store_schema=False)
    # pyarrow writes no ENUM. These are the converted and the logical type after each name, in Thrift.
    string, enum = b"tint\x25\x00\x4c\x1c", b"tint\x25\x08\x4c\x4c"
    assert path.read_bytes().count(string) == 2
    text(path, path.read_bytes().replace(string, enum))
    assert ask(db, f"SELECT * FROM read_parquet('{path}')") == [("red", {"tint": "blue"})]


def test_sparks_intervals_are_no_numbers(db, tmp_path):
    fields = [{"type": kind} for kind in ("interval year to month", "interval day to second", "long")]
    footer = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"fields": fields})}
    rows = pa.table({"a": pa.array([14], pa.int32()), "b": [90_000_000], "c": [3]}, metadata=footer)
    query = f"SELECT a::text, b::text, c FROM read_parquet('{parquet(tmp_path / 'a.parquet', rows)}')"
    assert ask(db, query) == [("1 year 2 mons", "00:01:30", 3)]


def test_a_list_of_integers_is_not_rounded_beside_one_of_doubles(db, tmp_path):
    parquet(tmp_path / "a.parquet", {"x": [[1], [2**53 + 1]]}), parquet(tmp_path / "b.parquet", {"x": [[0.5]]})
    assert "row 2, column x: 9007199254740993 is no double" in failure(db, f"SELECT x FROM read_parquet('{tmp_path}')")


@pytest.mark.parametrize("kind", [pa.float32(), pa.float64()], ids=str)
def test_negative_zero_is_an_integer(db, tmp_path, kind):
    path = parquet(tmp_path / "a.parquet", {"n": pa.array([-0.0], kind), "ns": pa.array([[-0.0]], pa.list_(kind))})
    db.execute(f"CREATE TEMP TABLE t (n INT, ns INT[]); COPY t FROM '{path}'")
    assert ask(db, "TABLE t") == [(0, [0])]


ONE_BAD_VALUE = {
    "bytes that are no text": ("TEXT", [b"Oslo", b"Troms\xf8", b"Rome"]),
    "bytes that are no JSON": ("JSONB", [b"1", b'"\xf8"', b"2"]),
    "a date in another order": ("DATE", ["25/04/2024", "04/25/2024", "03/04/2024"]),
    "an endless duration": ("INTERVAL", pa.array([1, NEVER, None], pa.duration("ms"))),
    "an endless duration as text": ("TEXT", pa.array([1, NEVER, None], pa.duration("s"))),
    "an endless duration in a struct": ("JSONB", pa.array([(1,), (NEVER,), None], pa.struct({"d": pa.duration("s")}))),
    "an endless time in a list": ("TIMESTAMP[]", pa.array([[None], [NEVER], [1]], pa.list_(pa.timestamp("ms")))),
    "an endless time in a struct": ("JSONB", pa.array([(1,), (NEVER,), None], pa.struct({"at": pa.timestamp("ms")}))),
}


@pytest.mark.parametrize("name", ONE_BAD_VALUE)
def test_only_the_row_of_a_bad_value_is_set_aside(db, tmp_path, name):
    kind, values = ONE_BAD_VALUE[name]
    path = parquet(tmp_path / "a.parquet", {"x": values})
    db.execute(f"DROP TABLE IF EXISTS bad; CREATE TEMP TABLE t (x {kind})")
    assert "row 2, column x" in failure(db, f"COPY t FROM '{path}'")
    assert db.execute(f"COPY t FROM '{path}' (REJECTS bad, REJECT_LIMIT 9)").rowcount == 2
    assert ask(db, "SELECT line FROM bad") == [(2,)]


@pytest.mark.parametrize("first", ["1", "1,2,3"])
def test_a_first_row_of_another_width_is_set_aside(db, tmp_path, first):
    text(tmp_path / "a.csv", f"{first}\n4,5\n")
    db.execute("DROP TABLE IF EXISTS bad; CREATE TEMP TABLE t (a INT, b INT)")
    db.execute(f"COPY t FROM '{tmp_path}' (FORMAT csv, DELIMITER ',', REJECTS bad, REJECT_LIMIT 9)")
    assert (ask(db, "TABLE t"), ask(db, "SELECT line FROM bad")) == ([(4, 5)], [(1,)])


def test_the_last_nanosecond_of_a_day_before_1970_stays_in_that_day(cluster, db, tmp_path):
    times = pa.array([-1], pa.timestamp("ns"))
    path = parquet(tmp_path / "a.parquet", {"at": times, "ats": pa.ListArray.from_arrays([0, 1], times)})
    berth("load", "--url", cluster.url, "--table", "ends", "--create", path)
    end = datetime.datetime(1969, 12, 31, 23, 59, 59, 999_999)
    for source in "ends", f"read_parquet('{path}')":
        assert ask(db, f"SELECT * FROM {source} WHERE at < '1970-01-01'") == [(end, [end])]


def test_a_duration_keeps_its_unit_in_a_dictionary_and_inside_json(db, tmp_path):
    for unit, count in ("s", 90), ("ms", 90_000), ("ns", 90 * 10**9):
        took = pa.array([count], pa.duration(unit))
        columns = {
            "coded": took.dictionary_encode(),
            "fields": pa.StructArray.from_arrays([pa.array([1]), took], ["n", "d"]),
            "keyed": pa.MapArray.from_arrays([0, 1], ["k"], took),
            "list": pa.ListArray.from_arrays([0, 1], took),
            "coded_list": pa.ListArray.from_arrays([0, 1], took.dictionary_encode()),
            "lists": pa.LargeListArray.from_arrays([0, 1], pa.ListArray.from_arrays([0, 1], took)),
        }
        parquet(tmp_path / f"{unit}.parquet", columns)
    meant = (datetime.timedelta(seconds=90), {"n": 1, "d": "00:01:30"}, {"k": "00:01:30"})
    meant += (["00:01:30"], ["00:01:30"], [["00:01:30"]])
    assert ask(db, f"SELECT * FROM read_parquet('{tmp_path}')") == [meant] * 3


def test_a_list_of_durations_and_one_of_numbers_are_not_one_column(db, tmp_path):
    for name, laps in enumerate([pa.array([[5]]), pa.array([[5]], pa.list_(pa.duration("ms")))]):
        parquet(tmp_path / f"{name}.parquet", {"laps": laps})
    assert "choose one with TYPES" in failure(db, f"SELECT * FROM read_parquet('{tmp_path}')")


def test_a_maps_keys_may_be_of_any_type(db, tmp_path):
    by_day = pa.map_(pa.date32(), pa.map_(pa.int32(), pa.string()))
    path = parquet(tmp_path / "a.parquet", {"m": pa.array([[[(NOON.date(), [(7, "tug")])]], None], pa.list_(by_day))})
    assert ask(db, f"SELECT m FROM read_parquet('{path}')") == [([{"2026-01-02": {"7": "tug"}}],), (None,)]


def test_polars_integers_of_128_bits_are_refused_by_name(db, tmp_path):
    schema = lambda kind: pa.schema({"wide": kind, "took": pa.duration("s")}).serialize().to_pybytes()
    # The two differ only in that width.
    widened = bytes(own if own == other else 128 for own, other in zip(schema(pa.int64()), schema(pa.int32())))
    rows = pa.table({"wide": pa.array([bytes(16)], pa.binary(16)), "took": [90]})
    with pq.ParquetWriter(path := tmp_path / "a.parquet", rows.schema, store_schema=False) as file:
        file.write(rows)
        file.add_key_value_metadata({"ARROW:schema": base64.b64encode(widened)})
    assert "INT128 is not supported" in failure(db, f"SELECT * FROM read_parquet('{path}')")
    assert ask(db, f"SELECT * FROM read_parquet('{path}', ignore => 'wide')") == [(datetime.timedelta(seconds=90),)]
