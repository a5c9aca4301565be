"""Transactions that still take more room than their length needs."""

import contextlib
from statistics import median

import pytest

from cluster import ask
from known_bugs import expect, known_bug
from test_keys import copy

STATEMENTS = 200


def write_many_rows(block, k):
    block.execute(f"INSERT INTO t SELECT {k} * 1000 + n, 1 FROM generate_series(1, 520) n")


def write_a_version(block, k):
    copy(block, "t", "MODE upsert", [(k, 1)])


@known_bug("beside a feed, each of a transaction's reads lists all of its large or versioned changes again")
@pytest.mark.parametrize(
    ("write", "option"), [(write_many_rows, ""), (write_a_version, ", version_by = 'v'")], ids=["large", "versioned"]
)
@pytest.mark.without_history
def test_a_late_statement_takes_no_more_room_than_an_early_one(start_cluster, write, option):
    cluster = start_cluster(workers=1)
    written = lambda: cluster.workers[0].metric("berth_written_bytes_total")
    with cluster.connect() as db, contextlib.closing(cluster.connect()) as block:
        db.execute(f"CREATE TABLE t (k INT PRIMARY KEY, v INT NOT NULL) WITH (buckets = 1{option})")
        block.execute("BEGIN")
        taken = []
        for k in range(1, STATEMENTS + 1):
            before = written()
            write(block, k)
            block.execute("SELECT count(*) FROM t")
            copy(db, "t", "MODE upsert", [(0, k)])
            taken.append(written() - before)
        assert ask(block, "COMMIT") is None
    # Medians, since upkeep may write at any moment.
    early, late = median(taken[:50]), median(taken[-50:])
    assert early > 0
    expect(late < 1.5 * early, (early, late))
