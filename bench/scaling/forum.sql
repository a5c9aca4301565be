-- A host of forums: one giant forum, a few members who post most, long links, and tables that are bucketed apart.

-- table forums: bucket_by = 'forum', colocate_with = 'forums'
SELECT i AS forum, ['games', 'cooking', 'travel', 'code', 'sport', 'music'][1 + pick(i, 1, 6)] AS topic FROM range(50000) r(i);
-- table members: bucket_by = 'member', colocate_with = 'members'
SELECT i AS member, 'country-' || popular(i, 2, 120) AS country, pick(i, 3, 5)::INTEGER AS level FROM range(scaled(300000)) r(i);
-- table posts: bucket_by = 'forum', colocate_with = 'forums', sort_by = 'posted'
SELECT i AS post, CASE WHEN pick(i, 1, 50) = 0 THEN 0 ELSE pick(i, 2, 50000) END AS forum,
  CASE WHEN pick(i, 3, 8) = 0 THEN 0 ELSE popular(i, 4, scaled(300000)) END AS member,
  DATE '2026-01-01' + (i * 365 / scaled(4000000))::INTEGER AS posted, pick(i, 5, 1 + pick(i, 6, 900))::INTEGER AS score,
  'https://www.site-' || page % 300 || '.example/articles/2026/' || md5(page::VARCHAR) || '?utm_source=forum&utm_medium=link' AS link
  FROM (SELECT i, popular(i, 7, scaled(500000)) AS page FROM range(scaled(4000000)) r(i));
-- table votes: bucket_by = 'vote', colocate_with = 'votes', sort_by = 'voted'
SELECT i AS vote, CASE WHEN pick(i, 1, 4) = 0 THEN post - post % 200000 ELSE post END AS post,
  popular(i, 2, scaled(300000)) AS member, DATE '2026-01-01' + (post * 365 / scaled(4000000))::INTEGER AS voted,
  (pick(i, 3, 500) / 100.0)::DECIMAL(8, 2) AS tip FROM (SELECT i, pick(i, 4, scaled(4000000)) AS post FROM range(scaled(1500000)) r(i));

-- query one_forum: 25
SELECT posted, count(*), count(DISTINCT member), sum(score) FROM posts WHERE forum = {tenant} AND posted >= {quarter} AND posted < {day} GROUP BY 1;
-- query giant_forum: 20
SELECT member, count(*), max(gap) FROM (SELECT member, post - lag(post) OVER (PARTITION BY member ORDER BY post) AS gap
  FROM posts WHERE forum = 0 AND posted < {day}) p GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- query by_topic: 15
SELECT topic, count(*), sum(score) FROM posts JOIN forums USING (forum) WHERE posted >= {quarter} AND posted < {day} GROUP BY 1;
-- query hot_members: 10
SELECT country, count(*), sum(score) FROM posts JOIN members USING (member) WHERE posted >= {quarter} AND posted < {day} GROUP BY 1;
-- query top_links: 8
SELECT link, count(*), sum(score) FROM posts WHERE posted >= {month} AND posted < {day} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- query best_of_each: 8
SELECT place, count(*), sum(score) FROM (SELECT score, row_number() OVER (PARTITION BY member ORDER BY score DESC, post) AS place
  FROM posts WHERE posted >= {month} AND posted < {day}) p WHERE place <= 3 GROUP BY 1;
-- query spread: 7
SELECT forums, count(*) FROM (SELECT member, count(DISTINCT forum) AS forums FROM posts WHERE posted >= {month} AND posted < {day} GROUP BY 1) m
  GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- query tips_abroad: 4
SELECT a.country, count(*), sum(tip) FROM votes v JOIN posts p USING (post) JOIN members a ON a.member = p.member JOIN members b ON b.member = v.member
  WHERE voted >= {month} AND voted < {day} AND posted >= {month} AND posted < {day} AND a.country <> b.country GROUP BY 1;
-- query links_by_level: 3
SELECT level, link, voters FROM (SELECT *, row_number() OVER (PARTITION BY level ORDER BY voters DESC, link) AS place FROM
  (SELECT level, link, count(DISTINCT v.member) AS voters FROM votes v JOIN posts p USING (post) JOIN members m ON m.member = v.member
    WHERE voted >= {month} AND voted < {day} AND posted >= {month} AND posted < {day} GROUP BY 1, 2) l) r WHERE place <= 3;
