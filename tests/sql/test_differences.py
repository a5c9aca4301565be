"""Queries that still lack PostgreSQL 15's answer, or the order that docs/sql.md promises. Once mended, they go to `tests/slt`."""

import pytest

from cluster import ask
from known_bugs import expect, known_bug


@pytest.fixture
def compare(cluster, request):
    """Takes statements that make tables, and the outcome of each case's last statement or first error."""
    schema = request.node.name[:60]
    cluster.sql(f"CREATE SCHEMA {schema}")

    def outcome(statements):
        with cluster.connect(options=f"-c search_path={schema}") as db:
            for sql in statements.split("; "):
                if isinstance(got := ask(db, sql), str):
                    break
            return got

    def compare(tables, cases):
        assert not any(map(outcome, tables))
        wrong = {sql: got for sql, wanted in cases.items() if (got := outcome(sql)) != wanted}
        expect(not wrong, wrong)

    return compare


@known_bug("a sum of over 292 years of hours has days")
def test_long_sums(compare):
    compare([], {"SELECT sum(interval '2000000 hours')::text FROM generate_series(1, 2)": [("4000000:00:00",)]})


@known_bug("a group of CHARs of mixed lengths is not padded")
def test_padding_of_mixed_lengths(compare):
    grouped = "SELECT coalesce(code, 'none') FROM port GROUP BY 1"
    compare(["CREATE TABLE port (code CHAR(5)); INSERT INTO port VALUES ('OSL')"], {grouped: [("OSL  ",)]})


@known_bug("the constants of an ARRAY lose their spaces beside a CHAR")
def test_an_array_of_constants_is_text(compare):
    compare([], {"SELECT 'OSL'::char(5) = ANY(ARRAY['OSL '])": [(False,)]})


@known_bug("a sum of nothing but -0 is 0")
def test_the_sign_of_zero(compare):
    compare([], {"SELECT sum(f)::text FROM (VALUES ('-0'::float8)) v(f)": [("-0",)]})
