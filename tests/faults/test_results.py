"""A large result is made as it is read, and outlives the workers that hold it."""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from cluster import Cluster, wait_until
from keepers import freeze
from known_bugs import expect, known_bug

ROWS = 240_000
BODY = "repeat(md5((n / 2)::TEXT), 10)"
# Every row comes twice, so that leaving out those that were sent must count them. The flag says that order matters.
QUERIES = {
    "small buckets": ("SELECT n / 2, body FROM notes", False),
    "buckets too large to hold back": ("SELECT n / 2, body FROM bulky", False),
    "a limit": (f"SELECT n / 2, body FROM bulky LIMIT {ROWS}", False),
    "shuffled": ("SELECT a.n / 2, a.body FROM notes a JOIN bulky b ON a.body = b.body AND a.n % 2 = b.n % 2", False),
    "ranges": ("SELECT n / 2, body FROM notes ORDER BY n", True),
    "sorted by one worker": ("SELECT n / 2, body FROM lone ORDER BY 1", True),
}
# The coordinator may have read all of a bucket's first split, and then the loss of its holder shows nothing.
WHOLE_BUCKETS = "SET berth.skew_splitting = off"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("results"), workers=4) as cluster:
        for table, buckets in [("notes", 120), ("bulky", 2), ("lone", 1)]:
            cluster.sql(f"CREATE TABLE {table} (n BIGINT, body TEXT) WITH (bucket_by = 'n', buckets = {buckets})")
            cluster.sql(f"INSERT INTO {table} SELECT n, {BODY} FROM generate_series(0, {ROWS - 1}) t(n)")
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def db(cluster, uncached):
    with cluster.connect() as connection:
        # These results stand for far larger ones, which are not withheld.
        connection.execute("SET berth.wave_bytes = '256kB'; SET berth.withheld_bytes = 0")
        yield connection


def scanned_rows(cluster):
    wait_until(
        lambda: not any(entry["kind"] == "instance" for node in cluster.workers for entry in node.instances()), "rest"
    )
    return sum(node.metric("berth_scanned_rows_total") for node in cluster.workers)


def next_holder(cluster):
    """The worker with the output that the coordinator is reading, or will read next."""
    buffers = [(entry, node) for node in cluster.workers for entry in node.instances() if entry["kind"] == "buffer"]
    return buffers and min(buffers, key=lambda held: (-held[0]["fragment"], held[0]["attempt"]))[1]


def read_through_a_loss(cluster, db, sql, how):
    with db.transaction():
        db.execute(f"DECLARE c CURSOR FOR {sql}")
        first = db.execute("FETCH 20001 FROM c").fetchall()
        # So that the coordinator has read all that it has room for.
        time.sleep(0.7)
        victim = wait_until(lambda: next_holder(cluster), "a worker to hold part of the result")
        victim.kill() if how == signal.SIGKILL else freeze(victim)
        try:
            return first + db.execute("FETCH ALL FROM c").fetchall()
        finally:
            victim.start() if how == signal.SIGKILL else victim.resume()
            wait_until(lambda: cluster.sql("SELECT bool_and(state = 'up') FROM system.workers")[0][0], "all to be up")


