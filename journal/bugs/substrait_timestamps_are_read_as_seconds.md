# Substrait's `timestamp` was read as seconds, and two other meanings were not the standard's

**How it showed.** An outside test of submitted plans found these with Ibis's plans:

| Plan | Gave |
|---|---|
| A cast to `timestamp`, or a constant of it | No fraction, wrong rows or `22P02` |
| `regexp_replace` of three arguments | Only the first match replaced |
| `limit(0)` | All rows |

**Cause.** DataFusion's consumer takes the type's plain variation for seconds. The function's name was looked up among SQL's. And until Substrait 0.63 a count of 0 was not written, where no count now means all.

**Fix.** Types and literals get DataFusion's variation for microseconds, also within lists, rows and virtual tables (`planner/src/submitted/substrait/timestamps.rs`). All matches are replaced.
Both leave DataFusion's own plans alone. An earlier plan's fetch with no count gives no rows. With an offset it is refused, since a producer may have meant all the rest.

**Looked at too.** The consumer refuses the earlier `timestamp_tz` and `time`.

**Test.** `tests/plans/test_substrait_values.py`.

**Cost.** That refusal.
