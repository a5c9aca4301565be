"""Deleted rows stay deleted once a seal has put their positions in a file: through repair, rot and backups."""

import contextlib

import psycopg
import pyarrow.parquet
import pytest

from cluster import berth, wait_until

ROWS = 1_500_000
FLAGS = ["--coordinator-set", "seal-after=1s"]


def is_doomed(id):
    return id * id % 1_000_003 % 6 == 0


class Table:
    """One bucket, of which a sixth is deleted in no pattern: too little for a rewrite, and too much for a pack."""

    def __init__(self, cluster, exists=False):
        self.cluster, self.ids = cluster, {id for id in range(ROWS) if not is_doomed(id)}
        if exists:
            return
        cluster.sql("CREATE TABLE t (id BIGINT PRIMARY KEY) WITH (buckets = 1)")
        self.seal(f"INSERT INTO t SELECT * FROM generate_series(0, {ROWS - 1})")
        self.seal("DELETE FROM t WHERE id * id % 1000003 % 6 = 0")

    def seal(self, statement):
        """Returns the most that a worker has written for it."""
        read = lambda metric: [worker.metric(f"berth_{metric}_total") for worker in self.cluster.workers]
        seals, written = read("seals"), read("written_bytes")
        self.cluster.sql(statement)
        wait_until(lambda: all(now > before for now, before in zip(read("seals"), seals, strict=True)), "the seal")
        return max(now - before for now, before in zip(read("written_bytes"), written, strict=True))

    def bring_one_back(self):
        id = next(id for id in range(ROWS // 2, ROWS) if id not in self.ids)
        self.ids.add(id)
        return self.seal(f"INSERT INTO t VALUES ({id})")

    def check(self):
        assert self.cluster.sql("SELECT count(*), sum(id) FROM t") == [(len(self.ids), sum(self.ids))]
        found = self.cluster.sql("SELECT id FROM t WHERE id BETWEEN 700000 AND 700099 ORDER BY 1")
        assert found == [(id,) for id in range(700_000, 700_100) if id in self.ids]


def bitmap_files(worker):
    found = []
    for path in (worker.data_dir / "packs").glob("*.parquet"):
        with contextlib.suppress(FileNotFoundError):
            found += [path] * (pyarrow.parquet.read_schema(path).types == [pyarrow.int32()])
    return found


def test_a_bitmap_file_is_refilled_mended_backed_up_and_purged(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, flags=FLAGS)
    table, emptied = Table(cluster), cluster.workers[1]
    emptied.kill()
    emptied.wipe()
    emptied.start()
    wait_until(lambda: bitmap_files(emptied) and not emptied.metric("berth_replicas_lagging"), "the refill")

    paths = [path for worker in cluster.workers for path in bitmap_files(worker)]
    [sound] = {path.read_bytes() for path in paths}
    for worker in cluster.workers:
        worker.kill()
    for quarters, (worker, path) in enumerate(zip(cluster.workers, paths, strict=True), 1):
        at = len(sound) * quarters // 4
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
        worker.start(wait=False)

    def are_repaired():
        with contextlib.suppress(psycopg.errors.SystemError):
            table.check()
        return all(path.read_bytes() == sound for path in paths)

    wait_until(are_repaired, "repair", timeout=120)
    table.bring_one_back()
    with pytest.raises(psycopg.errors.UniqueViolation):
        cluster.sql(f"INSERT INTO t VALUES ({max(table.ids)})")
    table.check()

    cluster.sql(f"BACKUP TO '{tmp_path / 'backups'}'")
    cluster.sql("VACUUM t")
    wait_until(lambda: not any(path.exists() for path in paths), "the bitmap files to go")
    table.check()
    cluster.sql("DROP TABLE t")
    berth("restore", "--url", cluster.url, "--from", tmp_path / "backups")
    table.check()
