"""However a restored table's rows get to the table that takes its place, a repeat that succeeds leaves its load there once."""

import random

import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401
from test_loads_and_restores import aside, check_repeats
from test_repeated_loads import Loads

# ruff: noqa: F811

OUT, IN, NEW = "ALTER TABLE t RENAME TO old", "ALTER TABLE fresh RENAME TO t", "CREATE TABLE t (n INT)"
COPY, FILL, END = "CREATE TABLE fresh AS TABLE {}", "INSERT INTO t TABLE {}", "DROP TABLE old PURGE"
TEMPORARY = "CREATE TEMP TABLE between_them AS TABLE {}"
# Each puts the rows of a table in the place of `t`'s. "dump" takes them out of the cluster, and "undump" brings them back.
WAYS = {
    "two renames": [COPY, OUT, IN, END],
    "purge": [COPY, "DROP TABLE t PURGE", IN],
    "rename first": [OUT, NEW, "INSERT INTO t TABLE {renamed}", END],
    "temporary": [TEMPORARY, "DROP TABLE t PURGE", NEW, FILL.format("between_them"), "DROP TABLE between_them"],
    "view": ["CREATE VIEW seen AS TABLE {}", COPY.format("seen"), "DROP VIEW seen", OUT, IN, END],
    "layout": [COPY, "ALTER TABLE fresh SET (buckets = 3)", OUT, END, IN],
    "truncate": [COPY, "TRUNCATE t", FILL.format("fresh"), "DROP TABLE fresh"],
    "dump": ["dump", "DROP TABLE t PURGE", NEW, "undump t"],
    "dump aside": ["dump", "CREATE TABLE fresh (n INT)", "undump fresh", OUT, END, IN],
}
PURGED = "72000"
INSIDE = [way for way in WAYS if "dump" not in way]


def replace(db, way, source="t", is_one_transaction=False):
    rows = []
    db.execute("BEGIN" if is_one_transaction else "")
    for step in WAYS[way]:
        if step == "dump":
            rows = ask(db, f"TABLE {source}")
        elif step.startswith("undump"):
            with db.cursor().copy(f"COPY {step.split()[1]} FROM STDIN") as copy:
                [copy.write_row(row) for row in rows]
        else:
            db.execute(step.format(source, renamed="old" if source == "t" else source))
    db.execute("COMMIT" if is_one_transaction else "")


def with_two_loads(db, folder, how):
    t = Loads(db, folder, how)
    t.load(1), t.save("snapshot", "a"), t.load(2)
    return t


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("way", [way for way in WAYS if way != "truncate"])
def test_a_copy_of_a_restored_table_refuses_its_undone_load(db, tmp_path, how, way):
    t = with_two_loads(db, tmp_path, how)
    t.restore("snapshot", "a")
    for is_one_transaction in False, True:
        replace(db, way, "t", is_one_transaction)
        assert (t.load(2), t.rows()) == ("42710", [1])


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("way", INSIDE)
def test_so_does_the_copy_of_one_that_was_restored_aside(db, tmp_path, how, way):
    t = with_two_loads(db, tmp_path, how)
    db.execute(aside(t, "snapshot", "a", "restored"))
    t.load(3), replace(db, way, "restored")
    assert (t.load(2), t.load(3), t.rows()) == ("42710", "42710", [1])


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("way", WAYS)
def test_a_table_that_was_mended_from_a_restored_one_refuses_its_later_load(db, tmp_path, how, way):
    t = with_two_loads(db, tmp_path, how)
    t.save("snapshot", "b"), t.load(3), db.execute(aside(t, "snapshot", "b", "fresh"))
    db.execute("DELETE FROM t WHERE n = 1; INSERT INTO t SELECT * FROM fresh WHERE n = 1")
    db.execute("UPDATE t SET n = fresh.n FROM fresh WHERE t.n = fresh.n; ALTER TABLE fresh RENAME TO restored")
    replace(db, way)
    assert (t.load(3), t.rows()) == ("42710", [1, 2, 3])
    assert how == "resume" or (t.load(2), t.load(4), t.rows()) == (None, None, [1, 2, 3, 4])


