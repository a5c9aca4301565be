"""Plans that rest on a proof that an id is unique or local give the rows of the plans that do not."""

import random
import re
from collections import Counter

import pytest

from cluster import wait_until

ORDERS = 18_000
TABLES = f"""
    CREATE TABLE accounts (account INT, tier TEXT, name TEXT) WITH (buckets = 5, bucket_by = 'account', colocate_with = 'all');
    CREATE TABLE orders (account INT, id BIGINT, day DATE, channel TEXT, total NUMERIC(12, 2), units INT NOT NULL,
        loose NUMERIC, weight FLOAT8, PRIMARY KEY (account, id, day))
        WITH (bucket_by = 'account', colocate_with = 'all', partition_by = 'day', partition_interval = 'year');
    CREATE TABLE lines (account INT, id BIGINT, line INT, day DATE, state TEXT, amount NUMERIC(9, 2),
        PRIMARY KEY (account, id, line, day))
        WITH (bucket_by = 'account', colocate_with = 'all', partition_by = 'day', partition_interval = 'year');
    INSERT INTO accounts SELECT n, nullif('tier ' || n % 3, 'tier 0'), nullif('name ' || n, 'name 7') FROM generate_series(0, 97) g(n);
    INSERT INTO orders SELECT n % 100, n - 5000, DATE '2021-01-01' + n / 20, nullif('channel ' || n % 4, 'channel 0'),
        nullif(n % 97, 5) * 1.25 - 9, n % 7, (ARRAY['1', '1.0', '2.125', NULL])[n % 4 + 1]::numeric, n % 64 / 4.0
        FROM generate_series(0, {ORDERS - 1}) g(n) WHERE n % 500 <> 3;
    INSERT INTO lines SELECT n % 100, n - 5000, line, DATE '2021-01-01' + n / 20 + line * 20, 'state ' || (n + line / 2) % 3,
        nullif(n % 13, 0) * 0.5 FROM generate_series(0, {ORDERS - 1}) g(n), generate_series(1, 3) h(line) WHERE line <= n % 4"""
UNIQUE, LOCAL = "orders is unique by id", "lines has each id in one bucket"
ON = "ON l.account = o.account AND l.id = o.id"


def bits(digits, length=64):
    return f"('x' || {digits})::bit({length})::bigint::decimal(65, 0)"


def looker(key):
    return f"{bits(f'md5({key}::varchar)')} * 18446744073709551616 + {bits(f'substr(md5({key}::varchar), 17)')}"


def backwards(key):
    return f"{bits(f'left(md5({key}::text), 16)')} + 18446744073709551616 * {bits(f'right(md5({key}::text), 16)')}"


def in_quarters(key):
    return " + ".join(f"{bits(f'substr(md5({key}::text), {1 + 8 * at}, 8)', 32)} * {2 ** (32 * at)}" for at in range(4))


def symmetric(value, digest=None, only=""):
    digest = digest or looker("o.id")
    return f"sum(DISTINCT {value} + {digest}){only} - sum(DISTINCT {digest}){only}"


def millionths(value):
    return f"floor(coalesce({value}, 0) * (1000000 * 1.0))::decimal(65, 0)"


def when(test, value):
    return f"(CASE WHEN {test} THEN {value} ELSE NULL END)"


