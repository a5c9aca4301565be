# Deletes in the parts of a CSV file took other rows

**How it showed.** A table had `a, b, PRIMARY KEY (b, a)`. `berth load --mode delete` of a file with the header `a,b`, and of a later part without one, deleted the row (4, 3) for the line `3,4`. A tester of the clients found it.

**Cause.** A part without a header goes by position, so the header must have that order. It was compared with the table's order, but deletes go by the key's.

**Fix.** For deletes it is compared with the key. The header `b,a`, which was refused, is now taken.

**Test.** `test_deletes_in_parts_go_by_the_order_of_the_key` in `tests/test_load_fidelity.py`.

**Cost.** One query of the catalog for each CSV file of deletes.
