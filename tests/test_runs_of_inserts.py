"""After BEGIN, each request that inserts keys finds its table and its rights as they are by then."""

import pytest

from cluster import ask
from test_snapshots import db, log_in

__all__ = ["db"]


@pytest.fixture
def clerk(cluster, db):
    with log_in(cluster, db, f"clerk_{db.schema}") as clerk:
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, v TEXT); GRANT SELECT, INSERT ON t TO PUBLIC")
        clerk.execute("BEGIN")
        clerk.execute("INSERT INTO t VALUES (0, '')")
        yield clerk


@pytest.mark.parametrize(
    "change",
    ["REVOKE INSERT ON t FROM PUBLIC", "ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (id = 0)"],
)
def test_a_revoke_or_a_policy_binds_the_next_insert(db, clerk, change):
    db.execute(change)
    assert ask(clerk, "INSERT INTO t VALUES (1, '')") == "42501"


def test_inserts_go_on_in_a_new_layout(db, clerk):
    db.execute("ALTER TABLE t SET (buckets = 3)")
    for key in range(1, 501):
        clerk.execute(f"INSERT INTO t VALUES ({key}, '{'x' * 3000}')")
    clerk.execute("COMMIT")
    assert ask(db, "SELECT count(*), sum(id) FROM t") == [(501, sum(range(501)))]