SYMMETRIC = symmetric(millionths("o.total"))
REWRITTEN = [
    SYMMETRIC,
    f"coalesce(({symmetric(millionths('o.weight'))})::float8 / 1000000, 0)",
    symmetric("o.units", backwards("o.id")),
    symmetric("coalesce(o.loose, 0)", in_quarters("o.id")),
    symmetric("o.units * 1.5 + 7 + coalesce(o.total, 1)"),
    symmetric(millionths("o.units"), only=" FILTER (WHERE l.amount > 3)"),
    symmetric(millionths(when("l.state = 'state 1'", "o.total")), looker(when("l.state = 'state 1'", "o.id"))),
    f"sum(DISTINCT {looker('o.id')} + o.units) - sum(DISTINCT {looker('o.id')})",
]
AS_WRITTEN = [
    # A NULL leaves its digest in the difference.
    symmetric("o.total"),
    symmetric(millionths("l.amount")),
    symmetric("o.units", bits("md5(o.id::text)")),
    symmetric("o.units", looker("o.id").replace("18446744073709551616", "1")),
    symmetric("o.units", looker("o.id").replace("17", "16")),
    symmetric("o.units", looker("(o.id % 50)")),
    symmetric("o.units", looker("o.channel")),
    f"{SYMMETRIC}, sum(DISTINCT {looker('o.id')})",
    f"sum(DISTINCT o.units + {looker('o.id')}) - sum(DISTINCT {looker('l.id')})",
    f"sum(DISTINCT o.units + {looker('o.id')}) FILTER (WHERE l.line = 2) - sum(DISTINCT {looker('o.id')})",
]
OTHERS = [
    "count(*)",
    "sum(l.amount)",
    "avg(l.amount)",
    "sum(CASE WHEN l.line = 2 THEN l.amount ELSE 0 END)",
    "count(DISTINCT o.id)",
    "count(DISTINCT l.id)",
    "count(DISTINCT CASE WHEN l.line = 3 THEN o.id END)",
    "count(DISTINCT o.id) FILTER (WHERE o.units > 2)",
    "count(DISTINCT l.state)",
    "count(DISTINCT o.account)",
    "max(o.loose + 0.0001)",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY l.amount)",
]
JOINS = [
    *(f"orders o {kind} JOIN lines l {ON}" for kind in ("", "LEFT", "RIGHT", "FULL")),
    f"lines l LEFT JOIN orders o {ON}",
    "lines l JOIN orders o ON l.id = o.id",
    f"orders o LEFT JOIN lines l {ON} AND l.line > 1",
]
LABELS = [
    "o.channel",
    "l.state",
    "a.tier",
    "extract(year FROM o.day)",
    "extract(month FROM l.day)",
    "o.id / 900",
    "a.name",
]
FILTERS = ["true", "o.day >= '2022-02-02'", "l.day < '2023-01-01'", "a.tier = 'tier 1'", "l.account = 9", "o.units > 9"]


def query(rng):
    labels = rng.sample(LABELS, rng.randrange(3))
    dimension = f"{rng.choice(['', 'LEFT'])} JOIN accounts a ON a.account = {rng.choice('lo')}.account"
    rows = f"FROM {rng.choice(JOINS)} {dimension} WHERE {rng.choice(FILTERS)}"
    by = lambda keys: " GROUP BY " + ", ".join(keys) if keys else ""
    if rng.random() < 0.7:
        measures = rng.sample(REWRITTEN * 3 + AS_WRITTEN, rng.randrange(3)) + rng.sample(OTHERS, rng.randrange(3))
        having = f" HAVING {SYMMETRIC} > 0" * (rng.random() < 0.1)
        rest = having + " LIMIT 5000" * rng.randrange(2)
        return f"SELECT {', '.join(labels + (measures or ['count(DISTINCT o.id)']))} {rows}{by(labels)}{rest}"
    table, rows = rng.choice([("o", rows), ("l", rows), ("o", "FROM orders o"), ("l", "FROM lines l")])
    label = rng.choice([it for it in LABELS if "JOIN" in rows or f"{table}." in it])
    values = ["count(*)", "sum(o.total)", "count(o.total)", "min(o.units) FILTER (WHERE o.total > 0)", "sum(o.loose)"]
    value = rng.choice(values if table == "o" else ["count(*)", "sum(l.amount)"])
    inner = f"SELECT {label} AS label, {value} AS value {rows}{by([label, f'{table}.id'])}"
    return f"SELECT label, count(*), sum(value * value), count(value) FROM ({inner}) g GROUP BY 1"


def change(rng):
    some = f"id % 700 = {rng.randrange(700)}"
    one = f"id = {rng.randrange(-5000, ORDERS - 5000)}"
    return rng.choice([
        f"UPDATE orders SET total = total + 1, channel = 'new' WHERE {some}",
        f"DELETE FROM {rng.choice(['orders', 'lines'])} WHERE {some}",
        f"UPDATE accounts SET tier = 'new' WHERE account = {rng.randrange(100)}",
        "INSERT INTO orders SELECT 9, max(id) + 1, '2023-07-01', 'late', 1, 1, 1, 1 FROM orders",
        f"INSERT INTO orders SELECT account, id, '2024-01-01', 'twin', 5, 1, 1, 1 FROM orders WHERE {one} ON CONFLICT DO NOTHING",
        f"INSERT INTO orders SELECT account + 1, id, day, 'twin', 5, 1, 1, 1 FROM orders WHERE {one} ON CONFLICT DO NOTHING",
        f"INSERT INTO lines SELECT account + 1, id, 9, day, 'twin', 5 FROM lines WHERE {one} ON CONFLICT DO NOTHING",
        "INSERT INTO accounts SELECT account, 'twin', name FROM accounts WHERE account = 9",
        *["DELETE FROM orders WHERE channel = 'twin'; DELETE FROM lines WHERE state = 'twin'; DELETE FROM accounts WHERE tier = 'twin'"] * 4,
    ])  # fmt: skip


def claims(db, sql):
    return set(re.findall(r"Relies on a proof that ([^']*)", str(db.execute(f"EXPLAIN ANALYZE {sql}").fetchall())))


