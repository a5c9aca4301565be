"""A table keeps what is known of its loads when it gets another name or layout."""

import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401
from test_loads_and_restores import aside, check_repeats
from test_repeated_loads import Loads

# ruff: noqa: F811

RENAME = "ALTER TABLE t RENAME TO u"
FOLLOW = "UPDATE done SET table_name = current_schema || '.u'"


def resume_in_u(t):
    error = ask(t.db, f"COPY u FROM '{t.folder}/in' (FORMAT csv, HEADER, RESUME done)")
    return error, [n for (n,) in ask(t.db, "SELECT n FROM u ORDER BY n")]


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("is_renamed_first", [False, True])
def test_resume_stores_undone_parts_again_in_a_renamed_table(db, tmp_path, source, is_renamed_first):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save(source, "a"), t.load(2)
    if is_renamed_first:
        db.execute(f"{RENAME}; {FOLLOW}; {aside(t, source, 'a', 'r')}; DROP TABLE u; ALTER TABLE r RENAME TO u")
    else:
        t.restore(source, "a"), db.execute(f"{RENAME}; {FOLLOW}")
    assert [resume_in_u(t), resume_in_u(t)] == [(None, [1, 2])] * 2


def test_resume_is_refused_in_a_renamed_table_that_was_mended(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a"), t.load(2), db.execute(aside(t, "snapshot", "a", "r"))
    db.execute(f"TRUNCATE t; INSERT INTO t TABLE r; {RENAME}; {FOLLOW}")
    assert resume_in_u(t) == ("42710", [1])


def test_and_if_only_the_list_of_a_renamed_table_went_back(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a"), t.load(2)
    db.execute(f"RESTORE TABLE done FROM SNAPSHOT {t.schema}_a"), db.execute(RENAME)
    db.execute(FOLLOW)
    assert resume_in_u(t) == ("42710", [1, 2])


def test_a_renamed_table_brings_its_labels_to_another_cluster(start_cluster, tmp_path):
    with start_cluster(workers=1).connect() as old, start_cluster(workers=1).connect() as new:
        t = Loads(old, tmp_path, "label")
        t.load(1), old.execute("ALTER TABLE t SET (buckets = 3)"), t.load(2), old.execute(RENAME)
        old.execute(f"BACKUP TABLE u TO '{tmp_path}/a'")
        new.execute(f"RESTORE TABLE u AS t FROM '{tmp_path}/a'")
        t.db = new
        check_repeats(t, 3)


def test_a_replay_after_a_change_of_layout_inside_a_transaction(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    t.load(1), t.save("snapshot", "a"), t.load(2), t.restore("snapshot", "a")
    db.execute("BEGIN; ALTER TABLE t SET (buckets = 3); COMMIT")
    assert (t.load(2), t.rows()) == (None, [1, 2])
    for order in 1, -1:
        steps = ["ALTER TABLE t SET (buckets = 4)", "INSERT INTO t VALUES (2)"][::order]
        db.execute("ALTER TABLE t SET (buckets = 2)"), t.restore("snapshot", "a")
        db.execute(f"BEGIN; {'; '.join(steps)}; COMMIT")
        assert (t.load(2), t.rows()) == ("42710", [1, 2])


@pytest.mark.parametrize("renames", [[RENAME], ["DROP TABLE t", "UNDROP TABLE t AS v", "ALTER TABLE v RENAME TO u"]])
def test_a_refilled_and_renamed_table_brings_its_labels_to_another_cluster(start_cluster, tmp_path, renames):
    with start_cluster(workers=1).connect() as old, start_cluster(workers=1).connect() as new:
        t = Loads(old, tmp_path, "label")
        t.load(1)
        for statement in "CREATE TABLE kept AS TABLE t", "TRUNCATE t", "INSERT INTO t TABLE kept", *renames:
            old.execute(statement)
        old.execute(f"BACKUP TABLE u TO '{tmp_path}/a'")
        new.execute(f"RESTORE TABLE u AS t FROM '{tmp_path}/a'")
        t.db = new
        assert t.rows() == [1]
        t.load(1)
        assert t.rows() == [1]


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("between", ["SELECT 1", "ALTER TABLE t SET (buckets = 3)"])
def test_a_restore_concerns_the_name_that_its_table_had_when_it_was_loaded_and_dropped(db, tmp_path, source, between):
    t = Loads(db, tmp_path, "label")
    t.load(1), t.save(source, "a"), db.execute(between), db.execute(RENAME), t.load(2, "u")
    db.execute("DROP TABLE u"), db.execute(aside(t, source, "a", "t")), db.execute("CREATE TABLE u AS TABLE t")
    assert (t.load(2, "u"), ask(db, "TABLE u")) == ("42710", [(1,)])
