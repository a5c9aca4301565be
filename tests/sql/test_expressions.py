"""Expressions, against what PostgreSQL prints for them. DuckDB has other functions, or other meanings.

`expressions.tsv` has each with its answer. After adding a line, let a PostgreSQL whose time zone is UTC fill them in:

    python3 tests/sql/test_expressions.py postgres://HOST/DATABASE
"""

import re
import sys
from pathlib import Path

import psycopg

ANSWERS = Path(__file__).with_name("expressions.tsv")
ONE_ROW = """
CREATE TABLE one (
  i INTEGER, f DOUBLE PRECISION, m DECIMAL(12, 2), s TEXT, b BOOLEAN, d DATE, t TIMESTAMP, z TIMESTAMPTZ);
INSERT INTO one VALUES
  (7, 2.5, 1234.56, 'Hello World', true, '2026-03-04', '2026-03-04 15:06:07.25', '2026-03-04 23:36:07+00')
"""


def cases():
    return [line.partition("\t")[::2] for line in ANSWERS.read_text().splitlines()]


def answer(db, expression):
    """In brackets, which keep its spaces in sight. A number has ten digits, however many its type would show."""
    try:
        cursor = db.execute(f"SELECT {expression} FROM one")
    except psycopg.Error as error:
        return f"error of class {error.sqlstate[:2]}"
    text = cursor.pgresult.get_value(0, 0)
    if text is None:
        return "NULL"
    is_number = re.fullmatch(r"(int\d|float\d|numeric)[^[]*", cursor.description[0].type_display)
    return f"{float(text):.10g}" if is_number else f"[{text.decode()}]"


def test_each_gives_what_postgresql_does(db):
    db.execute(ONE_ROW)
    answers = [(expression, expected, answer(db, expression)) for expression, expected in cases()]
    assert [each for each in answers if each[1] != each[2]] == []


if __name__ == "__main__":
    with psycopg.connect(sys.argv[1], autocommit=True) as postgres:
        postgres.execute(ONE_ROW.replace("TABLE", "TEMPORARY TABLE"))
        ANSWERS.write_text("".join(f"{expression}\t{answer(postgres, expression)}\n" for expression, _ in cases()))
