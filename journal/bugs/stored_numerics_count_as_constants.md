# A batch of long numerics was refused as costly constants

**How it showed.** 100,000 decimals in one batch of Arrow got `53200` on their way into a `NUMERIC`, and so did some `INSERT ... SELECT`s. An outside test of the clients found it, and 0.2.0 has it.

**Cause.** Values are converted to their columns' types outside any query's meter. That was taken for planning, which may add 1 MiB.

**Fix.** The conversion has a meter of its own, which allows 16 MiB and four times its input.

**Test.** `tests/test_loaded_values.py`.

**Cost.** None.
