"""Small files that unpack to a great deal do not take a node far past its memory."""

import gzip
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest

from cluster import BERTH, ask, memory_limit, settings
from lakes import failure, parquet, text

ROWS, MOST_MIB = 10_000, 1024


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(workers=1, flags=settings(worker="memory=512MiB", coordinator="memory=512MiB"))


@pytest.mark.parametrize("shape", ["bytes", "struct", "list", "map"])
def test_a_long_value_that_a_dictionary_repeats(cluster, db, tmp_path, shape):
    long = (b"x" if shape == "bytes" else "x") * 200_000
    values = pa.DictionaryArray.from_arrays(pa.array([0] * ROWS, pa.int32()), [long])
    shapes = {
        "bytes": values,
        "struct": pa.StructArray.from_arrays([values], ["body"]),
        "list": pa.ListArray.from_arrays(range(ROWS + 1), values),
        "map": pa.MapArray.from_arrays(range(ROWS + 1), pa.array(["key"] * ROWS), values),
    }
    path = parquet(tmp_path / "files/a.parquet", {"x": shapes[shape]}, store_schema=False)
    with memory_limit(cluster.workers, MOST_MIB) as killed:
        rows = ask(db, f"SELECT count(x) FROM (SELECT x FROM read_parquet('{path}') LIMIT 300) AS head")
    assert (killed, rows) == ({}, [(300,)])


@pytest.mark.parametrize(
    "start, repeated, files, words",
    [(b"[", b"1," * 5, 1, "over 10000 fields"), (b'a,b\n1,"x\n', b"1,abcdefgh\n", 16, "never closed")],
    ids=["one line", "an open quote"],
)
def test_a_look_at_rows_of_50_megabytes(cluster, tmp_path, start, repeated, files, words):
    packed = gzip.compress(start + repeated * 5_000_000, 1)
    [text(tmp_path / f"files/{at}.gz", packed) for at in range(files)]

    def look(_):
        with cluster.connect() as db:
            return failure(db, f"SELECT * FROM read_csv('{tmp_path}/files')")

    with memory_limit(cluster.coordinators, MOST_MIB) as killed, ThreadPoolExecutor() as pool:
        errors = list(pool.map(look, range(4)))
    assert not killed and all(words in error for error in errors), errors


@pytest.mark.parametrize("kind, row", [("csv", "a,b\n1,{}\n"), ("json", '{{"a": 1, "b": "{}"}}\n')])
def test_a_look_at_a_long_row_counts_against_its_users_memory(db, tmp_path, kind, row):
    for megabytes, expected in (40, "53200"), (12, [(1,)]), (13, [(1,)]):
        path = text(tmp_path / f"files/{megabytes}.gz", gzip.compress(row.format("x" * (megabytes << 20)).encode(), 1))
        assert ask(db, f"SELECT a FROM read_{kind}('{path}')") == expected


def test_berth_load_of_a_long_value_that_a_dictionary_repeats(cluster, db, tmp_path):
    values = pa.DictionaryArray.from_arrays(pa.array([0] * 3000, pa.int32()), [" " * 200_000 + "1"])
    path = parquet(tmp_path / "files/a.parquet", {"x": values}, store_schema=False)
    db.execute("CREATE TABLE t (x INT)")
    with subprocess.Popen([BERTH, "load", "--url", cluster.url, "--table", "t", path]) as load:
        peak_kib = 0
        while load.poll() is None:
            peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{load.pid}/status").read_text())
            peak_kib = int(peak[1]) if peak else peak_kib
            time.sleep(0.02)
    assert ask(db, "SELECT sum(x) FROM t") == [(3000,)] and 0 < peak_kib < MOST_MIB << 10
