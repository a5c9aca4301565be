"""UPDATE, DELETE, MERGE and ALTER beside other sessions. What each means alone is in tests/slt."""

import concurrent.futures
import contextlib
import itertools
import random
import threading
import time

import pyarrow
import pytest
from adbc_driver_flightsql import dbapi as flight
from psycopg import errors

from cluster import Cluster, ask, wait_until

NAMES = (f"t{number}" for number in itertools.count())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--coordinator-set", "load-memory=12MiB"]
    with Cluster(tmp_path_factory.mktemp("cluster"), coordinators=2, flags=flags) as cluster:
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def other(cluster):
    """A session on the second coordinator."""
    with cluster.connect(1) as other:
        yield other


@pytest.fixture(params=["PRIMARY KEY", ""], ids=["keyed", "keyless"])
def t(request, db):
    """A new table, whose rows are (1, 10) and (2, 20)."""
    return create(db, request.param)


@pytest.fixture
def keyed(db):
    return create(db, "PRIMARY KEY")


def create(db, key):
    name = next(NAMES)
    db.execute(f"CREATE TABLE {name} (k INTEGER {key}, n INTEGER) WITH (buckets = 4)")
    db.execute(f"INSERT INTO {name} VALUES (1, 10), (2, 20)")
    return name


def rows(db, table):
    return db.execute(f"SELECT * FROM {table} ORDER BY 1, 2").fetchall()


def in_parallel(cluster, clients, work):
    """Runs `work(connection, number)` for each client, on both coordinators, and returns what each returned."""

    def run(number):
        with cluster.connect(number % 2) as connection:
            return work(connection, number)

    with concurrent.futures.ThreadPoolExecutor(clients) as pool:
        return list(pool.map(run, range(clients)))


def test_clients_that_count_on_one_row_all_succeed_and_each_sees_its_own_number(cluster, db, t):
    def count(connection, number):
        # With a parameter it is sent by the extended protocol.
        arguments = ("%s", [1]) if number % 4 < 2 else ("1", None)
        sql = f"UPDATE {t} SET n = n + 1 WHERE k = {arguments[0]} RETURNING n"
        return [connection.execute(sql, arguments[1]).fetchone()[0] for _ in range(10)]

    seen = in_parallel(cluster, 12, count)
    assert sorted(itertools.chain(*seen)) == list(range(11, 131))
    assert rows(db, t) == [(1, 130), (2, 20)]


def test_racing_upserts_of_new_keys_lose_nothing(cluster, db, keyed):
    def upsert(connection, _):
        skipped = 0
        for key in range(100, 105):
            connection.execute(f"INSERT INTO {keyed} AS t VALUES ({key}, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1")
            skipped += 1 - connection.execute(f"INSERT INTO {keyed} VALUES (-{key}, 0) ON CONFLICT DO NOTHING").rowcount
        return skipped

    assert sum(in_parallel(cluster, 8, upsert)) == 5 * 7
    assert db.execute(f"SELECT count(*), sum(n) FROM {keyed} WHERE abs(k) >= 100").fetchone() == (10, 5 * 8)


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_transfers_keep_the_total_for_every_reader(cluster, db, t, level):
    db.execute(f"INSERT INTO {t} SELECT k, 10 FROM generate_series(3, 9) g (k)")

    def transfer(connection, number):
        rng, done = random.Random(number), 0
        for _ in range(12):
            source, target = rng.sample(range(1, 10), 2)
            with contextlib.suppress(errors.SerializationFailure), connection.transaction():
                connection.execute(f"SET TRANSACTION ISOLATION LEVEL {level}")
                connection.execute(f"UPDATE {t} SET n = n - 3 WHERE k = %s", [source])
                assert connection.execute(f"SELECT sum(n), count(*) FROM {t}").fetchone() == (97, 9)
                connection.execute(f"UPDATE {t} SET n = n + 3 WHERE k = %s", [target])
                done += 1
            assert connection.execute(f"SELECT sum(n), count(*) FROM {t}").fetchone() == (100, 9)
        return done

    assert sum(in_parallel(cluster, 4, transfer)) > 0


