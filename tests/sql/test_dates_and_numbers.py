"""Numbers do not pass for dates as parameters either, but do in what earlier builds stored. `tests/slt` has the statements."""

import shutil
from datetime import date, datetime

import pytest

from cluster import ROOT, ask

INTEGER, BIGINT, UNKNOWN = 23, 20, 0


@pytest.mark.parametrize(
    ("sql", "parameters", "outcome"),
    [
        ("DELETE FROM crossings WHERE day < $1", [(INTEGER, b"20240105")], b"42883"),
        ("DELETE FROM crossings WHERE name = $1 AND day < 20240105", [(UNKNOWN, b"a")], b"42883"),
        ("INSERT INTO crossings (at) VALUES ($1)", [(BIGINT, b"1700000000")], b"42804"),
        ("UPDATE crossings SET day = $1", [(INTEGER, b"20240105")], b"42804"),
        ("DELETE FROM crossings WHERE day < $1", [(UNKNOWN, b"20240105")], 1),
        ("DELETE FROM crossings WHERE day < current_date - $1", [(INTEGER, b"7")], 1),
        ("DELETE FROM crossings WHERE day < current_date - $1", [(INTEGER, None)], 0),
        ("DELETE FROM crossings WHERE day - $1 < $2", [(UNKNOWN, b"2024-01-01"), (UNKNOWN, b"7")], 1),
        ("DELETE FROM crossings WHERE day BETWEEN $1 AND $1 + 7", [(UNKNOWN, b"2024-01-01")], 1),
        ("INSERT INTO crossings (day) SELECT day - $1 FROM crossings", [(INTEGER, b"7")], 1),
    ],
)
def test_a_parameter_beside_a_date(db, sql, parameters, outcome):
    db.execute("CREATE TEMP TABLE crossings (name TEXT, day DATE, at TIMESTAMP)")
    db.execute("INSERT INTO crossings VALUES ('a', '2024-01-01')")
    kinds, values = zip(*parameters, strict=True)
    done = db.pgconn.exec_params(sql.encode(), values, kinds)
    assert (done.error_field(ord("C")) or done.command_tuples) == outcome, done.error_message


def test_an_earlier_builds_views_and_defaults_keep_their_meaning(db, tmp_path):
    """`sailings` has `at TIMESTAMP DEFAULT 0`. The view `late` and the materialized `late_count` have `day > 5`."""
    shutil.unpack_archive(ROOT / "tests/compat/backups/fcc8f3c-dates-and-numbers.tar.xz", tmp_path)
    db.execute(f"RESTORE FROM '{tmp_path}'")
    epoch = [(datetime(1970, 1, 1),)]
    assert ask(db, "INSERT INTO sailings (id, day) VALUES (3, '1970-01-08') RETURNING at") == epoch
    assert ask(db, "INSERT INTO sailings VALUES (4, NULL, DEFAULT) RETURNING at") == epoch
    assert ask(db, "UPDATE sailings SET at = DEFAULT WHERE id = 1 RETURNING at") == epoch
    with db.cursor().copy("COPY sailings (id, day) FROM STDIN") as rows:
        rows.write_row((5, date(1970, 1, 1)))
    assert ask(db, "SELECT DISTINCT at FROM sailings") == epoch
    assert ask(db, "SELECT * FROM late ORDER BY id") == [(2, 19723), (3, 7)]
    assert ask(db, "TABLE late_count") == [(2,)]
    assert ask(db, "SELECT 1 FROM late JOIN sailings USING (id) WHERE day > days") == "42883"
