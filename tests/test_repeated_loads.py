"""A load that is sent again with LABEL or RESUME leaves its rows in the table once, or is refused."""

import os

import psycopg
import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401

# ruff: noqa: F811


class Loads:
    """Loads of one number each into `t`."""

    def __init__(self, db, folder, how):
        self.db, self.folder, self.how = db, folder, how
        [(self.schema,)] = ask(db, "SELECT current_schema")
        (folder / "in").mkdir()
        db.execute("CREATE TABLE t (n INT) WITH (buckets = 2)")

    def load(self, number, table="t"):
        if self.how == "resume":
            if not (file := self.folder / f"in/{number}.csv").exists():
                file.write_text(f"n\n{number}\n")
            return self.resume("in")
        try:
            with self.db.cursor().copy(f"COPY {table} FROM STDIN (LABEL '{self.schema} {number}')") as copy:
                copy.write_row([number])
        except psycopg.Error as error:
            return error.sqlstate

    def job(self, before, number, after="", table="t"):
        """A labelled load between other statements, in one transaction. Gives the first error."""
        self.db.execute(f"BEGIN; {before}")
        error = self.load(number, table) or ask(self.db, f"{after}; COMMIT")
        self.db.execute("ROLLBACK" if error else "")
        return error

    def resume(self, place):
        return ask(self.db, f"COPY t (n) FROM '{self.folder}/{place}' (FORMAT csv, HEADER, RESUME done)")

    def save(self, source, name):
        backup, snapshot = f"BACKUP TABLE t TO '{self.folder / name}'", f"CREATE SNAPSHOT {self.schema}_{name}"
        self.db.execute(backup if source == "backup" else snapshot)

    def restore(self, source, name):
        backup = f"DROP TABLE t; RESTORE TABLE {self.schema}.t FROM '{self.folder / name}'"
        self.db.execute(backup if source == "backup" else f"RESTORE TABLE t FROM SNAPSHOT {self.schema}_{name}")

    def rows(self):
        return [n for (n,) in ask(self.db, "SELECT n FROM t ORDER BY n")]


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_a_load_that_a_restore_has_undone_is_stored_again_once(db, tmp_path, source, how):
    t = Loads(db, tmp_path, how)
    t.load(1)
    t.save(source, "a")
    t.load(2)
    for _ in range(2):
        t.restore(source, "a")
        db.execute("ALTER TABLE t SET (buckets = 3)")
        assert t.rows() == [1]
        assert ([t.load(number) for number in (1, 2, 2)], t.rows()) == ([None] * 3, [1, 2])


@pytest.mark.parametrize("how", ["label", "resume"])
def test_a_restore_that_is_undone_doubles_nothing(db, tmp_path, how):
    t = Loads(db, tmp_path, how)
    t.save("snapshot", "a")
    t.load(1)
    t.save("snapshot", "b")
    t.restore("snapshot", "a")
    t.load(1)
    t.restore("snapshot", "b")
    assert (t.load(1), t.rows()) == (None, [1])


@pytest.mark.parametrize(("labelled", "other"), ["tu", "ut"])
def test_a_load_that_is_undone_in_only_one_of_its_tables_is_refused(db, tmp_path, labelled, other):
    t = Loads(db, tmp_path, "label")
    db.execute("CREATE TABLE u (n INT)")
    t.save("snapshot", "a")
    for outcome in None, "42710":
        assert t.job("", 1, f"INSERT INTO {other} VALUES (1)", labelled) == outcome
        t.restore("snapshot", "a")
    assert ask(db, "TABLE u") == [(1,)]


def test_a_table_is_restored_in_the_transaction_that_has_truncated_it(db, tmp_path):
    t = Loads(db, tmp_path, "label")
    t.load(1)
    t.save("snapshot", "a")
    db.execute("BEGIN; TRUNCATE t; INSERT INTO t VALUES (2)")
    t.restore("snapshot", "a")
    db.execute("COMMIT")
    assert t.rows() == [1]


