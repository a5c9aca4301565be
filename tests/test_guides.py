"""The SQL of the guides, run as it is written. tools/test_dbt_guide.py runs the macros, with dbt itself."""

import re

import pytest

from cluster import ROOT, ask


def run_page(db, name):
    """All that the page's statements return, as text."""
    rows = []
    for block in re.findall(r"(?ms)^```sql\n(.*?)^```", (ROOT / "docs" / name).read_text()):
        rows += [row for result in db.execute(block).results() if result.description for row in result.fetchall()]
    return "\n".join(" ".join(map(str, row)) for row in rows)


def test_the_designed_table_is_pruned_joined_in_place_and_sorted_anew(db):
    shown = run_page(db, "table-design.md")
    for expected in "1 of 64 buckets", "co-located inner join", "711 211.00", "sort_by=customer_id,booked_on":
        assert expected in shown


def test_the_role_of_dbt_can_make_its_schema(cluster, db):
    run_page(db, "dbt.md")
    with cluster.connect(user="etl", password="choose one") as etl:
        etl.execute("CREATE SCHEMA marts; CREATE TABLE marts.model WITH (colocate_with = 'g') AS SELECT 1 AS n")
        assert ask(etl, "CREATE TABLE marts.new WITH (colocate_with = 'g', buckets = 8) AS SELECT 1 AS n") == "42P16"


@pytest.mark.parametrize(
    "definition, buckets",
    [
        ("(n INT)", 64),
        ("(n INT) WITH (bucket_by = 'n')", 64),
        ("WITH (partition_by = 'day') AS SELECT 1 AS n, current_date AS day", 64),
        ("WITH (bucket_by = 'n') AS SELECT 1 AS n", 4),
    ],
)
def test_the_default_buckets_are_those_of_the_guide(db, definition, buckets):
    db.execute(f"DROP TABLE IF EXISTS plain PURGE; CREATE TABLE plain {definition}")
    assert ask(db, "SELECT buckets FROM system.storage WHERE table_name = 'plain'") == [(buckets,)]
