"""In a snapshot, no view gives a role the rows whose permission has been deleted since."""

import pytest

from cluster import ask
from doors import log_in

UNITED = "SELECT n, body, 0 AS allowed FROM notes UNION ALL SELECT n, NULL, 1 FROM readers WHERE who = current_user"
CHECKS = {
    "grouped": f"SELECT min(body) FROM ({UNITED}) u GROUP BY n HAVING max(allowed) = 1",
    "by_window": f"SELECT body FROM (SELECT body, max(allowed) OVER () m FROM ({UNITED}) u) w WHERE m = 1 AND body > ''",
    "by_with": f"WITH u AS ({UNITED}), v AS (TABLE u) SELECT min(body) FROM v HAVING max(allowed) = 1",
    "by_view": "SELECT min(body) FROM united GROUP BY n HAVING max(allowed) = 1",
    "by_offset": f"SELECT body FROM ({UNITED} ORDER BY allowed DESC OFFSET 1) u",
}


@pytest.fixture(scope="module")
def eve(cluster):
    cluster.sql(
        f"""CREATE USER eve PASSWORD 'p'; CREATE TABLE notes AS SELECT 1 AS n, 'secret' AS body;
            CREATE TABLE readers AS SELECT 1 AS n, 'eve' AS who; CREATE VIEW united AS {UNITED}"""
    )
    side_by_side = "SELECT count(*) FROM notes UNION ALL SELECT count(*) FROM readers"
    for name, query in (CHECKS | {"side_by_side": side_by_side}).items():
        cluster.sql(f"CREATE VIEW {name} AS {query}; GRANT SELECT ON {name} TO eve")
    cluster.sql("CREATE SNAPSHOT permitted")
    with log_in(cluster, "eve") as eve:
        assert [ask(eve, f"TABLE {view}") for view in CHECKS] == [[("secret",)]] * len(CHECKS)
        cluster.sql("DELETE FROM readers")
        assert [ask(eve, f"TABLE {view}") for view in CHECKS] == [[]] * len(CHECKS)
        eve.execute("SET berth.as_of = 'permitted'")
        yield eve


@pytest.mark.parametrize("view", CHECKS)
def test_a_view_that_checks_permissions_by_a_union_is_refused(eve, view):
    assert ask(eve, f"TABLE {view}") == "42501"


def test_a_union_whose_arms_never_meet_is_read(eve):
    assert ask(eve, "TABLE side_by_side") == [(1,), (1,)]
