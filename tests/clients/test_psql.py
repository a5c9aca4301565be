import signal
import subprocess


def psql(cluster, *commands, **options):
    arguments = ["psql", "-X", "-At", "-v", "ON_ERROR_STOP=1", cluster.url]
    done = subprocess.run(arguments + [f"--command={c}" for c in commands], capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stderr
    return done.stdout.splitlines()


def test_describes_tables(cluster):
    psql(cluster, 'CREATE TABLE cargo (id BIGINT NOT NULL, "Price" DECIMAL(12,2), at TIMESTAMPTZ) WITH (buckets = 8)')
    assert "public|cargo|table|admin" in psql(cluster, r"\dt")
    assert "public|cargo|table|admin" in psql(cluster, r"\d")
    assert psql(cluster, r"\dt+ car*") == ["public|cargo|table|admin|permanent||0 bytes|"]
    assert psql(cluster, r"\d cargo") == [
        "id|bigint||not null|",
        "Price|numeric(12,2)|||",
        "at|timestamp with time zone|||",
    ]
    assert "Options: bucket_by=id, buckets=8, replicas=3" in psql(cluster, r"\t off", r"\a", r"\d+ cargo")
    assert "zone|text|||" in psql(cluster, r"\d system.workers")


def test_lists_everything_else(cluster):
    assert psql(cluster, r"\dn") == ["public|admin", "system|admin"]
    assert psql(cluster, r"\l")[0].startswith("berth|admin|UTF8|")
    assert [line.split("|")[0] for line in psql(cluster, r"\du")] == ["admin", "reader"]
    assert psql(cluster, r"\di", r"\dv", r"\df", r"\ds") == []


def test_every_listing_runs(cluster):
    kinds = "A a b+ C c config D d dp E es et eu ew F f+ fS g i+ L l m+ n+ O o P p Rp Rs rds T+ TS u+ v+ X x+ y"
    assert psql(cluster, r"\l+", *(f"\\d{kind}" for kind in kinds.split()))


def test_points_at_a_mistake(cluster):
    for sql, caret in [
        ("SELECT 'ø';\nSELECT 1,  nope", "LINE 2: SELECT 1,  nope\n                   ^"),
        ("COPY (SELECT 'x'::int) TO STDOUT", "LINE 1: COPY (SELECT 'x'::int) TO STDOUT\n                     ^"),
        ("SELECT 1 +* 2 FROM", "LINE 1: SELECT 1 +* 2 FROM\n                  ^"),
        ("SELECT nope(oid) FROM pg_class", "LINE 1: SELECT nope(oid) FROM pg_class\n               ^"),
    ]:
        done = subprocess.run(["psql", "-X", cluster.url, "--command", sql], capture_output=True, text=True)
        assert caret + "\n" in done.stderr, sql


def test_restores_a_dump(cluster, db, tmp_path):
    """tests/tools has many more."""
    db.execute("""CREATE SCHEMA kept; CREATE TABLE kept.t (id INT PRIMARY KEY, code CHAR(3) DEFAULT 'a', n NUMERIC[]);
        CREATE INDEX ON kept.t (code); CREATE VIEW kept.v AS SELECT id + 1 AS next, code, n FROM kept.t;
        INSERT INTO kept.t (id, n) VALUES (1, '{1.50}'); COMMENT ON COLUMN kept.t.n IS 'Fees'""")
    state = [r"\d+ kept.t", r"\d+ kept.v", "SELECT * FROM kept.v"]
    before = psql(cluster, *state)
    subprocess.run(["pg_dump", cluster.url, "--schema=kept", "--file", tmp_path / "dump.sql"], check=True)
    # As pg_dump 17 would begin.
    psql(cluster, "SET transaction_timeout = 0", "DROP SCHEMA kept CASCADE", rf"\i {tmp_path / 'dump.sql'}")
    assert psql(cluster, *state) == before and before[-1] == "2|a  |{1.50}"
    db.execute("DROP SCHEMA kept CASCADE")


def test_copies_a_file_in_and_out(cluster, tmp_path):
    text = 'id,note\n1,"a, ""b""\nc"\n2,""\n3,\n'
    (tmp_path / "in.csv").write_text(text)
    told = psql(
        cluster,
        "CREATE TABLE notes (id INTEGER, note TEXT)",
        r"\copy notes FROM 'in.csv' CSV HEADER",
        r"\copy (SELECT * FROM notes ORDER BY id) TO 'out.csv' WITH (FORMAT csv, HEADER)",
        cwd=tmp_path,
    )
    assert told == ["CREATE TABLE", "COPY 3", "COPY 3"]
    assert (tmp_path / "out.csv").read_text() == text


def test_fetches_in_pieces(cluster):
    rows = psql(cluster, r"\set FETCH_COUNT 100", "SELECT * FROM generate_series(1, 1050)")
    assert rows == [str(n) for n in range(1, 1051)]


def test_ctrl_c(cluster, access, endless):
    with subprocess.Popen(["psql", "-X", cluster.url, "-c", endless], stderr=subprocess.PIPE, text=True) as client:
        access.wait_running("test_ctrl_c")
        client.send_signal(signal.SIGINT)
        assert "canceling statement due to user request" in client.communicate()[1]
    access.wait_freed("test_ctrl_c")
