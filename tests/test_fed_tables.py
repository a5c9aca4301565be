"""Upkeep passes most replicas of a fed table by, and still erases and frees while the feed goes on."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, wait_until
from test_keys import SECRET, files_with

UPSERT = "COPY t FROM STDIN (MODE upsert)"


@contextlib.contextmanager
def feeding(cluster: Cluster, rows: dict[int, str]) -> Iterator[None]:
    """Each commit touches a few of the buckets. `rows` follows the table."""
    stop, dice = threading.Event(), random.Random(1)

    def feed() -> None:
        with cluster.connect() as db:
            while not stop.wait(0.1):
                changes = {dice.randrange(1, 500): str(dice.random()) for _ in range(4)}
                with db.cursor().copy(UPSERT) as copy:
                    copy.write("".join(f"{key}\t{note}\n" for key, note in changes.items()))
                rows.update(changes)

    with ThreadPoolExecutor(1) as pool:
        fed = pool.submit(feed)
        try:
            yield
        finally:
            stop.set()
        fed.result()


def test_rows_are_erased_and_room_is_freed_beside_a_feed(start_cluster) -> None:
    cluster = start_cluster(workers=3, flags=["--coordinator-set", "load-memory=12MiB"])
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, note text) WITH (buckets = 64)")
    rows: dict[int, str] = {}

    def pack_bytes() -> list[float]:
        return [worker.metric("berth_pack_bytes") for worker in cluster.workers]

    with feeding(cluster, rows), cluster.connect() as db:
        wait_until(lambda: len(rows) > 200, "the feed to be steady", timeout=120)
        db.execute("BEGIN")
        with db.cursor().copy(UPSERT) as copy:
            dice = random.Random(2)
            copy.write("".join(f"{key}\t{dice.randbytes(500).hex()}\n" for key in range(1000, 61_000)))
        wait_until(lambda: max(pack_bytes()) > 20e6, "the load to be staged")
        db.execute("ROLLBACK")
        wait_until(lambda: max(pack_bytes()) < 10e6, "the load's room to be freed")

        with db.cursor().copy(UPSERT) as copy:
            copy.write(f"0\t{SECRET}\n")
        wait_until(lambda: files_with(cluster, SECRET), "the row to be stored")
        db.execute("DELETE FROM t WHERE id = 0")
        db.execute("VACUUM t")
        wait_until(lambda: not files_with(cluster, SECRET), "the row to be erased", timeout=120)

    assert dict(cluster.sql("SELECT id, note FROM t")) == rows
    # A seal, and one link for all that came after it.
    wait_until(lambda: all(it.metric("berth_links") <= 2 * 64 for it in cluster.workers), "compaction")
    for worker in cluster.workers:
        worker.restart()
    assert dict(cluster.sql("SELECT id, note FROM t")) == rows


@pytest.mark.without_history
def test_a_feed_that_begins_as_its_coordinator_starts_rests_before_its_first_seal(start_cluster) -> None:
    began, half_a_beat_s = time.monotonic(), 30
    cluster = start_cluster(workers=1)
    # So many that one of them has its beat in any few seconds.
    tables = [f"t{number}" for number in range(16)]
    with cluster.connect() as db:
        for table in tables:
            db.execute(f"CREATE TABLE {table} WITH (buckets = 1) AS SELECT 0 AS n")
        while time.monotonic() < began + 12:
            db.execute(";".join(f"INSERT INTO {table} VALUES (1)" for table in tables))
            time.sleep(0.2)
    assert not cluster.workers[0].metric("berth_seals_total") or time.monotonic() > began + half_a_beat_s
