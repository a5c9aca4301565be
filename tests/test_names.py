"""A name reaches the table that it means, or none."""

import pytest

from cluster import ask


@pytest.fixture
def namesakes(db):
    """`sales.t` stands before `public.t` on the path."""
    db.execute("CREATE SCHEMA sales; CREATE TABLE public.t AS SELECT 'public' AS s; SET search_path TO sales, public")
    yield db
    db.execute("DROP SCHEMA sales CASCADE; DROP TABLE public.t")


def restored(db, source, name="t"):
    """The schema that the table came back in, and its row."""
    db.execute("BEGIN")
    answer = ask(db, f"RESTORE TABLE {name} AS back FROM {source}")
    if not isinstance(answer, str):
        answer = ask(db, "SELECT schemaname FROM pg_tables WHERE tablename = 'back'")[0] + ask(db, "TABLE back")[0]
    db.execute("ROLLBACK")
    return answer


def test_a_restore_follows_the_search_path(namesakes, tmp_path):
    db = namesakes
    db.execute("CREATE TABLE sales.t AS SELECT 'sales' AS s")
    db.execute("CREATE SNAPSHOT both_there")
    [(backup, *_)] = ask(db, f"BACKUP TO '{tmp_path}/whole'")
    db.execute(f"BACKUP TABLE t TO '{tmp_path}/parts'")
    for place in "whole", "parts":
        db.execute(f"BACKUP TABLE public.t TO '{tmp_path}/{place}'")
    sources = (
        "SNAPSHOT both_there",
        f"'{tmp_path}/whole'",
        f"'{tmp_path}/whole' BACKUP '{backup}'",
        f"'{tmp_path}/parts'",
    )
    for step in "SELECT", "DROP TABLE sales.t":
        db.execute(step)
        for source in sources:
            assert restored(db, source) == ("sales", "sales"), source
            assert restored(db, source, "public.t") == ("public", "public"), source


def test_a_table_that_was_not_saved_is_not_taken_for_its_namesake(namesakes, tmp_path):
    db = namesakes
    db.execute("CREATE SNAPSHOT only_public")
    db.execute(f"BACKUP TO '{tmp_path}'")
    sources = "SNAPSHOT only_public", f"'{tmp_path}'"
    assert [restored(db, source) for source in sources] == [("public", "public")] * 2
    db.execute("CREATE TABLE sales.t AS SELECT 'sales' AS s; UPDATE public.t SET s = 'changed'")
    assert [restored(db, source) for source in sources] == ["42P01"] * 2
    assert ask(db, "RESTORE TABLE t FROM SNAPSHOT only_public") == "42P01"
    assert ask(db, "TABLE public.t") == [("changed",)]