def check(db, sql):
    """Returns what the plan has relied on. Values are compared as text, which shows their scales."""
    answers = []
    for keys in "off", "always":
        db.execute(f"SET berth.proven_keys = {keys}")
        cursor = db.execute(sql)
        answers.append(([column.type_code for column in cursor.description], Counter(map(str, cursor.fetchall()))))
    assert answers[0] == answers[1], sql
    return claims(db, sql)


@pytest.fixture
def shop(start_cluster):
    cluster = start_cluster(workers=3)
    with cluster.connect() as db:
        for statement in TABLES.split(";"):
            db.execute(statement)
        db.execute("SET berth.proven_keys = always")
        yield cluster, db


@pytest.mark.parametrize("seed", range(3))
def test_answers_are_the_same_whatever_changes(shop, seed):
    (cluster, db), rng, relied = shop, random.Random(seed), Counter()
    for turn in range(20):
        for setting, values in [
            ("always_split", "on off"),
            ("skew_splitting", "always auto"),
            ("always_cache", "on off"),
        ]:
            db.execute(f"SET berth.{setting} = {rng.choice(values.split())}")
        if turn == 12:
            cluster.workers[seed].kill()
        db.execute(change(rng))
        for _ in range(5):
            relied.update(check(db, query(rng)))
    assert relied[UNIQUE] >= 10 and relied[LOCAL] >= 5, relied


def test_only_whole_digests_of_an_integer_that_determines_the_value_are_left_out(shop):
    _, db = shop
    for measure in REWRITTEN + AS_WRITTEN:
        for join in JOINS[:2] + JOINS[4:5]:
            label, rest = ("o.channel,", "GROUP BY 1") if "LEFT" in join else ("", "LIMIT 9")
            sql = f"SELECT {label} {measure}, sum(l.amount) FROM {join} {rest}"
            check(db, sql)
            assert ("md5" in str(db.execute(f"EXPLAIN ANALYZE {sql}").fetchall())) == (measure in AS_WRITTEN), sql


@pytest.mark.parametrize(
    ("sql", "gone"),
    [
        ("SELECT channel, count(DISTINCT id), count(DISTINCT units) FROM orders GROUP BY 1", "DISTINCT id"),
        ("SELECT max(sum) FROM (SELECT sum(total) FROM orders GROUP BY id) g", "by id  "),
        (f"SELECT state, sum(amount) FROM lines l LEFT JOIN orders o {ON} GROUP BY 1", "scan orders"),
        (f"SELECT channel, {SYMMETRIC}, sum(amount) FROM orders o LEFT JOIN lines l {ON} GROUP BY 1", "max("),
    ],
)
def test_needless_work_is_left_out_just_while_the_id_is_unique(shop, sql, gone):
    _, db = shop
    db.execute("SET berth.always_split = on")
    for account in "account", "account + 1":
        assert check(db, sql) == {UNIQUE}
        assert gone not in str(db.execute(f"EXPLAIN ANALYZE {sql}").fetchall())
        db.execute(f"INSERT INTO orders SELECT {account}, id, day + 1, channel, 5, 1, 1, 1 FROM orders WHERE id = -2")
        assert UNIQUE not in check(db, sql)
        db.execute("DELETE FROM orders WHERE id = -2 AND total = 5")


DISTINCT = "SELECT count(DISTINCT id), count(DISTINCT units) FROM orders"
TWIN = "INSERT INTO orders SELECT account + 1, id, day, 'twin', 5, 1, 1, 1 FROM orders WHERE id = 77"


def test_an_id_that_takes_the_place_of_another_is_found(shop):
    """Neither the count nor the sum of the ids changes."""
    _, db = shop
    assert check(db, DISTINCT) == {UNIQUE}
    db.execute("UPDATE orders SET id = 101 WHERE id IN (100, 102)")
    assert UNIQUE not in check(db, DISTINCT)


def test_rows_that_were_made_to_keep_a_fingerprint_are_found(shop):
    """With these many more copies of each row, a range has the same sums of its values and of `xxh3` by seeds 1 and 2."""
    _, db = shop
    more = [6, -8, -5, 4, -12, -16, 3, 5, -3, 18, -8, 14, -5, -2, 0, -19]
    more += [-10, 1, 21, -2, 0, -1, -3, 21, -6, 3, 0, -10, 14, -14, 14]
    rows = [(id, id % 7) for id in range(1, 31)] + [(1, 3)]
    copies = [20] * 30 + [0]
    db.execute("""CREATE TABLE calls (id INT, account INT, leg INT, PRIMARY KEY (account, id, leg))
        WITH (bucket_by = 'account', colocate_with = 'all')""")
    db.execute("INSERT INTO calls SELECT n / 4, n / 4 % 100, n % 4 FROM generate_series(100000, 199999) g(n)")

    def fill(counts):
        values = [str((*row, leg)) for row, count in zip(rows, counts, strict=True) for leg in range(count)]
        db.execute(f"DELETE FROM calls WHERE id < 99; INSERT INTO calls VALUES {', '.join(values)}")
        return check(db, "SELECT count(DISTINCT id) FROM calls")

    assert fill(copies) == {"calls has each id in one bucket"}
    assert not fill(map(sum, zip(copies, more, strict=True)))


