"""Whatever restores have been made, repeating every load leaves each in its tables once."""

import gzip
import random

import psycopg
import pytest

from cluster import ask
from keepers import first_rows, start
from known_bugs import expect, known_bug
from test_ddl_layout import connect, db  # noqa: F401
from test_repeated_loads import Loads

# ruff: noqa: F811

STEPS = ["load"] * 3 + ["repeat", "save", "save", "restore", "restore aside", "swap", "lay out"]


def wander(t, rng):
    """Takes random steps, and gives the number of loads."""
    loads, saved, has_aside = 0, [], False
    for step in rng.choices(STEPS, k=30):
        if step == "load" or (step == "repeat" and loads):
            loads += step == "load"
            assert t.load(loads if step == "load" else rng.randint(1, loads)) is None
        elif step == "save":
            saved.append((rng.choice(["snapshot", "backup"]), f"s{len(saved)}"))
            t.save(*saved[-1])
        elif step == "restore" and saved:
            source, name = rng.choice(saved)
            t.db.execute(f"{aside(t, source, name, 'now')}; DROP TABLE t; ALTER TABLE now RENAME TO t")
        elif step == "restore aside" and saved and not has_aside:
            has_aside = t.db.execute(aside(t, *rng.choice(saved), "aside"))
        elif step == "swap" and has_aside:
            t.db.execute("DROP TABLE t; ALTER TABLE aside RENAME TO t")
            has_aside = False
        elif step == "lay out":
            t.db.execute(f"ALTER TABLE t SET (buckets = {rng.randint(1, 4)})")
        assert len(set(t.rows())) == len(t.rows())
    return loads


def aside(t, source, name, table):
    origin = f"'{t.folder / name}'" if source == "backup" else f"SNAPSHOT {t.schema}_{name}"
    return f"RESTORE TABLE {t.schema}.t AS {table} FROM {origin}"


def check_repeats(t, loads):
    numbers = list(range(1, loads + 1))
    assert ([t.load(number) for number in numbers], t.rows()) == ([None] * loads, numbers)


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("seed", range(5))
def test_after_random_restores(db, tmp_path, how, seed):
    t = Loads(db, tmp_path, how)
    check_repeats(t, wander(t, random.Random(seed)))


@pytest.mark.parametrize("how", ["label", "resume"])
def test_in_a_cluster_that_is_restored_from_one_that_was_restored(start_cluster, tmp_path, how):
    t = Loads(start_cluster(workers=1).connect(), tmp_path, how)
    loads = wander(t, random.Random(0))
    t.save("backup", "last")
    t.load(loads + 1)
    t.restore("backup", "last")
    for place in "first", "second":
        with t.db:
            t.db.execute(f"BACKUP TO '{tmp_path / place}'")
        t.db = start_cluster(workers=1).connect()
        t.db.execute(f"RESTORE FROM '{tmp_path / place}'")
    with t.db:
        check_repeats(t, loads + 1)


def test_another_clusters_tables_are_loaded_together_or_refused(start_cluster, tmp_path):
    def load_both():
        t.db.execute("BEGIN")
        return t.load(1), t.load(1, "u"), ask(t.db, "COMMIT")

    with start_cluster(workers=1).connect() as old, start_cluster(workers=1).connect() as new:
        t = Loads(old, tmp_path, "label")
        old.execute("CREATE TABLE u (n INT)")
        old.execute(f"BACKUP TO '{tmp_path}/early'")
        load_both()
        old.execute(f"DROP TABLE t, u; RESTORE FROM '{tmp_path}/early'")
        old.execute(f"BACKUP TO '{tmp_path}/late'")
        new.execute(f"RESTORE FROM '{tmp_path}/late'")
        t.db = new
        assert (load_both(), t.rows(), ask(new, "TABLE u")) == ((None,) * 3, [1], [(1,)])
        t.restore("backup", "early")
        assert load_both()[0] == "42710"


