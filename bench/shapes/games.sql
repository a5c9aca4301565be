-- A games studio: titles of very different sizes, players known by long ids, matches and purchases.

-- table titles: replicated = true
SELECT 'com.studio.game' || i AS title, ['Puzzle', 'Role-playing game', 'Racing', 'Card battler'][1 + i % 4] AS genre, 'Publisher ' || i % 23 AS publisher FROM range(400) r(i);
-- table goods: replicated = true
SELECT 'sku_' || substr(md5('g' || i), 1, 10) AS sku, ['Currency pack', 'Skin', 'Season pass', 'Loot box'][1 + pick(i, 1, 4)] AS kind, (pick(i, 2, 30) / 100.0)::DECIMAL(4, 2) AS store_cut FROM range(3000) r(i);
-- table players: bucket_by = 'player', colocate_with = 'players'
SELECT md5('u' || i) AS player, DATE '2026-01-01' + pick(i, 1, 365)::INTEGER AS installed, ['organic', 'paid_social_network', 'cross_promotion', 'search_ads'][1 + pick(i, 2, 4)] AS source,
  ['ios', 'android', 'steam'][1 + pick(i, 3, 3)] AS platform FROM range(scaled(400000)) r(i);
-- table matches: bucket_by = 'player', colocate_with = 'players', sort_by = 'started'
SELECT md5('u' || who) AS player, 'com.studio.game' || popular(who, 2, 400) AS title, TIMESTAMP '2026-07-01' + to_seconds(pick(i, 3, 184 * 86400)) AS started,
  ['ranked', 'casual', 'tutorial', 'limited_time_event'][1 + pick(i, 4, 4)] AS mode, ['won', 'lost', 'abandoned'][1 + pick(i, 5, 3)] AS outcome, (1 + popular(i, 6, 300))::INTEGER AS level,
  (20 + pick(i, 7, 1500))::INTEGER AS seconds, pick(i, 8, 100000) AS score, '2.' || pick(i, 9, 12) || '.' || pick(i, 10, 4) AS build,
  CASE WHEN pick(i, 11, 200) = 0 THEN ['NullReferenceException in ', 'Out of memory in ', 'Timeout in '][1 + pick(i, 12, 3)] || 'Scene' || pick(i, 13, 90) END AS crash
  FROM (SELECT i, pick(i, 1, scaled(400000)) AS who FROM range(scaled(8000000)) r(i));
-- table purchases: bucket_by = 'player', colocate_with = 'players', sort_by = 'bought'
SELECT md5('u' || who) AS player, 'com.studio.game' || popular(who, 2, 400) AS title, 'sku_' || substr(md5('g' || popular(i, 3, 3000)), 1, 10) AS sku,
  TIMESTAMP '2026-07-01' + to_seconds(pick(i, 4, 184 * 86400)) AS bought, (0.99 + pick(i, 5, 1 + pick(i, 6, 100)))::DECIMAL(10, 2) AS price
  FROM (SELECT i, pick(i, 1, scaled(400000)) AS who FROM range(scaled(2000000)) r(i));

-- query title_players
SELECT started::DATE, count(DISTINCT player), sum(seconds) / 60 FROM matches WHERE title = {title} AND started >= {month} AND started < {day} GROUP BY 1;
-- query hard_levels
SELECT level, count(*), avg(CASE WHEN outcome = 'won' THEN 1.0 ELSE 0.0 END) FROM matches WHERE title = {title} AND mode <> 'tutorial' AND started >= {month} AND started < {day} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 30;
-- query leaderboard
SELECT player, max(score) AS best FROM matches WHERE title = {title} AND mode = 'ranked' AND started >= {quarter} AND started < {day} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;
-- query crashes
SELECT build, count(*), count(DISTINCT player) FROM matches WHERE crash LIKE '%memory%' AND started >= {month} AND started < {day} GROUP BY 1;
-- query by_genre
SELECT t.genre, m.mode, count(*), avg(m.seconds), sum(CASE WHEN m.outcome = 'abandoned' THEN 1 ELSE 0 END) FROM matches m JOIN titles t USING (title) WHERE m.started >= {week} AND m.started < {day} GROUP BY 1, 2;
-- query one_publisher
SELECT date_trunc('week', p.bought), g.kind, sum(p.price * (1 - g.store_cut)) FROM purchases p JOIN titles t USING (title) JOIN goods g USING (sku) WHERE t.publisher = 'Publisher 7' AND p.bought >= {quarter} AND p.bought < {day} GROUP BY 1, 2;
-- query return_on_ads
SELECT u.source, u.platform, count(DISTINCT u.player), sum(p.price) FROM players u LEFT JOIN purchases p ON p.player = u.player AND p.bought >= {month} WHERE u.installed >= {month} AND u.installed < {day} GROUP BY 1, 2;
-- query came_back
SELECT m.started::DATE - u.installed, count(DISTINCT u.player) FROM players u JOIN matches m USING (player) WHERE u.installed = {month} AND m.started >= {month} AND m.started < {day} GROUP BY 1;
-- query whales
SELECT player, sum(price) AS spent, count(*) FROM purchases WHERE bought >= {month} AND bought < {day} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- query mode_mix
SELECT date_trunc('day', started), sum(CASE WHEN mode = 'ranked' THEN seconds ELSE 0 END), sum(CASE WHEN mode = 'limited_time_event' THEN seconds ELSE 0 END), count(crash) FROM matches
  WHERE build IN ('2.10.0', '2.10.1', '2.11.0', '2.11.1') AND started >= {month} AND started < {day} GROUP BY 1;
