-- Where DataFusion's defaults, or its serialised plans, would change an answer.

-- Our buckets are not its hash partitions, and its dynamic filters must not route by them.
SELECT count(*), sum(a.v) FROM orders a JOIN (SELECT v AS k FROM visits GROUP BY v) b ON a.k = b.k JOIN lines c ON c.k = a.k;

-- A limit above a join survives serialisation.
SELECT count(*) FROM (SELECT a.k FROM orders a {JOIN|LEFT JOIN} lines b ON a.k = b.k LIMIT 11) few;

-- The order under a limit survives serialisation.
SELECT sum(k) FROM (SELECT k FROM (SELECT k FROM orders ORDER BY k DESC NULLS LAST LIMIT 20) a ORDER BY k LIMIT 5 OFFSET 2) b;

-- A scalar subquery of several rows is an error.
-- error: 21000
SELECT k FROM sparse WHERE k = (SELECT k FROM {clicks|everywhere|lines WHERE k = 3});

-- A scalar subquery of no rows is NULL.
SELECT k, (SELECT k FROM {nothing|lines WHERE k = 2}) FROM sparse;

-- Repeated and empty grouping sets.
SELECT k, v, grouping(k), count(*) FROM {sparse|nothing} GROUP BY GROUPING SETS ((k, v), (k), (k), (), ());

-- Integer arithmetic does not wrap on a worker.
-- error: 22003
SELECT {k + 9223372036854775807|k * 9223372036854775807|v + 2147483647|-2147483647 - v} FROM orders;

-- A sum does not wrap.
-- error: 22003
SELECT CAST(sum(9223372036854775000 + k) AS BIGINT) FROM orders;

-- Decimal literals are exact.
SELECT count(*) FROM sparse WHERE v * 0.1 + 0.2 = 0.3;

-- The average of decimals has more than four further digits.
-- rows: [(True,)]
SELECT abs(avg(CAST(k AS DECIMAL(10, 0))) * 3 - 7) < 0.00001 FROM sparse WHERE k < 77;

-- The logarithm of a negative number is an error.
-- error: 2201E
SELECT ln(-v) FROM sparse;

-- The caret is a power.
SELECT v ^ 2 FROM sparse;

-- Integers divide towards zero.
-- rows: [(-2, -1, 2)]
SELECT -v / 2, -v % 2, v / 2 FROM sparse WHERE v = 5;

-- NULLs are the largest values.
-- rows: [(None,), (77,), (3,), (3,), (1,)]
SELECT k FROM sparse ORDER BY k DESC;

-- A condition on no column stays above an aggregate of all rows.
SELECT n FROM (SELECT count(*) AS n FROM sparse {|GROUP BY ROLLUP (k)}) a
WHERE {n NOT IN (23, NULL)|EXISTS (SELECT 1 FROM nothing)|(SELECT count(*) FROM lines) = 0};

-- Two IN lists are not sets.
SELECT k, {|NOT} (k {IN|NOT IN} (1, 3, 5, 7) {AND|OR} {k IN (2, 4, 6, 8)|k NOT IN (2, 4, 6, NULL)|(k = 2 OR k = 4)|k IN (v, 2, 4, 6)}) FROM sparse;

-- NULL keys match in one join and not in the next.
SELECT count(*) FROM sparse a JOIN lines b ON a.k {=|IS NOT DISTINCT FROM} b.k JOIN visits c ON b.k {=|IS NOT DISTINCT FROM} c.k;

-- A value and its cast are two things.
SELECT k, CAST(k AS VARCHAR), min(k * 5), min(CAST(k * 5 AS VARCHAR)) FROM sparse GROUP BY {k, CAST(k AS VARCHAR)|ROLLUP (k, CAST(k AS VARCHAR))};

-- A sum beside a distinct aggregate keeps its type.
SELECT v, count(DISTINCT k) FROM lines GROUP BY v HAVING sum(k) > 500;

-- Ranks are signed.
SELECT k, -rank() OVER (ORDER BY k) FROM sparse;

