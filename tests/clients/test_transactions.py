import psycopg
import pytest
from psycopg import errors
from psycopg.pq import TransactionStatus

from cluster import wait_until


@pytest.fixture(autouse=True)
def tables(db):
    db.execute("DROP TABLE IF EXISTS a, b; CREATE TABLE a (n INTEGER NOT NULL); CREATE TABLE b (n INTEGER)")


def counts(cluster):
    return cluster.sql("SELECT (SELECT count(*) FROM a) AS a, (SELECT count(*) FROM b) AS b")[0]


def test_writes_appear_together_at_commit(cluster, db):
    db.execute("BEGIN; INSERT INTO a VALUES (1); INSERT INTO b VALUES (1), (2)")
    assert db.info.transaction_status == TransactionStatus.INTRANS
    assert counts(cluster) == (0, 0)
    db.execute("COMMIT")
    assert db.info.transaction_status == TransactionStatus.IDLE
    assert counts(cluster) == (1, 2)


def test_after_an_error_only_the_end_of_the_transaction_is_accepted(cluster, db):
    db.execute("BEGIN; INSERT INTO b VALUES (1)")
    with pytest.raises(errors.NotNullViolation):
        db.execute("INSERT INTO a VALUES (NULL)")
    assert db.info.transaction_status == TransactionStatus.INERROR
    with pytest.raises(errors.InFailedSqlTransaction):
        db.execute("SELECT 1")
    assert db.execute("COMMIT").statusmessage == "ROLLBACK"
    assert counts(cluster) == (0, 0)


def test_statements_that_are_sent_together_fail_together(cluster, db):
    with pytest.raises(errors.DivisionByZero):
        db.execute("INSERT INTO a VALUES (1); SELECT 1 / 0")
    with pytest.raises(errors.NotNullViolation):
        db.cursor().executemany("INSERT INTO a VALUES (%s)", [[1], [None], [3]])
    assert counts(cluster) == (0, 0)


def test_a_query_sees_its_own_transactions_writes(db):
    db.execute("BEGIN; INSERT INTO a VALUES (1); INSERT INTO a SELECT n AS a FROM b")
    assert db.execute("SELECT * FROM a").fetchall() == [(1,)]
    assert db.execute("INSERT INTO b SELECT * FROM a").rowcount == 1
    with db.cursor().copy("COPY a TO STDOUT") as copy:
        assert list(copy.rows()) == [("1",)]


def test_rollback_saves_a_dropped_table(cluster, db):
    db.execute("INSERT INTO a VALUES (1)")
    db.execute("BEGIN; DROP TABLE a; ROLLBACK")
    assert counts(cluster) == (1, 0)


def test_create_table_as_leaves_nothing_if_it_is_not_committed(db):
    db.execute("BEGIN; CREATE TABLE c AS SELECT 1 AS n; ROLLBACK")
    assert db.execute("SELECT to_regclass('c') IS NULL").fetchone()[0]


def test_a_savepoint_undoes_the_writes_after_it(cluster, db):
    db.execute("BEGIN; SAVEPOINT s; INSERT INTO b VALUES (1); ROLLBACK TO s; INSERT INTO a VALUES (1); SAVEPOINT t")
    with pytest.raises(errors.UndefinedTable):
        db.execute("SELECT * FROM absent")
    db.execute("ROLLBACK TO t; COMMIT")
    assert counts(cluster) == (1, 0)
    db.execute("BEGIN; INSERT INTO a VALUES (2); SAVEPOINT s; INSERT INTO a VALUES (3); ROLLBACK TO s; COMMIT")
    assert db.execute("SELECT n FROM a ORDER BY n").fetchall() == [(1,), (2,)]


def test_settings_follow_the_transaction(cluster):
    with cluster.connect(options="-c statement_timeout=9s") as db:

        def timeout_after(sql):
            db.execute(sql)
            return db.execute("SHOW statement_timeout").fetchone()[0]

        assert timeout_after("BEGIN; SET statement_timeout = '1min'; ROLLBACK") == "9s"
        assert timeout_after("BEGIN; SET statement_timeout TO 8000; SET LOCAL statement_timeout = '7s'") == "7s"
        assert timeout_after("COMMIT") == "8s"
        assert timeout_after("RESET ALL") == "9s"
        with pytest.raises(errors.FeatureNotSupported):
            db.execute("SET DateStyle = 'ISO, DMY'")
        with pytest.raises(errors.ReadOnlySqlTransaction):
            db.execute("BEGIN READ ONLY; INSERT INTO a VALUES (1)")


def test_settings_are_undone_by_a_savepoint_and_by_a_commit_that_fails(cluster, db):
    def name_after(sql):
        db.execute(sql)
        return db.execute("SHOW application_name").fetchone()[0]

    db.execute("BEGIN; SET application_name = 'kept'; SET LOCAL application_name = 'local'; SAVEPOINT s")
    assert name_after("SET application_name = 'undone'; SET TRANSACTION READ ONLY; ROLLBACK TO s") == "local"
    assert name_after("INSERT INTO a VALUES (1); COMMIT") == "kept"

    db.execute("BEGIN; SET application_name = 'undone'; INSERT INTO a VALUES (1)")
    cluster.sql("DROP TABLE a")
    with pytest.raises(errors.UndefinedTable):
        db.execute("COMMIT")
    assert name_after("SELECT 1") == "kept"


def test_idling_on_uncommitted_rows_ends_the_session(cluster, db):
    db.execute("SET idle_in_transaction_session_timeout = '200ms'; BEGIN; INSERT INTO a VALUES (1)")
    with pytest.raises(psycopg.OperationalError):
        wait_until(db.pgconn.consume_input, "the session to end")
    assert counts(cluster) == (0, 0)
