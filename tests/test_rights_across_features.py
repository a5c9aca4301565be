"""Rights hold where they meet snapshots and the history of queries."""

import base64
import contextlib
import json
import urllib.request

import pytest

from cluster import ask, fetch
from doors import log_in
from test_snapshots import as_of

NAMES = "SELECT user_name FROM system.query_history"


@pytest.fixture
def ann(cluster, db):
    """Sees only the first row of `pay`."""
    db.execute(
        """CREATE USER ann PASSWORD 'p'; CREATE SCHEMA AUTHORIZATION ann; CREATE SCHEMA vault;
           CREATE TABLE pay (who TEXT, salary INTEGER); INSERT INTO pay VALUES ('Ann', 10), ('Bob', 777);
           GRANT SELECT ON pay TO ann; ALTER TABLE pay ENABLE ROW LEVEL SECURITY;
           CREATE POLICY own ON pay USING (lower(who) = current_user)"""
    )
    db.execute("CREATE SNAPSHOT s")
    with contextlib.closing(log_in(cluster, "ann")) as ann:
        yield ann
    db.execute("DROP SNAPSHOT s")
    db.execute("DROP TABLE IF EXISTS pay, copied CASCADE; DROP SCHEMA ann, vault CASCADE; DROP ROLE ann")


@pytest.mark.parametrize(
    "making",
    [
        f"CREATE TEMP VIEW v AS {NAMES}",
        f"CREATE VIEW v AS SELECT '' AS user_name; CREATE OR REPLACE VIEW v AS {NAMES}",
        "CREATE MATERIALIZED VIEW v AS SELECT user_name, count(*) FROM system.query_history GROUP BY 1",
    ],
)
def test_no_uncommitted_view_reads_the_history(ann, making):
    ann.execute(NAMES)
    assert ask(ann, f"BEGIN; SET search_path = ann; SAVEPOINT before; {making}; TABLE v") == "0A000"
    assert ask(ann, "ROLLBACK TO before; TABLE v") == "42P01"


def test_the_costs_of_a_query_count_no_hidden_row(cluster, ann):
    for salary in 776, 777:
        assert ask(ann, f"SELECT count(*) FROM pay WHERE salary > {salary}") == [(0,)]
    login = {"Authorization": "Basic " + base64.b64encode(b"ann:p").decode()}
    address = cluster.coordinators[0].http + "/console/api/queries?containing=salary"
    listed = json.loads(fetch(urllib.request.Request(address, headers=login)))
    assert [(it["totals"]["scanned_rows"], it["totals"]["scanned_bytes"]) for it in listed] == [(0, 0)] * 2
    costs = "SELECT rows_read, bytes_read, memory_bytes FROM system.query_history"
    assert ask(ann, costs) == [(None, None, None)] * 2


def test_a_shape_has_no_part_of_a_number(ann):
    ask(ann, "SELECT 1.5e3, 4111_1111, 0xBEEF FROM pay")
    assert ask(ann, "SELECT shape FROM system.query_history") == [("SELECT ? FROM pay",)]


def test_a_restored_copy_opens_no_row_to_readers_of_all_data(db, ann):
    db.execute("GRANT pg_read_all_data TO ann; RESTORE TABLE pay AS copied FROM SNAPSHOT s")
    db.execute("DROP TABLE pay")
    db.execute("RESTORE TABLE pay FROM SNAPSHOT s")
    both = "SELECT count(*) FROM (TABLE pay UNION ALL TABLE copied) rows"
    assert [ask(db, both), ask(ann, both)] == [[(4,)], [(0,)]]


def test_a_move_to_a_closed_schema_closes_the_snapshots_too(db, ann):
    db.execute("ALTER TABLE pay SET SCHEMA vault")
    assert as_of(ann, "s", "TABLE pay") == "42501"
    db.execute("GRANT USAGE ON SCHEMA vault TO ann")
    assert as_of(ann, "s", "TABLE pay") == [("Ann", 10)]


def test_a_policy_needs_of_a_snapshot_only_the_columns_that_it_reads(db, ann):
    db.execute("ALTER TABLE pay ADD note TEXT; ALTER POLICY own ON pay USING (salary < 100)")
    assert as_of(ann, "s", "TABLE pay") == [("Ann", 10)]


def test_a_grant_on_a_view_opens_no_table_that_it_read_before(db, ann):
    db.execute("CREATE VIEW shown AS TABLE pay")
    db.execute("DROP SNAPSHOT s; CREATE SNAPSHOT s")
    db.execute(
        """ALTER TABLE pay RENAME TO copied; CREATE TABLE pay AS SELECT who, 0 AS salary FROM copied;
           CREATE OR REPLACE VIEW shown AS TABLE pay; GRANT SELECT ON shown TO ann"""
    )
    most = "SELECT max(salary) FROM shown"
    assert [ask(ann, most), as_of(ann, "s", most), as_of(db, "s", most)] == [[(0,)], "42501", [(777,)]]
