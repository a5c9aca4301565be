"""Users of a busy cluster share it by the weights of their resource groups."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import ask, settings

# By answers and not by time: a burst's first queries are admitted as they come, and a slow host takes long over those.
CLIENTS_EACH, WARM_UP, COUNTED = 20, 80, 200
QUERY = "SELECT count(*) FROM t WHERE md5(x::text) <> ''"


def test_a_group_of_four_times_the_weight_gets_over_twice_the_answers(start_cluster):
    flags = settings("threads=1", "resource-groups=dashboards:4:reader work-in-flight=200ms")
    cluster = start_cluster(workers=1, flags=flags)
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT generate_series(1, 150000) AS x")
    favoured, others, answered = cluster.coordinators[0].reader_url, cluster.url, []

    def keep_asking(url):
        with psycopg.connect(url, autocommit=True, options="-c berth.query_cache=off") as db:
            while len(answered) < WARM_UP + COUNTED:
                if (answer := ask(db, QUERY)) != "53000":
                    answered.append(url)
                    assert answer == [(150_000,)]

    with ThreadPoolExecutor(2 * CLIENTS_EACH) as pool:
        list(pool.map(keep_asking, [favoured, others] * CLIENTS_EACH))
    counted = answered[WARM_UP : WARM_UP + COUNTED]
    assert counted.count(favoured) > 2 * counted.count(others)
