"""What workers do with their summaries: correct them, keep them through restarts, and erase them."""

import contextlib
import random
import shutil
from collections import Counter

import pytest

from cluster import wait_until

PADDING = "repeat(md5(n::text), 6)"
TABLES = f"""
    CREATE TABLE accounts (account INT PRIMARY KEY, tier TEXT, note TEXT)
        WITH (buckets = 2, bucket_by = 'account', colocate_with = '{{schema}}');
    CREATE TABLE reps (rep INT PRIMARY KEY, team TEXT) WITH (replicated = true);
    CREATE TABLE orders (account INT, id BIGINT, day DATE, rep INT, channel TEXT, total NUMERIC(12, 2), weight FLOAT8,
        note TEXT, PRIMARY KEY (account, id, day))
        WITH (bucket_by = 'account', colocate_with = '{{schema}}', partition_by = 'day', partition_interval = 'year');
    CREATE TABLE lines (account INT, id BIGINT, line INT, day DATE, units INT, note TEXT,
        PRIMARY KEY (account, id, line, day))
        WITH (bucket_by = 'account', colocate_with = '{{schema}}', partition_by = 'day', partition_interval = 'year');
    INSERT INTO accounts SELECT n, 'tier ' || n % 3, '' FROM generate_series(0, 97) g(n);
    INSERT INTO reps SELECT n, 'team ' || n % 4 FROM generate_series(0, 87) g(n);
    INSERT INTO orders SELECT n % 100, n, DATE '2019-01-01' + (n / 50)::int, nullif(n % 91, 90), 'channel ' || n % 3,
        nullif(n % 997, 5) * 1.25, n % 64 / 4.0, {PADDING} FROM generate_series(0, 99999) g(n);
    INSERT INTO lines SELECT n / 2 % 100, n / 2, n % 2, DATE '2019-01-05' + (n / 100)::int, n % 13, {PADDING}
        FROM generate_series(0, 199999) g(n)"""
ORDERS = 100_000
TREND = "SELECT extract(year FROM day), channel, count(*), sum(total), avg(weight) FROM orders GROUP BY 1, 2"
BY_TEAM = """SELECT tier, team, count(total), sum(total) FROM orders o LEFT JOIN accounts USING (account)
    LEFT JOIN reps USING (rep) WHERE day >= '2019-03-01' GROUP BY 1, 2"""
BY_CHANNEL = """SELECT channel, sum(units), count(*) FROM lines l LEFT JOIN orders o USING (account, id)
    WHERE l.day >= '2019-03-01' GROUP BY 1"""
QUERIES = [
    TREND,
    BY_TEAM,
    BY_CHANNEL,
    "SELECT min(id), max(total), sum(weight), count(*) FROM orders WHERE day BETWEEN '2019-06-01' AND '2023-06-01'",
    "SELECT DISTINCT channel FROM orders",
    "SELECT channel, sum(total) FILTER (WHERE id % 9000 = 0), count(DISTINCT rep) FROM orders GROUP BY 1",
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY units), avg(units) FROM lines WHERE day >= '2020-02-02'",
    "SELECT extract(year FROM day), sum(total) FROM orders JOIN accounts USING (account) WHERE tier <> 'tier 1' GROUP BY 1",
    "SELECT count(*) FROM orders o WHERE NOT EXISTS (SELECT 1 FROM reps r WHERE r.rep = o.rep AND team = 'team 0')",
    """SELECT tier, team, sum(units * total) FROM lines l JOIN orders o USING (account, id)
       JOIN accounts USING (account) LEFT JOIN reps USING (rep) WHERE channel <> 'channel 0' GROUP BY 1, 2""",
    """SELECT channel, sum(units), count(*) FROM orders o LEFT JOIN lines l USING (account, id)
       WHERE o.day < '2023-02-01' GROUP BY 1""",
    """SELECT channel, sum(most), count(most) FROM orders LEFT JOIN
       (SELECT account, id, max(units) AS most FROM lines GROUP BY 1, 2) l USING (account, id) GROUP BY 1""",
]