def test_a_block_that_lost_a_race_commits_nothing(db, other, t):
    db.execute(f"BEGIN; UPDATE {t} SET n = n + 1; INSERT INTO {t} VALUES (3, 30)")
    assert rows(other, t) == [(1, 10), (2, 20)]
    other.execute(f"UPDATE {t} SET n = n + 5 WHERE k = 2")
    with pytest.raises(errors.SerializationFailure):
        db.execute("COMMIT")
    assert rows(db, t) == [(1, 10), (2, 25)]


@pytest.mark.parametrize("meanwhile", ["UPDATE {} SET n = n + 1 WHERE k = 1", "DELETE FROM {} WHERE k = 1"])
def test_a_block_does_not_take_an_equal_row_for_the_one_that_it_read(db, other, meanwhile):
    t = create(db, "")
    db.execute(f"BEGIN; UPDATE {t} SET n = n + 1 WHERE k = 1")
    other.execute(meanwhile.format(t))
    other.execute(f"INSERT INTO {t} VALUES (1, 10)")
    expected = rows(other, t)
    with pytest.raises(errors.SerializationFailure):
        db.execute("COMMIT")
    assert rows(db, t) == expected


def test_equal_rows_that_come_and_go_beside_a_block_are_no_conflict(db, other):
    t = create(db, "")
    db.execute(f"BEGIN; INSERT INTO {t} VALUES (3, 30); UPDATE {t} SET n = n + 1 WHERE k <> 2")
    other.execute(f"INSERT INTO {t} VALUES (1, 10), (3, 30)")
    other.execute(f"DELETE FROM {t} WHERE k > 1")
    db.execute("COMMIT")
    assert rows(db, t) == [(1, 10), (1, 11), (3, 31)]


@pytest.mark.parametrize(
    "change", ["ADD extra INT", "ADD extra TEXT DEFAULT 'x'", "ADD extra INT, ALTER n TYPE BIGINT"]
)
@pytest.mark.parametrize("count", [1, 200], ids=["whole rows", "digests"])
@pytest.mark.parametrize("shared", [0, 1])
def test_a_block_that_adds_a_column_without_a_key_conflicts_only_over_the_same_row(db, other, change, count, shared):
    t, filled = next(NAMES), "SELECT k, 0, repeat(md5(k::text), 8) FROM generate_series({}, {}) k"
    db.execute(f"CREATE TABLE {t} (k INT, n INT, note TEXT) WITH (buckets = 1)")
    db.execute(f"INSERT INTO {t} {filled.format(1, 2 * count)}")
    db.execute(f"BEGIN; ALTER TABLE {t} {change}; UPDATE {t} SET n = n + 1 WHERE k <= {count}")
    other.execute(f"UPDATE {t} SET n = n + 10 WHERE k > {count - shared}")
    # An equal row is no stand-in for the one that was read.
    other.execute(f"INSERT INTO {t} {filled.format(count, count)}")
    assert ask(db, "COMMIT") == ("40001" if shared else None)
    total = 10 * (count + 1) if shared else 11 * count
    assert ask(db, f"SELECT count(*), sum(n) FROM {t}") == [(2 * count + 1, total)]


def test_a_version_cannot_be_made_nullable(db):
    """A copy of the table, as from a dump, could not hold such rows."""
    db.execute(f"CREATE TABLE {(t := next(NAMES))} (k INT PRIMARY KEY, v INT) WITH (version_by = 'v')")
    assert ask(db, f"ALTER TABLE {t} ALTER v DROP NOT NULL") == "42P16"
    assert ask(db, f"INSERT INTO {t} VALUES (1, NULL)") == "23502"


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (k, day)"], ids=["keyless", "keyed"])
def test_a_block_brings_back_no_row_that_has_expired_since_it_read_it(cluster, db, other, key):
    t = next(NAMES)
    db.execute(f"CREATE TABLE {t} (k INTEGER, day DATE {key}) WITH (partition_by = 'day', buckets = 1)")
    db.execute(f"INSERT INTO {t} VALUES (1, '2000-01-01'), (2, '2999-01-01')")
    with cluster.connect() as unconcerned:
        db.execute(f"BEGIN; UPDATE {t} SET day = '2999-01-01' WHERE k = 1")
        unconcerned.execute(f"BEGIN; UPDATE {t} SET k = 3 WHERE k = 2")
        other.execute(f"ALTER TABLE {t} SET (retention = '1 year')")
        wait_until(lambda: len(rows(other, t)) == 1, "the expiry")
        with pytest.raises(errors.SerializationFailure):
            db.execute("COMMIT")
        unconcerned.execute("COMMIT")
    assert [k for k, _ in rows(db, t)] == [3]


