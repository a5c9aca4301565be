"""pg_dump, whose output psql restores."""

from cluster import Cluster

DEFINITIONS = """
CREATE SCHEMA dumped;
CREATE TABLE dumped.calls (id INTEGER PRIMARY KEY, port TEXT NOT NULL DEFAULT 'OSL', doc JSONB, ns INTEGER[]);
INSERT INTO dumped.calls VALUES (1, 'RTM', '{"a": 1}', '{1,2}'), (2, E'tab\\t', NULL, NULL);
CREATE VIEW dumped.a_count AS SELECT count(*) AS n FROM dumped.calls;
COMMENT ON TABLE dumped.calls IS 'Calls at ports'
"""


def test_what_is_dumped_can_be_restored(cluster, url, run, tmp_path):
    cluster.sql(DEFINITIONS)
    before = cluster.sql("SELECT * FROM dumped.calls ORDER BY id")
    run("pg_dump", url, "--schema=dumped", "--no-owner", "--file", tmp_path / "dump.sql")
    cluster.sql("DROP SCHEMA dumped CASCADE")
    run("psql", url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump.sql")
    assert cluster.sql("SELECT * FROM dumped.calls ORDER BY id") == before
    assert cluster.sql("SELECT n FROM dumped.a_count") == [(2,)]


def test_an_array_of_decimals_is_dumped_with_its_scale(cluster, url, run, tmp_path):
    cluster.sql("CREATE SCHEMA fx; CREATE TABLE fx.rates (k INTEGER, many DECIMAL(30,25)[])")
    run("pg_dump", url, "--schema=fx", "--file", tmp_path / "dump.sql")
    assert "many numeric(30,25)[]" in (tmp_path / "dump.sql").read_text()


def test_a_whole_database_is_dumped_and_restored(run, tmp_path):
    with Cluster(tmp_path / "source") as source:
        source.sql(DEFINITIONS)
        source.sql("CREATE TABLE ports (name TEXT); INSERT INTO ports VALUES ('RTM'), ('Tromsø')")
        source.sql(
            "CREATE VIEW far AS WITH ports AS (SELECT 'ø' AS ø, name\nFROM ports WHERE name > 'S') SELECT name FROM ports"
        )
        source.sql("ALTER TABLE ports RENAME TO harbours")
        run("pg_dump", source.url, "--file", tmp_path / "dump.sql")
    dump = (tmp_path / "dump.sql").read_text()
    assert "system" not in dump and "REVOKE" not in dump
    with Cluster(tmp_path / "target") as target:
        run("psql", target.url, "--set=ON_ERROR_STOP=1", "--file", tmp_path / "dump.sql")
        assert target.sql("SELECT name, n FROM far, dumped.a_count") == [("Tromsø", 2)]
