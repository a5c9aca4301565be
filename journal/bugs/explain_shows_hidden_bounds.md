# EXPLAIN showed the least and greatest of a view's hidden values

**How it showed.** It took a median or a large `OFFSET`. An outside test of SQL and policies found it. 0.2.0 has it too.

**Cause.** Such a plan puts rows in bins between the table's bounds, which become its constants.

**Fix.** A statement from which rows are hidden gets no bins. The planner's other uses of those bounds only choose between plans.

**Test.** `tests/test_hidden_facts.py`.

**Cost.** For such a role, all the rows are shuffled to ranges, which took three to four times as long in one run.
