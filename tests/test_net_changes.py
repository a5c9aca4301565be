"""Beside others' commits, a long transaction reads merged segments of its own. It must see what it would without that."""

import contextlib
import random

import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401
from test_keys import copy

# ruff: noqa: F811


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_random_changes_and_rollbacks_beside_a_feed(db, connect, key):
    db.execute(f"CREATE TABLE t (k INT {key}, v TEXT) WITH (buckets = 1)")
    block, draw = connect(), random.Random(1)
    rows, fed, saved = [(k, "old") for k in range(0, 20, 2)], [], []
    copy(db, "t", "", rows)
    block.execute("BEGIN")
    for step in range(500):
        k, v, choice = draw.randrange(20), draw.choice(["a", "b", "longer than twelve bytes"]), draw.random()
        others = [row for row in rows if row[0] != k]
        if choice < 0.08:
            block.execute("SAVEPOINT s")
            saved.append(rows)
        elif choice < 0.11 and saved:
            block.execute("ROLLBACK TO s; RELEASE s")
            rows = saved.pop()
        elif choice < 0.3:
            assert block.execute("DELETE FROM t WHERE k = %s", [k]).rowcount == len(rows) - len(others)
            rows = others
        elif choice < 0.6:
            block.execute("UPDATE t SET v = %s WHERE k = %s", [v, k])
            rows = others + [(k, v)] * (len(rows) - len(others))
        elif not key or rows == others and choice < 0.9:
            block.execute("INSERT INTO t VALUES (%s, %s)", [k, v])
            rows = [*rows, (k, v)]
        else:
            copy(block, "t", "MODE upsert", [(k, v)])
            rows = [*others, (k, v)]
        fed.append((1000 + step, "fed"))
        db.execute("INSERT INTO t VALUES (%s, %s)", fed[-1])
        assert sorted(ask(block, "TABLE t")) == sorted(rows + fed), step
        # A transaction of over 1 MiB rolls back in another way.
        if step == 150:
            block.execute("CREATE TEMP TABLE ballast AS SELECT repeat('x', 2000000)")
            saved.clear()
    block.execute("COMMIT")
    assert sorted(ask(db, "TABLE t")) == sorted(rows + fed)


@contextlib.contextmanager
def long_transaction(db, connect, changes):
    db.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (buckets = 1); INSERT INTO t VALUES (-1, 0), (-2, 0)")
    with contextlib.closing(connect()) as block:
        block.execute("BEGIN")
        for n in range(80):
            block.execute(changes.format(n=n))
            db.execute("UPDATE t SET v = v + 1 WHERE k = -1")
            assert ask(block, "SELECT v FROM t WHERE k * k = 1 AND k < 0") == [(n + 1,)]
        yield block


def test_changes_may_come_to_nothing(db, connect):
    with long_transaction(db, connect, "INSERT INTO t VALUES (-5, 0); DELETE FROM t WHERE k = -5; TABLE t") as block:
        assert ask(block, "COMMIT") is None
    assert ask(db, "TABLE t ORDER BY 1") == [(-2, 0), (-1, 80)]


def test_a_duplicate_of_a_merged_row_is_found_at_once(db, connect):
    with long_transaction(db, connect, "INSERT INTO t VALUES ({n}, 0)") as block:
        assert ask(block, "INSERT INTO t VALUES (3, 0)") == "23505"


def test_the_conflict_of_a_merged_change_fails_the_commit(db, connect):
    with long_transaction(db, connect, "UPDATE t SET v = {n} WHERE k = -2") as block:
        db.execute("UPDATE t SET v = 1000 WHERE k = -2")
        assert ask(block, "COMMIT") == "40001"
    assert ask(db, "SELECT v FROM t WHERE k = -2") == [(1000,)]
