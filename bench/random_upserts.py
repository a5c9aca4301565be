"""What an upsert of a random UUID costs one worker as its bucket grows.

Half of a commit's keys are new, and half replace a row. A longer `--pad` gives as many files from fewer rows.
"""

import argparse
import time

import numpy as np
import psycopg
import pyarrow as pa

import lab
from programs import Cluster
from setups import settle

TABLE = "CREATE TABLE IF NOT EXISTS orders (id UUID PRIMARY KEY, n BIGINT, pad TEXT) WITH (buckets = 1, replicas = 1)"
DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)
COMMIT_BYTES, BATCH_BYTES = 400_000_000, 8_000_000


def uuids(numbers: np.ndarray) -> pa.Array:
    """Each number has its own, and they are in no order."""
    words = np.stack([lab.bucket_of(4 * numbers + word, 2**32) for word in range(4)], 1)
    octets = words.astype(np.uint32).view(np.uint8)
    digits = DIGITS[np.stack([octets >> 4, octets & 15], 2).reshape(-1, 32)]
    text = np.ascontiguousarray(np.insert(digits, [8, 12, 16, 20], ord("-"), 1))
    return pa.array(text.view("S36").ravel()).cast(pa.string())


def commit(db: psycopg.Connection, numbers: np.ndarray, pad: int, mode: str) -> None:
    schema = pa.schema({"id": pa.string(), "n": pa.int64(), "pad": pa.string()})
    with db.cursor().copy(f"COPY orders FROM STDIN (FORMAT arrow, MODE {mode})") as copy:
        copy.write(memoryview(schema.serialize()))
        for some in np.array_split(numbers, 1 + len(numbers) * pad // BATCH_BYTES):
            batch = pa.record_batch([uuids(some), some, pa.repeat("x" * pad, len(some))], schema)
            copy.write(memoryview(batch.serialize()))
        copy.write(b"\xff\xff\xff\xff\0\0\0\0")


def measure(cluster: Cluster, db: psycopg.Connection, rows: int, pad: int) -> dict[str, float]:
    [worker], random = cluster.workers, np.random.default_rng()
    db.execute(TABLE)
    [(size,)] = db.execute("SELECT count(*) FROM orders")
    figures, before_s = {"rows": rows, "load: CPU us a row": np.nan}, worker.cpu_s()
    if size < rows:
        for first in range(size, rows, COMMIT_BYTES // pad):
            commit(db, np.arange(first, min(rows, first + COMMIT_BYTES // pad)), pad, "insert")
        db.execute("VACUUM orders")
        figures["load: CPU us a row"], size = 1e6 * (worker.cpu_s() - before_s) / (rows - size), rows
    figures["files"] = round(worker.metric("berth_sealed_files"))
    # The first commits to new files pay for what the worker then derives from them.
    for name, keys, commits in [("first 10,000", 10_000, 2), ("10,000", 10_000, 3), ("100", 100, 60)]:
        settle(cluster)
        read_bytes, before_s = worker.metric("berth_read_bytes_total"), worker.cpu_s()
        for _ in range(commits):
            old, new = random.choice(size, keys // 2, replace=False), np.arange(size, size + keys // 2)
            commit(db, np.concatenate([old, new]), pad, "upsert")
            size += len(new)
        figures[f"{name} keys: CPU us a key"] = 1e6 * (worker.cpu_s() - before_s) / (commits * keys)
    figures["kB read a key"] = (worker.metric("berth_read_bytes_total") - read_bytes) / (commits * keys) / 1000
    numbers, began = random.choice(size, 50), time.monotonic()
    for number, id in zip(numbers, uuids(numbers).to_pylist(), strict=True):
        assert db.execute(f"SELECT n FROM orders WHERE id = '{id}'").fetchall() == [(number,)]
    figures["SELECT by key: ms"] = 1000 * (time.monotonic() - began) / len(numbers)
    whole = db.execute("SELECT count(n), sum(n) FROM orders").fetchone()
    assert whole == (size, size * (size - 1) // 2), "a row is missing, or is there twice"
    return figures


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--millions", default="0.3,3,30", help="of rows in each bucket")
    parser.add_argument("--pad", type=int, default=400, help="bytes of constant text in each row")
    options, rows = parser.parse_args(), []
    for millions in options.millions.split(","):
        own = argparse.Namespace(**vars(options) | {"dir": options.dir and options.dir / f"{millions}-million"})
        with lab.cluster(own, 1, 1, ["threads=4", "memory=2GiB", "cache=1GiB"]) as cluster, cluster.connect() as db:
            rows.append(measure(cluster, db, round(float(millions) * 1e6), options.pad))
    lab.report(options.out, "random_upserts", rows)
