"""The optimiser's rules change no answer. BERTH_TEST_SEED and BERTH_TEST_STATEMENTS make it a longer hunt."""

import os

import pytest

from random_nests import VALUES, Nests

SEED = int(os.environ.get("BERTH_TEST_SEED", "1"))
STATEMENTS = int(os.environ.get("BERTH_TEST_STATEMENTS", "60"))
# The only error that a statement may get. It depends on the plan.
REFUSAL = "a subquery of a recursive term over rows that could differ"


def answer(db, sql):
    """The rows as sorted text, or the error. Whatever it writes is rolled back."""
    result = db.pgconn.exec_(f"BEGIN; {sql}".encode())
    db.execute("ROLLBACK")
    if result.error_message:
        return f"{result.error_field(ord('C')).decode()} {result.error_message.decode()}"
    return sorted(str([result.get_value(row, at) for at in range(result.nfields)]) for row in range(result.ntuples))


@pytest.mark.parametrize("kind", VALUES)
def test_answers_are_the_same_without_them(cluster, db, kind):
    nests = Nests(kind, SEED)
    schema = f"nests_{list(VALUES).index(kind)}"
    setup = [f"CREATE SCHEMA {schema}", f"SET search_path = {schema}", *nests.setup()]
    for sql in setup:
        db.execute(sql)
    with_rows = 0
    with cluster.connect() as plain:
        plain.execute(f"SET search_path = {schema}; SET berth.optional_rules = off")
        for _ in range(STATEMENTS):
            sql = nests.statement()
            expected, found, script = answer(plain, sql), answer(db, sql), ";\n".join([*setup, sql])
            if REFUSAL in expected or REFUSAL in found:
                continue
            assert isinstance(expected, list), f"{expected}\n{script}"
            assert found == expected, script
            with_rows += bool(expected)
    assert with_rows >= STATEMENTS / 3, "empty answers prove little"


def test_the_setting_leaves_them_out(db):
    db.execute("CREATE TABLE berths (n INTEGER)")
    sql = "EXPLAIN SELECT 1 UNION ALL SELECT n FROM berths WHERE false"
    assert "scan berths" not in str(db.execute(sql).fetchall())
    db.execute("SET berth.optional_rules = off")
    assert "scan berths" in str(db.execute(sql).fetchall())
