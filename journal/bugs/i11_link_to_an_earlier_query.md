# "See how it ran" led to an earlier query

**How it showed.** After `CREATE VIEW` of a query that had just been run, the link was that query's.
An outside test of the console found it at c10d57bf.

**Cause.** The editor took any listed query whose text was a part of the statement.

**Fix.** It leaves out those that were listed before the statement was sent.

**Test.** `test_a_statement_links_to_no_earlier_query` in `tests/test_console_truth.py`.

**Cost.** One more request for each statement in the editor.
