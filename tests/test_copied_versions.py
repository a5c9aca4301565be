"""A copy of a table with `version_by` remembers what feeds have deleted, or is refused."""

import psycopg
import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401
from test_keys import copy
from test_late_upserts import VERSIONED

# ruff: noqa: F811


def make_original(db):
    """Keys 1 and 2 are deleted at version 6, and SQL has put 2 back with a lower one."""
    db.execute(f"CREATE TABLE old {VERSIONED}; INSERT INTO old VALUES (1, 5), (2, 5), (3, 5)")
    copy(db, "old", "MODE delete", [(1, 6), (2, 6)])
    db.execute("INSERT INTO old VALUES (2, 0)")


def test_a_late_upsert_does_not_bring_a_key_back_in_the_copy_of_an_emptied_table(db):
    db.execute(f"CREATE TABLE t {VERSIONED}; INSERT INTO t VALUES (1, 5)")
    copy(db, "t", "MODE delete", [(1, 6)])
    db.execute(f"ALTER TABLE t RENAME TO old; CREATE TABLE t {VERSIONED}; INSERT INTO t TABLE old")
    copy(db, "t", "MODE upsert", [(1, 4)])
    assert ask(db, "TABLE t") == []


@pytest.mark.parametrize("site", ["coordinator", "workers"])
@pytest.mark.parametrize("ending", ["", "WHERE k > 0", "ON CONFLICT DO NOTHING"])
def test_the_documented_copy_keeps_deletes_and_rows_in_other_columns(db, site, ending):
    make_original(db)
    for statement in [
        f"BEGIN; SET LOCAL berth.writes = {site}; LOCK old",
        "CREATE TABLE new (note TEXT NOT NULL, v BIGINT, id BIGINT PRIMARY KEY) WITH (version_by = 'v', buckets = 3)",
        f"INSERT INTO new SELECT 'copied', at, k FROM old {ending}",
        "DROP TABLE old; ALTER TABLE new RENAME TO old; COMMIT",
    ]:
        db.execute(statement)
    copy(db, "old", "MODE upsert", [("late", 5, 1)])
    assert ask(db, "SELECT id, v FROM old ORDER BY 1") == [(2, 0), (3, 5)]
    copy(db, "old", "MODE upsert", [("new", 6, 1)])
    assert ask(db, "SELECT note FROM old WHERE id = 1") == [("new",)]


@pytest.mark.parametrize(
    "filling",
    [
        "INSERT INTO t SELECT k + 10, at FROM old",
        "INSERT INTO t SELECT k, 0 FROM old",
        "INSERT INTO t SELECT at, k FROM old",
        "INSERT INTO t SELECT * FROM old WHERE k > 1",
        "INSERT INTO t SELECT old.* FROM old JOIN (VALUES (2), (3)) wanted (k) USING (k)",
        "INSERT INTO t SELECT * FROM (TABLE old) inner_rows",
        "INSERT INTO t TABLE old UNION ALL VALUES (9, 9)",
        "WITH rows AS (TABLE old) INSERT INTO t TABLE rows",
        "MERGE INTO t USING old ON t.k = old.k WHEN NOT MATCHED THEN INSERT VALUES (old.k, old.at)",
        "COMMIT; BEGIN; INSERT INTO t TABLE old",
        "INSERT INTO t VALUES (9, 9); COMMIT; BEGIN; TRUNCATE t; INSERT INTO t TABLE old",
        "DROP TABLE t; CREATE TABLE t WITH (primary_key = 'k', version_by = 'at') AS TABLE old",
    ],
)
@pytest.mark.parametrize("site", ["coordinator", "workers"])
def test_a_copy_that_would_forget_deletes_is_refused_unless_only_rows_are_asked_for(db, filling, site):
    make_original(db)
    db.execute(f"SET berth.writes = {site}; CREATE VIEW seen AS TABLE old; CREATE VIEW live AS TABLE seen")
    for source in "old", "live":
        assert ask(db, f"BEGIN; CREATE TABLE t {VERSIONED}; {filling.replace('old', source)}") == "0A000"
        db.execute("ROLLBACK; DROP TABLE IF EXISTS t")
    db.execute(f"SET berth.copy_deletes = off; BEGIN; CREATE TABLE t {VERSIONED}; {filling}; COMMIT")
    copy(db, "t", "MODE upsert", [(1, 1)])
    assert ask(db, "SELECT at FROM t WHERE k = 1") == [(1,)]


