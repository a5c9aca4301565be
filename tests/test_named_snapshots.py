"""Only an admin who asks for it takes anything from a named snapshot, and no snapshot loses a table without need."""

import pytest

from cluster import ask, settings, wait_until
from doors import over_flight
from test_keys import SECRET, files_with, keep_secret
from test_snapshots import as_of, db, log_in, make, take_automatic

__all__ = ["db"]
TOTAL, RIGHT = "SELECT count(*), sum(n) FROM t", [(1000, 1000)]


def notices_of(db, sql):
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(sql)
    return list(notices)


@pytest.mark.parametrize("change", ["DELETE FROM t", "TRUNCATE t"])
def test_vacuum_names_the_snapshot_whose_rows_go_only_with_it(start_cluster, change):
    cluster = start_cluster(workers=3)
    keep_secret(cluster)
    with cluster.connect() as db:
        db.execute("CREATE SNAPSHOT year_end")
        db.execute(change)
        notices = notices_of(db, "VACUUM")
        assert as_of(db, "year_end", "TABLE t") == [(1, SECRET)]
        assert notices == ['snapshot "year_end" keeps deleted rows on the disks, until it is dropped']
        db.execute("DROP SNAPSHOT year_end")
        wait_until(lambda: not files_with(cluster, SECRET), "the row to be gone")


def test_flight_sql_has_no_notices_and_so_names_the_snapshot_in_an_error(cluster, db):
    make(db)
    db.execute("CREATE USER chief SUPERUSER PASSWORD 'p'")
    db.execute("CREATE SNAPSHOT year_end")
    db.execute("DELETE FROM t WHERE id > 1")
    statements = f"VACUUM {db.schema}.t", f"DROP TABLE {db.schema}.t PURGE"
    for statement in statements:
        told = over_flight(cluster, "chief", statement)
        assert "2BP01" in told and '"year_end"' in told
    assert (as_of(db, "year_end", TOTAL), ask(db, TOTAL)) == (RIGHT, [(1, 1)])
    db.execute("DROP SNAPSHOT year_end")
    assert [over_flight(cluster, "chief", statement) for statement in statements] == [[], []]


def test_purge_after_spares_a_named_snapshot_and_no_later_row(start_cluster):
    cluster = start_cluster(workers=3, flags=settings(coordinator="purge-after=20s"))
    keep_secret(cluster)
    later = SECRET[::-1]
    with cluster.connect() as db:
        db.execute("CREATE SNAPSHOT year_end")
        db.execute(f"UPDATE t SET secret = '{later}'")
        automatic = take_automatic(db)
        db.execute("DELETE FROM t")
        wait_until(lambda: as_of(db, automatic, "TABLE t") == "72000", "the automatic snapshot to let go", 90)
        wait_until(lambda: not files_with(cluster, later), "the later row to be gone")
        assert as_of(db, "year_end", "TABLE t") == [(1, SECRET)]


def test_only_an_admin_purges_a_table_from_a_named_snapshot_and_is_told(cluster, db):
    with log_in(cluster, db, "owner") as owner:
        make(owner)
        db.execute("CREATE SNAPSHOT s")
        make(owner, "later")
        assert notices_of(owner, "DROP TABLE later PURGE") == []
        assert "recycle bin" in "".join(notices_of(owner, "TRUNCATE t; DROP TABLE t PURGE"))
        assert ask(owner, "PURGE TABLE t") == "42501"
    assert as_of(db, "s", TOTAL) == RIGHT
    assert notices_of(db, "PURGE TABLE t") == [f'snapshot "s" loses "{db.schema}.t"']
    assert as_of(db, "s", TOTAL) == "72000"


@pytest.mark.parametrize("change", ["TRUNCATE t", "ALTER TABLE t SET (buckets = 3)"])
def test_an_owner_purges_nothing_from_a_named_snapshot_under_a_new_id_and_name(cluster, db, change):
    with log_in(cluster, db, f"owner_{db.schema}") as owner:
        make(owner)
        db.execute("CREATE SNAPSHOT s")
        notices = notices_of(owner, f"BEGIN; {change}; ALTER TABLE t RENAME TO old; DROP TABLE old PURGE; COMMIT")
    assert as_of(db, "s", TOTAL) == RIGHT
    assert "recycle bin" in "".join(notices)


