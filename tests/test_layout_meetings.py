"""Where a change of layout meets VACUUM, snapshots and open DDL."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask, comes_true, wait_until
from test_ddl_layout import connect, db, numbers  # noqa: F401
from test_layout_online import held_up
from test_snapshots import as_of, take_automatic

# ruff: noqa: F811

CHANGE = "ALTER TABLE t SET (buckets = 3)"
SUM = "SELECT sum(id) FROM t"


def test_a_vacuum_during_the_copy_spares_the_snapshots_that_come_after_it(db, connect):
    numbers(db)
    with held_up(connect, CHANGE):
        db.execute("VACUUM t")
        later = take_automatic(db)
    db.execute("DELETE FROM t")
    assert not comes_true(lambda: as_of(db, later, SUM) != [(5050,)], 4)
    db.execute("VACUUM t")
    assert as_of(db, later, SUM) == "72000"


def test_a_vacuum_follows_a_table_that_switches_before_its_turn(db, connect):
    for table in "t", "u":
        numbers(db, table)
    earlier = take_automatic(db)
    db.execute("DELETE FROM t WHERE id = 1; DELETE FROM u WHERE id = 1")
    changer = connect()
    changer.execute(f"BEGIN; {CHANGE}")
    with ThreadPoolExecutor() as pool:
        vacuum = pool.submit(ask, connect(), f"VACUUM {'u, ' * 300}t")
        wait_until(lambda: as_of(db, earlier, "TABLE u") == "72000", "the VACUUM to begin")
        changer.execute("COMMIT")
    assert vacuum.result() is None and as_of(db, earlier, SUM) == "72000"


@pytest.mark.parametrize("rival", [CHANGE, "TRUNCATE t"])
@pytest.mark.parametrize("then", ["TABLE t", "CREATE TABLE t (other INT)"])
def test_a_transaction_does_not_find_the_successor_of_a_table_that_it_has_dropped(db, connect, rival, then):
    numbers(db)
    dropper = connect()
    dropper.execute("BEGIN; DROP TABLE t")
    db.execute(rival)
    assert ask(dropper, then) == "40001"


def test_plain_inserts_of_keys_on_both_sides_of_the_switch_are_carried_over(db, connect):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY) WITH (buckets = 1)")
    writer = connect()
    writer.execute("BEGIN; INSERT INTO t VALUES (1)")
    db.execute(CHANGE)
    outcome = ask(writer, "INSERT INTO t VALUES (2)")
    writer.execute("COMMIT")
    assert (outcome, ask(db, SUM)) == (None, [(3,)])


def test_keys_that_are_carried_over_are_still_checked_and_rolled_back(db, connect):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY) WITH (buckets = 1)")
    writer = connect()
    writer.execute("BEGIN; INSERT INTO t VALUES (1); SAVEPOINT s; INSERT INTO t VALUES (2)")
    db.execute(CHANGE)
    assert ask(writer, "INSERT INTO t VALUES (1)") == "23505"
    writer.execute("ROLLBACK TO s; INSERT INTO t VALUES (4); COMMIT")
    assert ask(db, SUM) == [(5,)]
