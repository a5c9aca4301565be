"""How a fault test ends: once the faults have stopped, the cluster has come back by itself."""

import uuid

from cluster import wait_until
from keepers import answer


def check_recovered(cluster):
    """Reads, commits, a backup and a VACUUM succeed, both before and after every node has restarted in turn.

    All nodes must be running. The first round comes before any restart, which would clear what a node is stuck on.
    """
    _check_serves(cluster)
    for node in cluster.nodes:
        node.restart()
    _check_serves(cluster)


def _check_serves(cluster):
    for node in cluster.nodes:
        node.wait_healthy()
    table, coordinators = f"aftermath_{uuid.uuid4().hex}", range(len(cluster.coordinators))
    _succeed(cluster, f"CREATE TABLE IF NOT EXISTS {table} (k INT PRIMARY KEY) WITH (buckets = 4)")
    for coordinator in coordinators:
        _succeed(cluster, f"INSERT INTO {table} VALUES ({coordinator}), (-1) ON CONFLICT DO NOTHING", coordinator)
    _succeed(cluster, f"DELETE FROM {table} WHERE k = -1")
    _succeed(cluster, f"VACUUM {table}")
    _succeed(cluster, f"BACKUP TO '{cluster.dir / table}'")
    for coordinator in coordinators:
        assert _succeed(cluster, f"SELECT k FROM {table} ORDER BY k", coordinator) == [(k,) for k in coordinators]
    _succeed(cluster, f"DROP TABLE IF EXISTS {table} PURGE")


def _succeed(cluster, sql, coordinator=0):
    """It sends the statement again after an error that says to, as a client would."""
    outcomes = []

    def has_ended():
        outcomes.append(answer(cluster, sql, coordinator))
        return outcomes[-1] not in ("lost", "40001", "40003", "53000", "53100", "58000")

    wait_until(has_ended, sql)
    assert not isinstance(outcomes[-1], str), f"{sql} gave {outcomes[-1]}"
    return outcomes[-1]
