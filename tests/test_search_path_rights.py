"""The search path, as a role with few rights sees it."""

import pytest

from cluster import ask
from doors import log_in, over_flight, over_http

SCHEMAS = """CREATE USER bi PASSWORD 'p'; CREATE SCHEMA staging; CREATE SCHEMA marts;
             CREATE TABLE staging.orders AS SELECT 1 AS n; CREATE TABLE marts.orders AS SELECT 2 AS n;
             GRANT USAGE, CREATE ON SCHEMA marts TO bi; GRANT SELECT ON staging.orders, marts.orders TO bi"""


@pytest.fixture(scope="module", autouse=True)
def schemas(cluster):
    cluster.sql(SCHEMAS)


def test_a_schema_without_usage_is_skipped(cluster):
    with log_in(cluster, "bi") as bi:
        bi.execute("SET search_path = staging, marts")
        assert ask(bi, "TABLE orders") == [(2,)]
        assert ask(bi, "TABLE staging.orders") == "42501"
        assert ask(bi, "SELECT current_schema(), current_setting('search_path')") == [("marts", "staging, marts")]
        bi.execute("CREATE TABLE own AS SELECT 3 AS n")
        assert ask(bi, "TABLE marts.own") == [(3,)]


def test_the_path_follows_the_role(cluster):
    with cluster.connect() as admin:
        admin.execute("SET search_path = staging, marts")
        admin.execute("BEGIN; SET LOCAL ROLE bi")
        assert ask(admin, "TABLE orders") == [(2,)]
        admin.execute("ROLLBACK")
        assert ask(admin, "TABLE orders") == [(1,)]


def test_a_roles_own_path_is_the_same_through_each_door(cluster):
    cluster.sql("ALTER ROLE bi SET search_path = staging, marts")
    for door in [over_http, over_flight]:
        assert door(cluster, "bi", "SELECT n FROM orders") == [(2,)]


def test_a_grant_through_another_coordinator_counts_at_once(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    cluster.sql(SCHEMAS)
    with cluster.connect() as admin, log_in(cluster, "bi", coordinator=1) as bi:
        bi.execute("SET search_path = staging, marts")
        for _ in range(20):
            admin.execute("GRANT USAGE ON SCHEMA staging TO bi")
            assert ask(bi, "TABLE orders") == [(1,)]
            admin.execute("REVOKE USAGE ON SCHEMA staging FROM bi")
            # A coordinator that has not yet heard of it finds out when it checks the plan.
            assert ask(bi, "TABLE orders") in ([(2,)], "42501")
            assert ask(bi, "TABLE orders") == [(2,)]


def test_what_names_no_table_needs_no_catalog(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    cluster.sql(SCHEMAS)
    with log_in(cluster, "bi") as bi:
        bi.execute("SET search_path = staging, marts")
        assert cluster.catalogs
        for member in cluster.catalogs:
            member.kill()
        assert ask(bi, "SELECT 1") == [(1,)]
        assert ask(bi, "SELECT count(*) >= 0 FROM system.queries") == [(True,)]
        assert ask(bi, "SET search_path = marts") is None
