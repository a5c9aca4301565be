"""Backups of a running cluster, to a folder and to S3, and what comes back from them."""

import concurrent.futures
import re
import runpy
import shutil
import subprocess
import threading

import psycopg
import pytest

from cluster import BERTH, ROOT, Cluster, berth, wait_until

SEAL_OFTEN = ["--coordinator-set", "seal-after=1s"]
BUCKETS = 4
ORDERS = """SELECT n, DATE '2025-01-01' + CAST(n % 300 AS INTEGER), md5(CAST(n AS TEXT)), n % 1000
            FROM generate_series({}, {}) AS s(n)"""
TABLES = ["orders", "lines", "kinds", "nothing"]


def sealed(cluster):
    return sum(worker.metric("berth_seals_total") for worker in cluster.workers)


def make_orders(cluster, rows):
    """Returns once they are in sealed files."""
    before = sealed(cluster)
    cluster.sql(
        f"""CREATE TABLE orders (id BIGINT PRIMARY KEY, day DATE, note TEXT, amount INTEGER)
            WITH (buckets = {BUCKETS}, colocate_with = 'order'); INSERT INTO orders {ORDERS.format(1, rows)}"""
    )
    wait_until(lambda: sealed(cluster) >= before + 3 * BUCKETS, "the orders to be sealed")


def rows_of(cluster, table):
    return sorted(cluster.sql(f"SELECT * FROM {table}"), key=repr)


def back_up(cluster, to):
    """The report of one backup."""
    with cluster.connect(row_factory=psycopg.rows.dict_row) as db:
        return db.execute(f"BACKUP TO '{to}'").fetchone()


def restore(cluster, source, *flags, check=True):
    return berth("restore", "--url", cluster.url, "--from", source, *flags, check=check)