-- A subtotal by a computed key.
SELECT k, DATE '2026-01-01' + v, count(*) FROM sparse GROUP BY ROLLUP (k, DATE '2026-01-01' + v);

-- DISTINCT ON takes all its columns from one row.
SELECT DISTINCT ON (v) k, k + v, v FROM orders ORDER BY v, k DESC;

-- A grouped subquery's key does not order a later aggregate.
SELECT g.k, a.v FROM (SELECT k FROM lines GROUP BY k) g JOIN orders a ON a.k = g.k GROUP BY g.k, a.v ORDER BY g.k, a.v {ASC|DESC};

-- Nor does it stand for that aggregate's other keys.
WITH pairs AS (SELECT g.k, a.v FROM (SELECT k FROM lines GROUP BY k) g JOIN orders a ON a.k = g.k GROUP BY g.k, a.v)
SELECT {count(*) FROM pairs GROUP BY k|count(*) FROM pairs GROUP BY k, v|DISTINCT k FROM pairs|s.v FROM sparse s LEFT JOIN pairs USING (k)};

-- Nor is it unique under an outer join.
SELECT {DISTINCT g.k|g.k, count(*)} FROM (SELECT k, count(*) AS n FROM lines GROUP BY k) g FULL JOIN orders a ON a.k = g.k GROUP BY g.k{|, g.n};

-- A WITH query that is read twice is evaluated once.
-- rows: [(500,)]
WITH dice AS (SELECT random() AS roll FROM orders) SELECT count(*) FROM dice a JOIN dice b ON a.roll = b.roll;

-- A rounded decimal keeps its type through the optimiser.
SELECT k, round(v * 1.25, {1|2 - 1}) FROM sparse UNION SELECT k, v * 1.3 FROM everywhere WHERE round(v * 1.25, 0) = 3.00;

-- A subquery's correlated columns share a name.
SELECT k FROM everywhere e WHERE EXISTS (SELECT 1 FROM lines a JOIN visits b ON a.v = b.v WHERE a.k = e.k AND b.k > e.k * 45);

-- A merged column hides the outer query's.
SELECT k, (SELECT {max(k) FROM orders JOIN lines USING (k)|lines.k FROM orders JOIN lines USING (k) ORDER BY k DESC LIMIT 1|count(*) FROM orders JOIN lines USING (k) JOIN (VALUES (3)) AS c (n) ON n = k})
FROM sparse;

-- A subquery sees a union's common type.
SELECT k, (SELECT count(*) FROM lines b WHERE b.k < u.k) FROM (SELECT k FROM clicks UNION SELECT k + 0.5 FROM sparse) u;

-- A LATERAL subquery.
SELECT a.k, x.n FROM sparse a {JOIN|LEFT JOIN} LATERAL
(SELECT {count(*) AS n FROM lines b WHERE b.k = a.k|b.v + a.v AS n FROM visits b WHERE b.k < a.k ORDER BY n LIMIT 2|b.v AS n FROM lines b WHERE b.k = a.k}) x ON {true|x.n > a.v};

-- A join's key is computed from two other tables.
SELECT count(*) FROM sparse a JOIN (lines b JOIN visits c ON b.k = c.k) ON a.k = {b.v + c.v|coalesce(c.v, b.v)};

-- ORDER BY in a subquery names its own output.
SELECT k, (SELECT a.k FROM orders a JOIN lines b ON a.k = b.k ORDER BY k DESC LIMIT 1) FROM sparse;

-- A subquery beside a subtotal by a computed key, or beside a union of decimals.
SELECT k, (SELECT count(*) FROM lines b WHERE b.k < a.n) FROM
(SELECT {v + 1 AS k, max(k) AS n, DATE '2026-01-01' + v FROM sparse GROUP BY CUBE (v + 1, DATE '2026-01-01' + v)|k, round(v * 1.5, 0) AS n FROM sparse UNION ALL SELECT k, v + 0.25 FROM clicks}) a;