def test_resume_refuses_an_emptied_table_and_not_one_that_never_had_rows(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    (tmp_path / "in/0.csv").write_text("n\n")
    assert (t.resume("in"), t.load(1), t.rows()) == (None, None, [1])
    db.execute("DELETE FROM t")
    assert t.load(1) == "42000"


def test_resume_needs_no_right_to_read_its_table(db, connect, tmp_path):
    t = Loads(db, tmp_path, "resume")
    db.execute(
        f"CREATE USER loader PASSWORD 'p'; GRANT INSERT ON t TO loader; GRANT SELECT ON PLACE '{tmp_path}' TO loader"
    )
    t.db = connect(user="loader", password="p")
    assert (t.load(1), t.load(2), ask(db, "SELECT count(*) FROM t")) == (None, None, [(2,)])


def test_resume_knows_a_file_behind_a_link(db, tmp_path):
    t = Loads(db, tmp_path, "resume")
    t.load(1)
    (tmp_path / "link").symlink_to("in")
    (tmp_path / "in/2.csv").write_text("n\n2\n")
    assert (t.resume("link"), t.resume("in"), t.rows()) == (None, None, [1, 2])
    (tmp_path / "in/newest.csv").symlink_to("2.csv")
    assert (t.resume("in"), t.rows()) == ("58030", [1, 2])


@pytest.mark.parametrize("link", [os.link, os.symlink])
def test_resume_loads_no_file_under_two_names(db, tmp_path, link):
    t = Loads(db, tmp_path, "resume")
    t.load(1)
    (tmp_path / "other").mkdir()
    link(tmp_path / "in/1.csv", tmp_path / "other/1.csv")
    assert (t.resume("other"), t.rows()) == ("58030", [1])
    (tmp_path / "other/1.csv").unlink()
    (tmp_path / "other/2.csv").write_text("n\n2\n")
    link(tmp_path / "other/2.csv", tmp_path / "other/newest.csv")
    assert (t.resume("other"), t.rows()) == ("58030", [1])
    assert (t.resume("other/?.csv"), t.rows()) == (None, [1, 2])


@pytest.mark.parametrize(("place", "outcome"), [("", "58030"), ("in/*.csv", "58030"), ("i?", "58030"), ("other", None)])
def test_resume_notices_merged_files_from_any_place_that_has_them(db, tmp_path, place, outcome):
    t = Loads(db, tmp_path, "resume")
    t.load(1)
    (tmp_path / "in/1.csv").rename(tmp_path / "in/merged.csv")
    (tmp_path / "other").mkdir()
    (tmp_path / "other/2.csv").write_text("n\n2\n")
    assert (t.resume(place), t.rows()) == (outcome, [1] if outcome else [1, 2])


def test_another_cluster_learns_only_of_the_loads_that_its_backup_has(start_cluster, tmp_path):
    with start_cluster(workers=1).connect() as db, start_cluster(workers=1).connect() as other:
        t = Loads(db, tmp_path, "label")
        t.load(1)
        t.save("snapshot", "a")
        t.load(2)
        t.restore("snapshot", "a")
        db.execute(f"BACKUP TO '{tmp_path}/b'")
        other.execute(f"RESTORE FROM '{tmp_path}/b'")
        t.db = other
        assert (t.load(1), t.load(2), t.rows()) == (None, None, [1, 2])
        t.restore("backup", "b")
        assert (t.load(1), t.load(2), t.rows()) == (None, None, [1, 2])


@pytest.mark.parametrize(
    "job",
    [
        "DROP TABLE t; CREATE TABLE t (n INT); COPY t {}",
        "CREATE TABLE new (n INT); COPY new {}; DROP TABLE t; ALTER TABLE new RENAME TO t",
    ],
)
def test_an_undone_job_that_makes_its_table_anew_does_not_pass_for_done(db, tmp_path, job):
    t = Loads(db, tmp_path, "label")
    (tmp_path / "f.csv").write_text("n\n2\n")
    job = job.format(f"FROM '{tmp_path}/f.csv' (FORMAT csv, HEADER, LABEL '{t.schema}')")
    t.save("backup", "a")
    db.execute(job)
    t.restore("backup", "a")
    assert (ask(db, job), ask(db, job), t.rows()) == ("42710", "42710", [])


@pytest.mark.parametrize(
    "between", ["TRUNCATE t", "SET LOCAL statement_timeout = 0", "CREATE TABLE IF NOT EXISTS t (n INT)"]
)
def test_a_request_that_inserts_a_key_before_its_label_can_be_repeated(db, tmp_path, between):
    t = Loads(db, tmp_path, "label")
    (tmp_path / "f.csv").write_text("n\n2\n")
    db.execute("CREATE TABLE runs (k INT PRIMARY KEY)")
    job = f"INSERT INTO runs VALUES (1); {between}; COPY t FROM '{tmp_path}/f.csv' (FORMAT csv, HEADER, LABEL '{t.schema}')"
    assert (ask(db, job), ask(db, job), t.rows()) == (None, None, [2])
    assert ask(db, "INSERT INTO runs VALUES (1); TRUNCATE runs") == "23505"