@pytest.mark.parametrize(
    "edit", ["TRUNCATE u", "DROP TABLE u PURGE; CREATE TABLE u (n INT)", "ALTER TABLE u DROP n, ADD n INT"]
)
def test_a_reload_takes_no_rows_from_a_table_that_was_not_restored(db, tmp_path, edit):
    t = Loads(db, tmp_path, "label")
    db.execute("CREATE TABLE u (id INT, n INT) WITH (bucket_by = 'id')")
    t.save("snapshot", "a")
    for outcome in None, "42710":
        assert t.job("", 1, edit) == outcome
        db.execute("INSERT INTO u (n) VALUES (7)")
        t.restore("snapshot", "a")
    assert ask(db, "SELECT n FROM u") == [(7,), (7,)]


def test_a_snapshot_lacks_the_load_of_the_commit_that_saves_it(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    db.execute("CREATE TABLE dated (day DATE) WITH (partition_by = 'day')")
    db.execute("BEGIN; ALTER TABLE dated SET (retention = '5 years')")
    t.load(1)
    db.execute("COMMIT")
    [(name,)] = ask(db, "SELECT name FROM system.snapshots WHERE kind = 'retention' ORDER BY version DESC LIMIT 1")
    db.execute(f"RESTORE TABLE t FROM SNAPSHOT {name}")
    assert t.rows() == []
    check_repeats(t, 1)


def test_a_job_that_makes_a_restored_table_anew_is_skipped_on_its_retry(db, tmp_path):
    t, anew = Loads(db, tmp_path, "label"), "DROP TABLE t; CREATE TABLE t (n INT)"
    t.save("backup", "a"), t.restore("backup", "a")
    for day in 1, 2:
        assert (t.job(anew, day), t.job(anew, day), t.load(day), t.rows()) == (None, None, None, [day])
    assert (t.job(anew, 1), t.rows()) == ("42710", [2])


@pytest.mark.parametrize("first", ["TRUNCATE t", "DELETE FROM t"])
def test_every_job_that_emptied_its_table_is_repeated(db, tmp_path, first):
    t = Loads(db, tmp_path, "label")
    t.save("backup", "a")
    for _ in range(2):
        for day in 1, 2:
            assert (t.job(first, day), t.job(first, day), t.rows()) == (None, None, [day])
        assert (t.job(first, 1), t.rows()) == (None, [2])
        t.restore("backup", "a")


def test_a_backup_from_before_a_cluster_was_put_back_is_not_taken_for_its_past(start_cluster, tmp_path):
    def with_all_stopped(act):
        t.db.close()
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            act(node, tmp_path / f"disk-{node.name}")
        start(cluster.nodes)
        first_rows(cluster, "SELECT count(*) FROM t")
        t.db = cluster.connect()

    def pass_versions(count):
        for n in range(count):
            t.db.execute(f"COMMENT ON TABLE t IS '{n}'")

    cluster = start_cluster(workers=1)
    t = Loads(cluster.connect(), tmp_path, "label")
    with_all_stopped(lambda node, copy: node.copy_disk(copy))
    t.load(1), pass_versions(50), t.db.execute(f"BACKUP TO '{tmp_path}/whole'")
    with_all_stopped(lambda node, copy: node.restore_disk(copy))
    t.load(2), pass_versions(100), t.load(1)
    t.restore("backup", "whole")
    with t.db:
        assert (t.load(1), t.load(2), t.rows()) == (None, "42710", [1])


@pytest.mark.parametrize("kind", ["TABLE", "TEMP TABLE"])
@pytest.mark.parametrize("first", ["RESET statement_timeout", "TRUNCATE t"])
def test_a_staged_load_that_is_undone_is_refused(db, tmp_path, kind, first):
    def job():
        return t.job(
            f"CREATE {kind} stage (n INT)", 1, f"{first}; INSERT INTO t TABLE stage; DROP TABLE stage", "stage"
        )

    t = Loads(db, tmp_path, "label")
    t.save("snapshot", "a")
    assert (job(), job(), t.rows()) == (None, None, [1])
    t.restore("snapshot", "a")
    assert (job(), job(), t.rows()) == ("42710", "42710", [])


SWAP = "ALTER TABLE t RENAME TO z; ALTER TABLE u RENAME TO t; ALTER TABLE z RENAME TO u"
RENAME_BACK = "ALTER TABLE u RENAME TO t"


def copy_of(table):
    return (
        f"BEGIN; LOCK {table}; CREATE TABLE IF NOT EXISTS u (n INT NOT NULL); INSERT INTO u TABLE {table};"
        f"DROP TABLE {table}; ALTER TABLE u RENAME TO {table}; COMMIT"
    )


def test_tables_that_were_once_restored_may_exchange_their_names(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    db.execute("CREATE TABLE u (n INT)")
    t.save("snapshot", "a"), t.restore("snapshot", "a")
    db.execute(f"RESTORE TABLE u FROM SNAPSHOT {t.schema}_a")
    t.load(1)
    db.execute(SWAP)
    assert (t.load(1), t.load(1), t.rows(), ask(db, "TABLE u")) == (None, None, [1], [(1,)])


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("first", ["SELECT 1", "TRUNCATE u"])
def test_rows_that_were_copied_into_a_restored_table_are_not_doubled(db, tmp_path, how, first):
    t = Loads(db, tmp_path, how)
    t.save("snapshot", "a")
    db.execute(aside(t, "snapshot", "a", "u"))
    t.load(1)
    db.execute(f"{first}; INSERT INTO u TABLE t; {SWAP}")
    assert (t.load(1), t.rows()) == ("42710", [1])
    if how == "resume":
        db.execute("UPDATE done SET loaded_at = NULL")
        check_repeats(t, 2)


def test_a_job_that_swaps_by_renames_does_not_pass_for_done(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    t.save("backup", "a")
    for outcome in None, "42710":
        assert t.job("CREATE TABLE u (n INT)", 1, SWAP, "u") == outcome
        db.execute("DROP TABLE IF EXISTS u")
        t.restore("backup", "a")


def test_a_repeat_is_refused_in_the_transaction_of_a_restore_or_its_swap(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    t.save("snapshot", "a")
    db.execute(aside(t, "snapshot", "a", "u"))
    t.load(1), t.save("snapshot", "b")
    for restore in "DROP TABLE t; ALTER TABLE u RENAME TO t", f"RESTORE TABLE t FROM SNAPSHOT {t.schema}_b":
        with pytest.raises(psycopg.Error, match="commit the restore first"), db.transaction():
            db.execute(restore), t.load(1)
        t.restore("snapshot", "a")


def test_resume_doubles_no_file_that_has_left_its_list(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a")
    db.execute("TRUNCATE t; DELETE FROM done")
    t.load(1), t.restore("snapshot", "a")
    assert (t.load(1), t.rows()) == ("42710", [1])


@pytest.mark.parametrize("is_repeated", [True, False])
@pytest.mark.parametrize("selections", [[""], ["TABLE done", "TABLE t"]])
def test_a_restored_table_and_its_list_go_to_another_cluster(start_cluster, tmp_path, is_repeated, selections):
    with start_cluster(workers=1).connect() as old, start_cluster(workers=1).connect() as new:
        t = Loads(old, tmp_path, "resume")
        t.load(1), t.save("snapshot", "a"), t.load(2), t.save("snapshot", "b")
        t.restore("snapshot", "a")
        if is_repeated:
            t.load(2), t.restore("snapshot", "b"), t.load(2)
        old.execute(f"BACKUP TABLE t, done TO '{tmp_path}/some'")
        for selection in selections:
            new.execute(f"RESTORE {selection} FROM '{tmp_path}/some'")
        t.db = new
        assert (t.load(2), t.rows()) == (None, [1, 2])
        check_repeats(t, 3)


def test_another_cluster_does_not_believe_a_list_that_is_newer_than_its_table(start_cluster, tmp_path):
    with start_cluster(workers=1).connect() as old, start_cluster(workers=1).connect() as new:
        t = Loads(old, tmp_path, "resume")
        t.load(1), t.save("backup", "a"), t.load(2)
        old.execute(f"BACKUP TABLE done TO '{tmp_path}/b'")
        new.execute(f"RESTORE FROM '{tmp_path}/a'; RESTORE FROM '{tmp_path}/b'")
        t.db = new
        assert (t.load(2), t.rows()) == (None, [1, 2])
        check_repeats(t, 3)


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize(
    ("restore", "back"),
    [
        ("{as_u}; " + SWAP, "ALTER TABLE u RENAME TO t"),
        ("ALTER TABLE t RENAME TO u; {as_t}", "ALTER TABLE u RENAME TO t"),
        ("DROP TABLE t; {as_t}", "UNDROP TABLE t"),
    ],
)
def test_loads_that_it_lacks_are_refused_once_the_original_table_is_back(db, tmp_path, how, source, restore, back):
    t = Loads(db, tmp_path, how)
    t.load(1), t.save(source, "a"), t.load(2)
    for statement in restore.split("; "):
        db.execute(statement.format(as_u=aside(t, source, "a", "u"), as_t=aside(t, source, "a", "t")))
    check_repeats(t, 3)
    db.execute(f"ALTER TABLE t RENAME TO restored; {back}")
    assert t.rows() == [1, 2]
    assert (t.load(3), t.rows()) == ("42710", [1, 2])
    assert how == "resume" or (t.load(1), t.load(2), t.load(4), t.rows()) == (None, None, None, [1, 2, 4])
    db.execute("DROP TABLE t; ALTER TABLE restored RENAME TO t")
    check_repeats(t, 5)


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("seed", range(4))
def test_after_random_swaps_among_restored_tables(db, tmp_path, how, seed):
    """Only the original table, which no restore has made, may refuse a load, and only if it lacks one."""

    def load(number):
        before, error = t.rows(), t.load(number)
        due = {number} if how == "label" else set(range(1, loads + 1))
        assert len(set(t.rows())) == len(t.rows())
        assert (error, original, t.rows()) == ("42710", "t", before) if error else due <= set(t.rows())
        assert not (error and due <= set(before))

    original = "t"
    t, rng, loads, saved, others = Loads(db, tmp_path, how), random.Random(seed), 0, [], []
    for at, step in enumerate(["save", *rng.choices(["load", "repeat", "save", "restore", "swap", "swap"], k=30)]):
        if step == "load" or (step == "repeat" and loads):
            loads += step == "load"
            load(loads if step == "load" else rng.randint(1, loads))
        elif step == "save":
            saved.append((rng.choice(["snapshot", "backup"]), f"s{at}"))
            t.save(*saved[-1])
        elif step == "restore":
            others.append(f"u{at}")
            db.execute(aside(t, *rng.choice(saved), others[-1]))
        elif step == "swap" and others:
            db.execute(SWAP.replace(" u", f" {(other := rng.choice(others))}"))
            original = {"t": other, other: "t"}.get(original, original)
    [load(number) for number in range(1, loads + 1)]


def test_and_once_the_original_table_is_swapped_back(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    t.save("snapshot", "a")
    db.execute(f"{aside(t, 'snapshot', 'a', 'u')}; {SWAP}")
    t.load(1)
    db.execute("DROP TABLE t; ALTER TABLE u RENAME TO t")
    assert (t.load(1), t.rows()) == ("42710", [])


def test_a_job_that_fills_two_tables_in_turn_is_repeated_though_one_was_restored(db, tmp_path):
    def job(day):
        return t.job("TRUNCATE u", day, SWAP, "u")

    t = Loads(db, tmp_path, "label")
    db.execute("CREATE TABLE u (n INT)")
    job(1), t.save("snapshot", "a"), t.restore("snapshot", "a")
    for day in 2, 3, 4:
        assert (job(day), job(day), job(day - 1), t.rows()) == (None, None, "42710" if day > 2 else None, [day])


def test_resume_goes_on_in_a_copy_of_a_restored_table_once_its_list_is_mended(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.save("snapshot", "a"), t.load(1), t.restore("snapshot", "a"), t.load(1)
    db.execute(f"CREATE TABLE u AS TABLE t; {SWAP}")
    assert (t.load(2), t.rows()) == ("42710", [1])
    db.execute("DELETE FROM done WHERE file LIKE '%undone%'; UPDATE done SET loaded_at = NULL")
    check_repeats(t, 2)


def test_a_table_that_was_restored_beside_its_renamed_source_is_restored_again(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    t.save("snapshot", "a")
    db.execute("ALTER TABLE t RENAME TO bad")
    t.restore("snapshot", "a"), t.load(1), t.save("snapshot", "b"), t.load(2)
    db.execute(f"{aside(t, 'snapshot', 'b', 'u')}; {SWAP}")
    check_repeats(t, 2)


def test_a_load_from_before_the_restore_is_not_doubled_if_it_was_copied_over(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    t.save("snapshot", "a"), t.load(1)
    db.execute(aside(t, "snapshot", "a", "u"))
    db.execute(f"INSERT INTO u TABLE t; {SWAP}")
    assert (t.load(1), t.rows()) == ("42710", [1])


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("fresh_start", ["DROP TABLE t, done PURGE; CREATE TABLE t (n INT)", "TRUNCATE t, done"])
def test_resume_goes_on_after_a_restore_though_a_trial_was_thrown_away(db, tmp_path, source, fresh_start):
    t = Loads(db, tmp_path, "resume")
    t.load(1), db.execute(fresh_start)
    t.load(1), t.save(source, "a"), t.load(2), db.execute("INSERT INTO t VALUES (9)"), t.restore(source, "a")
    assert [(t.load(2), t.rows()) for _ in range(2)] == [(None, [1, 2])] * 2


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("back", ["before the first part", "by SQL", "by a label"])
def test_resume_is_refused_after_a_restore_if_a_trials_rows_may_have_come_back(db, tmp_path, source, back):
    t = Loads(db, tmp_path, "resume")
    t.load(1), (tmp_path / "in/1.csv").unlink(), db.execute("DROP TABLE t, done PURGE; CREATE TABLE t (n INT)")
    if back == "before the first part":
        db.execute("INSERT INTO t VALUES (1)")
    t.load(2)
    if back == "by SQL":
        db.execute("INSERT INTO t VALUES (1)")
    if back == "by a label":
        with db.cursor().copy(f"COPY t FROM STDIN (LABEL '{t.schema}')") as copy:
            copy.write_row([1])
    t.save(source, "a"), db.execute("DELETE FROM t WHERE n = 1"), t.load(1), t.restore(source, "a")
    assert (t.load(1), t.rows()) == ("42710", [1, 2])


@known_bug("after a restore, RESUME is refused if the table has had parts that its list lacks")
def test_resume_goes_on_after_a_restore_though_old_files_were_archived(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), (tmp_path / "in/1.csv").unlink(), db.execute("DELETE FROM done")
    t.save("snapshot", "a"), t.load(2), t.restore("snapshot", "a")
    expect((t.load(2), t.rows()) == (None, [1, 2]))


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize(
    "steps",
    [
        [copy_of("t")],
        ["CREATE TABLE u AS TABLE t", "DROP TABLE t", RENAME_BACK],
        ["ALTER TABLE t RENAME TO u", "CREATE TABLE t (n INT)", "INSERT INTO t TABLE u"],
    ],
)
def test_a_copy_of_a_restored_table_does_not_pass_for_having_its_undone_loads(db, tmp_path, how, steps):
    t = Loads(db, tmp_path, how)
    t.load(1), t.save("snapshot", "a"), t.load(2), t.restore("snapshot", "a")
    for step in steps:
        db.execute(step)
    assert [(t.load(2), t.rows()) for _ in range(2)] == [("42710", [1])] * 2


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize(
    "steps",
    [
        ["RESTORE TABLE other {}", copy_of("other"), "CREATE TABLE u (n INT)", copy_of("t")],
        ["RESTORE TABLE other {}", copy_of("t")],
        ["ALTER TABLE t RENAME TO u", "RESTORE TABLE t {}", "DROP TABLE t PURGE", RENAME_BACK, copy_of("t")],
        ["CREATE TABLE u AS TABLE t", "RESTORE TABLE t {}", f"BEGIN; LOCK t; DROP TABLE t; {RENAME_BACK}; COMMIT"],
    ],
)
def test_a_copy_refuses_a_repeat_only_if_its_own_name_was_restored(db, tmp_path, how, steps):
    t = Loads(db, tmp_path, how)
    db.execute("ALTER TABLE t RENAME TO other; CREATE TABLE t (n INT)")
    t.load(1), t.save("snapshot", "a"), t.load(2)
    for step in steps:
        db.execute(step.format(f"FROM SNAPSHOT {t.schema}_a"))
    if any(step.startswith("RESTORE TABLE t") for step in steps):
        assert (t.load(2), t.rows()) == ("42710", [1, 2])
    else:
        check_repeats(t, 3)


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("remedy", ["add a row", "restore the table", "start again"])
@pytest.mark.parametrize("was_restored", [False, True])
def test_a_list_that_is_restored_without_its_table_doubles_no_file(db, tmp_path, source, remedy, was_restored):
    t = Loads(db, tmp_path, "resume")
    if was_restored:
        t.save(source, "early"), t.restore(source, "early")
    t.load(1), t.save("snapshot", "a"), db.execute(f"BACKUP TABLE t, done TO '{tmp_path}/a'"), t.load(2)
    origin = f"'{tmp_path}/a'" if source == "backup" else f"SNAPSHOT {t.schema}_a"
    db.execute("DROP TABLE done"), db.execute(f"RESTORE TABLE {t.schema}.done FROM {origin}")
    assert (t.load(2), t.rows()) == ("42710", [1, 2])
    if remedy == "add a row":
        db.execute("INSERT INTO done SELECT table_name, place || '/2.csv', 'any', place, NULL FROM done")
    elif remedy == "restore the table":
        t.restore(source, "a")
    else:
        db.execute("TRUNCATE t, done")
    check_repeats(t, 3)


@pytest.mark.parametrize("how", ["label", "resume"])
def test_a_restored_table_that_is_made_anew_from_an_earlier_copy_doubles_no_load(db, tmp_path, how):
    t = Loads(db, tmp_path, how)
    t.load(1), t.save("snapshot", "a"), t.load(2), db.execute("CREATE TABLE u AS TABLE t"), t.restore("snapshot", "a")
    db.execute("DROP TABLE t; CREATE TABLE t (n INT)"), db.execute("INSERT INTO t TABLE u")
    assert (t.load(2), t.rows()) == ("42710", [1, 2])


def test_a_mended_list_does_not_vouch_for_a_later_restore(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.save("snapshot", "a"), t.load(1), db.execute("UPDATE done SET loaded_at = NULL"), t.load(2)
    t.restore("snapshot", "a")
    assert (t.load(2), t.rows()) == ("42710", [])


def test_resume_goes_on_after_a_delete_in_a_table_that_was_once_restored(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.save("snapshot", "a"), t.load(1), t.restore("snapshot", "a"), t.load(2), db.execute("DELETE FROM t WHERE n = 1")
    assert (t.load(3), t.rows()) == (None, [2, 3])


def test_a_single_table_brings_its_labels_to_another_cluster(start_cluster, tmp_path):
    with start_cluster(workers=1).connect() as old, start_cluster(workers=1).connect() as new:
        t = Loads(old, tmp_path, "label")
        t.load(1), t.save("backup", "a")
        t.db = new
        new.execute(f"CREATE TABLE t (n INT); {aside(t, 'backup', 'a', 'u')}")
        assert (t.load(1), t.rows()) == ("42710", [])
        new.execute(SWAP)
        check_repeats(t, 2)


@pytest.mark.parametrize("how", ["LABEL 'unpacked'", "RESUME listed"])
def test_a_load_that_starts_again_on_the_workers_is_repeated_after_a_restore(db, tmp_path, how):
    """Its file is small until it is unpacked."""
    with gzip.open(tmp_path / "rows.csv.gz", "wt") as file:
        file.writelines(f"{k},{'held at quay ' * 25}\n" for k in range(40_000))
    [(name,)] = ask(db, "SELECT current_schema")

    def load_both():
        db.execute(f"COPY t FROM '{tmp_path}/rows.csv.gz' (FORMAT csv, {how})")
        with db.cursor().copy(f"COPY t FROM STDIN (LABEL '{name}')") as stream:
            stream.write_row([-1, "next"])

    db.execute("CREATE TABLE t (k INT, note TEXT)")
    db.execute(f"CREATE SNAPSHOT {name}")
    load_both()
    db.execute(f"RESTORE TABLE t FROM SNAPSHOT {name}")
    db.execute(f"DROP SNAPSHOT {name}")
    load_both()
    assert ask(db, "SELECT count(*) FROM t") == [(40_001,)]
