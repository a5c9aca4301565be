"""The lake's open bugs."""

from cluster import ask
from known_bugs import expect, known_bug
from lakes import text


@known_bug("a refused export leaves a folder that marks its place as a node's own")
def test_no_export_closes_its_place(db, tmp_path):
    text(tmp_path / "a.csv", "n\n1\n")
    ask(db, f"COPY (SELECT 1 AS n) TO '{tmp_path}/node.key/below' (FORMAT parquet)")
    expect(ask(db, f"SELECT * FROM read_csv('{tmp_path}/a.csv')") == [(1,)])


@known_bug("read_csv takes a later file's first row of text for a header")
def test_a_later_file_without_a_header_loses_no_row(db, tmp_path):
    text(tmp_path / "0.csv", "name,city\nann,oslo\n"), text(tmp_path / "1.csv", "bob,rome\ncy,paris\n")
    expect(ask(db, f"SELECT count(*) FROM read_csv('{tmp_path}')") in ([(3,)], "22P04", "42804"))
