-- A payment processor: UUIDs as keys, merchants of very different sizes, money as decimals, and free text.

-- table merchants: replicated = true
SELECT 'acct_' || substr(md5(i::VARCHAR), 1, 16) AS merchant, 'Trading company no. ' || i AS legal_name,
  ['Groceries and markets', 'Travel', 'Software and services', 'Restaurants', 'Clothing', 'Games', 'Charities'][1 + pick(i, 1, 7)] AS trade,
  ['US', 'DE', 'GB', 'FR', 'NL', 'SG'][1 + pick(i, 2, 6)] AS home, (pick(i, 3, 200) / 10000.0 + 0.01)::DECIMAL(6, 4) AS fee_rate FROM range(5000) r(i);
-- table rates: replicated = true
SELECT ['USD', 'EUR', 'GBP', 'JPY', 'SGD'][1 + i % 5] AS currency, DATE '2026-01-01' + (i / 5)::INTEGER AS day, (0.5 + pick(i, 1, 9000) / 10000.0)::DECIMAL(10, 6) AS to_usd FROM range(5 * 365) r(i);
-- table payers: bucket_by = 'payer', colocate_with = 'payers'
SELECT md5('p' || i)::UUID::VARCHAR AS payer, 'user' || i || '@' || ['gmail.com', 'outlook.com', 'example.org', 'mail.example.net'][1 + pick(i, 1, 4)] AS email,
  ['US', 'DE', 'GB', 'FR', 'IN', 'BR', 'JP', 'CA', 'NL', 'SG'][1 + pick(i, 2, 10)] AS country, TIMESTAMP '2025-01-01' + to_seconds(pick(i, 3, 730 * 86400)) AS joined,
  pick(i, 4, 5) > 0 AS verified FROM range(scaled(600000)) r(i);
-- table payments: bucket_by = 'payer', colocate_with = 'payers', sort_by = 'created'
SELECT md5('x' || i)::UUID::VARCHAR AS payment, md5('p' || pick(i, 1, scaled(600000)))::UUID::VARCHAR AS payer, 'acct_' || substr(md5(popular(i, 2, 5000)::VARCHAR), 1, 16) AS merchant,
  TIMESTAMP '2026-01-01' + to_milliseconds(pick(i, 3, 365 * 86400) * 1000 + i % 1000) AS created, (1 + pick(i, 4, 1 + pick(i, 5, 90000)) / 100.0)::DECIMAL(14, 2) AS amount,
  ['USD', 'USD', 'USD', 'EUR', 'EUR', 'GBP', 'JPY', 'SGD'][1 + pick(i, 6, 8)] AS currency,
  CASE WHEN pick(i, 7, 100) < 88 THEN 'succeeded' WHEN pick(i, 7, 100) < 97 THEN 'failed' ELSE 'requires_authentication' END AS status,
  CASE WHEN pick(i, 7, 100) BETWEEN 88 AND 96 THEN ['insufficient_funds', 'do_not_honor', 'expired_card', 'suspected_fraud'][1 + pick(i, 8, 4)] END AS decline,
  ['card', 'card', 'card', 'wallet', 'bank_transfer'][1 + pick(i, 9, 5)] AS method, pick(i, 10, 1 + pick(i, 11, 100))::SMALLINT AS risk, (80 + pick(i, 12, 1 + pick(i, 13, 3000)))::INTEGER AS took_ms,
  ['Subscription renewal', 'Order', 'Invoice', 'Gift card top-up'][1 + pick(i, 14, 4)] || ' #' || pick(i, 15, 1000000) AS memo FROM range(scaled(10000000)) r(i);
-- table disputes: bucket_by = 'payment', sort_by = 'opened'
SELECT md5('x' || i)::UUID::VARCHAR AS payment, (TIMESTAMP '2026-01-01' + to_milliseconds(pick(i, 3, 365 * 86400) * 1000 + i % 1000))::DATE + pick(i, 20, 20)::INTEGER AS opened,
  ['fraudulent', 'product_not_received', 'duplicate', 'unrecognized'][1 + pick(i, 21, 4)] AS reason, pick(i, 22, 3) = 0 AS won FROM range(scaled(10000000)) r(i) WHERE pick(i, 23, 80) = 0;
-- table requests: bucket_by = 'request', sort_by = 'account,received'
SELECT i AS request, popular(i, 1, 5000)::INTEGER AS account, TIMESTAMP '2026-10-01' + to_milliseconds(pick(i, 2, 92 * 86400) * 1000 + i % 1000) AS received,
  '/v1/' || ['charges', 'payment_intents/confirm', 'customers', 'refunds', 'balance_transactions', 'webhook_endpoints'][1 + popular(i, 3, 7)] AS endpoint,
  [200, 200, 200, 200, 200, 200, 201, 400, 402, 429, 500][1 + pick(i, 4, 11)]::SMALLINT AS code, pick(i, 5, 1 + pick(i, 6, 64000))::DOUBLE / 64 AS latency_ms FROM range(scaled(10000000)) r(i);

