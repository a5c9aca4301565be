"""A long run of changes by key, of which most statements need not read the transaction's own rows."""

import contextlib
import random

import pytest

from cluster import ask

KEYS = {
    "int": str,
    "text": lambda k: f"'key {k:04}'",
    "char(12)": lambda k: f"'key {k:04}'",
    "uuid": lambda k: f"'ABCDEF00-0000-0000-0000-{k:012}'",
    "date": lambda k: f"DATE '2020-01-01' + {k}",
    "numeric(9,2)": lambda k: f"{k}.5",
}


@pytest.mark.parametrize("kind", KEYS)
def test_it_reads_its_own_changes_and_the_newest_commits(cluster, db, kind):
    draw, key, rows = random.Random(kind), KEYS[kind], dict.fromkeys(range(0, 200, 2), 0)
    db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (v INT, k {kind} PRIMARY KEY) WITH (buckets = 2)")
    db.execute(f"INSERT INTO t VALUES {', '.join(f'(0, {key(k)})' for k in rows)}")
    with contextlib.closing(cluster.connect()) as block:
        block.execute("BEGIN")
        for turn in range(1, 150):
            k, other = draw.sample(range(1, 200), 2)
            change = draw.choice(["add", "delete", "upsert", "move", "undo"])
            if change == "add":
                assert block.execute(f"UPDATE t SET v = v + {turn} WHERE k = {key(k)}").rowcount == (k in rows)
                rows |= {k: rows[k] + turn} if k in rows else {}
            elif change == "delete":
                assert block.execute(f"DELETE FROM t WHERE k = {key(k)}").rowcount == (rows.pop(k, None) is not None)
            elif change == "upsert":
                block.execute(f"INSERT INTO t VALUES ({turn}, {key(k)}) ON CONFLICT (k) DO UPDATE SET v = excluded.v")
                rows[k] = turn
            elif change == "undo":
                block.execute(f"SAVEPOINT s; DELETE FROM t WHERE k = {key(k)}; ROLLBACK TO s")
            elif k in rows and other not in rows:
                block.execute(f"UPDATE t SET k = {key(other)} WHERE k = {key(k)}")
                rows[other] = rows.pop(k)
            if turn % 5 == 0:
                db.execute(f"UPDATE t SET v = {turn} WHERE k = {key(0)}")
                rows[0] = turn
            low = max(0, draw.choice([0, k, k, other]) - draw.randrange(3))
            for condition, wanted in [
                ("k >= {} AND k < {}", [low, low + 1]),
                ("k > {} AND k <= {}", [low + 1, low + 2]),
            ]:
                found = ask(block, f"SELECT v FROM t WHERE {condition.format(key(low), key(low + 2))} ORDER BY k")
                assert found == [(rows[k],) for k in wanted if k in rows], (turn, change)
        block.execute("COMMIT")
    assert ask(db, "SELECT v FROM t ORDER BY k") == [(rows[k],) for k in sorted(rows)]


@pytest.mark.parametrize("site", ["coordinator", "workers"])
@pytest.mark.parametrize("rival, error", [(0, None), (50, "40001")])
def test_a_large_one_loses_no_update(cluster, db, site, rival, error):
    db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (k INT PRIMARY KEY, v TEXT) WITH (buckets = 1)")
    db.execute("INSERT INTO t SELECT k, '' FROM generate_series(0, 399) g(k)")
    with contextlib.closing(cluster.connect()) as block:
        block.execute(f"SET berth.writes = {site}")
        block.execute("BEGIN")
        for k in range(1, 80):
            block.execute("UPDATE t SET v = v || repeat('x', 30000) WHERE k = %s", [k])
        db.execute("UPDATE t SET v = 'rival' WHERE k = %s", [rival])
        # It is large enough for workers to stage.
        more = "" if error else "UPDATE t SET v = repeat('x', 30000) WHERE k >= 100;"
        assert ask(block, f"{more} UPDATE t SET v = v || 'y' WHERE k = 200; COMMIT") == error
    assert ask(db, "SELECT sum(length(v)) FROM t") == [(5 if error else 379 * 30000 + 6,)]
