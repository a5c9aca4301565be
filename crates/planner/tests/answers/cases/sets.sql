SELECT k, v FROM {orders|everywhere|nothing|orders WHERE k = 3} {UNION ALL|UNION|INTERSECT|EXCEPT} SELECT k, v FROM {lines|visits|everywhere|words|lines WHERE k = 4}

SELECT k, count(*) FROM (SELECT k FROM orders UNION ALL SELECT {k|v|3} FROM {lines|visits|everywhere} UNION ALL SELECT {k FROM orders|1|count(*) FROM lines WHERE k = 3}) GROUP BY k

SELECT a.k, b.v FROM (SELECT k FROM orders UNION ALL SELECT k FROM {lines|visits|everywhere}) a
{JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN} {lines|everywhere|(SELECT k, v FROM words UNION ALL SELECT k, v FROM clicks)} b ON a.k = b.k

SELECT count(*) FROM (SELECT k FROM orders UNION ALL SELECT k FROM visits UNION ALL SELECT k FROM everywhere {|LIMIT 70})

SELECT k FROM orders UNION ALL SELECT k FROM visits UNION ALL SELECT 7 ORDER BY k {|LIMIT 30}

SELECT k FROM orders INTERSECT ALL SELECT k FROM {lines|visits|everywhere}
-- same as
SELECT k FROM (SELECT k, row_number() OVER (PARTITION BY k) AS n FROM orders INTERSECT SELECT k, row_number() OVER (PARTITION BY k) AS n FROM {})

SELECT k FROM orders EXCEPT ALL SELECT k FROM {lines|visits|orders}
-- same as
SELECT k FROM (SELECT k, row_number() OVER (PARTITION BY k) AS n FROM orders EXCEPT SELECT k, row_number() OVER (PARTITION BY k) AS n FROM {})

SELECT a.n, b.v FROM {(VALUES (3), (4), (NULL))|generate_series(2, 5)} a (n) {JOIN|LEFT JOIN|FULL JOIN} orders b ON a.n = b.k

SELECT k, unnest([v, v + 1]) FROM {orders|everywhere}

WITH RECURSIVE walk (k, steps) AS (SELECT k, 0 FROM {orders|everywhere} WHERE v = 1 UNION {|ALL} SELECT l.v + 0::BIGINT, steps + 1 FROM walk w JOIN {lines|everywhere} l ON l.k = w.k WHERE steps < 2)
SELECT w.k, steps, count(*) FROM walk w JOIN visits c ON c.k = w.k GROUP BY w.k, steps

WITH totals AS (SELECT {k|s} AS key, {sum(v)|round(stddev(v), 6)} AS total FROM orders GROUP BY 1)
SELECT a.key, b.key FROM totals a {JOIN|LEFT JOIN} totals b ON a.total = b.total WHERE a.total < (SELECT max(total) FROM totals)

-- All uses of a WITH query see the same rows.
WITH drawn AS (SELECT k, random() AS r FROM {orders|everywhere}) SELECT count(*) FROM drawn a JOIN drawn b ON a.r = b.r
-- same as
SELECT count(*) FROM {}

WITH some AS (SELECT k, v FROM orders LIMIT 5) SELECT count(*) FROM (SELECT * FROM some EXCEPT SELECT * FROM some)
-- same as
SELECT 0

-- Two that are only written alike do not.
SELECT count(*) FROM (SELECT random() AS r FROM orders) a JOIN (SELECT random() AS r FROM orders) b ON a.r = b.r
