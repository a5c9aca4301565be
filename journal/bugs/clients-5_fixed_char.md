# A fixedchar constant did not equal its CHAR

**How it showed.** A filter by a padded constant gave no row.
An outside test of clients and plans found it at c10d57bf.

**Cause.** A `CHAR` is held without its padding, and the constant kept its own.

**Fix.** Constants and casts of that type lose their last spaces.

**Test.** `plans/test_substrait_values.py`.

**Cost.** A client is shown them without those, as it is a column.
