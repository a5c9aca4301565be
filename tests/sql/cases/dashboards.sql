-- The first rows of each group.
SELECT k, v, r FROM (
  SELECT k, v, {row_number|rank|dense_rank}() OVER ({PARTITION BY v|} ORDER BY k DESC, v) AS r
  FROM {orders|(SELECT * FROM orders UNION ALL SELECT * FROM visits) u}) t
WHERE {r <= 3|r = 2|r < 1};

-- A second window sees the rows that a rank leaves out.
SELECT * FROM (SELECT v, rank() OVER w AS r, sum(k) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM orders WINDOW w AS (PARTITION BY v ORDER BY k)) t WHERE r = 1;

-- A calendar is joined to events.
SELECT day / 2, count(*), count(o.k), sum(o.k), min(o.k), max(o.k)
FROM {generate_series(-2, 9) AS g (day)|(SELECT k AS day FROM everywhere) g} LEFT JOIN {orders|nothing} o ON {o.v = day|o.v + 1 = day AND day <> 3}
GROUP BY {1|ROLLUP (day / 2)};

-- An empty calendar counts nothing.
SELECT count(*), count(o.k), sum(o.k) FROM orders o RIGHT JOIN nothing n ON o.v = n.v;

-- A trailing period is joined by a range.
SELECT e.v, count(o.k) FROM everywhere e {JOIN|LEFT JOIN} orders o ON o.v + 1 BETWEEN e.v - 2 AND e.v * 2 GROUP BY 1;

-- Percentiles and the most common value.
SELECT v, percentile_cont(0.95) WITHIN GROUP (ORDER BY k {|DESC}), percentile_disc(0.33) WITHIN GROUP (ORDER BY k) FROM orders GROUP BY v;

-- Rows have a NULL field.
-- rows: [(2, 4, 1)]
SELECT count(*) FILTER (WHERE (k, v) NOT IN ((1, 1), (3, 2), (9, 5))), count(*) FILTER (WHERE (k, v) IS NOT NULL), count(*) FILTER (WHERE (k, v) > (3, 3)) FROM sparse;

-- An alias hides the column that the order is computed from.
-- rows: [(-1,), (-2,)]
SELECT -v AS v FROM sparse ORDER BY v + 0 FETCH FIRST 2 ROWS ONLY;

-- A series is in the select list, or its ends are queried.
-- rows: [(1,), (2,), (3,), (4,), (5,)]
SELECT {generate_series(min(v), max(v)) FROM sparse|n FROM generate_series((SELECT min(v) FROM sparse), 5) n|n FROM unnest(ARRAY[1, 2, 3, 4, 5]) n};

-- An unnest refers to a table beside it or outside it.
SELECT {n FROM sparse, unnest(ARRAY[k, v]) AS u (n)|(SELECT sum(n) FROM unnest(ARRAY[k, v]) AS u (n)) FROM sparse};

-- A window builds on a named one.
-- rows: [(1, 1), (2, 2), (3, 5), (4, 4), (5, 5)]
SELECT v, sum(v) OVER {(w ORDER BY v)|later|(later)} FROM sparse WINDOW w AS (PARTITION BY k), later AS (w ORDER BY v);

-- A rollup names its keys by position.
-- rows: [(None, 1), (1, 4), (None, 5)]
SELECT k / k, count(*) FROM sparse GROUP BY {ROLLUP (1)|GROUPING SETS ((1), ())};

-- A clause would be passed over.
-- error: 0A000
SELECT * FROM {orders TABLESAMPLE BERNOULLI (10)|generate_series(1, 2) WITH ORDINALITY};

-- The bucket key is counted by other groups.
SELECT {v % 3|1}, count(DISTINCT k), count(DISTINCT CASE WHEN v > 2 THEN k END), sum(DISTINCT k) FILTER (WHERE v = 1), count(*), avg(v), min(v)
FROM {orders|nothing|sparse|(SELECT l.k, o.v FROM orders o LEFT JOIN lines l ON l.k = o.k) j} {GROUP BY 1|WHERE k > 3 GROUP BY 1};

-- The bucket key is counted in all.
SELECT count(DISTINCT k), avg(DISTINCT k), count(*), {avg(v)|count(DISTINCT v)|count(DISTINCT k / 2)} FROM {orders|nothing|orders WHERE k IN (NULL)};

