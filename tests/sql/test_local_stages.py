"""A query of the system tables runs in one process, in stages."""

from cluster import ask


def test_a_system_table_beside_a_series_and_a_subquery(db):
    rows = "(VALUES (1, 1, ARRAY[3, 1, 2]), (2, 1, ARRAY[5, 4])) v (id, line, stops)"
    routes = f"(SELECT id, line, stops FROM {rows}, pg_namespace WHERE nspname = 'public')"
    calls = f"SELECT id, stop FROM {routes} r, generate_series(5, 1, -2) stop"
    is_served = f"EXISTS (SELECT FROM {routes} r, unnest(stops) s WHERE r.line = c.id AND s = c.stop)"
    missed = ask(db, f"SELECT id, count(*) FROM ({calls}) c WHERE NOT {is_served} GROUP BY id ORDER BY 1")
    assert missed == [(2, 3)]