@pytest.mark.parametrize(
    "purge", ["DROP TABLE t PURGE", "TRUNCATE t; DROP TABLE t PURGE", "DROP TABLE t; PURGE TABLE t"]
)
def test_an_owners_purge_conflicts_with_a_named_snapshot_from_before_its_commit(cluster, db, purge):
    with log_in(cluster, db, f"owner_{db.schema}") as owner:
        make(owner)
        owner.execute(f"BEGIN; {purge}")
        db.execute("CREATE SNAPSHOT s")
        assert ask(owner, "COMMIT") == "40001"
    assert as_of(db, "s", TOTAL) == ask(db, TOTAL) == RIGHT


@pytest.mark.parametrize("change", ["DELETE FROM t", "TRUNCATE t"])
def test_a_vacuum_reaches_automatic_snapshots_once_the_last_named_one_is_dropped(start_cluster, change):
    cluster = start_cluster(workers=3)
    keep_secret(cluster)
    with cluster.connect() as db:
        make(db, "unvacuumed")
        automatic = take_automatic(db)
        db.execute("CREATE SNAPSHOT a")
        db.execute("CREATE SNAPSHOT b")
        for statement in change, "DELETE FROM unvacuumed", "VACUUM t", "DROP SNAPSHOT a":
            db.execute(statement)
        assert as_of(db, "b", "TABLE t") == [(1, SECRET)]
        db.execute("DROP SNAPSHOT b")
        assert as_of(db, automatic, "TABLE t") == "72000"
        assert as_of(db, automatic, "SELECT count(*) FROM unvacuumed") == [(1000,)]
        wait_until(lambda: not files_with(cluster, SECRET), "the row to be gone")


def test_a_table_that_its_own_commit_pushes_out_of_the_bin_stays_in_snapshots(start_cluster):
    with start_cluster(workers=1).connect() as db:
        db.execute("CREATE SCHEMA many")
        for number in range(1002):
            db.execute(f"CREATE TABLE many.t{number} (n INT) WITH (buckets = 1)")
        db.execute("CREATE SNAPSHOT s")
        db.execute("DROP SCHEMA many CASCADE")
        assert ask(db, "SELECT erased_tables FROM system.snapshots") == [(0,)]


def test_a_purge_of_an_empty_table_takes_it_from_no_later_snapshot(cluster, db):
    make(db)
    with db.transaction():
        db.execute("TRUNCATE t")
        cluster.sql(f"VACUUM {db.schema}.t")
    db.execute("VACUUM t")
    db.execute("INSERT INTO t VALUES (1, 1)")
    name = take_automatic(db)
    db.execute("DELETE FROM t")
    assert as_of(db, name, "TABLE t") == [(1, 1)]


@pytest.mark.parametrize("first, left", [("SELECT 1", RIGHT), ("TRUNCATE t", "72000"), ("DELETE FROM t", "72000")])
def test_a_change_of_layout_alone_loses_no_row_for_vacuum_to_erase(db, first, left):
    make(db)
    name = take_automatic(db)
    for statement in first, "ALTER TABLE t SET (buckets = 8)", "ALTER TABLE t SET (buckets = 2)", "VACUUM t":
        db.execute(statement)
    assert as_of(db, name, TOTAL) == left


@pytest.mark.parametrize("other", ["SELECT 1", "INSERT INTO t VALUES (0, 0)", "TRUNCATE t", "DELETE FROM t"])
@pytest.mark.parametrize("place", range(3))
def test_nor_does_one_inside_a_transaction(db, other, place):
    make(db)
    name, statements = take_automatic(db), ["ALTER TABLE t SET (buckets = 8)", "ALTER TABLE t SET (buckets = 2)"]
    statements.insert(place, other)
    for statement in "BEGIN", *statements, "COMMIT", "VACUUM t":
        db.execute(statement)
    assert as_of(db, name, TOTAL) == ("72000" if other.endswith(" t") else RIGHT)


