"""Beside 0.2.1, little records what was written after a restore. A repeat that it leaves in doubt is refused."""

import pytest

import upgrade
from cluster import BERTH, ask
from test_loads_and_renames import RENAME, resume_in_u
from test_loads_and_restores import aside, check_repeats
from test_repeated_loads import Loads
from test_upgrade import earlier, half_upgraded  # noqa: F401


@pytest.mark.parametrize("how", ["label", "resume"])
def test_a_restore_during_an_upgrade_and_one_after_it(half_upgraded, tmp_path_factory, how):  # noqa: F811
    def on_both(number):
        return [(t.load(number), t.rows()) for t.db in (old, new)]

    cluster, old, new = half_upgraded
    old.execute("DROP TABLE t")
    t = Loads(old, tmp_path_factory.mktemp("loads"), how)
    t.load(1), t.save("snapshot", "a"), t.load(2), t.save("snapshot", "b")
    old.execute(aside(t, "snapshot", "a", "u"))
    assert on_both(2) == [(None, [1, 2])] * 2
    new.execute("DELETE FROM t WHERE n = 2")
    assert (t.load(2), t.rows()) == ("42710", [1])
    t.restore("snapshot", "a")
    assert on_both(2) == [("42710", [1]), (None, [1, 2])]
    assert on_both(2) == [(None, [1, 2])] * 2
    # This build must also see a write that 0.2.1 has made since the restore.
    t.restore("snapshot", "a"), old.execute("INSERT INTO t VALUES (2)")
    assert on_both(2) == [("42710", [1, 2])] * 2
    t.restore("snapshot", "a")

    old.close()
    for node in cluster.workers[1], cluster.coordinators[0], cluster.workers[2]:
        upgrade.replace(cluster, node, BERTH)
    new.execute("FINISH UPGRADE")
    assert (t.load(2), t.rows()) == ("42710", [1])
    t.restore("snapshot", "a")
    check_repeats(t, 3)
    for node in cluster.nodes:
        node.kill()


def test_a_later_backup_is_not_restored_without_its_labels(start_cluster, half_upgraded, tmp_path_factory):  # noqa: F811
    with start_cluster(workers=1).connect() as source:
        t = Loads(source, tmp_path_factory.mktemp("loads"), "label")
        t.load(1), t.save("backup", "a")
    _, old, new = half_upgraded
    assert [ask(db, aside(t, "backup", "a", "u")) for db in (old, new)] == ["0A000"] * 2


@pytest.mark.parametrize(
    "mend",
    [
        "RESTORE TABLE t AS u FROM SNAPSHOT public_a; TRUNCATE t; INSERT INTO t TABLE u",
        "CREATE TABLE u AS TABLE t; RESTORE TABLE t FROM SNAPSHOT public_a; INSERT INTO t SELECT * FROM u WHERE n = 2",
        "RESTORE TABLE t AS u FROM SNAPSHOT public_a; CREATE TABLE v AS TABLE u; DROP TABLE t, u; ALTER TABLE v RENAME TO t",
        "CREATE TEMP TABLE u AS TABLE t; RESTORE TABLE t FROM SNAPSHOT public_a; INSERT INTO t TABLE u EXCEPT TABLE t",
    ],
    ids=["lost", "doubled", "replaced", "doubled from a temporary table"],
)
def test_the_release_before_gets_a_repeat_after_this_build_has_mended(half_upgraded, tmp_path_factory, mend):  # noqa: F811
    _, old, new = half_upgraded
    old.execute("DROP TABLE t")
    t = Loads(old, tmp_path_factory.mktemp("loads"), "label")
    t.load(1), t.save("snapshot", "a"), t.load(2)
    # Only that build's own restore tells it what a table lacks.
    [(old if statement.startswith("RESTORE") else new).execute(statement) for statement in mend.split("; ")]
    before, outcome = t.rows(), (t.load(2), t.rows())
    assert outcome in [(None, [1, 2]), ("42710", before)]


def test_resume_knows_the_parts_of_a_table_that_was_renamed_before_the_upgrade_ended(half_upgraded, tmp_path_factory):  # noqa: F811
    cluster, old, new = half_upgraded
    old.execute("DROP TABLE t")
    t = Loads(old, tmp_path_factory.mktemp("loads"), "resume")
    t.load(1), t.save("snapshot", "a"), t.load(2), old.execute(RENAME)
    old.close()
    for node in cluster.workers[1], cluster.coordinators[0], cluster.workers[2]:
        upgrade.replace(cluster, node, BERTH)
    for step in "FINISH UPGRADE", "ALTER TABLE u SET (buckets = 3)", "RESTORE TABLE done FROM SNAPSHOT public_a":
        new.execute(step)
    new.execute("UPDATE done SET table_name = 'u'")
    t.db = new
    assert resume_in_u(t) == ("42710", [1, 2])


@pytest.mark.parametrize("how", ["label", "resume"])
def test_another_cluster_skips_the_old_loads_that_no_restore_concerns(
    start_cluster,
    half_upgraded,  # noqa: F811
    tmp_path_factory,
    how,
):
    cluster, old, new = half_upgraded
    old.execute("DROP TABLE t")
    t = Loads(old, tmp_path_factory.mktemp("loads"), how)
    t.load(1), t.save("snapshot", "a"), t.load(2)
    old.close()
    for node in cluster.workers[1], cluster.coordinators[0], cluster.workers[2]:
        upgrade.replace(cluster, node, BERTH)
    new.execute("FINISH UPGRADE")
    t.db = new
    t.restore("snapshot", "a"), new.execute(f"BACKUP TO '{t.folder}/lacking'")
    check_repeats(t, 2)
    new.execute(f"BACKUP TO '{t.folder}/whole'")
    with start_cluster(workers=1).connect() as t.db:
        t.db.execute(f"RESTORE FROM '{t.folder}/lacking'")
        assert (t.load(2), t.rows()) == ("42710", [1])
    with start_cluster(workers=1).connect() as t.db:
        t.db.execute(f"RESTORE FROM '{t.folder}/whole'")
        check_repeats(t, 3)
