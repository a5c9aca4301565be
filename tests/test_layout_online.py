"""A change of layout by itself goes on beside writers, and takes its table's group along where it must."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask, settings, wait_until
from test_ddl_layout import connect, copy, db, numbers, options, rows  # noqa: F401

# ruff: noqa: F811

NAMES = (f"n{number}" for number in itertools.count())
ENDLESS = "SELECT count(*) FROM spin a, spin b, spin c WHERE md5((a.x + b.x + c.x)::text) = ''"
LISTED = "SELECT id FROM system.queries WHERE sql LIKE %s AND state = %s"


@contextlib.contextmanager
def held_up(connect, change, outcome=None):
    """Meanwhile the change has its draft and the version to copy, and waits for admission."""
    db, blocker, changer, group = connect(), connect(), connect(), next(NAMES)
    db.execute(f"""CREATE RESOURCE GROUP {group} WITH (concurrency = 1, wait = '10 min');
                   CREATE TABLE IF NOT EXISTS spin WITH (buckets = 1) AS SELECT generate_series(1, 3000) AS x""")
    for session in blocker, changer:
        session.execute(f"SET berth.resource_group = {group}")
    blocker.execute("SET statement_timeout = 0")
    with ThreadPoolExecutor() as pool:
        pool.submit(ask, blocker, ENDLESS)
        try:
            wait_until(lambda: ask(db, LISTED, [ENDLESS, "running"]), "the group to be full")
            changed = pool.submit(ask, changer, change)
            [(query,)] = wait_until(lambda: ask(db, LISTED, ["ALTER%", "queued"]), "the copy to wait")
            yield query
        finally:
            blocker.cancel()
    assert changed.result() == outcome


@pytest.mark.parametrize("is_sealed", [False, True], ids=["in the tail", "sealed"])
@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id, day)"], ids=["keyless", "keyed"])
def test_it_catches_up_by_what_has_changed(db, connect, key, is_sealed):
    def on_both(*statements):
        for statement, table in itertools.product(statements, ["t", "twin"]):
            db.execute(statement.replace("@", table))

    fill = """INSERT INTO @ (id, day, note, weight) SELECT n, DATE '2024-01-01' + n / 100, repeat(md5(n::text), 3),
              CASE n % 3 WHEN 0 THEN 'NaN'::real WHEN 1 THEN '-0'::real END FROM generate_series({}, {}) AS s(n)"""
    on_both(
        f"""CREATE TABLE @ (gone INT, id INT, day DATE, note TEXT, weight REAL, small SMALLINT DEFAULT 1{key})
            WITH (bucket_by = 'id', buckets = 3, partition_by = 'day', partition_interval = 'day')""",
        fill.format(0, 29_999),
        "VACUUM @",
        fill.format(30_000, 30_999),
        "DELETE FROM @ WHERE id % 1000 = 7",
        "ALTER TABLE @ DROP gone, ADD fee INT NOT NULL DEFAULT 7, ALTER small TYPE BIGINT",
    )
    with held_up(connect, "ALTER TABLE t SET (buckets = 5, bucket_by = 'day', sort_by = 'note')") as query:
        on_both(
            fill.format(30_990, 31_100) + " ON CONFLICT DO NOTHING",
            "UPDATE @ SET fee = 8 WHERE id % 1000 = 1",
            "UPDATE @ SET weight = 0 WHERE id = 301",
            "DELETE FROM @ WHERE id % 100 = 95",
            "MERGE INTO @ USING (VALUES (500)) AS s(id) ON @.id = s.id WHEN MATCHED THEN UPDATE SET id = -1",
            "ALTER TABLE @ DROP PARTITION ('2024-01-02')",
            *["VACUUM @"] * is_sealed,
        )
    everything = "SELECT id, day, note, weight::text, small, fee FROM "
    assert options(db)["buckets"] == "5" and rows(db, everything + "t") == rows(db, everything + "twin")
    [(state, moved)] = ask(db, "SELECT state, rows FROM system.queries WHERE id = %s", [query])
    assert state == "finished" and 31_400 < moved < 31_700


def test_it_follows_an_expiry(db, connect):
    db.execute("CREATE TABLE t (day DATE) WITH (buckets = 2, partition_by = 'day', retention = '1 year')")
    db.execute("INSERT INTO t VALUES ('2001-01-01'), (current_date)")
    with held_up(connect, "ALTER TABLE t SET (buckets = 3)"):
        wait_until(lambda: len(rows(db)) == 1, "the expiry")
    assert len(rows(db)) == 1


@pytest.mark.parametrize("is_sealed", [False, True], ids=["in the tail", "sealed"])
def test_deletes_that_come_meanwhile_are_remembered_and_spare_a_row_that_came_back(db, connect, is_sealed):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_by = 'v', buckets = 1)")

    def insert():
        db.execute("INSERT INTO t VALUES (1, 0)")
        db.execute("VACUUM t" if is_sealed else "")

    insert()
    with held_up(connect, "ALTER TABLE t SET (buckets = 3)"):
        copy(db, "t FROM STDIN (FORMAT csv, MODE delete)", "1,5\n2,5\n")
        insert()
    copy(db, "t FROM STDIN (FORMAT csv, MODE upsert)", "1,4\n2,4\n")
    assert rows(db) == [(1, 0)]


def test_a_row_that_is_erased_meanwhile_leaves_the_copy_too(start_cluster):
    cluster, secret = start_cluster(workers=1), b"Zq7-xK2#pW9"

    def is_on_disk():
        with contextlib.suppress(FileNotFoundError):
            return any(secret in path.read_bytes() for path in cluster.dir.rglob("packs/*") if path.is_file())
        return True

    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, note TEXT) WITH (buckets = 2)")
    cluster.sql("INSERT INTO t SELECT n, CASE n WHEN 1 THEN %s END FROM generate_series(1, 50) s(n)", [secret.decode()])
    with held_up(cluster.connect, "ALTER TABLE t SET (buckets = 1)"):
        assert is_on_disk()
        cluster.sql("DELETE FROM t WHERE id = 1")
        cluster.sql("VACUUM t")
    wait_until(lambda: not is_on_disk(), "the row to be erased", 120)


def test_a_group_changes_together_with_the_tables_that_it_has_at_the_switch(db, connect):
    group = f", colocate_with = '{next(NAMES)}'"
    for table in "t", "u", "emptied", "dropped":
        numbers(db, table, group)
    with held_up(connect, "ALTER TABLE t SET (buckets = 7, replicas = 2, sort_by = 'n')"):
        db.execute("TRUNCATE emptied; DROP TABLE dropped; ALTER TABLE u ADD m INT; DELETE FROM u WHERE id = 1")
        numbers(db, "added", group)
    tables = ["t", "u", "emptied", "added"]
    assert {(options(db, it)["buckets"], options(db, it)["replicas"]) for it in tables} == {("7", "2")}
    assert [len(rows(db, f"TABLE {it}")) for it in tables] == [100, 99, 0, 100] and "sort_by" not in options(db, "u")
    join = "SELECT count(*) FROM t JOIN u USING (id)"
    assert ask(db, join) == [(99,)] and "colocated" in str(ask(db, f"EXPLAIN {join}")).replace("-", "")
    db.execute(f"CREATE TABLE later (id INT) WITH (replicas = 2{group}); UNDROP TABLE dropped")
    assert options(db, "later")["buckets"] == "7" and len(rows(db, "TABLE dropped")) == 100


def test_a_group_is_changed_only_by_who_owns_all_of_it(db, connect):
    user, group = next(NAMES), f", colocate_with = '{next(NAMES)}'"
    db.execute(f"CREATE USER {user} PASSWORD 'p'")
    owner = connect(user=user, password="p")
    numbers(owner, "t", group)
    numbers(db, "u", group)
    db.execute(f"GRANT ALL ON u TO {user}")
    assert ask(owner, "ALTER TABLE t SET (buckets = 7)") == "42501"
    db.execute(f"ALTER TABLE u OWNER TO {user}")
    owner.execute("ALTER TABLE t SET (buckets = 7)")
    assert options(db, "u")["buckets"] == "7"


def test_ddl_beside_it_is_kept(db, connect):
    numbers(db)
    with held_up(connect, "ALTER TABLE t SET (buckets = 7)"):
        db.execute("ALTER TABLE t ADD m INT DEFAULT 1; INSERT INTO t VALUES (0, 0, 5)")
    assert options(db)["buckets"] == "7" and ask(db, "SELECT sum(m) FROM t") == [(105,)]
    with held_up(connect, "ALTER TABLE t SET (buckets = 2)"):
        db.execute("TRUNCATE t")
    assert options(db)["buckets"] == "2" and rows(db) == []
    with held_up(connect, "ALTER TABLE t SET (buckets = 3)", "42P01"):
        db.execute("DROP TABLE t")


def test_policies_hide_no_row_from_it_and_snapshots_keep_theirs(db, connect):
    user, snapshot = next(NAMES), next(NAMES)
    db.execute(f"CREATE USER {user} PASSWORD 'p'")
    owner = connect(user=user, password="p")
    numbers(owner)
    with held_up(connect, "ALTER TABLE t SET (buckets = 7)"):
        db.execute("""ALTER TABLE t ENABLE ROW LEVEL SECURITY; ALTER TABLE t FORCE ROW LEVEL SECURITY;
                      CREATE POLICY ones ON t USING (n = 1); DELETE FROM t WHERE id = 1""")
        db.execute(f"CREATE SNAPSHOT {snapshot}")
        db.execute("DELETE FROM t WHERE id = 2")
    owner.execute("ALTER TABLE t SET (buckets = 3)")
    assert (options(db)["buckets"], len(rows(db)), len(rows(owner))) == ("3", 98, 9)
    db.execute(f"SET berth.as_of = '{snapshot}'")
    assert len(rows(db)) == 99
    connect().execute(f"DROP SNAPSHOT {snapshot}")


def test_it_outlasts_the_default_timeout_and_a_cancel_leaves_nothing(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(coordinator="query-history=false"))
    with cluster.connect() as db:
        numbers(db)
        with held_up(cluster.connect, "ALTER TABLE t SET (buckets = 7)", "57014") as query:
            db.execute(f"CANCEL QUERY '{query}'")
        assert options(db)["buckets"] == "4" and len(rows(db)) == 100
        db.execute("DROP TABLE spin PURGE")
        wait_until(lambda: cluster.workers[0].metric("berth_replicas") == 4, "the draft to go")

    hasty = start_cluster(workers=1, flags=settings(coordinator="statement-timeout=1us"))
    with hasty.connect() as db:
        db.execute("CREATE TABLE t (id INT) WITH (buckets = 2)")
        copy(db, "t FROM STDIN", "1\n" * 500_000)
        assert ask(db, "SELECT count(DISTINCT md5(id::text || random())) FROM t") == "57014"
        db.execute("ALTER TABLE t SET (buckets = 7)")


@pytest.mark.parametrize("count", [10, 40_000], ids=["small", "staged"])
def test_a_feed_that_the_switch_overtakes_goes_to_the_new_layout(db, connect, count):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, note TEXT) WITH (buckets = 2)")
    target = f"t FROM STDIN (FORMAT csv, OPERATION 'op', LABEL '{next(NAMES)}')"
    with contextlib.ExitStack() as feeding:
        with held_up(connect, "ALTER TABLE t SET (buckets = 5)"):
            stream = feeding.enter_context(connect().cursor().copy(f"COPY {target}"))
            stream.write(first := "".join(f"{id},{'first' * 20},U\n" for id in range(count)))
        stream.write(last := "".join(f"{id},{'last' * 20},{'UD'[id % 2]}\n" for id in range(2, count)))
    assert rows(db, "SELECT left(note, 4), count(*) FROM t GROUP BY 1") == [("firs", 2), ("last", count // 2 - 1)]
    assert ask(db, "SELECT count(*) FROM t WHERE id = 4") == [(1,)] and copy(db, target, first + last) == 0


def test_inserts_that_are_carried_over_are_still_checked(db, connect):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (buckets = 1)")
    writer = connect()
    cases = [("", None), ("INSERT INTO t VALUES (3, 0)", "23505"), ("ALTER TABLE t DROP n", "40001")]
    for id, (meanwhile, outcome) in enumerate(cases, 2):
        writer.execute(f"BEGIN; INSERT INTO t VALUES ({id}, 1)")
        db.execute(f"ALTER TABLE t SET (buckets = {id})")
        db.execute(meanwhile)
        assert ask(writer, "COMMIT") == outcome
    assert rows(db) == [(2,), (3,)]
