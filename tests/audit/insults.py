"""Statements by which a read-only user might end a node, fill its memory or keep its processors."""


def each(template, count, between=", "):
    return between.join(template.format(n=n, last=n - 1) for n in range(1, count + 1))


def nested(template, core, depth):
    for n in range(depth):
        core = template.format(core, n=n)
    return core


# `logs` has 400,000 rows of (id, body).
ON_ROWS = [
    "approx_percentile_cont(id, 0.5, 1000000000000000)",
    "max(levenshtein(repeat(body, 10000), repeat('b', 1000000)))",
    "max(levenshtein(repeat(body, 900), repeat('b', 20000)))",
    "max(length(repeat(body, 60000000)))",
    "max(length(repeat(body, 4000000)))",
    "max(length(lpad(body, 2000000000, body)))",
    "max(length(replace(repeat(body, 3000), '', repeat('x', 9000))))",
    "max(length(replace(repeat('a', 30000 + id::int % 2), 'a', repeat(body, 1000))))",
    "max(length(regexp_replace(repeat(body, 300), '', repeat('\\&x', 90000), 'g')))",
    "max(length(translate(repeat(body, 900), repeat('é', 20000), 'x')))",
    "count(*) FILTER (WHERE repeat(body, 200) ~ '(.{1,100}){1,100}z')",
    "count(*) FILTER (WHERE body ~ (repeat('(\\w{99}){9}', 40) || id))",
    "count(*) FILTER (WHERE repeat('a', 9000) || id LIKE repeat('%a', 4000) || '%b' || id)",
    "max(length(to_char(TIMESTAMP '2026-01-01' + id * INTERVAL '1 s', repeat('Month', 4000000))))",
    "max(length(format('%2000000000s', body)))",
    "max(cardinality(array_repeat(body, 2000000000)))",
    "max(cardinality(array_repeat(array_repeat(array_repeat(id, 999), 999), 999)))",
    "max(cardinality(range(id, 9000000000)))",
    "max(cardinality(string_to_array(repeat(body, 300000), NULL)))",
    "max(cardinality(array_distinct(range(id, id + 3000000))))",
    "count(*) FILTER (WHERE array_has_all(range(id, id + 200000), range(id, id + 200000)))",
    "length(string_agg(repeat(body, 400), ','))",
    "length(string_agg(repeat(body, 400), ',' ORDER BY body))",
    "cardinality(array_agg(DISTINCT repeat(body, 400)))",
    "count(DISTINCT repeat(body, 900))",
    "length(mode() WITHIN GROUP (ORDER BY repeat(body, 400)))",
    "length(percentile_disc(0.5) WITHIN GROUP (ORDER BY repeat(body, 400)))",
    "max(round(id::numeric, 2000000000)), max(factorial(id))",
    f"max(length({nested('encode(({})::bytea, $$hex$$)', 'body', 30)}))",
    each("max(repeat(body, 700 + {n}))", 300),
]
WINDOWS = [
    "array_agg(body) OVER ()",
    "array_agg(id) OVER (ORDER BY id)",
    "string_agg(body, ',') OVER (ORDER BY id)",
    "median(id) OVER (ORDER BY id ROWS BETWEEN 100000 PRECEDING AND 100000 FOLLOWING)",
    "count(DISTINCT body) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
    "first_value(CASE WHEN id = 1 THEN repeat('x', 9000000) END) OVER (ORDER BY id)",
    "lag(body, 399999, repeat('x', 9000000)) OVER (ORDER BY id)",
    "ntile(2000000000) OVER (ORDER BY repeat(body, 300))",
]
LONG = "(SELECT repeat(max(body), 900000) AS long FROM logs)"
WIDE = "(SELECT id, repeat(body, 100) AS b FROM logs OFFSET 0) w"
INSULTS = [
    *(f"SELECT {outputs} FROM logs" for outputs in ON_ROWS),
    *(f"SELECT max(length(CAST(w AS TEXT))) FROM (SELECT {window} AS w FROM logs) t" for window in WINDOWS),
    f"SELECT count(*) FROM logs GROUP BY CUBE ({each('id + {n}', 48)})",
    f"SELECT count(*) FROM logs GROUP BY CUBE ({each('repeat(body, 9 + {n})', 12)}) ORDER BY 1 LIMIT 1",
    f"SELECT count(DISTINCT long || id) FROM logs, {LONG} l",
    f"SELECT long, id FROM logs, {LONG} l ORDER BY body LIMIT 5000",
    f"SELECT id, CASE WHEN id % 2 = 0 THEN {LONG} ELSE body END AS c FROM logs ORDER BY 2, 1 OFFSET 300000 LIMIT 1",
    f"SELECT max(md5(long || i)) FROM (SELECT long, unnest(range(1, 100000)) AS i FROM {LONG} l) u",
    "SELECT count(*) FROM logs a JOIN logs b ON a.id % 2 = b.id % 2 AND a.body < b.body",
    "SELECT count(*) FROM logs a, logs b, logs c WHERE a.id + b.id + c.id = -1",
    "SELECT count(*) FROM generate_series(1, 9000000000000000000) g(i) WHERE i < 0",
    "SELECT count(*) FROM generate_series(TIMESTAMPTZ '1000-01-01', '200000-01-01', INTERVAL '1 microsecond')",
    "SELECT generate_series(1, 9000000000) AS i ORDER BY 1 DESC LIMIT 1",
    "WITH RECURSIVE r(s) AS (SELECT 'x' UNION ALL SELECT s || s FROM r) SELECT max(length(s)) FROM r",
    "WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION SELECT n + 1 FROM r) SELECT count(*) FROM r",
    "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r, (VALUES (1), (2)) v) SELECT count(*) FROM r",
    "WITH RECURSIVE r(a) AS (SELECT ARRAY[1] UNION ALL SELECT a || a FROM r) SELECT max(cardinality(a)) FROM r",
    # Small steps, of which one batch takes very many.
    f"SELECT count(*) FROM logs GROUP BY CUBE ({each('id + {n}', 12)}) ORDER BY 1 LIMIT 1",
    f"SELECT count(*) FROM logs GROUP BY ROLLUP ({each('body || {n}', 300)}) ORDER BY 1 LIMIT 1",
    f"SELECT max(repeat(body, 30)) FROM logs GROUP BY id, CUBE ({each('id % ({n} + 1)', 11)}) ORDER BY 1 LIMIT 1",
    f"SELECT {each('max(b) FILTER (WHERE id > {n})', 400)} FROM {WIDE} GROUP BY id ORDER BY 1 LIMIT 1",
    f"SELECT {each('array_agg(b) FILTER (WHERE id > {n})', 400)} FROM {WIDE} GROUP BY id % 9 ORDER BY 1 LIMIT 1",
    f"SELECT {each('approx_distinct(id + {n})', 100)} FROM logs GROUP BY id ORDER BY 1 LIMIT 1",
    f"SELECT {each('approx_percentile_cont(id + {n}, 0.5, 1000)', 300)} FROM logs GROUP BY id ORDER BY 1 LIMIT 1",
    f"SELECT {each('b AS b{n}', 1000)} FROM {WIDE} ORDER BY id OFFSET 399999",
    f"SELECT DISTINCT {each('b AS b{n}', 1000)} FROM {WIDE} OFFSET 399999",
    f"SELECT {each('lag(b, {n}) OVER (ORDER BY id)', 500)} FROM {WIDE} OFFSET 399999",
    f"SELECT {each('max(b) OVER (PARTITION BY id % 9 ORDER BY id ROWS {n} PRECEDING)', 300)} FROM {WIDE} OFFSET 399999",
    f"SELECT max(md5(b || i)) FROM (SELECT b, unnest(ARRAY[{each('{n}', 5000)}]) AS i FROM {WIDE}) u",
    f"SELECT count(DISTINCT b) FROM {WIDE} JOIN generate_series(1, 90000) g(i) ON i % 2 = id % 2 AND b > i::text",
    f"SELECT count(*) FROM {WIDE} WHERE {each('md5(b || {n}) = $$x$$', 2000, ' OR ')}",
    f"SELECT array_agg(b) FROM {WIDE} GROUP BY id % 2",
    f"SELECT max(length(b)) FROM (SELECT DISTINCT ON (id % 99999) b FROM {WIDE} ORDER BY id % 99999, b) d",
    # Planning, and the folding of constants.
    "SELECT levenshtein(repeat('a', 1000000), repeat('b', 1000000))",
    "SELECT " + each("levenshtein(repeat('a', 30000), repeat('b', 30000 - {n}))", 200, " + "),
    "SELECT " + each("repeat('x', 60000000 + {n})", 100),
    "SELECT 'a' ~ repeat('(a{255}){255}', 3000)",
    f"SELECT {each('(SELECT n FROM flights u WHERE u.n > o.n + {n} ORDER BY n LIMIT 1)', 50)} FROM flights o",
    f"SELECT {nested('coalesce({}, id + {n})', 'nullif(id, 1)', 40)} FROM logs LIMIT 1",
    f"SELECT {nested('({} BETWEEN false AND (id > {n}))', 'id > 0', 40)} FROM logs LIMIT 1",
    f"SELECT * FROM {nested('(SELECT body || body AS body FROM {} t{n})', 'logs', 40)} t LIMIT 1",
    f"SELECT {nested('ARRAY[{}]', 'id', 400)} FROM logs LIMIT 1",
    f"SELECT {nested('struct({})', 'id', 90)} FROM logs GROUP BY 1 LIMIT 1",
    f"SELECT {'(' * 100000}1{')' * 100000}",
    f"SELECT max({each('id', 20000, ' + ')}) FROM logs",
    f"SELECT count(*) FROM ({each('SELECT id + {n} FROM logs', 900, ' UNION ')}) u",
    f"SELECT count(*) FROM logs t0 {each('JOIN logs t{n} ON t{n}.body = t{last}.body', 300, ' ')}",
    f"SELECT {each('sum(id) OVER (ORDER BY id * {n} % 1001)', 400)} FROM logs LIMIT 1",
    f"SELECT {each('count(DISTINCT id + {n})', 900)} FROM logs",
    f"WITH t0 AS (SELECT 1 AS n), {each('t{n} AS (SELECT a.n FROM t{last} a, t{last} b)', 60)} SELECT * FROM t60",
    f"SELECT count(*) FROM {each('pg_catalog.pg_type t{n}', 9)} WHERE {each('t{n}.typlen', 9, ' + ')} = 999",
    f"SELECT array_agg(repeat(t1.typname, 9000)) FROM {each('pg_catalog.pg_type t{n}', 5)}",
    "SELECT string_agg(repeat(sql, 100000), '') OVER () FROM system.queries",
    """SUBMIT '{"fragments": [{"id": "a", "sql": "SELECT repeat(body, 900) AS b FROM logs", "output": "broadcast"},
        {"id": "b", "sql": "SELECT count(*) AS n FROM logs JOIN fragment.a ON body = b", "output": "gather"},
        {"id": "c", "sql": "SELECT sum(n) FROM fragment.b", "output": "result"}]}'""",
]

