# A lost table was shown as catching up

**How it showed.** After the only replica's disk was emptied, the console promised a repair for good. An outside trial of the console found it at c10d57bf.

**Cause.** Only workers that were away counted against a table, and not replicas that lagged.

**Fix.** A table is named as unreadable if some bucket has no replica that is both in reach and up to date. `berth status` fails with its name, unless it has been dropped, which the first fix overlooked.

**Test.** `tests/test_console_truth.py` and `tests/test_status.py`.

**Cost.** While replicas lag, each look at the page walks the bucket maps.
