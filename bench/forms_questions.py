"""The questions of `bench/run forms`, each in its equivalent forms. DuckDB runs the first form of each."""

import datetime
import random

Forms = dict[str, str]
TOTALS = "count(*), sum(total)"


def filtered(conditions: Forms) -> Forms:
    return {name: f"SELECT {TOTALS} FROM sales s WHERE {condition}" for name, condition in conditions.items()}


def wrapped(condition: str) -> Forms:
    """Revenue by status, with the `condition` in each place where a tool may put it."""
    head, tail = "SELECT status, sum(total) FROM", f"WHERE {condition} GROUP BY 1"
    dimensions = "LEFT JOIN customers c USING (customer_id) LEFT JOIN products p USING (product_id)"
    keys = "status, store_id, sold_at"
    return {
        "plain": f"{head} sales {tail}",
        "derived table": f"{head} (SELECT * FROM (SELECT * FROM sales) a) b {tail}",
        "WITH": f"WITH a AS (SELECT * FROM sales), b AS (SELECT * FROM a) {head} b {tail}",
        "WITH, used twice": f"""WITH a AS (SELECT * FROM sales) {head}
            (SELECT * FROM a WHERE quantity = 1 UNION ALL SELECT * FROM a WHERE quantity > 1) b {tail}""",
        "sorted derived table": f"{head} (SELECT * FROM sales ORDER BY sold_at) a {tail}",
        "unread dimensions": f"{head} sales {dimensions} LEFT JOIN categories USING (category_id) {tail}",
        "unread dimensions, derived": f"{head} (SELECT * FROM sales {dimensions}) a {tail}",
        "grouped twice": f"{head} (SELECT {keys}, sum(total) AS total FROM sales GROUP BY {keys}) a {tail}",
        "HAVING": f"""{head} (SELECT status, sum(total) AS total FROM sales GROUP BY {keys} HAVING {condition}) a
            GROUP BY 1""",
        "1 = 1": f"{head} sales WHERE 1 = 1 AND ('all' = 'none' OR {condition}) GROUP BY 1 HAVING count(1) > 0",
        "CASE = 1": f"{head} sales WHERE CASE WHEN {condition} THEN 1 ELSE 0 END = 1 GROUP BY 1",
        "CASE = 'Yes'": f"{head} sales WHERE CASE WHEN {condition} THEN 'Yes' ELSE 'No' END = 'Yes' GROUP BY 1",
        "IS TRUE": f"{head} sales WHERE ({condition}) IS TRUE GROUP BY 1",
        "coalesce": f"{head} sales WHERE coalesce({condition}, false) GROUP BY 1",
    }