def table_names(cluster):
    return {name for (name,) in cluster.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")}


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    """Has sealed files with deleted rows, tails, files of older definitions, every type, and a view."""
    with Cluster(tmp_path_factory.mktemp("source"), workers=4, flags=SEAL_OFTEN) as cluster:
        make_orders(cluster, 80_000)
        cluster.sql(
            f"""DELETE FROM orders WHERE id % 50 = 0;
            UPDATE orders SET amount = -1 WHERE id % 77 = 0;
            ALTER TABLE orders ALTER amount TYPE BIGINT, ADD rate DECIMAL(6, 2) DEFAULT -1.25,
                ADD due DATE DEFAULT DATE '2027-02-03', ADD seen TIMESTAMP DEFAULT TIMESTAMP '2027-01-02 03:04:05',
                ADD share DOUBLE PRECISION DEFAULT 0.1, ADD memo TEXT DEFAULT 'it''s', DROP day;
            INSERT INTO orders (id, note, amount, rate) VALUES (-5, 'new', 5000000000, 2.5);
            CREATE TABLE lines (id BIGINT, quantity INTEGER) WITH (buckets = {BUCKETS}, colocate_with = 'order');
            INSERT INTO lines SELECT n % 500, n % 3 FROM generate_series(1, 5000) AS s(n);
            DELETE FROM lines WHERE id = 7;
            CREATE TABLE kinds (a BOOLEAN, b SMALLINT, c REAL, d DOUBLE PRECISION, e DECIMAL(30, 4), f TEXT, g DATE,
                h TIMESTAMP) WITH (replicated = true);
            INSERT INTO kinds VALUES (true, -3, 1.5, 'infinity', 12345678901234567890.1234, 'é', '1969-07-20',
                '2027-01-05 04:00:00.25'), (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
            CREATE TABLE nothing (at TIMESTAMPTZ);
            CREATE MATERIALIZED VIEW by_quantity AS SELECT quantity, count(*) AS n FROM lines GROUP BY 1"""
        )
        yield cluster
    assert not cluster.panics()


@pytest.fixture(params=["folder", "s3"])
def place(request, tmp_path):
    """An address for backups, and the folder where their files then are."""
    if request.param == "folder":
        return tmp_path / "backups", tmp_path / "backups"
    s3 = request.getfixturevalue("s3")
    return s3.url("some/prefix"), s3.path("some/prefix")


def test_a_backup_restores_into_a_cluster_of_another_size(source, start_cluster, place):
    address, _ = place
    assert "Took backup" in berth("backup", "--url", source.url, "--to", address).stdout
    target = start_cluster(workers=7, flags=SEAL_OFTEN)
    assert "Restored backup" in restore(target, address).stdout
    for table in [*TABLES, "by_quantity"]:
        assert rows_of(target, table) == rows_of(source, table), table
    join = "SELECT sum(o.amount * l.quantity) FROM orders o JOIN lines l USING (id)"
    assert target.sql(join) == source.sql(join)
    options = "SELECT relname, reloptions FROM pg_class WHERE relname IN ('orders', 'lines') ORDER BY 1"
    assert target.sql(options) == source.sql(options)

    with pytest.raises(psycopg.errors.UniqueViolation):
        target.sql("INSERT INTO orders (id) VALUES (1)")
    target.sql("INSERT INTO orders (id) VALUES (50); DELETE FROM orders WHERE id = 1; DELETE FROM lines WHERE id = 8")
    after = {table: rows_of(target, table) for table in TABLES}
    wait_until(lambda: sealed(target) >= 3 * BUCKETS, "the restored rows to be sealed")
    target.workers[0].kill()
    assert {table: rows_of(target, table) for table in TABLES} == after
    assert {1, 50} & {row[0] for row in after["orders"]} == {50}


def test_duckdb_reads_a_backup_without_berth(source, tmp_path):
    back_up(source, tmp_path)
    assert any('"deletes":{' in listing.read_text() for listing in tmp_path.glob("tables/*/*/*.json"))
    duck = runpy.run_path(str(ROOT / "scripts/read-backup"))["connect"](tmp_path)
    for table in TABLES[:3]:
        assert sorted(duck.sql(f"SELECT * FROM {table}").fetchall(), key=repr) == rows_of(source, table), table
    assert duck.sql("SELECT count(*) FROM nothing").fetchall() == [(0,)]


def test_one_table_comes_back_beside_the_others(source, tmp_path):
    old = back_up(source, tmp_path)["backup"]
    lines = rows_of(source, "lines")
    source.sql("INSERT INTO lines VALUES (1000, 1)")
    back_up(source, tmp_path)
    assert "42P07" in restore(source, tmp_path, check=False).stderr
    restore(source, tmp_path, "--backup", old, "--table", "lines", "--as", "old_lines")
    assert rows_of(source, "old_lines") == lines
    with source.connect() as db:
        db.execute(f"BEGIN; DROP TABLE old_lines; RESTORE TABLE lines AS old_lines FROM '{tmp_path}'")
        assert db.execute("SELECT count(*) FROM old_lines").fetchone() == (len(lines) + 1,)
        db.execute("ROLLBACK")
    assert rows_of(source, "old_lines") == lines
    source.sql("DROP TABLE old_lines")


def test_only_an_admin_may_and_only_with_the_right_secret(source, s3, tmp_path, monkeypatch):
    reader = source.coordinators[0].reader_url
    assert "42501" in berth("backup", "--url", reader, "--to", tmp_path, check=False).stderr
    assert "42501" in berth("restore", "--url", reader, "--from", tmp_path, check=False).stderr
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "a-wrong-secret")
    refusal = berth("backup", "--url", source.url, "--to", s3.url("x"), check=False)
    assert refusal.returncode and "s3://berth/x" in refusal.stderr
    assert not any("a-wrong-secret" in node.log.read_text() for node in source.nodes)


def test_a_damaged_or_unfinished_backup_is_refused_by_name_and_changes_nothing(source, start_cluster, tmp_path):
    good, bad, target = tmp_path / "good", tmp_path / "bad", start_cluster(workers=3)
    name = back_up(source, good)["backup"]
    listing = next(path for path in good.glob("tables/*/*/*.json") if '"deletes":{' in path.read_text())
    deletes = re.search(r'"deletes":{"name":"(.*?)"', listing.read_text())[1]
    largest = max(good.rglob("*.parquet"), key=lambda path: path.stat().st_size)

    def flip(path):
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)

    for file in [largest, listing, listing.with_name(deletes), good / "backups" / name / "manifest.json"]:
        for harm, word in [(flip, "damaged"), (lambda path: path.unlink(), "missing")]:
            shutil.rmtree(bad, ignore_errors=True)
            shutil.copytree(good, bad)
            harm(bad / file.relative_to(good))
            refusal = restore(target, bad, check=False)
            assert refusal.returncode and all(part in refusal.stderr for part in [name, f"{file.name} is {word}"])
            assert not table_names(target)
    wait_until(lambda: not any(worker.metric("berth_segments") for worker in target.workers), "staged rows to go")

    (good / "backups" / name / "finished").unlink()
    assert f"{name}: it is unfinished" in restore(target, good, check=False).stderr
    largest.unlink()
    newer = back_up(source, good)["backup"]
    assert "unfinished" in restore(target, good, "--backup", name, check=False).stderr
    assert newer in restore(target, good).stdout
    assert rows_of(target, "orders") == rows_of(source, "orders")


