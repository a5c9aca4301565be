-- Devices that report every so often: floats, short windows of time, and latest values.

-- table models: replicated = true
SELECT 'model-' || i AS model, 'Vendor ' || i % 9 AS vendor, (60 + i % 30)::DOUBLE AS hottest FROM range(120) r(i);
-- table bands: replicated = true
SELECT 'band ' || i AS band, (i * 20)::DOUBLE AS low, (i * 20 + 20)::DOUBLE AS high FROM range(6) r(i);
-- table devices: bucket_by = 'device_id', colocate_with = 'devices'
SELECT i AS device_id, 'model-' || pick(i, 1, 120) AS model, pick(i, 2, 250)::INTEGER AS plant, pick(i, 3, 20) > 0 AS active FROM range(scaled(60000)) r(i);
-- table readings: bucket_by = 'device_id', colocate_with = 'devices', sort_by = 'taken'
SELECT i % scaled(60000) AS device_id, (TIMESTAMP '2026-07-01' + to_seconds(i / scaled(60000) * 79200 + pick(i, 1, 79200)))::TIMESTAMPTZ AS taken,
  pick(i, 2, 12800)::DOUBLE / 128 AS temperature, (pick(i, 3, 400) * 0.25)::REAL AS battery, pick(i, 4, 1000000) AS bytes_sent,
  (CASE WHEN pick(i, 5, 50) = 0 THEN 1 + pick(i, 6, 12) END)::SMALLINT AS fault FROM range(200 * scaled(60000)) r(i);

-- query one_device
SELECT date_trunc('week', taken), min(temperature), avg(temperature), max(temperature) FROM readings WHERE device_id = {id} AND taken >= {quarter} GROUP BY 1;
-- query moving_average
SELECT taken, avg(temperature) OVER (ORDER BY taken ROWS 5 PRECEDING), bytes_sent - lag(bytes_sent) OVER (ORDER BY taken) FROM readings WHERE device_id = {id} AND taken >= {month} AND taken < {day};
-- query latest_of_some
SELECT DISTINCT ON (device_id) device_id, taken, temperature FROM readings WHERE device_id IN ({ids}) ORDER BY device_id, taken DESC;
-- query latest_low_battery
SELECT d.plant, count(*) FROM (SELECT device_id, battery, row_number() OVER (PARTITION BY device_id ORDER BY taken DESC) AS age FROM readings WHERE taken >= {week} AND taken < {day}) r
JOIN devices d USING (device_id) WHERE age = 1 AND battery < 10 GROUP BY 1;
-- query hourly
SELECT date_trunc('hour', taken), avg(temperature), stddev(temperature), max(battery), sum(bytes_sent) FROM readings WHERE taken >= {week} AND taken < {day} GROUP BY 1;
-- query one_plant
SELECT date_trunc('day', taken), avg(temperature) FROM readings r JOIN devices d USING (device_id) WHERE d.plant = {n} AND taken >= {month} AND taken < {day} GROUP BY 1;
-- query too_hot
SELECT m.vendor, count(DISTINCT r.device_id), max(r.temperature) FROM readings r JOIN devices d USING (device_id) JOIN models m USING (model)
WHERE r.temperature > m.hottest AND d.active AND taken >= {week} AND taken < {day} GROUP BY 1;
-- query hottest
SELECT device_id, taken, temperature FROM readings WHERE temperature > 99 AND taken >= {month} AND taken < {day} ORDER BY temperature DESC, taken, device_id LIMIT 25;
-- query histogram
SELECT floor(temperature / 5) * 5, count(*) FROM readings WHERE taken >= {month} AND taken < {day} GROUP BY 1;
-- query in_bands
SELECT b.band, count(*) FROM readings r JOIN bands b ON r.temperature >= b.low AND r.temperature < b.high WHERE taken >= {week} AND taken < {day} GROUP BY 1;
-- query never_faulty
SELECT count(*) FROM devices WHERE active AND device_id NOT IN (SELECT device_id FROM readings WHERE fault IS NOT NULL AND taken >= {month} AND taken < {day});
-- query daily_median
SELECT taken::DATE, median(temperature) FROM readings WHERE taken >= {week} AND taken < {day} GROUP BY 1;
-- query freshness
SELECT max(taken), count(*) FROM readings WHERE taken < {day};
-- query lately
SELECT fault, count(*) FROM readings WHERE taken > now() - (current_date - {week}) * INTERVAL '1 day' - INTERVAL '1 day' AND taken >= {week} AND taken < {day} AND fault > 0 GROUP BY 1;
-- query above_own_mean
SELECT count(*) FROM (SELECT temperature, avg(temperature) OVER (PARTITION BY device_id) AS m FROM readings WHERE taken >= {week} AND taken < {day}) t WHERE temperature > m + 30.001;
