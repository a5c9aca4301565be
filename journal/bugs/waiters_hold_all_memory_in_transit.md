# Shuffles and plans that waited for memory held all of it

**How it showed.** 150 joins of 8 MB on two workers of 64 MiB: 146 met their timeout of 100 s, where 864d94a answered all in 7 s. 150 queries with plans of 600 KB stood
still for 20 s, and 40 got `53000`.

**Cause.** New with the count of memory in transit. Each input kept its unfinished run, of up to 2 MiB, while it waited for its next page, and each attempt kept its plan.
Together they could have all that there was, so that no page could be served and no scan begun until a wait ran out.

**Fix.** An input keeps its run only in memory that is spare, and otherwise ends it, so that it is budgeted or spilled. Plans leave half of the allowance free, as large
holders do. A page that has waited for its turn passes that on at once if memory has become spare.
A message that every worker has refused for lack of memory is sent again after growing pauses, for about 25 s. Its tries used to last 5 s, and 30 of those plans still failed.

**Test.** `test_shuffles_whose_inputs_would_fill_their_workers` and `test_a_plan_that_finds_no_room_is_sent_again_later` in `faults/test_memory_on_the_way.py`, and `those_that_wait_leave_room_to_move_rows` in `transit.rs`.
On a busy host the joins now take 19 s and the plans 13 s, and none fails.

**Cost.** A worker with nothing to spare makes smaller blocks. It refuses a large plan 32 MiB sooner.
