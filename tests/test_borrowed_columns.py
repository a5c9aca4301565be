"""What workers do with the joined columns that they keep beside the facts: share, check, keep and erase them."""

import contextlib
import re
from collections import Counter

import psycopg
import pytest

from cluster import settings, wait_until
from test_summary_store import ORDERS, Mart

LINES = 2 * ORDERS
JOINED = "lines l LEFT JOIN orders o USING (account, id)"
BY_CHANNEL = f"SELECT channel, sum(units), count(*) FROM {JOINED} GROUP BY 1"


@pytest.fixture
def mart(start_cluster):
    with contextlib.closing(Mart(start_cluster(workers=1), "mart")) as mart:
        mart.db.execute("SET berth.query_cache = off; SET berth.hedging = off")
        yield mart


def check(mart, sql):
    """Returns how many rows were read with borrowed columns, had those made first, and were left to the join."""
    counts = lambda: Counter({how: mart.metric(f"berth_borrowed_{how}_rows") for how in ("read", "made", "joined")})
    before, rows = counts(), Counter(mart.db.execute(sql).fetchall())
    used = counts() - before
    mart.db.execute("SET berth.borrowed_columns = off")
    assert rows == Counter(mart.db.execute(sql).fetchall()), sql
    assert counts() - before == used
    mart.db.execute("RESET berth.borrowed_columns")
    return used


def test_one_query_leaves_a_column_for_all_others(mart):
    assert "borrowed left join" in str(mart.db.execute(f"EXPLAIN {BY_CHANNEL}").fetchall())
    assert check(mart, BY_CHANNEL) == {"read": LINES, "made": LINES}
    other = f"SELECT line, max(l.day) FROM {JOINED} WHERE channel <> 'channel 1' AND l.day > '2020-02-02' GROUP BY 1"
    assert set(check(mart, other)) == {"read"}


def test_a_lender_that_was_to_join_a_dimension_first_still_lends(mart):
    sql = """SELECT tier, channel, sum(units) FROM lines l JOIN orders o USING (account, id)
             JOIN accounts a ON a.account = o.account WHERE units + o.id <> 5 GROUP BY 1, 2"""
    assert check(mart, sql) == {"read": LINES, "made": LINES}
    mart.db.execute("UPDATE accounts SET tier = 'another' WHERE account = 7")
    assert check(mart, sql) == {"read": LINES}


def test_an_inner_join_borrows_none_of_its_keys(mart):
    inner = "FROM lines l JOIN orders o ON o.account = l.account AND o.id = l.id"
    mart.db.execute("DELETE FROM orders WHERE id % 1000 = 7")
    assert check(mart, f"SELECT channel, sum(units) {inner} GROUP BY 1") == {"read": LINES, "made": LINES}
    assert check(mart, f"SELECT channel, o.account, sum(o.id) {inner} GROUP BY 1, 2") == {"read": LINES}
    # Those of an outer join are NULL where a row has no partner.
    assert check(mart, f"SELECT channel, count(o.id) FROM {JOINED} GROUP BY 1")["made"] == LINES


@pytest.mark.parametrize("keyed", ["l", "o"])
def test_a_dimension_spares_both_tables_the_rows_of_other_keys(mart, keyed):
    sql = f"""SELECT tier, sum(units), sum(total) FROM lines l JOIN orders o ON o.account = l.account AND o.id = l.id
              JOIN accounts a ON a.account = {keyed}.account
              WHERE l.day >= '2020-02-01' AND l.day < '2020-04-01' AND channel = 'channel 1' AND tier <> 'tier 1' GROUP BY 1"""
    rows = Counter(mart.db.execute(sql).fetchall())
    (scan,) = (line for (line,) in mart.db.execute(f"EXPLAIN ANALYZE {sql}") if "scan mart.lines" in line)
    assert int(re.search(r"actual (\d+) rows", scan)[1]) < 0.7 * 6000, scan
    mart.db.execute("SET berth.optional_rules = off")
    assert len(rows) == 2 and rows == Counter(mart.db.execute(sql).fetchall())


def test_a_short_window_that_does_not_borrow_spares_most_of_the_other_table(mart):
    sql = """SELECT sum(units), max(l.day) FROM lines l JOIN orders o USING (account, id)
             WHERE l.day >= '2020-02-01' AND l.day < '2020-04-01' AND channel = 'channel 1' AND rep < 9"""
    assert not check(mart, sql)
    (scan,) = (line for (line,) in mart.db.execute(f"EXPLAIN ANALYZE {sql}") if "scan mart.orders" in line)
    matching = mart.db.execute("SELECT count(*) FROM orders WHERE channel = 'channel 1' AND rep < 9").fetchone()[0]
    assert 0 < int(re.search(r"actual (\d+) rows", scan)[1]) < matching / 5, scan


