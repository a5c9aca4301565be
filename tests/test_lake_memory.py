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


PREFIXES = {"use_dictionary": False, "column_encoding": "DELTA_BYTE_ARRAY"}


@pytest.mark.parametrize("shared", ["prefixes", "late prefixes", "names"])
def test_what_a_file_holds_once_for_many_rows(cluster, db, tmp_path, shared):
    if shared.endswith("prefixes"):
        short = [pa.array(["a"] * 900_000)] if shared == "late prefixes" else []
        values, options = pa.chunked_array(short + [pa.array(["x" * 200_000] * 100)] * 70), PREFIXES
    else:
        values, options = pa.array([[{"k" * 4000: 1}] * 100] * 1600), {}
    path = parquet(tmp_path / "files/a.parquet", {"x": values}, **options)
    with memory_limit(cluster.workers, 512 + 256) as killed:
        rows = ask(db, f"SELECT count(x) FROM read_parquet('{path}')")
    assert not killed, killed
    assert rows == [(len(values),)]
    peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{cluster.workers[0].pid}/status").read_text())[1]
    assert int(peak_kib) < MOST_MIB << 10


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_texts_with_prefixes_are_read_whole(db, tmp_path, version):
    texts = [
        None if n % 7 == 0 or n < 3000 else "x" * (5 << 20 if n == 5000 else n % 900) + str(n) for n in range(9000)
    ]
    columns = {"a": texts, "b": [it and [it, None, it] for it in texts], "c": pa.nulls(len(texts), pa.string())}
    path = parquet(tmp_path / "files/a.parquet", columns, data_page_version=version, data_page_size=999, **PREFIXES)
    length = sum(len(it or "") for it in texts)
    assert ask(db, f"SELECT sum(length(a)), sum(length(b[3])), count(c) FROM read_parquet('{path}')") == [
        (length, length, 0)
    ]


def test_readers_of_large_footers_take_turns(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=256MiB threads=8"))
    path = parquet(tmp_path / "files/a.parquet", {f"c{at}": range(400) for at in range(500)}, row_group_size=1)
    for at in range(15):
        (tmp_path / f"files/{at}.parquet").hardlink_to(path)
    files, total = f"read_parquet('{tmp_path}/files')", 16 * sum(range(400))
    assert cluster.sql(f"SELECT sum(c1) FROM {files}") == [(total,)]
    assert cluster.sql(f"SELECT sum(c2) FROM (SELECT c2 FROM {files} UNION ALL SELECT c3 FROM {files}) t") == [
        (2 * total,)
    ]


def test_a_slow_reader_of_a_large_footer_holds_up_no_other_query(start_cluster, tmp_path):
    """The slow one gets on steadily, and would take many minutes. There is memory for both footers, but none to spare."""
    cluster, rows = start_cluster(workers=1, flags=settings(worker="memory=640MiB threads=2")), 40_000
    columns = {"n": range(rows)} | {f"c{at}": pa.nulls(rows, pa.int64()) for at in range(799)}
    file = f"read_parquet('{parquet(tmp_path / 'files/a.parquet', columns, row_group_size=100)}')"
    with cluster.connect() as slow, cluster.connect() as quick, ThreadPoolExecutor() as pool:
        assert ask(quick, f"SELECT count(n) FROM {file}") == [(rows,)]
        digests = " + ".join(f"length(md5(repeat(n::text, {100_000 + at})))" for at in range(8))
        running = pool.submit(ask, slow, f"SELECT sum({digests}) FROM {file}")
        try:
            time.sleep(5)
            quick.execute("SET statement_timeout = '60s'")
            assert ask(quick, f"SELECT sum(n) FROM {file}") == [(sum(range(rows)),)]
        finally:
            slow.cancel()
        assert running.result() == "57014"


def test_large_footers_are_not_all_decoded_at_once(cluster, db, tmp_path):
    path = parquet(tmp_path / "files/a.parquet", {f"c{at}": range(400) for at in range(400)}, row_group_size=1)
    for at in range(31):
        (tmp_path / f"files/{at}.parquet").hardlink_to(path)
    with memory_limit(cluster.coordinators, 512 + 256) as killed:
        rows = ask(db, f"SELECT c0 FROM read_parquet('{tmp_path}/files') LIMIT 0")
    assert (killed, rows) == ({}, [])


def test_large_pages_are_counted(cluster, db, tmp_path):
    values = pa.array([f"{n:01000}" for n in range(80_000)])
    pages = {"use_dictionary": False, "data_page_size": 1 << 30, "write_batch_size": len(values), "compression": "zstd"}
    path = parquet(tmp_path / "files/a.parquet", {f"c{at}": values for at in range(16)}, **pages)
    total = " + ".join(f"sum(length(c{at}))" for at in range(16))
    assert ask(db, f"SELECT sum(length(c0)) FROM read_parquet('{path}')") == [(80_000_000,)]
    assert ask(db, f"SELECT {total} FROM read_parquet('{path}')") == "53200"


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_a_late_large_page_repeats_and_skips_no_row(cluster, db, tmp_path, version):
    texts = ["x" * (6 << 20 if n % 100_000 == 77_777 else 3) for n in range(200_000)]
    columns = {"n": range(len(texts)), "a": texts, "b": [[it, "y"] for it in texts]}
    pages = {"use_dictionary": False, "row_group_size": 100_000, "data_page_version": version}
    path = parquet(tmp_path / "files/a.parquet", columns, **pages)
    weighed = sum(n * len(it) for n, it in enumerate(texts))
    sums = f"SELECT count(*), sum(n * length(a)), sum(n * length(b[1])) FROM read_parquet('{path}')"
    assert ask(db, sums) == [(len(texts), weighed, weighed)]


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


@pytest.mark.parametrize("shape", [str, str.encode, lambda value: {"a": [value]}, lambda value: {"a": value}])
def test_berth_load_of_one_long_value_among_short_ones(cluster, db, tmp_path, shape):
    values = ["7" * (2 << 20), *["7"] * 50_000]
    path = parquet(tmp_path / "files/a.parquet", {"x": [*map(shape, values), None]})
    db.execute("CREATE TABLE t (x TEXT)")
    subprocess.run([BERTH, "load", "--url", cluster.url, "--table", "t", path], check=True)
    sevens = "SELECT count(*), count(x), sum(length(x) - length(replace(x, '7', ''))) FROM t"
    assert ask(db, sevens) == [(len(values) + 1, len(values), sum(map(len, values)))]
