"""What a driver is told, or asks for, when it logs in or prepares a statement holds when the statement runs."""

import os
import socket
from decimal import Decimal

import psycopg
import pytest

from fuzz.raw_client import message
from known_bugs import expect, known_bug

INTEGER_OIDS = (20, 21, 23)


def test_a_prepared_statement_does_not_swap_columns(cluster):
    def replace(columns):
        cluster.sql(
            f"DROP TABLE IF EXISTS bill; CREATE TABLE bill ({columns}); INSERT INTO bill (paid, owed) VALUES (9, 7)"
        )

    replace("paid INT, owed INT")
    with cluster.connect(sslmode="disable") as db, socket.socket(fileno=os.dup(db.fileno())) as wire:

        def run():
            """As asyncpg does, with no Describe."""
            wire.sendall(message(b"B", b"\0bills\0" + bytes(6)) + message(b"E", bytes(5)) + message(b"S"))
            replies = b""
            while not replies.endswith(message(b"Z", b"I")):
                replies += wire.recv(1 << 16)
            return replies

        db.pgconn.prepare(b"bills", b"SELECT * FROM bill")
        assert db.pgconn.describe_prepared(b"bills").fname(0) == b"paid"
        wire.settimeout(60)
        assert b"SELECT 1" in run()
        replace("owed INT, paid INT")
        assert b"cached plan must not change result type" in run()


def test_a_setting_at_login_is_obeyed_or_refused(cluster, monkeypatch):
    def month(style):
        monkeypatch.setenv("PGDATESTYLE", style)
        return cluster.sql("SELECT to_char('01/02/2024'::date, 'Mon')")[0][0]

    assert month("ISO, MDY") == "Jan"
    with pytest.raises(psycopg.OperationalError, match="DateStyle"):
        month("ISO, DMY")
    monkeypatch.setenv("PGGEQO", "off")
    monkeypatch.setenv("PGCLIENTENCODING", "LATIN1")
    assert month("ISO") == "Jan"


@known_bug("n9: a parameter takes too narrow a type, and loses its fraction, time of day or offset")
def test_a_parameter_takes_the_final_type_of_its_neighbour(db):
    db.execute("CREATE TABLE t (is_free BOOLEAN, price DECIMAL(10,2), day DATE, at TIMESTAMP, instant TIMESTAMPTZ)")
    db.execute("INSERT INTO t VALUES (false, 100, NULL, '2024-01-02 10:00', '2024-01-02 10:00+00')")
    local, zoned = "2024-01-02 15:00", "2024-01-02 15:00+09"
    cases = [
        ("SELECT count(*) FROM t WHERE CASE WHEN is_free THEN day ELSE at END < $1", local, 1),
        ("SELECT count(*) FROM t WHERE CASE WHEN is_free THEN at ELSE instant END < $1", zoned, 0),
        ("SELECT count(*) FROM t WHERE coalesce(day, instant) < $1", zoned, 0),
        ("SELECT count(*) FROM t WHERE greatest(day, instant) < $1", zoned, 0),
        ("SELECT count(*) FROM (SELECT day FROM t UNION ALL SELECT at FROM t) AS u (x) WHERE x < $1", local, 1),
        ("SELECT extract(hour FROM age(instant, $1)) FROM t", zoned, 4),
        ("SELECT round($1, 2)", "1.005", Decimal("1.01")),
        ("SELECT sum(CASE WHEN is_free THEN 0 ELSE price END * $1) FROM t", "0.25", 25),
        ("SELECT sum(x * $1) FROM (SELECT 0 UNION ALL SELECT price FROM t) AS u (x)", "0.25", 25),
        ("SELECT extract(hour FROM at) * $1 FROM t", "0.5", 5),
        ("SELECT power(price, $1) FROM t", "0.5", 10),
    ]

    def answer(sql, value):
        db.pgconn.prepare(b"", sql.encode())
        # As asyncpg does, which sends the type that was described.
        if db.pgconn.describe_prepared(b"").param_type(0) in INTEGER_OIDS:
            value = str(int(Decimal(value)))
        return Decimal(str(db.execute(sql.replace("$1", "%s"), [value]).fetchone()[0]))

    wrong = [sql for sql, value, wanted in cases if answer(sql, value) != wanted]
    expect(not wrong, wrong)
