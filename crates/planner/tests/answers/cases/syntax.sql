SELECT k, a.k, b.k FROM orders a FULL JOIN {lines|visits} b USING (k)
-- same as
SELECT coalesce(a.k, b.k) AS merged, a.k, b.k FROM orders a FULL JOIN {} b ON a.k = b.k

SELECT * FROM orders z {LEFT|RIGHT|FULL} JOIN lines a USING (v, k)
-- same as
SELECT coalesce(z.v, a.v) AS mv, coalesce(z.k, a.k) AS mk, z.s, a.s FROM orders z {} JOIN lines a ON a.k = z.k AND a.v = z.v

SELECT k, count(*) FROM orders a RIGHT JOIN lines b USING (k) FULL JOIN everywhere c USING (k) WHERE k > 1 GROUP BY k ORDER BY k
-- same as
SELECT coalesce(b.k, c.k), count(*) FROM orders a RIGHT JOIN lines b ON a.k = b.k FULL JOIN everywhere c ON c.k = b.k
WHERE coalesce(b.k, c.k) > 1 GROUP BY 1 ORDER BY 1

SELECT * FROM (SELECT * FROM (SELECT k, v FROM orders) a NATURAL RIGHT JOIN (SELECT s, k FROM lines) b) t WHERE t.k > 2
-- same as
SELECT b.k, a.v, b.s FROM orders a RIGHT JOIN lines b ON a.k = b.k WHERE b.k > 2

SELECT k, v FROM orders WHERE v > 0 AND NOT k IS {|NOT} DISTINCT FROM 3 AND v < 4 OR s IS DISTINCT FROM '3' AND v = 5
-- same as
SELECT k, v FROM orders WHERE v > 0 AND NOT (k IS {} DISTINCT FROM 3) AND v < 4 OR (s IS DISTINCT FROM '3') AND v = 5

SELECT k, k, count(*), count(*), 1, 1, CAST(k AS TEXT), (SELECT k FROM nothing) FROM orders GROUP BY k ORDER BY 1
-- same as
SELECT k, k AS a, count(*), count(*) AS b, 1, 1 AS c, CAST(k AS TEXT) AS d, NULL FROM orders GROUP BY k ORDER BY k

SELECT *, k, v + 1 FROM orders
-- same as
SELECT *, k AS again, v + 1 FROM orders

SELECT max(count) FROM (SELECT count(*) FROM orders GROUP BY k) t
-- same as
SELECT max(n) FROM (SELECT count(*) AS n FROM orders GROUP BY k) t

SELECT 1, 2 UNION ALL SELECT k, k FROM orders UNION ALL SELECT a.k, b.k FROM lone a, lone b
-- same as
SELECT 1, 2 UNION ALL SELECT k, k AS again FROM orders UNION ALL SELECT a.k, b.k AS again FROM lone a, lone b

-- Deeper than one encoded message may be.
SELECT k + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v + v FROM orders