def of_time(draw: random.Random) -> dict[str, Forms]:
    day = datetime.date.today() - datetime.timedelta(draw.randrange(60, 600))
    first = day.replace(day=1)
    after = (first + datetime.timedelta(31)).replace(day=1)
    month, weeks = f"sold_at >= '{first}' AND sold_at < '{after}'", draw.randrange(2, 6)
    since = f"date_trunc('week', current_date) - INTERVAL '{weeks} weeks'"
    looker = f"((SELECT date_trunc('week', current_date) + (-{weeks} || ' week')::interval))"
    local = "(sold_at AT TIME ZONE 'UTC' AT TIME ZONE 'America/New_York')"
    midnight = "(TIMESTAMP '{}' AT TIME ZONE 'America/New_York' AT TIME ZONE 'UTC')".format
    by_country = (
        "SELECT country, sum(total) FROM sales LEFT JOIN customers USING (customer_id) WHERE store_id = 300 AND"
    )
    return {
        "one month": filtered(
            {
                "range": month,
                "date_trunc": f"date_trunc('month', sold_at) = '{first}'",
                "date_trunc, cast": f"date_trunc('month', sold_at)::date = '{first}'",
                "cast, date_trunc": f"date_trunc('month', sold_at::date) = '{first}'",
                "cast": f"sold_at::date >= '{first}' AND sold_at::date < '{after}'",
                "extract": f"extract(year FROM sold_at) = {day.year} AND extract(month FROM sold_at) = {day.month}",
                "extract, cast": f"""CAST(trunc(extract(year FROM sold_at)) AS int) = {day.year}
                    AND CAST(trunc(extract(month FROM sold_at)) AS int) = {day.month}""",
                "year * 100 + month": f"date_part('year', sold_at) * 100 + date_part('month', sold_at) = {day:%Y%m}",
                "to_char": f"to_char(sold_at, 'YYYY-MM') = '{day:%Y-%m}'",
                "NOT": f"NOT (sold_at < '{first}' OR sold_at >= '{after}')",
            }
        )
        | {
            "FILTER": f"SELECT count(*) FILTER (WHERE {month}), sum(total) FILTER (WHERE {month}) FROM sales",
            "CASE": f"SELECT count(CASE WHEN {month} THEN 1 END), sum(CASE WHEN {month} THEN total END) FROM sales",
            "calendar": f"SELECT {TOTALS} FROM sales JOIN calendar ON day = sold_on WHERE month_start = '{first}'",
            "calendar, cast": f"""SELECT {TOTALS} FROM sales JOIN calendar ON day = sold_at::date
                WHERE month_start = '{first}'""",
        },
        "one day": filtered(
            {
                "range": f"sold_at >= '{day}' AND sold_at < DATE '{day}' + 1",
                "cast": f"sold_at::date = '{day}'",
                "date()": f"date(sold_at) IN ('{day}')",
                "date_trunc": f"date_trunc('day', sold_at) BETWEEN '{day}' AND '{day} 12:00'",
                "to_char": f"to_char(sold_at, 'YYYY-MM-DD') = '{day}'",
                "shifted": f"(sold_at + INTERVAL '1 day')::date = DATE '{day}' + 1",
                "difference": f"DATE '{day}' - sold_at::date = 0",
                "epoch": f"""extract(epoch FROM sold_at) >= extract(epoch FROM DATE '{day}')
                    AND extract(epoch FROM sold_at) < extract(epoch FROM DATE '{day}' + 1)""",
            }
        ),
        "a local day": filtered(
            {
                "range": f"sold_at >= {midnight(day)} AND sold_at < {midnight(day + datetime.timedelta(1))}",
                "cast": f"{local}::date = '{day}'",
                "local range": f"{local} >= '{day}' AND {local} < DATE '{day}' + 1",
            }
        ),
        "recent weeks": filtered({"plain": f"sold_at >= {since}", "scalar subquery": f"sold_at >= {looker}"})
        | {
            "WITH, joined": f"WITH p AS (SELECT {since} AS t) SELECT {TOTALS} FROM sales, p WHERE sold_at >= t",
            "WITH, subquery": f"""WITH p AS (SELECT {since} AS t, current_date + 9 AS u) SELECT {TOTALS} FROM sales
                WHERE sold_at >= (SELECT t FROM p) AND sold_at < (SELECT u FROM p)""",
            "VALUES": f"SELECT {TOTALS} FROM sales JOIN (VALUES ({since})) p(t) ON sold_at >= t",
        },
        "recent weeks of a store": {
            "plain": f"{by_country} sold_at >= {since} GROUP BY 1",
            "scalar subquery": f"{by_country} sold_at >= {looker} GROUP BY 1",
        },
        "a month, wrapped": wrapped(month),
    }


