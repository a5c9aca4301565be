"""ROLLBACK TO undoes exactly its part, however large the transaction, and a lost savepoint fails the COMMIT."""

import random

import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401

# ruff: noqa: F811

LARGE = 30_000


@pytest.mark.parametrize("site", ["coordinator", "workers"])
@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_random_changes_and_rollbacks_agree_with_a_model(db, key, site):
    draw, rows, saved, unused = random.Random(f"{key} {site}"), {}, [], 0
    db.execute(f"CREATE TABLE t (k INT {key}, v INT, p TEXT) WITH (buckets = 3); SET berth.writes = {site}")

    def check():
        totals = (len(rows), sum(k * v for k, v in rows.items()))
        assert ask(db, "SELECT count(*), sum(k::bigint * v) FROM t") == [totals]

    db.execute("BEGIN")
    steps = ["large", "plain", "plain", "update", "delete", "read", "save", "save", "back", "back", "release", "fail"]
    for number, step in enumerate(["large", *draw.choices(steps, k=150)], 1):
        remainder = draw.randrange(97)
        if step == "large":
            series = f"generate_series({unused}, {unused + LARGE - 1})"
            db.execute(f"INSERT INTO t SELECT n, {number}, md5(n::text) FROM {series} s(n)")
            rows |= dict.fromkeys(range(unused, unused := unused + LARGE), number)
        elif step == "plain":
            db.execute(f"INSERT INTO t VALUES ({-number}, {number}, '')")
            rows[-number] = number
        elif step == "update":
            db.execute(f"UPDATE t SET v = v + {number} WHERE abs(k) % 97 = {remainder}")
            rows = {k: v + number * (abs(k) % 97 == remainder) for k, v in rows.items()}
        elif step == "delete":
            db.execute(f"DELETE FROM t WHERE abs(k) % 97 = {remainder}")
            rows = {k: v for k, v in rows.items() if abs(k) % 97 != remainder}
        elif step == "read":
            check()
        elif step == "save":
            db.execute(f"SAVEPOINT s{len(saved)}")
            saved.append(dict(rows))
        elif step == "release" and saved:
            saved.pop()
            db.execute(f"RELEASE s{len(saved)}")
        elif saved:
            if step == "fail":
                failing = f"INSERT INTO t VALUES ({max(rows)})" if key else "UPDATE t SET v = 1 / (k % 97 * 0)"
                assert ask(db, failing) in ("23505", "22012")
            del saved[draw.randrange(len(saved)) + 1 :]
            db.execute(f"ROLLBACK TO s{len(saved) - 1}")
            rows = dict(saved[-1])
    db.execute("COMMIT")
    check()


def test_a_savepoint_that_could_not_be_made_is_not_taken_for_an_older_one(db):
    db.execute("CREATE TABLE t (k INT)")
    db.execute("BEGIN;" + "SAVEPOINT s;" * 1000 + "INSERT INTO t VALUES (1)")
    assert [ask(db, sql) for sql in ("SAVEPOINT s", "ROLLBACK TO s", "COMMIT", "TABLE t")] == [
        "54001",
        "3B001",
        "54001",
        [],
    ]


def test_rows_that_found_no_quorum_are_stored_after_a_rollback_to_a_savepoint(start_cluster):
    cluster = start_cluster(workers=3)
    with cluster.connect() as db:
        db.execute("CREATE TABLE t (k INT, p TEXT) WITH (buckets = 16); SET berth.writes = coordinator")
        db.execute("BEGIN; INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 100000) s(n); SAVEPOINT s")
        for worker in cluster.workers:
            worker.kill()
        assert ask(db, "SELECT count(*) FROM t") == "58000"
        cluster.up()
        assert ask(db, "ROLLBACK TO s; COMMIT") is None
        assert ask(db, "SELECT count(*), count(DISTINCT k) FROM t") == [(100000, 100000)]


def test_rows_that_are_carried_over_to_a_new_layout_keep_their_savepoints(db, connect):
    db.execute("CREATE TABLE t (k INT, p TEXT) WITH (buckets = 2); CREATE TABLE keyed (k INT PRIMARY KEY)")
    db.execute("BEGIN; INSERT INTO t VALUES (-1, '')")
    connect().execute("ALTER TABLE t SET (buckets = 3)")
    with db.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{n}\t{'x' * 200}\n" for n in range(10_000)))
    db.execute("SAVEPOINT a; INSERT INTO t VALUES (-2, ''); SAVEPOINT b; INSERT INTO keyed VALUES (1)")
    db.execute("ROLLBACK TO a; COMMIT")
    assert ask(db, "SELECT count(*), min(k) FROM t") == [(10_001, -1)]
