# The console announced a repair long after it was due

**How it showed.** It said that repair begins after 60 s, when that time was long past. An outside trial of the console found it at c10d57bf.

**Cause.** That was the text whenever nothing was being copied.

**Fix.** It says so if no worker in reach has the rows, or if the failure detector has waited long enough and nothing moves.

**Test.** `tests/test_console_truth.py`.

**Cost.** None.
