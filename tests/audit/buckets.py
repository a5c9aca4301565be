"""Takes away every replica of one bucket, and asks for rows that are in it and for rows that are not."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import psycopg

from clients import LONGEST_WAIT_S, add, connect
from host import wait_until_healthy

KEYS = range(12)


def create(url):
    """Key k has 2^k rows, so the number of a bucket's rows tells which keys it holds."""
    with connect(url) as db:
        db.execute("CREATE TABLE plots (plot BIGINT) WITH (buckets = 16)")
        add(db, "plots", [(key,) for key in KEYS for _ in range(1 << key)], by_copy=True)


def holders_of_keys(host):
    holders = defaultdict(set)
    for worker, rows in host.ask("SELECT worker, rows FROM system.replicas WHERE table_name = 'plots'"):
        for key in KEYS:
            if rows >> key & 1:
                holders[key].add(worker)
    assert [len(holders[key]) for key in KEYS] == [3] * len(KEYS), holders
    return holders


def look_up(host, keys, lost):
    sql = f"SELECT count(*) FROM plots WHERE plot IN ({', '.join(map(str, keys))})"
    event = host.record.begin("lookup", sql=sql, count=sum(1 << key for key in keys), needs_lost=bool(lost & {*keys}))
    try:
        with connect(host.urls[keys[0] % len(host.urls)]) as db:
            db.execute(f"SET statement_timeout = '{LONGEST_WAIT_S}s'")
            db.execute("SET berth.query_cache = off")  # a kept result needs no replica
            host.record.end(event, rows=db.execute(sql).fetchall())
    except psycopg.Error as error:
        host.record.failed(event, error)


def trust_health(host):
    """Wipes one holder of a bucket, and kills the other two the moment that it calls itself healthy."""
    key = host.draw.choice(KEYS)
    names = holders_of_keys(host)[key]
    wiped, *others = nodes = host.draw.sample([node for node in host.all("worker") if node["name"] in names], 3)
    with host.noted("empty disk, then its peers", nodes):
        with host.killed([wiped], "empty disk"):
            pass
        wait_until_healthy(wiped)
        with host.killed(others, "kill"):
            look_up(host, [key], lost=set())


def lose_one(host, how):
    holders = holders_of_keys(host)
    gone = holders[host.draw.choice(KEYS)]
    lost = {key for key in KEYS if holders[key] == gone}
    asked = [[key] for key in KEYS] + [KEYS, sorted({*KEYS} - lost)]
    with host.fault(how, [node for node in host.all("worker") if node["name"] in gone]):
        with ThreadPoolExecutor(len(asked)) as pool:
            list(pool.map(lambda keys: look_up(host, keys, lost), filter(None, asked)))
