"""Resource groups in the catalog, their limits, and the settings of roles, on two coordinators."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, ask, settings, wait_until

COUNT = "SELECT count(*) FROM t WHERE x > 0"
ENDLESS = "SELECT count(*) FROM t a, t b, t c WHERE md5((a.x + b.x + c.x)::text) = ''"
GROUPS = "SELECT name, weight, concurrency, memory_percent, cpu_time_ms, wait_ms FROM system.resource_groups ORDER BY 1"
SETTINGS = "SELECT role_name, name, setting FROM system.role_settings ORDER BY 1, 2"


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    flags = settings("threads=1 memory=512MiB", "wait-max=1s")
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, coordinators=2, flags=flags) as cluster:
        cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT generate_series(1, 2000) AS x")
        cluster.sql("GRANT SELECT ON t TO PUBLIC")
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def cluster(shared):
    shared.sql("""CREATE USER ann PASSWORD 'ann'; CREATE USER bob PASSWORD 'bob'; CREATE RESOURCE GROUP batch;
                  ALTER ROLE ann SET berth.resource_group = 'batch'; ALTER ROLE ann SET berth.query_cache TO off""")
    yield shared
    shared.sql("ALTER ROLE reader RESET ALL; DROP ROLE ann, bob; DROP RESOURCE GROUP IF EXISTS batch, dashboards")


def log_in(cluster, user, coordinator=0, **options):
    return cluster.connect(coordinator, user=user, password=user, **options)


def wait_for(cluster, running, waiting):
    sql = "SELECT running, waiting FROM system.resource_groups WHERE name = 'batch'"
    with cluster.connect(0) as one, cluster.connect(1) as other:
        wait_until(lambda: ask(one, sql) == ask(other, sql) == [(running, waiting)], f"{running=} and {waiting=}")


@contextlib.contextmanager
def endless_job(cluster):
    with log_in(cluster, "ann") as job, ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(ask, job, ENDLESS)
        try:
            wait_for(cluster, 1, 0)
            yield
        finally:
            job.cancel()
        assert outcome.result() == "57014"


def test_groups_are_made_changed_and_dropped_in_transactions(cluster):
    with cluster.connect() as db:
        db.execute("""CREATE RESOURCE GROUP dashboards
                      WITH (weight = 8, concurrency = 40, memory = '25%', cpu_time = '1.5s', wait = '2 min')""")
        db.execute("CREATE RESOURCE GROUP IF NOT EXISTS dashboards WITH (weight = 2)")
        db.execute("BEGIN; CREATE RESOURCE GROUP other; DROP RESOURCE GROUP dashboards; ROLLBACK")
        assert ask(db, GROUPS) == [("batch", 1, None, None, None, None), ("dashboards", 8, 40, 25, 1500, 120_000)]
        db.execute("ALTER RESOURCE GROUP dashboards SET (weight = 3, wait = DEFAULT)")
        db.execute("ALTER RESOURCE GROUP dashboards RESET (memory)")
        assert ask(db, GROUPS)[1] == ("dashboards", 3, 40, None, 1500, None)


def test_mistakes_are_refused_and_change_nothing(cluster):
    refusals = {
        "CREATE RESOURCE GROUP batch": "42710",
        'CREATE RESOURCE GROUP "default"': "42939",
        'CREATE RESOURCE GROUP "a""b"': "22023",
        "CREATE RESOURCE GROUP g WITH (weight = 0)": "22023",
        "CREATE RESOURCE GROUP g WITH (concurrency = -1)": "22023",
        "CREATE RESOURCE GROUP g WITH (memory = '101%')": "22023",
        "CREATE RESOURCE GROUP g WITH (wait = '99999999999999999999d')": "22023",
        "CREATE RESOURCE GROUP g WITH (priority = 1)": "22023",
        "ALTER RESOURCE GROUP batch SET": "42601",
        "ALTER RESOURCE GROUP g SET (weight = 2)": "42704",
        "DROP RESOURCE GROUP g": "42704",
        "DROP RESOURCE GROUP batch": "2BP01",
        "SET berth.resource_group = 'g'": "42704",
        "ALTER ROLE bob SET berth.resource_group = 'g'": "42704",
        "ALTER ROLE nobody SET statement_timeout = '1s'": "42704",
        "ALTER ROLE bob SET no_such_setting = 1": "42704",
        "ALTER ROLE bob SET server_version = '1'": "22023",
        "ALTER ROLE bob SET transaction_isolation = 'repeatable read'": "22023",
    }
    with cluster.connect() as db:
        before = ask(db, GROUPS), ask(db, SETTINGS)
        assert {sql: ask(db, sql) for sql in refusals} == refusals
        assert (ask(db, GROUPS), ask(db, SETTINGS)) == before


def test_a_role_cannot_leave_its_group_or_change_it(cluster):
    with log_in(cluster, "ann", 1) as ann:
        for sql in [
            "SET berth.resource_group = 'default'",
            "SELECT set_config('berth.resource_group', 'default', false)",
            "ALTER ROLE ann RESET berth.resource_group",
            "ALTER ROLE bob SET statement_timeout = 1",
            "ALTER RESOURCE GROUP batch SET (weight = 100)",
            "CREATE RESOURCE GROUP mine",
        ]:
            assert ask(ann, sql) == "42501", sql
        ann.execute("ALTER ROLE ann RESET ALL; RESET ALL; ALTER ROLE CURRENT_USER SET statement_timeout = '9s'")
        assert ask(ann, SETTINGS) == [("ann", "berth.resource_group", "batch"), ("ann", "statement_timeout", "9s")]
        assert ask(ann, "SHOW berth.resource_group") == [("batch",)]
        assert ask(ann, "SELECT current_setting('berth.resource_group')") == [("batch",)]


def test_sessions_start_with_their_roles_settings(cluster):
    cluster.sql(
        "ALTER ROLE bob SET TIME ZONE 'Asia/Tokyo'; ALTER USER bob IN DATABASE berth SET statement_timeout = '7s'"
    )
    with log_in(cluster, "bob", 1, options="-c statement_timeout=8s") as bob:
        bob.execute("SET timezone = 'UTC'; RESET ALL")
        assert ask(bob, "SHOW timezone") + ask(bob, "SHOW statement_timeout") == [("Asia/Tokyo",), ("8s",)]
    cluster.sql("DROP ROLE bob; CREATE USER bob PASSWORD 'bob'")
    with log_in(cluster, "bob") as namesake:
        assert ask(namesake, "SHOW timezone") == [("UTC",)]


def test_concurrency_holds_over_coordinators_and_a_job_waits_as_long_as_its_group_says(cluster):
    cluster.sql("ALTER RESOURCE GROUP batch SET (concurrency = 1)")
    with log_in(cluster, "ann", 1) as second, log_in(cluster, "bob", 1) as bob, ThreadPoolExecutor(1) as pool:
        with endless_job(cluster):
            assert [ask(second, COUNT), ask(second, "SELECT 1"), ask(bob, COUNT)] == ["53000", [(1,)], [(2000,)]]
            assert cluster.coordinators[1].metrics()['berth_group_queries_refused_total{group="batch"}'] == 1
            with cluster.connect(1) as admin:
                admin.execute("ALTER RESOURCE GROUP batch SET (wait = '1h')")
            queued = pool.submit(ask, second, COUNT)
            long_wait = "SELECT 1 FROM system.queries WHERE state = 'queued' AND elapsed_ms > 2000"
            wait_until(lambda: cluster.sql(long_wait), "the job to outwait wait-max")
            wait_for(cluster, 1, 1)
        assert queued.result() == [(2000,)]


def test_a_higher_limit_lets_those_that_wait_start(cluster):
    cluster.sql("ALTER RESOURCE GROUP batch SET (concurrency = 1, wait = '1h')")
    with log_in(cluster, "ann", 1) as second, ThreadPoolExecutor(1) as pool, endless_job(cluster):
        queued = pool.submit(ask, second, COUNT)
        wait_for(cluster, 1, 1)
        cluster.sql("ALTER RESOURCE GROUP batch SET (concurrency = 2)")
        assert queued.result(timeout=120) == [(2000,)]


def test_cpu_time_stops_a_query_even_in_a_session_that_was_open(cluster):
    with log_in(cluster, "bob") as bob:
        cluster.sql(
            "ALTER RESOURCE GROUP batch SET (cpu_time = '500ms'); ALTER ROLE bob SET berth.resource_group = batch"
        )
        with pytest.raises(Exception, match="resource group's cpu_time") as stopped:
            bob.execute(ENDLESS)
        assert (stopped.value.sqlstate, ask(bob, COUNT)) == ("57014", [(2000,)])


def test_memory_makes_a_query_spill_and_refuses_what_cannot(cluster):
    cluster.sql("ALTER RESOURCE GROUP batch SET (memory = '2%')")
    groups = "SELECT count(*) FROM (SELECT DISTINCT md5(a.x || '-' || b.x) FROM t a, t b WHERE b.x <= 300) pairs"
    one_value = "SELECT length(string_agg(repeat('x', 5000) || x % 10, '')) FROM t"
    with log_in(cluster, "ann") as ann, log_in(cluster, "bob") as bob:
        assert ask(ann, groups) == [(600_000,)]
        ann.execute("SET berth.query_memory = '1GB'")
        assert [ask(ann, one_value), ask(bob, one_value)] == ["53200", [(2000 * 5001,)]]


def test_groups_and_settings_come_back_from_a_backup_or_from_their_sql(cluster, start_cluster, tmp_path):
    cluster.sql("""CREATE RESOURCE GROUP dashboards WITH (weight = 8, memory = '50%', wait = '1500ms');
                   ALTER ROLE reader SET berth.resource_group = dashboards;
                   ALTER ROLE bob SET search_path = "$user", 'A b'; ALTER ROLE bob SET application_name = 'it''s'""")
    expected = cluster.sql(GROUPS), cluster.sql(SETTINGS)
    dump = cluster.sql("SELECT sql FROM system.resource_groups") + cluster.sql("SELECT sql FROM system.role_settings")
    cluster.sql(f"BACKUP TO '{tmp_path}/backup'")
    other = start_cluster(workers=1)
    other.sql(f"RESTORE FROM '{tmp_path}/backup'")
    assert (other.sql(GROUPS), other.sql(SETTINGS)) == expected
    other.sql("ALTER ROLE ann RESET ALL; ALTER ROLE bob RESET ALL; ALTER ROLE reader RESET ALL")
    other.sql("DROP RESOURCE GROUP batch, dashboards")
    for (statement,) in dump:
        other.sql(statement)
    assert (other.sql(GROUPS), other.sql(SETTINGS)) == expected


def test_a_query_whose_timeout_would_pass_in_the_queue_is_refused_as_busy(cluster):
    """An identical one that has more time waits on."""
    cluster.sql("ALTER RESOURCE GROUP batch SET (concurrency = 1, wait = '5 min')")
    sql = "SELECT count(*) FROM t WHERE x <> 53000"
    with log_in(cluster, "ann") as hasty, log_in(cluster, "ann") as patient, ThreadPoolExecutor() as pool:
        hasty.execute("SET berth.query_cache = on; SET statement_timeout = '20s'")
        patient.execute("SET berth.query_cache = on")
        hasty.execute(f"EXPLAIN {sql}")
        with endless_job(cluster):
            refusal = pool.submit(ask, hasty, sql)
            wait_for(cluster, 1, 1)
            answer = pool.submit(ask, patient, sql)
            assert refusal.result() == "53000"
        assert answer.result() == [(2000,)]


@pytest.mark.parametrize("first_timeout", ["10s", "5min"], ids=["it comes to lead", "it follows to the end"])
def test_so_is_one_that_has_waited_for_an_identical_query(cluster, first_timeout):
    cluster.sql("ALTER RESOURCE GROUP batch SET (concurrency = 1, wait = '5 min')")
    sql = f"SELECT count(*) FROM t WHERE x::text <> '{first_timeout}'"
    with log_in(cluster, "ann") as first, log_in(cluster, "ann") as second, ThreadPoolExecutor() as pool:
        first.execute(f"SET berth.query_cache = on; SET statement_timeout = '{first_timeout}'")
        second.execute("SET berth.query_cache = on; SET statement_timeout = '20s'")
        first.execute(f"EXPLAIN {sql}")
        with endless_job(cluster):
            pool.submit(ask, first, sql)
            wait_for(cluster, 1, 1)
            assert ask(second, sql) == "53000"
