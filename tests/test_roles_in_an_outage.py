"""Who can see and stop what, on a coordinator that cannot reach the catalog."""

import concurrent.futures
import contextlib

from cluster import ask, wait_until
from test_roles import log_in

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b WHERE a.a + b.b < 0"


@contextlib.contextmanager
def without_catalog(cluster):
    for member in cluster.catalogs:
        member.pause()
    try:
        yield
    finally:
        for member in cluster.catalogs:
            member.resume()


def test_only_the_files_users_look_at_the_cluster_and_its_admin_stops_anything(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    cluster.sql("CREATE USER ann PASSWORD 'ann-secret'; CREATE USER boss SUPERUSER PASSWORD 'boss-secret'")
    running = "SELECT id FROM system.queries WHERE user_name = 'ann' AND state = 'running'"
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        ann, busy, boss = (stack.enter_context(log_in(cluster, name)) for name in ["ann", "ann", "boss"])
        stack.callback(busy.cancel)
        endless = pool.submit(ask, busy, ENDLESS)
        wait_until(lambda: cluster.sql(running), "the query runs")
        with without_catalog(cluster), cluster.connect() as admin:
            [(query,)] = ask(admin, running)
            admin.execute(f"CANCEL QUERY '{query}'")
            assert endless.result(60) == "57014"
            assert ask(admin, "SELECT count(*) FROM system.workers") == [(1,)]
            # Either may have been dropped through a coordinator that still reaches the catalog.
            refused = [pool.submit(ask, role, "SELECT count(*) FROM system.workers") for role in (ann, boss)]
            assert [each.result() for each in refused] == ["58000"] * 2
            assert ask(ann, "SELECT count(*) > 0 FROM system.queries") == [(True,)]
            stop = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'boss'"
            assert ask(admin, stop) == [(True,)]
