"""Until an upgrade is finished, a restore brings nothing that the release before could not read, or would pass over."""

from cluster import ask
from test_upgrade import earlier, half_upgraded, released  # noqa: F401

LATER = {
    "priced": "CREATE TABLE priced (price NUMERIC)",
    "padded": "CREATE TABLE padded (code bpchar)",
    "secured": "CREATE TABLE secured (k INT); ALTER TABLE secured ENABLE ROW LEVEL SECURITY",
    "by_column": "CREATE TABLE by_column (k INT); GRANT SELECT (k) ON by_column TO PUBLIC",
    "resolved": "CREATE VIEW resolved AS SELECT 1 AS k",
}


def test_a_later_backup_is_restored_only_as_far_as_every_build_reads_it(start_cluster, half_upgraded, tmp_path_factory):  # noqa: F811
    source, folder = start_cluster(workers=1), tmp_path_factory.mktemp("backup")
    for sql in [*LATER.values(), "CREATE TABLE plain AS SELECT 1 AS k", f"BACKUP TO '{folder}'"]:
        source.sql(sql)
    _, old, new = half_upgraded
    assert {name: ask(new, f"RESTORE TABLE {name} FROM '{folder}'") for name in LATER} == dict.fromkeys(LATER, "0A000")
    assert ask(new, f"RESTORE FROM '{folder}'") == "0A000"
    new.execute(f"RESTORE TABLE plain FROM '{folder}'")
    assert ask(old, "SELECT k FROM plain") == [(1,)]
