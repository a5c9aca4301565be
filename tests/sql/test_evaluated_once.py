"""What may come out in more than one way is evaluated once, or once for each row, as on one machine."""

import threading

import pytest

from cluster import ask
from known_bugs import expect, known_bug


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


@known_bug("x2: a filter with random() moves below a GROUP BY, a window or a DISTINCT")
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
    expect(not wrong, wrong)


@known_bug("x5: IN, ANY, ALL and VALUES draw random() more than once")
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
    expect(not wrong, wrong)


@known_bug("x6: a correlated subquery with random() runs once for each distinct argument")
def test_a_volatile_subquery_is_drawn_for_each_row(db):
    draws = [
        "SELECT count(DISTINCT (SELECT id FROM n v WHERE v.depot = j.depot ORDER BY random() LIMIT 1)) FROM n j",
        "SELECT count(DISTINCT (SELECT j.depot || '-' || gen_random_uuid())) FROM n j",
        "SELECT count(DISTINCT label) FROM n j, LATERAL (SELECT j.depot || '-' || gen_random_uuid() AS label) l",
    ]
    wrong = [sql for sql in draws if count(db, sql) < 400]
    expect(not wrong, wrong)


@known_bug("x7: two uses of a view add its floats in different orders", race=True)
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
        expect(all(map(finds_it, range(60))))
    finally:
        done.set()
        rival.join()


@known_bug("x12: a WHERE with a subquery is copied, and the copies pick different rows")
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
    expect(not wrong, wrong)