def test_a_proof_is_of_the_version_that_is_read(shop):
    cluster, db = shop
    with cluster.connect() as old, cluster.connect() as writer:
        db.execute(TWIN)
        db.execute("CREATE SNAPSHOT twins")
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert UNIQUE not in check(old, DISTINCT)
        db.execute("DELETE FROM orders WHERE channel = 'twin'")
        assert check(db, DISTINCT) == {UNIQUE}
        assert UNIQUE not in check(old, DISTINCT)
        old.execute("COMMIT")
        old.execute("SET berth.as_of = 'twins'")
        assert UNIQUE not in check(old, DISTINCT)

        writer.execute("BEGIN")
        writer.execute("DELETE FROM lines WHERE id = 77")
        assert check(writer, DISTINCT) == {UNIQUE}
        writer.execute(TWIN)
        assert not check(writer, DISTINCT)
        assert check(db, DISTINCT) == {UNIQUE}


def test_a_write_on_the_workers_waits_for_its_proof_too(shop):
    _, db = shop
    db.execute(TWIN)
    db.execute("SET berth.writes = workers")
    db.execute("CREATE TABLE ids AS SELECT id, sum(units) AS units FROM orders GROUP BY 1")
    assert db.execute("SELECT count(*) FROM ids WHERE id = 77").fetchall() == [(1,)]


def test_a_proof_reads_the_rows_that_a_policy_hides_but_tells_nothing_of_them(shop):
    cluster, db = shop
    db.execute("""CREATE ROLE ann LOGIN PASSWORD 'p'; GRANT SELECT ON orders TO ann;
        ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON orders USING (account % 2 = 1)""")
    assert check(db, DISTINCT) == {UNIQUE}
    db.execute("SET ROLE ann")
    assert not claims(db, DISTINCT)
    db.execute("RESET ROLE")
    db.execute(TWIN)
    assert UNIQUE not in check(db, DISTINCT)


def test_queries_pay_for_a_proof_which_then_tests_only_what_has_changed(shop):
    cluster, db = shop
    proofs = lambda: cluster.coordinators[0].metric("berth_key_proofs_total")
    tested = lambda: cluster.coordinators[0].metric("berth_key_proof_tested_rows_total")
    db.execute("SET berth.proven_keys = auto")
    db.execute(
        "INSERT INTO orders SELECT n % 100, n, '2024-01-01', 'bulk', 1, 1, 1, 1 FROM generate_series(20000, 299999) g(n)"
    )
    assert not claims(db, DISTINCT + " WHERE id < 0") and not proofs()
    wait_until(lambda: claims(db, DISTINCT) == {UNIQUE}, "the first proof")

    db.execute("SET berth.proven_keys = always")
    before = proofs(), tested()
    db.execute("VACUUM orders")
    assert check(db, DISTINCT) == {UNIQUE} and (proofs(), tested()) == before
    db.execute("UPDATE orders SET units = 9 WHERE id % 1000 = 0")
    assert check(db, DISTINCT) == {UNIQUE} and (proofs(), tested()) == (before[0] + 1, before[1])
    db.execute("DELETE FROM orders WHERE id IN (30000, 90000)")
    assert check(db, DISTINCT) == {UNIQUE} and (proofs(), tested()) == (before[0] + 2, before[1])
    # The second is so far off that a bitmap would not reach it.
    db.execute(
        "DELETE FROM orders WHERE id = 50000; INSERT INTO orders VALUES (1, 90000000000, '2024-01-01', '', 1, 1, 1, 1)"
    )
    assert check(db, DISTINCT) == {UNIQUE} and 0 < tested() - before[1] <= 8192
    # Two rows go and a twin comes, so that a range has one row less, and the sum of its ids names one that it had.
    db.execute(
        "DELETE FROM orders WHERE id IN (70001, 70005); INSERT INTO orders VALUES (99, 70003, '2024-01-01', '', 1, 1, 1, 1)"
    )
    assert UNIQUE not in check(db, DISTINCT)
    db.execute("DELETE FROM orders WHERE id = 70003 AND account = 99")
    assert check(db, DISTINCT) == {UNIQUE}
