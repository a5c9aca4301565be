"""Seals leave the reserve alone, though rows may take several times the room once they are sorted together."""

import pytest

from cluster import ask, wait_until
from test_room_on_disks import free_mib, on_small_disks


@pytest.mark.root
def test_rows_that_compress_only_as_they_came_can_be_sealed_and_deleted(tmp_path):
    with on_small_disks(tmp_path / "cluster", "48m", 1, workers=1) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, item INT, note TEXT) WITH (buckets = 4, sort_by = 'item')")
        note = " || ".join(f"md5(n / 100 || '{letter}')" for letter in "abcd")
        insert = f"INSERT INTO t SELECT n, n::bigint * 618033989 % 1000000007, {note} FROM generate_series"
        db.execute("SET berth.writes = workers")
        db.execute("; ".join(f"{insert}({first}, {first + 19_999}) n" for first in range(0, 1_000_000, 20_000)))
        db.execute("SET statement_timeout = '120s'")
        db.execute("VACUUM t")
        db.execute("DELETE FROM t WHERE id >= 1000")
        db.execute("VACUUM t")
        assert ask(db, "SELECT count(note), max(id) FROM t") == [(1000, 999)]
        wait_until(lambda: free_mib(cluster.workers[0]) >= 40, "the room")
