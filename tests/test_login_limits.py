"""A role's `VALID UNTIL` and `CONNECTION LIMIT`, on two coordinators."""

import psycopg
import pytest

from cluster import Cluster, ask, wait_until
from doors import log_in, over_flight, over_http


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, coordinators=2) as cluster:
        yield cluster
    assert not cluster.panics()


def refusal(cluster, user, coordinator=0):
    try:
        log_in(cluster, user, coordinator).close()
    except psycopg.OperationalError as error:
        return str(error)
    return None


def test_a_password_expires_at_every_door(cluster, db):
    db.execute("CREATE USER guest PASSWORD 'p' VALID UNTIL '2999-01-01'")
    with log_in(cluster, "guest") as guest:
        assert over_http(cluster, "guest", "SELECT 1") == [(1,)]
        assert ask(guest, "ALTER ROLE guest VALID UNTIL 'infinity'") == "42501"
        db.execute("ALTER ROLE guest VALID UNTIL '2020-01-01 00:00+02'")
        assert "password authentication failed" in refusal(cluster, "guest", 1)
        assert "28P01" in over_http(cluster, "guest", "SELECT 1")
        assert "password authentication failed" in over_flight(cluster, "guest", "SELECT 1")
        # As in PostgreSQL, a session goes on, and a new password is no more valid than the old.
        guest.execute("ALTER ROLE guest PASSWORD 'p'")
    assert refusal(cluster, "guest")
    assert ask(db, "ALTER ROLE guest VALID UNTIL 'soon'") == "22007"
    db.execute("ALTER ROLE guest VALID UNTIL 'infinity'")
    assert not refusal(cluster, "guest", 1)


def test_connections_are_counted_over_all_coordinators(cluster, db):
    db.execute("CREATE USER pool PASSWORD 'p' CONNECTION LIMIT 2")
    listed = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'pool'"
    with log_in(cluster, "pool") as first, log_in(cluster, "pool"):
        wait_until(lambda: cluster.sql(listed, coordinator=1) == [(2,)], "the coordinators to know each other")
        assert "too many connections" in refusal(cluster, "pool")
        assert "too many connections" in refusal(cluster, "pool", 1)
        assert "53300" in over_http(cluster, "pool", "SELECT 1")
        for option in ["CONNECTION LIMIT 3", "BYPASSRLS"]:
            assert ask(first, f"ALTER ROLE pool {option}") == "42501"
    wait_until(lambda: not refusal(cluster, "pool", 1), "a closed connection to make room")
    db.execute("ALTER ROLE pool CONNECTION LIMIT 0")
    assert "too many connections" in over_flight(cluster, "pool", "SELECT 1")
    assert ask(db, "ALTER ROLE pool CONNECTION LIMIT -2") == "22023"
    for options in ["SUPERUSER", "NOSUPERUSER CONNECTION LIMIT -1"]:
        db.execute(f"ALTER ROLE pool {options}")
        assert not refusal(cluster, "pool")
