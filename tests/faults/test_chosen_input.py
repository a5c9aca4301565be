"""Input that was chosen to be slow costs no more than any other, and keeps nobody else waiting."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import Cluster, ask, settings, wait_until

FREED_WITHIN_S = 10
WORD = 1 << 64


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = settings("threads=1", "load-memory=4MiB")
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, flags=flags) as cluster:
        yield cluster
    assert not cluster.panics()


def signed(word):
    return word - (word >> 63 << 64)


def with_bucket_hash(value):
    """The inverse of `hash::mix`."""
    for shift, factor in (31, 0x94D049BB133111EB), (27, 0xBF58476D1CE4E5B9), (30, 1):
        value = (value ^ value >> shift ^ value >> 2 * shift) * pow(factor, -1, WORD) % WORD
    return (value - 0x9E3779B97F4A7C15) % WORD


def copy(db, table, lines):
    with db.cursor().copy(f"COPY {table} FROM STDIN") as rows:
        rows.write("".join(f"{line}\n" for line in lines))


def is_idle(node):
    def ticks():
        return sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().rpartition(") ")[2].split()[11:13]))

    before = ticks()
    time.sleep(1)
    return ticks() - before < 10


COLLIDING = {
    "one slot": ("a BIGINT PRIMARY KEY", lambda n: signed(with_bucket_hash(n << 32))),
    "one double": ("a DECIMAL(38, 30) PRIMARY KEY", lambda n: f"1.5{n:029}"),
}


@pytest.mark.parametrize("case", COLLIDING)
def test_keys_that_collide_in_the_bucket_hash_are_checked_like_others(start_cluster, case):
    columns, key = COLLIDING[case]
    with start_cluster(workers=1, flags=settings("threads=1")).connect() as db:
        db.execute(f"CREATE TABLE chosen ({columns}) WITH (buckets = 1); SET statement_timeout = '30s'")
        copy(db, "chosen", map(key, range(1, 500_001)))
        assert ask(db, "INSERT INTO chosen VALUES (%s)", [str(key(7))]) == "23505"


def test_the_check_of_a_large_load_gives_way_to_others_and_stops_with_its_cancel(cluster, db):
    db.execute("CREATE TABLE small (id BIGINT PRIMARY KEY); CREATE TABLE idle (id BIGINT PRIMARY KEY)")
    loaders, holder = [cluster.connect() for _ in range(2)], cluster.connect()
    # So that the coordinator's fence, which follows its oldest open commit, tells the worker nothing.
    holder.execute("BEGIN; INSERT INTO idle VALUES (1); SELECT * FROM idle")
    # With so little memory for loads, each has hundreds of segments to look up in each other, which takes minutes.
    keys = "SELECT i * 2654435761 % 4294967296 FROM generate_series(1, 40000000) i"
    with ThreadPoolExecutor() as pool:
        loads = []
        for index, loader in enumerate(loaders):
            db.execute(f"CREATE TABLE large{index} (id BIGINT PRIMARY KEY) WITH (buckets = 1)")
            # Workers would make a few large segments, whatever the coordinator's memory.
            loader.execute("SET berth.writes = coordinator")
            loads.append(pool.submit(ask, loader, f"INSERT INTO large{index} {keys}"))
            for is_running in True, False:
                running = cluster.coordinators[0].metric
                wait_until(lambda: bool(running("berth_queries_running")) == is_running, "the load's query", 120)
        time.sleep(2)
        db.execute(f"SET statement_timeout = '{FREED_WITHIN_S}s'")
        outcome = ask(db, "INSERT INTO small VALUES (1)")
        for loader in loaders:
            loader.cancel_safe()
        assert (outcome, [load.result() for load in loads]) == (None, ["57014"] * 2)
    wait_until(lambda: is_idle(cluster.workers[0]), "the checks to stop", FREED_WITHIN_S)
    for connection in [*loaders, holder]:
        connection.close()


def test_groups_that_collide_in_an_unseeded_hash_are_counted_like_others(db):
    def twin(a):
        product = a * 0x9E3779B97F4A7C15
        return signed(product % WORD ^ product >> 64)

    db.execute("CREATE TABLE twins (a BIGINT, b BIGINT) WITH (buckets = 1)")
    copy(db, "twins", (f"{a}\t{twin(a)}" for a in range(1, 300_001)))
    db.execute(f"SET statement_timeout = '{FREED_WITHIN_S}s'")
    assert ask(db, "SELECT max(n) FROM (SELECT count(*) n FROM twins GROUP BY a, b) q") == [(1,)]

    zeroing = signed(0xC0AC29B7C97C50DD) << 64
    decimals = f"SELECT '{zeroing}'::numeric(38, 0) + n AS d FROM generate_series(1, 300000) n GROUP BY 1"
    assert ask(db, f"SELECT count(*), min(d) FROM ({decimals}) q") == [(300_000, zeroing + 1)]


@pytest.mark.timeout(60)
@pytest.mark.parametrize("filler", ["x" * 10, "ééé\nxx"], ids=["one line", "many lines"])
def test_a_long_list_behind_a_long_comment_is_read_once(start_cluster, filler):
    with start_cluster(workers=1).connect() as db:
        assert ask(db, f"EXECUTE /*{filler * 1_500_000}*/ absent({','.join(['1'] * 40_000)})") == "26000"
