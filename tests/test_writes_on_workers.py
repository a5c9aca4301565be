"""A write does the same whether its rows pass through the coordinator or are staged by the workers."""

import psycopg
import pytest

from cluster import ask

ROWS = 200_000
COLUMNS = """id BIGINT, k INT, body TEXT, tag UUID, amount NUMERIC, price NUMERIC(8, 2), code CHAR(4), at TIMESTAMPTZ,
    doc JSONB, list INT[], note VARCHAR(8) NOT NULL DEFAULT 'none'"""
FILL = """INSERT INTO {t} (id, k, body, tag, amount, price, code, at, doc, list)
    SELECT id, k, body, md5(body)::uuid, id / 8.0, k / 3.0, k % 100, TIMESTAMP '2026-03-29' + k * INTERVAL '1 minute',
           ('{{"k": ' || k || '}}')::jsonb, ARRAY[k, NULL] FROM source WHERE id <= 3000"""
CHANGES = [
    FILL,
    "UPDATE {t} SET body = body || '!' WHERE k % 3 = 0",
    "UPDATE {t} SET id = id + 1, tag = md5(tag::text)::uuid",
    "DELETE FROM {t} WHERE k % 7 = 0",
    "DELETE FROM {t} t USING source s WHERE s.k = t.id AND s.id < 200",
    "ALTER TABLE {t} DROP COLUMN price",
    """MERGE INTO {t} t USING (SELECT * FROM source WHERE id BETWEEN 2000 AND 5000) s ON t.id = s.id
       WHEN MATCHED AND s.k % 2 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET k = -s.k
       WHEN NOT MATCHED THEN INSERT (id, k, tag) VALUES (s.id, s.k, md5(s.body)::uuid)""",
    "INSERT INTO {t} (id, tag) SELECT -id, md5(body)::uuid FROM source ORDER BY id DESC OFFSET 10 LIMIT 700",
    "INSERT INTO {t} (id, tag) SELECT max(id) + 1000000, md5(min(body))::uuid FROM source GROUP BY k",
    "UPDATE {t} SET k = 0 WHERE k IS NULL AND id = -1",
]
LAYOUTS = {
    "keyless": ") WITH (buckets = 16)",
    "keyed": ", PRIMARY KEY (id)) WITH (buckets = 40)",
    "by_a_uuid": ", PRIMARY KEY (tag, id)) WITH (bucket_by = 'tag', buckets = 5, sort_by = 'k')",
    "by_a_null": ") WITH (bucket_by = 'k', buckets = 7)",
    "replicated": ", PRIMARY KEY (id)) WITH (replicated = true)",
}


@pytest.fixture(scope="module", autouse=True)
def source(cluster):
    cluster.sql("CREATE TABLE source (id BIGINT, k INT, body TEXT) WITH (buckets = 16)")
    cluster.sql(f"INSERT INTO source SELECT n, n % 1000, md5(n::text) FROM generate_series(1, {ROWS}) AS s(n)")


@pytest.fixture(autouse=True)
def no_tables(db):
    db.execute("DROP TABLE IF EXISTS t, coordinator, workers")


def segments(cluster):
    return sum(worker.metric("berth_encoded_segments_total") for worker in cluster.workers)


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize(
    "override", ["hedging = 'always'", "skew_splitting = 'always'", "routing = 'relayed'", "always_split = on"]
)
def test_changes_give_the_same_counts_and_rows(cluster, db, layout, override):
    db.execute(f"SET timezone = 'Europe/Oslo'; SET berth.inline_bytes = 0; SET berth.{override}")
    seen = {}
    for site in ["coordinator", "workers"]:
        before, seen[site] = segments(cluster), []
        db.execute(f"SET berth.writes = '{site}'; CREATE TABLE {site} ({COLUMNS}{LAYOUTS[layout]}")
        for number, change in enumerate(CHANGES):
            if number == 2:
                db.execute("BEGIN")
            seen[site].append(db.execute(change.format(t=site)).rowcount)
            seen[site].append(ask(db, f"SELECT t::text FROM {site} t ORDER BY id"))
        db.execute("COMMIT")
        assert ask(db, f"SELECT t::text FROM {site} t ORDER BY id") == seen[site][-1]
        assert (segments(cluster) > before) == (site == "workers")
    assert seen["workers"] == seen["coordinator"]


