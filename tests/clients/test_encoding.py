"""Statements that are not UTF-8."""

import pytest
from psycopg.pq import DiagnosticField, TransactionStatus

SENDERS = {"simple": lambda wire, sql: wire.exec_(sql), "extended": lambda wire, sql: wire.exec_params(sql, [])}


@pytest.mark.parametrize("protocol", SENDERS)
def test_it_is_an_ordinary_error(db, protocol):
    def send():
        result = SENDERS[protocol](db.pgconn, "SELECT 'café'".encode("latin-1"))
        return result.error_field(DiagnosticField.SQLSTATE), db.pgconn.transaction_status

    assert send() == (b"22021", TransactionStatus.IDLE)
    db.execute("BEGIN")
    assert send() == (b"22021", TransactionStatus.INERROR)
    db.execute("ROLLBACK")
    assert db.execute("SELECT 'café'").fetchall() == [("café",)]
