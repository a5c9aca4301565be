"""Aggregates that are refused where the manual allows them."""

from collections.abc import Iterator

import psycopg
import pytest

from cluster import ask
from known_bugs import expect, known_bug


@pytest.fixture
def calls(db: psycopg.Connection) -> Iterator[psycopg.Connection]:
    db.execute("CREATE TABLE calls (k TEXT, n INT, took INTERVAL, at TIME, amounts NUMERIC[]) WITH (buckets = 1)")
    db.execute("INSERT INTO calls VALUES ('a', 1, '1 hour', '10:00', '{1}')")
    yield db
    db.execute("DROP TABLE calls CASCADE")


@known_bug("some forms of aggregates have no lowering")
@pytest.mark.parametrize(
    ("call", "expected"),
    [
        ("jsonb_object_agg(DISTINCT k, n ORDER BY k)", '{"a": 1}'),
        ("string_agg(k, ',') OVER (ORDER BY n ROWS 1 PRECEDING)", "a"),
        ("array_agg(k) FILTER (WHERE n > 0) OVER ()", "{a}"),
        ("max(amounts) OVER ()", "{1}"),
    ],
)
def test_a_rare_form_of_an_aggregate(calls: psycopg.Connection, call: str, expected: str) -> None:
    answer = ask(calls, f"SELECT ({call})::text FROM calls")
    expect(answer not in ("0A000", "22P02"), answer)
    assert answer == [(expected,)]


@known_bug("a rollup cannot store these types")
@pytest.mark.parametrize("call", ["sum(took)", "max(at)", "max(amounts)"])
def test_a_materialized_view_of_intervals_times_or_arrays(calls: psycopg.Connection, call: str) -> None:
    answer = ask(calls, f"CREATE MATERIALIZED VIEW totals AS SELECT k, {call} FROM calls GROUP BY k")
    expect(answer != "0A000", answer)
    assert answer is None
