-- Sorts, with ties and NULLs.
SELECT k, v, s FROM {orders|pairs|prices|nothing} ORDER BY {k, v, s|s DESC, v NULLS FIRST, k|v DESC NULLS LAST, k DESC, s}
{|LIMIT 7|OFFSET 13|LIMIT 9 OFFSET 11|LIMIT 5 OFFSET 500|LIMIT 0 OFFSET 3}

-- The statistics say 0 to 20, and these go beyond both ends.
SELECT x, k FROM (SELECT CASE WHEN v = 1 THEN 'NaN' WHEN v = 2 THEN '-Infinity' WHEN v = 4 THEN '1e300' ELSE k::text END::float8 AS x, k
FROM orders) t ORDER BY x {|DESC} {NULLS FIRST|NULLS LAST}, k LIMIT 4 OFFSET {0|9|41|55}

SELECT k + 1, upper(s) FROM (SELECT * FROM orders UNION ALL SELECT * FROM visits) t ORDER BY v, k, s {|LIMIT 30 OFFSET 20}

SELECT count(*), sum(v) FROM (SELECT k, v FROM orders ORDER BY k, v LIMIT 20 OFFSET 15) t

SELECT array_agg(v) FROM (SELECT k, v FROM orders ORDER BY k, v LIMIT 100 OFFSET 50) t

SELECT o.k, count(*) AS n FROM orders o JOIN visits USING (v) GROUP BY 1 ORDER BY n DESC, o.k OFFSET 2

-- Any rows will do, so only their number can be compared.
SELECT 1 FROM orders {LIMIT 7|OFFSET 55|LIMIT 7 OFFSET 58|LIMIT 0}

-- Windows. Rows that tie are alike in all that is selected.
SELECT k, v, {row_number()|rank()|dense_rank()|percent_rank()|ntile(7)|ntile(100)} OVER ({|PARTITION BY s} ORDER BY v DESC, k), s
FROM (SELECT k, v, CASE WHEN v > 0 THEN v % 2 END AS s FROM {orders|prices|nothing}) t

SELECT k, v, {sum(k)|count(k)|count(*)|min(k)|max(k)|sum(k) FILTER (WHERE k > 10)|sum(k::float8)} OVER ({|PARTITION BY s}
ORDER BY v {|DESC RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING}) FROM {orders|prices}

SELECT k, v, sum(v) OVER (ORDER BY k, v, s ROWS UNBOUNDED PRECEDING), rank() OVER (ORDER BY k, v), rank() OVER (ORDER BY s) FROM orders

SELECT k, {sum(v)|avg(v)|count(*)|max(k)} OVER ({|PARTITION BY s|PARTITION BY s, s}) FROM {orders|nothing|everywhere}

SELECT t.k, r FROM (SELECT k, s, rank() OVER (PARTITION BY s ORDER BY k) AS r FROM orders) t JOIN lone USING (s)

SELECT k, lag(k) OVER (ORDER BY k), rank() OVER (ORDER BY k) FROM (SELECT DISTINCT k FROM orders) t

-- Percentiles, and the kernels that they are lowered to.
SELECT {percentile_cont|percentile_disc}({0|0.25|0.5|0.9|1}) WITHIN GROUP (ORDER BY {k|k * 1.5::float8} {DESC|ASC}), count(*)
FROM orders {|GROUP BY s|WHERE k < 0}
-- same as
SELECT array_{1}(array_agg({3}), '{4}' = 'DESC', {2}::float8), count(*)
FROM orders {5}

SELECT v, percentile_cont(0.3) WITHIN GROUP (ORDER BY k), percentile_disc(0.3) WITHIN GROUP (ORDER BY k DESC),
percentile_cont(0.7) WITHIN GROUP (ORDER BY k), percentile_disc(0.5) WITHIN GROUP (ORDER BY s) FILTER (WHERE k > 15)
FROM {orders|prices|lone|everywhere} GROUP BY v
-- same as
SELECT v, array_percentile_cont(array_agg(k), false, 0.3::float8), array_percentile_disc(array_agg(k), true, 0.3::float8),
array_percentile_cont(array_agg(k), false, 0.7::float8), array_percentile_disc(array_agg(s) FILTER (WHERE k > 15), false, 0.5::float8)
FROM {} GROUP BY v
