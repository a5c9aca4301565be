"""What is left of commits that an operator has given up, though workers have merged them with earlier rows."""

import re

from cluster import ask
from doors import log_in
from keepers import first_rows
from lakes import failure
from test_merged_losses import lose_merged


def test_a_repeated_load_is_stored_once(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    (tmp_path / "rows.csv").write_text("id\n2\n")
    load = f"COPY t FROM '{tmp_path}/rows.csv' (FORMAT csv, HEADER, LABEL 'monday')"
    lose_merged(cluster, ["CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS id"], [load], links=1)
    first_rows(cluster, "TABLE t")
    with cluster.connect() as db:
        staged = f"CREATE TEMP TABLE s (id INT); {load.replace('COPY t', 'COPY s')}; INSERT INTO t TABLE s"
        assert [ask(db, load), ask(db, staged), ask(db, "SELECT id FROM t ORDER BY id")] == ["42710"] * 2 + [
            [(1,), (2,)]
        ]
        db.execute("ALTER TABLE t SET (buckets = 2)"), db.execute("ALTER TABLE t RENAME TO u")
        (tmp_path / "rows.csv").write_text("id\n3\n")
        load = load.replace("COPY t", "COPY u").replace("monday", "tuesday")
        assert ask(db, load) == "42710"
        db.execute("ALTER TABLE u ALLOW LABELS"), db.execute(load), db.execute(load)
        assert ask(db, "SELECT id FROM u ORDER BY id") == [(1,), (2,), (3,)]


def test_only_admins_see_part_of_a_lost_transaction_until_its_table_is_checked(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    for name, replicas in ("everywhere", 3), ("paired", 2):
        cluster.sql(f"CREATE TABLE {name} WITH (buckets = 1, replicas = {replicas}) AS SELECT 1 AS id")
    cluster.sql("CREATE USER ann PASSWORD 'p' IN ROLE pg_read_all_data; CREATE VIEW above AS TABLE paired")
    pair = cluster.sql("SELECT worker FROM system.replicas WHERE table_name = 'paired'")
    (laggard,) = [worker for worker in cluster.workers if (worker.name,) not in pair]
    lost = "INSERT INTO everywhere VALUES (2); INSERT INTO paired VALUES (2)"
    lose_merged(cluster, [], [lost], links=2, laggard=laggard)
    rows = [first_rows(cluster, f"SELECT id FROM {name} ORDER BY id") for name in ("everywhere", "paired")]
    assert rows == [[(1,)], [(1,), (2,)]]
    with log_in(cluster, "ann") as ann:
        assert [ask(ann, f"TABLE {name}") for name in ("everywhere", "paired", "above")] == [[(1,)], "42501", "42501"]
        cluster.sql("DELETE FROM paired WHERE id = 2; ALTER TABLE paired OWNER TO admin")
        assert ask(ann, "TABLE above") == [(1,)]


def test_resume_does_not_double_a_part_that_only_its_table_has_kept(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    (folder := tmp_path / "in").mkdir()
    (folder / "2.csv").write_text("id\n2\n")
    load = f"COPY t FROM '{folder}' (FORMAT csv, HEADER, RESUME done)"
    columns = "table_name TEXT, file TEXT, version TEXT, place TEXT, loaded_at TIMESTAMPTZ"
    done = f"CREATE TABLE done ({columns}, PRIMARY KEY (table_name, file)) WITH (buckets = 1)"
    # An empty bucket can always go back.
    lose_merged(cluster, ["CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS id", done], [load], links=2)
    assert (first_rows(cluster, "SELECT id FROM t ORDER BY id"), cluster.sql("TABLE done")) == ([(1,), (2,)], [])
    with cluster.connect() as db:
        assert ask(db, load) == "42710"
        db.execute(f"INSERT INTO done VALUES ('t', '{folder}/2.csv', 'any', '{folder}', NULL)")
        (folder / "3.csv").write_text("id\n3\n")
        db.execute(load)
        assert ask(db, "SELECT id FROM t ORDER BY id") == [(1,), (2,), (3,)]


def test_nor_if_the_list_was_made_in_the_lost_commits(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    (folder := tmp_path / "in").mkdir()
    (folder / "2.csv").write_text("id\n2\n")
    load = f"COPY t FROM '{folder}' (FORMAT csv, HEADER, RESUME done)"
    lose_merged(cluster, ["CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS id"], [load], links=2)
    assert first_rows(cluster, "SELECT id FROM t ORDER BY id") == [(1,), (2,)]
    with cluster.connect() as db:
        columns = re.fullmatch(r"42710 .* create it anew with (.*)", failure(db, load))[1]
        db.execute(f"CREATE TABLE done {columns}; INSERT INTO done VALUES ('t', '{folder}/2.csv', 'any', '', NULL)")
        db.execute(load)
        assert ask(db, "SELECT id FROM t ORDER BY id") == [(1,), (2,)]
