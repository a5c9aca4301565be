# `berth load --create` rounded numbers of 16 or 17 digits

**How it showed.** `99999999999999.99` was stored as a double that ends in 98, with no error. A tester of the clients found it.

**Cause.** Any number of up to 17 digits was taken for a double. Only 15 are always kept, and fewer near zero.

**Fix.** Any other counts as a double only if that prints as the same digits. Otherwise the column is `TEXT`.

**Test.** "16 digits that a double lacks" in `tests/test_load_fidelity.py`, and the unit test in `berth/src/client/columns.rs`.

**Cost.** The guess prints each such number once or twice.

**What failed.** The first fix took any number that a double prints as at that length, and `80000000000000.09` is one by chance. A tester of that fix found it.
That now counts only with an exponent or over eight places, so a file of very large doubles with 17 digits may get `TEXT`.
