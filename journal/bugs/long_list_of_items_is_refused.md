# One list of two million items got `53200`

**How it showed.** `array_agg` and `string_agg` over an `unnest` failed for results of 4 MB. [The items' serials](b22_items_beside_a_table.md) caused it, and an outside test of that fix found it.

**Cause.** The function that puts a list in order had the bound of a linear one. That counted 256 bytes for each item with its serials, and a call may take 512 MiB.

**Fix.** It asks the meter itself, for what it really takes, and looks for a cancel between runs of its sort (`sql/src/bounds/sorting.rs`). Only the query's memory limits it: 24 million items passed.

**What is left.** Memory is reserved for 144 bytes an integer: twice the state of 20 as it grows, twice more for the result, and 64 for its reader. So one list of four million gets `53200` on a worker of 1 GiB.
Since [constant sets have serials](items_of_other_sets_lose_their_order.md), that also fails lists that passed in another order, as an outside test found. An error is better than that order, so the serials stay.
By the same count, sorting within the aggregate would admit five million. Serials would have to be kept as runs to do much better. Neither was built.

**Test.** `tests/sql/test_open_values.py`, where one more is expected to fail.

**Cost.** Two million lists of four took 0.22, 0.25 and 0.32 s for 0.19, 0.13 and 0.26 s, on a busy machine. The serials still take 8 bytes each until the list is made.
