SELECT k, v, s FROM {orders|visits|prices|pairs}
WHERE {k = 3|3 = k|k = 3.0|k = 3.5|k = '3'|k IN (1, 3, 4, 5, 9)|k IN (3, NULL)|k NOT IN (1, 3, 4, 5)|k IS NULL|k = 3 OR k IS NULL|k = 3 OR v = 1|(k IS NOT DISTINCT FROM 3)|k = 3 AND v = 3|k IN (3, 4) AND v IN (1, 3)|(k = 3 AND v = 3) OR (k = 4 AND v = 1)|k IN (1, 3, 4, 5) AND k IN (3, 5, 7, 9)|k + 1 = 4|CAST(k AS DOUBLE) = 3|CAST(k AS TEXT) = '3'|k = 9999999999}

SELECT k, v, s FROM {orders|prices}
WHERE {k > 3|k >= 3.5|k < 3.5|k <= 3|k > 3 AND k >= 3|k BETWEEN 3 AND 7|k NOT BETWEEN 3 AND 7|k < 3 OR k > 12|k <= 3 OR k < 3|k < 3 OR v > 4|k > 3 OR k IS NULL|NOT k > 3|k <> 3|s >= '3'|s < '3' AND v >= 1.5}

SELECT k, s FROM words WHERE {s = '3'|s IN ('1', '3', '10', '11')|s IS NULL|s LIKE '1%'}

-- One bucket's aggregate is a row even where the bucket is not read.
SELECT * FROM (SELECT count(*) AS n FROM orders WHERE {k = 3|k = 1000|k = 1 AND k = 2}) a,
(SELECT {count(*)|v} AS m FROM {lines|visits} {|WHERE k = 3|WHERE k = 5}) b

SELECT a.v, b.v FROM orders a {JOIN|LEFT JOIN|FULL JOIN} {lines|visits} b ON {a.k = b.k|a.v = b.v} AND b.k = 3 WHERE {a.k = 3|a.k = 4|a.k IS NULL}

-- A key's values are carried across a cast, and into a subquery.
SELECT a.v, b.v FROM (SELECT * FROM {orders|prices} WHERE {k = 3|k IN (3, 4)|k = 3 OR v = 1|k = 3.5|k = 9999999}) a
{JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN} {visits|(SELECT k, count(*) AS v FROM visits GROUP BY k)} b ON a.k = b.k

SELECT v, (SELECT count(*) FROM {lines|visits} b WHERE b.k = a.k) AS n FROM orders a WHERE {k = 3|k IN (0, 3)}
