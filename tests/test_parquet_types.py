"""Each of Parquet's logical types, alone and inside other values, is read as its value or refused by name."""

import datetime
import json
import uuid
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest

from cluster import ask, berth
from lakes import failure, parquet, text

# A type, a value, and its JSON.
READ = [
    (pa.string(), "ø", "ø"),
    (pa.json_(), '{"a": [1.5]}', {"a": [1.5]}),
    (pa.uuid(), uuid.UUID(int=1).bytes, str(uuid.UUID(int=1))),
    (pa.null(), None, None),
    (pa.int8(), -128, -128),
    (pa.uint8(), 255, 255),
    (pa.uint32(), 2**32 - 1, 2**32 - 1),
    (pa.uint64(), 2**64 - 1, 2**64 - 1),
    (pa.float16(), 1.5, 1.5),
    (pa.decimal128(9, 2), Decimal("-0.25"), -0.25),
    (pa.decimal256(50, 0), 10**30 + 1, 10**30 + 1),
    (pa.date32(), datetime.date(2026, 1, 2), "2026-01-02"),
    (pa.time32("ms"), datetime.time(1, 2, 3), "01:02:03"),
    (pa.time64("ns"), datetime.time(1, 2, 3), "01:02:03"),
    (pa.timestamp("ms"), datetime.datetime(2026, 1, 2, 3), "2026-01-02T03:00:00"),
]
# In Thrift, after a leaf's name: the converted and the logical type of a string, and others of that length.
STRING = b"leaf\x25\x00\x4c\x1c"
ENUM, BSON, UNKNOWN = b"leaf\x25\x08\x4c\x4c", b"leaf\x25\x28\x4c\xdc", b"leaf\x6c\x0c\xc6\x01"


def marked(path, columns, new, old=STRING):
    """With a type that pyarrow does not write."""
    parquet(path, columns, store_schema=False, use_compliant_nested_type=False)
    assert old in path.read_bytes()
    return text(path, path.read_bytes().replace(old, new))


def refusals(cluster, db, path, kind):
    """Of its column `x`, by each way of reading. The column `n` can be read without it."""
    db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (n INT, x {kind})")
    yield failure(db, f"SELECT * FROM read_parquet('{path}')")
    yield failure(db, f"SELECT * FROM read_parquet('{path}', types => 'x {kind}')")
    yield failure(db, f"COPY t FROM '{path}'")
    for table in ["t"], ["made", "--create"]:
        yield berth("load", "--url", cluster.url, "--table", *table, path, check=False).stderr
    assert ask(db, f"SELECT * FROM read_parquet('{path}', ignore => 'x') UNION ALL SELECT n FROM t") == [(1,)]


@pytest.mark.parametrize("kind, value, expected", READ, ids=[str(it[0]) for it in READ])
def test_a_value_is_the_same_at_any_depth(db, tmp_path, kind, value, expected):
    alone = pa.array([value], kind)
    inside = pa.StructArray.from_arrays([alone], ["v"])
    mapped = pa.MapArray.from_arrays([0, 1], pa.array(["k"]), pa.ListArray.from_arrays([0, 1], inside))
    path = parquet(tmp_path / "a.parquet", {"alone": alone, "inside": inside, "mapped": mapped})
    types = ", types => 'alone numeric(38, 0)'" if pa.types.is_decimal256(kind) else ""
    assert ask(db, f"SELECT to_jsonb(alone), inside, mapped FROM read_parquet('{path}'{types})") == [
        (expected, {"v": expected}, {"k": [{"v": expected}]})
    ]


def test_json_inside_a_struct_adds_no_field_to_it(db, tmp_path):
    inside = pa.StructArray.from_arrays([pa.array(['1, "other": 2'], pa.json_())], ["v"])
    assert "invalid JSON" in failure(
        db, f"SELECT * FROM read_parquet('{parquet(tmp_path / 'a.parquet', {'x': inside})}')"
    )


def test_a_list_of_enums_is_one_of_texts(db, tmp_path):
    path = marked(tmp_path / "a.parquet", {"x": pa.array([["red"]], pa.list_(pa.field("leaf", pa.string())))}, ENUM)
    assert ask(db, f"SELECT * FROM read_parquet('{path}')") == [(["red"],)]


@pytest.mark.parametrize(
    "value, name",
    [
        ("{'port': 'Oslo'}::VARIANT", "VARIANT"),
        ("'POINT (1 2)'::GEOMETRY", "GEOMETRY"),
        ("{'deep': ['POINT (1 2)'::GEOMETRY]}", "GEOMETRY"),
        ("[INTERVAL '1 month']", "INTERVAL inside another value"),
    ],
)
def test_a_type_that_is_not_read_is_refused_by_name(cluster, db, tmp_path, value, name):
    path = tmp_path / "a.parquet"
    duckdb.sql(f"COPY (SELECT 1 AS n, {value} AS x) TO '{path}' (GEOPARQUET_VERSION 'V2')")
    for refusal in refusals(cluster, db, path, "JSONB"):
        assert f"column x: Parquet's type {name} is not supported" in refusal


@pytest.mark.parametrize("new, name", [(BSON, "BSON"), (UNKNOWN, "number 99")])
def test_bytes_of_another_type_are_read_only_as_declared_bytes(cluster, db, tmp_path, new, name):
    path = marked(tmp_path / "a.parquet", {"n": [1], "x": [{"leaf": "abc"}]}, new)
    assert all(f"type {name} is not supported" in it for it in refusals(cluster, db, path, "JSONB"))
    path = marked(tmp_path / "b.parquet", {"leaf": ["abc"]}, new)
    assert f"type {name} is not supported" in failure(db, f"SELECT * FROM read_parquet('{path}')")
    assert ask(db, f"SELECT * FROM read_parquet('{path}', types => 'leaf bytea')") == [(b"abc",)]


def test_a_number_of_an_unknown_type_does_not_hide_the_other_columns(cluster, db, tmp_path):
    columns = {"n": [1], "x": [{"leaf": datetime.date(2026, 1, 2)}]}
    path = marked(tmp_path / "a.parquet", columns, UNKNOWN, old=b"leaf\x25\x0c\x4c\x6c")
    assert all("type number 99 is not supported" in it for it in refusals(cluster, db, path, "JSONB"))


def test_a_variant_that_only_sparks_schema_names_is_refused(cluster, db, tmp_path):
    fields = [{"type": "long"}, {"type": {"type": "array", "elementType": "variant"}}]
    footer = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"fields": fields})}
    rows = pa.table({"n": [1], "x": [[{"value": b"\x0c\x01", "metadata": b"\x01\x00\x00"}]]}, metadata=footer)
    path = parquet(tmp_path / "a.parquet", rows)
    assert all("type VARIANT is not supported" in it for it in refusals(cluster, db, path, "JSONB"))
