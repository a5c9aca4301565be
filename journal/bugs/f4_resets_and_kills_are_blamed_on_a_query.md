# Resets and kills from outside were blamed on the query

**How it showed.** A query got `58000`, "4 workers died in turn", after four cuts by a firewall that resets connections. An outside test of the scheduler found it at c10d57bf.
So did one whose worker was killed four times, which was a known issue.

**Cause.** A closed connection and a refused call counted as a death, and every death as perhaps the query's doing.

**Fix.** The coordinator goes on asking the worker. If the same process answers, the death is forgotten. A new process says whether the last had been calm:
it had not aborted, was within its memory, and the kernel has killed nothing for memory since. Such deaths end a query only at the 16th.
Before two deaths in two zones end a query, it waits 4 s for an answer, where it waited 1 s.

**Not chosen.** A higher bound for all deaths would let a query that crashes workers go on for longer too.

**Test.** `faults/test_single_faults.py`, `faults/test_recovery.py`. `faults/test_costly_queries.py` holds the two bounds: four crashes, and 16 kills.

**Cost.** A query for which something else than the kernel kills workers that are within their memory can end 16 in turn, and not four. So can one that causes a segmentation fault other than a stack overflow.
It still gets no third worker while the first is away. A worker keeps one small file among its spills.