class Mart:
    """Some tables in a schema of their own, with a session that uses summaries and one that does not."""

    def __init__(self, cluster, schema):
        self.cluster, self.schema, self.always = cluster, schema, "off"
        cluster.sql(f"CREATE SCHEMA {schema}")
        self.connect()
        for statement in TABLES.format(schema=schema).split(";"):
            self.db.execute(statement)
        self.vacuum("accounts, reps, orders, lines")

    def connect(self):
        # With a limit of its own, a session takes no other query's rows.
        options = f"-c search_path={self.schema} -c berth.query_memory=1GB -c berth.skew_splitting=off"
        self.db = self.cluster.connect(options=options)

    def close(self):
        self.db.close()

    def vacuum(self, tables):
        self.db.execute(f"VACUUM {tables}")
        # One that has just started has heard of the last seal.
        self.cluster.workers[0].restart()
        wait_until(lambda: not self.metric("berth_replicas_sealing"), "the seals")

    def metric(self, name):
        return sum(worker.metric(name) for worker in self.cluster.workers)

    def check(self, sql):
        """Returns what the workers counted while they answered."""
        names = ["hits", "misses", "corrected_rows"]
        counts = lambda: Counter({name: self.metric(f"berth_partial_{name}_total") for name in names})
        before, rows = counts(), Counter(self.db.execute(sql).fetchall())
        used = counts() - before
        self.db.execute("SET berth.query_cache = off")
        assert rows == Counter(self.db.execute(sql).fetchall()), sql
        self.db.execute("SET berth.query_cache = on")
        return used

    def warm(self, sql):
        wait_until(lambda: (used := self.check(sql))["hits"] and not used["misses"], "nothing but hits")

    def assert_corrected(self, sql, rows_max):
        used = self.check(sql)
        assert used["hits"] and not used["misses"] and used["corrected_rows"] <= rows_max, used

    def files(self, folder="summaries"):
        return [path for worker in self.cluster.workers for path in (worker.data_dir / folder).glob("*")]

    def has_on_disk(self, text, folder="summaries"):
        for path in self.files(folder):
            with contextlib.suppress(FileNotFoundError):
                if text.encode() in path.read_bytes():
                    return True
        return False

    def await_disk(self, marker):
        """Partials are written in turn, so the earlier ones are there once this one is."""
        self.warm(f"SELECT max(channel || '{marker}') FROM orders")
        wait_until(lambda: self.has_on_disk(marker), "the partials to be written")


@pytest.fixture
def mart(start_cluster):
    """On one worker, so that every run meets the partials of the one before."""
    with contextlib.closing(Mart(start_cluster(workers=1), "mart")) as mart:
        yield mart


def test_changed_rows_correct_a_summary_and_spoil_none(mart):
    for sql in (TREND, BY_TEAM, BY_CHANNEL):
        mart.warm(sql)
    mart.db.execute("UPDATE orders SET total = total + 1 WHERE id % 5000 = 4999")
    mart.assert_corrected(TREND, 20)
    mart.assert_corrected(BY_CHANNEL, 0)
    mart.db.execute("UPDATE orders SET channel = 'another' WHERE id % 10000 = 4999; DELETE FROM lines WHERE id = 70000")
    mart.assert_corrected(BY_CHANNEL, 22)
    mart.db.execute("UPDATE accounts SET tier = 'another' WHERE account = 7; INSERT INTO reps VALUES (88, 'new')")
    mart.assert_corrected(BY_TEAM, ORDERS / 40)


@pytest.mark.parametrize("as_bitmaps", [False, True])
def test_a_summary_is_corrected_for_a_large_broadcast_and_each_filter_of_that_has_its_own(mart, as_bitmaps):
    mart.db.execute("CREATE TABLE flags (id BIGINT PRIMARY KEY, flag INT) WITH (buckets = 3, bucket_by = 'id')")
    ids = "0, 299999" if as_bitmaps else "0, 119999, 3"
    mart.db.execute(f"INSERT INTO flags SELECT n, n % 7 FROM generate_series({ids}) g(n)")
    mart.db.execute("INSERT INTO lines SELECT account, id, line + 2, day, units, note FROM lines")
    mart.vacuum("lines")
    mart.db.execute(f"SET berth.join = '{'auto' if as_bitmaps else 'broadcast'}'")
    one, another = (
        f"SELECT line, sum(units) FROM lines JOIN flags USING (id) WHERE day >= '2019-03-01' AND flag <> {flag} GROUP BY 1"
        for flag in (1, 2)
    )
    assert ("key_bitmap" in str(mart.db.execute(f"EXPLAIN {one}").fetchall())) == as_bitmaps
    for sql in one, another:
        mart.warm(sql)
    mart.db.execute("UPDATE flags SET flag = id % 2 + 1 WHERE id % 9999 = 0; DELETE FROM flags WHERE id = 60000")
    for sql in one, another:
        # The bitmaps have a summary of their own, which that has spoiled.
        assert 0 < (used := mart.check(sql))["corrected_rows"] <= 60 and used["misses"] <= 3 * as_bitmaps, used


def test_a_first_run_joins_a_large_bucket_one_unit_at_a_time_and_so_does_not_spill(mart):
    def spills():
        return "spilled" in str(mart.db.execute(f"EXPLAIN ANALYZE {sql}").fetchall())

    sql = BY_CHANNEL.replace("count(*)", "sum(total), max(weight)")
    mart.db.execute("SET berth.query_memory = '2MB'")
    assert not spills()
    assert mart.check(sql)["hits"]
    mart.db.execute("SET berth.query_cache = off")
    assert spills()