-- A merged column's bare name in a deeper subquery is never taken for the outer query's.
SELECT k, (SELECT {max((SELECT k)) FROM orders FULL JOIN lines USING (k)|count(*) FROM orders JOIN lines USING (k) WHERE EXISTS (SELECT 1 FROM (SELECT 3 AS z) s WHERE z = k)|lines.k FROM orders JOIN lines USING (k) ORDER BY (SELECT k) LIMIT 1})
FROM sparse;

-- Nor is it two subqueries down, or after a LATERAL join.
SELECT k, (SELECT {max((SELECT (SELECT k))) FROM orders FULL JOIN lines USING (k)|max(k) FROM lines JOIN LATERAL (SELECT 3 AS k) s USING (k)})
FROM sparse;

-- With its table's name it can be read there.
SELECT k, (SELECT count(*) FROM (SELECT k FROM orders) a JOIN lines USING (k) WHERE k > 1 AND EXISTS (SELECT 1 FROM (SELECT 3 AS z) s WHERE z = a.k))
FROM sparse;

-- Expressions differ in their brackets alone.
SELECT {sum((k + v) * v), sum(k + v * v) FROM sparse|sum(k - (v - 1)) OVER (), sum(k - v - 1) OVER () FROM sparse|(k + v) * v, k + (v * v) FROM sparse GROUP BY (k + v) * v, k + v * v};

-- An arm of a union has one column twice.
SELECT 1, 2 UNION ALL SELECT a, a FROM (SELECT 1 AS a) t;

-- A timestamp has no seconds.
SELECT k FROM sparse WHERE CAST('2026-01-01 10:00:0' || (v - 1) AS TIMESTAMP) > {TIMESTAMP '2026-01-01 10:00'|'2026-01-01T10:00'::TIMESTAMP|'2026-01-01 10:00'};

-- Concatenation is NULL if either side is.
SELECT k || '-' || v, concat(k, '-', v), concat_ws('-', k, v), 'a' || NULL FROM sparse;

-- A text is doubled until it is too large.
-- error: 53200
WITH RECURSIVE t (n, s) AS (SELECT 1, repeat('x', 1000000) UNION ALL SELECT n + 1, s || s FROM t WHERE n < 12) SELECT max(octet_length(s)) FROM t;

-- A large constant is joined to every row.
-- rows: [(100008,)]
SELECT max(octet_length({concat(s, n, n)|concat_ws(s, n, n)})) FROM (SELECT repeat('x', 100000) AS s, n::TEXT AS n FROM generate_series(1, 8000) AS g (n)) t;

-- A LATERAL subquery is joined with USING.
SELECT k, n FROM sparse {JOIN|LEFT JOIN} LATERAL (SELECT 3 AS k, 1 AS n) s USING (k);

-- A count is taken for the unique column, and a sort that starts with it is skipped.
SELECT n, rank() OVER (PARTITION BY n ORDER BY k) AS r FROM (SELECT k, count(*) AS n FROM orders GROUP BY k) t ORDER BY n, r DESC;

-- A window is over the result of another.
SELECT n, rank() OVER (PARTITION BY n ORDER BY n) FROM (SELECT count(*) AS n FROM orders GROUP BY k) t INTERSECT ALL SELECT v, v FROM lines;

-- A list that is compared with a truth value meets another list.
SELECT k FROM orders WHERE (k NOT IN (0, 4, 2, 11) OR (k NOT IN (7, 0, 12, NULL)) {<> false|= true}) IS NOT TRUE;

-- An alias in a subquery's ORDER BY is also a column of two tables and of the outer query.
SELECT k FROM sparse WHERE EXISTS (SELECT 1 FROM (SELECT o.k AS k FROM orders o JOIN lines l ON o.k = l.k ORDER BY k {DESC|} LIMIT 5) t WHERE t.k = {1|37});

-- A filter keeps an argument from failing.
-- rows: [(1, None), (3, 150)]
SELECT k, sum(100 / (v - 1)) FILTER (WHERE v <> 1) FROM sparse WHERE k < 5 GROUP BY k;

