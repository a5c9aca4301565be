# Short numerics with large exponents stalled a coordinator

**How it showed.** A parameter of 90 kB, 10,000 times `1e131000`, ran past its timeout, and nobody could log in.
An outside test of limits found it at c10d57bf.

**Cause.** All digits are written out, and only the bytes that were sent were charged.

**Fix.** The digits that an exponent or a binary weight implies are charged first, for parameters, `COPY` and plain inserts.

**Test.** `test_costly_statements.py`.

**Cost.** A pass over the text of each numeric.

**Elsewhere.** Values that fit the charge are still read on an I/O thread.
