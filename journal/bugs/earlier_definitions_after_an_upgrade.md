# Three statements that fcc8f3c took failed after the upgrade

**How it showed.** `CREATE OR REPLACE VIEW` with a view's own text got `42P16` if that had `date_trunc` of a date. So did a `NUMERIC` key that was
colocated with an old one. An `INSERT` that used the default `array['a'] || 'x'` got `22P02`. A tester of operations found them.

**Cause.** Each has words that now mean something else: an instant, a number of any scale, an array. Only the readers of old views had been thought
of.

**Fix.** A view may be replaced by a query that has the types of its old query, and its readers still get local times. A plain `NUMERIC` key beside a
`DECIMAL(38, 10)` becomes one, with a notice, and after `FINISH UPGRADE` it refuses what it would round. A stored default is read as a stored view is.
That does not reach `COPY` or a dump, which have only the default's text: see the known issues.

**Test.** `tests/compat/test_old_definitions.py`.

**Cost.** The catalog cannot tell an old plain `NUMERIC` from a declared `DECIMAL(38, 10)`, so the key follows either.