def test_a_large_block_can_still_be_checked_after_many_later_commits(db, other):
    loaded, *tables = (create(db, key) for key in ["", "", "PRIMARY KEY"])
    db.execute(f"BEGIN; INSERT INTO {loaded} SELECT k, 0 FROM generate_series(1, 400000) g (k)")
    for t in tables:
        db.execute(f"UPDATE {t} SET n = n + 1")
    db.execute(f"SELECT count(*) FROM {t}")
    # Longer than the watermark takes to pass a version that nothing pins.
    for first in range(20, 340, 20):
        for t in tables:
            other.execute(f"INSERT INTO {t} SELECT k, 0 FROM generate_series({first}, {first + 19}) g (k)")
        time.sleep(1)
    db.execute("COMMIT")
    assert [rows(db, t)[:2] for t in tables] == [[(1, 11), (2, 21)]] * 2


def test_blocks_that_change_other_rows_of_one_bucket_both_commit_and_see_each_other(db, other, t):
    db.execute(f"INSERT INTO {t} SELECT k, 0 FROM generate_series(3, 40) g (k)")
    db.execute(f"BEGIN; UPDATE {t} SET n = 1 WHERE k % 2 = 1")
    other.execute(f"UPDATE {t} SET n = 100 WHERE k % 2 = 0")
    assert db.execute(f"SELECT sum(n) FROM {t}").fetchone() == (2020,)
    db.execute("COMMIT")
    assert other.execute(f"SELECT sum(n) FROM {t}").fetchone() == (2020,)


def test_repeatable_read_keeps_its_version_whatever_others_do(db, other, t):
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    other.execute(f"UPDATE {t} SET n = 11 WHERE k = 1")
    assert rows(db, t) == [(1, 11), (2, 20)]
    for change in ["DELETE FROM {} WHERE k = 1", "ALTER TABLE {} ADD m INTEGER", "TRUNCATE {}", "DROP TABLE {}"]:
        other.execute(change.format(t))
        assert rows(db, t) == [(1, 11), (2, 20)]
    db.execute("COMMIT")


@pytest.mark.parametrize(
    "write",
    [
        "UPDATE {} SET n = 11 WHERE k = 1",
        "DELETE FROM {} WHERE k = 1",
        "INSERT INTO {} VALUES (1, 11) ON CONFLICT (k) DO UPDATE SET n = excluded.n",
    ],
)
def test_repeatable_read_loses_no_update_that_the_client_computed(db, other, keyed, write):
    db.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM {keyed}")
    other.execute(f"UPDATE {keyed} SET n = 15 WHERE k = 1")
    with pytest.raises(errors.SerializationFailure):
        db.execute(write.format(keyed) + "; COMMIT")
    db.execute("ROLLBACK")
    assert rows(db, keyed) == [(1, 15), (2, 20)]


def test_rows_that_were_added_under_the_old_definition_are_still_right(db, other, t):
    db.execute(f"BEGIN; INSERT INTO {t} VALUES (3, 30)")
    other.execute(f"ALTER TABLE {t} ALTER n TYPE BIGINT, ADD m TEXT NOT NULL DEFAULT 'old'")
    other.execute(f"ALTER TABLE {t} RENAME TO {t}_new")
    db.execute(f"INSERT INTO {t}_new VALUES (4, 4000000000, 'new'); COMMIT")
    assert rows(other, f"{t}_new") == [(1, 10, "old"), (2, 20, "old"), (3, 30, "old"), (4, 4000000000, "new")]


