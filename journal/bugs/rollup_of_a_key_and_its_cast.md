# ROLLUP told a key from a cast of it that changes nothing

**How it showed.** `ROLLUP (f, g, f::float8)` of a `float8` gave NULL for the cast in rows where PostgreSQL has the value.

**Cause.** PostgreSQL drops such a cast, and so has one key. Here a cast is bound under a label, which made it a second key.

**Fix.** This rare form is refused with `0A000`, as two outputs with one value are (`repair/grouping.rs`).

**Test.** `tests/slt/refusals.slt`.

**Cost.** The query has to name the key once.
