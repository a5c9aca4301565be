"""A purge draws each column's sample again, from the rows that are left."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask

SAMPLED_ROWS = 128


def summaries_in_backup(db, table, place):
    db.execute(f"BACKUP TABLE {table} TO '{place}'")
    [manifest] = place.rglob("manifest.json")
    [saved] = json.loads(manifest.read_text())["tables"]
    return saved["summaries"]


def fingerprints(db, table, place):
    return [[entry[1] for entry in summary["sample"]] for summary in summaries_in_backup(db, table, place)]


def estimate(db, table, condition):
    plan = "\n".join(line for (line,) in ask(db, f"EXPLAIN SELECT * FROM {table} WHERE {condition}"))
    return int(re.search(r"scan .*\(~(\d+) rows\)", plan)[1])


def test_a_backup_lacks_the_hash_of_a_purged_value(db, tmp_path):
    # One row in 256 is drawn.
    db.execute("CREATE TABLE t (word TEXT); INSERT INTO t SELECT 'hush' FROM generate_series(1, 20000)")
    [erased] = set(fingerprints(db, "t", tmp_path / "before")[0])
    db.execute("INSERT INTO t VALUES ('kept'); DELETE FROM t WHERE word = 'hush'")
    db.execute("VACUUM t")
    assert erased not in fingerprints(db, "t", tmp_path / "after")[0]


@pytest.mark.parametrize("buckets", [1, 40])
def test_a_purge_leaves_full_samples_with_the_hashes_that_a_load_gives(db, tmp_path, buckets):
    kinds = ["int2", "int8", "float8", "numeric(9,2)", "numeric", "text"]
    columns = [f"v::{kind} AS c{nth}" for nth, kind in enumerate(kinds)]
    columns += ["v = 5 AS flag", "DATE '2020-01-01' + v AS day", "CASE WHEN n % 5 = 0 THEN v END AS sparse"]
    rows = f"SELECT {', '.join(columns)} FROM (SELECT n, {{}} AS v FROM generate_series(1, {{}}) n) numbers"
    db.execute(f"DROP TABLE IF EXISTS kept, mixed; CREATE TABLE kept AS {rows.format('n % 2 * 8 + 1', 400_000)}")
    db.execute(f"CREATE TABLE mixed WITH (buckets = {buckets}) AS SELECT *, random() AS key FROM kept")
    db.execute("VACUUM mixed")
    db.execute(f"INSERT INTO mixed SELECT *, random() FROM ({rows.format(5, 400_000)}) erased")
    db.execute("DELETE FROM mixed WHERE flag")
    db.execute("VACUUM mixed")
    loaded, purged = (fingerprints(db, table, tmp_path / table) for table in ("kept", "mixed"))
    assert [len(sample) for sample in purged] == [SAMPLED_ROWS] * len(purged)
    assert list(map(set, purged[:-1])) == list(map(set, loaded))


def test_estimates_follow_the_old_rows_through_a_purge_under_a_feed(start_cluster):
    cluster = start_cluster(workers=3)
    rows = "SELECT n, CASE WHEN n % 2 = 0 THEN '{}' ELSE n::text END, {} FROM generate_series({}, {}) n"
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, word TEXT, amount INT) WITH (buckets = 12)")
    cluster.sql(f"INSERT INTO t {rows.format('old', 'n % 1000', 1, 600_000)}; INSERT INTO t VALUES (0, '', 1000000)")
    cluster.sql("DELETE FROM t WHERE id = 7")
    with ThreadPoolExecutor() as pool:
        vacuum, last = pool.submit(cluster.sql, "VACUUM t"), 600_000
        while last < 660_000:
            cluster.sql(f"INSERT INTO t {rows.format('new', 900_000, last + 1, last := last + 5000)}")
        vacuum.result()
    # Its state then comes from the log.
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    with cluster.connect() as db:
        # Of 300,000 and 600,000, by more than five standard deviations. Even spreads would give 2 and 66,000.
        assert 140_000 < estimate(db, "t", "word = 'old'") < 460_000
        assert estimate(db, "t", "amount < 100000") > 400_000


def test_a_backup_lacks_the_register_of_a_purged_value(db, tmp_path):
    db.execute("CREATE TABLE words AS SELECT 'kept' AS word")
    [before] = summaries_in_backup(db, "words", tmp_path / "before")
    db.execute("INSERT INTO words VALUES ('hush')")
    db.execute("DELETE FROM words WHERE word = 'hush'")
    db.execute("VACUUM words")
    [after] = summaries_in_backup(db, "words", tmp_path / "after")
    assert after["registers"] == before["registers"]


def test_a_purge_counts_the_distinct_values_that_a_load_of_its_rows_does(db, tmp_path):
    rows = (
        "SELECT n, n % 7 AS few, NULLIF(n % 900, 0)::numeric / 4 AS sparse, md5(n::text) AS word FROM generate_series"
    )
    db.execute(f"CREATE TABLE thinned WITH (buckets = 5) AS {rows}(1, 90000) n")
    db.execute("ALTER TABLE thinned ADD later INT DEFAULT 7")
    for last in 40_000, 300:
        db.execute(f"DELETE FROM thinned WHERE n > {last}")
        db.execute("VACUUM thinned"), db.execute("VACUUM thinned")
        db.execute("DROP TABLE IF EXISTS loaded; CREATE TABLE loaded AS TABLE thinned")
        purged, loaded = (summaries_in_backup(db, it, tmp_path / f"{it}{last}") for it in ("thinned", "loaded"))
        assert [it["registers"] for it in purged] == [it["registers"] for it in loaded]