def test_a_copy_that_cannot_hold_the_version_of_a_delete_is_refused(db):
    db.execute(f"CREATE TABLE old {VERSIONED}")
    copy(db, "old", "MODE delete", [(1, 70000)])
    narrow = VERSIONED.replace("at INT", "at SMALLINT")
    assert ask(db, f"CREATE TABLE t {narrow}; INSERT INTO t TABLE old") == "0A000"


@pytest.mark.parametrize(
    "filling",
    [
        "SET berth.copy_deletes = off; INSERT INTO t TABLE old",
        "SET berth.copy_deletes = off; INSERT INTO t VALUES (1, 0); INSERT INTO t TABLE live",
        "SET berth.copy_deletes = off; INSERT INTO t VALUES (1, 0); COMMIT; BEGIN; INSERT INTO t TABLE live",
        "SAVEPOINT s; INSERT INTO t TABLE old; ROLLBACK TO s",
    ],
)
def test_a_table_that_is_no_such_copy_takes_every_key(db, filling):
    make_original(db)
    db.execute("CREATE VIEW live AS TABLE old")
    db.execute(f"BEGIN; CREATE TABLE t {VERSIONED}; {filling}; COMMIT")
    copy(db, "t", "MODE upsert", [(1, 1)])
    assert ask(db, "SELECT at FROM t WHERE k = 1") == [(1,)]


@pytest.mark.parametrize("kind, key", [("UUID", "0" * 31 + "1"), ("VARCHAR(9)", "a"), ("NUMERIC", "1.5")])
def test_a_copy_that_gains_partitions_keeps_deletes(db, kind, key):
    definition = f"(k {kind}, day DATE, at TIMESTAMPTZ, PRIMARY KEY (k, day)) WITH (version_by = 'at'"
    db.execute(f"CREATE TABLE old {definition})")
    copy(db, "old", "MODE delete", [(key, "2027-01-01", "2027-01-03")])
    db.execute(f"CREATE TABLE t {definition}, partition_by = 'day'); INSERT INTO t SELECT * FROM old")
    copy(db, "t", "MODE upsert", [(key, "2027-01-01", "2027-01-02")])
    assert ask(db, "TABLE t") == []


@pytest.mark.parametrize("is_cast", [False, True])
@pytest.mark.parametrize(
    "keys, versions",
    [
        ("INT TEXT", "TIMESTAMP TIMESTAMPTZ"),
        ("BIGINT INT", "TIMESTAMPTZ(3) TIMESTAMPTZ"),
        ("NUMERIC(9,0) NUMERIC(30,2)", "DATE TIMESTAMP"),
        ("INT NUMERIC", "BIGINT NUMERIC(20,0)"),
    ],
)
def test_a_copy_in_other_types_keeps_deletes(db, keys, versions, is_cast):
    early, late = "20270101", "20270102"
    db.execute("SET TIME ZONE 'Asia/Tokyo'")
    types = list(zip(keys.split(), versions.split(), strict=True))
    old, new = (f"(k {key} PRIMARY KEY, at {version}) WITH (version_by = 'at')" for key, version in types)
    db.execute(f"CREATE TABLE old {old}")
    copy(db, "old", "MODE delete", [(1, late)])
    values = "k::{}, at::{}".format(*types[1]) if is_cast else "*"
    db.execute(f"CREATE TABLE t {new}; INSERT INTO t SELECT {values} FROM old")
    for version, count in (early, 0), (late, 1):
        copy(db, "t", "MODE upsert", [(1, version)])
        assert ask(db, "SELECT count(*) FROM t") == [(count,)]


