# A worker that had restarted could pass for one that never died

**How it showed.** On a very busy machine, CI's query was retried after its 16th kill, where it should have been given up.

**Cause,** by reading: the log shows only that one death was not counted. The worker's age, as of its answer, was compared with the attempt's age as of the question.
A process that is starting can hold a question for long enough to seem the older.

**Fix.** Both questions about a death take the attempt's age after the answer, in one function.

**Test.** `test_work_that_keeps_meeting_deaths_is_given_up_though_the_workers_come_back`, which failed once, by chance. No test fails every time without the fix.

**Cost.** None.
