"""Every build opens the data folders that earlier builds left. `archives.py` made them."""

import json
import subprocess
import tarfile
import time

import psycopg
import pytest

from archives import HERE, rows_of
from cluster import Cluster, wait_until


def check(cluster, recorded):
    with cluster.connect() as db:
        for table, rows in recorded.items():
            assert rows_of(db, f"SELECT * FROM {table}") == sorted(rows), table
        # These read one bucket or a few row groups, so keys must hash and summaries must mean as they did.
        for table, key in [("wide", n) for n in range(9995, 10_005)] + [("names", f"name {n}") for n in range(1, 11)]:
            expected = [row for row in recorded[table] if row[0] == str(key)]
            assert expected and rows_of(db, f"SELECT * FROM {table} WHERE id = {key!r}") == expected
        for day in ["1999-12-02", "2000-03-10"]:
            expected = [row for row in recorded["wide"] if row[10] == day]
            assert expected and rows_of(db, f"SELECT * FROM wide WHERE day = DATE '{day}'") == expected
        with pytest.raises(psycopg.errors.UndefinedTable):
            db.execute("SELECT * FROM dropped")


@pytest.mark.parametrize("archive", sorted(HERE.glob("*.tar.xz")), ids=lambda path: path.name.removesuffix(".tar.xz"))
def test_old_data_is_read_added_to_compacted_and_read_again(archive, tmp_path):
    with tarfile.open(archive) as files:
        files.extractall(tmp_path)
    recorded = json.loads((tmp_path / "rows.json").read_text())
    with Cluster(tmp_path, workers=3) as cluster:
        check(cluster, recorded)

        cluster.sql("CREATE TABLE later (id BIGINT) WITH (bucket_by = 'id', buckets = 2, colocate_with = 'pair')")
        cluster.sql("INSERT INTO later VALUES (7)")
        recorded["later"] = [["7"]]
        wait_until(lambda: cluster.coordinators[0].metric("berth_feature_version") > 0, "the upgrade to finish")
        cluster.sql("CREATE ROLE readers; GRANT SELECT ON ports TO readers")
        cluster.sql("INSERT INTO ports VALUES (4, 'Cork')")
        recorded["ports"].append(["4", "Cork"])
        for n in range(-20, 0):
            cluster.sql(f"BEGIN; INSERT INTO wide (id) VALUES ({n}); INSERT INTO ticks VALUES ({n}, 'new'); COMMIT")
            recorded["wide"].append([str(n), *["None"] * 12])
            recorded["ticks"].append([str(n), "new"])
        check(cluster, recorded)
        for worker in cluster.workers:
            wait_until(lambda: worker.metric("berth_links") == worker.metric("berth_replicas"), "compaction")
            assert worker.metric("berth_segments_damaged_total") == 0

        cluster.down()
        cluster.up()
        check(cluster, recorded)
    assert not cluster.panics()


def test_old_data_is_carried_over_by_seals_though_workers_crash(tmp_path):
    with tarfile.open(HERE / "5970c6f-embedded.tar.xz") as files:
        files.extractall(tmp_path)
    recorded = json.loads((tmp_path / "rows.json").read_text())

    def old_packs():
        return [path for path in tmp_path.rglob("*.pack") if ".v" not in path.name]

    assert old_packs()
    with Cluster(tmp_path, workers=3, flags=["--coordinator-set", "seal-after=1s"]) as cluster:
        for crashes, worker in enumerate(cluster.workers * 2):
            time.sleep(0.2 * crashes)
            worker.restart()
        check(cluster, recorded)
        wait_until(lambda: not old_packs(), "the packs of the old format to go")
        cluster.down()
        cluster.up()
        check(cluster, recorded)
    assert not cluster.panics()


def test_an_old_varchar_is_a_text_in_every_way_until_it_is_altered(tmp_path):
    """Those builds took `VARCHAR` for a name of `TEXT`. Each answer is PostgreSQL's for the type that is shown."""
    with tarfile.open(HERE / "5970c6f-embedded.tar.xz") as files:
        files.extractall(tmp_path)
    with Cluster(tmp_path, workers=3) as cluster, cluster.connect() as db:

        def printed(program, *flags):
            return subprocess.run([program, cluster.url, *flags], capture_output=True, check=True, text=True).stdout

        def check_code(kind, oid, equals_char):
            listed = (
                "SELECT data_type FROM information_schema.columns WHERE table_name = 'wide' AND column_name = 'code'"
            )
            assert db.execute(listed).fetchall() == [(kind,)]
            assert f"\ncode|{kind}|" in printed("psql", "-AXc", r"\d wide")
            assert f" code {kind}," in printed("pg_dump", "--schema-only", "--table=wide")
            db.pgconn.prepare(b"", b"SELECT code FROM wide")
            assert db.pgconn.describe_prepared(b"").ftype(0) == oid
            found = db.execute("SELECT code, code = 'OSL'::char(5), note = 'OSL'::char(5) FROM wide WHERE id = -1")
            assert found.fetchall() == [("OSL ", equals_char, False)]

        db.execute("INSERT INTO wide (id, code, note) VALUES (-1, 'OSL ', 'OSL ')")
        check_code("text", 25, equals_char=False)
        db.execute("FINISH UPGRADE")
        check_code("text", 25, equals_char=False)
        db.execute("ALTER TABLE wide ALTER code TYPE VARCHAR")
        check_code("character varying", 1043, equals_char=True)
