"""The numerics, CHARs, views and defaults of earlier releases mean what they did. `kinds.py` made them."""

from archives import each_archive, unpack
from cluster import Cluster, ask
from kinds import CONSTANT, answers

#: 5c98419e told clients that a `char`, a `varchar` and their arrays were `text` and `text[]`.
AS_TEXT = {1042: 25, 1043: 25, 1014: 1009, 1015: 1009}


def with_one_text_type(found):
    columns = {query: [[name, AS_TEXT.get(oid, oid)] for name, oid in rows[0]] for query, rows in found.items()}
    return {query: [columns[query], *rows[1:]] for query, rows in found.items()}


def check(cluster, recorded):
    found, recorded = with_one_text_type(answers(cluster)), with_one_text_type(recorded)
    assert {query: rows for query, rows in found.items() if rows != recorded[query]} == {
        query: rows for query, rows in recorded.items() if rows != found[query]
    }
    with cluster.connect() as db:
        db.execute("BEGIN; INSERT INTO shop.filled (id) VALUES (3)")
        with db.cursor().copy("COPY shop.filled (id) FROM STDIN") as stream:
            stream.write("4\n")
        old, *new = db.execute(f"SELECT {CONSTANT} FROM shop.filled WHERE id > 1 ORDER BY id")
        assert new == [old] * 2
        fresh = "SELECT count(DISTINCT drawn) FROM shop.filled WHERE made = now() AND today = current_date"
        assert ask(db, fresh) == [(2,)]
        # A row is deleted by its stored values, and a key is refused in any spelling.
        assert [db.execute(f"DELETE FROM {table}").rowcount for table in ["entries", "renamed"]] == [7, 30]
        assert ask(db, "SELECT count(*) FROM entries UNION ALL SELECT count(*) FROM renamed") == [(0,), (0,)]
        assert ask(db, "INSERT INTO accounts VALUES (2.5000, 'a')") == "23505"


@each_archive("folders/*-kinds-*")
def test_a_folder_means_the_same_before_and_after_the_upgrade_is_finished(archive, tmp_path):
    recorded = unpack(archive, tmp_path)
    with Cluster(tmp_path, workers=3) as cluster:
        check(cluster, recorded)
        stored = "SELECT sql LIKE '%sales.port%' FROM system.views WHERE name LIKE '%by_port'"
        # Only 0.1.0 stored it as it was written.
        assert cluster.sql(stored) == [(not archive.name.startswith("5c98419e"),)]
        cluster.sql("FINISH UPGRADE")
        assert cluster.sql(stored) == [(True,)]
        check(cluster, recorded)
        cluster.sql("VACUUM")
        cluster.down()
        cluster.up()
        check(cluster, recorded)
    assert not cluster.panics()


@each_archive("backups/*-kinds")
def test_a_backup_means_the_same(archive, start_cluster, tmp_path):
    recorded = unpack(archive, tmp_path / "old")
    cluster = start_cluster(workers=1)
    cluster.sql(f"RESTORE FROM '{tmp_path}/old/backup'")
    check(cluster, recorded)


@each_archive("folders/5c98419e-kinds-*")
def test_an_earlier_numeric_keeps_its_scale_once_its_type_is_given_again(archive, tmp_path):
    unpack(archive, tmp_path)
    with Cluster(tmp_path, workers=3) as cluster, cluster.connect() as db:
        db.execute("FINISH UPGRADE")
        before = ask(db, "SELECT k::text, amount::text FROM entries ORDER BY entries.k, entries.amount")
        db.execute("INSERT INTO entries VALUES (1e50, 1.50)")
        db.execute("ALTER TABLE entries ALTER k TYPE NUMERIC, ALTER amount TYPE NUMERIC")
        db.execute("INSERT INTO entries VALUES (1e50 + 0.0, 1.50)")
        assert ask(db, "SELECT amount::text FROM entries WHERE k = 1e50 AND amount = 1.5 ORDER BY 1") == [
            ("1.5",),
            ("1.50",),
        ]
        assert db.execute("DELETE FROM entries WHERE k = 1e50").rowcount == 2
        assert ask(db, "SELECT k::text, amount::text FROM entries ORDER BY entries.k, entries.amount") == before
