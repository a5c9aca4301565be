"""What may come out in more than one way is evaluated once, or once for each row, as on one machine."""

import threading

import pytest

from cluster import ask


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    cluster.sql("""
        CREATE TABLE sales (id BIGINT, customer INTEGER, tonnes INTEGER, price DOUBLE PRECISION) WITH (buckets = 64);
        INSERT INTO sales SELECT i, i % 100, 1, sqrt(i) FROM generate_series(1, 20000) i;
        CREATE TABLE two (k INTEGER); INSERT INTO two VALUES (1), (NULL);
        CREATE TABLE n (id BIGINT, depot INTEGER); INSERT INTO n SELECT i, i % 2 FROM generate_series(1, 1000) i""")


def count(db, sql):
    return db.execute(sql).fetchone()[0]


def test_all_uses_of_a_with_query_see_the_same_rows(db):
    groups = "FROM sales GROUP BY customer"
    cases = {
        f"WITH w AS (SELECT customer {groups} ORDER BY random() LIMIT 10)"
        " SELECT count(*) FROM w {} WHERE customer IN (SELECT customer FROM w {})": 10,
        f"WITH w AS (SELECT customer, gen_random_uuid() u {groups}) SELECT count(*) FROM w {{}} JOIN w b USING (u)": 100,
    }
    assert all(count(db, sql.format("a", "b")) == rows for sql, rows in cases.items())
    assert all(count(db, sql.format("", "")) == rows for sql, rows in cases.items())


def test_two_with_queries_of_one_name_and_text_are_drawn_apart(db):
    draw = "(WITH w AS (SELECT random() r) SELECT a.r FROM w a JOIN w b USING (r))"
    assert count(db, f"SELECT {draw} <> {draw}")


def test_a_sample_is_taken_where_it_is_written(db):
    totals = "SELECT customer, sum(tonnes) total FROM sales GROUP BY 1"
    mistakes = [
        f"SELECT count(*) FILTER (WHERE total <> 200) FROM ({totals} HAVING @ < 0.5) q",
        f"SELECT count(*) FILTER (WHERE total <> 200) FROM ({totals}) q WHERE @ < 0.5",
        "SELECT count(*) FILTER (WHERE n <> 20000) FROM (SELECT id, sum(tonnes) OVER () n FROM sales) q WHERE @ < 0.5",
        "SELECT count(*) FILTER (WHERE n <> id) FROM (SELECT id, rank() OVER (ORDER BY id) n FROM sales) q WHERE @ < 0.5",
        "SELECT count(*) FILTER (WHERE id > 100)"
        " FROM (SELECT DISTINCT ON (customer) id FROM sales ORDER BY customer, id) q WHERE @ < 0.5",
        "SELECT 100 - count(DISTINCT c) FROM generate_series(0, 99) g(c) JOIN sales ON customer = c WHERE @ < 0.5",
        "SELECT count(*) FILTER (WHERE lot >= 50)"
        " FROM (SELECT floor(@ * 100) lot, count(*) FROM sales GROUP BY 1) q WHERE lot < 50",
    ]
    assert not [sql for sql in mistakes if count(db, sql.replace("@", "0::float8"))]
    wrong = [sql for sql in mistakes if count(db, sql.replace("@", "random()"))]
    assert not wrong


def test_a_subquery_is_drawn_once(db):
    one = "SELECT k FROM two ORDER BY random() LIMIT 1"
    possible = {
        f"SELECT count(*) FROM (VALUES (1), (2)) v(x) WHERE x NOT IN ({one})": {0, 1},
        f"WITH c AS MATERIALIZED ({one}) SELECT count(*) FROM (VALUES (1), (2)) v(x)"
        " WHERE x NOT IN (SELECT k FROM c)": {0, 1},
        f"SELECT 1 IN ({one})": {True, None},
        f"SELECT 0 >= ALL ({one})": {False, None},
        "SELECT count(*) FROM n WHERE (CASE WHEN random() < 0.5 THEN id END) NOT IN (SELECT id FROM n)": {0},
        "SELECT count(*) FROM (VALUES (random()), (random() / 2)) v(r),"
        " LATERAL (SELECT id FROM n WHERE id > r ORDER BY id LIMIT 1) l": {2},
        "SELECT count((WITH w AS (SELECT id FROM n WHERE id > o.id ORDER BY random() LIMIT 1)"
        " SELECT 1 FROM w a JOIN w b USING (id))) FROM n o WHERE id < 9": {8},
        "SELECT (SELECT count(y.j) FROM (SELECT id FROM n WHERE id <= o.id) x"
        f" FULL JOIN (SELECT coalesce(k, 2) j FROM ({one}) z) y ON id = j) FROM n o WHERE id = 1": {1},
        "SELECT (SELECT id FROM n WHERE id > r ORDER BY id LIMIT 1) FROM (VALUES (random())) v(r)": {1},
    }
    wrong = [sql for sql, answers in possible.items() if any(count(db, sql) not in answers for _ in range(30))]
    assert not wrong