def test_a_huge_file_has_a_partial_for_each_section(start_cluster):
    def used(since):
        sql = f"SELECT kind, count(*), sum(id) FROM events WHERE id >= {since} GROUP BY 1 ORDER BY 1"
        before = Counter({name: worker.metric(f"berth_partial_{name}_total") for name in names})
        assert db.execute(sql).fetchall() == plain.execute(sql).fetchall()
        return Counter({name: worker.metric(f"berth_partial_{name}_total") for name in names}) - before

    cluster, names = start_cluster(workers=1), ["hit_rows", "misses", "corrected_rows"]
    [worker] = cluster.workers
    cluster.sql("""CREATE TABLE events (id INT PRIMARY KEY, kind INT) WITH (buckets = 1);
        INSERT INTO events SELECT n, n % 3 FROM generate_series(1, 2500000) g(n)""")
    cluster.vacuum("events")
    options = "-c berth.query_memory=1GB -c berth.skew_splitting=off"
    with cluster.connect(options=options) as db, cluster.connect(options="-c berth.query_cache=off") as plain:
        wait_until(lambda: (counts := used(10))["hit_rows"] and not counts["misses"], "nothing but hits")
        db.execute("DELETE FROM events WHERE id % 250000 = 77")
        assert (counts := used(10))["corrected_rows"] == 10 and not counts["misses"], counts
        assert 0 < used(700_000)["hit_rows"] < 1_800_000


def test_no_trace_is_left_of_a_deleted_group_or_of_a_huge_float(mart):
    odd = "(1, -1, '2020-02-02', 'rare', 1), (1, -2, '2021-02-02', 'channel 0', 1e30), (1, -3, '2021-03-03', 'channel 0', -1e30)"
    mart.db.execute(f"INSERT INTO orders (account, id, day, channel, weight) VALUES {odd}")
    # So that the files are written again, with those rows in them.
    mart.db.execute("ALTER TABLE orders SET (sort_by = 'day, id')")
    mart.vacuum("orders")
    hits = mart.metric("berth_partial_hits_total")
    wait_until(lambda: mart.db.execute(TREND) and mart.metric("berth_partial_hits_total") > hits, "a hit")
    mart.db.execute("DELETE FROM orders WHERE id < -1")
    mart.warm(TREND)
    mart.db.execute("DELETE FROM orders WHERE id = -1")
    assert mart.check(TREND)["corrected_rows"] == 1