@pytest.mark.parametrize(
    "old, new, key",
    [
        ("DECIMAL(9,1)", "DECIMAL(3,0)", 1.6),
        ("DECIMAL(9,1)", "DECIMAL(3,0)", 12345),
        ("TEXT", "BIGINT", "00123"),
        ("TEXT", "UUID", "A" * 32),
        ("TEXT", "DATE", "2027-01-05"),
        ("BOOLEAN", "TEXT", "true"),
        ("TIMESTAMP", "TIMESTAMP(0)", "2027-01-05 10:00:00.25"),
    ],
)
def test_a_copy_is_refused_unless_it_is_known_to_hold_each_deleted_key_exactly(db, old, new, key):
    db.execute(f"CREATE TABLE old {VERSIONED.replace('k INT', f'k {old}')}")
    copy(db, "old", "MODE delete", [(key, 6)])
    create = f"CREATE TABLE t {VERSIONED.replace('k INT', f'k {new}')}"
    assert ask(db, f"{create}; INSERT INTO t SELECT k::{new}, at FROM old") == "0A000"


def test_an_overwrite_that_would_forget_deletes_is_refused(db):
    definition = "(k INT, day DATE, at INT, PRIMARY KEY (k, day)) WITH (version_by = 'at', partition_by = 'day')"
    db.execute(f"CREATE TABLE old {definition}")
    copy(db, "old", "MODE delete", [(1, "2027-01-01", 6)])
    assert ask(db, f"CREATE TABLE t {definition}; INSERT OVERWRITE t PARTITION ('2027-01-01') TABLE old") == "0A000"


@pytest.mark.parametrize(
    "shop, filling",
    [
        ("BIGINT", "SELECT *, 9 FROM old"),
        ("TEXT", "SELECT *, '9' FROM old"),
        ("NUMERIC", "SELECT *, 9::numeric FROM old"),
        ("SMALLINT DEFAULT 9", "TABLE old"),
    ],
)
def test_a_copy_whose_key_gains_a_constant_keeps_deletes_for_that_value(db, shop, filling):
    make_original(db)
    db.execute(f"""
        CREATE TABLE t (k INT, at INT, shop {shop}, PRIMARY KEY (shop, k)) WITH (version_by = 'at');
        INSERT INTO t {filling}
    """)
    copy(db, "t", "MODE upsert", [(1, 4, 9), (1, 4, 8)])
    assert ask(db, "SELECT k, shop::int FROM t ORDER BY 1") == [(1, 8), (2, 9), (3, 9)]


def test_a_table_that_only_a_policy_reads_is_not_copied(db):
    make_original(db)
    db.execute(f"CREATE TABLE t {VERSIONED}; CREATE TABLE plain AS SELECT 3 AS k, 1 AS at; CREATE ROLE filler")
    for table in "t", "plain":
        db.execute(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY")
        db.execute(f"CREATE POLICY known ON {table} USING (k IN (SELECT k FROM old))")
    db.execute("GRANT ALL ON old, t, plain TO filler; SET ROLE filler")
    for filling, answer in ("VALUES (2, 1)", [(2,)]), ("TABLE plain", [(3,)]), ("TABLE old", "0A000"):
        with db.transaction(force_rollback=True):
            assert ask(db, f"INSERT INTO t {filling} RETURNING k") == answer


@pytest.mark.parametrize(
    "earlier",
    [
        "INSERT INTO t VALUES (9, 9)",
        "INSERT INTO t VALUES (9, 9); COMMIT; BEGIN",
        "INSERT INTO t VALUES (9, 9); COMMIT; BEGIN; DELETE FROM t; COMMIT; BEGIN",
    ],
)
def test_a_table_that_has_had_rows_takes_no_copy_that_would_forget_deletes(db, earlier):
    make_original(db)
    db.execute(f"CREATE VIEW live AS TABLE old; CREATE TABLE clean {VERSIONED}; INSERT INTO clean VALUES (7, 7)")
    db.execute(f"BEGIN; CREATE TABLE t {VERSIONED}; {earlier}; SAVEPOINT s")
    assert ask(db, "INSERT INTO t TABLE old") == "0A000"
    db.execute(
        "ROLLBACK TO s; INSERT INTO t TABLE clean; SET berth.copy_deletes = off; INSERT INTO t TABLE live; COMMIT"
    )
    assert ask(db, "SELECT k FROM t WHERE k < 9 ORDER BY k") == [(2,), (3,), (7,)]


@pytest.mark.parametrize("site", ["coordinator", "workers"])
def test_a_table_with_no_data_is_the_first_step_of_a_copy(db, site):
    make_original(db)
    shape = "CREATE TABLE t WITH (primary_key = 'k', version_by = 'at') AS TABLE old WITH NO DATA"
    db.execute(f"SET berth.writes = {site}; BEGIN; LOCK old; {shape}; INSERT INTO t TABLE old; COMMIT")
    copy(db, "t", "MODE upsert", [(1, 1)])
    assert ask(db, "SELECT k FROM t ORDER BY k") == [(2,), (3,)]


def test_a_view_neither_passes_deletes_on_nor_names_its_table(db, connect):
    make_original(db)
    db.execute("CREATE VIEW live AS TABLE old; CREATE USER copier PASSWORD 'p'; GRANT SELECT ON live TO copier")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match='deleted from "live"') as refusal:
        connect(user="copier", password="p").execute(f"CREATE TEMP TABLE t {VERSIONED}; INSERT INTO t TABLE live")
    assert '"old"' not in str(refusal.value)


