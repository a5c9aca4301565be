"""Random queries over a small star schema, in the forms that the planner rewrites.

Keys are NULL, repeated or without a match. `100 / f.d` fails for exactly the facts that no row of `a` matches.
"""

import datetime
import re

FACTS = 600
TABLES = {
    "f": (
        "id int PRIMARY KEY, a int, b bigint, m int, ts timestamp, day date, s text, q int, x numeric(9, 2), "
        "r float8, d int NOT NULL",
        "buckets = 5",
    ),
    "a": ("a int PRIMARY KEY, c int, name text, w int", "replicated = true"),
    "b": ("b int PRIMARY KEY, name text, w numeric(5, 1)", "buckets = 3"),
    "c": ("c int, part int, name text, PRIMARY KEY (c, part)", "buckets = 2"),
    "m": ("m int, name text, w int", "buckets = 4"),
    "e": ("a int PRIMARY KEY, c int, name text, w int", "buckets = 2"),
}
# `<name>` stands for any line of that rule, and `{a|b}` for either text.
RULES = {
    "time": """
        f.{ts|day} {>=|<} DATE '2024-0{1|2|3}-{01|15}'
        extract(year FROM f.{ts|day}) = {2023|2024} AND extract({month|quarter|day} FROM f.ts) {=|<} {1|2|12}
        extract(year FROM f.ts) * 100 + extract(month FROM f.ts) {=|>|<=} {202312|202402|202413}
        CAST(trunc(extract(year FROM f.{ts|day})) AS int) {=|<>|>=} 2024
        (f.ts {+|-} INTERVAL '{1 day|1 month|36 hours}')::date {=|<|>=} DATE '2024-{02-29|03-01|01-01}'
        f.ts + INTERVAL '1 month' {<|>} TIMESTAMP '2024-02-29 12:00'
        DATE '2024-02-01' - f.{ts::date|day} {=|<|>} {0|20}
        extract(epoch FROM f.ts) {>=|<} 1706745600
        date_trunc('{week|month}', f.ts + INTERVAL '1 day') - INTERVAL '1 day' {=|>=} TIMESTAMP '2023-12-31'
        f.ts::date IN (DATE '2024-01-31', DATE '2024-02-29', NULL)
        coalesce(f.ts::date, DATE '2024-01-01') {=|>} DATE '2024-01-01'
        f.ts >= (SELECT t FROM (SELECT TIMESTAMP '2024-02-01' AS t {|WHERE false}) p)""",
    "of_fact": """
        <time>
        f.q {=|<|>} {0|3}
        f.{a|b|q}::text {=|<>} '{3|03|-1|x}'
        f.a::text IN ('1', '+2', '5', NULL)
        coalesce(f.{a|q}, {-1|2}) {= 2|IN (1, 2, 3, 4)|< 3}
        {strpos(f.s, '1')|strpos(f.s, '')|strpos(f.s, '_')|strpos(lower(f.s), 'n2')} {>|>=|<>|=} {0|1}
        {lower|upper}(f.s) {|NOT} LIKE '{n1|N_}'
        f.s {IS NULL|LIKE '%1%'}""",
    "of_dimension": """
        {a|b}.name {=|<>} 'n{0|1}'
        {lower|upper}({a|b}.name) {=|<>} 'n1'
        coalesce({a|b}.name, 'n{1|9}') = 'n1'
        concat({a|b}.name, 'z') {=|<>} 'z'
        {a|b}.w {IS NULL|> 1|< f.q}""",
    "test": "<of_fact> \n <of_fact> \n <of_dimension>",
    "condition": """
        <test>
        <test> {AND|OR} <test>
        (<test>) IS {|NOT} {TRUE|FALSE}
        coalesce(<test>, {true|false})
        CASE WHEN <test> THEN 1 {|ELSE 0} END = {0|1}
        f.m {|NOT} IN (SELECT m FROM m WHERE w > 1 AND m > 0)
        (SELECT count(*) FROM m WHERE m.m = f.m) {>|=} 0
        (SELECT name FROM {a|e} o WHERE o.a = f.q) {= 'n1'|IS NULL}""",
    "where": "WHERE true \n WHERE <condition>",
    "kind": "JOIN \n JOIN \n LEFT JOIN \n LEFT JOIN \n LEFT JOIN \n {LEFT|RIGHT|FULL} JOIN",
    "to_a": """
        <kind> {a|a|a|e} a ON a.a = f.a {|||AND a.w > 0|AND a.w < f.q}
        {|LEFT} JOIN a ON {a.a IS NOT DISTINCT FROM f.a|a.c = f.a OR a.c IS NULL AND f.a IS NULL|a.a / 2 = f.a}
        <kind> a ON a.a = {coalesce(f.a, 1)|f.a + f.q}""",
    "to_b": """
        <kind> b ON b.b = f.b
        <kind> (SELECT m AS b, min(name) AS name, sum(w) AS w FROM m GROUP BY {m|m, w|ROLLUP (m)}) b ON b.b = f.b
        LEFT JOIN (SELECT b.* FROM b LEFT JOIN {m|a} o ON o.w = b.b) b ON b.b = f.b""",
    "more": """
        {|}
        <kind> m ON m.m = f.m
        <kind> c ON c.c = a.c {|AND c.part = 1|AND c.part = f.q}
        {|LEFT} JOIN ({SELECT 2|VALUES (2)|VALUES (2), (3)|SELECT NULL::int}) p(n) ON f.q >= p.n""",
    "star": "f <to_a> <to_b> <more>",
    "key": "{a|b}.name \n a.w \n f.{s|a} \n date_trunc('month', f.ts) \n coalesce(a.name, f.s) \n f.q IS NULL",
    "call": """
        count(*)
        {count|sum|min|max|avg}({f.q|f.x|f.r|f.b|a.w|b.w|f.x * a.w|f.q + 1|coalesce(f.q, 1)|1})
        {count|sum}(DISTINCT {f.a|f.q|a.w})
        {count|sum|max}(f.x) FILTER (WHERE <test>)
        {count|sum|avg}(CASE WHEN <test> THEN f.{q|x} {|ELSE 0} END)
        sum({f.x + coalesce(b.w, 0)|coalesce(f.x, 0.125)|f.q * b.w|f.x * b.w|b.w * coalesce(f.x, 0) - f.x})
        sum(CASE WHEN <test> THEN {f.x|0|b.w} ELSE {0.000|f.x|1} END)
        {bool_or(f.q > 2)|min(f.s)|var_pop(f.q)}""",
    "order": "f.{ts|q|x} {|DESC} NULLS {FIRST|LAST}",
    "query": """
        SELECT <key>, <call>, <call> FROM <star> <where> GROUP BY 1
        SELECT <key>, <key>, <call> FROM <star> <where> GROUP BY 1, 2
        SELECT a.name, f.s, <call> FROM <star> <where> GROUP BY ROLLUP (a.name, f.s)
        SELECT <call>, <call> FROM <star> <where>
        SELECT DISTINCT <key> FROM <star> <where>
        SELECT f.id, <key> FROM <star> WHERE <condition>
        SELECT a.name, {sum|max}(100 / f.d), count(*) FROM f JOIN a ON a.a = f.a GROUP BY 1{|, 100 / f.d}
        SELECT a.name, sum(CASE WHEN a.a > 0 THEN 100 / f.d END) FROM f LEFT JOIN a ON a.a = f.a GROUP BY 1
        SELECT f.id FROM f LEFT JOIN a ON a.a = f.a WHERE CASE WHEN a.a >= 0 THEN 100 / f.d END > 40
        SELECT f.id, a.name FROM f LEFT JOIN a ON a.a = f.a AND a.w > 0 <more> ORDER BY <order>, 1 LIMIT 9 OFFSET {0|5}
        SELECT f.id FROM <star> <where> ORDER BY <order>, 1 LIMIT {0|7|900}
        SELECT f.id, (SELECT name FROM {a|e} o WHERE o.a = f.a) FROM f ORDER BY <order>, 1 LIMIT 20
        SELECT * FROM (SELECT id, <rank> AS n FROM f WHERE <of_fact>) t WHERE n {=|<=|<|>} {0|1|1|2|5}
        SELECT DISTINCT ON (f.a) f.a, f.id FROM f ORDER BY f.a, <order>, f.id
        SELECT {s|1}, {sum|min|count}(v) FROM (SELECT s, <inner> AS v FROM f WHERE <of_fact> GROUP BY s, q) t GROUP BY 1
        SELECT {sum|max}(v) FROM (SELECT <inner> AS v FROM f WHERE <of_fact> {|GROUP BY q}) t
        SELECT count(*) FILTER (WHERE <time>), sum(CASE WHEN <of_fact> THEN x END) FROM f
        SELECT count(CASE WHEN d > 0 THEN 100 / d END), {sum|count}(q) FILTER (WHERE d > 0 AND <of_fact>) FROM f
        SELECT name FROM a WHERE a {|NOT} IN (SELECT a FROM f WHERE <of_fact>)
        SELECT count(*), sum(f.x) FROM f <kind> (SELECT DISTINCT day FROM f WHERE id < 9) k ON k.day = f.ts::date""",
    "inner": "{sum|min|max|count}({q|x|DISTINCT a})",
    "rank": """
        row_number() OVER ({|PARTITION BY f.a|PARTITION BY f.s, f.m} ORDER BY <order>, f.id)
        {rank|dense_rank}() OVER ({|PARTITION BY f.a} ORDER BY <order>)""",
}


