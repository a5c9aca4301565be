"""A statement that removes rows unread conflicts with every write since its transaction first read the table."""

import pytest
from psycopg import errors

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401

# ruff: noqa: F811

TABLE = "(day DATE, id INT, n INT) WITH (partition_by = 'day', bucket_by = 'id', buckets = 2)"
ADD = "INSERT INTO t VALUES ('2026-03-06', 2, 2)"
OVERWRITE = "INSERT OVERWRITE t PARTITION ('2026-03-01') SELECT DATE '2026-03-05', 1, 10"
REMOVALS = [OVERWRITE, "EXECUTE overwrite", "ALTER TABLE t DROP PARTITION ('2026-03-01')", "TRUNCATE t", "DROP TABLE t"]
RIVALS = {
    "insert": [ADD],
    "layout": [ADD, "ALTER TABLE t SET (buckets = 3)"],
    "truncate": ["TRUNCATE t", ADD],
    "swap of older rows": ["DROP TABLE t; ALTER TABLE ready RENAME TO t"],
}


def create(db):
    db.execute(f"CREATE TABLE t {TABLE}; INSERT INTO t VALUES ('2026-03-05', 1, 1)")
    db.execute(f"CREATE TABLE ready {TABLE}; INSERT INTO ready VALUES ('2026-03-06', 2, 2)")
    db.execute(f"PREPARE overwrite AS {OVERWRITE}")


@pytest.mark.parametrize("has_begin", [True, False])
@pytest.mark.parametrize("rival", RIVALS)
@pytest.mark.parametrize("removal", REMOVALS)
def test_a_row_that_the_read_missed_is_kept(db, connect, removal, rival, has_begin):
    create(db)
    other = connect()
    with pytest.raises(errors.SerializationFailure), db.pipeline():
        if has_begin:
            db.execute("BEGIN")
        assert db.execute("SELECT id FROM t").fetchall() == [(1,)]
        for statement in RIVALS[rival]:
            other.execute(statement)
        db.execute(removal)
        if has_begin:
            db.execute("COMMIT")
    assert (2,) in ask(other, "SELECT id FROM t")


@pytest.mark.parametrize("removal", REMOVALS)
def test_a_read_is_no_conflict_if_nobody_writes(db, removal):
    create(db)
    db.execute(f"TABLE t; {removal}")
    assert ask(db, "SELECT n FROM t") in ([(10,)], [], "42P01")


def test_a_transaction_may_read_what_it_has_swapped_in_itself(db):
    create(db)
    db.execute("ALTER TABLE t RENAME TO old; ALTER TABLE ready RENAME TO t; TABLE t; DROP TABLE old")
    assert ask(db, "SELECT id FROM t") == [(2,)]


@pytest.mark.parametrize("tables", ["", "TABLE t"])
@pytest.mark.parametrize("is_written", [True, False])
def test_a_backup_counts_as_a_read(db, connect, tmp_path, tables, is_written):
    create(db)
    db.execute(f"BEGIN; BACKUP {tables} TO '{tmp_path}'")
    if is_written:
        connect().execute(ADD)
    assert ask(db, "TRUNCATE t; COMMIT") == ("40001" if is_written else None)
    assert ask(db, "SELECT count(*) FROM t") == [(2 * is_written,)]


def test_a_new_layout_does_not_carry_uncommitted_rows_over_a_truncate(db, connect):
    create(db)
    writer = connect()
    writer.execute(f"BEGIN; {ADD}")
    db.execute("TRUNCATE t")
    db.execute("ALTER TABLE t SET (buckets = 3)")
    assert (ask(writer, "COMMIT"), ask(db, "TABLE t")) == ("40001", [])
