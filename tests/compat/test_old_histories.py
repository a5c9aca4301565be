"""The rights, snapshots, dropped tables, labels and lists of earlier releases hold. `histories.py` made them."""

import pytest

from archives import each_archive, unpack
from cluster import Cluster, ask
from doors import log_in
from histories import KEPT, RESTORED, answers, answers_of_monday, copy, load


def numbers(cluster, table):
    return [n for (n,) in cluster.sql(f"SELECT n FROM {table} ORDER BY n")]


def check_repeats(cluster, s3, loaded):
    """Each load is then in its table once. It may be refused instead after a rename, a copy or a mend, or if a restore
    has undone it: those releases did not record what was written since."""
    for table in loaded:
        # RESUME takes all files at once.
        for number in [2] if table.startswith("resumed") else [1, 2]:
            before = numbers(cluster, table)
            outcome = load(cluster, s3, table, number), numbers(cluster, table)
            is_known = table in KEPT or (table in RESTORED and number == 1)
            may_be = [(None, sorted({*before, number}))] + [("42710", before)] * (not is_known)
            assert outcome in may_be, (table, number)


def check_keys(cluster):
    with cluster.connect() as db:
        assert copy(db, "COPY fed FROM STDIN (MODE upsert)", [1, 4], [2, 6], [3, 6]) is None
        assert ask(db, "TABLE fed") == [(1, 5)]
        assert ask(db, "INSERT INTO typed (id, day) VALUES (3, '2024-01-15')") == "23505"


@each_archive("folders/*-histories-*")
@pytest.mark.parametrize("first", ["SELECT 1", "FINISH UPGRADE"])
def test_a_folder_opens_whole(archive, first, tmp_path, s3):
    recorded = unpack(archive, tmp_path)
    with Cluster(tmp_path, workers=3) as cluster:
        for statement in first, "FINISH UPGRADE", "VACUUM":
            cluster.sql(statement)
            assert answers(cluster) == recorded["now"]
            assert answers_of_monday(cluster) == recorded["monday"]
            check_keys(cluster)
            check_repeats(cluster, s3, recorded["loaded"])
        cluster.down()
        cluster.up()
        assert answers(cluster) == recorded["now"]
        check_repeats(cluster, s3, recorded["loaded"])

        cluster.sql("UNDROP TABLE binned; RESTORE TABLE truncated FROM SNAPSHOT monday")
        assert cluster.sql("TABLE truncated") == [(1,)]
        with log_in(cluster, "ann") as ann, log_in(cluster, "etl") as etl:
            assert ask(ann, "TABLE binned") == [("ann",)]
            etl.execute("CREATE TABLE sales.later AS SELECT 6 AS cost")
            assert ask(ann, "TABLE sales.later") == [(6,)]
    assert not cluster.panics()


@each_archive("backups/*-histories")
def test_a_backup_opens_whole(archive, start_cluster, tmp_path, s3):
    recorded, cluster = unpack(archive, tmp_path), start_cluster(workers=1)
    cluster.sql(f"RESTORE FROM '{tmp_path}/backup'")
    assert answers(cluster) == recorded["now"]
    check_keys(cluster)
    check_repeats(cluster, s3, recorded["loaded"])


@each_archive("folders/*-histories-embedded")
def test_a_policy_that_comes_back_knows_of_a_column_that_the_release_renamed(archive, tmp_path):
    recorded = unpack(archive, tmp_path)
    unpack(archive.parent.parent / "backups" / archive.name.replace("-embedded", ""), tmp_path)
    restores = [f"RESTORE TABLE {table} FROM '{tmp_path}/backup'" for table in ("territories", "orders")]
    with Cluster(tmp_path, workers=3) as cluster:
        cluster.sql("FINISH UPGRADE")
        cluster.sql("DROP VIEW northern, sales.totals")
        for statements in (["DROP TABLE orders", "UNDROP TABLE orders"], ["DROP TABLE orders, territories", *restores]):
            for statement in statements:
                cluster.sql(statement)
            assert answers(cluster)["ann: TABLE orders"] == recorded["now"]["ann: TABLE orders"]


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_parts_that_have_no_labels_do_not_pass_for_loaded_after_a_restore(tmp_path, s3, source):
    """0.2.0 gave a part no label by which to tell whether a restore has undone it."""
    for archive in "folders/c10d57bf-histories-embedded", "backups/c10d57bf-histories":
        unpack(f"{archive}.tar.xz", tmp_path)

    def restore(name):
        backup = f"DROP TABLE resumed; RESTORE TABLE resumed FROM '{tmp_path}/parts/{name}'"
        cluster.sql(backup if source == "backup" else f"RESTORE TABLE resumed FROM SNAPSHOT before_{name}")

    def resumed(number):
        return load(cluster, s3, "resumed", number), numbers(cluster, "resumed")

    with Cluster(tmp_path, workers=3) as cluster:
        for statement in "FINISH UPGRADE", "CREATE SNAPSHOT before_b", f"BACKUP TABLE resumed TO '{tmp_path}/parts/b'":
            cluster.sql(statement)
        restore("b")
        assert resumed(2) == (None, [1, 2])
        restore("resumed")
        assert resumed(2) == ("42710", [1])
        cluster.sql("DELETE FROM resumed_list WHERE file LIKE '%2.csv'; UPDATE resumed_list SET loaded_at = NULL")
        assert resumed(3) == (None, [1, 2, 3])
        tables = [name for (name,) in cluster.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")]
        cluster.sql(f"DROP SCHEMA sales CASCADE; DROP TABLE {', '.join(tables)} CASCADE")
        cluster.sql(f"RESTORE FROM '{tmp_path}/backup'")
        assert resumed(3) == (None, [1, 2, 3])
