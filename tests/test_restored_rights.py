"""Policies and views that come back, by a restore or UNDROP, read the columns and bind the roles that they did."""

import subprocess

import pytest

from cluster import ask
from doors import log_in

IN_ORDER = "analyst TEXT, manager TEXT, region TEXT"
SWAPPED, OTHER = "manager TEXT, analyst TEXT, region TEXT", "boss TEXT, manager TEXT, region TEXT"
NORTH = [("north",)]
ORDERS = """CREATE TABLE orders AS SELECT unnest(ARRAY['north', 'south']) AS region;
            GRANT SELECT ON orders TO PUBLIC; ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own ON orders USING (region IN (SELECT region FROM territories WHERE analyst = current_user))"""
BIND = "ALTER POLICY own ON orders USING (region IN (SELECT region FROM territories WHERE analyst = current_user))"


@pytest.fixture(scope="module", autouse=True)
def roles(cluster):
    cluster.sql("CREATE USER ann PASSWORD 'p'")


def territories(columns, name="territories"):
    return f"""CREATE TABLE {name} ({columns}); GRANT SELECT ON {name} TO ann;
               INSERT INTO {name} VALUES ('ann', 'bob', 'north'), ('bob', 'ann', 'south')"""


@pytest.fixture
def ann(cluster, db):
    db.execute(f"{territories(IN_ORDER)}; {ORDERS}")
    with log_in(cluster, "ann") as ann:
        yield ann
    db.execute("DROP TABLE IF EXISTS orders, territories CASCADE PURGE")


@pytest.fixture(params=["UNDROP", "BACKUP", "BACKUP TABLE orders"])
def drop_orders(db, tmp_path, request):
    """Gives the statement that brings it back."""

    def drop():
        if request.param != "UNDROP":
            db.execute(f"{request.param} TO '{tmp_path}'")
        db.execute("DROP TABLE orders")
        return "UNDROP TABLE orders" if request.param == "UNDROP" else f"RESTORE TABLE orders FROM '{tmp_path}'"

    return drop


@pytest.mark.parametrize("columns", [SWAPPED, OTHER])
def test_a_policy_that_comes_back_reads_no_other_column(db, ann, drop_orders, columns):
    db.execute(territories(columns, "successor"))
    bring_back = drop_orders()
    db.execute("DROP TABLE territories; ALTER TABLE successor RENAME TO territories")
    db.execute(bring_back)
    assert ask(ann, "TABLE orders") == "2BP01"
    for later in columns, IN_ORDER:
        db.execute(f"DROP TABLE territories; {territories(later)}")
        assert ask(ann, "TABLE orders") == "2BP01"
    db.execute(BIND)
    assert ask(ann, "TABLE orders") == NORTH


def test_it_reads_a_table_that_the_admins_have_put_in_the_place_of_its_own_once_they_bind_it(db, ann, drop_orders):
    bring_back = drop_orders()
    db.execute("DROP TABLE territories")
    db.execute(territories(IN_ORDER))
    db.execute(bring_back)
    assert ask(ann, "TABLE orders") == "2BP01"
    db.execute(BIND)
    assert ask(ann, "TABLE orders") == NORTH


def test_it_finds_a_column_that_was_renamed_before_or_after(db, ann, drop_orders):
    db.execute("ALTER TABLE territories RENAME analyst TO who")
    bring_back = drop_orders()
    db.execute("ALTER TABLE territories RENAME who TO person")
    db.execute("TRUNCATE territories; INSERT INTO territories VALUES ('ann', 'bob', 'north')")
    db.execute(bring_back)
    assert ask(ann, "TABLE orders") == NORTH


def test_both_tables_come_back_together_after_a_rename(start_cluster, db, ann, tmp_path):
    db.execute("ALTER TABLE territories RENAME analyst TO who")
    db.execute(f"BACKUP TO '{tmp_path}/backup'")
    other = start_cluster(workers=1)
    other.sql(f"RESTORE FROM '{tmp_path}/backup'")
    other.sql("TRUNCATE territories; INSERT INTO territories VALUES ('ann', 'bob', 'north')")
    with log_in(other, "ann") as there:
        assert ask(there, "TABLE orders") == NORTH


def test_undrop_knows_of_a_rename_from_before_a_restore(db, ann, tmp_path):
    db.execute("ALTER TABLE territories RENAME analyst TO who")
    db.execute(f"BACKUP TO '{tmp_path}'")
    db.execute("DROP TABLE orders, territories PURGE")
    db.execute(f"RESTORE FROM '{tmp_path}'")
    db.execute("DROP TABLE orders")
    db.execute("UNDROP TABLE orders")
    assert ask(ann, "TABLE orders") == NORTH


@pytest.mark.parametrize("apart", [False, True])
@pytest.mark.parametrize(("tables", "seen"), [(["territories", "orders"], NORTH), (["orders", "territories"], "2BP01")])
def test_its_table_must_be_restored_first(db, ann, tmp_path, apart, tables, seen):
    db.execute("ALTER TABLE territories RENAME analyst TO who")
    for table in tables:
        db.execute(f"BACKUP {f'TABLE {table}' if apart else ''} TO '{tmp_path / table}'")
    db.execute("DROP TABLE orders, territories")
    for table in tables:
        db.execute(f"RESTORE TABLE {table} FROM '{tmp_path / table}'")
    assert ask(ann, "TABLE orders") == seen
    db.execute(BIND.replace("analyst", "who"))
    assert ask(ann, "TABLE orders") == NORTH


