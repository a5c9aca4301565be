# A query that was alone on a worker was told that others had the memory

**Found by** a tester's check of the promises about memory.

**How it showed.** On an idle cluster a query that needed too much ran again and again for four minutes, and got `53000` where `53200` was due.
That took a few megabytes of summaries, or a query that overgrew the process by itself.

**Cause.** Every refusal by the worker, and not by the query's own limit, counted as being crowded out.

**Fix.** A refusal notes what other queries held, without the summaries. If that was next to nothing, and the process is not overgrown once the failed work has been dropped, the query is to blame.
Summaries still do not give way, so a query can have only seven eighths of `memory` for sure.

**Tests.** `test_summaries_do_not_crowd_a_query_out`, `test_a_query_is_not_crowded_out_by_itself` and `a_query_is_crowded_out_only_by_what_can_be_given_back`.
