"""A worker that is out of file descriptors for a moment."""

import os
import resource

from aftermath import check_recovered
from cluster import fill


def test_a_first_backup_without_descriptors_goes_elsewhere_and_spoils_no_later_one(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    fill(cluster)
    pid = cluster.workers[0].pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{pid}/fd")) // 2, limits[1]))
    cluster.sql(f"BACKUP TO '{tmp_path}/during'")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    check_recovered(cluster)
