"""A purge also takes a row's values out of the catalog's statistics, and so out of later backups."""

import pytest

from known_bugs import expect, known_bug
from test_keys import SECRET

GREATEST = 4915199999876


@pytest.mark.parametrize("others", ["", ", (5)", f", ({GREATEST - 1})"])
def test_a_backup_lacks_the_greatest_value_once_that_is_erased(db, tmp_path, others):
    db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (phone BIGINT); INSERT INTO t VALUES ({GREATEST}) {others}")
    db.execute(f"DELETE FROM t WHERE phone = {GREATEST}")
    db.execute("VACUUM t")
    db.execute(f"BACKUP TABLE t TO '{tmp_path}'")
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert files and not [path for path in files if str(GREATEST).encode() in path.read_bytes()]


@known_bug("a purge leaves the values of a dropped column")
def test_a_backup_lacks_a_dropped_column_after_a_purge(db, tmp_path):
    db.execute(f"CREATE TABLE narrowed AS SELECT 1 AS id, '{SECRET}' AS secret")
    db.execute("ALTER TABLE narrowed DROP secret")
    db.execute("VACUUM narrowed")
    db.execute(f"BACKUP TABLE narrowed TO '{tmp_path}'")
    expect(not [path for path in tmp_path.rglob("*") if path.is_file() and SECRET.encode() in path.read_bytes()])