def test_a_volatile_subquery_is_drawn_for_each_row(db):
    draws = [
        "SELECT count(DISTINCT (SELECT id FROM n v WHERE v.depot = j.depot ORDER BY random() LIMIT 1)) FROM n j",
        "SELECT count(DISTINCT (SELECT j.depot || '-' || gen_random_uuid())) FROM n j",
        "SELECT count(DISTINCT label) FROM n j, LATERAL (SELECT j.depot || '-' || gen_random_uuid() AS label) l",
    ]
    wrong = [sql for sql in draws if count(db, sql) < 400]
    assert not wrong


def test_a_view_of_float_sums_has_its_own_maximum(cluster, db):
    done = threading.Event()

    def keep_busy():
        with cluster.connect() as other:
            while not done.is_set():
                ask(other, "SELECT max(md5(id::text)), random() FROM sales")

    def finds_it(turn):
        totals = f"SELECT customer, count(*) n, sum(price) total FROM sales WHERE id > {turn} GROUP BY customer"
        db.execute(f"CREATE OR REPLACE VIEW totals AS {totals}")
        return db.execute("SELECT n FROM totals a WHERE total = (SELECT max(total) FROM totals b)").fetchall()

    db.execute("SET berth.replica_choice = random")
    (rival := threading.Thread(target=keep_busy)).start()
    try:
        assert all(map(finds_it, range(60)))
    finally:
        done.set()
        rival.join()


def test_rows_pass_their_own_where(db):
    db.execute("""
        CREATE TABLE parcels (parcel BIGINT); INSERT INTO parcels SELECT generate_series(0, 19999);
        CREATE TABLE events AS SELECT i % 20000 AS parcel, DATE '2024-01-01' + (i / 80000)::int AS day,
            CASE WHEN md5(i::text) < '8' THEN 'open' ELSE 'done' END AS status FROM generate_series(0, 399999) i""")
    latest = "SELECT status FROM events e WHERE e.parcel = p.parcel ORDER BY day DESC LIMIT 1"
    pick = "(SELECT parcel FROM parcels ORDER BY random() LIMIT 1)"
    both = "SELECT parcel FROM parcels UNION ALL SELECT parcel FROM events"
    answers = {
        f"SELECT min(status) FROM (SELECT ({latest}) AS status FROM parcels p) q WHERE status = 'open'": "open",
        f"SELECT count(*) FROM parcels JOIN events USING (parcel) WHERE parcels.parcel = {pick}": 20,
        f"SELECT count(DISTINCT parcel) FROM ({both}) u WHERE parcel = {pick}": 1,
    }
    wrong = [sql for sql, answer in answers.items() if any(count(db, sql) != answer for _ in range(3))]
    assert not wrong