def test_only_a_changed_value_has_columns_made_again_and_only_near_its_key(mart):
    check(mart, BY_CHANNEL)
    mart.db.execute("UPDATE orders SET total = 0 WHERE id % 100 = 1")
    assert check(mart, BY_CHANNEL) == {"read": LINES}
    for change in ["UPDATE orders SET channel = NULL WHERE id = 50001", "DELETE FROM orders WHERE id = 30001"]:
        mart.db.execute(change)
        assert 0 < check(mart, BY_CHANNEL)["made"] < LINES / 10


def test_a_column_that_is_lent_shares_no_digest_with_the_same_one_as_a_key(mart):
    """A row whose `rep` is NULL joins nothing in the first query, and counts in the second."""
    by_rep = "SELECT rep, count(*) FROM lines JOIN orders USING (account, id) GROUP BY 1"
    as_key = "SELECT sum(units) FROM lines l JOIN orders o ON (l.account, l.id, l.units) = (o.account, o.id, o.rep)"
    for lot in range(3):
        assert check(mart, as_key)["read"] and check(mart, by_rep)["read"]
        assert mart.db.execute(f"DELETE FROM orders WHERE rep IS NULL AND id % 50 = {lot}").rowcount


def test_rows_with_two_partners_are_left_to_the_join(mart):
    mart.db.execute("INSERT INTO orders SELECT account, id, day + 400, rep, 'twin' FROM orders WHERE id = 50001")
    assert 0 < check(mart, BY_CHANNEL)["joined"] < LINES / 10
    mart.db.execute("DELETE FROM orders WHERE channel = 'twin'")
    assert not check(mart, BY_CHANNEL)["joined"]


def test_columns_are_made_in_less_memory_than_the_join_takes(mart):
    mart.db.execute("SET berth.query_memory = '2MB'")
    sql = BY_CHANNEL.replace("count(*)", "sum(total), max(weight)")
    assert "spilled" not in str(mart.db.execute(f"EXPLAIN ANALYZE {sql}").fetchall())
    assert check(mart, sql) == {"read": LINES}


def test_columns_outlast_a_restart_but_no_purge_and_give_no_rights(mart):
    mart.db.execute("UPDATE orders SET channel = 'a secret' WHERE id = 50001")
    check(mart, BY_CHANNEL)
    mart.db.execute("SET berth.query_cache = on")
    mart.await_disk("a marker")
    mart.db.execute("SET berth.query_cache = off")
    assert mart.has_on_disk("a secret")
    mart.cluster.workers[0].restart()
    assert check(mart, BY_CHANNEL) == {"read": LINES}

    mart.db.execute("CREATE ROLE clerk; GRANT USAGE ON SCHEMA mart TO clerk; GRANT SELECT ON lines TO clerk")
    mart.db.execute("SET ROLE clerk")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        mart.db.execute(BY_CHANNEL)
    mart.db.execute("RESET ROLE")

    mart.db.execute("DELETE FROM orders WHERE id = 50001")
    mart.db.execute("VACUUM orders")
    wait_until(lambda: not mart.has_on_disk("a secret"), "the value to be erased")


def test_one_long_text_is_left_to_the_join(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=256MiB cache=16MiB threads=1"))
    layout = "bucket_by = 'account', buckets = 8, colocate_with = 'sales'"
    query = "SELECT left(remark, 2), count(*) FROM items JOIN heads USING (account, id) GROUP BY 1 ORDER BY 1"
    with cluster.connect() as db:
        db.execute(f"""
            CREATE TABLE heads (account INT, id BIGINT, remark TEXT, PRIMARY KEY (account, id)) WITH ({layout});
            CREATE TABLE items (account INT, id BIGINT, day DATE) WITH ({layout}, partition_by = 'day');
            INSERT INTO heads SELECT n % 1000, n, 'r' || n % 3 FROM generate_series(1, 800000) n;
            INSERT INTO items SELECT n % 1000, n, DATE '2021-01-01' + (n / 7 + k) % 1400
            FROM generate_series(1, 800000) n, generate_series(1, 4) k""")
        cluster.vacuum("heads, items")
        db.execute("UPDATE heads SET remark = repeat('r', 30000000) WHERE id = 1")
        db.execute("SET berth.query_memory = '256MB'; SET berth.query_cache = off; SET berth.borrowed_columns = off")
        expected = db.execute(query).fetchall()
        db.execute("RESET berth.borrowed_columns; SET berth.hedging = off")
        assert db.execute(query).fetchall() == expected
    assert not cluster.sql("SELECT 1 FROM system.instances WHERE cause <> 'first'")
    assert all(cluster.workers[0].metric(f"berth_borrowed_{how}_rows") for how in ("read", "joined"))
