# A long path into deep JSON could not be cancelled

**How it showed.** Two such statements held both of a worker's threads after their timeout.
An outside test of limits found it at c10d57bf.

**Cause.** Each step read the rest of the document, and never asked the meter.

**Fix.** Each step asks.

**Test.** `test_costly_statements.py`.

**Cost.** One read of a thread-local for each step.
