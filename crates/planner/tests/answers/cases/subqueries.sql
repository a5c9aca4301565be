SELECT k, v FROM {orders|everywhere} WHERE {k|v} IN (SELECT k FROM {lines|visits|everywhere|nothing})

SELECT k, v FROM {orders|everywhere} a WHERE {a.k|a.v|2} NOT IN (SELECT k FROM {lines|visits|everywhere|nothing} WHERE {true|k IS NOT NULL|k IS NULL}) {|OR v = 1}
-- same as
SELECT k, v FROM {1} a WHERE (SELECT count(*) FROM (SELECT 1)) = 1 AND (NOT EXISTS (SELECT 1 FROM {3} b WHERE {4} AND coalesce({2} + 0 * coalesce(a.v, 0) = b.k, true)) {5})

SELECT k, v FROM orders a WHERE v NOT IN (SELECT v FROM {lines|visits} b WHERE {b.k = a.k|b.k > a.k + 10})
-- same as
SELECT k, v FROM orders a WHERE NOT EXISTS (SELECT 1 FROM {} b WHERE {} AND coalesce(a.v = b.v, true))

-- As a value, IN is true, false or NULL.
SELECT k, k IN (SELECT k FROM {lines|everywhere|nothing} WHERE {true|k IS NOT NULL}) FROM orders
-- same as
SELECT a.k, CASE WHEN bool_or(a.k = b.k) THEN true WHEN bool_or(b.here AND (a.k = b.k) IS NULL) THEN NULL ELSE false END
FROM (SELECT k, row_number() OVER () AS id FROM orders) a LEFT JOIN (SELECT k, true AS here FROM {} WHERE {}) b ON true GROUP BY a.id, a.k

SELECT k, EXISTS (SELECT 1 FROM {lines|visits|nothing} b WHERE {b.k = a.k|b.k > a.k + 10|b.v = 1}) FROM orders a
-- same as
SELECT a.k, count(b.here) > 0 FROM (SELECT k, row_number() OVER () AS id FROM orders) a LEFT JOIN (SELECT *, 1 AS here FROM {}) b ON {} GROUP BY a.id, a.k

SELECT k FROM orders WHERE {EXISTS|NOT EXISTS} (SELECT 1 FROM {lines|nothing|everywhere} WHERE v = 1)

SELECT k, v FROM {orders|everywhere} WHERE v {>|=} (SELECT {min(v) + 1|count(*)} FROM {lines|nothing|everywhere|lines WHERE k = 3})

SELECT k, (SELECT max(k) FROM lines) AS most, (SELECT v FROM nothing) AS none, (SELECT DISTINCT k FROM visits WHERE k = 3) AS one FROM orders

SELECT k, sum(v) FROM orders GROUP BY k HAVING sum(v) > (SELECT avg(v) FROM lines) ORDER BY sum(v) - (SELECT count(*) FROM visits), k

-- error: Cardinality
SELECT k FROM orders WHERE v = (SELECT v FROM {lines|everywhere|lines WHERE k = 3})

SELECT k, (SELECT {count(*)|sum(v)|count(*) + 1} FROM {lines|visits|everywhere} b WHERE b.k = a.k) AS n FROM orders a

SELECT k, v FROM orders a WHERE v {>|<=} {ALL|ANY} (SELECT v FROM {lines|nothing} WHERE k = 3 AND v IS NOT NULL)

SELECT a.k, b.v FROM orders a {JOIN|LEFT JOIN} lines b ON a.k = b.k AND a.v + b.v > (SELECT avg(v) FROM visits)

-- Correlations that DataFusion refuses. The model joins each outer row to its subquery's rows.
SELECT k, (SELECT {count(c)|sum(c)|count(c) + a.v|max(c + a.v)} FROM (SELECT k AS c, v FROM {lines|nothing|everywhere}) b
WHERE {b.c < a.k|b.c = a.k|b.c = a.k + 1 AND b.v = a.v|b.v = a.v OR a.k IS NULL}) FROM orders a
-- same as
SELECT a.k, {} AS x FROM (SELECT k, v, row_number() OVER () AS id FROM orders) a LEFT JOIN (SELECT k AS c, v FROM {}) b ON {} GROUP BY a.id, a.k, a.v

