SELECT count(*), count(k), sum(v), min(s), max(k), avg(k) FROM {orders|nothing|everywhere|lone|prices} {|WHERE k = 3|WHERE k = 1000|WHERE false}

SELECT {k|v|s|k, v|v, s|k + v|CAST(k AS DECIMAL(30, 1))}, count(*), sum(v), avg(v), count(*) FILTER (WHERE v > 2)
FROM {orders|pairs|words|everywhere|nothing} GROUP BY ALL

SELECT {|k,|v,} {count(DISTINCT v)|count(DISTINCT k), count(*)|count(DISTINCT k), count(DISTINCT s), sum(DISTINCT v), avg(v)|count(DISTINCT s) FILTER (WHERE v > 1), min(s), count(v)}
FROM {orders|words|nothing} GROUP BY ALL

SELECT {|s,} median(v), round(stddev(v), 6)::double, round(corr(k, v), 6), bool_and(v > 0), bit_xor(k), approx_distinct(k) FROM {orders|nothing} GROUP BY ALL

SELECT {|k,|v,} {array_agg(s ORDER BY s)|string_agg(s, ',' ORDER BY s DESC)|first_value(s ORDER BY s), last_value(s ORDER BY s)|array_agg(DISTINCT v ORDER BY v)|percentile_cont(0.5) WITHIN GROUP (ORDER BY v)|nth_value(s, 2 ORDER BY s)}
FROM {orders|everywhere} GROUP BY ALL

SELECT k, v, grouping(k, v), count(*), {sum(v)|count(DISTINCT s)} FROM {orders|nothing|everywhere|pairs} {|WHERE k = 3}
GROUP BY {ROLLUP (k, v)|CUBE (k, v)|k, ROLLUP (v)|GROUPING SETS ((k), (v), (k))}

-- Subtotals are NULL in the key, wherever they were made.
SELECT k, sum(n) FROM (SELECT k, count(*) AS n FROM orders GROUP BY ROLLUP (k, v)) GROUP BY k

SELECT DISTINCT {k|v|k, s|k, k + 1} FROM {orders|words}

SELECT n, count(*) FROM (SELECT {k|v|s}, count(*) AS n FROM orders GROUP BY 1 HAVING count(*) > 1) GROUP BY n

SELECT 1 FROM (SELECT count(*) FROM {orders|nothing})

SELECT a.k, a.n, b.v FROM (SELECT {k|v} AS k, count(*) AS n FROM orders GROUP BY 1) a {JOIN|FULL JOIN} {lines|visits} b ON a.k = b.k

-- The large buckets' groups may be made apart from the others'.
SELECT * FROM (SELECT a.k, a.v / 2 AS half, count(*) AS n, sum(a.v) AS total FROM orders a
{|JOIN lines b ON a.k = b.k|FULL JOIN lines b ON a.k = b.k|LEFT JOIN everywhere b ON a.v = b.v|JOIN visits b ON a.k = b.k} GROUP BY 1, 2) g
{|WHERE n > 1|FULL JOIN (SELECT k AS other FROM lines) c ON k = other|UNION ALL SELECT k, v, 1, 1 FROM lines}

-- Grouping sets may take the groups of all their columns, and lists of numbers have phases.
SELECT v, s, grouping(v), count(*), count(k), sum(k), max(s), avg(v) FROM {orders|nothing|everywhere} GROUP BY {ROLLUP|CUBE} (v, s)

SELECT {v|1}, array_sort(array_agg(k)), percentile_cont(0.5) WITHIN GROUP (ORDER BY k) FROM {orders|nothing} GROUP BY 1
