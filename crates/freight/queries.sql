-- name: account_summary
-- shape: one bucket
-- class: account
-- weight: 25
-- parameters: accounts
SELECT status, count(*) AS shipments, sum(containers) AS containers, sum(quoted) AS quoted
FROM shipments
WHERE customer_id = {customer} AND booked_on BETWEEN DATE '{year_start}' AND DATE '{last_day}'
GROUP BY status
ORDER BY status;

-- name: account_unpaid
-- shape: one bucket, co-located join, replicated table
-- class: account
-- weight: 20
-- parameters: accounts
SELECT s.shipment_id, k.carrier_name, sum(c.amount) AS unpaid
FROM shipments s
JOIN charges c ON c.customer_id = s.customer_id AND c.shipment_id = s.shipment_id
JOIN carriers k ON k.carrier_id = s.carrier_id
WHERE s.customer_id = {customer} AND NOT c.paid AND s.booked_on BETWEEN DATE '{year_start}' AND DATE '{last_day}'
GROUP BY s.shipment_id, k.carrier_name
ORDER BY unpaid DESC, s.shipment_id
LIMIT 20;

-- name: portfolio_punctuality
-- shape: about 20 buckets, co-located outer join
-- class: account
-- weight: 15
-- parameters: portfolios
SELECT u.customer_name, count(s.shipment_id) AS shipments,
       count(CASE WHEN s.delivered_on > s.promised_on THEN 1 END) AS late
FROM customers u
LEFT JOIN shipments s ON s.customer_id = u.customer_id AND s.booked_on BETWEEN DATE '{quarter_start}' AND DATE '{last_day}'
WHERE u.customer_id IN ({portfolio})
GROUP BY u.customer_name
ORDER BY u.customer_name;

-- name: daily_volume
-- shape: every bucket, two-phase aggregate
-- class: network
-- weight: 10
-- parameters: days
SELECT booked_on, count(*) AS shipments, sum(containers) AS containers, avg(weight_kg) AS mean_weight
FROM shipments
WHERE booked_on BETWEEN DATE '{month_start}' AND DATE '{last_day}' AND status <> 'cancelled'
GROUP BY booked_on
ORDER BY booked_on;

-- name: port_congestion
-- shape: every bucket, replicated table, top N
-- class: network
-- weight: 7
-- parameters: days
SELECT p.port_name, count(*) AS scans, sum(n.dwell_hours) AS dwell_hours, max(n.dwell_hours) AS longest
FROM scans n
JOIN ports p ON p.port_id = n.port_id
WHERE p.region = '{region}' AND n.scanned_at >= TIMESTAMP '{week_start} 00:00:00' AND n.scanned_at < TIMESTAMP '{last_day} 00:00:00'
GROUP BY p.port_name
ORDER BY dwell_hours DESC, p.port_name
LIMIT 10;

-- name: carrier_revenue
-- shape: every bucket, co-located join through the large bucket
-- class: network
-- weight: 8
-- parameters: days
SELECT s.carrier_id, c.kind, sum(c.amount) AS billed
FROM shipments s
JOIN charges c ON c.customer_id = s.customer_id AND c.shipment_id = s.shipment_id
WHERE s.booked_on BETWEEN DATE '{week_start}' AND DATE '{last_day}'
  AND c.charged_on BETWEEN DATE '{week_start}' AND DATE '{last_day}'
GROUP BY s.carrier_id, c.kind
ORDER BY s.carrier_id, c.kind;

-- name: top_accounts
-- shape: every bucket, co-located join, aggregate on the bucket key, top N
-- class: network
-- weight: 6
-- parameters: days
SELECT u.customer_id, u.customer_name, sum(c.amount) AS billed
FROM customers u
JOIN charges c ON c.customer_id = u.customer_id
WHERE u.region = '{region}' AND c.charged_on BETWEEN DATE '{month_start}' AND DATE '{last_day}'
GROUP BY u.customer_id, u.customer_name
ORDER BY billed DESC, u.customer_id
LIMIT 25;

-- name: claims_by_segment
-- shape: every bucket, bucket-shuffle join with NULL keys on the preserved side
-- class: network
-- weight: 3
-- parameters: days
SELECT u.segment, l.reason, count(*) AS claims, sum(l.amount) AS claimed
FROM claims l
LEFT JOIN customers u ON u.customer_id = l.customer_id
WHERE l.filed_on BETWEEN DATE '{week_start}' AND DATE '{last_day}'
GROUP BY u.segment, l.reason
ORDER BY u.segment NULLS LAST, l.reason;

-- name: lane_dwell
-- shape: every bucket, bucket-shuffle join of two large tables
-- class: network
-- weight: 3
-- parameters: days
SELECT n.milestone, count(*) AS scans, sum(n.dwell_hours) AS dwell_hours
FROM scans n
JOIN shipments s ON s.shipment_id = n.shipment_id
WHERE s.origin_port = {port} AND s.booked_on BETWEEN DATE '{month_start}' AND DATE '{last_day}'
  AND n.scanned_at >= TIMESTAMP '{month_start} 00:00:00' AND n.scanned_at < TIMESTAMP '{last_day} 00:00:00'
GROUP BY n.milestone
ORDER BY n.milestone;

-- name: claim_rate
-- shape: shuffle join, neither side bucketed on the key
-- class: adhoc
-- weight: 1
-- parameters: recent_days
SELECT s.carrier_id, count(*) AS shipments, count(l.claim_id) AS claims, sum(l.amount) AS claimed
FROM shipments s
LEFT JOIN claims l ON l.shipment_id = s.shipment_id
WHERE s.booked_on BETWEEN DATE '{quarter_start}' AND DATE '{last_day}'
GROUP BY s.carrier_id
ORDER BY s.carrier_id;

-- name: busiest_lanes
-- shape: high-cardinality shuffle, distinct count, window
-- class: adhoc
-- weight: 1
-- parameters: recent_days
SELECT origin_port, destination_port, customers
FROM (
    SELECT origin_port, destination_port, count(DISTINCT customer_id) AS customers,
           row_number() OVER (PARTITION BY origin_port ORDER BY count(DISTINCT customer_id) DESC, destination_port) AS place
    FROM shipments
    WHERE booked_on BETWEEN DATE '{quarter_start}' AND DATE '{last_day}'
    GROUP BY origin_port, destination_port
) lanes
WHERE place = 1
ORDER BY origin_port;

-- name: never_billed
-- shape: co-located anti join over a year, through the large bucket
-- class: adhoc
-- weight: 1
-- parameters: recent_days
SELECT s.status, count(*) AS shipments, sum(s.quoted) AS quoted
FROM shipments s
WHERE s.booked_on BETWEEN DATE '{year_start}' AND DATE '{last_day}'
  AND NOT EXISTS (SELECT 1 FROM charges c WHERE c.customer_id = s.customer_id AND c.shipment_id = s.shipment_id)
GROUP BY s.status
ORDER BY s.status;
