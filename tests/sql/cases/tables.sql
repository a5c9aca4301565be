-- orders, lines and nothing are co-located. Their keys overlap in part, and some are NULL.
CREATE TABLE orders (k BIGINT, v INTEGER) WITH (bucket_by = 'k', buckets = 16, colocate_with = 'sales', sort_by = 'v');
INSERT INTO orders SELECT nullif(n % 40, 39), n % 7 FROM generate_series(1, 100) AS s (n);
INSERT INTO orders SELECT nullif(n % 40, 39), n % 7 FROM generate_series(101, 200) AS s (n);
INSERT INTO orders SELECT 3, n % 7 FROM generate_series(1, 300) AS s (n);

CREATE TABLE lines (k BIGINT, v INTEGER) WITH (bucket_by = 'k', buckets = 16, colocate_with = 'sales');
INSERT INTO lines SELECT nullif(n % 30 * 2 + 1, 59), n % 5 FROM generate_series(1, 45) AS s (n);
INSERT INTO lines SELECT nullif(n % 30 * 2 + 1, 59), n % 5 FROM generate_series(46, 90) AS s (n);

CREATE TABLE nothing (k BIGINT, v INTEGER) WITH (bucket_by = 'k', buckets = 16, colocate_with = 'sales');

-- As many buckets as the sales group, but another map, and a narrower key.
CREATE TABLE visits (k INTEGER, v INTEGER) WITH (bucket_by = 'k', buckets = 16, replicas = 1, colocate_with = 'web');
INSERT INTO visits SELECT nullif(n % 50, 0), n % 3 FROM generate_series(1, 70) AS s (n);

CREATE TABLE clicks (k INTEGER, v INTEGER) WITH (bucket_by = 'k', buckets = 16, replicas = 1, colocate_with = 'web');
INSERT INTO clicks SELECT n % 20 * 3, n % 4 FROM generate_series(1, 30) AS s (n);

-- Nearly all of its buckets are empty.
CREATE TABLE sparse (k BIGINT, v INTEGER) WITH (bucket_by = 'k', buckets = 8192);
INSERT INTO sparse VALUES (1, 1), (3, 2), (3, 3), (77, 4), (NULL, 5);

CREATE TABLE everywhere (k BIGINT, v INTEGER) WITH (replicated = true);
INSERT INTO everywhere VALUES (1, 1), (3, 2), (3, 3), (500, 4), (NULL, 5);
