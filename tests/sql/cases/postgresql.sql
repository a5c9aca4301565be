-- Found by putting the same queries to PostgreSQL, and some from its own regression suite.

-- A LIMIT around a sorted query took any rows.
SELECT k FROM (SELECT DISTINCT k FROM orders WHERE k IS NOT NULL ORDER BY k DESC) AS x {LIMIT 3|OFFSET 36|WHERE k % 2 = 0 LIMIT 3};

-- So did one around a sorted WITH query, with the count that pages need.
-- rows: [(38, 39), (37, 39)]
WITH x AS (SELECT DISTINCT k FROM orders WHERE k IS NOT NULL ORDER BY k DESC) SELECT k, count(*) OVER () FROM x LIMIT 2;

-- Lists over a sorted subquery were in any order.
-- rows: [([5, 4, 3, 2, 1], '54321')]
SELECT array_agg(v), string_agg(v::text, '') FROM (SELECT v FROM sparse ORDER BY k DESC, v DESC {|LIMIT 9}) AS x;

-- Rows of a sorted subquery were numbered in any order.
-- rows: [(5, 1, None), (4, 2, 5), (3, 3, 4), (2, 4, 3), (1, 5, 2)]
SELECT v, row_number() OVER (), lag(v) OVER () FROM (SELECT v FROM sparse ORDER BY v DESC) AS x;

-- A position in DISTINCT ON was a constant, and left one row.
SELECT DISTINCT ON ({1|1, 2}) v, v + 1 FROM orders;

-- An aggregate of outer columns alone was taken for the subquery's.
-- error: 0A000
SELECT (SELECT {max(o.v)|count(*) FILTER (WHERE o.v > 1)} FROM everywhere) FROM orders o;

-- INTERSECT and EXCEPT kept the left side's type.
-- rows: [(1.5,)]
SELECT CAST(v / 2 AS DOUBLE PRECISION)
FROM (SELECT v FROM sparse WHERE v IN (3, 4) {INTERSECT SELECT 3.0|EXCEPT SELECT 4.0|EXCEPT ALL SELECT CAST(4 AS REAL)}) AS x;

-- A random value in coalesce was drawn once to test it, and again to give it.
-- rows: [(0,)]
SELECT count(*) FROM orders WHERE coalesce(CASE WHEN random() < 0.5 THEN 1 END, 2) + v * 0 IS NULL AND v IS NOT NULL;

-- A subquery in VALUES was an internal error.
SELECT * FROM (VALUES ((SELECT max(k) FROM orders)), (1)) AS x (k);

-- VALUES as the list of IN.
SELECT k, v FROM sparse WHERE {k IN (VALUES (1), (3))|k NOT IN (VALUES (1), (3))|(k, v) IN (VALUES (1, 1), (3, 3))};

-- A row is NOT IN a subquery only if some field surely differs from that of each member.
-- rows: [(4,)]
SELECT v FROM sparse WHERE (k, v) NOT IN (SELECT k, v FROM everywhere);

-- ARRAY of a subquery is sorted, and empty for no rows.
-- rows: [(1, [1]), (2, [3, 2]), (3, [3, 2]), (4, []), (5, [])]
SELECT v, ARRAY(SELECT e.v FROM everywhere e WHERE e.k = s.k ORDER BY e.v DESC) FROM sparse s;

-- Rows for each row of another table.
-- rows: [(1, 1), (2, 1), (2, 2)]
SELECT v, n FROM sparse, {generate_series(1, v)|unnest(CASE v WHEN 1 THEN ARRAY[1] ELSE ARRAY[1, 2] END)} AS n WHERE v < 3;

-- A calendar between the ends of the data.
-- rows: [(9,)]
SELECT count(*)
FROM generate_series((SELECT DATE '2026-01-01' + min(v) FROM sparse), (SELECT DATE '2026-01-01' + max(v) FROM sparse), '12 hours');

-- A subquery's own column comes before a merged one.
SELECT k FROM sparse FULL JOIN everywhere USING (k) WHERE k IN (SELECT k FROM lines);

-- Keys in brackets.
SELECT k, v, count(*) FROM sparse GROUP BY {(k, v)|ROLLUP ((k, v))|CUBE ((k, v), k % 2)};

-- ORDER BY repeats an output, or names the column that an alias hides.
SELECT {DISTINCT -v AS w FROM sparse ORDER BY -v|-v AS v FROM sparse ORDER BY sparse.v};

-- Aggregates that need their rows in different orders.
SELECT {k,|} string_agg(v::text, '' ORDER BY v), string_agg(v::text, '' ORDER BY v DESC), array_agg(v ORDER BY -v)
FROM orders GROUP BY k;

-- A function in the FROM of a subquery, on the outer row.
-- rows: [(1, 2), (2, 5), (3, 6), (4, 81), (5, 5)]
SELECT v, (SELECT sum(n) FROM unnest(ARRAY[k, v]) AS n) FROM sparse WHERE v = ANY (ARRAY(SELECT v FROM everywhere));

-- DataFusion would pass over WITH ORDINALITY.
-- error: 0A000
SELECT * FROM {unnest(ARRAY[1, 2])|generate_series(1, 2)} WITH ORDINALITY;

-- Two aggregates that differ only inside their subqueries had one name.
SELECT {sum(CASE WHEN k IN (SELECT k FROM lines) THEN 1 END), sum(CASE WHEN k IN (SELECT k FROM sparse) THEN 1 END)|
count(*) FILTER (WHERE EXISTS (SELECT 1 FROM lines l WHERE l.k = o.k)), count(*) FILTER (WHERE EXISTS (SELECT 1 FROM lines l WHERE l.v = o.k))}
FROM orders o;

-- The order that a list takes over has one key twice.
-- rows: [([5, 4, 3, 2, 1],), ([5, 4, 3, 2, 1],)]
SELECT array_agg(a) FROM (SELECT v AS a, v AS b, 1 AS c FROM sparse ORDER BY a DESC, b) AS x GROUP BY ROLLUP (c);

-- A subquery in ORDER BY refers to a column that is not selected.
-- rows: [(2,), (3,), (1,)]
SELECT v FROM sparse s ORDER BY (SELECT count(*) FROM orders o WHERE o.k = s.k) DESC, v LIMIT 3;

-- A scalar subquery with no row was not taken for NULL, since its column could not be.
SELECT v FROM sparse s WHERE {v NOT IN (SELECT (SELECT count(*) FROM orders o WHERE o.k = e.k GROUP BY k) FROM everywhere e)|
(SELECT count(*) FROM orders o WHERE o.k = s.k GROUP BY k) NOT IN (SELECT 1000)};

-- Sorted rows keep their order under a subquery's filter or value.
-- rows: [(3, 3)]
SELECT k, v FROM (SELECT k, v FROM sparse ORDER BY v DESC) AS x
WHERE {k IN (SELECT k FROM lines)|EXISTS (SELECT 1 FROM lines l WHERE l.k = x.k) OR v = 1|0 < (SELECT count(*) FROM lines l WHERE l.k = x.k)} LIMIT 1;

-- The first of a list over a sorted subquery.
-- rows: [(5,)]
SELECT (array_agg(v))[1] FROM (SELECT v FROM sparse ORDER BY v DESC) AS x;

-- A recursive query reads a table, but none of its columns.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r, sparse WHERE n < 3) SELECT n, count(*) FROM r GROUP BY n;