@pytest.mark.parametrize("options", ["buckets = 16", "buckets = 64", "bucket_by = 'k', buckets = 32"])
def test_a_large_write_makes_a_segment_or_two_for_each_bucket(cluster, db, options):
    before = segments(cluster)
    db.execute("SET berth.hedging = off; SET berth.skew_splitting = off")
    statement = f"CREATE TABLE t WITH ({options}) AS SELECT * FROM source"
    assert db.execute(statement).rowcount == ROWS
    buckets = int(options.split()[-1])
    assert buckets / 2 <= segments(cluster) - before <= 2 * buckets
    assert ask(db, "SELECT count(*) FROM t JOIN source USING (id, k, body)") == [(ROWS,)]
    listed = "SELECT state, rows FROM system.queries WHERE sql LIKE 'CREATE TABLE%' ORDER BY started_at DESC LIMIT 1"
    assert ask(db, listed) == [("finished", ROWS)]


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id, day)"])
def test_large_partitions_get_segments_of_their_own_which_seals_keep(cluster, db, key):
    db.execute(f"CREATE TABLE t (id BIGINT, day DATE, body TEXT{key}) WITH (buckets = 1, partition_by = 'day')")
    db.execute("SET berth.hedging = off; SET berth.skew_splitting = off")
    before = segments(cluster)
    db.execute(
        "INSERT INTO t SELECT id, DATE '2026-01-01' + CASE k WHEN 0 THEN id ELSE id % 90 END::int, body FROM source"
    )
    assert segments(cluster) - before == 4
    for left in [ROWS, ROWS // 2]:
        db.execute(f"DELETE FROM t WHERE id > {left}")
        db.execute("VACUUM t")
        assert ask(db, "SELECT count(*) FROM t JOIN source USING (id, body)") == [(left,)]


def test_a_write_that_was_taken_for_small_moves_to_the_workers(cluster, db):
    db.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, body TEXT); BEGIN")
    with db.cursor().copy("COPY t FROM STDIN") as stream:
        stream.write("".join(f"{-n}\t{'x' * 1000}\n" for n in range(2000)))
    before = segments(cluster)
    assert db.execute("INSERT INTO t SELECT id, repeat(body, 400) FROM source WHERE id <= 3000").rowcount == 3000
    assert segments(cluster) > before
    db.execute("COMMIT")
    assert ask(db, "SELECT count(*), sum(length(body)) FROM t") == [(5000, 2000 * 1000 + 3000 * 32 * 400)]


def test_a_write_that_was_taken_for_large_leaves_its_transaction_small(cluster, db):
    db.execute("CREATE TABLE t (id BIGINT, k INT, a TEXT, b TEXT, c TEXT); BEGIN")
    before = segments(cluster)
    few = "INSERT INTO t SELECT *, body || 'b', body || 'c' FROM source WHERE least(id, 11) <> 11"
    stages = (
        "SELECT count(DISTINCT fragment) FROM system.instances JOIN system.queries q ON q.id = query_id WHERE sql = %s"
    )
    assert db.execute(few).rowcount == 10
    assert cluster.sql(stages, [few]) == [(2,)]
    db.execute("SAVEPOINT s; INSERT INTO t SELECT * FROM source; ROLLBACK TO s; COMMIT")
    assert ask(db, "SELECT count(*) FROM t") == [(10,)]
    assert segments(cluster) > before


@pytest.mark.parametrize("clause", ["LIMIT 150000", "OFFSET 50000", "OFFSET 7 LIMIT 150000"])
def test_an_unordered_limit_writes_so_many_different_rows(db, clause):
    db.execute("SET berth.hedging = always")
    assert db.execute(f"CREATE TABLE t AS SELECT random(), * FROM source {clause}").rowcount == 150_000
    assert ask(db, "SELECT count(*), count(DISTINCT id) FROM t") == [(150_000, 150_000)]


@pytest.mark.parametrize(
    ("values", "sqlstate"),
    [
        ("id, nullif(k, 500), 'a'", "23502"),
        ("id, id, 'a'", "22003"),
        ("id, k, CASE id WHEN 77777 THEN body END", "22001"),
        (f"least(id, {ROWS - 1}), k, 'a'", "23505"),
        ("id - 1, k, 'a'", "23505"),
    ],
)
def test_a_row_that_is_refused_fails_all_of_it(db, values, sqlstate):
    db.execute(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, k SMALLINT NOT NULL, body VARCHAR(3)); SET berth.writes = workers"
    )
    db.execute("BEGIN; INSERT INTO t VALUES (0, 0); SAVEPOINT s")
    assert ask(db, f"INSERT INTO t SELECT {values} FROM source") == sqlstate
    db.execute("ROLLBACK TO s; COMMIT")
    assert ask(db, "SELECT count(*) FROM t") == [(1,)]


