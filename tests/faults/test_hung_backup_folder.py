"""A folder for backups whose file system hangs holds up only the statements that name it."""

from concurrent.futures import ThreadPoolExecutor

import machines
from cluster import ask, settings


def test_backups_time_out_and_queries_go_on(start_cluster, tmp_path):
    cluster, folder = start_cluster(workers=1, flags=settings(coordinator="threads=2")), tmp_path / "backups"
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")

    def back_up(_):
        with cluster.connect(options="-c statement_timeout=1s") as db:
            return ask(db, f"BACKUP TO '{folder}/nightly'")

    with machines.powered_disk(folder), ThreadPoolExecutor() as pool:
        with machines.hung_disk(folder):
            assert list(pool.map(back_up, range(4), timeout=30)) == ["57014"] * 4
            assert pool.submit(cluster.sql, "TABLE t").result(30) == [(1,)]
        cluster.sql(f"BACKUP TO '{folder}/nightly'")
