"""What the lake refuses, since it would lose a row or close a place."""

from cluster import ask
from lakes import text


def test_no_export_closes_its_place(db, tmp_path):
    text(tmp_path / "a.csv", "n\n1\n")
    for mark in "node.key", "worker.lock", "member/wal":
        assert ask(db, f"COPY (SELECT 1 AS n) TO '{tmp_path}/{mark}/below' (FORMAT parquet)") == "42501"
    assert ask(db, f"SELECT * FROM read_csv('{tmp_path}/a.csv')") == [(1,)]


def test_a_later_file_without_a_header_loses_no_row(db, tmp_path):
    text(tmp_path / "0.csv", "name,city\nann,oslo\n"), text(tmp_path / "1.csv", "bob,rome\ncy,paris\n")
    assert ask(db, f"SELECT count(*) FROM read_csv('{tmp_path}')") == "42804"
    assert ask(db, f"SELECT count(*) FROM read_csv('{tmp_path}', header => false)") == [(4,)]
    assert ask(db, f"SELECT count(*) FROM read_csv('{tmp_path}', header => true)") == [(2,)]


def test_a_row_that_has_a_columns_name_is_no_header(db, tmp_path):
    text(tmp_path / "0.csv", "name,city\nann,oslo\n"), text(tmp_path / "1.csv", "bob,city\ncy,paris\n")
    assert ask(db, f"SELECT count(*) FROM read_csv('{tmp_path}')") == "42804"