-- A row in a subquery.
SELECT k, v FROM orders WHERE v = 6 {AND|OR} (k, v) IN (SELECT k, max(v) + 2 FROM lines GROUP BY k);

-- The distinct values of each group, in order.
SELECT v, string_agg(DISTINCT CAST(k AS TEXT), ',' ORDER BY CAST(k AS TEXT){| DESC}), array_agg(DISTINCT k ORDER BY k DESC)
FROM {orders|sparse} GROUP BY v;

-- An average of decimals beside a count of distinct keys.
SELECT v, count(DISTINCT k), avg(CAST(nullif(v, 5) * k AS DECIMAL(12, 2))) FROM {orders|sparse} GROUP BY v;

-- A truncated time is compared with a constant.
SELECT count(*), min(n), max(n) FROM (
  SELECT k * 7 + v AS n, {DATE '2025-12-25' + (k * 7 + v)::INTEGER|TIMESTAMP '2026-03-30 22:00' + (k * 7 + v) * INTERVAL '15 minutes'} AS t FROM orders) o
WHERE {date_trunc('month', t)|date_trunc('week', t)::DATE|date_trunc('hour', t::TIMESTAMP)::DATE|date_trunc('quarter', t)|date_trunc('hour', t + INTERVAL '1 minute')}
  {=|<|<=|>|>=} {DATE '2026-04-01'|TIMESTAMP '2026-03-30 00:00'|TIMESTAMP '2026-04-01 00:30'};

-- Conditions on a date are tried on each day of its range.
CREATE TABLE dated (n INTEGER, day DATE) WITH (buckets = 4, sort_by = 'day');
INSERT INTO dated SELECT n::INTEGER, DATE '2025-12-01' + nullif(n, 50)::INTEGER FROM generate_series(0, 500) AS s (n);
SELECT count(*), sum(n) FROM dated
WHERE {extract(year FROM day) = 2026|day > DATE '2026-01-31' AND day < DATE '2026-03-01'|(day BETWEEN '2025-12-30' AND '2026-01-03' OR day BETWEEN '2026-12-30' AND '2027-01-03')}
  AND {extract(month FROM day) IN (1, 2)|extract(dow FROM day) = 0|extract(dow FROM day) < 5|day <> DATE '2026-02-01'|extract(day FROM day) = 40|(day IS NULL OR extract(month FROM day) = 2)};

-- A cast that rounds is compared with a constant.
CREATE TABLE fees (fee DECIMAL(4, 2)) WITH (buckets = 4);
INSERT INTO fees VALUES (6.49), (6.50), (7.00), (7.04), (7.49), (-6.50), (99.99), (NULL);
SELECT fee FROM fees WHERE CAST(fee AS {INTEGER|DECIMAL(9, 0)|DECIMAL(9, 1)}) {= 7|<= 7|> 99|IN (-7, 7, 8, 9, 100)};

-- The distinct values of each of many groups.
CREATE TABLE tagged (k BIGINT, g INTEGER, tag TEXT) WITH (buckets = 16);
INSERT INTO tagged SELECT n, n % 3000, CAST(nullif(n % 7 % 3, 1) AS TEXT) FROM generate_series(1, 7000) AS s (n);
SELECT g, string_agg(DISTINCT tag, ',' ORDER BY tag), array_agg(DISTINCT tag ORDER BY tag) FILTER (WHERE k > 3500)
FROM tagged GROUP BY g;

-- A condition that guards the next.
SELECT k, v FROM orders
WHERE {v <> 0 AND k > 2 AND|v = 0 OR} {k / v > 1|k % v = 1|CAST(k AS DECIMAL(9, 2)) / v > 1.5};

-- Text that is a number only where the condition before says so.
SELECT code FROM (VALUES ('12'), ('x'), ('3'), (NULL)) AS t (code) WHERE code <> 'x' AND CAST(code AS INTEGER) > 5;

-- Columns turned into rows.
SELECT o.k, name, amount FROM sparse o CROSS JOIN LATERAL (VALUES ('k', o.k), ('v', o.v), ('one', 1)) AS t (name, amount);

-- A guard in a correlated subquery.
-- rows: [(1,), (3,), (3,)]
SELECT k FROM sparse s
WHERE 0 <= (SELECT {sum(o.v)|nullif(count(*), 0)} FROM orders o
  WHERE s.k = o.k AND (o.k = 0 OR 3 % o.k = 0){| AND (s.v = 1 OR 2 % (s.v - 1) = 0)});
