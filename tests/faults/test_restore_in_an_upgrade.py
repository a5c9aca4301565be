"""A backup of a later cluster is restored during an upgrade, and the release before reads what it brings."""

from cluster import ask
from test_upgrade import earlier, half_upgraded  # noqa: F401

LATER = {
    "priced": "CREATE TABLE priced (price NUMERIC)",
    "padded": "CREATE TABLE padded (code bpchar)",
    "secured": "CREATE TABLE secured (k INT); ALTER TABLE secured ENABLE ROW LEVEL SECURITY",
    "by_column": "CREATE TABLE by_column (k INT); GRANT SELECT (k) ON by_column TO PUBLIC",
    "resolved": "CREATE VIEW resolved AS SELECT 1 AS k",
}


def test_a_later_backup_is_restored_and_every_build_reads_it(start_cluster, half_upgraded, tmp_path_factory):  # noqa: F811
    source, folder = start_cluster(workers=1), tmp_path_factory.mktemp("backup")
    for sql in [*LATER.values(), "CREATE TABLE plain AS SELECT 1 AS k", f"BACKUP TO '{folder}'"]:
        source.sql(sql)
    _, old, new = half_upgraded
    new.execute(f"RESTORE FROM '{folder}'")
    for db in old, new:
        assert [len(ask(db, f"TABLE {name}")) for name in [*LATER, "plain"]] == [0, 0, 0, 0, 1, 1]
        assert ask(db, "SELECT relname FROM pg_class WHERE relrowsecurity") == [("secured",)]
        assert ask(db, "SELECT has_column_privilege('public', 'by_column', 'k', 'SELECT')") == [(True,)]
