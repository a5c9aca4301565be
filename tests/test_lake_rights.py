"""Who may reach a place, what nobody may reach, and where keys must not show."""

import json
import shutil

import psycopg
import pytest

from cluster import ask
from lakes import cluster_with_s3, failure, parquet, text
from s3 import S3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_with_s3(tmp_path_factory.mktemp("lake"), workers=2) as cluster:
        cluster.sql("""CREATE TABLE lines (line TEXT); CREATE ROLE loaders; GRANT ALL ON lines TO PUBLIC;
            CREATE USER ann PASSWORD 'secret' IN ROLE loaders, pg_read_all_data""")
        yield cluster


@pytest.fixture
def ann(cluster):
    with cluster.connect(user="ann", password="secret") as connection:
        yield connection


def reads(place):
    query = f"SELECT * FROM read_csv('{place}', header => false)"
    return [query, "EXPLAIN " + query, f"COPY lines FROM '{place}' (FORMAT csv, HEADER false)"]


def export(place):
    return f"COPY (SELECT 1 AS n) TO '{place}' (FORMAT parquet)"


def refusals(db, *statements):
    return {ask(db, statement) == "42501" for statement in statements}


@pytest.mark.parametrize("is_remote", [False, True])
def test_a_role_reaches_only_the_places_that_it_was_granted(cluster, db, ann, tmp_path, is_remote):
    folder, root = (cluster.store.path("roles"), cluster.store.url("roles")) if is_remote else (tmp_path, tmp_path)
    text(folder / "in/a.csv", "open\n"), text(folder / "inner/a.csv", "closed\n")
    assert refusals(ann, *reads(f"{root}/in"), *reads(f"{root}/absent"), export(f"{root}/out/a")) == {True}
    db.execute(f"GRANT SELECT ON PLACE '{root}/in/' TO loaders; GRANT INSERT ON PLACE '{root}/out' TO ann")
    for statement in *reads(f"{root}/in"), *reads(f"{root}/in/*.csv"), export(f"{root}/out/a"):
        ann.execute(statement)
    for place in "inner", "in*", "in/../inner", "*/a.csv", "out/a", "":
        assert refusals(ann, *reads(f"{root}/{place}")) == {True}
    assert refusals(ann, export(f"{root}/in/b"), export(f"{root}/outer"), f"GRANT ALL ON PLACE '{root}' TO ann") == {
        True
    }
    if is_remote:
        endpoint = cluster.store.environment["AWS_ENDPOINT_URL"]
        options = f"aws_endpoint_url => '{endpoint}', aws_access_key_id => 'a', aws_secret_access_key => 'b'"
        assert ask(ann, f"SELECT * FROM read_csv('{root}/in', {options})") == "42501"
    else:
        (folder / "in/link").symlink_to(folder / "inner"), (folder / "out/link").symlink_to(folder / "inner")
        assert refusals(ann, *reads(f"{root}/in"), *reads(f"{root}/in/link/a.csv"), export(f"{root}/out/link/b")) == {
            True
        }
    query = reads(f"{root}/in/a.csv")[0]
    assert ann.execute(query, prepare=True).fetchall() == [("open",)]
    db.execute(f"REVOKE SELECT ON PLACE '{root}/in' FROM loaders")
    assert ask(ann, query) == "42501"


def test_an_export_has_only_the_rows_and_columns_that_its_role_may_read(cluster, db, tmp_path):
    db.execute(f"""CREATE USER bob PASSWORD 'secret'; GRANT ALL ON PLACE '{tmp_path}' TO bob;
        CREATE TABLE wages AS SELECT n, n * 10 AS wage FROM generate_series(1, 9) g(n)""")
    with cluster.connect(user="bob", password="secret") as bob:
        some = f"COPY wages (n) TO '{tmp_path}/out' (FORMAT parquet)"
        assert ask(bob, some) == "42501"
        db.execute("""GRANT SELECT (n) ON wages TO bob; ALTER TABLE wages ENABLE ROW LEVEL SECURITY;
            CREATE POLICY few ON wages USING (n < 3) WITH CHECK (n > 9)""")
        assert (ask(bob, some.replace(" (n)", "")), ask(bob, some)) == ("42501", None)
        assert ask(bob, f"SELECT * FROM read_parquet('{tmp_path}/out') ORDER BY 1") == [(1,), (2,)]
        assert ask(bob, some.replace(" TO ", " FROM ")) == "42501"
        db.execute("GRANT INSERT ON wages TO bob")
        failure(bob, some.replace(" TO ", " FROM "))
    assert ask(db, "SELECT count(*) FROM wages") == [(9,)]


def test_a_reader_of_the_users_file_reaches_no_place(cluster, tmp_path):
    with psycopg.connect(cluster.coordinators[0].reader_url, autocommit=True) as reader:
        assert refusals(reader, *reads(text(tmp_path / "a.csv", "a\n")), export(tmp_path / "out")) == {True}


