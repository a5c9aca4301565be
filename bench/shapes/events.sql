-- Product analytics: text keys, a bucket key of two columns, and timestamps.

-- table campaigns: replicated = true
SELECT 'cmp-' || i AS campaign, ['search', 'social', 'display', 'email'][1 + i % 4] AS medium, 'Advertiser number ' || i % 70 AS advertiser FROM range(1500) r(i);
-- table visitors: bucket_by = 'site,visitor', colocate_with = 'visitors'
SELECT (i % 40)::INTEGER AS site, substr(md5(i::VARCHAR), 1, 20) AS visitor, ['free', 'team', 'business'][1 + pick(i, 1, 3)] AS plan,
  DATE '2026-01-01' + pick(i, 2, 365)::INTEGER AS first_seen FROM range(scaled(500000)) r(i);
-- table events: bucket_by = 'site,visitor', colocate_with = 'visitors', sort_by = 'happened'
SELECT (who % 40)::INTEGER AS site, substr(md5(who::VARCHAR), 1, 20) AS visitor, i / 6 AS visit,
  TIMESTAMP '2026-01-01' + to_seconds(pick(i / 6, 2, 365 * 86400) + i % 6 * 40) AS happened,
  ['view', 'view', 'view', 'view', 'click', 'click', 'cart', 'purchase'][1 + pick(i, 3, 8)] AS action,
  '/' || ['docs', 'pricing', 'blog', 'shop/items'][1 + pick(i, 4, 4)] || '/page-' || pick(i, 5, 1 + pick(i, 6, 500)) AS path,
  ['US', 'DE', 'GB', 'FR', 'IN', 'BR', 'JP', 'CA'][1 + pick(who, 7, 8)] AS country, pick(who, 8, 3) = 0 AS mobile,
  CASE WHEN pick(i / 6, 9, 3) = 0 THEN 'cmp-' || pick(i / 6, 10, 1500) END AS campaign, (20 + pick(i, 11, 1 + pick(i, 12, 4000)))::INTEGER AS load_ms,
  pick(i, 13, 10000)::DOUBLE / 64 AS revenue FROM (SELECT i, pick(i / 6, 1, scaled(500000)) AS who FROM range(scaled(12000000)) r(i));

-- query site_overview
SELECT happened::DATE, count(*), count(DISTINCT visitor), count(DISTINCT visit) FROM events WHERE site = {n} AND happened >= {month} AND happened < {day} GROUP BY 1;
-- query daily_visitors
SELECT date_trunc('day', happened), count(DISTINCT visitor) FROM events WHERE happened >= {week} AND happened < {day} GROUP BY 1;
-- query by_device
SELECT country, mobile, count(*), avg(load_ms), sum(revenue) FILTER (WHERE action = 'purchase') FROM events WHERE happened >= {month} AND happened < {day} GROUP BY 1, 2;
-- query top_pages
SELECT path, count(*) FROM events WHERE action = 'view' AND path LIKE '/docs/%' AND happened >= {month} AND happened < {day} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- query search_pages
SELECT split_part(path, '/', 2), count(*) FROM events WHERE path ILIKE '%page-1%' AND country IN ('DE', 'FR', 'GB') AND happened >= {week} AND happened < {day} GROUP BY 1;
-- query by_medium
SELECT c.medium, count(*) FILTER (WHERE action = 'click'), sum(revenue) FROM events e JOIN campaigns c USING (campaign) WHERE happened >= {month} AND happened < {day} GROUP BY 1;
-- query by_plan
SELECT v.plan, e.action, count(*) FROM events e JOIN visitors v USING (site, visitor) WHERE happened >= {week} AND happened < {day} GROUP BY 1, 2;
-- query funnel
SELECT count(viewed), count(*) FILTER (WHERE carted > viewed), count(*) FILTER (WHERE bought > carted AND carted > viewed) FROM (
  SELECT min(CASE WHEN action = 'view' THEN happened END) AS viewed, min(CASE WHEN action = 'cart' THEN happened END) AS carted, max(CASE WHEN action = 'purchase' THEN happened END) AS bought
  FROM events WHERE happened >= {week} AND happened < {day} GROUP BY site, visitor) t;
-- query load_percentiles
SELECT country, percentile_cont(0.5) WITHIN GROUP (ORDER BY load_ms), percentile_cont(0.95) WITHIN GROUP (ORDER BY load_ms) FROM events WHERE happened >= {week} AND happened < {day} GROUP BY 1;
-- query retention
SELECT date_trunc('month', v.first_seen)::DATE, count(*) FROM visitors v WHERE v.first_seen >= {quarter}
  AND EXISTS (SELECT 1 FROM events e WHERE e.site = v.site AND e.visitor = v.visitor AND e.happened >= {week} AND e.happened < {day}) GROUP BY 1;
-- query next_action
SELECT action, next, count(*) FROM (SELECT action, lead(action) OVER (PARTITION BY site, visitor ORDER BY happened, visit) AS next
  FROM events WHERE happened >= {week} AND happened < {day}) t GROUP BY 1, 2;
-- query live_feed
SELECT happened, visitor, action, path FROM events WHERE site = {n} AND happened < {day} ORDER BY happened DESC, visitor LIMIT 50;
-- query visit_lengths
SELECT events, count(*) FROM (SELECT count(*) AS events FROM events WHERE action <> 'view' AND happened >= {week} AND happened < {day} GROUP BY visit) t GROUP BY 1;
-- query hour_of_week
SELECT extract(dow FROM happened), extract(hour FROM happened), count(*) FROM events WHERE happened::DATE BETWEEN {month} AND {day} GROUP BY 1, 2;
-- query filter_values
SELECT DISTINCT country, action FROM events WHERE date_trunc('month', happened) = date_trunc('month', {day});
-- query share_of_country
SELECT country, count(DISTINCT visitor), count(DISTINCT campaign), count(*)::DOUBLE PRECISION / sum(count(*)) OVER () FROM events WHERE happened >= {week} AND happened < {day} GROUP BY 1;
