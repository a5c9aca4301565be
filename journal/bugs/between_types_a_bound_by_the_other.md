# BETWEEN typed a quoted bound by the other bound

**How it showed.** `day BETWEEN TIMESTAMPTZ '2018-01-01' AND '2018-03-20 02:00+09'` lost the 20th. PostgreSQL reads the second bound as a date.

**Cause.** A quoted bound took the widest type of all three operands.

**Fix.** It takes that of the tested value (`typing/quoted.rs`).

**Test.** `tests/slt/quoted_constants.slt`.

**Cost.** None.
