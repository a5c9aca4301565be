"""The benchmarks' comparison with DuckDB allows what ties allow, and nothing else."""

import runpy

import duckdb

from cluster import ROOT

difference = runpy.run_path(str(ROOT / "bench/comparison.py"))["difference_but_for_ties"]


def test_rows_that_tie_may_come_in_any_order():
    db = duckdb.connect()
    sql = "SELECT b FROM (VALUES (1, 'a'), (1, 'b'), (2, 'c'), (2, 'd'), (3, 'e')) t (a, b) ORDER BY a\nLIMIT 3;\n"
    expected = db.execute(sql).fetchall()
    answers = ("abc", "bad", "acb", "aac", "abe", "ab", "abcd")
    assert [got for got in answers if not difference(db, sql, expected, [*zip(got)])] == ["abc", "bad"]
