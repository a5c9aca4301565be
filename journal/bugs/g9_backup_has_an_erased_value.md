# The catalog kept the greatest value of an erased row

**How it showed.** The manual admitted it. An outside test of rights found a deleted phone number in a backup from after the `VACUUM`.

**Cause.** A column's range only grows, and its ends are exact.

**Fix.** A purge rounds both ends outwards, to the bins that the column's sample has anyway, and to five digits at most. The partition column goes to
whole days, so that expiry decides as before.

**What else was weighed.** Working the range out anew needs a scan of every file, since zones do not rank floats. Rounding at each commit would change
every plan's estimates.

**What is left.** A small number or a date at either end can still be told. Older entries of the log have the value until a checkpoint replaces them.
A dropped column is still not purged.

**Test.** `tests/test_erased_values.py`.

**Cost.** Estimates of a purged table go by a slightly wider range. It needs feature version 7.
