-- A shop: orders, their lines and returns, and a star of dimensions. `pick(i, salt, n)` is a number below n.

-- table stores: replicated = true
SELECT i::INTEGER AS store_id, 'Store number ' || i AS store_name, ['north', 'south', 'east', 'west', 'central'][1 + i % 5] AS region,
  'City ' || i % 60 AS city FROM range(400) r(i);
-- table products: replicated = true
SELECT i::INTEGER AS product_id, 'SKU-' || (100000 + i) AS sku, 'category ' || pick(i, 1, 24) AS category, 'Brand of the house ' || pick(i, 2, 300) AS brand,
  (1 + pick(i, 3, 9000) * 0.01)::DECIMAL(10,2) AS cost FROM range(20000) r(i);
-- table calendar: replicated = true
SELECT DATE '2026-01-01' + i::INTEGER AS day, (i / 7)::INTEGER AS week, (1 + i / 92)::SMALLINT AS quarter, i % 7 IN (2, 3) AS weekend FROM range(365) r(i);
-- table shoppers: bucket_by = 'shopper_id', colocate_with = 'shoppers'
SELECT i AS shopper_id, 'shopper' || i || '@example.com' AS email, ['basic', 'silver', 'gold'][1 + pick(i, 1, 3)] AS tier,
  DATE '2026-01-01' + pick(i, 2, 365)::INTEGER AS joined_on FROM range(scaled(400000)) r(i);
-- table orders: bucket_by = 'order_id', colocate_with = 'orders', sort_by = 'ordered_on'
SELECT i AS order_id, pick(i, 1, scaled(400000)) AS shopper_id, pick(i, 2, 400)::INTEGER AS store_id, DATE '2026-01-01' + pick(i, 3, 365)::INTEGER AS ordered_on,
  ['web', 'app', 'store', 'phone'][1 + pick(i, 4, 4)] AS channel, (5 + pick(i, 5, 50000) * 0.01)::DECIMAL(12,2) AS total,
  CASE WHEN pick(i, 6, 5) = 0 THEN 'PROMO-' || pick(i, 7, 40) END AS coupon FROM range(scaled(4000000)) r(i);
-- table lines: bucket_by = 'order_id', colocate_with = 'orders', sort_by = 'ordered_on'
SELECT i / 3 AS order_id, (i % 3)::SMALLINT AS line, DATE '2026-01-01' + pick(i / 3, 3, 365)::INTEGER AS ordered_on, pick(i, 8, 1 + pick(i, 9, 20000))::INTEGER AS product_id,
  (1 + pick(i, 10, 5))::INTEGER AS quantity, (1 + pick(i, 11, 20000) * 0.01)::DECIMAL(10,2) AS price, (pick(i, 12, 30) * 0.01)::DECIMAL(4,2) AS discount FROM range(3 * scaled(4000000)) r(i);
-- table returns: bucket_by = 'order_id', colocate_with = 'orders', sort_by = 'returned_on'
SELECT i / 3 AS order_id, (i % 3)::SMALLINT AS line, DATE '2026-01-01' + (pick(i / 3, 3, 365) + pick(i, 13, 14))::INTEGER AS returned_on,
  ['damaged in transit', 'wrong size', 'changed their mind', 'late'][1 + pick(i, 14, 4)] AS reason, (pick(i, 15, 9000) * 0.01)::DECIMAL(10,2) AS refund
FROM range(3 * scaled(4000000)) r(i) WHERE pick(i, 16, 15) = 0;

-- query order_page
SELECT l.line, p.sku, p.brand, l.quantity * l.price AS amount FROM lines l JOIN products p USING (product_id) WHERE l.order_id = {id} ORDER BY 1;
-- query shopper_history
SELECT order_id, ordered_on, total FROM orders WHERE shopper_id = {id} ORDER BY ordered_on DESC, order_id LIMIT 20;
-- query headline
SELECT count(*), sum(total), avg(total), count(DISTINCT shopper_id) FROM orders WHERE ordered_on BETWEEN {week} AND {day};
-- query net_by_category
SELECT p.category, sum(l.quantity * l.price * (1 - l.discount)) AS net, sum(l.quantity * (l.price - p.cost)) AS margin
FROM lines l JOIN products p USING (product_id) WHERE l.ordered_on BETWEEN {month} AND {day} GROUP BY 1;
-- query star
SELECT s.region, p.brand, sum(l.quantity * l.price) AS sales FROM lines l JOIN orders o USING (order_id) JOIN stores s USING (store_id) JOIN products p USING (product_id)
WHERE o.ordered_on BETWEEN {week} AND {day} AND p.category = 'category 7' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;
-- query by_calendar
SELECT c.week, c.weekend, sum(o.total) FROM orders o JOIN calendar c ON c.day = o.ordered_on WHERE c.week BETWEEN {n} AND {n} + 3 GROUP BY 1, 2;
-- query channel_pivot
SELECT date_trunc('week', ordered_on)::DATE, sum(CASE WHEN channel = 'web' THEN total ELSE 0 END), sum(CASE WHEN channel = 'app' THEN total ELSE 0 END),
  count(*) FILTER (WHERE coupon IS NOT NULL) FROM orders WHERE ordered_on BETWEEN {quarter} AND {day} GROUP BY 1;
