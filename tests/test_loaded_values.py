"""A load or a restore stores the values that fit their columns, and no others."""

from decimal import Decimal

import pyarrow as pa
import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401

# ruff: noqa: F811


def test_one_large_batch_of_long_decimals_goes_into_a_numeric(db):
    values = [Decimal(n) / 7 for n in range(100_000)]
    table, sink = pa.table({"v": values}), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    db.execute("CREATE TABLE t (v NUMERIC)")
    with db.cursor().copy("COPY t FROM STDIN (FORMAT arrow)") as copy:
        copy.write(sink.getvalue().to_pybytes())
    assert [v for (v,) in ask(db, "SELECT v FROM t ORDER BY v")] == values


def test_many_long_numerics_are_inserted(db):
    db.execute("CREATE TABLE t (n INT, v NUMERIC); INSERT INTO t SELECT n, 1e400 FROM generate_series(1, 10000) n")
    assert ask(db, "SELECT count(*) FROM t WHERE v = 1e400") == [(10_000,)]


@pytest.mark.parametrize(("default", "outcome"), [("pending", "42804"), ("new", [("new",)])])
def test_a_restore_gives_a_later_column_only_a_default_that_still_fits(db, default, outcome):
    db.execute("CREATE TABLE t AS SELECT 1 AS n")
    db.execute(f"CREATE SNAPSHOT before_{default}")
    db.execute(f"ALTER TABLE t ADD state VARCHAR(10) DEFAULT '{default}'")
    db.execute("UPDATE t SET state = 'old'")
    db.execute("ALTER TABLE t ALTER state DROP DEFAULT, ALTER state TYPE VARCHAR(3)")
    assert (ask(db, f"RESTORE TABLE t FROM SNAPSHOT before_{default}") or ask(db, "SELECT state FROM t")) == outcome
    db.execute(f"DROP SNAPSHOT before_{default}")