@pytest.mark.parametrize(
    "write",
    [
        "UPDATE {} SET n = 11 WHERE k = 1",
        "INSERT INTO {} VALUES (1, 11) ON CONFLICT (k) DO UPDATE SET n = excluded.n",
        "ALTER TABLE {} ADD x TEXT",
        "TRUNCATE {}",
    ],
)
def test_a_change_that_would_undo_a_new_column_is_refused(db, other, keyed, write):
    db.execute("BEGIN; " + write.format(keyed))
    other.execute(f"ALTER TABLE {keyed} ADD m INTEGER; UPDATE {keyed} SET m = k")
    with pytest.raises(errors.SerializationFailure):
        db.execute("COMMIT")
    assert rows(db, keyed) == [(1, 10, 1), (2, 20, 2)]


def test_a_cursor_and_a_cached_plan_each_have_the_right_definition(db, other, t):
    assert rows(db, t) == [(1, 10), (2, 20)]
    db.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT * FROM {t} ORDER BY k")
    other.execute(f"ALTER TABLE {t} DROP n, ADD n INTEGER DEFAULT 7")
    assert rows(db, t) == [(1, 7), (2, 7)]
    assert db.execute("FETCH ALL FROM c").fetchall() == [(1, 10), (2, 20)]
    db.execute("COMMIT")


def test_inserts_go_on_while_a_table_is_truncated_and_altered(cluster, db, t):
    done = threading.Event()

    def work(connection, number):
        if number == 0:
            for round in range(6):
                connection.execute(f"TRUNCATE {t}")
                connection.execute(f"ALTER TABLE {t} ADD c{round} INTEGER DEFAULT {round}")
            done.set()
        for key in itertools.count(number * 1_000_000 + 3):
            is_last = done.is_set()
            connection.execute(f"INSERT INTO {t} (k, n) VALUES ({key}, 0)")
            if is_last:
                return key

    last_keys = in_parallel(cluster, 4, work)
    assert {(key, 0, 0, 1, 2, 3, 4, 5) for key in last_keys} <= set(rows(db, t))


@pytest.mark.parametrize("statement", ["INSERT INTO {} VALUES (3, 30)", "DROP TABLE {}"])
def test_a_block_that_is_overtaken_by_a_truncation_is_told_to_try_again(db, other, t, statement):
    db.execute("BEGIN; " + statement.format(t))
    other.execute(f"TRUNCATE {t}")
    with pytest.raises(errors.SerializationFailure):
        db.execute("COMMIT")


def test_a_copy_under_a_lock_loses_no_row_that_came_meanwhile(db, other, t):
    rebucket = f"""BEGIN; LOCK {t}; CREATE TABLE {t}_new WITH (buckets = 9) AS SELECT * FROM {t};
        DROP TABLE {t}; ALTER TABLE {t}_new RENAME TO {t}"""
    db.execute(rebucket)
    other.execute(f"INSERT INTO {t} VALUES (3, 30)")
    with pytest.raises(errors.SerializationFailure):
        db.execute("COMMIT")
    db.execute(rebucket + "; COMMIT")
    assert rows(other, t) == [(1, 10), (2, 20), (3, 30)]


def test_a_change_may_be_larger_than_the_writers_memory(db, t):
    count = 400_000
    db.execute(f"TRUNCATE {t}; ALTER TABLE {t} ADD s TEXT")
    db.execute(f"INSERT INTO {t} SELECT k, k, md5(k::text) FROM generate_series(1, {count}) g (k)")
    # Every key is another row's, in some other bucket and batch.
    assert db.execute(f"UPDATE {t} SET k = {count + 1} - k").rowcount == count
    assert db.execute(f"DELETE FROM {t} USING {t} o WHERE o.k = {t}.n AND o.k % 100 = 0").rowcount == count // 100
    right = f"k + n = {count + 1} AND s = md5(n::text) AND n % 100 <> 0"
    assert db.execute(f"SELECT count(*), count(*) FILTER (WHERE {right}) FROM {t}").fetchone() == (396_000, 396_000)