def test_nobody_reaches_the_files_of_a_node(cluster, db, tmp_path):
    own = [cluster.dir / name for name in ("cluster.json", "credentials/passwords.toml", "config", "logs/w0.log")]
    for number, path in enumerate(own + [node.data_dir for node in cluster.nodes]):
        (folder := tmp_path / str(number)).mkdir()
        (folder / "link").symlink_to(path)
        for place in path, folder, folder / "link", folder / "*", f"{folder}/{'../' * 20}{path}", f"/{path}/.":
            assert refusals(db, *reads(place)) == {True}, place
        assert refusals(db, export(path / "new"), export(folder / "link/new.parquet")) == {True}
    assert refusals(db, *reads(cluster.dir), *reads(cluster.dir / "*.json"), *reads(cluster.dir / "**/*.key")) == {True}
    assert refusals(db, *reads("/proc/self/comm")) == {True}
    assert not list(cluster.dir.rglob("new*"))
    db.execute(export(cluster.dir / "lake"))


def test_no_backup_goes_among_the_files_of_a_node(cluster, db, tmp_path):
    spill = cluster.workers[0].data_dir / "spill"
    (tmp_path / "link").symlink_to(spill.parent)
    places = spill, cluster.coordinators[0].data_dir, tmp_path / "link", f"{tmp_path}/absent/../link/spill"
    db.execute("INSERT INTO lines VALUES ('saved')")
    assert refusals(db, *(f"BACKUP TO '{place}/backups'" for place in places)) == {True}
    db.execute(f"BACKUP TO '{tmp_path}/backups'")
    # An earlier release may have put one there.
    shutil.move(tmp_path / "backups", spill.parent / "earlier")
    db.execute(f"RESTORE TABLE lines AS restored FROM '{spill.parent}/earlier'")
    assert ("saved",) in ask(db, "TABLE restored")


@pytest.mark.parametrize("is_remote", [False, True])
def test_a_streams_log_counts_for_a_role_that_has_only_one_partition(cluster, db, ann, tmp_path, is_remote):
    folder, root = (cluster.store.path("stream"), cluster.store.url("stream")) if is_remote else (tmp_path, tmp_path)
    name = "day=1/part-00000-0b9d6c1e-52f4-4a7b-8e03-c4a1f7d2b65{}.c000.parquet".format
    parquet(folder / name(1), {"n": [1]}), parquet(folder / name(2), {"n": [2]})
    text(folder / "_spark_metadata/0", "v1\n" + json.dumps({"path": f"{root}/{name(2)}"}))
    db.execute(f"GRANT SELECT ON PLACE '{root}/day=1' TO ann")
    query = f"SELECT n FROM read_parquet('{root}/day=1')"
    assert ask(ann, query) == [(2,)]
    assert refusals(ann, *reads(f"{root}/_spark_metadata/0")) == {True}
    text(folder / "_spark_metadata/1", 'v1\n"classified"')
    assert "classified" not in failure(ann, query)


def test_keys_of_a_statement_reach_its_store_and_show_nowhere(cluster, db, tmp_path):
    with S3(tmp_path) as other:
        other.kill()
        other.environment |= {"AWS_ACCESS_KEY_ID": "hidden-id", "AWS_SECRET_ACCESS_KEY": "hidden-key"}
        other.start()
        parquet(other.path("in/a.parquet"), {"line": ["x"]})
        keys = ", ".join(f"{name} => '{value}'" for name, value in other.environment.items())
        read, plain = f"SELECT * FROM read_parquet('{other.url('in')}', {keys})", keys.replace(" =>", "")
        statements = [
            read,
            f"EXPLAIN ANALYZE {read}",
            f"INSERT INTO lines {read} JOIN lines USING (line)",
            f"CREATE TABLE made AS {read}",
            f"COPY lines FROM '{other.url('in')}' (FORMAT parquet, {plain})",
            f"COPY ({read}) TO '{other.url('out')}' WITH (FORMAT parquet, {plain.replace('AWS_', '')})",
        ]
        shown = [ask(db, statement) for statement in statements]
        assert shown[0] == [("x",)] and shown[2:] == [None] * 4 and other.path("out/_SUCCESS").exists()
        mistakes = [
            ("hidden-key", "hidden-typo"),
            ("hidden-id", "hidden-who"),
            ("'hidden-key'", "x 'hidden-key' 'hidden'"),
        ]
        shown += [failure(db, it.replace(*mistake)) for it in statements for mistake in mistakes]
        shown += [failure(db, f"CREATE VIEW v AS {read}"), failure(db, f"{read} WHERE absent")]
    tables = db.execute("SELECT table_name FROM information_schema.tables WHERE table_schema = 'system'").fetchall()
    assert ("queries",) in tables
    shown += [cluster.sql(f"SELECT * FROM system.{table}") for (table,) in tables]
    shown += [cluster.sql("SELECT * FROM pg_stat_activity"), *(node.log.read_text() for node in cluster.nodes)]
    shown = json.dumps(shown, default=str)
    assert "read_parquet" in shown
    assert "hidden" not in shown and cluster.store.environment["AWS_SECRET_ACCESS_KEY"] not in shown
