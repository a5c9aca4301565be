# A submitted plan sent equal keys to different runs

**How it showed.** Joins gave 5 to 9% of their rows: a `TIMESTAMP` or `DATE` beside a `TIMESTAMPTZ` outside UTC, `INTEGER[]` beside `BIGINT[]`,
and `1 day` beside `24 hours`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Intervals and arrays were hashed by their bytes. The check of two keys took all instants for one kind, and any two arrays too.

**Fix.** An interval is hashed by its length, an array or a record by its parts, and `jsonb` without its zeros. No table is bucketed by these
types, and a query runs on workers of one build, so no format changes. The check looks into arrays, knows the session's zone, and compares
every pair of inputs. A `split` by a stored interval, array or JSON is refused, since a scan hashes their text; an exported plan leaves it out.

**Test.** `test_equal_keys_meet` in `tests/plans/test_meaning.py`, and one in `crates/types/src/hash.rs`.

**Cost.** Outside UTC, a key with a zone beside one without must be cast where it is sent.
