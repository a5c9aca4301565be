"""`berth load` from folders, S3, compressed files and JSON lines, and into a table that it makes."""

import datetime
import decimal
import gzip
import os
import struct

import pyarrow
import pyarrow.parquet
import pytest

from cluster import berth
from lakes import parquet

CSV = b"id,zip,day,part\n1,0150,2026-01-02,1\n2,7010,,0.5\n"
TYPES = "SELECT column_name, udt_name FROM information_schema.columns WHERE table_name = %s ORDER BY ordinal_position"


def load(cluster, table, *arguments, **options):
    return berth("load", "--url", cluster.url, "--table", table, *arguments, **options)


def test_a_folder_of_compressed_files_makes_its_table(cluster, tmp_path):
    (tmp_path / "later").mkdir()
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(CSV))
    (tmp_path / "later/b.csv.zst").write_bytes(pyarrow.compress(CSV, "zstd", asbytes=True))
    (tmp_path / "_SUCCESS").write_text("no rows")
    load(cluster, "zips", "--create=buckets = 4", tmp_path)
    assert cluster.sql(TYPES, ["zips"]) == [("id", "int8"), ("zip", "text"), ("day", "date"), ("part", "float8")]
    assert cluster.sql("SELECT count(*), min(zip), sum(part) FROM zips") == [(4, "0150", 3)]


@pytest.mark.parametrize("magic", [0x184D2A50, 0x184D2A5F])
def test_zstd_may_begin_with_a_skippable_frame(cluster, tmp_path, magic):
    """pzstd writes the length of each frame in one."""
    frames = [pyarrow.compress(part, "zstd", asbytes=True) for part in (b"n\n1\n", b"2\n")]
    packed = b"".join(struct.pack("<III", magic, 4, len(frame)) + frame for frame in frames)
    (path := tmp_path / "a.csv.zst").write_bytes(packed)
    load(cluster, f"skips{magic}", "--create", path)
    assert cluster.sql(f"TABLE skips{magic} UNION ALL SELECT * FROM read_csv('{path}') ORDER BY 1") == [
        (1,),
        (1,),
        (2,),
        (2,),
    ]
    for length in 3, 10, len(packed) - 1:
        path.write_bytes(packed[:length])
        assert "a.csv.zst" in load(cluster, f"skips{magic}", path, check=False).stderr


def test_lz4_is_refused_by_name(cluster, tmp_path):
    (tmp_path / "a.csv.lz4").write_bytes(pyarrow.compress(CSV, "lz4", asbytes=True))
    assert "it is in lz4" in load(cluster, "never", "--create", tmp_path, check=False).stderr


def test_a_file_that_is_cut_short_loads_nothing_and_makes_no_table(cluster, tmp_path):
    (tmp_path / "a.csv").write_bytes(CSV)
    (tmp_path / "b.csv.gz").write_bytes(gzip.compress(CSV)[:-9])
    assert "b.csv.gz" in load(cluster, "cut", "--create", tmp_path, check=False).stderr
    assert cluster.sql(TYPES, ["cut"]) == []


def test_an_older_parquet_file_may_lack_a_column_unless_that_would_lose_values(cluster, tmp_path):
    cluster.sql("CREATE TABLE grown (id BIGINT PRIMARY KEY, added TEXT, year INTEGER DEFAULT 7)")
    old = parquet(tmp_path / "old.parquet", {"ID": [1]})
    load(cluster, "grown", old, parquet(tmp_path / "new.parquet", {"added": ["a"], "id": [2]}))
    assert "no column added" in load(cluster, "grown", "--mode=upsert", old, check=False).stderr
    for name, columns, words in [
        ("hive/year=2026", {"id": [3]}, "only in the name of its folder"),
        ("more", {"id": [3], "other": [1]}, "other has nowhere to go"),
        ("twice", {"id": [3], "ID": [4]}, "two columns have one name"),
    ]:
        parquet(tmp_path / name / "a.parquet", columns)
        assert words in load(cluster, "grown", tmp_path / name.split("/")[0], check=False).stderr
    assert cluster.sql("SELECT * FROM grown ORDER BY id") == [(1, None, 7), (2, "a", 7)]


def test_json_lines_go_by_name(cluster, tmp_path):
    file = tmp_path / "a.jsonl"
    file.write_text(
        '{"p": 12345678901234567.89, "tags": ["a\\"", null], "doc": "x"}\n\n{"word": "", "doc": {"a": 1}}\n'
    )
    cluster.sql("CREATE TABLE lines (word TEXT, p NUMERIC(20, 2), tags TEXT[], doc JSONB, n INTEGER DEFAULT 7)")
    load(cluster, "lines", file)
    assert cluster.sql("SELECT * FROM lines ORDER BY word") == [
        ("", None, None, {"a": 1}, 7),
        (None, decimal.Decimal("12345678901234567.89"), ['a"', None], "x", 7),
    ]
    file.write_text('{"at": "2026-01-02T03:04:05Z", "doc": {}, "n": 1}\n')
    assert 'no column "at"' in load(cluster, "lines", file, check=False).stderr
    load(cluster, "guessed", "--create", file)
    assert cluster.sql(TYPES, ["guessed"]) == [("at", "timestamptz"), ("doc", "jsonb"), ("n", "int8")]


def test_parquet_from_s3(cluster, s3):
    row = {"day": datetime.date(2026, 1, 2), "p": decimal.Decimal("1.50"), "ns": [1, 2]}
    s3.path("calls").mkdir()
    for name in ("calls/a.parquet", "calls/b.parquet", "calls-not.parquet"):
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), s3.path(name))
    load(cluster, "remote", "--create", s3.url("calls"), s3.url("calls/a.parquet"), env=os.environ | s3.environment)
    assert cluster.sql("SELECT * FROM remote") == [tuple(row.values())] * 3