-- Intervals are ordered by their lengths.
-- rows: [(7200, 90000, 3, 86400, [4, 1, 3, 2, 5])]
SELECT extract(epoch FROM min(x)), extract(epoch FROM max(x)), count(DISTINCT x), extract(epoch FROM percentile_disc(0.7) WITHIN GROUP (ORDER BY x)), array_agg(v ORDER BY x, v) FROM (SELECT k, v, CASE v WHEN 1 THEN INTERVAL '1 day' WHEN 2 THEN INTERVAL '25 hours' WHEN 3 THEN INTERVAL '24 hours' WHEN 4 THEN INTERVAL '2 hours' END AS x FROM sparse) t;

-- The longest interval of a group or a frame.
-- rows: [(1, 86400, 86400, 2), (2, 90000, 90000, 1), (3, 90000, 90000, 2), (4, 7200, 86400, 1), (5, None, 7200, 1)]
WITH t AS (SELECT k, v, CASE v WHEN 1 THEN INTERVAL '1 day' WHEN 2 THEN INTERVAL '25 hours' WHEN 3 THEN INTERVAL '24 hours' WHEN 4 THEN INTERVAL '2 hours' END AS x FROM sparse) SELECT v, extract(epoch FROM (SELECT max(x) FROM t u WHERE u.k = t.k)), extract(epoch FROM max(x) OVER (ORDER BY v ROWS 1 PRECEDING)), count(*) OVER (PARTITION BY x) FROM t;

-- Intervals of one length are one group.
-- rows: [(None,), (7200,), (86400,), (90000,)]
WITH t AS (SELECT k, v, CASE v WHEN 1 THEN INTERVAL '1 day' WHEN 2 THEN INTERVAL '25 hours' WHEN 3 THEN INTERVAL '24 hours' WHEN 4 THEN INTERVAL '2 hours' END AS x FROM sparse) SELECT extract(epoch FROM x) FROM ({SELECT DISTINCT x FROM t|SELECT x, count(*) FROM t GROUP BY x|SELECT x * 1 AS x FROM t GROUP BY x * 1|SELECT x FROM t UNION SELECT INTERVAL '1440 minutes'|SELECT x FROM t WHERE v <> 1 INTERSECT SELECT x FROM t WHERE v <> 3}) g;

-- Intervals of one length match.
-- rows: [(1,), (3,)]
WITH t AS (SELECT k, v, CASE v WHEN 1 THEN INTERVAL '1 day' WHEN 2 THEN INTERVAL '25 hours' WHEN 3 THEN INTERVAL '24 hours' WHEN 4 THEN INTERVAL '2 hours' END AS x FROM sparse) SELECT v FROM t {WHERE x IN (SELECT x FROM t WHERE v = 3)|JOIN (SELECT x FROM t WHERE v = 3) u USING (x)};

-- Intervals would be told apart by their fields.
-- error: 0A000
WITH t AS (SELECT k, v, CASE v WHEN 1 THEN INTERVAL '1 day' WHEN 2 THEN INTERVAL '25 hours' WHEN 3 THEN INTERVAL '24 hours' WHEN 4 THEN INTERVAL '2 hours' END AS x FROM sparse) SELECT {array_agg(DISTINCT x) FROM t|count(*) FROM t GROUP BY ROLLUP (x)|count(*) OVER (ORDER BY x RANGE INTERVAL '1 hour' PRECEDING) FROM t|count(*) OVER (ORDER BY now() + x - now() RANGE INTERVAL '1 hour' PRECEDING) FROM t};

-- An order is computed from a column, though an alias has its name.
-- rows: [(-1,), (-2,)]
SELECT * FROM ({SELECT -v AS v FROM sparse ORDER BY v + 0|SELECT -v AS v FROM sparse GROUP BY sparse.v ORDER BY sum(v)} LIMIT 2) t;

-- An order repeats an output whose alias hides a column.
-- rows: [(-5,), (-4,)]
SELECT * FROM ({SELECT -v AS v FROM sparse ORDER BY -v|SELECT DISTINCT -v AS v FROM sparse ORDER BY -v|SELECT -max(v) AS v FROM sparse GROUP BY k ORDER BY -max(v)|SELECT -v AS w FROM sparse ORDER BY w + 0} LIMIT 2) t;

