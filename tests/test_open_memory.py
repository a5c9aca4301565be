"""Work that still takes a node past its memory."""

import contextlib
from pathlib import Path

from cluster import ask, settings
from known_bugs import expect, known_bug
from test_planning import planners

# What a node may take beyond its `memory` and its `cache`.
ROOM_MIB = 256


def status_mib(pid, field):
    with contextlib.suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/status").read_text().partition(f"{field}:")[2].split()[0]) >> 10
    return 0


def columns(count):
    return ", ".join(f"c{n} INT" for n in range(count))


@known_bug("each small commit keeps 48 bytes in memory for every column of every bucket")
def test_a_feed_to_a_wide_table_of_many_buckets(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=64MiB cache=16MiB threads=1"))
    with cluster.connect() as db:
        db.execute(f"CREATE TABLE wide (id INT PRIMARY KEY, {columns(1000)}) WITH (buckets = 2048)")
        for commit in range(16):
            with db.cursor().copy("COPY wide (id) FROM STDIN (MODE upsert)") as copy:
                copy.write("".join(f"{commit * 4096 + n}\n" for n in range(4096)))
            expect((mib := cluster.workers[0].anonymous_mib()) <= 64 + 16 + ROOM_MIB, (commit, mib))
        assert ask(db, "SELECT count(*) FROM wide") == [(16 * 4096,)]


@known_bug("without a key, the change of one row lists all the equal rows of a file")
def test_a_change_of_one_of_millions_of_equal_rows(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=256MiB cache=16MiB threads=1"))
    with cluster.connect() as db:
        db.execute("SET statement_timeout = '10min'")
        db.execute("CREATE TABLE same (n INT, m INT) WITH (buckets = 1)")
        db.execute("INSERT INTO same SELECT 0, (n % 100 = 99)::int FROM generate_series(1, 80000000) n")
        cluster.vacuum("same")
        db.execute("BEGIN; SELECT * FROM same WHERE m = 0 LIMIT 1 FOR UPDATE; COMMIT")
    # The kernel's own mark, since samples could miss the peak.
    pid = cluster.workers[0].pid
    expect((peak := status_mib(pid, "VmHWM") - status_mib(pid, "RssFile")) <= 256 + 16 + ROOM_MIB, peak)


@known_bug("a planner keeps old definitions of a table with its shapes, and does not count their comments")
def test_planners_forget_the_old_definitions_of_a_table(start_cluster):
    cluster = start_cluster(workers=1)
    with cluster.connect() as db:
        db.execute(f"CREATE TABLE noted ({columns(40)}) WITH (buckets = 1)")
        db.execute("".join(f"COMMENT ON COLUMN noted.c{n} IS '{'-' * 16000}';" for n in range(40)))
        for version in range(1000):
            db.execute(f"COMMENT ON TABLE noted IS '{version}'")
            assert ask(db, f"SELECT c0 AS as_of_{version} FROM noted WHERE c1 = 1") == []
            held = [status_mib(pid, "RssAnon") for pid in planners(cluster.coordinators[0])]
            # Itself 11 MiB, and 16 of shapes. From 64 on, it is ended if the coordinator happens to look.
            expect((mib := max(held, default=0)) <= 48, (version, mib))
