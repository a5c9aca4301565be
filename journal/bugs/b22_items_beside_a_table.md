# A set's items came backwards beside a table

**How it showed.** `array_agg(x) ... FROM t, unnest(a) x GROUP BY id` reversed every array. It was a known issue of 0.2.0.

**Cause.** Each distinct array was expanded once, and joined back to its rows. A hash join gives matches last first.

**Fix.** The set is expanded where its rows are (`planner/src/import/items.rs`), also under `LEFT JOIN ... ON true`.

**Not chosen.** Sorting the aggregate by a hidden ordinality would interleave the items of a group's rows.

**What failed.** A series was at first always expanded in place, so no join could drop its rows first: 0.1 s became over 10. An outside test of the fix found that.
A series now stays a join, unless an aggregate or a window takes its items in order.

**What is left.** If the groups are shuffled, about one array in 10,000 comes in two swapped parts. Ending the unnest's batches only between rows did not mend that.

**Test.** `tests/slt/distributed/sets_beside_rows.slt`, under every override.

**Cost.** The table is read once, not twice, and a join and two fragments go. Equal arrays are each expanded, and a later join's runtime filter stops at the set.
