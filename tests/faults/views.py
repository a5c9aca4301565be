"""Materialized views that answer the harness's queries, none of which names them."""

import books
from cluster import wait_until
from nemesis import RECOVERY_MAX_S, attempt

VIEWS = {
    "booked": "SELECT booked_on, status, count(*), sum(containers), avg(weight_kg) FROM shipments GROUP BY 1, 2",
    "scanned": "SELECT scanned_at::date, port_id, sum(dwell_hours), max(dwell_hours) FROM scans GROUP BY 1, 2",
    "billed": "SELECT charged_on, customer_id, sum(amount) FROM charges GROUP BY 1, 2",
    # These two are of a table that is being written. The first spares no rows, but serves most queries of the books.
    "every_debit": f"SELECT DISTINCT {', '.join(books.COLUMNS)} FROM debits",
    "debited": "SELECT stream, seq, account, sum(token) FROM debits GROUP BY 1, 2, 3",
}


def create(cluster):
    for name, query in VIEWS.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")


def use(cluster):
    """Once all are built again: their sizes, the queries of the books that use one, and the rollups read so far."""
    unbuilt = "SELECT name FROM system.views WHERE built < 1"
    wait_until(lambda: attempt(cluster.sql, unbuilt) == [], "the views to be built", RECOVERY_MAX_S)
    plans = {name: str(cluster.sql(f"EXPLAIN {books.query(name)}")) for name in books.BODIES}
    read = (attempt(worker.metric, "berth_rollups_read_total") for worker in cluster.workers)
    return {
        "rows": dict(cluster.sql("SELECT name, rows FROM system.views")),
        "rewritten": [name for name, plan in plans.items() if ": used" in plan],
        "rollups_read": int(sum(filter(None, read))),
    }
