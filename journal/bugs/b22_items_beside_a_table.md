# A set's items came backwards beside a table

**How it showed.** `array_agg(x) ... FROM t, unnest(a) x GROUP BY id` reversed every array. It was a known issue of 0.2.0.

**Cause.** Each distinct array was expanded once, and joined back to its rows. A hash join gives matches last first.

**Fix.** The set is expanded where its rows are (`planner/src/import/items.rs`), also under `LEFT JOIN ... ON true`.

A shuffle still swapped two parts of about one array in 10,000, and a further join mixed more. So where an aggregate gathers the items, each row and each item
gets a serial number as it is made (`sql/src/functions/serial.rs`). The aggregate gathers those too, and each list is sorted by them. Percentiles need no order, and get none.

**Not chosen.** Sorting the aggregate by a hidden ordinality would interleave the items of a group's rows.

**What failed.** A series was at first always expanded in place, so no join could drop its rows first: 0.1 s became over 10. An outside test of the fix found that.
A series now stays a join, unless an aggregate or a window takes its items in order.

Ending the unnest's batches only between rows did not mend the shuffle. The serials as the aggregate's own `ORDER BY` did, but a million lists of five took 9.6 s for 0.34 s,
and one list of a million items got `53200`.

Other sets and operators [followed](items_of_other_sets_lose_their_order.md).

**Test.** `tests/slt/distributed/sets_beside_rows.slt`, under every override.

**Cost.** The table is read once, not twice, and a join and two fragments go. Equal arrays are each expanded, and a later join's runtime filter stops at the set.

With serials, a million lists of five took 0.71 and 1.26 s for 0.55 and 0.64 s, and as shuffled texts 1.5 and 1.9 s for 0.8 and 1.0 s. A third pair of runs, on a busier machine, took 2.8 s for 3.2 s, and 6.9 s for 3.2 s.
The serials also made [long lists fail](long_list_of_items_is_refused.md), until that was mended.
