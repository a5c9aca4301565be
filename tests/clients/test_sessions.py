"""What a session owns (temporary tables, batches of INSERTs), and how another session sees and stops it."""

import concurrent.futures
import contextlib
import datetime
import decimal
import uuid

import psycopg
import pytest

from cluster import ask, wait_until


def stored_temporary(cluster):
    return cluster.sql("SELECT count(*) FROM system.replicas WHERE table_name LIKE 'pg_temp%%'")[0][0]


def test_temporary_tables_are_private_and_go_with_their_session(cluster):
    with cluster.connect() as one, cluster.connect() as other:
        for n, session in enumerate([one, other]):
            session.execute(f"CREATE TEMP TABLE mine AS SELECT {n} AS n")
        assert [session.execute("SELECT n FROM mine").fetchone() for session in (one, other)] == [(0,), (1,)]
        assert cluster.sql("SELECT count(*) FROM pg_class WHERE relname = 'mine'") == [(0,)]
        assert stored_temporary(cluster)
    wait_until(lambda: not stored_temporary(cluster), "the temporary tables to go", timeout=10)


def test_temporary_tables_go_with_a_coordinator_that_dies(start_cluster):
    cluster = start_cluster()
    session = cluster.connect()
    session.execute("CREATE TEMP TABLE mine AS SELECT 1 AS n")
    cluster.coordinators[0].restart()
    wait_until(lambda: not stored_temporary(cluster), "the temporary tables to go")


def test_a_session_is_seen_cancelled_and_ended_through_another_coordinator(start_cluster, endless):
    cluster = start_cluster(coordinators=2)
    session = cluster.connect(application_name="slow dashboard")
    [pid] = session.execute("SELECT pg_backend_pid()").fetchone()
    seen = f"SELECT application_name, query FROM pg_stat_activity WHERE pid = {pid} AND state = 'active'"
    with concurrent.futures.ThreadPoolExecutor() as pool:
        running = pool.submit(session.execute, endless)
        assert wait_until(lambda: cluster.sql(seen, coordinator=1), "the query to show") == [
            ("slow dashboard", endless)
        ]
        with psycopg.connect(cluster.coordinators[1].reader_url) as reader:
            assert reader.execute(seen).fetchall() == []
            assert reader.execute(f"SELECT pg_terminate_backend({pid})").fetchall() == [(False,)]
        assert cluster.sql(f"SELECT pg_cancel_backend({pid})", coordinator=1) == [(True,)]
        assert isinstance(running.exception(), psycopg.errors.QueryCanceled)
    assert session.execute("SELECT 1").fetchone() == (1,)
    assert cluster.sql(f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = {pid}", coordinator=1)
    with pytest.raises(psycopg.OperationalError):
        session.execute("SELECT 1")


def test_a_batch_of_inserts_is_one_transaction_that_checks_its_keys(db):
    db.execute("CREATE TABLE batched (id BIGINT PRIMARY KEY, word TEXT, price NUMERIC(6, 2))")
    rows = [(n, f"it's {n}", decimal.Decimal(n) / 1000) for n in range(10_000)]
    with db.transaction():
        db.cursor().executemany("INSERT INTO batched VALUES (%s, %s, %s)", rows)
    with db.transaction(force_rollback=True), pytest.raises(psycopg.errors.UniqueViolation):
        db.cursor().executemany("INSERT INTO batched (id) VALUES (%s)", [(-1,), (7,), (-2,)])
    assert db.execute("SELECT count(*), sum(price) FROM batched").fetchone() == (10_000, 50_000)


def test_binary_copy_both_ways(db):
    db.execute(
        "CREATE TABLE packed (n INTEGER, word TEXT, p NUMERIC(6, 2), day DATE, id UUID, doc JSONB, ns INTEGER[])"
    )
    types = ["int4", "text", "numeric", "date", "uuid", "jsonb", "int4[]"]
    rows = [
        (1, "ø", decimal.Decimal("-0.05"), datetime.date(1999, 1, 1), uuid.uuid4(), {"a": [1]}, [1, None]),
        (None,) * 7,
    ]
    with db.cursor().copy("COPY packed FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(types)
        for row in rows:
            copy.write_row(row)
    with db.cursor().copy("COPY (SELECT * FROM packed ORDER BY n) TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(types)
        assert list(copy.rows()) == rows
    with db.cursor().copy("COPY packed TO STDOUT (FORMAT binary)") as copy:
        whole = b"".join(copy)
    with pytest.raises(psycopg.errors.BadCopyFileFormat), db.cursor().copy("COPY packed FROM STDIN BINARY") as copy:
        copy.write(whole[:-5])
    assert db.execute("SELECT count(*) FROM packed").fetchone() == (2,)


@pytest.mark.parametrize(
    ("column", "sent", "items", "is_taken"),
    [
        ("BIGINT[]", "float8[]", [1.5], False),
        ("REAL[]", "int4[]", [None, 7], False),
        ("TIMESTAMPTZ[]", "timestamp[]", [datetime.datetime(2024, 1, 1)], False),
        ("VARCHAR(9)[]", "varchar[]", ["a"], True),
        ("TEXT[]", "varchar[]", ["a"], True),
        ("INT[]", "text[]", [], True),
    ],
)
def test_a_binary_array_must_have_the_items_of_its_column(db, column, sent, items, is_taken):
    db.execute(f"CREATE TEMP TABLE lists (k INT, items {column})")
    refusal = contextlib.nullcontext() if is_taken else pytest.raises(psycopg.errors.DatatypeMismatch)
    with refusal, db.cursor().copy("COPY lists (items) FROM STDIN (FORMAT binary)") as copy:
        copy.set_types([sent])
        copy.write_row([items])
    assert ask(db, "SELECT items FROM lists") == [(items,)] * is_taken


def test_a_request_of_several_statements_may_declare_a_cursor_and_lock_a_table(db):
    db.execute("CREATE TABLE scripted AS SELECT 1 AS n")
    results = db.execute("LOCK scripted; DECLARE c CURSOR FOR SELECT n FROM scripted; FETCH 1 FROM c")
    assert results.nextset() and results.nextset() and results.fetchall() == [(1,)]
    assert ask(db, "FETCH 1 FROM c") == "34000"
    for statement in "DECLARE c CURSOR FOR SELECT 1", "LOCK scripted":
        assert ask(db, f"BEGIN; COMMIT; {statement}") is None
        assert ask(db, f"{statement};") == "25P01"