def of_keys(draw: random.Random) -> dict[str, Forms]:
    a, b, c = draw.sample(range(100, 400), 3)
    brand = f"brand = 'brand {draw.randrange(150)}'"
    arms = [f"SELECT sale_id, total FROM sales WHERE store_id = {store}" for store in (a, b, c)]
    product = f"FROM products p WHERE p.product_id = s.product_id AND {brand}"
    return {
        "a store, wrapped": wrapped(f"store_id = {a}"),
        "three stores": filtered(
            {
                "IN": f"store_id IN ({a}, {b}, {c})",
                "OR": f"store_id = {a} OR store_id = {b} OR {c} = store_id",
                "ANY": f"store_id = ANY (ARRAY[{a}, {b}, {c}])",
                "VALUES": f"store_id IN (VALUES ({a}), ({b}), ({c}))",
                "unnest": f"store_id IN (SELECT unnest(ARRAY[{a}, {b}, {c}]))",
                "as text": f"store_id::text IN ('{a}', '{b}', '{c}')",
                "as numeric": f"store_id IN ({a}.0, {b}.0, {c}.0)",
                "coalesce": f"coalesce(store_id, -1) IN ({a}, {b}, {c})",
            }
        )
        | {
            "UNION ALL": f"SELECT {TOTALS} FROM ({' UNION ALL '.join(arms)}) u",
            "joined to VALUES": f"SELECT {TOTALS} FROM sales JOIN (VALUES ({a}), ({b}), ({c})) v(n) ON store_id = n",
        },
        "one brand": {
            "join": f"SELECT {TOTALS} FROM sales JOIN products USING (product_id) WHERE {brand}",
            "LEFT JOIN": f"SELECT {TOTALS} FROM sales LEFT JOIN products USING (product_id) WHERE {brand}",
            "LEFT JOIN, coalesce": f"""SELECT {TOTALS} FROM sales LEFT JOIN products USING (product_id)
                WHERE {brand.replace("brand", "coalesce(brand, '')", 1)}""",
            "LEFT JOIN, lower": f"""SELECT {TOTALS} FROM sales LEFT JOIN products USING (product_id)
                WHERE {brand.replace("brand", "lower(brand)", 1)}""",
            "IS NOT DISTINCT FROM": f"""SELECT {TOTALS} FROM sales s JOIN products p
                ON s.product_id IS NOT DISTINCT FROM p.product_id WHERE {brand}""",
            "equal, or both NULL": f"""SELECT {TOTALS} FROM sales s JOIN products p
                ON s.product_id = p.product_id OR s.product_id IS NULL AND p.product_id IS NULL WHERE {brand}""",
            "coalesced keys": f"""SELECT {TOTALS} FROM sales s JOIN products p
                ON coalesce(s.product_id, -1) = coalesce(p.product_id, -1) WHERE {brand}""",
        }
        | filtered(
            {
                "IN": f"product_id IN (SELECT product_id FROM products WHERE {brand})",
                "EXISTS": f"EXISTS (SELECT 1 {product})",
                "count > 0": f"(SELECT count(*) {product}) > 0",
                "looked up": brand.replace("brand", "(SELECT brand FROM products WHERE product_id = s.product_id)", 1),
            }
        ),
        "other brands": filtered(
            {
                "NOT EXISTS": f"NOT EXISTS (SELECT 1 {product})",
                "NOT IN": f"product_id NOT IN (SELECT product_id FROM products WHERE {brand})",
            }
        )
        | {
            "LEFT JOIN": f"""SELECT {TOTALS} FROM sales s LEFT JOIN products p ON p.product_id = s.product_id
                AND {brand} WHERE p.product_id IS NULL"""
        },
    }


def by_dimensions(labels: str, keys: str, joins: list[str], measure: str = "sum(total)") -> Forms:
    inner, left = (" ".join(f"{kind} {join}" for join in joins) for kind in ("JOIN", "LEFT JOIN"))
    facts = f"(SELECT {keys}, {measure} AS part FROM sales GROUP BY {keys}) s"
    return {
        "join": f"SELECT {labels}, {measure} FROM sales {inner} GROUP BY {labels}",
        "LEFT JOIN": f"SELECT {labels}, {measure} FROM sales {left} GROUP BY {labels}",
        "derived table": f"SELECT {labels}, {measure} FROM (SELECT * FROM sales {left}) wide GROUP BY {labels}",
        "grouped first": f"SELECT {labels}, sum(part) FROM {facts} {inner} GROUP BY {labels}",
    }


