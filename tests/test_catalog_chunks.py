"""etcd goes back between two chunks of a large change."""

import concurrent.futures
import random
import re
import subprocess

import pytest

from cluster import ask, wait_until
from faults.machines import dropping
from keepers import commit, cut_power, first_rows, paused, snapshot, start

COMMENTS = "SELECT count(*) FROM pg_description WHERE objoid = 't'::regclass"


@pytest.mark.root
def test_no_entry_names_chunks_that_etcd_has_lost(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    writer, columns = cluster.coordinators[0], [f"c{number}" for number in range(250)]
    cluster.sql(f"CREATE TABLE t ({', '.join(f'{name} INT' for name in columns)}) WITH (buckets = 1)")
    restore, hosts = snapshot(cluster.catalogs, tmp_path), ", ".join(it.host for it in cluster.catalogs)

    def is_cut():
        rules = subprocess.run(["nft", "list ruleset"], capture_output=True, text=True).stdout
        return re.search(rf"saddr {re.escape(writer.host)} .* counter packets [1-9]", rules)

    with cluster.connect() as db, concurrent.futures.ThreadPoolExecutor() as pool:
        db.execute("BEGIN")
        for name in columns:
            db.execute(f"COMMENT ON COLUMN t.{name} IS '{random.Random(name).randbytes(8000).hex()}'")
        with dropping([f"ip saddr {writer.host} ip daddr {{{hosts}}} quota over 1500 kbytes counter"]):
            outcome = pool.submit(ask, db, "COMMIT")
            wait_until(is_cut, "the first chunks")
            writer.pause()
            cut_power(cluster.catalogs)
        with paused([writer]):
            restore()
            start(cluster.catalogs)
            for member in cluster.catalogs:
                member.wait_healthy()
    counts = {None: [250], "40003": [0, 250]}.get(outcome.result(), [0])
    assert first_rows(cluster, COMMENTS, coordinator=1)[0][0] in counts
    writer.restart()
    commit(cluster, "later")
