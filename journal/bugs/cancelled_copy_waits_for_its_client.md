# A cancelled `COPY FROM STDIN` ran until its client sent more

**How it showed.** The console's cancel succeeded, and the `COPY` stayed listed as running. An outside test of the console found it.

**Cause.** A cancel by id was looked for only between batches.

**Fix.** The wait for the client's next message hears it too.

**Test.** `test_console_truth.py`.

**Cost.** None.
