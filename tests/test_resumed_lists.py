"""RESUME beside restores: of a list that a user has mended, in the middle of a run, and with rejects or a second list."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401
from test_loads_and_restores import aside, check_repeats
from test_repeated_loads import Loads

# ruff: noqa: F811

MEND = "UPDATE done SET loaded_at = NULL"


@pytest.fixture
def t(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a"), t.load(2)
    return t


def restore(t, table, snapshot="a"):
    t.db.execute(f"RESTORE TABLE {table} FROM SNAPSHOT {t.schema}_{snapshot}")


def load_elsewhere(t, table, listing, number):
    (folder := t.folder / "elsewhere").mkdir(exist_ok=True)
    (folder / f"{number}.csv").write_text(f"n\n{number}\n")
    t.db.execute(f"CREATE TABLE IF NOT EXISTS {table} (n INT)")
    return ask(t.db, f"COPY {table} FROM '{folder}' (FORMAT csv, HEADER, RESUME {listing})")


@pytest.mark.parametrize("has_run", [False, True])
def test_a_row_that_a_user_has_added_does_not_outlast_a_restore(db, t, has_run):
    restore(t, "done")
    db.execute("INSERT INTO done SELECT table_name, place || '/2.csv', 'any', place, NULL FROM done")
    assert not has_run or t.load(2) is None
    restore(t, "t")
    assert (t.load(2), t.rows()) == ("42710", [1])


@pytest.mark.parametrize("has_run", [False, True])
@pytest.mark.parametrize(("restored", "rows"), [("t", [1]), ("done", [1, 2, 3])])
def test_another_tables_load_does_not_mend_a_list(db, t, has_run, restored, rows):
    db.execute(MEND)
    assert not has_run or t.load(2) is None
    t.save("snapshot", "b")
    assert restored == "t" or t.load(3) is None
    restore(t, restored, "a" if restored == "t" else "b")
    assert (load_elsewhere(t, "u", "done", 9), t.load(2), t.rows()) == (None, "42710", rows)


def test_a_mended_list_does_not_vouch_for_a_refill(db, t):
    db.execute(aside(t, "snapshot", "a", "old")), db.execute(MEND)
    check_repeats(t, 2)
    db.execute("TRUNCATE t; INSERT INTO t TABLE old")
    assert (t.load(2), t.rows()) == ("42710", [1])


def test_a_mended_list_holds_through_a_restore_to_after_its_next_run(db, t):
    db.execute(MEND), t.load(2), t.save("snapshot", "b"), t.load(3)
    restore(t, "t", "b"), restore(t, "done", "b")
    check_repeats(t, 4)


@pytest.mark.parametrize("restored", ["t", "done"])
def test_a_restore_during_a_run_doubles_no_file(db, connect, t, restored):
    files = 40
    for number in range(3, files + 1):
        (t.folder / f"in/{number}.csv").write_text(f"n\n{number}\n")
    load = f"COPY t FROM '{t.folder}/in' (FORMAT csv, HEADER, RESUME done, PART_BYTES 1, REJECTS bad, REJECT_LIMIT 1)"
    if restored == "t":
        db.execute(load), t.save("snapshot", "full"), restore(t, "t")
    with ThreadPoolExecutor() as pool:
        run = pool.submit(ask, connect(), load)
        while len(t.rows()) < 5 and not run.done():
            pass
        # It may lose a race with one part's commit.
        while (
            ask(db, f"RESTORE TABLE {restored} FROM SNAPSHOT {t.schema}_{'full' if restored == 't' else 'a'}")
            == "40001"
        ):
            pass
        assert run.result() in (None, "40001")
    assert ask(db, load) == (None if restored == "t" else "42710")
    assert len(t.rows()) == len(set(t.rows())) and (restored == "done" or len(t.rows()) == files)


def test_a_part_is_not_loaded_again_while_its_rejects_are_there(db, t):
    (t.folder / "in/3.csv").write_text("n\n3\nx\n")
    load = f"COPY t FROM '{t.folder}/in' (FORMAT csv, HEADER, RESUME done, REJECTS bad, REJECT_LIMIT 1)"
    db.execute("CREATE TABLE bad (file TEXT, line BIGINT, error TEXT, content TEXT)")
    t.save("snapshot", "b"), db.execute(load), restore(t, "t", "b")
    assert ask(db, load) == "42710"
    restore(t, "bad", "b")
    assert (ask(db, load), t.rows(), ask(db, "SELECT count(*) FROM bad")) == (None, [1, 2, 3], [(1,)])


def test_a_table_and_its_two_lists_go_back_together(t):
    load_elsewhere(t, "t", "second", 11), t.save("snapshot", "b"), t.load(3), load_elsewhere(t, "t", "second", 12)
    t.db.execute("; ".join(f"RESTORE TABLE {it} FROM SNAPSHOT {t.schema}_b" for it in ("t", "done", "second")))
    assert (t.load(3), load_elsewhere(t, "t", "second", 12), t.rows()) == (None, None, [1, 2, 3, 11, 12])


@pytest.mark.parametrize("between", ["SELECT 1", "UPDATE t SET n = 1 WHERE n = 1"])
def test_a_table_that_goes_forward_again_may_have_parts_that_its_list_has_lost(db, t, between):
    db.execute(between), t.save("snapshot", "b"), restore(t, "t"), restore(t, "done")
    check_repeats(t, 2)
    restore(t, "t", "b")
    assert (t.load(2), t.rows()) == ("42710", [1, 2])