def test_it_takes_effect_between_the_loads_around_it(db):
    db.execute(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, k INT); INSERT INTO t VALUES (1, -1); SET berth.writes = workers"
    )
    db.execute("BEGIN")
    with db.cursor().copy("COPY t FROM STDIN (MODE delete)") as stream:
        stream.write("1\n")
    db.execute("INSERT INTO t SELECT id, k FROM source")
    with db.cursor().copy("COPY t FROM STDIN (MODE upsert)") as stream:
        stream.write("2\t-2\n")
    db.execute("COMMIT")
    assert ask(db, "SELECT * FROM t WHERE id < 4 ORDER BY id") == [(1, 1), (2, -2), (3, 3)]


@pytest.mark.parametrize("rows", ["source", f"generate_series(1, {ROWS}) AS s(id)"])
def test_upserts(db, rows):
    db.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, k INT); INSERT INTO t VALUES (0, 5), (1, 5)")
    db.execute("SET berth.writes = workers")
    upsert = "INSERT INTO t SELECT {}, 1 FROM {} ON CONFLICT (id) DO UPDATE SET k = excluded.k"
    assert ask(db, upsert.format("id / 2", rows)) == "21000"
    assert db.execute(upsert.format("id", rows)).rowcount == ROWS
    assert ask(db, "SELECT count(*), sum(k) FROM t") == [(ROWS + 1, ROWS + 5)]


@pytest.mark.parametrize(
    ("other", "outcome"),
    [
        ("UPDATE t SET k = 7 WHERE id = 5", "40001"),
        ("UPDATE t SET k = 7 WHERE id = 1", None),
        ("ALTER TABLE t ADD COLUMN more INT", "40001"),
        ("TRUNCATE t", "40001"),
    ],
)
def test_it_conflicts_only_with_what_it_relied_on(cluster, db, other, outcome):
    db.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, k INT, body TEXT); INSERT INTO t SELECT * FROM source")
    db.execute("SET berth.writes = workers")
    db.execute("BEGIN; UPDATE t SET k = -1 WHERE id > 1")
    cluster.sql(other)
    assert ask(db, "COMMIT") == outcome
    assert ask(db, "SELECT count(*) FROM t WHERE k = -1") == [(0 if outcome else ROWS - 1,)]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
@pytest.mark.parametrize(
    ("write", "outcome"),
    [
        ("INSERT INTO t SELECT -id, k FROM source", None),
        ("UPDATE t SET k = 7 WHERE id <> 5", None),
        ("UPDATE t SET k = k", "40001"),
    ],
)
def test_others_conflict_with_it_only_over_its_rows(cluster, db, key, write, outcome):
    db.execute(f"SET berth.writes = workers; CREATE TABLE t (id BIGINT {key}, k INT)")
    db.execute("INSERT INTO t SELECT id, k FROM source")
    with cluster.connect() as other:
        other.execute("BEGIN; UPDATE t SET k = -1 WHERE id = 5")
        db.execute(write)
        assert ask(other, "COMMIT") == outcome


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
def test_a_new_table_is_not_its_own_source(db, isolation):
    db.execute(f"BEGIN ISOLATION LEVEL {isolation}; INSERT INTO source VALUES (0)")
    assert db.execute("CREATE TEMP TABLE source WITH (buckets = 3) AS SELECT * FROM source").rowcount == ROWS + 1
    assert ask(db, "SELECT count(*) FROM pg_temp.source") == [(ROWS + 1,)]
    db.execute("ROLLBACK")


def test_a_new_table_cannot_be_made_of_a_change(db):
    assert ask(db, "CREATE TABLE t AS SELECT * FROM source FOR UPDATE") == "0A000"


def test_it_needs_the_same_rights(cluster, db):
    db.execute("CREATE ROLE loader LOGIN PASSWORD 'a long enough secret'; GRANT CREATE ON SCHEMA public TO loader")
    db.execute("CREATE TABLE t (id BIGINT, k INT, body TEXT)")
    before = segments(cluster)
    with psycopg.connect(cluster.url, user="loader", password="a long enough secret", autocommit=True) as loader:
        assert ask(loader, "CREATE TABLE workers AS SELECT * FROM source") == "42501"
        db.execute("GRANT SELECT ON source, t TO loader")
        assert ask(loader, "INSERT INTO t SELECT * FROM source") == "42501"
        assert segments(cluster) == before
        db.execute("GRANT INSERT ON t TO loader")
        assert loader.execute("INSERT INTO t SELECT * FROM source").rowcount == ROWS