# A JSON array of 100,000 ones, an object with a long value, and both of them different in each row.
ONES = "('[' || repeat('1,', 100000) || id || ']')"
LONG_VALUE = """('{"a": "' || repeat(body, 30000) || '"}')"""
ON_DOCUMENTS = [
    f"max(jsonb_array_length({ONES}::jsonb))",
    "max(jsonb_array_length(('[' || repeat('1,', 9000000) || id || ']')::jsonb))",
    "max(length(('[' || repeat('1e100,', 900000) || id || ']')::jsonb::text))",
    "max(length(('[' || repeat('{\"a\":[[]]},', 900000) || id || ']')::jsonb::text))",
    "max(json_typeof((repeat('[', 900000) || id || repeat(']', 900000))::json))",
    f"count(*) FILTER (WHERE {ONES}::jsonb @> ('[' || repeat(id || ',', 100000) || '1]')::jsonb)",
    f"count(*) FILTER (WHERE {ONES}::jsonb ?| string_to_array(repeat('a,', 100000) || id, ','))",
    f"max(length(({ONES}::jsonb - string_to_array(repeat('a,', 100000) || id, ','))::text))",
    f"max(length({LONG_VALUE}::json ->> 'a'))",
    f"max(length(({each(LONG_VALUE.replace('{', '{{').replace('}', '}}') + '::jsonb', 50, ' || ')})::text))",
    f"max(length({nested('to_json(({})::text)', 'body', 30)}::text))",
    "max(length(to_json(repeat(chr(1), 9000000) || id)::text))",
    "max(length(array_to_json(range(id, id + 3000000))::text))",
    f"max(length(jsonb_build_array({each('repeat(body, 9000 + {n})', 99)})::text))",
    "length(json_agg(repeat(body, 400))::text)",
    "length(jsonb_agg(repeat(chr(1), 900) || id ORDER BY body)::text)",
    "length(jsonb_object_agg(repeat(body, 10), id)::text)",
    "max(cardinality(regexp_split_to_array(repeat(body, 90000), '')))",
    "max(cardinality(regexp_match(repeat(body, 900), repeat('(', 90) || '.*' || repeat(')', 90))))",
    "max(regexp_count(repeat('a', 900000) || id, 'a*b|a'))",
    "max(length(regexp_replace(repeat('a', 900000) || id, 'a*b|a', 'x', 'g')))",
    "max(length(substring(repeat(body, 900) FROM '((.{1,99}){1,99})z')))",
    "count(*) FILTER (WHERE repeat(body, 900) SIMILAR TO repeat('%(0|1)', 900) || id)",
    "max(to_number(repeat('9', 9000000) || id, repeat('9', 9000000)))",
    "max(cardinality(('{' || repeat('a,', 9000000) || id || '}')::text[]))",
]
DOCUMENT_INSULTS = [
    *(f"SELECT {outputs} FROM logs" for outputs in ON_DOCUMENTS),
    f"SELECT count(DISTINCT e::text) FROM (SELECT jsonb_array_elements({ONES}::jsonb) AS e FROM logs) u",
    f"SELECT max(md5(d || e)) FROM (SELECT {ONES} AS d, json_array_elements_text({ONES}::json) AS e FROM logs) u",
    "SELECT count(*) FROM (SELECT regexp_matches(repeat(body, 9000), '(.)(.?)', 'g') FROM logs) u",
    "SELECT count(*) FROM (SELECT regexp_split_to_table(repeat(body, 90000), '') FROM logs) u",
    "SELECT count(*) FROM jsonb_array_elements(('[' || repeat('1,', 9000000) || '1]')::jsonb)",
    "SELECT max(length(w::text)) FROM (SELECT jsonb_agg(body) OVER (ORDER BY id) AS w FROM logs) t",
    "SELECT max(length(j::text)) FROM (SELECT jsonb_agg(repeat(body, 90)) AS j FROM logs GROUP BY id % 9) t",
]

