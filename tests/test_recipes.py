"""The manual's recipes that copy or replace a table, run as they are written, on a table with a policy."""

import re

import pytest

from cluster import ROOT, ask
from doors import log_in

ROWS = "INSERT INTO shipments VALUES (1, 'north', 'due', '2026-01-01'), (2, 'south', 'due', '2026-01-01')"


@pytest.fixture
def cluster(start_cluster):
    """Nobody but `etl` sees the shipment 2. The others would get a new table by default, or need no grant."""
    cluster = start_cluster(workers=1)
    cluster.sql(
        f"""CREATE USER ann PASSWORD 'p'; CREATE USER auditor PASSWORD 'p' IN ROLE pg_read_all_data;
            CREATE USER etl PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO etl; CREATE ROLE analysts; GRANT analysts TO ann;
            ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO analysts;
            CREATE TABLE shipments (shipment_id BIGINT PRIMARY KEY, region TEXT, status TEXT, booked_on DATE)
                WITH (buckets = 2); {ROWS};
            ALTER TABLE shipments OWNER TO etl; ALTER TABLE shipments ENABLE ROW LEVEL SECURITY;
            CREATE POLICY north ON shipments USING (region = 'north')"""
    )
    return cluster


def recipe(page, words):
    """The one block of SQL with these words."""
    blocks = re.findall(r"```sql\n(.*?)```", (ROOT / "docs" / page).read_text(), re.S)
    [block] = [block for block in blocks if words in block]
    return block


def follow(cluster, db, block):
    """After each statement, no table shows the hidden row."""
    with log_in(cluster, "ann") as ann, log_in(cluster, "auditor") as auditor:
        for statement in filter(str.strip, re.sub("--.*", "", block).split(";")):
            db.execute(statement)
            for (table,) in cluster.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"):
                for reader in ann, auditor:
                    assert ask(reader, f"SELECT 1 FROM {table} WHERE shipment_id = 2") in ([], "42501"), statement


def is_as_before(cluster):
    with log_in(cluster, "ann") as ann:
        ids = "SELECT shipment_id FROM shipments ORDER BY 1"
        return (ask(ann, ids), cluster.sql(ids)) == ([(1,)], [(1,), (2,)])


def test_a_change_that_needs_a_new_table(cluster, db):
    follow(cluster, db, recipe("tables.md", "LOCK shipments"))
    assert is_as_before(cluster)


def test_an_owner_whom_policies_bind_loses_no_row_by_that(cluster):
    cluster.sql("ALTER TABLE shipments FORCE ROW LEVEL SECURITY")
    with log_in(cluster, "etl") as etl:
        assert ask(etl, recipe("tables.md", "LOCK shipments")) == "42501"
    assert is_as_before(cluster)


def test_replacing_the_rows_under_their_readers(cluster, db):
    follow(cluster, db, recipe("tables.md", "TRUNCATE shipments").replace("INSERT INTO shipments SELECT ...", ROWS))
    assert is_as_before(cluster)


def test_the_recycle_bin(cluster, db):
    follow(cluster, db, "DROP TABLE shipments;" + recipe("recovery/dropped-table.md", "UNDROP"))
    assert is_as_before(cluster)


@pytest.mark.parametrize("is_policy_later", [False, True])
def test_a_table_from_a_backup_takes_its_originals_place(cluster, db, tmp_path, is_policy_later):
    db.execute(f"ALTER TABLE shipments {'DISABLE' if is_policy_later else 'ENABLE'} ROW LEVEL SECURITY")
    db.execute(f"BACKUP TO '{tmp_path}/b'")
    db.execute("ALTER TABLE shipments ENABLE ROW LEVEL SECURITY; TRUNCATE shipments")
    page = "recovery/dropped-table.md"
    restore = re.sub("FROM '.*'", f"FROM '{tmp_path}/b'", recipe(page, "RESTORE TABLE"))
    # This table has no partitions.
    restore = re.sub(".*RESET.*", "", restore)
    follow(cluster, db, restore + recipe(page, "RENAME TO"))
    if is_policy_later:
        with log_in(cluster, "ann") as ann:
            assert ask(ann, "TABLE shipments") == "42501"
        follow(cluster, db, recipe(page, "OWNER TO"))
    assert is_as_before(cluster)


@pytest.mark.parametrize(
    "steps", [["shipments FROM SNAPSHOT"], ["AS shipments_before", "UPDATE shipments s", "shipments_before PURGE"]]
)
def test_a_mistake_is_undone(cluster, db, steps):
    db.execute("CREATE SNAPSHOT s")
    db.execute("DELETE FROM shipments")
    follow(cluster, db, "".join(recipe("recovery/undo-a-mistake.md", it) for it in steps).replace("auto_8841", "s"))
    assert is_as_before(cluster)
