"""A table or a view that is restored beside its original has that one's rights, or is closed."""

from collections.abc import Callable
from pathlib import Path

import pytest

from cluster import Cluster, ask
from doors import log_in
from test_earlier_rights import OPEN, SETUP

REBUILD = """CREATE TABLE rebuilt WITH (buckets = 1) AS SELECT m, n FROM t; DROP TABLE t CASCADE;
             ALTER TABLE rebuilt RENAME TO t; GRANT SELECT ON t TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
             CREATE POLICY first ON t USING (m = 1)"""


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], tmp_path: Path) -> Cluster:
    cluster = start_cluster(workers=1)
    cluster.sql(f"{SETUP}; ALTER TABLE t ADD m INT; CREATE VIEW v AS SELECT n FROM t; GRANT SELECT ON v TO ann")
    cluster.sql(f"BACKUP TO '{tmp_path}/b'")
    return cluster


def restore(name: str, folder: Path) -> str:
    return f"RESTORE TABLE public.{name} AS copy FROM '{folder}/b'"


@pytest.mark.parametrize("change", ["TRUNCATE t", "ALTER TABLE t RENAME TO u", "ALTER TABLE t ADD r INT"])
def test_a_copy_keeps_rights_that_are_still_its_originals(cluster: Cluster, tmp_path: Path, change: str) -> None:
    cluster.sql(change)
    cluster.sql(restore("t", tmp_path))
    with log_in(cluster, "ann") as ann:
        assert ask(ann, "SELECT n FROM copy") == OPEN


CHANGES = {
    "a revocation": ("t", ["REVOKE SELECT ON t FROM ann"]),
    "a restrictive policy": ("t", ["CREATE POLICY none ON t AS RESTRICTIVE USING (n > 1)"]),
    "a wider policy": ("t", ["CREATE POLICY second ON t USING (n = 2)"]),
    "a dropped column": ("t", ["ALTER TABLE t DROP m"]),
    "a namesake with other columns": ("t", [REBUILD]),
    "another schema": ("t", ["CREATE SCHEMA vault; ALTER TABLE t SET SCHEMA vault"]),
    "a lost trace": ("t", ["REVOKE SELECT ON t FROM ann; ALTER TABLE t RENAME TO u", *["TRUNCATE u"] * 18]),
    "a view's owner": ("v", ["ALTER VIEW v OWNER TO bob"]),
    "a view's query": ("v", ["CREATE OR REPLACE VIEW v AS SELECT n FROM t WHERE n = 1"]),
}


@pytest.mark.parametrize("change", CHANGES)
def test_any_other_copy_is_closed_until_it_has_an_owner(cluster: Cluster, tmp_path: Path, change: str) -> None:
    name, statements = CHANGES[change]
    for statement in statements:
        cluster.sql(statement)
    cluster.sql(restore(name, tmp_path))
    assert cluster.sql("SELECT count(*) FROM copy") == [(2,)]
    with log_in(cluster, "ann") as ann, log_in(cluster, "auditor") as auditor:
        assert [ask(it, "SELECT n FROM copy") for it in (ann, auditor)] == ["42501"] * 2
        cluster.sql(f"ALTER {'TABLE' if name == 't' else 'VIEW'} copy OWNER TO bob")
        assert ask(ann, "SELECT n FROM copy") == "42501"
        cluster.sql("GRANT SELECT ON copy TO ann")
        assert ask(ann, "SELECT n FROM copy") == OPEN


def test_one_under_its_old_name_is_a_copy_while_its_original_lives(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE SCHEMA vault; ALTER TABLE t SET SCHEMA vault")
    cluster.sql(f"RESTORE TABLE public.t FROM '{tmp_path}/b'")
    with log_in(cluster, "ann") as ann:
        assert ask(ann, "SELECT n FROM t") == "42501"


@pytest.mark.parametrize("change", ["REVOKE SELECT ON t FROM ann", "ALTER TABLE t DROP m", "TRUNCATE t"])
def test_a_change_during_the_restore_fails_it(cluster: Cluster, tmp_path: Path, change: str) -> None:
    with cluster.connect() as db:
        db.execute(f"BEGIN; {restore('t', tmp_path)}")
        cluster.sql(change)
        assert ask(db, "COMMIT") == "40001"


def test_a_policy_on_a_later_column_stops_no_other_statement(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("ALTER TABLE t ADD is_hidden BOOL; CREATE POLICY later ON t AS RESTRICTIVE USING (NOT is_hidden)")
    cluster.sql(restore("t", tmp_path))
    cluster.sql("CREATE TABLE other (n INT) WITH (buckets = 1); REVOKE SELECT ON t FROM ann")
    assert cluster.sql("SELECT policyname FROM pg_policies WHERE tablename = 'copy'") == [("first",)]