PICK = "SELECT id FROM n WHERE depot = o.depot ORDER BY random() LIMIT 1"
COIN = "floor(random() * 2)"
# Each query with all the answers that it can have, but for a chance of under one in a billion.
DRAWS = {
    # One operator writes a draw out twice.
    "SELECT count(*) FROM sales WHERE CASE WHEN random() < 0.5 THEN id > 0 ELSE tonnes > 0 END": {20000},
    f"SELECT count(*) FROM sales WHERE {COIN} IN (0, 1, CASE WHEN id > 0 THEN 2 END)": {20000},
    f"SELECT count(*) FROM sales WHERE {COIN} = 0": range(9500, 10500),
    f"SELECT count(*) FROM sales WHERE {COIN} > ALL (ARRAY[0, 0, 0])": range(9500, 10500),
    f"SELECT count(*) FROM sales WHERE ({COIN}, tonnes) IN ((0, 1), (1, 1))": {20000},
    f"SELECT count(*) FROM sales WHERE ({COIN}, tonnes) <= (1, 1)": {20000},
    f"SELECT count(*) FROM sales WHERE {COIN}::text LIKE ANY (ARRAY['0%', '1%'])": {20000},
    f"SELECT count(*) FROM n WHERE ({COIN}, depot) IN (SELECT a.depot, b.depot FROM n a, n b WHERE a.id + b.id < 5)": {
        1000
    },
    f"SELECT count(*) FROM n WHERE {COIN} > ALL (SELECT depot * 0 FROM n)": range(390, 610),
    f"SELECT count(*) FROM n WHERE {COIN} IN (SELECT depot FROM n)": {1000},
    f"SELECT count(*) FROM (SELECT {COIN} NOT IN (SELECT depot FROM n) b FROM n) q WHERE NOT b": {1000},
    # Keys that name an output or one another.
    "SELECT count(*) - count(DISTINCT r) FROM (SELECT DISTINCT ON (r) floor(random() * 50) r FROM n) q": {0},
    "SELECT count(*) FROM (SELECT row_number() OVER w a, count(*) OVER w b FROM n"
    " WINDOW w AS (ORDER BY random())) q WHERE a <> b": {0},
    f"SELECT sum(c) FROM (SELECT count(*) c FROM n GROUP BY ROLLUP ({COIN}, depot)) q": {3000},
    # Conditions of joins are drawn for each pair.
    "SELECT count(DISTINCT c) FROM generate_series(0, 99) g(c) JOIN sales ON customer = c AND random() < 0.5": {100},
    "SELECT count(DISTINCT n.id) FROM generate_series(1, 60) g(c) LEFT JOIN n ON random() < 0.5": {1000},
    f"SELECT count(DISTINCT n.id) FROM generate_series(1, 60) g(c), n WHERE c * 0 = depot * 0 + {COIN}": {1000},
    "SELECT count(DISTINCT id) FROM (SELECT id, unnest(array_repeat(1, 60)) FROM n) q WHERE random() < 0.5": {1000},
    # Correlated subqueries are drawn for each row.
    "SELECT count(*) FROM n o WHERE EXISTS (SELECT FROM two WHERE k >= o.depot AND random() < 0.5)": range(390, 610),
    "SELECT count(DISTINCT (SELECT sum(random()) FROM two WHERE k = o.depot)) FROM n o": {500},
    "SELECT count(DISTINCT (SELECT max(k) + random() FROM two WHERE k = o.depot)) FROM n o": {500},
    "SELECT count(DISTINCT (SELECT (SELECT o.depot + k + random()) FROM two WHERE k = 1)) FROM n o": {1000},
    "SELECT count(DISTINCT (SELECT o.depot + (SELECT random()))) FROM n o": {2},
    "WITH w AS (SELECT random() r) SELECT count(DISTINCT (SELECT o.depot + r FROM w)) FROM n o": {2},
    f"SELECT count(*) FROM n o WHERE id < 99 AND ({PICK}) NOT IN (SELECT id FROM n)": {0},
    f"SELECT count(*) FROM n o WHERE id < 99 AND ({PICK}) <= ALL (SELECT 1000 FROM two)": {98},
    "SELECT count(*) FROM n o WHERE 1 NOT IN (SELECT k FROM two WHERE o.id > 0 ORDER BY random() LIMIT 1)": {0},
    f"SELECT count(e.id) FROM n o LEFT JOIN n e ON e.id = ({PICK}) WHERE o.id < 99": {98},
    f"SELECT count(*) FROM n o, n e WHERE e.id = ({PICK}) * 0 + o.id AND o.id < 3 AND e.id < 9": {2},
    # WITH queries, wherever they are read.
    f"SELECT count((WITH w AS ({PICK}) SELECT 1 FROM w WHERE id = (SELECT max(id) FROM w))) FROM n o WHERE id < 99": {
        98
    },
    f"SELECT count(*) FROM n o WHERE id < 99 AND (WITH w AS ({PICK})"
    " SELECT (SELECT min(id) FROM w) = (SELECT max(id) FROM w))": {98},
    f"SELECT count((WITH w AS ({PICK}) SELECT 1 FROM w a WHERE EXISTS"
    " (SELECT FROM w b WHERE b.id = a.id LIMIT 1))) FROM n o WHERE id < 99": {98},
    f"SELECT sum((WITH w AS ({PICK}) SELECT count(DISTINCT (SELECT w.id + i.id * 0 FROM w))"
    " FROM n i WHERE i.id < 9)) FROM n o WHERE id < 99": {98},
    "WITH w AS (SELECT (SELECT random()) r) SELECT count(*) FROM w a JOIN w b USING (r)": {1},
    "WITH RECURSIVE w (i, r) AS (SELECT 1, random() UNION ALL SELECT i + 1, random() FROM w WHERE i < 9)"
    " SELECT count(*) FROM w a JOIN w b USING (r)": {9},
    "SELECT count(DISTINCT r) FROM (VALUES (random())) v(r),"
    " (SELECT id FROM n UNION ALL SELECT id FROM sales UNION ALL SELECT 1) u": {1},
    # Where a draw stays in its expression.
    "SELECT count(b.id) FROM n a LEFT JOIN n b"
    " ON a.id = b.id AND CASE WHEN random() < 0.5 THEN a.id > 0 ELSE b.depot < 2 END": {1000},
    "SELECT count(b.id) FROM n a LEFT JOIN n b ON a.id = b.id AND random() BETWEEN 0 AND 1": {1000},
    "WITH RECURSIVE w (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM w"
    " WHERE CASE WHEN random() < 0.5 THEN i < 100 ELSE i <= 99 END) SELECT count(*) FROM w": {100},
    "SELECT count(DISTINCT (SELECT o.depot + r FROM (VALUES (random())) v(r))) FROM n o": {1000},
    "SELECT count(DISTINCT (SELECT o.depot + max(r) FROM (VALUES (random()), (0)) v(r))) FROM n o": {1000},
    f"SELECT sum(c) FROM (SELECT count(*) c FROM n GROUP BY GROUPING SETS (({COIN}), ({COIN}, depot))) q": {2000},
    # What is written twice is drawn twice, and so is the left side of BETWEEN.
    "SELECT count(*) FROM sales WHERE random() BETWEEN 0.5 AND 0.5": range(4500, 5500),
    "SELECT count(*) FROM n WHERE random() = random() OR (SELECT random()) = (SELECT random())": {0},
}


