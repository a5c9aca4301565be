"""To find its NULLs, an IN reads its subquery three times. That must not multiply a plan where one reading is as good."""

import pytest

ITEMS = "(SELECT unnest(string_to_array(a, ',')::int[]))"
AT_LEAST = "(SELECT u.k FROM n u WHERE u.k > r.k AND u.k >= ALL (SELECT v.k FROM n v WHERE v.k < u.k))"


@pytest.fixture(scope="module", autouse=True)
def table(cluster):
    cluster.sql("CREATE TABLE n (k INT, a TEXT); INSERT INTO n VALUES (1, '1,2'), (2, '3'), (NULL, '3'), (3, NULL)")


def count_in_plan(db, sql, words):
    return sum(words in line for (line,) in db.execute(f"EXPLAIN {sql}"))


def test_one_that_reads_no_table_is_read_once(db):
    sql = f"SELECT k, k IN {ITEMS}, k NOT IN {ITEMS} FROM n ORDER BY 1"
    assert db.execute(sql).fetchall() == [(1, True, False), (2, False, True), (3, False, True), (None, None, None)]
    assert count_in_plan(db, f"SELECT k IN {ITEMS} FROM n", "string_to_array") == 1


def test_nested_ones_do_not_multiply_a_recursive_term(db):
    sql = (
        f"WITH RECURSIVE r AS (SELECT 0 AS k UNION SELECT k + 1 FROM r WHERE k + 9 NOT IN {AT_LEAST} AND k < 2) TABLE r"
    )
    assert sorted(db.execute(sql)) == [(0,), (1,), (2,)]
    assert count_in_plan(db, sql, "read ") < 20
