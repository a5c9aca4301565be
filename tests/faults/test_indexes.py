"""Lookups by an index stay exact while rows change and are sealed, workers are killed, and the index's files are harmed."""

import hashlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import wait_until

ROWS, CHANGED_AT_ONCE = 600_000, 3000
FLAGS = ["--coordinator-set", "seal-after=2s", "--worker-set", "cache=1MiB"]


def flip(run, _):
    content = bytearray(run.read_bytes())
    # Not its header, so that it is still opened.
    for at in range(0, len(content) * 9 // 10, 512):
        content[at] ^= 1
    run.write_bytes(content)


def tear(run, _):
    run.write_bytes(run.read_bytes()[: run.stat().st_size // 2])


def lose_pages(run, _):
    content = run.read_bytes()
    run.write_bytes(bytes(len(content) // 2) + content[len(content) // 2 :])


def swap(run, foreign):
    run.write_bytes(foreign)


def delete(run, _):
    run.unlink()


def code(id, edition):
    return hashlib.md5(f"{id}-{edition}".encode()).hexdigest()


def find(connection, codes):
    listed = ", ".join(f"'{code}'" for code in codes)
    return sorted(id for (id,) in connection.execute(f"SELECT id FROM t WHERE code IN ({listed})"))


def look_up_unchanged(cluster, stop):
    with cluster.connect() as connection:
        connection.execute("SET berth.query_cache = off")
        for lookups in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(1)):
            ids = sorted(random.Random(lookups).sample(range(ROWS // 2, ROWS), 5))
            assert find(connection, [code(id, 0) for id in ids]) == ids
    return lookups


def change_and_look_up(cluster, stop):
    editions = {}
    with cluster.connect() as connection:
        for edition in itertools.takewhile(lambda _: not stop.wait(0.1), itertools.count(1)):
            first = 1 + edition * 7 % 20 * CHANGED_AT_ONCE
            ids = list(range(first, first + CHANGED_AT_ONCE, 500))
            connection.execute(
                f"UPDATE t SET code = md5(id || '-{edition}') WHERE id >= {first} AND id < {first + CHANGED_AT_ONCE}"
            )
            assert find(connection, [code(id, editions.get(first, 0)) for id in ids]) == []
            assert find(connection, [code(id, edition) for id in ids]) == ids
            editions[first] = edition
    return edition


def test_lookups_are_exact_whatever_happens_to_an_index(start_cluster):
    cluster = start_cluster(workers=3, flags=FLAGS)
    cluster.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, code TEXT) WITH (buckets = 6)")
    cluster.sql(f"INSERT INTO t SELECT n, md5(n || '-0') FROM generate_series(1, {ROWS}) AS s(n)")
    cluster.sql("CREATE INDEX by_code ON t (code)")
    runs = lambda worker: sorted(Path(worker.data_dir).rglob("*.run"))
    covers_all = lambda worker: worker.metric("berth_indexed_rows") >= ROWS
    stop, foreign = threading.Event(), b""
    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(client, cluster, stop) for client in (look_up_unchanged, change_and_look_up)]
        try:
            for worker, harm in zip(itertools.cycle(cluster.workers), [flip, tear, lose_pages, swap, delete]):
                wait_until(lambda worker=worker: covers_all(worker), "the index")
                worker.kill()
                own = max((run.read_bytes() for run in runs(worker)), key=len)
                for run in runs(worker):
                    harm(run, foreign)
                foreign = own
                worker.start()
            cluster.sql("DROP INDEX by_code; CREATE INDEX by_code ON t (code)")
            wait_until(lambda: all(map(covers_all, cluster.workers)), "the index, on every worker")
        finally:
            stop.set()
        assert all(client.result() > 5 for client in clients)

    def reads_little():
        read = lambda: sum(worker.metric("berth_read_bytes_total") for worker in cluster.workers)
        before, ids = read(), range(ROWS // 2, ROWS, ROWS // 20)
        with cluster.connect() as connection:
            connection.execute("SET berth.query_cache = off")
            assert [find(connection, [code(id, 0)]) for id in ids] == [[id] for id in ids]
        # A code is 16 random bytes.
        return read() - before < len(ids) * 16 * ROWS / 20

    wait_until(reads_little, "a sound index")