def test_summaries_outlast_a_kill_and_may_be_damaged_or_lost(mart):
    [worker], queries = mart.cluster.workers, (TREND, BY_TEAM, BY_CHANNEL)
    mart.db.execute("DELETE FROM orders WHERE id % 5000 = 1")
    for sql in queries:
        mart.warm(sql)
    mart.await_disk("first marker")
    mart.db.execute("DELETE FROM orders WHERE id % 5000 = 2; UPDATE reps SET team = 'another' WHERE rep = 3")
    worker.restart()
    for sql in queries:
        mart.assert_corrected(sql, ORDERS / 40)
    assert 0 < mart.metric("berth_summaries_disk_bytes") <= mart.metric("berth_disk_bytes") / 5

    worker.kill()
    for path in mart.files():
        contents = path.read_bytes()
        path.write_bytes(contents[: len(contents) // 3].ljust(len(contents), b"\1"))
    worker.start()
    assert sum(mart.check(sql)["misses"] for sql in queries)
    shutil.rmtree(worker.data_dir / "summaries", ignore_errors=True)
    mart.await_disk("second marker")


@pytest.mark.parametrize(
    "erasure",
    [
        ["DELETE FROM orders WHERE account = 7", "VACUUM orders"],
        ["UPDATE accounts SET tier = 'tier 0' WHERE account = 7", "VACUUM accounts"],
        ["ALTER TABLE orders SET (retention = '1 year')", "VACUUM orders"],
        ["DROP TABLE accounts PURGE"],
    ],
)
def test_a_summary_keeps_no_purged_value(mart, erasure):
    mart.db.execute("UPDATE accounts SET tier = 'a secret' WHERE account = 7")
    mart.warm(
        "SELECT min(tier || ' of ' || channel) FROM orders JOIN accounts USING (account) WHERE id + length(tier) > 0"
    )
    wait_until(lambda: mart.has_on_disk("a secret of channel"), "the partials to be written")
    for statement in erasure:
        mart.db.execute(statement)
        if "retention" in statement:
            wait_until(lambda: not mart.db.execute("SELECT FROM orders LIMIT 1").rowcount, "the rows to expire")
    secret = "a secret" if "accounts" in erasure[0] else "a secret of channel"
    wait_until(lambda: not mart.has_on_disk(secret), "the value to be erased")


def test_no_partial_is_corrected_across_a_purge_of_a_table_that_it_read(mart):
    for sql in (TREND, BY_TEAM):
        mart.warm(sql)
    mart.db.execute("DELETE FROM reps WHERE rep = 3")
    mart.assert_corrected(BY_TEAM, ORDERS / 40)
    mart.db.execute("VACUUM reps")
    assert not mart.check(BY_TEAM)["hits"]
    mart.assert_corrected(TREND, 0)


def test_a_few_rows_that_keep_changing_are_just_read(mart):
    sql = "SELECT channel, count(*) FROM orders WHERE day BETWEEN '2022-01-01' AND '2022-07-01' GROUP BY 1"
    mart.warm(sql)
    mart.db.execute("DELETE FROM orders WHERE day = '2022-02-02'")
    assert not mart.check(sql)


def test_the_rollups_of_a_view_keep_no_purged_value(mart):
    mart.db.execute("UPDATE orders SET channel = 'a secret' WHERE id BETWEEN 50000 AND 51000")
    mart.vacuum("orders")
    mart.db.execute("CREATE MATERIALIZED VIEW seen AS SELECT upper(channel), day, count(*) FROM orders GROUP BY 1, 2")
    wait_until(lambda: mart.has_on_disk("A SECRET", "rollups"), "the view to be built")
    mart.db.execute("DELETE FROM orders WHERE channel = 'a secret'")
    mart.db.execute("VACUUM orders")
    wait_until(lambda: not mart.has_on_disk("A SECRET", "rollups"), "the value to be erased")
    assert mart.has_on_disk("CHANNEL 1", "rollups")


def change(rng):
    few = f"id % {rng.choice([700, 9000, 30000])} = {rng.choice([0, rng.randrange(700)])}"
    some = rng.choice([few, few, f"id BETWEEN {(id := rng.randrange(ORDERS))} AND {id + rng.choice([0, 300])}"])
    account, rep, label = rng.randrange(100), rng.randrange(90), rng.randrange(5)
    return rng.choice(
        [
            f"DELETE FROM orders WHERE {some}",
            f"DELETE FROM lines WHERE {some} AND line <= {label % 2}",
            f"UPDATE orders SET total = {rng.choice(['NULL', 'total + 2000', '0'])}, weight = -weight WHERE {some}",
            f"UPDATE orders SET channel = 'channel {label}', rep = {rep} WHERE {some}",
            f"UPDATE orders SET note = '' WHERE {some}",
            f"UPDATE lines SET units = units + {label} WHERE {some}",
            f"INSERT INTO lines SELECT account, id, {2 + label}, day, 20 FROM orders WHERE {some} ON CONFLICT DO NOTHING",
            f"INSERT INTO orders SELECT account, id, day + 400, rep, 'twin', 1 FROM orders WHERE {few} ON CONFLICT DO NOTHING",
            f"INSERT INTO accounts VALUES ({account}, 'tier {label}') ON CONFLICT (account) DO UPDATE SET tier = excluded.tier",
            f"DELETE FROM accounts WHERE account = {account}",
            f"INSERT INTO reps VALUES ({rep}, 'team {label}') ON CONFLICT (rep) DO UPDATE SET team = excluded.team",
            f"DELETE FROM reps WHERE rep = {rep}",
        ]
    )


@pytest.mark.parametrize("seed", range(3))
def test_answers_are_the_same_with_and_without_summaries_whatever_happens(start_cluster, seed):
    cluster = start_cluster(workers=1, flags=["--coordinator-set", "seal-after=2s"] * (seed % 2))
    rng, [worker], used = random.Random(seed), cluster.workers, Counter()
    alterations = ["ALTER TABLE lines ALTER units TYPE BIGINT", "ALTER TABLE orders DROP rep, ADD rep INT DEFAULT 3"]
    with contextlib.closing(Mart(cluster, "mart")) as mart:
        for turn in range(24):
            mart.db.execute(f"SET berth.always_cache = {seed % 3 != 0}")
            is_undone = rng.random() < 0.15
            mart.db.execute("BEGIN")
            for _ in range(rng.randint(1, 4)):
                mart.db.execute(change(rng))
            mart.db.execute("SELECT 1" if is_undone else "COMMIT")
            for sql in rng.sample(QUERIES, 7):
                used += mart.check(sql)
            mart.db.rollback()
            if turn % 8 == 5:
                mart.db.execute("VACUUM " + rng.choice(["accounts", "orders", "lines"]))
            elif turn % 8 == 3:
                worker.restart()
                # Not counted: the quicker the host, the fewer partials had been written.
                for sql in QUERIES:
                    mart.check(sql)
            elif turn in (14, 20):
                mart.db.execute(alterations.pop(0))
    assert used["hits"] > used["misses"] / 2 and used["corrected_rows"], used