-- query merchant_volume
SELECT date_trunc('day', created), count(*), sum(amount), sum(CASE WHEN status = 'failed' THEN 1 ELSE 0 END) FROM payments WHERE merchant = {merchant} AND created >= {quarter} AND created < {day} GROUP BY 1 ORDER BY 1;
-- query merchant_payers
SELECT count(DISTINCT payer), count(*), avg(amount) FROM payments WHERE merchant = {merchant} AND status = 'succeeded' AND created >= {quarter} AND created < {day};
-- query merchant_best_payers
SELECT y.email, sum(p.amount) AS spent FROM payments p JOIN payers y USING (payer) WHERE p.merchant = {merchant} AND p.created >= {quarter} AND p.status = 'succeeded' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- query merchant_recent
SELECT payment, created, amount, status, memo FROM payments WHERE merchant = {merchant} AND status IN ('failed', 'requires_authentication') ORDER BY created DESC, payment LIMIT 25;
-- query find_payment
SELECT created, amount, status FROM payments WHERE payment = {payment};
-- query usd_by_trade
SELECT m.trade, sum(p.amount * r.to_usd), sum(p.amount * m.fee_rate) FROM payments p JOIN merchants m USING (merchant) JOIN rates r ON r.currency = p.currency AND r.day = p.created::DATE
  WHERE p.status = 'succeeded' AND p.created >= {month} AND p.created < {day} GROUP BY 1;
-- query top_merchants
SELECT m.legal_name, count(*), sum(p.amount) AS volume FROM payments p JOIN merchants m USING (merchant) WHERE p.created >= {month} AND p.created < {day} GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 15;
-- query one_trade
SELECT date_trunc('week', p.created), p.method, sum(p.amount) FROM payments p JOIN merchants m USING (merchant) WHERE m.trade = 'Travel' AND m.home = 'DE' AND p.created >= {quarter} AND p.created < {day} GROUP BY 1, 2;
-- query approval_rate
SELECT method, currency, 100.0 * sum(CASE WHEN status = 'succeeded' THEN 1 ELSE 0 END) / count(*), sum(CASE WHEN status = 'succeeded' THEN amount ELSE 0 END), sum(CASE WHEN decline = 'suspected_fraud' THEN amount ELSE 0 END)
  FROM payments WHERE created >= {month} AND created < {day} GROUP BY 1, 2;
-- query active_payers
SELECT created::DATE, count(DISTINCT payer), count(DISTINCT merchant) FROM payments WHERE created >= {week} AND created < {day} GROUP BY 1;
-- query cross_border
SELECT y.country, m.home, count(*), sum(p.amount) FROM payments p JOIN payers y USING (payer) JOIN merchants m USING (merchant) WHERE y.country <> m.home AND p.created >= {week} AND p.created < {day} GROUP BY 1, 2;
-- query dispute_reasons
SELECT d.reason, p.method, count(*), sum(p.amount) FROM disputes d JOIN payments p USING (payment) WHERE d.opened >= {week} AND d.opened < {day} AND p.created >= {month} GROUP BY 1, 2;
-- query search_memos
SELECT status, count(*), sum(amount) FROM payments WHERE memo LIKE '%card%#{n}%' AND created >= {month} AND created < {day} GROUP BY 1;
-- query velocity
SELECT payer, count(*) AS tries, sum(amount) FROM payments WHERE risk > 40 AND created >= {month} AND created < {day} GROUP BY 1 HAVING count(*) >= 3 ORDER BY 2 DESC, 1 LIMIT 50;
-- query size_bands
SELECT CASE WHEN amount < 10 THEN 'under 10' WHEN amount < 100 THEN '10 to 100' WHEN amount < 500 THEN '100 to 500' ELSE 'over 500' END, count(*), round(avg(amount), 2), max(took_ms)
  FROM payments WHERE currency IN ('EUR', 'GBP') AND created >= {quarter} AND created < {day} GROUP BY 1;
-- query api_errors
SELECT date_trunc('hour', received), count(*), count(*) FILTER (WHERE code >= 500), avg(latency_ms) FROM requests WHERE account = {tenant} AND received >= {week} AND received < {day} GROUP BY 1;
-- query api_endpoints
SELECT endpoint, code, count(*), max(latency_ms), count(DISTINCT account) FROM requests WHERE received >= {week} AND received < {day} GROUP BY 1, 2;
-- query merchant_declines
SELECT coalesce(decline, 'none'), count(*), sum(amount) FROM payments WHERE merchant = {merchant} AND created >= {month} AND created < {day} GROUP BY 1;
-- query new_payers
SELECT date_trunc('week', y.joined), count(DISTINCT y.payer), sum(p.amount) FROM payers y JOIN payments p USING (payer) WHERE y.joined >= {month} AND y.verified AND p.created >= {month} GROUP BY 1;
-- query throttled
SELECT account, count(*) AS refused FROM requests WHERE code = 429 AND endpoint LIKE '/v1/payment%' AND received >= {month} AND received < {day} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
