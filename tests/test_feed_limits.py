"""What labels do not remember."""

from cluster import ask
from known_bugs import expect, known_bug
from test_ddl_layout import connect, db  # noqa: F401
from test_keys import copy

# ruff: noqa: F811


@known_bug("a label belongs to the role that sent it")
def test_another_role_repeats_a_label(db, connect):
    db.execute("CREATE TABLE t (k INT); CREATE USER relief PASSWORD 'p'; GRANT INSERT ON t TO relief")
    for loader in db, connect(user="relief", password="p"):
        copy(loader, "t", "LABEL 'monday'", [(1,)])
    expect(ask(db, "TABLE t") == [(1,)])


@known_bug("a role's label is forgotten after 10,000 more")
def test_a_very_old_label_is_repeated(db):
    db.execute("CREATE TABLE t (k INT)")
    for number in [*range(10_001), 0]:
        copy(db, "t", f"LABEL 'load {number}'", [] if number else [(1,)])
    expect(ask(db, "TABLE t") == [(1,)])
