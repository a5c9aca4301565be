"""Users of a busy cluster share it by the weights of their resource groups."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import ask, settings

CLIENTS_EACH, WARM_UP_S, COUNTED_S = 20, 3, 5
QUERY = "SELECT count(*) FROM t WHERE md5(x::text) <> ''"


def answers(url, start):
    """How many this client gets in the seconds that count."""
    count = 0
    with psycopg.connect(url, autocommit=True, options="-c berth.query_cache=off") as db:
        while time.monotonic() < start + COUNTED_S:
            count += ask(db, QUERY) == [(150_000,)] and start < time.monotonic() < start + COUNTED_S
    return count


def test_a_group_of_four_times_the_weight_gets_over_twice_the_answers(start_cluster):
    flags = settings("threads=1", "resource-groups=dashboards:4:reader work-in-flight=200ms")
    cluster = start_cluster(workers=1, flags=flags)
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT generate_series(1, 150000) AS x")
    coordinator, start = cluster.coordinators[0], time.monotonic() + WARM_UP_S
    urls = [coordinator.reader_url, coordinator.url] * CLIENTS_EACH
    with ThreadPoolExecutor(len(urls)) as pool:
        counts = list(pool.map(answers, urls, [start] * len(urls)))
    favoured, others = sum(counts[::2]), sum(counts[1::2])
    assert favoured > 2 * others