@pytest.mark.parametrize(
    ("case", "how"), [(case, signal.SIGKILL) for case in QUERIES] + [("buckets too large to hold back", signal.SIGSTOP)]
)
def test_a_result_that_is_partly_sent_outlives_its_worker(cluster, db, case, how):
    sql, is_sorted = QUERIES[case]
    db.execute(f"SET berth.always_split = {case == 'ranges'}")
    if case in ("buckets too large to hold back", "a limit"):
        db.execute(WHOLE_BUCKETS)
    rows = read_through_a_loss(cluster, db, sql, how)
    numbers = [number for number, _ in rows]
    assert (numbers if is_sorted else sorted(numbers)) == [n // 2 for n in range(ROWS)]
    assert len(set(rows)) == ROWS // 2
    [(retries,)] = cluster.sql(
        "SELECT retries + hedges FROM system.queries WHERE sql = %s ORDER BY started_at DESC LIMIT 1", [sql]
    )
    assert retries > 0 or case in ("shuffled", "ranges", "sorted by one worker"), "the loss did not matter"


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("case", ["buckets too large to hold back", "a limit"])
def test_a_result_of_split_buckets_outlives_a_worker(cluster, db, case, how):
    db.execute("SET berth.skew_splitting = always")
    rows = read_through_a_loss(cluster, db, QUERIES[case][0], how)
    assert sorted(number for number, _ in rows) == [n // 2 for n in range(ROWS)]
    assert len(set(rows)) == ROWS // 2


@pytest.mark.parametrize(
    "sql",
    ["SELECT n, body, random() FROM bulky", "SELECT n, body FROM notes ORDER BY random()"],
    ids=["result", "input"],
)
def test_rows_that_would_come_out_otherwise_are_not_mixed_with_those_that_were_sent(cluster, db, sql):
    db.execute(f"SET berth.always_split = {'ORDER' in sql}")
    if "bulky" in sql:
        db.execute(WHOLE_BUCKETS)
    with pytest.raises(psycopg.OperationalError, match="the rest of the result") as failure:
        read_through_a_loss(cluster, db, sql, signal.SIGKILL)
    assert failure.value.sqlstate == "58000"


def read_through_a_lost_input(cluster, db, sql, rows, kills=1):
    """Adds to `rows` all that arrives, also before an error. The victims hold inputs of the waves that are yet to run."""

    def inputs_on(node):
        return sum(entry["kind"] == "buffer" and entry["fragment"] < last for entry in node.instances())

    db.execute("SET berth.always_split = on; SET berth.inline_bytes = '1MB'")
    with db.transaction():
        db.execute(f"DECLARE c CURSOR FOR {sql}")
        for _ in range(kills):
            rows += db.execute("FETCH 20001 FROM c").fetchall()
            time.sleep(0.7)
            last = max(entry["fragment"] for node in cluster.workers for entry in node.instances())
            max(cluster.workers, key=inputs_on).restart()
            wait_until(lambda: cluster.sql("SELECT bool_and(state = 'up') FROM system.workers")[0][0], "all to be up")
            rows += db.execute("FETCH 50000 FROM c").fetchall()
        while more := db.execute("FETCH 1000 FROM c").fetchall():
            rows += more


NUMBERS = list(range(ROWS))
# Inputs that the planner cannot vouch for, and which yet come out the same. Each has the first column of its answer.
REPLAYED = {
    "SELECT row_number() OVER (ORDER BY n) - 1 AS r, body FROM notes ORDER BY r": NUMBERS,
    "SELECT n, body FROM notes ORDER BY n DESC OFFSET 10 LIMIT 230000": NUMBERS[::-1][10:230_010],
    "SELECT DISTINCT ON (n) n, body FROM (SELECT n + 0 AS n, body FROM notes) t ORDER BY n, body": NUMBERS,
}


@pytest.mark.parametrize("sql", REPLAYED)
def test_an_input_that_may_differ_is_made_again_and_checked(cluster, db, sql):
    read_through_a_lost_input(cluster, db, sql, rows := [], kills=2)
    assert [row[0] for row in rows] == REPLAYED[sql]


def test_groups_are_known_by_their_keys_whatever_their_floats_add_up_to(cluster, db):
    sql = """SELECT n / 4, repeat(min(body), 4), sum(sqrt(n::FLOAT8)), string_agg((n % 4)::TEXT, '')
        FROM notes GROUP BY 1"""
    read_through_a_lost_input(cluster, db, sql, rows := [], kills=1)
    assert sorted(row[0] for row in rows) == list(range(ROWS // 4))
    for key, _, total, digits in rows:
        assert sorted(digits) == list("0123") and abs(total - sum((4 * key + n) ** 0.5 for n in range(4))) < 1e-6


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT n, body FROM notes ORDER BY random() LIMIT 230000",
        "SELECT n, body FROM notes WHERE random() < 0.9 ORDER BY n",
        "SELECT n, body, row_number() OVER (ORDER BY n % 2, random()) FROM notes",
    ],
)
def test_an_input_that_does_differ_adds_no_row(cluster, db, sql):
    with pytest.raises(psycopg.OperationalError, match="the rest of the result"):
        read_through_a_lost_input(cluster, db, sql, rows := [])
    assert len({row[0] for row in rows}) == len(rows)


@pytest.mark.parametrize("order", ["sum(sqrt(n::FLOAT8))", "min(body)"])
def test_any_sorted_groups_are_made_again(cluster, db, order):
    sql = f"SELECT n % 60000, repeat(min(body), 4), {order} FROM notes GROUP BY 1 ORDER BY 3"
    read_through_a_lost_input(cluster, db, sql, rows := [])
    assert sorted(row[0] for row in rows) == list(range(60000))
    assert all(one[2] <= other[2] for one, other in itertools.pairwise(rows))


@pytest.mark.parametrize("direction", ["ASC", "DESC", "DESC, 1"])
def test_groups_sorted_by_a_sum_go_on_within_a_delivery_that_is_partly_sent(cluster, db, direction):
    """The first delivery is larger than what the coordinator reads ahead."""
    db.execute("RESET berth.wave_bytes; SET berth.always_split = on; SET berth.inline_bytes = '1MB'")
    noise = " || ".join(f"md5((n + {n})::TEXT)" for n in range(0, 24 * ROWS, ROWS))
    sql = f"SELECT n % 60000, min({noise}), sum(sqrt(n::FLOAT8)) FROM notes GROUP BY 1 ORDER BY 3 {direction}"
    with db.transaction():
        db.execute(f"DECLARE c CURSOR FOR {sql}")
        rows = db.execute("FETCH 10 FROM c").fetchall()
        for node in cluster.workers:
            node.restart()
        rows += db.execute("FETCH ALL FROM c").fetchall()
    assert sorted(row[0] for row in rows) == list(range(60000))
    assert [row[2] for row in rows] == sorted((row[2] for row in rows), reverse="DESC" in direction)


def test_a_sum_that_comes_out_otherwise_puts_no_row_out_of_order(cluster, db):
    """Each sum is 0, 1 or 2 times its size, by the order of its terms."""
    terms = "(ARRAY[1e17, 1, -1e17, 1]::FLOAT8[])[(n / 60000)::INT + 1] * (1 + n % 60000)"
    sql = f"SELECT n % 60000, repeat(min(body), 4), sum({terms}) FROM notes GROUP BY 1 ORDER BY 3"
    try:
        read_through_a_lost_input(cluster, db, sql, rows := [])
        assert len(rows) == 60000
    except psycopg.errors.SystemError:
        pass
    assert len({row[0] for row in rows}) == len(rows)
    assert all(one[2] <= other[2] for one, other in itertools.pairwise(rows))


def test_a_result_that_goes_on_outlives_any_number_of_restarts(cluster, db):
    db.execute("SET berth.always_split = on")
    with db.transaction():
        db.execute("DECLARE c CURSOR FOR SELECT n, repeat(body, 3) FROM notes ORDER BY n")
        numbers = []
        for victim in cluster.workers * 5:
            numbers += [n for n, _ in db.execute("FETCH 11000 FROM c")]
            victim.restart()
            wait_until(lambda: cluster.sql("SELECT bool_and(state = 'up') FROM system.workers")[0][0], "all to be up")
        numbers += [n for n, _ in db.execute("FETCH ALL FROM c")]
    assert numbers == NUMBERS


def test_a_sort_by_long_keys_leaves_its_sample_on_no_worker(cluster, db):
    """So the result outlives each of them."""
    db.execute("SET berth.always_split = on")
    with db.transaction():
        db.execute("DECLARE c CURSOR FOR SELECT n, body FROM notes ORDER BY body")
        rows = []
        for victim in cluster.workers:
            rows += db.execute("FETCH 20001 FROM c").fetchall()
            victim.restart()
            wait_until(lambda: cluster.sql("SELECT bool_and(state = 'up') FROM system.workers")[0][0], "all to be up")
        rows += db.execute("FETCH ALL FROM c").fetchall()
    assert sorted(n for n, _ in rows) == NUMBERS
    assert all(one[1] <= other[1] for one, other in itertools.pairwise(rows))


@known_bug("one kill fails a result that is too large to withhold, if it depends on ties or on a sum of floats")
def test_a_subquerys_sums_of_floats_are_made_again(cluster, db):
    sql = """SELECT k, repeat(body, 4), total FROM notes
        JOIN (SELECT n % 60000 AS k, sum(sqrt(n::FLOAT8)) AS total FROM notes GROUP BY 1) sums ON n = k ORDER BY k"""
    # The sums may come out the same by chance, so one kill does not always show it.
    for _ in range(20):
        try:
            read_through_a_lost_input(cluster, db, sql, rows := [])
        except psycopg.errors.SystemError as error:
            expect(False, error)
        assert [row[0] for row in rows] == list(range(60000))


@pytest.mark.parametrize("order", ["", "ORDER BY 1", "ORDER BY 4"])
def test_sums_of_floats_by_grouping_sets_are_made_again(cluster, db, order):
    """A key has a group whose second key is NULL, and a subtotal. Only their sums tell the two apart."""
    sql = f"""SELECT n % 30000, nullif(n / 120000, 0), repeat('x', 1200), sum(sqrt(n::FLOAT8))
        FROM notes GROUP BY ROLLUP (n % 30000, nullif(n / 120000, 0)) {order}"""
    expected = db.execute(sql).fetchall()
    read_through_a_lost_input(cluster, db, sql, rows := [])
    assert len(rows) == 90001 and {len(row) for row in rows} == {4}
    for row, wanted in zip(*(sorted(all, key=lambda row: (row[0] or 0, row[3])) for all in (rows, expected))):
        assert row[:3] == wanted[:3] and row[3] == pytest.approx(wanted[3], rel=1e-9)
    if order == "ORDER BY 4":
        assert all(one[3] <= other[3] for one, other in itertools.pairwise(rows))


def test_a_subtotal_is_not_taken_for_a_group_that_was_sent(cluster, db):
    """The first delivery is partly sent, and comes in another order the second time."""
    db.execute("RESET berth.wave_bytes")
    sql = """SELECT n % 30000, nullif(n / 120000, 0), repeat('x', 1200), sum(n / 120000 + 1 + 1e-9 * sqrt(n::FLOAT8))
        FROM notes GROUP BY ROLLUP (n % 30000, nullif(n / 120000, 0))"""
    with db.transaction():
        db.execute(f"DECLARE c CURSOR FOR {sql}")
        rows = db.execute("FETCH 10 FROM c").fetchall()
        for node in cluster.workers:
            node.restart()
        rows += db.execute("FETCH ALL FROM c").fetchall()
    assert len(rows) == len({(row[0], row[1], round(row[3])) for row in rows}) == 90001


def test_sums_of_floats_over_a_table_function_are_made_again(cluster, db):
    sql = """SELECT n % 60000, repeat(min(body), 4), sum(sqrt(n::FLOAT8 + copy))
        FROM notes, generate_series(1, 2) copy GROUP BY 1 ORDER BY 3"""
    read_through_a_lost_input(cluster, db, sql, rows := [])
    assert sorted(row[0] for row in rows) == list(range(60000))
    assert all(one[2] <= other[2] for one, other in itertools.pairwise(rows))


@pytest.mark.parametrize("order", ["n", "n * 2"], ids=["shown", "hidden"])
def test_a_row_that_only_the_second_making_has_is_not_sent_out_of_order(cluster, db, order):
    """Row 0 is there by lot. This goes on until the first making lacks it and the second has it."""
    db.execute(WHOLE_BUCKETS)
    with pytest.raises(psycopg.OperationalError, match="the rest of the result"):
        for _ in range(150):
            with db.transaction():
                db.execute(f"DECLARE c CURSOR FOR SELECT n, body FROM lone WHERE n + random() > 0.4 ORDER BY {order}")
                if db.execute("FETCH 1 FROM c").fetchone()[0] == 0:
                    continue
                wait_until(lambda: next_holder(cluster), "a worker to hold part of the result").restart()
                wait_until(lambda: cluster.sql("SELECT bool_and(state = 'up') FROM system.workers")[0][0], "all up")
                is_in_order = [n for n, _ in db.execute("FETCH ALL FROM c")] == NUMBERS[2:]
                assert is_in_order


def test_ties_may_come_in_another_order_the_second_time(cluster, db):
    sql = "SELECT n / 100000, n, body FROM notes WHERE n + random() >= 0 ORDER BY 1"
    read_through_a_lost_input(cluster, db, sql, rows := [])
    assert [row[0] for row in rows] == [n // 100_000 for n in NUMBERS]
    assert sorted(row[1] for row in rows) == NUMBERS


def test_a_limit_does_not_end_a_result_that_came_out_otherwise(cluster, db):
    db.execute(WHOLE_BUCKETS)
    with pytest.raises(psycopg.OperationalError, match="the rest of the result"):
        read_through_a_loss(cluster, db, "SELECT n, body, random() FROM bulky LIMIT 110000", signal.SIGKILL)


@pytest.fixture(params=["auto", "coordinator", "workers"])
def site(request):
    return request.param


def write_through_a_loss(cluster, db, sql, site):
    """Restarts a worker once the statement's first rows are on their way to a writer. Gives its count of rows."""
    has_rows = "SELECT 1 FROM system.queries WHERE state = 'running' AND rows > 0 AND sql LIKE '%lots%'"
    db.execute(f"SET berth.always_split = on; SET berth.inline_bytes = '1MB'; SET berth.writes = {site}")
    with ThreadPoolExecutor(1) as pool:
        statement = pool.submit(db.execute, sql)
        has_begun = lambda: cluster.sql(has_rows) or (site != "coordinator" and next_holder(cluster))
        wait_until(lambda: statement.done() or has_begun(), "the first rows", timeout=120)
        freeze(victim := next_holder(cluster) or cluster.workers[0])
        has_ended = statement.done()
        victim.restart()
        assert not has_ended, "the loss came too late to matter"
        wait_until(lambda: cluster.sql("SELECT bool_and(state = 'up') FROM system.workers")[0][0], "all to be up")
        return statement.result().rowcount


@pytest.fixture
def lots(db):
    """Has no key, so a change that joins it tells its rows apart by random numbers."""
    db.execute("CREATE TABLE lots WITH (bucket_by = 'n', buckets = 12) AS SELECT n, 0 AS v, body FROM notes")
    yield
    db.execute("DROP TABLE lots")


MERGE = "MERGE INTO lots USING notes ON notes.n = lots.n WHEN MATCHED THEN UPDATE SET v = v + 1"


def test_a_change_whose_rows_come_out_otherwise_is_run_again(cluster, db, lots, site):
    with db.transaction():
        db.execute("INSERT INTO lots VALUES (-1, 1, 'earlier')")
        assert write_through_a_loss(cluster, db, MERGE, site) == ROWS
    assert db.execute("SELECT v, count(*), count(DISTINCT n) FROM lots GROUP BY v").fetchall() == [
        (1, ROWS + 1, ROWS + 1)
    ]


def test_a_change_in_a_large_transaction_is_run_again(cluster, db, lots, site):
    with db.transaction():
        db.execute("INSERT INTO lots SELECT -n - 1, 1, body FROM notes WHERE n < 10000")
        assert write_through_a_loss(cluster, db, MERGE, site) == ROWS
    assert db.execute("SELECT v, count(*), count(DISTINCT n) FROM lots GROUP BY v").fetchall() == [
        (1, ROWS + 10000, ROWS + 10000)
    ]


def test_the_workers_wait_for_a_client_that_does_not_read(cluster, db):
    before = scanned_rows(cluster)
    with db.transaction():
        db.execute("DECLARE c CURSOR FOR SELECT * FROM notes; FETCH 1 FROM c")
        time.sleep(1)
        assert 0 < scanned_rows(cluster) - before < ROWS / 2
        assert db.execute("MOVE ALL IN c").statusmessage == f"MOVE {ROWS - 1}"
    assert scanned_rows(cluster) - before < 1.1 * ROWS


@pytest.mark.parametrize("condition", ["true", "body LIKE '00%'"])
def test_a_limit_stops_the_work(cluster, db, condition):
    before = scanned_rows(cluster)
    assert len(set(db.execute(f"SELECT n FROM notes WHERE {condition} LIMIT 20 OFFSET 5").fetchall())) == 20
    read = cluster.sql(
        "SELECT sum(partitions) FROM system.instances WHERE query_id = (SELECT id FROM system.queries WHERE sql LIKE 'SELECT n FROM notes%' ORDER BY started_at DESC LIMIT 1)"
    )
    assert read[0][0] < 40 and scanned_rows(cluster) - before < ROWS / 3
