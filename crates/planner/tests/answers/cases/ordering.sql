SELECT k, v, s FROM {orders|everywhere|nothing|lone} {|WHERE k = 3} ORDER BY {k, v, s|s DESC NULLS LAST, v, k|k + v, k, v, s} {|LIMIT 7|LIMIT 5 OFFSET 4|OFFSET 50|LIMIT 0}

SELECT count(*) FROM (SELECT {k|1} FROM {orders|everywhere} {LIMIT 7|LIMIT 7 OFFSET 56|OFFSET 3})

SELECT k, sum(v) AS total FROM {orders|words} GROUP BY k ORDER BY total DESC, k LIMIT 3

SELECT a.k, b.v FROM (SELECT k FROM orders ORDER BY k LIMIT 9) a {JOIN|LEFT JOIN|RIGHT JOIN} {lines|visits} b ON a.k = b.k

SELECT k, v, {rank()|sum(v)|count(*)|dense_rank()} OVER ({|PARTITION BY k|PARTITION BY s|PARTITION BY k, v|PARTITION BY k % 2} {|ORDER BY v DESC})
FROM {orders|pairs|everywhere}

SELECT k, v, lag(v) OVER (PARTITION BY k ORDER BY v), sum(v) OVER (PARTITION BY k ORDER BY v RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING),
       max(k) OVER (PARTITION BY v), count(*) OVER (PARTITION BY k, v), count(*) OVER ()
FROM (SELECT DISTINCT k, v FROM orders {|WHERE k = 3})

SELECT s, k FROM (SELECT s, k, {row_number()|rank()|dense_rank()} OVER (PARTITION BY s ORDER BY k DESC) AS place FROM {orders|words}) WHERE {place = 1|place <= 2|place < 3 AND k > 4|place > 2}

SELECT DISTINCT ON (k) k, v, s FROM {orders|words} ORDER BY k, v, s
-- same as
SELECT k, v, s FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY v, s) AS place FROM {}) WHERE place = 1 ORDER BY k