def of_groups(draw: random.Random) -> dict[str, Forms]:
    products, stores = "products USING (product_id)", "stores USING (store_id)"
    status = f"status = '{draw.choice(['open', 'returned'])}'"
    rated = "SELECT sum(total * rate) FROM sales s {} r ON r.currency = s.currency AND {} WHERE store_id = 9".format
    by_product = "(SELECT product_id AS k, {} AS v FROM sales GROUP BY 1)".format
    measures = f"SELECT sum(a.v * b.v) FROM {by_product('sum(total)')} a JOIN {by_product('count(*)')} b ON"
    return {
        "by product": by_dimensions("product", "product_id", [products])
        | {
            "looked up": """SELECT (SELECT product FROM products p WHERE p.product_id = s.product_id), sum(total)
                FROM sales s GROUP BY 1"""
        },
        "by department": by_dimensions("department", "product_id", [products, "categories USING (category_id)"]),
        "by region and status": by_dimensions("region, status", "store_id, status", [stores], "count(*)"),
        "by region and year": by_dimensions("region, year", "store_id, sold_on", [stores, "calendar ON day = sold_on"]),
        "rows": {
            "count(*)": "SELECT count(*) FROM sales",
            "count of a key": "SELECT count(sale_id) FROM sales",
            "sum(1)": "SELECT sum(1) FROM sales",
        },
        "part of a sum": {
            "WHERE": f"SELECT sum(total) FROM sales WHERE {status}",
            "FILTER": f"SELECT sum(total) FILTER (WHERE {status}) FROM sales",
            "CASE": f"SELECT sum(CASE WHEN {status} THEN total END) FROM sales",
            "CASE with 0": f"SELECT sum(CASE WHEN {status} THEN total ELSE 0 END) FROM sales",
        },
        "values of a filter": {
            "DISTINCT": "SELECT DISTINCT region FROM sales JOIN stores USING (store_id)",
            "GROUP BY": "SELECT region FROM sales LEFT JOIN stores USING (store_id) GROUP BY 1",
            "IN": "SELECT DISTINCT region FROM stores WHERE store_id IN (SELECT store_id FROM sales)",
        },
        "products sold": {
            "count(DISTINCT)": f"SELECT brand, count(DISTINCT product_id), count(*) FROM sales JOIN {products} GROUP BY 1",
            "grouped first": f"""SELECT brand, count(*), sum(n)
                FROM (SELECT product_id, count(*) AS n FROM sales GROUP BY 1) s JOIN {products} GROUP BY 1""",
        },
        "two measures, joined": {
            "equal": f"{measures} a.k = b.k",
            "IS NOT DISTINCT FROM": f"{measures} a.k IS NOT DISTINCT FROM b.k",
            "equal, or both NULL": f"{measures} a.k = b.k OR a.k IS NULL AND b.k IS NULL",
        },
        "at the day's rate": {
            "equal": rated("JOIN rates", "sold_on = since"),
            "ASOF": rated("ASOF JOIN rates", "sold_on >= since"),
            "range": rated("JOIN rates", "sold_on >= since AND (sold_on < until OR until IS NULL)"),
            "range, coalesce": rated("LEFT JOIN rates", "sold_on >= since AND sold_on < coalesce(until, '9999-01-01')"),
        },
    }


def of_orders(draw: random.Random) -> dict[str, Forms]:
    order, count = "ORDER BY sold_at DESC, sale_id", draw.choice([20, 50, 100])
    shown, named = "sale_id, total, note", "LEFT JOIN customers USING (customer_id)"
    word = f"{draw.randrange(16**5):05x}"
    found = f"SELECT sale_id, customer FROM sales {named} WHERE"
    latest = "PARTITION BY store_id ORDER BY sold_at DESC"
    return {
        "the latest": {
            "LIMIT": f"SELECT {shown} FROM sales {order} LIMIT {count}",
            "FETCH": f"SELECT * FROM (SELECT {shown} FROM sales {order}) t FETCH FIRST {count} ROWS ONLY",
            "row_number": f"SELECT {shown} FROM (SELECT *, row_number() OVER ({order}) n FROM sales) t WHERE n <= {count}",
        },
        "the latest, with names": {
            "limited first": f"SELECT {shown}, customer FROM (SELECT * FROM sales {order} LIMIT {count}) s {named}",
            "joined first": f"SELECT {shown}, customer FROM sales {named} {order} LIMIT {count}",
            "looked up": f"""SELECT {shown}, (SELECT customer FROM customers c WHERE c.customer_id = s.customer_id)
                FROM sales s {order} LIMIT {count}""",
        },
        "a search": {
            "LIKE": f"{found} note LIKE '%{word}%'",
            "ILIKE": f"{found} note ILIKE '%{word}%'",
            "lower": f"{found} lower(note) LIKE '%' || lower('{word}') || '%'",
            "strpos": f"{found} strpos(note, '{word}') > 0",
            "coalesce": f"{found} coalesce(note, '') LIKE '%{word}%'",
            "in either table": f"{found} note LIKE '%{word}%' OR customer LIKE '%{word}z%'",
        },
        "each store's latest": {
            "joined to max": """SELECT store_id, total FROM sales
                JOIN (SELECT store_id, max(sold_at) AS sold_at FROM sales GROUP BY 1) m USING (store_id, sold_at)""",
            "row_number": f"SELECT store_id, total FROM (SELECT *, row_number() OVER ({latest}) n FROM sales) t WHERE n = 1",
            "DISTINCT ON": "SELECT DISTINCT ON (store_id) store_id, total FROM sales ORDER BY store_id, sold_at DESC",
        },
    }


def questions(seed: int) -> dict[str, Forms]:
    draw = random.Random(seed)
    return of_time(draw) | of_keys(draw) | of_groups(draw) | of_orders(draw)
