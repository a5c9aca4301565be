-- Where DataFusion's defaults, or its serialised plans, would change an answer.

-- Our buckets are not its hash partitions, and its dynamic filters must not route by them.
SELECT count(*), sum(a.v) FROM orders a JOIN (SELECT v AS k FROM visits GROUP BY v) b ON a.k = b.k JOIN lines c ON c.k = a.k;

-- A limit above a join survives serialisation.
SELECT count(*) FROM (SELECT a.k FROM orders a {JOIN|LEFT JOIN} lines b ON a.k = b.k LIMIT 11) few;

-- The order under a limit survives serialisation.
SELECT sum(k) FROM (SELECT k FROM (SELECT k FROM orders ORDER BY k DESC NULLS LAST LIMIT 20) a ORDER BY k LIMIT 5 OFFSET 2) b;

-- A scalar subquery of several rows is an error.
-- error: 21000
SELECT k FROM sparse WHERE k = (SELECT k FROM {clicks|everywhere|lines WHERE k = 3});

-- A scalar subquery of no rows is NULL.
SELECT k, (SELECT k FROM {nothing|lines WHERE k = 2}) FROM sparse;

-- Repeated and empty grouping sets.
SELECT k, v, grouping(k), count(*) FROM {sparse|nothing} GROUP BY GROUPING SETS ((k, v), (k), (k), (), ());

-- Integer arithmetic does not wrap on a worker.
-- error: 22003
SELECT {k + 9223372036854775807|k * 9223372036854775807|v + 2147483647|-2147483647 - v} FROM orders;

-- A sum does not wrap.
-- error: 22003
SELECT CAST(sum(9223372036854775000 + k) AS BIGINT) FROM orders;

-- Decimal literals are exact.
SELECT count(*) FROM sparse WHERE v * 0.1 + 0.2 = 0.3;

-- The average of decimals has more than four further digits.
-- rows: [(True,)]
SELECT abs(avg(CAST(k AS DECIMAL(10, 0))) * 3 - 7) < 0.00001 FROM sparse WHERE k < 77;

-- The logarithm of a negative number is an error.
-- error: 2201E
SELECT ln(-v) FROM sparse;

-- The caret is a power.
SELECT v ^ 2 FROM sparse;

-- Integers divide towards zero.
-- rows: [(-2, -1, 2)]
SELECT -v / 2, -v % 2, v / 2 FROM sparse WHERE v = 5;

-- NULLs are the largest values.
-- rows: [(None,), (77,), (3,), (3,), (1,)]
SELECT k FROM sparse ORDER BY k DESC;
