-- A website's page views: 105 columns, of which the first 25 are written out here. What is in braces is filled in.
-- A visitor's views lie together, and pages, referrers and search phrases have a long tail.
WITH drawn AS (
    SELECT id, hash(id) AS r, hash(id // 6, 1) AS v, (hash(id, 2) % 1000000) / 1e6 AS u FROM range({rows}) ids(id)
), paged AS (
    SELECT *, CAST(pow({rows} / 4, u) AS BIGINT) AS page, CAST(pow(5000, (v % 1000) / 1e3) AS INTEGER) AS site FROM drawn
)
SELECT
    CAST(r >> 1 AS BIGINT) AS view_id,
    CAST(v >> 1 AS BIGINT) AS visitor,
    site,
    DATE '2026-07-01' + CAST(v % 31 AS INTEGER) AS day,
    TIMESTAMP '2026-07-01' + to_seconds(CAST(v % 31 * 86400 + r % 86400 AS BIGINT)) AS viewed_at,
    'https://' || ['shop', 'news', 'maps', 'video', 'forum'][CAST(page % 5 + 1 AS INTEGER)] || '.example.com/'
        || md5(CAST(page AS VARCHAR))[:8 + page % 24] || '/item?id=' || page || CASE WHEN page % 997 = 0 THEN '&from=searchly' ELSE '' END AS url,
    'Page ' || page // 3 || ' of ' || md5(CAST(page // 3 AS VARCHAR))[:5 + page % 20] || CASE WHEN page % 211 = 0 THEN ' on Searchly' ELSE '' END AS title,
    CASE WHEN r % 5 = 0 THEN '' ELSE 'https://www.host' || CAST(pow(20000, (r % 1009) / 1009) AS INTEGER) || '.org/path/' || r % 4001 END AS referrer,
    CASE WHEN r % 8 > 0 THEN '' ELSE 'how to ' || md5(CAST(page AS VARCHAR))[:4 + page % 25] END AS phrase,
    CAST(CASE WHEN r % 8 > 0 THEN 0 ELSE 1 + r // 8 % 90 % (1 + r // 1024 % 90) END AS SMALLINT) AS search_engine,
    CAST(CASE WHEN r % 160 > 0 THEN 0 ELSE 1 + r // 160 % 18 END AS SMALLINT) AS ad_network,
    CAST(pow(9000, (v // 7 % 1000) / 1e3) AS INTEGER) AS region,
    CAST(v // 11 % 2147483647 AS INTEGER) AS address,
    CAST([1024, 1366, 1440, 1920, 2560, 390][CAST(v // 13 % 6 + 1 AS INTEGER)] AS SMALLINT) AS screen_width,
    CAST(600 + v // 17 % 900 AS SMALLINT) AS window_width,
    CAST(400 + v // 19 % 700 AS SMALLINT) AS window_height,
    CAST(CASE WHEN v % 18 > 0 THEN 0 ELSE 1 + v // 18 % 40 END AS SMALLINT) AS phone,
    CASE WHEN v % 18 > 0 THEN '' ELSE 'model ' || v // 18 % 160 END AS phone_model,
    CAST(r % 15 = 0 AS SMALLINT) AS is_refresh,
    CAST(r % 23 = 0 AS SMALLINT) AS is_link,
    CAST(r % 97 = 0 AS SMALLINT) AS is_download,
    CAST(r % 29 = 0 AS SMALLINT) AS is_robot,
    CAST(CAST(r // 31 % 9 AS INTEGER) - 1 AS SMALLINT) AS source,
    CAST(hash(page) >> 1 AS BIGINT) AS url_hash,
    CAST(hash(r % 1009) >> 1 AS BIGINT) AS referrer_hash,
    {others}
FROM paged
