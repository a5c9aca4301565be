-- Pruned buckets swallow the rows shuffled to them: Doris 26529, StarRocks 51954.
SELECT a.k, a.v, b.k, b.v FROM (SELECT * FROM {orders|nothing} WHERE {k = 3|k IN (1, 2, 77)|k = 1 AND k = 2}) a
{JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN} {lines|visits|everywhere} b ON a.k = b.k

-- Scans of one fragment are pruned differently: StarRocks 46098.
SELECT a.k, b.k, c.k, count(*) FROM (SELECT * FROM orders WHERE {k IN (1, 2, 3)|k = 3}) a
{LEFT JOIN|FULL JOIN} (SELECT * FROM lines WHERE {k IN (3, 5, 11)|k = 1000}) b ON b.k = a.k
{JOIN|RIGHT JOIN|FULL JOIN} (SELECT * FROM orders WHERE k IN (2, 5, 6)) c ON c.k = {a.k|b.k} GROUP BY a.k, b.k, c.k

-- Rows are shuffled for another count of buckets than the table has: Doris 10045.
SELECT a.k, count(*) FROM {prices|lone|orders} a JOIN words b ON a.k = b.k GROUP BY a.k

-- A bucket is scanned twice: Doris 5255.
SELECT count(*), sum(a.v), count(c.k) FROM orders a JOIN {orders|lines} b ON a.k = b.k LEFT JOIN visits c ON c.k = b.k

-- A bucket is split between instances, and its groups come twice: Doris 6726.
SELECT k, {count(*)|count(DISTINCT v)|sum(v), count(DISTINCT v)} FROM orders {|WHERE k = 3} GROUP BY k

-- Two co-located groups are taken for one: Doris 4305.
SELECT sales.k, web.k, sales.n, web.n
FROM (SELECT a.k, count(*) AS n FROM orders a JOIN lines b ON a.k = b.k {|WHERE a.k = 3} GROUP BY a.k) sales
{JOIN|FULL JOIN} (SELECT a.k, count(*) AS n FROM visits a JOIN clicks b ON a.k = b.k {|WHERE a.k = 3} GROUP BY a.k) web ON sales.k = web.k

-- The result comes from several instances: StarRocks 2097.
SELECT a.k, b.k FROM {nothing|(SELECT * FROM orders WHERE false)} a FULL JOIN {visits|lines|everywhere|nothing} b ON a.k = b.k