def test_a_policy_whose_column_was_widened_shows_nothing_until_it_is_made_again(db, ann, tmp_path):
    db.execute("ALTER TABLE territories ADD rank INT DEFAULT 1")
    policy = """ALTER POLICY own ON orders
                USING (region IN (SELECT region FROM territories WHERE analyst = current_user AND rank = 1))"""
    db.execute(policy)
    db.execute(f"BACKUP TO '{tmp_path}'")
    db.execute("DROP TABLE orders")
    db.execute("ALTER TABLE territories ALTER rank TYPE BIGINT")
    db.execute(f"RESTORE TABLE orders FROM '{tmp_path}'")
    assert (ask(db, "SELECT count(*) FROM orders"), ask(ann, "TABLE orders")) == ([(2,)], "2BP01")
    db.execute(policy)
    assert ask(ann, "TABLE orders") == NORTH


@pytest.mark.parametrize("restore", ["RESTORE", "RESTORE TABLE analysts"])
def test_a_view_from_a_partial_backup_reads_no_other_column(db, ann, tmp_path, restore):
    db.execute("CREATE VIEW analysts AS SELECT analyst FROM territories WHERE region = 'north'")
    db.execute(f"BACKUP TABLE analysts TO '{tmp_path}'")
    db.execute(f"DROP TABLE orders, territories CASCADE; {territories(SWAPPED)}")
    assert ask(db, f"{restore} FROM '{tmp_path}'") == "2BP01"
    db.execute(f"DROP TABLE territories; {territories(IN_ORDER)}")
    db.execute(f"{restore} FROM '{tmp_path}'")
    assert ask(db, "TABLE analysts") == [("ann",)]


@pytest.mark.parametrize("made_again", ["", "CREATE ROLE contractors"])
def test_a_restrictive_policy_outlives_its_group(db, ann, tmp_path, made_again):
    db.execute(
        """CREATE ROLE contractors; GRANT contractors TO ann; CREATE POLICY all_rows ON orders USING (true);
           CREATE POLICY no_south ON orders AS RESTRICTIVE TO contractors USING (region <> 'south')"""
    )
    db.execute(f"BACKUP TO '{tmp_path}'")
    db.execute("DROP TABLE orders")
    assert ask(db, "DROP ROLE contractors") == "2BP01"
    db.execute("UNDROP TABLE orders")
    db.execute(f"DROP TABLE orders PURGE; DROP ROLE contractors; {made_again}")
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(f"RESTORE TABLE orders FROM '{tmp_path}'")
    seen = ask(ann, "TABLE orders")
    db.execute("DROP POLICY no_south ON orders; DROP ROLE IF EXISTS contractors")
    assert seen == NORTH and "no_south" in str(notices)


def test_pg_restore_makes_a_materialized_view_again(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT g % 2 AS k, g AS v FROM generate_series(1, 10) g")
    cluster.sql("CREATE MATERIALIZED VIEW sums AS SELECT k, sum(v) AS total FROM t GROUP BY 1")
    cluster.sql("CREATE VIEW odd AS SELECT total FROM sums WHERE k = 1")
    subprocess.run(["pg_dump", "--format=custom", "--file", tmp_path / "dump", cluster.url], check=True)
    subprocess.run(["pg_restore", "--clean", "--dbname", cluster.url, tmp_path / "dump"], check=True)
    assert cluster.sql("TABLE odd") == [(25,)]


def test_a_restores_transaction_puts_no_other_column_under_its_policy(db, ann, tmp_path):
    db.execute(f"BACKUP TO '{tmp_path}'")
    db.execute(f"DROP TABLE orders, territories; {territories(SWAPPED, 'staged')}")
    db.execute(f"RESTORE TABLE orders FROM '{tmp_path}'; ALTER TABLE staged RENAME TO territories")
    assert ask(ann, "TABLE orders") == "2BP01"


def test_a_backup_with_a_waiting_policy_is_restored(db, ann, tmp_path):
    db.execute("DROP TABLE orders, territories; CREATE TABLE territories (analyst TEXT)")
    db.execute("UNDROP TABLE orders")
    db.execute(f"BACKUP TABLE orders, territories TO '{tmp_path}'")
    db.execute(f"DROP TABLE orders, territories; RESTORE FROM '{tmp_path}'")
    assert ask(ann, "TABLE orders") == "2BP01"


def test_a_policy_vouches_for_no_name_that_it_does_not_read(db, ann, tmp_path):
    db.execute(
        "CREATE TABLE ports (r TEXT); CREATE POLICY known ON ports USING (r IN (SELECT region FROM territories))"
    )
    db.execute(f"DROP TABLE orders, ports, territories; {territories(SWAPPED)}")
    db.execute("UNDROP TABLE ports")
    db.execute(f"BACKUP TABLE ports, territories TO '{tmp_path}'")
    db.execute(f"DROP TABLE ports, territories; RESTORE FROM '{tmp_path}'")
    db.execute("DROP TABLE ports PURGE")
    db.execute("UNDROP TABLE orders")
    assert ask(ann, "TABLE orders") == "2BP01"


def test_a_table_from_a_snapshot_has_its_former_names(db, ann, tmp_path):
    db.execute(f"BACKUP TABLE orders TO '{tmp_path}'")
    db.execute("ALTER TABLE territories RENAME analyst TO who")
    db.execute("CREATE SNAPSHOT renamed")
    db.execute("DROP TABLE orders, territories")
    db.execute("RESTORE TABLE territories FROM SNAPSHOT renamed; GRANT SELECT ON territories TO ann")
    db.execute("DROP SNAPSHOT renamed")
    db.execute(f"RESTORE TABLE orders FROM '{tmp_path}'")
    assert ask(ann, "TABLE orders") == NORTH
