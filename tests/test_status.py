"""`berth status` does not call a cluster well that has lost rows."""

from cluster import berth, wait_until


def test_it_names_a_lost_table(start_cluster):
    cluster = start_cluster(workers=3)
    for name, replicas in [("frail", 1), ("sturdy", 3)]:
        cluster.sql(f"CREATE TABLE {name} WITH (replicas = {replicas}, buckets = 6) AS SELECT generate_series(1, 999)")
    status = lambda: berth("status", "--url", cluster.url, check=False)
    assert status().returncode == 0
    (victim := cluster.workers[0]).kill(), victim.wipe(), victim.start()
    wait_until(lambda: (told := status()).returncode and told.stderr.rstrip().endswith("rows of: frail"), "its name")
    cluster.sql("DROP TABLE frail")
    wait_until(lambda: status().returncode == 0, "all to be well")