@pytest.mark.parametrize("sql", DRAWS, ids=range(len(DRAWS)))
def test_copies_of_a_draw_agree(db, sql):
    for _ in range(3):
        assert count(db, sql) in DRAWS[sql]


def test_uses_of_a_view_share_its_choices_but_not_its_draws(db):
    db.execute("CREATE VIEW drawn AS SELECT (SELECT random()) r, random() s LIMIT 1")
    assert count(db, "SELECT count(*) FROM drawn a, drawn b WHERE a.r = b.r OR a.s = b.s") == 0
    db.execute("CREATE VIEW some_sales AS SELECT id, customer FROM sales ORDER BY tonnes LIMIT 500")
    db.execute("SET berth.replica_choice = random")
    both = "SELECT count(*) FROM some_sales a WHERE id IN (SELECT id FROM some_sales WHERE customer >= 0)"
    assert all(count(db, both) == 500 for _ in range(10))


def test_an_update_stores_a_draw_for_each_row(db):
    db.execute("CREATE TABLE jobs AS SELECT id, depot, 0::bigint AS van FROM n")
    db.execute(f"UPDATE jobs o SET van = ({PICK})")
    assert count(db, "SELECT count(DISTINCT van) FROM jobs WHERE van % 2 = depot") > 500


def test_distinct_on_and_unnest_keep_their_order_and_draws(db):
    answers = {
        "SELECT min(id) FROM (SELECT DISTINCT ON (customer) id"
        " FROM (SELECT * FROM sales ORDER BY customer, id DESC) x) y": 19901,
        "SELECT min(id) FROM (SELECT DISTINCT ON (customer) id"
        " FROM (SELECT * FROM sales ORDER BY customer, id DESC) x ORDER BY customer) y": 19901,
        "SELECT count(*) FROM (SELECT DISTINCT ON (1) (SELECT max(id) FROM n WHERE depot = r.depot) FROM n r) x": 2,
        "SELECT count(*) FROM (SELECT DISTINCT ON (1) (SELECT max(id) FROM n WHERE depot = r.depot), id"
        " FROM n r ORDER BY 1, 2) x WHERE id < 3": 2,
        "SELECT count(DISTINCT u) FROM (SELECT unnest(ARRAY[1, 2]), gen_random_uuid() AS u FROM n) x": 2000,
        "SELECT count(DISTINCT u) FROM (SELECT id, generate_series(1, 2), depot + random() AS u FROM n) x": 2000,
    }
    assert {sql: count(db, sql) for sql in answers} == answers


