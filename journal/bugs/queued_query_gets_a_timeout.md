# Under overload, queries got `57014` and no busy error: partly mended

**How it showed.** Eighty clients ran groups and joins on one worker of 16 threads that had a single core. With a timeout of 15 s, all 240 queries got `57014`. A run of our own found it.

**Cause.** There are two. A timeout below `wait-max` passed while the query was queued, or just after its admission.
And no query counts for more than a sixteenth of the work in flight, so about 25 ran at once however starved the worker was.

**Fix.** A query that is still queued at nine tenths of its timeout gets `53000`. Identical queries that wait for its rows are not refused with it. In a like run, 196 of 320 now got `53000`.

**What failed.** Learning costs from queries that had timed out changed nothing that we could see: each had had only about 0.3 s of CPU.

**Left.** The second cause. An admitted query that passes its timeout gets `57014`, also if that is for want of cores.

**Test.** `test_a_query_whose_timeout_would_pass_in_the_queue_is_refused_as_busy`.

**Cost.** A query that could have been admitted and answered in the last tenth of its timeout is refused.
