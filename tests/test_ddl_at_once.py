"""Many sessions that define tables at the same time, as dbt's threads do."""

from concurrent.futures import ThreadPoolExecutor

from cluster import ask
from known_bugs import expect, known_bug

SESSIONS, TABLES_EACH = 48, 10


@known_bug("DDL gives up with 53000 after it has lost too many races for the catalog's log", race=True)
def test_every_table_is_created(cluster):
    def create(session):
        with cluster.connect() as db:
            return {ask(db, f"CREATE TABLE t{session}_{n} (x INT) WITH (buckets = 1)") for n in range(TABLES_EACH)}

    with ThreadPoolExecutor(SESSIONS) as pool:
        outcomes = set().union(*pool.map(create, range(SESSIONS)))
    assert outcomes <= {None, "53000"}
    expect(outcomes == {None})
