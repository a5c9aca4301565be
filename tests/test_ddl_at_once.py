"""Many sessions that define tables at the same time, as dbt's threads do."""

from concurrent.futures import ThreadPoolExecutor

from cluster import ask

SESSIONS, TABLES_EACH = 48, 10


def test_every_table_is_created(cluster):
    def create(session):
        with cluster.connect() as db:
            return {ask(db, f"CREATE TABLE t{session}_{n} (x INT) WITH (buckets = 1)") for n in range(TABLES_EACH)}

    with ThreadPoolExecutor(SESSIONS) as pool:
        outcomes = set().union(*pool.map(create, range(SESSIONS)))
    assert outcomes == {None}


def test_changes_of_three_coordinators_share_versions_and_a_refused_one_fails_alone(start_cluster):
    cluster = start_cluster(workers=3, coordinators=3)

    def work(session):
        with cluster.connect(session % 3) as db:
            db.execute(f"CREATE TABLE own{session} (k INT PRIMARY KEY, n INT) WITH (buckets = 1)")
            db.execute(f"INSERT INTO own{session} VALUES (1, 0)")
            outcomes = []
            for n in range(10):
                db.execute(f"UPDATE own{session} SET n = n + 1")
                outcomes.append(ask(db, f"CREATE TABLE wanted{n} WITH (buckets = 1) AS SELECT {session} AS maker"))
            assert ask(db, f"SELECT n FROM own{session}") == [(10,)]
            return outcomes

    with ThreadPoolExecutor(24) as pool:
        outcomes = list(pool.map(work, range(24)))
    for n, of_all in enumerate(zip(*outcomes)):
        ((maker,),) = cluster.sql(f"TABLE wanted{n}")
        assert list(of_all) == [None if session == maker else "42P07" for session in range(24)]
