"""A backup of a later cluster is restored during an upgrade, and the release before reads what it brings."""

import itertools

import pytest

import upgrade
from cluster import BERTH, ask, wait_until
from nemesis import RECOVERY_MAX_S, attempt
from test_feed_limits import load
from test_upgrade import earlier, half_upgraded  # noqa: F401

LATER = {
    "priced": "CREATE TABLE priced (price NUMERIC)",
    "padded": "CREATE TABLE padded (code bpchar)",
    "secured": "CREATE TABLE secured (k INT); ALTER TABLE secured ENABLE ROW LEVEL SECURITY",
    "by_column": "CREATE TABLE by_column (k INT); GRANT SELECT (k) ON by_column TO PUBLIC",
    "resolved": "CREATE VIEW resolved AS SELECT 1 AS k",
}


def test_a_later_backup_is_restored_and_every_build_reads_it(start_cluster, half_upgraded, tmp_path_factory):  # noqa: F811
    source, folder = start_cluster(workers=1), tmp_path_factory.mktemp("backup")
    for sql in [*LATER.values(), "CREATE TABLE plain AS SELECT 1 AS k", f"BACKUP TO '{folder}'"]:
        source.sql(sql)
    _, old, new = half_upgraded
    new.execute(f"RESTORE FROM '{folder}'")
    for db in old, new:
        assert [len(ask(db, f"TABLE {name}")) for name in [*LATER, "plain"]] == [0, 0, 0, 0, 1, 1]
        assert ask(db, "SELECT relname FROM pg_class WHERE relrowsecurity") == [("secured",)]
        assert ask(db, "SELECT has_column_privilege('public', 'by_column', 'k', 'SELECT')") == [(True,)]


@pytest.mark.parametrize("taken", ["by the release before", "whole", "alone"])
def test_a_single_table_brings_its_labels_from_before_the_upgrade(start_cluster, earlier, tmp_path_factory, taken):  # noqa: F811
    (source, _), folder = earlier, tmp_path_factory.mktemp("backup")
    others = "CREATE TABLE u (k INT); CREATE TABLE v (k INT)"

    def jobs(db):
        errors = []
        for label, tables, after in [
            ("one", "t", ""),
            ("two", "tu", ""),
            ("sql", "t", "INSERT INTO u VALUES (0)"),
            ("other", "v", ""),
            ("staged", "u", "INSERT INTO t VALUES (6)"),
        ]:
            db.execute("BEGIN")
            failures = [load(db, label, [len(errors) + 2], table) for table in tables]
            errors.append(next(filter(None, failures), None) or ask(db, f"{after}; COMMIT"))
            db.execute("ROLLBACK")
        return errors

    def finishes():
        with source.connect() as db:
            return ask(db, "FINISH UPGRADE") is None

    with source.connect() as db:
        db.execute(others)
        assert jobs(db) == [None] * 5
    if taken != "by the release before":
        for node in itertools.chain(*upgrade.steps(source)):
            upgrade.replace(source, node, BERTH)
        wait_until(lambda: attempt(finishes), "the end of the upgrade", RECOVERY_MAX_S)
    source.sql(f"BACKUP {'TABLE t' * (taken == 'alone')} TO '{folder}'")
    with start_cluster(workers=1).connect() as db:
        db.execute(others)
        db.execute(f"RESTORE TABLE t FROM '{folder}'")
        assert jobs(db) == [None, "42710", "42710", None, "42710"]
        assert [ask(db, f"SELECT k FROM {table} ORDER BY k") for table in "tuv"] == [
            [(1,), (2,), (3,), (4,), (6,)],
            [],
            [(5,)],
        ]


@pytest.mark.parametrize("restore", ["RESTORE", "RESTORE TABLE v"])
def test_a_label_that_came_with_another_table_skips_no_load_after_a_second_restore(
    start_cluster,
    earlier,  # noqa: F811
    tmp_path,
    restore,
):
    with earlier[0].connect() as db:
        db.execute("CREATE TABLE v (k INT)")
        assert load(db, "other", [5], "v") is None
        db.execute(f"BACKUP TO '{tmp_path}/first'")
    with start_cluster(workers=1).connect() as db:
        db.execute("CREATE TABLE v (k INT)")
        db.execute(f"RESTORE TABLE t FROM '{tmp_path}/first'")
        db.execute(f"BACKUP TO '{tmp_path}/second'")
    with start_cluster(workers=1).connect() as db:
        db.execute(f"{restore} FROM '{tmp_path}/second'")
        assert (load(db, "other", [5], "v"), ask(db, "TABLE v")) == ("42710", [])


@pytest.mark.parametrize("order", [1, -1])
def test_two_backups_in_one_transaction_skip_no_load(start_cluster, earlier, tmp_path, order):  # noqa: F811
    with earlier[0].connect() as db:
        db.execute("CREATE TABLE v (k INT)")
        db.execute(f"BACKUP TO '{tmp_path}/monday'")
        assert load(db, "late", [2], "v") is None
        db.execute(f"BACKUP TO '{tmp_path}/tuesday'")

    def restore(day_of_v):
        both = [f"RESTORE TABLE t FROM '{tmp_path}/tuesday'", f"RESTORE TABLE v FROM '{tmp_path}/{day_of_v}'"]
        return [ask(db, sql) for sql in ["BEGIN", *both[::order], "COMMIT"]][-1]

    with start_cluster(workers=1).connect() as db:
        assert restore("monday") == "0A000"
        assert restore("tuesday") is None
        assert (load(db, "late", [2], "v"), ask(db, "TABLE v")) == (None, [(2,)])
