-- Wrong answers that Doris and StarRocks have given, by the number of the report or the fix.

-- Pruned buckets swallow the rows shuffled to them: Doris 26529, StarRocks 51954.
SELECT a.k, a.v, b.k, b.v
FROM (SELECT * FROM {orders|sparse|nothing} WHERE {k = 1|k IN (1, 2, 77)|k = 1 AND k = 2}) a
{JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN} {lines|visits} b ON a.k = b.k;

-- Scans of one fragment are pruned differently: StarRocks 46098.
SELECT a.k, b.k, c.k, count(*)
FROM (SELECT * FROM orders WHERE k IN (1, 2, 3)) a
{LEFT JOIN|FULL JOIN} (SELECT * FROM lines WHERE {k IN (3, 5, 41)|k = 1000}) b ON b.k = a.k
{JOIN|RIGHT JOIN|FULL JOIN} (SELECT * FROM orders WHERE k IN (2, 5, 6)) c ON c.k = {a.k|b.k}
GROUP BY a.k, b.k, c.k;

-- Segments are counted as buckets, and shuffled rows vanish: Doris 10045.
SELECT a.k, count(*), sum(b.v) FROM orders a JOIN {visits|sparse} b ON a.k = {b.k|b.v} GROUP BY a.k;

-- A bucket is scanned twice: Doris 5255.
SELECT count(*), sum(a.v), count(c.k) FROM orders a JOIN {orders|lines} b ON a.k = b.k LEFT JOIN visits c ON c.k = b.k;

-- A bucket is split between instances, and its groups come twice: Doris 6726.
SELECT k, {count(*)|count(DISTINCT v)|sum(v), count(DISTINCT v)} FROM orders {|WHERE k = 3} GROUP BY k;

-- Two co-located groups are taken for one: Doris 4305.
SELECT sales.k, web.k, sales.n, web.n
FROM (SELECT a.k, count(*) AS n FROM orders a JOIN lines b ON a.k = b.k GROUP BY a.k) sales
{JOIN|FULL JOIN} (SELECT a.k, count(*) AS n FROM visits a JOIN clicks b ON a.k = b.k GROUP BY a.k) web ON sales.k = web.k;

-- The first of several result instances ends the query: StarRocks 2097.
SELECT a.k, b.k FROM {nothing|(SELECT * FROM orders WHERE false)} a FULL JOIN {visits|lines|everywhere|nothing} b ON a.k = b.k;

-- A failed producer gives an empty success: Doris 28669 and 19560.
-- error: 22012
SELECT a.k, count(*) FROM (SELECT k, 100 / (k - 38) AS share FROM orders) a JOIN visits b ON a.share = b.k GROUP BY a.k;