@pytest.mark.parametrize(
    "old, cast, new, key, answer",
    [
        ("TIMESTAMP", "TIMESTAMP(0)", "TIMESTAMP", "2027-01-05 10:00:00.25", "0A000"),
        ("NUMERIC(12,4)", "NUMERIC(12,2)", "NUMERIC", "1.2345", "0A000"),
        ("NUMERIC(12,4)", "NUMERIC(12,2)", "NUMERIC(12,4)", "1.2345", "0A000"),
        ("VARCHAR(9)", "VARCHAR(2)", "VARCHAR(9)", "abc", "0A000"),
        ("TIMESTAMP", "TIMESTAMP(0)", "TIMESTAMP", "2027-01-05 10:00:00", []),
        ("NUMERIC(12,4)", "NUMERIC(12,2)", "NUMERIC(14,4)", "1.23", []),
    ],
)
def test_a_cast_that_is_narrower_than_the_copy_must_keep_each_deleted_key(db, old, cast, new, key, answer):
    db.execute(f"CREATE TABLE old {VERSIONED.replace('k INT', f'k {old}')}")
    copy(db, "old", "MODE delete", [(key, 6)])
    create = f"CREATE TABLE t {VERSIONED.replace('k INT', f'k {new}')}"
    refusal = ask(db, f"{create}; INSERT INTO t SELECT k::{cast}, at FROM old")
    if not refusal:
        copy(db, "t", "MODE upsert", [(key, 5)])
    assert (refusal or ask(db, "TABLE t")) == answer


def test_a_cast_of_the_version_leaves_those_of_deletes_exact(db):
    definition, second = VERSIONED.replace("at INT", "at TIMESTAMP"), "2027-01-05 10:00:00"
    db.execute(f"CREATE TABLE old {definition}")
    copy(db, "old", "MODE delete", [(1, f"{second}.4"), (2, f"{second}.6")])
    db.execute(f"CREATE TABLE t {definition}; INSERT INTO t SELECT k, at::timestamp(0) FROM old")
    copy(db, "t", "MODE upsert", [(1, f"{second}.2"), (2, f"{second}.8")])
    assert ask(db, "SELECT k FROM t") == [(2,)]


@pytest.mark.parametrize("source", ["SNAPSHOT fed", "'{}'"])
def test_rows_are_copied_back_from_a_restore_while_the_table_has_all_its_deletes(db, tmp_path, source):
    make_original(db)
    db.execute("CREATE SNAPSHOT fed")
    db.execute(f"BACKUP TABLE old TO '{tmp_path}'")
    copy(db, "old", "MODE delete", [(1, 7), (4, 1)])
    db.execute("DELETE FROM old")
    db.execute(f"RESTORE TABLE old AS earlier FROM {source.format(tmp_path)}")
    db.execute("DROP SNAPSHOT fed")
    back = "INSERT INTO old SELECT * FROM earlier WHERE k > 0 ON CONFLICT DO NOTHING"
    db.execute(back)
    copy(db, "old", "MODE upsert", [(1, 6)])
    assert ask(db, "TABLE old ORDER BY 1") == [(2, 0), (3, 5)]
    assert ask(db, f"TRUNCATE old; {back}") == "0A000"
    copy(db, "earlier", "MODE delete", [(4, 2)])
    assert ask(db, back) == "0A000"
