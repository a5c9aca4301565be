"""A view that an earlier release stored as it was written keeps its meaning. `meanings.py` made them."""

import json
import shutil

import pytest

from cluster import ask
from meanings import BACKUP, VIEWS, answers


@pytest.fixture(scope="module")
def recorded(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("old")
    shutil.unpack_archive(BACKUP, folder)
    cluster.sql(f"RESTORE FROM '{folder}/backup'")
    return json.loads((folder / "answers.json").read_text())


def test_each_gives_what_it_gave(cluster, recorded):
    assert answers(cluster) == recorded


def test_its_meaning_is_written_out(db, recorded):
    [(sql,)] = db.execute("SELECT pg_get_viewdef('constants'::regclass)")
    assert "1024::bigint * 1024 * 4096" in sql


def test_new_sql_means_what_it_does_in_postgres(db, recorded):
    assert [ask(db, VIEWS[view]) for view in ["constants", "truths", "nulls"]] == ["22003", "42883", "42804"]


def test_it_is_replaced_by_a_query_whose_integer_it_lists_as_a_bigint(db, recorded):
    with db.transaction(force_rollback=True):
        db.execute("CREATE OR REPLACE VIEW constants AS SELECT 2 + 3 AS four, n FROM t")
        assert ask(db, "SELECT DISTINCT four, pg_typeof(four)::text FROM constants") == [(5, "bigint")]
