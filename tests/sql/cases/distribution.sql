-- Where a plan that is right on one node goes wrong on many.

-- A replicated table on the preserved side.
SELECT e.k, e.v, count(a.k) FROM everywhere e {LEFT JOIN|FULL JOIN} {orders|sparse|nothing} a ON a.k {=|<} e.k GROUP BY e.k, e.v;

-- A replicated table filtered by a bucketed one.
SELECT * FROM everywhere e WHERE {EXISTS|NOT EXISTS} (SELECT 1 FROM {orders|nothing} a WHERE {a.k|a.v} = e.k);

-- A replicated table as an arm of a union.
SELECT k, count(*) FROM (SELECT k FROM orders UNION ALL {SELECT k FROM everywhere|SELECT 3|SELECT k FROM visits}) u GROUP BY k;

-- NOT IN sees a NULL or no row in another bucket.
SELECT k, count(*) FROM {orders|everywhere}
WHERE k NOT IN (SELECT k FROM {lines|visits|nothing} {|WHERE k IS NOT NULL|WHERE k = 3}) GROUP BY k;

-- IN has three values.
SELECT k, k IN (SELECT k FROM {lines|clicks|nothing}) FROM sparse;

-- The missing side of an outer join has NULL keys in every bucket.
SELECT {a.k|b.k}, count(*) FROM orders a {LEFT JOIN|RIGHT JOIN|FULL JOIN} lines b ON a.k = b.k GROUP BY 1;

-- Those NULL keys are also joined again.
SELECT count(*), count(c.v) FROM orders a LEFT JOIN lines b ON a.k = b.k LEFT JOIN orders c ON c.k IS NOT DISTINCT FROM b.k AND c.v = 1;

-- A subtotal spans buckets.
SELECT k, v, count(*) FROM {orders|nothing} GROUP BY {ROLLUP (k, v)|CUBE (k, v)|GROUPING SETS ((k), (v), ())};

-- An aggregate of no buckets has one row.
SELECT count(*), sum(v), count(DISTINCT k) FROM {orders|nothing} WHERE {k = 1000|k = 1 AND k = 2|k = NULL|false};

-- Pruning keeps every bucket that may match.
SELECT k, count(*) FROM {orders|visits}
WHERE {k IS NULL|k = 3.0|k = 3.5|k = 1 OR v = 2|k IN (1, NULL)|k NOT IN (1, 2)|k = 5000000000|k IS NOT DISTINCT FROM NULL|NOT k = 1}
GROUP BY k;

-- A limit and an offset apply once.
SELECT k, v FROM orders ORDER BY v DESC, k {LIMIT 7|LIMIT 7 OFFSET 60|OFFSET 490};

-- A limit inside a query that is read twice picks one set of rows.
WITH few AS MATERIALIZED (SELECT k, v FROM orders ORDER BY k, v LIMIT 9)
SELECT count(*) FROM few a JOIN few b ON a.k = b.k;

-- A merged USING column.
SELECT k, count(*) FROM orders {JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN} {lines|visits} USING (k) GROUP BY k;

-- A correlated count of no rows is zero.
SELECT k, (SELECT count(*) FROM {lines|visits} b WHERE b.k = a.k) FROM sparse a;

-- Equal floats share a bucket.
CREATE TABLE floats (k DOUBLE PRECISION) WITH (bucket_by = 'k', buckets = 64);
INSERT INTO floats VALUES (0), (CAST('-0' AS DOUBLE PRECISION)), (CAST('NaN' AS DOUBLE PRECISION)), (CAST('NaN' AS DOUBLE PRECISION)), (1);
SELECT count(*) FROM {floats WHERE k = 0|floats GROUP BY k|floats a JOIN floats b ON a.k = b.k};

-- Equal numbers of different types meet.
CREATE TABLE amounts (k DECIMAL(10, 2)) WITH (bucket_by = 'k', buckets = 16);
INSERT INTO amounts VALUES (1), (3), (3.5), (NULL);
SELECT a.k, count(b.k) FROM amounts a FULL JOIN {orders|visits} b ON {a.k = b.k|CAST(a.k AS DOUBLE PRECISION) = b.k|floor(a.k) = b.k} GROUP BY a.k;

-- A nested loop would compute for each row what fails, and what no pair needs.
-- rows: [(5,)]
SELECT count(*) FROM sparse l LEFT JOIN nothing r ON {100 / (l.v - 1)|l.v * 2000000000|(l.k * 1000)::SMALLINT|concat(l.v, 'x')::INTEGER} < r.v;

-- The hot key is on the side that an outer join extends with NULLs.
SELECT a.k, a.v, count(*), count(b.k), sum(b.v) FROM {lines|visits|everywhere} a {LEFT JOIN|FULL JOIN} orders b
ON a.k = b.k {|AND a.v > b.v + 2} GROUP BY a.k, a.v;

-- Or on the side that is only searched.
SELECT a.k, a.v FROM {lines|everywhere} a
WHERE {EXISTS|NOT EXISTS|a.v = 1 OR EXISTS} (SELECT 1 FROM orders b WHERE a.k = b.k {|AND a.v > b.v + 2});
