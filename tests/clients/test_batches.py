"""A driver's batch of changes runs as a few queries, and gives what its statements would have given one by one."""

import datetime
import random
import uuid
from decimal import Decimal

import psycopg
import pytest
from psycopg.types.json import Jsonb

KEYS = {
    "BIGINT": lambda n: n * 1500,
    "TEXT": lambda n: f"k{n // 2}" + " " * (n % 2),
    "CHAR(5)": lambda n: f"k{n // 2}" + " " * (n % 2),
    "VARCHAR(3)": lambda n: f"{n // 2:03}" + " " * (n % 2),
    "UUID": lambda n: uuid.UUID(int=n),
    "DATE": lambda n: datetime.date(2026, 1, 1) + datetime.timedelta(n),
    "NUMERIC(6, 1)": lambda n: Decimal(n) / 25,
    "TIMESTAMP(0)": lambda n: datetime.datetime(2026, 1, 1) + datetime.timedelta(seconds=n / 4),
}
ROW = "INSERT INTO {t} AS t VALUES (%(k)s, %(n)s, %(m)s, %(s)s, %(j)s)"
STATEMENTS = [
    ROW + " ON CONFLICT (k) DO UPDATE SET n = excluded.n, m = excluded.m, s = excluded.s, j = excluded.j",
    ROW + " ON CONFLICT (k) DO UPDATE SET n = t.n / 2 + excluded.n, s = %(s)s WHERE t.n <> %(n)s",
    ROW + " ON CONFLICT DO NOTHING",
    "INSERT INTO {t} (k, n) VALUES (%(k)s, 1000 / %(n)s) ON CONFLICT (k) DO UPDATE SET s = excluded.s",
    "UPDATE {t} SET n = %(n)s, m = %(m)s, s = %(s)s, j = %(j)s WHERE k = %(k)s",
    "UPDATE {t} SET n = n / 2 + 100 / %(n)s, m = m + %(m)s WHERE %(k)s = k",
    "UPDATE {t} SET n = %(n)s WHERE k = %(k)s AND n < %(n)s",
    "UPDATE {t} SET m = n, n = %(n)s WHERE k = %(k)s",
    "DELETE FROM {t} WHERE k = %(k)s",
    "DELETE FROM {t} WHERE k = %(k)s AND n > %(n)s",
]
# These read or write other rows than their own.
UNBATCHED = [
    "UPDATE {t} SET n = (SELECT max(n) FROM {t}) / 2 + %(n)s WHERE k = %(k)s",
    "UPDATE {t} SET k = k + 1500 WHERE k = %(k)s",
    "UPDATE {t} SET n = n + 1 WHERE k = %(k)s OR n = %(n)s",
    "DELETE FROM {t} WHERE n = %(n)s",
]


def parameters(draw, key, mistakes):
    values = {
        "k": key(int(40 * draw.random() ** 2)),
        "n": draw.choice([1, 2, 3, 5, 40_000]),
        "m": draw.choice([None, Decimal("1.5"), Decimal("2.250"), Decimal(7), Decimal("0.125")]),
        "s": draw.choice([None, "a", "abc", "it's"]),
        "j": Jsonb({"a": draw.randrange(9)}),
    }
    if draw.random() < mistakes:
        # For a row that is absent, whether it is noticed depends on the plan, as in PostgreSQL.
        values["k"] = key(0)
        values |= draw.choice([{"n": None}, {"n": 0}, {"s": "too long"}, {"k": None}, {"m": Decimal("1e9")}])
    return values


def outcomes(db, sql, runs, is_batch):
    """Each run's count up to the first error, and that error's code."""
    cursors, code = [], None
    try:
        with db.transaction(), db.pipeline() if is_batch else db.transaction():
            for values in runs:
                cursors.append(db.execute(sql, values))
    except psycopg.Error as error:
        code = error.sqlstate
    return [cursor.rowcount for cursor in cursors if cursor.rowcount >= 0], code


