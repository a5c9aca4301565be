"""Workers restart while live data fills etcd."""

from cluster import comes_true, wait_until
from keepers import answer, enlarge_catalog, first_rows
from known_bugs import expect, known_bug
from test_etcd import restart_with


@known_bug("while etcd stays full, a worker that restarts does not serve")
def test_a_worker_restarts_beside_a_full_etcd(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS x")
    for number in range(3):
        enlarge_catalog(cluster, f"wide{number}")
    restart_with(cluster, "quota", "1MiB")
    wait_until(lambda: answer(cluster, "COMMENT ON TABLE t IS 'full'") == "53100", "etcd to be full")
    assert first_rows(cluster, "TABLE t") == [(1,)]
    cluster.workers[0].restart(wait=False)
    expect(comes_true(lambda: answer(cluster, "TABLE t") == [(1,)], 15))
