# The console counted deleted rows

**How it showed.** After an update of all of 10,000 rows, the page of tables gave 20,000 until the next seal. An outside test of the console found it.

**Cause.** The catalog's counts are upper bounds: only replicas know what a blind upsert or delete has found.

**Fix.** The page asks one voter of each bucket that may have unsealed deletes, and the next if that one fails. If none answers, or during an upgrade, the bucket keeps the catalog's count.

**Elsewhere.** `system.storage` tells what is stored, and says so. Sizes still count deleted rows.

**Test.** `tests/test_console_truth.py`.

**Cost.** One call to each such worker when the page is drawn. A worker that hangs delays it by up to 4 s.