@pytest.mark.parametrize("how", ["label", "resume"])
def test_so_does_one_that_takes_all_of_its_rows(db, tmp_path, how):
    t = with_two_loads(db, tmp_path, how)
    db.execute(aside(t, "snapshot", "a", "restored"))
    db.execute("DELETE FROM t"), db.execute("INSERT INTO t TABLE restored")
    assert (t.load(2), t.rows()) == ("42710", [1])


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("first", ["TRUNCATE t", "DELETE FROM t"])
def test_a_restored_table_that_gets_its_rows_back_doubles_no_load(db, tmp_path, how, first):
    t = with_two_loads(db, tmp_path, how)
    db.execute("CREATE TABLE kept AS TABLE t"), t.restore("snapshot", "a")
    db.execute(first), db.execute("INSERT INTO t TABLE kept")
    assert (t.load(2), t.rows()) == ("42710", [1, 2])


KEEP, BACK = "CREATE TABLE kept AS TABLE t", "INSERT INTO t SELECT n FROM kept WHERE n = 2"


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize(
    ("before", "after"),
    [
        (KEEP, ["DELETE FROM kept WHERE n = 1", BACK]),
        (KEEP, ["ALTER TABLE kept SET (buckets = 3)", BACK]),
        (KEEP, ["CREATE TABLE lost AS TABLE kept EXCEPT TABLE t", "INSERT INTO t TABLE lost"]),
        (KEEP, ["MERGE INTO t USING kept ON t.n = kept.n WHEN NOT MATCHED THEN INSERT VALUES (kept.n)"]),
        (KEEP, ["CREATE TABLE bad (n INT)", BACK + " AND n NOT IN (TABLE bad)"]),
        ("CREATE TABLE kept AS SELECT n, now() FROM t", [BACK]),
    ],
)
def test_nor_does_one_that_gets_some_back(db, tmp_path, how, before, after):
    t = with_two_loads(db, tmp_path, how)
    db.execute(before), t.restore("snapshot", "a")
    [db.execute(step) for step in after]
    assert (t.load(2), t.rows()) == ("42710", [1, 2])


@pytest.mark.parametrize("how", ["label", "resume"])
def test_any_rows_from_sql_may_be_an_undone_loads(db, tmp_path, how):
    t = Loads(db, tmp_path, how)
    db.execute("CREATE TABLE still AS SELECT 3 AS n")
    t.load(1), t.save("snapshot", "a"), t.load(2), db.execute(KEEP), t.restore("snapshot", "a")
    db.execute("CREATE TABLE stage AS SELECT 4 AS n"), db.execute("INSERT INTO t TABLE stage UNION TABLE still")
    db.execute("UPDATE t SET n = kept.n FROM kept WHERE t.n = kept.n")
    assert (t.load(2), t.rows()) == ("42710", [1, 3, 4])


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("separator", ["; ", "|"])
@pytest.mark.parametrize("source", ["t", "restored", "dump"])
def test_an_older_tables_rows_do_not_vouch_for_those_that_follow(db, tmp_path, how, separator, source):
    t = Loads(db, tmp_path, how)
    t.load(1), t.save("snapshot", "a"), db.execute("CREATE TABLE archive AS TABLE t"), t.load(2)
    db.execute(aside(t, "snapshot", "a", "restored")) if source == "restored" else t.restore("snapshot", "a")
    rows = {"t": "SELECT -n FROM old", "restored": "SELECT -n FROM restored, archive AS a (m)", "dump": "VALUES (-1)"}[
        source
    ]
    for step in separator.join([OUT, NEW, "INSERT INTO t TABLE archive", f"INSERT INTO t {rows}", END]).split("|"):
        db.execute(step)
    assert (t.load(2), t.rows()) == ("42710", [-1, 1])