-- query running_total
SELECT ordered_on, sum(sum(total)) OVER (ORDER BY ordered_on), sum(total) - lag(sum(total), 7) OVER (ORDER BY ordered_on)
FROM orders WHERE ordered_on BETWEEN {month} AND {day} GROUP BY 1;
-- query best_in_category
SELECT * FROM (SELECT p.category, p.sku, sum(l.quantity) AS sold, row_number() OVER (PARTITION BY p.category ORDER BY sum(l.quantity) DESC, p.sku) AS place
  FROM lines l JOIN products p USING (product_id) WHERE l.ordered_on BETWEEN {week} AND {day} GROUP BY 1, 2) t WHERE place <= 3;
-- query rollup
SELECT s.region, o.channel, count(*), sum(o.total) FROM orders o JOIN stores s USING (store_id) WHERE o.ordered_on BETWEEN {month} AND {day} GROUP BY ROLLUP (1, 2);
-- query return_rate
SELECT p.category, count(*), count(r.order_id), sum(r.refund) FROM lines l JOIN products p USING (product_id) LEFT JOIN returns r ON r.order_id = l.order_id AND r.line = l.line
WHERE l.ordered_on BETWEEN {week} AND {day} GROUP BY 1;
-- query had_returns
SELECT channel, count(*), sum(CASE WHEN EXISTS (SELECT 1 FROM returns r WHERE r.order_id = o.order_id) THEN 1 ELSE 0 END) FROM orders o
WHERE ordered_on BETWEEN {week} AND {day} GROUP BY 1;
-- query cash_flow
SELECT day, sum(amount) FROM (SELECT ordered_on AS day, total AS amount FROM orders UNION ALL SELECT returned_on, -refund FROM returns) t
WHERE day BETWEEN {month} AND {day} GROUP BY 1;
-- query by_tier
SELECT u.tier, count(*), sum(o.total) FROM orders o JOIN shoppers u USING (shopper_id) WHERE o.ordered_on BETWEEN {week} AND {day} GROUP BY 1;
-- query above_average
SELECT store_id, count(*) FROM orders WHERE ordered_on BETWEEN {week} AND {day}
  AND total > (SELECT 1.5 * avg(total) FROM orders WHERE ordered_on BETWEEN {month} AND {day}) GROUP BY 1;
-- query against_last_week
WITH recent AS (SELECT store_id, sum(total) AS sales FROM orders WHERE ordered_on > {week} AND ordered_on <= {day} GROUP BY 1),
  earlier AS (SELECT store_id, sum(total) AS sales FROM orders WHERE ordered_on > {week} - 7 AND ordered_on <= {week} GROUP BY 1)
SELECT s.store_name, r.sales - e.sales FROM recent r JOIN earlier e USING (store_id) JOIN stores s USING (store_id) ORDER BY 2 DESC, 1 LIMIT 10;
-- query some_products
SELECT product_id, count(DISTINCT order_id), sum(quantity) FROM lines WHERE product_id IN ({ids}) AND ordered_on BETWEEN {quarter} AND {day} GROUP BY 1;
-- query one_month
SELECT channel, round(avg(total), 2) FROM orders WHERE extract(year FROM ordered_on) = 2026 AND extract(month FROM ordered_on) = 1 + {n} % 12 GROUP BY 1;
-- query monthly_text
SELECT to_char(ordered_on, 'YYYY-MM'), coalesce(coupon, 'none'), sum(total) FROM orders WHERE ordered_on BETWEEN {month} AND {day} GROUP BY 1, 2;
-- query latest_week
SELECT channel, sum(total) FROM orders WHERE ordered_on > (SELECT max(day) - 7 FROM calendar WHERE day <= {day}) AND ordered_on <= {day} GROUP BY 1;
-- query two_periods
SELECT channel, sum(total) FILTER (WHERE ordered_on > {week}), sum(total) FILTER (WHERE ordered_on < {quarter}) FROM orders WHERE ordered_on BETWEEN {week} AND {day} OR ordered_on BETWEEN {week} - 250 AND {day} - 250 GROUP BY 1;
