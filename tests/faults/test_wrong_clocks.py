"""One wrong clock deletes nothing early, and keeps nothing from being deleted."""

import subprocess

import pytest

from cluster import settings, wait_until

DAY_S = 86_400
#: A node whose clock is far out would find no certificate valid.
PLAIN = ["--no-node-tls"]
SHIFTED_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += SHIFT;
    return failed;
}
"""


def restart_with_clock(node, shift_s, folder):
    library, argv = folder / f"clock{shift_s}.so", node.argv
    compile_it = ["cc", "-shared", "-fPIC", f"-DSHIFT={shift_s}L", "-o", library, "-xc", "-"]
    subprocess.run(compile_it, input=SHIFTED_CLOCK, text=True, check=True)
    node.argv = ["env", f"LD_PRELOAD={library}", *argv]
    node.restart()
    node.argv = argv


def dropped(cluster):
    return cluster.sql("SELECT table_name FROM system.dropped_tables ORDER BY 1")


def await_expiry(cluster):
    cluster.sql("CREATE TABLE old (day DATE) WITH (partition_by = 'day', retention = '1 year', buckets = 1)")
    cluster.sql("INSERT INTO old VALUES ('2010-01-01'), ('2999-01-01')")
    wait_until(lambda: cluster.sql("SELECT count(*) FROM old") == [(1,)], "the expiry")


def await_collection(cluster):
    """The leader frees a purged table in the rounds in which it empties the bin."""
    cluster.sql("CREATE TABLE passing WITH (buckets = 1) AS SELECT 1 AS n")
    before = sum(worker.metric("berth_replicas") for worker in cluster.workers)
    cluster.sql("DROP TABLE passing PURGE")
    wait_until(lambda: sum(worker.metric("berth_replicas") for worker in cluster.workers) < before, "collection")


@pytest.mark.parametrize("workers", [1, 3])
def test_a_coordinators_clock_does_not_empty_the_bin(start_cluster, tmp_path, workers):
    cluster = start_cluster(workers=workers, flags=PLAIN)
    [coordinator] = cluster.coordinators
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS n")
    restart_with_clock(coordinator, -2 * DAY_S, tmp_path)
    cluster.sql("DROP TABLE t")
    restart_with_clock(coordinator, 2 * DAY_S, tmp_path)
    await_collection(cluster)
    cluster.sql("UNDROP TABLE t")
    assert cluster.sql("SELECT n FROM t") == [(1,)]


@pytest.mark.parametrize("role, years", [("worker", -20), ("coordinator", -20), ("coordinator", 20)])
def test_one_clock_puts_off_no_expiry_and_no_purge(start_cluster, tmp_path, role, years):
    cluster = start_cluster(workers=3, flags=PLAIN + settings(coordinator="keep-dropped=1s purge-after=1s"))
    node = next(node for node in cluster.nodes if node.role == role)
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT n FROM generate_series(1, 10) g (n)")
    cluster.sql("CREATE TABLE gone (n INT)")
    restart_with_clock(node, years * 365 * DAY_S, tmp_path)
    cluster.sql("DELETE FROM t WHERE n = 1")
    cluster.sql("DROP TABLE gone")
    if years > 0:
        node.restart()
    await_expiry(cluster)
    wait_until(lambda: not dropped(cluster), "the bin to be emptied")
    stored = "SELECT rows FROM system.storage WHERE table_name = 't'"
    wait_until(lambda: cluster.sql(stored) == [(9,)], "the purge")