def test_a_backup_copies_only_what_is_new_and_never_a_damaged_replica(start_cluster, tmp_path):
    cluster, to = start_cluster(workers=3, flags=SEAL_OFTEN), tmp_path / "backups"
    make_orders(cluster, 200_000)
    for worker in cluster.workers[:2]:
        for path in (worker.data_dir / "packs").glob("*.parquet"):
            with path.open("r+b") as file:
                file.seek(1000)
                file.write(b"damage")
    first = back_up(cluster, to)
    assert first["copied_bytes"] >= first["bytes"] > 1 << 20
    assert back_up(cluster, to)["copied_bytes"] == 0
    cluster.sql(f"INSERT INTO orders {ORDERS.format(200_001, 200_100)}; DELETE FROM orders WHERE id <= 40")
    third = back_up(cluster, to)
    assert third["rows"] == 200_060 and 0 < third["copied_bytes"] < first["bytes"] / 50
    restore(cluster, to, "--table", "orders", "--as", "again")
    digest = "SELECT count(*), sum(id), count(*) FILTER (WHERE note = md5(CAST(id AS TEXT))) FROM {}"
    assert cluster.sql(digest.format("again")) == cluster.sql(digest.format("orders"))


def test_a_backup_is_one_version_while_commits_go_on_and_nodes_fail(start_cluster, s3):
    cluster = start_cluster(workers=4, flags=SEAL_OFTEN)
    cluster.sql(
        """CREATE TABLE debits (n BIGINT) WITH (buckets = 256); CREATE TABLE credits (n BIGINT) WITH (buckets = 200);
           INSERT INTO debits SELECT * FROM generate_series(1, 5000); INSERT INTO credits SELECT * FROM debits"""
    )
    stopping, confirmed = threading.Event(), [5000]

    def keep_committing():
        for n in range(5001, 10**6):
            if stopping.wait(0.02):
                return
            try:
                cluster.sql(f"INSERT INTO debits VALUES ({n}); INSERT INTO credits VALUES ({n})")
                confirmed.append(n)
            except psycopg.Error:
                pass

    def copied():
        return len(list(s3.path("b").glob("tables/*/*/*.json")))

    with concurrent.futures.ThreadPoolExecutor() as pool:
        committing = pool.submit(keep_committing)
        try:
            wait_until(lambda: len(confirmed) > 5, "some commits")
            before = set(confirmed)
            cluster.workers[1].pause()
            command = [BERTH, "backup", "--url", cluster.url, "--to", s3.url("b")]
            backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            wait_until(lambda: copied() > 20, "some buckets to be copied")
            cluster.coordinators[0].kill()
            cluster.workers[1].kill()
            s3.kill()
            s3.start()
            cluster.coordinators[0].start()
            said = backup.communicate(timeout=120)[0]
            assert backup.returncode == 0 and "will resume" in said, said
        finally:
            stopping.set()
        committing.result()

    target = start_cluster(workers=5)
    target.workers[2].kill()
    restore(target, s3.url("b"))
    debits = rows_of(target, "debits")
    assert debits == rows_of(target, "credits") and len(set(debits)) == len(debits)
    assert before | set(range(1, 5001)) <= {n for (n,) in debits}
    target.workers[2].start()
    wait_until(lambda: not target.sql("SELECT 1 FROM system.replicas WHERE state <> 'ok'"), "the repair")
    target.workers[3].kill()
    assert rows_of(target, "debits") == debits