def test_copies_that_cannot_share_a_column_are_refused(db):
    both = "random() > ALL (ARRAY[0.1, 0.2])"
    assert ask(db, f"SELECT count(*) FROM n a LEFT JOIN n b ON a.id = b.id AND {both}") == "0A000"


def test_copies_in_a_recursive_term_share_a_draw(db):
    # Two draws would pass neither test for a quarter of the rows.
    either = "(random() < 0.5) <> ANY (ARRAY[id > 0, id <= 0])"
    again = f"SELECT id, 1 FROM w WHERE round = 0 AND {either}"
    sql = f"WITH RECURSIVE w (id, round) AS (SELECT id, 0 FROM n UNION ALL {again}) SELECT sum(round) FROM w"
    assert ask(db, sql) == [(1000,)]


def test_subqueries_over_other_series_are_not_one(db):
    last = "(SELECT x FROM generate_series(1, {}) x ORDER BY x DESC LIMIT 1)"
    assert ask(db, f"SELECT {last.format(10)}, {last.format(20)}") == [(10, 20)]
    among = "id IN (SELECT x FROM generate_series({}) x)"
    assert ask(db, f"SELECT id FROM n WHERE {among.format('1, 5')} AND {among.format('5, 6')}") == [(5,)]
    assert "call generate_series()" in str(ask(db, "EXPLAIN SELECT * FROM generate_series(1, 2)"))


def test_a_shared_view_computes_only_what_some_use_wants(db):
    db.execute("""
        CREATE TABLE loads (day INTEGER, depot INTEGER, price DOUBLE PRECISION, tonnes INTEGER);
        INSERT INTO loads SELECT i % 5, i % 3, i, i % 5 FROM generate_series(1, 60) i;
        CREATE VIEW rates AS SELECT day, depot, sum(price) / sum(tonnes) rate, sum(price) total FROM loads GROUP BY 1, 2;
        CREATE VIEW ranked AS SELECT day, 100 / tonnes part, rank() OVER (PARTITION BY day ORDER BY price) FROM loads;
        CREATE VIEW best AS SELECT * FROM rates a WHERE a.total >= (SELECT min(total) FROM rates WHERE day = 1)""")
    change = "SELECT sum(a.rate - b.rate) FROM rates a JOIN rates b USING (depot) WHERE a.day = 1 AND b.day = 2"
    # On day 0 both views divide by zero.
    answers = {
        change: 41.25,
        "SELECT sum(a.total - b.total) FROM rates a JOIN rates b USING (depot)": 0,
        "SELECT depot FROM rates WHERE day = 1 AND rate = (SELECT max(rate) FROM rates WHERE day = 1)": 2,
        "SELECT sum(part) FROM (SELECT * FROM ranked WHERE day = 1 AND rank = 1"
        " UNION ALL SELECT * FROM ranked WHERE day = 2) q": 700,
        "SELECT count(a.rate + b.rate) FROM best a JOIN best b USING (depot) WHERE a.day = 1 AND b.day IN (1, 2)": 6,
        "SELECT count(*) FROM rates a, rates b WHERE a.day = 1": 45,
    }
    assert {sql: ask(db, sql) for sql in answers} == {sql: [(value,)] for sql, value in answers.items()}
    assert "skipping by day" in str(ask(db, f"EXPLAIN {change}"))


def test_any_and_all_draw_their_array_once(db):
    array = "CASE WHEN random() < 0.5 THEN ARRAY[1, 2] ELSE ARRAY[3, NULL] END"
    possible = {"1 = ANY": {True, None}, "3 = ANY": {True, False}, "2 >= ALL": {True, False}}
    for test, values in possible.items():
        assert {value for (value,) in ask(db, f"SELECT DISTINCT {test} ({array}) FROM n")} == values
    assert set(ask(db, f"SELECT DISTINCT depot * 0 + 1 = ANY ({array}) FROM n")) == {(True,), (None,)}
