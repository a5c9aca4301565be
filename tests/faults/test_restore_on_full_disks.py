"""A restore needs room on a majority of each bucket's workers, as any commit does."""

import random
import shutil

import pytest

from cluster import ask
from test_room_on_disks import load, on_small_disks


@pytest.mark.root
@pytest.mark.parametrize(("small", "outcome"), [(1, [(80_000,)]), (2, "53100")])
def test_a_table_that_some_workers_have_no_room_for(start_cluster, tmp_path, small, outcome):
    with start_cluster(workers=1).connect() as db:
        db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 4)")
        load(db, "t", 80_000, random.Random(1))
        db.execute(f"BACKUP TO '{tmp_path}/backups'")
    with on_small_disks(tmp_path / "small", "32m", small, workers=3) as cluster, cluster.connect() as db:
        report = ask(db, f"RESTORE FROM '{tmp_path}/backups'")
        assert (report if isinstance(report, str) else ask(db, "SELECT count(body) FROM t")) == outcome


@pytest.mark.root
def test_a_file_that_is_larger_than_the_free_space_is_refused_as_such(start_cluster, tmp_path):
    with start_cluster(workers=1).connect() as db:
        db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 1)")
        load(db, "t", 40_000, random.Random(1))
        db.execute("VACUUM t")
        db.execute(f"BACKUP TO '{tmp_path}/backups'")
    largest_bytes = max(file.stat().st_size for file in (tmp_path / "backups").rglob("*"))
    with on_small_disks(tmp_path / "small", "64m", 1, workers=1) as cluster, cluster.connect() as db:
        disk = cluster.workers[0].data_dir
        (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).free - largest_bytes // 2))
        assert ask(db, f"RESTORE FROM '{tmp_path}/backups'") == "53100"
