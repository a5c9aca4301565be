# A table kept centuries of hours as days

**How it showed.** A stored [sum](long_sums_of_intervals.md) of 4,000,000 hours was `166666 days 16:00:00`. `sum(d)::text::interval` got `0A000`, where fcc8f3c answered.

**Who found it.** The developer of those sums, and a tester of regressions.

**Cause.** No text with over 292 years of hours could be read, since Arrow's arithmetic folds constants and knows nothing of the blocks that hold them.

**Fix.** Such a text is read, in a constant, a parameter, a COPY or a table. Before a constant is folded into a time, its blocks become days.

**Test.** `tests/slt/distributed/long_intervals.slt`, `test_a_long_sum_in_a_table`, `test_centuries_of_hours_go_through_copy`, and `tests/compat/test_old_features.py`.

**Cost.** Earlier builds cannot read that text, so a table refuses it with `0A000` until feature version 5. During an upgrade, an earlier worker may be a microsecond off with such a constant.

**What is left.** An Arrow client gets `22008`, since Arrow has no such value. At first it got days, which add otherwise across a change of the clocks. A sum of over 240,000 years has days too, where PostgreSQL's ends at 292,000.
