"""A repeat that a restore concerns is skipped or stored only with proof, which must hold at its commit."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask
from known_bugs import expect, known_bug
from test_ddl_layout import connect, db  # noqa: F401
from test_loads_and_restores import aside, check_repeats
from test_repeated_loads import Loads

# ruff: noqa: F811


def test_rows_that_are_put_back_may_undo_a_feeds_delete(db, tmp_path):
    def erase():
        with db.cursor().copy(f"COPY t FROM STDIN (MODE delete, LABEL '{tmp_path}')") as stream:
            stream.write_row([1])

    db.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)"), db.execute("CREATE SNAPSHOT erased")
    erase(), db.execute("RESTORE TABLE t AS old FROM SNAPSHOT erased"), erase()
    db.execute("INSERT INTO t TABLE old")
    with pytest.raises(Exception, match="has been restored"):
        erase()


@pytest.mark.parametrize("is_restored_first", [False, True])
def test_a_restore_concerns_a_load_that_was_renamed_into_place(db, tmp_path, is_restored_first):
    t = Loads(db, tmp_path, "label")
    t.save("backup", "a")
    db.execute(aside(t, "backup", "a", "back") if is_restored_first else "")
    db.execute("CREATE TABLE fresh (n INT)"), t.load(1, "fresh")
    db.execute("DROP TABLE t; ALTER TABLE fresh RENAME TO t"), db.execute("DROP TABLE t PURGE")
    db.execute("ALTER TABLE back RENAME TO t" if is_restored_first else aside(t, "backup", "a", "t"))
    assert t.job("CREATE TABLE fresh (n INT)", 1, table="fresh") == "42710"


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("write", ["INSERT INTO t VALUES (9)", "DELETE FROM t WHERE n = 1"])
def test_restores_in_place_do_not_concern_the_loads_between_them(db, tmp_path, how, write):
    t = Loads(db, tmp_path, how)
    for number in 1, 2, 3:
        t.load(10 * number), t.load(number), db.execute(write)
        t.save("snapshot", f"s{number}"), t.restore("snapshot", f"s{number}")
    before = t.rows()
    assert ([t.load(number) for number in (10, 20, 30)], t.rows()) == ([None] * 3, before)


def test_the_owners_word_ends_a_restores_concern_for_later_loads_only(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    t.save("snapshot", "a"), db.execute(aside(t, "snapshot", "a", "old")), t.load(1)
    db.execute("ALTER TABLE t ALLOW LABELS"), t.load(2), db.execute("INSERT INTO t VALUES (9)")
    assert (t.load(1), t.load(2), t.rows()) == ("42710", None, [1, 2, 9])


def test_a_reload_hears_of_a_refill_on_another_coordinator(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=2)
    with cluster.connect(0) as first, cluster.connect(1) as second:
        t = Loads(first, tmp_path, "label")
        t.save("snapshot", "a")
        for number in range(8):
            t.load(number), t.restore("snapshot", "a"), first.execute("BEGIN"), t.load(number)
            second.execute(f"INSERT INTO t VALUES ({number})")
            assert (ask(first, "COMMIT"), t.rows()) == ("42710", [number])


def test_a_run_of_resume_hears_of_a_refill(db, connect, tmp_path):
    t, files = Loads(db, tmp_path, "resume"), 40
    t.save("snapshot", "a")
    [(tmp_path / f"in/{n:02}.csv").write_text(f"n\n{n}\n") for n in range(files)]
    load = f"COPY t FROM '{tmp_path}/in' (FORMAT csv, HEADER, RESUME done, PART_BYTES 1)"
    db.execute(load), t.restore("snapshot", "a")
    with ThreadPoolExecutor() as pool:
        run = pool.submit(ask, connect(), load)
        while not t.rows() and not run.done():
            time.sleep(0.001)
        db.execute("BEGIN; LOCK t")
        ask(db, f"INSERT INTO t SELECT {files - 1} EXCEPT TABLE t"), ask(db, "COMMIT")
        assert run.result() in (None, "40001")
    assert len(t.rows()) == len(set(t.rows()))


def test_resume_skips_no_undone_file_of_a_folder_that_was_moved(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a"), t.load(2), (tmp_path / "in").rename(tmp_path / "moved")
    db.execute(f"UPDATE done SET file = replace(file, '/in/', '/moved/'), place = '{tmp_path}/moved'")
    assert t.resume("moved") is None
    t.restore("snapshot", "a")
    assert (t.resume("moved"), t.rows()) == ("42710", [1])


def test_resume_doubles_no_table_that_came_to_another_cluster_without_its_list(start_cluster, tmp_path):
    with start_cluster(workers=1).connect() as old, start_cluster(workers=1).connect() as new:
        t = Loads(old, tmp_path, "resume")
        t.load(1), t.save("backup", "a"), new.execute(f"RESTORE FROM '{tmp_path}/a'")
        t.db = new
        assert (t.load(2), t.rows()) == ("42710", [1])


@pytest.mark.parametrize("listing", ["done", "new_list"])
def test_nor_one_that_was_restored_under_another_name(db, tmp_path, listing):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a"), db.execute(aside(t, "snapshot", "a", "u"))
    assert ask(db, f"COPY u FROM '{tmp_path}/in' (FORMAT csv, HEADER, RESUME {listing})") == "42710"
    assert ask(db, "TABLE u") == [(1,)]


def test_its_owner_accepts_a_list_from_which_archived_files_have_gone(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(2), (tmp_path / "in/2.csv").unlink(), db.execute("DELETE FROM done")
    t.save("snapshot", "a"), t.restore("snapshot", "a")
    assert t.load(1) == "42710"
    db.execute("ALTER TABLE t ALLOW LABELS")
    assert (t.load(1), t.rows()) == (None, [1, 2])


@known_bug("the owner's word is not taken for such a list once a restore has undone one of its files")
def test_and_has_an_undone_file_of_that_list_loaded_again(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(2), (tmp_path / "in/2.csv").unlink(), db.execute("DELETE FROM done")
    t.save("snapshot", "a"), t.load(1), t.restore("snapshot", "a")
    assert t.load(1) == "42710"
    db.execute("ALTER TABLE t ALLOW LABELS")
    outcome = t.load(1), t.rows()
    assert outcome in [(None, [1, 2]), ("42710", [2])]
    expect(outcome[0] is None)


def test_a_list_has_a_file_under_one_name_whatever_link_led_to_its_folder(db, tmp_path):
    """So runs that overlap meet in its key."""
    t = Loads(db, tmp_path, "resume")
    (tmp_path / "in/1.csv").write_text("n\n1\n"), (tmp_path / "current").symlink_to("in")
    assert (t.resume("current"), ask(db, "SELECT file FROM done")) == (None, [(f"{tmp_path}/in/1.csv",)])
    check_repeats(t, 2)


def test_another_table_that_is_restored_in_its_place_lacks_even_older_loads(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    db.execute("ALTER TABLE t RENAME TO u; CREATE TABLE t (n INT)"), t.load(1), t.save("snapshot", "a")
    db.execute(f"DROP TABLE t; RESTORE TABLE u AS t FROM SNAPSHOT {t.schema}_a")
    assert (t.load(1), t.load(2), t.load(2), t.rows()) == ("42710", None, None, [2])


@pytest.mark.parametrize(
    "steps",
    [
        ["load", "RESTORE TABLE t AS old {}", "RESTORE TABLE done {}"],
        ["load", "RESTORE TABLE t {}", "load", "RESTORE TABLE done {}"],
        ["RESTORE TABLE done AS old {}", "load", "DROP TABLE done; ALTER TABLE old RENAME TO done"],
    ],
)
def test_no_earlier_restore_vouches_for_a_list_that_has_lost_a_part(db, tmp_path, steps):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a")
    [t.load(2) if step == "load" else db.execute(step.format(f"FROM SNAPSHOT {t.schema}_a")) for step in steps]
    assert (t.load(2), t.rows()) == ("42710", [1, 2])


def test_a_later_snapshot_lacks_a_load_that_was_not_yet_in_place(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    db.execute("CREATE TABLE fresh (n INT)"), t.load(1, "fresh"), t.save("snapshot", "a")
    db.execute("DROP TABLE t; ALTER TABLE fresh RENAME TO t")
    db.execute(f"DROP TABLE t; {aside(t, 'snapshot', 'a', 't')}; CREATE TABLE fresh (n INT)")
    assert t.load(1, "fresh") == "42710"


def test_so_it_does_the_parts_of_a_resume(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    db.execute("INSERT INTO t VALUES (9); ALTER TABLE t RENAME TO old; CREATE TABLE t (n INT)")
    t.load(1), t.save("snapshot", "a")
    db.execute(f"DROP TABLE t; RESTORE TABLE old AS t FROM SNAPSHOT {t.schema}_a")
    assert (t.load(1), t.rows()) == ("42710", [9])


def test_no_word_has_a_file_loaded_again_that_an_unlisted_part_has_brought_back(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a"), db.execute("TRUNCATE t; DELETE FROM done"), t.load(1)
    t.restore("snapshot", "a"), db.execute("ALTER TABLE t ALLOW LABELS")
    assert (t.load(1), t.rows()) == ("42710", [1])


def test_nor_does_a_run_vouch_for_a_table_that_is_swapped_in_later(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a"), db.execute("TRUNCATE t; DELETE FROM done"), t.load(1)
    db.execute(aside(t, "snapshot", "a", "old")), db.execute("ALTER TABLE t ALLOW LABELS")
    assert t.load(2) is None
    db.execute("DROP TABLE t; ALTER TABLE old RENAME TO t")
    assert (t.load(2), t.rows()) == ("42710", [1])


def test_the_owners_word_does_not_cover_a_later_refill(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1), t.save("snapshot", "a"), t.load(2), db.execute(aside(t, "snapshot", "a", "old"))
    db.execute("ALTER TABLE t ALLOW LABELS"), db.execute("DELETE FROM t; INSERT INTO t TABLE old")
    assert (t.load(2), t.rows()) == ("42710", [1])