def test_a_dump_of_a_table_that_was_restored_aside_takes_its_sources_place(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    db.execute(aside(t, "snapshot", "a", "restored"))
    replace(db, "dump", "restored")
    assert (t.load(2), t.rows()) == ("42710", [1])


def test_a_reload_is_refused_in_the_transaction_that_brings_a_safety_copy_back(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    db.execute(KEEP), t.restore("snapshot", "a"), db.execute("DROP TABLE t")
    assert t.job("CREATE TABLE t AS TABLE kept", 2) == "42710"
    db.execute("CREATE TABLE t AS TABLE kept")
    assert (t.load(2), t.rows()) == ("42710", [1, 2])


def test_so_is_one_in_a_job_that_adds_other_rows(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    db.execute("CREATE TABLE fixed AS SELECT 100 AS n"), t.save("snapshot", "a")
    for outcome in (None, [1, 100]), ("42710", []):
        assert (t.job("TRUNCATE t", 1, "INSERT INTO t TABLE fixed"), t.rows()) == outcome
        t.restore("snapshot", "a")


def test_a_reload_after_a_safety_copy_has_come_back_through_a_temporary_table(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    db.execute(KEEP), t.restore("snapshot", "a"), db.execute("DROP TABLE t")
    assert t.job("CREATE TEMP TABLE way AS TABLE kept; CREATE TABLE t AS TABLE way", 2) == "42710"


def test_a_table_that_is_made_anew_from_a_safety_copy_refuses_a_repeat(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    db.execute(KEEP), t.restore("snapshot", "a"), db.execute("DROP TABLE t; CREATE TABLE t AS TABLE kept")
    assert (t.load(2), t.rows()) == ("42710", [1, 2])


def test_a_safety_copy_that_its_transaction_trims_does_not_pass_for_whole(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    db.execute(KEEP), t.restore("snapshot", "a")
    db.execute(f"{COPY.format('kept')}; DELETE FROM fresh WHERE n = 2; DROP TABLE t; {IN}")
    assert (t.load(2), t.rows()) == ("42710", [1])


def test_a_reload_in_the_transaction_that_mends_a_restored_table(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    db.execute(KEEP), t.restore("snapshot", "a")
    assert (t.job(BACK, 2), t.job("", 2, BACK), t.rows()) == ("42710", "42710", [1])
    assert (t.job(f"SAVEPOINT s; {BACK}; ROLLBACK TO s", 2), t.rows()) == (None, [1, 2])


def test_a_reload_after_a_transaction_that_restores_a_table_and_mends_it(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    db.execute(KEEP), db.execute("BEGIN"), t.restore("snapshot", "a"), db.execute(f"{BACK}; COMMIT")
    assert (t.load(2), t.rows()) == ("42710", [1, 2])


@pytest.mark.parametrize("how", ["label", "resume"])
def test_a_safety_copy_lacks_a_load_from_between_its_read_and_its_commit(db, connect, tmp_path, how):
    t, copier = Loads(db, tmp_path, how), connect()
    t.load(1), t.save("snapshot", "a")
    copier.execute(f"SET search_path TO {t.schema}"), copier.execute(f"BEGIN; {KEEP}")
    t.load(2), copier.execute("COMMIT"), t.restore("snapshot", "a")
    db.execute("DROP TABLE t"), db.execute("CREATE TABLE t AS TABLE kept")
    assert (t.load(2), t.rows()) == ("42710", [1])


def test_a_table_is_emptied_by_delete_and_takes_some_restored_rows(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    t.save("snapshot", "b"), t.load(3), db.execute(aside(t, "snapshot", "b", "restored"))
    db.execute("DELETE FROM t; INSERT INTO t SELECT * FROM restored WHERE n = 1")
    assert (t.load(3), t.rows()) == ("42710", [1])


@pytest.mark.parametrize(
    "anew",
    [f"{NEW}; TRUNCATE t; INSERT INTO t VALUES (1)", "CREATE TABLE t AS SELECT -generate_series(1, 300000) AS n"],
)
def test_a_table_that_is_replaced_in_its_first_commit_gets_the_doubts_of_its_name(db, tmp_path, anew):
    t = with_two_loads(db, tmp_path, "label")
    t.restore("snapshot", "a"), db.execute("DROP TABLE t"), db.execute(anew)
    assert t.load(2) == "42710"


def test_a_mend_takes_every_restored_row(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    db.execute(aside(t, "snapshot", "a", "restored"))
    db.execute("DELETE FROM t WHERE n = 1; INSERT INTO t TABLE restored")
    assert (t.load(2), t.rows()) == ("42710", [1, 2])


def test_a_restored_table_is_refilled_from_its_own_copy_in_another_layout(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    t.restore("snapshot", "a"), db.execute(KEEP), db.execute("ALTER TABLE kept SET (buckets = 5)")
    db.execute("TRUNCATE t; INSERT INTO t TABLE kept")
    assert (t.load(2), t.rows()) == ("42710", [1])


def test_a_repeat_hears_of_a_restore_on_another_coordinator(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=2)
    with cluster.connect(0) as first, cluster.connect(1) as second:
        t = Loads(first, tmp_path, "label")
        t.save("snapshot", "a")
        for number in range(8):
            t.load(number), second.execute("TABLE t"), second.execute("BEGIN")
            t.db = second
            t.load(number)
            t.db = first
            t.restore("snapshot", "a")
            assert ask(second, "COMMIT") == "40001"


def test_a_job_makes_a_table_anew_that_was_restored_and_dropped(db, tmp_path):
    t = with_two_loads(db, tmp_path, "label")
    t.restore("snapshot", "a"), db.execute("DROP TABLE t")
    assert (t.job(NEW, 2), t.job(NEW, 3), t.rows()) == ("42710", None, [3])


@pytest.mark.parametrize("is_rival_first", [False, True])
def test_a_load_does_not_pass_for_the_repeat_of_one_that_is_undone_before_it_commits(
    db, connect, tmp_path, is_rival_first
):
    t, slow = Loads(db, tmp_path, "label"), connect()

    def load_in(session):
        t.db = session
        assert t.load(1) is None
        t.db = db

    slow.execute(f"SET search_path TO {t.schema}"), slow.execute("BEGIN"), t.save("snapshot", "a")
    for session in (db, slow) if is_rival_first else (slow, db):
        load_in(session)
    t.restore("snapshot", "a")
    assert ask(slow, "COMMIT") == "40001"
    check_repeats(t, 1)


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("seed", range(8))
def test_against_a_model(db, tmp_path, how, seed):
    """A table is *excused* from the loads that it lacks only because it was copied before them. No restore is to blame."""
    t, rng = Loads(db, tmp_path, how), random.Random(seed)
    loads, saved, excused, copies, is_restored = 1, [], {"t": set()}, set(), False

    def load(number):
        before, error = set(t.rows()), t.load(number)
        rows = t.rows()
        assert len(set(rows)) == len(rows) and error in ([None, "42710"] if is_restored else [None])
        due = {number} if how == "label" else set(range(1, loads + 1))
        assert set(rows) == before if error else due - excused["t"] <= set(rows)
        [excused[name].update(set(rows) - before) for name in copies]

    load(1)
    steps = ["load", "load", "repeat", "repeat", "save", "restore", "restore aside", "keep", "copy", "put back"]
    for at, step in enumerate(rng.choices(steps, k=30)):
        source, is_one_transaction = rng.choice(sorted(excused)), rng.random() < 0.3
        if step in ("load", "repeat"):
            loads += step == "load"
            load(loads if step == "load" else rng.randint(1, loads))
        elif step == "save":
            saved.append((rng.choice(["snapshot", "backup"]), f"s{at}", set(excused["t"])))
            t.save(*saved[-1][:2])
        elif step.startswith("restore") and saved:
            kind, name, then = rng.choice(saved)
            # A purge takes a table out of its snapshots.
            if ask(db, aside(t, kind, name, f"u{at}")) == PURGED:
                continue
            excused[f"u{at}"], is_restored = set(then), True
            if step == "restore":
                db.execute("DROP TABLE t"), db.execute(f"ALTER TABLE u{at} RENAME TO t")
                excused["t"] = excused.pop(f"u{at}")
        elif step == "keep":
            db.execute(f"CREATE TABLE u{at} AS TABLE {source}")
            excused[f"u{at}"] = set(excused[source])
            copies.add(f"u{at}")
        elif step == "copy":
            replace(db, rng.choice(list(WAYS)), "t", is_one_transaction)
        elif step == "put back":
            replace(db, rng.choice(INSIDE), source, is_one_transaction)
            excused["t"] = set(excused[source])
    [load(number) for number in range(1, loads + 1)]


def test_resume_in_a_table_that_is_refilled_from_the_copy_of_a_dropped_restored_one(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a"), db.execute(aside(t, "snapshot", "a", "restored"))
    db.execute("CREATE TABLE kept AS TABLE restored; DROP TABLE restored")
    t.load(2), db.execute("DELETE FROM t; INSERT INTO t TABLE kept")
    assert (t.load(2), t.rows()) == ("42710", [1])


def test_deletes_stop_resume_after_a_restore_under_another_name_until_its_owner_allows_them(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a")
    for number in 2, 4:
        db.execute(aside(t, "snapshot", "a", "restored")), db.execute("DROP TABLE restored")
        if number == 4:
            db.execute("UPDATE done SET loaded_at = NULL")
        assert t.load(number) is None
        db.execute(f"DELETE FROM t WHERE n = {number}")
        assert t.load(number + 1) == "42710"
        db.execute("ALTER TABLE t ALLOW LABELS")
        assert t.load(number + 1) is None
    db.execute("DELETE FROM t WHERE n = 3")
    assert (t.load(6), t.rows()) == (None, [1, 5, 6])
