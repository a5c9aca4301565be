-- One small bucket is one fragment, whatever is done with it.
SELECT status, rank() OVER (ORDER BY count(*)), (SELECT sum(amount) FROM charges WHERE customer_id = 7)
FROM shipments WHERE customer_id = 7 GROUP BY status

-- One large bucket gets a merge step, and a column to be split by.
SELECT count(*) FROM events WHERE user_id = 1

-- So does an aggregate on the bucket key, where a bucket is large.
SELECT user_id, count(*) FROM events GROUP BY user_id ORDER BY 2 DESC LIMIT 10

-- Unless it is grouped by more.
SELECT user_id, session_id, count(*) FROM events GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10

-- A join on the bucket key alone is split on its larger side.
SELECT country, count(*) FROM events JOIN users USING (user_id) GROUP BY country

-- But not by repeating its preserved side: an earlier fragment finds which of the hot bucket's rows have a match.
SELECT country, count(kind) FROM users LEFT JOIN events USING (user_id) GROUP BY country

-- Which is all that an anti join needs of that bucket.
SELECT count(*) FROM users u WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.user_id = u.user_id AND kind > country)

-- A bucket that is large on both sides is split by its keys.
SELECT count(kind) FROM devices LEFT JOIN events USING (user_id)

-- Buckets are pruned through OR and IS NULL.
SELECT count(*) FROM shipments WHERE customer_id = 7 OR customer_id IN (8, 9) OR customer_id IS NULL

-- And through a join of INTEGER with BIGINT.
SELECT country, segment FROM users JOIN customers ON user_id = customer_id WHERE user_id = 7

-- And into a subquery.
SELECT customer_name, (SELECT count(*) FROM shipments s WHERE s.customer_id = u.customer_id) FROM customers u WHERE customer_id = 7

-- A small table is broadcast.
SELECT count(*) FROM shipments s JOIN claims l USING (shipment_id) WHERE l.filed_on = DATE '2026-05-01' AND reason = 'loss'

-- NULL keys that cannot match are not sent.
SELECT segment, count(*) FROM claims JOIN customers USING (customer_id) GROUP BY segment

-- A replicated preserved side is sent like any other.
SELECT port_name FROM ports p WHERE NOT EXISTS (SELECT 1 FROM scans n WHERE n.port_id = p.port_id)

-- A small side's keys filter the large one below its aggregate.
SELECT l.claim_id FROM claims l WHERE l.claim_id IN (5, 6, 7)
AND l.amount > (SELECT sum(c.amount) FROM charges c WHERE c.shipment_id = l.shipment_id)

-- Joins are ordered, and not crossed.
SELECT count(*) FROM scans n, customers u, ports p, shipments s
WHERE n.shipment_id = s.shipment_id AND s.customer_id = u.customer_id AND p.port_id = n.port_id AND u.manager_id = 5 AND p.region = 'Gulf'

-- NOT IN is an anti join, and two facts that all instances are told.
SELECT count(*) FROM customers WHERE customer_id NOT IN (SELECT customer_id FROM claims)

-- The arms of a union aggregate where they are.
SELECT month, sum(amount) FROM (
  SELECT date_trunc('month', charged_on) AS month, amount FROM charges
  UNION ALL SELECT date_trunc('month', filed_on), -amount FROM claims) GROUP BY month

-- Many distinct values do not meet on one node.
SELECT count(*), count(DISTINCT shipment_id) FROM charges

-- A WITH query that is used twice is run once.
WITH busy AS (SELECT origin_port, count(*) AS n FROM shipments GROUP BY origin_port)
SELECT origin_port FROM busy WHERE n = (SELECT max(n) FROM busy)

-- Only the first rows of each partition are sent.
SELECT * FROM (SELECT shipment_id, rank() OVER (PARTITION BY origin_port ORDER BY shipment_id) AS r FROM shipments) t
WHERE r <= 3

-- Events are grouped before a calendar is joined to them.
SELECT day, count(charged_on), sum(amount)
FROM (VALUES (DATE '2026-12-01'), (DATE '2026-12-02')) calendar (day) LEFT JOIN charges ON charged_on = day GROUP BY day

-- Each run counts its own values of the bucket key.
SELECT origin_port, count(*), count(DISTINCT customer_id) FROM shipments WHERE booked_on = DATE '2026-12-01' GROUP BY 1

-- A truncated date is a range of dates.
SELECT count(*) FROM shipments WHERE date_trunc('month', booked_on) = DATE '2026-11-01'

-- Grouping sets are made from the groups of all their columns.
SELECT status, carrier_id, sum(containers) FROM shipments GROUP BY ROLLUP (status, carrier_id)

-- The values of a percentile travel as counts.
SELECT booked_on, percentile_cont(0.9) WITHIN GROUP (ORDER BY containers) FROM shipments WHERE booked_on > DATE '2026-12-20' GROUP BY 1

-- A run looks its few rows up in a large replicated table, and not the other way round.
SELECT p.port_name, count(*) FROM shipments s JOIN (SELECT port_name, port_id * 1000 + carrier_id AS n FROM ports, carriers) p ON p.n = s.origin_port
WHERE s.booked_on = DATE '2026-12-20' GROUP BY 1

-- A scalar subquery, a mark and a window all run on our own operators.
SELECT status, rank() OVER (PARTITION BY customer_id ORDER BY quoted), EXISTS (SELECT 1 FROM charges c WHERE c.customer_id = s.customer_id)
FROM shipments s WHERE booked_on > (SELECT max(filed_on) FROM claims)

-- A year and a month are a range of days.
SELECT count(*) FROM shipments WHERE extract(year FROM booked_on) = 2026 AND extract(month FROM booked_on) = 2

-- Two periods are a list of days.
SELECT count(*) FROM shipments WHERE booked_on BETWEEN '2025-03-01' AND '2025-03-03' OR booked_on BETWEEN '2026-03-01' AND '2026-03-03'

-- Two tables are crossed first, so that a key that is made of both can be hashed.
SELECT count(*) FROM claims a, claims b, generate_series(1, 7) back(n) WHERE b.claim_id = a.claim_id - back.n

-- An average in a correlated subquery is computed once for each group, and its join is an inner one.
SELECT count(*) FROM claims a WHERE amount > (SELECT 1.2 * avg(amount) FROM claims b WHERE b.filed_on = a.filed_on)

-- Even of a few thousand rows, only the first are looked up in a large table.
SELECT happened_at, country FROM events e LEFT JOIN users u ON u.user_id = e.session_id WHERE e.user_id IN (2, 3, 4)
ORDER BY happened_at DESC LIMIT 20

-- Sets stay with their groups, if those are many and each in one bucket.
SELECT customer_id, charged_on, count(DISTINCT kind), count(DISTINCT shipment_id), sum(amount) FROM charges GROUP BY 1, 2

-- A top N with "others" has few groups, which are neither shuffled nor sorted in ranges.
SELECT CASE WHEN top.n IS NULL THEN 'Others' ELSE c.customer_name END, count(*) FROM customers c
LEFT JOIN (SELECT customer_name, count(*) AS n FROM customers GROUP BY 1 ORDER BY 2, 1 LIMIT 5) top USING (customer_name)
GROUP BY 1 ORDER BY 2
