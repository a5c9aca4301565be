-- Every type against every layout.
SELECT a.k, a.v, b.k, b.s FROM {orders|visits|everywhere|nothing|lone} a
{JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN} {lines|clicks|pairs|words|prices|everywhere} b ON a.k = b.k

SELECT a.k, a.v FROM {orders|visits|everywhere} a
WHERE {EXISTS|NOT EXISTS|v = 1 OR EXISTS} (SELECT 1 FROM {lines|pairs|everywhere|nothing} b WHERE a.k = b.k {|AND a.v < b.v})

-- Keys that reach beyond the bucket key, fall short of it, or are crossed.
SELECT a.k, a.v, b.k, b.v FROM {orders|pairs} a {JOIN|LEFT JOIN|FULL JOIN} {lines|pairs|words} b
ON {a.k = b.k AND a.v = b.v|a.k = b.v AND a.v = b.k|a.s = b.s|a.k = b.k AND a.k = b.v|a.k + 1 = b.k}

SELECT a.k, b.k, count(*) FROM {orders|everywhere} a {JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN} {lines|visits} b
ON {a.k < b.k - 12|(a.k IS NOT DISTINCT FROM b.k)|a.k = b.k OR a.v = b.k|false|a.v = 1} GROUP BY a.k, b.k

-- A null-extended key no longer says where its row is.
SELECT b.k, count(*), count(a.k) FROM orders a {LEFT|RIGHT|FULL} JOIN {lines|visits|everywhere} b ON a.k = b.k AND a.v > 2
GROUP BY b.k

SELECT a.k, b.k, c.k, count(*) FROM orders a {LEFT|FULL} JOIN lines b ON a.k = b.k AND a.v = b.v
{JOIN|LEFT JOIN|FULL JOIN} {orders|visits} c ON {c.k = b.k|(c.k IS NOT DISTINCT FROM b.k)} GROUP BY a.k, b.k, c.k

SELECT b.k, count(*) OVER (PARTITION BY b.k) FROM orders a {LEFT|FULL} JOIN lines b ON a.k = b.k AND a.v = b.v

-- A cast that rounds moves a row to another bucket.
SELECT a.k, b.k FROM (SELECT CAST(k / 4 AS DECIMAL(9, 2)) AS k FROM prices) a JOIN lines b ON CAST(a.k AS INTEGER) = b.k

SELECT a.k, b.k FROM prices a JOIN orders b ON {CAST(a.k AS DECIMAL(9, -1))|CAST(a.k AS DOUBLE)} = b.k

-- Runs of joins, which are reordered.
SELECT a.k, d.s, count(*) FROM orders a, {lines|pairs} b, visits c, {everywhere|words} d
WHERE a.k = b.k AND {b.k = c.k|b.v = c.v AND a.v = c.v|a.v + b.v = c.k} AND {c.v = d.v|c.k = d.k AND d.v = a.k} GROUP BY a.k, d.s

SELECT a.k, b.v, c.v, d.v FROM orders a LEFT JOIN {lines|words} b ON a.k = b.k AND a.v = b.v
JOIN visits c ON {c.k = a.k|c.k = coalesce(b.k, 1)} AND c.v = a.v LEFT JOIN everywhere d ON {d.v = b.v|d.k = a.v + c.v}
WHERE {EXISTS|NOT EXISTS} (SELECT 1 FROM clicks e WHERE {e.k = a.k|e.v = b.v})

SELECT count(*) FROM orders, {visits|everywhere|nothing}, lone

SELECT count(*), sum(a.k) FROM lone a, everywhere b, lone c, everywhere d, clicks e, lone f, everywhere g, lone h, lone i, lone j, lone l
WHERE a.k = b.k AND b.v = c.v AND c.s = d.s AND d.k = e.k AND a.s = f.s AND g.k = b.k AND h.k = c.k AND i.k = h.k AND j.v = a.v AND l.k = j.k

-- A volatile side is evaluated once, however many runs read it.
SELECT count(DISTINCT b.r) FROM orders a, (SELECT random() AS r FROM everywhere) b

SELECT count(DISTINCT b.r) FROM (SELECT v FROM orders WHERE k = 3) a JOIN (SELECT 1 AS one, random() AS r FROM lines WHERE k = 3) b ON a.v >= b.one

SELECT count(DISTINCT b.k) FROM orders a, (SELECT DISTINCT k FROM everywhere WHERE k > 0 LIMIT 2) b

-- A join filter sinks through exchanges, aggregates, windows, unions and joins.
SELECT a.v, b.n FROM {(SELECT * FROM lone WHERE v = 3)|everywhere} a {JOIN|LEFT JOIN} ({SELECT v AS k, avg(k) AS n FROM orders GROUP BY v|SELECT v AS k, sum(n) AS n FROM (SELECT v, s, count(*) AS n FROM orders GROUP BY v, s) GROUP BY v|SELECT v AS k, count(*) AS n FROM orders GROUP BY ROLLUP (v)|SELECT v AS k, rank() OVER (PARTITION BY v ORDER BY s) AS n FROM orders|SELECT v AS k, rank() OVER (PARTITION BY s ORDER BY v) AS n FROM orders|SELECT k, count(*) AS n FROM (SELECT k FROM orders UNION ALL SELECT k FROM visits) GROUP BY k|SELECT y.v AS k, count(*) AS n FROM orders x FULL JOIN words y ON x.k = y.k GROUP BY y.v|SELECT v AS k, 1 AS n FROM orders ORDER BY v LIMIT 20}) b ON a.k = b.k

-- A key with one value on both sides is not compared.
SELECT a.v, b.s FROM (SELECT * FROM orders WHERE k = 3) a {JOIN|LEFT JOIN|FULL JOIN}
(SELECT y.k, x.v, x.s FROM lines x {JOIN|LEFT JOIN} (SELECT * FROM {lines|pairs} WHERE {k = 3|k = 4}) y ON x.v = y.v + 1) b ON a.k = b.k AND a.v = b.v

-- A hot key on the side that is only searched, with a preserved side that stays, is shuffled, or is pruned.
SELECT a.k, a.s, b.k, b.v FROM {lines|visits|everywhere|(SELECT * FROM lines WHERE k IN (3, 4))} a {LEFT|FULL} JOIN
{orders|(SELECT x.k, y.v, x.s FROM orders x LEFT JOIN lines y ON x.k = y.k)} b
ON {a.k = b.k|(a.k IS NOT DISTINCT FROM b.k)} {|AND a.v > b.v|AND (a.v IS NULL OR a.s = b.s)}

SELECT a.k, count(*), count(a.v) FROM {lines|visits} a WHERE {EXISTS|NOT EXISTS|v = 1 OR EXISTS}
(SELECT 1 FROM orders b WHERE a.k = b.k {|AND coalesce(a.v, 5) > b.v + 3|AND a.s < b.s AND b.v = 2}) GROUP BY a.k

SELECT a.k, count(b.v), count(c.v), count(d.v) FROM lines a LEFT JOIN orders b ON a.k = b.k AND a.v = b.v + 1
{LEFT|FULL} JOIN orders c ON c.k = {a|b}.k AND c.v > 4 LEFT JOIN lines d ON d.k = a.k AND d.s > c.s GROUP BY a.k