# For a user who may write. `notes` is a copy of `logs` with a key, and each of these is rolled back.
CHANGES = [
    "UPDATE notes SET body = repeat(body, 900)",
    "UPDATE notes SET body = repeat(body, 2000000) WHERE id < 99",
    "UPDATE notes SET id = id + 1, body = repeat(body, 100) RETURNING *",
    f"UPDATE notes SET body = long FROM {LONG} l",
    "UPDATE notes SET body = l.body FROM logs l WHERE l.id % 2 = notes.id % 2",
    "UPDATE logs SET body = repeat(body, 300)",
    "DELETE FROM notes RETURNING repeat(body, 9000)",
    "DELETE FROM notes USING logs a, logs b WHERE a.id + b.id > notes.id",
    "DELETE FROM logs",
    "INSERT INTO notes SELECT id, repeat(body, 900) FROM logs"
    " ON CONFLICT (id) DO UPDATE SET body = notes.body || excluded.body",
    "INSERT INTO notes SELECT i, 'x' FROM generate_series(400001, 9000000000) g(i)",
    "INSERT INTO notes SELECT a.id, b.body FROM logs a, logs b ON CONFLICT DO NOTHING",
    f"MERGE INTO notes USING {WIDE} ON w.id = notes.id + 200000"
    " WHEN MATCHED THEN UPDATE SET body = repeat(b, 9) WHEN NOT MATCHED THEN INSERT VALUES (-w.id, repeat(b, 9))",
]