def test_parameters_take_the_types_of_their_columns(db, keyed):
    db.execute(f"ALTER TABLE {keyed} ADD day DATE, ADD price NUMERIC(6, 2)")
    update = db.execute(
        f"UPDATE {keyed} SET day = %s, price = %s WHERE k = %s RETURNING day::text", ["2027-01-05", "1.005", "1"]
    )
    assert (update.fetchall(), update.statusmessage) == ([("2027-01-05",)], "UPDATE 1")
    upsert = f"INSERT INTO {keyed} AS t (k, n) VALUES (%s, %s) ON CONFLICT (k) DO UPDATE SET n = t.n + %s"
    db.cursor().executemany(upsert, [(1, 0, 1), (3, 30, 1), (3, 0, 2)])
    merge = f"MERGE INTO {keyed} USING (SELECT %s::int AS id) s ON k = id WHEN MATCHED AND n = %s THEN DELETE"
    assert db.execute(merge, [2, 20]).statusmessage == "MERGE 1"
    assert db.execute(f"SELECT k, n, price::text FROM {keyed} ORDER BY k").fetchall() == [
        (1, 11, "1.01"),
        (3, 32, None),
    ]


def test_copy_gives_defaults_to_the_columns_that_it_leaves_out(db, t):
    db.execute(f"ALTER TABLE {t} DROP n, ADD old TEXT DEFAULT 'a'; ALTER TABLE {t} ALTER old SET DEFAULT 'b'")
    for columns, line in [("(k)", "3\n"), ("", "4\tc\n")]:
        with db.cursor().copy(f"COPY {t} {columns} FROM STDIN") as copy:
            copy.write(line)
    assert rows(db, t) == [(1, "a"), (2, "a"), (3, "b"), (4, "c")]


@pytest.mark.parametrize("mode", ["insert", "upsert"])
def test_copy_draws_a_volatile_default_for_each_row(db, mode):
    name, count = next(NAMES), 70_000
    db.execute(f"CREATE TABLE {name} (n INT, u UUID PRIMARY KEY DEFAULT gen_random_uuid(), r FLOAT8 DEFAULT random())")
    with db.cursor().copy(f"COPY {name} (n) FROM STDIN (MODE {mode})") as copy:
        copy.write("".join(f"{number}\n" for number in range(count)))
    counts = f"SELECT count(*), count(DISTINCT n), count(DISTINCT u), count(DISTINCT r) > 60000 FROM {name}"
    assert ask(db, counts) == [(count, count, count, True)]


def test_an_ingest_draws_a_volatile_default_for_each_row(cluster, db):
    name, node = next(NAMES), cluster.coordinators[0]
    db.execute(f"CREATE TABLE {name} (n BIGINT, u UUID DEFAULT gen_random_uuid())")
    login = {"username": db.info.user, "password": db.info.password}
    with flight.connect(node.http.replace("http", "grpc"), db_kwargs=login, autocommit=True) as over_flight:
        with over_flight.cursor() as cursor:
            cursor.adbc_ingest(name, pyarrow.table({"n": [1, 2, 3]}), mode="append")
    assert ask(db, f"SELECT count(*), count(DISTINCT u) FROM {name}") == [(3, 3)]


def test_a_transaction_has_one_time_by_every_way_to_it(db):
    name = next(NAMES)
    db.execute(f"CREATE TABLE {name} (n INT, at TIMESTAMPTZ DEFAULT now())")
    plan = """SUBMIT '{"fragments": [{"id": "a", "sql": "SELECT now()", "output": "result"}]}'"""
    ways = ["SELECT now()", "SELECT now() FROM pg_namespace LIMIT 1", plan, f"SELECT max(at) FROM {name}"]
    times = []
    for _ in range(2):
        with db.transaction():
            with db.cursor().copy(f"COPY {name} (n) FROM STDIN") as copy:
                copy.write("1\n")
            times.append({db.execute(way).fetchone()[0] for way in ways * 2})
    [earlier], [later] = times
    assert earlier < later


OVERWRITE = "ON CONFLICT (k) DO UPDATE SET n = excluded.n"


def test_a_blocks_upsert_does_not_overwrite_a_later_update(db, other, keyed):
    db.execute(f"BEGIN; INSERT INTO {keyed} VALUES (1, 500) {OVERWRITE}")
    other.execute(f"UPDATE {keyed} SET n = n + 7")
    assert ask(db, "COMMIT") == "40001"
    assert rows(db, keyed) == [(1, 17), (2, 27)]