def expand(rng, text="<query>"):
    text = re.sub(r"\{([^{}]*)\}", lambda found: rng.choice(found[1].split("|")), text)
    return re.sub(r"<(\w+)>", lambda found: expand(rng, rng.choice(RULES[found[1]].strip().split("\n")).strip()), text)


def inserts(rng):
    def maybe(value):
        return None if rng.random() < 0.12 else value

    def name():
        return maybe(f"n{rng.randrange(3)}")

    def small(count):
        return maybe(rng.randrange(count))

    def fact(number):
        start = datetime.datetime(*rng.choice([(2023, 12, 30), (2024, 1, 28), (2024, 2, 27), (2022, 2, 1)]))
        time, a = start + datetime.timedelta(hours=6 * rng.randrange(20)), small(9)
        measures = [small(6), maybe(rng.randrange(-999, 9999) / 100), maybe(rng.randrange(99) / 4)]
        divisor = 0 if a is None or a > 6 else rng.randint(1, 2)
        return [number, a, small(14), small(6), maybe(time), maybe(time.date()), name(), *measures, divisor]

    rows = {
        "f": [fact(number) for number in range(FACTS)],
        "a": [[key, small(4), name(), small(4)] for key in [*range(7), 20]],
        "b": [[key, name(), small(5)] for key in range(2, 18)],
        "c": [[key, part, name()] for key in range(3) for part in range(key + 1)],
        "m": [[small(5), name(), small(4)] for _ in range(12)],
    }
    for table, all_rows in rows.items():
        texts = (", ".join("NULL" if value is None else f"'{value}'" for value in row) for row in all_rows)
        yield f"INSERT INTO {table} VALUES ({'), ('.join(texts)})"