-- An order is computed from a column that is shown under its own name, or beside DISTINCT ON.
-- rows: [('-1',), ('-2',)]
SELECT {(-v)::TEXT AS v|DISTINCT ON (v + 0) (-v)::TEXT AS v} FROM sparse ORDER BY v + 0 LIMIT 2;

-- A cast is named after its column.
-- rows: [('5',), ('4',)]
SELECT v::TEXT FROM sparse ORDER BY -v LIMIT 2;

-- NOT IN asks about a side that has no column left.
SELECT k FROM sparse WHERE v NOT IN (SELECT l.v FROM {orders|nothing} o LEFT JOIN lines l ON {false|o.k = l.k AND coalesce(o.v, 0) IS NULL});

-- A float that has left a moving frame stayed in its total.
SELECT o, {sum|avg}(x) OVER (ORDER BY o ROWS 1 PRECEDING)
FROM (VALUES (1, CAST({'NaN'|'Infinity'|'1e20'} AS DOUBLE PRECISION)), (2, 1), (3, 2), (4, NULL), (5, NULL)) AS t (o, x);

-- And in its spread.
SELECT o, {stddev(x)|var_pop(x)|covar_pop(x, o)|bool_and(x > 1)} OVER (ORDER BY o ROWS 1 PRECEDING)
FROM (VALUES (1, CAST(1e20 AS DOUBLE PRECISION)), (2, 1), (3, 2), (4, 3)) AS t (o, x);

-- Long moving frames.
SELECT n, {sum|stddev}(CAST(n * n AS DOUBLE PRECISION)) OVER (ORDER BY n ROWS BETWEEN 11 PRECEDING AND 2 FOLLOWING)
FROM generate_series(1, 60) AS s (n);

-- A small constant is an integer: its sum is no numeric, and is divided as a whole number.
SELECT k, sum({1|CASE WHEN v > 2 THEN 1 ELSE 0 END|CASE WHEN v > 2 THEN v ELSE 0 END}) / 3 FROM orders GROUP BY k;

-- The rows of one side were counted as all rows.
-- error: 0A000
SELECT count(l.*) FROM orders o LEFT JOIN lines l ON o.k = l.k;

-- Each round of a recursive query was rounded to its first term's scale.
-- error: 0A000
WITH RECURSIVE r (n) AS (SELECT 1.0 UNION ALL SELECT n * 1.5 FROM r WHERE n < 4) SELECT n FROM r;

-- An item of a list was taken for a constant, since it gave one value for no rows.
SELECT k, v FROM orders
WHERE k {IN|NOT IN} ({CASE 2 WHEN v THEN 3 END|CASE WHEN v = 2 THEN 3 ELSE 4 END|coalesce(nullif(v, 2), 3)}, 11, 12, 13);

-- A range past the end of its type took in the NULLs.
-- rows: [(None, 1), (32000, 1), (1, 1)]
SELECT h, count(*) OVER (ORDER BY h DESC RANGE 1000 PRECEDING)
FROM (VALUES (CAST(32000 AS SMALLINT)), (CAST(1 AS SMALLINT)), (NULL)) AS t (h);

-- The hours of a range over dates were dropped.
SELECT d, count(*) OVER (ORDER BY d RANGE BETWEEN UNBOUNDED PRECEDING AND INTERVAL '18 hours' PRECEDING)
FROM (VALUES (DATE '2026-01-01'), (DATE '2026-01-02')) AS t (d);

-- Bits over a moving frame of NULLs.
SELECT o, {bit_xor|bit_or}(x) OVER (ORDER BY o ROWS 1 PRECEDING) FROM (VALUES (1, 5), (2, NULL), (3, NULL)) AS t (o, x);

-- Two infinities made a NaN that was less than any number.
SELECT {sum|avg}(x) < 0 FROM (VALUES (1, CAST('Infinity' AS DOUBLE PRECISION)), (1, CAST('-Infinity' AS DOUBLE PRECISION))) AS t (g, x)
{GROUP BY g|};