def test_a_blocks_upserts_take_effect_in_order_beside_changes_to_other_rows(db, other, keyed):
    with db.transaction():
        db.execute(f"INSERT INTO {keyed} VALUES (3, 0)")
        db.cursor().executemany(f"INSERT INTO {keyed} VALUES (%s, %s) {OVERWRITE}", [(2 + n % 3, n) for n in range(60)])
        other.execute(f"UPDATE {keyed} SET n = 11 WHERE k = 1")
        assert rows(db, keyed) == [(1, 11), (2, 57), (3, 58), (4, 59)]
        db.execute(f"INSERT INTO {keyed} VALUES (1, 12), (4, 60) {OVERWRITE}")
    assert rows(db, keyed) == [(1, 12), (2, 57), (3, 58), (4, 60)]


def test_upserts_that_read_their_table_through_a_view_lose_nothing(cluster, db, keyed):
    db.execute(f"CREATE VIEW of_{keyed} AS SELECT * FROM {keyed}")

    def count_up(connection, _):
        connection.execute(f"PREPARE up AS INSERT INTO {keyed} SELECT k, n + 1 FROM of_{keyed} {OVERWRITE}")
        for _ in range(10):
            connection.execute("EXECUTE up")

    in_parallel(cluster, 4, count_up)
    assert rows(db, keyed) == [(1, 50), (2, 60)]


@pytest.mark.parametrize("then", ["UPDATE {} SET n = 15 WHERE k = 1", "UPDATE {} SET n = 10 WHERE k = 2"])
def test_a_block_fails_if_a_row_that_it_read_for_update_is_changed(db, other, t, then):
    db.execute("BEGIN")
    assert db.execute(f"SELECT n FROM {t} WHERE k = %s FOR UPDATE", [1]).fetchall() == [(10,)]
    other.execute(f"BEGIN; SELECT n FROM {t} WHERE k = 1 FOR UPDATE; UPDATE {t} SET n = 20 WHERE k = 1; COMMIT")
    assert ask(db, then.format(t) + "; COMMIT") == "40001"
    db.execute("ROLLBACK")
    assert rows(db, t) == [(1, 20), (2, 20)]


def test_for_update_leaves_other_rows_and_other_readers_alone(db, other, t):
    db.execute(f"BEGIN; SELECT n FROM {t} ORDER BY k LIMIT 1 FOR UPDATE")
    other.execute(f"UPDATE {t} SET n = 21 WHERE k = 2")
    assert other.execute(f"SELECT n FROM {t} WHERE k = 1 FOR UPDATE").statusmessage == "SELECT 1"
    db.execute(f"UPDATE {t} SET n = 11 WHERE k = 1; COMMIT")
    assert rows(db, t) == [(1, 11), (2, 21)]


def test_an_update_by_key_reads_one_bucket(db, keyed):
    plan = "\n".join(line for (line,) in db.execute(f"EXPLAIN UPDATE {keyed} SET n = n + 1 WHERE k = 2"))
    assert "1 of 4 buckets" in plan, plan


def test_a_skipped_row_is_refused_for_a_null(db):
    db.execute("CREATE TABLE skipping (k INT PRIMARY KEY, n INT NOT NULL); INSERT INTO skipping VALUES (1, 1)")
    for rest in [
        "(1, NULL) ON CONFLICT DO NOTHING",
        "(2, 2), (2, NULL) ON CONFLICT DO NOTHING",
        "(1, NULL) ON CONFLICT (k) DO UPDATE SET n = 5",
        "(1, NULL) ON CONFLICT (k) DO UPDATE SET n = excluded.n WHERE false",
    ]:
        assert ask(db, f"INSERT INTO skipping VALUES {rest}") == "23502", rest
    db.execute("INSERT INTO skipping VALUES (1, 7), (2, 8), (2, 9) ON CONFLICT DO NOTHING")
    assert ask(db, "SELECT * FROM skipping ORDER BY k") == [(1, 1), (2, 8)]