def check(db, key_type, statements):
    draw, tables = random.Random(key_type), [f"batched_{uuid.uuid4().hex}" for _ in range(2)]
    for table in tables:
        db.execute(
            f"""CREATE TABLE {table} (k {key_type} PRIMARY KEY, n INTEGER NOT NULL, m NUMERIC(8, 2),
                s VARCHAR(4) DEFAULT 'new', j JSONB) WITH (buckets = 4)"""
        )
    for mistakes in 0, 0.1:
        for sql in statements:
            for each, share in (STATEMENTS[2], 0), (sql, mistakes):
                runs = [parameters(draw, KEYS[key_type], share) for _ in range(25 if each == sql else 6)]
                runs[0]["k"] = KEYS[key_type](0)
                singly, together = (outcomes(db, each.format(t=t), runs, t == tables[1]) for t in tables)
                assert together == singly, each
            singly, together = (db.execute(f"SELECT * FROM {table} ORDER BY k").fetchall() for table in tables)
            assert together == singly, sql


@pytest.mark.parametrize("key_type", KEYS)
def test_a_batch_has_the_counts_rows_and_error_of_its_statements(db, key_type):
    check(db, key_type, STATEMENTS)


def test_statements_that_meet_other_rows_keep_their_order(db):
    check(db, "BIGINT", UNBATCHED)


@pytest.mark.parametrize("prepare_threshold", [0, None])
def test_a_batch_takes_few_plans(start_cluster, prepare_threshold):
    cluster = start_cluster(workers=3)
    coordinator = cluster.coordinators[0]
    with cluster.connect(prepare_threshold=prepare_threshold) as db:
        db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, n INTEGER)")
        for sql, count, total in [
            ("INSERT INTO t VALUES (%s, 1) ON CONFLICT (k) DO UPDATE SET n = excluded.n", 3000, 1000),
            ("INSERT INTO t VALUES (%s, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1", 3000, 4000),
            ("UPDATE t SET n = n * 2 WHERE k = %s", 3000, 32_000),
            ("DELETE FROM t WHERE k = %s", 1000, None),
        ]:
            before, cursor = coordinator.metric("berth_plans_total"), db.cursor()
            cursor.executemany(sql, [[100 * (run % 1000)] for run in range(3000)])
            assert coordinator.metric("berth_plans_total") - before < 300, sql
            assert (cursor.rowcount, db.execute("SELECT sum(n) FROM t").fetchone()[0]) == (count, total)


def test_two_local_times_may_name_one_row(db):
    """The clocks of Oslo skip from 02:00 to 03:00."""
    db.execute("SET TIME ZONE 'Europe/Oslo'; CREATE TEMP TABLE watches (at TIMESTAMPTZ PRIMARY KEY, n INT)")
    db.execute("INSERT INTO watches VALUES ('2025-03-30 03:15', 0), ('2025-03-30 04:15', 0)")
    times = [(datetime.datetime(2025, 3, 30, hour, 15),) for hour in range(6)]
    db.cursor().executemany("UPDATE watches SET n = n + 1 WHERE at = %s", times)
    assert db.execute("SELECT n FROM watches ORDER BY at").fetchall() == [(2,), (1,)]


def test_a_failed_batch_is_undone_by_its_savepoint(db):
    db.execute("CREATE TABLE saved_batch (k BIGINT PRIMARY KEY, n INTEGER)")
    upsert = "INSERT INTO saved_batch VALUES (%s, %s) ON CONFLICT (k) DO UPDATE SET n = saved_batch.n + excluded.n"
    with db.transaction():
        db.cursor().executemany(upsert, [(k, "1") for k in range(50)])
        for mistake, error in ("x", "InvalidTextRepresentation"), ("2147483647", "NumericValueOutOfRange"):
            with pytest.raises(getattr(psycopg.errors, error)), db.transaction():
                db.cursor().executemany(upsert, [(k % 70, mistake if k == 90 else "1") for k in range(200)])
        db.cursor().executemany(upsert, [(k, "1") for k in range(60)])
    assert db.execute("SELECT count(*), sum(n) FROM saved_batch").fetchone() == (60, 110)