def test_a_table_that_has_left_the_bin_comes_back_to_the_admins_with_its_row_security(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(coordinator="keep-dropped=1s"))
    with cluster.connect() as db:
        make(db)
        db.execute("CREATE SNAPSHOT s")
        db.execute("ALTER TABLE t SET (buckets = 8)")
        db.execute("CREATE ROLE etl; ALTER TABLE t OWNER TO etl; ALTER TABLE t ENABLE ROW LEVEL SECURITY")
        db.execute("DROP TABLE t")
        wait_until(lambda: cluster.workers[0].metric("berth_replicas") == 4, "only the snapshot to have the table")
        db.execute("RESTORE TABLE t FROM SNAPSHOT s")
        assert ask(db, "SELECT tableowner, rowsecurity FROM pg_tables WHERE tablename = 't'") == [("admin", True)]


def options_of(db):
    return set(ask(db, "SELECT reloptions FROM pg_class WHERE oid = 't'::regclass")[0][0])


def test_finer_partitions_can_be_undone_as_a_shorter_retention_can(db):
    db.execute(
        "CREATE TABLE t (day DATE) WITH (partition_by = 'day', partition_interval = 'year', retention = '1 day')"
    )
    db.execute("INSERT INTO t VALUES (current_date)")
    db.execute("ALTER TABLE t SET (partition_interval = 'day')")
    [(name,)] = ask(db, "SELECT name FROM system.snapshots WHERE kind = 'retention'")
    db.execute(f"RESTORE TABLE t FROM SNAPSHOT {name}")
    assert "partition_interval=year" in options_of(db) and ask(db, "SELECT count(*) FROM t") == [(1,)]


def test_a_restore_shortens_no_retention(db):
    db.execute("CREATE TABLE t (day DATE) WITH (partition_by = 'day', retention = '365 days')")
    db.execute("CREATE SNAPSHOT s")
    db.execute("ALTER TABLE t SET (retention = '13 months')")
    db.execute("RESTORE TABLE t FROM SNAPSHOT s")
    assert "retention=1 year 1 month" in options_of(db)


@pytest.mark.parametrize("name, naming", [("t", ""), ("twin", "AS twin")])
def test_a_table_keeps_its_retention_through_a_restore_only_if_no_row_would_expire(db, name, naming):
    db.execute("CREATE TABLE t (day DATE) WITH (partition_by = 'day', retention = '30 days')")
    db.execute("INSERT INTO t VALUES (current_date)")
    db.execute("CREATE SNAPSHOT young")
    # The late row may expire before the snapshot is taken.
    while True:
        db.execute("INSERT INTO t VALUES (current_date - 100)")
        db.execute("CREATE SNAPSHOT late")
        if as_of(db, "late", "SELECT count(*) > 1 FROM t") == [(True,)]:
            break
        db.execute("DROP SNAPSHOT late")
    for snapshot, has_retention in ("young", True), ("late", False):
        db.execute(f"DROP TABLE IF EXISTS twin; RESTORE TABLE t {naming} FROM SNAPSHOT {snapshot}")
        [(options,)] = ask(db, f"SELECT reloptions FROM pg_class WHERE oid = '{name}'::regclass")
        assert ("retention=30 days" in options) == has_retention
    assert ask(db, f"SELECT count(*) > 1 FROM {name}") == [(True,)]


def test_a_snapshot_lists_its_tables_after_one_is_purged(db):
    db.execute("CREATE TABLE t (n INT) WITH (buckets = 7); CREATE TABLE other (n INT)")
    db.execute("CREATE SNAPSHOT both_tables")
    db.execute("DROP TABLE t PURGE")
    listed = f"SELECT reloptions FROM pg_class WHERE relname = 't' AND relnamespace = '{db.schema}'::regnamespace"
    wait_until(lambda: "replicas" not in str(as_of(db, "both_tables", listed)), "its workers to be forgotten")
    assert as_of(db, "both_tables", listed) == [(["bucket_by=n", "buckets=7"],)]


def test_no_further_one_is_taken_while_named_snapshots_fill_their_share_of_memory(start_cluster):
    with start_cluster(workers=1, flags=settings(worker="cache=64KiB")).connect() as db:
        make(db, options="buckets = 64")
        db.execute("VACUUM t")
        db.execute("CREATE SNAPSHOT s")
        db.execute("UPDATE t SET n = 2")
        db.execute("VACUUM t")
        one_more = lambda: ask(db, "CREATE SNAPSHOT further") or ask(db, "DROP SNAPSHOT further")
        assert wait_until(one_more, "only the snapshot to have its files") == "54001"
        assert as_of(db, "s", TOTAL) == RIGHT
        db.execute("DROP SNAPSHOT s")
        assert one_more() is None
