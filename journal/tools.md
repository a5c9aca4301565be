# What real tools need

## The problem

At 5970c6f, 10 of 17 tools failed at a main step, and dbt could not run a model twice. Most failures had few causes: no schemas, views or temporary tables, no
binary `COPY`, a thin `pg_catalog`, and a planner's run for each row of a driver's batch. Where this entry names an option that was not built, it was not measured either.

## Names

A table's key in the catalog stayed a string: `t` in `public`, and `s.t` elsewhere. So old catalogs open as they are. The search path is part of a plan's key, and a plan
lists the keys that it passed over, since a new table under one of them makes it wrong. PostgreSQL's default path begins with the user's own name. That would have given each of
350 analysts a copy of every dashboard's plan, so ours is `public` alone. For the same reason a plan's key has `current_user` or a setting only if its text names one.

A plain view is a table without rows, and so is created, renamed and dropped in transactions by the code that does that for tables. Looking its names up again at each use would have been simpler.
But dbt replaces a model by renaming the old table away and dropping it with `CASCADE`, and it counts on which views go with that. So a view keeps what each name meant, and a rename is written into it.

A temporary table is an ordinary one, in a schema of its session's. A draft that is never published looked neater, as a dead coordinator's drafts are dropped already. But a draft holds its writer's fence back,
and one idle session would have kept every aborted load on the disks.

## Types that are stored as text

`UUID`, `TIME`, `INTERVAL`, `BYTEA`, JSON and arrays could each have had an encoding, statistics and a key format in storage. Instead such a column is text there, and the resolver wraps each use of it in a call that reads it.
Nothing below the dialect changed. The price is a parse for each row, 36 bytes for a UUID before compression, and no skipping. A UUID is often the key, so its comparisons are turned back into ones of text.

DataFusion drops a field's extension type in most expressions. So `uuid`, `json` and `jsonb` each borrow an Arrow type of bytes that no query used, and one rule keeps the functions of bytes
from them. JSON is read by `serde_json` one level at a time, which keeps a number's digits and a `json`'s spelling.

Twice Arrow's own cast to text got between a value and its stored form: an array of two dimensions was stored as `{[a]}`, and a materialized view could not give a UUID. The first is now refused.
`to_number` follows PostgreSQL's reading letter by letter, and of 1,500 random texts under ten templates none gave another value or error.

## Batches of INSERTs

An `INSERT` of only constants and parameters skips the planner, and its row goes to the writer as a `COPY`'s would. At any doubt or error it is planned after all, so the two ways cannot disagree on what is wrong. Keys are checked once, when the batch ends.

psycopg's `executemany` of 10,000 rows of four columns, with its commit, took 0.36 to 0.63 s in six runs, with and without a key. That was on a busy host, with three workers and our
crates barely optimised. At 5970c6f pandas took 9.7 s for as many.

## The catalog

We ran pg_dump, SQLAlchemy, asyncpg and ADBC against PostgreSQL through a proxy that kept their statements, and replayed those. That shows every failure at once, where a tool stops at its first. Queries on the catalog
run without our planner, which alone can decorrelate any subquery, and so their idioms are rewritten one by one. That is the weak part: a tool that we have not tried may meet a `0A000`. Giving these
tables to the real planner would end it.

What we got wrong: an empty table is not a safe answer. With an empty `pg_depend`, dbt believed that its views had outlived a `CASCADE`. And asyncpg looked up a type without end, because the parameter of
its lookup was described as `int4[]`, which it had to look up.