SELECT k, (SELECT v FROM {lines|visits} b WHERE {b.k = a.k|b.k < a.k} ORDER BY v DESC LIMIT 1 OFFSET {0|2}) FROM orders a
-- same as
SELECT a.k, (array_agg(b.v ORDER BY b.v DESC))[{3} + 1] FROM (SELECT k, row_number() OVER () AS id FROM orders) a LEFT JOIN {1} b ON {2} GROUP BY a.id, a.k

SELECT k, (SELECT DISTINCT b.k + 1 FROM lines b WHERE b.k = a.k) FROM orders a
-- same as
SELECT a.k, b.k + 1 FROM orders a LEFT JOIN (SELECT DISTINCT k FROM lines) b ON a.k = b.k

-- error: Cardinality
SELECT k, (SELECT v FROM lines b WHERE {b.k = a.k|b.k < a.k}) FROM orders a

SELECT k FROM orders a WHERE EXISTS (SELECT count(*) FROM {lines|nothing} b WHERE b.k = a.k HAVING {count(*) = 0|count(*) > 1|a.v > 2})
-- same as
SELECT k FROM (SELECT a.k, a.v FROM (SELECT *, row_number() OVER () AS id FROM orders) a LEFT JOIN {} b ON b.k = a.k GROUP BY a.id, a.k, a.v
HAVING CASE WHEN '{2}' = 'count(*) = 0' THEN count(b.k) = 0 ELSE {2} END)

SELECT k FROM orders a WHERE {EXISTS|NOT EXISTS} (SELECT 1 FROM lines b WHERE b.k = a.k AND EXISTS (SELECT 1 FROM visits c WHERE c.k = b.v AND c.v = a.v))
-- same as
SELECT k FROM orders a WHERE {} (SELECT 1 FROM (SELECT b.k, c.v FROM lines b JOIN visits c ON c.k = b.v) d WHERE d.k = a.k AND d.v = a.v)

SELECT k, (SELECT count(*) FROM (SELECT v FROM lines b WHERE b.k = a.k UNION ALL SELECT v FROM visits c WHERE c.k = a.v) u) AS n FROM orders a
-- same as
SELECT k, (SELECT count(*) FROM lines b WHERE b.k = a.k) + (SELECT count(*) FROM visits c WHERE c.k = a.v) AS n FROM orders a

SELECT k, (SELECT count(*) FROM everywhere b {LEFT|RIGHT|FULL} JOIN (SELECT * FROM lines WHERE v = a.v) c ON b.k = c.k) FROM (SELECT * FROM orders WHERE v = 3) a
-- same as
SELECT k, (SELECT count(*) FROM everywhere b {} JOIN (SELECT * FROM lines WHERE v = 3) c ON b.k = c.k) FROM orders WHERE v = 3

SELECT k FROM orders a WHERE v < (SELECT {avg(v)|max(v) - 1|coalesce(sum(v), 4)} FROM {lines|words} b WHERE b.k = a.k)

SELECT a.k, b.v FROM orders a {JOIN|LEFT JOIN|FULL JOIN} lines b ON a.k = b.k AND EXISTS (SELECT 1 FROM visits c WHERE c.k = {a.v|b.v})
-- same as
SELECT a.k, b.v FROM orders a {} lines b ON a.k = b.k AND array_has((SELECT array_agg(k) FROM visits WHERE k IS NOT NULL), {})

-- The outer rows are read twice, and must be the same both times.
SELECT count(*), count(n) FROM (SELECT (SELECT count(*) FROM lines b WHERE b.v > a.r) AS n FROM (SELECT random() AS r FROM orders) a)
-- same as
SELECT count(*), count(*) AS n FROM orders

SELECT k, v > ALL (SELECT v FROM lines b WHERE b.k = a.k) FROM orders a WHERE v IS NOT NULL
-- same as
SELECT a.k, CASE WHEN bool_or(a.v <= b.v) THEN false WHEN count(b.k) > count(b.v) THEN NULL ELSE true END
FROM (SELECT *, row_number() OVER () AS id FROM orders WHERE v IS NOT NULL) a LEFT JOIN lines b ON b.k = a.k GROUP BY a.id, a.k

-- The outer column's type is only settled by the union.
SELECT k, (SELECT count(*) FROM visits b WHERE b.k = a.k) AS n FROM (SELECT v AS k FROM orders UNION ALL SELECT k FROM lines) a
-- same as
SELECT k, (SELECT count(*) FROM visits b WHERE b.k = a.k) AS n FROM (SELECT v::BIGINT AS k FROM orders UNION ALL SELECT k FROM lines) a
