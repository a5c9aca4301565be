"""Keys that SQL calls equal meet in one run, however they are written."""

import psycopg
import pytest

from fragments import fragment, part, submit

ROWS = 200_000


@pytest.fixture(scope="module")
def db(cluster):
    with cluster.connect() as db:
        for name, code, factor in [("a", "CHAR(8)", "0.5"), ("b", "CHAR(8)", "0.500"), ("v", "VARCHAR(8)", "1")]:
            for key in ("code", "port"):
                layout = f"buckets = 16, bucket_by = '{key}', colocate_with = '{key}'"
                db.execute(f"CREATE TABLE {name}_by_{key} (port INT, code {code}, price NUMERIC) WITH ({layout})")
                db.execute(
                    f"INSERT INTO {name}_by_{key} SELECT 1, i || ' ', i * {factor} FROM generate_series(1, {ROWS}) i"
                )
        db.execute("SET berth.skew_splitting = always")
        yield db


@pytest.mark.parametrize(
    ("left", "right"),
    [("price",) * 2, ("ARRAY[price]",) * 2, ("(port, price)",) * 2, ("coalesce(code, 'none')", "code")],
)
def test_they_are_hashed_and_split_alike(db, left, right):
    for by, split in [("k", {}), ("port", {"split": {"by": ["k"]}})]:
        sides = [
            fragment(name, f"SELECT port, {key} AS k FROM {name}_by_code", {"hash": [by]})
            for name, key in [("a", left), ("b", right)]
        ]
        joined = part("SELECT count(*) AS n FROM fragment.a NATURAL JOIN fragment.b", **split)
        assert submit(db, sides + joined) == [(ROWS,)], by


def test_a_padded_key_finds_its_bucket_and_keeps_its_spaces(db):
    sent = fragment("a", "SELECT coalesce(code, 'none') AS k FROM a_by_port", {"buckets_of": "b_by_code", "by": ["k"]})
    joined = part("SELECT count(*) AS n FROM fragment.a JOIN b_by_code ON k = code WHERE octet_length(k) = 8")
    assert submit(db, [sent, *joined]) == [(ROWS,)]


def test_a_char_meets_a_varchar_or_the_plan_is_refused(db):
    join = "SELECT count(*) AS n FROM a_by_{0} a JOIN v_by_{0} v ON a.code = v.code AND a.port = v.port"
    assert submit(db, part(join.format("port"), split={"by": ["code"]})) == [(ROWS,)]
    with pytest.raises(psycopg.Error, match="v_by_code by a VARCHAR"):
        submit(db, part(join.format("code")))
    union = (
        "SELECT count(*) AS n FROM (SELECT code FROM a_by_code UNION ALL SELECT code FROM v_by_code) u WHERE code = '7'"
    )
    assert submit(db, part(union)) == [(2,)]
    assert submit(db, part("SELECT count(*) AS n FROM a_by_code a JOIN v_by_code v ON a.code::text = v.code")) == [(0,)]
    ((exported,),) = db.execute("EXPLAIN (FORMAT plan) " + join.format("code"))
    assert submit(db, exported) == [(ROWS,)]


@pytest.mark.parametrize("split", [{"by": ["code"]}, {"rows_of": "a_by_port"}])
def test_a_split_may_lose_its_input_to_the_optimiser(db, split):
    assert submit(db, part("SELECT count(*) AS n FROM a_by_port WHERE false", split=split)) == [(0,)]
