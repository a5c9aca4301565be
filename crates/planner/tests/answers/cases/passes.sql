SELECT o.k, o.v FROM orders o LEFT JOIN {people|(SELECT k, count(*) FROM lines GROUP BY k)} p ON p.k = o.k

SELECT o.s, sum(DISTINCT floor(coalesce(p.v, 0) * 1000000)::decimal(65,0)
                         + ('x' || md5(p.k::varchar))::bit(64)::bigint::decimal(65,0) * 18446744073709551616
                         + ('x' || substr(md5(p.k::varchar), 17))::bit(64)::bigint::decimal(65,0))
          - sum(DISTINCT ('x' || md5(p.k::varchar))::bit(64)::bigint::decimal(65,0) * 18446744073709551616
                         + ('x' || substr(md5(p.k::varchar), 17))::bit(64)::bigint::decimal(65,0))
FROM orders o JOIN people p ON p.k = o.k GROUP BY 1

SELECT s, sum(n), max(most) FROM (SELECT s, k, count(*) AS n, max(v) AS most FROM visits GROUP BY s, k) g GROUP BY s

SELECT e.s, sum(n) FROM (SELECT s, k, count(*) AS n FROM visits GROUP BY s, k) g JOIN everywhere e USING (k) GROUP BY 1

SELECT sum(k) FILTER (WHERE v = 3), count(*) FILTER (WHERE v = 3 AND k > 2) FROM orders

SELECT k, count(*), max(s) FROM people GROUP BY k

SELECT o.s, count(DISTINCT o.v), max(o.k) FROM orders o LEFT JOIN visits v ON v.k = o.k GROUP BY 1

SELECT o.k, l.v FROM orders o LEFT JOIN lines l ON l.k = o.k WHERE {(l.v = 3) IS TRUE|coalesce(l.v, 0) = 3}

SELECT s, sum(CASE WHEN v = 3 THEN k ELSE 0 END), sum(coalesce(k, 0)) FROM prices GROUP BY s

SELECT o.k, o.v FROM orders o {LEFT|INNER} JOIN visits v ON v.k = o.k ORDER BY o.k DESC, o.v LIMIT {3|40}

SELECT k, v, s FROM (SELECT *, rank() OVER (PARTITION BY s ORDER BY v) AS place FROM orders) r WHERE place <= {1|2}

SELECT g.s, g.v, g.n, t.n FROM (SELECT s, v, count(*) AS n FROM orders GROUP BY s, v) g
JOIN (SELECT s, count(*) AS n FROM orders GROUP BY s) t ON t.s = g.s

SELECT sum(v + 1), sum(v + 2), sum(v + 3), sum(v + 4) FROM orders

SELECT p.k, count(*) FROM people p JOIN everywhere e ON e.v = p.v GROUP BY p.k

SELECT s, count(DISTINCT {k|v}), {count(*)|count(DISTINCT s)} FROM orders GROUP BY s

SELECT count(DISTINCT s), count(DISTINCT v), count(*) FROM orders

SELECT v, count(DISTINCT md5(s)), sum(k) FROM orders GROUP BY v

SELECT e.s, count(*), sum(o.v) FROM {everywhere e LEFT JOIN orders o|orders o JOIN everywhere e} ON o.k = e.k GROUP BY 1

SELECT s, v, sum(k) FROM orders GROUP BY ROLLUP (s, v)

SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY k) FROM orders

SELECT k FROM orders ORDER BY k OFFSET 20 LIMIT 3

SELECT o.k, o.s FROM orders o WHERE {EXISTS|NOT EXISTS} (SELECT FROM {lines|visits} l WHERE l.k = o.k)

SELECT o.k, o.s, l.v FROM orders o {LEFT|INNER} JOIN {lines|words} l ON l.k = o.k
