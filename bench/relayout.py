"""Changes a table's layout under two feeds, and reports the longest that one of their commits took.

Each feed upserts and deletes a thousand keys, ten times a second. Recent keys are far busier than old ones. The table is
checked against what the feeds were told."""

import argparse
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import lab
import programs
from programs import Cluster

FEEDS = 2
BATCH_ROWS = 1000
PERIOD_S = 0.1
CHANGES = [
    "buckets = 48",
    "bucket_by = 'id'",
    "sort_by = 'note'",
    "buckets = 16, bucket_by = 'account', sort_by = 'id'",
]
# By id, or 0 where there is no row.
Versions = NDArray[np.int64]


def feed(cluster: Cluster, number: int, versions: Versions, stop: threading.Event) -> list[tuple[float, float]]:
    """When each commit began and ended."""
    draw, commits = np.random.default_rng(number + int(versions.max())), []
    with cluster.connect() as db:
        for version in range(int(versions.max()) + 1, 1 << 30):
            ages = (draw.random(BATCH_ROWS) ** 8 * (len(versions) // FEEDS)).astype(np.int64)
            ids = np.unique(len(versions) - 1 - number - FEEDS * ages)
            kept = draw.random(len(ids)) < 0.9
            text = "".join(f"{id % 1000},{id},{version},fed,{'DU'[int(is_kept)]}\n" for id, is_kept in zip(ids, kept))
            began = time.monotonic()
            with db.cursor().copy("COPY t FROM STDIN (FORMAT csv, OPERATION 'op')") as stream:
                stream.write(text)
            commits.append((began, time.monotonic()))
            versions[ids] = version * kept
            if stop.wait(began + PERIOD_S - time.monotonic()):
                break
    return commits


def measure(cluster: Cluster, change: str, versions: Versions) -> dict[str, Any]:
    cluster.sql("VACUUM t")
    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        feeds = [pool.submit(feed, cluster, number, versions, stop) for number in range(FEEDS)]
        try:
            time.sleep(3)
            began = time.monotonic()
            cluster.sql(f"ALTER TABLE t SET ({change})")
            ended = time.monotonic()
            time.sleep(3)
        finally:
            stop.set()
    commits = [commit for it in feeds for commit in it.result()]
    expected = (np.count_nonzero(versions), int(versions @ np.arange(len(versions))))
    assert cluster.sql("SELECT count(*), sum(id * v) FROM t") == [expected]

    def longest_ms(since: float, until: float) -> int:
        return round(1000 * max((end - start for start, end in commits if since <= start < until), default=0))

    return {
        "change": change,
        "seconds": ended - began,
        "longest commit before, ms": longest_ms(0, began),
        "during": longest_ms(began, ended),
        "after": longest_ms(ended, np.inf),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--out", type=Path, default=Path("."), help="the folder for the figures")
    options = parser.parse_args()
    programs.WORK.mkdir(parents=True, exist_ok=True)
    flags = [
        "--coordinator-set=threads=2",
        *(f"--worker-set={it}" for it in ["threads=2", "memory=1GiB", "cache=1GiB"]),
    ]
    with tempfile.TemporaryDirectory(dir=programs.WORK) as folder:
        with programs.running(Path(folder), "--workers", 3, *flags) as cluster:
            cluster.sql("""CREATE TABLE t (account BIGINT, id BIGINT, v BIGINT, note TEXT, PRIMARY KEY (id, account))
                           WITH (bucket_by = 'account', buckets = 16, sort_by = 'id', version_by = 'v')""")
            rows = f"generate_series(0, {options.rows - 1}) AS s(n)"
            cluster.sql(f"INSERT INTO t SELECT n % 1000, n, 1, md5(n::text) FROM {rows}")
            versions = np.ones(options.rows, np.int64)
            figures = [measure(cluster, change, versions) for change in CHANGES * options.rounds]
    lab.report(options.out, "relayout", figures)
